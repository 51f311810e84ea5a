//! CSV files as spreadsheets save them: any common delimiter, a title above the header, padding, empty rows.

use crate::quotes::{KeyPredicate, RowFormat, check_quotes, move_padding_into_quotes};
use crate::split_numbers::{NumberLayout, may_have_thousands_point};
use crate::{CsvProblem, RowProblem};
use csv::{ByteRecord, ReaderBuilder, Terminator};
use itertools::Itertools;
use rayon::prelude::*;
use std::sync::{Mutex, PoisonError};
use std::{borrow::Cow, collections::BTreeMap, io::Cursor, marker::PhantomData};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The number of non-empty lines that are searched for the header.
const HEADER_SEARCH_LINE_COUNT: usize = 100;
/// Bounds the work for a title line that has an unclosed quote.
const MAX_HEADER_BYTES: usize = 1 << 20;
/// The size of chunks is independent of the thread count, so that ids are the same on every machine.
const MIN_CHUNK_BYTES: usize = 128 << 10;
const MAX_CHUNK_COUNT: usize = 128;

/// A CSV text whose header has been found.
pub struct CsvFile<'a, P> {
    pub name: &'a str,
    pub header_line: u32,
    /// The names of all columns, in lower case and with `_` for spaces.
    pub columns: Vec<String>,
    required_indexes: Vec<usize>,
    delimiter: u8,
    body: Chunk<'a>,
    /// `None` unless the delimiter is a comma.
    number_layout: Option<NumberLayout>,
    checks_quotes: bool,
    is_known_key: Option<KeyPredicate<'a>>,
    address_index: Option<usize>,
    warnings: Mutex<BTreeMap<u32, CsvProblem>>,
    problem_type: PhantomData<fn() -> P>,
}

/// Consecutive complete rows.
#[derive(Clone, Copy)]
pub struct Chunk<'a> {
    text: &'a str,
    first_line: u32,
}

pub struct Row<'a> {
    pub line: u32,
    /// The concatenated cells of `record`.
    text: &'a str,
    record: &'a ByteRecord,
    required_indexes: &'a [usize],
}

impl<'a> Row<'a> {
    #[inline]
    fn new(line: u32, record: &'a ByteRecord, required_indexes: &'a [usize]) -> Self {
        let text = str::from_utf8(record.as_slice()).expect("the cells of a text are text");
        Self { line, text, record, required_indexes }
    }

    /// Returns the trimmed cell, which is empty if the row ends before it.
    #[inline]
    pub fn get_cell(&self, column_index: usize) -> &'a str {
        self.record.range(column_index).map_or("", |range| trim_cell(&self.text[range]))
    }

    /// Returns the cell of the column `required[index]` of [`CsvFile::open`].
    #[inline]
    pub fn get_required(&self, index: usize) -> &'a str {
        self.get_cell(self.required_indexes[index])
    }

    /// Sets `key` to bytes that are equal for two rows only if their cells in `column_indexes` are.
    #[inline]
    pub fn write_key(&self, column_indexes: impl Iterator<Item = usize>, key: &mut Vec<u8>) {
        key.clear();
        for index in column_indexes {
            key.extend_from_slice(self.record.get(index).unwrap_or_default());
            key.push(0xff); // never occurs in UTF-8
        }
    }

    fn find_nonempty_cell(&self, first_index: usize) -> Option<&'a str> {
        (first_index..self.record.len()).map(|index| self.get_cell(index)).find(|cell| !cell.is_empty())
    }
}

impl<'a, P: RowProblem> CsvFile<'a, P> {
    /// Finds the first record that, with one of the delimiters, has all `required` columns. A column that has several
    /// names is written `NAME or NAME`. `text` is the result of [`crate::normalize_file`].
    pub fn open(name: &'a str, text: &'a str, required: &[&str]) -> Result<Self, P::Error> {
        let mut file = Self::open_export(name, text, required)?;
        if file.delimiter == b',' {
            // `mbps` is the only required column that holds a number.
            let key_indexes = file.required_indexes.iter().copied().filter(|&index| file.columns[index] != "mbps");
            file.number_layout = Some(NumberLayout::new(&file.columns, &key_indexes.collect_vec()));
        }
        Ok(file)
    }

