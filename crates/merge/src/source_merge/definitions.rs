//! What the names in a condition can stand for, on either side of a merge.

use super::is_prefix_file;
use super::items::split_file;
use super::tokens::{is_keyword, list_terms, list_tokens};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_policy::Sources;
use std::cell::OnceCell;

pub(super) struct Definitions<'a> {
    policies: [&'a Sources; 2],
    /// Built at the first name, because it reads every file.
    index: OnceCell<Option<Index>>,
}

/// Names are in lower case.
#[derive(Default)]
struct Index {
    bodies: HashMap<String, Vec<String>>,
    parameters: HashSet<String>,
}

impl<'a> Definitions<'a> {
    pub(super) fn new(policies: [&'a Sources; 2]) -> Self {
        Self { policies, index: OnceCell::new() }
    }

    /// Returns the distinct bodies of `let name`, or `None` if `name` may be a parameter.
    pub(super) fn find_bodies(&self, name: &str) -> Option<&[String]> {
        let (index, name) = (self.index.get_or_init(|| self.build_index()).as_ref()?, name.to_lowercase());
        (!index.parameters.contains(&name)).then(|| index.bodies.get(&name).map_or(&[][..], Vec::as_slice))
    }

    /// Lists the texts of all files that have the file name of `path`, in any directory.
    pub(super) fn list_files(&self, path: &str) -> Vec<&str> {
        let files = self.policies.iter().flat_map(|policy| &policy.files);
        files
            .filter(|(name, _)| name.rsplit('/').next() == path.rsplit('/').next())
            .map(|(_, text)| text.as_str())
            .collect()
    }

    fn build_index(&self) -> Option<Index> {
        let mut index = Index::default();
        let modules = self
            .policies
            .iter()
            .flat_map(|policy| policy.files.iter().filter(|(name, _)| **name == policy.root || !is_prefix_file(name)));
        for declaration in
            modules.map(|(_, text)| split_file(text, false)).collect::<Option<Vec<_>>>()?.into_iter().flatten()
        {
            match list_terms(&declaration.body).take(3).collect_vec().as_slice() {
                [keyword, ..] if !is_keyword(keyword, &["let"]) => {}
                [_, name, "="] => {
                    let bodies = index.bodies.entry(name.to_lowercase()).or_default();
                    bodies.push(list_terms(&declaration.body).skip(3).join(" "));
                    bodies.dedup();
                }
                [_, _, parameters, ..] => index.parameters.extend(list_tokens(parameters).map(str::to_lowercase)),
                _ => {}
            }
        }
        Some(index)
    }
}
