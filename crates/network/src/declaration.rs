//! Checking of a cell against the declaration of its attribute.

use crate::Problem;
use crate::attributes::ERROR_MARKER;
use itertools::Itertools;
use metaroute_policy::{ABSENT, Attribute, AttributeSource, CommunityRange, Domain, Program, Value};

/// Converts the text of a cell, and appends one value for each attribute of its column to `values`. `intern_symbol` supplies
/// the value of a symbol.
pub(crate) fn parse_cell(
    program: &Program,
    attribute: &Attribute,
    text: &str,
    mut intern_symbol: impl FnMut(&str) -> Option<Value>,
    values: &mut Vec<Value>,
) -> Result<(), Problem> {
    let get_name = || format!("{}.{}", attribute.scope, attribute.get_column().unwrap_or_default());
    if let Some(error) =
        text.strip_prefix(ERROR_MARKER).filter(|error| error.starts_with('#') || error.starts_with("Err:"))
    {
        return Err(Problem::SpreadsheetError { attribute: get_name(), value: error.to_owned() });
    }
    let refuse =
        |value: &str, domain| Problem::OutsideDeclaration { attribute: get_name(), value: value.to_owned(), domain };
    let mut parse_item = |text: &str| {
        let value = match &attribute.domain {
            &Domain::Integer { min, max } => parse_integer(text).filter(|value| (min..=max).contains(value)),
            Domain::Enum(values) => {
                let name = text.to_lowercase();
                values.iter().copied().find(|&value| program.symbols[value as usize] == name)
            }
            domain if domain.is_community() => {
                CommunityRange::parse_community(text).and_then(|community| intern_symbol(&community.to_string()))
            }
            Domain::Symbol { .. } => intern_symbol(text),
        };
        value.ok_or_else(|| refuse(text, describe_domain(program, &attribute.domain)))
    };
    let AttributeSource::Item { count, is_set, .. } = attribute.source else {
        values.push(match text {
            "" if attribute.is_optional => ABSENT,
            "" => return Err(Problem::MissingValue { attribute: get_name() }),
            _ => parse_item(text)?,
        });
        return Ok(());
    };
    let mut texts = text.split_whitespace().collect_vec();
    if is_set {
        // The numbers of symbols depend on the order of rows, but the position of an item must not.
        texts.sort_unstable();
    }
    let items: Vec<_> = texts.into_iter().map(&mut parse_item).try_collect()?;
    let items = if is_set { items.into_iter().unique().collect() } else { items };
    if items.len() > count {
        return Err(refuse(text, format!("of at most {count} items")));
    }
    values.extend(items.into_iter().pad_using(count, |_| ABSENT));
    Ok(())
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
        _ if domain.is_community() => "community, such as 65535:666 or 64500:1:2".to_owned(),
        Domain::Symbol { capacity } => format!("symbol({capacity}): there are already {capacity} distinct values"),
    }
}
