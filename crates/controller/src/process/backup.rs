//! Backups of a running cluster, and their restore into the data directory of a stopped controller.

use super::Controller;
use crate::{
    consensus::{
        BackupOrigin, DATABASE_FILE_NAME, HistorySummary, Record, StoredHistory, has_backup_content, verify_backup,
    },
    state::{RESTORED_TOKENS_KEY, Rollout, State, Tokens, decode_json, encode_json, format_rollout_key},
};
use anyhow::{Context, ensure};
use itertools::Itertools;
use metaroute_api::{ApiError, ApiResult, run_computation};
use metaroute_protocol::{Bytes, Timestamp, Verdict, VerdictState};
use metaroute_transport::{DataDirectory, NodeId, catch_database_panic, find_owner};
use std::{
    fs::{self, File},
    io::{self, Seek},
    path::{Path, PathBuf},
};

impl Controller {
    /// Returns an unnamed file with a backup that has every confirmed write.
    pub(super) async fn create_backup(&self) -> ApiResult<File> {
        self.consensus.confirm_leadership().await?;
        let write_backup = self.consensus.prepare_backup().await.map_err(ApiError::internal)?;
        let directory = self.data_directory.clone();
        let create_file = move || {
            let mut file = tempfile::tempfile_in(directory)?;
            write_backup(file.try_clone()?)?;
            file.rewind()?;
            anyhow::Ok(file)
        };
        let result = run_computation(|| Ok(create_file())).await?;
        result.map_err(|error| self.convert_read_error(error.context("cannot write the backup")))
    }
}

/// What the cluster continues from after a restore.
#[derive(Default)]
pub struct RestoreSummary {
    pub version: u64,
    /// The names of the tokens that an admin must confirm.
    pub tokens: Vec<String>,
    /// The request IDs of the rollouts that the backup had not committed.
    pub refused_rollouts: Vec<String>,
}

/// A backup that is verified and converted, and can replace the database of a stopped controller.
pub struct StagedRestore<'a> {
    summary: RestoreSummary,
    directory: &'a DataDirectory,
    staging_directory: tempfile::TempDir,
}

impl<'a> StagedRestore<'a> {
    /// Changes neither the backup nor any database. It is staged in the first of `directories`. New versions are numbered
    /// above `last_version`, and above those of the databases in all `directories`.
    pub fn prepare(
        backup_path: &Path,
        cluster_id: &str,
        directories: &'a [DataDirectory],
        last_version: u64,
    ) -> anyhow::Result<Self> {
        let directory = directories.first().context("`directories` is empty")?;
        let mut superseded = HistorySummary::default();
        superseded.counters.version = last_version;
        for directory in directories {
            superseded.merge(summarize_database(directory, cluster_id)?);
        }
        let staging_directory = stage_file(backup_path, directory)?;
        let origin = verify_backup(&staging_directory.path().join(DATABASE_FILE_NAME), cluster_id)?;
        let (owner_id, node_id) = find_database_owner(backup_path).unzip();
        if let Some(owner_id) = owner_id.as_ref().filter(|_| origin == BackupOrigin::Unidentified) {
            ensure!(owner_id == cluster_id, "it is a database of cluster_id {owner_id}, expected {cluster_id}");
        }
        let history = StoredHistory::<State>::load(staging_directory.path(), cluster_id)?;
        superseded.merge(history.summarize_history()?);
        history.apply_log(match node_id {
            None => origin == BackupOrigin::LegacyBackup,
            // Formats 1 to 6 do not record which versions are committed.
            Some(id) => origin != BackupOrigin::Current && history.is_log_replicated(id.number),
        })?;
        let (mut state, mut summary) = (history.get_state(), RestoreSummary::default());
        summary.version = state.get_committed_version();
        // Without a manifest, nothing would replace those of the workers.
        ensure!(summary.version > 0, "it has no version to return to: use a later backup, or create a new cluster");
        // The lost history may have registered any worker again.
        state.workers.values_mut().for_each(|worker| worker.is_stopped = false);
        let mut records = refuse_uncommitted_rollouts(&mut state, &mut summary);
        records.push(suspend_tokens(&mut state, history.read_record(RESTORED_TOKENS_KEY)?, &mut summary)?);
        history.store_state(state, records, superseded)?;
        Ok(Self { summary, directory, staging_directory })
    }

