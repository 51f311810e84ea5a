//! The Raft log and vote: read from memory, written through to the database.

use super::{
    checksums::{TableWriter, read_rows},
    database::{Database, LOG, read_value, write_value},
    fragments::{Assembler, Assembly},
    startup::NO_CONTROLLER,
    types::{Entry, LogId, RaftTypes, Vote, to_position},
};
use metaroute_protocol::LogPosition;
use metaroute_transport::decode_message;
use openraft::{
    EntryPayload, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use redb::ReadableTable;
use serde::de::DeserializeOwned;
use std::{
    collections::BTreeMap,
    io,
    ops::RangeBounds,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};
use tokio::sync::watch;

const VOTE_KEY: &str = "vote";
const PURGED_KEY: &str = "last_purged_log_id";
/// A batch for a follower ends with the entry that reaches this size.
const MAX_BATCH_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub(crate) struct LogStore {
    database: Database,
    log: Arc<Mutex<Log>>,
    /// The last call of `save_vote`.
    pub(crate) vote_write: watch::Sender<VoteWrite>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct VoteWrite {
    pub(crate) term: u64,
    /// `None` until the vote is durable.
    pub(crate) duration: Option<Duration>,
}

struct Log {
    vote: Option<Vote>,
    last_purged: Option<LogId>,
    entries: BTreeMap<u64, Entry>,
}

impl LogStore {
    pub(crate) fn load(database: Database) -> anyhow::Result<Self> {
        let transaction = database.begin_read()?;
        let mut entries = BTreeMap::new();
        for row in read_rows(&transaction, LOG, ..)? {
            let (index, bytes) = row?;
            entries.insert(index.value(), postcard::from_bytes(bytes.value())?);
        }
        let (vote, last_purged) = (read_value(&transaction, VOTE_KEY)?, read_value(&transaction, PURGED_KEY)?);
        let log = Arc::new(Mutex::new(Log { vote, last_purged, entries }));
        Ok(Self { database, log, vote_write: watch::Sender::default() })
    }

    pub(crate) fn get_vote(&self) -> Option<Vote> {
        self.lock_log().vote
    }

    /// Includes entries that are not durable yet, since a follower may already have acknowledged them.
    pub(crate) fn get_last_log_id(&self) -> Option<LogId> {
        let log = self.lock_log();
        log.entries.last_key_value().map(|(_, entry)| entry.log_id).or(log.last_purged)
    }

    pub(crate) fn get_log_id(&self, index: u64) -> Option<LogId> {
        self.lock_log().entries.get(&index).map(|entry| entry.log_id)
    }

    /// Lists the entries that follow `applied`.
    pub(crate) fn list_entries(&self, applied: Option<LogId>) -> Vec<Entry> {
        let start = applied.map_or(0, |log_id| log_id.index + 1);
        self.lock_log().entries.range(start..).map(|(_, entry)| entry.clone()).collect()
    }

    /// Lists the complete commands that follow `applied`, each with the position of its last entry.
    pub(crate) fn list_commands<C: DeserializeOwned>(
        &self,
        applied: Option<LogId>,
    ) -> io::Result<Vec<(LogPosition, C)>> {
        let (mut assembler, mut commands) = (Assembler::default(), Vec::new());
        for entry in self.list_entries(applied) {
            if let EntryPayload::Normal(command_entry) = entry.payload
                && let Assembly::Complete(bytes) = assembler.add_command_entry(entry.log_id, command_entry)?
            {
                commands.push((to_position(entry.log_id), decode_message(&bytes)?));
            }
        }
        Ok(commands)
    }

    /// Returns the index of the newest entry that, with its successors up to `last_index`, exceeds `max_bytes`.
    pub(crate) fn find_excess_index(&self, last_index: u64, max_bytes: usize) -> Option<u64> {
        let mut byte_count = 0;
        self.lock_log().entries.range(..=last_index).rev().find_map(|(&index, entry)| {
            byte_count += get_command_length(entry);
            (byte_count > max_bytes).then_some(index)
        })
    }

    fn lock_log(&self) -> MutexGuard<'_, Log> {
        self.log.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl RaftLogReader<RaftTypes> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Send>(&mut self, range: R) -> io::Result<Vec<Entry>> {
        let log = self.lock_log();
        Ok(log.entries.iter().filter(|(index, _)| range.contains(index)).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut byte_count = 0;
        let entries = self.try_get_log_entries(start..end).await?.into_iter().take_while(|entry| {
            let has_capacity = byte_count < MAX_BATCH_BYTES;
            byte_count += get_command_length(entry);
            has_capacity
        });
        Ok(entries.collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<RaftTypes> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<RaftTypes>> {
        let last_log_id = self.get_last_log_id();
        Ok(LogState { last_purged_log_id: self.lock_log().last_purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, &vote: &Vote) -> io::Result<()> {
        self.lock_log().vote = Some(vote);
        let (term, start) = (vote.leader_id.term, Instant::now());
        self.vote_write.send_replace(VoteWrite { term, duration: None });
        self.database.commit_edit(move |transaction| write_value(transaction, VOTE_KEY, &vote)).await?;
        self.vote_write.send_replace(VoteWrite { term, duration: Some(start.elapsed()) });
        Ok(())
    }

    async fn append<I: IntoIterator<Item = Entry> + Send>(
        &mut self,
        entries: I,
        callback: IOFlushed<RaftTypes>,
    ) -> io::Result<()> {
        let entries: Vec<_> = entries.into_iter().map(|entry| (entry.log_id.index, entry)).collect();
        self.lock_log().entries.extend(entries.iter().cloned());
        let insert_entries = move |transaction: &redb::WriteTransaction| {
            let mut table = TableWriter::open(transaction, LOG)?;
            for (index, entry) in entries {
                table.insert_row(index, &postcard::to_stdvec(&entry)?)?;
            }
            Ok(())
        };
        self.database.submit_edit(insert_entries, |result| callback.io_completed(result))
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let start = last_log_id.map_or(0, |log_id| log_id.index + 1);
        self.lock_log().entries.retain(|&index, _| index < start);
        self.database.commit_edit(move |transaction| delete_entries(transaction, start..)).await
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.lock_log().last_purged = Some(log_id);
        self.lock_log().entries.retain(|&index, _| index > log_id.index);
        let remove_entries = move |transaction: &redb::WriteTransaction| {
            delete_entries(transaction, ..=log_id.index)?;
            write_value(transaction, PURGED_KEY, &log_id)
        };
        // Nothing depends on the removal being durable, and a failure also fails the next write.
        self.database.submit_edit(remove_entries, drop)
    }
}

/// Writes the log of a new database whose snapshot ends at `log_id`.
pub(crate) fn write_compacted_log(transaction: &redb::WriteTransaction, log_id: LogId) -> anyhow::Result<()> {
    write_value(transaction, VOTE_KEY, &Vote::new(log_id.leader_id.term, NO_CONTROLLER))?;
    write_value(transaction, PURGED_KEY, &log_id)
}

fn get_command_length(entry: &Entry) -> usize {
    if let EntryPayload::Normal(command_entry) = &entry.payload { command_entry.command.len() } else { 0 }
}

/// Not `retain_in`, which allocates new pages for each deletion and frees none until its end.
fn delete_entries(transaction: &redb::WriteTransaction, range: impl RangeBounds<u64>) -> anyhow::Result<()> {
    let table = transaction.open_table(LOG)?;
    let indexes = table.range(range)?.map(|row| row.map(|(index, _)| index.value())).collect::<Result<Vec<_>, _>>()?;
    drop(table);
    let mut table = TableWriter::open(transaction, LOG)?;
    indexes.into_iter().try_for_each(|index| table.remove_row(index))
}
