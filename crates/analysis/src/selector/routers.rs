//! Selectors of routers.

use itertools::Itertools;
use metaroute_network::{Network, RouterId, normalize_unicode};
use serde::{Deserialize, Serialize};
use std::str::FromStr;

/// Each condition costs a pass over all routers.
const MAX_CONDITION_COUNT: usize = 16;

/// Conditions joined by `and`. The default has none, and selects every router.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct RouterSelector(Vec<Condition>);

/// `COLUMN=VALUE,...` or `COLUMN!=VALUE,...`, where the column is one of `routers.csv`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Condition {
    column: String,
    is_negated: bool,
    values: Vec<String>,
}

impl FromStr for RouterSelector {
    type Err = String;

    /// Only the last `and` between two `=` separates conditions, so `country=Trinidad and Tobago` is one.
    fn from_str(text: &str) -> Result<Self, String> {
        const SEPARATOR: &str = " and ";
        let lower_case = text.to_ascii_lowercase();
        let (mut conditions, mut start) = (Vec::new(), 0);
        for ((first, _), (second, _)) in text.match_indices('=').zip(text.match_indices('=').skip(1)) {
            if let Some(offset) = lower_case[first..second].rfind(SEPARATOR) {
                conditions.push(parse_condition(&text[start..first + offset])?);
                start = first + offset + SEPARATOR.len();
            }
        }
        conditions.push(parse_condition(&text[start..])?);
        match conditions.len() <= MAX_CONDITION_COUNT {
            true => Ok(Self(conditions)),
            false => Err(format!("a router selector has more than {MAX_CONDITION_COUNT} conditions")),
        }
    }
}

fn parse_condition(text: &str) -> Result<Condition, String> {
    let (column, values) = text.split_once('=').unwrap_or_default();
    let values: Vec<_> = values.split(',').map(|value| value.trim().to_owned()).collect();
    if values.iter().any(String::is_empty) {
        return Err(format!("expected a router selector such as `region=eu,us` or `name=ams-1`, found `{text}`"));
    }
    Ok(Condition {
        column: column.trim_end_matches('!').trim().to_lowercase(),
        is_negated: column.ends_with('!'),
        values,
    })
}

/// Returns whether each router matches, and an error message for each value of `selector` that no router has.
pub(crate) fn select_routers(selector: &RouterSelector, network: &Network) -> (Vec<bool>, Vec<String>) {
    let (mut is_selected, mut errors) = (vec![true; network.router_count()], Vec::new());
    for Condition { column, is_negated, values } in &selector.0 {
        let (has_value, unknown_values) = match_column(network, column, values);
        is_selected
            .iter_mut()
            .zip(has_value)
            .for_each(|(is_selected, has_value)| *is_selected &= has_value != *is_negated);
        errors.extend(unknown_values.iter().map(|value| format!("no router has {column} `{value}`")));
    }
    if selector.0.len() > 1 && !is_selected.contains(&true) {
        let columns = selector.0.iter().map(|condition| &condition.column).join(", ");
        errors.push(format!("no router satisfies all conditions on {columns}"));
    }
    (is_selected, errors)
}

/// Returns whether each router has one of `values` in `column`, and the values that none has.
fn match_column<'a>(network: &Network, column: &str, values: &'a [String]) -> (Vec<bool>, Vec<&'a String>) {
    let mut has_value = vec![false; network.router_count()];
    let mut is_found: foldhash::HashMap<_, _> = values.iter().map(|value| (normalize_unicode(value), false)).collect();
    let named: Option<Vec<_>> =
        is_found.keys().map(|name| network.find_router(name).filter(|_| column == "name")).collect();
    for router in named.unwrap_or_else(|| (0..network.router_count() as RouterId).collect()) {
        if let Some(is_found) =
            network.get_router_attribute(router, column).and_then(|cell| is_found.get_mut(&*normalize_unicode(cell)))
        {
            (*is_found, has_value[router as usize]) = (true, true);
        }
    }
    (has_value, values.iter().filter(|value| !is_found[&*normalize_unicode(value)]).collect())
}

/// Which versions must match a router that both have. The rule keeps a change from exempting itself.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum VersionRule {
    Either,
    Both,
    Base,
}

/// Like [`select_routers`], for the routers of `network` in a change from `base`.
pub(crate) fn select_in_versions(
    selector: &RouterSelector,
    network: &Network,
    base: Option<&Network>,
    rule: VersionRule,
) -> (Vec<bool>, Vec<String>) {
    let (mut is_selected, errors) = select_routers(selector, network);
    if let Some(base) = base.filter(|base| !selector.0.is_empty() && !base.shares_attributes_with(network)) {
        for (old_router, was_selected) in (0..).zip(select_routers(selector, base).0) {
            let Some(router) = network.find_router(base.get_router_name(old_router)) else { continue };
            let is_selected = &mut is_selected[router as usize];
            match rule {
                VersionRule::Either => *is_selected |= was_selected,
                VersionRule::Both => *is_selected &= was_selected,
                VersionRule::Base => *is_selected = was_selected,
            }
        }
    }
    (is_selected, errors)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn and_joins_conditions_and_may_be_part_of_a_value() {
        let routers = "name,country,role\na,Trinidad and Tobago,edge\nb,Trinidad and Tobago,core\nc,Peru,edge";
        let network = Network::from_csv(routers, "router,neighbor", "prefix,router").unwrap();
        for (text, expected) in [
            ("country=Trinidad and Tobago", [true, true, false]),
            ("country=Trinidad and Tobago AND role = edge", [true, false, false]),
            ("role=edge,core and name!=a and country!=Peru", [false, true, false]),
        ] {
            assert_eq!(select_routers(&text.parse().unwrap(), &network), (expected.to_vec(), Vec::new()), "{text}");
        }
    }
}
