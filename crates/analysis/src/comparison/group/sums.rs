//! Compares the sums of link columns over the old and the new paths of one group.

use super::GroupComparison;
use crate::assertions::{Checks, UNKNOWN_SUM, Violation};
use crate::comparison::counts::PathCounts;
use crate::diff::{NEW, OLD, RouterPair};
use crate::forwarding::PathForest;
use crate::index::get_region;
use crate::{LatencyIncrease, RouteExample};
use itertools::Itertools;
use metaroute_network::RouterId;
use std::cmp::Reverse;

impl GroupComparison<'_> {
    /// Returns each router whose packets are delivered on both sides with sums that may differ, and those sums.
    #[inline]
    fn list_changed_sums(
        &self,
        measure_index: usize,
        router_pairs: &[RouterPair],
        forests: &[PathForest; 2],
    ) -> impl Iterator<Item = (RouterId, [u64; 2])> {
        router_pairs.iter().filter_map(move |&[old, new]| {
            let (old, new) = (old?, new?);
            let sums = [forests[OLD].get_value(old), forests[NEW].get_value(new)];
            let has_other_path = || {
                let [old_arcs, arcs] = [(OLD, old), (NEW, new)].map(|(side, router)| {
                    forests[side]
                        .list_arcs(router)
                        .flat_map(|arc| self.forwardings[side].list_members(arc))
                        .collect_vec()
                });
                let (pair, sides) = (self.context.pair, self.context.sides);
                let locate_arc = |side: usize, arc| (&sides[side].index.checks, pair.networks[side], arc);
                arcs.into_iter().any(|arc| {
                    pair.match_link(NEW, arc).is_none_or(|arc| !old_arcs.contains(&arc))
                        && !old_arcs.iter().any(|&old| {
                            Checks::is_bounded_by_parallel_arc(
                                measure_index,
                                locate_arc(OLD, old),
                                locate_arc(NEW, arc),
                            )
                        })
                })
            };
            let may_differ = sums[OLD] != sums[NEW] || (sums[NEW] == UNKNOWN_SUM && has_other_path());
            // Filling in the cells of a path does not change its sum.
            (may_differ
                && forests[OLD].is_delivered(old)
                && forests[NEW].is_delivered(new)
                && (sums[OLD] != UNKNOWN_SUM || has_other_path()))
            .then_some((new, sums))
        })
    }

    /// Checks `max-increase`, then counts the changes of delay. The values of `forests` are then the delays, if any.
    pub(super) fn compare_sums(
        &self,
        router_pairs: &[RouterPair],
        forests: &mut [PathForest; 2],
        counts: &mut PathCounts,
    ) {
        let checks = self.context.sides.map(|side| &side.index.checks);
        let mut measured_index = None;
        let mut measure_paths = |forests: &mut [PathForest; 2], index| {
            if measured_index.replace(index) != Some(index) {
                (OLD..=NEW)
                    .for_each(|side| checks[side].measure_paths(index, &self.forwardings[side], &mut forests[side]));
            }
        };
        for &(measure_index, check_index, limit) in
            checks[NEW].increase_limits.iter().filter(|&&(_, index, _)| self.selected.contains(index))
        {
            let prefixes = self.select_members(|member| self.context.prefixes.is_checked(check_index, member));
            if prefixes.is_empty() {
                continue;
            }
            measure_paths(forests, measure_index);
            let is_router_checked = &checks[NEW].items[check_index].is_router_checked;
            let violations = self.list_changed_sums(measure_index, router_pairs, forests).filter_map(
                |(router, sums @ [old, new])| {
                    let increase = if sums.contains(&UNKNOWN_SUM) {
                        UNKNOWN_SUM
                    } else {
                        limit.is_exceeded(sums).then(|| new - old)?
                    };
                    is_router_checked[router as usize].then_some(Violation { value: Reverse(increase), router })
                },
            );
            self.count_new_violations(check_index, &prefixes, &violations.collect_vec(), counts);
        }
        if let Some(delay_index) = self.context.delay_index {
            measure_paths(forests, delay_index);
            self.count_delay_changes(delay_index, router_pairs, forests, counts);
        }
    }

    fn count_delay_changes(
        &self,
        delay_index: usize,
        router_pairs: &[RouterPair],
        forests: &[PathForest; 2],
        counts: &mut PathCounts,
    ) {
        let prefixes = self.select_members(|member| self.context.prefixes.has_packets(member));
        let Some(&prefix) = prefixes.first() else { return };
        let (network, region_ids) = (self.context.pair.networks[NEW], &self.context.sides[NEW].index.region_ids);
        let mut threshold = counts.latency.get_threshold();
        for (router, delays @ [old_delay_us, delay_us]) in self.list_changed_sums(delay_index, router_pairs, forests) {
            if delays.contains(&UNKNOWN_SUM) {
                counts.latency.unknown_path_count += prefixes.len() as u64;
                continue;
            }
            counts.latency.by_path.add_change(delays, prefixes.len() as i64);
            let increase = delay_us.saturating_sub(old_delay_us);
            if increase < threshold {
                continue;
            }
            let ends = [router, forests[NEW].get_endpoint(router).unwrap_or(router)];
            counts.latency.offer_path(
                (Reverse(increase), prefix, router),
                ends.map(|end| region_ids[end as usize]),
                || {
                    let [from_region, to_region] = ends.map(|end| get_region(network, end).to_owned());
                    let [old_path, path] = self.list_paths(router, true);
                    let router = network.get_router_name(router).to_owned();
                    let example = RouteExample { failure: None, prefix, router, path, old_path };
                    LatencyIncrease { from_region, to_region, old_delay_us, delay_us, example }
                },
            );
            threshold = counts.latency.get_threshold();
        }
    }
}
