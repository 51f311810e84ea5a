//! Tests the paths of one prefix against the assertions.

use super::IncreaseLimit;
use super::alternatives::AlternativeGraph;
use super::bind::Binding;
use super::measure::{Measure, SEQUENCE_LIMIT};
use crate::forwarding::{Forwarding, Owners, PathForest};
use crate::prefix_tree::PrefixTree;
use ipnet::IpNet;
use metaroute_network::{DestinationId, Network, RouterId};
use metaroute_policy::PrefixList;
use std::{cmp::Reverse, sync::Arc};

/// Computing a measure is cheaper than asking more checks than this whether they apply.
const MAX_SELECTION_TEST_COUNT: usize = 8;

/// The assertions and the gate's test for leaks, bound to one state of the network.
pub(crate) struct Checks {
    pub(crate) tree: PrefixTree,
    pub(crate) owners: Arc<Owners>,
    /// The same assertions have the same indexes on every network.
    pub(crate) items: Vec<Check>,
    /// Each measure with its bounds, lowest limit first. The same assertions give the same indexes on every network.
    pub(super) measures: Vec<(Measure, Vec<BoundSet>)>,
    /// The index of the measure of `delay_us`, if a link has a delay.
    pub(crate) delay_index: Option<usize>,
    /// The index of the measure, the index of the check and the limit of each `max-increase`, sorted by measure.
    pub(crate) increase_limits: Vec<(usize, usize, IncreaseLimit)>,
    /// The indexes of the checks that read one state and no measure.
    pub(super) unmeasured_indexes: Vec<usize>,
    /// One for each assertion.
    pub(super) bindings: Vec<Binding>,
}

/// The bounds on one measure that are about the same routers.
#[derive(PartialEq)]
pub(super) struct BoundSet {
    pub(super) routers: Vec<RouterId>,
    /// The limit and the index of each check, lowest limit first. Not empty.
    pub(super) bounds: Vec<(u64, usize)>,
}

/// A condition on (prefix, router) pairs.
#[derive(PartialEq)]
pub(crate) struct Check {
    pub(super) test: Test,
    pub(crate) judges_packets: bool,
    /// False for routers that are not live.
    pub(crate) is_router_checked: Arc<[bool]>,
    /// `None` for all prefixes.
    pub(super) prefixes: Option<PrefixList>,
}

#[derive(PartialEq)]
pub(super) enum Test {
    Reachable {
        is_expected: bool,
    },
    /// Whether the packets may end at an origination of each router.
    Origin(Arc<[bool]>),
    Prohibited,
    /// Violated by packets that are delivered from a router that has no route to their destination.
    UnreachableWithoutRoute,
    /// The check's [`Measure::Sum`] is at most this limit.
    Sum(u64),
    /// The path does not complete the check's [`Measure::Sequence`].
    Sequence,
    /// Like `Sequence`, but violated only where every alternative path would violate it too.
    UnavoidableSequence(AlternativeGraph),
    /// Routes equal those of the base, except to these prefixes.
    Unchanged(PrefixList),
    /// Decided from the sums of both sides, or from link loads.
    Deferred,
}

/// A router that violates a check. The worst violation is the lowest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Violation {
    /// The sum that a `max` measured.
    pub(crate) value: Reverse<Option<u64>>,
    pub(crate) router: RouterId,
}

impl Violation {
    /// Returns the violation of a check that measures nothing.
    pub(crate) fn new(router: RouterId) -> Self {
        Self { value: Reverse(None), router }
    }

    /// Returns whether `others`, which is sorted by router, has one at `counterpart` that is at least as bad.
    pub(crate) fn is_matched_in(&self, others: &[Self], counterpart: Option<RouterId>) -> bool {
        let index = counterpart.and_then(|router| others.binary_search_by_key(&router, |other| other.router).ok());
        index.is_some_and(|index| others[index].value.0 >= self.value.0)
    }
}

impl Check {
    /// Returns whether the check still judges the packets of a selected destination in the change that removes it.
    pub(crate) fn follows_removed_prefixes(&self) -> bool {
        self.prefixes.is_some()
            && !matches!(self.test, Test::Reachable { is_expected: false } | Test::UnreachableWithoutRoute)
    }

    pub(crate) fn contains_prefix(&self, prefix: IpNet) -> bool {
        self.prefixes.as_ref().is_none_or(|list| list.contains(&prefix))
    }

    /// For `only-change`, returns the prefixes whose routes may change.
    pub(crate) fn get_exempt_prefixes(&self) -> Option<&PrefixList> {
        if let Test::Unchanged(prefixes) = &self.test { Some(prefixes) } else { None }
    }

