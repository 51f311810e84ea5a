//! Suggests a small edit to a rejected policy. An edit is offered only if the result compiles and is accepted.
//!
//! No edit permits a path that the policy prohibits. Each one either only prohibits more, or changes the weight of a
//! component that has no influence on which routes are prohibited.

use itertools::Itertools;
use metaroute_policy::{
    Action, AlgebraKind, ComponentId, ComponentKind, ComponentValue, Condition, Operand, Operation, Policy, Program,
    Span, compile,
};

use crate::rejection::Culprit;
use crate::summary::reads_components;
use crate::{Repair, is_accepted};

const HOP_COUNT: &str = "distance(max = 255) { originate 0  extend add 1 }";
/// The longest expression that is quoted in the description of a repair.
const MAX_QUOTED_LENGTH: usize = 40;

struct Edit {
    span: Span,
    replacement: String,
    description: String,
    effect: &'static str,
}

/// `improved` is the first component that improves in the witness, or `None` for a tie.
pub(crate) fn find_repair(policy: &Policy, culprit: Culprit, improved: Option<ComponentId>) -> Option<Repair> {
    let candidates = match improved {
        None => vec![
            replace_keyword(
                policy,
                culprit,
                "overflow",
                ["saturate", "prohibit"],
                "a route whose sum exceeds `max` is prohibited",
            ),
            Some(append_hop_count(policy)),
            count_borders(policy, culprit),
        ],
        Some(id) if id != culprit.component => vec![count_borders(policy, culprit)],
        Some(_) => vec![
            reverse_absent_rank(policy, culprit),
            replace_with_keep(&policy.program, culprit),
            prohibit_improvements(&policy.program, culprit),
        ],
    };
    let Edit { span, replacement, description, effect } =
        candidates.into_iter().flatten().find(|edit| is_accepted_after(policy, edit))?;
    Some(Repair { description, effect: effect.to_owned(), location: policy.sources.locate_span(span), replacement })
}

fn is_accepted_after(policy: &Policy, edit: &Edit) -> bool {
    let mut sources = policy.sources.clone();
    let text = sources.files.values_mut().nth(edit.span.file as usize).expect("the span is in one of the files");
    text.replace_range(edit.span.range(), &edit.replacement);
    compile(&sources).is_ok_and(|repaired| is_accepted(&repaired))
}

/// The operation at `span` in the `extend` of component `id`.
fn find_operation(program: &Program, id: ComponentId, span: Span) -> Option<&Operation> {
    program.components[id].extend.list_descendants().find_map(|action| match action {
        Action::Apply(operation, own_span) if *own_span == span => Some(operation),
        _ => None,
    })
}

/// Whether the weight of component `id` can decide that a route is prohibited, on this link or a later one.
fn can_filter_routes(program: &Program, id: ComponentId) -> bool {
    let is_read = |condition: &Condition| reads_components(condition, &(id..id + 1));
    let depends_on_weight = |owner: ComponentId, action: &Action| match action {
        Action::If { branches, .. } => branches.iter().any(|(condition, _)| is_read(condition)),
        Action::Apply(Operation::Map(_) | Operation::Add { saturates: false, .. } | Operation::Prepend { .. }, _) => {
            owner == id
        }
        _ => false,
    };
    program.denials.iter().any(|denial| is_read(&denial.condition))
        || (program.components.iter().enumerate()).any(|(owner, component)| {
            component.extend.list_descendants().any(|action| depends_on_weight(owner, action))
        })
}

fn replace_with_keep(program: &Program, Culprit { span, .. }: Culprit) -> Option<Edit> {
    // An action in a `let` can belong to several components.
    let mut owners = (0..program.components.len()).filter(|&id| find_operation(program, id, span).is_some());
    let description = "replace this action with `keep`".to_owned();
    let effect = "the same paths are permitted, but this action no longer changes their rank";
    owners.all(|id| !can_filter_routes(program, id)).then(|| Edit {
        span,
        replacement: "keep".to_owned(),
        description,
        effect,
    })
}

