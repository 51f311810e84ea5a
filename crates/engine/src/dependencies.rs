//! Decides where the `aggregate` and `advertise` rules of a model suppress their prefixes. See `journal/dependent-prefixes.md`.
//!
//! Each round converges some *witnesses*, the prefixes that the rules watch, and sets the attributes of the rules from them.
//! No prefix depends on itself, so the rounds end in the one stable state, from whatever values they start.

use crate::block::{Block, RouteTester};
use crate::graph::Graph;
use crate::simd::LaneMask;
use crate::{ClassId, Classes, LANE_COUNT, Model, Progress, Simulation, Table};
use foldhash::HashMap;
use ipnet::IpNet;
use itertools::{Either, Itertools};
use metaroute_network::{DestinationId, Network, RouterId};
use metaroute_policy::{AttributeId, Dependency, DependencyKind, poll_cancellation};
use std::sync::Arc;

/// A rule that lacks a route tries this many times as many witnesses in the next round.
const WITNESS_GROWTH_FACTOR: usize = 16;
/// A model keeps at most this many times the witnesses that it needs.
const MAX_WITNESS_EXCESS_FACTOR: usize = 2;

/// The rules of one model, which do not depend on its routes.
#[derive(Default)]
pub(crate) struct Dependencies {
    pub(crate) rules: Vec<Rule>,
    /// The indexes of the rules that can suppress each prefix.
    by_prefix: HashMap<IpNet, Vec<usize>>,
}

pub(crate) struct Rule {
    attribute: AttributeId,
    pub(crate) dependency: Dependency,
    /// The destinations that it watches.
    candidates: Vec<DestinationId>,
}

/// The routes that have decided the rules of a model.
pub(crate) struct Witnesses {
    pub(crate) simulation: Simulation,
    /// By rule: the number of its first candidates that are simulated. That is all, if some router has none of their routes.
    counts: Vec<usize>,
}

impl Dependencies {
    /// Shares those of `base` if the rules and the destinations are the same.
    pub(crate) fn build(policy: &crate::model::BoundPolicy, base: Option<&Model>) -> Arc<Self> {
        let (dependencies, network) = (policy.policy.declarations().list_dependencies(), &policy.network);
        if let Some(base) = base
            && base.dependencies.rules.iter().map(|rule| (rule.attribute, &rule.dependency)).eq(dependencies.clone())
            && (base.dependencies.rules.is_empty() || std::ptr::eq(base.network().prefixes(), network.prefixes()))
        {
            return base.dependencies.clone();
        }
        let mut built = Self::default();
        for (index, (attribute, dependency)) in dependencies.enumerate() {
            let probes =
                if let DependencyKind::Advertisement { probes, .. } = &dependency.kind { &probes[..] } else { &[] };
            let candidates = probes.iter().filter_map(|prefix| network.find_destination(prefix)).collect();
            built.rules.push(Rule { attribute, dependency: dependency.clone(), candidates });
            for &prefix in dependency.kind.controlled_prefixes() {
                built.by_prefix.entry(prefix).or_default().push(index);
            }
        }
        built.add_contributors(network);
        Arc::new(built)
    }

    /// Sets the candidates of the aggregates. Outermost aggregates are disjoint, so a destination needs one search.
    fn add_contributors(&mut self, network: &Network) {
        let get_aggregate = |(index, rule): (usize, &Rule)| {
            rule.dependency.kind.is_aggregate().then(|| (rule.dependency.kind.controlled_prefixes()[0], index))
        };
        let mut trees = Vec::<(IpNet, Vec<usize>)>::new();
        for (prefix, index) in self.rules.iter().enumerate().filter_map(get_aggregate).sorted_unstable() {
            match trees.last_mut().filter(|(root, _)| root.contains(&prefix)) {
                Some((_, indexes)) => indexes.push(index),
                None => trees.push((prefix, vec![index])),
            }
        }
        for (destination, prefix) in
            network.list_destinations().zip(network.prefixes()).take_while(|_| !trees.is_empty())
        {
            let tree = trees[..trees.partition_point(|(root, _)| root <= prefix)].last();
            for &index in tree.iter().filter(|(root, _)| root.contains(prefix)).flat_map(|(_, indexes)| indexes) {
                let rule = &mut self.rules[index];
                rule.candidates.extend(rule.dependency.kind.watches_prefix(prefix).then_some(destination));
            }
        }
    }

