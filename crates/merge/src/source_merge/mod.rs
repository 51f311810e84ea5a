//! The three-way merge of policies.
//!
//! A file that both sides changed is merged on the compiler's syntax tree, or as a set of records. Two items are the same
//! only if their code or their key is equal, and every doubt is a conflict. A separate check then judges the merged text.

mod alignment;
mod blocks;
mod build;
mod check;
mod elision;
mod exclusion;
mod list;
mod list_conflicts;
mod merger;
mod policy_conflicts;
mod records;
mod tree;

use crate::conflict::{MAX_CONFLICT_COUNT, merge_value};
use crate::source_diff::{FileVersions, MAX_LINE_COUNT, align_files, count_lines};
use crate::{Conflict, Excerpt, Merge};
use check::MergeCheck;
use elision::Elision;
use exclusion::Definitions;
use itertools::Itertools;
use merger::{BASE, DEPLOYED, LOCAL, Merger, Output};
use metaroute_policy::{SourceText, Sources};
use std::collections::BTreeMap;
use tree::Tree;

const CHECK_FAILURE: &str = "their combination would not be exactly the two edits";

#[derive(Clone, Copy, PartialEq, Eq)]
enum FileKind {
    Module,
    PrefixFile,
    Records,
}

fn classify_file(name: &str) -> FileKind {
    match name.rsplit('.').next().unwrap_or_default().to_ascii_lowercase().as_str() {
        "txt" => FileKind::PrefixFile,
        "csv" | "json" => FileKind::Records,
        _ => FileKind::Module,
    }
}

fn parse_file(kind: FileKind, text: &str) -> Option<Tree<'_>> {
    let is_supported = kind != FileKind::Records && count_lines(text) <= MAX_LINE_COUNT;
    is_supported.then(|| Tree::parse(text, kind == FileKind::PrefixFile))?
}

fn parse_versions(kind: FileKind, texts: [&str; 3]) -> Option<[Tree<'_>; 3]> {
    texts.into_iter().map_while(|text| parse_file(kind, text)).collect_array()
}

struct FileMerge {
    text: SourceText,
    conflicts: Vec<Conflict>,
    common_removals: Vec<String>,
}

struct PolicyMerger<'a> {
    root: &'a str,
    definitions: Definitions<'a>,
    conflicts: Vec<Conflict>,
    common_removals: Vec<String>,
}

/// Applies the edit from `base` to `local` to `deployed`. The root file has the name that it has in `local`.
pub fn merge_sources(base: &Sources, local: &Sources, deployed: &Sources) -> Merge<Sources> {
    let definitions = Definitions::new([local, deployed]);
    let mut merger =
        PolicyMerger { root: &local.root, definitions, conflicts: Vec::new(), common_removals: Vec::new() };
    let (versions, mut files) = (align_files([base, local, deployed]).collect_vec(), BTreeMap::new());
    for &FileVersions { name, texts } in &versions {
        let (file, kind) = (name.unwrap_or(&local.root), name.map_or(FileKind::Module, classify_file));
        let text = match (merge_value(texts), texts) {
            (Some(None), _) => None,
            (_, [Some(base), Some(local), Some(deployed)]) if base != local && base != deployed => {
                Some(merger.merge_file(file, kind, [base, local, deployed]).unwrap_or_else(|conflict| {
                    merger.conflicts.extend((local != deployed).then_some(conflict));
                    local.clone()
                }))
            }
            (Some(text), _) if !files.contains_key(file) => text.cloned(),
            _ => {
                let [_, local, deployed] = texts.map(|text| Some(Excerpt::from_offset(text?, 0)));
                merger.conflicts.push(Conflict { file: file.to_owned(), local, deployed });
                texts[LOCAL].cloned()
            }
        };
        files.extend(text.map(|text| (file.to_owned(), text)));
    }
    merger.conflicts.extend(policy_conflicts::find_moved_removals(&local.root, &versions, &merger.common_removals));
    merger.conflicts.extend(policy_conflicts::find_outdated_calls(&local.root, &versions));
    merger.conflicts.truncate(MAX_CONFLICT_COUNT);
    Merge { result: Sources::from_texts(&local.root, files), conflicts: merger.conflicts }
}

impl PolicyMerger<'_> {
    /// Merges a file that both sides changed. The error is a conflict of the whole file.
    fn merge_file(&mut self, file: &str, kind: FileKind, texts: [&SourceText; 3]) -> Result<SourceText, Conflict> {
        if kind == FileKind::Records {
            return if texts[LOCAL] == texts[DEPLOYED] {
                Ok(texts[LOCAL].clone())
            } else {
                records::merge_records(file, texts.map(SourceText::to_text).each_ref().map(AsRef::as_ref))
                    .map(SourceText::from)
            };
        }
        let merge_shortened = |elision: Elision| {
            let trees = parse_versions(kind, elision.texts.each_ref().map(String::as_str))?;
            let merge = elision.is_valid(&trees).then(|| self.merge_trees(file, kind, &trees))??;
            Some(FileMerge { text: elision.restore_runs(&merge.text)?, ..merge })
        };
        let merge = match Elision::compute(if file == self.root { "" } else { file }, kind, texts)
            .and_then(merge_shortened)
        {
            Some(merge) => merge,
            None => {
                let texts = texts.map(SourceText::to_text);
                let trees = parse_versions(kind, texts.each_ref().map(AsRef::as_ref)).ok_or_else(|| {
                    Conflict::describe_file(file, "a version of the file has a syntax error or is too large to merge")
                })?;
                self.merge_trees(file, kind, &trees).ok_or_else(|| Conflict::describe_file(file, CHECK_FAILURE))?
            }
        };
        self.conflicts.extend(merge.conflicts);
        self.common_removals.extend(merge.common_removals);
        Ok(merge.text)
    }

    /// Returns `None` if a result with no conflict fails the check.
    fn merge_trees(&self, file: &str, kind: FileKind, trees: &[Tree; 3]) -> Option<FileMerge> {
        let (definitions, output) = (&self.definitions, Output::default());
        let mut merger =
            Merger { file, trees, definitions, output, conflicts: Vec::new(), common_removals: Vec::new() };
        merger.merge_nodes(trees.each_ref().map(|tree| &tree.root));
        let Merger { output, conflicts, common_removals, .. } = merger;
        let final_spaces = trees.each_ref().map(|tree| tree.get_space(tree.tokens.len()));
        let text = output.text + merge_value(final_spaces).unwrap_or(final_spaces[LOCAL]);

        let is_correct =
            |merged: Tree| MergeCheck([&trees[BASE], &trees[LOCAL], &trees[DEPLOYED], &merged]).is_correct();
        (!conflicts.is_empty() || parse_file(kind, &text).is_some_and(is_correct)).then_some(FileMerge {
            text: text.into(),
            conflicts,
            common_removals,
        })
    }
}
