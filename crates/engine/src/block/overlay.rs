//! The routes of stable tables, restored only where the protocol reads them.
//!
//! A route is *restored* once its weight has been recomputed along its path in the table, and *resident* once that has
//! been copied to the block's routes. Before a router acts it is *expanded*: it and all its neighbors become resident.

use super::kernel::{Kernel, Variant, dispatch_kernel};
use super::{Block, NO_ROUTES, State};
use crate::graph::{Graph, NodeIndex};
use crate::simd::{LANE_COUNT, LaneMask, Simd, Word, iterate_lanes};
use crate::table::{ORIGINATED_SLOT, PROHIBITED_SLOT};
use crate::{ClassId, Classes, Model, Table};
use metaroute_network::RouterId;
use std::sync::Arc;

/// A slot, and the lanes in which it is selected.
pub(crate) type SlotLanes = (u32, LaneMask);

/// The selections of the classes of a block. It has every router on the path of each route that it has.
pub(crate) trait SlotTable: Send + Sync {
    /// Appends the selections of `router` in `lanes`, except the prohibited ones.
    fn list_slots(&self, router: RouterId, lanes: LaneMask, slots: &mut Vec<SlotLanes>);

    /// Returns the lanes in which the remote `router` has advertised its route.
    fn get_imported_lanes(&self, router: RouterId) -> LaneMask;
}

/// The table of each lane, which hosts every router.
impl SlotTable for Vec<Arc<Table>> {
    fn list_slots(&self, router: RouterId, mut lanes: LaneMask, slots: &mut Vec<SlotLanes>) {
        // Independent loads overlap their cache misses.
        let mut row = [PROHIBITED_SLOT; LANE_COUNT];
        iterate_lanes(lanes).for_each(|lane| row[lane] = self[lane].get_slot(router.index()));
        while let Some(&slot) = row.get(lanes.trailing_zeros() as usize) {
            let matching =
                lanes & (0..LANE_COUNT).fold(0, |mask, lane| mask | LaneMask::from(row[lane] == slot) << lane);
            slots.extend((slot != PROHIBITED_SLOT).then_some((slot, matching)));
            lanes &= !matching;
        }
    }

    fn get_imported_lanes(&self, _: RouterId) -> LaneMask {
        0
    }
}

pub(super) struct Overlay {
    pub(super) table: Arc<dyn SlotTable>,
    pub(super) statuses: Vec<NodeStatus>,
    /// The nodes that have a restored or an outdated lane.
    pub(super) nodes: Vec<NodeIndex>,
    /// The restored routes. One whose path has become prohibited has a slot but no weight. Row 0 has no routes.
    old_routes: Vec<Word>,
    slots: Vec<SlotLanes>,
    stack: Vec<Frame>,
    /// The edges of the nodes that each lane has expanded, times its share of [`LANE_COUNT`].
    costs: Word,
    /// The cost over which a lane is abandoned.
    budget: u64,
    /// The lanes that have not been abandoned.
    pub(super) active_lanes: LaneMask,
    /// An estimate of the edges that routes have been extended over.
    pub(super) extension_count: usize,
}

#[derive(Clone, Copy, Default)]
pub(super) struct NodeStatus {
    /// The row in `old_routes`.
    row: u32,
    pub(super) restored: LaneMask,
    pub(super) resident: LaneMask,
    pub(super) expanded: LaneMask,
    /// See [`super::in_place`].
    pub(super) outdated: LaneMask,
}

/// One step in restoring `lanes` of `node`.
struct Frame {
    node: NodeIndex,
    lanes: LaneMask,
    step: RestoreStep,
}

enum RestoreStep {
    ReadSlots,
    /// Extends the sender's routes over the incoming edge with this index.
    Extend(usize),
    /// Copies the routes of this path node to a remote node.
    Import(NodeIndex),
}

impl Overlay {
    fn new(node_count: usize, table: Arc<dyn SlotTable>) -> Self {
        Self {
            table,
            statuses: vec![NodeStatus::default(); node_count],
            nodes: Vec::new(),
            old_routes: Vec::new(),
            slots: Vec::new(),
            stack: Vec::new(),
            costs: Word([0; LANE_COUNT]),
            budget: 0,
            active_lanes: 0,
            extension_count: 0,
        }
    }

    #[inline]
    pub(super) fn mark_outdated(&mut self, node: NodeIndex, lanes: LaneMask) {
        let status = &mut self.statuses[node as usize];
        self.nodes.extend((status.restored | status.outdated == 0).then_some(node));
        status.outdated |= lanes;
    }

