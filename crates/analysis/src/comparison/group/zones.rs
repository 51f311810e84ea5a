//! Compares only the paths that change, and most of those without visiting them.
//!
//! The other routers of the *zone* of a [head](crate::comparison::heads) reach it on the same path as before,
//! so their sums change by the same amount and their packets end where the head's do. If that cannot change any
//! finding, the size of the zone is all that the reports need.

use super::GroupComparison;
use super::delivery::OwnerChangeCache;
use crate::assertions::{CheckDifference, Checks, Margins, UNKNOWN_SUM};
use crate::comparison::counts::{Accumulator, PathCounts};
use crate::comparison::heads::{MAX_VISITED_FRACTION, list_heads};
use crate::comparison::side::{ClassSummary, ViolationSummary};
use crate::diff::{NEW, OLD};
use crate::forwarding::Branches;

use fixedbitset::FixedBitSet;
use itertools::Itertools;

use metaroute_network::RouterId;

/// Each `avoid` follows the paths of each head. With more checks than this, visiting the zones is cheaper.
const MAX_ROUTER_CHECK_COUNT: usize = 16;

/// What a change does to every router of one zone, if it changes no finding there.
#[derive(Clone, Copy)]
struct Shift {
    ids: [RouterId; 2],
    /// Those of the head.
    delays: [u64; 2],
    has_other_endpoint: bool,
}

