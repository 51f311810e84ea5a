//! Compares the paths of one group of prefixes, whose packets are forwarded alike on each side.
//!
//! The violations of the base are cached as sums. They are corrected at the routers whose paths changed, which are
//! the subtrees below the selections that differ.

mod demands;
mod sums;

use super::paths::{Accumulator, PathComparison, PathCounts};
use super::side::ViolationSummary;
use crate::assertions::{Checks, Violation};
use crate::diff::{NEW, OLD, PrefixPair, RouterPair};
use crate::forwarding::{Forwarding, PathForest};
use crate::path::list_names;
use crate::route_counter::RouteCounter;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_engine::Selection;
use metaroute_network::RouterId;

/// The size of a set that is not empty, and its first element.
type Subset<T> = Option<(usize, T)>;

fn collect_subset<T>(mut items: impl Iterator<Item = T>) -> Subset<T> {
    let first = items.next()?;
    Some((1 + items.count(), first))
}

/// Returns the number of `violations`, and the worst.
fn summarize_violations(violations: impl Iterator<Item = Violation>) -> Subset<Violation> {
    violations.map(|violation| (1, violation)).reduce(|(count, worst), (_, other)| (count + 1, worst.min(other)))
}

/// The violations of each violated check, sorted by router.
type CheckResults = Vec<(usize, Vec<Violation>)>;

fn get_violations(results: &CheckResults, check_index: usize) -> &[Violation] {
    results.iter().find(|(index, _)| *index == check_index).map_or(&[], |(_, violations)| violations)
}

pub(super) struct GroupComparison<'a> {
    context: &'a PathComparison<'a>,
    /// In ascending order.
    members: &'a [PrefixPair],
    forwardings: [Forwarding<'a>; 2],
}

impl<'a> GroupComparison<'a> {
    pub(super) fn new(context: &'a PathComparison<'a>, members: &'a [PrefixPair]) -> Self {
        let forwardings = [OLD, NEW].map(|side| {
            let (class, is_destination) = context.classify_prefix(side, &members[0]);
            context.sides[side].classes.get_forwarding(class, is_destination)
        });
        Self { context, members, forwardings }
    }

    pub(super) fn compare_paths(&self, accumulator: &mut Accumulator) {
        let PathComparison { pair, sides, .. } = self.context;
        let summaries = (self.members[0].destinations[OLD])
            .map_or(&[][..], |destination| sides[OLD].load_summaries(destination, &mut accumulator.forests[OLD]));
        let leaks = summaries.iter().find(|summary| summary.check_index == Checks::LEAK_INDEX);
        accumulator.counts.base_leak_count += leaks.map_or(0, |summary| summary.count * self.members.len()) as u64;

        if self.compare_affected_routers(summaries, accumulator).is_none() {
            let old_results = self.load_old_paths(summaries, &sides[OLD].all_routers, &mut accumulator.forests[OLD]);
            self.compare_routers(&sides[NEW].all_routers, &pair.routers, &old_results, accumulator);
        }
    }

    /// Returns `None`, and counts nothing, if all routers need a visit.
    fn compare_affected_routers(&self, summaries: &[ViolationSummary], accumulator: &mut Accumulator) -> Option<()> {
        if !self.members.iter().all(|member| self.context.has_same_checks(member)) {
            return None;
        }
        let limit = self.context.sides[NEW].get_affected_limit();
        let routers = self.forwardings[NEW].list_affected_routers(&self.forwardings[OLD], limit)?;
        let old_results = self.load_old_paths(summaries, &routers, &mut accumulator.forests[OLD]);
        let unaffected = summaries
            .iter()
            .map(|summary| (summary, summary.count - get_violations(&old_results, summary.check_index).len()))
            .filter(|&(_, count)| count > 0);
        // A summary does not tell which of the unaffected violations is the worst, unless it is the worst of all.
        if unaffected.clone().any(|(summary, _)| routers.binary_search(&summary.worst.router).is_ok()) {
            return None;
        }
        for (&ViolationSummary { check_index, worst, .. }, count) in unaffected {
            let prefixes = self.select_members(|member| self.is_checked(NEW, check_index, member));
            self.add_violations(check_index, true, prefixes, Some((count, worst)), &mut accumulator.counts);
        }
        if !routers.is_empty() {
            let router_pairs = routers.iter().map(|&router| [Some(router); 2]).collect_vec();
            self.compare_routers(&routers, &router_pairs, &old_results, accumulator);
        }
        Some(())
    }

