//! Evaluates the rules of a policy for the attributes of one session or router. What remains is a flowchart.

use crate::decision::MED_SCALE;
use crate::flowchart::{ACCEPT, Change, Flowchart, Node, NodeId, REJECT, Test};
use crate::inventory::Family;
use crate::regex::{render_longer_path, render_range};
use crate::{Context, Refusal, UPSTREAM_COMMUNITY, refuse};
use itertools::Itertools;
use metaroute_network::{ArcContext, ArcId, OriginContext, RouterId};
use metaroute_policy::{
    ABSENT, ANNOUNCED, Action, AttributeId, BgpAttribute, CommunityRange, Comparison, ComponentId, Condition,
    Diagnostic, Direction, INSIDE, LinkRole, MemberPattern, Operand, Operation, PrefixListId, STAGE, Source, Span,
    Value,
};

/// The longest AS path that a condition can name, which is the limit of a repetition in a regular expression.
const MAX_TESTED_LENGTH: Value = 255;

/// FRR compares a MED only for equality, so a comparison with this bound takes as many entries.
const MAX_TESTED_MED: Value = 1000;

/// The routes that a flowchart is for.
#[derive(Clone, Copy)]
pub(crate) enum Subject {
    /// Those that cross an arc whose sender or receiver is external.
    Session(ArcId, Direction),
    /// Those that a router has selected.
    Selected(RouterId),
}

pub(crate) struct Builder<'a> {
    context: &'a Context<'a>,
    pub subject: Subject,
    pub family: Family,
    pub chart: Flowchart,
    /// The attribute of the one `advertise` rule that counts as suppressing its prefixes.
    suppression: Option<AttributeId>,
}

fn create_upstream_community() -> CommunityRange {
    CommunityRange::parse_community(UPSTREAM_COMMUNITY).expect("the constant is a community")
}

impl<'a> Builder<'a> {
    pub(crate) fn new(context: &'a Context<'a>, subject: Subject, family: Family) -> Self {
        Self { context, subject, family, chart: Flowchart::new(), suppression: None }
    }

    fn is_received(&self) -> bool {
        matches!(self.subject, Subject::Session(_, Direction::Receive))
    }

    /// Adds the `receive` or `send` rules of the session, and returns their first node.
    pub(crate) fn add_session_rules(&mut self) -> Result<NodeId, Refusal> {
        let Context { program, decision, .. } = self.context;
        let mut next = ACCEPT;
        if let Some(id) = decision.upstream_flag {
            next = if self.is_received() { self.add_action(&program.components[id].extend, id, next)? } else { next };
            next = self.chart.add_change(Change::RemoveCommunities(vec![create_upstream_community()]), next);
        }
        for &(id, _) in decision.attributes.iter().rev() {
            next = self.add_action(&program.components[id].extend, id, next)?;
        }
        for denial in program.denials.iter().rev() {
            next = self.add_condition(&denial.condition, denial.span, [REJECT, next])?;
        }
        if !self.is_received() {
            return Ok(next);
        }
        let can_keep_med = self.can_avoid_change(next, |change| matches!(change, Change::SetMed(_)));
        if self.can_avoid_change(next, |change| matches!(change, Change::SetPreference(_)))
            && let Some(preference) = self.find_announced_preference()?
        {
            next = self.chart.add_change(Change::SetPreference(preference), next);
        }
        next = self.chart.add_change(Change::Normalize, next);
        match decision.find_component(BgpAttribute::Med) {
            None => Ok(self.chart.add_change(Change::SetMed(0), next)),
            Some(id) if decision.counts_reflections && can_keep_med => {
                let message = "FRR cannot express `fewest_reflections` after a MED that a neighbor chooses";
                let diagnostic = Diagnostic::error(program.components[id].span, message)
                    .with_note("the MED is the only attribute that can also carry the number of reflections");
                Err(diagnostic.with_help("set it in `receive` for every route, or remove it").into())
            }
            Some(_) => Ok(next),
        }
    }

