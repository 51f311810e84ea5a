//! Detection of an unquoted number such as `1,500`, which the CSV parser reads as two cells, and of `1.500`.

use crate::CsvProblem;
use csv::ByteRecord;
use itertools::Itertools;

const SAMPLE_ROW_COUNT: usize = 100;
const FREE_TEXT_COLUMNS: [&str; 5] = ["note", "comment", "description", "remark", "spare"];

/// What the first rows of a comma-separated file show about the columns that hold numbers.
pub(super) struct NumberLayout {
    /// The indexes of the attribute columns that follow another attribute column.
    candidate_indexes: Vec<usize>,
    /// The candidates in which no other number occurs.
    nonnumeric_columns: Vec<(usize, ColumnContent)>,
    /// A longer row has more delimiters than the header and the other rows.
    cell_count: usize,
}

#[derive(Clone, Copy)]
enum ColumnContent {
    Unnamed,
    Text,
    Empty,
}

impl NumberLayout {
    pub(super) fn new(columns: &[String], required_indexes: &[usize], rows: impl Iterator<Item = ByteRecord>) -> Self {
        let candidate_indexes = (1..columns.len())
            .filter(|&index| !columns[index - 1].is_empty())
            .filter(|&index| !required_indexes.contains(&index) && !required_indexes.contains(&(index - 1)))
            .collect_vec();
        let sample = rows.take(SAMPLE_ROW_COUNT).collect_vec();
        let is_grouped = |row: &ByteRecord, index| find_digit_pair(row, index).is_some_and(is_thousands_group);
        let classify_column = |&index: &usize| {
            let cells = sample.iter().filter(|row| !is_grouped(row, index)).filter_map(|row| row.get(index));
            let cells = cells.map(<[u8]>::trim_ascii).filter(|cell| !cell.is_empty()).collect_vec();
            let name = columns[index].trim_end_matches('s');
            let content = match cells[..] {
                _ if columns[index].is_empty() => ColumnContent::Unnamed,
                _ if cells.iter().any(|cell| is_digits(cell)) => return None,
                [] if !FREE_TEXT_COLUMNS.contains(&name) => ColumnContent::Empty,
                _ => ColumnContent::Text,
            };
            Some((index, content))
        };
        let nonnumeric_columns = candidate_indexes.iter().filter_map(classify_column).collect();
        let plain_rows = sample.iter().filter(|row| !candidate_indexes.iter().any(|&index| is_grouped(row, index)));
        let cell_count = plain_rows.map(ByteRecord::len).min().unwrap_or(0).max(columns.len());
        Self { candidate_indexes, nonnumeric_columns, cell_count }
    }

    #[inline]
    pub(super) fn check_row(&self, row: &ByteRecord) -> Result<(), CsvProblem> {
        let mut pair = self.nonnumeric_columns.iter().find_map(|&(index, content)| {
            find_digit_pair(row, index).filter(|&pair| match content {
                ColumnContent::Unnamed => true,
                ColumnContent::Text => is_thousands_group(pair),
                ColumnContent::Empty => is_thousands_group(pair) && pair[1] == b"000",
            })
        });
        if pair.is_none() && row.len() > self.cell_count {
            let pairs = self.candidate_indexes.iter().filter_map(|&index| find_digit_pair(row, index));
            pair = pairs.filter(|pair| pair[1].len() <= 3).min_by_key(|&pair| !is_thousands_group(pair));
        }
        pair.map_or(Ok(()), |pair| Err(CsvProblem::SplitNumber(pair.map(String::from_utf8_lossy).join(","))))
    }
}

/// Returns the cells `index - 1` and `index`, if both are digits with no padding between them.
#[inline]
fn find_digit_pair(row: &ByteRecord, index: usize) -> Option<[&[u8]; 2]> {
    let second = Some(row.get(index)?.trim_ascii_end()).filter(|cell| is_digits(cell))?;
    let first = row[index - 1].trim_ascii_start();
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
