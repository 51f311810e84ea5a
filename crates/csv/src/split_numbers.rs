//! Detection of an unquoted number such as `1,500`, which the CSV parser reads as two cells, and of `1.500`.

use crate::CsvProblem;
use crate::quotes::list_raw_cells;
use csv::ByteRecord;
use std::sync::OnceLock;

const SAMPLE_ROW_COUNT: usize = 100;
const FREE_TEXT_COLUMNS: [&str; 5] = ["note", "comment", "description", "remark", "spare"];

/// What the rows of a comma-separated file show about the columns that hold numbers.
pub(super) struct NumberLayout {
    /// The attribute columns that follow another attribute column. Each is classified at its first pair such as `1,500`.
    candidates: Vec<(usize, OnceLock<ColumnContent>)>,
    /// A longer row has more delimiters than the header and the first rows.
    cell_count: usize,
}

/// The content of a column, apart from the cells that may be the end of a split number.
#[derive(Clone, Copy)]
enum ColumnContent {
    Numbers,
    Text,
    Empty,
    /// Every cell may be the end of a split number.
    OnlyDigitGroups,
}

impl NumberLayout {
    pub(super) fn new(columns: &[String], required_indexes: &[usize], rows: impl Iterator<Item = ByteRecord>) -> Self {
        let indexes = (1..columns.len())
            .filter(|&index| !columns[index - 1].is_empty())
            .filter(|&index| !required_indexes.contains(&index) && !required_indexes.contains(&(index - 1)));
        let plain_rows = rows.take(SAMPLE_ROW_COUNT).filter(|row| !indexes.clone().any(|index| is_grouped(row, index)));
        let cell_count = plain_rows.map(|row| row.len()).min().unwrap_or(0).max(columns.len());
        Self { candidates: indexes.map(|index| (index, OnceLock::new())).collect(), cell_count }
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
        let find_split_number = |(index, content): &(usize, OnceLock<ColumnContent>)| {
            let pair = find_digit_pair(row, *index)?;
            let content = is_thousands_group(pair)
                .then(|| *content.get_or_init(|| classify_column(&columns[*index], *index, list_rows())));
            let is_misplaced = match content {
                None | Some(ColumnContent::Numbers) => false,
                Some(ColumnContent::Text) => true,
                Some(ColumnContent::Empty | ColumnContent::OnlyDigitGroups) => pair[1] == b"000",
            };
            if matches!(content, Some(ColumnContent::Empty)) && is_unquoted(*index) {
                warn(CsvProblem::PossibleSplitNumber { text: join_pair(pair), column: columns[*index].clone() });
            }
            let is_ambiguous =
                columns[*index].is_empty() || (row.len() > self.cell_count && pair[1].len() <= 3) || is_misplaced;
            (is_ambiguous && is_unquoted(*index)).then_some(pair)
        };
        let pair = self.candidates.iter().filter_map(find_split_number).min_by_key(|&pair| !is_thousands_group(pair));
        pair.map_or(Ok(()), |pair| Err(CsvProblem::SplitNumber(join_pair(pair))))
    }
}

fn join_pair(pair: [&[u8]; 2]) -> String {
    pair.map(String::from_utf8_lossy).join(",")
}

fn classify_column(name: &str, index: usize, rows: impl Iterator<Item = ByteRecord>) -> ColumnContent {
    let mut has_text = FREE_TEXT_COLUMNS.contains(&name.trim_end_matches('s'));
    let mut content = ColumnContent::OnlyDigitGroups;
    for row in rows.filter(|row| !is_grouped(row, index)) {
        let cell = row.get(index).unwrap_or_default().trim_ascii();
        if cell.splitn(2, |&byte| byte == b'.').all(is_digits) {
            return ColumnContent::Numbers;
        }
        has_text |= !cell.is_empty();
        content = ColumnContent::Empty;
    }
    if has_text { ColumnContent::Text } else { content }
}

fn is_grouped(row: &ByteRecord, index: usize) -> bool {
    find_digit_pair(row, index).is_some_and(is_thousands_group)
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