    /// Returns the node that continues at `then` if the route test at `index` holds, and otherwise at `otherwise`.
    pub(crate) fn add_route_test(&mut self, index: usize, then: NodeId, otherwise: NodeId) -> Result<NodeId, Refusal> {
        let mut rules = self.context.program.route_tests.get(index).into_iter().flatten();
        rules.try_rfold(otherwise, |next, rule| self.add_condition(&rule.condition, rule.span, [then, next]))
    }

    /// Returns the node that continues at `then` with the routes that the `advertise` rule of attribute `id` can suppress, and
    /// rejects the others.
    pub(crate) fn add_suppression_test(&mut self, id: AttributeId, then: NodeId) -> Result<NodeId, Refusal> {
        let program = self.context.program;
        let denial = program.denials.iter().find(|denial| denial.span == program.attributes[id].span);
        self.suppression = Some(id);
        let node =
            denial.map_or(Ok(REJECT), |denial| self.add_condition(&denial.condition, denial.span, [then, REJECT]));
        self.suppression = None;
        node
    }

    /// Whether some path from `start` accepts a route without a change that satisfies `is_match`.
    fn can_avoid_change(&self, start: NodeId, is_match: impl Fn(&Change) -> bool) -> bool {
        let mut results = Vec::new();
        for node in &self.chart.nodes {
            results.push(match *node {
                Node::Reject => false,
                Node::Accept => true,
                Node::Test { then, otherwise, .. } => results[then] || results[otherwise],
                Node::Change { ref change, next } => !is_match(change) && results[next],
            });
        }
        results[start]
    }

    fn read(&self, operand: Operand) -> Value {
        let Context { program, network, bindings, .. } = *self.context;
        match (self.subject, operand) {
            (_, Operand::Neighbor(id)) if self.suppression == Some(id) => 1,
            // With this role, `within` keeps the MED.
            (_, Operand::Link(id)) if program.find_overlay().is_some_and(|(_, role)| id == role) => {
                LinkRole::Unused as Value
            }
            (Subject::Session(arc, _), _) => {
                operand.evaluate(&ArcContext { program, network, bindings, arc, prefix: Default::default() })
            }
            (Subject::Selected(router), _) => {
                operand.evaluate(&OriginContext::for_router(program, bindings, router, Default::default()))
            }
        }
    }

    /// Returns the preference that a route has before `receive`, if the policy has that component.
    fn find_announced_preference(&self) -> Result<Option<Value>, Refusal> {
        let Some(id) = self.context.decision.find_component(BgpAttribute::LocalPreference) else { return Ok(None) };
        match self.context.program.components[id].originate {
            Action::Apply(Operation::Set(Operand::Constant(value)), _) => Ok(Some(value)),
            _ => refuse(self.context.program.components[id].span, "a local preference whose `originate` is no literal"),
        }
    }

    /// Returns the node that runs `action` on the component `id`, and then continues at `next`.
    fn add_action(&mut self, action: &Action, id: ComponentId, next: NodeId) -> Result<NodeId, Refusal> {
        match action {
            Action::If { branches, otherwise } => {
                let span = self.context.program.components[id].span;
                // A branch that this session cannot take may be inexpressible.
                let (mut open_branches, mut last) = (Vec::new(), &**otherwise);
                for (condition, action) in branches.iter() {
                    match self.add_condition(condition, span, [ACCEPT, REJECT])? {
                        REJECT => {}
                        ACCEPT => {
                            last = action;
                            break;
                        }
                        _ => open_branches.push((condition, action)),
                    }
                }
                let last = self.add_action(last, id, next)?;
                open_branches.into_iter().try_rfold(last, |otherwise, (condition, action)| {
                    let then = self.add_action(action, id, next)?;
                    self.add_condition(condition, span, [then, otherwise])
                })
            }
            Action::Match { operand, arms, default } => {
                let subject = self.read(*operand);
                let arm = arms.iter().find(|(value, _)| *value == subject).map(|(_, arm)| arm);
                self.add_action(arm.or(default.as_deref()).expect("a match is exhaustive"), id, next)
            }
            Action::Steps(steps) => steps.iter().try_rfold(next, |next, step| self.add_action(step, id, next)),
            Action::Apply(Operation::Prohibit, _) => Ok(REJECT),
            Action::Apply(operation, span) => {
                let changes = match self.context.decision.find_attribute(id) {
                    Some(attribute) => self.convert_operation(operation, attribute, *span)?,
                    // The component is the upstream flag.
                    None if matches!(operation, Operation::SetMembers(members) if !members.is_empty()) => {
                        vec![Change::InsertCommunity(create_upstream_community())]
                    }
                    None => Vec::new(),
                };
                Ok(changes.into_iter().rfold(next, |next, change| self.chart.add_change(change, next)))
            }
        }
    }

