//! Merges a version's policy files into a directory.

use super::Plan;
use anyhow::{Context, ensure};
use metaroute_merge::merge_sources;
use metaroute_policy::{Sources, read_source_file};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path, PathBuf};

/// Returns a path for the root file that is deep enough for the files that it names with `../`.
pub(super) fn choose_root(policy: &Sources) -> PathBuf {
    let depth = policy.files.keys().map(|name| name.split('/').take_while(|segment| *segment == "..").count()).max();
    std::iter::repeat_n("policy", depth.unwrap_or_default()).chain([policy.root.as_str()]).collect()
}

/// Resolves `..` in `path`. Whoever submitted the policy chose it, so it may be neither hidden nor outside the directory.
fn confine_path(path: &Path) -> anyhow::Result<PathBuf> {
    let mut confined = PathBuf::new();
    for component in path.components() {
        match component {
            Component::Normal(name) if !name.as_encoded_bytes().starts_with(b".") => confined.push(name),
            _ => ensure!(
                component == Component::ParentDir && confined.pop(),
                "the policy file {} is hidden or outside --out; try a new directory, or read it with `history VERSION`",
                path.display()
            ),
        }
    }
    Ok(confined)
}

impl Plan {
    /// Updates the policy in `directory`, whose root file is `root`, from `base` to `target`.
    pub(super) fn add_policy(
        &mut self,
        directory: &Path,
        root: &Path,
        base: &Sources,
        target: &Sources,
    ) -> anyhow::Result<()> {
        let parent = root.ancestors().nth(Path::new(&target.root).components().count()).unwrap_or(Path::new(""));
        let root_name = root.strip_prefix(parent)?.to_string_lossy().into_owned();
        let names =
            [base, target].into_iter().flat_map(|policy| policy.files.keys().filter(move |name| **name != policy.root));
        let (mut local, mut names_by_path) = (Sources::new(&root_name, BTreeMap::new()), BTreeMap::new());
        for name in BTreeSet::from_iter(names.chain([&root_name])) {
            let path = directory.join(confine_path(&parent.join(name))?);
            if path.exists() {
                local.files.insert(
                    name.clone(),
                    read_source_file(&path).with_context(|| format!("cannot read {}", path.display()))?.into(),
                );
            }
            names_by_path.entry(path).or_insert_with(Vec::new).push(name);
        }
        // A missing file is restored, not treated as a local removal.
        let mut base = base.clone();
        base.files.retain(|name, _| local.files.contains_key(if *name == base.root { &root_name } else { name }));

        let merge = merge_sources(&base, &local, target);
        self.conflicts.extend(merge.conflicts);
        for (path, names) in names_by_path {
            let text = names.iter().find_map(|name| merge.result.files.get(*name));
            if text != local.files.get(names[0]) {
                self.files.insert(path, text.map(ToString::to_string));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_stay_inside_the_directory() {
        let plan_files = |name: &str| {
            let policy = Sources::new("a.mr", ["a.mr", name].map(|name| (name.to_owned(), String::new())).into());
            let (mut plan, directory) = (Plan::default(), tempfile::tempdir().unwrap());
            plan.add_policy(directory.path(), &choose_root(&policy), &Sources::default(), &policy).ok()?;
            Some(Vec::from_iter(
                plan.files.keys().map(|path| path.strip_prefix(&directory).unwrap().display().to_string()),
            ))
        };
        assert_eq!(plan_files("../library/b.mr").unwrap(), ["library/b.mr", "policy/a.mr"]);
        assert_eq!(["/b.mr", "x/../../b.mr", ".git/config"].map(plan_files), [None, None, None]);
    }
}
