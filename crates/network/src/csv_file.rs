//! The CSV reader, with the errors of this crate.

use crate::{NetworkError, Problem};
use itertools::Itertools;
use metaroute_csv::{RowProblem, normalize_file};
use std::collections::{BTreeMap, BTreeSet};

pub(crate) use metaroute_csv::{Chunk, Row};

pub(crate) type CsvFile<'a> = metaroute_csv::CsvFile<'a, Problem>;

impl RowProblem for Problem {
    type Error = NetworkError;

    fn into_error(self, file: &str, line: u32) -> NetworkError {
        self.locate(file, line)
    }
}

/// Returns the first warning about the rows of `file` that have been read, and the number of others.
pub(crate) fn summarize_warnings(file: &CsvFile) -> Option<String> {
    let mut warnings = file.list_warnings();
    let (line, warning) = warnings.pop_first()?;
    let suffix = if warnings.is_empty() { String::new() } else { format!(" (first of {} rows)", warnings.len() + 1) };
    Some(format!("{}{suffix}", Problem::from(warning).locate(file.name, line)))
}

/// Returns the comma-separated `text` of a file that this program writes. If the reader would refuse it as ambiguous,
/// as it may the cells `10,417`, every cell is quoted. So are the cells of a row that it would warn of.
pub fn quote_ambiguous_file(text: String, key_columns: &[&str]) -> String {
    let read_rows = |file: CsvFile| file.for_each_row(|_| Ok(())).map(|()| file.list_warnings());
    // Any word in a cell of several lines may be the name of a router.
    let names_routers = key_columns.contains(&"router");
    let warnings = CsvFile::open("", &text, key_columns)
        .and_then(|file| read_rows(if names_routers { file.with_known_keys(&|_| true) } else { file }));
    if warnings.as_ref().is_ok_and(BTreeMap::is_empty) {
        return text;
    }
    let mut reader = csv::ReaderBuilder::new().has_headers(false).from_reader(text.as_bytes());
    let (mut record, mut start, mut output) = (csv::StringRecord::new(), csv::Position::new(), String::new());
    while reader.read_record(&mut record).expect("all rows have one length") {
        if warnings.as_ref().is_ok_and(|warnings| !warnings.contains_key(&(start.line() as u32))) {
            output += &text[start.byte() as usize..reader.position().byte() as usize];
        } else {
            output += &format_quoted_row(&record);
        }
        start = reader.position().clone();
    }
    output
}

/// Quotes every cell of each row of the comma-separated `text` whose cells of several lines are all cells of `stored`.
pub(crate) fn quote_stored_cells(text: &str, stored: &str) -> String {
    let create_reader = |text| {
        let mut builder = csv::ReaderBuilder::new();
        builder.has_headers(false).flexible(true).terminator(csv::Terminator::Any(b'\n'));
        builder.from_reader(str::as_bytes(text))
    };
    let stored_rows =
        create_reader(stored).into_records().flatten().filter(|row| row.as_slice().contains('\n')).collect_vec();
    let stored_cells = BTreeSet::from_iter(stored_rows.iter().flatten());
    let (mut reader, mut record, mut start, mut output) =
        (create_reader(text), csv::StringRecord::new(), 0, String::new());
    while reader.read_record(&mut record).expect("a flexible reader accepts any text") {
        let (end, mut cells) =
            (reader.position().byte() as usize, record.iter().filter(|cell| cell.contains('\n')).peekable());
        if cells.peek().is_some() && cells.all(|cell| stored_cells.contains(cell)) {
            output += &format_quoted_row(&record);
        } else {
            output += &text[start..end];
        }
        start = end;
    }
    output + &text[start..]
}

fn format_quoted_row(record: &csv::StringRecord) -> String {
    format!("\"{}\"\n", record.iter().map(|cell| cell.replace('"', "\"\"")).format("\",\""))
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
