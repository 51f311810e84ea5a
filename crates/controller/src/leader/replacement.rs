//! Gives each shard a host, and moves the shard of a faulty host to a standby.
//!
//! A move takes two entries. The first names a *successor*: from then on, no leader that has applied it grants the host a
//! lease, and the successor builds its tables. The second raises the generation. A leader appends it only when longer than a
//! lease has passed since it applied the first, or since it was elected. So the old host has no lease by then, whatever it
//! has received.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use metaroute_protocol::{
    Assignment, FaultyWorker, FleetStatus, Host, Lease, NodeState, Replacement, ShardId, WorkerFault, WorkerId,
    WorkerStatus,
};
use metaroute_transport::NodeId;

use super::Leader;
use super::acknowledgments::{check_connections, check_health};
use super::registry::MAX_RESTART_COUNT;
use crate::state::{Change, State, count_tolerated_failures};

/// A worker is slow if the median one gets this many times its CPU time.
const SLOWDOWN_FACTOR: u8 = 3;
/// Hosts that are not silent are replaced at the rate of one for this many hosts in each elective interval, and at least one.
const HOSTS_PER_ELECTIVE_MOVE: usize = 16;

/// The steps of a replacement, in multiples of the replacement timeout.
#[derive(Clone, Copy)]
pub(super) struct Timeouts(pub(super) Duration);

impl Timeouts {
    /// The silence after which a host gets a successor.
    fn get_suspicion(self) -> Duration {
        self.0 / 4
    }

    fn get_lease(self) -> Duration {
        self.0 * 3 / 5
    }

    /// From the naming of a successor to the move. It allows for a worker's clock that is a fifth slower than the leader's.
    fn get_revocation(self) -> Duration {
        self.0 * 3 / 4
    }

    /// The time over which restarts are counted.
    fn get_restart_window(self) -> Duration {
        self.0 * 6
    }

    /// The time for which a move counts against the rate of replacements of hosts that are not silent.
    fn get_elective_interval(self) -> Duration {
        self.0 * 3
    }

    /// How long a replaced worker succeeds only a silent host.
    fn get_quarantine(self) -> Duration {
        self.0 * 30
    }
}

/// What this leader has seen of replacements. A new leader starts every wait again.
#[derive(Clone, Default)]
pub(super) struct Replacements {
    /// Since when each host has had a successor.
    revocation_times: BTreeMap<Assignment, Duration>,
    /// When each worker last lost its shard.
    move_times: BTreeMap<WorkerId, Duration>,
    /// As of the last tick.
    pub(super) median_core_percent: u8,
}

impl Replacements {
    pub(super) fn is_slow(&self, status: &WorkerStatus) -> bool {
        status.core_percent.is_some_and(|percent| percent < self.median_core_percent / SLOWDOWN_FACTOR)
    }

    pub(super) fn handle_state(&mut self, now: Duration, previous: &State, state: &State) {
        let revoked = state.fleet.hosts.iter().filter(|(_, host)| host.successor.is_some());
        let assignments = revoked.map(|(&shard, host)| Assignment { shard, generation: host.generation });
        self.revocation_times =
            assignments.map(|key| (key, self.revocation_times.get(&key).copied().unwrap_or(now))).collect();
        for (shard, old) in &previous.fleet.hosts {
            if state.fleet.hosts.get(shard).is_some_and(|new| new.generation > old.generation) {
                self.move_times.insert(old.worker, now);
            }
        }
    }
}

impl Leader {
    fn get_timeouts(&self) -> Timeouts {
        Timeouts(self.options.config.settings.replacement_timeout())
    }

    /// Returns the lease of the host of `shard`.
    pub(super) fn grant_lease(&self, shard: ShardId) -> Option<Lease> {
        let host = self.state.fleet.hosts.get(&shard).filter(|host| host.successor.is_none())?;
        let end_time = self.registry.get_confirmed_send_time(host.worker)? + self.get_timeouts().get_lease();
        Some(Lease { assignment: Assignment { shard, generation: host.generation }, end_time })
    }

    /// Whether `worker` is a member that neither hosts a shard nor is about to.
    fn is_free(&self, worker: WorkerId) -> bool {
        self.state.workers.contains_key(&worker) && !self.busy_workers.contains(&worker)
    }

    fn is_up(&self, worker: WorkerId) -> bool {
        self.registry.get_node_state(self.now, &self.state, worker) == NodeState::Up
    }

    /// Lists the standbys that can take a shard now, best first.
    pub(super) fn list_available_standbys(&self) -> Vec<WorkerId> {
        let standbys = self.registry.list_responsive().iter().copied();
        let mut standbys = Vec::from_iter(standbys.filter(|&id| self.is_free(id) && self.can_host(id)));
        let position = self.published.state.manifest.as_ref().map(|manifest| manifest.position);
        let is_lagging = |id| self.registry.get_status(id).is_none_or(|status| status.stored < position);
        let was_replaced = |id| self.state.fleet.replacements.iter().any(|entry| entry.worker == NodeId::from(id));
        standbys.sort_by_cached_key(|&id| (!self.is_reliable(id), was_replaced(id), is_lagging(id)));
        standbys
    }

