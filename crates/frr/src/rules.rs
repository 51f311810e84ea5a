//! Evaluates the rules of a policy for the attributes of one session. What remains is a flowchart.

use crate::decision::MED_SCALE;
use crate::flowchart::{ACCEPT, Change, Flowchart, Node, NodeId, REJECT, Test};
use crate::regex::{render_longer_path, render_range};
use crate::{Context, Refusal, refuse};
use itertools::Itertools;
use metaroute_network::{ArcContext, ArcId};
use metaroute_policy::{
    ABSENT, ANNOUNCED, Action, BgpAttribute, CommunityRange, Comparison, ComponentId, Condition, Diagnostic, Direction,
    INSIDE, LinkRole, MemberPattern, Operand, Operation, STAGE, Span, Value,
};

/// The longest AS path that a condition can name, which is the limit of a repetition in a regular expression.
const MAX_TESTED_LENGTH: Value = 255;

/// Returns the flowchart of `arc`, whose sender or receiver is external, and its first node.
pub(crate) fn build_flowchart(
    context: &Context,
    arc: ArcId,
    direction: Direction,
) -> Result<(Flowchart, NodeId), Refusal> {
    let (program, decision) = (context.program, &context.decision);
    let mut builder = Builder { context, arc, direction, chart: Flowchart::new() };
    let mut next = ACCEPT;
    for &(id, attribute) in decision.attributes.iter().rev() {
        next = builder.add_action(&program.components[id].extend, attribute, next)?;
    }
    for denial in program.denials.iter().rev() {
        next = builder.add_condition(&denial.condition, denial.span, [REJECT, next])?;
    }
    if direction == Direction::Receive {
        next = builder.chart.add_change(Change::Normalize, next);
        if let Some(preference) = builder.find_announced_preference()? {
            next = builder.chart.add_change(Change::SetPreference(preference), next);
        }
        match decision.find_component(BgpAttribute::Med) {
            None => next = builder.chart.add_change(Change::SetMed(0), next),
            Some(id) if decision.counts_reflections && can_keep_med(&builder.chart, next) => {
                let message = "FRR cannot express `fewest_reflections` after a MED that a neighbor chooses";
                let diagnostic = Diagnostic::error(program.components[id].span, message)
                    .with_note("the MED is the only attribute that can also carry the number of reflections");
                return Err(diagnostic.with_help("set it in `receive` for every route, or remove it").into());
            }
            Some(_) => {}
        }
    }
    Ok((builder.chart, next))
}

/// Whether some path from `start` accepts a route without setting its MED.
fn can_keep_med(chart: &Flowchart, start: NodeId) -> bool {
    let mut results = Vec::new();
    for node in &chart.nodes {
        results.push(match *node {
            Node::Reject | Node::Change { change: Change::SetMed(_), .. } => false,
            Node::Accept => true,
            Node::Test { then, otherwise, .. } => results[then] || results[otherwise],
            Node::Change { next, .. } => results[next],
        });
    }
    results[start]
}

struct Builder<'a> {
    context: &'a Context<'a>,
    arc: ArcId,
    direction: Direction,
    chart: Flowchart,
}

impl Builder<'_> {
    fn read(&self, operand: Operand) -> Value {
        let Context { program, network, bindings, .. } = *self.context;
        // With this role, `within` keeps the MED.
        if program.find_overlay().is_some_and(|(_, id)| operand == Operand::Link(id)) {
            return LinkRole::Unused as Value;
        }
        operand.evaluate(&ArcContext { program, network, bindings, arc: self.arc, prefix: Default::default() })
    }

    /// Returns the preference that a route has before `receive`, if the policy has that component.
    fn find_announced_preference(&self) -> Result<Option<Value>, Refusal> {
        let Some(id) = self.context.decision.find_component(BgpAttribute::LocalPreference) else { return Ok(None) };
        match self.context.program.components[id].originate {
            Action::Apply(Operation::Set(Operand::Constant(value)), _) => Ok(Some(value)),
            _ => refuse(self.context.program.components[id].span, "a local preference whose `originate` is no literal"),
        }
    }

    /// Returns the node that runs `action` on `attribute`, and then continues at `next`.
    fn add_action(&mut self, action: &Action, attribute: BgpAttribute, next: NodeId) -> Result<NodeId, Refusal> {
        match action {
            Action::If { branches, otherwise } => {
                let span = self.context.program.components
                    [self.context.decision.find_component(attribute).expect("it is bound")]
                .span;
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
                let last = self.add_action(last, attribute, next)?;
                open_branches.into_iter().try_rfold(last, |otherwise, (condition, action)| {
                    let then = self.add_action(action, attribute, next)?;
                    self.add_condition(condition, span, [then, otherwise])
                })
            }
            Action::Match { operand, arms, default } => {
                let subject = self.read(*operand);
                let arm = arms.iter().find(|(value, _)| *value == subject).map(|(_, arm)| arm);
                self.add_action(arm.or(default.as_deref()).expect("a match is exhaustive"), attribute, next)
            }
            Action::Steps(steps) => steps.iter().try_rfold(next, |next, step| self.add_action(step, attribute, next)),
            Action::Apply(Operation::Prohibit, _) => Ok(REJECT),
            Action::Apply(operation, span) => {
                let changes = self.convert_operation(operation, attribute, *span)?;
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
        let is_received = self.direction == Direction::Receive;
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
                Ok(self.chart.add_test(Test::Prefix(list), then, otherwise))
            }
            Condition::PrefixIn(_) | Condition::Authorizes(..) => refuse(span, "a condition on an RPKI export"),
            Condition::RouteCompare(id, comparison, operand) => {
                let (bound, is_received) = (self.read(operand), self.direction == Direction::Receive);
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
            Condition::RouteHas(id, _) if self.context.program.components[id].name == "hierarchy class" => {
                refuse(span, "a `hierarchy` whose `receive` can leave the bands")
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

    /// `id` is the AS path, or the generated set that has one of its ends.
    fn add_path_test(
        &mut self,
        id: ComponentId,
        ranges: &[[Value; 2]],
        span: Span,
        targets: [NodeId; 2],
    ) -> Result<NodeId, Refusal> {
        let (components, decision) = (&self.context.program.components, &self.context.decision);
        let path = &components[decision.find_component(BgpAttribute::Path).expect("the order has a path")];
        let [start, end] = match components[id].name.strip_prefix(&path.name) {
            Some("") => ["_", "_"],
            Some(" first") => ["^", "_"],
            Some(" last") => ["_", "$"],
            _ => return refuse(span, &format!("a condition on `route.{}`", components[id].name)),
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