    /// As [`Self::open`], for a file that a program wrote, in which no number has an unquoted comma.
    pub fn open_export(name: &'a str, text: &'a str, required: &[&str]) -> Result<Self, P::Error> {
        let file = Self::find_header(name, text, required, true)?;
        if let Some(column) = file.columns.iter().filter(|column| !column.is_empty()).duplicates().next() {
            return Err(P::from(CsvProblem::DuplicateColumn(column.clone())).into_error(name, file.header_line));
        }
        Ok(file)
    }

    /// A line within quotes then counts as a row only if `is_known_key` accepts one of its required cells.
    pub fn with_known_keys(self, is_known_key: KeyPredicate<'a>) -> Self {
        Self { is_known_key: Some(is_known_key), ..self }
    }

    /// A line within quotes then counts as a row only if it can have an address in the column `required[index]`.
    pub fn with_address_key(self, index: usize) -> Self {
        Self { address_index: Some(self.required_indexes[index]), ..self }
    }

    /// Returns, by line, a problem for each row that has been read and has two valid readings.
    pub fn list_warnings(&self) -> BTreeMap<u32, CsvProblem> {
        self.warnings.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn add_warning(&self, line: u32, warning: CsvProblem) {
        self.warnings.lock().unwrap_or_else(PoisonError::into_inner).entry(line).or_insert(warning);
    }

    fn list_records(&self) -> impl Iterator<Item = ByteRecord> {
        let bytes: Cow<[u8]> = match prepare_text(self.body.text, self.delimiter, self.checks_quotes) {
            Cow::Borrowed(text) => text.as_bytes().into(),
            Cow::Owned(text) => text.into_bytes().into(),
        };
        let records = create_reader(Cursor::new(bytes), self.delimiter).into_byte_records().flatten();
        records.filter(|record| self.is_ignored(&Row::new(0, record, &self.required_indexes)) == Ok(false))
    }

    /// As [`Self::open`], but accepts stray quotes, duplicate columns and split numbers. Only for stored texts, which
    /// must keep the meaning that they had without those checks.
    pub fn open_unchecked(name: &'a str, text: &'a str, required: &[&str]) -> Result<Self, P::Error> {
        Self::find_header(name, text, required, false)
    }

    fn find_header(name: &'a str, text: &'a str, required: &[&str], checks_quotes: bool) -> Result<Self, P::Error> {
        let mut offset = 0;
        let tails = (1..).zip(text.split_inclusive('\n')).filter_map(|(first_line, content)| {
            let tail = Chunk { text: &text[offset..], first_line };
            offset += content.len();
            (!content.trim().is_empty()).then_some(tail)
        });
        (tails.take(HEADER_SEARCH_LINE_COUNT).cartesian_product(DELIMITERS))
            .find_map(|(tail, delimiter)| Self::parse_header(name, tail, delimiter, required, checks_quotes))
            .unwrap_or_else(|| Err(P::from(CsvProblem::MissingHeader(required.join(", "))).into_error(name, 1)))
    }

    /// Returns `None` if the first record of `tail` lacks a `required` column.
    fn parse_header(
        name: &'a str,
        tail: Chunk<'a>,
        delimiter: u8,
        required: &[&str],
        checks_quotes: bool,
    ) -> Option<Result<Self, P::Error>> {
        let head = prepare_text(&tail.text[..tail.text.ceil_char_boundary(MAX_HEADER_BYTES)], delimiter, checks_quotes);
        let mut reader = create_reader(head.as_bytes(), delimiter);
        let record = reader.records().next()?.ok()?;
        let columns: Vec<_> = record.iter().map(normalize_header).collect();
        let indexes = required.iter().map(|names| {
            names.split(" or ").map(normalize_header).find_map(|name| columns.iter().position(|column| *column == name))
        });
        let required_indexes: Vec<_> = indexes.collect::<Option<_>>()?;
        let length = Some(reader.position().byte() as usize).filter(|&length| length < MAX_HEADER_BYTES)?;
        let (source, text, header_line) = (&head[..length], &tail.text[length..], tail.first_line);
        let body = Chunk { text, first_line: header_line + source.matches('\n').count() as u32 };
        let texts = [&tail.text[..length], source];
        let format = RowFormat {
            delimiter,
            column_count: columns.len(),
            required_indexes: &required_indexes,
            is_known_key: None,
            address_index: None,
        };
        if checks_quotes && let Err(problem) = check_quotes(texts, record.as_byte_record(), &format) {
            return Some(Err(P::from(problem).into_error(name, header_line)));
        }
        Some(Ok(Self {
            name,
            header_line,
            columns,
            required_indexes,
            delimiter,
            body,
            number_layout: None,
            checks_quotes,
            is_known_key: None,
            address_index: None,
            warnings: Mutex::default(),
            problem_type: PhantomData,
        }))
    }

    /// Returns the index and name of each named column that is not required.
    pub fn list_attribute_columns(&self) -> Vec<(usize, String)> {
        let columns = self.columns.iter().cloned().enumerate();
        columns.filter(|(index, name)| !name.is_empty() && !self.required_indexes.contains(index)).collect()
    }

    /// Refuses a `cell` of a decimal `column` that has two readings. Spreadsheets whose locale groups thousands with a
    /// point have a decimal comma, so they write another delimiter.
    #[inline]
    pub fn check_decimal(&self, column: &str, cell: &str) -> Result<(), CsvProblem> {
        match self.delimiter != b',' && may_have_thousands_point(cell) {
            true => Err(CsvProblem::AmbiguousPoint { column: column.to_owned(), text: cell.to_owned() }),
            false => Ok(()),
        }
    }

    /// Calls `parse_chunk` on one or more chunks in parallel. An error is the first in the file.
    pub fn parse_chunks<T: Send>(
        &self,
        parse_chunk: impl Fn(Chunk) -> Result<T, P::Error> + Send + Sync,
    ) -> Result<Vec<T>, P::Error> {
        let results: Vec<_> = self.split_chunks().into_par_iter().with_max_len(1).map(parse_chunk).collect();
        results.into_iter().collect()
    }

    fn split_chunks(&self) -> Vec<Chunk<'a>> {
        let chunk_bytes = MIN_CHUNK_BYTES.max(self.body.text.len() / MAX_CHUNK_COUNT);
        let (mut remaining, mut first_line) = (self.body.text, self.body.first_line);
        let mut chunks = Vec::new();
        while !remaining.is_empty() || chunks.is_empty() {
            let bytes = remaining.as_bytes();
            let length = (bytes.get(chunk_bytes..))
                .and_then(|tail| Some(chunk_bytes + memchr::memchr(b'\n', tail)? + 1))
                // After a quote, only the CSV parser can tell whether a line feed ends a row.
                .filter(|&length| memchr::memchr(b'"', &bytes[..length]).is_none())
                .unwrap_or(bytes.len());
            chunks.push(Chunk { text: &remaining[..length], first_line });
            first_line += memchr::memchr_iter(b'\n', &bytes[..length]).count() as u32;
            remaining = &remaining[length..];
        }
        chunks
    }

