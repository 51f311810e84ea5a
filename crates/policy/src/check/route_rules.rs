//! `discard`, `aggregate` and `advertise`, and the proof that no prefix depends on itself.

use super::trace::Event;
use super::{Checker, Term};
use crate::limits::MAX_DEPENDENCY_COUNT;
use crate::syntax::ast::{Advertisement, Expr, RouteRule};
use crate::{
    Action, Attribute, AttributeSource, Comparison, Condition, Denial, Dependency, DependencyKind, Diagnostic, Domain,
    Operand, Operation, Program, Scope, Source, Span,
};
use foldhash::HashMap;
use ipnet::IpNet;
use itertools::Itertools;

/// The rules of the policy so far.
#[derive(Default)]
pub(super) struct RouteRules {
    /// The value of [`Program::route_tests`].
    tests: Vec<Vec<Denial>>,
    dependencies: Vec<DependencyRule>,
    pub(super) spans: Vec<Span>,
}

struct DependencyRule {
    dependency: Dependency,
    /// The originations or extensions that are prohibited where the rule's attribute is 1.
    scope: Condition,
    span: Span,
}

/// Returns whether `condition` reads a link or its neighbor, and whether it reads the prefix or the route.
fn find_inputs(condition: &Condition) -> [bool; 2] {
    let is_link = |operand: &Operand| matches!(operand, Operand::Link(_) | Operand::Neighbor(_));
    match condition {
        Condition::Constant(_) => [false; 2],
        Condition::Not(operand) => find_inputs(operand),
        Condition::All(operands) | Condition::Any(operands) => {
            operands.iter().map(find_inputs).fold([false; 2], |left, right| [left[0] | right[0], left[1] | right[1]])
        }
        Condition::Compare(left, _, right) => [is_link(left) || is_link(right), false],
        Condition::In(operand, _) => [is_link(operand), false],
        Condition::Authorizes(_, Source::Operand(operand))
        | Condition::RouteCompare(_, _, operand)
        | Condition::RouteHas(_, operand) => [is_link(operand), true],
        Condition::PrefixIn(_) | Condition::Authorizes(..) | Condition::RouteMatches(..) => [false, true],
    }
}

impl<'a> Checker<'a> {
    /// Checks `rule`, which `term` is, and adds it to [`Checker::route_rules`].
    pub(super) fn check_route_rule(&mut self, term: Term<'a>, rule: &'a RouteRule) -> Option<()> {
        self.tracer.log_event(Event::Untraceable);
        let span = term.span();
        self.route_rules.spans.push(span);
        self.route_rules.tests.resize(self.route_rules.tests.len().max(1), Vec::new());
        let (prefixes, routers, advertisement, routes) = match rule {
            RouteRule::Discard(condition) => {
                let condition = self.check_route_test(term, Some(condition), true)?;
                self.route_rules.tests[crate::DISCARD_TEST].push(Denial { condition, span });
                return Some(());
            }
            RouteRule::Dependency { prefixes, routers, advertisement, routes } => {
                (prefixes, routers, advertisement, routes)
            }
        };
        let prefixes = self.check_exact_prefixes(term.with_expression(prefixes))?;
        let tests =
            [self.check_route_test(term, Some(routers), false), self.check_route_test(term, routes.as_ref(), true)];
        let rules = match advertisement {
            None => prefixes
                .into_iter()
                .map(|prefix| (DependencyKind::Aggregate(prefix), Condition::Constant(true)))
                .collect(),
            Some(Advertisement { links, needs_route, probes }) => {
                let links = self.check_rule_condition(term, links.as_ref())?;
                let probes = self.check_exact_prefixes(term.with_expression(probes))?;
                vec![(DependencyKind::Advertisement { prefixes, probes, needs_route: *needs_route }, links)]
            }
        };
        let (first_test, [routers, routes]) = (self.route_rules.tests.len(), tests);
        self.route_rules.tests.extend([routers?, routes?].map(|condition| vec![Denial { condition, span }]));
        if self.route_rules.dependencies.len() + rules.len() > MAX_DEPENDENCY_COUNT {
            let message = format!("a policy can have at most {MAX_DEPENDENCY_COUNT} aggregates and `advertise` rules");
            return self.report_in(term, Diagnostic::error(span, message));
        }
        for (kind, links) in rules {
            let scope =
                Condition::conjoin([Condition::PrefixIn(self.add_exact_list(kind.controlled_prefixes())), links]);
            self.route_rules.dependencies.push(DependencyRule {
                dependency: Dependency { kind, first_test },
                scope,
                span,
            });
        }
        Some(())
    }

