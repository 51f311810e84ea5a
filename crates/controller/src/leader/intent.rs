//! The intended network, and the jobs and verdicts that are based on it.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock, OnceLock};

use metaroute_analysis::{
    AnalysisError, Assertions, CauseFinder, Job, JobOutput, JobReport, Overrides, Slice, SweepQuery, Task,
    validate_new_assertions,
};
use metaroute_api::{ApiError, ApiResult};
use metaroute_network::{Event, EventScript, Network};
use metaroute_policy::Sources;
use metaroute_protocol::{
    Blob, BlobId, BlobPatch, BlobStore, Candidates, EncodedJob, EventHistory, NetworkCache, NetworkReference,
    PatchReference, Placement, ShardId, StateName, Topology, Verdict,
};
use quick_cache::sync::Cache;

use crate::state::{Fleet, State};

/// By their text, which outlasts many intents.
static STORED_ASSERTIONS: LazyLock<Cache<String, Assertions>> = LazyLock::new(|| Cache::new(2));

/// The files plus the injected events, whichever workers are down, with the newest committed policy.
#[derive(Clone, Debug)]
pub struct Intent {
    pub network: Network,
    /// 0 and empty while the first rollout is verified.
    pub version: u64,
    pub policy: Arc<Sources>,
    pub(super) epoch: u64,
    pub(super) assertions: String,
    /// Empty for a new inventory: only its proposal needs [`Self::place_routers`].
    pub(super) placement: Placement,
    /// The hosts and the standbys.
    pub(super) worker_count: usize,
    pub(super) reference: NetworkReference,
    /// The blobs of `reference`, and the name of its last state.
    pub(super) history: EventHistory,
    pub(super) state_name: StateName,
    /// Gives the snapshot of `history` from one that workers have.
    pub(super) snapshot_patch: Option<PatchReference>,
    /// See [`Network::summarize_events`].
    event_summary: Arc<OnceLock<(Vec<String>, usize)>>,
    /// The committed network, if `network` is to replace it.
    pub(super) base_reference: Option<NetworkReference>,
    base_network: Option<Network>,
    /// The committed policy, which workers have stored.
    deployed_sources: Option<(BlobId, Arc<Sources>)>,
    /// The blobs of both networks, and `deployed_sources`.
    pub(super) blobs: BlobStore,
    warnings: Vec<String>,
}

/// Slices of a job, with everything that workers need to run them.
#[derive(Clone, Debug)]
pub struct JobPlan {
    /// The job of `encoded_job`, without its policies.
    pub(super) job: Job,
    /// Those policies, from which the causes of changed routes are found.
    policies: Vec<Arc<Sources>>,
    cause_finder: Arc<OnceLock<Result<CauseFinder, AnalysisError>>>,
    pub encoded_job: EncodedJob,
    /// Every blob that the job needs.
    pub(super) blobs: BlobStore,
    /// All slices at first. A caller that streams the output runs a few at a time.
    pub slices: Vec<Slice>,
    pub(crate) intent: Arc<Intent>,
}

impl Intent {
    /// Loads the committed intent, if a version is committed.
    pub(crate) fn load(state: &State, networks: &NetworkCache) -> anyhow::Result<Option<Self>> {
        let Some(active) = state.get_active() else { return Ok(None) };
        let policy = Arc::<Sources>::new(state.blobs.decode_shared(active.sources)?);
        let history = EventHistory::load(&active.network.event_batches, &state.blobs)?;
        Ok(Some(Self {
            state_name: history.compute_name(),
            history,
            snapshot_patch: None,
            event_summary: Arc::default(),
            network: networks.load_network(&active.network, &state.blobs)?,
            version: active.version,
            policy: policy.clone(),
            epoch: state.epoch,
            assertions: state.assertions.clone(),
            placement: state.blobs.decode(active.placement)?,
            worker_count: state.workers.len(),
            reference: active.network.clone(),
            base_reference: None,
            base_network: None,
            deployed_sources: Some((active.sources, policy)),
            blobs: state.blobs.select_blobs(active.network.list_blobs().chain([active.sources])),
            warnings: Vec::new(),
        }))
    }

