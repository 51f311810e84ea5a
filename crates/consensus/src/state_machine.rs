//! Applying committed entries, the archive of records, and snapshots.
//!
//! Only snapshots are stored. After a restart, Raft applies the entries since the last one again.

use super::{
    checksums::read_rows,
    database::{Database, RECORDS, write_value},
    fragments::{Assembler, Assembly},
    lineage::{LINEAGE_KEY, Lineage},
    log_store::LogStore,
    restore::HistoryStart,
    snapshot::{IncomingArchive, Snapshot, SnapshotData, StoredSnapshot, write_snapshot},
    types::{Applied, LogId, RaftTypes, Record, ReplicatedState, SnapshotMeta, to_position},
};
use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use itertools::{EitherOrBoth, Itertools};
use metaroute_protocol::{HistoryId, LogPosition, encode_value};
use metaroute_transport::{decode_message, encode_message};
use openraft::{
    EntryPayload, RaftSnapshotBuilder, StoredMembership,
    alias::StoredMembershipOf,
    storage::{EntryResponder, RaftStateMachine},
};
use redb::{ReadTransaction, WriteTransaction};
use std::{
    cmp::Ordering,
    collections::BTreeMap,
    io,
    ops::RangeInclusive,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};
use tokio::sync::watch;

/// The key of the position of the last applied command that needs proof of its commit.
pub(crate) const COMMITTED_KEY: &str = "committed_position";
/// A record of the archive, so that it is part of every snapshot.
pub(crate) const HISTORY_IDS_KEY: &str = "history-ids";
/// Also a record of the archive. Formats 1 to 7 lack it, so any entry of their snapshot may be a write.
pub(crate) const LAST_WRITE_KEY: &str = "client-write-position";

#[derive(Clone)]
pub(crate) struct StateMachine<S> {
    database: Database,
    assembler: Arc<Mutex<Assembler>>,
    /// Asynchronous tasks lock it, so it is never held while a command is decoded.
    progress: Arc<Mutex<Progress>>,
    /// Changed only while `progress` is locked.
    applied: watch::Sender<Applied<S>>,
    /// Held exclusively while a snapshot is installed, so that no checkpoint or new snapshot mixes it with the previous state.
    snapshot_lock: Arc<tokio::sync::RwLock<()>>,
}

#[derive(Clone, Default)]
struct Progress {
    /// It excludes the fragments of an incomplete command, so no snapshot ends between them and the log retains them.
    meta: SnapshotMeta,
    lineage: Lineage,
    /// See [`HistoryStart::history_ids`].
    history_ids: Vec<HistoryId>,
    /// The last applied command of a client, or the start of a restored history.
    last_write_position: LogPosition,
    /// The records that no snapshot has stored yet.
    recent_records: BTreeMap<String, Bytes>,
}

impl Progress {
    fn set_last_write(&mut self, position: LogPosition) {
        self.last_write_position = position;
        self.recent_records.insert(LAST_WRITE_KEY.to_owned(), encode_value(&Some(position)));
    }
}

/// The applied entries at one instant.
pub(crate) struct Checkpoint<S> {
    pub(crate) meta: SnapshotMeta,
    pub(crate) state: Arc<S>,
    /// Reads the stored part of the archive.
    pub(crate) transaction: ReadTransaction,
    pub(crate) recent_records: BTreeMap<String, Bytes>,
}

impl<S: ReplicatedState> StateMachine<S> {
    pub(crate) fn load(database: Database) -> anyhow::Result<Self> {
        database.submit_edit(IncomingArchive::delete_abandoned, drop)?;
        let machine = Self {
            database,
            assembler: Arc::default(),
            progress: Arc::default(),
            applied: watch::Sender::default(),
            snapshot_lock: Arc::default(),
        };
        if let Some(snapshot) = StoredSnapshot::open(&machine.database)? {
            let state = decode_message(&snapshot.read_state()?)?;
            machine.replace_state(snapshot.meta, state)?;
        }
        Ok(machine)
    }

    pub(crate) fn watch_state(&self) -> watch::Receiver<Applied<S>> {
        self.applied.subscribe()
    }