    /// `forest` must hold the values of the check's measure, if it has one.
    fn list_violations(&self, forwarding: &Forwarding, forest: &PathForest, routers: &[RouterId]) -> Vec<Violation> {
        let list_routers = |is_violation: &dyn Fn(RouterId) -> bool| {
            let get_value = |router| matches!(self.test, Test::Sum(_)).then(|| forest.get_value(router));
            (routers.iter().copied())
                .filter(|&router| self.is_router_checked[router as usize] && is_violation(router))
                .map(|router| Violation { value: Reverse(get_value(router)), router })
                .collect()
        };
        let is_reachable = |router| forest.is_delivered(router);
        let has_sequence =
            |router| forest.get_value(router) > SEQUENCE_LIMIT && (self.judges_packets || forest.has_route(router));
        match &self.test {
            Test::Reachable { is_expected } => list_routers(&|router| is_reachable(router) != *is_expected),
            Test::Origin(is_allowed) => list_routers(&|router| {
                forest.get_endpoint(router).is_some_and(|endpoint| !is_allowed[endpoint as usize])
            }),
            Test::Prohibited => list_routers(&|router| forest.has_route(router)),
            Test::UnreachableWithoutRoute => list_routers(&|router| !forest.has_route(router) && is_reachable(router)),
            Test::Sum(limit) => list_routers(&|router| forest.get_value(router) > *limit),
            Test::Sequence => list_routers(&has_sequence),
            Test::UnavoidableSequence(graph) => {
                let has_alternative = graph.find_alternatives(forwarding.candidates);
                list_routers(&|router| has_sequence(router) && !has_alternative(router))
            }
            Test::Unchanged(_) | Test::Deferred => Vec::new(),
        }
    }
}

impl Checks {
    /// The index of the check that every route is valley-free.
    pub(crate) const LEAK_INDEX: usize = 0;

    /// Returns whether a path that is the same in both networks has the same violations under `other`.
    pub(crate) fn has_same_tests(&self, other: &Self) -> bool {
        std::ptr::eq(self, other) || (self.items == other.items && self.measures == other.measures)
    }

    /// Sets the value of each path of `forest` to that of the measure at `index`.
    pub(crate) fn measure_paths(&self, index: usize, forwarding: &Forwarding, forest: &mut PathForest) {
        self.measures[index].0.measure_paths(forwarding, forest);
    }

    /// Returns whether the check at `index` applies to `destination`.
    pub(crate) fn applies_to(&self, index: usize, network: &Network, destination: DestinationId) -> bool {
        let check = &self.items[index];
        match check.judges_packets {
            true => self.tree.has_packets[destination as usize] && self.selects_packets(index, network, destination),
            false => check.contains_prefix(network.get_prefix(destination)),
        }
    }

    /// Returns `destination`, and each covering one that its packets stand for: one that has no packets of its own, or
    /// one within which an event announced `destination`.
    pub(crate) fn list_represented_destinations(
        &self,
        destination: DestinationId,
    ) -> impl Iterator<Item = DestinationId> {
        std::iter::successors(Some(destination), |&child| {
            self.tree.parents[child as usize].filter(|&parent| {
                !self.tree.has_packets[parent as usize] || self.owners.is_announced_within_assignment(child)
            })
        })
    }

    pub(crate) fn selects_packets(&self, index: usize, network: &Network, destination: DestinationId) -> bool {
        self.list_represented_destinations(destination)
            .any(|id| self.items[index].contains_prefix(network.get_prefix(id)))
    }

    /// Returns the index of each check that passes `is_selected` and that some of `routers` violate, with the
    /// violations in the order of `routers`. `forest` must hold their paths. Computes each measure at most once.
    pub(crate) fn find_violations(
        &self,
        forwarding: &Forwarding,
        forest: &mut PathForest,
        routers: &[RouterId],
        is_selected: impl Fn(usize) -> bool,
    ) -> Vec<(usize, Vec<Violation>)> {
        let mut results = Vec::new();
        let mut run_check = |index: usize, forest: &PathForest| {
            if is_selected(index) {
                let violations = self.items[index].list_violations(forwarding, forest, routers);
                results.extend((!violations.is_empty()).then_some((index, violations)));
            }
        };
        self.unmeasured_indexes.iter().for_each(|&index| run_check(index, forest));
        for (measure, sets) in &self.measures {
            let mut bounds = sets.iter().flat_map(|set| &set.bounds);
            if bounds.clone().nth(MAX_SELECTION_TEST_COUNT).is_none() && !bounds.any(|&(_, index)| is_selected(index)) {
                continue;
            }
            let maximum = measure.measure_paths(forwarding, forest);
            for set in sets.iter().take_while(|set| set.bounds[0].0 < maximum) {
                let is_checked = &self.items[set.bounds[0].1].is_router_checked;
                let candidates = if routers.len() == is_checked.len() { &set.routers } else { routers };
                let checked = candidates.iter().filter(|&&router| is_checked[router as usize]);
                let set_maximum = checked.map(|&router| forest.get_value(router)).max().unwrap_or(0);
                let exceeded = set.bounds.iter().take_while(|&&(limit, _)| limit < set_maximum);
                exceeded.for_each(|&(_, index)| run_check(index, forest));
            }
        }
        results
    }
}
