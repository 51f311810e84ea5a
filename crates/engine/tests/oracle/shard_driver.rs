//! Drives shards as workers do, but in one thread, and in a random order among all that the protocol permits.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;

use itertools::{Itertools, iproduct};
use metaroute_engine::{Model, Shard, ShardAudit, ShardPlan, ShardRun, ShardSetup, Totals, WorkerIndex, Workload};
use metaroute_testing::{Oracle, TestRng};
use rand::Rng;
use rand::seq::IteratorRandom;

pub(crate) struct ShardDriver {
    pub(crate) model: Arc<Model>,
    pub(crate) owners: Arc<[WorkerIndex]>,
    /// The stable state of each worker, with the number of the run that produced it.
    pub(crate) shards: Vec<Option<(usize, Shard)>>,
    /// Pairs of workers that have no connection, in either order.
    pub(crate) cuts: HashSet<[WorkerIndex; 2]>,
    /// The groups and the bytes of messages in the last run.
    pub(crate) group_count: usize,
    pub(crate) byte_count: usize,
    run_count: usize,
}

impl ShardDriver {
    pub(crate) fn new(model: Arc<Model>, owners: Arc<[WorkerIndex]>, worker_count: u32) -> Self {
        let shards = (0..worker_count).map(|_| None).collect();
        Self { model, owners, shards, cuts: HashSet::new(), group_count: 0, byte_count: 0, run_count: 0 }
    }

    fn is_connected(&self, left: WorkerIndex, right: WorkerIndex) -> bool {
        left == right || !(self.cuts.contains(&[left, right]) || self.cuts.contains(&[right, left]))
    }

    fn list_peers(&self, worker: WorkerIndex) -> Vec<WorkerIndex> {
        (0..self.shards.len() as WorkerIndex)
            .filter(|&peer| peer != worker && self.is_connected(worker, peer))
            .collect()
    }

    fn list_component(&self, worker: WorkerIndex) -> Vec<WorkerIndex> {
        (0..self.shards.len()).fold(vec![worker], |members, _| {
            let peers = members.iter().flat_map(|&member| self.list_peers(member));
            peers.chain(members.iter().copied()).sorted().dedup().collect()
        })
    }

    fn get_shard(&self, worker: WorkerIndex) -> Option<&Shard> {
        self.shards[worker as usize].as_ref().map(|(_, shard)| shard)
    }

    fn start_runs(&self, members: &[WorkerIndex]) -> Vec<ShardRun> {
        let create_setup = |&local| ShardSetup {
            model: self.model.clone(),
            owners: self.owners.clone(),
            local,
            peers: self.list_peers(local),
        };
        let setups = members.iter().map(create_setup).collect_vec();
        let has_one_base = members.iter().map(|&member| Some(self.shards[member as usize].as_ref()?.0)).all_equal();
        let plans: Option<Vec<_>> =
            setups.iter().map(|setup| ShardPlan::new(self.get_shard(setup.local)?, setup)).collect();
        let Some(plans) = plans.filter(|_| has_one_base) else {
            return setups.into_iter().map(ShardRun::new).collect();
        };
        let mut workload = Workload::default();
        plans.iter().for_each(|plan| workload.merge(plan.workload()));
        plans.into_iter().map(|plan| ShardRun::from_plan(Arc::new(plan), &workload)).collect()
    }

    /// Each step gives one group of one shard some of the messages that wait for it.
    fn converge_component(&mut self, rng: &mut TestRng, members: &[WorkerIndex]) {
        let mut runs: BTreeMap<_, _> = members.iter().copied().zip(self.start_runs(members)).collect();
        (self.group_count, self.byte_count) = (runs[&members[0]].group_count(), 0);
        let mut inboxes: BTreeMap<_, BTreeMap<WorkerIndex, VecDeque<Vec<u8>>>> =
            iproduct!(0..self.group_count, members.iter().copied()).map(|task| (task, BTreeMap::new())).collect();
        for step_index in 0.. {
            let Some(&(group, worker)) = inboxes.keys().choose(rng) else { break };
            assert!(step_index < 100_000, "the component {members:?} does not quiesce");
            let (mut inbox, mut messages) = (inboxes.remove(&(group, worker)).unwrap(), Vec::new());
            inbox.retain(|&sender, queue| {
                messages.extend(queue.drain(..rng.random_range(0..=queue.len())).map(|message| (sender, message)));
                !queue.is_empty()
            });
            inboxes.extend((!inbox.is_empty()).then_some(((group, worker), inbox)));
            for (peer, message) in runs.get_mut(&worker).unwrap().run_group(group, &messages).unwrap() {
                self.byte_count += message.len();
                inboxes.entry((group, peer)).or_default().entry(worker).or_default().push_back(message);
            }
        }
        self.run_count += 1;
        for (worker, mut run) in runs {
            (0..self.group_count).for_each(|group| run.close_group(group));
            self.shards[worker as usize] = Some((self.run_count, run.finish(self.get_shard(worker))));
        }
    }

    /// Converges each connected component. Returns the totals, with the route changes since the last call.
    pub(crate) fn converge_shards(&mut self, rng: &mut TestRng) -> Totals {
        let (mut closing_audit, mut new_audit) = (ShardAudit::default(), ShardAudit::default());
        for worker in 0..self.shards.len() as WorkerIndex {
            let members = self.list_component(worker);
            if members[0] == worker {
                self.converge_component(rng, &members);
            }
            closing_audit.merge(self.get_shard(worker).unwrap().closing_audit());
            new_audit.merge(&self.get_shard(worker).unwrap().run_audit());
        }
        assert_eq!(closing_audit, new_audit);
        closing_audit.to_totals()
    }

    /// As [`Self::converge_shards`], and compares the result with the oracle's over the connections that are not cut.
    #[track_caller]
    pub(crate) fn assert_convergence(&mut self, rng: &mut TestRng) -> Totals {
        let totals = self.converge_shards(rng);
        let (network, get_owner) = (self.model.network(), |router| self.owners[router as usize]);
        let oracle = Oracle::solve_subgraph(&self.model.policy().program, network, |arc| {
            self.is_connected(get_owner(network.get_receiver(arc)), get_owner(network.get_sender(arc)))
        });
        oracle.assert_selections(|router, destination| {
            self.get_shard(get_owner(router)).unwrap().get_selection(router, destination)
        });
        oracle.assert_totals(&totals);
        totals
    }
}
