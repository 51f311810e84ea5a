//! The CSV reader, with the errors of this crate.

use crate::{NetworkError, Problem};
use metaroute_csv::{RowProblem, normalize_file};
use std::collections::BTreeMap;

pub(crate) use metaroute_csv::{Chunk, Row};

pub(crate) type CsvFile<'a> = metaroute_csv::CsvFile<'a, Problem>;

impl RowProblem for Problem {
    type Error = NetworkError;

    fn into_error(self, file: &str, line: u32) -> NetworkError {
        self.locate(file, line)
    }
}

/// The line of a row, and its non-empty cells by column name.
pub type TableRow = (u32, BTreeMap<String, String>);

/// Parses any CSV text by the rules of a network's files. Column names are in lower case, with `_` for spaces.
pub fn parse_table(name: &str, text: &str, required: &[&str]) -> Result<Vec<TableRow>, NetworkError> {
    let (text, mut rows) = (normalize_file(text), Vec::new());
    let file = CsvFile::open(name, &text, required)?;
    file.for_each_row(|row| {
        let cells = file.columns.iter().zip((0..).map(|index| row.get_cell(index)));
        let cells = cells.filter(|(column, cell)| !column.is_empty() && !cell.is_empty());
        rows.push((row.line, cells.map(|(column, cell)| (column.clone(), cell.to_owned())).collect()));
        Ok(())
    })?;
    Ok(rows)
}