    pub(super) fn release_table(&mut self) {
        self.table = Arc::new(Vec::new());
    }
}

impl Block {
    /// Starts on the `table` of `class_ids` with no route resident. The previous block must have converged.
    pub(crate) fn load_overlay(
        &mut self,
        (model, graph): (&Model, &Graph),
        (classes, class_ids): (&Classes, &[ClassId]),
        table: Arc<dyn SlotTable>,
        budget: u64,
    ) {
        self.load_inputs((model, graph), (classes, class_ids), Some(&*table), |_, _, _| ());
        let (used_lanes, state) = (self.used_lanes(), &mut self.state);
        state.resize_routes(model, graph);
        state.reset(LaneMask::MAX);
        let overlay = state.overlay.get_or_insert_with(|| Box::new(Overlay::new(graph.node_count, table.clone())));
        overlay.nodes.drain(..).for_each(|node| overlay.statuses[node as usize] = NodeStatus::default());
        overlay.old_routes.resize(model.layout.word_count, NO_ROUTES);
        (overlay.table, overlay.active_lanes, overlay.extension_count) = (table, used_lanes, 0);
        (overlay.costs, overlay.budget) = (Word([0; LANE_COUNT]), budget.min(i64::MAX as u64));
    }

    /// Returns the cost of the repair since `load_overlay`, in extensions over one edge.
    pub(crate) fn get_repair_cost(&self) -> usize {
        self.state.overlay.as_ref().map_or(0, |overlay| overlay.extension_count)
    }

    /// Returns the lanes of `node` whose routes the block has. Without an overlay, it has all.
    #[inline]
    pub(crate) fn get_resident_lanes(&self, node: NodeIndex) -> LaneMask {
        self.state.overlay.as_ref().map_or(LaneMask::MAX, |overlay| overlay.statuses[node as usize].resident)
    }

    /// Makes `lanes` of `node` resident, and returns those that are routed.
    pub(crate) fn restore_node(&mut self, model: &Model, graph: &Graph, node: NodeIndex, lanes: LaneMask) -> LaneMask {
        let State { overlay, routes, scratch, .. } = &mut self.state;
        dispatch_kernel!(self, model, graph, |kernel| {
            if let Some(overlay) = overlay {
                kernel.make_resident(overlay, (routes, scratch), node, lanes);
            }
            lanes & kernel.find_routed_lanes(kernel.get_row(routes, node))
        })
    }

    /// Advertises `lanes` of the remote `node` again after their withdrawal, with their restored weights.
    pub(crate) fn readvertise_routes(&mut self, model: &Model, graph: &Graph, node: NodeIndex, lanes: LaneMask) {
        let overlay = self.state.overlay.take().expect("the block has an overlay");
        let start = overlay.statuses[node as usize].row as usize * model.layout.word_count;
        self.import_routes((model, graph), node, lanes, &overlay.old_routes[start..]);
        self.state.overlay = Some(overlay);
    }
}

