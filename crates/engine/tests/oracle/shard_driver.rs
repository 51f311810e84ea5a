//! Drives shards as workers do, but in one thread, and in a random order among all that the protocol permits.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use itertools::{Itertools, iproduct};
use metaroute_engine::{
    Checkpoint, CheckpointId, InitialState, MissingSessions, Model, OpenGroup, Plane, RepairCosts, Shard, ShardAudit,
    ShardId, ShardPlan, ShardRun, ShardSetup, Totals, Workload,
};
use metaroute_network::RouterId;
use metaroute_testing::{Oracle, TestRng};
use rand::Rng;
use rand::seq::IteratorRandom;

pub(crate) struct WorkerState {
    /// The model of the driver when `setup` was created.
    model: Arc<Model>,
    setup: Arc<ShardSetup>,
    owners: Arc<[ShardId]>,
    stable: Option<Shard>,
    /// Of the runs that were abandoned since `stable`.
    pub(crate) checkpoints: Vec<Checkpoint>,
}

pub(crate) struct ShardDriver {
    pub(crate) model: Arc<Model>,
    pub(crate) owners: Arc<[ShardId]>,
    pub(crate) plane: Plane,
    /// `None` for a worker that has restarted.
    pub(crate) shards: Vec<Option<WorkerState>>,
    /// Pairs of workers that have no connection, in either order.
    pub(crate) cuts: HashSet<[ShardId; 2]>,
    /// The groups and the bytes of messages in the last run.
    pub(crate) group_count: usize,
    pub(crate) byte_count: usize,
    /// The classes that the last run has started from empty tables.
    pub(crate) restart_count: usize,
    /// The costs of a repair are multiplied by a random one of these. With 0 no class restarts.
    pub(crate) cost_factors: Vec<usize>,
    /// Whether a run skips random phases.
    pub(crate) skips_phases: bool,
    run_count: u64,
}

impl ShardDriver {
    pub(crate) fn new(model: Arc<Model>, owners: Arc<[ShardId]>, worker_count: u32) -> Self {
        let shards = (0..worker_count).map(|_| None).collect();
        Self {
            model,
            owners,
            plane: Plane::WHOLE,
            shards,
            cuts: HashSet::new(),
            group_count: 0,
            byte_count: 0,
            restart_count: 0,
            cost_factors: vec![1],
            skips_phases: false,
            run_count: 0,
        }
    }

    /// Gives each router an owner that does not change with the inventory.
    pub(crate) fn place_routers_by_name(&mut self) {
        let network = self.model.network();
        let get_owner =
            |router| network.get_router_name(router).bytes().map(u32::from).sum::<u32>() % self.shards.len() as u32;
        self.owners = network.list_routers().map(get_owner).map(ShardId).collect();
    }

    fn is_connected(&self, left: ShardId, right: ShardId) -> bool {
        left == right || !(self.cuts.contains(&[left, right]) || self.cuts.contains(&[right, left]))
    }

    fn list_peers(&self, worker: ShardId) -> Vec<ShardId> {
        (0..self.shards.len() as u32)
            .map(ShardId)
            .filter(|&peer| peer != worker && self.is_connected(worker, peer))
            .collect()
    }

    fn list_component(&self, worker: ShardId) -> Vec<ShardId> {
        (0..self.shards.len()).fold(vec![worker], |members, _| {
            let peers = members.iter().flat_map(|&member| self.list_peers(member));
            peers.chain(members.iter().copied()).sorted().dedup().collect()
        })
    }

    pub(crate) fn get_shard(&self, worker: ShardId) -> Option<&Shard> {
        self.shards[worker.index()].as_ref()?.stable.as_ref()
    }

    /// Returns the encoding hash of each worker that has run since its restart.
    pub(crate) fn list_encoding_hashes(&self) -> Vec<u64> {
        self.shards.iter().flatten().map(|state| state.setup.compute_encoding_hash()).collect()
    }

    /// Discards the routes of `worker`, which then runs `model` until [`Self::model`] is replaced.
    pub(crate) fn restart_worker(&mut self, worker: ShardId, model: Arc<Model>) {
        let (setup, owners) = (ShardSetup::new(model, &self.owners, worker, None).into(), self.owners.clone());
        self.shards[worker.index()] =
            Some(WorkerState { model: self.model.clone(), setup, owners, stable: None, checkpoints: Vec::new() });
    }

