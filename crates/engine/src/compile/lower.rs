//! Partial evaluation of actions and conditions for the attribute values of one arc.

use super::field::Field;
use super::layout::Layout;
use super::steps::{Bits, Stage, Step, Test};
use itertools::Itertools;
use metaroute_policy::{
    ABSENT, Action, Comparison, Component, ComponentId, ComponentKind, Condition, Operand, Operation, Preference,
    Program, Value,
};
use std::cell::Cell;

#[derive(Clone, Copy)]
pub(super) struct ArcLowering<'a> {
    pub(super) program: &'a Program,
    pub(super) layout: &'a Layout,
    pub(super) get_value: &'a dyn Fn(Operand) -> Value,
    /// The number of conditions and actions that have been lowered.
    pub(super) evaluation_count: &'a Cell<usize>,
}

impl<'a> ArcLowering<'a> {
    /// `known_member` is in the neighbor's tag set whatever its route.
    pub(super) fn select_component(self, id: ComponentId, known_member: Option<Value>) -> ComponentLowering<'a> {
        let (component, field) = (&self.program.components[id], &self.layout.fields[id]);
        ComponentLowering { arc: self, component, field, known_member }
    }

    pub(super) fn lower_condition(self, condition: &Condition) -> Test {
        self.evaluation_count.update(|count| count + 1);
        let get_value = self.get_value;
        match condition {
            Condition::Constant(value) => Test::from_bool(*value),
            Condition::Not(operand) => self.lower_condition(operand).negate(),
            Condition::All(operands) => Test::all(operands.iter().map(|operand| self.lower_condition(operand))),
            Condition::Any(operands) => Test::any(operands.iter().map(|operand| self.lower_condition(operand))),
            &Condition::Compare(left, comparison, right) => {
                Test::from_bool(comparison.evaluate(get_value(left), get_value(right)))
            }
            Condition::In(operand, values) => Test::from_bool(values.binary_search(&get_value(*operand)).is_ok()),
            Condition::PrefixIn(list) => Test::PrefixIn(*list),
            &Condition::RouteCompare(id, comparison, operand) => {
                self.select_component(id, None).compare_measure(comparison, get_value(operand))
            }
            &Condition::RouteHas(id, operand) => {
                self.select_component(id, None).test_member(Stage::Source, get_value(operand))
            }
        }
    }
}

/// A *measure* is what conditions compare: a scalar, a set's cost or a sequence's length.
pub(super) struct ComponentLowering<'a> {
    arc: ArcLowering<'a>,
    component: &'a Component,
    field: &'a Field,
    known_member: Option<Value>,
}