    /// Yields the records in descending order of their keys, reading each from the disk when it is reached.
    pub(crate) fn read_records(
        &self,
        keys: RangeInclusive<String>,
    ) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Bytes>>> {
        // Memory is read first: a record leaves it only after it is on disk.
        let recent: Vec<Record> = self
            .lock_progress()
            .recent_records
            .range(keys.clone())
            .map(|(key, value)| (key.clone(), value.clone()))
            .collect();
        let (transaction, keys) = (self.database.begin_read()?, keys.start().as_str()..=keys.end().as_str());
        let mut rows = self.database.detect_damage(|| read_rows(&transaction, RECORDS, keys))?;
        let rows = std::iter::from_fn(move || self.database.detect_damage(|| rows.next_back().transpose()).transpose());
        let pairs = recent.into_iter().rev().merge_join_by(rows, |(recent_key, _), row| {
            row.as_ref().map_or(Ordering::Greater, |(stored_key, _)| stored_key.value().cmp(recent_key))
        });
        Ok(pairs.map(|pair| match pair {
            EitherOrBoth::Left((_, value)) | EitherOrBoth::Both((_, value), _) => Ok(value),
            EitherOrBoth::Right(row) => Ok(Bytes::copy_from_slice(row?.1.value())),
        }))
    }

    pub(crate) fn read_record(&self, key: &str) -> anyhow::Result<Option<Bytes>> {
        self.read_records(key.to_owned()..=key.to_owned())?.next().transpose()
    }

    pub(crate) async fn create_checkpoint(&self) -> io::Result<Checkpoint<S>> {
        let _guard = self.snapshot_lock.read().await;
        // Memory is locked first: a record leaves it only after it is on disk.
        let (progress, transaction) = (self.lock_progress(), self.database.begin_read()?);
        let state = self.applied.borrow().state.clone();
        Ok(Checkpoint {
            meta: progress.meta.clone(),
            state,
            transaction,
            recent_records: progress.recent_records.clone(),
        })
    }

    /// Whether the applied history has the entry at `position`.
    pub(crate) fn contains_position(&self, position: LogPosition) -> bool {
        let progress = self.lock_progress();
        progress.lineage.contains(progress.meta.last_log_id.map(to_position).unwrap_or_default(), position)
    }

    /// Returns a lineage with every applied entry.
    pub(crate) fn get_applied_lineage(&self) -> Lineage {
        let progress = self.lock_progress();
        let mut lineage = progress.lineage.clone();
        progress.meta.last_log_id.into_iter().for_each(|log_id| lineage.add_entry(to_position(log_id)));
        lineage
    }

    pub(crate) fn get_last_log_id(&self) -> Option<LogId> {
        self.lock_progress().meta.last_log_id
    }

    pub(crate) fn get_last_write_position(&self) -> LogPosition {
        self.lock_progress().last_write_position
    }

    pub(crate) fn list_history_ids(&self) -> Vec<HistoryId> {
        self.lock_progress().history_ids.clone()
    }

    /// Returns the state with every entry of `log_store` applied.
    pub(crate) fn compute_final_state(&self, log_store: &LogStore) -> io::Result<S> {
        let (applied, mut state) = {
            let progress = self.lock_progress();
            (progress.meta.last_log_id, S::clone(&self.applied.borrow().state))
        };
        for (position, command) in log_store.list_commands(applied)? {
            state.apply_command(position, command);
        }
        Ok(state)
    }

    /// Continues from the stored snapshot, which has `meta` and `state`.
    fn replace_state(&self, meta: SnapshotMeta, state: S) -> anyhow::Result<()> {
        let transaction = self.database.begin_read()?;
        let (lineage, history_ids) =
            (decode_record(&transaction, LINEAGE_KEY)?, decode_record(&transaction, HISTORY_IDS_KEY)?);
        let last_write: Option<LogPosition> = decode_record(&transaction, LAST_WRITE_KEY)?;
        let mut progress = self.lock_progress();
        let position = meta.last_log_id.map(to_position).unwrap_or_default();
        self.applied.send_replace(Applied { position, state: Arc::new(state) });
        *progress = Progress { meta, lineage, history_ids, ..Progress::default() };
        progress.set_last_write(last_write.unwrap_or(position));
        Ok(())
    }

    /// Continues from the start of a new history at `log_id`.
    pub(crate) fn restart_history(
        &self,
        log_id: LogId,
        HistoryStart { history_ids, state, records, .. }: HistoryStart<S>,
    ) {
        let mut progress = self.lock_progress();
        let own_records = [Lineage::default().to_record(), (HISTORY_IDS_KEY.to_owned(), encode_value(&history_ids))];
        progress.recent_records.extend(records.into_iter().chain(own_records));
        (progress.meta.last_log_id, progress.lineage, progress.history_ids) =
            (Some(log_id), Lineage::default(), history_ids);
        progress.set_last_write(to_position(log_id));
        self.applied.send_replace(Applied { position: to_position(log_id), state: Arc::new(state) });
    }

