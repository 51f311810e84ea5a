//! The second step of a restore, at the next start of a restored controller.
//!
//! Once the [pending restore](super::pending_restore) may take effect, the controller has all controllers attest the start
//! of a new history, above every number that a node reports. From then on none of them leads or votes with the old
//! history, whichever of them crashes.

use super::{
    Consensus, Counters, ReplicatedState,
    attester_sets::AttesterSets,
    checksums::TableWriter,
    database::{VALUES, read_value},
    lineage::Lineage,
    log_store::LogStore,
    pending_restore::{NodeContent, Obstacle, PendingRestore, find_obstacle, is_unanimous},
    restart_barrier::PeerReport,
    startup::NO_CONTROLLER,
    state_machine::StateMachine,
    types::{Record, Vote},
};
use anyhow::{Context, bail, ensure};
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{HistoryId, LogPosition, Timestamp, WorkerStatus};
use openraft::{RaftSnapshotBuilder, storage::RaftLogStorage};
use std::{
    collections::BTreeSet,
    io,
    time::{Duration, Instant},
};

/// The keys of the fields of a [`PendingRestore`].
pub(crate) const PENDING_HISTORY_KEY: &str = "pending_history_id";
pub(crate) const RESTORE_SOURCE_KEY: &str = "restore_source";
/// The key of [`HistorySummary::lineages`], as of the last `cluster restore`.
pub(crate) const KNOWN_LINEAGES_KEY: &str = "known_lineages";
const RETRY_INTERVAL: Duration = Duration::from_millis(25);
/// Each attempt makes the other controllers decode their logs, and they serve clients while a restore has an obstacle.
const OBSTACLE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// What is known of the histories that a restore supersedes.
#[derive(Clone, Default)]
pub struct HistorySummary {
    pub counters: Counters,
    pub(crate) ids: BTreeSet<HistoryId>,
    /// The entries of each database that `cluster restore` read, all of which preceded it.
    pub(crate) lineages: BTreeSet<Lineage>,
}

impl HistorySummary {
    pub fn merge(&mut self, other: Self) {
        self.counters = self.counters.merge(other.counters);
        self.ids.extend(other.ids);
        self.lineages.extend(other.lineages);
    }

    pub(crate) fn add_worker(&mut self, status: &WorkerStatus) {
        let counters =
            Counters { term: status.term, index: 0, version: status.stored_version, epoch: status.stored_epoch };
        let positions = [status.confirmed, status.stored.unwrap_or_default()];
        self.counters = positions.map(Counters::from).into_iter().fold(self.counters.merge(counters), Counters::merge);
        self.ids.extend(status.history_id);
    }

    fn add_controller(&mut self, report: &PeerReport) {
        let counters = Counters { term: report.bound.term, ..Counters::default() };
        let positions = [report.bound.position, report.attested_position, report.attester_sets.position];
        self.counters = positions.map(Counters::from).into_iter().fold(self.counters.merge(counters), Counters::merge);
        self.ids.extend(report.history_ids.iter().copied().chain(report.restore.map(|restore| restore.history_id)));
    }
}