    fn can_host(&self, worker: WorkerId) -> bool {
        self.is_up(worker) && self.registry.get_status(worker).is_some_and(|status| status.error.is_none())
    }

    fn is_reliable(&self, worker: WorkerId) -> bool {
        let move_time = self.replacements.move_times.get(&worker);
        self.find_fault(worker).is_none()
            && move_time.is_none_or(|&time| self.now >= time + self.get_timeouts().get_quarantine())
    }

    /// Gives a host to each shard of the committed and the proposed placement, and releases the hosts of any others.
    pub(super) fn plan_hosts(&self) -> Vec<Change> {
        let hosts = &self.state.fleet.hosts;
        let committed = self.intent.iter().flat_map(|intent| intent.placement.members.keys());
        let proposed = self.rollouts.get_proposal().into_iter().flat_map(|proposal| &proposal.shards);
        let shards = BTreeSet::from_iter(committed.chain(proposed).copied());
        let unhosted = Vec::from_iter(shards.iter().copied().filter(|shard| !hosts.contains_key(shard)));
        let set_host = |shard, worker| Change::SetHost { shard, host: Some(Host::new(worker)) };
        if hosts.is_empty()
            && self.intent.is_some()
            && unhosted.iter().all(|shard| self.state.workers.contains_key(&WorkerId::from_shard(*shard)))
        {
            // In database formats 1 to 8, each shard is on the worker of the same number.
            return unhosted.into_iter().map(|shard| set_host(shard, WorkerId::from_shard(shard))).collect();
        }
        // A rollout needs the hosts of both placements until it has ended. A new leader has yet to propose the first one again.
        let first = self.state.rollouts.first();
        let is_required = first.is_some_and(|first| first.version.is_some() || first.inventory.is_some());
        let unused = hosts.keys().filter(|shard| !shards.contains(shard) && !is_required);
        let mut changes = Vec::from_iter(unused.map(|&shard| Change::SetHost { shard, host: None }));
        if !unhosted.is_empty() {
            changes.extend(self.choose_hosts(unhosted).into_iter().map(|(shard, worker)| set_host(shard, worker)));
        }
        changes
    }

    /// Prefers workers that are up, and among equals the one that has the number of the shard.
    fn choose_hosts(&self, mut shards: Vec<ShardId>) -> Vec<(ShardId, WorkerId)> {
        let (up, down) = self.state.workers.keys().filter(|&&id| self.is_free(id)).partition(|&&id| self.is_up(id));
        let mut pairs = Vec::new();
        for mut workers in <[BTreeSet<WorkerId>; 2]>::from((up, down)) {
            pairs.extend(
                shards
                    .extract_if(.., |shard| workers.remove(&WorkerId::from_shard(*shard)))
                    .map(|shard| (shard, WorkerId::from_shard(shard))),
            );
            pairs.extend(shards.drain(..workers.len().min(shards.len())).zip(workers));
        }
        pairs
    }

    fn find_fault(&self, worker: WorkerId) -> Option<WorkerFault> {
        let timeouts = self.get_timeouts();
        let window_start = self.now.saturating_sub(timeouts.get_restart_window());
        if self.is_silent(worker) && self.measure_silence(worker) >= timeouts.get_suspicion() {
            Some(WorkerFault::Silent)
        } else if self.registry.count_restarts(worker, window_start) >= MAX_RESTART_COUNT {
            Some(WorkerFault::Restarting)
        } else {
            let status = self.registry.get_status(worker)?;
            let is_slow = self.replacements.is_slow(status);
            status.error.as_ref().map(|_| WorkerFault::Failing).or(is_slow.then_some(WorkerFault::Slow))
        }
    }

    fn is_silent(&self, worker: WorkerId) -> bool {
        self.registry.get_node_state(self.now, &self.state, worker) >= NodeState::Unreachable
    }

    fn measure_silence(&self, worker: WorkerId) -> Duration {
        self.now - self.registry.get_arrival_time(worker).unwrap_or(self.start_time)
    }

    fn is_heard_by_peer(&self, worker: WorkerId) -> bool {
        let peers = self.state.fleet.hosts.values().map(|host| host.worker).filter(|&peer| !self.is_silent(peer));
        peers.filter_map(|peer| self.registry.get_status(peer)).any(|status| status.connected_peers.contains(&worker))
    }

    /// A dead machine and one that is cut off look alike, so many silent hosts count as a partition.
    fn is_partitioned(&self) -> bool {
        let hosts = &self.state.fleet.hosts;
        hosts.values().filter(|host| self.is_silent(host.worker)).count() > count_tolerated_failures(hosts.len())
    }

