//! The types that parameterize Raft.

use super::Counters;
use bytes::Bytes;
use metaroute_protocol::{LogPosition, WorkerId};
use openraft::{EmptyNode, alias::LogIdOf, impls::leader_id_std::LeaderId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{collections::BTreeSet, fmt, sync::Arc};

openraft::declare_raft_types!(
    /// Raft knows a controller by its number. Addresses come from `cluster.toml`, so a controller can move.
    pub(crate) RaftTypes: D = CommandEntry, R = (), Node = EmptyNode, LeaderId = LeaderId<u64, u64>,
);

pub(crate) type LogId = LogIdOf<RaftTypes>;
pub(crate) type Entry = openraft::alias::EntryOf<RaftTypes>;
pub(crate) type Vote = openraft::alias::VoteOf<RaftTypes>;
pub(crate) type SnapshotMeta = openraft::alias::SnapshotMetaOf<RaftTypes>;

/// A key and a value that are kept on disk only.
pub type Record = (String, Bytes);

/// The deterministic state that the log replicates.
pub trait ReplicatedState: Clone + Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    type Command: Serialize + DeserializeOwned + Sync;

    /// Returns the records to archive. Each replaces any earlier record with its key.
    fn apply_command(&mut self, position: LogPosition, command: Self::Command) -> Vec<Record>;

    /// Lists the workers that are members of the cluster.
    fn list_workers(&self) -> BTreeSet<WorkerId>;

    /// Lists the members that should stand in for a controller that is down. Any choice is safe.
    fn list_attesters(&self) -> BTreeSet<WorkerId> {
        self.list_workers()
    }

    /// Returns the highest version and epoch that are used.
    fn get_counters(&self) -> Counters;

    /// Continues from `counters`, as the first state of a restored history.
    fn start_history(&mut self, counters: Counters);

    /// Whether `command` is more than the cluster's own bookkeeping.
    fn is_client_write(command: &Self::Command) -> bool;

    /// Whether a client may have been told the opposite of `command`, if its entry was not committed.
    fn needs_commit_proof(command: &Self::Command) -> bool;

    /// Whether a leader appends `later` only after it has applied `earlier`, which precedes it in the log.
    fn proves_commit(later: &Self::Command, earlier: &Self::Command) -> bool;
}

/// The state after the entry at `position`.
#[derive(Clone, Default)]
pub struct Applied<S> {
    pub position: LogPosition,
    pub state: Arc<S>,
}

/// An encoded command. It takes effect only in an entry of `term`, since it was decided on that term's state.
/// A reserved value of `term` marks a [fragment](super::fragments) of a command.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CommandEntry {
    pub(crate) term: u64,
    pub(crate) command: Bytes,
}

impl fmt::Display for CommandEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "command of {} bytes for term {}", self.command.len(), self.term)
    }
}

impl fmt::Debug for CommandEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

pub(crate) fn to_position(log_id: LogId) -> LogPosition {
    LogPosition { term: log_id.leader_id.term, index: log_id.index }
}
