//! Compares the paths of one group of prefixes, whose packets have the same outcomes on each side.
//!
//! The violations of the base are cached as sums. They are corrected at the routers that are visited.

mod delivery;
mod demands;
mod relations;
mod sums;
mod zones;

use super::context::PathComparison;
use super::counts::{Accumulator, DemandChanges, PathCounts};
use super::side::ClassSummary;
use crate::FindingKind;
use crate::assertions::{CheckResults, Checks, Violation};
use crate::diff::{NEW, OLD, PrefixPair, RouterPair};
use crate::forwarding::{Forwarding, PathForest, Zones};
use crate::gate::{FindingCounter, PairSet};
use crate::path::{Path, list_names};
use fixedbitset::FixedBitSet;
use ipnet::IpNet;

use crate::groups::Groups;
use metaroute_engine::Selection;
use metaroute_network::RouterId;
use metaroute_policy::poll_cancellation;
use rayon::prelude::*;

/// Compares everything that depends on whole paths, one group of `prefixes` at a time.
pub(super) fn compare_prefixes(context: &PathComparison, prefixes: &[PrefixPair]) -> (PathCounts, DemandChanges) {
    let groups = Groups::new(prefixes, |prefix| [NEW, OLD].map(|side| context.classify_prefix(side, prefix)));
    let create_accumulator = || {
        let (counts, demand_changes) = Default::default();
        Box::new(Accumulator {
            forests: context.pair.networks.map(PathForest::new),
            zones: Zones::new(context.pair.networks[NEW]),
            counts,
            demand_changes,
        })
    };
    let accumulators = groups.par_iter().fold(create_accumulator, |mut accumulator, members| {
        poll_cancellation();
        GroupComparison::new(context, members).compare_paths(&mut accumulator);
        accumulator
    });
    let results = accumulators.map(|accumulator| (accumulator.counts, accumulator.demand_changes));
    let total = results.reduce_with(|(mut counts, mut demand_changes), other| {
        counts.merge(other.0);
        demand_changes.merge(other.1);
        (counts, demand_changes)
    });
    total.unwrap_or_default()
}

struct GroupComparison<'a> {
    context: &'a PathComparison<'a>,
    /// In ascending order.
    members: &'a [PrefixPair],
    forwardings: [Forwarding<'a>; 2],
    /// At least the checks that apply to a member.
    selected: FixedBitSet,
}

impl<'a> GroupComparison<'a> {
    fn new(context: &'a PathComparison<'a>, members: &'a [PrefixPair]) -> Self {
        Self {
            context,
            members,
            selected: context.prefixes.select_checks(members),
            forwardings: [OLD, NEW].map(|side| context.get_forwarding(side, &members[0])),
        }
    }

    fn compare_paths(&self, accumulator: &mut Accumulator) {
        let PathComparison { pair, sides, .. } = self.context;
        let absent = ClassSummary::default();
        let summary = (self.members[0].destinations[OLD])
            .map_or(&absent, |destination| sides[OLD].load_summary(destination, &mut accumulator.forests[OLD]));
        let leaks = summary.violations.first().filter(|violations| violations.check_index == Checks::LEAK_INDEX);
        accumulator.counts.base_leak_count += leaks.map_or(0, |leaks| leaks.count * self.members.len()) as u64;
        if self.compare_zones(summary, accumulator).is_none() {
            for side in [OLD, NEW] {
                accumulator.forests[side].load_paths(&self.forwardings[side], &sides[side].all_routers);
            }
            let (checks, routers, forest) =
                (&sides[OLD].index.checks, &sides[OLD].all_routers, &mut accumulator.forests[OLD]);
            let old_results = match self.has_same_checks() {
                true => self.check_old_paths(summary, routers, forest),
                // `summary` lacks the checks that only the change selects.
                false => checks.find_violations(&self.forwardings[OLD], forest, routers, |index| {
                    self.selected.contains(index)
                        && (self.forwardings[OLD].is_destination || checks.items[index].judges_packets)
                }),
            };
            self.compare_routers(&sides[NEW].all_routers, &pair.routers, &old_results, accumulator);
        }
    }

    /// Returns whether each check selects each member on both sides or on neither.
    fn has_same_checks(&self) -> bool {
        self.context.check_difference.is_some()
            && self.members.iter().all(|member| self.context.has_same_checks(member))
    }

