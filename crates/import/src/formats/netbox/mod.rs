//! The CSV exports of NetBox's cable and device tables.

mod cables;
mod devices;
mod ports;

pub(super) use cables::list_links;
pub(super) use devices::Devices;

use metaroute_network::TableRow;

/// Returns "" if the cell is empty or the table lacks the column.
fn get_cell<'a>(row: &'a TableRow, column: &str) -> &'a str {
    row.1.get(column).map_or("", String::as_str)
}

fn describe_cable(row: &TableRow) -> String {
    format!("cable on line {}", row.0)
}

/// Returns true if a run of letters in `text` is one of `words`, in any letter case.
fn has_word(text: &str, words: &[&str]) -> bool {
    text.to_lowercase().split(|character: char| !character.is_alphabetic()).any(|word| words.contains(&word))
}
