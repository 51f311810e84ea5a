//! The rules that read the routes which a router has selected: `discard`, `aggregate` and `advertise`.
//!
//! An `aggregate` or `advertise` rule is a derived router attribute, which is 1 where the rule suppresses its prefixes, and an
//! ordinary prohibition that reads it. So proofs hold for any values, and the weight of a path never depends on them.

use crate::{Context, Denial, Program, Span, Weight};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// The index of the `discard` rules in [`Program::route_tests`].
pub const DISCARD_TEST: usize = 0;

/// What decides the attribute of an `aggregate` or `advertise` rule at one router.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Dependency {
    pub kind: DependencyKind,
    /// The index in [`Program::route_tests`] of the rule's `at`. That of its `from` follows.
    pub first_test: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DependencyKind {
    /// A router originates the prefix only while it has a route to a longer one within it.
    Aggregate(IpNet),
    /// A router advertises `prefixes` only while it has a route to one of `probes`, or unless it has one. Both are sorted.
    Advertisement { prefixes: Vec<IpNet>, probes: Vec<IpNet>, needs_route: bool },
}

impl Dependency {
    /// The test that selects the routers to which the rule applies.
    pub fn router_test(&self) -> usize {
        self.first_test
    }

    /// The test that a route to a watched prefix must pass.
    pub fn route_test(&self) -> usize {
        self.first_test + 1
    }
}

impl DependencyKind {
    /// The prefixes that the rule can suppress.
    pub fn controlled_prefixes(&self) -> &[IpNet] {
        match self {
            Self::Aggregate(prefix) => std::slice::from_ref(prefix),
            Self::Advertisement { prefixes, .. } => prefixes,
        }
    }

    /// Whether the rule reads the routes to `prefix`.
    pub fn watches_prefix(&self, prefix: &IpNet) -> bool {
        match self {
            Self::Aggregate(aggregate) => aggregate.contains(prefix) && aggregate != prefix,
            Self::Advertisement { probes, .. } => probes.binary_search(prefix).is_ok(),
        }
    }

    /// Whether it suppresses its prefixes at a router that lacks a watched route, rather than at one that has it.
    pub fn needs_route(&self) -> bool {
        !matches!(self, Self::Advertisement { needs_route: false, .. })
    }

    pub fn is_aggregate(&self) -> bool {
        matches!(self, Self::Aggregate(_))
    }
}

impl Program {
    /// Returns the attribute and the dependency of each `aggregate` and `advertise` rule.
    pub fn list_dependencies(&self) -> impl Iterator<Item = (crate::AttributeId, &Dependency)> + Clone {
        self.attributes.iter().enumerate().filter_map(|(id, attribute)| match &attribute.source {
            crate::AttributeSource::Dependency(dependency) => Some((id, dependency)),
            _ => None,
        })
    }

    /// Returns the first rule of the route test at `index` that holds for a selected route. `context` gives the prefix and the
    /// attributes of the router.
    pub fn run_route_test(&self, index: usize, weight: &Weight, context: &impl Context) -> Option<Span> {
        let holds = |rule: &&Denial| self.evaluate_condition(&rule.condition, weight, context);
        Some(self.route_tests.get(index)?.iter().find(holds)?.span)
    }

    /// Returns the `discard` rule that ends the packets of a selected route, or else the `aggregate` rule if the route is the
    /// router's own origination of `prefix`.
    pub fn find_discard(
        &self,
        (prefix, weight, is_originated): (IpNet, &Weight, bool),
        context: &impl Context,
    ) -> Option<Span> {
        let aggregates = self.list_dependencies().map(|(_, dependency)| dependency);
        let aggregates = aggregates.filter(|rule| is_originated && rule.kind == DependencyKind::Aggregate(prefix));
        let mut tests = [DISCARD_TEST].into_iter().chain(aggregates.map(Dependency::router_test));
        tests.find_map(|index| self.run_route_test(index, weight, context))
    }
}
