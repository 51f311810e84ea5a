//! What a controller must learn from other nodes before it takes part in Raft.
//!
//! Raft assumes that a node never forgets a vote or an entry, but a disk may be empty or restored from a backup, and
//! the controller cannot tell. So after every start it first collects an upper bound on what it may have forgotten.

use super::{attester_sets::AttesterSets, database::DiskState, pending_restore::PendingRestore};
use metaroute_protocol::{ControllerId, HistoryId, LogPosition, STATUS_INTERVAL, WorkerId};
use metaroute_transport::{BootId, NodeId};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

/// Long enough for every running node that is reachable to report.
pub(crate) const REPORT_TIMEOUT: Duration = STATUS_INTERVAL.saturating_mul(2);

/// The newest term and entry that a node knows of.
///
/// As the result of the barrier: the controller votes only in later terms, and only for a log that reaches `position`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogBound {
    pub(crate) term: u64,
    pub(crate) position: LogPosition,
}

/// What one controller tells another about itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PeerReport {
    pub(crate) bound: LogBound,
    /// Whether it won the election of `bound.term` and has run since, even if it has no quorum now.
    pub(crate) is_elected: bool,
    pub(crate) is_recovering: bool,
    /// The newest entry of which it is an attester.
    pub(crate) attested_position: LogPosition,
    pub(crate) attester_sets: AttesterSets,
    pub(crate) pid: u32,
    pub(crate) restore: Option<PendingRestore>,
    /// Whether it knows of a pending restore, and therefore confirms nothing.
    pub(crate) awaits_restore: bool,
    /// The histories that have started or were superseded.
    pub(crate) history_ids: Vec<HistoryId>,
    pub(crate) is_damaged: bool,
    pub(crate) disk_state: DiskState,
    pub(crate) reachable_worker_count: usize,
    /// The `reachable_worker_count` of each intact controller that answers it.
    pub(crate) peer_worker_counts: BTreeMap<ControllerId, usize>,
    /// The registered worker processes that have announced their shutdown to it, and that its state does not list as stopped.
    pub(crate) stopped_workers: Vec<(WorkerId, BootId)>,
}

impl PeerReport {
    pub(crate) fn can_lead(&self) -> bool {
        !self.is_damaged && self.restore.is_none() && self.disk_state != DiskState::Stalled
    }

    pub(crate) fn has_caught_up(&self, position: LogPosition) -> bool {
        !self.is_recovering && self.bound.position >= position
    }
}

/// What a worker knows of the log.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WorkerReport {
    pub(crate) bound: LogBound,
    /// The position that it would still report after a power cut.
    pub(crate) stored_position: LogPosition,
    /// The newest position that a leader has sent to this disk. Other workers may relay outdated ones.
    pub(crate) directive_position: LogPosition,
    pub(crate) manifest_position: LogPosition,
    /// Whether its disk may have returned to an old copy together with this controller's.
    pub(crate) shares_fate: bool,
}

impl WorkerReport {
    /// Lists the entries that the log must contain. They may be of different histories.
    pub(crate) fn list_positions(self) -> impl Iterator<Item = LogPosition> {
        [self.manifest_position, self.directive_position, self.bound.position].into_iter()
    }
}

/// The reports received since this process started.
#[derive(Default)]
pub(crate) struct RestartBarrier {
    pub(crate) peer_count: usize,
    pub(crate) is_disk_empty: bool,
    /// The newest entry that this disk had when the process started, or that it has since attested with all controllers.
    pub(crate) disk_position: LogPosition,
    pub(crate) peers: BTreeMap<ControllerId, PeerReport>,
    pub(crate) workers: BTreeMap<WorkerId, WorkerReport>,
    /// The newest among this controller's and those of `peers`.
    pub(crate) attester_sets: AttesterSets,
    /// The newest entry that all controllers are known to have attested.
    pub(crate) replicated_position: LogPosition,
}

impl RestartBarrier {
    /// Returns the bound once the reports suffice, `elapsed` after the start.
    pub(crate) fn compute_bound(&self, elapsed: Duration) -> Option<LogBound> {
        if self.find_restore().is_some() {
            return None;
        }
        // Every quorum that this controller was in includes another one.
        let has_all_peers = self.peers.len() == self.peer_count;
        let bounds = self.peers.values().map(|peer| peer.bound).chain(self.workers.values().map(|worker| worker.bound));
        (has_all_peers || (elapsed >= REPORT_TIMEOUT && self.can_rely_on_workers())).then(|| LogBound {
            term: bounds.clone().map(|bound| bound.term).max().unwrap_or_default(),
            position: bounds.map(|bound| bound.position).max().unwrap_or_default(),
        })
    }

    pub(crate) fn find_restore(&self) -> Option<(NodeId, PendingRestore)> {
        self.peers.iter().find_map(|(&number, peer)| Some((number.into(), peer.restore?)))
    }

