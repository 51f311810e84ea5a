//! Sums demands along their paths.

use super::Loads;
use crate::forwarding::Forwarding;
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
    /// Adds `demand`, whose rate may be negative, along its path.
    #[inline]
    pub(crate) fn add_demand(&mut self, forwarding: &Forwarding, demand: Demand) {
        self.delivered_rate += forwarding
            .forward_demand(demand, |arc, rate, divisor| *self.rates.entry((divisor, arc)).or_default() += rate);
    }

    pub(crate) fn merge(&mut self, other: Self) {
        other.rates.into_iter().for_each(|(key, rate)| *self.rates.entry(key).or_default() += rate);
        self.delivered_rate += other.delivered_rate;
    }

    pub(crate) fn into_loads(self) -> Loads {
        Loads::new(self.rates.into_iter().collect(), self.delivered_rate)
    }
}
