//! Compares the sum of a link column over the paths of two versions, for latency and for `max-increase`.

use super::check::Checks;
use super::measure::UNKNOWN_SUM;
use super::{IncreaseLimit, ROUNDING_MARGIN};
use crate::correspondence::match_arc;
use crate::diff::{NEW, OLD};
use crate::forwarding::{Branches, Forwarding, PathForest};
use itertools::Itertools;
use metaroute_network::{ArcId, RouterId};

impl IncreaseLimit {
    #[inline]
    pub(crate) fn is_exceeded(self, [old, new]: [u64; 2]) -> bool {
        match (self, new.saturating_sub(old)) {
            (Self::Absolute(limit), increase) => increase > limit,
            (Self::Percent(limit), increase) => 100.0 * increase as f64 > limit * old as f64 * ROUNDING_MARGIN,
        }
    }

    /// Returns the increase from the first of `sums` to the second, if it exceeds the limit or is unknown.
    #[inline]
    pub(crate) fn find_violation(self, sums @ [old, new]: [u64; 2]) -> Option<u64> {
        if sums.contains(&UNKNOWN_SUM) { Some(UNKNOWN_SUM) } else { self.is_exceeded(sums).then(|| new - old) }
    }
}

/// The paths of some packets in the base and in the change.
pub(crate) struct SumComparison<'a, 'b> {
    pub(crate) measure_index: usize,
    pub(crate) checks: [&'a Checks; 2],
    pub(crate) forwardings: [&'a Forwarding<'b>; 2],
    /// They hold the values of the measure.
    pub(crate) forests: [&'a PathForest; 2],
}

impl SumComparison<'_, '_> {
    /// Returns the sums of one loaded router, if they may differ and both sides deliver its packets.
    #[inline]
    pub(crate) fn find_changed_sums(&self, ids: [RouterId; 2]) -> Option<[u64; 2]> {
        let sums = [self.forests[OLD].get_value(ids[OLD]), self.forests[NEW].get_value(ids[NEW])];
        let is_delivered = || self.forests[OLD].is_delivered(ids[OLD]) && self.forests[NEW].is_delivered(ids[NEW]);
        // Filling in the cells of a path does not change its sum.
        match sums[OLD] {
            UNKNOWN_SUM => is_delivered() && self.has_other_link(ids),
            old => old != sums[NEW] && is_delivered(),
        }
        .then_some(sums)
    }

    /// Returns whether the new path has a link that the old one lacks, other than a parallel one that is known to add no more.
    #[cold]
    fn has_other_link(&self, ids: [RouterId; 2]) -> bool {
        let [old_arcs, arcs] =
            [OLD, NEW].map(|side| Branches::new(self.forwardings[side], ids[side]).list_arcs().collect_vec());
        let describe_arc = |side: usize, arc: ArcId| {
            let network = self.forwardings[side].network;
            let ends = [arc, arc.reverse()].map(|arc| network.get_router_name(network.get_receiver(arc)));
            (ends, self.checks[side].measures[self.measure_index].0.encode_arc(arc))
        };
        arcs.into_iter().any(|arc| {
            let ((ends, cost), [old, new]) = (describe_arc(NEW, arc), self.forwardings);
            let is_bound = |(old_ends, old_cost)| old_ends == ends && (cost..UNKNOWN_SUM).contains(&old_cost);
            match_arc(new.network, arc, old.network).is_none_or(|arc| !old_arcs.contains(&arc))
                && !old_arcs.iter().any(|&old_arc| is_bound(describe_arc(OLD, old_arc)))
        })
    }
}
