//! When a worker hosts routes, and of which shard.
//!
//! After a start or a pause, a worker first catches up with a quorum, or else with its peers. Whether its version is then
//! confirmed is a separate question: see [`leases`](super::leases).

use super::leases::LeaseContext;
use crate::Worker;

/// A worker that cannot store a newer manifest within this many failure timeouts stops delaying its peers.
const MAX_CATCH_UP_FACTOR: u32 = 4;

impl Worker {
    pub(super) fn has_quorum(&self) -> bool {
        self.admission.as_ref().is_some_and(|admission| self.now < admission.quorum_deadline)
    }

    pub(super) fn is_version_confirmed(&self) -> bool {
        self.leases.is_version_confirmed(self.get_lease_context())
    }

    fn get_lease_context(&self) -> LeaseContext {
        LeaseContext {
            now: self.now,
            assignment: self.assignment,
            stored_position: self.replica.stored.get_position(),
            has_standbys: self.replica.desired.roster.as_ref().is_none_or(|roster| roster.has_standbys()),
        }
    }

    /// Applies the newest roster and the stored placements. A successor dials no peer, so it only builds its tables.
    pub(super) fn configure_peers(&mut self) {
        let (roster, id) = (self.replica.desired.roster.clone(), self.options.id);
        self.assignment = roster.as_ref().and_then(|roster| roster.find_assignment(id));
        self.next_assignment = roster.as_ref().and_then(|roster| roster.find_next_assignment(id));
        self.update_serving();
        let neighbors = self.assignment.map(|assignment| self.replica.list_neighbors(assignment.shard));
        let stored = &self.replica.stored;
        let reference = stored.get_active().and_then(|active| stored.find_reference(active.sources));
        let manifest = stored.manifest.clone().map(|manifest| (manifest, reference));
        self.peers.configure(self.now, manifest, roster, neighbors.unwrap_or_default());
    }

    /// Starts or stops hosting routes if the conditions have changed, and tells the sessions what they may offer.
    pub(super) fn update_serving(&mut self) {
        self.is_serving = self.can_serve();
        let desired = &self.replica.desired;
        let is_activating = desired.get_active().is_some_and(|active| active.version > desired.deployed_version);
        self.peers.is_rolling_out = self.has_quorum() && (desired.proposal.is_some() || is_activating);
        self.peers.lease_end_time = self.leases.get_leader_lease_end(self.get_lease_context());
        let assignment = self.assignment.or(self.next_assignment).filter(|_| self.is_serving);
        if assignment != self.peers.get_assignment() {
            tracing::info!(?assignment, has_quorum = self.has_quorum(), "serving state changed");
            self.peers.restart_sessions(self.now, assignment);
        }
        self.peers.exclude_stopped_hosts(self.now);
    }

    /// Drops the routes and the leases, and waits for a quorum for one failure timeout.
    pub(super) fn start_recovery(&mut self) {
        (self.is_serving, self.admission, self.leases) = (false, None, Default::default());
        self.recovery_deadline = self.now + self.options.failure_timeout;
        self.peers.lease_end_time = None;
        self.peers.restart_sessions(self.now, None);
    }

    fn can_serve(&self) -> bool {
        let (stored, desired) = (&self.replica.stored, &self.replica.desired);
        match &self.admission {
            _ if self.replica.is_stale(self.now, self.options.failure_timeout * MAX_CATCH_UP_FACTOR) => false,
            _ if self.is_serving => true,
            // The disk had the compiled policy of another release.
            _ if !stored.has_active_blobs(&self.replica.blobs) => false,
            Some(admission) => stored.get_position() >= admission.required_position,
            None => {
                self.now >= self.recovery_deadline && stored.manifest.is_some() && stored.manifest == desired.manifest
            }
        }
    }
}
