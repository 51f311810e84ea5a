//! Constructors of conditions and branches that fold constants and flatten nested operators.

use std::sync::Arc;

use itertools::Itertools;

use crate::{Action, Condition, Operand, Operation, Span, Value};

impl Condition {
    /// `not self`.
    pub fn negate(self) -> Self {
        match self {
            Self::Constant(value) => Self::Constant(!value),
            Self::Not(operand) => Arc::unwrap_or_clone(operand),
            _ => Self::Not(self.into()),
        }
    }

    /// The conjunction of `operands`.
    pub(crate) fn conjoin(operands: impl IntoIterator<Item = Self>) -> Self {
        Self::combine_operands(operands, true)
    }

    /// The disjunction of `operands`.
    pub fn disjoin(operands: impl IntoIterator<Item = Self>) -> Self {
        Self::combine_operands(operands, false)
    }

    /// `operand in [values]`.
    pub(crate) fn test_membership(operand: Operand, values: impl IntoIterator<Item = Value>) -> Self {
        match operand {
            Operand::Constant(constant) => Self::Constant(values.into_iter().contains(&constant)),
            _ => Self::In(operand, values.into_iter().sorted_unstable().dedup().collect()),
        }
    }

    /// The result of the first of `rules` whose test holds, or `otherwise`. Splitting them in halves keeps the depth logarithmic.
    pub(crate) fn select_first_match(rules: &[(Self, Self)], otherwise: Self) -> Self {
        let (first_half, second_half) = rules.split_at(rules.len().div_ceil(2));
        let Some(((_, last), earlier)) = first_half.split_last() else { return otherwise };
        let (then, otherwise) =
            (Self::select_first_match(earlier, last.clone()), Self::select_first_match(second_half, otherwise));
        if then == otherwise {
            return then;
        }
        let is_in_first_half = Self::disjoin(first_half.iter().map(|(test, _)| test.clone()));
        let first_case = Self::conjoin([is_in_first_half.clone(), then]);
        Self::disjoin([first_case, Self::conjoin([is_in_first_half.negate(), otherwise])])
    }

    fn combine_operands(operands: impl IntoIterator<Item = Self>, is_conjunction: bool) -> Self {
        let operands = operands.into_iter();
        let mut flattened = Vec::with_capacity(operands.size_hint().0);
        for operand in operands {
            match operand {
                Self::Constant(value) if value == is_conjunction => {}
                Self::Constant(_) => return operand,
                Self::All(nested) if is_conjunction => flattened.extend_from_slice(&nested),
                Self::Any(nested) if !is_conjunction => flattened.extend_from_slice(&nested),
                _ => flattened.push(operand),
            }
        }
        match flattened.len() {
            0 | 1 => flattened.pop().unwrap_or(Self::Constant(is_conjunction)),
            _ if is_conjunction => Self::All(flattened.into()),
            _ => Self::Any(flattened.into()),
        }
    }
}

impl Action {
    /// `keep`, with no position.
    pub(crate) fn create_keep() -> Self {
        Self::Apply(crate::Operation::Keep, crate::Span::default())
    }

    /// `if condition then .. else ..`.
    pub(crate) fn build_if(condition: &Condition, then: Self, otherwise: Self) -> Self {
        Self::build_first_match(vec![(condition.clone(), then)], |branch| &branch.0, otherwise)
    }

    /// `if .. then .. else if .. else otherwise`.
    pub(crate) fn build_first_match<B: Into<(Condition, Self)>>(
        mut branches: Vec<B>,
        get_condition: impl Fn(&B) -> &Condition,
        mut otherwise: Self,
    ) -> Self {
        if let Some(last) =
            branches.iter().position(|branch| matches!(get_condition(branch), Condition::Constant(true)))
        {
            (_, otherwise) = branches.swap_remove(last).into();
            branches.truncate(last);
        }
        branches.retain(|branch| !matches!(get_condition(branch), Condition::Constant(false)));
        let (later_branches, otherwise) = match otherwise {
            _ if branches.is_empty() => return otherwise,
            Self::If { ref branches, ref otherwise } => (&branches[..], otherwise.clone()),
            _ => (&[][..], otherwise.into()),
        };
        Self::If {
            branches: branches.into_iter().map(B::into).chain(later_branches.iter().cloned()).collect(),
            otherwise,
        }
    }

