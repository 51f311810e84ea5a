//! The reference evaluator: slow, and the definition of what a [`Program`] means.

use crate::{
    ABSENT, Action, Component, ComponentId, ComponentKind, ComponentValue, Condition, Operand, Operation, PrefixListId,
    Program, RuleIndexes, Source, Span, Value, Weight,
};

/// The attribute values and the prefix of one origination or extension.
pub trait Context {
    /// The value of an attribute. The evaluator never passes [`Operand::Constant`].
    fn get_value(&self, operand: Operand) -> Value;
    /// Whether the prefix list contains the destination.
    fn is_prefix_in(&self, list: PrefixListId) -> bool;
    /// Whether the VRP table `list` lets the AS `asn` originate the destination. The default suits a program without one.
    fn is_origin_authorized(&self, list: PrefixListId, _asn: Value) -> bool {
        unreachable!("the context has no prefix to look up in the VRP table {list}")
    }
    /// The text of a symbol. The default suits a program that matches no community against a pattern.
    fn get_symbol(&self, symbol: Value) -> Option<&str> {
        unreachable!("the context has no text for the symbol {symbol}")
    }
    /// The rules whose conditions can hold, in the list that starts with `first_condition`; `None` for all.
    fn select_rules(&self, _first_condition: &Condition) -> Option<RuleIndexes> {
        None
    }
    /// The arm of a `match` that has `value`.
    fn find_arm<'a>(&self, arms: &'a [(Value, Action)], value: Value) -> Option<&'a Action> {
        arms.iter().find(|(pattern, _)| *pattern == value).map(|(_, arm)| arm)
    }

    /// Returns the extended `weight` with the part of an [`crate::Overlay`] that only a network knows.
    fn complete_extension(&self, weight: Weight) -> Result<Weight, Prohibition> {
        Ok(weight)
    }
}

/// The result of an origination or extension that yields no route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Prohibition {
    /// The `deny` rule or action that prohibited the route.
    pub span: Span,
}

impl Operand {
    /// The constant, or the attribute's value in `context`.
    pub fn evaluate(self, context: &(impl Context + ?Sized)) -> Value {
        match self {
            Self::Constant(value) => value,
            _ => context.get_value(self),
        }
    }
}

impl Program {
    /// The weight of an origination.
    pub fn originate(&self, context: &(impl Context + ?Sized)) -> Result<Weight, Prohibition> {
        let no_route = Weight(Vec::new());
        let values = self.components.iter().map(|component| {
            let mut value = ComponentValue::Absent;
            self.run_action(&component.originate, component, &mut value, &no_route, context).map(|_| value)
        });
        values.collect::<Result<_, _>>().map(Weight)
    }

    /// The weight of the neighbor's route `weight` after it crosses a link.
    pub fn extend(&self, weight: &Weight, context: &(impl Context + ?Sized)) -> Result<Weight, Prohibition> {
        if let Some(denial) = self.find_rule(&self.denials, |denial| &denial.condition, weight, context) {
            return Err(Prohibition { span: denial.span });
        }
        let values = (0..self.components.len()).map(|id| Ok(self.extend_component(id, weight, context)?.0));
        context.complete_extension(Weight(values.collect::<Result<_, _>>()?))
    }

    /// Extends one component, ignoring denials. Also returns the span of the operation that ran; of several,
    /// the last that improved the weight, or else the last.
    pub fn extend_component(
        &self,
        id: ComponentId,
        weight: &Weight,
        context: &(impl Context + ?Sized),
    ) -> Result<(ComponentValue, Span), Prohibition> {
        let component = &self.components[id];
        let mut value = weight.0[id].clone();
        let (span, _) = self.run_action(&component.extend, component, &mut value, weight, context)?;
        Ok((value, span))
    }

