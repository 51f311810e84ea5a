//! Compares the sums of link columns over the old and the new paths of one group.

use super::GroupComparison;
use crate::assertions::{SumComparison, UNKNOWN_SUM, Violation};
use crate::comparison::counts::PathCounts;
use crate::diff::{NEW, OLD, RouterPair};
use crate::forwarding::PathForest;
use crate::index::get_region;
use crate::{LatencyIncrease, RouteExample};
use itertools::Itertools;
use metaroute_network::RouterId;
use std::cmp::Reverse;

impl<'a> GroupComparison<'a> {
    /// Returns each router whose packets are delivered on both sides with sums that may differ, and those sums.
    #[inline]
    fn list_changed_sums<'b>(
        &'b self,
        measure_index: usize,
        router_pairs: &'b [RouterPair],
        forests: &'b [PathForest; 2],
    ) -> impl Iterator<Item = (RouterId, [u64; 2])> {
        let (checks, forwardings) = (self.context.sides.map(|side| &side.index.checks), self.forwardings.each_ref());
        let comparison = SumComparison { measure_index, checks, forwardings, forests: forests.each_ref() };
        router_pairs.iter().filter_map(move |&[old, new]| Some((new?, comparison.find_changed_sums([old?, new?])?)))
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
            let violations =
                self.list_changed_sums(measure_index, router_pairs, forests).filter_map(|(router, sums)| {
                    let value = Reverse(limit.find_violation(sums)?);
                    is_router_checked[router.index()].then_some(Violation { value, router })
                });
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
                ends.map(|end| region_ids[end.index()]),
                || {
                    let [from_region, to_region] = ends.map(|end| get_region(network, end).to_owned());
                    let [old_path, path] = self.list_paths(router, |side, id| {
                        self.context.sides[side].index.checks.trace_worst_path(delay_index, &self.forwardings[side], id)
                    });
                    let router = network.get_router_name(router).to_owned();
                    let example = RouteExample { failure: None, prefix, router, path, old_path };
                    LatencyIncrease { from_region, to_region, old_delay_us, delay_us, example }
                },
            );
            threshold = counts.latency.get_threshold();
        }
    }
}
