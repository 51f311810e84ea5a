//! Tests the paths of one prefix against the assertions.

use super::IncreaseLimit;
use super::binding::Binding;
use super::fallback::Fallback;
use super::measure::{Measure, SEQUENCE_LIMIT};
use super::selection::SelectionIndex;
use super::transit::Avoidance;
use crate::forwarding::{Forwarding, Owners, PathForest};
use fixedbitset::FixedBitSet;
use ipnet::IpNet;
use metaroute_network::{DestinationId, RouterId};
use metaroute_policy::PrefixList;
use metaroute_selector::ColumnTypes;
use metaroute_selector::PrefixTree;
use smallvec::SmallVec;
use std::{cmp::Reverse, sync::Arc};

/// The assertions and the gate's test for leaks, bound to one state of the network.
#[derive(Clone)]
pub(crate) struct Checks {
    pub(crate) tree: Arc<PrefixTree>,
    pub(crate) owners: Arc<Owners>,
    /// The only part of the policy on which the checks depend.
    pub(crate) column_types: ColumnTypes,
    /// The same assertions have the same indexes on every network.
    pub(crate) items: Vec<Check>,
    pub(super) selection: Arc<SelectionIndex>,
    /// The indexes of the checks whose [`Fallback`] has each destination.
    pub(super) fallback_checks: foldhash::HashMap<DestinationId, FixedBitSet>,
    /// Each measure with its bounds. The same assertions give the same indexes on every network.
    pub(super) measures: Vec<(Measure, Vec<BoundSet>)>,
    /// By measure: the arcs for which it must read the parallel links too.
    pub(super) measure_mixed_arcs: Vec<FixedBitSet>,
    /// The union of `measure_mixed_arcs`.
    pub(crate) mixed_arcs: FixedBitSet,
    /// By measure: whether it is a sum, and a link has no value.
    pub(crate) has_unknown_values: Vec<bool>,
    /// The index of the measure of `delay_us`, if a link has a delay.
    pub(crate) delay_index: Option<usize>,
    /// The index of the measure, the index of the check and the limit of each `max-increase`, sorted by measure.
    pub(crate) increase_limits: Vec<(usize, usize, IncreaseLimit)>,
    /// The indexes of the checks that read one state and no measure.
    pub(super) unmeasured_indexes: Vec<usize>,
    /// One for each assertion.
    pub(super) bindings: Vec<Binding>,
}

/// The limit and the index of each check on one measure and the same routers, lowest limit first. Not empty.
pub(super) type BoundSet = Vec<(u64, usize)>;

/// A condition on (prefix, router) pairs.
#[derive(Clone)]
pub(crate) struct Check {
    pub(super) test: Test,
    pub(crate) judges_packets: bool,
    /// False for routers that are not live.
    pub(crate) is_router_checked: Arc<[bool]>,
    /// Those routers, in ascending order.
    pub(super) routers: Arc<[RouterId]>,
    /// `None` for all prefixes.
    pub(super) prefixes: Option<PrefixList>,
    /// If `prefixes` has the match of an address: all addresses, and the prefixes of the other items.
    pub(crate) addresses: Option<Arc<(Vec<std::net::IpAddr>, PrefixList)>>,
    pub(crate) fallback: Fallback,
}

#[derive(Clone)]
pub(super) enum Test {
    Reachable {
        is_expected: bool,
    },
    Discarded,
    /// Whether the packets may end at an origination of each router.
    Origin(Arc<[bool]>),
    Prohibited,
    /// Violated by packets that are delivered from a router that has no route to their destination.
    UnreachableWithoutRoute,
    /// The check's [`Measure::Sum`] is at most this limit.
    Sum(u64),
    ValleyFree,
    Avoid(Arc<Avoidance>),
    /// Follows an `Avoid`, and has those of its violations that every alternative path would have too.
    Unavoidable,
    /// Routes equal those of the base, except to these prefixes.
    Unchanged(PrefixList),
    /// Decided from the sums of both sides, or from the merged output.
    Deferred,
}

/// A router that violates a check. The worst violation is the lowest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Violation {
    /// The sum that a `max` measured, which exceeds a limit and so is positive; 0 for another check.
    pub(crate) value: Reverse<u64>,
    pub(crate) router: RouterId,
}

impl Violation {
    /// Returns the violation of a check that measures nothing.
    #[inline]
    pub(crate) fn new(router: RouterId) -> Self {
        Self { value: Reverse(0), router }
    }

    pub(crate) fn get_measured_value(&self) -> Option<u64> {
        Some(self.value.0).filter(|&value| value > 0)
    }

    /// Returns whether `others`, which is sorted by router, has one at `counterpart` that is at least as bad.
    #[inline]
    pub(crate) fn is_matched_in(&self, others: &[Self], counterpart: Option<RouterId>) -> bool {
        let index = counterpart.and_then(|router| others.binary_search_by_key(&router, |other| other.router).ok());
        index.is_some_and(|index| others[index].value.0 >= self.value.0)
    }
}