    /// The first of `rules` whose condition holds.
    fn find_rule<'r, Rule>(
        &self,
        rules: &'r [Rule],
        get_condition: impl Fn(&Rule) -> &Condition,
        weight: &Weight,
        context: &(impl Context + ?Sized),
    ) -> Option<&'r Rule> {
        let holds = |rule: &&Rule| self.evaluate_condition(get_condition(rule), weight, context);
        match context.select_rules(get_condition(rules.first()?)) {
            Some(indexes) => indexes.iter().map(|&index| &rules[index as usize]).find(holds),
            None => rules.iter().find(holds),
        }
    }

    /// Whether `condition` holds for the route `weight` before extension.
    pub fn evaluate_condition(
        &self,
        condition: &Condition,
        weight: &Weight,
        context: &(impl Context + ?Sized),
    ) -> bool {
        let holds = |operand: &Condition| self.evaluate_condition(operand, weight, context);
        match condition {
            Condition::Constant(value) => *value,
            Condition::Not(operand) => !holds(operand),
            Condition::All(operands) => operands.iter().all(holds),
            Condition::Any(operands) => operands.iter().any(holds),
            Condition::Compare(left, comparison, right) => {
                comparison.evaluate(left.evaluate(context), right.evaluate(context))
            }
            Condition::In(operand, values) => values.contains(&operand.evaluate(context)),
            Condition::PrefixIn(list) => context.is_prefix_in(*list),
            &Condition::Authorizes(list, source) => {
                let is_authorized = |asn| asn != ABSENT && context.is_origin_authorized(list, asn);
                match source {
                    Source::Operand(operand) => is_authorized(operand.evaluate(context)),
                    Source::Route(id) => match &weight.0[id] {
                        ComponentValue::Set(members) => members.iter().copied().any(is_authorized),
                        value => is_authorized(self.components[id].measure_value(value)),
                    },
                }
            }
            Condition::RouteCompare(id, comparison, operand) => {
                comparison.evaluate(self.components[*id].measure_value(&weight.0[*id]), operand.evaluate(context))
            }
            Condition::RouteHas(id, operand) => weight.0[*id].has_member(operand.evaluate(context)),
            Condition::RouteMatches(id, pattern) => weight.0[*id]
                .list_members()
                .any(|member| pattern.contains_value(member, |symbol| context.get_symbol(symbol))),
        }
    }

    /// Returns the span of the operation that ran, and the change of the rank.
    fn run_action(
        &self,
        action: &Action,
        component: &Component,
        value: &mut ComponentValue,
        route: &Weight,
        context: &(impl Context + ?Sized),
    ) -> Result<(Span, i128), Prohibition> {
        let mut run = |action: &Action| self.run_action(action, component, value, route, context);
        match action {
            Action::If { branches, otherwise } => {
                let branch = self.find_rule(branches, |(condition, _)| condition, route, context);
                run(branch.map_or(otherwise, |(_, action)| action))
            }
            Action::Match { operand, arms, default } => {
                let arm = context.find_arm(arms, operand.evaluate(context));
                run(arm.or(default.as_deref()).expect("a match covers every declared value of its attribute"))
            }
            Action::Steps(steps) => {
                let (mut last, mut last_improving) = (component.span, None);
                let mut total_change = 0;
                for step in steps.iter() {
                    let (span, change) = self.run_action(step, component, value, route, context)?;
                    (last, last_improving) = (span, (change < 0).then_some(span).or(last_improving));
                    total_change += change;
                }
                Ok((last_improving.unwrap_or(last), total_change))
            }
            Action::Apply(operation, span) => {
                // Ranking a whole set takes linear time, so only the tag that can change is counted.
                let rank_value = |value: &ComponentValue| match operation {
                    Operation::Keep | Operation::RemoveMatching(_) => 0,
                    Operation::Insert(tag) | Operation::Remove(tag) => {
                        let tag = tag.evaluate(context);
                        if value.has_member(tag) { component.kind.get_member_cost(tag) } else { 0 }
                    }
                    _ => component.rank_value(value),
                };
                let previous_rank = rank_value(value);
                apply_operation(operation, &component.kind, value, context).ok_or(Prohibition { span: *span })?;
                Ok((*span, i128::from(rank_value(value)) - i128::from(previous_rank)))
            }
        }
    }
}

/// Updates `value`, or returns `None` if the result is prohibited.
fn apply_operation(
    operation: &Operation,
    kind: &ComponentKind,
    value: &mut ComponentValue,
    context: &(impl Context + ?Sized),
) -> Option<()> {
    use ComponentValue::{Absent, Scalar, Sequence, Set};
    let read = |operand: &Operand| operand.evaluate(context);
    match (operation, &mut *value, kind) {
        (Operation::Prohibit, ..) => return None,
        (Operation::Clear, ..) => *value = Absent,
        (Operation::Set(operand), ..) => {
            *value = Some(read(operand)).filter(|&new| new != ABSENT).map_or(Absent, Scalar)
        }
        (Operation::SetMembers(operands), _, ComponentKind::Tags { .. }) => {
            *value = Set(operands.iter().map(read).collect())
        }
        (Operation::SetMembers(operands), ..) => *value = Sequence(operands.iter().map(read).collect()),
        (Operation::Keep, ..) | (_, Absent, _) => {}
        (Operation::Map(pairs), Scalar(scalar), _) => *scalar = pairs.iter().find(|(from, _)| from == scalar)?.1,
        (Operation::Add { operand, saturates }, Scalar(scalar), &ComponentKind::Number { max, .. }) => {
            let sum = *scalar + read(operand);
            *scalar = (*saturates || sum <= max).then_some(sum.min(max))?;
        }
        (Operation::Minimum(operand), Scalar(scalar), _) => *scalar = read(operand).min(*scalar),
        (Operation::Maximum(operand), Scalar(scalar), _) => *scalar = read(operand).max(*scalar),
        (Operation::Multiply { operand, scale }, Scalar(scalar), _) => *scalar = *scalar * read(operand) / scale,
        (Operation::Insert(operand), Set(members), _) => _ = members.insert(read(operand)),
        (Operation::Remove(operand), Set(members), _) => _ = members.remove(&read(operand)),
        (Operation::RemoveMatching(pattern), Set(members), _) => {
            members.retain(|&member| !pattern.contains_value(member, |symbol| context.get_symbol(symbol)))
        }
        (
            Operation::Prepend { operand, count, allows_repeat },
            Sequence(members),
            &ComponentKind::Sequence { max_length, is_simple, .. },
        ) => {
            let (member, count) = (read(operand), read(count));
            if members.len() as u64 + count > max_length
                || (is_simple && !allows_repeat && count > 0 && members.contains(&member))
            {
                return None;
            }
            members.splice(0..0, std::iter::repeat_n(member, count as usize));
        }
        _ => unreachable!("the type checker rejects {operation:?} on {kind:?}"),
    }
    Some(())
}