    /// Replaces the controller's database.
    pub fn install_database(self) -> io::Result<RestoreSummary> {
        fs::rename(
            self.staging_directory.path().join(DATABASE_FILE_NAME),
            self.directory.path().join(DATABASE_FILE_NAME),
        )?;
        File::open(self.directory.path())?.sync_all().map(|()| self.summary)
    }
}

/// Renames the controller's database, if `directory` has one, and returns its new path.
pub fn retire_database(directory: &DataDirectory) -> io::Result<Option<PathBuf>> {
    let path = directory.path().join(DATABASE_FILE_NAME);
    let new_path = path.with_extension(format!("before-restore-{}.redb", Timestamp::now().as_millisecond()));
    if !path.try_exists()? {
        return Ok(None);
    }
    fs::rename(path, &new_path)?;
    File::open(directory.path())?.sync_all().map(|()| Some(new_path))
}

/// Whether `cluster backup` wrote the file at `path`.
pub fn is_backup_file(path: &Path) -> bool {
    find_database_owner(path).is_none() && has_backup_content(path)
}

/// Returns a temporary directory in `directory` whose database is a copy of `path`.
fn stage_file(path: &Path, directory: &DataDirectory) -> io::Result<tempfile::TempDir> {
    let staging_directory = tempfile::tempdir_in(directory.path())?;
    // Not `fs::copy`, which would keep the permissions of a read-only backup.
    io::copy(&mut File::open(path)?, &mut File::create(staging_directory.path().join(DATABASE_FILE_NAME))?)?;
    Ok(staging_directory)
}

/// Reads a copy of the database in `directory`, because opening converts it. A damaged one counts as lost.
fn summarize_database(directory: &DataDirectory, cluster_id: &str) -> anyhow::Result<HistorySummary> {
    let path = directory.path().join(DATABASE_FILE_NAME);
    let copy = match stage_file(&path, directory) {
        Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
            return Err(error).with_context(|| format!("cannot copy {}", path.display()));
        }
        result => result,
    };
    let summarize_copy = || StoredHistory::<State>::load(copy?.path(), cluster_id)?.summarize_history();
    Ok(catch_database_panic(summarize_copy).unwrap_or_default())
}

/// Returns the cluster ID and the node ID of the data directory that has the database at `path`, if it is in one.
fn find_database_owner(path: &Path) -> Option<(String, NodeId)> {
    let path = path.canonicalize().ok().filter(|path| path.extension() == Path::new(DATABASE_FILE_NAME).extension())?;
    find_owner(path.parent()?)
}

/// The lost history may have refused any of them, and a refusal is final. Returns the records of their verdicts.
fn refuse_uncommitted_rollouts(state: &mut State, summary: &mut RestoreSummary) -> Vec<Record> {
    let base_version = state.get_committed_version();
    let refuse_rollout = |rollout: Rollout| {
        let reason = Some("the cluster was restored from a backup in which this rollout was not committed".to_owned());
        let verdict = Verdict { state: VerdictState::Refused, reason, base_version, ..rollout.create_verdict() };
        summary.refused_rollouts.push(rollout.request_id.clone());
        (format_rollout_key(&rollout.request_id), encode_json(&verdict))
    };
    state.rollouts.extract_if(.., |rollout| rollout.record.is_none()).map(refuse_rollout).collect()
}

/// The lost history may have revoked any token. Returns `record`, which has those of an earlier restore, with all added.
fn suspend_tokens(state: &mut State, record: Option<Bytes>, summary: &mut RestoreSummary) -> ApiResult<Record> {
    let mut tokens: Tokens = record.as_deref().map(decode_json).transpose()?.unwrap_or_default();
    tokens.append(&mut state.tokens);
    summary.tokens = tokens.values().map(|token| token.name.clone()).sorted().collect();
    Ok((RESTORED_TOKENS_KEY.to_owned(), encode_json(&tokens)))
}