    /// Returns the fault of each shard whose host should be replaced. A fault that many hosts share would follow the shard.
    fn list_replaceable_shards(&self) -> BTreeMap<ShardId, WorkerFault> {
        if self.is_partitioned() {
            return BTreeMap::new();
        }
        let hosts = &self.state.fleet.hosts;
        let mut faults =
            BTreeMap::from_iter(hosts.iter().filter_map(|(&shard, host)| Some((shard, self.find_fault(host.worker)?))));
        let elective_count = faults.values().filter(|&&fault| fault != WorkerFault::Silent).count();
        let is_common = elective_count > count_tolerated_failures(hosts.len())
            || (elective_count > 1 && 2 * elective_count > hosts.len());
        faults.retain(|shard, fault| match fault {
            WorkerFault::Silent => !self.is_heard_by_peer(hosts[shard].worker),
            _ => !is_common,
        });
        faults
    }

    /// Names and removes successors, and moves the shards whose time has come.
    pub(super) fn plan_replacements(&self) -> Vec<Change> {
        if !self.roster.has_standbys() || !self.has_all_host_statuses() {
            return Vec::new();
        }
        let (faults, hosts) = (self.list_replaceable_shards(), &self.state.fleet.hosts);
        let is_elective = |shard| faults.get(shard).is_some_and(|&fault| fault != WorkerFault::Silent);
        let is_recent = |&&time: &&Duration| self.now < time + self.get_timeouts().get_elective_interval();
        let move_count = self.replacements.move_times.values().filter(is_recent).count()
            + hosts.iter().filter(|(shard, host)| host.successor.is_some() && is_elective(shard)).count();
        let mut elective_starts = move_count..(hosts.len() / HOSTS_PER_ELECTIVE_MOVE).max(1);
        let (mut changes, mut standbys) = (Vec::new(), None);
        for (shard, &host) in hosts {
            let successor = match (faults.get(shard), host.successor) {
                (None, _) => None,
                (Some(&fault), Some(successor)) if self.can_host(successor) => {
                    changes.extend(self.plan_move(*shard, host, fault).into_iter().flatten());
                    continue;
                }
                (Some(_), _) if is_elective(shard) && elective_starts.next().is_none() => None,
                (Some(_), _) => {
                    let standbys =
                        standbys.get_or_insert_with(|| self.list_available_standbys().into_iter().peekable());
                    standbys.next_if(|&standby| !is_elective(shard) || self.is_reliable(standby))
                }
            };
            if successor != host.successor {
                changes.push(Change::SetHost { shard: *shard, host: Some(Host { successor, ..host }) });
            }
        }
        changes
    }

    /// Returns the entry that fences `host`, once its lease has ended. A host that still runs keeps its shard until the
    /// successor has built the tables.
    fn plan_move(&self, shard: ShardId, host: Host, fault: WorkerFault) -> Option<Vec<Change>> {
        let (timeouts, successor) = (self.get_timeouts(), host.move_to(host.successor?));
        let revocation_time = self.replacements.revocation_times[&Assignment { shard, generation: host.generation }];
        let status = self.registry.get_status(successor.worker)?;
        let is_ready = match fault {
            WorkerFault::Silent => self.measure_silence(host.worker) >= timeouts.0,
            _ => {
                status.assignment == Some(Assignment { shard, generation: successor.generation })
                    && status.active.is_some()
            }
        };
        if !is_ready || self.now < revocation_time + timeouts.get_revocation() {
            return None;
        }
        let replacement = Replacement {
            time: self.options.environment.get_timestamp(),
            worker: NodeId::from(host.worker),
            successor: NodeId::from(successor.worker),
            fault,
        };
        Some(vec![Change::SetHost { shard, host: Some(successor) }, Change::RecordReplacement(replacement)])
    }

    pub(super) fn describe_fleet(&self) -> FleetStatus {
        let (fleet, hosts) = (&self.state.fleet, self.list_hosts());
        let faulty_workers = self.state.workers.keys().filter_map(|&id| {
            let fault = self.find_fault(id).or(self.is_silent(id).then_some(WorkerFault::Silent))?;
            let host = fleet.find_shard(id).map(|shard| fleet.hosts[&shard]);
            let successor = host.and_then(|host| host.successor).map(NodeId::from);
            Some(FaultyWorker { id: NodeId::from(id), fault, is_host: host.is_some(), successor })
        });
        let health = check_health(&hosts).and_then(|()| check_connections(&hosts, |status| status.active.as_ref()));
        let isolation = self.intent.as_ref().and_then(|intent| intent.check_isolation().err());
        FleetStatus {
            standby_count: if hosts.is_empty() { 0 } else { self.state.workers.len() - hosts.len() },
            available_standby_count: if hosts.is_empty() { 0 } else { self.list_available_standbys().len() },
            is_partitioned: self.is_partitioned(),
            rollout_blocker: isolation.or(health.err().map(|reason| reason.message)),
            faulty_workers: faulty_workers.collect(),
            replacements: fleet.replacements.clone(),
        }
    }
}
