//! The parallel links that carry the packets of a selected one: those that are up and rank equal.

use super::{Forwarding, TableView};
use crate::correspondence::list_bundles;
use crate::path::Path;
use crate::replay::PathEvaluator;
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_engine::{Model, PrefixRanking, Selection};
use metaroute_network::{ArcId, Network, RouterId};
use metaroute_policy::Weight;
use smallvec::{SmallVec, smallvec};
use std::cell::RefCell;
use std::sync::Arc;

pub(crate) type Members = SmallVec<[ArcId; 4]>;

pub(crate) struct ParallelLinks {
    /// For each arc: how it shares traffic with the other links to its sender that are up.
    sharings: Vec<Sharing>,
    /// For the arcs with [`Sharing::ByWeight`] whose members depend only on the prefix of the route.
    rankings: HashMap<ArcId, Arc<PrefixRanking>>,
}

/// The results of the reference evaluator for one [`Forwarding`], whose tables must not change after the first.
#[derive(Clone, Default)]
pub(crate) struct ReplayCache(RefCell<Option<Box<ReplayResults>>>);

#[derive(Clone, Default)]
struct ReplayResults {
    /// By selected arc.
    equal_arcs: HashMap<ArcId, Members>,
    weights: Weights,
}

/// By table index and router.
type Weights = HashMap<(u32, RouterId), Weight>;

#[derive(Clone, Copy, PartialEq)]
enum Sharing {
    None,
    /// For every route, exactly the links with this index rank equal. It is that of the first of them in the bundle.
    Group(u32),
    /// Which links rank equal depends on the route.
    ByWeight,
}

/// Returns the arcs that are up and join the routers of `arc` in its direction.
pub(crate) fn list_parallel_arcs(network: &Network, arc: ArcId) -> impl Iterator<Item = ArcId> + Clone {
    let arcs = network.find_arcs(network.get_receiver(arc), network.get_sender(arc));
    arcs.iter().copied().filter(|&arc| network.is_arc_up(arc))
}

impl ParallelLinks {
    pub(crate) fn new(model: &Model) -> Self {
        let network = model.network();
        let (mut sharings, mut rankings) = (vec![Sharing::None; network.arc_count()], HashMap::default());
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
            if !is_decided && let Some(ranking) = PrefixRanking::new(model, arcs.clone().collect()).map(Arc::new) {
                rankings.extend(arcs.map(|arc| (arc, ranking.clone())));
            }
        }
        Self { sharings, rankings }
    }

    /// Returns whether [`Self::list_fixed_members`] has the same results in both.
    pub(crate) fn has_same_fixed_members(&self, other: &Self) -> bool {
        self.sharings == other.sharings
    }

    /// Returns a ranking if the members of `arc` depend on the prefix of the route, and on nothing else.
    pub(crate) fn find_prefix_ranking(&self, arc: ArcId) -> Option<&PrefixRanking> {
        self.rankings.get(&arc).map(Arc::as_ref)
    }

    pub(crate) fn has_parallel_link(&self, arc: ArcId) -> bool {
        self.sharings[arc as usize] != Sharing::None
    }

    /// Returns whether the arcs that share the traffic of `arc` depend on the route.
    #[inline]
    pub(crate) fn depends_on_route(&self, arc: ArcId) -> bool {
        self.sharings[arc as usize] == Sharing::ByWeight
    }

    pub(crate) fn arc_count(&self) -> usize {
        self.sharings.len()
    }

    /// Returns the arcs that share the traffic of `arc`, unless that depends on the route.
    pub(crate) fn list_fixed_members(&self, network: &Network, arc: ArcId) -> Option<Members> {
        match self.sharings[arc as usize] {
            Sharing::None => Some(smallvec![arc]),
            Sharing::ByWeight => None,
            group => {
                Some(list_parallel_arcs(network, arc).filter(|&other| self.sharings[other as usize] == group).collect())
            }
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
        let network = self.network;
        let view =
            self.tables.iter().find(|view| view.get_selection(network.get_receiver(arc)) != Selection::Prohibited)?;
        if let Some(ranking) = self.classes.load_parallel_links().find_prefix_ranking(arc) {
            return Some(ranking.list_equal_arcs(arc, self.classes.get_signature(view.table_index)));
        }
        let mut cache = self.replay_cache.0.borrow_mut();
        let ReplayResults { equal_arcs, weights } = &mut **cache.get_or_insert_default();
        if let Some(arcs) = equal_arcs.get(&arc) {
            return Some(arcs.clone());
        }
        let (evaluator, destination) =
            (self.classes.create_evaluator(), self.classes.get_representative(view.table_index));
        let offer = self.load_weight(&evaluator, view, network.get_sender(arc), weights)?;
        let selected = evaluator.extend_weight(destination, offer, arc).ok()?;
        let program = &self.classes.simulations[0].model().policy().program;
        let ranks_equal = |&other: &ArcId| {
            other == arc
                || evaluator
                    .extend_weight(destination, offer, other)
                    .is_ok_and(|weight| program.compare(&weight, &selected).is_eq())
        };
        let arcs: Members = list_parallel_arcs(network, arc).filter(ranks_equal).collect();
        weights.insert((view.table_index, network.get_receiver(arc)), selected);
        equal_arcs.insert(arc, arcs.clone());
        Some(arcs)
    }

    /// Returns the weight of the route of `router` in `view`. It evaluates only the hops that `weights` lacks.
    fn load_weight<'w>(
        &self,
        evaluator: &PathEvaluator,
        view: &TableView,
        router: RouterId,
        weights: &'w mut Weights,
    ) -> Option<&'w Weight> {
        let (network, destination) = (self.network, self.classes.get_representative(view.table_index));
        let (get_key, mut arcs, mut sender) = (|router| (view.table_index, router), Vec::new(), router);
        while !weights.contains_key(&get_key(sender)) {
            match view.get_selection(sender) {
                Selection::Learned(arc) if arcs.len() < network.router_count() => {
                    arcs.push(arc);
                    sender = network.get_sender(arc);
                }
                Selection::Originated => {
                    let path = Path { router: sender, arcs: Vec::new() };
                    weights.insert(get_key(sender), evaluator.evaluate_path(destination, &path).ok()?);
                }
                _ => return None,
            }
        }
        for arc in arcs.into_iter().rev() {
            let weight = evaluator.extend_weight(destination, &weights[&get_key(network.get_sender(arc))], arc).ok()?;
            weights.insert(get_key(network.get_receiver(arc)), weight);
        }
        weights.get(&get_key(router))
    }
}
