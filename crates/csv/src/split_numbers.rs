//! Detection of an unquoted number such as `1,500`, which the CSV parser reads as two cells, and of `1.500`.

use crate::CsvProblem;
use crate::quotes::list_raw_cells;
use csv::ByteRecord;
use std::sync::OnceLock;

const FREE_TEXT_COLUMNS: [&str; 5] = ["note", "comment", "description", "remark", "spare"];

/// The kinds of a cell, as bits.
const EMPTY: u8 = 1;
const NUMBER: u8 = 2;
const TEXT: u8 = 4;
/// A number that may be the end of a split one.
const DIGIT_GROUP: u8 = 8;

/// Finds the split numbers of a comma-separated file.
pub(super) struct NumberLayout {
    /// The attribute columns that follow another attribute column.
    candidates: Vec<usize>,
    /// Computed at the first row that needs it.
    shape: OnceLock<FileShape>,
}

/// What the rows of a file have in common.
struct FileShape {
    /// By column: the kinds of its cells.
    kinds: Vec<u8>,
    /// The fewest cells of a row without a pair such as `1,500`.
    min_cell_count: Option<usize>,
}

impl NumberLayout {
    pub(super) fn new(columns: &[String], required_indexes: &[usize]) -> Self {
        let indexes = (1..columns.len())
            .filter(|&index| !columns[index - 1].is_empty())
            .filter(|&index| !required_indexes.contains(&index) && !required_indexes.contains(&(index - 1)));
        Self { candidates: indexes.collect(), shape: OnceLock::new() }
    }

    fn compute_shape(&self, column_count: usize, rows: impl Iterator<Item = ByteRecord>) -> FileShape {
        let mut shape = FileShape { kinds: vec![0; column_count], min_cell_count: None };
        for row in rows {
            let mut has_group = false;
            for (index, kinds) in shape.kinds.iter_mut().enumerate() {
                let is_group =
                    find_digit_pair(&row, index).is_some_and(is_thousands_group) && self.candidates.contains(&index);
                *kinds |= if is_group { DIGIT_GROUP } else { classify_cell(&row, index) };
                has_group |= is_group;
            }
            if !has_group && shape.min_cell_count.is_none_or(|count| row.len() < count) {
                shape.min_cell_count = Some(row.len());
            }
        }
        shape
    }

    /// `source` is the text of `row`, and `list_rows` yields every row of the file.
    #[inline]
    pub(super) fn check_row<I: Iterator<Item = ByteRecord>>(
        &self,
        columns: &[String],
        row: &ByteRecord,
        warn: impl Fn(CsvProblem),
        source: &str,
        list_rows: impl Fn() -> I,
    ) -> Result<(), CsvProblem> {
        let is_unquoted = |index: usize| {
            let source = source.trim_start_matches('\n').as_bytes();
            list_raw_cells(source, b',').skip(index - 1).take(2).all(|cell| cell.quote_offset.is_none())
        };
        let get_shape = || self.shape.get_or_init(|| self.compute_shape(columns.len(), list_rows()));
        let find_split_number = |&index: &usize| {
            let pair = find_digit_pair(row, index)?;
            let is_too_long = row.len() > columns.len() && row.len() > get_shape().min_cell_count.unwrap_or(0);
            let mut is_refused = columns[index].is_empty() || (is_too_long && pair[1].len() <= 3);
            if !is_refused && is_thousands_group(pair) {
                let shape = get_shape();
                let is_text =
                    shape.kinds[index] & TEXT != 0 || FREE_TEXT_COLUMNS.contains(&columns[index].trim_end_matches('s'));
                let can_join = shape.fits_joined_row(row, index);
                is_refused = (shape.kinds[index] & NUMBER == 0 && (is_text || pair[1] == b"000"))
                    || (can_join && shape.min_cell_count.is_some_and(|count| count < columns.len()));
                if can_join && is_unquoted(index) {
                    warn(CsvProblem::PossibleSplitNumber(join_pair(pair)));
                }
            }
            (is_refused && is_unquoted(index)).then_some(pair)
        };
        let pair = self.candidates.iter().filter_map(find_split_number).min_by_key(|&pair| !is_thousands_group(pair));
        pair.map_or(Ok(()), |pair| Err(CsvProblem::SplitNumber(join_pair(pair))))
    }
}

impl FileShape {
    /// Whether each later cell of `row` is of a kind that its column has, if the cell `index` is joined to the one before.
    fn fits_joined_row(&self, row: &ByteRecord, index: usize) -> bool {
        self.kinds.iter().enumerate().skip(index).all(|(index, kinds)| match classify_cell(row, index + 1) {
            NUMBER => kinds & (NUMBER | DIGIT_GROUP) != 0,
            kind => kinds & kind != 0,
        })
    }
}

fn join_pair(pair: [&[u8]; 2]) -> String {
    pair.map(String::from_utf8_lossy).join(",")
}

fn classify_cell(row: &ByteRecord, index: usize) -> u8 {
    match row.get(index).unwrap_or_default().trim_ascii() {
        [] => EMPTY,
        cell if cell.splitn(2, |&byte| byte == b'.').all(is_digits) => NUMBER,
        _ => TEXT,
    }
}

/// Returns the cells `index - 1` and `index`, if both are digits with no padding between them.
#[inline]
fn find_digit_pair(row: &ByteRecord, index: usize) -> Option<[&[u8]; 2]> {
    let second = Some(row.get(index)?.trim_ascii_end()).filter(|cell| is_digits(cell))?;
    let first = row[index.checked_sub(1)?].trim_ascii_start();
    is_digits(first).then_some([first, second])
}

/// Returns whether `cell` has the form of `1.500`.
pub(super) fn may_have_thousands_point(cell: &str) -> bool {
    let pair = cell.trim_start_matches('+').split_once('.').map(|(first, second)| [first, second].map(str::as_bytes));
    pair.is_some_and(|pair| pair.into_iter().all(is_digits) && is_thousands_group(pair))
}

fn is_thousands_group([first, second]: [&[u8]; 2]) -> bool {
    first.len() <= 3 && first[0] != b'0' && second.len() == 3
}

#[inline]
fn is_digits(cell: &[u8]) -> bool {
    !cell.is_empty() && cell.iter().all(u8::is_ascii_digit)
}
