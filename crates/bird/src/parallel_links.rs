//! Matches the rows between two routers with the links of the last export. docs/bird-changes.md lists the rules.

use itertools::Itertools;
use metaroute_network::{mirror_relation, parse_integer};
use std::collections::{BTreeMap, HashSet};

/// The columns that identify a link whatever its other cells are, in order of precedence.
const IDENTIFIER_COLUMNS: [&str; 4] = ["router_address", "neighbor_address", "circuit_id", "circuit"];
const QUANTITY_COLUMNS: [&str; 4] = ["metric", "delay_us", "bandwidth_mbps", "reliability_ppm"];

/// The forward and reverse value of each column, as if `router` were the end with the lesser name.
pub(crate) type Cells = BTreeMap<String, [String; 2]>;

/// `pairs` are the `COLUMN=VALUE` pairs of a row. `is_reversed` states that its `router` has the greater name.
pub(crate) fn normalize_cells(pairs: &[String], is_reversed: bool) -> Cells {
    let values: BTreeMap<_, _> = pairs.iter().filter_map(|pair| pair.split_once('=')).collect();
    let normalize_column = |column: &str| {
        let forward = values.get(column).copied().unwrap_or_default();
        let mut directions = match mirror_relation(forward).filter(|_| column == "relation") {
            Some(reverse) => [mirror_relation(reverse).unwrap_or(forward), reverse],
            None => [forward, values.get(&*format!("reverse_{column}")).copied().unwrap_or(forward)],
        };
        directions.rotate_left(usize::from(is_reversed));
        let column = match column.split_once('_') {
            Some(("router", suffix)) if is_reversed => format!("neighbor_{suffix}"),
            Some(("neighbor", suffix)) if is_reversed => format!("router_{suffix}"),
            _ => column.to_owned(),
        };
        (
            column,
            directions.map(|text| parse_integer(text).map_or_else(|| text.to_owned(), |number| number.to_string())),
        )
    };
    values.keys().map(|column| normalize_column(column.strip_prefix("reverse_").unwrap_or(column))).collect()
}

/// A link of an earlier export.
pub(crate) struct KnownLink {
    pub(crate) number: u32,
    /// `None` for a link of format 1.
    pub(crate) cells: Option<Cells>,
}

/// The links between two routers.
pub(crate) struct ParallelLinks<'a> {
    pub(crate) rows: Vec<Cells>,
    /// The links of the last export, in its row order.
    pub(crate) exported: Vec<KnownLink>,
    pub(crate) removed: Vec<KnownLink>,
    /// The link attributes of the policy.
    pub(crate) declared_columns: &'a [&'a str],
}

