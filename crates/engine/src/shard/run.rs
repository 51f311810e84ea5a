//! One convergence of a shard. Dropping it loses nothing, because the previous stable state is never modified.

use super::border::count_max_nodes;
use super::class_routes::ClassRoutes;
use super::context::{BlockPool, Context};
use super::message::{read_section, write_section};
use super::open_block::OpenBlock;
use super::{Shard, ShardAudit, ShardPlan, ShardSetup, UpdateError, WorkerIndex, Workload, sum_findings};
use crate::merge::MergedTables;
use crate::simd::Word;
use crate::translation::Translation;
use crate::{ClassId, Classes, LANE_COUNT};
use itertools::{Itertools, izip};
use rayon::prelude::*;
use std::{collections::BTreeMap, sync::Arc};

/// The memory for the weights of one open group, on the shard that has the most nodes.
const GROUP_BYTES: usize = 5 << 20;
/// Bounds the messages of shards that have few routers and many peers.
const MAX_BLOCKS_PER_GROUP: usize = 32;

/// Converges some classes. All connected shards must run the same groups.
pub struct ShardRun {
    context: Arc<Context>,
    plan: Option<Arc<ShardPlan>>,
    /// The classes to converge. Consecutive ones form the blocks and the groups.
    class_ids: Vec<ClassId>,
    group_size: usize,
    /// The blocks of each open group. One that continues from a plan stays closed until something changes in it.
    groups: BTreeMap<usize, Vec<Option<OpenBlock>>>,
    pool: BlockPool,
    /// By class: the routes, and how often the protocol changed them.
    results: Vec<(Arc<ClassRoutes>, u64)>,
    audit: ShardAudit,
}

impl ShardRun {
    /// Starts from empty tables.
    pub fn new(setup: ShardSetup) -> Self {
        let classes = Classes::new(&setup.model, &setup.model.network().list_destinations().collect_vec());
        let (full_graph, class_ids) = (setup.model.full_graph().clone(), classes.list_ids());
        let context = Arc::new(Context::new(setup, full_graph, classes));
        let no_routes = Arc::new(ClassRoutes::new_empty(&context));
        let routes = vec![no_routes; class_ids.len()];
        Self::from_parts(context, None, class_ids, routes)
    }

    /// Continues from a stable state. `workload` is the union of those of the plans of all connected shards.
    pub fn from_plan(plan: Arc<ShardPlan>, workload: &Workload) -> Self {
        let (context, routes) = (plan.context.clone(), plan.routes.clone());
        Self::from_parts(context, Some(plan), workload.list_classes().collect(), routes)
    }

    fn from_parts(
        context: Arc<Context>,
        plan: Option<Arc<ShardPlan>>,
        class_ids: Vec<ClassId>,
        routes: Vec<Arc<ClassRoutes>>,
    ) -> Self {
        let block_bytes = context.model().layout.word_count * size_of::<Word>() * count_max_nodes(&context.setup);
        Self {
            context,
            plan,
            class_ids,
            group_size: LANE_COUNT * (GROUP_BYTES / block_bytes).clamp(1, MAX_BLOCKS_PER_GROUP),
            groups: BTreeMap::new(),
            pool: BlockPool::default(),
            results: routes.into_iter().map(|routes| (routes, 0)).collect(),
            audit: ShardAudit::default(),
        }
    }

    /// Equal on all connected shards.
    pub fn group_count(&self) -> usize {
        self.class_ids.len().div_ceil(self.group_size)
    }

