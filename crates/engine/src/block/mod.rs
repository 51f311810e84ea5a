//! A block: the routes of up to [`LANE_COUNT`] destination classes at each node, with their weights.
//!
//! The protocol keeps one invariant: a route ranks strictly worse than the current route of its next hop. So next
//! hops form a forest, a route's path is its chain of next hops, and an offer whose path contains a router ranks
//! worse than that router's own route, which makes the router refuse it. A route that would get worse is withdrawn
//! together with every route whose path contains it, before any of those routers selects again.

mod audit;
mod export;
mod extend;
mod heard;
mod in_place;
mod inputs;
mod interpreter;
mod kernel;
mod lane_counts;
mod offer;
mod overlay;
mod prefetch;
mod protocol;
mod repair;
mod route_tests;
mod sampling;
mod spares;
mod storage;
#[cfg(test)]
mod tests;
mod ties;
mod undo;
mod weight_codec;
mod worklist;

pub(crate) use export::ranks_before;
pub(crate) use overlay::{SlotLanes, SlotTable};
pub(crate) use repair::{Candidate, OutdatedTable};
pub(crate) use route_tests::RouteTester;
pub(crate) use weight_codec::{SetHashes, WeightReferences};
pub(crate) use worklist::NodeLanes;

use crate::compile::PROHIBITED_KEY;
use crate::graph::{Graph, NodeIndex};
use crate::schedule::{ASCENT_PHASE, LAST_PHASE, Phase};
use crate::simd::{InstructionSet, LANE_COUNT, LaneMask, Word, allocate_words};
use crate::{ClassId, Classes, Model};
use inputs::Inputs;
use lane_counts::LaneCounts;
use worklist::Worklist;

pub(crate) const NO_ROUTES: Word = Word([PROHIBITED_KEY; LANE_COUNT]);

/// The working memory for one block at a time. Every method takes the model and graph that `new` was given.
pub(crate) struct Block {
    instruction_set: InstructionSet,
    inputs: Inputs,
    state: State,
    snapshot: undo::Snapshot,
}

/// What the protocol changes.
struct State {
    /// One row of `word_count` words for each node. The payload of a prohibited lane is unspecified.
    routes: Vec<Word>,
    /// The row being extended, the result of its steps, and the operand masks that they leave.
    scratch: Vec<Word>,
    worklist: Worklist,
    /// The routes that are yet to be advertised over the deferred edges.
    deferred_advertisements: NodeLanes,
    /// The deferred advertisements and the reselections that wait for a later phase.
    postponed_advertisements: NodeLanes,
    postponed_reselections: NodeLanes,
    /// For each node and [`Reach`](crate::graph::Reach), the lanes in which a neighbor may have selected its route.
    offered_lanes: Vec<[LaneMask; 2]>,
    /// The routes that are yet to be withdrawn.
    withdrawals: NodeLanes,
    /// For each node, the routes that have been withdrawn since the block was loaded. All others have only improved.
    withdrawn_lanes: Vec<LaneMask>,
    /// The routes that may have changed since `load_classes` or `revert_changes`.
    changes: NodeLanes,
    change_counts: LaneCounts,
    /// Whether the block converges in phases from empty tables, so that most nodes act in the order of their indexes.
    is_dense: bool,
    /// Whether the block is repaired [in place](in_place), which counts no route changes.
    is_in_place: bool,
    /// Set by a probe, which leaves every lane of `routes` prohibited.
    has_no_routes: bool,
    /// Set during a repair, in which only some of `routes` are valid.
    overlay: Option<Box<overlay::Overlay>>,
}

impl State {
    fn new(model: &Model, graph: &Graph) -> Self {
        let node_count = graph.routers.len();
        Self {
            routes: Vec::new(),
            scratch: vec![Word([0; LANE_COUNT]); 2 * model.layout.word_count + model.layout.key_word_count],
            worklist: Worklist::new(node_count),
            deferred_advertisements: NodeLanes::new(node_count),
            postponed_advertisements: NodeLanes::new(node_count),
            postponed_reselections: NodeLanes::new(node_count),
            offered_lanes: vec![[0; 2]; node_count],
            withdrawals: NodeLanes::new(node_count),
            withdrawn_lanes: vec![0; node_count],
            changes: NodeLanes::new(node_count),
            change_counts: LaneCounts::ZERO,
            is_dense: false,
            is_in_place: false,
            has_no_routes: false,
            overlay: None,
        }
    }

    /// Each row keeps its routes, or has none.
    fn resize_routes(&mut self, model: &Model, graph: &Graph) {
        let word_count = graph.routers.len() * model.layout.word_count;
        if self.routes.capacity() < word_count {
            self.routes = allocate_words(word_count);
        }
        self.routes.resize(word_count, NO_ROUTES);
    }

    fn reset(&mut self, offered_lanes: LaneMask) {
        self.changes.clear();
        self.offered_lanes.fill([offered_lanes; 2]);
        self.withdrawn_lanes.fill(0);
        self.worklist.phase = LAST_PHASE;
        self.change_counts = LaneCounts::ZERO;
        (self.is_dense, self.is_in_place, self.has_no_routes) = (false, false, false);
    }
}

impl Block {
    pub(crate) fn new(model: &Model, graph: &Graph) -> Self {
        Self::from_state(model, graph, State::new(model, graph))
    }

