//! When a worker may host routes.
//!
//! No version is deployed without a registered worker, so such a worker always has the deployed version. Rollouts may
//! skip a worker whose disk is empty or marked as stopped, or that a peer reports as stopped.
//! Until a quorum admits it, it drops its routes when it loses the chain
//! of sessions that connects it to a registered worker. The next worker in that chain is its *sponsor*, and the length of the
//! chain its *sponsor depth*: 0 for a registered worker. The depth never grows while a worker serves, so that workers
//! cannot sponsor each other in a cycle.
//!
//! Any worker may have been marked as stopped while it was down or paused, without its peers knowing. So its version is
//! confirmed only while a chain of sessions connects it to an incarnation that a quorum has admitted. The length of that chain
//! is its *confirmation depth*. It grows only after a failure timeout without a confirmation, which likewise prevents cycles.

use crate::Worker;

/// A worker that cannot store a newer manifest within this many failure timeouts stops delaying its peers.
const MAX_CATCH_UP_FACTOR: u32 = 4;
/// The depth of a worker that needs a sponsor and hosts routes without one. It sponsors no peer.
const UNSPONSORED_DEPTH: u32 = u32::MAX;

impl Worker {
    pub(super) fn is_serving(&self) -> bool {
        self.sponsor_depth.is_some()
    }

    pub(super) fn has_quorum(&self) -> bool {
        self.admission.as_ref().is_some_and(|admission| self.now < admission.lease_deadline)
    }

    /// Starts or stops hosting routes if the conditions have changed.
    pub(super) fn update_serving(&mut self) {
        let previous = self.sponsor_depth;
        self.sponsor_depth = self.select_sponsor_depth();
        let sponsored_depth = self.sponsor_depth.filter(|&depth| depth != UNSPONSORED_DEPTH);
        let confirmation_depth = self.select_confirmation_depth(sponsored_depth.is_some());
        if let Some(depth) = confirmation_depth {
            self.confirmation_limit = Some((depth, self.now + self.options.failure_timeout));
        }
        self.peers.set_confirmation_depth(confirmation_depth);
        self.peers.sponsor_depth = sponsored_depth.filter(|_| self.can_sponsor());
        if !self.has_quorum() {
            self.peers.unmark_admitted_peers();
        }
        match (previous, self.sponsor_depth) {
            (Some(1..), None) => self.start_recovery(),
            (Some(0), None) | (None, Some(_)) => self.restart_sessions(),
            _ => {}
        }
    }

    /// Makes this worker need a sponsor until a quorum admits it again, because a peer has reported it as stopped.
    pub(super) fn revoke_admission(&mut self) {
        (self.admission, self.replica.desired.admitted_boot_id) = (None, None);
        if self.sponsor_depth == Some(0) {
            self.start_recovery();
        }
    }

    /// Drops the routes, and waits for a quorum for one failure timeout.
    pub(super) fn start_recovery(&mut self) {
        (self.sponsor_depth, self.peers.sponsor_depth) = (None, None);
        self.recovery_deadline = self.now + self.options.failure_timeout;
        self.restart_sessions();
    }

    fn restart_sessions(&mut self) {
        let (is_serving, has_quorum) = (self.is_serving(), self.has_quorum());
        tracing::info!(is_serving, has_quorum, sponsor_depth = self.sponsor_depth, "serving state changed");
        self.peers.set_serving(self.now, is_serving);
    }

    /// Returns `None` if a rollout may have skipped this worker.
    fn select_confirmation_depth(&self, is_sponsored: bool) -> Option<u32> {
        let (position, current_depth) = (self.replica.stored.get_position(), self.peers.get_confirmation_depth());
        if self.admission.as_ref().is_some_and(|admission| position >= admission.required_position) {
            return Some(0);
        }
        if !is_sponsored && self.replica.desired.admitted_boot_id != Some(self.options.boot_id) {
            return None;
        }
        if current_depth == Some(0) {
            return Some(0);
        }
        let limit = self.confirmation_limit.filter(|&(_, deadline)| self.now < deadline);
        // Only a worker that is confirmed already may lag behind its peer.
        let offers = self.peers.list_confirmations(self.now);
        let depths = offers.filter(|&(_, stored)| current_depth.is_some() || stored <= position);
        depths.map(|(depth, _)| depth + 1).min().filter(|&depth| limit.is_none_or(|(max_depth, _)| depth <= max_depth))
    }

    /// Returns `None` if the worker must not host routes.
    fn select_sponsor_depth(&self) -> Option<u32> {
        let stored = &self.replica.stored;
        if self.replica.is_stale(self.now, self.options.failure_timeout * MAX_CATCH_UP_FACTOR) {
            return None;
        }
        let mut sponsors = self.peers.list_sponsors(self.now);
        let is_disk_usable = |boot_id| boot_id == self.options.boot_id || !self.options.is_marked_stopped;
        let admitted_boot_id = self.replica.desired.admitted_boot_id.and(stored.admitted_boot_id);
        let has_caught_up = stored.manifest.is_some() && stored.manifest == self.replica.desired.manifest;
        match (self.sponsor_depth, &self.admission) {
            (Some(0), _) => Some(0),
            (_, Some(admission)) if stored.get_position() >= admission.required_position => Some(0),
            (Some(UNSPONSORED_DEPTH), _) => self.find_sponsor(),
            (Some(depth), _) => sponsors.any(|(other, _)| other < depth).then_some(depth),
            (None, Some(_)) => None,
            _ if self.now < self.recovery_deadline || !has_caught_up => None,
            _ if admitted_boot_id.is_some_and(is_disk_usable) => Some(0),
            _ => self.find_sponsor(),
        }
    }

    /// Returns the least depth that a peer offers. A confirmed peer without an offer is in a rollout, which this worker must
    /// not block, or has a newer manifest.
    fn find_sponsor(&self) -> Option<u32> {
        let own_position = self.replica.stored.get_position();
        let sponsors = self.peers.list_sponsors(self.now).filter(|&(_, position)| position == own_position);
        let depth = sponsors.map(|(depth, _)| depth + 1).min();
        depth.or((!self.peers.has_confirmed_host()).then_some(UNSPONSORED_DEPTH))
    }

    /// A rollout cannot get the acknowledgment of a sponsored worker, so that worker must be down until it ends.
    fn can_sponsor(&self) -> bool {
        let desired = &self.replica.desired;
        let is_activating = desired.get_active().is_some_and(|active| active.version > desired.deployed_version);
        self.status.member_count > 0 && !(self.has_quorum() && (desired.proposal.is_some() || is_activating))
    }
}