    fn convert_operation(
        &self,
        operation: &Operation,
        attribute: BgpAttribute,
        span: Span,
    ) -> Result<Vec<Change>, Refusal> {
        let is_received = self.is_received();
        let read_number = |operand: Operand, scale: Value| match self.read(operand).checked_mul(scale) {
            Some(value) if value <= u32::MAX.into() => Ok(value),
            _ => refuse(span, &format!("a value that is absent or above {}", Value::from(u32::MAX) / scale)),
        };
        let med_scale = if is_received && self.context.decision.counts_reflections { MED_SCALE } else { 1 };
        let insert = |&operand: &Operand| self.read_community(operand).map(Change::InsertCommunity);
        Ok(match (attribute, operation) {
            (_, Operation::Keep) => Vec::new(),
            (BgpAttribute::LocalPreference, _) if !is_received => Vec::new(),
            (BgpAttribute::LocalPreference, Operation::Set(operand)) => {
                vec![Change::SetPreference(read_number(*operand, 1)?)]
            }
            (BgpAttribute::Med, Operation::Set(operand)) => vec![Change::SetMed(read_number(*operand, med_scale)?)],
            (BgpAttribute::Med, Operation::Add { operand, .. })
                if is_received && !self.context.decision.is_missing_med_worst =>
            {
                vec![Change::AddMed(read_number(*operand, med_scale)?)]
            }
            (BgpAttribute::Path, Operation::Prepend { operand, count, .. }) => {
                vec![Change::Prepend(vec![
                    read_number(*operand, 1)?;
                    self.read(*count).min(MAX_TESTED_LENGTH) as usize
                ])]
            }
            (BgpAttribute::Communities, Operation::Insert(operand)) => Vec::from_iter(insert(operand)),
            (BgpAttribute::Communities, Operation::Remove(operand)) => Vec::from_iter(
                self.read_community(*operand).map(|community| Change::RemoveCommunities(vec![community])),
            ),
            (BgpAttribute::Communities, Operation::RemoveMatching(MemberPattern::Communities(ranges))) => {
                split_by_size(ranges).map(Change::RemoveCommunities).collect()
            }
            (BgpAttribute::Communities, Operation::SetMembers(operands)) => {
                [Change::ClearCommunities].into_iter().chain(operands.iter().filter_map(insert)).collect()
            }
            _ => return refuse(span, "this action"),
        })
    }

    fn read_community(&self, operand: Operand) -> Option<CommunityRange> {
        CommunityRange::parse_community(self.context.bindings.symbols().get(self.read(operand) as usize)?)
    }

