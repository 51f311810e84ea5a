//! Finds the highest loads in several passes, if the interactions of all arcs are too many for one.
//!
//! The first pass then yields only an upper bound for each arc. Each further pass makes the arcs with the highest bounds exact, until
//! no other bound reaches a load that the report needs.

use super::Pair;
use crate::assertions::UtilizationLimit;
use metaroute_network::{ArcId, Network, Rate};
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ArcLoad {
    pub(super) arc: ArcId,
    pub(super) rate: Rate,
    pub(super) utilization: Option<f64>,
}

impl ArcLoad {
    pub(super) fn new(arc: ArcId, rate: Rate, capacity: Option<Rate>) -> Self {
        Self { arc, rate, utilization: capacity.map(|capacity| rate as f64 / capacity.max(1) as f64) }
    }

    /// The busier load comes first.
    fn compare_loads(&self, other: &Self) -> Ordering {
        let [own, others] = [self, other].map(|load| (load.utilization, load.rate));
        others.partial_cmp(&own).expect("a utilization is a number").then(self.arc.cmp(&other.arc))
    }
}

/// The arcs whose load a pair raises, or may raise.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct LoadSearch {
    /// The highest load of some arcs, with its pair.
    pub(super) found: Vec<(ArcLoad, Pair)>,
    /// An upper bound for the other arcs, with their number of terms.
    pub(super) bounds: Vec<(ArcLoad, u64)>,
}

impl LoadSearch {
    /// Sorts the loads, and keeps those that can be among the first `count`, or be the highest that breaks one of `limits`.
    pub(super) fn retain_highest(&mut self, count: usize, limits: &[UtilizationLimit], network: &Network) {
        self.found.sort_by(|left, right| left.0.compare_loads(&right.0));
        self.bounds.sort_by(|left, right| left.0.compare_loads(&right.0));
        let breaks_limit = |load: &ArcLoad, limit: &UtilizationLimit| {
            load.utilization > Some(limit.value) && limit.is_router_checked[network.get_receiver(load.arc).index()]
        };
        let loads = self.found.iter().map(|&(load, _)| load);
        let last_listed = loads.clone().nth(count - 1);
        let violations: Vec<_> =
            limits.iter().map(|limit| loads.clone().find(|load| breaks_limit(load, limit))).collect();
        let is_needed = |load: &ArcLoad| {
            let reaches = |other: &Option<ArcLoad>| other.is_none_or(|other| load.compare_loads(&other).is_le());
            reaches(&last_listed)
                || limits.iter().zip(&violations).any(|(limit, highest)| breaks_limit(load, limit) && reaches(highest))
        };
        self.found.retain(|(load, _)| is_needed(load));
        self.bounds.retain(|(load, _)| is_needed(load));
    }

    /// Returns the number of `bounds` that the next pass makes exact: at least one, and as many as have `max_term_count` terms.
    pub(super) fn count_next_arcs(&self, max_term_count: u64) -> usize {
        let sums = self.bounds.iter().scan(0, |sum, &(_, count)| {
            *sum += count;
            Some(*sum)
        });
        sums.take_while(|&sum| sum <= max_term_count).count().max(1)
    }
}
