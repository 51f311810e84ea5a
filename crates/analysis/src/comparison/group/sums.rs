//! Compares the sums of link columns over the old and the new paths of one group.

use super::GroupComparison;
use crate::assertions::Violation;
use crate::comparison::latency::get_region;
use crate::comparison::paths::PathCounts;
use crate::diff::{NEW, OLD, RouterPair};
use crate::forwarding::PathForest;
use crate::{LatencyIncrease, RouteExample};
use metaroute_network::RouterId;
use std::cmp::Reverse;

/// Returns each router whose packets are delivered on both sides with different values, and those values.
#[inline]
fn list_changed_values(
    router_pairs: &[RouterPair],
    forests: &[PathForest; 2],
) -> impl Iterator<Item = (RouterId, [u64; 2])> {
    router_pairs.iter().filter_map(|&[old, new]| {
        let (old, new) = (old?, new?);
        let values = [forests[OLD].get_value(old), forests[NEW].get_value(new)];
        (values[OLD] != values[NEW] && forests[OLD].get_endpoint(old).and(forests[NEW].get_endpoint(new)).is_some())
            .then_some((new, values))
    })
}

impl GroupComparison<'_> {
    /// Checks `max-increase`, then counts the changes of delay. The values of `forests` are then the delays, if any.
    pub(super) fn compare_sums(
        &self,
        router_pairs: &[RouterPair],
        forests: &mut [PathForest; 2],
        counts: &mut PathCounts,
    ) {
        let checks = self.context.sides.map(|side| &side.state.checks);
        let measure_paths = |forests: &mut [PathForest; 2], index| {
            checks.iter().zip(forests).for_each(|(checks, forest)| checks.measure_paths(index, forest));
        };
        let mut measured_index = None;
        for &(measure_index, check_index, limit) in &checks[NEW].increase_limits {
            let prefixes = self.select_members(|member| {
                self.context.has_packets(member)
                    && checks.iter().any(|checks| checks.items[check_index].contains_prefix(member.prefix))
            });
            if prefixes.is_none() {
                continue;
            }
            if measured_index.replace(measure_index) != Some(measure_index) {
                measure_paths(forests, measure_index);
            }
            let violations = list_changed_values(router_pairs, forests)
                .filter(|&(_, values)| limit.is_exceeded(values))
                .map(|(router, [old, new])| Violation { value: Reverse(Some(new - old)), router });
            self.add_violations(check_index, false, prefixes, super::summarize_violations(violations), counts);
        }
        if let Some(delay_index) = self.context.delay_index {
            if measured_index != Some(delay_index) {
                measure_paths(forests, delay_index);
            }
            self.count_delay_changes(router_pairs, forests, counts);
        }
    }

    fn count_delay_changes(&self, router_pairs: &[RouterPair], forests: &[PathForest; 2], counts: &mut PathCounts) {
        let Some((prefix_count, prefix)) = self.select_members(|member| self.context.has_packets(member)) else {
            return;
        };
        let (pair, region_ids) = (self.context.pair, &self.context.sides[NEW].state.region_ids);
        let mut threshold = counts.latency.get_threshold();
        for (router, [old_delay_us, delay_us]) in list_changed_values(router_pairs, forests) {
            counts.latency.by_path.add_change([old_delay_us, delay_us], prefix_count as i64);
            let increase = delay_us.saturating_sub(old_delay_us);
            if increase < threshold {
                continue;
            }
            let ends = [router, forests[NEW].get_endpoint(router).unwrap_or(router)];
            counts.latency.offer_path(
                (Reverse(increase), prefix, router),
                ends.map(|end| region_ids[end as usize]),
                || {
                    let [from_region, to_region] = ends.map(|end| get_region(pair.networks[NEW], end).to_owned());
                    let [old_path, path] = self.list_paths([pair.match_router(NEW, router), Some(router)], true);
                    let router = pair.networks[NEW].get_router_name(router).to_owned();
                    let example = RouteExample { failure: None, prefix, router, path, old_path };
                    LatencyIncrease { from_region, to_region, old_delay_us, delay_us, example }
                },
            );
            threshold = counts.latency.get_threshold();
        }
    }
}
