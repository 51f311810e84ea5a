//! Many independent failures of one stable state. Each touches only the routes that depend on it, and is undone.
//!
//! Lanes are independent, so one convergence can simulate another failure in each. See `journal/failure-sweeps.md`.

mod corrections;
mod dependencies;
mod footprints;
mod overlay;
mod pairs;
mod rounds;
mod runner;
mod sessions;
mod watch;

use crate::simd::{LaneMask, iterate_lanes};
use crate::ties::TieUpdate;
use crate::{ClassId, LANE_COUNT, Selection, Simulation, Table};
use metaroute_network::{ArcId, LinkId, Network, RouterId};
pub use pairs::{LaneEffect, PairBlock, PairVisitor};
use runner::Runner;

/// Links and routers that fail together.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Failure {
    pub links: Vec<LinkId>,
    pub routers: Vec<RouterId>,
}

impl Failure {
    fn list_arcs(&self, network: &Network) -> impl Iterator<Item = ArcId> {
        let router_arcs = self.routers.iter().flat_map(|&router| network.get_incoming_arcs(router)).copied();
        self.links.iter().map(|link| link.forward_arc()).chain(router_arcs).flat_map(|arc| [arc, arc.reverse()])
    }
}

/// The `lanes` in which `router` selects `slot` only under a failure.
#[derive(Clone, Copy)]
struct SlotChange {
    router: RouterId,
    slot: u32,
    lanes: LaneMask,
}

/// What one failure does to one block.
#[derive(Clone, Default)]
struct Effect {
    /// Sorted by router.
    changes: Vec<SlotChange>,
    /// Sorted by bit. The first entry for a lane counts.
    ties: Vec<TieUpdate>,
    /// As `ties`, for the routers that discard. A bit is the id of a router.
    discards: Vec<TieUpdate>,
    /// The routers whose weight may have changed. They are recorded only on request.
    reranked_routers: Vec<(RouterId, LaneMask)>,
}

struct BlockEffects {
    class_ids: Vec<ClassId>,
    /// By failure.
    effects: Vec<Effect>,
}

/// The stable states of some classes of a simulation under each of some failures.
pub struct FailureSweeper<'a> {
    simulation: &'a Simulation,
    blocks: Vec<BlockEffects>,
}

impl<'a> FailureSweeper<'a> {
    /// Converges `class_ids` under each of `failures`, on the calling thread. The other methods take an index into those.
    pub fn new(simulation: &'a Simulation, class_ids: &[ClassId], failures: &[&Failure]) -> Self {
        Self::for_routers(simulation, class_ids, failures, None)
    }

    /// As [`Self::new`], but if all `watched` routers have a route of a class, and a failure leaves their paths the same,
    /// its other changes in that class may be missing.
    pub fn for_routers(
        simulation: &'a Simulation,
        class_ids: &[ClassId],
        failures: &[&Failure],
        watched: Option<&[RouterId]>,
    ) -> Self {
        let mut sweeper = Self::with_fixed_model(simulation, class_ids, failures, watched);
        sweeper.correct_effects(failures);
        sweeper
    }

    /// As [`Self::for_routers`], but failures change only arcs and IGP paths.
    fn with_fixed_model(
        simulation: &'a Simulation,
        class_ids: &[ClassId],
        failures: &[&Failure],
        watched: Option<&[RouterId]>,
    ) -> Self {
        let bindings = simulation.model().bindings();
        let run_block = |class_ids: &[ClassId]| match bindings.find_session_overlay() {
            None => Runner::new(simulation, class_ids, LANE_COUNT / class_ids.len(), watched).run_failures(failures),
            // Every effect is then a correction.
            Some(bound) if bound.overlay.has_add_path => {
                BlockEffects { class_ids: class_ids.to_vec(), effects: vec![Effect::default(); failures.len()] }
            }
            // All lanes share one IGP, and so one failure.
            Some(_) => Runner::new(simulation, class_ids, 1, None).run_failures(failures),
        };
        Self { simulation, blocks: class_ids.chunks(LANE_COUNT).map(run_block).collect() }
    }

    /// Visits the selections that differ from the simulation's, for each class in ascending order of routers. Failed
    /// routers have lost all their routes.
    #[inline]
    pub fn for_each_change(&self, failure_index: usize, mut visit: impl FnMut(RouterId, ClassId, Selection)) {
        for block in &self.blocks {
            for &SlotChange { router, slot, lanes } in &block.effects[failure_index].changes {
                let selection = Selection::from_slot(self.simulation.model().network(), router, slot);
                iterate_lanes(lanes).for_each(|lane| visit(router, block.class_ids[lane], selection));
            }
        }
    }

    /// Visits each arc that is a tie either only under the failure or only without it, for each class in ascending order of receivers.
    pub fn for_each_tie_change(&self, failure_index: usize, mut visit: impl FnMut(ArcId, ClassId)) {
        let bundles = &self.simulation.graph.format.bundles;
        let was_tie = |table: &Table, bit| table.ties.contains(bit);
        self.for_each_toggle(
            |effects| &effects[failure_index].ties,
            was_tie,
            |bit, class| visit(bundles.get_arc(bit), class),
        );
    }

    /// Visits each router that discards either only under the failure or only without it, for each class in ascending order.
    pub fn for_each_discard_change(&self, failure_index: usize, mut visit: impl FnMut(RouterId, ClassId)) {
        let was_discard = |table: &Table, bit| table.discards.contains(bit);
        self.for_each_toggle(
            |effects| &effects[failure_index].discards,
            was_discard,
            |bit, class| visit(RouterId(bit), class),
        );
    }

    /// Visits each bit and class for which the first update differs from `was_set`.
    #[inline]
    fn for_each_toggle(
        &self,
        get_updates: impl Fn(&[Effect]) -> &[TieUpdate],
        was_set: impl Fn(&Table, u32) -> bool,
        mut visit: impl FnMut(u32, ClassId),
    ) {
        for BlockEffects { class_ids, effects } in &self.blocks {
            for updates in get_updates(effects).chunk_by(|left, right| left.bit == right.bit) {
                let mut unseen_lanes = LaneMask::MAX >> (LANE_COUNT - class_ids.len());
                for &TieUpdate { bit, lanes, tied_lanes } in updates {
                    let changed = iterate_lanes(lanes & unseen_lanes).filter(|&lane| {
                        was_set(self.simulation.get_table(class_ids[lane]), bit) != (tied_lanes >> lane & 1 != 0)
                    });
                    changed.for_each(|lane| visit(bit, class_ids[lane]));
                    unseen_lanes &= !lanes;
                }
            }
        }
    }
}

impl crate::Model {
    /// Returns whether a failure changes a route only through a chain of changed routes of neighbors, to the same prefix.
    pub fn has_local_failures(&self) -> bool {
        self.witnesses.is_none() && self.bindings().overlay().is_none_or(|bound| !bound.depends_on_failures())
    }
}
