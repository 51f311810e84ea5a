//! Both sides change how a route is treated, and the merge treats it as one of them does.
//!
//! That is right if the edits have the same order whichever is made first, and neither is void. So the overridden edit must still
//! have its effect on another route, and must be in a definition with several uses. An example is a new preference
//! for a group, and an exception for one member. Of two rules in one list, either could be meant to come first.

use super::comparison::Comparison;
use super::step::{Step, StepKind};
use super::version::{Projection, Version};
use crate::conflict::{BASE, DEPLOYED, LOCAL, MERGED};
use itertools::Itertools;
use metaroute_policy::{Action, Operation, Span};

/// One action of a component, in each version.
pub(super) struct ComponentActions<'a> {
    pub(super) versions: [&'a Version; 4],
    pub(super) actions: [&'a Action; 4],
    pub(super) has_symbols: bool,
}

/// The operations that one side runs for a route and the base does not. Without any, those that only the base runs.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct OverriddenEdit {
    side: usize,
    is_added: bool,
    /// The hash of each, and its span in the version that has it.
    operations: Vec<(u64, Span)>,
    /// Those that the other side runs and the base does not.
    winning_operations: Vec<(u64, Span)>,
}

/// Yields the operations of `steps` that `others` lack. An uninterpreted step has no span.
fn subtract_steps(steps: &[Step], others: &[Step]) -> impl Iterator<Item = (u64, Option<Span>)> {
    let own = steps.iter().filter(|step| others.iter().all(|other| other.hash != step.hash));
    own.map(|step| (step.hash, if let StepKind::Effect { span, .. } = step.kind { span } else { None }))
}

impl OverriddenEdit {
    /// Returns `None` unless both sides run other operations than the base, and the merge runs those of one.
    pub(super) fn find(steps: &[Vec<Step>; 4]) -> Option<Self> {
        steps.iter().flatten().all(|step| matches!(step.kind, StepKind::Effect { .. })).then_some(())?;
        let is_equal = |left: usize, right: usize| {
            steps[left].iter().map(|step| step.hash).eq(steps[right].iter().map(|step| step.hash))
        };
        let winner = [LOCAL, DEPLOYED].into_iter().find(|&side| is_equal(side, MERGED))?;
        let list_operations = |own: usize, other: usize| {
            let operations = subtract_steps(&steps[own], &steps[other]).map(|(hash, span)| Some((hash, span?)));
            operations.collect::<Option<Vec<_>>>().filter(|operations| !operations.is_empty())
        };
        let side = LOCAL + DEPLOYED - winner;
        let is_added = subtract_steps(&steps[side], &steps[BASE]).next().is_some();
        let [own, other] = if is_added { [side, BASE] } else { [BASE, side] };
        let (operations, winning_operations) = (list_operations(own, other)?, list_operations(winner, BASE)?);
        // The winner must have taken the route from the edited operations.
        let is_run = |operation: &(u64, Span)| steps[winner].iter().any(|step| step.hash == operation.0);
        (!operations.iter().any(is_run)).then_some(Self { side, is_added, operations, winning_operations })
    }

    fn list_versions(&self) -> [usize; 2] {
        if self.is_added { [self.side, BASE] } else { [BASE, self.side] }
    }

    /// Whether the edit has added or removed each operation at several uses of one definition, which are more than the winner's
    /// operations have. So the winner's rule is not in that definition.
    pub(super) fn is_wider_than_winner(&self, component: &ComponentActions) -> bool {
        let count_uses = |spans: &[Span], span| spans.iter().filter(|&&other| other == span).count();
        let count_winning =
            |&(hash, span): &(u64, Span)| count_uses(&component.list_spans(LOCAL + DEPLOYED - self.side, hash), span);
        let winning_count = self.winning_operations.iter().map(count_winning).max().unwrap_or(1);
        self.operations.iter().all(|&(hash, span)| {
            let [own, other] = self.list_versions().map(|version| component.list_spans(version, hash));
            own.len() > other.len() + 1 && count_uses(&own, span) > winning_count
        })
    }

    /// Returns the comparison that is wrong wherever the merge differs from the other side. `all_inputs` is that of the component.
    pub(super) fn compare_with_winner<'a>(&self, all_inputs: &Comparison<'a>) -> Comparison<'a> {
        let winner = LOCAL + DEPLOYED - self.side;
        let steps = [winner, winner, winner, MERGED].map(|version| all_inputs.steps[version].clone());
        Comparison { is_exact: true, steps, ..*all_inputs }
    }

    /// Whether the merge has this edit where [`Self::compare_with_winner`] has `steps`.
    pub(super) fn is_in_effect(&self, steps: &[Vec<Step>; 4], component: &ComponentActions) -> bool {
        let ([own, other], version) =
            if self.is_added { ([MERGED, BASE], MERGED) } else { ([BASE, MERGED], LOCAL + DEPLOYED - self.side) };
        let get_file = |version: usize, span| component.versions[version].policy.sources.get_relative_path(span);
        let changes = subtract_steps(&steps[own], &steps[other]).collect_vec();
        self.operations.iter().all(|&(hash, span)| {
            let is_in_file = |other| get_file(version, other) == get_file(self.list_versions()[0], span);
            changes.iter().any(|change| change.0 == hash && change.1.is_some_and(is_in_file))
        })
    }
}

impl ComponentActions<'_> {
    /// Whether the merge can prohibit a route in this action. A comparison of operations skips such branches.
    pub(super) fn has_prohibition(&self) -> bool {
        self.actions[MERGED].list_descendants().any(|action| matches!(action, Action::Apply(Operation::Prohibit, _)))
    }

    /// Lists the span of each use of the operation with `hash`.
    fn list_spans(&self, version: usize, hash: u64) -> Vec<Span> {
        let hash_operation =
            |action| self.versions[version].hash_action(action, self.has_symbols)[Projection::Operations as usize];
        let spans = self.actions[version].list_descendants().filter_map(|action| match action {
            Action::Apply(_, span) if hash_operation(action) == hash => Some(*span),
            _ => None,
        });
        spans.collect()
    }
}
