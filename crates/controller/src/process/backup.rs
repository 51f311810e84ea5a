//! Backups of a running cluster, and their restore into the data directory of a stopped controller.

use super::Controller;
use crate::{
    history::VersionIdentity,
    state::{
        Change, RESTORED_TOKENS_KEY, Rollout, State, Tokens, WorkerRecord, decode_json, encode_json,
        format_rollout_key, format_version_key,
    },
};
use anyhow::{Context, ensure};
use itertools::Itertools;
use metaroute_api::{ApiError, ApiResult, run_computation};
use metaroute_consensus::{
    BackupOrigin, CommitEvidence, DATABASE_FILE_NAME, DISCARDED_VERSIONS_KEY, HistorySummary, Record, StoredHistory,
    WorkerAddresses, decide_commit, find_legacy_cluster_id, has_backup_content, summarize_backup, verify_backup,
};
use metaroute_network::RouterId;
use metaroute_protocol::{
    Blob, Bytes, ControllerId, LogPosition, NetworkCache, Placement, Timestamp, Topology, Verdict, VerdictState,
    WorkerId,
};
use metaroute_transport::{DataDirectory, NodeId, catch_database_panic, find_owner};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Read, Seek},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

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

/// What the cluster continues from after a restore.
#[derive(Default)]
pub struct RestoreSummary {
    pub version: u64,
    /// The names of the tokens that an admin must confirm.
    pub tokens: Vec<String>,
    /// The request IDs of the rollouts that the backup had not committed.
    pub refused_rollouts: Vec<String>,
}

/// What the operator knows and no surviving database may show.
#[derive(Clone, Copy)]
pub struct RestoreOptions {
    /// New versions are numbered above it. It is 0 if it is unknown.
    pub last_version: u64,
    /// The newest committed version. It decides only a rollout that the databases leave undecided.
    pub committed_version: Option<u64>,
}

/// What a database that the restore replaces knows.
struct SurvivingDatabase {
    summary: HistorySummary,
    evidence: CommitEvidence,
    first_version: Option<Bytes>,
    /// Its own, and those that earlier restores discarded.
    versions: BTreeSet<VersionIdentity>,
}

/// A backup that is verified and converted, and can replace the database of a stopped controller.
pub struct StagedRestore<'a> {
    summary: RestoreSummary,
    directory: &'a DataDirectory,
    staging_directory: tempfile::TempDir,
}

