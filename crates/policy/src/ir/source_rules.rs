//! The rules of a program, in the form and with the numbering that its terms have.

use itertools::Itertools;

use crate::renumbering::Renumbering;
use crate::{
    Action, Attribute, AttributeId, ComponentId, ComponentKind, Condition, Operation, PrefixListId, Program, Span,
    Value,
};

/// Replaces each symbol by its entry in `symbol_keys`.
pub(super) struct SourceProgram<'a> {
    pub(super) program: &'a Program,
    pub(super) symbol_keys: &'a [Value],
}

impl Renumbering for SourceProgram<'_> {
    fn get_attribute(&self, id: AttributeId) -> &Attribute {
        &self.program.attributes[id]
    }

    fn get_kind(&self, id: ComponentId) -> &ComponentKind {
        &self.program.components[id].kind
    }

    fn map_symbol(&self, symbol: Value) -> Value {
        self.symbol_keys[symbol as usize]
    }

    fn map_list(&self, id: PrefixListId) -> PrefixListId {
        id
    }

    fn map_span(&self, span: Span) -> Span {
        span
    }
}

pub(super) type SourceRule<'a> = (&'a Condition, &'a Action);

pub(super) static PROHIBIT: Action = Action::Apply(Operation::Prohibit, Span { file: 0, start: 0, end: 0 });

/// Returns the first-match rules of an `if`.
pub(super) fn list_branch_rules(branches: &[(Condition, Action)]) -> Vec<SourceRule<'_>> {
    split_alternatives(branches.iter().map(|(condition, action)| (condition, action)))
}

pub(super) fn list_denial_rules(denials: &[crate::Denial]) -> Vec<SourceRule<'_>> {
    split_alternatives(denials.iter().map(|denial| (&denial.condition, &PROHIBIT)))
}

/// Returns a rule for each operand of an `or`, unless that would copy a compound action.
fn split_alternatives<'a>(rules: impl ExactSizeIterator<Item = SourceRule<'a>>) -> Vec<SourceRule<'a>> {
    let mut result = Vec::with_capacity(rules.len());
    for rule in rules {
        match rule {
            (Condition::Any(operands), Action::Apply(..)) => {
                result.extend(operands.iter().map(|operand| (operand, rule.1)))
            }
            _ => result.push(rule),
        }
    }
    result
}

/// One step of a `do`, or several of the form `if .. then .. else keep`.
pub(super) enum SourceStep<'a> {
    Single(&'a Action),
    Optional(Vec<SourceRule<'a>>),
}

pub(super) fn list_steps(action: &Action) -> Vec<SourceStep<'_>> {
    let mut steps = Vec::new();
    flatten_steps(action, &mut steps);
    let groups = steps.chunk_by(|left, right| get_optional_step(left).and(get_optional_step(right)).is_some());
    groups
        .map(|group| match group {
            [step] => SourceStep::Single(step),
            _ => SourceStep::Optional(group.iter().filter_map(|step| get_optional_step(step)).collect()),
        })
        .collect()
}

/// Appends the steps of `action` and of the `do` blocks directly within it, except `keep`.
fn flatten_steps<'a>(action: &'a Action, steps: &mut Vec<&'a Action>) {
    match action {
        Action::Steps(nested) => nested.iter().for_each(|step| flatten_steps(step, steps)),
        Action::Apply(Operation::Keep, _) => {}
        _ => steps.push(action),
    }
}

/// Returns the branch of `if .. then .. else keep`.
fn get_optional_step(action: &Action) -> Option<SourceRule<'_>> {
    match action {
        Action::If { branches, otherwise } if matches!(**otherwise, Action::Apply(Operation::Keep, _)) => {
            branches.iter().exactly_one().ok().map(|(condition, action)| (condition, action))
        }
        _ => None,
    }
}
