//! The traffic on the arcs that routers select, and its division among parallel links.

use super::Loads;
use crate::forwarding::{PacketClasses, PathForest};
use crate::path::Path;
use crate::prefix_tree::PrefixTree;
use crate::replay::PathEvaluator;
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_engine::{Model, Selection};
use metaroute_network::{ArcId, Demand, DestinationId, Network, Rate, RouterId};

use rayon::prelude::*;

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
        let bundles = (0..network.router_count() as RouterId).flat_map(|router| {
            network
                .get_incoming_arcs(router)
                .chunk_by(|&left, &right| network.get_sender(left) == network.get_sender(right))
        });
        for bundle in bundles.filter(|bundle| bundle.len() > 1) {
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

    /// Returns the arcs that share the traffic of `arc`, unless that depends on the route.
    pub(crate) fn list_fixed_members(&self, network: &Network, arc: ArcId) -> Option<Vec<ArcId>> {
        match self.0[arc as usize] {
            Sharing::None => Some(vec![arc]),
            Sharing::ByWeight => None,
            group => Some(list_parallel_arcs(network, arc).filter(|&other| self.0[other as usize] == group).collect()),
        }
    }
}

/// A sum of demands along their paths, or the difference of two such sums.
#[derive(Clone, Debug, Default)]
pub(crate) struct Flows {
    /// By arc, except for those of `weighted_rates`. Empty until a demand is added.
    rates: Vec<Rate>,
    /// The rates on the arcs with [`Sharing::ByWeight`].
    weighted_rates: HashMap<(DestinationId, ArcId), Rate>,
    delivered_rate: Rate,
}

impl Flows {
    /// Adds `demand`, whose rate may be negative, along its path to `destination`. `forest` must hold that path.
    #[inline]
    pub(crate) fn add_demand(
        &mut self,
        links: &ParallelLinks,
        forest: &PathForest,
        destination: DestinationId,
        demand: Demand,
    ) {
        self.rates.resize(links.0.len(), 0);
        self.delivered_rate += if forest.is_delivered(demand.router) { demand.rate } else { 0 };
        for arc in forest.list_arcs(demand.router) {
            *match links.0[arc as usize] {
                Sharing::ByWeight => self.weighted_rates.entry((destination, arc)).or_default(),
                _ => &mut self.rates[arc as usize],
            } += demand.rate;
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.rates.resize(self.rates.len().max(other.rates.len()), 0);
        self.rates.iter_mut().zip(&other.rates).for_each(|(rate, other)| *rate += other);
        other.weighted_rates.iter().for_each(|(&key, rate)| *self.weighted_rates.entry(key).or_default() += rate);
        self.delivered_rate += other.delivered_rate;
    }

    /// Returns the destinations whose traffic crosses parallel links that the policy can rank differently.
    pub(crate) fn list_weighted_destinations(&self) -> Vec<DestinationId> {
        self.weighted_rates.keys().map(|&(destination, _)| destination).sorted_unstable().dedup().collect()
    }

    /// Divides each rate equally among the parallel links that rank equal to the selected one.
    pub(crate) fn to_loads(&self, balancer: &LoadBalancer) -> Loads {
        let LoadBalancer { links, classes, .. } = balancer;
        let network = classes.network();
        let (mut own_rates, mut shares) = (self.rates.clone(), Vec::new());
        for ((arc, rate), sharing) in (0..).zip(&mut own_rates).zip(&links.0) {
            if matches!(sharing, Sharing::Group(_)) && *rate != 0 {
                shares.push((links.list_fixed_members(network, arc).unwrap_or_default(), std::mem::take(rate)));
            }
        }
        // The destinations of a packet class have equal weights, so any one represents it.
        let mut class_rates = HashMap::<_, (DestinationId, Rate)>::default();
        for (&(destination, arc), &rate) in self.weighted_rates.iter().filter(|&(_, &rate)| rate != 0) {
            class_rates.entry((classes.get_class(destination), arc)).or_insert((destination, 0)).1 += rate;
        }
        shares.par_extend(
            class_rates.into_par_iter().map(|((_, arc), (id, rate))| (balancer.list_members(id, arc), rate)),
        );
        Loads::new(own_rates, shares.into_iter(), self.delivered_rate)
    }
}

/// Finds the parallel links that share the traffic of a selected one.
pub(crate) struct LoadBalancer<'a> {
    pub(crate) links: &'a ParallelLinks,
    classes: &'a PacketClasses,
    tree: &'a PrefixTree,
    evaluator: PathEvaluator<'a>,
}

impl<'a> LoadBalancer<'a> {
    pub(crate) fn new(links: &'a ParallelLinks, classes: &'a PacketClasses, tree: &'a PrefixTree) -> Self {
        Self { links, classes, tree, evaluator: classes.create_evaluator() }
    }

    /// Returns the arcs that carry the packets of `destination` where a router selects `arc` for them.
    pub(crate) fn list_members(&self, destination: DestinationId, arc: ArcId) -> Vec<ArcId> {
        let members = self.links.list_fixed_members(self.classes.network(), arc);
        members.or_else(|| find_equal_arcs(self, destination, arc)).unwrap_or_else(|| vec![arc])
    }
}

/// Returns the arcs that rank equal to `arc` for the route by which its receiver forwards the packets of `destination`.
/// Only a table that fails the audit gives `None`.
fn find_equal_arcs(
    LoadBalancer { evaluator, classes, tree, .. }: &LoadBalancer,
    destination: DestinationId,
    arc: ArcId,
) -> Option<Vec<ArcId>> {
    let network = classes.network();
    let (destination, table) = std::iter::successors(Some(destination), |&id| tree.parents[id as usize])
        .filter_map(|id| Some((id, classes.find_table(id)?)))
        .find(|(_, table)| table.get_selection(network.get_receiver(arc)) != Selection::Prohibited)?;
    let tail = Path::trace(network, network.get_sender(arc), |router| table.get_selection(router))?;
    let offer = evaluator.evaluate_path(destination, &tail).ok()?;
    let selected = evaluator.extend_weight(destination, &offer, arc).ok()?;
    let program = &classes.simulations[0].model().policy().program;
    let ranks_equal = |&other: &ArcId| {
        other == arc
            || evaluator
                .extend_weight(destination, &offer, other)
                .is_ok_and(|weight| program.compare(&weight, &selected).is_eq())
    };
    Some(list_parallel_arcs(network, arc).filter(ranks_equal).collect())
}
