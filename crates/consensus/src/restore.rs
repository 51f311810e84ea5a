//! The second step of a restore, at the next start of the restored controller.
//!
//! `cluster restore` sees only the disks of one machine, so it leaves the new history pending. The controller then
//! learns which numbers the other nodes have used, and has all controllers attest a start above them. From then on none
//! of them leads or votes with the old history, whichever of them crashes.

use super::{
    Consensus, Counters, ReplicatedState, WorkerSet,
    attester_sets::AttesterSets,
    checksums::TableWriter,
    database::{VALUES, read_value},
    lineage::Lineage,
    log_store::LogStore,
    restart_barrier::PeerReport,
    startup::NO_CONTROLLER,
    state_machine::StateMachine,
    types::{Record, Vote},
};
use anyhow::Context;
use futures_util::future::try_join_all;
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{HistoryId, LogPosition, WorkerStatus};
use metaroute_transport::{BootId, NodeId};
use openraft::{RaftSnapshotBuilder, storage::RaftLogStorage};
use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

/// The key of the [`HistoryId`] of a restore that awaits its second step.
pub(crate) const PENDING_HISTORY_KEY: &str = "pending_history_id";
/// The key of the newest [`WorkerSet`] of the databases that a pending restore has read.
pub(crate) const KNOWN_WORKERS_KEY: &str = "known_workers";
/// The key of the record with the versions that restores removed from a controller's database.
pub const DISCARDED_VERSIONS_KEY: &str = "discarded_versions";
const RETRY_INTERVAL: Duration = Duration::from_millis(25);

/// What is known of the histories that a restore supersedes.
#[derive(Clone, Default)]
pub struct HistorySummary {
    pub counters: Counters,
    pub(crate) ids: BTreeSet<HistoryId>,
    /// The entries of each database that `cluster restore` read, all of which preceded it.
    pub(crate) lineages: BTreeSet<Lineage>,
    /// The processes that had used those databases.
    pub(crate) boot_ids: BTreeSet<BootId>,
    /// The newest one. Its workers may still host routes, so they stay members.
    pub(crate) worker_set: WorkerSet,
    /// The position of the newest manifest that a worker has reported.
    pub(crate) manifest_position: Option<LogPosition>,
}

impl HistorySummary {
    pub fn merge(&mut self, other: Self) {
        self.counters = self.counters.merge(other.counters);
        self.ids.extend(other.ids);
        self.lineages.extend(other.lineages);
        self.boot_ids.extend(other.boot_ids);
        self.add_worker_set(other.worker_set);
    }

    fn add_worker_set(&mut self, worker_set: WorkerSet) {
        self.worker_set = worker_set.max(std::mem::take(&mut self.worker_set));
    }

    pub(crate) fn add_worker(&mut self, status: &WorkerStatus) {
        let counters =
            Counters { term: status.term, index: 0, version: status.stored_version, epoch: status.stored_epoch };
        let positions = [status.confirmed, status.stored.unwrap_or_default()];
        self.counters = positions.map(Counters::from).into_iter().fold(self.counters.merge(counters), Counters::merge);
        self.ids.extend(status.history_id);
        self.manifest_position = self.manifest_position.max(status.stored);
    }

    fn add_controller(&mut self, report: &PeerReport) {
        let counters = Counters { term: report.bound.term, ..Counters::default() };
        let positions = [report.bound.position, report.attested_position, report.attester_sets.position];
        self.counters = positions.map(Counters::from).into_iter().fold(self.counters.merge(counters), Counters::merge);
        self.ids.extend(report.history_ids.iter().chain(&report.pending_history_id));
    }
}

/// Returns the newest set that a database with `state` knows. That of a pending restore is only as new as its backup.
pub(crate) fn read_worker_set(
    transaction: &redb::ReadTransaction,
    state: &impl ReplicatedState,
) -> anyhow::Result<WorkerSet> {
    Ok(match read_value::<HistoryId>(transaction, PENDING_HISTORY_KEY)? {
        Some(_) => read_value(transaction, KNOWN_WORKERS_KEY)?.unwrap_or_default(),
        None => state.get_worker_set(),
    })
}