impl<S: Simd, V: Variant> Kernel<'_, S, V> {
    /// Lets `node` act in `lanes`, and returns those that have not been abandoned.
    #[inline(always)]
    pub(super) fn prepare_node(self, state: &mut State, node: NodeIndex, lanes: LaneMask) -> LaneMask {
        let Some(overlay) = &mut state.overlay else { return lanes };
        let edge_count = self.graph.outgoing.get_range(node).len();
        let missing = self.charge_lanes(overlay, edge_count, lanes & !overlay.statuses[node as usize].expanded);
        if missing != 0 {
            self.expand_node(overlay, (&mut state.routes, &mut state.scratch), node, missing);
        }
        lanes & overlay.active_lanes
    }

    /// Adds `edge_count` to the costs of `lanes`, and returns those that have not been abandoned.
    #[inline(always)]
    pub(super) fn charge_lanes(self, overlay: &mut Overlay, edge_count: usize, lanes: LaneMask) -> LaneMask {
        let lanes = lanes & overlay.active_lanes;
        if lanes != 0 {
            let cost = (edge_count * LANE_COUNT) as u64 / u64::from(lanes.count_ones());
            self.add_to_lanes(&mut overlay.costs, lanes, cost);
            overlay.active_lanes &= !self.simd.compare_less(&Word([overlay.budget; LANE_COUNT]), &overlay.costs);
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
        overlay.extension_count += 2 * self.graph.outgoing.get_range(node).len();
        self.simd.vectorize(
            #[inline(always)]
            || {
                self.make_resident(overlay, (routes, scratch), node, lanes);
                for adjacency in [&self.graph.incoming, &self.graph.outgoing] {
                    for edge in &adjacency.edges[adjacency.get_range(node)] {
                        self.make_resident(overlay, (routes, scratch), edge.node, lanes);
                    }
                }
            },
        )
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
            self.restore_routes(overlay, scratch, node, missing);
            overlay.statuses[node as usize].resident |= missing;
            for (word, old) in self.get_row_mut(routes, node).iter_mut().zip(self.get_old_row(overlay, node)) {
                self.simd.copy_lanes(word, missing, old);
            }
        }
    }

    #[inline(always)]
    pub(super) fn get_old_row(self, overlay: &Overlay, node: NodeIndex) -> &[Word] {
        self.get_row(&overlay.old_routes, overlay.statuses[node as usize].row)
    }

    /// Restores `lanes` of `node`, which may be a path node, and of the routers on its paths.
    #[inline(never)]
    pub(super) fn restore_routes(self, overlay: &mut Overlay, scratch: &mut [Word], node: NodeIndex, lanes: LaneMask) {
        self.simd.vectorize(
            #[inline(always)]
            || {
                self.restore_slots(overlay, node, lanes);
                while let Some(Frame { node, lanes, step }) = overlay.stack.pop() {
                    match step {
                        RestoreStep::ReadSlots => self.restore_slots(overlay, node, lanes),
                        RestoreStep::Extend(index) => {
                            let incoming = &self.graph.incoming;
                            overlay.extension_count += 1;
                            let [row, source] = self.borrow_old_rows(overlay, [node, incoming.edges[index].node]);
                            let routed = lanes & self.find_routed_lanes(source);
                            if routed != 0 {
                                self.accept_offer(row, &self.extend(incoming, index, source, routed, scratch));
                            }
                        }
                        RestoreStep::Import(path_node) => {
                            let [row, source] = self.borrow_old_rows(overlay, [node, path_node]);
                            self.copy_weights(row, lanes & self.find_routed_lanes(source), source);
                        }
                    }
                }
            },
        )
    }

    #[inline(always)]
    fn restore_slots(self, overlay: &mut Overlay, node: NodeIndex, lanes: LaneMask) {
        let Overlay { table, statuses, nodes, old_routes, slots, stack, .. } = overlay;
        let (status, router) = (&mut statuses[node as usize], self.graph.get_router(node));
        let lanes = lanes & !status.restored;
        if lanes == 0 {
            return;
        }
        nodes.extend((status.restored | status.outdated == 0).then_some(node));
        status.restored |= lanes;
        let mut imported = 0;
        match self.graph.properties.get(node as usize) {
            Some(properties) if !properties.is_hosted => imported = lanes & table.get_imported_lanes(router),
            _ => table.list_slots(router, lanes, slots),
        }
        if status.row == 0 && (imported != 0 || !slots.is_empty()) {
            status.row = (old_routes.len() / self.word_count()) as u32;
            old_routes.extend_from_within(..self.word_count());
        }
        let row = self.get_row_mut(old_routes, status.row);
        let mut push_frames = |sender: NodeIndex, lanes, step| {
            stack.push(Frame { node, lanes, step });
            if lanes & !statuses[sender as usize].restored != 0 {
                stack.push(Frame { node: sender, lanes, step: RestoreStep::ReadSlots });
            }
        };
        if imported != 0 {
            let path_node = self.graph.get_path_node(router);
            push_frames(path_node, imported, RestoreStep::Import(path_node));
        }
        while let Some((slot, lanes)) = slots.pop() {
            self.add_to_lanes(&mut row[self.last_key_index()], lanes, slot.into());
            if let Some(index) = self.graph.find_incoming_edge(node, slot, self.slot_mask) {
                push_frames(self.graph.incoming.edges[index].node, lanes, RestoreStep::Extend(index));
            } else if let Some(offer) = self.offer_originations(node, lanes).filter(|_| slot == ORIGINATED_SLOT) {
                self.accept_offer(row, &offer);
            }
        }
    }

    #[inline(always)]
    fn borrow_old_rows(self, overlay: &mut Overlay, nodes: [NodeIndex; 2]) -> [&mut [Word]; 2] {
        let get_range = |node: NodeIndex| {
            let start = overlay.statuses[node as usize].row as usize * self.word_count();
            start..start + self.word_count()
        };
        let ranges = [get_range(nodes[0]), get_range(nodes[1])];
        overlay.old_routes.get_disjoint_mut(ranges).expect("a node that has a route has its own row")
    }
}