    /// A clause that is left out always holds.
    fn check_rule_condition(&mut self, rule: Term<'a>, clause: Option<&'a Expr>) -> Option<Condition> {
        let Some(clause) = clause else { return Some(Condition::Constant(true)) };
        let condition = self.check_condition(rule.with_expression(clause));
        self.allow_lists.finish_denial();
        condition
    }

    fn check_route_test(&mut self, rule: Term<'a>, clause: Option<&'a Expr>, reads_route: bool) -> Option<Condition> {
        let condition = self.check_rule_condition(rule, clause)?;
        let message = match find_inputs(&condition) {
            [true, _] if reads_route => "a condition on a selected route reads only `router`, `prefix` and `route`",
            [true, _] | [_, true] if !reads_route => "the condition after `at` reads only `router`",
            _ => return Some(condition),
        };
        self.report_in(rule, Diagnostic::error(rule.with_expression(clause?).span(), message))
    }

    /// Checks the rules of the policy `root` together. Under an overlay, it limits `advertise` to sessions with external routers.
    pub(super) fn check_dependencies(&mut self, root: &crate::Algebra) -> Option<()> {
        if let Some(overlay) = root.find_overlay() {
            let is_session = root.find_boundary().map(|boundary| Condition::disjoin(boundary.is_session.clone()));
            for rule in self.route_rules.dependencies.iter_mut().filter(|rule| !rule.dependency.kind.is_aggregate()) {
                let Some(is_session) = &is_session else {
                    let message = "with an `overlay`, this rule applies to external routers, but the policy has none";
                    let diagnostic = Diagnostic::error(rule.span, message);
                    return self.report_error(diagnostic.with_related(overlay.span, "the overlay is here"));
                };
                rule.scope = Condition::conjoin([rule.scope.clone(), is_session.clone()]);
            }
        }
        self.reject_dependency_cycle()
    }

    /// Fails if the presence of some prefix could depend on itself. Otherwise there is one stable state: in the order of the
    /// dependencies, each prefix has a fixed, strictly monotonic policy.
    fn reject_dependency_cycle(&mut self) -> Option<()> {
        let rules = &self.route_rules.dependencies;
        let Some(cycle) = find_cycle(rules) else { return Some(()) };
        let find_watched = |&(index, next): &(usize, usize)| find_watched_prefix(&rules[index], &rules[next]).copied();
        let edges = cycle.iter().copied().circular_tuple_windows().collect_vec();
        let watched = edges.iter().filter_map(find_watched).collect_vec();
        let (first, mut is_routed) = (watched[watched.len() - 1], true);
        let mut steps = Vec::new();
        for position in (0..cycle.len()).rev() {
            let kind = &rules[cycle[position]].dependency.kind;
            is_routed = is_routed == kind.needs_route();
            let prefix = watched[(position + cycle.len() - 1) % cycle.len()];
            let verb = if kind.is_aggregate() { "originated" } else { "advertised" };
            steps.push(format!("{prefix} is {}", if is_routed { verb } else { "withdrawn" }));
        }
        let conclusion = match is_routed {
            true => "Each step also holds in reverse, so there are two stable states, and timing decides between them.",
            false => "Each step then reverses, so there is no stable state.",
        };
        let counterexample = format!("counterexample: {first} has a route, so {}. {conclusion}", steps.join(", so "));
        let diagnostic = Diagnostic::error(rules[cycle[0]].span, format!("the routes to {first} depend on themselves"));
        let diagnostic = cycle[1..].iter().zip(&watched[1..]).fold(diagnostic, |diagnostic, (&index, prefix)| {
            diagnostic.with_related(rules[index].span, format!("this rule reads the routes to {prefix}"))
        });
        self.report_error(diagnostic.with_note(counterexample))
    }
}

