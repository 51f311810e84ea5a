//! The replicated log: `openraft` on `redb`, behind a barrier for controllers that may have lost data.

mod attester_sets;
mod attesters;
mod backup;
mod checksums;
mod compaction;
mod counters;
mod database;
mod elections;
mod follower;
mod fragments;
mod integrity;
mod lineage;
mod log_store;
mod lost_entries;
#[cfg(test)]
mod model_check;
mod network;
mod peers;
mod pending_restore;
mod read_barrier;
mod restart_barrier;
mod restore;
#[cfg(test)]
mod restore_model_check;
mod samples;
mod shared_ages;
mod snapshot;
mod startup;
mod state_machine;
mod stored_history;
#[cfg(test)]
mod tests;
mod types;

pub use attesters::NO_ATTESTERS;
pub use counters::Counters;
pub use database::FILE_NAME as DATABASE_FILE_NAME;
pub use integrity::{BackupOrigin, verify_backup};
pub use integrity::{find_legacy_cluster_id, has_backup_content, read_last_record};
pub use restore::HistorySummary;
pub use samples::SAMPLE_POLL_INTERVAL;
pub use shared_ages::{AgeTable, RolloutAge};
pub use stored_history::StoredHistory;
pub use types::{Applied, Record, ReplicatedState};

use attester_sets::AttesterSets;
use database::{Database, read_value, write_value};
use fragments::{FRAGMENTS_PER_BATCH, MAX_FRAGMENT_BYTES, split_command};
use futures_util::TryStreamExt;
use log_store::LogStore;
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{Bytes, ConvergenceSample, Leadership, LogPosition, WorkerId, WorkerStatus, encode_value};
use metaroute_transport::{BootId, ClusterConfig, Endpoint, NodeConfig, NodeId, Role, load_database};
use network::Network;
use openraft::{
    Instant as _, LinearizerOption, Raft, ReadPolicy,
    async_runtime::WatchReceiver,
    errors::{ClientWriteError, ForwardReason},
};
use restart_barrier::{LogBound, RestartBarrier, WorkerReport};
use state_machine::StateMachine;
use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};
use tokio::sync::watch;
use types::{CommandEntry, LogId, RaftTypes, Vote};

const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// One controller's part of the replicated log.
pub struct Consensus<S: ReplicatedState> {
    id: NodeId,
    network: Network,
    database: Database,
    log_store: LogStore,
    state_machine: StateMachine<S>,
    restart_barrier: watch::Sender<RestartBarrier>,
    peers: watch::Sender<BTreeMap<NodeId, peers::PeerHealth>>,
    /// The convergence history, oldest first.
    samples: watch::Sender<Vec<ConvergenceSample>>,
    pub rollout_ages: watch::Sender<AgeTable>,
    read_barrier: tokio::sync::Mutex<read_barrier::ReadBarrier>,
    /// Held exclusively while the fragments of a command are appended, which keeps them consecutive.
    append_lock: tokio::sync::RwLock<()>,
    /// The newest entry that this process has reported as durable, and the vote of the leader that it answered.
    last_acknowledgment: watch::Sender<Option<(Vote, Option<LogId>)>>,
    /// The position that the workers are asked to store.
    requested_position: watch::Sender<LogPosition>,
    /// The newest entry of which this controller is an attester.
    attested_position: watch::Sender<LogPosition>,
    /// The newest entry that most controllers have attested at this process's request. Locked during a request.
    majority_position: tokio::sync::Mutex<LogPosition>,
    /// A term, and a value of `attested_position` whose entry the leader of that term is known to have.
    verified_term: watch::Sender<(u64, LogPosition)>,
    pending_restore: watch::Sender<Option<pending_restore::PendingRestore>>,
    /// Covers every status of a worker since this process started.
    worker_summary: watch::Sender<HistorySummary>,
    /// A committed entry that this controller lacks, possibly because it lags, and a node that has seen it.
    missing_entry: watch::Sender<Option<(NodeId, LogPosition)>>,
    /// A node that has seen a committed entry that most controllers lack, including this one.
    lost_entry_attester: watch::Sender<Option<NodeId>>,
    reachable_worker_count: watch::Sender<usize>,
    /// See [`restart_barrier::PeerReport::stopped_workers`].
    stopped_workers: watch::Sender<Vec<(WorkerId, BootId)>>,
    /// Set once the barrier is passed.
    raft: OnceLock<Raft<RaftTypes, StateMachine<S>>>,
}

impl<S: ReplicatedState> Consensus<S> {
    /// Loads the database in `directory`. Nothing else happens until [`Self::run`] is polled.
    pub fn open(config: Arc<ClusterConfig>, id: NodeId, endpoint: Endpoint, directory: &Path) -> anyhow::Result<Self> {
        load_database(&directory.join(DATABASE_FILE_NAME), || Self::load(config, id, endpoint, directory))
    }

