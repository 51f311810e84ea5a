//! A model check of [`RestartBarrier`] and [`AttesterSets`] while workers are added and evicted, and leaders change.
//!
//! Raft is abstracted to a committed log of which each controller has a prefix. One write is confirmed at any point. In
//! every later state, any two controllers may restart, one with an old disk, and hear from any set of workers.

use super::attester_sets::AttesterSets;
use super::restart_barrier::{LogBound, PeerReport, REPORT_TIMEOUT, RestartBarrier, WorkerReport};
use itertools::{Itertools, iproduct};
use metaroute_protocol::{ControllerId, LogPosition, WorkerId};
use stateright::{Checker, Model, Property};
use std::collections::BTreeSet;

const FIRST_POSITION: LogPosition = LogPosition { term: 1, index: 0 };
const SAFETY: &str = "the barrier requires every confirmed write";

/// A deliberate fault, which shows that the check can fail.
#[derive(Clone, Copy, PartialEq)]
enum Bug {
    ConfirmWithNewestMembers,
    SkipJointStep,
    SkipReplication,
}

struct BarrierModel {
    initial_worker_count: u32,
    max_worker: u32,
    max_index: u64,
    max_term: u64,
    bug: Option<Bug>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Controller {
    last_position: LogPosition,
    sets: AttesterSets,
    /// The last sets that it sent as a leader, and which controllers have stored them. A deposed leader keeps sending.
    request: Option<(AttesterSets, [bool; 3])>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Cluster {
    controllers: [Controller; 3],
    leader: usize,
    members: BTreeSet<WorkerId>,
    /// The confirmed write, and the sets from which its attesters were chosen.
    confirmed: Option<(LogPosition, AttesterSets)>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    /// Commits the addition or eviction of a worker with one follower.
    ChangeMember {
        worker: WorkerId,
        follower: usize,
    },
    /// Commits the first entry of a new term with one follower.
    Elect {
        leader: usize,
        follower: usize,
    },
    Confirm,
    /// Replicates the log to all controllers, and chooses the next sets.
    PlanSets,
    StoreSets {
        sender: usize,
        receiver: usize,
    },
    PollPeer {
        sender: usize,
        receiver: usize,
    },
}

impl Model for BarrierModel {
    type State = Cluster;
    type Action = Action;

    fn init_states(&self) -> Vec<Cluster> {
        let members = BTreeSet::from_iter((1..=self.initial_worker_count).map(WorkerId));
        let sets = AttesterSets::default().plan_successor(FIRST_POSITION, members.clone(), false);
        let controller = Controller { last_position: FIRST_POSITION, sets, request: None };
        vec![Cluster { controllers: [(); 3].map(|()| controller.clone()), leader: 0, members, confirmed: None }]
    }

    fn actions(&self, cluster: &Cluster, actions: &mut Vec<Action>) {
        let position = cluster.controllers[cluster.leader].last_position;
        actions.push(Action::PlanSets);
        actions.extend(cluster.confirmed.is_none().then_some(Action::Confirm));
        for (sender, receiver) in iproduct!(0..3, 0..3).filter(|(sender, receiver)| sender != receiver) {
            actions.extend([Action::StoreSets { sender, receiver }, Action::PollPeer { sender, receiver }]);
            if position.index == self.max_index || cluster.controllers[sender].last_position < position {
                continue;
            }
            if sender == cluster.leader {
                actions.extend(
                    (1..=self.max_worker)
                        .map(WorkerId)
                        .map(|worker| Action::ChangeMember { worker, follower: receiver }),
                );
            } else if position.term < self.max_term {
                actions.push(Action::Elect { leader: sender, follower: receiver });
            }
        }
    }

    fn next_state(&self, previous: &Cluster, action: Action) -> Option<Cluster> {
        let mut cluster = previous.clone();
        let Controller { last_position: position, ref sets, ref request } = previous.controllers[previous.leader];
        match action {
            Action::ChangeMember { worker, follower } => {
                cluster.members = Some(&cluster.members ^ &[worker].into()).filter(|members| !members.is_empty())?;
                cluster.commit_entry(position.term, follower);
            }
            Action::Elect { leader, follower } => {
                cluster.leader = leader;
                cluster.commit_entry(position.term + 1, follower);
            }
            Action::Confirm => {
                let is_faulty = self.bug == Some(Bug::ConfirmWithNewestMembers);
                let sets = if is_faulty { [cluster.members.clone()].into() } else { sets.sets.clone() };
                cluster.confirmed = Some((position, AttesterSets { position, sets }));
            }
            Action::PlanSets => {
                let is_shared = *request == Some((sets.clone(), [true; 3]));
                let mut successor = sets.plan_successor(position, cluster.members.clone(), is_shared);
                if self.bug == Some(Bug::SkipJointStep) {
                    successor.sets = [cluster.members.clone()].into();
                }
                if self.bug != Some(Bug::SkipReplication) {
                    cluster.controllers.iter_mut().for_each(|controller| controller.last_position = position);
                }
                let leader = &mut cluster.controllers[cluster.leader];
                leader.sets.adopt_sets(&successor).then_some(())?;
                leader.request = Some((successor, [0, 1, 2].map(|index| index == cluster.leader)));
            }
            Action::StoreSets { sender, receiver } => {
                let (sets, _) = previous.controllers[sender].request.as_ref()?;
                let is_stored = cluster.controllers[receiver].sets.adopt_sets(sets);
                cluster.controllers[sender].request.as_mut()?.1[receiver] |= is_stored;
            }
            Action::PollPeer { sender, receiver } => {
                cluster.controllers[receiver].sets.adopt_sets(&previous.controllers[sender].sets);
            }
        }
        // One old disk cannot lose a write that all controllers have, so the search ends there.
        let is_safe = |(write, _): &(_, _)| cluster.controllers.iter().all(|node| node.last_position >= *write);
        (!cluster.confirmed.as_ref().is_some_and(is_safe)).then_some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |model: &Self, cluster| !model.can_lose_write(cluster)),
            Property::sometimes("a new set alone confirms a write", |model: &Self, cluster: &Cluster| {
                let has_new_worker = |set: &BTreeSet<_>| set.contains(&WorkerId(model.max_worker));
                cluster.confirmed.as_ref().is_some_and(|(_, sets)| sets.sets.iter().all(has_new_worker))
            }),
        ]
    }
}

