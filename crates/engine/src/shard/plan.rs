//! Finds the classes that the shards must converge again after their model has changed.
//!
//! A stable state stays stable unless a changed arc or origination is selected, offers a better route, or lets other routes
//! pass to another shard. Each shard checks that for its own routers.

use super::class_routes::ClassRoutes;
use super::context::{BlockPool, Context};
use super::{Shard, ShardSetup};
use crate::difference::{ArcChange, Difference};
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LaneMask, iterate_lanes};
use crate::table::ORIGINATED_SLOT;
use crate::translation::Translation;
use crate::{ClassId, Classes, LANE_COUNT};
use itertools::Itertools;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A set of classes of a [`ShardPlan`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Workload(Vec<LaneMask>);

impl Workload {
    /// Adds the classes of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(own, other)| *own |= other);
    }

    pub(super) fn list_classes(&self) -> impl Iterator<Item = ClassId> {
        let list_block = |(index, &lanes)| iterate_lanes(lanes).map(move |lane| (index * LANE_COUNT + lane) as ClassId);
        self.0.iter().enumerate().flat_map(list_block)
    }

    pub(super) fn contains(&self, class: ClassId) -> bool {
        self.0.get(class as usize / LANE_COUNT).is_some_and(|lanes| lanes >> (class as usize % LANE_COUNT) & 1 == 1)
    }
}

/// The way from a stable state to that of another model.
pub struct ShardPlan {
    pub(super) context: Arc<Context>,
    /// What each class continues from: the routes of its first destination.
    pub(super) routes: Vec<Arc<ClassRoutes>>,
    pub(super) workload: Workload,
    /// The nodes whose selected arc or origination has changed, sorted by class.
    reweighted: Vec<(ClassId, NodeIndex)>,
}

impl ShardPlan {
    /// Returns `None` if `setup` differs from that of `base` in more than its model, or the models differ too much.
    ///
    /// The plan is valid only if all connected shards have one, and their bases are the results of one run.
    pub fn new(base: &Shard, setup: &ShardSetup) -> Option<Self> {
        let (old, model) = (&base.context, &setup.model);
        let translation = Translation::new(old.model().network(), model.network());
        if (&old.setup.owners, &old.setup.peers) != (&setup.owners, &setup.peers)
            || !translation.is_identity()
            || old.model().layout.registers != model.layout.registers
            || base.audit.totals.violation_count > 0
        {
            return None;
        }
        let (mut workload, mut reweighted) = (Workload::default(), Vec::new());
        if Arc::ptr_eq(&old.setup.model, model) {
            return Some(Self { context: old.clone(), routes: base.routes.clone(), workload, reweighted });
        }
        let full_graph = Arc::new(Graph::with_schedule(model, &old.full_graph));
        let find_old_class = |destination| old.classes.get_class(translation.find_old_destination(destination)?);
        let destinations = model.network().list_destinations().collect_vec();
        let classes = Classes::derive(model, &full_graph, &destinations, old.model(), &old.classes, find_old_class);
        let representatives = classes.iter().map(|destinations| destinations[0]).collect_vec();
        let difference = Difference::new(old.model(), model, &translation, &representatives)?;
        if !Arc::ptr_eq(old.model().policy(), model.policy()) && !difference.is_small(model.network().arc_count()) {
            return None;
        }
        let (context, pool) = (Arc::new(Context::new(setup.clone(), full_graph, classes)), BlockPool::default());
        let no_routes = Arc::new(ClassRoutes::new_empty(&context));
        let get_routes =
            |&destination| find_old_class(destination).map_or(&no_routes, |class| &base.routes[class as usize]);
        let routes = representatives.iter().map(get_routes).cloned().collect_vec();
        let class_ids = context.classes.list_ids();
        let blocks = class_ids.par_chunks(LANE_COUNT).zip(routes.par_chunks(LANE_COUNT));
        for (lanes, nodes) in blocks.map(|block| assess_block(&context, &pool, &difference, block)).collect::<Vec<_>>()
        {
            workload.0.push(lanes);
            reweighted.extend(nodes.into_iter().sorted_unstable());
        }
        Some(Self { context, routes, workload, reweighted })
    }

    /// The classes that the change affects at this shard's routers.
    pub fn workload(&self) -> &Workload {
        &self.workload
    }

    pub(super) fn list_reweighted(&self, class: ClassId) -> impl Iterator<Item = NodeIndex> {
        let entries = &self.reweighted[self.reweighted.partition_point(|&(other, _)| other < class)..];
        entries.iter().take_while(move |&&(other, _)| other == class).map(|&(_, node)| node)
    }
}

/// Returns the affected lanes of a block, and its reweighted nodes.
fn assess_block(
    context: &Context,
    pool: &BlockPool,
    difference: &Difference,
    (class_ids, routes): (&[ClassId], &[Arc<ClassRoutes>]),
) -> (LaneMask, Vec<(ClassId, NodeIndex)>) {
    let (model, Context { graph, full_graph, border, .. }) = (context.model(), context);
    let (mut affected, mut reweighted) = (0, Vec::new());
    for (lane, &class) in class_ids.iter().enumerate() {
        for &router in difference.get_changed_origins(class) {
            let Some(node) = graph.find_hosted_node(router) else { continue };
            affected |= 1 << lane;
            reweighted.extend((routes[lane].table.find_slot(router) == ORIGINATED_SLOT).then_some((class, node)));
        }
    }
    let (prefix_lanes, mut changes) = difference.list_block_changes(class_ids);
    changes.retain(|(change, _)| {
        graph.find_hosted_node(change.receiver).is_some() || find_export(context, change).is_some()
    });
    if changes.is_empty() {
        return (affected, reweighted);
    }
    pool.with_overlay(context, (class_ids, routes), |block| {
        for (change, lanes) in changes {
            if let Some(export) = find_export(context, change) {
                let sender = full_graph.get_node(border.exports[export].router);
                let routed = block.restore_node(model, full_graph, sender, lanes & !affected);
                let exported = block.find_exported_lanes((model, full_graph), border.get_arcs(export), sender, routed);
                let is_advertised = |&lane: &usize| routes[lane].is_advertised(border.imports.len() + export);
                affected |= iterate_lanes(lanes).filter(is_advertised).fold(exported, |mask, lane| mask ^ 1 << lane);
            } else {
                let [selected, better] =
                    block.assess_change((model, full_graph), (difference, &prefix_lanes), change, lanes);
                reweighted
                    .extend(iterate_lanes(selected).map(|lane| (class_ids[lane], graph.get_node(change.receiver))));
                affected |= selected | better;
            }
        }
    });
    (affected, reweighted)
}

/// Returns the export that the changed arc belongs to, if it leads from a hosted router to one of a connected peer.
fn find_export(Context { hops, border, setup, .. }: &Context, change: &ArcChange) -> Option<usize> {
    let (sender, owner) =
        (hops.follow_slot(hops.get_hop(change.receiver), change.slot)?, setup.owners[change.receiver as usize]);
    border.list_exports(sender.router).find(|&export| setup.peers[border.exports[export].peer] == owner)
}