    /// Builds the intent after a replacement of the inventory. Events in force stay if they still apply.
    pub(crate) fn replace_inventory(current: Option<&Self>, state: &State, inventory: Blob) -> ApiResult<Self> {
        let network: Network = inventory.decode_shared().map_err(ApiError::internal)?;
        let copy = current.and_then(|current| network.copy_route_events(&current.network));
        let (has_route_events, mut network) = (copy.is_some(), copy.unwrap_or(network));
        let list_events = if has_route_events { Network::list_topology_events } else { Network::list_events_in_force };
        let events = current.map(|current| list_events(&current.network)).unwrap_or_default();
        let events = events.into_iter().flat_map(Event::split_assignments);
        let dropped = Vec::from_iter(events.filter(|event| network.apply(event).is_err()));
        let warning = dropped.first().map(|first| {
            format!("{} events in force do not apply to the new inventory and end, such as `{first}`", dropped.len())
        });
        let mut blobs = current.map(|current| current.blobs.clone()).unwrap_or_default();
        let name = current.map(|current| current.state_name).unwrap_or_default().derive(inventory.id());
        let history = match current.filter(|_| has_route_events) {
            Some(current) => current.history.replace_topology(&network, name).map_err(ApiError::internal)?,
            None => EventHistory::from_network(&network, name),
        };
        let event_batches = history.list_blobs().map(|blob| blobs.insert(blob.clone())).collect();
        let snapshots = current.and_then(|current| current.history.get_snapshot()).zip(history.get_snapshot());
        Ok(Self {
            snapshot_patch: snapshots.and_then(|(old, new)| blobs.insert_patch(old.id(), new.id())),
            state_name: history.compute_name(),
            history,
            event_summary: Arc::default(),
            version: state.get_committed_version(),
            policy: current.map(|current| current.policy.clone()).unwrap_or_default(),
            epoch: current.map_or(state.epoch, |current| current.epoch),
            assertions: state.assertions.clone(),
            placement: Placement::default(),
            worker_count: state.workers.len(),
            reference: NetworkReference { inventory: blobs.insert(inventory), event_batches },
            base_reference: current.map(|current| current.reference.clone()),
            base_network: current.map(|current| current.network.clone()),
            deployed_sources: current.and_then(|current| current.deployed_sources.clone()),
            warnings: warning.into_iter().collect(),
            network,
            blobs,
        })
    }

    /// Places the routers of the new inventory that replaces `current`. None moves to one of `stopped_shards`.
    pub(super) fn place_routers(&self, current: Option<&Self>, state: &State, stopped_shards: &[ShardId]) -> Placement {
        let (placement, workers) = (current.map(|current| &current.placement), state.workers.keys().copied());
        let shards = state.fleet.list_candidate_shards(placement, workers, state.workers.len());
        compute_placement(&self.network, (&shards, &state.fleet), |id| !stopped_shards.contains(&id), current)
    }

    pub(super) fn differs_only_in_events(&self, other: &Self) -> bool {
        let get_basis = |of: &Self| (of.version, of.reference.inventory, of.worker_count);
        get_basis(self) == get_basis(other) && self.assertions == other.assertions && self.placement == other.placement
    }

    /// Whether events alone have led from `old` to this intent.
    pub(crate) fn follows_events_of(&self, old: &Self) -> bool {
        self.epoch >= old.epoch && self.differs_only_in_events(old)
    }

    /// Returns true if a verdict on this intent holds in `state`.
    pub(super) fn is_current(&self, state: &State) -> bool {
        (self.version, self.epoch, &self.assertions) == (state.get_committed_version(), state.epoch, &state.assertions)
    }

    /// Offers `patch` to workers, if it gives the snapshot of this intent from `old`.
    pub(super) fn add_snapshot_patch(&mut self, (old, patch): &(Blob, BlobPatch)) {
        if self.history.get_snapshot().map(Blob::id) == Some(patch.reference.new) {
            self.blobs.insert(old.clone());
            self.blobs.insert(patch.blob.clone());
            self.snapshot_patch = Some(patch.reference);
        }
    }

    /// Returns some of the events in force, their number, and a hash that is empty if there are none.
    pub(super) fn describe_events(&self) -> (Vec<String>, usize, String) {
        let (events, count) = self.event_summary.get_or_init(|| self.network.summarize_events()).clone();
        (events, count, if count == 0 { String::new() } else { self.state_name.to_string() })
    }

    /// Returns why no rollout can succeed under the events in force.
    pub(super) fn check_isolation(&self) -> Result<(), String> {
        match self.network.is_isolated() {
            true => Err("an `isolate` event partitions the network: inject `heal` first".to_owned()),
            false => Ok(()),
        }
    }

    pub(super) fn hash_assertions(&self) -> String {
        format!("{:016x}", metaroute_network::hash_text(&self.assertions))
    }

    /// Parses `text`, or else the stored assertions.
    pub fn parse_assertions(&self, text: Option<&str>) -> ApiResult<Assertions> {
        match text {
            Some(text) => self.parse_new_assertions(text, &self.policy, &EventScript::default()),
            None => Ok(STORED_ASSERTIONS
                .get_or_insert_with(&self.assertions, || Assertions::parse("assertions", &self.assertions))?),
        }
    }

    /// Parses the assertions of a request. They must fit the network and the proposed `policy`, or else the current version. They may
    /// name the prefixes that `events` announce.
    pub fn parse_new_assertions(&self, text: &str, policy: &Sources, events: &EventScript) -> ApiResult<Assertions> {
        let assertions = Assertions::parse("assertions", text)?;
        let base = (self.base_network.as_ref().unwrap_or(&self.network), &*self.policy);
        validate_new_assertions(&assertions, (&self.network, policy), Some(base), events)?;
        Ok(assertions)
    }

    /// Checks the text that is to be stored. The empty string removes the assertions.
    pub fn validate_assertions(&self, text: &str) -> ApiResult<()> {
        if text.is_empty() { Ok(()) } else { self.parse_assertions(Some(text)).map(drop) }
    }