/// Returns a prefix that `rule` reads and `other` controls.
fn find_watched_prefix<'a>(rule: &DependencyRule, other: &'a DependencyRule) -> Option<&'a IpNet> {
    other.dependency.kind.controlled_prefixes().iter().find(|prefix| rule.dependency.kind.watches_prefix(prefix))
}

/// Returns the indexes of some rules, of which each reads a prefix that the next controls, and the last one of the first.
fn find_cycle(rules: &[DependencyRule]) -> Option<Vec<usize>> {
    #[derive(Clone, Copy, PartialEq)]
    enum State {
        Unvisited,
        OnPath,
        Finished,
    }
    let mut states = vec![State::Unvisited; rules.len()];
    // An aggregate reads only longer prefixes, so each cycle has an `advertise` rule.
    for first in rules.iter().positions(|rule| !rule.dependency.kind.is_aggregate()) {
        let mut path = Vec::from_iter((states[first] == State::Unvisited).then_some((first, 0..rules.len())));
        while let Some((index, others)) = path.last_mut() {
            crate::poll_cancellation();
            states[*index] = State::OnPath;
            let is_edge = |&other: &usize| {
                states[other] != State::Finished && find_watched_prefix(&rules[*index], &rules[other]).is_some()
            };
            match others.find(is_edge) {
                Some(other) if states[other] == State::OnPath => {
                    return Some(
                        path.into_iter().map(|(index, _)| index).skip_while(|&index| index != other).collect(),
                    );
                }
                Some(other) => path.push((other, 0..rules.len())),
                None => states[path.pop()?.0] = State::Finished,
            }
        }
    }
    None
}

impl RouteRules {
    /// Adds the tests, and the attribute and the prohibition of each dependency.
    pub(super) fn extend_program(self, mut program: Program) -> Program {
        let (mut name_counts, mut prohibitions) = (HashMap::<_, usize>::default(), Vec::new());
        for DependencyRule { dependency, scope, span } in self.dependencies {
            // Versions compare attributes by name.
            let is_aggregate = dependency.kind.is_aggregate();
            let prefix = dependency.kind.controlled_prefixes().iter().take(1).join("");
            let name = format!("{} {prefix}", if is_aggregate { "aggregate" } else { "advertise" });
            let count = name_counts.entry(name.clone()).or_default();
            *count += 1;
            let id = program.attributes.len();
            program.attributes.push(Attribute {
                scope: Scope::Router,
                name: format!("{name} {count}"),
                source: AttributeSource::Dependency(dependency),
                domain: Domain::Integer { min: 0, max: 1 },
                ..Attribute::from_router_name(span)
            });
            let operand = if is_aggregate { Operand::Router(id) } else { Operand::Neighbor(id) };
            let condition =
                Condition::conjoin([scope, Condition::Compare(operand, Comparison::Equal, Operand::Constant(1))]);
            match is_aggregate {
                true => prohibitions.push((condition, Action::Apply(Operation::Prohibit, span))),
                false => program.denials.push(Denial { condition, span }),
            }
        }
        if !prohibitions.is_empty() {
            let originate = &mut program.components[0].originate;
            *originate = Action::build_first_match(prohibitions, |(condition, _)| condition, originate.clone());
        }
        Program { route_tests: self.tests, ..program }
    }
}
