//! Suggests a small edit to a rejected policy. An edit is offered only if the result compiles and is accepted.

use metaroute_policy::{AlgebraKind, ComponentId, Policy, Span, compile};

use crate::rejection::Culprit;
use crate::{Cancellation, Repair, is_accepted_cancellable};

const HOP_COUNT: &str = "distance(max = 255) { originate 0  extend add 1 }";
/// The longest expression that is quoted in the description of a repair.
const MAX_QUOTED_LENGTH: usize = 40;

struct Edit {
    span: Span,
    replacement: String,
    description: String,
}

/// `improved` is the first component that improves in the witness, or `None` for a tie.
pub(crate) fn find_repair(
    policy: &Policy,
    culprit: Culprit,
    improved: Option<ComponentId>,
    cancellation: &Cancellation,
) -> Option<Repair> {
    let candidates = match improved {
        None => vec![
            replace_keyword(policy, culprit, "overflow", ["saturate", "prohibit"]),
            Some(append_hop_count(policy)),
            count_borders(policy, culprit),
        ],
        Some(id) if id != culprit.component => vec![count_borders(policy, culprit)],
        Some(_) => vec![
            replace_keyword(policy, culprit, "absent", ["best", "worst"]),
            replace_keyword(policy, culprit, "absent", ["worst", "best"]),
            Some(Edit {
                span: culprit.span,
                replacement: "keep".to_owned(),
                description: "replace this action with `keep`".to_owned(),
            }),
        ],
    };
    let Edit { span, replacement, description } =
        candidates.into_iter().flatten().find(|edit| is_accepted_after(policy, edit, cancellation))?;
    Some(Repair { description, location: policy.sources.locate_span(span), replacement })
}

fn is_accepted_after(policy: &Policy, edit: &Edit, cancellation: &Cancellation) -> bool {
    let mut sources = policy.sources.clone();
    let text = sources.files.values_mut().nth(edit.span.file as usize).expect("the span is in one of the files");
    text.replace_range(edit.span.range(), &edit.replacement);
    compile(&sources).is_ok_and(|repaired| is_accepted_cancellable(&repaired, cancellation) == Ok(true))
}

/// Changes `parameter = old` to `parameter = new` in the declaration of the culprit's component.
fn replace_keyword(policy: &Policy, culprit: Culprit, parameter: &str, [old, new]: [&str; 2]) -> Option<Edit> {
    let node = policy.algebra.list_nodes().into_iter().rfind(|node| node.components.contains(&culprit.component))?;
    let [old, new] = [old, new].map(|value| format!("{parameter} = {value}"));
    let start = node.span.start + policy.sources.get_text(node.span).find(&old)? as u32;
    let span = Span { start, end: start + old.len() as u32, ..node.span };
    Some(Edit { span, description: format!("change `{old}` to `{new}`"), replacement: new })
}

fn append_hop_count(policy: &Policy) -> Edit {
    let body = policy.sources.get_text(policy.body_span);
    let quoted = if body.len() <= MAX_QUOTED_LENGTH && !body.contains('\n') { body } else { "..." };
    let description = format!("append a hop count: `lex({quoted}, {HOP_COUNT})`");
    Edit { span: policy.body_span, replacement: format!("lex({body}, {HOP_COUNT})"), description }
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
    })
}
