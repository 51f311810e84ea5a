//! The three-way merge of policies.
//!
//! A file that both sides changed is merged on the compiler's syntax tree, or as a set of records. Two items are the same
//! only if their code or their key is equal, and every doubt is a conflict. A separate check then judges the merged text.

mod alignment;
mod as_sets;
mod blocks;
mod build;
mod check;
mod elision;
mod list;
mod list_conflicts;
mod merger;
mod record_lines;
mod records;
mod tree;

use crate::conflict::{BASE, DEPLOYED, LOCAL, MAX_CONFLICT_COUNT, merge_value};
use crate::source_diff::{FileVersions, MAX_LINE_COUNT, align_files, count_lines};
use crate::{Conflict, Excerpt, Merge, MergeVersions};
pub(crate) use blocks::Blocks;
use check::MergeCheck;
use elision::Elision;
use itertools::Itertools;
use merger::{Merger, Output};
use metaroute_policy::syntax::{parse_module, parse_prefix_file};
use metaroute_policy::{DataFile, SourceText, Sources};
pub(crate) use records::apply_common_refreshes;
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

pub(crate) fn is_export(name: &str) -> bool {
    classify_file(name) == FileKind::Records
}

fn parse_file(kind: FileKind, text: &str) -> Option<Tree<'_>> {
    let is_supported = kind != FileKind::Records && count_lines(text) <= MAX_LINE_COUNT;
    is_supported.then(|| Tree::parse(text, kind == FileKind::PrefixFile))?
}

fn parse_versions(kind: FileKind, texts: [&str; 3]) -> Option<[Tree<'_>; 3]> {
    texts.into_iter().map_while(|text| parse_file(kind, text)).collect_array()
}

/// Applies the local edit to the deployed text. The root file has the name that it has in the local version.
pub fn merge_sources(versions: MergeVersions<&Sources>) -> Merge<Sources> {
    merge_with_local_precedence(versions).0
}

/// As [`merge_sources`]. Also returns the conflicts of whole files, for which the result lacks every deployed edit of the file.
pub fn merge_with_local_precedence(
    MergeVersions { base, local, deployed }: MergeVersions<&Sources>,
) -> (Merge<Sources>, Vec<Conflict>) {
    let (mut conflicts, mut unresolved) = (Vec::new(), Vec::new());
    let (versions, mut files) = (align_files([base, local, deployed]).collect_vec(), Vec::new());
    for &FileVersions { name, texts } in &versions {
        let file = name.unwrap_or(&local.root);
        let text = match (merge_value(texts), texts) {
            (Some(None), _) => None,
            (None, [Some(base), Some(local), Some(deployed)]) => {
                let merge = merge_file(file, name.unwrap_or_default(), [base, local, deployed])
                    .inspect_err(|conflict| unresolved.push(conflict.clone()))
                    .unwrap_or_else(|conflict| Merge { result: local.clone(), conflicts: vec![conflict] });
                conflicts.extend(merge.conflicts);
                Some(merge.result)
            }
            // The root comes first, and only its name can occur twice.
            (Some(text), _) if files.first().is_none_or(|(root, _)| root != file) => text.cloned(),
            _ => {
                let [_, local, deployed] = texts.map(|text| Some(Excerpt::from_offset(text?, 0)));
                conflicts.push(Conflict { file: file.to_owned(), local, deployed });
                texts[LOCAL].cloned()
            }
        };
        files.extend(text.map(|text| (file.to_owned(), text)));
    }
    let mut result = Sources::from_texts(&local.root, files.into_iter().collect());
    if result != *local && result != *deployed {
        conflicts.extend(restore_used_files(&mut result, [base, local, deployed], &versions));
    }
    conflicts.truncate(MAX_CONFLICT_COUNT);
    unresolved.truncate(MAX_CONFLICT_COUNT);
    (Merge { result, conflicts }, unresolved)
}

/// As [`merge_sources`], but the root file has the name that it has in `deployed` unless `local` renamed it.
pub fn merge_policies(versions @ MergeVersions { base, local, deployed }: MergeVersions<&Sources>) -> Merge<Sources> {
    let Merge { mut result, mut conflicts } = merge_sources(versions);
    if local.root == base.root && deployed.root != base.root {
        if let Some(renamed) = rename_root(&result, &deployed.root) {
            result = renamed;
        } else if result.files.contains_key(&deployed.root) {
            let [local, other] =
                ["added this file", "gave the root file this name"].map(|text| Some(Excerpt::from_text(text)));
            conflicts.push(Conflict { file: deployed.root.clone(), local, deployed: other });
        }
    }
    Merge { result, conflicts }
}

/// Returns `policy` with its root file under `name`, or `None` if any of its files already has that name.
pub fn rename_root(policy: &Sources, name: &str) -> Option<Sources> {
    let mut files = (!policy.files.contains_key(name)).then(|| policy.files.clone())?;
    let text = files.remove(&policy.root)?;
    files.insert(name.to_owned(), text);
    Some(Sources::from_texts(name, files))
}

