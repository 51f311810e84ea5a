//! Detection of stray quotes, which make the CSV parser read several rows as one cell.

use crate::CsvProblem;
use csv::ByteRecord;

/// Checks the cells of `record` that span several lines. `source` is the text that `record` was parsed from.
pub(super) fn check_quotes(
    source: &str,
    record: &ByteRecord,
    delimiter: u8,
    column_count: usize,
) -> Result<(), CsvProblem> {
    let delimiter = char::from(delimiter);
    let is_full_row = |line: &str| {
        // In prose, a space follows each comma.
        column_count > 1 && line.split(delimiter).filter(|cell| !cell.starts_with(' ')).count() == column_count
    };
    let mut multiline_cells = record.iter().enumerate().filter(|(_, cell)| cell.contains(&b'\n')).peekable();
    if multiline_cells.peek().is_none() {
        let ends_with_lone_quote = source.strip_suffix('"').is_some_and(|rest| rest.ends_with(delimiter))
            && record.iter().next_back().is_some_and(<[u8]>::is_empty);
        return if ends_with_lone_quote { Err(CsvProblem::UnclosedQuote) } else { Ok(()) };
    }
    let mut remaining = source;
    for (index, cell) in multiline_cells {
        let cell = String::from_utf8_lossy(cell);
        remaining = (remaining.split_once(&format!("\"{}", cell.trim_end().replace('"', "\"\""))))
            .and_then(|(_, rest)| rest.trim_start().strip_prefix('"'))
            .ok_or(CsvProblem::UnclosedQuote)?;
        let content = cell.trim_matches([' ', '\r']);
        let is_between_ditto_marks = content.starts_with([delimiter, '\n'])
            && content.ends_with(if index == 0 { '\n' } else { delimiter })
            && content.contains(delimiter);
        if is_between_ditto_marks {
            return Err(CsvProblem::QuotedRows);
        }
    }
    let mut lines = source.trim_start_matches('\n').lines();
    if lines.next().is_some_and(is_full_row) && lines.any(is_full_row) { Err(CsvProblem::QuotedRows) } else { Ok(()) }
}