    /// Opens `group` if it is not open, applies `messages`, and converges the hosted routers. Returns at most one message
    /// for each peer. After an error the run must be dropped.
    pub fn run_group(
        &mut self,
        group: usize,
        messages: &[(WorkerIndex, impl AsRef<[u8]>)],
    ) -> Result<Vec<(WorkerIndex, Vec<u8>)>, UpdateError> {
        let class_ids = self.class_ids.chunks(self.group_size).nth(group).expect("group is below group_count");
        let (block_count, peers) = (class_ids.len().div_ceil(LANE_COUNT), &self.context.setup.peers);
        let mut sections = vec![Vec::new(); block_count];
        for &(worker, ref message) in messages {
            let peer = peers.binary_search(&worker).map_err(|_| UpdateError::NotConnected(worker))?;
            let mut message = message.as_ref();
            while !message.is_empty() {
                let section = read_section(&mut message).filter(|&(index, _)| index < block_count);
                let (index, updates) = section.ok_or(UpdateError::Malformed(worker))?;
                sections[index].push((peer, updates));
            }
        }
        let mut blocks = self.groups.remove(&group).unwrap_or_else(|| (0..block_count).map(|_| None).collect());
        let has_own_work = |&class: &ClassId| self.plan.as_ref().is_none_or(|plan| plan.workload.contains(class));
        let tasks = izip!(0.., &mut blocks, class_ids.chunks(LANE_COUNT), &sections).filter(
            |(_, block, class_ids, sections)| {
                !sections.is_empty() || block.is_none() && class_ids.iter().any(has_own_work)
            },
        );
        let results = tasks.collect_vec().into_par_iter().map(|(index, block, class_ids, sections)| {
            Ok((index, block.get_or_insert_with(|| self.open_block(class_ids)).run_step(&self.context, sections)?))
        });
        let mut messages = vec![Vec::new(); peers.len()];
        for (index, updates) in results.collect::<Result<Vec<_>, _>>()? {
            messages.iter_mut().zip(updates).for_each(|(message, updates)| write_section(message, index, &updates));
        }
        self.groups.insert(group, blocks);
        Ok(peers.iter().copied().zip(messages).filter(|(_, message)| !message.is_empty()).collect())
    }

    fn open_block(&self, class_ids: &[ClassId]) -> OpenBlock {
        let Some(plan) = &self.plan else { return OpenBlock::new(&self.context, &self.pool, class_ids, &[]) };
        let routes = class_ids.iter().map(|&class| plan.routes[class as usize].clone()).collect_vec();
        let list_reweighted = |(lane, &class)| plan.list_reweighted(class).map(move |node| (lane, node));
        let mut block = OpenBlock::new(&self.context, &self.pool, class_ids, &routes);
        block.resume_routes(&self.context, &routes, class_ids.iter().enumerate().flat_map(list_reweighted));
        block
    }

    /// Audits `group`, and releases its weights. Every shard must have opened it, and have applied every message for it.
    pub fn close_group(&mut self, group: usize) {
        let blocks = self.groups.remove(&group).expect("the group is open");
        let closed: Vec<_> =
            blocks.into_par_iter().map(|block| Some(block?.close(&self.context, &self.pool))).collect();
        for (class_ids, closed) in self.class_ids[group * self.group_size..].chunks(LANE_COUNT).zip(closed) {
            let Some((results, imbalances)) = closed else { continue };
            self.audit.add_imbalances(imbalances);
            for (&class, (routes, change_count)) in class_ids.iter().zip(results) {
                self.results[class as usize] = (Arc::new(routes), change_count);
            }
        }
    }

    /// Returns the stable state, once every group is closed. `previous` is the state that it replaces.
    ///
    /// After events alone, the routes change as the protocol runs. Otherwise each switches once to its final selection.
    pub fn finish(self, previous: Option<&Shard>) -> Shard {
        let Self { context, plan, results, mut audit, .. } = self;
        let network = context.model().network();
        let previous = previous.filter(|shard| {
            shard.setup().owners == context.setup.owners && shard.context.model().network().has_same_topology(network)
        });
        let translation = previous.map(|shard| (shard, Translation::new(shard.context.model().network(), network)));
        let count_changes = |(class, (routes, change_count)): (usize, &(Arc<ClassRoutes>, u64))| {
            let destinations = context.classes.get_destinations(class as ClassId);
            let Some((previous, translation)) = &translation else { return destinations.len() as u64 * change_count };
            let find_old_table =
                |destination| Some(&previous.find_routes(translation.find_old_destination(destination)?)?.table);
            let change_count = match find_old_table(destinations[0]) {
                _ if plan.is_some() && Arc::ptr_eq(previous.context.model().policy(), context.model().policy()) => {
                    *change_count
                }
                Some(old) => old.count_differences(&routes.table),
                None => routes.table.routed_count(),
            };
            MergedTables::new(destinations, find_old_table).count_route_changes(
                destinations.len(),
                change_count,
                &routes.table,
            )
        };
        let route_change_count = results.par_iter().enumerate().map(count_changes).sum();
        audit.totals =
            sum_findings(&context, results.iter().map(|(routes, _)| &routes.table.findings), route_change_count);
        Shard { routes: results.into_iter().map(|(routes, _)| routes).collect(), context: context.clone(), audit }
    }
}