    fn from_state(model: &Model, graph: &Graph, state: State) -> Self {
        let inputs = Inputs::new(model, graph);
        Self { instruction_set: InstructionSet::list_supported()[0], inputs, state, snapshot: Default::default() }
    }

    /// Starts on the classes `class_ids`, with no routes. The previous block must have converged.
    pub(crate) fn load_classes(&mut self, model: &Model, graph: &Graph, classes: &Classes, class_ids: &[ClassId]) {
        for row in self.state.routes.chunks_mut(model.layout.word_count).take_while(|_| !self.state.has_no_routes) {
            row[..model.layout.key_word_count].fill(NO_ROUTES);
        }
        self.state.resize_routes(model, graph);
        self.state.reset(0);
        self.state.overlay = None;
        self.load_inputs((model, graph), (classes, class_ids), None, |state, node, lane| {
            state.worklist.schedule_node(node).reselections |= 1 << lane;
        });
    }

    /// Returns the lanes of `class_ids` whose routes leave the levels of the schedule. Those of the others reach few routers.
    /// It runs only the first phase. The block must be loaded before its next use.
    pub(crate) fn probe_classes(
        &mut self,
        model: &Model,
        graph: &Graph,
        classes: &Classes,
        class_ids: &[ClassId],
    ) -> LaneMask {
        self.load_classes(model, graph, classes, class_ids);
        self.enter_phase(graph, ASCENT_PHASE);
        self.converge(model, graph);
        let (state, mut lanes) = (&mut self.state, 0);
        state.worklist.drain_tasks(|node, tasks| {
            lanes |= tasks.advertisements | tasks.reselections;
            state.changes.insert(node, LaneMask::MAX);
        });
        while let Some((node, _)) = state.changes.pop() {
            state.routes[node as usize * model.layout.word_count..][..model.layout.key_word_count].fill(NO_ROUTES);
        }
        state.postponed_advertisements.clear();
        state.postponed_reselections.clear();
        state.has_no_routes = true;
        lanes
    }

    /// Exchanges the memory of the routes, and discards them. The block must be loaded before its next use.
    pub(crate) fn replace_route_buffer(&mut self, mut buffer: Vec<Word>) -> Vec<Word> {
        buffer.clear();
        std::mem::replace(&mut self.state.routes, buffer)
    }

    pub(crate) fn classes(&self) -> &[ClassId] {
        &self.inputs.classes
    }

    /// The lanes that hold a class.
    pub(crate) fn used_lanes(&self) -> LaneMask {
        LaneMask::MAX >> (LANE_COUNT - self.inputs.classes.len())
    }

    pub(crate) fn get_routes(&self, model: &Model, node: NodeIndex) -> &[Word] {
        &self.state.routes[node as usize * model.layout.word_count..][..model.layout.word_count]
    }

    #[cfg(test)]
    fn get_routes_mut(&mut self, model: &Model, node: NodeIndex) -> &mut [Word] {
        &mut self.state.routes[node as usize * model.layout.word_count..][..model.layout.word_count]
    }

    #[inline]
    pub(crate) fn get_slot(&self, model: &Model, node: NodeIndex, lane: usize) -> u32 {
        (self.get_routes(model, node)[model.layout.key_word_count - 1].0[lane] & model.layout.slot_mask) as u32
    }

    /// Makes the next `converge` withdraw these routes, and every route whose path contains them.
    pub(crate) fn request_withdrawal(&mut self, node: NodeIndex, lanes: LaneMask) {
        self.state.withdrawals.insert(node, lanes);
    }

    /// Makes the next `converge` compare all candidates of these routes.
    pub(crate) fn request_reselection(&mut self, node: NodeIndex, lanes: LaneMask) {
        if lanes != 0 {
            self.state.worklist.schedule_node(node).reselections |= lanes;
        }
    }

    /// Limits `converge` to `phase`. A block is loaded in the last one.
    pub(crate) fn enter_phase(&mut self, graph: &Graph, phase: Phase) {
        self.state.is_dense = self.state.overlay.is_none() && phase > ASCENT_PHASE;
        let State { worklist, postponed_advertisements, postponed_reselections, .. } = &mut self.state;
        let get_phases = |node: NodeIndex| graph.properties[node as usize].phases;
        worklist.phase = phase;
        postponed_advertisements.extract_nodes(
            |node| get_phases(node).deferred <= phase,
            |node, lanes| worklist.schedule_node(node).deferred_advertisements |= lanes,
        );
        postponed_reselections.extract_nodes(
            |node| get_phases(node).reselection <= phase,
            |node, lanes| worklist.schedule_node(node).reselections |= lanes,
        );
    }

    pub(crate) fn phase(&self) -> Phase {
        self.state.worklist.phase
    }

    pub(crate) fn get_withdrawn_lanes(&self, node: NodeIndex) -> LaneMask {
        self.state.withdrawn_lanes[node as usize]
    }

    /// Returns and forgets some routes whose weight or path may have changed.
    pub(crate) fn pop_change(&mut self) -> Option<(NodeIndex, LaneMask)> {
        self.state.changes.pop()
    }

    /// The number of selections that have changed in each lane since `load_classes`.
    pub(crate) fn change_counts(&self) -> [u64; LANE_COUNT] {
        self.state.change_counts.compute_counts()
    }
}
