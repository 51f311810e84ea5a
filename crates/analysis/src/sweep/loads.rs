//! The link loads under a failure, as a sparse change of those of the intact network.

use crate::{FailureTraffic, LinkLoad};
use itertools::Itertools;
use metaroute_network::{ArcId, Network, Rate, to_mbps};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LoadChange {
    /// Sorted by arc. No rate is zero.
    pub(super) rates: Vec<(ArcId, Rate)>,
    pub(super) dropped_rate: Rate,
}

impl LoadChange {
    pub(super) fn merge(&mut self, other: Self) {
        self.dropped_rate += other.dropped_rate;
        if self.rates.is_empty() {
            self.rates = other.rates;
        } else if !other.rates.is_empty() {
            let pairs = std::mem::take(&mut self.rates)
                .into_iter()
                .merge_join_by(other.rates, |left, right| left.0.cmp(&right.0));
            let sums = pairs.map(|pair| pair.reduce(|left, right| (left.0, left.1 + right.1)));
            self.rates = sums.filter(|&(_, rate)| rate != 0).collect();
        }
    }

    pub(super) fn get_rate(&self, arc: ArcId) -> Rate {
        self.rates.binary_search_by_key(&arc, |&(arc, _)| arc).map_or(0, |index| self.rates[index].1)
    }
}

/// The links of one side with no failure.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct IntactLoads {
    pub(super) loads: LoadChange,
    /// By arc.
    pub(super) capacities: Vec<Option<Rate>>,
    /// By arc of the change: the same direction of the same link on this side.
    pub(super) own_arcs: Vec<Option<ArcId>>,
}

/// Answers for any failure at a cost that follows the number of links whose load it changes.
pub(super) struct LoadEvaluator {
    intact: IntactLoads,
    /// The loaded arcs that have a capacity, by descending utilization.
    ranked_arcs: Vec<ArcId>,
}

impl LoadEvaluator {
    pub(super) fn new(intact: IntactLoads) -> Self {
        let mut evaluator = Self { intact, ranked_arcs: Vec::new() };
        let arcs = (evaluator.intact.loads.rates.iter())
            .filter_map(|&(arc, _)| Some((evaluator.get_utilization(&LoadChange::default(), arc)?, arc)));
        evaluator.ranked_arcs = arcs.sorted_by(|left, right| right.0.total_cmp(&left.0)).map(|(_, arc)| arc).collect();
        evaluator
    }

    /// A capacity of 0 counts as 1 bit/s.
    pub(super) fn get_utilization(&self, change: &LoadChange, arc: ArcId) -> Option<f64> {
        Some(
            (self.intact.loads.get_rate(arc) + change.get_rate(arc)) as f64
                / self.intact.capacities[arc as usize]?.max(1) as f64,
        )
    }

    pub(super) fn find_own_arc(&self, arc: ArcId) -> Option<ArcId> {
        self.intact.own_arcs[arc as usize]
    }

    /// Returns the first of the busiest of `arcs`.
    pub(super) fn find_busiest_link(
        &self,
        change: &LoadChange,
        arcs: impl Iterator<Item = ArcId>,
        network: &Network,
    ) -> Option<LinkLoad> {
        let arcs = arcs.filter_map(|arc| Some((self.get_utilization(change, arc).filter(|&value| value > 0.0)?, arc)));
        let (utilization, arc) = arcs.min_by(|left, right| right.0.total_cmp(&left.0).then(left.1.cmp(&right.1)))?;
        let [router, neighbor] =
            [arc, arc ^ 1].map(|arc| network.get_router_name(network.get_receiver(arc)).to_owned());
        let load_mbps = to_mbps(self.intact.loads.get_rate(arc) + change.get_rate(arc));
        Some(LinkLoad { router, neighbor, load_mbps, utilization: Some(utilization) })
    }

    pub(super) fn has_capacity(&self, arc: ArcId) -> bool {
        self.intact.capacities[arc as usize].is_some()
    }

    /// Returns the part of the added `rate` that exceeds the capacity of `arc`.
    pub(super) fn measure_overload(&self, arc: ArcId, rate: Rate) -> Rate {
        let capacity = self.intact.capacities[arc as usize].filter(|_| rate > 0);
        capacity.map_or(0, |capacity| (self.intact.loads.get_rate(arc) + rate - capacity).clamp(0, rate))
    }

    pub(super) fn list_overloads(&self, change: &LoadChange) -> impl Iterator<Item = (ArcId, Rate)> {
        let overloads = change.rates.iter().map(|&(arc, rate)| (arc, self.measure_overload(arc, rate)));
        overloads.filter(|&(_, overload)| overload > 0)
    }

    /// Names the busiest link if `network`, which must be this side's, is given.
    pub(super) fn summarize_change(&self, change: &LoadChange, network: Option<&Network>) -> FailureTraffic {
        let unchanged = self.ranked_arcs.iter().copied().find(|&arc| change.get_rate(arc) == 0);
        let candidates = change.rates.iter().map(|&(arc, _)| arc).chain(unchanged);
        FailureTraffic {
            dropped_mbps: to_mbps(change.dropped_rate),
            overload_mbps: to_mbps(self.list_overloads(change).map(|(_, overload)| overload).sum()),
            busiest_link: network.and_then(|network| self.find_busiest_link(change, candidates, network)),
        }
    }
}
