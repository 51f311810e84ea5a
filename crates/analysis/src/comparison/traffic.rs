//! Compares the link loads of two sides.

use super::counts::{DemandChanges, RateChanges};
use super::moved_demands::TracedMoves;
use super::redivision::RedividedDemands;
use super::side::Side;
use crate::assertions::ROUNDING_MARGIN;
use crate::diff::{CauseFinder, ChangeTracer, NEW, OLD, SimulationPair};
use crate::traffic::{LinkStates, Loads, UTILIZATION_TOLERANCE, has_same_demands};
use crate::{LinkLoad, Traffic, TrafficChange, UtilizationIncrease};
use itertools::Itertools;
use metaroute_network::{ArcId, Network, Rate, to_mbps};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const LINK_LIMIT: usize = 5;
/// The loads of one side, with the capacity of each arc.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct SideLoads {
    loads: Loads,
    /// Empty after [`TrafficOutput::omit_capacities`].
    #[serde(with = "palette")]
    capacities: Arc<[Option<Rate>]>,
}

/// Encodes the few distinct capacities once, which takes a sixth of the bytes.
mod palette {
    use super::*;

    pub(super) fn serialize<S: serde::Serializer>(values: &[Option<Rate>], serializer: S) -> Result<S::Ok, S::Error> {
        let mut palette = indexmap::IndexSet::<_, foldhash::fast::RandomState>::default();
        let indexes = values.iter().map(|&value| palette.insert_full(value).0).collect_vec();
        (Vec::from_iter(palette), indexes).serialize(serializer)
    }

    pub(super) fn deserialize<'de, D: serde::Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Arc<[Option<Rate>]>, D::Error> {
        let (palette, indexes): (Vec<_>, Vec<usize>) = Deserialize::deserialize(deserializer)?;
        let values: Option<_> = indexes.into_iter().map(|index| palette.get(index).copied()).collect();
        values.ok_or_else(|| serde::de::Error::custom("the index of a capacity is out of range"))
    }
}

impl SideLoads {
    /// Converts `loads` of the base `old` to the arc ids of the changed network. Removed arcs follow those.
    fn from_base(pair: &SimulationPair, old: &Side, loads: &Loads) -> Self {
        if pair.has_same_ids {
            return Self { loads: loads.clone(), capacities: old.index.load_capacities().clone() };
        }
        let [old_arcs, arcs] = pair.networks.map(|network| network.list_arcs());
        let removed_arcs = old_arcs.filter(|&arc| pair.match_link(OLD, arc).is_none());
        let old_arcs = arcs.map(|arc| pair.match_link(NEW, arc)).chain(removed_arcs.map(Some)).collect_vec();
        let capacities = old_arcs.iter().map(|&arc| old.index.load_capacities()[arc?.index()]).collect();
        Self { loads: loads.select_arcs(&old_arcs), capacities }
    }

    fn merge(&mut self, other: Self) {
        self.loads.add_loads(&other.loads, 1);
        if self.capacities.is_empty() {
            self.capacities = other.capacities;
        }
    }
}

/// The traffic of some slices, with one matrix on both sides.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct TrafficOutput {
    /// The sum of the demands.
    total_rate: Rate,
    /// Whether the change replaces this matrix.
    is_replaced: bool,
    old: Option<SideLoads>,
    /// Its loads are the differences from those of `old`, if there is a base.
    new: SideLoads,
    changes: RateChanges,
    redivided: RedividedDemands,
    pub(super) moves: TracedMoves,
}

impl TrafficOutput {
    /// Returns the traffic of a side that has no base, if it has demands.
    pub(super) fn from_side(side: &Side) -> Option<Self> {
        Self::from_loads(side, side, side.load_traffic()?.clone())
    }

    /// Returns both sides under the demands of the base, if it has any and the change replaces them.
    pub(super) fn from_base_demands(pair: &SimulationPair, [old, new]: [&Side; 2]) -> Option<Self> {
        if has_same_demands(pair.networks) {
            return None;
        }
        let output = Self::from_loads(new, old, new.route_demands(pair.networks[OLD])?)?;
        Some(Self { is_replaced: true, ..output.with_base(SideLoads::from_base(pair, old, old.load_traffic()?)) })
    }

    fn with_base(mut self, old: SideLoads) -> Self {
        self.new.loads.add_loads(&old.loads, -1);
        Self { old: Some(old), ..self }
    }