    /// Returns the node that continues at the first of `targets` if `condition` holds, and otherwise at the second.
    fn add_condition(&mut self, condition: &Condition, span: Span, targets: [NodeId; 2]) -> Result<NodeId, Refusal> {
        let ([then, otherwise], decision) = (targets, &self.context.decision);
        let select = |holds: bool| Ok(if holds { then } else { otherwise });
        match *condition {
            Condition::Constant(holds) => select(holds),
            Condition::Not(ref operand) => self.add_condition(operand, span, [otherwise, then]),
            Condition::All(ref operands) => self.add_junction(operands, span, targets, true),
            Condition::Any(ref operands) => self.add_junction(operands, span, targets, false),
            Condition::Compare(left, comparison, right) => {
                select(comparison.evaluate(self.read(left), self.read(right)))
            }
            Condition::In(operand, ref values) => select(values.contains(&self.read(operand))),
            Condition::PrefixIn(list) if !self.context.program.prefix_lists[list].is_vrp_table() => {
                Ok(self.add_prefix_test(list, targets))
            }
            Condition::PrefixIn(table) | Condition::Authorizes(table, _) if Some(table) != decision.vrp_table => {
                refuse(span, "a second RPKI export")
            }
            // A router without a cache finds no route valid and none invalid.
            Condition::PrefixIn(_) => {
                let not_valid = self.chart.add_test(Test::Rpki { is_valid: false }, then, otherwise);
                Ok(self.chart.add_test(Test::Rpki { is_valid: true }, then, not_valid))
            }
            Condition::Authorizes(_, Source::Route(id)) if self.find_path_anchors(id) == Some(["_", "$"]) => {
                // FRR validates an empty path with the own AS.
                let valid =
                    if self.is_received() { then } else { self.add_length_test(Comparison::Greater, 0, targets) };
                Ok(self.chart.add_test(Test::Rpki { is_valid: true }, valid, otherwise))
            }
            Condition::Authorizes(..) => refuse(span, "origin validation of anything but the last AS of the path"),
            Condition::RouteCompare(id, comparison, operand) => {
                let (bound, is_received) = (self.read(operand), self.is_received());
                match decision.find_attribute(id) {
                    None if id == STAGE => {
                        select(comparison.evaluate(if is_received { ANNOUNCED } else { INSIDE }, bound))
                    }
                    Some(BgpAttribute::LocalPreference) if is_received => {
                        select(self.find_announced_preference()?.is_some_and(|value| comparison.evaluate(value, bound)))
                    }
                    Some(BgpAttribute::LocalPreference) => {
                        let values = decision.preferences.iter().filter(|&&value| comparison.evaluate(value, bound));
                        Ok(values
                            .rfold(otherwise, |next, &value| self.chart.add_test(Test::Preference(value), then, next)))
                    }
                    Some(BgpAttribute::Med) if decision.can_test_med(is_received) && bound != ABSENT => {
                        self.add_med_test(comparison, bound, span, targets)
                    }
                    Some(BgpAttribute::Path) if bound <= MAX_TESTED_LENGTH => {
                        Ok(self.add_length_test(comparison, bound, targets))
                    }
                    _ => refuse(
                        span,
                        &format!("this comparison of `route.{}`", self.context.program.components[id].name),
                    ),
                }
            }
            Condition::RouteHas(_, operand) if self.read(operand) == ABSENT => select(false),
            Condition::RouteHas(id, _) if decision.upstream_flag == Some(id) => {
                Ok(self.chart.add_test(Test::Communities(vec![create_upstream_community()]), then, otherwise))
            }
            Condition::RouteHas(id, operand) if decision.find_attribute(id) == Some(BgpAttribute::Communities) => {
                let test = self.read_community(operand).map(|community| Test::Communities(vec![community]));
                Ok(test.map_or(otherwise, |test| self.chart.add_test(test, then, otherwise)))
            }
            Condition::RouteHas(id, operand) => self.add_path_test(id, &[[self.read(operand); 2]], span, targets),
            Condition::RouteMatches(id, MemberPattern::Integers(ref ranges)) => {
                self.add_path_test(id, ranges, span, targets)
            }
            Condition::RouteMatches(_, MemberPattern::Communities(ref ranges)) => Ok(split_by_size(ranges)
                .fold(otherwise, |next, ranges| self.chart.add_test(Test::Communities(ranges), then, next))),
        }
    }

    /// Adds `All` if `is_conjunction`, and otherwise `Any`. An operand that is constant for this session hides the others.
    fn add_junction(
        &mut self,
        operands: &[Condition],
        span: Span,
        targets: [NodeId; 2],
        is_conjunction: bool,
    ) -> Result<NodeId, Refusal> {
        let deciding = usize::from(is_conjunction);
        let decides =
            |operand| self.add_condition(operand, span, [ACCEPT, REJECT]).ok() == Some([ACCEPT, REJECT][deciding]);
        if operands.iter().any(decides) {
            return Ok(targets[deciding]);
        }
        operands.iter().try_rfold(targets[1 - deciding], |next, operand| {
            self.add_condition(operand, span, if is_conjunction { [next, targets[1]] } else { [targets[0], next] })
        })
    }