/// The first entry of a history, which has no predecessor in the log.
pub(crate) struct HistoryStart<S> {
    pub(crate) counters: Counters,
    /// Those of all superseded histories, and then its own.
    pub(crate) history_ids: Vec<HistoryId>,
    pub(crate) state: S,
    /// Added to the archive.
    pub(crate) records: Vec<Record>,
}

impl<S: ReplicatedState> HistoryStart<S> {
    pub(crate) async fn store(mut self, mut log_store: LogStore, mut machine: StateMachine<S>) -> anyhow::Result<()> {
        let mut log_id = machine.get_last_log_id().context("the database is empty")?;
        (log_id.leader_id.term, log_id.index) = (self.counters.term, self.counters.index);
        self.state.start_history(self.counters);
        log_store.save_vote(&Vote::new(self.counters.term, NO_CONTROLLER)).await?;
        machine.restart_history(log_id, self);
        machine.build_snapshot().await?;
        Ok(log_store.purge(log_id).await?)
    }
}

impl<S: ReplicatedState> Consensus<S> {
    /// Returns the ID of the applied history, or `None` before the first restore.
    pub fn get_history_id(&self) -> Option<HistoryId> {
        self.state_machine.list_history_ids().pop()
    }

    /// Whether a pending restore needs the members of the manifest that a worker with `status` has stored.
    pub fn needs_worker_set(&self, status: &WorkerStatus) -> bool {
        self.pending_history_id.borrow().is_some() && status.stored > self.worker_summary.borrow().worker_set.position
    }

    /// Passes the members of a worker's manifest to a pending restore.
    pub fn observe_worker_set(&self, worker_set: WorkerSet) {
        self.worker_summary.send_modify(|summary| summary.add_worker_set(worker_set));
    }

    /// Returns what a restore on another controller keeps of this one's state. It decodes the log.
    pub(crate) fn summarize_state(&self) -> anyhow::Result<(Counters, WorkerSet)> {
        let state = self.state_machine.compute_final_state(&self.log_store)?;
        Ok((state.get_counters(), read_worker_set(&self.database.begin_read()?, &state)?))
    }

    /// Fails while a restore is pending, because it will discard whatever the other controllers confirm.
    pub(crate) fn check_restore(&self) -> ApiResult<()> {
        let is_pending = self.pending_history_id.borrow().is_some();
        let own = is_pending.then(|| (self.id, *self.is_restore_blocked.borrow()));
        let barrier = self.restart_barrier.borrow();
        let peer = barrier
            .find_restoring_peer()
            .map(|number| (NodeId::from(number), barrier.peers[&number].is_restore_blocked));
        let message = match own.or(peer) {
            Some((id, false)) => format!("{id} has a restored backup, and waits until all controllers run"),
            Some((id, true)) => format!(
                "{id} has a restored backup, but the other controllers may have confirmed writes since the restore: \
                 to discard those, stop all controllers and repeat `cluster restore` on the same data directory; to \
                 keep them, start {id} with an empty data directory"
            ),
            None => return Ok(()),
        };
        Err(ApiError::unavailable(message))
    }

    /// Whether a pending restore, if there is one, needs the operator.
    pub(crate) fn is_restore_stalled(&self) -> bool {
        let peers = self.list_current_reports();
        *self.is_restore_blocked.borrow()
            || peers.len() < self.restart_barrier.borrow().peer_count
            || peers.values().any(|peer| peer.is_restore_blocked)
    }

    /// Whether a running controller is about to replace this one's history with a restored one.
    pub(crate) fn is_history_superseded(&self) -> bool {
        let own_ids = self.state_machine.list_history_ids();
        let is_successor = |ids: &[HistoryId]| ids.len() > own_ids.len() && own_ids.iter().all(|id| ids.contains(id));
        self.check_restore().is_err()
            || self.list_current_reports().values().any(|peer| is_successor(&peer.history_ids))
    }

