//! The limits of BIRD's two filter stacks. A filter that overflows one loads, and then rejects routes.

use metaroute_policy::limits::{MAX_COMPONENT_COUNT, MAX_PREFIX_COUNT};
use metaroute_policy::{Action, Condition, Diagnostic, Program};

/// The default size of both stacks in BIRD 3. BIRD 2 does not parse the option that raises it.
const STACK_SIZE: usize = 128;
/// The remaining frames are for the filter itself, an operation and the functions that it calls.
const MAX_DEPTH: usize = STACK_SIZE - 18;
const _: () = assert!(MAX_COMPONENT_COUNT + 32 < STACK_SIZE, "a filter has a variable for each component");

/// Checks that the filters fit the execution stack, on which each `if`, `and` and `or` takes a frame.
pub(crate) fn check_nesting(program: &Program) -> Result<(), Box<Diagnostic>> {
    let actions = program.components.iter().map(|component| (component.span, measure_action(&component.extend)));
    let denials = program.denials.iter().map(|denial| (denial.span, measure_condition(&denial.condition)));
    let Some((span, depth)) = actions.chain(denials).find(|&(_, depth)| depth > MAX_DEPTH) else { return Ok(()) };
    let label = format!("it nests {depth} levels of `if`, `and` and `or`; the filter stack holds {MAX_DEPTH}");
    Err(Box::new(Diagnostic::error(span, "BIRD cannot express this rule").with_label(label)))
}

fn measure_action(action: &Action) -> usize {
    let depth = action.list_children().map(measure_action).max().unwrap_or(0);
    match action {
        Action::If { branches, .. } => {
            1 + branches.iter().map(|(condition, _)| measure_condition(condition)).fold(depth, usize::max)
        }
        _ => depth,
    }
}

fn measure_condition(condition: &Condition) -> usize {
    match condition {
        Condition::Not(operand) => measure_condition(operand),
        Condition::All(operands) | Condition::Any(operands) => {
            1 + operands.iter().map(measure_condition).max().unwrap_or(0)
        }
        // A binary search has an `or` and an `and` for each level.
        Condition::Authorizes(..) => 2 * (MAX_PREFIX_COUNT.ilog2() as usize + 1),
        _ => 0,
    }
}
