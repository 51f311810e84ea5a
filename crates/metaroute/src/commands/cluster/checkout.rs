//! Finds and locks the pulled directory of a submission, and records its rollouts.

use super::ClusterArguments;
use super::record::{BaseRecord, NETWORK_DIRECTORY};
use crate::output::{ExitStatus, StatusError};
use anyhow::{Context, ensure};
use itertools::Itertools;
use metaroute_api::{Checkout, CheckoutSubmission};
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// A command holds the lock only while it reads, merges and writes files, and never while it waits for the cluster.
const LOCK_TIMEOUT: Duration = Duration::from_secs(30);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How many earlier rollouts of one draft stay in the record, so that `pull --base-version` can select them.
const MAX_EARLIER_DRAFT_COUNT: usize = 16;

#[derive(clap::Args, Default)]
pub(super) struct BaseArguments {
    /// The version that you edited; the edit is merged into the newest [default: the version that `pull` recorded]
    #[arg(long, value_name = "N")]
    pub(super) base_version: Option<u64>,
}

/// Excludes other commands from the files and the record in `directory`, until the result is dropped.
pub(super) fn lock_directory(directory: &Path, timeout: Duration) -> anyhow::Result<File> {
    let file = File::open(directory).with_context(|| format!("cannot open {}", directory.display()))?;
    let start = Instant::now();
    // Any other error means that the file system has no locks.
    while matches!(file.try_lock(), Err(TryLockError::WouldBlock)) {
        if start.elapsed() >= timeout.min(LOCK_TIMEOUT) {
            let message = format!("another command holds the lock of {}", directory.display());
            return Err(StatusError { status: ExitStatus::Unavailable, message }.into());
        }
        std::thread::sleep(LOCK_POLL_INTERVAL);
    }
    Ok(file)
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Part {
    Policy,
    Inventory,
}

impl BaseRecord {
    /// Reads the record of `directory`, and fails unless its files have the base that it names.
    pub(super) fn read_complete(directory: &Path) -> anyhow::Result<Self> {
        let name = directory.display();
        let record = Self::read(directory)?.with_context(|| format!("the record of {name} was removed"))?;
        ensure!(record.pending_writes.is_empty(), "a `pull` did not finish; run `pull --out {name}` to complete it");
        Ok(record)
    }

    pub(super) fn get_checkout_mut(&mut self, part: Part) -> Option<&mut Checkout> {
        match part {
            Part::Policy => Some(&mut self.policy_checkout),
            Part::Inventory => self.network_checkout.as_mut(),
        }
    }
}

/// A policy file or an inventory in a pulled directory.
#[derive(Clone)]
pub(super) struct PulledPath {
    pub(super) part: Part,
    /// The canonical path of the directory with the record.
    pub(super) directory: PathBuf,
    /// The path relative to `directory`, unless it is the one that `pull` updates. The record is not the base of a draft.
    pub(super) draft_name: Option<String>,
}

impl ClusterArguments {
    /// Finds the directory of `path` that was pulled from this cluster, with or without following symbolic links.
    pub(super) fn find_pulled_path(&self, path: &Path, part: Part) -> anyhow::Result<Option<PulledPath>> {
        // A path that does not resolve, such as a pipe, is in no directory.
        let (Ok(canonical), Ok(absolute)) = (path.canonicalize(), std::path::absolute(path)) else { return Ok(None) };
        let (mut draft, mut directories) = (None, Vec::new());
        // The ancestors before a `..` do not contain the path.
        for (_, parent) in absolute.ancestors().tuple_windows().take_while(|(child, _)| child.file_name().is_some()) {
            directories.extend(parent.canonicalize());
        }
        directories.extend(canonical.parent().map(Path::to_owned));
        for directory in directories.iter().flat_map(|directory| directory.ancestors()).unique() {
            let Some(record) = BaseRecord::read(directory)? else { continue };
            if record.cluster_id != self.load_config()?.cluster_id {
                break;
            }
            let pulled = PulledPath { part, directory: directory.to_owned(), draft_name: None };
            let own_path = if part == Part::Policy { &record.policy } else { Path::new(NETWORK_DIRECTORY) };
            if directory.join(own_path).canonicalize().is_ok_and(|own_path| own_path == canonical) {
                return Ok(Some(pulled));
            }
            let name = canonical.strip_prefix(directory).unwrap_or(path).display().to_string();
            draft.get_or_insert(PulledPath { draft_name: Some(name), ..pulled });
        }
        Ok(draft)
    }
}

/// Appends the submission `id` to `checkout`, and returns whether it is new. A retry keeps its position.
pub(super) fn add_submission(checkout: &mut Checkout, id: &str, draft_name: Option<String>) -> bool {
    if let Some(submission) = checkout.submissions.iter_mut().find(|submission| submission.id == id) {
        submission.ambiguous_source.take_if(|_| draft_name.is_none());
        return false;
    }
    checkout.submissions.push(CheckoutSubmission { id: id.to_owned(), version: None, ambiguous_source: draft_name });
    true
}

/// Records that the submission `id` created `version`, and removes the submissions that can no longer be the base. Returns
/// false if the base is newer, as it may be after the retry of an old request.
pub(super) fn confirm_submission(checkout: &mut Checkout, id: &str, version: u64) -> bool {
    let submissions = &mut checkout.submissions;
    let Some(index) = submissions.iter().position(|submission| submission.id == id) else { return false };
    let source = submissions[index].ambiguous_source.clone();
    let is_newer = |other: &CheckoutSubmission| other.ambiguous_source.is_none() && other.version > Some(version);
    if version <= checkout.version || submissions.iter().any(is_newer) {
        submissions.remove(index);
        return false;
    }
    submissions[index].version = Some(version);
    let is_replaced = |earlier: &CheckoutSubmission| {
        earlier.version < Some(version) && (source.is_none() || earlier.ambiguous_source == source)
    };
    let kept_count = if source.is_some() { MAX_EARLIER_DRAFT_COUNT } else { 0 };
    let replaced_count = submissions[..index].iter().filter(|earlier| is_replaced(earlier)).count();
    let replaced = submissions.extract_if(..index, |earlier| is_replaced(earlier));
    replaced.take(replaced_count.saturating_sub(kept_count)).for_each(drop);
    true
}