/// Removes the pairs that improve from a `map`, or from the `map` that equals a `set` of the best ranked value.
fn prohibit_improvements(program: &Program, Culprit { component: id, span }: Culprit) -> Option<Edit> {
    let (component, operation) = (&program.components[id], find_operation(program, id, span)?);
    // `set` gives an absent weight a value, but `map` leaves it absent.
    let can_be_absent = (program.components.iter().enumerate())
        .any(|(owner, component)| component.absent.is_some() && find_operation(program, owner, span).is_some());
    let pairs = match (operation, &component.kind) {
        (Operation::Map(pairs), _) => pairs.clone(),
        (&Operation::Set(Operand::Constant(best)), ComponentKind::Ranked(values))
            if best == values[0] && !can_be_absent =>
        {
            vec![(best, best)]
        }
        _ => return None,
    };
    // In a definition with parameters, the same text is another operation in each call.
    let mut actions = program.components.iter().flat_map(|component| component.extend.list_descendants());
    if actions.any(|action| matches!(action, Action::Apply(other, own_span) if *own_span == span && other != operation))
    {
        return None;
    }
    let rank = |value| component.rank_value(&ComponentValue::Scalar(value));
    let retained = pairs.into_iter().filter(|&(from, to)| rank(from) <= rank(to));
    let rows = retained
        .map(|(from, to)| format!("{} -> {}", program.symbols[from as usize], program.symbols[to as usize]))
        .join(", ");
    let replacement = format!("map {{ {rows} }}");
    let description = format!("prohibit the routes that this action improves: `{replacement}`");
    (!rows.is_empty()).then_some(Edit {
        span,
        replacement,
        description,
        effect: "those routes are no longer accepted on such a link",
    })
}

/// The rank of `absent` also determines the weight that `scoped` and `union` reset to.
fn reverse_absent_rank(policy: &Policy, culprit: Culprit) -> Option<Edit> {
    let changes = [["best", "worst"], ["worst", "best"]];
    let edit = changes.into_iter().find_map(|change| {
        replace_keyword(policy, culprit, "absent", change, "routes without a value rank at the other end")
    })?;
    let nodes = policy.algebra.list_nodes();
    let has_reset =
        nodes.iter().any(|node| matches!(node.kind, AlgebraKind::Scoped { .. } | AlgebraKind::Union { .. }));
    let mut edited = nodes.iter().filter(|node| node.children.is_empty() && node.span.contains(edit.span));
    (!has_reset || edited.all(|node| !can_filter_routes(&policy.program, node.components.start))).then_some(edit)
}

/// Changes `parameter = old` to `parameter = new` in the declaration of the culprit's component.
fn replace_keyword(
    policy: &Policy,
    culprit: Culprit,
    parameter: &str,
    [old, new]: [&str; 2],
    effect: &'static str,
) -> Option<Edit> {
    let node = policy.algebra.list_nodes().into_iter().rfind(|node| node.components.contains(&culprit.component))?;
    let [old, new] = [old, new].map(|value| format!("{parameter} = {value}"));
    let start = node.span.start + policy.sources.get_text(node.span).find(&old)? as u32;
    let span = Span { start, end: start + old.len() as u32, ..node.span };
    Some(Edit { span, description: format!("change `{old}` to `{new}`"), replacement: new, effect })
}

fn append_hop_count(policy: &Policy) -> Edit {
    let body = policy.sources.get_text(policy.body_span);
    let quoted = if body.len() <= MAX_QUOTED_LENGTH && !body.contains('\n') { body } else { "..." };
    let description = format!("append a hop count: `lex({quoted}, {HOP_COUNT})`");
    Edit {
        span: policy.body_span,
        replacement: format!("lex({body}, {HOP_COUNT})"),
        description,
        effect: "fewer links win a tie, and a path of more than 255 links is prohibited",
    }
}

/// Appends a hop count to the `OUTER` of the innermost `scoped` whose `OUTER` holds the culprit.
fn count_borders(policy: &Policy, culprit: Culprit) -> Option<Edit> {
    let scopes = policy.algebra.list_nodes().into_iter().filter(|node| matches!(node.kind, AlgebraKind::Scoped { .. }));
    let outer = scopes.map(|scope| &scope.children[0]).rfind(|outer| outer.components.contains(&culprit.component))?;
    let name = outer.name.as_deref().unwrap_or("...");
    let description = format!("count the borders in the outer algebra: `lex({name}, {HOP_COUNT})`");
    Some(Edit {
        span: outer.span,
        replacement: format!("lex({}, {HOP_COUNT})", policy.sources.get_text(outer.span)),
        description,
        effect: "fewer borders win a tie of the outer algebra, before the inner one is compared",
    })
}