impl ComponentLowering<'_> {
    /// Returns the steps of the component's `extend`, and the operand that the kernel applies after them. Moving a final
    /// addition or bound into the operand lets links that differ only in its amount share their steps.
    pub(super) fn lower_extension(&self) -> (Vec<Step>, u64) {
        let mut operand = None;
        let steps = self.lower_action(&self.component.extend, Some(&mut operand));
        operand.map_or_else(|| (self.lower_action(&self.component.extend, None), 0), |operand| (steps, operand))
    }

    /// `operand` is given if nothing follows `action`. The first final operation that can sets it, and a branch that ends
    /// otherwise masks it.
    fn lower_action(&self, action: &Action, mut operand: Option<&mut Option<u64>>) -> Vec<Step> {
        self.arc.evaluation_count.update(|count| count + 1);
        match action {
            Action::If { branches, otherwise } => {
                let (mut undecided, mut last) = (Vec::new(), &**otherwise);
                for (condition, action) in branches {
                    match self.arc.lower_condition(condition) {
                        test if test == Test::NEVER => {}
                        test if test == Test::ALWAYS => {
                            last = action;
                            break;
                        }
                        _ => undecided.push((condition, action)),
                    }
                }
                self.lower_branches(&undecided, last, operand)
            }
            Action::Match { operand: subject, arms, default } => {
                let subject = (self.arc.get_value)(*subject);
                let arm = arms.iter().find(|(pattern, _)| *pattern == subject).map(|(_, arm)| arm);
                self.lower_action(arm.or(default.as_deref()).expect("a match is exhaustive"), operand)
            }
            Action::Steps(actions) if actions.is_empty() => self.lower_operation(&Operation::Keep, operand),
            Action::Steps(actions) => (1..)
                .zip(actions)
                .flat_map(|(count, action)| self.lower_action(action, operand.take_if(|_| count == actions.len())))
                .collect(),
            Action::Apply(operation, _) => self.lower_operation(operation, operand),
        }
    }

    /// Lowers a first-match list by halves, so that the depth of the steps is logarithmic.
    fn lower_branches(
        &self,
        branches: &[(&Condition, &Action)],
        otherwise: &Action,
        mut operand: Option<&mut Option<u64>>,
    ) -> Vec<Step> {
        let (first_half, second_half) = branches.split_at(branches.len().div_ceil(2));
        let Some(((_, last), earlier)) = first_half.split_last() else { return self.lower_action(otherwise, operand) };
        let conditions = first_half.iter().map(|&(condition, _)| condition.clone()).collect();
        let test = self.arc.lower_condition(&Condition::Any(conditions));
        // The general case usually follows its exceptions, so it gets the operand.
        let otherwise = self.lower_branches(second_half, otherwise, operand.as_deref_mut());
        Step::branch(test, self.lower_branches(earlier, last, operand), otherwise)
    }

    fn lower_operation(&self, operation: &Operation, operand: Option<&mut Option<u64>>) -> Vec<Step> {
        let Some(operand) = operand.filter(|_| *operation != Operation::Prohibit) else {
            return self.list_steps(operation);
        };
        let cleared = Bits { word: self.arc.layout.word_count + self.field.word, mask: self.field.mask() };
        let mask_operand = Step::Update { test: Test::ALWAYS, cleared, addend: 0 };
        match self.split_operand(operation) {
            Some((steps, value)) if *operand.get_or_insert(value) == value => {
                Step::branch(self.test_presence(Stage::Offer), steps, vec![mask_operand])
            }
            _ => [self.list_steps(operation), vec![mask_operand]].concat(),
        }
    }

    /// Returns `operation` as some steps and an operand, if it has that form.
    fn split_operand(&self, operation: &Operation) -> Option<(Vec<Step>, u64)> {
        let get_value = self.arc.get_value;
        let (steps, amount) = match *operation {
            Operation::Add { operand, saturates: false } => (Vec::new(), get_value(operand)),
            Operation::Prepend { operand, count } => {
                (self.prepend_member(get_value(operand), get_value(count)), get_value(count))
            }
            _ => match *self.list_steps(operation) {
                [Step::Raise { bits, minimum }] if bits.mask == self.arc.layout.key_masks[bits.word].raised => {
                    return Some((Vec::new(), minimum));
                }
                _ => return None,
            },
        };
        (self.field.carry != 0 && amount <= self.field.max_rank).then(|| (steps, amount << self.field.shift))
    }

    fn list_steps(&self, operation: &Operation) -> Vec<Step> {
        let get_value = self.arc.get_value;
        let steps_unless_absent = match *operation {
            Operation::Keep => return Vec::new(),
            Operation::Prohibit => return Step::prohibit_if(Test::ALWAYS),
            Operation::Clear => return self.assign_members(ABSENT, &[]),
            Operation::Set(operand) => return vec![self.assign_measure(Test::ALWAYS, get_value(operand))],
            Operation::SetMembers(ref operands) => {
                let members = operands.iter().map(|&operand| get_value(operand)).collect_vec();
                let measure = match self.component.kind {
                    ComponentKind::Sequence { .. } => members.len() as u64,
                    ref kind => members.iter().unique().map(|&member| kind.get_member_cost(member)).sum(),
                };
                return self.assign_members(measure, &members);
            }
            Operation::Map(ref pairs)
                if pairs.iter().filter(|(from, to)| from == to).count() as u64 > self.field.max_rank =>
            {
                Vec::new()
            }
            Operation::Map(ref pairs) => {
                let pairs = pairs.iter().map(|&(from, to)| (self.encode(from), self.encode(to))).collect();
                vec![Step::Map { bits: self.bits(), pairs }]
            }
            Operation::Add { operand, saturates: false } => self.add_checked(get_value(operand)),
            Operation::Add { operand, saturates: true } => {
                self.add_or_else(get_value(operand), self.assign_measure(Test::ALWAYS, self.field.max_rank))
            }
            Operation::Minimum(operand) => self.clamp(get_value(operand), Preference::Larger),
            Operation::Maximum(operand) => self.clamp(get_value(operand), Preference::Smaller),
            Operation::Multiply { operand, scale } => self.multiply(get_value(operand), scale),
            Operation::Insert(operand) if Some(get_value(operand)) == self.known_member => Vec::new(),
            Operation::Insert(operand) => self.set_membership(get_value(operand), true),
            Operation::Remove(operand) => self.set_membership(get_value(operand), false),
            Operation::Prepend { operand, count } => {
                [self.prepend_member(get_value(operand), get_value(count)), self.add_checked(get_value(count))].concat()
            }
        };
        Step::branch(self.test_presence(Stage::Offer), steps_unless_absent, Vec::new())
    }

    fn add_checked(&self, amount: u64) -> Vec<Step> {
        self.add_or_else(amount, Step::Prohibit(Test::ALWAYS))
    }

    fn add_or_else(&self, amount: u64, on_overflow: Step) -> Vec<Step> {
        match self.field.max_rank.checked_sub(amount) {
            None => vec![on_overflow],
            Some(_) if amount == 0 => Vec::new(),
            Some(limit) => {
                let addition = self.add_to_field(Test::ALWAYS, amount);
                Step::branch(self.test_range(Stage::Offer, 0, limit), vec![addition], vec![on_overflow])
            }
        }
    }

    /// Rounding the fraction up gives the exact floor, because a weight times `scale` is below 2^64.
    fn multiply(&self, factor: u64, scale: u64) -> Vec<Step> {
        let fraction = (u128::from(factor) << 64).div_ceil(scale.into()) as u64;
        if factor == scale {
            Vec::new()
        } else {
            vec![Step::Multiply { bits: self.bits(), zero: self.encode(0), fraction }]
        }
    }

    /// Takes the minimum or maximum with `bound`: whichever makes the weight worse under `worsened_preference`.
    fn clamp(&self, bound: Value, worsened_preference: Preference) -> Vec<Step> {
        let (bits, bound) = (self.bits(), bound.min(self.field.max_rank));
        match self.component.kind {
            ComponentKind::Number { preference, .. } if preference == worsened_preference => {
                vec![Step::Raise { bits, minimum: self.encode(bound) }]
            }
            _ => {
                let is_worse = self.test_codes(Stage::Offer, self.encode(bound), bits.mask);
                vec![self.assign_measure(is_worse, bound)]
            }
        }
    }

    /// Returns the steps of a `prepend`, except the addition to the length.
    fn prepend_member(&self, member: Value, count: u64) -> Vec<Step> {
        let is_repeated = match self.component.kind {
            _ if count == 0 => return Vec::new(),
            ComponentKind::Sequence { is_simple: true, .. } => self.test_member(Stage::Offer, member),
            _ => Test::NEVER,
        };
        [Step::prohibit_if(is_repeated), self.set_membership(member, true)].concat()
    }

    fn set_membership(&self, member: Value, is_member: bool) -> Vec<Step> {
        let Some((word, mask)) = self.field.find_member(member) else { return Vec::new() };
        let (cost, was_member) = (self.component.kind.get_member_cost(member), self.test_member(Stage::Offer, member));
        let (cost_update, addend) = match is_member {
            true => (self.add_to_field(was_member.negate(), cost), mask),
            false => (self.add_to_field(was_member, cost.wrapping_neg()), 0),
        };
        let bit_update = Step::Update { test: Test::ALWAYS, cleared: Bits { word, mask }, addend };
        (cost > 0).then_some(cost_update).into_iter().chain([bit_update]).collect()
    }

    fn assign_members(&self, measure: Value, members: &[Value]) -> Vec<Step> {
        let mut words = std::collections::BTreeMap::<usize, (u64, u64)>::new();
        for (word, bit) in self.field.members.iter().filter_map(|&member| self.field.find_member(member)) {
            words.entry(word).or_default().0 |= bit;
        }
        for (word, bit) in members.iter().filter_map(|&member| self.field.find_member(member)) {
            words.entry(word).or_default().1 |= bit;
        }
        let updates = (words.into_iter()).map(|(word, (mask, addend))| Step::Update {
            test: Test::ALWAYS,
            cleared: Bits { word, mask },
            addend,
        });
        updates.chain([self.assign_measure(Test::ALWAYS, measure)]).collect()
    }

    fn assign_measure(&self, test: Test, measure: Value) -> Step {
        Step::Update { test, cleared: self.bits(), addend: self.encode(measure) }
    }

    fn add_to_field(&self, test: Test, amount: u64) -> Step {
        Step::Update { test, cleared: Bits { word: self.field.word, mask: 0 }, addend: amount << self.field.shift }
    }

    fn compare_measure(&self, comparison: Comparison, value: Value) -> Test {
        let stage = Stage::Source;
        match (comparison, value, &self.component.kind) {
            (Comparison::NotEqual, ..) => self.compare_measure(Comparison::Equal, value).negate(),
            (Comparison::Equal, ABSENT, _) => self.test_presence(stage).negate(),
            (Comparison::Equal, _, ComponentKind::Ranked(values)) if values.contains(&value) => {
                self.test_codes(stage, self.encode(value), self.encode(value))
            }
            (_, ABSENT, _) | (Comparison::Less, 0, _) | (_, _, ComponentKind::Ranked(_)) => Test::NEVER,
            (Comparison::Equal, ..) => self.test_range(stage, value, value),
            (Comparison::Less, ..) => self.test_range(stage, 0, value - 1),
            (Comparison::LessOrEqual, ..) => self.test_range(stage, 0, value),
            (Comparison::Greater, ..) => self.test_range(stage, value + 1, Value::MAX),
            (Comparison::GreaterOrEqual, ..) => self.test_range(stage, value, Value::MAX),
        }
    }

    /// Tests whether a numeric measure is in `first..=last`.
    fn test_range(&self, stage: Stage, first: Value, last: Value) -> Test {
        let Some((first, last)) = self.field.narrow_range(first, last) else { return Test::NEVER };
        let (first, last) = (self.encode(first), self.encode(last));
        self.test_codes(stage, first.min(last), first.max(last))
    }

    fn test_presence(&self, stage: Stage) -> Test {
        let [min, max] = [self.field.best_code, self.field.worst_code].map(|code| code << self.field.shift);
        self.component.absent.map_or(Test::ALWAYS, |_| self.test_codes(stage, min, max))
    }

    fn test_codes(&self, stage: Stage, min: u64, max: u64) -> Test {
        Test::InRange { stage, bits: self.bits(), min, max, is_negated: false }
    }

    fn test_member(&self, stage: Stage, member: Value) -> Test {
        let position = self.field.find_member(member);
        position.map_or(Test::NEVER, |(word, mask)| Test::HasBit {
            stage,
            bits: Bits { word, mask },
            is_negated: false,
        })
    }

    fn bits(&self) -> Bits {
        Bits { word: self.field.word, mask: self.field.mask() }
    }

    fn encode(&self, measure: Value) -> u64 {
        self.field.encode_measure(self.component, measure)
    }
}