impl<'a> StagedRestore<'a> {
    /// Changes neither the backup nor any database. It is staged in the first of `directories`. New versions are numbered
    /// above those of the databases in all `directories`.
    pub fn prepare(
        backup_path: &Path,
        cluster_id: &str,
        directories: &'a [DataDirectory],
        options: RestoreOptions,
    ) -> anyhow::Result<Self> {
        let directory = directories.first().context("`directories` is empty")?;
        let mut superseded = HistorySummary::default();
        superseded.counters.version = options.last_version;
        let (mut evidence, mut first_versions, mut discarded_versions) = (Vec::new(), Vec::new(), BTreeSet::new());
        for directory in directories {
            let Some(database) = inspect_database(directory, cluster_id, directories)? else { continue };
            superseded.merge(database.summary);
            evidence.push(database.evidence);
            first_versions.extend(database.first_version);
            discarded_versions.extend(database.versions);
        }
        let staging_directory = stage_file(backup_path, directory.path())?;
        let origin = verify_backup(&staging_directory.path().join(DATABASE_FILE_NAME), cluster_id)?;
        let (owner_id, node_id) = find_database_owner(backup_path).unzip();
        if let Some(owner_id) = owner_id.as_ref().filter(|_| origin == BackupOrigin::Unidentified) {
            ensure!(owner_id == cluster_id, "it is a database of cluster_id {owner_id}, expected {cluster_id}");
        }
        let mut history = StoredHistory::<State>::load(staging_directory.path(), cluster_id)?;
        superseded.merge(history.summarize_history()?);
        // A file with another name may be a copy of another controller's database.
        let has_own_name = backup_path.canonicalize().is_ok_and(|path| path.ends_with(DATABASE_FILE_NAME));
        let owner = node_id.filter(|_| has_own_name).map(|id| find_first_owner(backup_path, directories).unwrap_or(id));
        evidence.push(history.collect_evidence(owner.map(|id| ControllerId(id.number)))?);
        let skipped_positions = match (origin, node_id) {
            (BackupOrigin::LegacyBackup, None) => Vec::new(),
            // This format records commits, so a rollout without proof was in progress as far as the file knows.
            (BackupOrigin::Current, _) => list_uncommitted(&history, &evidence, options.committed_version.or(Some(0)))?,
            _ => list_uncommitted(&history, &evidence, options.committed_version)?,
        };
        history.apply_log(&skipped_positions)?;
        let (mut state, mut summary) = (history.get_state(), RestoreSummary::default());
        summary.version = state.get_committed_version();
        // Without a manifest, nothing would replace those of the workers.
        ensure!(summary.version > 0, "it has no version to return to: use a later backup, or create a new cluster");
        ensure!(
            origin != BackupOrigin::Unidentified
                || owner_id.is_some()
                || read_first_version(&history)?.is_some_and(|record| first_versions.contains(&record)),
            "a database of 0.5.0 or earlier names no cluster, and no controller here has its first version; if it is of \
             cluster_id {cluster_id}, copy it to {} and restore that file",
            directory.path().join("copy.redb").display()
        );
        state.workers.values_mut().for_each(|worker| worker.reset_for_restore(options.last_version == 0));
        let mut records = refuse_uncommitted_rollouts(&mut state, &mut summary);
        records.push(suspend_tokens(&mut state, history.read_record(RESTORED_TOKENS_KEY)?, &mut summary)?);
        let kept_versions = list_versions(&history).unwrap_or_default();
        discarded_versions.retain(|version| !kept_versions.contains(version));
        records.push((DISCARDED_VERSIONS_KEY.to_owned(), encode_json(&discarded_versions)));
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

/// Returns the newest version of the backup at `old_path` if that at `new_path` lacks it, and no restore discarded it.
pub fn find_lost_version(old_path: &Path, new_path: &Path) -> anyhow::Result<Option<u64>> {
    let read_summary = |path, max_version| {
        let (history, records) = summarize_backup(path, format_version_key(0)..=format_version_key(max_version))?;
        let [first, last] = records.map(|record| record.as_deref().map(decode_json::<VersionIdentity>).transpose());
        anyhow::Ok((history, first?, last?))
    };
    let (old, mut old_first, mut old_last) = read_summary(old_path, u64::MAX)?;
    if let Some(cluster_id) = find_legacy_cluster_id(old_path)? {
        // Opening converts the file, so this reads a copy.
        let copy = stage_file(old_path, new_path.parent().context("`new_path` has no parent")?)?;
        let mut versions = catch_database_panic(|| {
            let mut history = StoredHistory::<State>::load(copy.path(), &cluster_id)?;
            history.apply_log(&[])?;
            list_versions(&history)
        })?;
        (old_first, old_last) = (versions.first().cloned(), versions.pop_last());
    }
    let Some(old_last) = old_last else { return Ok(None) };
    let (new, new_first, new_last) = read_summary(new_path, old_last.version)?;
    // The last ID is a backup's own history. A restore that does not list the old file's may have preceded it.
    let has_old_history = old.ids.last().is_none_or(|id| new.ids.contains(id));
    let has_later_restore = new.ids.iter().any(|id| !old.ids.contains(id));
    // The old history continues after a trial restore on other disks, which can use the same numbers for other versions.
    let is_discarded = decode_versions(new.discarded_versions.as_deref())?.contains(&old_last);
    let is_restored = new_first == old_first && has_old_history && has_later_restore && is_discarded;
    Ok((!is_restored && new_last.as_ref() != Some(&old_last)).then_some(old_last.version))
}

/// Returns a temporary directory in `directory` whose database is a copy of `path`.
fn stage_file(path: &Path, directory: &Path) -> io::Result<tempfile::TempDir> {
    let staging_directory =
        tempfile::Builder::new().permissions(fs::Permissions::from_mode(0o700)).tempdir_in(directory)?;
    // Not `fs::copy`, which would keep the permissions of a read-only backup.
    io::copy(&mut File::open(path)?, &mut File::create(staging_directory.path().join(DATABASE_FILE_NAME))?)?;
    Ok(staging_directory)
}

/// Reads a copy of the database in `directory`, because opening converts it. A damaged one counts as lost.
fn inspect_database(
    directory: &DataDirectory,
    cluster_id: &str,
    directories: &[DataDirectory],
) -> anyhow::Result<Option<SurvivingDatabase>> {
    let path = directory.path().join(DATABASE_FILE_NAME);
    let copy = match stage_file(&path, directory.path()) {
        Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
            return Err(error).with_context(|| format!("cannot copy {}", path.display()));
        }
        result => result,
    };
    let inspect_copy = || {
        let mut history = StoredHistory::<State>::load(copy?.path(), cluster_id)?;
        let summary = history.summarize_history()?;
        let evidence =
            history.collect_evidence(find_first_owner(&path, directories).map(|id| ControllerId(id.number)))?;
        history.apply_log(&[])?;
        let list_known_versions = || {
            let mut versions = list_versions(&history)?;
            versions.extend(decode_versions(history.read_record(DISCARDED_VERSIONS_KEY)?.as_deref())?);
            Ok(versions)
        };
        // The counters of a database with a damaged record are still valid.
        let versions = catch_database_panic(list_known_versions).unwrap_or_default();
        Ok(SurvivingDatabase { summary, evidence, first_version: read_first_version(&history)?, versions })
    };
    Ok(catch_database_panic(inspect_copy).ok())
}

/// Returns the controller of the first of `directories` whose database has the same bytes as `path`. A database does not
/// name its controller, and must not form a quorum with its own copy.
fn find_first_owner(path: &Path, directories: &[DataDirectory]) -> Option<NodeId> {
    let has_copy = |directory: &&Path| has_same_content(path, &directory.join(DATABASE_FILE_NAME)).unwrap_or(false);
    find_owner(directories.iter().map(DataDirectory::path).find(has_copy)?).map(|(_, id)| id)
}

fn has_same_content(path: &Path, other_path: &Path) -> io::Result<bool> {
    let read_bytes = |path| File::open(path).map(|file| io::BufReader::new(file).bytes().map_while(Result::ok));
    Ok(path == other_path || read_bytes(path)?.eq(read_bytes(other_path)?))
}

/// Returns the record of the oldest version, whose time and verdict no other cluster shares.
fn read_first_version(history: &StoredHistory<State>) -> anyhow::Result<Option<Bytes>> {
    let mut versions = 1..=history.get_state().get_committed_version();
    versions.find_map(|version| history.read_record(&format_version_key(version)).transpose()).transpose()
}

fn list_versions(history: &StoredHistory<State>) -> anyhow::Result<BTreeSet<VersionIdentity>> {
    let records = history.read_records(format_version_key(0)..=format_version_key(u64::MAX))?;
    records.map(|record| Ok(decode_json(&record?)?)).collect()
}

fn decode_versions(record: Option<&[u8]>) -> ApiResult<BTreeSet<VersionIdentity>> {
    Ok(record.map(decode_json).transpose()?.unwrap_or_default())
}

/// Lists the entries of `history` that would commit a version, but were not committed. Fails if neither `evidence` nor
/// `committed_version` decides one.
fn list_uncommitted(
    history: &StoredHistory<State>,
    evidence: &[CommitEvidence],
    committed_version: Option<u64>,
) -> anyhow::Result<Vec<LogPosition>> {
    let mut positions = Vec::new();
    for (position, command) in history.list_commands_needing_proof()? {
        let versions = command.changes.iter().filter_map(|change| match change {
            Change::CommitVersion { configuration, .. } => Some(configuration.version),
            _ => None,
        });
        let Some(version) = versions.min() else { continue };
        let is_committed = decide_commit(position, evidence).or(committed_version.map(|newest| version <= newest));
        let describe_error = || {
            format!(
                "a database of 0.5.0 or earlier does not record whether version {version} was committed, and the \
                 controllers here do not show it; pass --committed-version {version} if a client saw it committed or \
                 `status --node WORKER` shows it, and otherwise --committed-version {}",
                version - 1
            )
        };
        if !is_committed.with_context(describe_error)? {
            positions.push(position);
        }
    }
    Ok(positions)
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

/// Adds each of `workers` that joined after the backup, and moves routers to it as `cluster add-worker` did.
pub(super) fn add_later_workers(
    state: &mut State,
    mut workers: BTreeMap<WorkerId, WorkerAddresses>,
) -> anyhow::Result<()> {
    workers.retain(|id, _| !state.workers.contains_key(id) && !state.evicted_workers.contains(id));
    if workers.is_empty() {
        return Ok(());
    }
    let has_unknown_versions = state.workers.values().any(WorkerRecord::has_unknown_versions);
    let new_ids = Vec::from_iter(workers.keys().copied());
    for (id, WorkerAddresses { address, api_address }) in workers {
        tracing::info!(worker = id.0, address, "keeping a worker that was added after the backup");
        let mut record = WorkerRecord { address, api_address, ..WorkerRecord::default() };
        record.reset_for_restore(has_unknown_versions);
        state.workers.insert(id, record);
    }
    let active = &mut state.manifest.as_mut().context("the restored state has no version")?.configuration;
    let network = NetworkCache::default().load_network(&active.network, &state.blobs)?;
    let previous: Placement = state.blobs.decode(active.placement)?;
    let get_previous_owner = |router: RouterId| previous.owners.get(router.index()).copied();
    let shards = state.fleet.list_candidate_shards(Some(&previous), new_ids.into_iter(), state.workers.len());
    let placement = Placement::compute(&Topology::from(&network), &shards, get_previous_owner);
    active.placement = state.blobs.insert(Blob::encode(&placement));
    Ok(())
}

/// The lost history may have revoked any token. Returns `record`, which has those of an earlier restore, with all added.
fn suspend_tokens(state: &mut State, record: Option<Bytes>, summary: &mut RestoreSummary) -> ApiResult<Record> {
    let mut tokens: Tokens = record.as_deref().map(decode_json).transpose()?.unwrap_or_default();
    tokens.append(&mut state.tokens);
    summary.tokens = tokens.values().map(|token| token.name.clone()).sorted().collect();
    Ok((RESTORED_TOKENS_KEY.to_owned(), encode_json(&tokens)))
}
