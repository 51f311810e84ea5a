//! Backups of a running cluster.

use super::{
    Controller,
    restore::{find_database_owner, stage_file},
};
use crate::{
    history::VersionIdentity,
    state::{State, decode_json, format_version_key},
};
use anyhow::Context;
use metaroute_api::{ApiError, ApiResult, run_computation};
use metaroute_consensus::{StoredHistory, find_legacy_cluster_id, has_backup_content, read_last_record};
use metaroute_transport::catch_database_panic;
use std::{fs::File, io::Seek, path::Path};

impl Controller {
    /// Returns an unnamed file with a backup that has every confirmed write. It is in the data directory if that has space,
    /// and otherwise in the temporary directory.
    pub(super) async fn create_backup(&self) -> ApiResult<File> {
        self.consensus.confirm_leadership().await?;
        if self.get_state().get_committed_version() == 0 {
            return Err(ApiError::bad_input("the cluster has no version, so its backup could not be restored"));
        }
        let write_backup = self.consensus.prepare_backup().await.map_err(ApiError::internal)?;
        let data_directory = self.data_directory.clone();
        let create_file = move |directory: &Path| {
            let mut file = tempfile::tempfile_in(directory)?;
            write_backup(file.try_clone()?)?;
            file.rewind()?;
            anyhow::Ok(file)
        };
        let create_in_any_directory = move || {
            create_file(&data_directory).or_else(|error| {
                let directory = std::env::temp_dir();
                let describe_error =
                    || format!("in {}: {error:#}; in {}", data_directory.display(), directory.display());
                create_file(&directory).with_context(describe_error)
            })
        };
        let result = run_computation(move || Ok(create_in_any_directory())).await?;
        result.map_err(|error| self.convert_read_error(error.context("cannot write the backup")))
    }
}

/// Whether `cluster backup` wrote the file at `path`.
pub fn is_backup_file(path: &Path) -> bool {
    find_database_owner(path).is_none() && has_backup_content(path)
}

/// Returns the newest version of the backup at `old_path` if that at `new_path` lacks it.
pub fn find_lost_version(old_path: &Path, new_path: &Path) -> anyhow::Result<Option<u64>> {
    let list_keys = |max_version| format_version_key(0)..=format_version_key(max_version);
    let old_record = match find_legacy_cluster_id(old_path)? {
        None => read_last_record(old_path, list_keys(u64::MAX))?,
        Some(cluster_id) => {
            // Opening converts the file, so this reads a copy.
            let copy = stage_file(old_path, new_path.parent().context("`new_path` has no parent")?)?;
            catch_database_panic(|| {
                let mut history = StoredHistory::<State>::load(copy.path(), &cluster_id)?;
                history.apply_log(&[])?;
                history.read_records(list_keys(u64::MAX))?.next().transpose()
            })?
        }
    };
    let Some(old) = old_record.as_deref().map(decode_json::<VersionIdentity>).transpose()? else { return Ok(None) };
    let new = read_last_record(new_path, list_keys(old.version))?.as_deref().map(decode_json).transpose()?;
    Ok((new.as_ref() != Some(&old)).then_some(old.version))
}
