//! Backups of a running cluster, and their restore into the data directory of a stopped controller.

use super::Controller;
use crate::{
    consensus::{DATABASE_FILE_NAME, Record, RestoredHistory, verify_backup},
    state::{RESTORED_TOKENS_KEY, Rollout, State, Tokens, decode_json, encode_json, format_rollout_key},
};
use itertools::Itertools;
use metaroute_api::{ApiError, ApiResult, run_computation};
use metaroute_protocol::{Bytes, LogPosition, Timestamp, Verdict, VerdictState};
use metaroute_transport::DataDirectory;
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
    /// Changes neither the backup nor the database in `directory`. New versions are numbered above `last_version`.
    pub fn prepare(
        backup_path: &Path,
        cluster_id: &str,
        directory: &'a DataDirectory,
        last_version: u64,
    ) -> anyhow::Result<Self> {
        let staging_directory = tempfile::tempdir_in(directory.path())?;
        let path = staging_directory.path().join(DATABASE_FILE_NAME);
        // Not `fs::copy`, which would keep the permissions of a read-only backup.
        io::copy(&mut File::open(backup_path)?, &mut File::create(&path)?)?;
        verify_backup(&path, cluster_id)?;
        let history = RestoredHistory::<State>::load(staging_directory.path())?;
        let (mut state, mut summary) = (history.get_state(), RestoreSummary::default());
        supersede_lost_state(&mut state, history.get_position(), last_version);
        summary.version = state.get_committed_version();
        let mut records = refuse_uncommitted_rollouts(&mut state, &mut summary);
        records.push(suspend_tokens(&mut state, history.read_record(RESTORED_TOKENS_KEY)?, &mut summary)?);
        history.store_state(state, records)?;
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
    path.try_exists()?.then(|| fs::rename(path, &new_path).map(|()| new_path)).transpose()
}

/// Makes the manifest newer than any that a worker holds.
fn supersede_lost_state(state: &mut State, position: LogPosition, last_version: u64) {
    // Epochs grow by less than one each microsecond, and this stays below 2^53, so JSON parsers read it exactly.
    state.epoch = Timestamp::now().as_microsecond().unsigned_abs().max(state.epoch + 1);
    state.last_version = state.last_version.max(last_version);
    if let Some(manifest) = &mut state.manifest {
        (manifest.position, manifest.configuration.epoch) = (position, state.epoch);
    }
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