    /// Returns the indexes of the rules that can suppress `prefix`.
    pub(crate) fn list_controlling_rules(&self, prefix: &IpNet) -> &[usize] {
        self.by_prefix.get(prefix).map_or(&[], Vec::as_slice)
    }
}

impl Witnesses {
    pub(crate) fn list_destinations<'a>(&self, model: &'a Model, rule_index: usize) -> &'a [DestinationId] {
        &model.dependencies.rules[rule_index].candidates[..self.counts[rule_index]]
    }
}

impl Rule {
    /// Returns, in ascending order, the routers to which the rule applies. For an aggregate, those are among its origins.
    pub(crate) fn list_routers<'a>(&self, model: &'a Model) -> impl Iterator<Item = RouterId> + use<'a> {
        let (tests, test, network) = (&model.functions.route_tests, self.dependency.router_test(), model.network());
        let DependencyKind::Aggregate(prefix) = &self.dependency.kind else {
            return Either::Left(tests.list_routers(test).iter().map(|&(router, _)| router));
        };
        let originations = network.find_destination(prefix).into_iter().flat_map(|id| network.get_originations(id));
        let origins = originations.map(|origination| origination.router);
        Either::Right(origins.filter(move |&router| tests.find_predicate(test, router).is_some()))
    }

    pub(crate) fn is_suppressing(&self, model: &Model, router: RouterId) -> bool {
        model.bindings().get_router_value(self.attribute, router) == 1
    }

    /// Removes those of `routers` that have a route to one of `witnesses` which passes the rule's test. `get_table` returns
    /// the table of a class of `simulation`. Returns the number of witnesses up to the last one that was needed, or to the first.
    pub(crate) fn remove_satisfied_routers(
        &self,
        (simulation, block): (&Simulation, &mut Block),
        (witnesses, get_table): (&[DestinationId], impl Fn(ClassId) -> Arc<Table>),
        routers: &mut Vec<RouterId>,
    ) -> usize {
        let (model, graph, classes) = (&**simulation.model(), &*simulation.graph, simulation.classes());
        let get_class = |destination| simulation.get_class(destination).expect("each witness is simulated");
        let distinct = witnesses.iter().map(|&id| get_class(id)).zip(1..).unique_by(|&(class, _)| class).collect_vec();
        let mut needed_count = 0;
        for chunk in distinct.chunks(LANE_COUNT) {
            if routers.is_empty() {
                break;
            }
            poll_cancellation();
            let class_ids = chunk.iter().map(|&(class, _)| class).collect_vec();
            let tables = Arc::new(class_ids.iter().map(|&class| get_table(class)).collect_vec());
            block.load_overlay((model, graph), (classes, &class_ids), tables, u64::MAX);
            let (tester, lanes) = (RouteTester::new(model, classes, block), block.used_lanes());
            routers.retain(|&router| {
                let predicate = model.functions.route_tests.find_predicate(self.dependency.route_test(), router);
                let passed: LaneMask =
                    predicate.map_or(0, |predicate| tester.run_test((block, graph), predicate, (router, lanes)));
                needed_count = needed_count.max(chunk.get(passed.trailing_zeros() as usize).map_or(0, |entry| entry.1));
                passed == 0
            });
        }
        if routers.is_empty() { needed_count.max(1).min(witnesses.len()) } else { witnesses.len() }
    }
}

