//! The rules for new submissions do not refuse an edit for a defect that it keeps from the stored policy.

use std::collections::HashMap;

use itertools::Itertools;

use crate::limits::MAX_DIAGNOSTIC_COUNT;
use crate::parsed_files::strip_semicolon_comment;
use crate::{Diagnostic, Diagnostics, Sources, compile, compile_submission};

impl Diagnostics {
    /// Returns those of these errors of [`compile_submission`] that `stored` lacks, or has in fewer lines.
    pub fn subtract_stored_defects(&self, stored: &Sources) -> Self {
        // Unreported errors may be new.
        let is_comparable = self.items.len() < MAX_DIAGNOSTIC_COUNT && compile(&self.sources).is_ok();
        let Some(Err(old)) = is_comparable.then(|| compile_submission(stored)) else { return self.clone() };
        let is_new = |item: &&Diagnostic| {
            let [old_count, count] =
                [&old, self].map(|errors| errors.items.iter().filter(|other| other.message == item.message).count());
            let [old_lines, lines] = [&old, self].map(|errors| errors.count_lines(&item.message));
            count > old_count || lines.iter().any(|(line, count)| old_lines.get(line) < Some(count))
        };
        Self { items: self.items.iter().filter(is_new).cloned().collect(), sources: self.sources.clone() }
    }

    /// Counts the lines that repeat the marked text of an error with `message`. An error marks only the first of them.
    fn count_lines(&self, message: &str) -> HashMap<&str, usize> {
        let items = self.items.iter().filter(|item| item.message == message);
        let spans = items.flat_map(|item| item.related.iter().map(|related| related.span).chain([item.span]));
        let texts = spans.filter_map(|span| self.sources.get_text(span).lines().next()).unique().collect_vec();
        let has_defect = |line: &&str| {
            texts
                .iter()
                .any(|&text| if text == ";" { strip_semicolon_comment(line).is_some() } else { line.contains(text) })
        };
        self.sources.files.values().flat_map(|text| text.split(['\n', '\r'])).filter(has_defect).map(str::trim).counts()
    }
}