    /// Returns the violations of `routers` in the base, whose paths are loaded.
    fn check_old_paths(&self, summary: &ClassSummary, routers: &[RouterId], forest: &mut PathForest) -> CheckResults {
        if summary.violations.is_empty() || routers.is_empty() {
            return CheckResults::default();
        }
        let violated: FixedBitSet = summary.violations.iter().rev().map(|violations| violations.check_index).collect();
        self.context.sides[OLD]
            .index
            .checks
            .find_violations(&self.forwardings[OLD], forest, routers, |index| violated.contains(index))
    }

    /// Compares `router_pairs`, whose ids in the changed network are `routers` and whose paths are loaded.
    fn compare_routers(
        &self,
        routers: &[RouterId],
        router_pairs: &[RouterPair],
        old_results: &CheckResults,
        accumulator: &mut Accumulator,
    ) {
        let Accumulator { forests, counts, .. } = accumulator;
        match self.forwardings[NEW].is_destination {
            true => self.check_new_paths(routers, old_results, &mut forests[NEW], counts),
            false => self.check_covering_paths(routers, old_results, &mut forests[NEW], counts),
        }
        self.compare_delivery(router_pairs, forests, counts);
        self.context.only_change_indexes.iter().for_each(|&index| self.check_only_change(index, router_pairs, counts));
        self.compare_sums(router_pairs, forests, counts);
        self.compare_demands(accumulator);
    }

    /// Counts the violations of `routers` after the change, whose paths are loaded.
    fn check_new_paths(
        &self,
        routers: &[RouterId],
        old_results: &CheckResults,
        forest: &mut PathForest,
        counts: &mut PathCounts,
    ) {
        let checks = &self.context.sides[NEW].index.checks;
        let results =
            checks.find_violations(&self.forwardings[NEW], forest, routers, |index| self.selected.contains(index));
        for (index, violations) in &results.violations {
            self.count_violations(*index, old_results.get_violations(*index), violations, counts);
        }
        self.count_relabeled_valleys(routers, [old_results, &results], forest, counts);
    }

    /// As [`Self::check_new_paths`], for removed prefixes.
    fn check_covering_paths(
        &self,
        routers: &[RouterId],
        old_results: &CheckResults,
        forest: &mut PathForest,
        counts: &mut PathCounts,
    ) {
        let (checks, forwarding) = (&self.context.sides[NEW].index.checks, &self.forwardings[NEW]);
        let covering = Forwarding { is_destination: !forwarding.tables.is_empty(), ..forwarding.clone() };
        forest.load_paths(&covering, routers);
        let results = checks.find_violations(&covering, forest, routers, |index| self.selected.contains(index));
        for (index, violations) in &results.violations {
            self.count_violations(*index, old_results.get_violations(*index), violations, counts);
        }
        forest.load_paths(forwarding, routers);
    }

    fn count_violations(&self, check_index: usize, old: &[Violation], new: &[Violation], counts: &mut PathCounts) {
        let (preexisting, worse): (Vec<_>, Vec<_>) = new
            .iter()
            .copied()
            .partition(|violation| violation.is_matched_in(old, self.context.pair.match_router(NEW, violation.router)));
        let [added_prefixes, prefixes] = [false, true].map(|expected| {
            self.select_members(|member| {
                self.context.prefixes.is_checked(check_index, member)
                    && self.context.prefixes.was_checked(check_index, member) == expected
            })
        });
        self.count_new_violations(check_index, &added_prefixes, new, counts);
        self.count_new_violations(check_index, &prefixes, &worse, counts);
        if let Some(&worst) = preexisting.iter().min() {
            self.count_preexisting(check_index, &prefixes, (preexisting.len(), worst), counts);
        }
    }

    fn count_new_violations(
        &self,
        check_index: usize,
        prefixes: &[IpNet],
        violations: &[Violation],
        counts: &mut PathCounts,
    ) {
        if !prefixes.is_empty() && !violations.is_empty() {
            let kind = if check_index == Checks::LEAK_INDEX { FindingKind::Leak } else { FindingKind::Assertion };
            let list_paths = &|router| self.list_violating_paths(router, check_index);
            let counter = &mut counts.violations.get_counters(check_index).new;
            self.context.exemptions.count_findings(kind, PairSet { prefixes, violations, list_paths }, counter);
        }
    }

