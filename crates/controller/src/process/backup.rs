//! Backups of a running cluster, and their restore into the data directory of a stopped controller.

use super::Controller;
use crate::{
    consensus::{DATABASE_FILE_NAME, restart_history, verify_backup},
    state::State,
};
use metaroute_api::{ApiError, ApiResult, run_computation};
use metaroute_protocol::{LogPosition, Timestamp};
use metaroute_transport::DataDirectory;
use std::{
    fs::{self, File},
    io::{self, Seek},
    path::{Path, PathBuf},
    sync::Arc,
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
        run_computation(|| create_file().map_err(|error| ApiError::internal(error.context("cannot write the backup"))))
            .await
    }
}

/// A backup that is verified and converted, and can replace the database of a stopped controller.
pub struct StagedRestore<'a> {
    /// What the cluster continues from.
    pub state: Arc<State>,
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
        let edit_state = |state: &mut State, position| supersede_lost_state(state, position, last_version);
        let runtime = tokio::runtime::Builder::new_current_thread().build()?;
        let state = runtime.block_on(restart_history(staging_directory.path(), edit_state))?.state;
        Ok(Self { state, directory, staging_directory })
    }

    /// Replaces the controller's database.
    pub fn install_database(self) -> io::Result<()> {
        fs::rename(
            self.staging_directory.path().join(DATABASE_FILE_NAME),
            self.directory.path().join(DATABASE_FILE_NAME),
        )?;
        File::open(self.directory.path())?.sync_all()
    }
}

/// Renames the controller's database, if `directory` has one, and returns its new path.
pub fn retire_database(directory: &DataDirectory) -> io::Result<Option<PathBuf>> {
    let path = directory.path().join(DATABASE_FILE_NAME);
    let new_path = path.with_extension(format!("before-restore-{}.redb", Timestamp::now().as_millisecond()));
    path.try_exists()?.then(|| fs::rename(path, &new_path).map(|()| new_path)).transpose()
}

/// Makes the manifest newer than any that a worker holds. Epochs grow more slowly than log indexes.
fn supersede_lost_state(state: &mut State, position: LogPosition, last_version: u64) {
    (state.epoch, state.last_version) = (position.index, state.last_version.max(last_version));
    if let Some(manifest) = &mut state.manifest {
        (manifest.position, manifest.configuration.epoch) = (position, state.epoch);
    }
    state.rollouts.iter_mut().filter(|rollout| rollout.record.is_none()).for_each(|rollout| rollout.version = None);
}
