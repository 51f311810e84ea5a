//! Resolves the names in assertions on one state of the network.

use super::binding::Binding;
use super::check::{BoundSet, Check, Checks, Test};
use super::measure::{
    Measure, SEQUENCE_LIMIT, Triggers, UNKNOWN_SUM, find_mixed_arcs, read_costs, read_valley_triggers,
};
use super::selection::SelectionIndex;
use super::transit::{Avoidance, RouterSet};
use super::{Assertion, Assertions, Rule};
use crate::failures::list_missing_groups;
use crate::forwarding::{CandidateScope, Owners};
use foldhash::HashMap;
use itertools::{Itertools, izip};
use metaroute_network::{DEMANDS_FILE, Network};
use metaroute_policy::PrefixList;
use metaroute_selector::PrefixTree;
use metaroute_selector::{RouterIndex, RouterSelector, RouterTable, VersionRule};
use std::sync::{Arc, LazyLock};

const DELAY_COLUMN: &str = "delay_us";

/// The gate's test for leaks.
static LEAK_ASSERTION: LazyLock<Assertion> = LazyLock::new(|| Assertion {
    line: 0,
    text: String::new(),
    rule: Rule::ValleyFree,
    routers: Default::default(),
    prefixes: None,
});

/// Identifies the measures that checks share.
#[derive(PartialEq, Eq, Hash)]
enum MeasureKey<'a> {
    Valley,

    Sum(&'a str),
}

/// A value, and an error message for each thing that it depends on and the network lacks.
type Resolved<T> = (T, Vec<String>);

struct Binder<'a> {
    network: &'a Network,
    base: Option<&'a RouterTable<'a>>,
    checks: Checks,
    routers: RouterIndex<'a>,
    valley_triggers: (Arc<[Triggers]>, Option<String>),
    avoided_sets: HashMap<&'a RouterSelector, Arc<Avoidance>>,
    /// The live routers that each selector matches.
    router_sets: HashMap<(&'a RouterSelector, VersionRule), Resolved<RouterSet>>,
    measure_indexes: HashMap<MeasureKey<'a>, (usize, Option<String>)>,
    /// Those of the current assertion, like `link_error`.
    errors: Vec<String>,
    link_error: Option<String>,
}

impl Checks {
    /// A router selector also matches the routers that it matches in `base`. `load_owners` returns the owners for a
    /// scope, if it can do so cheaply.
    pub(crate) fn new(
        assertions: &Assertions,
        (table, base): (&RouterTable, Option<&RouterTable>),
        tree: Arc<PrefixTree>,
        load_owners: impl FnOnce(&CandidateScope) -> Option<Arc<Owners>>,
    ) -> Self {
        let mut binder = Binder::bind_assertions(assertions, table, base, tree);
        let index = binder.add_sum(DELAY_COLUMN);
        let mut checks = binder.checks;
        let has_delays = matches!(&checks.measures[index].0, Measure::Sum(costs) if costs.iter().any(|cost| (1..UNKNOWN_SUM).contains(cost)));
        let has_unknown_value =
            |(measure, _): &(_, _)| matches!(measure, Measure::Sum(costs) if costs.contains(&UNKNOWN_SUM));
        checks.has_unknown_values = checks.measures.iter().map(has_unknown_value).collect();
        checks.measure_mixed_arcs = find_mixed_arcs(table.network, checks.measures.iter().map(|(measure, _)| measure));
        checks.mixed_arcs = checks.measure_mixed_arcs.iter().flat_map(|arcs| arcs.ones()).collect();
        checks.delay_index = has_delays.then_some(index);
        checks.increase_limits.sort_by_key(|&(measure_index, ..)| measure_index);
        checks.measures.iter_mut().flat_map(|(_, sets)| sets).for_each(|set| set.sort_unstable());
        checks.index_destinations(assertions, table.network, load_owners)
    }

    /// Returns the checks of the same `assertions`, with no base, after announcements and withdrawals have led to `network`.
    pub(crate) fn rebind_prefixes(
        &self,
        assertions: &Assertions,
        network: &Network,
        tree: Arc<PrefixTree>,
        load_owners: impl FnOnce(&CandidateScope) -> Option<Arc<Owners>>,
    ) -> Self {
        let mut checks = Self { tree, fallback_checks: HashMap::default(), ..self.clone() };
        let starts = assertions.list_check_indexes().chain([checks.items.len()]);
        for (assertion, binding, (start, end)) in izip!(&assertions.items, &mut checks.bindings, starts.tuple_windows())
        {
            let prefixes = assertion.prefixes.as_ref().map(|selector| selector.resolve_list(network));
            let fallback;
            (fallback, binding.fallback_warning) = assertion.resolve_fallback(network, &checks.tree);
            binding.unmatched_items = assertion.list_unmatched_items(network, &checks.tree);
            for check in &mut checks.items[start..end] {
                (check.prefixes, check.fallback) = (prefixes.clone(), fallback.clone());
                if let Rule::OnlyChange(selector) = &assertion.rule {
                    check.test = Test::Unchanged(selector.resolve_list(network));
                }
            }
        }
        checks.index_destinations(assertions, network, load_owners)
    }

