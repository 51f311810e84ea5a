//! The pace of elections, and the transfer of the leadership to a controller that can serve better.

use super::{Consensus, ReplicatedState, database::DiskState, log_store::VoteWrite, restart_barrier::PeerReport};
use futures_util::future::join_all;
use metaroute_protocol::{ControllerId, LogPosition};
use metaroute_transport::NodeId;
use std::{collections::BTreeMap, time::Instant};

/// The backoff ends at this many election timeouts.
const MAX_BACKOFF_FACTOR: u32 = 8;
/// After a candidate has stored its vote, the voter stores it, and both store the result.
const WRITES_PER_ELECTION: u32 = 3;

impl<S: ReplicatedState> Consensus<S> {
    /// Gives each election time to finish. Raft's own timeout is fixed, so with slow disks or links it would start the
    /// next term before any vote counts. Returns only if Raft has stopped.
    pub(crate) async fn delay_elections(&self) -> anyhow::Result<()> {
        let (raft, election_timeout) = (self.get_raft()?, self.network.config.settings.election_timeout());
        let (mut writes, mut applied) = (self.log_store.vote_write.subscribe(), self.watch_state());
        let (mut previous_term, mut backoff_factor) = (None, 0);
        writes.changed().await?;
        loop {
            raft.runtime_config().elect(false);
            let VoteWrite { term, duration } = *writes.wait_for(|write| write.duration.is_some()).await?;
            if let Some(ended_term) = previous_term.replace(term).filter(|&previous| previous != term) {
                let has_failed = applied.borrow().position.term < ended_term;
                backoff_factor = if has_failed { (2 * backoff_factor).clamp(1, MAX_BACKOFF_FACTOR) } else { 0 };
            }
            let max_delay = backoff_factor * election_timeout + 2 * WRITES_PER_ELECTION * duration.unwrap_or_default();
            let delay = max_delay.min(MAX_BACKOFF_FACTOR * election_timeout).mul_f64(rand::random_range(0.5..1.0));
            let wait_for_leader = async { drop(applied.wait_for(|applied| applied.position.term >= term).await) };
            tokio::select! {
                _ = writes.changed() => continue,
                _ = tokio::time::timeout(delay, wait_for_leader) => raft.runtime_config().elect(true),
            }
            writes.changed().await?;
        }
    }

    /// Records how many workers this controller hears.
    pub fn set_reachable_worker_count(&self, worker_count: usize) {
        self.reachable_worker_count.send_replace(worker_count);
    }

    /// Returns another controller that hears more than `worker_count` workers. It requests new reports, because the periodic
    /// ones lack the workers that have just connected.
    pub async fn find_peer_with_more_workers(&self, worker_count: usize) -> Option<ControllerId> {
        let timeout = self.network.config.settings.failure_timeout() / 2;
        let requests = self.list_current_reports().into_iter().map(async |(number, periodic_report)| {
            let mut client = self.network.create_client(NodeId::from(number));
            let report = tokio::time::timeout(timeout, client.fetch_report()).await.ok().and_then(Result::ok);
            (report.unwrap_or(periodic_report).reachable_worker_count > worker_count).then_some(number)
        });
        join_all(requests).await.into_iter().flatten().next()
    }

    /// Hands the leadership over while [`find_successor`] names a controller. Returns only if Raft has stopped.
    pub(crate) async fn transfer_leadership(&self) -> anyhow::Result<()> {
        let (raft, settings) = (self.get_raft()?, self.network.config.settings);
        let mut wait_start = Instant::now();
        loop {
            let position = self.watch_state().borrow().position;
            tokio::time::sleep(2 * settings.heartbeat_interval()).await;
            let report = self.build_report();
            let successor =
                find_successor(ControllerId(self.id.number), &report, &self.list_current_reports(), position);
            // Workers that start or reconnect reach the controllers at different times.
            let delay = if report.is_damaged { settings.heartbeat_interval() } else { settings.failure_timeout() };
            match successor.filter(|_| report.is_elected) {
                Some(_) if wait_start.elapsed() < delay => continue,
                Some(successor) => {
                    let PeerReport { is_damaged, disk_state, reachable_worker_count, .. } = report;
                    tracing::warn!(
                        successor = successor.0,
                        is_damaged,
                        ?disk_state,
                        reachable_worker_count,
                        "transferring the leadership"
                    );
                    raft.trigger().transfer_leader(successor.0.into()).await?;
                }
                None => {}
            }
            wait_start = Instant::now();
        }
    }

    /// Whether a read of the database has failed.
    pub fn is_damaged(&self) -> bool {
        self.database.is_damaged()
    }

    /// Returns once the database is damaged and the cluster does not need it: the other controllers have its entries, and
    /// an intact one leads. Of two damaged controllers, the one with the lower number goes first.
    pub async fn wait_until_replaceable(&self) {
        loop {
            let position = self.watch_state().borrow().position;
            tokio::time::sleep(2 * self.network.config.settings.heartbeat_interval()).await;
            let peers = self.list_current_reports();
            let is_ready = |(&number, peer): (&ControllerId, &PeerReport)| {
                peer.has_caught_up(position) && !(peer.is_damaged && number < ControllerId(self.id.number))
            };
            if self.is_damaged()
                && peers.len() == self.restart_barrier.borrow().peer_count
                && peers.iter().all(is_ready)
                && peers.values().any(|peer| peer.is_elected && !peer.is_damaged)
            {
                return;
            }
        }
    }
}

/// Returns an intact controller with the entries up to `position`, if `leader` is damaged, has the only stalled disk, or hears
/// fewer than half as many workers as that controller. Otherwise returns one that can pass the leadership on to such a
/// controller, which `leader` does not reach.
pub(crate) fn find_successor(
    leader_number: ControllerId,
    leader: &PeerReport,
    peers: &BTreeMap<ControllerId, PeerReport>,
    position: LogPosition,
) -> Option<ControllerId> {
    let candidates = peers.iter().filter(|(_, peer)| peer.has_caught_up(position) && peer.can_lead());
    let is_better = |worker_count| worker_count > 2 * leader.reachable_worker_count;
    let (&number, best) = candidates.max_by_key(|(_, peer)| peer.reachable_worker_count)?;
    let reaches_better_controller = (best.peer_worker_counts.iter())
        .any(|(other, &worker_count)| *other != leader_number && !peers.contains_key(other) && is_better(worker_count));
    // A stalled disk stores no vote, so the election needs both other controllers.
    let is_only_stalled_disk = leader.disk_state == DiskState::Stalled
        && peers.values().filter(|peer| peer.disk_state == DiskState::Working && !peer.is_recovering).count() >= 2;
    (leader.is_damaged || is_only_stalled_disk || is_better(best.reachable_worker_count) || reaches_better_controller)
        .then_some(number)
}
