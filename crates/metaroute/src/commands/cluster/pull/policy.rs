//! Merges a version's policy files into a directory.

use super::plan::Plan;
use crate::commands::cluster::record::BaseRecord;
use crate::output::{ExitStatus, StatusError};
use anyhow::{Context, ensure};
use itertools::Itertools;
use metaroute_merge::{Conflict, Excerpt, MergeChecker, MergeVersions, find_invalid_file, merge_with_local_precedence};
use metaroute_network::{NetworkFiles, hash_text};
use metaroute_policy::{SourceText, Sources, compile, read_source_file};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Component, Path, PathBuf};

/// Returns a path for the root file that is deep enough for the files that it names with `../`, and that gives no two
/// files the same path.
pub(super) fn choose_root(policy: &Sources) -> PathBuf {
    let depth = policy.files.keys().map(|name| name.split('/').take_while(|segment| *segment == "..").count()).max();
    let names = std::iter::once("policy".to_owned()).chain((2..).map(|index| format!("policy-{index}")));
    let mut parents = names.map(|name| PathBuf::from_iter(std::iter::repeat_n(name, depth.unwrap_or_default())));
    let parent =
        parents.find(|parent| policy.files.keys().flat_map(|name| confine_path(&parent.join(name))).all_unique());
    parent.unwrap_or_default().join(&policy.root)
}

/// Returns the path of the root file in `directory`: that of `record`, unless the author has renamed it as in `policy`.
pub(super) fn find_root(directory: &Path, record: &BaseRecord, policy: &Sources) -> PathBuf {
    let renamed = record.policy.with_file_name(&policy.root);
    let is_renamed = !directory.join(&record.policy).exists()
        && directory.join(&renamed).is_file()
        && !record.file_hashes.contains_key(&policy.root)
        && confine_path(&renamed).is_ok();
    if is_renamed { renamed } else { record.policy.clone() }
}

/// Resolves `..` in `path`. Whoever submitted the policy chose it, so it may be neither hidden nor outside the directory.
fn confine_path(path: &Path) -> anyhow::Result<PathBuf> {
    let confined = resolve_parents(path)?;
    ensure!(
        !confined.iter().any(|name| name.as_encoded_bytes().starts_with(b".")),
        "the policy file {} is hidden, and `pull` writes no hidden file; move away your copy if you have edited it, save the \
         text that `history VERSION --json` has at that path in --out, and run `pull` again",
        confined.display()
    );
    Ok(confined)
}

/// Resolves `..` in `path`, which must stay inside the directory.
fn resolve_parents(path: &Path) -> anyhow::Result<PathBuf> {
    let mut resolved = PathBuf::new();
    for component in path.components() {
        match component {
            Component::Normal(name) => resolved.push(name),
            _ => ensure!(
                component == Component::ParentDir && resolved.pop(),
                "the policy file {} is outside --out; try a new directory, or read it with `history VERSION`",
                path.display()
            ),
        }
    }
    Ok(resolved)
}

/// Returns `None` if there is no file.
fn read_optional_file(path: &Path) -> anyhow::Result<Option<SourceText>> {
    let text = path.exists().then(|| read_source_file(path)).transpose();
    Ok(text.with_context(|| format!("cannot read {}", path.display()))?.map(SourceText::from))
}

/// Loads the files that `rollout` would submit for the root file `path`. A missing file counts as unedited since `base`, so
/// that it is restored.
fn load_local_policy(path: &Path, base: &Sources) -> anyhow::Result<Sources> {
    let (parent, root_name) = (path.parent().unwrap_or(path), path.file_name().unwrap_or_default().to_string_lossy());
    let find_base_text = |file: &Path| {
        base.files.get(if file == path { base.root.as_str() } else { file.strip_prefix(parent).ok()?.to_str()? })
    };
    let read_file = |file: &Path| match find_base_text(file).filter(|_| !file.exists()) {
        Some(text) => Ok(text.to_string()),
        None => read_source_file(file),
    };
    let mut local = match Sources::load_with(path, read_file) {
        Err(error) if error.cause.kind() == io::ErrorKind::NotFound => Sources::new(root_name, BTreeMap::new()),
        result => result?,
    };
    if let Some(cause) = local.find_link_error() {
        anyhow::bail!("nothing was written: {cause}");
    }
    // An export with an error is a local edit too.
    for name in Vec::from_iter(local.list_unreadable_files().cloned()) {
        local.files.extend(read_optional_file(&parent.join(&name))?.map(|text| (name, text)));
    }
    Ok(local)
}

