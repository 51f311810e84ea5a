//! The three-way merge of policies.
//!
//! It follows the syntax: a file is a sequence of items, and an item that both sides changed is split again. All other
//! text is copied as written, and need not compile.

mod alignment;
mod definitions;
mod exclusion;
mod items;
mod sequence;
mod tokens;

use crate::conflict::{MAX_CONFLICT_COUNT, merge_value};
use crate::source_diff::{FileVersions, align_files};
use crate::{Conflict, Excerpt, Merge};
use definitions::Definitions;
use metaroute_policy::Sources;
use sequence::FileMerger;
use std::collections::BTreeMap;
pub(crate) use tokens::{is_prefix, list_tokens};

/// Applies the edit from `base` to `local` to `deployed`. The root file has the name that it has in `local`.
pub fn merge_sources(base: &Sources, local: &Sources, deployed: &Sources) -> Merge<Sources> {
    let definitions = Definitions::new([local, deployed]);
    let (mut files, mut conflicts) = (BTreeMap::new(), Vec::new());
    for FileVersions { name, texts } in align_files([base, local, deployed]) {
        let file = name.unwrap_or(&local.root);
        let text = match (merge_value(texts), texts) {
            (Some(None), _) => None,
            (Some(text), _) if !files.contains_key(file) => text.map(str::to_owned),
            (None, [Some(base), Some(local), Some(deployed)]) => {
                let texts = [base, local, deployed];
                let mut merger = FileMerger { file, texts, definitions: &definitions, conflicts: Vec::new() };
                let text = merger.merge_file(name.is_some_and(is_prefix_file));
                conflicts.extend(merger.conflicts);
                Some(text)
            }
            _ => {
                let [_, local, deployed] = texts.map(|text| Some(Excerpt::from_offset(text?, 0)));
                conflicts.push(Conflict { file: file.to_owned(), local, deployed });
                texts[1].map(str::to_owned)
            }
        };
        files.extend(text.map(|text| (file.to_owned(), text)));
    }
    conflicts.truncate(MAX_CONFLICT_COUNT);
    Merge { result: Sources::new(&local.root, files), conflicts }
}

fn is_prefix_file(name: &str) -> bool {
    name.to_ascii_lowercase().ends_with(".txt")
}