    /// Returns once no restore is pending on this controller. It fails only if the storage fails.
    pub(crate) async fn complete_restore(&self) -> anyhow::Result<()> {
        let Some(history_id) = *self.pending_history_id.borrow() else { return Ok(()) };
        tracing::info!(history_id, "waiting for all controllers, to continue from the restored backup");
        let start = Instant::now();
        while !self.has_history_started(history_id) {
            if self.has_all_worker_reports() || start.elapsed() >= self.network.config.settings.failure_timeout() {
                match self.fence_old_histories(history_id).await {
                    Ok(start) => start.store(self.log_store.clone(), self.state_machine.clone()).await?,
                    Err(error) => tracing::debug!("the restore waits: {error:#}"),
                }
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        self.database
            .commit_edit(|transaction| TableWriter::open(transaction, VALUES)?.remove_row(PENDING_HISTORY_KEY))
            .await?;
        self.pending_history_id.send_replace(None);
        self.is_restore_blocked.send_replace(false);
        Ok(())
    }

    fn has_all_worker_reports(&self) -> bool {
        let workers = self.watch_state().borrow().state.list_workers();
        let has_all_statuses = workers.iter().all(|worker| self.restart_barrier.borrow().workers.contains_key(worker));
        let summary = self.worker_summary.borrow();
        has_all_statuses && summary.worker_set.position >= summary.manifest_position
    }

    /// If another node knows `history_id`, this disk is an old copy, which must not repeat the restore.
    fn has_history_started(&self, history_id: HistoryId) -> bool {
        self.state_machine.list_history_ids().contains(&history_id)
            || self.worker_summary.borrow().ids.contains(&history_id)
            || self.restart_barrier.borrow().peers.values().any(|peer| peer.history_ids.contains(&history_id))
    }

    /// Has all controllers attest the start of a history above every number that a node reports, and returns it.
    async fn fence_old_histories(&self, history_id: HistoryId) -> anyhow::Result<HistoryStart<S>> {
        let peers = Vec::from_iter(self.list_controller_ids().filter(|&id| id != self.id));
        let mut clients = Vec::from_iter(peers.iter().map(|&id| self.network.create_client(id)));
        let reports = try_join_all(Vec::from_iter(clients.iter_mut().map(|client| client.fetch_report()))).await?;
        let (own_report, mut summary) = (self.build_report(), self.worker_summary.borrow().clone());
        anyhow::ensure!(!summary.ids.contains(&history_id), "a worker has seen this history");
        summary.add_controller(&own_report);
        let mut write_reports = Vec::new();
        for (peer, report) in peers.iter().zip(&reports) {
            anyhow::ensure!(!report.history_ids.contains(&history_id), "{peer} has seen this history");
            let is_later = (report.bound.position, peer.number) > (own_report.bound.position, self.id.number);
            anyhow::ensure!(!(is_later && report.pending_history_id.is_some()), "{peer} has a later restore");
            anyhow::ensure!(report.awaits_restore, "{peer} may still confirm writes");
            if report.pending_history_id.is_none() {
                write_reports.push(self.network.create_client(*peer).fetch_write_report().await?);
            }
            summary.add_controller(report);
        }
        self.detect_late_writes(&write_reports).await?;
        anyhow::ensure!(!*self.is_restore_blocked.borrow(), "the restore is blocked");
        let mut state = S::clone(&self.watch_state().borrow().state);
        let position = summary.counters.plan_successor().get_position();
        self.store_on_all_controllers(&AttesterSets::default().plan_successor(position, state.list_attesters(), false))
            .await?;

        // The old history can commit nothing now, so these are final.
        let requests = Vec::from_iter(clients.iter_mut().map(|client| client.fetch_state_summary()));
        summary.add_worker_set(read_worker_set(&self.database.begin_read()?, &state)?);
        for (counters, worker_set) in try_join_all(requests).await? {
            summary.merge(HistorySummary { counters, worker_set, ..HistorySummary::default() });
        }
        let used = summary.counters.merge(state.get_counters());
        tokio::task::block_in_place(|| state.add_workers(summary.worker_set.workers))?;
        let counters = Counters { term: position.term, index: position.index, ..used.plan_successor() };
        tracing::info!(history_id, ?counters, "starting the restored history");
        let history_ids = summary.ids.into_iter().filter(|&id| id != history_id).chain([history_id]).collect();
        Ok(HistoryStart { counters, history_ids, state, records: Vec::new() })
    }
}
