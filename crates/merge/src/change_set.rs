//! What a change added and removed, in a form that shows whether a later change undoes it.

use crate::conflict::MAX_EXCERPT_BYTES;
use crate::inventory_merge::{align_cells, align_rows};
use crate::source_diff::{FileVersions, MAX_LINE_COUNT, abbreviate_text, align_files, count_lines};
use crate::source_merge::{is_prefix, list_tokens};
use foldhash::HashMap;
use imara_diff::{Algorithm, Diff, InternedInput};
use itertools::Itertools;
use metaroute_network::{Network, hash_text};
use metaroute_policy::Sources;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const MAX_DESCRIPTION_COUNT: usize = 5;
/// Bounds memory and the size of a stored [`ChangeSet`].
const MAX_ELEMENT_COUNT: usize = 500_000;

/// The hashes of the *elements* that a change added and removed: lines, prefixes within a line, rows and cells.
/// The history stores them, so the text that is hashed must not change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeSet {
    added: BTreeSet<u64>,
    removed: BTreeSet<u64>,
    /// Whether the change has more elements than these.
    is_truncated: bool,
}

impl ChangeSet {
    /// Returns the part of this change that `other` lacks.
    pub fn subtract_changes(&self, other: &Self) -> Self {
        Self { added: &self.added - &other.added, removed: &self.removed - &other.removed, is_truncated: false }
    }
}

/// The elements in which a new policy or inventory differs from an old one.
#[derive(Default)]
pub struct Comparison {
    /// By hash: the new count minus the old count, and an index into `descriptions`.
    elements: HashMap<u64, (i64, usize)>,
    descriptions: Vec<String>,
    is_truncated: bool,
}

/// The contribution of an element on the old side and on the new side.
const SIGNS: [i64; 2] = [-1, 1];

impl Comparison {
    pub fn from_sources(old: &Sources, new: &Sources) -> Self {
        let mut comparison = Self::default();
        for FileVersions { name, texts } in align_files([old, new]).filter(|file| file.texts[0] != file.texts[1]) {
            if texts.iter().flatten().any(|text| count_lines(text) > MAX_LINE_COUNT) {
                comparison.is_truncated = true;
                continue;
            }
            let lines = texts.map(|text| {
                let lines = text.unwrap_or_default().lines().map(str::trim).zip(1..);
                lines.filter(|(line, _)| line.contains(char::is_alphanumeric)).collect_vec()
            });
            comparison.add_file(
                name.unwrap_or_default(),
                [old, new].map(|policy| name.unwrap_or(&policy.root)),
                &lines,
            );
        }
        comparison
    }

    pub fn from_inventories(old: &Network, new: &Network) -> Self {
        let mut comparison = Self::default();
        for (old, new) in old.to_tables().iter().zip(&new.to_tables()) {
            for sides in align_rows([old, new]).into_iter().filter(|[old, new]| old != new) {
                for (row, sign) in
                    sides.into_iter().zip(SIGNS).flat_map(|(rows, sign)| rows.into_iter().map(move |row| (row, sign)))
                {
                    let cells = align_cells([row]).map(|(column, [cell])| format!("{column}={cell}"));
                    let elements = cells.chain([String::new()]).map(|cell| format!("{} {} {cell}", new.file, row.key));
                    comparison.add_elements(elements, sign, format!("{}: {row}", new.file));
                }
            }
        }
        comparison
    }

