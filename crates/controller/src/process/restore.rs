//! The restore of a backup into the data directories of stopped controllers.

use crate::state::{Change, RESTORED_TOKENS_KEY, RestoreSummary, State};
use anyhow::{Context, ensure};
use metaroute_consensus::{BackupOrigin, DATABASE_FILE_NAME, HistorySummary, StoredHistory, verify_backup};
use metaroute_protocol::{LogPosition, Timestamp};
use metaroute_transport::{DataDirectory, catch_database_panic, find_owner};
use std::{
    fs::{self, File},
    io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};
use tempfile::TempDir;

/// What the operator knows and the file may not show.
#[derive(Clone, Copy)]
pub struct RestoreOptions {
    /// New versions are numbered above it, even if the clock is behind.
    pub last_version: u64,
    /// The newest committed version. It decides only a rollout that the file leaves undecided.
    pub committed_version: Option<u64>,
}

/// Replaces the database in each of `directories` with the file at `backup_path`, and returns the new paths of the replaced
/// ones. It changes none of them unless the file is valid.
pub fn restore_backup(
    backup_path: &Path,
    cluster_id: &str,
    directories: &[DataDirectory],
    options: RestoreOptions,
) -> anyhow::Result<(RestoreSummary, Vec<PathBuf>)> {
    let (first, others) = directories.split_first().context("`directories` is empty")?;
    let staged = stage_file(backup_path, first.path())?;
    let staged_path = staged.path().join(DATABASE_FILE_NAME);
    let (origin, owner_id) = (verify_backup(&staged_path, cluster_id)?, find_database_owner(backup_path));
    if origin == BackupOrigin::Unidentified {
        let owner_id = owner_id.as_ref().with_context(|| {
            format!(
                "a database of 0.5.0 or earlier names no cluster; if it is of cluster_id {cluster_id}, copy it to {} \
                 and restore that file",
                first.path().join("copy.redb").display()
            )
        })?;
        ensure!(owner_id == cluster_id, "it is a database of cluster_id {owner_id}, expected {cluster_id}");
    }
    let mut history = StoredHistory::<State>::load(staged.path(), cluster_id)?;
    let mut superseded = history.summarize_history()?;
    superseded.counters.version = superseded.counters.version.max(options.last_version);
    for directory in directories {
        superseded.merge(summarize_database(directory, cluster_id)?);
    }
    let committed_version = match origin {
        BackupOrigin::LegacyBackup if owner_id.is_none() => Some(u64::MAX),
        // This format records commits, so a rollout without proof was in progress as far as the file knows.
        BackupOrigin::Current => options.committed_version.or(Some(0)),
        _ => options.committed_version,
    };
    history.apply_log(&list_uncommitted(&history, committed_version)?)?;
    let mut state = history.get_state();
    let (summary, records) = state.prepare_restore(history.read_record(RESTORED_TOKENS_KEY)?.as_deref())?;
    // Without a manifest, nothing would replace those of the workers.
    ensure!(summary.version > 0, "it has no version to return to: use a later backup, or create a new cluster");
    history.store_state(state, records, superseded)?;

    let copies: io::Result<Vec<_>> = others.iter().map(|other| stage_file(&staged_path, other.path())).collect();
    let mut retired_paths = Vec::new();
    for (directory, copy) in directories.iter().zip([staged].into_iter().chain(copies?)) {
        retired_paths.extend(replace_database(directory, &copy.path().join(DATABASE_FILE_NAME))?);
    }
    Ok((summary, retired_paths))
}

/// Makes `source` the database of `directory`, and returns the new path of the previous one, if there is one.
fn replace_database(directory: &DataDirectory, source: &Path) -> io::Result<Option<PathBuf>> {
    let path = directory.path().join(DATABASE_FILE_NAME);
    let retired_path = path.with_extension(format!("before-restore-{}.redb", Timestamp::now().as_millisecond()));
    File::open(source)?.sync_all()?;
    _ = fs::remove_file(directory.path().join(super::shutdowns::FILE_NAME));
    let is_retired = path.try_exists()?;
    if is_retired {
        fs::rename(&path, &retired_path)?;
    }
    fs::rename(source, &path)?;
    File::open(directory.path())?.sync_all().map(|()| is_retired.then_some(retired_path))
}

/// Returns a temporary directory in `directory` whose database is a copy of `path`.
pub(super) fn stage_file(path: &Path, directory: &Path) -> io::Result<TempDir> {
    let staging_directory =
        tempfile::Builder::new().permissions(fs::Permissions::from_mode(0o700)).tempdir_in(directory)?;
    // Not `fs::copy`, which would keep the permissions of a read-only backup.
    io::copy(&mut File::open(path)?, &mut File::create(staging_directory.path().join(DATABASE_FILE_NAME))?)?;
    Ok(staging_directory)
}

/// Reads a copy of the database in `directory`, because opening converts it. A damaged one counts as empty.
fn summarize_database(directory: &DataDirectory, cluster_id: &str) -> anyhow::Result<HistorySummary> {
    let path = directory.path().join(DATABASE_FILE_NAME);
    let copy = match stage_file(&path, directory.path()) {
        Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
            return Err(error).with_context(|| format!("cannot copy {}", path.display()));
        }
        result => result,
    };
    let summarize_copy = || StoredHistory::<State>::load(copy?.path(), cluster_id)?.summarize_history();
    Ok(catch_database_panic(summarize_copy).unwrap_or_default())
}

/// Lists the entries of `history` that commit a version above `committed_version`, unless it proves their commit. Fails if
/// there is such an entry and no `committed_version`.
fn list_uncommitted(
    history: &StoredHistory<State>,
    committed_version: Option<u64>,
) -> anyhow::Result<Vec<LogPosition>> {
    let mut positions = Vec::new();
    for (position, command) in history.list_unproven_commands()? {
        let versions = command.changes.iter().filter_map(|change| match change {
            Change::CommitVersion { configuration, .. } => Some(configuration.version),
            _ => None,
        });
        let Some(version) = versions.min() else { continue };
        let describe_error = || {
            format!(
                "a database of 0.5.0 or earlier does not record whether version {version} was committed; pass \
                 --committed-version {version} if a client saw it committed or `status --node WORKER` shows it, and \
                 otherwise --committed-version {}",
                version - 1
            )
        };
        positions.extend((version > committed_version.with_context(describe_error)?).then_some(position));
    }
    Ok(positions)
}

/// Returns the cluster ID of the data directory that has the database at `path`, if it is in one.
pub(super) fn find_database_owner(path: &Path) -> Option<String> {
    let path = path.canonicalize().ok().filter(|path| path.extension() == Path::new(DATABASE_FILE_NAME).extension())?;
    find_owner(path.parent()?)
}