    fn load(config: Arc<ClusterConfig>, id: NodeId, endpoint: Endpoint, directory: &Path) -> anyhow::Result<Self> {
        let database = Database::open(directory, &config.cluster_id)?;
        let pending_restore = watch::Sender::new(restore::read_pending_restore(&database.begin_read()?)?);
        let attested_position = read_value(&database.begin_read()?, attesters::ATTESTED_KEY)?.unwrap_or_default();
        let attested_position = watch::Sender::new(attested_position);
        let log_store = LogStore::load(database.clone())?;
        let last_position = log_store.get_last_log_id().map(types::to_position).unwrap_or_default();
        let mut barrier = RestartBarrier {
            peer_count: config.get_nodes(Role::Controller).count() - 1,
            is_disk_empty: log_store.get_last_log_id().is_none(),
            disk_position: last_position.max(*attested_position.borrow()),
            attester_sets: read_value(&database.begin_read()?, attesters::ATTESTER_SETS_KEY)?.unwrap_or_default(),
            ..RestartBarrier::default()
        };
        if barrier.is_disk_empty && barrier.attester_sets == AttesterSets::default() {
            let sets = AttesterSets::create_initial(
                config.get_nodes(Role::Worker).map(|node| WorkerId(node.id.number)).collect(),
            );
            barrier.attester_sets = sets.clone();
            // Writes are ordered, so this is durable before the first vote or entry.
            database
                .submit_edit(move |transaction| write_value(transaction, attesters::ATTESTER_SETS_KEY, &sets), drop)?;
        }
        Ok(Self {
            id,
            network: Network {
                config,
                endpoint,
                required_position: watch::Sender::default(),
                attested_position: attested_position.subscribe(),
                attester_connections: Default::default(),
                #[cfg(test)]
                latency: watch::Sender::default(),
                #[cfg(test)]
                unreachable_peer: watch::Sender::default(),
            },
            log_store,
            state_machine: StateMachine::load(database.clone())?,
            database,
            restart_barrier: watch::Sender::new(barrier),
            peers: watch::Sender::default(),
            samples: watch::Sender::default(),
            rollout_ages: watch::Sender::default(),
            read_barrier: Default::default(),
            append_lock: Default::default(),
            last_acknowledgment: watch::Sender::default(),
            missing_entry: watch::Sender::default(),
            requested_position: watch::Sender::default(),
            attested_position,
            pending_restore,
            worker_summary: watch::Sender::default(),
            majority_position: Default::default(),
            verified_term: watch::Sender::default(),
            lost_entry_attester: watch::Sender::default(),
            reachable_worker_count: watch::Sender::default(),
            stopped_workers: watch::Sender::default(),
            raft: OnceLock::new(),
        })
    }

    /// Passes the restart barrier and runs Raft. It returns only if the storage fails.
    pub async fn run(&self) -> anyhow::Result<()> {
        let peers = self.list_controller_ids().filter(|&id| id != self.id).map(|id| self.poll_peer(id));
        let watch_nodes = async {
            Ok(tokio::join!(
                futures_util::future::join_all(peers),
                self.watch_for_missing_entries(),
                self.watch_for_lost_entries(),
                self.maintain_attesters()
            ))
        };
        tokio::try_join!(self.database.supervise_writer(), self.run_raft(), watch_nodes).map(drop)
    }

    /// Passes a worker's knowledge of the log to the restart barrier.
    pub fn observe_worker(&self, worker: WorkerId, status: &WorkerStatus) {
        let bound = LogBound { term: status.term, position: status.confirmed.max(status.stored.unwrap_or_default()) };
        let stored_position = status.stored_confirmed.max(status.stored.unwrap_or_default());
        let manifest_position = status.stored.unwrap_or_default();
        let directive_position = status.replaced_confirmed.unwrap_or(status.confirmed);
        // A process that a leader has admitted has outlived any reversion of its machine.
        let shares_fate = !status.is_admitted && self.is_on_own_machine(worker);
        let report = WorkerReport { bound, stored_position, directive_position, manifest_position, shares_fate };
        self.worker_summary.send_modify(|summary| summary.add_worker(status));
        self.restart_barrier.send_modify(|barrier| barrier.workers.extend([(worker, report)]));
    }

    /// It is false if all controllers are on one machine, because nothing can then detect its reversion.
    fn is_on_own_machine(&self, worker: WorkerId) -> bool {
        let get_host = |id| self.network.config.get_node(id).ok().map(NodeConfig::get_peer_host);
        let own_host = get_host(self.id);
        self.list_controller_ids().any(|id| get_host(id) != own_host) && get_host(worker.into()) == own_host
    }

    /// Subscribes to this controller's applied state.
    pub fn watch_state(&self) -> watch::Receiver<Applied<S>> {
        self.state_machine.watch_state()
    }

