//! Clients, and the checks of the promises against what they are told and what the workers really did.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use metaroute_analysis::PhaseReport;
use metaroute_controller::leader::{Request, Response, RunningState, Submission, Write};
use metaroute_controller::state::State;
use metaroute_network::{Event, Network};
use metaroute_policy::Policy;
use metaroute_protocol::{
    Blob, BlobId, Configuration, InjectRequest, Overrides, Query, RolloutRequest, TableStatus, Verdict, VerdictState,
    WorkerId,
};
use metaroute_testing::Oracle;
use metaroute_transport::Settings;

use crate::cluster::ControlModel;
use crate::controllers::{Cluster, Controllers};
use crate::edits::EditHistory;

/// A tenth of the promised 90 seconds.
const RECONVERGENCE_SECONDS: u64 = 9;

#[derive(Default)]
pub(crate) struct History {
    /// The sources of each committed version.
    committed: BTreeMap<u64, BlobId>,
    /// For each deployed version, the workers whose acknowledgment it required. It skipped all others.
    required_workers: BTreeMap<u64, BTreeSet<WorkerId>>,
    /// Every answer to a rollout.
    pub(crate) verdicts: Vec<(Submission, Verdict)>,
    /// The workers that may forward by an old version without a quorum: their disk was restored from a backup, or an
    /// operator declared them off.
    pub(crate) exempt_workers: BTreeSet<WorkerId>,
    /// The workers whose disk was ever emptied.
    pub(crate) emptied_workers: BTreeSet<WorkerId>,
    pub(crate) edits: EditHistory,
    pub(crate) is_injecting: bool,
    /// The automatic replacements.
    pub(crate) move_count: usize,
    request_count: u64,
}

impl Cluster {
    /// Starts a cluster and deploys version 1.
    pub(crate) fn deploy_first_version(seed: u64, policy: &Policy, network: &Network, worker_count: u32) -> Self {
        Self::deploy_with_standbys(seed, policy, network, (worker_count, 0))
    }

    /// As [`Self::deploy_first_version`]. The last `standby_count` of the workers get no routers.
    pub(crate) fn deploy_with_standbys(
        seed: u64,
        policy: &Policy,
        network: &Network,
        (worker_count, standby_count): (u32, u32),
    ) -> Self {
        Self::deploy_with_settings(
            seed,
            policy,
            network,
            (worker_count, Settings { standby_count, ..Settings::default() }),
        )
    }

    pub(crate) fn deploy_with_settings(
        seed: u64,
        policy: &Policy,
        network: &Network,
        (worker_count, settings): (u32, Settings),
    ) -> Self {
        let mut cluster = Self::start(seed, Controllers::new(worker_count, settings), worker_count);
        cluster.elect_leader();
        cluster.start_rollout(policy, Some(network), 90.0);
        cluster.wait_for_clients();
        assert_eq!(cluster.leader.state.deployed_version, 1, "{:?}", cluster.leader.history.verdicts[0].1.reason);
        cluster
    }

    pub(crate) fn create_request_id(&mut self) -> String {
        self.leader.history.request_count += 1;
        self.leader.history.request_count.to_string()
    }

    pub(crate) fn start_rollout(&mut self, policy: &Policy, network: Option<&Network>, timeout_seconds: f64) {
        let (request_id, mut sources) = (self.create_request_id(), policy.sources.clone());
        // Distinct sources identify the request that a version came from.
        **sources.files.get_mut(&sources.root).unwrap() += &format!("\n# {request_id}\n");
        let timeout = timeout_seconds.try_into().unwrap();
        let request = RolloutRequest {
            policy: Some(sources),
            request_id,
            overrides: Overrides::from_allow_loss(true),
            timeout,
            ..Default::default()
        };
        let mut submission =
            Submission::prepare("admin".to_owned(), request, self.leader.state.get_committed_policy()).unwrap();
        submission.inventory = network.cloned().map(Blob::from_value);
        self.send_submission(submission);
    }

    pub(crate) fn send_submission(&mut self, submission: Submission) {
        let request = Box::new(submission.clone());
        self.start_client(
            move || Request::Write(Write::RollOut(request.clone())),
            |cluster, response| {
                let Ok(Response::Verdict(verdict)) = response else { panic!("expected a verdict: {response:?}") };
                cluster.leader.history.verdicts.push((submission, verdict));
            },
        );
    }