/// Returns a file of `conflicts` that cannot be parsed in `local`. Keeping either side of such a conflict would drop
/// every edit of that file by the other side. If `local` lacks a file of `conflicts`, a syntax error in any module may
/// hide its use, so the result can also be that module.
pub fn find_invalid_file<'a>(local: &'a Sources, conflicts: &'a [Conflict]) -> Option<&'a str> {
    let has_missing_file = conflicts.iter().any(|conflict| !local.files.contains_key(&conflict.file));
    let modules = (local.files.keys())
        .filter(|name| has_missing_file && (**name == local.root || classify_file(name) == FileKind::Module));
    conflicts.iter().map(|conflict| &conflict.file).chain(modules).map(String::as_str).unique().find(|&name| {
        local.files.get(name).is_some_and(|text| match classify_file(if name == local.root { "" } else { name }) {
            FileKind::Module => parse_module(text).is_none(),
            _ if metaroute_policy::AsSet::parse(name, text).is_ok() => false,
            FileKind::PrefixFile => parse_prefix_file(text).is_none(),
            FileKind::Records => DataFile::parse(name, text).is_err(),
        })
    })
}

/// Adds to `merged` each file that one side stopped using and that the other side's edit uses. That is a conflict if
/// the first side may have renamed the file.
fn restore_used_files(merged: &mut Sources, policies: [&Sources; 3], versions: &[FileVersions<3>]) -> Vec<Conflict> {
    let mut removed = BTreeMap::from_iter(versions.iter().filter_map(|file| {
        let name = file.name.filter(|name| file.texts.contains(&None) && !merged.files.contains_key(*name))?;
        Some((name, file.texts[LOCAL].or(file.texts[DEPLOYED])?))
    }));
    if removed.is_empty() {
        return Vec::new();
    }
    merged.files.extend(removed.iter().map(|(&name, &text)| (name.to_owned(), text.clone())));
    for name in merged.list_unused_files(removed.keys().copied().collect()) {
        merged.files.remove(name);
        removed.remove(name);
    }
    let find_conflict = |name: &str| {
        let remover = if policies[LOCAL].files.contains_key(name) { DEPLOYED } else { LOCAL };
        let added = versions.iter().filter(|file| file.texts[BASE].is_none() && file.texts[remover].is_some());
        let new_name =
            added.filter_map(|file| file.name).find(|new_name| classify_file(new_name) == classify_file(name))?;
        let mut excerpts =
            [&format!("removed, or renamed to {new_name}"), "added a use of this file"].map(Excerpt::from_text);
        excerpts.rotate_left(remover - LOCAL);
        let [local, deployed] = excerpts.map(Some);
        Some(Conflict { file: name.to_owned(), local, deployed })
    };
    removed.into_keys().filter_map(find_conflict).collect()
}

/// Merges a file that both sides changed. `key` is its name, or empty for the root. The error is a conflict of the whole file.
fn merge_file(file: &str, key: &str, texts: [&SourceText; 3]) -> Result<Merge<SourceText>, Conflict> {
    let kind = classify_file(key);
    if kind == FileKind::Records
        && let Some(result) = record_lines::merge_record_lines(file, texts)
    {
        return Ok(Merge { result, conflicts: Vec::new() });
    }
    if kind != FileKind::Module
        && let Some(text) = as_sets::merge_as_sets(file, texts.map(SourceText::to_text).each_ref().map(AsRef::as_ref))
    {
        return Ok(Merge { result: text.into(), conflicts: Vec::new() });
    }
    if kind == FileKind::Records {
        return records::merge_records(file, texts.map(SourceText::to_text).each_ref().map(AsRef::as_ref));
    }
    let merge_shortened = |elision: Elision| {
        let trees = parse_versions(kind, elision.texts.each_ref().map(String::as_str))?;
        let merge = elision.is_valid(&trees).then(|| merge_trees(file, kind, &trees))??;
        Some(Merge { result: elision.restore_runs(&merge.result)?, ..merge })
    };
    if let Some(merge) = Elision::compute(key, kind, texts).and_then(merge_shortened) {
        return Ok(merge);
    }
    let texts = texts.map(SourceText::to_text);
    let trees = parse_versions(kind, texts.each_ref().map(AsRef::as_ref)).ok_or_else(|| {
        let is_local = parse_file(kind, &texts[LOCAL]).is_none();
        Conflict::describe_invalid_file(file, "the file has a syntax error or is too large to merge", is_local)
    })?;
    merge_trees(file, kind, &trees).ok_or_else(|| Conflict::describe_file(file, CHECK_FAILURE))
}

/// Returns `None` if a result with no conflict fails the check.
fn merge_trees(file: &str, kind: FileKind, trees: &[Tree; 3]) -> Option<Merge<SourceText>> {
    let mut merger = Merger { file, trees, output: Output::default(), conflicts: Vec::new() };
    merger.merge_nodes(trees.each_ref().map(|tree| &tree.root));
    let Merger { output, conflicts, .. } = merger;
    let final_spaces = trees.each_ref().map(|tree| tree.get_space(tree.tokens.len()));
    let text = output.text + merge_value(final_spaces).unwrap_or(final_spaces[LOCAL]);

    let is_correct = |merged: Tree| MergeCheck([&trees[BASE], &trees[LOCAL], &trees[DEPLOYED], &merged]).is_correct();
    (!conflicts.is_empty() || parse_file(kind, &text).is_some_and(is_correct))
        .then_some(Merge { result: text.into(), conflicts })
}
