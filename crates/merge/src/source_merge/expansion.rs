//! Rewrites the versions of a policy so that a branch means the same outside its definition and its module.

use super::is_module;
use super::policy_index::{Expression, ParsedExpression, PolicyIndex, get_file_name};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_policy::Sources;
use metaroute_policy::syntax::ast::ExprKind;
use metaroute_policy::syntax::{TokenKind, list_tokens};

/// Bounds the text that inlining adds to all versions together.
const MAX_ADDED_BYTES: usize = 16 << 20;
const MAX_CALL_DEPTH: usize = 64;

/// By the name of the definition.
pub(super) type ExpandedBodies = HashMap<String, ParsedExpression>;

/// Returns `policies` with `/KEY` for each path of a data file that has the same name as another, or `None` if none has.
pub(super) fn qualify_paths(policies: [&Sources; 3]) -> Option<[Sources; 3]> {
    let keys = policies.iter().flat_map(|policy| policy.files.keys()).filter(|key| !is_module(key)).unique();
    let ambiguous_names = HashSet::from_iter(keys.map(|key| get_file_name(key)).duplicates());
    let qualify_module = |policy: &Sources, module: &str, text: &str| {
        let (mut result, mut offset) = (String::new(), 0);
        for range in list_tokens(text).filter(|token| token.kind == TokenKind::String).map(|token| token.span.range()) {
            let path = text[range.clone()].trim_matches('"');
            let key = ambiguous_names.contains(get_file_name(path)).then(|| resolve_key(module, path));
            if let Some(key) = key.filter(|key| policy.files.contains_key(key)) {
                result += &format!("{}\"/{key}\"", &text[offset..range.start]);
                offset = range.end;
            }
        }
        result + &text[offset..]
    };
    let qualify_policy = |policy: &Sources| {
        let mut result = policy.clone();
        for (name, text) in result.files.iter_mut().filter(|(name, _)| **name == policy.root || is_module(name)) {
            *text = qualify_module(policy, name, text).into();
        }
        result
    };
    (!ambiguous_names.is_empty()).then(|| policies.map(qualify_policy))
}

/// Returns the key of the file that `path` names in the file `module`.
pub(super) fn resolve_key(module: &str, path: &str) -> String {
    let mut segments = Vec::new();
    for segment in module.split('/').chain([".."]).chain(path.split('/')) {
        match segment {
            "" | "." => {}
            ".." if segments.last().is_some_and(|last| *last != "..") => _ = segments.pop(),
            _ => segments.push(segment),
        }
    }
    segments.join("/")
}

/// Inlines each call that can have a branch and that differs between `policies`, in its text or in a name for which
/// `is_changed` holds. Returns the resulting bodies for each policy, or `None` if they exceed [`MAX_ADDED_BYTES`].
pub(super) fn inline_changed_calls(
    policies: [&PolicyIndex; 3],
    is_changed: impl Fn(&str) -> bool,
) -> Option<[ExpandedBodies; 3]> {
    let (mut results, mut remaining_bytes) = (<[ExpandedBodies; 3]>::default(), MAX_ADDED_BYTES);
    let merged = policies[2];
    for name in merged.list_names().filter(|name| is_changed(name) && merged.list_parameters(name).is_empty()) {
        for _ in 0..MAX_CALL_DEPTH {
            metaroute_policy::poll_cancellation();
            let bodies = [0, 1, 2].map(|index| {
                let expanded = results[index].get(name).map(|body| body.to_expression(policies[index]));
                expanded.or_else(|| policies[index].find_body(name))
            });
            let call_codes = bodies.map(|body| {
                let calls = body.into_iter().flat_map(Expression::list_descendants).filter(can_call_branch);
                HashSet::from_iter(calls.map(Expression::format_code))
            });
            let is_selected = |call: &Expression| {
                let is_common = |code: String| call_codes.iter().all(|codes| codes.contains(&code));
                can_call_branch(call) && (call.list_references().any(&is_changed) || !is_common(call.format_code()))
            };
            let texts = bodies.map(|body| body?.inline_outer_calls(is_selected, &mut remaining_bytes));
            (remaining_bytes > 0).then_some(())?;
            if texts.iter().all(Option::is_none) {
                break;
            }
            for (result, text) in results.iter_mut().zip(texts) {
                result.extend(text.and_then(|text| ParsedExpression::parse(&text)).map(|body| (name.to_owned(), body)));
            }
        }
    }
    Some(results)
}

/// Whether `expression` calls a definition that is an action or an algebra, or may be one.
fn can_call_branch(expression: &Expression) -> bool {
    let ExprKind::Call(call) = &expression.node.kind else { return false };
    expression.policy.find_body(&call.callee.text).is_some_and(|body| {
        matches!(
            body.node.kind,
            ExprKind::If { .. } | ExprKind::Match { .. } | ExprKind::Do(_) | ExprKind::Call(_) | ExprKind::Name(_)
        )
    })
}
