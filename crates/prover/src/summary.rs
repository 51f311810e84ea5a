//! What an action guarantees whichever of its branches runs. Computing it takes one pass and no solver.

use std::ops::Range;

use foldhash::HashMap;
use itertools::Itertools;
use metaroute_policy::{
    ABSENT, AbsentRank, Action, Comparison, Component, ComponentId, ComponentKind, Condition, Domain, Operand,
    Operation, Preference, Program, Value, poll_cancellation,
};

/// How an extension that is not prohibited changes the rank. A later variant guarantees less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Effect {
    Worsens,
    NeverImproves,
    MayImprove,
}

impl Effect {
    fn from_ranks(before: u64, after: u64) -> Self {
        match after.cmp(&before) {
            std::cmp::Ordering::Less => Self::MayImprove,
            std::cmp::Ordering::Equal => Self::NeverImproves,
            std::cmp::Ordering::Greater => Self::Worsens,
        }
    }

    /// The effect of two steps on one component.
    pub(crate) fn append_step(self, next: Self) -> Self {
        if self.max(next) == Self::MayImprove { Self::MayImprove } else { self.min(next) }
    }
}

/// A flag that is `false` means that the property is not known.
#[derive(Clone, Copy)]
pub(crate) struct Summary {
    pub effect: Effect,
    pub is_isotonic: bool,
    /// Weights of different ranks do not extend to a tie.
    pub is_cancellative: bool,
    /// Whether a route is prohibited does not depend on its weight.
    pub prohibits_uniformly: bool,
}

impl Summary {
    fn combine(self, other: Self, combine_effects: fn(Effect, Effect) -> Effect) -> Self {
        Self {
            effect: combine_effects(self.effect, other.effect),
            is_isotonic: self.is_isotonic && other.is_isotonic,
            is_cancellative: self.is_cancellative && other.is_cancellative,
            prohibits_uniformly: self.prohibits_uniformly && other.prohibits_uniformly,
        }
    }
}

/// Whether `condition` reads the weight of any of `components`.
pub(crate) fn reads_components(condition: &Condition, components: &Range<ComponentId>) -> bool {
    match condition {
        Condition::Not(operand) => reads_components(operand, components),
        Condition::All(operands) | Condition::Any(operands) => {
            operands.iter().any(|operand| reads_components(operand, components))
        }
        Condition::RouteCompare(id, ..) | Condition::RouteHas(id, _) | Condition::RouteMatches(id, _) => {
            components.contains(id)
        }
        Condition::Authorizes(_, metaroute_policy::Source::Route(id)) => components.contains(id),
        _ => false,
    }
}

/// Summarizes the actions of one component.
pub(crate) struct Summarizer<'a> {
    pub program: &'a Program,
    id: ComponentId,
    component: &'a Component,
    /// The components of the sub-expression. Any other counts as part of the link.
    scope: Range<ComponentId>,
    ranks_by_value: HashMap<Value, u64>,
    is_unranked_set: bool,
}

impl<'a> Summarizer<'a> {
    pub(crate) fn new(program: &'a Program, id: ComponentId, scope: Range<ComponentId>) -> Self {
        let component = &program.components[id];
        let values = if let ComponentKind::Ranked(values) = &component.kind { values.as_slice() } else { &[] };
        Self {
            program,
            id,
            component,
            scope,
            ranks_by_value: values.iter().copied().zip(0..).collect(),
            is_unranked_set: component.kind.is_unranked_set(),
        }
    }

    /// Whether all the weights of the component tie.
    pub(crate) fn has_one_rank(&self) -> bool {
        self.is_unranked_set && self.component.absent.is_none()
    }

    pub(crate) fn summarize_action(&self, action: &Action, guard: Guard) -> Summary {
        poll_cancellation();
        match action {
            Action::If { branches, otherwise } => {
                let (mut branches, mut summary) = (&branches[..], self.summarize_action(otherwise, guard));
                if let ([earlier @ .., (condition, action)], Action::Apply(Operation::Keep, _)) =
                    (branches, &**otherwise)
                    && self.is_cap(condition, action)
                {
                    let cap = Summary { is_isotonic: true, ..self.summarize_branch(condition, action, guard) };
                    // After another step, the condition no longer tests the input of the action.
                    (branches, summary) = if guard == Guard::Modified {
                        (branches, summary)
                    } else {
                        (earlier, summary.combine(cap, Effect::max))
                    };
                }
                branches.iter().fold(summary, |summary, (condition, action)| {
                    summary.combine(self.summarize_branch(condition, action, guard), Effect::max)
                })
            }
            Action::Match { .. } => self.summarize_children(action, guard, Effect::max),
            Action::Steps(_) => self.summarize_children(action, Guard::Modified, Effect::append_step),
            Action::Apply(operation, _) => self.summarize_operation(operation, guard),
        }
    }

