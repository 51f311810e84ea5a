//! Selectors of routers.

use super::quotes::{mask_quoted_values, split_outside_quotes, unquote_value};
use super::{NAME_COLUMN, RouterTable};
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_network::RouterId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::{borrow::Cow, str::FromStr};

/// Each condition costs a pass over all routers.
const MAX_CONDITION_COUNT: usize = 16;

/// Conditions joined by `and`. The default has none, and selects every router.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RouterSelector(Vec<Condition>);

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
        let lower_case = mask_quoted_values(text).to_ascii_lowercase();
        let (mut conditions, mut start) = (Vec::new(), 0);
        for ((first, _), (second, _)) in lower_case.match_indices('=').tuple_windows() {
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
    let (column, values) = text.split_at(text.find('=').unwrap_or(text.len()));
    // The `=` shows that a quote opens the first value.
    let mut values = split_outside_quotes(values, |character| character == ',');
    values[0] = values[0].strip_prefix('=').unwrap_or_default();
    let values: Vec<_> = values.into_iter().map(|value| unquote_value(value.trim())).collect();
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
pub fn select_routers(selector: &RouterSelector, table: &RouterTable) -> (Vec<bool>, Vec<String>) {
    RouterIndex::new(table).select_routers(selector)
}

/// Evaluates many selectors, and reads each column once.
pub struct RouterIndex<'a> {
    table: &'a RouterTable<'a>,
    /// By column and normalized value: the routers that have it.
    columns: HashMap<&'a str, HashMap<Cow<'a, str>, SmallVec<[RouterId; 2]>>>,
}

impl<'a> RouterIndex<'a> {
    pub fn new(table: &'a RouterTable) -> Self {
        Self { table, columns: HashMap::default() }
    }

    fn select_routers(&mut self, selector: &'a RouterSelector) -> (Vec<bool>, Vec<String>) {
        let (mut is_selected, mut errors) = (vec![true; self.table.network.router_count()], Vec::new());
        for Condition { column, is_negated, values } in &selector.0 {
            let (has_value, unknown_values) = self.match_column(column, values);
            is_selected
                .iter_mut()
                .zip(has_value)
                .for_each(|(is_selected, has_value)| *is_selected &= has_value != *is_negated);
            errors.extend(unknown_values.iter().map(|value| format!("no router has {column} `{value}`")));
        }
        if !selector.0.is_empty() && !is_selected.contains(&true) {
            let columns = selector.0.iter().map(|condition| &condition.column).join(", ");
            errors.push(format!("no router satisfies all conditions on {columns}"));
        }
        (is_selected, errors)
    }

    /// Returns whether each router has one of `values` in `column`, and the values that none has.
    fn match_column(&mut self, column: &'a str, values: &'a [String]) -> (Vec<bool>, Vec<&'a String>) {
        let RouterTable { network, types } = self.table;
        let routers = self.columns.entry(column).or_insert_with(|| {
            let mut routers = HashMap::<_, SmallVec<_>>::default();
            for router in network.list_routers() {
                if let Some(cell) = network.get_router_attribute(router, column) {
                    routers.entry(types.normalize_value(column, cell)).or_default().push(router);
                }
            }
            routers
        });
        let (mut has_value, mut unknown_values) = (vec![false; network.router_count()], Vec::new());
        for value in values.iter().unique() {
            match routers.get(&*types.normalize_value(column, value)) {
                Some(routers) => routers.iter().for_each(|&router| has_value[router.index()] = true),
                None => unknown_values.push(value),
            }
        }
        (has_value, unknown_values)
    }

    /// Like [`select_routers`], in a change from `base`.
    pub fn select_in_versions(
        &mut self,
        selector: &'a RouterSelector,
        base: Option<&RouterTable>,
        rule: VersionRule,
    ) -> (Vec<bool>, Vec<String>) {
        let (mut is_selected, errors) = self.select_routers(selector);
        if let Some(base) = base.filter(|base| !selector.0.is_empty() && !base.shares_cells_with(self.table)) {
            let was_selected = select_routers(selector, base).0;
            let lists_names =
                selector.0.iter().any(|condition| condition.column == NAME_COLUMN && !condition.is_negated);
            for (router, is_selected) in (0..).map(RouterId).zip(&mut is_selected) {
                let old_router = base.network.find_router(self.table.network.get_router_name(router));
                match (rule, old_router.map(|id| was_selected[id.index()])) {
                    (VersionRule::Either, Some(was_selected)) => *is_selected |= was_selected,
                    (VersionRule::Both, was_selected) => *is_selected &= was_selected.unwrap_or(lists_names),
                    (VersionRule::Base, Some(was_selected)) => *is_selected = was_selected,
                    _ => {}
                }
            }
        }
        (is_selected, errors)
    }
}

/// The versions in which a router must match. The rule keeps a change from exempting itself.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum VersionRule {
    Either,
    /// A new router matches only if the selector lists its name.
    Both,
    /// A new router is matched in the change.
    Base,
    Change,
}

/// Like [`select_routers`], for the routers of `network` in a change from `base`.
pub fn select_in_versions(
    selector: &RouterSelector,
    table: &RouterTable,
    base: Option<&RouterTable>,
    rule: VersionRule,
) -> (Vec<bool>, Vec<String>) {
    RouterIndex::new(table).select_in_versions(selector, base, rule)
}

#[cfg(test)]
mod tests {
    use super::*;
    use metaroute_network::Network;

    #[test]
    fn any_value_can_be_quoted() {
        for value in
            ["Coast to Coast", "a,b", "x and y=z", "#1", "19\" rack", "\"", "two  spaces", "é,\"è\"", "plain text"]
        {
            let quoted = crate::quote_value(value);
            let text = format!("loss from site={quoted},{quoted} and role != {quoted} to 10.0.0.0/8");
            assert_eq!(crate::split_outside_quotes(&format!("{text}# x"), |character| character == '#')[0], text);
            let conditions = crate::parse_clauses(&text).unwrap().routers.unwrap().0;
            let values = conditions.iter().map(|condition| &condition.values[..]).collect_vec();
            assert_eq!(values, [&[value; 2][..], &[value]], "{text}");
        }
    }

    #[test]
    fn and_joins_conditions_and_may_be_part_of_a_value() {
        let routers = "name,country,role\na,Trinidad and Tobago,edge\nb,Trinidad and Tobago,core\nc,Peru,edge";
        let network = Network::from_csv(routers, "router,neighbor", "prefix,router").unwrap();
        for (text, expected) in [
            ("country=Trinidad and Tobago", [true, true, false]),
            ("country=Trinidad and Tobago AND role = edge", [true, false, false]),
            ("role=edge,core and name!=a and country!=Peru", [false, true, false]),
        ] {
            assert_eq!(
                select_routers(&text.parse().unwrap(), &(&network).into()),
                (expected.to_vec(), Vec::new()),
                "{text}"
            );
        }
    }
}