    /// Whether a term that no report names may have had a leader: the missing controller, with a forgotten vote, or any
    /// controller if all have restarted, since all disks may be old.
    pub(crate) fn may_miss_term(&self) -> bool {
        let is_cold_start = self.peers.values().all(|peer| peer.is_recovering)
            && self.peers.values().any(|peer| peer.bound.position != LogPosition::default());
        (is_cold_start || self.peers.len() < self.peer_count) && !self.peers.values().any(|peer| peer.is_elected)
    }

    /// Whether all controllers have stored `position`, or every majority of attesters includes one that has.
    pub(crate) fn is_attested(&self, position: LogPosition) -> bool {
        let has_stored = |worker| self.workers.get(&worker).is_some_and(|report| report.stored_position >= position);
        position <= self.replicated_position || self.attester_sets.has_write_quorum(has_stored)
    }

    /// Whether most attesters have reported. A worker whose disk was empty counts only once a leader has updated it.
    ///
    /// If this disk lacks the entry that all controllers had, it is old or empty, and so may be that of a worker whose
    /// address does not show that it is on the same machine. A worker then counts only if a leader has updated it to that entry.
    fn has_majority(&self) -> bool {
        let lost_position = Some(self.attester_sets.position).filter(|&position| position > self.disk_position);
        let is_counted = |report: &WorkerReport| {
            !report.shares_fate
                && report.stored_position.min(report.directive_position) != LogPosition::default()
                && Some(report.directive_position) >= lost_position
        };
        self.attester_sets.has_read_quorum(|worker| self.workers.get(&worker).is_some_and(is_counted))
    }

    /// An entry is confirmed to a client only once it is on all controllers or attested, so the workers' reports
    /// replace a missing controller's.
    /// A disk that is known to be lost also needs the last leader, whose log is complete.
    fn can_rely_on_workers(&self) -> bool {
        let is_last_leader = |peer: &PeerReport| {
            peer.is_elected && self.workers.values().all(|worker| worker.bound.term <= peer.bound.term)
        };
        2 * self.peers.len() >= self.peer_count
            && self.has_majority()
            && (!self.is_disk_empty || self.peers.values().any(is_last_leader))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_bound(term: u64, index: u64) -> LogBound {
        LogBound { term, position: LogPosition { term, index } }
    }

    fn create_worker(term: u64, index: u64) -> WorkerReport {
        let bound = create_bound(term, index);
        WorkerReport {
            bound,
            stored_position: bound.position,
            directive_position: bound.position,
            manifest_position: bound.position,
            shares_fate: false,
        }
    }

    fn create_barrier(is_disk_empty: bool, is_peer_elected: bool) -> RestartBarrier {
        let peer = PeerReport { bound: create_bound(2, 10), is_elected: is_peer_elected, ..PeerReport::default() };
        let attester_sets = AttesterSets { sets: [[1, 2, 3].map(WorkerId).into()].into(), ..AttesterSets::default() };
        RestartBarrier {
            peer_count: 2,
            is_disk_empty,
            peers: [(ControllerId(2), peer)].into(),
            attester_sets,
            ..RestartBarrier::default()
        }
    }

    #[test]
    fn reports_of_all_controllers_suffice_at_once() {
        let mut barrier = create_barrier(true, false);
        assert_eq!(barrier.compute_bound(REPORT_TIMEOUT), None);
        barrier.peers.insert(ControllerId(3), PeerReport { bound: create_bound(3, 8), ..PeerReport::default() });
        assert_eq!(barrier.compute_bound(Duration::ZERO), Some(create_bound(3, 8)));
    }

    #[test]
    fn majority_of_workers_replaces_a_missing_controller() {
        let mut barrier = create_barrier(false, false);
        barrier.workers.insert(WorkerId(1), create_worker(2, 12));
        barrier.workers.extend([(WorkerId(3), create_worker(0, 0)), (WorkerId(4), create_worker(2, 12))]);
        assert_eq!(barrier.compute_bound(REPORT_TIMEOUT), None);
        barrier.workers.insert(WorkerId(2), create_worker(2, 9));
        assert_eq!(barrier.compute_bound(Duration::ZERO), None);
        assert_eq!(barrier.compute_bound(REPORT_TIMEOUT), Some(create_bound(2, 12)));
        assert!(barrier.may_miss_term());
        assert_eq!([9, 10].map(|index| barrier.is_attested(create_bound(2, index).position)), [true, false]);
    }

    #[test]
    fn empty_disk_needs_the_last_leader_while_a_controller_is_missing() {
        for (is_peer_elected, worker_term, expected) in [(false, 2, false), (true, 3, false), (true, 2, true)] {
            let mut barrier = create_barrier(true, is_peer_elected);
            barrier.workers.extend([1, 2].map(|worker| (WorkerId(worker), create_worker(worker_term, 10))));
            assert_eq!(barrier.compute_bound(REPORT_TIMEOUT).is_some(), expected);
        }
    }
}