    pub(crate) fn summarize_branch(&self, condition: &Condition, action: &Action, guard: Guard) -> Summary {
        let summary = self.summarize_action(action, self.narrow_guard(guard, condition, true));
        Summary { is_isotonic: summary.is_isotonic && !reads_components(condition, &self.scope), ..summary }
    }

    /// Whether `if condition then action else keep` sets a constant exactly if the weight ranks better than that, on
    /// some links. That is `limit` or `raise`, which a preference lacks.
    fn is_cap(&self, condition: &Condition, action: &Action) -> bool {
        use Comparison::{Greater, GreaterOrEqual, Less, LessOrEqual};
        let (
            &Action::Apply(Operation::Set(bound @ Operand::Constant(_)), _),
            ComponentKind::Number { preference, .. },
            None,
        ) = (action, &self.component.kind, self.component.absent)
        else {
            return false;
        };
        let comparisons =
            if *preference == Preference::Larger { [Greater, GreaterOrEqual] } else { [Less, LessOrEqual] };
        let conjuncts =
            if let Condition::All(operands) = condition { operands } else { std::slice::from_ref(condition) };
        conjuncts.iter().all(|conjunct| {
            !reads_components(conjunct, &self.scope)
                || comparisons
                    .iter()
                    .any(|&comparison| *conjunct == Condition::RouteCompare(self.id, comparison, bound))
        })
    }

    fn summarize_children(
        &self,
        action: &Action,
        guard: Guard,
        combine_effects: fn(Effect, Effect) -> Effect,
    ) -> Summary {
        let summaries = action.list_children().map(|child| self.summarize_action(child, guard));
        summaries.reduce(|first, second| first.combine(second, combine_effects)).expect("the action has children")
    }

    /// Adds to `guard` what follows if `condition` has the truth value `is_true`.
    pub(crate) fn narrow_guard(&self, guard: Guard, condition: &Condition, is_true: bool) -> Guard {
        match (guard, condition) {
            (_, Condition::Not(operand)) => self.narrow_guard(guard, operand, !is_true),
            (_, Condition::All(operands) | Condition::Any(operands))
                if matches!(condition, Condition::All(_)) == is_true =>
            {
                operands.iter().fold(guard, |guard, operand| self.narrow_guard(guard, operand, is_true))
            }
            (Guard::MaxRank(max_rank), &Condition::RouteCompare(id, comparison, Operand::Constant(bound)))
                if id == self.id && bound != ABSENT =>
            {
                let can_be = |value| comparison.evaluate(value, bound) == is_true;
                let can_be_worse = match self.component.kind {
                    _ if self.component.absent.is_some() && can_be(ABSENT) => true,
                    ComponentKind::Number { preference: Preference::Larger, .. } => bound > 0 && can_be(bound - 1),
                    ComponentKind::Number { .. } | ComponentKind::Ranked(_) => can_be(bound + 1),
                    _ => true,
                };
                if can_be_worse {
                    return guard;
                }
                Guard::MaxRank(max_rank.min(self.rank_scalar(bound).saturating_sub((!can_be(bound)).into())))
            }
            _ => guard,
        }
    }

    pub(crate) fn rank_scalar(&self, value: Value) -> u64 {
        match self.component.kind {
            ComponentKind::Ranked(_) => self.ranks_by_value[&value],
            ComponentKind::Number { max, preference: Preference::Larger } => max.saturating_sub(value),
            _ => value,
        }
    }

    fn get_max_rank(&self, guard: Guard) -> u64 {
        let max_rank = match &self.component.kind {
            _ if self.component.absent == Some(AbsentRank::Worst) => u64::MAX,
            ComponentKind::Ranked(values) => values.len() as u64 - 1,
            ComponentKind::Number { max, .. } => *max,
            _ if self.is_unranked_set => 0,
            _ => u64::MAX,
        };
        if let Guard::MaxRank(bound) = guard { max_rank.min(bound) } else { max_rank }
    }