    pub(crate) fn start_injection(&mut self, reset: bool, events: Vec<Event>) {
        let (request_id, timeout) = (self.create_request_id(), 5.0.try_into().unwrap());
        let request = InjectRequest { reset, events, wait: true, request_id, timeout, author: "admin".to_owned() };
        self.leader.history.is_injecting = true;
        self.start_client(
            move || Request::Write(Write::Inject(request.clone())),
            |cluster, response| {
                let Ok(Response::Injection(report)) = response else { panic!("expected a report: {response:?}") };
                assert_eq!(report.phase.unwrap().violation_count, 0, "P3");
                cluster.leader.history.is_injecting = false;
            },
        );
    }

    /// Runs until every client has its answer, which must take under 90 seconds.
    pub(crate) fn wait_for_clients(&mut self) {
        let deadline = self.now + Duration::from_secs(90);
        while self.leader.count_clients() > 0 || !self.leader.state.rollouts.is_empty() {
            assert!(self.now < deadline, "no progress: {:?}", self.leader.state);
            self.run_for(Duration::from_millis(100));
        }
        self.run_for(Duration::from_millis(100));
    }

    /// P4: a commit and a deployment each follow the acknowledgment of every host that is not stopped.
    pub(crate) fn check_transition(&mut self, previous: &State) {
        let state = self.leader.state.clone();
        self.check_moves(previous);
        let Some(&Configuration { version, sources, .. }) = state.get_active() else { return };
        let required = state.fleet.hosts.values().map(|host| host.worker).filter(|id| !state.workers[id].is_stopped);
        if version != previous.get_committed_version() {
            assert!(version > previous.get_committed_version(), "P6: version {version} is out of order");
            let newest = self.leader.history.committed.keys().last();
            assert!(Some(&version) > newest, "version {version} is not above the discarded {newest:?}");
            self.leader.history.committed.insert(version, sources);
            self.leader.history.edits.record_version(&state);
            for id in required.clone() {
                assert!(
                    self.stored_sources.contains(&(id, version, sources)),
                    "P4: worker {id} never prepared {version}"
                );
            }
        }
        for id in required.filter(|_| state.deployed_version != previous.deployed_version) {
            assert!(self.active_versions.contains(&(id, version)), "P4: worker {id} never activated {version}");
            self.leader.history.required_workers.entry(version).or_default().insert(id);
        }
    }

    /// P4 and P7: a host confirms no version once it is replaced. A paused one looks at its clock before it answers.
    fn check_moves(&mut self, previous: &State) {
        for (shard, old) in &previous.fleet.hosts {
            let is_moved = self.leader.state.fleet.hosts.get(shard).is_some_and(|new| new.generation != old.generation);
            if is_moved && self.leader.state.workers.contains_key(&old.worker) {
                self.leader.history.move_count += 1;
                let is_confirmed =
                    self.list_running().contains(&old.worker) && self.get_status(old.worker).is_version_confirmed;
                assert!(!is_confirmed, "P4: worker {} holds a lease when its shard moves", old.worker);
            }
        }
    }

    /// P4 and P5: workers forward only by committed versions, and by none older than the deployed one.
    pub(crate) fn check_active_versions(&mut self) {
        self.end_exemptions();
        let History { committed, exempt_workers, .. } = &self.leader.history;
        for (id, version) in &self.active_versions {
            assert!(committed.contains_key(version), "P5: worker {id} activated the uncommitted version {version}");
        }
        for id in self.list_running().into_iter().filter(|id| !exempt_workers.contains(id)) {
            if let Some(table) =
                self.get_status(id).active.as_ref().filter(|_| self.leader.state.workers.contains_key(&id))
            {
                let is_current = table.convergence.is_none() || table.version >= self.leader.state.deployed_version;
                assert!(
                    is_current || self.is_skipped_and_unconfirmed(id, table) || self.has_exempt_peer(id, table),
                    "P4: worker {id} forwards by version {}",
                    table.version
                );
            }
        }
    }

    /// A worker is exempt until a quorum has admitted it again, and no request to mark or evict it can be pending.
    fn end_exemptions(&mut self) {
        for id in self.list_running() {
            let (status, state) = (self.get_status(id), &self.leader.state);
            let record = state.workers.get(&id).filter(|record| !record.is_stopped);
            if record.is_some_and(|record| record.boot_id == Some(status.incarnation.boot_id))
                && status.has_quorum
                && status.active.as_ref().is_some_and(|table| table.version == state.get_committed_version())
                && self.leader.count_clients() == 0
            {
                self.leader.history.exempt_workers.remove(&id);
            }
        }
    }

