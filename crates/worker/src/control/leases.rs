//! When a host may say that its version is confirmed: no rollout can have skipped it.
//!
//! That needs a lease for its current assignment, and the manifest that the grantor had. The leader moves a shard only after
//! the leases of its host have ended. Without standbys nothing moves, so a lease from the leader then lasts until the process
//! ends or is paused.
//!
//! A host that does not reach the leader gets short leases from peers that do, or did. It passes none of those on.

use std::time::Duration;

use metaroute_protocol::{Assignment, Lease, LogPosition};

#[derive(Clone, Copy, Debug)]
struct HeldLease {
    lease: Lease,
    /// The manifest that must be stored first.
    required_position: Option<LogPosition>,
}

/// What the validity of a lease depends on.
#[derive(Clone, Copy)]
pub(super) struct LeaseContext {
    pub(super) now: Duration,
    pub(super) assignment: Option<Assignment>,
    pub(super) stored_position: Option<LogPosition>,
    pub(super) has_standbys: bool,
}

impl HeldLease {
    /// A renewal needs no newer manifest, because no rollout can have skipped the host since the first grant.
    fn renew(previous: Option<Self>, lease: Lease, required_position: Option<LogPosition>, now: Duration) -> Self {
        match previous.filter(|held| held.lease.assignment == lease.assignment && now < held.lease.end_time) {
            Some(held) => Self {
                lease: Lease { end_time: lease.end_time.max(held.lease.end_time), ..lease },
                required_position: required_position.min(held.required_position),
            },
            None => Self { lease, required_position },
        }
    }

    fn is_applicable(&self, context: LeaseContext) -> bool {
        context.assignment == Some(self.lease.assignment) && context.stored_position >= self.required_position
    }
}

#[derive(Debug, Default)]
pub(super) struct Leases {
    from_leader: Option<HeldLease>,
    /// The newest entry that the leader had applied when it granted `from_leader`.
    grant_position: LogPosition,
    from_peers: Option<HeldLease>,
}

impl Leases {
    pub(super) fn handle_leader_lease(
        &mut self,
        now: Duration,
        lease: Lease,
        manifest_position: Option<LogPosition>,
        grant_position: LogPosition,
    ) {
        self.from_leader = Some(HeldLease::renew(self.from_leader, lease, manifest_position, now));
        self.grant_position = grant_position;
    }

    pub(super) fn handle_peer_lease(&mut self, now: Duration, lease: Lease, manifest_position: Option<LogPosition>) {
        self.from_peers = Some(HeldLease::renew(self.from_peers, lease, manifest_position, now));
    }

    /// Ends the lease from the leader if an operator has since marked this worker as stopped, by the entry at `position`.
    pub(super) fn handle_stop(&mut self, position: LogPosition) {
        self.from_leader.take_if(|_| position > self.grant_position);
    }

    /// Returns the end of the lease from the leader, if that confirms the version now.
    pub(super) fn get_leader_lease_end(&self, context: LeaseContext) -> Option<Duration> {
        let held = self.from_leader.filter(|held| held.is_applicable(context))?;
        Some(if context.has_standbys { held.lease.end_time } else { Duration::MAX }).filter(|&end| context.now < end)
    }

    pub(super) fn is_version_confirmed(&self, context: LeaseContext) -> bool {
        self.get_leader_lease_end(context).is_some()
            || self.from_peers.is_some_and(|held| held.is_applicable(context) && context.now < held.lease.end_time)
    }
}
