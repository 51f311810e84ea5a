//! The routes of stable tables, restored only where the protocol reads them.
//!
//! A route is *restored* once its weight has been recomputed along its path in the table, and *resident* once that has
//! been copied to the block's routes. Before a router acts it is *expanded*: it and all its neighbors become resident.

use super::kernel::{Kernel, Variant, dispatch_kernel};
use super::{Block, NO_ROUTES, State};
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LANE_COUNT, LaneMask, Simd, Word, iterate_lanes};
use crate::table::ORIGINATED_SLOT;
use crate::{ClassId, Classes, Model, Table};
use metaroute_network::RouterId;
use std::sync::Arc;

/// The selections of one class. It has every router on the path of each route that it has.
pub(crate) trait SlotTable: Send + Sync {
    fn find_slot(&self, router: RouterId) -> u32;
}

impl SlotTable for Table {
    fn find_slot(&self, router: RouterId) -> u32 {
        self.get_slot(router as usize)
    }
}

pub(super) struct Overlay {
    /// The table of each lane.
    tables: Vec<Arc<dyn SlotTable>>,
    pub(super) statuses: Vec<NodeStatus>,
    /// The node of each row of `old_routes`.
    pub(super) nodes: Vec<NodeIndex>,
    /// The restored routes. One whose path has become prohibited has a slot but no weight.
    pub(super) old_routes: Vec<Word>,
    stack: Vec<Frame>,
    /// The edges of the nodes that each lane has expanded, times its share of [`LANE_COUNT`].
    costs: Word,
    /// The cost over which a lane is abandoned.
    budget: u64,
    /// The lanes that have not been abandoned.
    pub(super) active_lanes: LaneMask,
}

#[derive(Clone, Copy, Default)]
pub(super) struct NodeStatus {
    /// The row in `old_routes`, if any lane is restored.
    pub(super) row: u32,
    restored: LaneMask,
    pub(super) resident: LaneMask,
    pub(super) expanded: LaneMask,
}

/// Restores `lanes` of `node`: first their slots, then, with `edge`, their weights from the sender's.
struct Frame {
    node: NodeIndex,
    lanes: LaneMask,
    edge: Option<usize>,
}

impl Overlay {
    fn new(node_count: usize) -> Self {
        Self {
            tables: Vec::new(),
            statuses: vec![NodeStatus::default(); node_count],
            nodes: Vec::new(),
            old_routes: Vec::new(),
            stack: Vec::new(),
            costs: Word([0; LANE_COUNT]),
            budget: 0,
            active_lanes: 0,
        }
    }

    fn load_tables(&mut self, tables: Vec<Arc<dyn SlotTable>>, budget: u64) {
        self.nodes.drain(..).for_each(|node| self.statuses[node as usize] = NodeStatus::default());
        self.old_routes.clear();
        self.active_lanes = LaneMask::MAX >> (LANE_COUNT - tables.len());
        (self.tables, self.costs, self.budget) = (tables, Word([0; LANE_COUNT]), budget.min(i64::MAX as u64));
    }
}

impl Block {
    /// Starts on the `tables` of `class_ids` with no route resident, on a `graph` that hosts every router.
    pub(crate) fn load_overlay(
        &mut self,
        (model, graph): (&Model, &Graph),
        (classes, class_ids): (&Classes, &[ClassId]),
        tables: Vec<Arc<dyn SlotTable>>,
        budget: u64,
    ) {
        self.load_inputs((model, graph), classes, class_ids, |_, _, _| ());
        let state = &mut self.state;
        state.routes.resize(graph.routers.len() * model.layout.word_count, NO_ROUTES);
        state.reset(LaneMask::MAX);
        state.overlay.get_or_insert_with(|| Box::new(Overlay::new(graph.routers.len()))).load_tables(tables, budget);
    }

    /// Makes `lanes` of `node` resident, and returns those that are routed.
    pub(crate) fn restore_node(&mut self, model: &Model, graph: &Graph, node: NodeIndex, lanes: LaneMask) -> LaneMask {
        let State { overlay: Some(overlay), routes, scratch, .. } = &mut self.state else { return 0 };
        dispatch_kernel!(self, model, graph, |kernel| {
            kernel.make_resident(overlay, (routes, scratch), node, lanes);
            lanes & kernel.find_routed_lanes(kernel.get_row(routes, node))
        })
    }
}

