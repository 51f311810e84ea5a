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

/// Returns the comma-separated `text` of a file that this program writes. If the reader would refuse it as ambiguous,
/// as it may the cells `10,417`, every cell is quoted.
pub fn quote_ambiguous_file(text: String, key_columns: &[&str]) -> String {
    if CsvFile::open("", &text, key_columns).and_then(|file| file.for_each_row(|_| Ok(()))).is_ok() {
        return text;
    }
    let reader = csv::ReaderBuilder::new().has_headers(false).from_reader(text.as_bytes());
    let mut writer = csv::WriterBuilder::new().quote_style(csv::QuoteStyle::Always).from_writer(Vec::new());
    reader.into_records().try_for_each(|record| writer.write_record(&record?)).expect("all rows have one length");
    String::from_utf8(writer.into_inner().expect("a write to memory succeeds")).expect("cells are text")
}

/// The line of a row, and its non-empty cells by column name.
pub type TableRow = (u32, BTreeMap<String, String>);

/// Parses a table that a program exported. Column names are in lower case, with `_` for spaces.
pub fn parse_table(name: &str, text: &str, required: &[&str]) -> Result<Vec<TableRow>, NetworkError> {
    let (text, mut rows) = (normalize_file(text), Vec::new());
    let file = CsvFile::open_export(name, &text, required)?;
    file.for_each_row(|row| {
        let cells = file.columns.iter().zip((0..).map(|index| row.get_cell(index)));
        let cells = cells.filter(|(column, cell)| !column.is_empty() && !cell.is_empty());
        rows.push((row.line, cells.map(|(column, cell)| (column.clone(), cell.to_owned())).collect()));
        Ok(())
    })?;
    Ok(rows)
}
