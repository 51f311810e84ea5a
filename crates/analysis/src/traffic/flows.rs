//! Sums demands along their paths.

use super::Loads;
use crate::forwarding::{Forwarding, PathForest};
use foldhash::HashMap;
use metaroute_network::{ArcId, Demand, Rate};

/// A sum of demands along their paths, or the difference of two such sums.
#[derive(Clone, Debug, Default)]
pub(crate) struct Flows {
    /// By the number of links that share a rate, and by arc: the undivided rate.
    rates: HashMap<(u32, ArcId), Rate>,
    delivered_rate: Rate,
}

impl Flows {
    /// Adds `demand`, whose rate may be negative, along its path. `forest` must hold that path of `forwarding`.
    #[inline]
    pub(crate) fn add_demand(&mut self, forwarding: &Forwarding, forest: &PathForest, demand: Demand) {
        self.delivered_rate += if forest.is_delivered(demand.router) { demand.rate } else { 0 };
        for members in forest.list_arcs(demand.router).map(|arc| forwarding.list_members(arc)) {
            members.iter().for_each(|&arc| *self.rates.entry((members.len() as u32, arc)).or_default() += demand.rate);
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        other.rates.into_iter().for_each(|(key, rate)| *self.rates.entry(key).or_default() += rate);
        self.delivered_rate += other.delivered_rate;
    }

    pub(crate) fn into_loads(self) -> Loads {
        Loads::new(self.rates.into_iter().collect(), self.delivered_rate)
    }
}
