//! Conflicts between a change of parameters and a new call.

use super::merger::{BASE, DEPLOYED, LOCAL};
use super::policy_index::list_code;
use super::{FileKind, classify_file};
use crate::source_diff::FileVersions;
use crate::text_differences::list_changed_regions;
use crate::{Conflict, Excerpt};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;

/// Finds each definition whose parameters one side changes while the other writes a call for the old ones.
pub(super) fn find_outdated_calls(root: &str, versions: &[FileVersions<3>]) -> Vec<Conflict> {
    let modules = versions.iter().filter(|file| file.name.is_none_or(|name| classify_file(name) == FileKind::Module));
    let edits = [LOCAL, DEPLOYED].map(|side| {
        let mut edit = CallEdit::default();
        for FileVersions { name, texts } in modules.clone().filter(|file| file.texts[BASE] != file.texts[side]) {
            for region in list_changed_regions([texts[BASE], texts[side]]) {
                edit.add_region(name.unwrap_or(root), region.texts.each_ref().map(AsRef::as_ref));
            }
        }
        edit
    });
    let mut conflicts = Vec::new();
    for (side, other) in [(0, 1), (1, 0)] {
        for (name, (file, [old, new])) in edits[side].signatures.iter().sorted() {
            let is_shared = edits[other].signatures.get(name).is_some_and(|(_, [_, other_new])| other_new == new);
            if let Some(call) = edits[other].new_calls.get(name).filter(|_| old != new && !old.is_empty() && !is_shared)
            {
                let mut excerpts = [new, call].map(|text| (!text.is_empty()).then(|| Excerpt::from_text(text)));
                excerpts.rotate_left(side);
                let [local, deployed] = excerpts;
                conflicts.push(Conflict { file: file.to_string(), local, deployed });
            }
        }
    }
    conflicts
}

/// The definitions with parameters, and the calls, in the regions that one side changed. Both are keyed by name.
#[derive(Default)]
struct CallEdit<'a> {
    /// The file, and the old and the new signature. An absent one is empty.
    signatures: HashMap<String, (&'a str, [String; 2])>,
    /// A new line with a call.
    new_calls: HashMap<String, String>,
}

impl<'a> CallEdit<'a> {
    fn add_region(&mut self, file: &'a str, texts @ [old, new]: [&str; 2]) {
        for (version, text) in texts.into_iter().enumerate().filter(|(_, text)| text.contains('(')) {
            let tokens = list_code(text).collect_vec();
            for definition in tokens.split(|token| token.eq_ignore_ascii_case("let")).skip(1) {
                if let [name, "(", ..] = definition {
                    let signature = definition.iter().take_while_inclusive(|token| **token != ")").join(" ");
                    self.signatures.entry(name.to_lowercase()).or_insert((file, Default::default())).1[version] +=
                        &signature;
                }
            }
        }
        let old_lines = HashSet::from_iter(old.lines());
        for line in new.lines().filter(|line| line.contains('(') && !old_lines.contains(line)) {
            let names = list_code(line).tuple_windows().filter(|&(_, next)| next == "(");
            self.new_calls.extend(names.map(|(name, _)| (name.to_lowercase(), Excerpt::from_text(line.trim()).text)));
        }
    }
}
