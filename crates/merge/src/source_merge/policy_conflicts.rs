//! Conflicts between edits of different lists or files.

use super::list_conflicts::is_keyword;
use super::merger::{BASE, DEPLOYED, LOCAL};
use super::{FileKind, classify_file, parse_file};
use crate::source_diff::FileVersions;
use crate::text_differences::list_changed_regions;
use crate::{Conflict, Excerpt};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_policy::syntax::{TokenKind, list_tokens};

/// Finds each of `removals`, the items that both sides removed from a list, that a side has moved or rewritten.
pub(super) fn find_moved_removals(root: &str, versions: &[FileVersions<3>], removals: &[String]) -> Vec<Conflict> {
    if removals.is_empty() || versions.iter().all(|file| file.texts[LOCAL] == file.texts[DEPLOYED]) {
        return Vec::new();
    }
    let mut occurrences = HashMap::from_iter(removals.iter().map(|code| (code, <[Vec<_>; 3]>::default())));
    let mut term_counts =
        HashMap::from_iter(removals.iter().flat_map(|code| list_terms(code)).map(|term| (term, [0; 3])));
    for FileVersions { name, texts } in versions.iter().filter(|file| !file.texts.iter().all_equal()) {
        let kind = name.map_or(FileKind::Module, classify_file);
        for (side, tree) in (0..3).filter_map(|side| Some((side, parse_file(kind, texts[side]?)?))) {
            for item in tree.root.list_nested_items() {
                if let Some(files) = occurrences.get_mut(&tree.format_code(&item.tokens)) {
                    files[side].push(name.unwrap_or(root));
                }
            }
            for term in list_terms(tree.text) {
                if let Some(counts) = term_counts.get_mut(&term) {
                    counts[side] += 1;
                }
            }
        }
    }
    let find_conflict = |code: &String| {
        let files = &occurrences[code];
        let keeps_terms =
            |side: usize| list_terms(code).all(|term| term_counts[&term][side] >= term_counts[&term][BASE]);
        let [local, deployed] = [(LOCAL, DEPLOYED), (DEPLOYED, LOCAL)].map(|(side, other)| {
            (files[side].len() >= files[BASE].len() || (keeps_terms(side) && !keeps_terms(other)))
                .then(|| Excerpt::from_text(&format!("moved {}", code.trim_end())))
        });
        let file = files[BASE].first().unwrap_or(&root).to_string();
        (local.is_some() || deployed.is_some()).then_some(Conflict { file, local, deployed })
    };
    removals.iter().unique().filter_map(find_conflict).collect()
}

/// Yields the names and literals of `code`.
fn list_terms(code: &str) -> impl Iterator<Item = String> {
    let kinds = [TokenKind::Word, TokenKind::Integer, TokenKind::String, TokenKind::Prefix];
    let terms = list_tokens(code).filter(move |token| kinds.contains(&token.kind));
    terms.map(|token| &code[token.span.range()]).filter(|term| !is_keyword(term)).map(str::to_lowercase)
}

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

fn list_code(text: &str) -> impl Iterator<Item = &str> {
    list_tokens(text).filter(|token| token.kind != TokenKind::Comment).map(|token| &text[token.span.range()])
}