    fn index_destinations(
        self,
        assertions: &Assertions,
        network: &Network,
        load_owners: impl FnOnce(&CandidateScope) -> Option<Arc<Owners>>,
    ) -> Self {
        let mut checks = self;
        let lists = checks.items.iter().map(|check| check.prefixes.as_ref()).collect_vec();
        checks.selection = SelectionIndex::new(&lists, &checks.tree).into();
        for (index, check) in checks.items.iter().enumerate() {
            for id in check.fallback.prefixes.iter().filter_map(|prefix| network.find_destination(prefix)) {
                checks.fallback_checks.entry(id).or_default().grow_and_insert(index);
            }
        }
        let scope = assertions.find_candidate_scope(network, &checks);
        checks.owners = load_owners(&scope).unwrap_or_else(|| Owners::new(network, &checks.tree, scope).into());
        checks
    }
}

impl<'a> Binder<'a> {
    fn bind_assertions(
        assertions: &'a Assertions,
        table: &'a RouterTable,
        base: Option<&'a RouterTable>,
        tree: Arc<PrefixTree>,
    ) -> Self {
        let network = table.network;

        let (triggers, relation_error) = read_valley_triggers(network);
        let (
            owners,
            items,
            selection,
            measures,
            has_unknown_values,
            delay_index,
            increase_limits,
            unmeasured_indexes,
            bindings,
        ) = Default::default();
        let mut binder = Self {
            network,
            base,
            checks: Checks {
                tree,
                owners,
                measure_mixed_arcs: Vec::new(),
                mixed_arcs: Default::default(),
                column_types: table.types.clone(),
                items,
                selection,
                fallback_checks: HashMap::default(),
                measures,
                has_unknown_values,
                delay_index,
                increase_limits,
                unmeasured_indexes,
                bindings,
            },
            valley_triggers: (triggers.into(), relation_error),
            routers: RouterIndex::new(table),
            avoided_sets: HashMap::default(),
            router_sets: HashMap::default(),
            measure_indexes: HashMap::default(),
            errors: Vec::new(),
            link_error: None,
        };
        binder.bind_assertion(&LEAK_ASSERTION);
        binder.checks.bindings = assertions.items.iter().map(|assertion| binder.bind_assertion(assertion)).collect();
        binder
    }
}

impl Assertions {
    pub(super) fn list_bindings(&self, table: &RouterTable) -> Vec<Binding> {
        Binder::bind_assertions(self, table, None, PrefixTree::new(table.network.prefixes()).into()).checks.bindings
    }