impl Cluster {
    fn commit_entry(&mut self, term: u64, follower: usize) {
        let position = LogPosition { term, index: self.controllers[self.leader].last_position.index + 1 };
        self.controllers[self.leader].last_position = position;
        self.controllers[follower].last_position = position;
    }
}

impl BarrierModel {
    /// Whether a controller with an old disk can pass the barrier beside one that lacks the write, and vote for it.
    fn can_lose_write(&self, cluster: &Cluster) -> bool {
        let Some((write, write_sets)) = &cluster.confirmed else { return false };
        let initial_sets = &self.init_states()[0].controllers[0].sets;
        let old_sets = cluster.controllers.iter().map(|controller| &controller.sets).chain([initial_sets]).unique();
        let peers = cluster.controllers.iter().filter(|peer| peer.last_position < *write);
        let quorums = (1..=self.max_worker)
            .map(WorkerId)
            .powerset()
            .filter(|attesters| create_barrier(write_sets, attesters.iter().copied(), *write).is_attested(*write));
        iproduct!(quorums, peers, old_sets).any(|(attesters, peer, old_sets)| {
            let uninformed = (1..=self.max_worker).map(WorkerId).filter(|worker| !attesters.contains(worker));
            let mut barrier = create_barrier(old_sets, uninformed, FIRST_POSITION);
            barrier.attester_sets.adopt_sets(&peer.sets);
            // The worst case: nothing shows that the disk is old.
            barrier.disk_position = barrier.attester_sets.position;
            barrier.peers.insert(
                ControllerId(1),
                PeerReport { bound: create_bound(peer.last_position), ..PeerReport::default() },
            );
            barrier.compute_bound(REPORT_TIMEOUT).is_some_and(|bound| bound.position < *write)
        })
    }
}

fn create_bound(position: LogPosition) -> LogBound {
    LogBound { term: position.term, position }
}

/// Returns a barrier to which `workers` have reported `position`.
fn create_barrier(
    sets: &AttesterSets,
    workers: impl Iterator<Item = WorkerId>,
    position: LogPosition,
) -> RestartBarrier {
    let report = WorkerReport {
        bound: create_bound(position),
        stored_position: position,
        directive_position: position,
        manifest_position: position,
        shares_fate: false,
    };
    let workers = workers.map(|worker| (worker, report)).collect();
    RestartBarrier { peer_count: 2, workers, attester_sets: sets.clone(), ..RestartBarrier::default() }
}

#[test]
fn one_old_disk_loses_no_write_while_workers_and_leaders_change() {
    for (initial_worker_count, max_worker, max_index, max_term) in [(1, 2, 3, 2), (2, 3, 3, 1), (3, 4, 2, 2)] {
        let checker = BarrierModel { initial_worker_count, max_worker, max_index, max_term, bug: None }
            .checker()
            .spawn_bfs()
            .join();
        println!("{} states with {max_worker} workers", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_step_of_a_change_of_attesters_is_necessary() {
    for bug in [Bug::ConfirmWithNewestMembers, Bug::SkipJointStep, Bug::SkipReplication].map(Some) {
        let model = BarrierModel { initial_worker_count: 3, max_worker: 4, max_index: 2, max_term: 1, bug };
        model.checker().spawn_bfs().join().assert_any_discovery(SAFETY);
    }
}
