//! Finds names that differ slightly from the one that a check needs. Names match exactly, so each turns that check off.

use crate::attributes::{Attributes, ERROR_MARKER};
use crate::schema::{CAPACITY_COLUMN, DESTINATIONS_FILE, LINKS_FILE, ROUTERS_FILE, SRLG_COLUMN, split_risk_groups};
use crate::sessions::LIMIT_COLUMN;
use crate::{Problem, ProfileId};
use itertools::Itertools;

/// The columns that checks read even if the policy does not declare them.
const CHECKED_COLUMNS: [(&str, &[&str]); 3] = [
    (ROUTERS_FILE, &["region", SRLG_COLUMN]),
    (LINKS_FILE, &["relation", "delay_us", CAPACITY_COLUMN, SRLG_COLUMN, LIMIT_COLUMN]),
    (DESTINATIONS_FILE, &["class", "origin_as"]),
];

/// Whether `name` is in another letter case, a longer or shorter form, or a one-letter typo of `expected`.
pub(crate) fn is_near_miss(name: &str, expected: &str) -> bool {
    let lowercase = name.to_lowercase();
    name != expected
        && (lowercase.starts_with(expected)
            || expected.split('_').next() == Some(&lowercase)
            || (expected == LIMIT_COLUMN
                && ["max", "limit"].iter().any(|word| lowercase.contains(word))
                && lowercase.contains("prefix"))
            || strsim::osa_distance(&lowercase, expected) <= 1)
}

/// Returns a warning for each near miss in the header of `file`, and for the first in each column that selects routers or
/// failures.
pub(crate) fn list_near_misses(file: &str, table: &Attributes) -> Vec<String> {
    let checked = CHECKED_COLUMNS.iter().filter(|(name, _)| *name == file).flat_map(|(_, columns)| *columns);
    let misspelled = checked.filter(|expected| table.find_column(expected).is_none()).filter_map(|&expected| {
        Some((table.columns().iter().find(|column| is_near_miss(column, expected))?, expected.to_owned()))
    });
    let reversed = table.columns().iter().filter(|_| file == LINKS_FILE).filter_map(|column| {
        let forward = column.strip_suffix("_reverse").filter(|forward| table.find_column(forward).is_some())?;
        Some((column, format!("reverse_{forward}")))
    });
    let headers = misspelled
        .chain(reversed)
        .map(|(column, expected)| table.locate_in_header(Problem::SimilarColumn { column: column.clone(), expected }));
    let columns = table.columns().iter().positions(|column| column == SRLG_COLUMN || file == ROUTERS_FILE);
    let values = columns.filter_map(|column| find_similar_values(table, column));
    headers
        .chain(values.map(|(problem, profile)| table.locate_in_profile(problem, profile)))
        .map(|error| error.to_string())
        .collect()
}

fn find_similar_values(table: &Attributes, index: usize) -> Option<(Problem, ProfileId)> {
    let column = table.columns()[index].clone();
    let mut spellings = foldhash::HashMap::default();
    for profile in (0..table.profile_count() as ProfileId).unique_by(|&profile| table.get_cell(profile, index)) {
        let cell = table.get_text(profile, index);
        if let Some(value) = cell.strip_prefix(ERROR_MARKER).filter(|_| column == SRLG_COLUMN) {
            return Some((Problem::SpreadsheetError { attribute: column, value: value.to_owned() }, profile));
        }
        let values = if column == SRLG_COLUMN { split_risk_groups(cell).collect() } else { vec![cell] };
        for value in values {
            let first = *spellings.entry(fold_spelling(value, column == SRLG_COLUMN)).or_insert(value);
            if first != value {
                return Some((Problem::SimilarValues { column, values: [value, first].map(str::to_owned) }, profile));
            }
        }
    }
    None
}

/// Removes what a spreadsheet changes by itself: letter case, the kind of dash, and the `.0` of a risk group's number.
fn fold_spelling(value: &str, is_risk_group: bool) -> String {
    let value = value.strip_suffix(".0").filter(|_| is_risk_group).unwrap_or(value);
    value.to_lowercase().replace(['\u{2010}', '\u{2011}', '\u{2012}', '\u{2013}', '\u{2014}', '\u{2212}'], "-")
}
