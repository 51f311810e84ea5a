//! Finds the [ties](crate::ties) of the routes of a block that has converged on a graph that hosts every router.

use super::{Block, Candidate};
use crate::Model;
use crate::graph::Graph;
use crate::simd::LaneMask;
use crate::ties::{Bundle, TieUpdate};
use itertools::Itertools;

impl Block {
    /// Returns the ties of all bundles.
    pub(crate) fn list_ties(&mut self, model: &Model, graph: &Graph) -> Vec<TieUpdate> {
        let (mut updates, lanes) = (Vec::new(), self.used_lanes());
        graph
            .format
            .bundles
            .items
            .iter()
            .for_each(|bundle| self.append_ties((model, graph), bundle, lanes, &mut updates));
        updates.retain(|update| update.tied_lanes != 0);
        updates
    }

    /// Returns the ties of the bundles that an audited repair may have changed: those of the `changed` candidates, and
    /// those into and out of each router that has been expanded.
    pub(super) fn list_repaired_ties(&mut self, model: &Model, graph: &Graph, changed: &[Candidate]) -> Vec<TieUpdate> {
        let (bundles, mut updates, mut dirty_lanes) = (&graph.format.bundles, Vec::new(), Vec::new());
        let Some(overlay) = self.state.overlay.as_ref().filter(|_| !bundles.items.is_empty()) else { return updates };
        for &node in &overlay.nodes {
            let lanes = overlay.statuses[node as usize].expanded;
            for index in if lanes == 0 { 0..0 } else { bundles.get_incoming(graph.get_router(node)) } {
                dirty_lanes.extend([(index, lanes), (bundles.get_reverse(index), lanes)]);
            }
        }
        for &(node, slot, lanes) in changed {
            let has_slot = |bundle: &Bundle| (slot.wrapping_sub(bundle.first_slot) as usize) < bundle.bits.len();
            let index = bundles.get_incoming(graph.get_router(node)).find(|&index| has_slot(&bundles.items[index]));
            dirty_lanes.extend(index.map(|index| (index, lanes)));
        }
        let active_lanes = overlay.active_lanes;
        dirty_lanes.sort_unstable();
        dirty_lanes.dedup_by(|later, first| (first.0 == later.0).then(|| first.1 |= later.1).is_some());
        for (index, lanes) in dirty_lanes.into_iter().filter(|(_, lanes)| lanes & active_lanes != 0).collect_vec() {
            let (bundle, lanes) = (&bundles.items[index], lanes & active_lanes);
            for router in [bundle.receiver, bundle.sender] {
                self.restore_node(model, graph, graph.get_node(router), lanes);
            }
            self.append_ties((model, graph), bundle, lanes, &mut updates);
        }
        updates
    }

    /// Appends an update in `lanes` for each arc of `bundle`.
    pub(crate) fn append_ties(
        &mut self,
        (model, graph): (&Model, &Graph),
        bundle: &Bundle,
        lanes: LaneMask,
        updates: &mut Vec<TieUpdate>,
    ) {
        let (node, members) = (graph.get_node(bundle.receiver), bundle.bits.clone().zip(bundle.first_slot..));
        let used_lanes =
            lanes & members.clone().fold(0, |used, (_, slot)| used | self.find_slot_lanes(model, node, slot));
        for (bit, slot) in members {
            let candidates = used_lanes & !self.find_slot_lanes(model, node, slot);
            let edge = graph.find_incoming_edge(node, slot, model.layout.slot_mask).filter(|_| candidates != 0);
            let tied_lanes = edge.map_or(0, |index| self.find_equal_offers((model, graph), node, index, candidates));
            updates.push(TieUpdate { bit, lanes, tied_lanes });
        }
    }
}
