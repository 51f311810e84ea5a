//! The forwarding of a shard at rest. It depends only on the stable routes, so a read computes it and nothing stores it.

use super::Shard;
use super::context::Pool;
use super::open_block::OpenBlock;
use crate::FibEntry;
use crate::block::RouteTester;
use crate::simd::LaneMask;
use itertools::Itertools;
use metaroute_network::{DestinationId, RouterId};

impl Shard {
    /// Returns, for each of `routers`, which must be local, its entry for each of `destinations`.
    pub fn list_fib_entries(&self, routers: &[RouterId], destinations: &[DestinationId]) -> Vec<Vec<FibEntry>> {
        let (context, pool) = (&*self.checkpoint.context, Pool::default());
        let (model, graph, bundles) = (context.model(), &context.graph, &context.graph.format.bundles);
        let list_selections = |&router| destinations.iter().map(|&id| self.get_selection(router, id).into()).collect();
        let mut entries: Vec<Vec<FibEntry>> = routers.iter().map(list_selections).collect();
        let overlay = model.bindings().find_session_overlay();
        if model.multipath().is_none() && !model.may_discard() && overlay.is_none() {
            return entries;
        }
        let positions = destinations.iter().enumerate().filter_map(|(index, &destination)| {
            context.setup.find_position(destination).map(|(block, lane)| (block, (index, lane)))
        });
        for (block, positions) in positions.into_group_map() {
            let lanes = positions.iter().fold(0, |lanes: LaneMask, &(_, lane)| lanes | 1 << lane);
            let stored = self.checkpoint.blocks[block].as_ref();
            let mut open = OpenBlock::new(context, &pool, context.setup.order.get_classes(block), stored);
            for node in (0..graph.routers.len() as u32).rev() {
                open.block.restore_node(model, graph, node, lanes);
            }
            let tester = RouteTester::new(model, &context.setup.classes, &open.block);
            for (&router, entries) in routers.iter().zip(&mut entries) {
                let arcs = bundles.get_incoming_bits(router).map(|bit| (bit, lanes));
                let updates = open.block.find_ties((model, graph), arcs.collect());
                let discards = tester.find_discards((&mut open.block, graph), router, lanes);
                for &(index, lane) in &positions {
                    let ties = updates.iter().filter(|update| update.tied_lanes >> lane & 1 != 0);
                    let ties = ties.map(|update| bundles.get_arc(update.bit));
                    let get_exit = |arc| {
                        let route = open.block.get_routes(model, graph.get_node(model.network().get_sender(arc)));
                        model.layout.read_exit(overlay.expect("only an overlay has exits"), route, lane)
                    };
                    let is_discard = discards >> lane & 1 != 0;
                    entries[index] = FibEntry::new(
                        model,
                        (destinations[index], entries[index].selection),
                        (ties, get_exit),
                        is_discard,
                    );
                }
            }
            pool.return_value(open);
        }
        entries
    }
}