    pub(crate) fn apply_entry(&self, entry: super::types::Entry) -> io::Result<()> {
        let position = to_position(entry.log_id);
        let mut assembler = self.assembler.lock().unwrap_or_else(PoisonError::into_inner);
        let (mut command, mut membership) = (None, None);
        match entry.payload {
            EntryPayload::Normal(command_entry) => match assembler.add_command_entry(entry.log_id, command_entry)? {
                Assembly::Complete(bytes) => command = Some(decode_message(&bytes)?),
                Assembly::Incomplete => return Ok(()),
                Assembly::Discarded => {}
            },
            EntryPayload::Membership(members) => membership = Some(members),
            EntryPayload::Blank => *assembler = Assembler::default(),
        }
        if command.as_ref().is_some_and(S::needs_commit_proof) {
            self.database.submit_edit(move |transaction| write_value(transaction, COMMITTED_KEY, &position), drop)?;
        }
        let mut progress = self.lock_progress();
        if command.as_ref().is_some_and(S::is_client_write) {
            progress.set_last_write(position);
        }
        if let Some(members) = membership {
            progress.meta.last_membership = StoredMembership::new(Some(entry.log_id), members);
        }
        if let Some(previous) = progress.meta.last_log_id.replace(entry.log_id).map(to_position)
            && previous.term != position.term
        {
            progress.lineage.end_term(previous);
            let record = progress.lineage.to_record();
            progress.recent_records.extend([record]);
        }
        self.applied.send_modify(|applied| {
            applied.position = position;
            if let Some(command) = command {
                progress.recent_records.extend(Arc::make_mut(&mut applied.state).apply_command(position, command));
            }
        });
        Ok(())
    }

    fn lock_progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A missing record has the default value.
fn decode_record<T: serde::de::DeserializeOwned + Default>(
    transaction: &ReadTransaction,
    key: &str,
) -> anyhow::Result<T> {
    let row = read_rows(transaction, RECORDS, key..=key)?.next().transpose()?;
    Ok(row.map(|(_, record)| decode_message(record.value())).transpose()?.unwrap_or_default())
}

impl<S: ReplicatedState> RaftStateMachine<RaftTypes> for StateMachine<S> {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<RaftTypes>)> {
        let meta = self.lock_progress().meta.clone();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<E>(&mut self, mut entries: E) -> io::Result<()>
    where
        E: Stream<Item = io::Result<EntryResponder<RaftTypes>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            // Decoding an inventory hashes it, which must not delay heartbeats.
            let machine = self.clone();
            tokio::task::spawn_blocking(move || machine.apply_entry(entry)).await??;
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, data: SnapshotData) -> io::Result<()> {
        let SnapshotData::Received { state: encoded_state, archive } = data else {
            return Err(io::Error::other("the stored snapshot is installed already"));
        };
        let state = tokio::task::block_in_place(|| decode_message(&encoded_state))?;
        let chunks = tokio::task::block_in_place(|| encoded_state.into());
        let _guard = self.snapshot_lock.write().await;
        archive.install_snapshot(meta.clone(), chunks).await?;
        self.replace_state(meta.clone(), state).map_err(io::Error::other)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let stored = StoredSnapshot::open(&self.database).map_err(io::Error::other)?;
        Ok(stored.map(|stored| Snapshot { meta: stored.meta.clone(), snapshot: SnapshotData::Stored(stored.into()) }))
    }
}

impl<S: ReplicatedState> RaftSnapshotBuilder<RaftTypes> for StateMachine<S> {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let _guard = self.snapshot_lock.clone().read_owned().await;
        let (Progress { meta, recent_records, .. }, state) = {
            let progress = self.lock_progress();
            (progress.clone(), self.applied.borrow().state.clone())
        };
        // Raft repeats its request for as long as a command is incomplete.
        if let Some(snapshot) = self.get_current_snapshot().await?
            && snapshot.meta.last_log_id == meta.last_log_id
        {
            return Ok(snapshot);
        }
        let chunks = tokio::task::spawn_blocking(move || encode_message(&*state).map(Into::into)).await??;
        let records = recent_records.clone();
        let store_snapshot = move |transaction: &WriteTransaction| write_snapshot(transaction, &meta, &chunks, records);
        self.database.commit_edit(store_snapshot).await?;
        self.lock_progress().recent_records.retain(|key, value| recent_records.get(key) != Some(value));
        self.get_current_snapshot().await?.ok_or_else(|| io::Error::other("the new snapshot is missing"))
    }
}
