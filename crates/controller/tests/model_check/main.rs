//! An exhaustive model check of rollouts: the production `Leader` and `State` with three abstract workers.
//!
//! It explores every order of messages, log entries and up to `MODEL_FAULT_COUNT` faults (by default 1).
//! `MODEL_FAULTS` selects faults by parts of their names, such as `ReplaceLeader,Inject`.

mod action;
mod bug;
mod cluster;
mod fingerprint;
mod fixture;
mod history;
mod worker;

use metaroute_protocol::WorkerId;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::action::{Action, Fault};
use crate::bug::Bug;
use crate::cluster::{Cluster, Outcome};
use crate::fixture::{Client, WORKER_IDS};
use crate::history::Invariant;

const SAFETY: &str = "every invariant holds";
const COMPLETION: &str = "a quiescent cluster has finished every request";
const INDEPENDENCE: &str = "a harmless edit is not refused for the failure of another";
const SECOND_ROLLOUT: Fault = Fault::StartClient(Client::Rollout { number: 2, expected_version: None });
const ALL_FAULTS: &[Fault] = &[
    Fault::ReplaceLeader,
    Fault::FailAppend,
    Fault::PassDeadline,
    Fault::Crash(WorkerId(3)),
    Fault::Disconnect(WorkerId(2)),
    Fault::Partition(WorkerId(2)),
    Fault::StartClient(Client::Inject),
    SECOND_ROLLOUT,
    Fault::StartClient(Client::Rollout { number: 3, expected_version: Some(1) }),
];

const SINGLE_ROLLOUT: &[Client] = &[Client::Rollout { number: 1, expected_version: None }];
const CONCURRENT_EDITS: &[Client] = &[
    Client::Edit { number: 1, loses_routes: false },
    Client::Edit { number: 2, loses_routes: true },
    Client::Edit { number: 3, loses_routes: false },
];

/// An edit with the default timeout, which outlasts a replacement.
const LONG_ROLLOUT: &[Client] = &[CONCURRENT_EDITS[2]];

struct RolloutModel {
    /// Time passes only with standbys.
    standby_count: u32,
    clients: &'static [Client],
    faults: Vec<Fault>,
    max_fault_count: usize,
    bug: Option<Bug>,
}

impl RolloutModel {
    /// Explores every state, or stops at the first counterexample.
    fn explore_states(self) -> impl Checker<Self> {
        self.checker().threads(2).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join()
    }
}

impl Model for RolloutModel {
    type State = Cluster;
    type Action = Action;

    /// Version 1 is deployed, and the request of every client but the last is in the log.
    fn init_states(&self) -> Vec<Cluster> {
        let mut cluster = Cluster::new(self.standby_count);
        cluster.start_client(Client::Rollout { number: 0, expected_version: Some(0) });
        while let Some(&action) = cluster.list_fair_actions().first() {
            cluster.apply_action(action, None);
        }
        assert_eq!(cluster.clients.pop().unwrap().1, Outcome::Verdict("deployed", Some(1)));
        self.clients.iter().for_each(|&client| cluster.start_client(client));
        cluster.run_leader();
        vec![cluster]
    }

    fn actions(&self, cluster: &Cluster, actions: &mut Vec<Action>) {
        actions.extend(cluster.list_fair_actions());
        actions.extend(cluster.list_optional_actions());
        if cluster.fault_count < self.max_fault_count {
            actions.extend(
                self.faults.iter().copied().filter(|&fault| cluster.can_inject(fault)).map(Action::InjectFault),
            );
        }
        // A repeated status changes nothing, unless a planted bug alters it.
        let running = WORKER_IDS.into_iter().filter(|id| {
            self.bug.is_some() && cluster.machines[id].process.is_some() && cluster.isolated_worker != Some(*id)
        });
        actions.extend(running.map(Action::DeliverStatus));
    }

    fn next_state(&self, cluster: &Cluster, action: Action) -> Option<Cluster> {
        let mut cluster = cluster.clone();
        cluster.apply_action(action, self.bug);
        // With several clients or with leases, only one worker's messages can be late. All three give too many states.
        let late_id = if self.standby_count > 0 { 2 } else { 3 };
        let is_immediate = |action: &Action| matches!(*action, Action::FollowDirective(id) | Action::DeliverStatus(id) if id != WorkerId(late_id));
        while (self.clients.len() > 1 || self.standby_count > 0)
            && let Some(action) = cluster.list_fair_actions().into_iter().find(is_immediate)
        {
            cluster.apply_action(action, self.bug);
        }
        Some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, cluster: &Cluster| cluster.history.violations.is_empty()),
            Property::always(COMPLETION, |_, cluster: &Cluster| {
                has_finished(cluster) || !cluster.list_fair_actions().is_empty()
            }),
            Property::always(INDEPENDENCE, |_, cluster: &Cluster| {
                !cluster.clients.contains(&(CONCURRENT_EDITS[2], Outcome::Verdict("refused", None)))
            }),
            Property::sometimes("a batch is committed", |_, cluster: &Cluster| {
                cluster.state.rollouts.iter().filter(|rollout| rollout.record.is_some()).count() > 1
            }),
            Property::sometimes("a rollout is refused", |_, cluster| has_verdict(cluster, "refused", None)),
            Property::sometimes("a client sees `committed`", |_, cluster| has_verdict(cluster, "committed", Some(2))),
            Property::sometimes("two rollouts are deployed", |_, cluster| has_verdict(cluster, "deployed", Some(3))),
            Property::sometimes("a replaced host returns during a rollout", |_, cluster: &Cluster| {
                cluster.find_assignment(WorkerId(2)).is_none()
                    && cluster.isolated_worker.is_none()
                    && !cluster.state.rollouts.is_empty()
            }),
            Property::sometimes("a version is deployed while a replaced host runs alone", |_, cluster: &Cluster| {
                cluster.isolated_worker.is_some()
                    && cluster.find_assignment(WorkerId(2)).is_none()
                    && cluster.state.deployed_version > 1
            }),
            Property::sometimes("a rollout skips a crashed worker", |_, cluster: &Cluster| {
                let machine = &cluster.machines[&WorkerId(3)];
                let table = machine.crashed_process.and_then(|process| process.target.active);
                machine.process.is_none() && table.is_some_and(|table| table.version < cluster.state.deployed_version)
            }),
        ]
    }
}