impl Model {
    /// Returns this model with the stable values of the attributes of its rules. `base` only saves time.
    pub(crate) fn resolve_dependencies(self, base: Option<&Self>) -> Self {
        if self.dependencies.rules.is_empty() {
            return self;
        }
        let (dependencies, old) = (self.dependencies.clone(), base.and_then(|base| base.witnesses.as_ref()));
        let old_counts = old.filter(|old| old.counts.len() == dependencies.rules.len()).map(|old| &old.counts);
        let get_first_count = |(index, rule): (usize, &Rule)| {
            old_counts.map_or(1, |counts| counts[index].max(1)).min(rule.candidates.len())
        };
        let mut counts = dependencies.rules.iter().enumerate().map(get_first_count).collect_vec();
        let (mut model, mut previous) = (Arc::new(self), old.map(|old| old.simulation.clone()));
        loop {
            let witnesses = dependencies.rules.iter().zip(&counts).flat_map(|(rule, &count)| &rule.candidates[..count]);
            let witnesses = witnesses.copied().sorted_unstable().dedup().collect_vec();
            let simulation = match previous.filter(|previous| previous.classes().destination_count() > 0) {
                // This runs no protocol, not even to learn a schedule, so the policy may be a rejected one.
                _ if witnesses.is_empty() => {
                    let (graph, classes) = (Graph::new_unscheduled(&model), Classes::new_unordered(&model, &[]));
                    Simulation::from_results(model.clone(), graph.into(), classes.into(), Vec::new())
                }
                Some(previous) => previous.apply_model(model.clone(), &witnesses, &Progress::default()),
                None => Simulation::converge(model.clone(), &witnesses, &Progress::default()),
            };
            let (suppressions, needed_counts) = evaluate_rules(&simulation, &mut counts);
            match suppressions {
                Some(suppressions) if suppressions == model.bindings().suppressions() => {
                    // The next model derives its classes much faster if it has the same witnesses.
                    if counts.iter().sum::<usize>() <= MAX_WITNESS_EXCESS_FACTOR * needed_counts.iter().sum::<usize>() {
                        return model.with_witnesses(Witnesses { simulation, counts });
                    }
                    counts = needed_counts;
                }
                Some(suppressions) => model = Arc::new(model.with_suppressions(suppressions)),
                None => {}
            }
            previous = Some(simulation);
        }
    }

    /// Returns the routers whose origination of `destination` is an aggregate.
    pub fn list_aggregating_routers(&self, destination: DestinationId) -> impl Iterator<Item = RouterId> {
        let indexes = self.dependencies.list_controlling_rules(&self.network().get_prefix(destination)).iter();
        let rules = indexes.map(|&index| &self.dependencies.rules[index]);
        rules.filter(|rule| rule.dependency.kind.is_aggregate()).flat_map(|rule| rule.list_routers(self))
    }
}

/// Returns the suppressions that follow from the first `counts` candidates of each rule, and the numbers that suffice. If a
/// rule needs more candidates, it raises that count and returns no suppressions.
fn evaluate_rules(simulation: &Simulation, counts: &mut [usize]) -> (Option<Vec<(AttributeId, RouterId)>>, Vec<usize>) {
    let (model, mut suppressions, mut needed_counts) = (simulation.model(), Some(Vec::new()), Vec::new());
    let mut block = Block::new(model, &simulation.graph);
    for (rule, count) in model.dependencies.rules.iter().zip(counts) {
        let live = rule.list_routers(model).filter(|&router| model.network().is_router_live(router)).collect_vec();
        let (mut lacking, witnesses) = (live.clone(), &rule.candidates[..*count]);
        let get_table = |class: ClassId| simulation.tables[class.index()].clone();
        needed_counts.push(rule.remove_satisfied_routers(
            (simulation, &mut block),
            (witnesses, get_table),
            &mut lacking,
        ));
        if !lacking.is_empty() && *count < rule.candidates.len() {
            (*count, suppressions) = (rule.candidates.len().min(*count * WITNESS_GROWTH_FACTOR), None);
        } else if let Some(suppressions) = &mut suppressions {
            let is_suppressed =
                |router: &RouterId| lacking.binary_search(router).is_ok() == rule.dependency.kind.needs_route();
            suppressions.extend(live.into_iter().filter(is_suppressed).map(|router| (rule.attribute, router)));
        }
    }
    (suppressions, needed_counts)
}