pub(crate) fn read_pending_restore(transaction: &redb::ReadTransaction) -> anyhow::Result<Option<PendingRestore>> {
    let (history_id, source) =
        (read_value(transaction, PENDING_HISTORY_KEY)?, read_value(transaction, RESTORE_SOURCE_KEY)?);
    Ok(history_id.map(|history_id| PendingRestore { history_id, source, obstacle: None }))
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

    /// Returns the last write of a client, committed or not, and the counters with the whole log applied. It decodes the log.
    pub(crate) fn summarize_log(&self) -> io::Result<(LogPosition, Counters)> {
        // The log is read first: an entry leaves it only after it is applied.
        let commands = self.log_store.list_commands::<S::Command>(self.state_machine.get_last_log_id())?;
        let logged = commands.iter().filter(|(_, command)| S::is_client_write(command)).map(|&(position, _)| position);
        let last_write = logged.fold(self.state_machine.get_last_write_position(), LogPosition::max);
        Ok((last_write, self.state_machine.compute_final_state(&self.log_store)?.get_counters()))
    }

    /// Fails while a restore is about to take effect, because a write would prevent that, or while this controller has one.
    pub(crate) fn check_restore(&self) -> ApiResult<()> {
        let own = self.pending_restore.borrow().map(|restore| (self.id, restore));
        match own.or_else(|| self.restart_barrier.borrow().find_restore()) {
            Some((id, restore)) => Err(ApiError::unavailable(restore.describe(id))),
            None => Ok(()),
        }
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
        let Some(restore) = *self.pending_restore.borrow() else { return Ok(()) };
        tracing::info!(restore.history_id, "waiting for all controllers, to continue from the restored backup");
        let worker_deadline = Instant::now() + self.network.config.settings.failure_timeout();
        while !self.has_history_started(restore.history_id) {
            match self.fence_old_histories(restore, worker_deadline).await {
                Ok(start) => start.store(self.log_store.clone(), self.state_machine.clone()).await?,
                Err(error) => {
                    tracing::debug!("the restore waits: {error:#}");
                    let has_obstacle = self.pending_restore.borrow().is_some_and(|restore| restore.obstacle.is_some());
                    tokio::time::sleep(if has_obstacle { OBSTACLE_RETRY_INTERVAL } else { RETRY_INTERVAL }).await;
                }
            }
        }
        self.database
            .commit_edit(|transaction| TableWriter::open(transaction, VALUES)?.remove_row(PENDING_HISTORY_KEY))
            .await?;
        self.pending_restore.send_replace(None);
        Ok(())
    }

    /// If another node knows `history_id`, this disk must not repeat the restore, and catches up like any old one.
    fn has_history_started(&self, history_id: HistoryId) -> bool {
        self.state_machine.list_history_ids().contains(&history_id)
            || self.worker_summary.borrow().ids.contains(&history_id)
            || self.list_current_reports().values().any(|peer| peer.history_ids.contains(&history_id))
    }

    /// Has all controllers attest the start of a history above every number that a node reports, and returns it.
    async fn fence_old_histories(
        &self,
        restore: PendingRestore,
        worker_deadline: Instant,
    ) -> anyhow::Result<HistoryStart<S>> {
        let state = S::clone(&self.watch_state().borrow().state);
        let summary = self.inspect_nodes(restore, &state, worker_deadline).await?;
        let position = summary.counters.plan_successor(Timestamp::now()).get_position();
        self.store_on_all_controllers(&AttesterSets::default().plan_successor(position, state.list_attesters(), false))
            .await?;

        // The old history can commit nothing now, so only this result is final.
        let summary = self.inspect_nodes(restore, &state, worker_deadline).await?;
        let successor = summary.counters.merge(state.get_counters()).plan_successor(Timestamp::now());
        let counters = Counters { term: position.term, index: position.index, ..successor };
        let history_id = restore.history_id;
        tracing::info!(history_id, ?counters, "starting the restored history");
        let history_ids = summary.ids.into_iter().filter(|&id| id != history_id).chain([history_id]).collect();
        Ok(HistoryStart { counters, history_ids, state, records: Vec::new() })
    }

    /// Summarizes all other controllers, and the workers of `state` that answer before `worker_deadline`. Fails unless
    /// this controller may start the history of `restore` now.
    async fn inspect_nodes(
        &self,
        restore: PendingRestore,
        state: &S,
        worker_deadline: Instant,
    ) -> anyhow::Result<HistorySummary> {
        let (own_report, mut summary) = (self.build_report(), self.worker_summary.borrow().clone());
        let (mut reports, mut nodes) = (Vec::new(), Vec::new());
        ensure!(!summary.ids.contains(&restore.history_id), "a worker has seen this history");
        for peer in self.list_controller_ids().filter(|&id| id != self.id) {
            let mut client = self.network.create_client(peer);
            let (report, (last_write, counters)) = (client.fetch_report().await?, client.fetch_log_summary().await?);
            ensure!(!report.history_ids.contains(&restore.history_id), "{peer} has seen this history");
            let content = report.restore.map(|restore| NodeContent::Restore(restore.source));
            nodes.push((peer, content.unwrap_or(NodeContent::Write(last_write))));
            summary.counters = summary.counters.merge(counters);
            summary.add_controller(&report);
            reports.push((peer, report));
        }
        summary.add_controller(&own_report);
        let (workers, attesters) = (self.restart_barrier.borrow().workers.clone(), state.list_attesters());
        let has_expired = Instant::now() >= worker_deadline;
        let mut obstacle = None;
        if !is_unanimous(restore.source, &nodes) {
            let lineages = read_value(&self.database.begin_read()?, KNOWN_LINEAGES_KEY)?.unwrap_or_default();
            nodes.extend(workers.iter().map(|(&id, report)| (id.into(), NodeContent::Write(report.manifest_position))));
            let has_majority = AttesterSets::create_initial(attesters).has_read_quorum(|id| workers.contains_key(&id));
            obstacle = find_obstacle(restore.source, &lineages, nodes)
                .or((has_expired && !has_majority).then_some(Obstacle::MissingWorkers));
        }
        let current = PendingRestore { obstacle, ..restore };
        if self.pending_restore.send_replace(Some(current)) != Some(current) && obstacle.is_some() {
            tracing::error!("{}", current.describe(self.id));
        }
        if let Some(obstacle) = obstacle {
            bail!("{obstacle}");
        }
        ensure!(has_expired || state.list_workers().iter().all(|id| workers.contains_key(id)), "a worker is missing");
        for (peer, report) in reports {
            let is_later = (report.bound.position, peer.number) > (own_report.bound.position, self.id.number);
            ensure!(!(is_later && report.restore.is_some()), "{peer} has a later restore");
            ensure!(report.awaits_restore, "{peer} may still confirm writes");
        }
        Ok(summary)
    }
}