    /// `loads` are those of the routes of `side` under the demands of `demand_side`.
    fn from_loads(side: &Side, demand_side: &Side, loads: Loads) -> Option<Self> {
        Some(Self {
            is_replaced: false,
            total_rate: demand_side.index.demands.as_ref()?.total_rate,
            old: None,
            new: SideLoads { loads, capacities: side.index.load_capacities().clone() },
            changes: RateChanges::default(),
            redivided: RedividedDemands::default(),
            moves: TracedMoves::default(),
        })
    }

    /// Returns `None` if the changed network has no demands.
    pub(super) fn from_changes(
        pair: &SimulationPair,
        [old, new]: [&Side; 2],
        changes: DemandChanges,
        redivided: RedividedDemands,
    ) -> Option<Self> {
        new.index.demands.as_ref()?;
        let old_loads = match has_same_demands(pair.networks) {
            true => SideLoads::from_base(pair, old, old.load_traffic()?),
            false => SideLoads::from_base(pair, old, &old.route_demands(pair.networks[NEW])?),
        };
        let output = match new.has_comparable_flows(old) {
            true => Self { old: Some(old_loads), ..Self::from_loads(new, new, changes.flows.into_loads())? },
            false => Self::from_side(new)?.with_base(old_loads),
        };
        let tracer = ChangeTracer { pair, classes: [&old.classes, &new.classes] };
        let moves = changes.largest_moves.trace_moves(&tracer, new.index.load_capacities());
        Some(Self { changes: changes.rates, redivided, moves, ..output })
    }

    /// Finds the causes of the moves that are reported.
    pub(super) fn explain_moves(&mut self, finder: &CauseFinder) {
        if self.moves.is_unexplained() {
            let arcs = self.finish(&finder.get_evaluator(NEW).network).list_largest_increases();
            self.moves.explain_moves(&arcs, finder);
        }
    }

    pub(super) fn omit_capacities(&mut self) {
        self.old.iter_mut().chain([&mut self.new]).for_each(|side| side.capacities = Arc::default());
    }

    pub(super) fn merge(&mut self, other: Self) {
        if let Some((old, other)) = self.old.as_mut().zip(other.old) {
            old.merge(other);
        }
        self.new.merge(other.new);
        self.changes.merge(other.changes);
        self.redivided.merge(other.redivided);
        self.moves.merge(other.moves);
    }

    pub(super) fn finish<'a>(&'a self, network: &'a Network) -> TrafficComparison<'a> {
        let mut loads = self.new.loads.clone();
        self.old.iter().for_each(|old| loads.add_loads(&old.loads, 1));
        let old = self.old.as_ref().map(|old| old.loads.finish(&old.capacities));
        TrafficComparison { output: self, network, old, new: loads.finish(&self.new.capacities) }
    }
}

/// The traffic of all slices.
pub(super) struct TrafficComparison<'a> {
    output: &'a TrafficOutput,
    network: &'a Network,
    old: Option<LinkStates<'a>>,
    new: LinkStates<'a>,
}