    fn is_positive(&self, operand: Operand) -> bool {
        match operand.get_attribute() {
            Some(id) => matches!(self.program.attributes[id].domain, Domain::Integer { min: 1.., .. }),
            None => operand != Operand::Constant(0),
        }
    }

    fn summarize_operation(&self, operation: &Operation, guard: Guard) -> Summary {
        let (is_isotonic, is_cancellative, prohibits_uniformly) = match operation {
            Operation::Keep | Operation::Prohibit => (true, true, true),
            Operation::Map(pairs) => {
                let ranks = pairs.iter().map(|&(from, to)| (self.rank_scalar(from), self.rank_scalar(to)));
                let (before, after): (Vec<_>, Vec<_>) = ranks.sorted_unstable().unzip();
                let prohibits_only_the_worst = before.into_iter().eq(0..pairs.len() as u64);
                let is_total = pairs.len() == self.ranks_by_value.len();
                (prohibits_only_the_worst && after.is_sorted(), after.is_sorted_by(u64::lt), is_total)
            }
            Operation::Add { saturates: false, .. } => (true, true, false),
            Operation::Prepend { .. } => {
                (matches!(self.component.kind, ComponentKind::Sequence { is_simple: false, .. }), true, false)
            }
            Operation::Insert(_) | Operation::Remove(_) | Operation::RemoveMatching(_) => {
                (self.is_unranked_set, false, true)
            }
            Operation::Clear
            | Operation::Set(_)
            | Operation::SetMembers(_)
            | Operation::Add { .. }
            | Operation::Minimum(_)
            | Operation::Maximum(_)
            | Operation::Multiply { .. } => (true, false, true),
        };
        // An absent weight is not prohibited with the present weights that rank before it.
        let is_isotonic = is_isotonic && (prohibits_uniformly || self.component.absent != Some(AbsentRank::Worst));
        Summary { effect: self.find_effect(operation, guard), is_isotonic, is_cancellative, prohibits_uniformly }
    }

    /// The type checker allows each arithmetic operation only where it does not improve the weight.
    pub(crate) fn find_effect(&self, operation: &Operation, guard: Guard) -> Effect {
        let if_present = match *operation {
            Operation::Prohibit => return Effect::Worsens,
            Operation::Set(Operand::Constant(value)) => {
                return Effect::from_ranks(self.get_max_rank(guard), self.rank_scalar(value));
            }
            Operation::SetMembers(_) => Effect::from_ranks(self.get_max_rank(guard), 0),
            Operation::Map(ref pairs) => {
                let effects =
                    pairs.iter().map(|&(from, to)| Effect::from_ranks(self.rank_scalar(from), self.rank_scalar(to)));
                effects.max().unwrap_or(Effect::Worsens)
            }
            Operation::Add { operand, saturates: false } | Operation::Prepend { count: operand, .. }
                if self.is_positive(operand) =>
            {
                Effect::Worsens
            }
            Operation::Clear if self.component.absent == Some(AbsentRank::Worst) => Effect::NeverImproves,
            Operation::Remove(_) if self.is_unranked_set => Effect::NeverImproves,
            Operation::Remove(Operand::Constant(tag)) if self.component.kind.get_member_cost(tag) == 0 => {
                Effect::NeverImproves
            }
            Operation::Set(_) | Operation::Clear | Operation::Remove(_) => Effect::MayImprove,
            Operation::Keep
            | Operation::Add { .. }
            | Operation::Minimum(_)
            | Operation::Maximum(_)
            | Operation::Multiply { .. }
            | Operation::Insert(_)
            | Operation::RemoveMatching(_)
            | Operation::Prepend { .. } => Effect::NeverImproves,
        };
        if self.component.absent.is_some() { if_present.max(Effect::NeverImproves) } else { if_present }
    }
}

/// What the enclosing conditions say about the weight that an action starts from.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Guard {
    /// It is the route's weight, and its rank is at most this.
    MaxRank(u64),
    /// An earlier step may have changed it, so conditions, which read the route, say nothing about it.
    Modified,
}

impl Guard {
    pub(crate) const UNBOUNDED: Self = Self::MaxRank(u64::MAX);
}
