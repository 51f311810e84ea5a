//! Checking of a cell against the declaration of its attribute.

use crate::Problem;
use crate::attributes::ERROR_MARKER;
use itertools::Itertools;
use metaroute_policy::{ABSENT, Attribute, Domain, Program, Value};

/// Converts the text of a cell. `intern_symbol` supplies the value of a symbol.
pub(crate) fn parse_value(
    program: &Program,
    attribute: &Attribute,
    text: &str,
    intern_symbol: impl FnOnce() -> Option<Value>,
) -> Result<Value, Problem> {
    if let Some(error) =
        text.strip_prefix(ERROR_MARKER).filter(|error| error.starts_with('#') || error.starts_with("Err:"))
    {
        return Err(Problem::SpreadsheetError { attribute: attribute.to_string(), value: error.to_owned() });
    }
    let value = match &attribute.domain {
        _ if text.is_empty() && attribute.is_optional => Some(ABSENT),
        _ if text.is_empty() => return Err(Problem::MissingValue { attribute: attribute.to_string() }),
        &Domain::Integer { min, max } => parse_integer(text).filter(|value| (min..=max).contains(value)),
        Domain::Enum(values) => {
            let name = text.to_lowercase();
            values.iter().copied().find(|&value| program.symbols[value as usize] == name)
        }
        Domain::Symbol { .. } => intern_symbol(),
    };
    value.ok_or_else(|| Problem::OutsideDeclaration {
        attribute: attribute.to_string(),
        value: text.to_owned(),
        domain: describe_domain(program, &attribute.domain),
    })
}

/// Parses an integer cell. Also accepts `10.0` and `10.00`, but not `10.000`, whose point may separate thousands.
pub fn parse_integer(text: &str) -> Option<Value> {
    text.parse().ok().or_else(|| match text.split_once(['.', ','])? {
        (digits, "0" | "00") => digits.parse().ok(),
        _ => None,
    })
}

fn describe_domain(program: &Program, domain: &Domain) -> String {
    match domain {
        Domain::Integer { min, max } => format!("{min}..{max} (an integer with no separator or unit)"),
        Domain::Enum(values) => {
            format!("enum({})", values.iter().map(|&value| &program.symbols[value as usize]).join(", "))
        }
        Domain::Symbol { capacity } => format!("symbol({capacity}): there are already {capacity} distinct values"),
    }
}
