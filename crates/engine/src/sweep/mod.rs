//! Many independent failures of one stable state. Each touches only the routes that depend on it, and is undone.
//!
//! Lanes are independent, so one convergence can simulate another failure in each. See `journal/failure-sweeps.md`.

mod rounds;
mod runner;

use crate::simd::{LaneMask, iterate_lanes};
use crate::{ClassId, LANE_COUNT, Selection, Simulation};
use metaroute_network::{ArcId, LinkId, Network, RouterId};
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
        self.links.iter().map(|link| 2 * link).chain(router_arcs).flat_map(|arc| [arc, arc ^ 1])
    }
}

/// The `lanes` in which `router` selects `slot` only under a failure.
#[derive(Clone, Copy)]
struct SlotChange {
    router: RouterId,
    slot: u32,
    lanes: LaneMask,
}

/// Of `lanes`, the `equal_lanes` are those in which `arc` offers a route that ranks equal to its receiver's.
#[derive(Clone, Copy)]
struct ParallelOffer {
    arc: ArcId,
    lanes: LaneMask,
    equal_lanes: LaneMask,
}

/// What one failure does to one block.
#[derive(Clone, Default)]
struct Effect {
    /// Sorted by router.
    changes: Vec<SlotChange>,
    /// Sorted by arc. The first entry for a lane counts.
    offers: Vec<ParallelOffer>,
}

struct BlockEffects {
    class_ids: Vec<ClassId>,
    /// By failure.
    effects: Vec<Effect>,
    /// For each arc that has a parallel one, sorted by arc.
    intact_offers: Vec<ParallelOffer>,
}

/// The stable states of some classes of a simulation under each of some failures.
pub struct FailureSweeper<'a> {
    network: &'a Network,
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
        let runners = class_ids.chunks(LANE_COUNT).map(|class_ids| Runner::new(simulation, class_ids, watched));
        let blocks = runners.map(|runner| runner.run_failures(failures));
        Self { network: simulation.model().network(), blocks: blocks.collect() }
    }

    /// Visits the selections that differ from the simulation's, for each class in ascending order of routers. Failed
    /// routers have lost all their routes.
    #[inline]
    pub fn for_each_change(&self, failure_index: usize, mut visit: impl FnMut(RouterId, ClassId, Selection)) {
        for block in &self.blocks {
            for &SlotChange { router, slot, lanes } in &block.effects[failure_index].changes {
                let selection = Selection::from_slot(self.network, router, slot);
                iterate_lanes(lanes).for_each(|lane| visit(router, block.class_ids[lane], selection));
            }
        }
    }

    /// Returns whether `arc` offers a route that ranks equal to its receiver's. It must not have failed, and the receiver
    /// must have selected a parallel arc.
    pub fn offers_equal_route(&self, failure_index: Option<usize>, arc: ArcId, class: ClassId) -> bool {
        self.blocks.iter().any(|block| {
            let Some(lane) = block.class_ids.iter().position(|&other| other == class) else { return false };
            let lists =
                failure_index.map(|index| &block.effects[index].offers).into_iter().chain([&block.intact_offers]);
            let mut offers = lists.flat_map(|offers| {
                offers[offers.partition_point(|offer| offer.arc < arc)..].iter().take_while(|offer| offer.arc == arc)
            });
            offers.find(|offer| offer.lanes >> lane & 1 != 0).is_some_and(|offer| offer.equal_lanes >> lane & 1 != 0)
        })
    }
}
