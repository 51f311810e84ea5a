//! The traffic on the arcs that routers select, and its division among parallel links.

use super::Loads;
use crate::forwarding::{PacketClasses, ParallelLinks, PathForest};
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_network::{ArcId, Demand, DestinationId, Rate};
use rayon::prelude::*;

/// A sum of demands along their paths, or the difference of two such sums.
#[derive(Clone, Debug, Default)]
pub(crate) struct Flows {
    /// By arc, except for those of `weighted_rates`. Empty until a demand is added.
    rates: Vec<Rate>,
    /// The rates on the arcs for which [`ParallelLinks::depends_on_route`].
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
        self.rates.resize(links.arc_count(), 0);
        self.delivered_rate += if forest.is_delivered(demand.router) { demand.rate } else { 0 };
        for arc in forest.list_arcs(demand.router) {
            *match links.depends_on_route(arc) {
                true => self.weighted_rates.entry((destination, arc)).or_default(),
                false => &mut self.rates[arc as usize],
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
    pub(crate) fn to_loads(&self, classes: &PacketClasses) -> Loads {
        let (network, links) = (classes.network(), classes.load_parallel_links());
        let (mut own_rates, mut shares) = (self.rates.clone(), Vec::new());
        for (arc, rate) in (0..).zip(&mut own_rates) {
            if links.has_parallel_link(arc) && *rate != 0 {
                shares.push((links.list_fixed_members(network, arc).unwrap_or_default(), std::mem::take(rate)));
            }
        }
        // The destinations of a packet class have equal weights.
        let mut class_rates = HashMap::<_, Rate>::default();
        for (&(destination, arc), &rate) in self.weighted_rates.iter().filter(|&(_, &rate)| rate != 0) {
            *class_rates.entry((classes.get_class(destination), arc)).or_default() += rate;
        }
        shares.par_extend(
            class_rates
                .into_par_iter()
                .map(|((class, arc), rate)| (classes.get_forwarding(class, true).list_members(arc), rate)),
        );
        Loads::new(own_rates, shares.into_iter(), self.delivered_rate)
    }
}
