//! The first and the last member of a sequence, each as a generated set that has at most that member.

use itertools::Itertools;

use crate::{ABSENT, Action, Comparison, Component, ComponentId, Condition, Operand, Operation, Span};

/// An end of a sequence. The first member is the one that was prepended last.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum End {
    First,
    Last,
}

/// Derives the actions of the set for one end of the sequence `id`.
pub(crate) struct EndTracker<'a> {
    pub end: End,
    pub id: ComponentId,
    pub sequence: &'a Component,
}

impl EndTracker<'_> {
    /// Returns a `set` or `clear` within a `do` if the actions cannot follow it: their conditions read the sequence
    /// before extension, not between two steps.
    pub(crate) fn find_untracked_step(&self) -> Option<Span> {
        (self.end == End::Last || self.sequence.absent.is_some()).then_some(())?;
        let steps = self.sequence.extend.list_descendants().filter(|action| matches!(action, Action::Steps(_)));
        steps.flat_map(Action::list_descendants).find_map(|action| match action {
            Action::Apply(Operation::SetMembers(_) | Operation::Clear, span) => Some(*span),
            _ => None,
        })
    }

    pub(crate) fn convert_action(&self, action: &Action) -> Action {
        let span = self.sequence.span;
        let assign = |member: Option<&Operand>| {
            Action::Apply(Operation::SetMembers(member.copied().into_iter().collect()), span)
        };
        action.replace_leaves(&mut |leaf| match leaf {
            Action::Steps(steps) => {
                let mut steps = steps.iter().map(|step| self.convert_action(step)).collect_vec();
                // The earliest `prepend` to an empty sequence supplies its last member.
                if self.end == End::Last {
                    steps.reverse();
                }
                Action::build_steps(steps, span)
            }
            Action::Apply(Operation::SetMembers(members), _) => {
                assign(if self.end == End::First { members.first() } else { members.last() })
            }
            Action::Apply(Operation::Prepend { operand, count, .. }, _) => {
                let keep = Action::Apply(Operation::Keep, span);
                Action::build_if(&self.test_replacement(*count), assign(Some(operand)), keep)
            }
            Action::Apply(Operation::Keep, _) => Action::Apply(Operation::Keep, span),
            _ => assign(None),
        })
    }

    /// The condition under which prepending a member `count` times makes it the end.
    fn test_replacement(&self, count: Operand) -> Condition {
        let is_added = crate::Source::Operand(count).build_comparison(Comparison::Greater, Operand::Constant(0));
        let (comparison, length) = match self.end {
            End::First if self.sequence.absent.is_none() => return is_added,
            End::First => (Comparison::NotEqual, ABSENT),
            End::Last => (Comparison::Equal, 0),
        };
        Condition::conjoin([is_added, Condition::RouteCompare(self.id, comparison, Operand::Constant(length))])
    }
}