    /// Loads the paths of `routers` in the base, and returns their violations.
    fn load_old_paths(
        &self,
        summaries: &[ViolationSummary],
        routers: &[RouterId],
        forest: &mut PathForest,
    ) -> CheckResults {
        forest.load_paths(&self.forwardings[OLD], routers);
        if summaries.is_empty() || routers.is_empty() {
            return Vec::new();
        }
        let is_violated = |index| summaries.iter().any(|summary| summary.check_index == index);
        self.context.sides[OLD].state.checks.find_violations(&self.forwardings[OLD], forest, routers, is_violated)
    }

    /// Compares `router_pairs`, whose ids in the changed network are `routers` and whose old paths are loaded.
    fn compare_routers(
        &self,
        routers: &[RouterId],
        router_pairs: &[RouterPair],
        old_results: &CheckResults,
        accumulator: &mut Accumulator,
    ) {
        let Accumulator { forests, counts, .. } = accumulator;
        let (checks, forwarding) = (&self.context.sides[NEW].state.checks, &self.forwardings[NEW]);
        forests[NEW].load_paths(forwarding, routers);
        let is_selected = |index| self.members.iter().any(|member| self.is_checked(NEW, index, member));
        for (index, violations) in checks.find_violations(forwarding, &mut forests[NEW], routers, is_selected) {
            self.count_violations(index, get_violations(old_results, index), &violations, counts);
        }
        self.count_delivery_changes(router_pairs, forests, counts);
        self.context.only_change_indexes.iter().for_each(|&index| self.check_only_change(index, router_pairs, counts));
        self.compare_sums(router_pairs, forests, counts);
        self.compare_demands(accumulator);
    }

    fn count_violations(&self, check_index: usize, old: &[Violation], new: &[Violation], counts: &mut PathCounts) {
        let had_violation = |violation: &Violation| {
            let router = self.context.pair.match_router(NEW, violation.router);
            router.is_some_and(|router| old.binary_search_by_key(&router, |violation| violation.router).is_ok())
        };
        let [new_routers, old_routers] = [false, true].map(|expected| {
            summarize_violations(new.iter().copied().filter(|violation| had_violation(violation) == expected))
        });
        for was_checked in [false, true] {
            let prefixes = self.select_members(|member| {
                self.is_checked(NEW, check_index, member) && self.is_checked(OLD, check_index, member) == was_checked
            });
            self.add_violations(check_index, false, prefixes, new_routers, counts);
            self.add_violations(check_index, was_checked, prefixes, old_routers, counts);
        }
    }

    /// Counts the lost routes, and the packets that end at another router or no longer at an origin.
    fn count_delivery_changes(&self, router_pairs: &[RouterPair], forests: &[PathForest; 2], counts: &mut PathCounts) {
        let (pair, is_removed) = (self.context.pair, self.members[0].destinations[NEW].is_none());
        let (mut lost_routers, mut origin_changed_count, mut unreachable_count) = (None, 0, 0);
        let has_same_origins = pair.has_same_ids && self.forwardings[NEW].has_same_origins(&self.forwardings[OLD]);
        for &ids in router_pairs {
            let [Some(old), Some(new)] = ids else { continue };
            let get_state = |side: usize, router| (forests[side].get_endpoint(router), forests[side].has_route(router));
            if (has_same_origins && get_state(OLD, old) == get_state(NEW, new))
                || !pair.networks[NEW].is_router_live(new)
            {
                continue;
            }
            if forests[OLD].has_route(old) && !forests[NEW].has_route(new) {
                lost_routers.get_or_insert((0, ids)).0 += 1;
            }
            let (Some(old_endpoint), endpoint) = (forests[OLD].get_endpoint(old), forests[NEW].get_endpoint(new))
            else {
                continue;
            };
            let endpoint_in_base = endpoint.and_then(|endpoint| pair.match_router(NEW, endpoint));
            origin_changed_count += u64::from(endpoint.is_some() && endpoint_in_base != Some(old_endpoint));
            // A removed prefix stays reachable if a covering route takes its packets to one of its former origins.
            let is_reachable = forests[NEW].has_route(new)
                || match is_removed {
                    true => endpoint_in_base.is_some_and(|endpoint| self.forwardings[OLD].is_origin(endpoint)),
                    false => forests[NEW].is_reachable(&self.forwardings[NEW], new),
                };
            unreachable_count += u64::from(!is_reachable && self.forwardings[OLD].is_origin(old_endpoint));
        }
        let prefix_count = self.members.iter().filter(|member| self.context.has_packets(member)).count() as u64;
        counts.origin_changed_count += origin_changed_count * prefix_count;
        counts.unreachable_count += unreachable_count * prefix_count;
        if lost_routers.is_some() {
            let prefixes = self.select_members(|member| !self.context.allowed_loss.contains(&member.prefix));
            self.add_routes(&mut counts.lost, prefixes, lost_routers, None, false);
        }
    }