impl TrafficComparison<'_> {
    pub(super) fn summarize_traffic(&self) -> Traffic {
        self.new.summarize_traffic(self.network, self.output.total_rate)
    }

    /// Returns the rate that the base drops, or 0 without a base.
    pub(super) fn get_base_dropped_rate(&self) -> Rate {
        self.old.as_ref().map_or(0, |old| old.get_dropped_rate(self.output.total_rate))
    }

    /// Returns the links that carry traffic, by router, then by neighbor, then in row order.
    pub(super) fn list_links(&self) -> Vec<LinkLoad> {
        let get_routers = |&arc: &ArcId| (self.network.get_receiver(arc), self.network.get_sender(arc));
        self.new
            .list_loaded_arcs()
            .sorted_by_key(get_routers)
            .map(|arc| self.new.describe_link(self.network, arc))
            .collect()
    }

    /// Filling in the capacity of a link does not change it, so a link that had none is judged by its new one.
    fn get_old_utilization(&self, arc: ArcId) -> f64 {
        let Some(old) = &self.old else { return 0.0 };
        let scale_utilization = || Some(self.new.get_utilization(arc)? * (old.get_mbps(arc) / self.new.get_mbps(arc)));
        old.get_utilization(arc).or_else(|| scale_utilization().filter(|value| value.is_finite())).unwrap_or(0.0)
    }

    fn get_increase(&self, arc: ArcId) -> Option<f64> {
        Some(self.new.get_utilization(arc)? - self.get_old_utilization(arc))
            .filter(|&change| change > UTILIZATION_TOLERANCE)
    }

    /// Returns whether `arc` is a new link that relieves a parallel one: that was busier in the base, and neither the load
    /// between their routers nor its excess over the utilization `limit` has risen.
    fn relieves_parallel_link(&self, arc: ArcId, limit: f64) -> bool {
        let is_new = |old: &&LinkStates| old.get_utilization(arc).is_none() && old.get_mbps(arc) == 0.0;
        let Some((old, utilization)) = self.old.as_ref().filter(is_new).zip(self.new.get_utilization(arc)) else {
            return false;
        };
        let bundle = self.network.find_physical_arcs(self.network.get_receiver(arc), self.network.get_sender(arc));
        let [old_mbps, mbps] = [old, &self.new].map(|side| bundle.iter().map(|&arc| side.get_mbps(arc)).sum::<f64>());
        let [old_excess_mbps, excess_mbps] = [old, &self.new].map(|side| {
            let compute_excess = |&arc: &ArcId| {
                Some(side.get_mbps(arc) * (1.0 - limit / side.get_utilization(arc).filter(|&value| value > limit)?))
            };
            bundle.iter().filter_map(compute_excess).sum::<f64>()
        });
        // The share of each link is rounded down to 1 bit/s.
        let tolerance_mbps = old_mbps * UTILIZATION_TOLERANCE + to_mbps(bundle.len() as Rate);
        mbps <= old_mbps + tolerance_mbps
            && excess_mbps <= old_excess_mbps + tolerance_mbps
            && bundle.iter().any(|&arc| old.get_utilization(arc) > Some(utilization + UTILIZATION_TOLERANCE))
    }

    /// Returns each link whose utilization exceeds `limit`, and whether that has risen. Under a replaced matrix, only
    /// a rise matters.
    pub(super) fn list_links_over(&self, limit: f64) -> impl Iterator<Item = (ArcId, bool, LinkLoad)> {
        let limit = limit * ROUNDING_MARGIN;
        let arcs = self.new.list_loaded_arcs().filter(move |&arc| self.new.get_utilization(arc) > Some(limit));
        arcs.filter_map(move |arc| {
            let has_risen = (self.get_increase(arc).is_some() || self.get_old_utilization(arc) <= limit)
                && !self.relieves_parallel_link(arc, limit);
            (has_risen || !self.output.is_replaced).then(|| (arc, has_risen, self.new.describe_link(self.network, arc)))
        })
    }

    /// Returns the arcs that carry traffic and have no capacity.
    pub(super) fn list_arcs_without_capacity(&self) -> impl Iterator<Item = ArcId> {
        self.new.list_loaded_arcs().filter(|&arc| self.new.get_utilization(arc).is_none())
    }

    /// Returns the links without a capacity whose load rises, unless no link has a capacity.
    pub(super) fn list_unjudged_links(&self) -> impl Iterator<Item = (ArcId, LinkLoad)> {
        let old = self.old.as_ref().filter(|_| self.output.new.capacities.iter().any(Option::is_some));
        let has_risen = move |&arc: &ArcId| {
            old.is_some_and(|old| self.new.get_mbps(arc) > old.get_mbps(arc) * (1.0 + UTILIZATION_TOLERANCE))
        };
        self.list_arcs_without_capacity().filter(has_risen).map(|arc| (arc, self.new.describe_link(self.network, arc)))
    }

    pub(super) fn find_removed_capacity(&self) -> Option<LinkLoad> {
        let old = self.old.as_ref()?;
        let arc = self.list_arcs_without_capacity().find(|&arc| old.get_utilization(arc).is_some())?;
        Some(self.new.describe_link(self.network, arc))
    }

    fn list_largest_increases(&self) -> Vec<ArcId> {
        let increases = self.new.list_loaded_arcs().filter_map(|arc| Some((self.get_increase(arc)?, arc)));
        let largest =
            increases.k_smallest_by(LINK_LIMIT, |left, right| right.0.total_cmp(&left.0).then(left.1.cmp(&right.1)));
        largest.map(|(_, arc)| arc).collect()
    }

    pub(super) fn describe_change(&self) -> TrafficChange {
        let mut changes = self.output.redivided.sum_changes();
        changes.merge(self.output.changes);
        let links = self.list_largest_increases().into_iter().map(|arc| UtilizationIncrease {
            link: self.new.describe_link(self.network, arc),
            old_load_mbps: self.old.as_ref().map_or(0.0, |old| old.get_mbps(arc)),
            old_utilization: self.get_old_utilization(arc),
            demands: self.output.moves.list_demands(self.network, arc),
        });

        TrafficChange {
            moved_mbps: to_mbps(changes.moved),
            newly_dropped_mbps: to_mbps(changes.newly_dropped),
            newly_delivered_mbps: to_mbps(changes.newly_delivered),
            base_max_utilization: self.old.as_ref().and_then(LinkStates::find_max_utilization),
            links: links.collect(),
        }
    }
}