    /// Plans `task` for `policy`, which the prover has accepted.
    pub fn plan_job(self: &Arc<Self>, policy: Arc<Sources>, task: Task) -> JobPlan {
        let (mut job, mut blobs) = (Job { policy, task }, self.blobs.clone());
        let policies = job.sources_mut().map(|sources| sources.clone()).collect();
        let mut encoded_job = EncodedJob::new(&mut job, self.deployed_sources.as_ref(), &mut blobs);
        if let Some(base) = &self.base_reference {
            encoded_job.add_patch(base.inventory, self.reference.inventory, &mut blobs);
        }
        encoded_job.add_events(&self.reference, self.snapshot_patch, &blobs);
        JobPlan {
            slices: job.plan_slices(&self.network, self.worker_count as u32),
            encoded_job,
            blobs,
            job,
            policies,
            cause_finder: Arc::default(),
            intent: self.clone(),
        }
    }

    /// Plans a dry run of `policy` against the committed version.
    pub fn plan_dry_run(
        self: &Arc<Self>,
        policy: Arc<Sources>,
        events: EventScript,
        assertions: Assertions,
        overrides: &Overrides,
        sweep: Option<SweepQuery>,
    ) -> JobPlan {
        let base = (self.version > 0).then(|| self.policy.clone());
        let (version, overrides) = (self.version + 1, overrides.clone());
        self.plan_job(
            policy,
            Task::DryRun { version, sweep, base, events, assertions, overrides, skips_inventory: false },
        )
    }
}

impl JobPlan {
    /// Plans `task` for the same policies and intent.
    pub fn plan_next_task(&self, task: Task) -> Self {
        let mut job = Job { policy: Arc::default(), task };
        job.sources_mut().zip(&self.policies).for_each(|(sources, own)| *sources = own.clone());
        self.intent.plan_job(job.policy, job.task)
    }

    /// Does the part of [`Self::explain_changes`] that needs no output, so that it can run beside the slices.
    pub fn prepare_explanation(&self) {
        // The explanation repeats any failure.
        drop(metaroute_policy::catch_panic(|| self.load_cause_finder()));
    }

    fn load_cause_finder(&self) -> Option<Result<CauseFinder, AnalysisError>> {
        let (Intent { network, base_network, .. }, [policy, base]) = (&*self.intent, &self.policies[..]) else {
            return None;
        };
        let networks = [base_network.as_ref().unwrap_or(network), network];
        let events = if let Task::DryRun { events, .. } = &self.job.task { events } else { &EventScript::default() };
        Some(self.cause_finder.get_or_init(|| CauseFinder::compile([base, policy], networks, events)).clone())
    }

    /// Finds the causes of the changed routes in the merged output of the slices, unless it has them.
    pub fn explain_changes(&self, output: &mut JobOutput) -> ApiResult<()> {
        if self.policies.len() < 2 {
            return Ok(());
        }
        let load_finder = || self.load_cause_finder().expect("the job has a base");
        Ok(metaroute_policy::catch_panic(|| output.explain_changes(load_finder))??)
    }

    /// Builds the report from the merged output of the slices.
    pub fn finish_job(&self, mut output: JobOutput) -> ApiResult<JobReport> {
        self.explain_changes(&mut output)?;
        Ok(metaroute_policy::catch_panic(|| output.finish(&self.job, &self.intent.network))??)
    }

    /// Completes the verdict of a policy check with the output of this dry run.
    pub fn build_verdict(&self, check: Verdict, output: JobOutput) -> ApiResult<Verdict> {
        let (JobReport::DryRun(mut report), Task::DryRun { overrides, .. }) =
            (self.finish_job(output)?, &self.job.task)
        else {
            return Err(ApiError::internal("the job is not a dry run"));
        };
        report.warnings.extend(self.intent.warnings.iter().chain(&check.report.warnings).cloned());
        let (events, event_count, events_hash) = self.intent.record_judged_events();
        let verdict = Verdict {
            base_version: self.intent.version,
            events,
            event_count,
            events_hash,
            assertions_hash: self.intent.hash_assertions(),
            ..check
        };
        Ok(metaroute_policy::catch_panic(|| verdict.judge_report(*report, overrides.clone()))?)
    }
}

/// Places the routers of `network`. A router keeps the shards of the router of the same name in `current`.
pub(super) fn compute_placement(
    network: &Network,
    (shards, fleet): (&BTreeSet<ShardId>, &Fleet),
    is_recipient: impl Fn(ShardId) -> bool,
    current: Option<&Intent>,
) -> Placement {
    tracing::info!(router_count = network.router_count(), shard_count = shards.len(), "placing routers");
    let candidates = Candidates { shards, is_recipient: &is_recipient, plane_count: fleet.plane_count };
    let Some(current) = current else { return Placement::compute(&Topology::from(network), candidates) };
    current.placement.update(&Topology::from(network), candidates, |router| {
        current.network.find_router(network.get_router_name(router))
    })
}