impl ParallelLinks<'_> {
    /// Completes `numbers`, which has an entry for each row, without using `reserved`. The entry of a new link stays
    /// `None`. Returns `None` if the rows are ambiguous.
    pub(crate) fn match_rows(
        &self,
        mut numbers: Vec<Option<u32>>,
        reserved: &HashSet<u32>,
    ) -> Option<Vec<Option<u32>>> {
        let is_free = |numbers: &[Option<u32>], link: &KnownLink| {
            !reserved.contains(&link.number) && !numbers.contains(&Some(link.number))
        };
        let list_unmatched = |numbers: &[Option<u32>]| {
            let links = self.exported.iter().positions(|link| is_free(numbers, link));
            (numbers.iter().positions(Option::is_none).collect_vec(), links.collect_vec())
        };
        for (column, row) in IDENTIFIER_COLUMNS.into_iter().cartesian_product(0..self.rows.len()) {
            // A word such as `protect` or `TBD` moves between links, so it overrides only quantities.
            let has_digit =
                || self.rows[row][column].iter().flat_map(|value| value.bytes()).any(|byte| byte.is_ascii_digit());
            let link =
                self.find_link_by_value(row, column).filter(|&link| has_digit() || !self.is_contradicted(row, link));
            let link = link.map(|link| &self.exported[link]);
            numbers[row] = numbers[row].or(link.filter(|link| is_free(&numbers, link)).map(|link| link.number));
        }
        for find_matches in [Self::match_equal_rows, Self::match_edited_rows, Self::match_edited_rows] {
            let (rows, links) = list_unmatched(&numbers);
            for (row, link) in find_matches(self, &rows, &links) {
                numbers[row] = Some(self.exported[link].number);
            }
        }
        let (rows, links) = list_unmatched(&numbers);
        if !rows.is_empty() && !links.is_empty() {
            return None;
        }
        let is_only_link = self.rows.len() == 1 && self.exported.len() + self.removed.len() == 1;
        for row in rows {
            let is_restored =
                |link: &KnownLink| is_only_link || link.cells.as_ref().is_none_or(|cells| *cells == self.rows[row]);
            numbers[row] =
                self.removed.iter().find(|link| is_free(&numbers, link) && is_restored(link)).map(|link| link.number);
        }
        Some(numbers)
    }

    /// Returns the index of the only exported link that has the value of `row` in `column`, if no other row has it.
    fn find_link_by_value(&self, row: usize, column: &str) -> Option<usize> {
        let value = self.rows[row].get(column)?;
        let has_value = |cells: &Cells| cells.get(column) == Some(value);
        self.rows.iter().filter(|cells| has_value(cells)).exactly_one().ok()?;
        self.exported.iter().positions(|link| link.cells.as_ref().is_some_and(has_value)).exactly_one().ok()
    }

    /// Whether a distinctive value other than a quantity matches `row` with another link, or `link` with another row.
    fn is_contradicted(&self, row: usize, link: usize) -> bool {
        self.rows.iter().enumerate().any(|(other_row, cells)| {
            let columns = cells.keys().filter(|column| !self.is_quantity(other_row, column));
            let mut links = columns.filter_map(|column| self.find_link_by_value(other_row, column));
            links.any(|other_link| (other_row == row) != (other_link == link))
        })
    }

    /// Returns pairs of one of `rows` and one of `links` that have the same cells. Equal rows take their links in order.
    fn match_equal_rows(&self, rows: &[usize], links: &[usize]) -> Vec<(usize, usize)> {
        let mut matches = Vec::new();
        for (cells, equal_rows) in rows.iter().copied().into_group_map_by(|&row| &self.rows[row]) {
            let is_equal = |&link: &usize| self.exported[link].cells.as_ref() == Some(cells);
            let equal_links = links.iter().copied().filter(is_equal).collect_vec();
            if rows == links && equal_links.iter().all(|link| equal_rows.contains(link)) {
                matches.extend(equal_links.into_iter().map(|link| (link, link)));
            } else if equal_rows.len() >= equal_links.len() {
                matches.extend(equal_rows.into_iter().zip(equal_links));
            }
        }
        matches
    }

    /// Matches `rows` with `links` by position, or else by the values that they kept. A second call matches the rest
    /// by position.
    fn match_edited_rows(&self, rows: &[usize], links: &[usize]) -> Vec<(usize, usize)> {
        // For each row and link that share a distinctive value, the columns of those values.
        let mut candidates = BTreeMap::<_, Vec<_>>::new();
        for &row in rows {
            for column in self.rows[row].keys() {
                if let Some(link) = self.find_link_by_value(row, column).filter(|link| links.contains(link)) {
                    candidates.entry((row, link)).or_default().push(column.as_str());
                }
            }
        }
        // A row that kept a distinctive value may take the metric of another link.
        let is_in_place = candidates.iter().all(|(&(row, link), columns)| {
            row == link
                || columns.iter().all(|column| self.is_quantity(row, column)) && candidates.contains_key(&(row, row))
        });
        if rows == links && is_in_place {
            rows.iter().map(|&row| (row, row)).collect()
        } else if candidates.keys().map(|pair| pair.0).all_unique() && candidates.keys().map(|pair| pair.1).all_unique()
        {
            // A setting, such as `state=drained`, moves between links.
            let is_setting = |column| QUANTITY_COLUMNS.contains(column) || self.declared_columns.contains(column);
            candidates.iter().filter(|(_, columns)| !columns.iter().all(is_setting)).map(|(&pair, _)| pair).collect()
        } else {
            Vec::new()
        }
    }

    fn is_quantity(&self, row: usize, column: &str) -> bool {
        let is_numeric = self.rows[row][column].iter().any(|value| parse_integer(value).is_some());
        QUANTITY_COLUMNS.contains(&column)
            || is_numeric && self.declared_columns.contains(&column) && !column.ends_with("id")
    }
}