    pub fn for_each_row(&self, visit: impl FnMut(&Row) -> Result<(), P>) -> Result<(), P::Error> {
        self.for_each_row_in(self.body, visit)
    }

    pub fn for_each_row_in(&self, chunk: Chunk, mut visit: impl FnMut(&Row) -> Result<(), P>) -> Result<(), P::Error> {
        let text = prepare_text(chunk.text, self.delimiter, self.checks_quotes);
        let mut reader = create_reader(text.as_bytes(), self.delimiter);
        let format = RowFormat {
            delimiter: self.delimiter,
            column_count: self.columns.len(),
            required_indexes: &self.required_indexes,
            is_known_key: self.is_known_key,
            address_index: self.address_index,
        };
        let mut record = ByteRecord::new();
        let mut start = reader.position().clone();
        while reader.read_byte_record(&mut record).expect("a flexible reader accepts any bytes") {
            let end = reader.position().clone();
            let [original, source] = [chunk.text, &text].map(|text| &text[start.byte() as usize..end.byte() as usize]);
            // The position of a record precedes the empty lines that the reader skipped.
            let first_line = start.line() + source.bytes().take_while(|&byte| byte == b'\n').count() as u64;
            let row = Row::new(chunk.first_line + first_line as u32 - 1, &record, &self.required_indexes);
            let mut process_row = || {
                if self.checks_quotes
                    && (end.byte() as usize == chunk.text.len() || end.line() > first_line + 1)
                    && check_quotes([original, source], &record, &format)?
                {
                    self.add_warning(row.line, CsvProblem::PossibleQuotedRows);
                }
                if self.is_ignored(&row)? {
                    return Ok(());
                }
                if let Some(cell) = row.find_nonempty_cell(self.columns.len()) {
                    return Err(CsvProblem::ExtraCell(cell.to_owned()).into());
                }
                if let Some(layout) = &self.number_layout {
                    let warn = |warning| self.add_warning(row.line, warning);
                    layout.check_row(&self.columns, &record, warn, source, || self.list_records())?;
                }
                visit(&row)
            };
            process_row().map_err(|problem: P| problem.into_error(self.name, row.line))?;
            start = end;
        }
        Ok(())
    }