    /// Returns the plan of `worker`, and its base if that is a stable state with the same sessions.
    fn plan_run(&mut self, worker: ShardId, missing_sessions: &MissingSessions) -> (ShardPlan, Option<CheckpointId>) {
        let (model, owners, plane) = (&self.model, &self.owners, self.plane);
        let create_setup =
            |previous: Option<&_>| Arc::new(ShardSetup::in_plane(model.clone(), (plane, owners), worker, previous));
        let create_state = || WorkerState {
            model: model.clone(),
            setup: create_setup(None),
            owners: owners.clone(),
            stable: None,
            checkpoints: Vec::new(),
        };
        let state = self.shards[worker.index()].get_or_insert_with(create_state);
        if !Arc::ptr_eq(&state.model, model) || state.owners != *owners {
            (state.model, state.setup, state.owners) =
                (model.clone(), create_setup(Some(&state.setup)), owners.clone());
        }
        let stable = state.stable.as_ref().map(Shard::checkpoint);
        let base =
            stable.filter(|stable| state.checkpoints.is_empty() && stable.missing_sessions() == missing_sessions);
        (
            ShardPlan::new(state.setup.clone(), missing_sessions.clone(), state.checkpoints.iter().chain(stable)),
            base.map(Checkpoint::id),
        )
    }

    fn start_runs(&mut self, rng: &mut TestRng, members: &[ShardId]) -> Vec<ShardRun> {
        self.run_count += 1;
        let id = CheckpointId([self.run_count; 3]);
        let missing_sessions =
            self.cuts.iter().copied().filter(|cut| cut.iter().any(|worker| members.contains(worker))).collect();
        let get_history = |&worker: &ShardId| match &self.shards[worker.index()] {
            Some(state) => {
                state.checkpoints.is_empty().then(|| state.stable.as_ref().map(|shard| shard.checkpoint().id()))
            }
            None => Some(None),
        };
        let initial_state = match members.iter().map(get_history).all_equal_value() {
            Ok(Some(None)) => InitialState::EmptyTables,
            Ok(Some(Some(_))) => InitialState::CommonCheckpoint,
            _ => InitialState::MixedCheckpoints,
        };
        let (mut plans, bases): (Vec<_>, Vec<_>) =
            members.iter().map(|&worker| self.plan_run(worker, &missing_sessions)).unzip();
        let (mut costs, &cost_factor) = (RepairCosts::default(), self.cost_factors.iter().choose(rng).unwrap());
        plans
            .iter()
            .flat_map(|plan| std::iter::repeat_n(plan.estimate_costs(), cost_factor))
            .for_each(|other| costs.merge(other));
        let strategy = costs.choose_strategy();
        self.restart_count += strategy.restart_count();
        plans.iter_mut().for_each(|plan| plan.set_strategy(strategy.clone()));
        let merge_workload = |mut workload: Workload, plan: &ShardPlan| {
            workload.merge(&plan.find_workload()?);
            Some(workload)
        };
        if let Ok(Some(_)) = bases.into_iter().all_equal_value()
            && let Some(workload) = plans.iter().try_fold(Workload::default(), merge_workload)
        {
            return plans.into_iter().map(|plan| ShardRun::with_workload(id, plan, &workload)).collect();
        }
        let peer_bases: BTreeMap<_, _> = members.iter().copied().zip(plans.iter().map(ShardPlan::list_bases)).collect();
        plans.into_iter().map(|plan| ShardRun::new(id, plan, peer_bases.clone(), initial_state)).collect()
    }

    /// Returns the quiescent runs, in which each shard has closed each group with `closing_probability`.
    fn run_component(
        &mut self,
        rng: &mut TestRng,
        members: &[ShardId],
        closing_probability: f64,
    ) -> BTreeMap<ShardId, ShardRun> {
        let runs: BTreeMap<_, _> = members.iter().copied().zip(self.start_runs(rng, members)).collect();
        self.group_count = runs[&members[0]].group_count();
        // The second half reuses the memory of the blocks that the first has closed.
        for groups in [0..self.group_count / 2, self.group_count / 2..self.group_count] {
            let is_run =
                |phase: &usize| phase + 1 == ShardRun::PHASE_COUNT || !self.skips_phases || rng.random_bool(0.7);
            let phases = (0..ShardRun::PHASE_COUNT).filter(is_run).collect_vec();
            let mut groups: BTreeMap<_, _> = iproduct!(groups, &runs)
                .map(|(group, (&worker, run))| ((group, worker), OpenGroup::new(run, group, phases[0])))
                .collect();
            for phase in phases {
                groups.values_mut().for_each(|group| group.enter_phase(phase));
                self.run_phase(rng, &runs, &mut groups);
            }
            for ((_, worker), mut group) in groups {
                if rng.random_bool(closing_probability) {
                    while !group.close_blocks(&runs[&worker], rng.random_range(1..10)) {}
                }
            }
        }
        runs
    }

