//! The invariants, and what must be remembered to check them.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use metaroute_controller::history::StoredVersion;
use metaroute_controller::state::{Change, Command, State, format_injection_key};
use metaroute_policy::Sources;
use metaroute_protocol::{BlobId, Verdict, VerdictState};

use crate::cluster::Cluster;
use crate::worker::{Report, Summary, Table};

/// A safety property of rollouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Invariant {
    /// The registered process of every host that is not stopped has prepared a version before it is committed.
    CommitIsAcknowledged,
    /// Those workers all report that they are connected to each other.
    CommitHasNoPartition,
    /// A commit was verified against the version and events that it applies to, and reverts no event or placement.
    CommitIsCurrent,
    /// The committed policy has exactly the committed edits.
    EditsAreKept,
    /// No host confirms a version older than the deployed one.
    DeployedVersionIsActive,
    /// A reserved version number names one source, and committed numbers increase.
    VersionIsUnique,
    /// A request commits at most once, a refused one never does, and a verdict agrees with the log.
    VerdictIsFinal,
    /// A worker that rollouts skip serves no routes.
    StoppedWorkerIsNotServing,
    /// A process has a lease only for the current generation of a shard.
    LeaseIsExclusive,
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct History {
    pub(crate) violations: BTreeSet<Invariant>,
    sources: BTreeMap<u64, BlobId>,
    /// The policies that have finished a dry run with the event in force.
    pub(crate) policies_judged_with_event: BTreeSet<BlobId>,
    /// By request ID: the committed version, or `None` after a refusal.
    decisions: BTreeMap<String, Option<u64>>,
}

impl History {
    fn require_invariant(&mut self, invariant: Invariant, holds: bool) {
        self.violations.extend((!holds).then_some(invariant));
    }

    fn record_reservation(&mut self, version: u64, sources: BlobId) {
        let first_sources = *self.sources.entry(version).or_insert(sources);
        self.require_invariant(Invariant::VersionIsUnique, first_sources == sources);
    }

    pub(crate) fn record_verdict(&mut self, verdict: &Verdict, state: &State) {
        let decision = *self.decisions.entry(verdict.request_id.clone().unwrap()).or_default();
        let is_consistent = match verdict.state {
            VerdictState::Deployed => decision.is_some_and(|version| version <= state.deployed_version),
            VerdictState::Committed => decision.is_some(),
            _ => decision.is_none(),
        };
        self.require_invariant(Invariant::VerdictIsFinal, is_consistent && verdict.version == decision);
    }
}

impl Cluster {
    /// Checks the evidence for `command` at the moment that the leader decides it.
    pub(crate) fn check_appended_command(&mut self, command: &Command) {
        // Workers see only the last version that a command commits.
        if let Some(Change::CommitVersion { configuration, .. }) =
            command.changes.iter().rfind(|change| matches!(change, Change::CommitVersion { .. }))
        {
            let hosts = self
                .state
                .fleet
                .hosts
                .iter()
                .map(|(shard, host)| (shard, host.worker, &self.state.workers[&host.worker]));
            let reports: BTreeMap<_, _> = hosts
                .filter(|(.., record)| !record.is_stopped)
                .map(|(shard, id, record)| {
                    (shard, record.boot_id.and_then(|boot_id| self.machines[&id].reports.get(&boot_id)))
                })
                .collect();
            let is_acknowledged = reports.values().all(|report| {
                matches!(report, Some(Report { summary: Summary { prepared: Some(Table { version, sources, .. }), .. }, .. })
                    if (*version, *sources) == (configuration.version, configuration.sources))
            });
            let is_connected =
                reports.values().flatten().all(|report| reports.keys().all(|shard| report.component.contains(shard)));
            self.history.require_invariant(Invariant::CommitIsAcknowledged, is_acknowledged);
            self.history.require_invariant(Invariant::CommitHasNoPartition, is_connected);
        }
    }

    /// Checks the entry that turned `previous` into the current state.
    pub(crate) fn check_entry(&mut self, previous: &State) {
        let reserved =
            self.state.rollouts.iter().filter_map(|rollout| rollout.version.zip(rollout.get_reserved_sources()));
        let committed = self.state.get_active().map(|active| (active.version, active.sources));
        reserved.chain(committed).for_each(|(version, sources)| self.history.record_reservation(version, sources));
        let (mut base_version, version) = (previous.get_committed_version(), self.state.get_committed_version());
        if version == base_version {
            return;
        }
        let active = self.state.get_active().unwrap();
        let keeps_network = previous.get_active().is_none_or(|old| {
            (old.epoch, &old.network, old.placement) == (active.epoch, &active.network, active.placement)
        });
        let has_event = self.archive.contains_key(&format_injection_key("event"));
        let is_judged = !has_event || self.history.policies_judged_with_event.contains(&active.sources);
        for (rollout, record) in
            self.state.rollouts.iter().filter_map(|rollout| Some((rollout, rollout.record.as_ref()?)))
        {
            let StoredVersion { version, verdict, .. } = serde_json::from_slice(record).unwrap();
            let is_verified = verdict.base_version == base_version
                && rollout.expected_version.is_none_or(|expected| expected == base_version)
                && verdict.events.is_empty() != has_event;
            let is_first_decision = self.history.decisions.insert(rollout.request_id.clone(), Some(version)).is_none();
            self.history.require_invariant(Invariant::CommitIsCurrent, keeps_network && is_verified && is_judged);
            self.history.require_invariant(Invariant::VersionIsUnique, version > base_version);
            self.history.require_invariant(Invariant::VerdictIsFinal, is_first_decision);
            base_version = version;
        }
        self.history.require_invariant(Invariant::VersionIsUnique, base_version == version);

        let sources: Sources = self.state.blobs.decode_shared(active.sources).unwrap();
        let committed =
            self.history.decisions.iter().filter(|(_, version)| version.is_some()).map(|(id, _)| id.as_str());
        let is_edit = |word: &&str| word.starts_with("edit_");
        let has_edits =
            committed.filter(is_edit).eq(sources.files[&sources.root].split_whitespace().filter(is_edit).sorted());
        self.history.require_invariant(Invariant::EditsAreKept, has_edits);
    }

    /// Compares the replicated state with what the workers really do.
    pub(crate) fn check_workers(&mut self) {
        for (id, record) in &self.state.workers {
            if let Some(process) = self.machines[id].process.filter(|process| process.is_serving()) {
                let version = process.target.active.map_or(0, |table| table.version);
                let lease = process.lease.filter(|lease| self.now < lease.end_time);
                let is_current = version >= self.state.deployed_version || (self.standby_count > 0 && lease.is_none());
                let is_exclusive = lease.is_none_or(|lease| self.find_assignment(*id) == Some(lease.assignment));
                self.history.require_invariant(Invariant::DeployedVersionIsActive, is_current);
                self.history.require_invariant(Invariant::LeaseIsExclusive, is_exclusive);
                self.history.require_invariant(Invariant::StoppedWorkerIsNotServing, !record.is_stopped);
            }
        }
    }
}