    /// Only `avoid` asks where else the packets of a destination could end.
    fn find_candidate_scope(&self, network: &Network, checks: &Checks) -> CandidateScope {
        let avoidances = self.items.iter().filter(|assertion| matches!(assertion.rule, Rule::Avoid(_)));
        let selectors: Option<Vec<_>> = avoidances.map(|assertion| assertion.prefixes.as_ref()).collect();
        let prefixes = selectors.map(|selectors| {
            PrefixList::new(
                String::new(),
                selectors.iter().flat_map(|selector| selector.list_ranges(network)).collect(),
            )
        });
        CandidateScope(prefixes, checks.fallback_checks.keys().copied().sorted_unstable().collect())
    }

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
        let ((is_router_checked, routers), judges_packets) =
            (self.select_routers(&assertion.routers, VersionRule::Either), assertion.judges_packets());
        let prefixes = assertion.prefixes.as_ref().map(|selector| selector.resolve_list(self.network));
        let addresses = assertion.prefixes.as_ref().and_then(|own| own.split_addresses(self.network)).map(Arc::new);
        let Checks { tree, items, measures, unmeasured_indexes, .. } = &mut self.checks;
        let (fallback, fallback_warning) = assertion.resolve_fallback(self.network, tree);
        for test in tests {
            match (&test, measure_index) {
                (Test::Unavoidable | Test::Unchanged(_) | Test::Deferred, _) => {}
                (_, None) => unmeasured_indexes.push(items.len()),
                (_, Some(index)) => {
                    let bound = (if let Test::Sum(limit) = test { limit } else { SEQUENCE_LIMIT }, items.len());
                    let has_same_routers =
                        |set: &&mut BoundSet| Arc::ptr_eq(&items[set[0].1].is_router_checked, &is_router_checked);
                    let sets = &mut measures[index].1;
                    match sets.iter_mut().find(has_same_routers) {
                        Some(set) => set.push(bound),
                        None => sets.push(vec![bound]),
                    }
                }
            }
            let (is_router_checked, prefixes, fallback) =
                (is_router_checked.clone(), prefixes.clone(), fallback.clone());
            let judges_packets = judges_packets || matches!(test, Test::UnreachableWithoutRoute);
            items.push(Check {
                test,
                judges_packets,
                is_router_checked,
                routers: routers.clone(),
                prefixes,
                addresses: addresses.clone(),
                fallback,
            });
        }
        Binding {
            unmatched_items: assertion.list_unmatched_items(self.network, tree),
            fallback_warning,
            errors: std::mem::take(&mut self.errors),
            link_error: self.link_error.take(),
        }
    }

    /// Returns the tests of `rule`, and the index of their measure.
    fn bind_rule(&mut self, rule: &'a Rule) -> (Vec<Test>, Option<usize>) {
        let network = self.network;
        match rule {
            Rule::Survives(kinds) => {
                self.record_error(((vec![Test::Deferred], None), list_missing_groups(network, kinds)))
            }
            Rule::Reachable => (vec![Test::Reachable { is_expected: true }], None),
            Rule::Unreachable => (vec![Test::Reachable { is_expected: false }], None),
            Rule::Discarded => (vec![Test::Discarded], None),
            Rule::Origin(selector) => (vec![Test::Origin(self.select_routers(selector, VersionRule::Both).0)], None),
            Rule::Prohibited => (vec![Test::Prohibited, Test::UnreachableWithoutRoute], None),
            Rule::OnlyChange(selector) => {
                let networks = [network, self.base.map_or(network, |base| base.network)];
                (vec![Test::Unchanged(selector.resolve_in_versions(&networks))], None)
            }
            Rule::Avoid(selector) => {
                let sets = [VersionRule::Change, VersionRule::Base].map(|rule| self.select_routers(selector, rule));
                let create_avoidance = || Arc::new(Avoidance::new(network, sets, &self.valley_triggers.0));
                let set = self.avoided_sets.entry(selector).or_insert_with(create_avoidance);
                (vec![Test::Avoid(set.clone()), Test::Unavoidable], None)
            }
            Rule::ValleyFree => {
                let triggers = self.valley_triggers.clone();
                (vec![Test::ValleyFree], Some(self.add_measure(MeasureKey::Valley, Measure::Valley, || triggers)))
            }
            Rule::Maximum { column, limit } => (vec![Test::Sum(*limit)], Some(self.add_sum(column))),
            Rule::MaximumIncrease { column, limit } => {
                let entry = (self.add_sum(column), self.checks.items.len(), *limit);
                self.checks.increase_limits.push(entry);
                (vec![Test::Deferred], None)
            }
            Rule::RouteCount(_) => (vec![Test::Deferred], None),
            Rule::Utilization(_) => {
                let error = network.demands().is_none().then(|| format!("the network has no {DEMANDS_FILE}"));
                let has_capacity = network.list_arcs().any(|arc| network.get_capacity(arc).is_some());
                let error = error.or((!has_capacity).then(|| "no link has a `bandwidth_mbps`".to_owned()));
                self.record_error(((vec![Test::Deferred], None), error))
            }
        }
    }

    fn add_sum(&mut self, column: &'a str) -> usize {
        let network = self.network;
        self.add_measure(MeasureKey::Sum(column), Measure::Sum, || read_costs(network, column))
    }

    fn select_routers(&mut self, selector: &'a RouterSelector, rule: VersionRule) -> RouterSet {
        let resolved = self.router_sets.entry((selector, rule)).or_insert_with(|| {
            let (is_selected, error) = self.routers.select_in_versions(selector, self.base, rule);
            let routers = self.network.list_routers();
            let is_member: Arc<[bool]> = routers
                .clone()
                .map(|router| is_selected[router.index()] && self.network.is_router_live(router))
                .collect();
            let members = routers.filter(|&router| is_member[router.index()]).collect();
            ((is_member, members), error)
        });
        let resolved = resolved.clone();
        self.record_error(resolved)
    }

    /// Returns the index of the measure of `key`. Calls `read_arcs` only if that is new.
    fn add_measure<T>(
        &mut self,
        key: MeasureKey<'a>,
        create_measure: fn(T) -> Measure,
        read_arcs: impl FnOnce() -> (T, Option<String>),
    ) -> usize {
        let (index, error) = self.measure_indexes.entry(key).or_insert_with(|| {
            let (values, error) = read_arcs();
            self.checks.measures.push((create_measure(values), Vec::new()));
            (self.checks.measures.len() - 1, error)
        });
        self.link_error.clone_from(error);
        *index
    }

    fn record_error<T>(&mut self, (value, errors): (T, impl IntoIterator<Item = String>)) -> T {
        self.errors.extend(errors);
        value
    }
}
