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

/// A policy file in a pulled directory, or the inventory that was pulled into it.
#[derive(Clone)]
pub(super) struct PulledPath {
    pub(super) part: Part,
    /// The canonical path of the directory with the record.
    pub(super) directory: PathBuf,
}

impl ClusterArguments {
    /// Finds the directory of `path` that was pulled from this cluster, with or without following symbolic links.
    pub(super) fn find_pulled_path(&self, path: &Path, part: Part) -> anyhow::Result<Option<PulledPath>> {
        // A path that does not resolve, such as a pipe, is in no directory.
        let (Ok(canonical), Ok(absolute)) = (path.canonicalize(), std::path::absolute(path)) else { return Ok(None) };
        let mut directories = Vec::new();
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
            if part == Part::Policy
                || directory.join(NETWORK_DIRECTORY).canonicalize().is_ok_and(|pulled| pulled == canonical)
            {
                return Ok(Some(PulledPath { part, directory: directory.to_owned() }));
            }
        }
        Ok(None)
    }
}

/// Appends the submission `id` to `checkout`, and returns whether it is new. A retry keeps its position.
pub(super) fn add_submission(checkout: &mut Checkout, id: &str) -> bool {
    let is_new = checkout.submissions.iter().all(|submission| submission.id != id);
    checkout.submissions.extend(is_new.then(|| CheckoutSubmission { id: id.to_owned(), version: None }));
    is_new
}

/// Records that the submission `id` created `version` or changed nothing in it, or that it never will create one.
/// Returns whether it has become the base.
pub(super) fn finish_submission(
    checkout: &mut Checkout,
    id: &str,
    (version, is_unchanged): (Option<u64>, bool),
) -> bool {
    let is_pending = |submission: &CheckoutSubmission| submission.id == id && submission.version.is_none();
    let Some(index) = checkout.submissions.iter().position(is_pending) else { return false };
    // The retry of an old request can report a version before the base. One that changed nothing can report that of the base.
    let is_base = version > Some(checkout.get_recorded_version())
        || is_unchanged && version == Some(checkout.get_recorded_version());
    if is_base {
        checkout.submissions[index].version = version;
        checkout.submissions.drain(..index);
    } else {
        checkout.submissions.remove(index);
    }
    is_base
}
