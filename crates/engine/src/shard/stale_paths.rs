//! Keeps routers from selecting a path that contains them.
//!
//! The kernel compares weights, not paths. A path that contains a router ranks after some earlier route of that router, so
//! the kernel refuses it unless the router's route has got worse. Only such routers inspect the path that they select. If
//! it contains them, or another hosted router whose route is no longer better, its advertisement is stale and is
//! *suspended*: the routes that extend it are withdrawn before any of them leaves the shard, and it is not used until
//! it is replaced or the router has a better route again.

use super::context::Context;
use super::imports::Imports;
use super::path_tracer::PathTracer;
use crate::block::{Block, NO_ROUTES, ranks_before};
use crate::graph::NodeIndex;
use crate::simd::{LaneMask, iterate_lanes};
use smallvec::SmallVec;

#[derive(Default)]
pub(super) struct StalePaths(Vec<Suspension>);

struct Suspension {
    import: usize,
    lane: usize,
    weight: SmallVec<[u64; 4]>,
    /// The hosted node that is on the path.
    node: NodeIndex,
}

impl StalePaths {
    /// Forgets the suspended advertisements that have been replaced. Suspends each stale one that one of the hosted `routes`
    /// extends, and returns false if there is none.
    pub(super) fn suspend_advertisements(
        &mut self,
        context: &Context,
        (block, imports): (&mut Block, &mut Imports),
        tracer: &mut PathTracer,
        mut routes: Vec<(NodeIndex, LaneMask)>,
    ) -> bool {
        self.0.retain(|suspension| imports.suspended[suspension.import] >> suspension.lane & 1 == 1);
        let (model, graph, border, old_count) = (context.model(), &context.graph, context.border(), self.0.len());
        let (mut visited, mut slots) = (vec![0; if routes.is_empty() { 0 } else { graph.routers.len() }], Vec::new());
        routes.iter().for_each(|&(node, lanes)| visited[node as usize] = lanes);
        while let Some((node, lanes)) = routes.pop() {
            let hop = border.hops.get_hop(graph.routers[node as usize]);
            match border.find_import(hop.router) {
                Some(import) => {
                    let lanes = lanes & !imports.external[import];
                    imports.load_paths(tracer, import, lanes);
                    self.inspect_paths(context, (block, imports), import, lanes);
                }
                None => block.list_slots((model, graph), node, lanes, &mut slots),
            }
            for (slot, lanes) in slots.drain(..) {
                let Some(next) = border.hops.follow_slot(hop, slot).map(|next| graph.get_node(next.router)) else {
                    continue;
                };
                let lanes = lanes & !visited[next as usize];
                visited[next as usize] |= lanes;
                routes.extend((lanes != 0).then_some((next, lanes)));
            }
        }
        self.0.len() > old_count
    }

    /// Suspends those of `lanes` in which some hosted router on the path does not rank before the advertisement.
    fn inspect_paths(
        &mut self,
        context: &Context,
        (block, imports): (&mut Block, &mut Imports),
        import: usize,
        lanes: LaneMask,
    ) {
        let (model, graph, border) = (context.model(), &context.graph, context.border());
        let (router, sender) = (border.imports[import].router, graph.get_node(border.imports[import].router));
        for lane in iterate_lanes(lanes) {
            let mut is_external = true;
            let hosted_hops =
                border.hops.walk_path(router, imports.paths.get_row(import), lane).filter(|hop| hop.is_hosted);
            let stale_node = hosted_hops.map(|hop| graph.get_node(hop.router)).find(|&node| {
                is_external = false;
                if (block.get_resident_lanes(node) & block.get_resident_lanes(sender)) >> lane & 1 == 0 {
                    block.restore_node(model, graph, node, lanes);
                    block.restore_node(model, graph, sender, lanes);
                }
                !ranks_before(&model.layout, block.get_routes(model, node), block.get_routes(model, sender), lane)
            });
            imports.external[import] |= LaneMask::from(is_external) << lane;
            if let Some(node) = stale_node {
                let weight = block.get_routes(model, sender).iter().map(|word| word.0[lane]).collect();
                self.0.push(Suspension { import, lane, weight, node });
                imports.suspended[import] |= 1 << lane;
                block.request_withdrawal(sender, 1 << lane);
            }
        }
    }

    /// Ends each suspension whose node now refuses the advertisement by its weight. Returns false if there is none.
    pub(super) fn resume_advertisements(
        &mut self,
        context: &Context,
        (block, imports): (&mut Block, &mut Imports),
    ) -> bool {
        let (model, graph, mut row, mut has_resumed) = (context.model(), &context.graph, Vec::new(), false);
        self.0.retain(|&Suspension { import, lane, ref weight, node }| {
            row.resize(weight.len(), NO_ROUTES);
            row.iter_mut().zip(weight).for_each(|(word, &value)| word.0[lane] = value);
            if !ranks_before(&model.layout, block.get_routes(model, node), &row, lane) {
                return true;
            }
            block.import_routes(
                (model, graph),
                graph.get_node(context.border().imports[import].router),
                1 << lane,
                &row,
            );
            imports.suspended[import] &= !(1 << lane);
            has_resumed = true;
            false
        });
        has_resumed
    }
}