    /// Reads archived records lazily, in descending order of their keys. It blocks on the disk.
    pub fn read_records(
        &self,
        keys: RangeInclusive<String>,
    ) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Bytes>>> {
        self.state_machine.read_records(keys)
    }

    /// Reads one archived record. It blocks on the disk.
    pub fn read_record(&self, key: &str) -> anyhow::Result<Option<Bytes>> {
        self.state_machine.read_record(key)
    }

    /// This controller counts as the leader once it has applied the entries of earlier terms, and only while a quorum
    /// has answered it recently and no node has seen an entry that it lacks.
    pub fn get_leadership(&self) -> Leadership {
        let Some(raft) = self.raft.get() else { return Leadership::default() };
        let receiver = raft.metrics();
        let metrics = receiver.borrow_watched();
        let timeout = 2 * self.network.config.settings.election_timeout();
        let has_quorum = metrics.last_quorum_acked.is_some_and(|time| time.elapsed() < timeout);
        let has_caught_up = metrics.last_applied.is_some_and(|log_id| log_id.leader_id.term == metrics.current_term);
        let is_log_complete = self.missing_entry.borrow().is_none() && self.check_restore().is_ok();
        let leader = metrics.current_leader.map(|number| NodeId::controller(number as u32));
        Leadership {
            leader: leader.filter(|&id| id != self.id || (has_quorum && has_caught_up && is_log_complete)),
            term: metrics.current_term,
        }
    }

    /// Returns once `command` is committed and applied here. After an error it may still be committed.
    pub async fn append_command(&self, term: u64, command: &S::Command) -> ApiResult<LogPosition> {
        // Encoding copies a whole inventory, which must not delay heartbeats.
        let command = tokio::task::block_in_place(|| encode_value(command));
        if command.len() <= MAX_FRAGMENT_BYTES {
            let _guard = self.append_lock.read().await;
            return self.commit_command_entries(term, &[CommandEntry { term, command }]).await;
        }
        let _guard = self.append_lock.write().await;
        let (mut position, mut fragments) = (LogPosition::default(), split_command(term, command));
        while let batch @ [_, ..] = &Vec::from_iter(fragments.by_ref().take(FRAGMENTS_PER_BATCH))[..] {
            position = self.commit_command_entries(term, batch).await?;
        }
        Ok(position)
    }

    /// Raft appends all of `entries` or none. Returns the position of the last.
    async fn commit_command_entries(&self, term: u64, entries: &[CommandEntry]) -> ApiResult<LogPosition> {
        let raft = self.get_raft()?;
        let write_entries = async {
            loop {
                let results = raft.client_write_many(entries.to_vec(), Default::default()).await.ok()?;
                match results.try_collect::<Vec<_>>().await.ok()?.pop()? {
                    // With a long round trip, the lease lapses between acknowledgments. Raft then appends nothing.
                    Err(ClientWriteError::ForwardToLeader(refusal))
                        if refusal.reason == ForwardReason::LeaseExpired => {}
                    result => return result.ok(),
                }
                tokio::time::sleep(5 * POLL_INTERVAL).await;
            }
        };
        let response = tokio::select! {
            response = write_entries => response,
            // A write has no timeout, and a leader without a quorum does not step down.
            () = self.wait_for_leadership_loss() => None,
        };
        let position = response.map(|response| types::to_position(response.log_id));
        position.filter(|position| position.term == term).ok_or_else(|| self.create_not_leader_error())
    }

    /// Returns the term, once a quorum has confirmed the leadership and every committed entry is applied.
    pub async fn confirm_leadership(&self) -> ApiResult<u64> {
        let quorum_timeout = 2 * self.network.config.settings.election_timeout();
        let option = LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(quorum_timeout);
        let confirmation = self.get_raft()?.ensure_linearizable(option);
        match tokio::time::timeout(self.network.config.settings.failure_timeout(), confirmation).await {
            Ok(Ok(read_log_id)) => Ok(read_log_id.log_id().leader_id.term),
            _ => Err(self.create_not_leader_error()),
        }
    }

    async fn wait_for_leadership_loss(&self) {
        while self.get_leadership().leader == Some(self.id) {
            tokio::time::sleep(self.network.config.settings.heartbeat_interval()).await;
        }
    }

    fn list_controller_ids(&self) -> impl Iterator<Item = NodeId> {
        self.network.config.get_nodes(Role::Controller).map(|node| node.id)
    }

    fn get_raft(&self) -> ApiResult<&Raft<RaftTypes, StateMachine<S>>> {
        self.raft.get().ok_or_else(|| self.create_not_leader_error())
    }

    /// The error that makes a client retry elsewhere.
    pub fn create_not_leader_error(&self) -> ApiError {
        ApiError::unavailable(format!("{} is not the leader of a quorum", self.id))
    }
}