impl Plan {
    /// Updates the policy whose root file is `root` from `base`, if it was pulled before, to `target`. `file_hashes` is
    /// that of the record.
    pub(super) fn add_policy(
        &mut self,
        root: &Path,
        base: Option<&Sources>,
        target: &Sources,
        target_network: Option<&NetworkFiles>,
        file_hashes: &BTreeMap<String, u64>,
    ) -> anyhow::Result<()> {
        let (base, target) = (base.map(Sources::select_used_files).unwrap_or_default(), target.normalize_paths());
        let local = load_local_policy(&self.directory.join(root), &base)?;
        let versions = MergeVersions { base: &base, local: &local, deployed: &*target };
        let (merge, unresolved_conflicts) = merge_with_local_precedence(versions);
        self.unresolved_conflicts = unresolved_conflicts.iter().map(ToString::to_string).collect();
        if let Some(file) = find_invalid_file(&local, &merge.conflicts) {
            let message = format!(
                "{file} has a syntax error and cannot be merged, so nothing was written: fix it, then run `pull` again"
            );
            return Err(StatusError { status: ExitStatus::NegativeVerdict, message }.into());
        }
        // Files that do not compile cannot be checked.
        if let Ok(Some(checker)) = MergeChecker::compile(versions)
            && let Ok(merged) = compile(&merge.result)
        {
            let network = target_network.and_then(|files| files.parse().ok());
            if let Err(conflict) = checker.check_merge(&merged, network.as_ref()) {
                self.unresolved_conflicts
                    .extend(checker.check_local_edit(&merged, network.as_ref()).err().map(|loss| loss.to_string()));
                self.semantic_conflict = merge.conflicts.is_empty().then_some(conflict);
            }
        }
        self.conflicts.extend(merge.conflicts);
        let mut kept_paths = BTreeSet::new();
        for (name, text) in &merge.result.files {
            let is_unchanged = local.files.get(name) == Some(text);
            let path = match self.directory.join(root).with_file_name(name) {
                path if is_unchanged && path.exists() => path,
                _ => match self.directory.join(resolve_parents(&root.with_file_name(name))?) {
                    // A file that has the text already is not written, so it may be hidden.
                    path if read_optional_file(&path)?.as_ref() == Some(text) => path,
                    _ => self.directory.join(confine_path(&root.with_file_name(name))?),
                },
            };
            let old_text = read_optional_file(&path)?;
            let is_unedited =
                |old: &SourceText| base.files.get(name) == Some(old) || file_hashes.get(name) == Some(&hash_text(old));
            let new_text = match &old_text {
                Some(old) if is_unchanged || old == text => old,
                Some(old) if !local.files.contains_key(name) && !is_unedited(old) => {
                    let [local, deployed] = ["a file that your policy does not use", "another file with this name"]
                        .map(|text| Some(Excerpt { line: None, text: text.to_owned() }));
                    self.conflicts.push(Conflict { file: name.clone(), local, deployed });
                    old
                }
                _ => {
                    // An export loses its format, and the fields that the policy does not read. The hash of an unused file
                    // may come from a rollout that never committed.
                    let needs_backup = old_text
                        .as_ref()
                        .is_some_and(|old| local.files.get(name).or(base.files.get(name)) != Some(old));
                    self.backups.extend(needs_backup.then(|| path.clone()));
                    self.add_write(&path, Some(text))?;
                    text
                }
            };
            kept_paths.insert(self.reserve_path(&path, new_text)?);
            if *name != local.root {
                let pulled_text = target.files.get(name).map(|pulled| if pulled == text { new_text } else { pulled });
                self.file_hashes.extend(pulled_text.map(|text| (name.clone(), hash_text(text))));
            }
        }
        for name in local.files.keys().filter(|name| !merge.result.files.contains_key(*name)) {
            // A file outside the directory stays, unused.
            let Ok(path) = confine_path(&root.with_file_name(name)).map(|path| self.directory.join(path)) else {
                continue;
            };
            if path.canonicalize().is_ok_and(|path| self.contains_path(&path) && !kept_paths.contains(&path)) {
                let is_converted = read_optional_file(&path)?.as_ref() != local.files.get(name);
                self.backups.extend(is_converted.then(|| path.clone()));
                self.add_write(&path, None)?;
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
            let directory = tempfile::tempdir().unwrap();
            let mut plan = Plan::new(directory.path()).unwrap();
            plan.add_policy(&choose_root(&policy), None, &policy, None, &BTreeMap::new()).ok()?;
            Some(Vec::from_iter(plan.writes.keys().map(|path| path.display().to_string())))
        };
        assert_eq!(plan_files("../library/b.mr").unwrap(), ["library/b.mr", "policy/a.mr"]);
        assert_eq!(["/b.mr", "x/../../b.mr", ".git/config"].map(plan_files), [None, None, None]);
    }
}
