//! Padded quotes, and the detection of stray quotes, which make the CSV parser read several rows as one cell.

use crate::CsvProblem;
use csv::ByteRecord;
use std::borrow::Cow;

/// The position of a cell in the text of a file.
pub(super) struct RawCell {
    start_offset: usize,
    /// The opening quote, which may follow padding.
    pub(super) quote_offset: Option<usize>,
}

/// Yields the cells of all rows of `text`. The CSV parser does not tell which of them are quoted.
pub(super) fn list_raw_cells(text: &[u8], delimiter: u8) -> impl Iterator<Item = RawCell> {
    let find_byte = move |offset: usize, predicate: &dyn Fn(u8) -> bool| {
        (offset..text.len()).find(|&index| predicate(text[index])).unwrap_or(text.len())
    };
    let mut offset = 0;
    std::iter::from_fn(move || {
        let start_offset = Some(offset).filter(|&offset| offset < text.len())?;
        offset = find_byte(offset, &|byte| !is_padding(byte, delimiter));
        let quote_offset = (text.get(offset) == Some(&b'"')).then_some(offset);
        while text.get(offset) == Some(&b'"') {
            offset = find_byte(offset + 1, &|byte| byte == b'"') + 1;
        }
        offset = find_byte(offset, &|byte| byte == delimiter || byte == b'\n') + 1;
        Some(RawCell { start_offset, quote_offset })
    })
}

/// Moves each opening quote to the start of its cell, the only position in which the CSV parser recognizes it.
/// The length is unchanged, and the padding is trimmed with the cell.
pub(super) fn move_padding_into_quotes(text: &str, delimiter: u8) -> Cow<'_, str> {
    let bytes = text.as_bytes();
    if !memchr::memchr_iter(b'"', bytes).any(|offset| offset > 0 && is_padding(bytes[offset - 1], delimiter)) {
        return text.into();
    }
    let mut moved = bytes.to_vec();
    for RawCell { start_offset, quote_offset } in list_raw_cells(bytes, delimiter) {
        moved.swap(start_offset, quote_offset.unwrap_or(start_offset));
    }
    String::from_utf8(moved).expect("only ASCII bytes were swapped").into()
}

fn is_padding(byte: u8, delimiter: u8) -> bool {
    matches!(byte, b' ' | b'\t') && byte != delimiter
}

/// Checks the cells of `record` that span several lines. `original` is its text in the file, and `source` is that text
/// after [`move_padding_into_quotes`].
pub(super) fn check_quotes(
    [original, source]: [&str; 2],
    record: &ByteRecord,
    delimiter: u8,
    column_count: usize,
    required_indexes: &[usize],
) -> Result<(), CsvProblem> {
    let mut raw_cells = list_raw_cells(source.trim_start_matches('\n').as_bytes(), delimiter);
    let delimiter = char::from(delimiter);
    let mut multiline_cells = record.iter().enumerate().filter(|(_, cell)| cell.contains(&b'\n')).peekable();
    let Some(&(first_index, _)) = multiline_cells.peek() else {
        let ends_with_lone_quote = source.strip_suffix('"').is_some_and(|rest| rest.ends_with(delimiter))
            && record.iter().next_back().is_some_and(<[u8]>::is_empty);
        return if ends_with_lone_quote { Err(CsvProblem::UnclosedQuote) } else { Ok(()) };
    };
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
    // A writer that quotes every cell leaves no stray quote.
    if record.len() > 1 && raw_cells.all(|cell| cell.quote_offset.is_some()) {
        return Ok(());
    }
    // In prose, a space follows each comma. A row with a padded quote has such spaces too.
    let is_padded = original != source;
    let count_cells = |line: &str| line.split(delimiter).filter(|cell| is_padded || !cell.starts_with(' ')).count();
    let has_prose_key = |line: &str| {
        let mut cells = line.split(delimiter).enumerate();
        cells.any(|(index, cell)| required_indexes.contains(&index) && cell.trim().contains(' '))
    };
    // A row may omit the empty cells after the column of the quote.
    let is_row =
        |line: &str| ((first_index + 1).max(2)..=column_count).contains(&count_cells(line)) && !has_prose_key(line);
    let cell = String::from_utf8_lossy(&record[first_index]);
    // The closing quote of a stray pair is in a row too.
    let ends_in_row = first_index == 0 || cell.rsplit('\n').next().is_some_and(|line| count_cells(line) > 1);
    let mut inner_lines = cell.rsplit_once('\n').unwrap_or_default().0.lines().skip(1);
    let has_inner_row = inner_lines.any(|line| is_row(line) && !line.ends_with(delimiter));
    let has_quoted_row =
        has_inner_row || ends_in_row && (is_padded && first_index > 0 || cell.lines().skip(1).any(is_row));
    let mut lines = source.trim_start_matches('\n').lines();
    let is_full_row = |line: &str| column_count > 1 && count_cells(line) == column_count;
    if has_quoted_row || (lines.next().is_some_and(is_full_row) && lines.any(is_full_row)) {
        Err(CsvProblem::QuotedRows)
    } else {
        Ok(())
    }
}