impl GroupComparison<'_> {
    /// Returns `None`, and counts nothing, if all routers need a visit.
    pub(super) fn compare_zones(&self, summary: &ClassSummary, accumulator: &mut Accumulator) -> Option<()> {
        let (pair, checks) = (self.context.pair, &self.context.sides[NEW].index.checks);

        let difference = self.context.check_difference.as_ref().filter(|difference| {
            self.members.iter().all(|member| self.context.has_same_checks(member))
                && !(difference.has_other_topology && summary.reads_topology(checks))
        })?;
        let heads = list_heads(pair, difference, &self.forwardings, &mut accumulator.forests[NEW])?;
        let shifts = self.find_shifts(&heads, difference, &summary.margins, accumulator);
        let routers = self.list_visited_routers(&heads, &shifts, accumulator)?;
        let counterparts = routers.iter().filter_map(|&router| pair.match_router(NEW, router));
        let old_routers = counterparts.merge(self.context.removed_routers.iter().copied()).collect_vec();
        accumulator.forests[OLD].add_paths(&self.forwardings[OLD], &old_routers);
        let old_results = self.check_old_paths(summary, &old_routers, &mut accumulator.forests[OLD]);

        let unvisited = (summary.violations.iter())
            .map(|violations| (violations, violations.count - old_results.get_violations(violations.check_index).len()))
            .filter(|&(_, count)| count > 0);
        // A summary does not tell which of the other violations is the worst, unless it is the worst of all.
        if unvisited.clone().any(|(violations, _)| old_routers.binary_search(&violations.worst.router).is_ok()) {
            return None;
        }
        for (&ViolationSummary { check_index, mut worst, .. }, count) in unvisited {
            worst.router = pair.match_router(OLD, worst.router).expect("a removed router is visited");
            let prefixes = self.select_members(|member| self.context.prefixes.is_checked(check_index, member));
            self.count_preexisting(check_index, &prefixes, (count, worst), &mut accumulator.counts);
        }
        if !routers.is_empty() || !old_routers.is_empty() {
            let removed = self.context.removed_routers.iter().map(|&router| [Some(router), None]);
            let router_pairs =
                routers.iter().map(|&router| [pair.match_router(NEW, router), Some(router)]).chain(removed);
            accumulator.forests[NEW].add_paths(&self.forwardings[NEW], &routers);
            self.compare_routers(&routers, &router_pairs.collect_vec(), &old_results, accumulator);
            self.count_shifts(&shifts, &accumulator.zones.sizes, &mut accumulator.counts);
        }
        Some(())
    }

    /// Loads the paths of `heads`. Returns `None` for each head whose zone needs a visit.
    fn find_shifts(
        &self,
        heads: &[RouterId],
        difference: &CheckDifference,
        margins: &Margins,
        accumulator: &mut Accumulator,
    ) -> Vec<Option<Shift>> {
        let (pair, forests, checks) =
            (self.context.pair, &mut accumulator.forests, self.context.sides.map(|side| &side.index.checks));
        forests[OLD].load_paths(
            &self.forwardings[OLD],
            &heads.iter().filter_map(|&head| pair.match_router(NEW, head)).collect_vec(),
        );
        forests[NEW].load_paths(&self.forwardings[NEW], heads);
        if heads.is_empty() {
            return Vec::new();
        }
        let router_checks = checks[NEW].list_router_checks(&self.selected);
        let may_have_edited_relation = |head| {
            self.context.base_triggers.is_some()
                && Branches::new(&self.forwardings[NEW], head)
                    .list_arcs()
                    .any(|arc| difference.arcs.contains(arc.index()))
        };
        let mut owner_changes = OwnerChangeCache::default();
        let find_shift = |&head: &RouterId| {
            let ids = [pair.match_router(NEW, head).filter(|_| !difference.routers.contains(head.index()))?, head];
            let has_same_outcome = forests[OLD].is_delivered(ids[OLD])
                && forests[NEW].is_delivered(head)
                && forests[OLD].has_route(ids[OLD]) == forests[NEW].has_route(head)
                && !may_have_edited_relation(head)
                && router_checks.len() <= MAX_ROUTER_CHECK_COUNT
                && router_checks
                    .iter()
                    .all(|&index| Checks::has_same_state(checks, index, (&self.forwardings, forests), ids));
            let (has_other_endpoint, owner_change) = self.compare_endpoints(forests, ids, &mut owner_changes)?;
            (has_same_outcome && owner_change.is_none()).then_some(Shift { ids, delays: [0; 2], has_other_endpoint })
        };
        let mut shifts = heads.iter().map(find_shift).collect_vec();
        for (index, &margin) in margins.iter().enumerate() {
            let limits = checks[NEW]
                .increase_limits
                .iter()
                .filter(|&&(measure, check, _)| measure == index && self.selected.contains(check));
            let (limits, is_delay) =
                (limits.map(|&(.., limit)| limit).collect_vec(), self.context.delay_index == Some(index));
            if margin == Some(u64::MAX) && limits.is_empty() && !is_delay {
                continue;
            }
            // The largest increases of delay are reported with their routers.
            let margin =
                if is_delay { margin.min(Some(accumulator.counts.latency.get_threshold() - 1)) } else { margin };
            (OLD..=NEW).for_each(|side| checks[side].measure_paths(index, &self.forwardings[side], &mut forests[side]));
            for entry in &mut shifts {
                let Some(shift) = entry else { continue };
                let values @ [old, new] = [OLD, NEW].map(|side| forests[side].get_value(shift.ids[side]));
                // A valley is no sum, but a lower value at the head gives no higher one in the zone.
                let is_within_bounds = (index != Checks::LEAK_INDEX || new < old)
                    && Some(new.saturating_sub(old)) <= margin
                    && !limits.iter().any(|limit| limit.is_exceeded(values));
                if is_delay {
                    shift.delays = values;
                }
                // A path of the zone may have a link with an unknown value before the head.
                if (old != new && !is_within_bounds)
                    || old.max(new) == UNKNOWN_SUM
                    || self.context.has_unknown_values[index]
                {
                    *entry = None;
                }
            }
        }
        shifts
    }

    /// Returns, in ascending order, the heads, the zones that have no shift, and the routers of other zones that have
    /// demands. The sizes of the zones are then those of the routers that remain.
    fn list_visited_routers(
        &self,
        heads: &[RouterId],
        shifts: &[Option<Shift>],
        accumulator: &mut Accumulator,
    ) -> Option<Vec<RouterId>> {
        if heads.is_empty() {
            return Some(Vec::new());
        }
        let (Accumulator { zones, forests, .. }, router_count) =
            (accumulator, self.forwardings[NEW].network.router_count());
        let mut senders = self.list_demands().map(|(_, _, demand)| demand.router).peekable();
        let has_demands = senders.peek().is_some();
        let is_needed = |index: usize| {
            has_demands
                || shifts[index].is_none_or(|shift| shift.has_other_endpoint || shift.delays[OLD] != shift.delays[NEW])
        };
        zones.load_zones(&self.forwardings[NEW], &mut forests[NEW], heads, is_needed);
        let mut visited = FixedBitSet::with_capacity(router_count);
        for router in heads.iter().copied().chain(senders) {
            if let Some(index) = zones.find_zone(router)
                && !visited.put(router.index())
            {
                zones.sizes[index] -= 1;
            }
        }
        if shifts.iter().zip(&zones.sizes).any(|(shift, &size)| shift.is_none() && size > 0) {
            zones.visit_members(|router, index| {
                if shifts[index].is_none() {
                    visited.insert(router.index())
                }
            });
        }
        (visited.count_ones(..) <= router_count / MAX_VISITED_FRACTION)
            .then(|| visited.ones().map(RouterId::from_index).collect())
    }

    fn count_shifts(&self, shifts: &[Option<Shift>], sizes: &[u32], counts: &mut PathCounts) {
        let prefix_count =
            self.members.iter().filter(|member| self.context.prefixes.has_packets(member)).count() as u64;
        for (shift, size) in
            shifts.iter().zip(sizes).filter(|&(_, &size)| size > 0).filter_map(|(&shift, &size)| Some((shift?, size)))
        {
            let pair_count = prefix_count * u64::from(size);
            counts.origin_changed_count += pair_count * u64::from(shift.has_other_endpoint);
            counts.latency.by_path.add_change(shift.delays, pair_count as i64);
        }
    }
}