impl<S: Simd, V: Variant> Kernel<'_, S, V> {
    /// Lets `node` act in `lanes`, and returns those that have not been abandoned.
    #[inline(always)]
    pub(super) fn prepare_node(self, state: &mut State, node: NodeIndex, lanes: LaneMask) -> LaneMask {
        let Some(overlay) = &mut state.overlay else { return lanes };
        let missing = lanes & overlay.active_lanes & !overlay.statuses[node as usize].expanded;
        if missing != 0 {
            let cost =
                (self.graph.outgoing.get_range(node).len() * LANE_COUNT) as u64 / u64::from(missing.count_ones());
            self.add_to_lanes(&mut overlay.costs, missing, cost);
            overlay.active_lanes &= !self.simd.compare_less(&Word([overlay.budget; LANE_COUNT]), &overlay.costs);
            self.expand_node(overlay, (&mut state.routes, &mut state.scratch), node, missing & overlay.active_lanes);
        }
        lanes & overlay.active_lanes
    }

    #[inline(never)]
    pub(super) fn expand_node(
        self,
        overlay: &mut Overlay,
        (routes, scratch): (&mut [Word], &mut [Word]),
        node: NodeIndex,
        lanes: LaneMask,
    ) {
        overlay.statuses[node as usize].expanded |= lanes;
        self.make_resident(overlay, (routes, scratch), node, lanes);
        for adjacency in [&self.graph.incoming, &self.graph.outgoing] {
            for edge in &adjacency.edges[adjacency.get_range(node)] {
                self.make_resident(overlay, (routes, scratch), edge.node, lanes);
            }
        }
    }

    #[inline(always)]
    pub(super) fn make_resident(
        self,
        overlay: &mut Overlay,
        (routes, scratch): (&mut [Word], &mut [Word]),
        node: NodeIndex,
        lanes: LaneMask,
    ) {
        let missing = lanes & !overlay.statuses[node as usize].resident;
        if missing != 0 {
            self.restore_routes(overlay, (routes, scratch), node, missing);
        }
    }

    /// Restores `lanes` of `node` and of the routers on its paths, and copies those of `node` to `routes`.
    #[inline(never)]
    fn restore_routes(
        self,
        overlay: &mut Overlay,
        (routes, scratch): (&mut [Word], &mut [Word]),
        node: NodeIndex,
        lanes: LaneMask,
    ) {
        self.simd.vectorize(
            #[inline(always)]
            || {
                overlay.stack.push(Frame { node, lanes, edge: None });
                while let Some(Frame { node, lanes, edge }) = overlay.stack.pop() {
                    match edge {
                        None => self.restore_slots(overlay, node, lanes),
                        Some(index) => self.restore_extension(overlay, scratch, (node, index), lanes),
                    }
                }
                let status = &mut overlay.statuses[node as usize];
                status.resident |= lanes;
                for (word, old) in
                    self.get_row_mut(routes, node).iter_mut().zip(self.get_row(&overlay.old_routes, status.row))
                {
                    self.simd.copy_lanes(word, lanes, old);
                }
            },
        )
    }

    #[inline(always)]
    fn restore_slots(self, overlay: &mut Overlay, node: NodeIndex, lanes: LaneMask) {
        let status = &mut overlay.statuses[node as usize];
        let mut lanes = lanes & !status.restored;
        if lanes == 0 {
            return;
        }
        if status.restored == 0 {
            status.row = overlay.nodes.len() as u32;
            overlay.nodes.push(node);
            overlay.old_routes.resize(overlay.nodes.len() * self.word_count(), NO_ROUTES);
        }
        status.restored |= lanes;
        let (row, router) = (self.get_row_mut(&mut overlay.old_routes, status.row), self.graph.routers[node as usize]);
        for lane in iterate_lanes(lanes) {
            row[self.last_key_index()].0[lane] |= u64::from(overlay.tables[lane].find_slot(router));
        }
        while lanes != 0 {
            let slot = (row[self.last_key_index()].0[lanes.trailing_zeros() as usize] & self.slot_mask) as u32;
            let matching = lanes & self.find_slot_lanes(row, slot);
            lanes &= !matching;
            if let Some(index) = self.graph.find_incoming_edge(node, slot, self.slot_mask) {
                overlay.stack.push(Frame { node, lanes: matching, edge: Some(index) });
                overlay.stack.push(Frame { node: self.graph.incoming.edges[index].node, lanes: matching, edge: None });
            } else if let Some(offer) = self.offer_originations(node, matching).filter(|_| slot == ORIGINATED_SLOT) {
                self.accept_offer(row, &offer);
            }
        }
    }

    #[inline(always)]
    fn restore_extension(
        self,
        overlay: &mut Overlay,
        scratch: &mut [Word],
        (node, index): (NodeIndex, usize),
        lanes: LaneMask,
    ) {
        let (source, scratch) = scratch.split_at_mut(self.word_count());
        let sender = self.graph.incoming.edges[index].node;
        source.copy_from_slice(self.get_row(&overlay.old_routes, overlay.statuses[sender as usize].row));
        let offer = self.extend(&self.graph.incoming, index, source, lanes & self.find_routed_lanes(source), scratch);
        self.accept_offer(self.get_row_mut(&mut overlay.old_routes, overlay.statuses[node as usize].row), &offer);
    }
}