    /// A router or prefix is selected if it is selected on either side, so an edit of the inventory cannot hide it.
    fn check_only_change(&self, check_index: usize, router_pairs: &[RouterPair], counts: &mut PathCounts) {
        let checks = self.context.sides.map(|side| &side.state.checks.items[check_index]);
        let prefixes = self.select_members(|&PrefixPair { prefix, .. }| {
            checks.iter().any(|check| check.contains_prefix(prefix))
                && !checks.iter().filter_map(|check| check.get_exempt_prefixes()).any(|list| list.contains(&prefix))
        });
        let is_violation = |ids: &RouterPair| {
            let is_checked = |side: usize| ids[side].is_some_and(|id| checks[side].is_router_checked[id as usize]);
            let get_route =
                |side: usize| ids[side].map_or(Selection::Prohibited, |id| self.forwardings[side].get_route(id));
            (is_checked(OLD) || is_checked(NEW))
                && self.context.pair.classify_change(*ids, [OLD, NEW].map(get_route)).is_some()
        };
        let routers = prefixes.and_then(|_| collect_subset(router_pairs.iter().copied().filter(is_violation)));
        self.add_routes(&mut counts.violations.get_counters(check_index).new, prefixes, routers, None, false);
    }

    fn is_checked(&self, side: usize, check_index: usize, member: &PrefixPair) -> bool {
        member.destinations[side].is_some_and(|id| self.context.sides[side].is_checked(check_index, id))
    }

    fn select_members(&self, is_selected: impl Fn(&PrefixPair) -> bool) -> Subset<IpNet> {
        collect_subset(self.members.iter().filter(|member| is_selected(member)).map(|member| member.prefix))
    }

    fn add_violations(
        &self,
        check_index: usize,
        is_preexisting: bool,
        prefixes: Subset<IpNet>,
        violations: Subset<Violation>,
        counts: &mut PathCounts,
    ) {
        let Some((count, Violation { value, router })) = violations else { return };
        let counters = counts.violations.get_counters(check_index);
        let counter = if is_preexisting { &mut counters.preexisting } else { &mut counters.new };
        let routers = Some((count, [self.context.pair.match_router(NEW, router), Some(router)]));
        let judges_packets = self.context.sides[NEW].state.checks.items[check_index].judges_packets;
        self.add_routes(counter, prefixes, routers, value.0, judges_packets);
    }

    /// Adds each pair of one of `prefixes` and one of `routers` to `counter`.
    fn add_routes(
        &self,
        counter: &mut RouteCounter,
        prefixes: Subset<IpNet>,
        routers: Subset<RouterPair>,
        measured_value: Option<u64>,
        follows_packets: bool,
    ) {
        let Some(((prefix_count, prefix), (router_count, ids))) = prefixes.zip(routers) else { return };
        let networks = self.context.pair.networks;
        let name = [NEW, OLD].into_iter().find_map(|side| Some(networks[side].get_router_name(ids[side]?)));
        let route = (prefix, name.unwrap_or_default());
        counter
            .add_routes(prefix_count * router_count, measured_value, route, || self.list_paths(ids, follows_packets));
    }

    /// Returns the router names of the old and the new path.
    fn list_paths(&self, ids: RouterPair, follows_packets: bool) -> [Vec<String>; 2] {
        let trace_path = |side: usize| self.forwardings[side].trace_path(ids[side]?, follows_packets);
        [OLD, NEW].map(|side| list_names(trace_path(side).as_ref(), self.context.pair.networks[side]))
    }
}