    /// Each step gives one group of one shard some of the messages that wait for it, and advances some of its blocks.
    fn run_phase(
        &mut self,
        rng: &mut TestRng,
        runs: &BTreeMap<ShardId, ShardRun>,
        groups: &mut BTreeMap<(usize, ShardId), OpenGroup>,
    ) {
        let mut inboxes: BTreeMap<_, BTreeMap<ShardId, VecDeque<Bytes>>> =
            groups.keys().map(|&key| (key, BTreeMap::new())).collect();
        for step_index in 0.. {
            let Some(&(index, worker)) = inboxes.keys().choose(rng) else { break };
            assert!(step_index < 100_000, "the component {:?} does not quiesce", runs.keys());
            let (mut inbox, run) = (inboxes.remove(&(index, worker)).unwrap(), &runs[&worker]);
            let group = groups.get_mut(&(index, worker)).unwrap();
            inbox.retain(|&sender, queue| {
                let messages = queue.drain(..rng.random_range(0..=queue.len()));
                messages.for_each(|message| group.receive_message(run, sender, &message).unwrap());
                !queue.is_empty()
            });
            for (peer, message) in group.run_blocks(run, rng.random_range(1..100)).unwrap().unwrap_or_default() {
                self.byte_count += message.len();
                inboxes.entry((index, peer)).or_default().entry(worker).or_default().push_back(message);
            }
            inboxes.extend((!inbox.is_empty() || group.has_work()).then_some(((index, worker), inbox)));
        }
    }

    fn run_components(&mut self, rng: &mut TestRng, closing_probability: f64) -> Vec<(ShardId, ShardRun)> {
        (self.byte_count, self.restart_count) = (0, 0);
        let components =
            (0..self.shards.len() as u32).map(ShardId).map(|worker| self.list_component(worker)).unique().collect_vec();
        components.iter().flat_map(|members| self.run_component(rng, members, closing_probability)).collect()
    }

    /// Starts a run, and abandons it once each shard has closed each group with `closing_probability`.
    pub(crate) fn abandon_run(&mut self, rng: &mut TestRng, closing_probability: f64) {
        for (worker, run) in self.run_components(rng, closing_probability) {
            run.create_checkpoint().prepend_to(&mut self.shards[worker.index()].as_mut().unwrap().checkpoints);
        }
    }

    /// Converges each connected component. Returns the totals, with the route changes since the last call.
    pub(crate) fn converge_shards(&mut self, rng: &mut TestRng) -> Totals {
        let (mut closing_audit, mut new_audit) = (ShardAudit::default(), ShardAudit::default());
        for (worker, run) in self.run_components(rng, 1.0) {
            let state = self.shards[worker.index()].as_mut().unwrap();
            let shard = run.finish(state.stable.as_ref());
            closing_audit.merge(shard.closing_audit());
            let verification = shard.scrub_blocks(0);
            assert_eq!(verification, shard.scrub_blocks(usize::MAX));
            new_audit.merge(&verification);
            (state.stable, state.checkpoints) = (Some(shard), Vec::new());
        }
        assert_eq!(closing_audit, new_audit);
        closing_audit.to_totals()
    }

    /// As [`Self::converge_shards`], and compares the result with the oracle's over the connections that are not cut.
    #[track_caller]
    pub(crate) fn assert_convergence(&mut self, rng: &mut TestRng) -> Totals {
        let totals = self.converge_shards(rng);
        let (network, get_owner) = (self.model.network(), |router: RouterId| self.owners[router.index()]);
        let oracle = Oracle::solve_subgraph(&self.model.policy().program, network, |arc| {
            self.is_connected(get_owner(network.get_receiver(arc)), get_owner(network.get_sender(arc)))
        });
        let destinations = self.plane.list_destinations(network);
        oracle.assert_selections(|router, destination| match destinations.binary_search(&destination) {
            Ok(_) => self.get_shard(get_owner(router)).unwrap().get_selection(router, destination),
            Err(_) => oracle.get_selection(router, destination),
        });
        if self.model.multipath().is_some() || self.model.may_discard() || network.has_sessions_file() {
            for (router, expected) in network.list_routers().zip(oracle.list_fib_entries(&self.model.policy().program))
            {
                let shard = self.get_shard(get_owner(router)).unwrap();
                let expected = destinations.iter().map(|id| expected[id.index()].clone()).collect_vec();
                assert_eq!(shard.list_fib_entries(&[router], &destinations), [expected]);
            }
        }
        if self.plane == Plane::WHOLE {
            oracle.assert_totals(&totals);
        }
        totals
    }
}
