//! The link loads under a failure, as a sparse change of those of the intact network.

use crate::LinkLoad;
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

    pub(super) fn scale_rates(&self, factor: Rate) -> Self {
        let rates = self.rates.iter().map(|&(arc, rate)| (arc, factor * rate));
        Self { rates: rates.collect(), dropped_rate: factor * self.dropped_rate }
    }

    /// `arcs` must be in ascending order.
    pub(super) fn select_arcs(&self, arcs: impl Iterator<Item = ArcId>) -> Self {
        let pairs = self.rates.iter().merge_join_by(arcs, |(left, _), right| left.cmp(right));
        Self { rates: pairs.filter_map(|pair| Some(*pair.both()?.0)).collect(), dropped_rate: self.dropped_rate }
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

impl IntactLoads {
    pub(super) fn merge(&mut self, other: Self) {
        self.loads.merge(other.loads);
        if self.capacities.is_empty() {
            (self.capacities, self.own_arcs) = (other.capacities, other.own_arcs);
        }
    }

    /// Gives this base the capacity that `change` has, or lacks, for each link whose capacity only one of them has.
    /// Filling in or emptying that cell does not change the link.
    pub(super) fn align_unknown_capacities(&mut self, change: &Self) {
        for (&own_arc, &capacity) in self.own_arcs.iter().zip(&change.capacities) {
            if let Some(arc) = own_arc.filter(|&arc| self.capacities[arc.index()].is_none() || capacity.is_none()) {
                self.capacities[arc.index()] = capacity;
            }
        }
    }
}

/// Answers for any failure at a cost that follows the number of links whose load it changes.
pub(super) struct LoadEvaluator {
    intact: IntactLoads,
    /// The loads of `intact`, by arc.
    rates: Vec<Rate>,
    /// The loaded arcs that have a capacity, by descending utilization.
    ranked_arcs: Vec<ArcId>,
}

impl LoadEvaluator {
    pub(super) fn new(intact: IntactLoads) -> Self {
        let mut rates = vec![0; intact.capacities.len()];
        intact.loads.rates.iter().for_each(|&(arc, rate)| rates[arc.index()] = rate);
        let mut evaluator = Self { intact, rates, ranked_arcs: Vec::new() };
        let arcs = (evaluator.intact.loads.rates.iter())
            .filter_map(|&(arc, _)| Some((evaluator.get_utilization(&LoadChange::default(), arc)?, arc)));
        evaluator.ranked_arcs = arcs.sorted_by(|left, right| right.0.total_cmp(&left.0)).map(|(_, arc)| arc).collect();
        evaluator
    }

    /// A capacity of 0 counts as 1 bit/s.
    pub(super) fn get_utilization(&self, change: &LoadChange, arc: ArcId) -> Option<f64> {
        Some(
            (self.rates[arc.index()] + change.get_rate(arc)) as f64
                / self.intact.capacities[arc.index()]?.max(1) as f64,
        )
    }

    pub(super) fn find_own_arc(&self, arc: ArcId) -> Option<ArcId> {
        self.intact.own_arcs[arc.index()]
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
            [arc, arc.reverse()].map(|arc| network.get_router_name(network.get_receiver(arc)).to_owned());
        let load_mbps = to_mbps(self.rates[arc.index()] + change.get_rate(arc));
        Some(LinkLoad { router, neighbor, load_mbps, utilization: Some(utilization) })
    }

    /// Returns whether `arc` has another load or capacity than in `base`, with no failure or under the `changes` of one.
    pub(super) fn differs_from(&self, base: &Self, [change, base_change]: &[LoadChange; 2], arc: ArcId) -> bool {
        let describe_arc = |side: &Self, change: &LoadChange, arc: ArcId| {
            (side.rates[arc.index()], side.intact.capacities[arc.index()], change.get_rate(arc))
        };
        base.find_own_arc(arc).is_none_or(|own| describe_arc(self, change, arc) != describe_arc(base, base_change, own))
    }

    /// Keeps as candidates for the busiest link only those that differ from `base` with no failure.
    pub(super) fn retain_differing_arcs(&mut self, base: &Self) {
        let arcs = self.ranked_arcs.iter().copied().filter(|&arc| self.differs_from(base, &Default::default(), arc));
        self.ranked_arcs = arcs.collect();
    }

    /// By arc of this side: the same direction of the same link in the change.
    pub(super) fn list_counterparts(&self) -> Vec<Option<ArcId>> {
        let mut counterparts = vec![None; self.intact.capacities.len()];
        let pairs = (0..).map(ArcId).zip(&self.intact.own_arcs).filter_map(|(arc, &own)| Some((arc, own?)));
        pairs.for_each(|(arc, own)| counterparts[own.index()] = Some(arc));
        counterparts
    }

    pub(super) fn has_capacity(&self, arc: ArcId) -> bool {
        self.intact.capacities[arc.index()].is_some()
    }

    /// Returns the part of the added `rate` that exceeds the capacity of `arc`.
    fn measure_overload(&self, arc: ArcId, rate: Rate) -> Rate {
        self.measure_total_overload(arc, rate).min(rate.max(0))
    }

    /// Returns the whole load of `arc` above its capacity, with `rate` added.
    pub(super) fn measure_total_overload(&self, arc: ArcId, rate: Rate) -> Rate {
        self.intact.capacities[arc.index()].map_or(0, |capacity| (self.rates[arc.index()] + rate - capacity).max(0))
    }

    pub(super) fn list_overloads(&self, change: &LoadChange) -> impl Iterator<Item = (ArcId, Rate)> {
        let overloads = change.rates.iter().map(|&(arc, rate)| (arc, self.measure_overload(arc, rate)));
        overloads.filter(|&(_, overload)| overload > 0)
    }

    /// Returns the arcs whose load `change` alters, and the busiest of the others.
    pub(super) fn list_candidates(&self, change: &LoadChange) -> impl Iterator<Item = ArcId> {
        let unchanged = self.ranked_arcs.iter().copied().find(|&arc| change.get_rate(arc) == 0);
        change.rates.iter().map(|&(arc, _)| arc).chain(unchanged)
    }
}
