//! Parses one line of an assertions file.

use super::{Assertion, IncreaseLimit, Rule};
use crate::FailureKind;
use itertools::Itertools;
use metaroute_report::abbreviate_text;
use metaroute_selector::{Clauses, parse_clauses};

const USAGE: &str = "expected `reachable`, `unreachable`, `discarded`, `origin ROUTERS`, `avoid ROUTERS`, `max COLUMN NUMBER`, \
    `max-increase COLUMN NUMBER`, `max utilization NUMBER%`, `max routes NUMBER`, `survives KINDS`, `prohibited`, \
    `valley-free`, `only-change PREFIXES`, `never receive|send CONDITION` or `allow FINDING`, \
    then optionally `from ROUTERS` and `to PREFIXES`";

pub(super) fn parse_assertion(line: u32, text: &str) -> Result<Assertion, String> {
    let Clauses { name, arguments, routers, prefixes } = parse_clauses(text)?;
    let text = abbreviate_text(text);
    let rule = match (name.as_str(), &arguments[..]) {
        ("reachable", []) => Rule::Reachable,
        ("unreachable", []) => Rule::Unreachable,
        ("discarded", []) => Rule::Discarded,
        ("origin", _) => Rule::Origin(arguments.join(" ").parse()?),
        ("avoid", _) => Rule::Avoid(arguments.join(" ").parse()?),
        ("max", [column, limit]) if column.eq_ignore_ascii_case("utilization") && limit.contains(['%', '.']) => {
            Rule::Utilization(parse_percentage(limit)? / 100.0)
        }
        ("max", [column, limit]) if column.eq_ignore_ascii_case("routes") => Rule::RouteCount(parse_limit(limit)?),
        ("max", [column, limit]) => Rule::Maximum { column: column.to_lowercase(), limit: parse_limit(limit)? },
        ("max-increase", [column, limit]) => Rule::MaximumIncrease {
            column: column.to_lowercase(),
            limit: match limit.ends_with('%') {
                true => IncreaseLimit::Percent(parse_percentage(limit)?),
                false => IncreaseLimit::Absolute(parse_limit(limit)?),
            },
        },
        ("survives", [_, ..]) => Rule::Survives(parse_failure_kinds(&arguments.join(","))?),
        ("prohibited", []) => Rule::Prohibited,
        ("valley-free", []) => Rule::ValleyFree,
        ("only-change", _) => Rule::OnlyChange(arguments.join(" ").parse()?),
        _ => return Err(format!("`{text}`: {USAGE}")),
    };

    if matches!(rule, Rule::Utilization(_)) && prefixes.is_some() {
        return Err("`max utilization` takes no `to`, because a link's load includes every destination".into());
    }
    if matches!(rule, Rule::RouteCount(_)) && prefixes.is_some() {
        return Err("`max routes` takes no `to`, because a router's table includes every destination".into());
    }
    Ok(Assertion { line, text, rule, routers: routers.unwrap_or_default(), prefixes })
}

fn parse_limit(text: &str) -> Result<u64, String> {
    text.replace('_', "").parse().map_err(|_| format!("expected an integer, found `{text}`"))
}

fn parse_percentage(text: &str) -> Result<f64, String> {
    let value = text.strip_suffix('%').and_then(|number| number.parse().ok());
    value
        .filter(|value| (0.0..f64::INFINITY).contains(value))
        .ok_or_else(|| format!("expected a percentage such as `80%`, found `{text}`"))
}

fn parse_failure_kinds(text: &str) -> Result<Vec<FailureKind>, String> {
    let describe_error = || format!("expected `link`, `router`, `region` or `srlg` after `survives`, found `{text}`");
    let find_kind = |name: &str| FailureKind::ALL.into_iter().find(|kind| name.eq_ignore_ascii_case(kind.as_str()));
    let kinds: Option<Vec<_>> =
        text.split([',', '|']).filter(|name| !name.is_empty()).map(find_kind).sorted().dedup().collect();
    kinds.filter(|kinds| !kinds.is_empty()).ok_or_else(describe_error)
}
