//! Checks `only-change` in a sweep: under each failure, the routes must equal those of the base under that failure.

use super::assertions::FailureChanges;
use crate::Assertions;
use crate::assertions::{AssertionOutputs, Checks};
use crate::diff::classify_change;
use crate::path::{Path, list_names};
use ipnet::IpNet;
use itertools::{Itertools, izip};
use metaroute_engine::{ClassId, Failure, Selection, Simulation};
use metaroute_network::{DestinationId, RouterId};

/// The arrays hold the base, then the changed policy.
pub(super) struct OnlyChangeChecker<'a> {
    simulations: [&'a Simulation; 2],
    checks: Checks,
    groups: Vec<Group>,
}

/// Destinations that are in one class under both policies.
struct Group {
    classes: [ClassId; 2],
    /// The index of each check that applies, with the sorted prefixes that it applies to.
    checked_prefixes: Vec<(usize, Vec<IpNet>)>,
}

impl<'a> OnlyChangeChecker<'a> {
    /// `base` holds those destinations of `simulation` that the two policies treat differently.
    pub(super) fn new(base: &'a Simulation, simulation: &'a Simulation, assertions: &Assertions) -> Self {
        let network = simulation.model().network();
        let checks = Checks::new(assertions, network);
        let classify = |&destination: &DestinationId| {
            Some(([base.get_class(destination)?, simulation.get_class(destination)?], network.get_prefix(destination)))
        };
        let create_group = |(classes, prefixes): (_, Vec<IpNet>)| {
            let checked_prefixes = checks.items.iter().enumerate().filter_map(|(index, check)| {
                let exempt = check.get_exempt_prefixes()?;
                let is_checked = |&prefix: &IpNet| check.contains_prefix(prefix) && !exempt.contains(&prefix);
                let checked = prefixes.iter().copied().filter(is_checked).sorted().collect_vec();
                (!checked.is_empty()).then_some((index, checked))
            });
            Group { classes, checked_prefixes: checked_prefixes.collect() }
        };
        let groups =
            base.classes().iter().flatten().filter_map(classify).into_group_map().into_iter().map(create_group);
        let groups = groups.filter(|group| !group.checked_prefixes.is_empty()).collect();
        Self { simulations: [base, simulation], checks, groups }
    }

    pub(super) fn check_without_failure(&self) -> AssertionOutputs {
        let (mut outputs, no_changes) = (AssertionOutputs::default(), FailureChanges::default());
        for group in &self.groups {
            let routers = 0..self.simulations[0].model().network().router_count() as RouterId;
            self.count_differences(group, [&no_changes; 2], routers, &mut outputs);
        }
        outputs
    }

    /// Returns, for each of `failures`, the pairs that differ from the base with it and not without it.
    pub(super) fn check_failures(&self, failures: &[Failure], changes: &[FailureChanges]) -> Vec<AssertionOutputs> {
        let no_changes = FailureChanges::default();
        let mut base_changes = vec![FailureChanges::default(); failures.len()];
        self.simulations[0].sweep_failures(failures, |index, outcome| base_changes[index].add_outcome(0, outcome));
        let check_failure = |(failure, old, new): (&Failure, &FailureChanges, &FailureChanges)| {
            let mut outputs = AssertionOutputs::default();
            for group in &self.groups {
                let changes = old.get_changes(group.classes[0]).iter().chain(new.get_changes(group.classes[1]));
                let routers = changes.map(|&(router, _)| router).sorted_unstable().dedup().filter(|router| {
                    failure.routers.binary_search(router).is_err()
                        && !self.has_difference(group, [&no_changes; 2], *router)
                });
                self.count_differences(group, [old, new], routers, &mut outputs);
            }
            outputs
        };
        izip!(failures, &base_changes, changes).map(check_failure).collect()
    }

    fn count_differences(
        &self,
        group: &Group,
        changes: [&FailureChanges; 2],
        routers: impl Iterator<Item = RouterId>,
        outputs: &mut AssertionOutputs,
    ) {
        let network = self.simulations[0].model().network();
        let routers = routers.filter(|&router| self.has_difference(group, changes, router)).collect_vec();
        for (index, prefixes) in &group.checked_prefixes {
            let violators =
                routers.iter().filter(|&&router| self.checks.items[*index].is_router_checked[router as usize]);
            let Some(&router) = violators.clone().next() else { continue };
            let trace_path = |side| Path::trace(network, router, |hop| self.get_selection(group, changes, side, hop));
            outputs.get_counters(*index).new.add_routes(
                violators.count() * prefixes.len(),
                None,
                (prefixes[0], network.get_router_name(router)),
                || [0, 1].map(|side| list_names(trace_path(side).as_ref(), network)),
            );
        }
    }

    fn has_difference(&self, group: &Group, changes: [&FailureChanges; 2], router: RouterId) -> bool {
        let [old, new] = [0, 1].map(|side| self.get_selection(group, changes, side, router));
        classify_change(self.simulations[0].model().network(), router, old, new).is_some()
    }

    fn get_selection(&self, group: &Group, changes: [&FailureChanges; 2], side: usize, router: RouterId) -> Selection {
        let changes = changes[side].get_changes(group.classes[side]);
        match changes.binary_search_by_key(&router, |&(router, _)| router) {
            Ok(index) => changes[index].1,
            Err(_) => self.simulations[side].get_table(group.classes[side]).get_selection(router),
        }
    }
}