/// By measure: an amount that every path can gain without exceeding a bound, or `None` if a path exceeds one.
pub(crate) type Margins = SmallVec<[Option<u64>; 3]>;

#[derive(Default)]
pub(crate) struct CheckResults {
    /// The index of each violated check, in ascending order, with its violations, which are sorted by router.
    pub(crate) violations: Vec<(usize, Vec<Violation>)>,
    pub(crate) margins: Margins,
}

impl CheckResults {
    pub(crate) fn get_violations(&self, check_index: usize) -> &[Violation] {
        let found = self.violations.binary_search_by_key(&check_index, |&(index, _)| index);
        found.map_or(&[], |index| &self.violations[index].1)
    }
}

impl Check {
    /// Returns whether delivered packets violate the check.
    pub(crate) fn forbids_delivery(&self) -> bool {
        matches!(self.test, Test::Reachable { is_expected: false } | Test::UnreachableWithoutRoute)
    }

    /// Returns whether links that no path uses matter to the check's results.
    pub(crate) fn reads_topology(&self) -> bool {
        matches!(self.test, Test::Avoid(_))
    }

    pub(crate) fn selects_all_prefixes(&self) -> bool {
        self.prefixes.is_none()
    }

    pub(crate) fn contains_prefix(&self, prefix: IpNet) -> bool {
        self.prefixes.as_ref().is_none_or(|list| list.contains(&prefix))
    }

    /// For `only-change`, returns the prefixes whose routes may change.
    pub(crate) fn get_exempt_prefixes(&self) -> Option<&PrefixList> {
        if let Test::Unchanged(prefixes) = &self.test { Some(prefixes) } else { None }
    }

    /// Returns a subset of `routers` that has all those that the check selects.
    #[inline]
    fn list_candidates<'a>(&'a self, routers: &'a [RouterId]) -> &'a [RouterId] {
        if routers.len() == self.is_router_checked.len() { &self.routers } else { routers }
    }

    #[inline]
    fn filter_routers(&self, routers: &[RouterId], is_violation: impl Fn(RouterId) -> bool) -> Vec<Violation> {
        let routers =
            routers.iter().copied().filter(|&router| is_violation(router) && self.is_router_checked[router.index()]);
        routers.map(Violation::new).collect()
    }

    /// `forest` must hold the values of the check's measure, if it has one.
    fn list_violations(
        &self,
        forwarding: &Forwarding,
        forest: &mut PathForest,
        routers: &[RouterId],
    ) -> Vec<Violation> {
        let intersection: Vec<_>;
        let candidates = match self.list_candidates(routers) {
            candidates if candidates.len() > 8 * self.routers.len() => {
                intersection = self.routers.iter().copied().filter(|id| routers.binary_search(id).is_ok()).collect();
                &intersection
            }
            candidates => candidates,
        };
        match &self.test {
            Test::Reachable { is_expected: true } => self.filter_routers(candidates, |id| !forest.is_delivered(id)),
            Test::Reachable { is_expected: false } => {
                self.filter_routers(candidates, |id| forest.is_partly_delivered(id))
            }
            Test::Discarded => self.filter_routers(candidates, |id| {
                !forest.ends_only_at(id, |end| forwarding.find_outcome(end) == crate::PacketOutcome::Discarded)
            }),
            Test::Origin(is_allowed) => self.filter_routers(candidates, |id| {
                forest
                    .list_endpoints(id)
                    .any(|endpoint| !is_allowed[endpoint.index()] && !forwarding.is_dead_end(endpoint))
            }),
            Test::Prohibited => self.filter_routers(candidates, |id| forest.has_route(id)),
            Test::UnreachableWithoutRoute => {
                self.filter_routers(candidates, |id| !forest.has_route(id) && forest.is_partly_delivered(id))
            }
            Test::Sum(limit) => {
                let mut violations = self.filter_routers(candidates, |id| forest.get_value(id) > *limit);
                violations.iter_mut().for_each(|violation| violation.value.0 = forest.get_value(violation.router));
                violations
            }
            Test::ValleyFree => {
                self.filter_routers(candidates, |id| forest.get_value(id) > SEQUENCE_LIMIT && forest.has_route(id))
            }
            Test::Avoid(set) => {
                let has_all_routers = routers.len() == self.is_router_checked.len();
                self.filter_routers(&set.list_crossing_routers(forwarding.network, forest, candidates), |id| {
                    has_all_routers || routers.binary_search(&id).is_ok()
                })
            }
            Test::Unavoidable | Test::Unchanged(_) | Test::Deferred => Vec::new(),
        }
    }
}

impl Checks {
    /// The index of the check that every route is valley-free, and that of its measure.
    pub(crate) const LEAK_INDEX: usize = 0;