    /// Returns true for an empty row, a `#` comment, a Markdown fence and a repeated header. Refuses any other header.
    #[inline]
    fn is_ignored(&self, row: &Row) -> Result<bool, CsvProblem> {
        let (first_cell, key_cell) = (row.get_cell(0), row.get_required(0));
        if (first_cell.is_empty() || first_cell.starts_with('#') || first_cell == "```")
            && row.find_nonempty_cell(1).is_none()
        {
            return Ok(true);
        }
        if !self.columns.iter().any(|column| key_cell.eq_ignore_ascii_case(column)) {
            return Ok(false);
        }
        let names = (0..self.columns.len()).map(|index| normalize_header(row.get_cell(index))).collect_vec();
        if names == self.columns {
            return Ok(true);
        }
        let is_header = self.required_indexes.iter().all(|&index| names.contains(&self.columns[index]));
        if is_header { Err(CsvProblem::ConflictingHeader { first_line: self.header_line }) } else { Ok(false) }
    }
}

fn normalize_header(cell: &str) -> String {
    trim_cell(cell).to_lowercase().split_whitespace().join("_")
}

fn prepare_text(text: &str, delimiter: u8, checks_quotes: bool) -> Cow<'_, str> {
    if checks_quotes { move_padding_into_quotes(text, delimiter) } else { text.into() }
}

fn create_reader<R: std::io::Read>(source: R, delimiter: u8) -> csv::Reader<R> {
    let mut builder = ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(delimiter).terminator(Terminator::Any(b'\n'));
    builder.from_reader(source)
}

/// Removes padding, and the quotes that the CSV parser kept because padding preceded them in an unchecked file.
#[inline]
fn trim_cell(cell: &str) -> &str {
    match cell.as_bytes() {
        [] => cell,
        [first, .., last] if first.is_ascii_graphic() && last.is_ascii_graphic() => cell,
        _ => {
            let trimmed = cell.trim();
            let unquoted = trimmed.strip_prefix('"').and_then(|rest| rest.strip_suffix('"'));
            unquoted.filter(|_| !cell.starts_with('"')).map_or(trimmed, str::trim)
        }
    }
}