    /// A worker that all later rollouts skipped converges without a quorum on the version that it has stored, but must not
    /// confirm it. An empty disk can get that version only from such a worker or an exempt one.
    fn is_skipped_and_unconfirmed(&self, id: WorkerId, table: &TableStatus) -> bool {
        let (disk, status, history) = (&self.disks[&id], self.get_status(id), &self.leader.history);
        let was_skipped = |worker| {
            history.required_workers.range(table.version + 1..).all(|(_, required)| !required.contains(worker))
        };
        let has_valid_source = match history.emptied_workers.contains(&id) {
            false => was_skipped(&id),
            true => self.stored_versions.iter().any(|(worker, version, _)| {
                *version == table.version && (was_skipped(worker) || history.exempt_workers.contains(worker))
            }),
        };
        has_valid_source
            && disk.snapshot.state.get_active().is_some_and(|active| active.version == table.version)
            && !status.has_quorum
            && !status.is_version_confirmed
    }

    /// A worker with no quorum may have its version and its lease from an exempt peer.
    fn has_exempt_peer(&self, id: WorkerId, table: &TableStatus) -> bool {
        let status = self.get_status(id);
        let is_source = |peer: &WorkerId| self.stored_versions.contains(&(*peer, table.version, table.epoch));
        !status.has_quorum
            && status
                .connected_peers
                .iter()
                .any(|peer| self.leader.history.exempt_workers.contains(peer) && is_source(peer))
    }

    /// P2, P3 and P5: with no further fault, each side reaches the oracle's routes, which then stay.
    pub(crate) fn check_convergence(&mut self) {
        self.wait_for_clients();
        self.run_seconds(RECONVERGENCE_SECONDS);
        self.assert_converged();
        let message_count = self.table_message_count;
        self.run_seconds(5);
        assert_eq!(self.table_message_count, message_count, "P2: the routes did not stay");
    }

    /// P1, P5 and P6: every verdict is true of the log, and a retry after a power cut repeats it.
    pub(crate) fn check_verdicts(&mut self) {
        self.depose_leader(Duration::ZERO);
        self.list_running().into_iter().for_each(|id| self.start_worker(id));
        self.elect_leader();
        for (submission, first) in std::mem::take(&mut self.leader.history.verdicts) {
            let sources = submission.get_policy_id().unwrap();
            self.send_submission(submission);
            self.wait_for_clients();
            let History { committed, verdicts, .. } = &self.leader.history;
            let (_, retry) = verdicts.last().unwrap();
            match first.state {
                VerdictState::Committed => {
                    assert_eq!((retry.state, retry.version), (VerdictState::Deployed, first.version), "P6")
                }
                _ => assert_eq!(*retry, first, "P6"),
            }
            let versions: Vec<_> =
                committed.iter().filter(|&(_, &id)| id == sources).map(|(&version, _)| version).collect();
            assert_eq!(versions, Vec::from_iter(retry.version), "P5: {retry:?}");
            assert_eq!(retry.state == VerdictState::Deployed, retry.version.is_some(), "P5: {retry:?}");
            assert_eq!(retry.properties["strictly_monotonic"] != "holds", retry.state == VerdictState::Rejected, "P1");
        }
    }

    /// P6: the cluster's audit shows the newest version on `network`, which has every confirmed event.
    pub(crate) fn check_final_audit(&mut self, network: &Network) {
        let totals = Oracle::solve(&self.leader.get_intent().policy.program, network).compute_totals();
        let expected = PhaseReport::from_totals(&totals, self.leader.state.deployed_version, 0.0, network);
        let summarize =
            |phase: PhaseReport| (phase.version, phase.routed_count, phase.prohibited_count, phase.forwarding_digest);
        self.start_client(
            || Request::Read { query: Query::Audit, timeout: Duration::from_secs(1) },
            move |_, response| {
                let Ok(Response::Read(Ok(RunningState { local, .. }))) = response else {
                    panic!("expected a report: {response:?}")
                };
                assert_eq!(summarize(local.report.to_phase_report(&local.network)), summarize(expected), "P6");
            },
        );
        self.wait_for_clients();
    }
}