    /// Counts `router_count` violations for each of `prefixes`.
    fn count_preexisting(
        &self,
        check_index: usize,
        prefixes: &[IpNet],
        (router_count, worst): (usize, Violation),
        counts: &mut PathCounts,
    ) {
        let Some(&prefix) = prefixes.first() else { return };
        let route = (prefix, self.context.pair.networks[NEW].get_router_name(worst.router));
        let counter = &mut counts.violations.get_counters(check_index).preexisting;
        counter.add_routes(prefixes.len() * router_count, worst.get_measured_value(), route, || {
            self.list_violating_paths(worst.router, check_index)
        });
    }

    /// A router or prefix is selected if it is selected on either side, so an edit of the inventory cannot hide it.
    fn check_only_change(&self, check_index: usize, router_pairs: &[RouterPair], counts: &mut PathCounts) {
        let (pair, checks) = (self.context.pair, self.context.sides.map(|side| &side.index.checks.items[check_index]));
        let prefixes = self.select_members(|&PrefixPair { prefix, .. }| {
            checks.iter().any(|check| check.contains_prefix(prefix))
                && !checks[NEW].get_exempt_prefixes().is_some_and(|list| list.contains(&prefix))
        });
        if prefixes.is_empty() {
            return;
        }
        let router_count = pair.networks[NEW].router_count() as u32;
        let is_violation = |ids: &&RouterPair| {
            let is_checked = |side: usize| ids[side].is_some_and(|id| checks[side].is_router_checked[id.index()]);
            let get_route =
                |side: usize| ids[side].map_or(Selection::Prohibited, |id| self.forwardings[side].get_route(id));
            let list_branches =
                |side: usize| ids[side].map(|id| self.forwardings[side].list_branch_arcs(id)).unwrap_or_default();
            let is_discarding = |side: usize| ids[side].is_some_and(|id| self.forwardings[side].discards_route(id));
            (is_checked(OLD) || is_checked(NEW))
                && (pair.classify_change(**ids, [OLD, NEW].map(get_route)).is_some()
                    || is_discarding(OLD) != is_discarding(NEW)
                    || pair.find_changed_branch(&[OLD, NEW].map(list_branches)).is_some())
        };
        let routers = router_pairs
            .iter()
            .filter(is_violation)
            .filter_map(|&[old, new]| new.or(old.map(|id| RouterId(router_count + id.0))));
        // Within each of the two lists, ids are in the order of names, which selects the example.
        let lists: (Vec<_>, Vec<_>) =
            routers.map(Violation::new).partition(|violation| violation.router.0 < router_count);
        [lists.0, lists.1]
            .iter()
            .for_each(|violations| self.count_new_violations(check_index, &prefixes, violations, counts));
    }

    fn select_members(&self, is_selected: impl Fn(&PrefixPair) -> bool) -> Vec<IpNet> {
        self.members.iter().filter(|member| is_selected(member)).map(|member| member.prefix).collect()
    }

    fn count_findings(
        &self,
        kind: FindingKind,
        prefixes: &[IpNet],
        violations: &[Violation],
        follows_packets: bool,
        counter: &mut FindingCounter,
    ) {
        let list_paths =
            &|router| self.list_paths(router, |side, id| self.forwardings[side].trace_path(id, follows_packets));
        self.context.exemptions.count_findings(kind, PairSet { prefixes, violations, list_paths }, counter);
    }

    fn list_violating_paths(&self, router: RouterId, check_index: usize) -> [Vec<String>; 2] {
        self.list_paths(router, |side, id| {
            self.context.sides[side].index.checks.trace_violation(check_index, &self.forwardings[side], id)
        })
    }

    /// Returns the router names of the old and the new path. `router` is an id of a [`PairSet`].
    fn list_paths(&self, router: RouterId, trace_path: impl Fn(usize, RouterId) -> Option<Path>) -> [Vec<String>; 2] {
        let pair = self.context.pair;
        let ids = match router.0.checked_sub(pair.networks[NEW].router_count() as u32).map(RouterId) {
            None => [pair.match_router(NEW, router), Some(router)],
            removed => [removed, None],
        };
        [OLD, NEW].map(|side| list_names(ids[side].and_then(|id| trace_path(side, id)).as_ref(), pair.networks[side]))
    }
}
