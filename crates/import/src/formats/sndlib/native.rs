//! The native syntax of SNDlib: sections in parentheses, with one record on each line.

use super::{DemandRecord, Instance, LinkRecord, NodeRecord};
use crate::error::ParseError;

/// Each section, and the form of its records.
const SECTIONS: [(&str, &str); 5] = [
    ("META", "`NAME = VALUE`"),
    ("NODES", "`ID ( X Y )`"),
    ("LINKS", "`ID ( SOURCE TARGET ) CAPACITY COST COST COST ( CAPACITY COST ... )`"),
    ("DEMANDS", "`ID ( SOURCE TARGET ) ROUTING_UNIT VALUE MAX_PATH_LENGTH`"),
    ("ADMISSIBLE_PATHS", "a path"),
];

pub(in crate::formats) fn parse_instance(lines: &[(u32, String)]) -> Result<Instance<'_>, ParseError> {
    let (mut instance, mut section, mut depth) = (Instance::default(), SECTIONS[0], 0);
    for &(line, ref content) in lines.iter().filter(|(_, content)| !content.starts_with('?')) {
        let tokens = split_tokens(content);
        match (section.0, &tokens[..]) {
            _ if depth == 0 => {
                section = (SECTIONS.into_iter().find(|&(name, _)| tokens == [name, "("] || tokens == [name, "(", ")"]))
                    .ok_or_else(|| ParseError::from_mismatch(line, "a section such as `NODES (`", content))?;
            }
            (_, [")"]) | ("ADMISSIBLE_PATHS", _) => {}
            ("META", _) => {
                let unit = content.strip_prefix("unit").map(|rest| rest.trim_start_matches([' ', '\t', '=']));
                instance.unit = instance.unit.or(unit.filter(|unit| !unit.is_empty()));
                // The parentheses of free text need not be balanced.
                continue;
            }
            ("NODES", &[id] | &[id, "(", ")"]) => instance.nodes.push(NodeRecord { line, id, position: None }),
            ("NODES", &[id, "(", x, y, ")", ref options @ ..]) if are_empty(options) => {
                instance.nodes.push(NodeRecord { line, id, position: Some([x, y]) });
            }
            ("LINKS", &[_, "(", source, target, ")", installed_capacity, _, _, _, "(", ref rest @ .., ")"]) => {
                let (modules, options) = rest.split_at(rest.iter().take_while(|&&token| token != ")").count());
                if modules.len() % 2 == 1 || !are_empty(options) {
                    return Err(ParseError::from_mismatch(line, section.1, content));
                }
                let module_capacities = modules.iter().copied().step_by(2).collect();
                instance.links.push(LinkRecord { line, ends: [source, target], installed_capacity, module_capacities });
            }
            ("DEMANDS", &[_, "(", source, target, ")", routing_unit, value, _, ref options @ ..])
                if are_empty(options) =>
            {
                instance.demands.push(DemandRecord { line, ends: [source, target], routing_unit, value });
            }
            _ => return Err(ParseError::from_mismatch(line, section.1, content)),
        }
        depth += content.matches('(').count() as isize - content.matches(')').count() as isize;
    }
    if depth != 0 {
        return Err(ParseError::new(None, format!("the file ends before the closing `)` of {}", section.0)));
    }
    Ok(instance)
}

/// A record may end with empty lists of options.
fn are_empty(options: &[&str]) -> bool {
    options.iter().all(|&token| matches!(token, "(" | ")"))
}

/// Splits `content` into words and parentheses.
fn split_tokens(content: &str) -> Vec<&str> {
    let parts = content.split_whitespace().flat_map(|word| word.split_inclusive(['(', ')']));
    let tokens = parts.flat_map(|part| <[_; 2]>::from(part.split_at(part.find(['(', ')']).unwrap_or(0))));
    tokens.filter(|token| !token.is_empty()).collect()
}
