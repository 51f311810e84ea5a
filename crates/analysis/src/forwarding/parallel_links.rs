//! The parallel links that carry the packets of a selected one: those that are up and rank equal.

use super::Forwarding;
use crate::correspondence::list_bundles;
use crate::path::Path;
use itertools::Itertools;
use metaroute_engine::{Model, Selection};
use metaroute_network::{ArcId, Network};
use smallvec::{SmallVec, smallvec};

pub(crate) type Members = SmallVec<[ArcId; 4]>;

/// For each arc: how it shares traffic with the other links to its sender that are up.
#[derive(PartialEq)]
pub(crate) struct ParallelLinks(Vec<Sharing>);

#[derive(Clone, Copy, PartialEq)]
enum Sharing {
    None,
    /// For every route, exactly the links with this index rank equal. It is that of the first of them in the bundle.
    Group(u32),
    /// Which links rank equal depends on the route.
    ByWeight,
}

fn list_parallel_arcs(network: &Network, arc: ArcId) -> impl Iterator<Item = ArcId> + Clone {
    let arcs = network.find_arcs(network.get_receiver(arc), network.get_sender(arc));
    arcs.iter().copied().filter(|&arc| network.is_arc_up(arc))
}

impl ParallelLinks {
    pub(crate) fn new(model: &Model) -> Self {
        let network = model.network();
        let mut sharings = vec![Sharing::None; network.arc_count()];
        for bundle in list_bundles(network).filter(|bundle| bundle.len() > 1) {
            let arcs = list_parallel_arcs(network, bundle[0]);
            let is_decided = arcs
                .clone()
                .tuple_combinations()
                .all(|(first, second)| model.decide_equal_rank([first, second]).is_some());
            for arc in arcs.clone() {
                let group =
                    arcs.clone().position(|other| is_decided && model.decide_equal_rank([arc, other]) == Some(true));
                sharings[arc as usize] = group.map_or(Sharing::ByWeight, |index| Sharing::Group(index as u32));
            }
        }
        Self(sharings)
    }

    pub(crate) fn has_parallel_link(&self, arc: ArcId) -> bool {
        self.0[arc as usize] != Sharing::None
    }

    /// Returns whether the arcs that share the traffic of `arc` depend on the route.
    #[inline]
    pub(crate) fn depends_on_route(&self, arc: ArcId) -> bool {
        self.0[arc as usize] == Sharing::ByWeight
    }

    pub(crate) fn arc_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the arcs that share the traffic of `arc`, unless that depends on the route.
    pub(crate) fn list_fixed_members(&self, network: &Network, arc: ArcId) -> Option<Members> {
        match self.0[arc as usize] {
            Sharing::None => Some(smallvec![arc]),
            Sharing::ByWeight => None,
            group => Some(list_parallel_arcs(network, arc).filter(|&other| self.0[other as usize] == group).collect()),
        }
    }
}

impl Forwarding<'_> {
    /// Returns the arcs that carry the packets where a router selects `arc` for them.
    pub(crate) fn list_members(&self, arc: ArcId) -> Members {
        let members = self.classes.load_parallel_links().list_fixed_members(self.network, arc);
        let mut members = members.or_else(|| self.find_equal_arcs(arc)).unwrap_or_else(|| smallvec![arc]);
        members.retain(|arc| !self.failed_links.contains(&(*arc / 2)));
        members
    }

    /// Returns the arcs that rank equal to `arc` for the route by which its receiver forwards. Only a table that fails the
    /// audit gives `None`.
    fn find_equal_arcs(&self, arc: ArcId) -> Option<Members> {
        let (network, evaluator) = (self.network, self.classes.create_evaluator());
        let view =
            self.tables.iter().find(|view| view.get_selection(network.get_receiver(arc)) != Selection::Prohibited)?;
        let destination = self.classes.get_representative(view.table_index);
        let tail = Path::trace(network, network.get_sender(arc), |router| view.get_selection(router))?;
        let offer = evaluator.evaluate_path(destination, &tail).ok()?;
        let selected = evaluator.extend_weight(destination, &offer, arc).ok()?;
        let program = &self.classes.simulations[0].model().policy().program;
        let ranks_equal = |&other: &ArcId| {
            other == arc
                || evaluator
                    .extend_weight(destination, &offer, other)
                    .is_ok_and(|weight| program.compare(&weight, &selected).is_eq())
        };
        Some(list_parallel_arcs(network, arc).filter(ranks_equal).collect())
    }
}
