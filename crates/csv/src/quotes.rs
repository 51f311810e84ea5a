//! Padded quotes, and the detection of stray quotes, which make the CSV parser read several rows as one cell.

use crate::CsvProblem;
use csv::ByteRecord;
use itertools::Itertools;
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

fn is_word(key: &str) -> bool {
    !key.is_empty() && !key.contains([' ', '"'])
}

/// Tells whether a required cell is a known name, such as that of a router in `links.csv`.
pub(super) type KeyPredicate<'a> = &'a (dyn Fn(&str) -> bool + Sync);

/// What makes a line a row of one file.
pub(super) struct RowFormat<'a> {
    pub(super) delimiter: u8,
    pub(super) column_count: usize,
    pub(super) required_indexes: &'a [usize],
    pub(super) is_known_key: Option<KeyPredicate<'a>>,
    /// The required column that holds an address or a prefix.
    pub(super) address_index: Option<usize>,
}

impl RowFormat<'_> {
    /// Returns whether the quotes around `cells[index]`, if read as ordinary characters, would open in a row and close in
    /// another, or enclose a row that has a known key and no prose.
    fn has_quoted_rows(&self, cells: &[&str], index: usize, is_padded: bool) -> bool {
        let text = format!("\"{}\"", cells[index]);
        let mut lines = text.lines().map(|line| line.split(char::from(self.delimiter)).collect_vec()).collect_vec();
        let last_index = lines.len() - 1;
        lines[0].splice(..0, cells[..index].iter().copied());
        lines[last_index].extend(&cells[index + 1..]);
        let suffix_count = cells.len() - index - 1;
        for (line_index, line) in lines.iter_mut().enumerate() {
            let quoted_count = line.len() - if line_index == last_index { suffix_count } else { 0 };
            self.remove_note_cells(line, index, quoted_count);
        }
        let (first_line, last_line) = (&lines[0], &lines[last_index]);
        let quoted_count = last_line.len() - suffix_count;
        // In prose, a space follows each comma. A row with a padded quote has such spaces too.
        let count_cells = |line: &[&str]| line.iter().filter(|cell| is_padded || !cell.starts_with(' ')).count();
        // No key starts with `#`.
        let is_comment = |line: &[&str]| self.required_indexes.contains(&0) && line[0].starts_with('#');
        let is_row = |line_index: usize| {
            let line = &lines[line_index];
            self.list_keys(line).all(is_word)
                && !is_comment(line)
                && (self.address_index).is_none_or(|index| line[index].contains(['.', ':', '/']))
                && line.iter().skip(self.column_count).all(|cell| cell.trim().is_empty())
                && match self.is_known_key {
                    // The cells before the opening quote are keys in both readings.
                    Some(is_known_key) => (self.required_indexes.iter().zip(self.list_keys(line)))
                        .any(|(&key_index, key)| (line_index > 0 || key_index > index) && is_known_key(key)),
                    // Any word may be a new name, so the line must also reach the column of the quote.
                    None => {
                        let line = if line_index == last_index { &line[..quoted_count] } else { &line[..] };
                        count_cells(line.strip_suffix(&[""]).unwrap_or(line)) > 1
                            && (is_padded || count_cells(line) > index)
                    }
                }
        };
        // The required cells of an export may have spaces.
        let are_full_rows = self.is_known_key.is_none()
            && !is_comment(last_line)
            && [first_line, last_line].iter().all(|line| count_cells(line) == self.column_count.max(2));
        let opens_in_row = self.required_indexes.iter().all(|&key_index| key_index <= index) || is_row(0);
        let closes_in_row =
            self.list_keys(last_line).all(is_word) || last_line.len() == 1 && last_line[0].starts_with('#');
        let is_evident = |line: &[&str]| self.is_known_key.is_some() && count_cells(line) == line.len();
        let closes_after_keys = self.is_known_key.is_some_and(|is_known_key| {
            let mut keys = self.list_keys(&last_line[..quoted_count]).map(|key| key.trim_end_matches('"'));
            self.address_index.is_none() && is_evident(last_line) && keys.all(|key| is_word(key) && is_known_key(key))
        });
        are_full_rows
            || opens_in_row && closes_after_keys
            || opens_in_row && (1..=last_index).any(|line| is_row(line) && (closes_in_row || is_evident(&lines[line])))
    }

    /// A delimiter in the note at `line[index]` adds cells. Removes the fewest, all before `quoted_count`, that leave a row with
    /// a known key and no space after a delimiter.
    fn remove_note_cells(&self, line: &mut Vec<&str>, index: usize, quoted_count: usize) {
        let Some(is_known_key) = self.is_known_key else { return };
        let filled_count = line.iter().rposition(|cell| !cell.trim().is_empty()).map_or(0, |last| last + 1);
        let ends = (index + 1 + filled_count.saturating_sub(self.column_count)..=quoted_count).take(self.column_count);
        let row = ends.map(|end| [&line[..=index], &line[end..]].concat()).find(|row| {
            self.list_keys(row).all(is_word)
                && self.list_keys(row).any(is_known_key)
                && !row.iter().any(|cell| cell.starts_with(' '))
        });
        if let Some(row) = row {
            *line = row;
        }
    }

    fn list_keys<'a>(&self, line: &[&'a str]) -> impl Iterator<Item = &'a str> {
        self.required_indexes.iter().map(|&index| line.get(index).map_or("", |cell| cell.trim()))
    }
}

/// Checks the cells of `record` that span several lines. `original` is its text in the file, and `source` is that text
/// after [`move_padding_into_quotes`]. Returns whether a line within such a cell may still be a row with a new key.
pub(super) fn check_quotes(
    [original, source]: [&str; 2],
    record: &ByteRecord,
    format: &RowFormat,
) -> Result<bool, CsvProblem> {
    let mut raw_cells = list_raw_cells(source.trim_start_matches('\n').as_bytes(), format.delimiter);
    let delimiter = char::from(format.delimiter);
    let mut multiline_cells = record.iter().enumerate().filter(|(_, cell)| cell.contains(&b'\n')).peekable();
    if multiline_cells.peek().is_none() {
        let ends_with_lone_quote = source.strip_suffix('"').is_some_and(|rest| rest.ends_with(delimiter))
            && record.iter().next_back().is_some_and(<[u8]>::is_empty);
        return if ends_with_lone_quote { Err(CsvProblem::UnclosedQuote) } else { Ok(false) };
    }
    let mut remaining = source;
    for (index, cell) in multiline_cells.clone() {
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
        return Ok(false);
    }
    let cells = record.iter().map(|cell| str::from_utf8(cell).expect("the cells of a text are text")).collect_vec();
    let has_delimited_line = |cell: &&str| cell.lines().skip(1).any(|line| line.contains(delimiter));
    match multiline_cells
        .any(|(index, _)| index < format.column_count && format.has_quoted_rows(&cells, index, original != source))
    {
        true => Err(CsvProblem::QuotedRows),
        false => Ok(format.is_known_key.is_none() && cells.iter().any(has_delimited_line)),
    }
}