    fn add_prefix_test(&mut self, list: PrefixListId, [then, otherwise]: [NodeId; 2]) -> NodeId {
        let ranges = self.context.program.prefix_lists[list].ranges();
        match ranges.iter().find(|range| Family::from_address(range.prefix.addr()) == self.family) {
            None => otherwise,
            Some(range) if range.min_length == 0 && range.max_length == range.prefix.max_prefix_len() => then,
            Some(_) => self.chart.add_test(Test::Prefix(list), then, otherwise),
        }
    }

    fn add_med_test(
        &mut self,
        comparison: Comparison,
        bound: Value,
        span: Span,
        targets: [NodeId; 2],
    ) -> Result<NodeId, Refusal> {
        let [smaller, equal, larger] = [0, 1, 2].map(|value| targets[usize::from(!comparison.evaluate(value, 1))]);
        if smaller != larger && bound > MAX_TESTED_MED {
            return refuse(
                span,
                &format!("an ordering of the MED with a bound above {MAX_TESTED_MED}, because it tests only equality"),
            );
        }
        let mut test_equality = |value, then, otherwise| {
            let node = self.chart.add_test(Test::Med(value), then, otherwise);
            // The test for 0 adds and subtracts 1, which would change the largest MED.
            if value == 0 { self.chart.add_test(Test::Med(u32::MAX.into()), otherwise, node) } else { node }
        };
        let not_smaller = if bound <= u32::MAX.into() { test_equality(bound, equal, larger) } else { larger };
        let smaller_values = 0..if smaller == larger { 0 } else { bound };
        Ok(smaller_values.rfold(not_smaller, |next, value| test_equality(value, smaller, next)))
    }

    /// Returns what precedes and follows an AS in the regular expression that tests the component `id`, if that is the AS path
    /// or the generated set that has one of its ends.
    fn find_path_anchors(&self, id: ComponentId) -> Option<[&'static str; 2]> {
        let (components, decision) = (&self.context.program.components, &self.context.decision);
        match components[id].name.strip_prefix(&components[decision.find_component(BgpAttribute::Path)?].name)? {
            "" => Some(["_", "_"]),
            " first" => Some(["^", "_"]),
            " last" => Some(["_", "$"]),
            _ => None,
        }
    }

    fn add_length_test(&mut self, comparison: Comparison, bound: Value, [then, otherwise]: [NodeId; 2]) -> NodeId {
        let [shorter, equal, longer] =
            [0, 1, 2].map(|length| if comparison.evaluate(length, 1) { then } else { otherwise });
        let mut test_longer = |length, then, otherwise| {
            self.chart.add_test(Test::Path(vec![render_longer_path(length)]), then, otherwise)
        };
        let not_shorter = test_longer(bound, longer, equal);
        match bound.checked_sub(1) {
            Some(length) if shorter != equal => test_longer(length, not_shorter, shorter),
            _ => not_shorter,
        }
    }

    fn add_path_test(
        &mut self,
        id: ComponentId,
        ranges: &[[Value; 2]],
        span: Span,
        targets: [NodeId; 2],
    ) -> Result<NodeId, Refusal> {
        let Some([start, end]) = self.find_path_anchors(id) else {
            return refuse(span, &format!("a condition on `route.{}`", self.context.program.components[id].name));
        };
        let ranges = ranges
            .iter()
            .map(|&[first, last]| [first, last.min(u32::MAX.into())])
            .filter(|[first, last]| first <= last);
        let expressions = ranges.map(|range| format!("{start}{}{end}", render_range(range))).collect_vec();
        Ok(if expressions.is_empty() {
            targets[1]
        } else {
            self.chart.add_test(Test::Path(expressions), targets[0], targets[1])
        })
    }
}

/// Yields the communities, and then the large communities, if there are any.
fn split_by_size(ranges: &[CommunityRange]) -> impl Iterator<Item = Vec<CommunityRange>> {
    let select = |count| ranges.iter().filter(|range| range.fields().len() == count).cloned().collect_vec();
    [2, 3].map(select).into_iter().filter(|ranges| !ranges.is_empty())
}
