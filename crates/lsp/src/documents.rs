//! The documents that the editor has open, and their relation to the files on disk.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};

use lsp_types::{TextDocumentContentChangeEvent, Url};
use metaroute_policy::{Sources, read_source_file};

use crate::position::position_to_offset;
use crate::snapshot::build_file_url;

#[derive(Default)]
pub(crate) struct Documents {
    /// The editor's text of each open document.
    pub texts: BTreeMap<Url, String>,
}

impl Documents {
    pub(crate) fn apply_change(&mut self, url: &Url, change: TextDocumentContentChangeEvent) {
        let text = self.texts.entry(url.clone()).or_default();
        let [start, end] = change.range.map_or([0, text.len()], |range| {
            [range.start, range.end].map(|position| position_to_offset(text, position))
        });
        text.replace_range(start..end.max(start), &change.text);
    }

    /// Loads the sources of each open policy file. The root is always the document's own text.
    ///
    /// Only a `file:` document replaces a file on disk. One of another scheme, such as the `git:` side of a diff,
    /// has the same path but another version's text.
    pub(crate) fn load_sources(&self) -> Vec<(Url, Sources)> {
        let files = self.texts.iter().filter(|(url, _)| url.scheme() == "file");
        let unsaved: HashMap<_, _> =
            files.filter_map(|(url, text)| Some((normalize_path(&url.to_file_path().ok()?)?, text))).collect();
        let load_document = |url: &Url, root_text: &String| {
            let root = url.to_file_path().ok()?;
            let read_file = |path: &Path| {
                let text = if path == root {
                    Some(root_text)
                } else {
                    normalize_path(path).and_then(|path| unsaved.get(&path).copied())
                };
                text.map_or_else(|| read_source_file(path), |text| Ok(text.clone()))
            };
            Sources::load_with(&root, read_file).ok()
        };
        let is_data_file = |url: &Url| {
            [".txt", ".csv", ".json"].iter().any(|extension| url.path().to_ascii_lowercase().ends_with(extension))
        };
        let policies = self.texts.iter().filter(|(url, _)| !is_data_file(url));
        policies
            .map(|(url, text)| {
                (url.clone(), load_document(url, text).unwrap_or_else(|| Sources::from_text("untitled.mr", text)))
            })
            .collect()
    }
}

/// The same path for every spelling of a file's name. The file may be unsaved, and so not exist.
fn normalize_path(path: &Path) -> Option<PathBuf> {
    path.canonicalize().ok().or_else(|| build_file_url(path)?.to_file_path().ok())
}