    /// Sets the value of each path of `forest` to that of the measure at `index`.
    pub(crate) fn measure_paths(&self, index: usize, forwarding: &Forwarding, forest: &mut PathForest) {
        self.measures[index].0.measure_paths(&self.measure_mixed_arcs[index], forwarding, forest);
    }

    /// Returns whether the check at `index` applies to `destination`.
    #[inline]
    pub(crate) fn applies_to(&self, index: usize, destination: DestinationId) -> bool {
        match self.items[index].judges_packets {
            true => {
                self.tree.has_packets[destination.index()]
                    && (self.selects_packets(index, destination) || self.is_fallback(index, destination))
            }
            false => self.selection.get_checks(destination).contains(index),
        }
    }

    /// Returns whether `destination` is in the [`Fallback`] of the check at `index`.
    #[inline]
    pub(crate) fn is_fallback(&self, index: usize, destination: DestinationId) -> bool {
        self.fallback_checks.get(&destination).is_some_and(|checks| checks.contains(index))
    }

    /// Returns `destination`, and each covering one that its packets stand for: one that has no packets of its own, or
    /// one within which an event announced `destination`.
    #[inline]
    pub(crate) fn list_represented_destinations(
        &self,
        destination: DestinationId,
    ) -> impl Iterator<Item = DestinationId> {
        std::iter::successors(Some(destination), |&child| {
            self.tree.parents[child.index()].filter(|&parent| {
                !self.tree.has_packets[parent.index()] || self.owners.is_announced_within_assignment(child)
            })
        })
    }

    #[inline]
    pub(crate) fn selects_packets(&self, index: usize, destination: DestinationId) -> bool {
        self.list_represented_destinations(destination).any(|id| self.selection.get_checks(id).contains(index))
    }

    /// Returns at least the checks that select the routes or the packets of one of `destinations`.
    pub(crate) fn select_checks(&self, destinations: impl IntoIterator<Item = DestinationId>) -> FixedBitSet {
        let mut selected = FixedBitSet::with_capacity(self.items.len());
        destinations.into_iter().flat_map(|id| self.list_check_sets(id)).for_each(|checks| selected.union_with(checks));
        selected
    }

    /// Yields the sets whose union is [`Self::select_checks`] of `destination`.
    #[inline]
    pub(crate) fn list_check_sets(&self, destination: DestinationId) -> impl Iterator<Item = &FixedBitSet> {
        let sets = self.list_represented_destinations(destination).map(|id| self.selection.get_checks(id));
        sets.chain(self.fallback_checks.get(&destination))
    }

    /// Runs the checks that pass `is_selected` on `routers`, which are sorted. `forest` must hold their paths.
    pub(crate) fn find_violations(
        &self,
        forwarding: &Forwarding,
        forest: &mut PathForest,
        routers: &[RouterId],
        is_selected: impl Fn(usize) -> bool,
    ) -> CheckResults {
        let (mut results, mut margins) = (Vec::new(), Margins::new());
        let mut add_result =
            |index, violations: Vec<Violation>| results.extend((!violations.is_empty()).then_some((index, violations)));
        for &index in self.unmeasured_indexes.iter().filter(|&&index| is_selected(index)) {
            let violations = self.items[index].list_violations(forwarding, forest, routers);
            if let Test::Avoid(set) = &self.items[index].test
                && !violations.is_empty()
                && is_selected(index + 1)
            {
                let origins = forwarding.candidates.iter().map(|origin| ((origin.router, origin.is_upstream), 1));
                let mut routers = violations.iter().map(|violation| (violation.router, 1)).collect();
                set.remove_avoidable(forwarding.network, origins, &mut routers);
                add_result(index + 1, routers.into_iter().map(|(router, _)| Violation::new(router)).collect());
            }
            add_result(index, violations);
        }
        for ((measure, sets), mixed_arcs) in self.measures.iter().zip(&self.measure_mixed_arcs) {
            let (mut maximum, mut margin) = (None, Some(u64::MAX));
            for set in sets {
                let mut bounds = set.iter().filter(|&&(_, index)| is_selected(index)).peekable();
                let Some(&&(limit, index)) = bounds.peek() else { continue };
                let (check, mut highest) = (
                    &self.items[index],
                    *maximum.get_or_insert_with(|| measure.measure_paths(mixed_arcs, forwarding, forest)),
                );
                if limit < highest {
                    let checked = check
                        .list_candidates(routers)
                        .iter()
                        .filter(|&&router| check.is_router_checked[router.index()]);
                    highest = checked.map(|&router| forest.get_value(router)).max().unwrap_or(0);
                }
                margin = margin.min(limit.checked_sub(highest));
                for &(_, index) in bounds.take_while(|&&(limit, _)| limit < highest) {
                    add_result(index, self.items[index].list_violations(forwarding, forest, routers));
                }
            }
            margins.push(margin);
        }
        results.sort_by_key(|&(index, _)| index);
        CheckResults { violations: results, margins }
    }
}
