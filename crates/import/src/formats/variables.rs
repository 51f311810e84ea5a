//! The environment variables of a containerlab topology. An import does not depend on the environment, so all are unset.

use crate::Assumptions;
use crate::error::ParseError;

/// Replaces the `$` of a variable that has no default. Only a value that the import reads must be free of it.
const UNSET_MARKER: char = '\u{fffc}';

/// Replaces `${NAME:=DEFAULT}` and its variants by the default, and `$$` by `$`.
pub(super) fn expand_variables(mut text: &str, assumptions: &mut Assumptions) -> String {
    let mut expanded = String::new();
    while let Some((before, after)) = text.split_once('$') {
        expanded += before;
        text = after;
        let braced =
            after.strip_prefix('{').and_then(|rest| rest.split_inclusive(['{', '}', '\n']).next()?.strip_suffix('}'));
        if let Some(expression) = braced {
            text = &after[expression.len() + 2..];
            let operation =
                expression.trim_start_matches(|character: char| character.is_ascii_alphanumeric() || character == '_');
            let name = &expression[..expression.len() - operation.len()];
            match operation.trim_start_matches(':').strip_prefix(['=', '-']).filter(|default| !default.contains('$')) {
                Some(default) => {
                    assumptions.record_value(
                        "variable",
                        "the default in the file",
                        format!("variable {name}"),
                        default,
                    );
                    expanded += default;
                }
                None => expanded += &format!("{UNSET_MARKER}{name}"),
            }
        } else if after.starts_with(|character: char| character.is_ascii_alphabetic() || "_{".contains(character)) {
            expanded.push(UNSET_MARKER);
        } else {
            expanded.push('$');
            text = after.strip_prefix('$').unwrap_or(after);
        }
    }
    expanded + text
}

pub(super) fn check_expanded(text: &str) -> Result<(), ParseError> {
    if !text.contains(UNSET_MARKER) {
        return Ok(());
    }
    let text = text.replace(UNSET_MARKER, "$");
    Err(ParseError::new(
        None,
        format!("{text:?} has a variable without a default; write the value, or `${{NAME:=VALUE}}`"),
    ))
}
