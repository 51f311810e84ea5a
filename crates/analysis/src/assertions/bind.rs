//! Resolves the names in assertions on one state of the network.

use super::alternatives::AlternativeGraph;
use super::check::{Check, Checks, Test};
use super::measure::{Measure, SEQUENCE_LIMIT, Triggers, list_transit_triggers, read_costs, read_valley_triggers};
use super::{Assertion, Assertions, Rule};
use crate::prefix_tree::PrefixTree;
use crate::selector::{PrefixItem, RouterSelector, select_routers};
use foldhash::HashMap;
use ipnet::IpNet;
use metaroute_network::{Network, RouterId};
use std::sync::Arc;

/// What an assertion names and the network lacks. Its checks apply to the rest.
pub(super) struct Binding {
    /// Describes an unknown value of a router selector, or a link that lacks a column.
    pub(super) error: Option<String>,
    pub(super) unmatched_items: Vec<PrefixItem>,
    /// A destination that the assertion names, and that has no packets to judge.
    pub(super) shadowed_prefix: Option<IpNet>,
}

/// Identifies the measures that checks share.
#[derive(PartialEq, Eq, Hash)]
enum MeasureKey<'a> {
    Valley,
    Transit(&'a RouterSelector),
    Sum(&'a str),
}

/// A value, and an error message if the network lacks something that it depends on.
type Resolved<T> = (T, Option<String>);

struct Binder<'a> {
    network: &'a Network,
    checks: Checks,
    valley_triggers: Resolved<Vec<Triggers>>,
    /// The live routers that each selector matches.
    router_sets: HashMap<&'a RouterSelector, Resolved<Arc<[bool]>>>,
    measure_indexes: HashMap<MeasureKey<'a>, Resolved<usize>>,
    /// The first error of the current assertion.
    error: Option<String>,
}

impl Checks {
    pub(crate) fn new(assertions: &Assertions, network: &Network) -> Self {
        let (items, measures, unmeasured_indexes, bindings) = Default::default();
        let leak_assertion = Assertion {
            line: 0,
            text: String::new(),
            rule: Rule::ValleyFree,
            routers: Default::default(),
            prefixes: None,
        };
        let mut binder = Binder {
            network,
            checks: Self { tree: PrefixTree::new(network.prefixes()), items, measures, unmeasured_indexes, bindings },
            valley_triggers: read_valley_triggers(network),
            router_sets: HashMap::default(),
            measure_indexes: HashMap::default(),
            error: None,
        };
        binder.bind_assertion(&leak_assertion);
        binder.checks.bindings = assertions.items.iter().map(|assertion| binder.bind_assertion(assertion)).collect();
        binder.checks.measures.iter_mut().for_each(|(_, bounds)| bounds.sort_unstable());
        binder.checks
    }
}

impl Assertions {
    /// Returns the index of the check that decides each assertion. An auxiliary check follows some of them.
    pub(crate) fn list_check_indexes(&self) -> impl Iterator<Item = usize> {
        self.items.iter().scan(Checks::LEAK_INDEX + 1, |next_index, assertion| {
            let check_count = if matches!(assertion.rule, Rule::Avoid(_) | Rule::Prohibited) { 2 } else { 1 };
            Some(std::mem::replace(next_index, *next_index + check_count))
        })
    }
}

impl<'a> Binder<'a> {
    fn bind_assertion(&mut self, assertion: &'a Assertion) -> Binding {
        let (tests, measure_index) = self.bind_rule(&assertion.rule);
        let (is_router_checked, judges_packets) = (self.select_routers(&assertion.routers), assertion.judges_packets());
        let prefixes = assertion.prefixes.as_ref().map(|selector| selector.resolve_list(self.network));
        let Checks { tree, items, measures, unmeasured_indexes, .. } = &mut self.checks;
        for test in tests {
            match (&test, measure_index) {
                (Test::Unchanged(_), _) => {}
                (_, None) => unmeasured_indexes.push(items.len()),
                (Test::Sum(limit), Some(index)) => measures[index].1.push((*limit, items.len())),
                (_, Some(index)) => measures[index].1.push((SEQUENCE_LIMIT, items.len())),
            }
            let (is_router_checked, prefixes) = (is_router_checked.clone(), prefixes.clone());
            let judges_packets = judges_packets || test == Test::UnreachableWithoutRoute;
            items.push(Check { test, judges_packets, is_router_checked, prefixes });
        }
        let is_shadowed = |prefix: &IpNet| {
            self.network.find_destination(prefix).is_some_and(|destination| !tree.has_packets[destination as usize])
        };
        let items = assertion.prefixes.iter().filter(|_| judges_packets).flat_map(|selector| selector.items());
        Binding {
            shadowed_prefix: items.map(|item| item.get_prefix()).find(is_shadowed),
            unmatched_items: assertion.list_unmatched_items(self.network, tree),
            error: self.error.take(),
        }
    }

    /// Returns the tests of `rule`, and the index of their measure.
    fn bind_rule(&mut self, rule: &'a Rule) -> (Vec<Test>, Option<usize>) {
        let network = self.network;
        match rule {
            Rule::Reachable => (vec![Test::Reachable { is_expected: true }], None),
            Rule::Unreachable => (vec![Test::Reachable { is_expected: false }], None),
            Rule::Origin(selector) => (vec![Test::Origin(self.select_routers(selector))], None),
            Rule::Prohibited => (vec![Test::Prohibited, Test::UnreachableWithoutRoute], None),
            Rule::OnlyChange(selector) => (vec![Test::Unchanged(selector.resolve_list(network))], None),
            Rule::Avoid(selector) => {
                let triggers = list_transit_triggers(network, &self.select_routers(selector));
                let graph = AlternativeGraph::new(network, &triggers, &self.valley_triggers.0);
                let index = self.add_measure(MeasureKey::Transit(selector), Measure::Sequence, || (triggers, None));
                (vec![Test::Sequence, Test::UnavoidableSequence(graph)], Some(index))
            }
            Rule::ValleyFree => {
                let triggers = self.valley_triggers.clone();
                (vec![Test::Sequence], Some(self.add_measure(MeasureKey::Valley, Measure::Sequence, || triggers)))
            }
            Rule::Maximum { column, limit } => {
                let index = self.add_measure(MeasureKey::Sum(column), Measure::Sum, || read_costs(network, column));
                (vec![Test::Sum(*limit)], Some(index))
            }
        }
    }

    fn select_routers(&mut self, selector: &'a RouterSelector) -> Arc<[bool]> {
        let resolved = self.router_sets.entry(selector).or_insert_with(|| {
            let (is_selected, error) = select_routers(selector, self.network);
            let routers = 0..self.network.router_count() as RouterId;
            (routers.map(|router| is_selected[router as usize] && self.network.is_router_live(router)).collect(), error)
        });
        let resolved = resolved.clone();
        self.record_error(resolved)
    }

    /// Returns the index of the measure of `key`. Calls `read_arcs` only if that is new.
    fn add_measure<T>(
        &mut self,
        key: MeasureKey<'a>,
        create_measure: fn(T) -> Measure,
        read_arcs: impl FnOnce() -> Resolved<T>,
    ) -> usize {
        let resolved = self.measure_indexes.entry(key).or_insert_with(|| {
            let (values, error) = read_arcs();
            self.checks.measures.push((create_measure(values), Vec::new()));
            (self.checks.measures.len() - 1, error)
        });
        let resolved = resolved.clone();
        self.record_error(resolved)
    }

    fn record_error<T>(&mut self, (value, error): Resolved<T>) -> T {
        self.error = self.error.take().or(error);
        value
    }
}