    /// Runs `steps` in order, without those that keep the weight.
    pub(crate) fn build_steps(steps: impl IntoIterator<Item = Self>, span: Span) -> Self {
        let mut steps = steps.into_iter().filter(|step| !step.is_keep()).collect_vec();
        if steps.len() > 1 {
            Self::Steps(steps.into())
        } else {
            steps.pop().unwrap_or(Self::Apply(Operation::Keep, span))
        }
    }

    pub(crate) fn is_keep(&self) -> bool {
        matches!(self, Self::Apply(Operation::Keep, _))
    }

    /// Whether both are the same operation, wherever it is written.
    fn is_same_operation(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Apply(own, _), Self::Apply(other, _)) if own == other)
    }

    /// Returns the action that tests the same conditions, and has the result of `replace` for each operation or `do`.
    /// It omits the branches that then make no difference.
    pub(crate) fn replace_leaves(&self, replace: &mut impl FnMut(&Self) -> Self) -> Self {
        match self {
            Self::If { .. } | Self::Match { .. } => {
                self.replace_branches(self.list_children().map(|child| child.replace_leaves(replace)))
            }
            Self::Steps(_) | Self::Apply(..) => replace(self),
        }
    }

    /// Returns this `if` or `match` with `children` for those of [`Self::list_children`], without the branches that then make
    /// no difference.
    pub(crate) fn replace_branches(&self, mut children: impl Iterator<Item = Self>) -> Self {
        match self {
            Self::If { branches, .. } => {
                let mut branches = branches.iter().map(|(test, _)| test.clone()).zip(&mut children).collect_vec();
                let otherwise = children.next().expect("an `if` has a last child");
                while branches.pop_if(|(_, action)| action.is_same_operation(&otherwise)).is_some() {}
                Self::build_first_match(branches, |branch| &branch.0, otherwise)
            }
            Self::Match { operand, arms, .. } => {
                let mut arms = arms.iter().map(|(value, _)| *value).zip(&mut children).collect_vec();
                let default = children.next();
                let usual = default.as_ref().unwrap_or_else(|| &arms[0].1).clone();
                if arms.iter().all(|(_, action)| action.is_same_operation(&usual)) {
                    return usual;
                }
                arms.retain(|(_, action)| default.is_none() || !action.is_same_operation(&usual));
                Self::Match { operand: *operand, arms: arms.into(), default: default.map(Arc::new) }
            }
            Self::Steps(_) | Self::Apply(..) => unreachable!("the action has no branches"),
        }
    }

    /// This action and all the actions within it. A later sub-action comes before an earlier one.
    pub fn list_descendants(&self) -> impl Iterator<Item = &Self> {
        let mut pending = vec![self];
        std::iter::from_fn(move || pending.pop().inspect(|&action| pending.extend(action.list_children())))
    }

    /// The direct sub-actions: the branches of an `If`, the arms of a `Match`, or the steps.
    pub fn list_children(&self) -> impl Iterator<Item = &Self> + Clone {
        let (branches, arms, others): (&[_], &[_], &[_]) = match self {
            Self::If { branches, otherwise } => (branches, &[], std::slice::from_ref(&**otherwise)),
            Self::Match { arms, default, .. } => (&[], arms, default.as_deref().map_or(&[], std::slice::from_ref)),
            Self::Steps(steps) => (&[], &[], steps),
            Self::Apply(..) => (&[], &[], &[]),
        };
        branches.iter().map(|(_, action)| action).chain(arms.iter().map(|(_, action)| action)).chain(others)
    }
}