fn has_finished(cluster: &Cluster) -> bool {
    cluster.state.rollouts.is_empty()
        && cluster.state.deployed_version == cluster.state.get_committed_version()
        && cluster.clients.iter().all(|&(_, outcome)| outcome != Outcome::Pending)
}

fn has_verdict(cluster: &Cluster, state: &'static str, version: Option<u64>) -> bool {
    cluster.clients.iter().any(|&(_, outcome)| outcome == Outcome::Verdict(state, version))
}

#[test]
fn rollouts_keep_every_invariant() {
    let properties = [
        "a rollout is refused",
        "a client sees `committed`",
        "two rollouts are deployed",
        "a rollout skips a crashed worker",
    ];
    check_invariants(SINGLE_ROLLOUT, (0, 1), ALL_FAULTS, &properties);
}

#[test]
fn batches_keep_every_invariant() {
    let faults = [
        Fault::ReplaceLeader,
        Fault::FailAppend,
        Fault::PassDeadline,
        Fault::Partition(WorkerId(2)),
        Fault::StartClient(Client::Inject),
    ];
    check_invariants(CONCURRENT_EDITS, (0, 1), &faults, &["a rollout is refused", "a batch is committed"]);
}

#[test]
fn replacements_keep_every_invariant() {
    let properties =
        ["a replaced host returns during a rollout", "a version is deployed while a replaced host runs alone"];
    check_invariants(
        LONG_ROLLOUT,
        (1, 1),
        &[Fault::Isolate(WorkerId(2)), Fault::ReplaceLeader, Fault::FailAppend],
        &properties,
    );
}

/// Explores `clients` under those of `all_faults` that the environment selects.
fn check_invariants(
    clients: &'static [Client],
    (standby_count, fault_count): (u32, usize),
    all_faults: &[Fault],
    reachable_properties: &[&'static str],
) {
    let max_fault_count = std::env::var("MODEL_FAULT_COUNT").map_or(fault_count, |count| count.parse().unwrap());
    let filter = std::env::var("MODEL_FAULTS").unwrap_or_default();
    let is_selected = |fault: &Fault| filter.split(',').any(|name| format!("{fault:?}").contains(name));
    let faults: Vec<_> = all_faults.iter().copied().filter(is_selected).collect();
    let checker =
        RolloutModel { standby_count, clients, faults: faults.clone(), max_fault_count, bug: None }.explore_states();
    println!("{} states, {} transitions with {faults:?}", checker.unique_state_count(), checker.state_count());
    if let Some(path) = checker.discovery(SAFETY) {
        panic!("{:?} violated by {:#?}", path.last_state().history.violations.clone(), path.into_actions());
    }
    checker.assert_no_discovery(COMPLETION);
    checker.assert_no_discovery(INDEPENDENCE);
    // Only the full set of faults reaches every `sometimes` property.
    for name in reachable_properties.iter().filter(|_| faults == all_faults) {
        checker.assert_any_discovery(name);
    }
}

#[test]
fn planted_bugs_are_detected() {
    let cases: [(Bug, &[Fault], Invariant); _] = [
        (Bug::CommitWithoutLastAcknowledgment, &[], Invariant::CommitIsAcknowledged),
        (Bug::DeployWithoutLastAcknowledgment, &[], Invariant::DeployedVersionIsActive),
        (Bug::IgnoreProposalId, &[Fault::PassDeadline, SECOND_ROLLOUT], Invariant::CommitIsAcknowledged),
        (Bug::IgnoreMissingPeers, &[Fault::Partition(WorkerId(2))], Invariant::CommitHasNoPartition),
        (Bug::TreatSilenceAsStopped, &[Fault::Disconnect(WorkerId(2))], Invariant::StoppedWorkerIsNotServing),
        (Bug::IgnoreRevision, &[Fault::FailAppend], Invariant::VerdictIsFinal),
        (Bug::ReuseAbortedVersion, &[Fault::PassDeadline, SECOND_ROLLOUT], Invariant::VersionIsUnique),
        (Bug::CountLeaseFromArrival, &[Fault::Isolate(WorkerId(2))], Invariant::LeaseIsExclusive),
    ];
    for (bug, faults, expected) in cases {
        let needs_standby = expected == Invariant::LeaseIsExclusive;
        let checker = RolloutModel {
            standby_count: needs_standby.into(),
            clients: if needs_standby { LONG_ROLLOUT } else { SINGLE_ROLLOUT },
            faults: faults.to_vec(),
            max_fault_count: faults.len(),
            bug: Some(bug),
        }
        .explore_states();
        let path = checker.discovery(SAFETY).unwrap_or_else(|| panic!("{bug:?} was not detected"));
        let violations = &path.last_state().history.violations;
        assert!(violations.contains(&expected), "{bug:?}: expected {expected:?}, got {violations:?}");
    }
}