    /// `lines` has the text and number of each old and each new line.
    fn add_file(&mut self, key: &str, names: [&str; 2], lines: &[Vec<(&str, usize)>; 2]) {
        let mut input = InternedInput::default();
        input.update_before(lines[0].iter().map(|line| line.0));
        input.update_after(lines[1].iter().map(|line| line.0));
        let diff = Diff::compute(Algorithm::Myers, &input);
        let changed = [
            diff.hunks().flat_map(|hunk| hunk.before).collect_vec(),
            diff.hunks().flat_map(|hunk| hunk.after).collect(),
        ];
        let changed_texts =
            [0, 1].map(|side| BTreeSet::from_iter(changed[side].iter().map(|&index| lines[side][index as usize].0)));
        let has_moves = !changed_texts[0].is_disjoint(&changed_texts[1]);
        for (side, sign) in SIGNS.into_iter().enumerate() {
            let describe_line = |(text, number)| format!("{}:{number}: {text}", names[side]);
            for line in changed[side].iter().map(|&index| lines[side][index as usize]) {
                self.add_elements(list_elements(key, line.0), sign, describe_line(line));
            }
            // A move changes which of the common lines are adjacent.
            let is_common = |line: &&(&str, usize)| {
                has_moves && changed_texts[0].contains(line.0) == changed_texts[1].contains(line.0)
            };
            for (previous, &line) in lines[side].iter().filter(is_common).tuple_windows() {
                self.add_elements([format!("{key} {}\n{}", previous.0, line.0)], sign, describe_line(line));
            }
        }
    }

    fn add_elements(&mut self, elements: impl IntoIterator<Item = String>, sign: i64, description: String) {
        for element in elements {
            self.is_truncated |= self.elements.len().max(self.descriptions.len()) >= MAX_ELEMENT_COUNT;
            if self.is_truncated {
                return;
            }
            self.elements.entry(hash_text(&element)).or_insert((0, self.descriptions.len())).0 += sign;
        }
        self.descriptions.push(abbreviate_text(&description, MAX_EXCERPT_BYTES));
    }

    pub fn is_empty(&self) -> bool {
        !self.is_truncated && self.elements.values().all(|&(count, _)| count == 0)
    }

    pub fn to_change_set(&self) -> ChangeSet {
        let [removed, added] = SIGNS.map(|sign| {
            self.elements.iter().filter(|(_, (count, _))| count.signum() == sign).map(|(&hash, _)| hash).collect()
        });
        ChangeSet { added, removed, is_truncated: self.is_truncated }
    }

    /// Describes the first lines or rows in which this change undoes `earlier`, and forgets all elements of `earlier`.
    /// So over a history from newest to oldest, each element is attributed to the last change of it.
    pub fn take_reversals(&mut self, earlier: &ChangeSet) -> Vec<String> {
        let mut reversals = BTreeSet::new();
        for (hashes, sign, verb) in [(&earlier.added, -1, "removes"), (&earlier.removed, 1, "restores")] {
            let elements = hashes.iter().filter_map(|hash| self.elements.remove(hash));
            reversals.extend(elements.filter(|(count, _)| count.signum() == sign).map(|(_, index)| (index, verb)));
        }
        if reversals.is_empty() && self.is_truncated && *earlier != ChangeSet::default() {
            return vec!["possibly, because the change is too large to compare".to_owned()];
        }
        let reversals = reversals.into_iter().take(MAX_DESCRIPTION_COUNT);
        reversals.map(|(index, verb)| format!("{verb} {}", self.descriptions[index])).collect()
    }
}

/// Lists the line without its prefixes, and each prefix both alone and together with that text.
fn list_elements(file: &str, line: &str) -> impl Iterator<Item = String> {
    let code = list_tokens(line).filter(|token| *token != "," && !is_prefix(token)).join(" ");
    let (has_code, code) = (!code.is_empty(), format!("{file} {code}"));
    let code_hash = hash_text(&code);
    let mut prefixes = list_tokens(line).filter(|token| is_prefix(token)).peekable();
    // Many lines differ only in their prefixes, so their common text identifies none of them.
    let code = (has_code && prefixes.peek().is_none()).then_some(code);
    let comment = line.split_once('#').map(|(_, comment)| format!("{file} #{comment}"));
    prefixes
        .flat_map(move |prefix| [format!("{file} {prefix}"), format!("{code_hash} {prefix}")])
        .chain(code)
        .chain(comment)
}
