//! The reader of every CSV file that users supply: inventories, NetBox tables and RPKI exports.

mod file;
mod quotes;
mod split_numbers;
mod text;

pub use file::{Chunk, CsvFile, Row};
pub use text::{is_invisible, normalize_file, normalize_line_ends, normalize_unicode};

/// What is wrong with the structure of a file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CsvProblem {
    #[error("no header row with the required columns: {0}")]
    MissingHeader(String),
    #[error("duplicate column {0:?}")]
    DuplicateColumn(String),
    #[error("cell {0:?} has no column in the header; quote a value that contains the delimiter")]
    ExtraCell(String),
    #[error("a quoted cell has no closing quote")]
    UnclosedQuote,
    #[error(
        "a pair of quotes joins this row and the next into one cell; replace ditto marks with the value, remove stray quotes, or quote every cell of the row if it is one"
    )]
    QuotedRows,
    #[error("{0} may be one number or two cells; write one number without the comma, or two in quotes")]
    SplitNumber(String),
    /// A warning: see [`CsvFile::list_warnings`].
    #[error(
        "{0} is read as two cells, but the row also fits the file with one number; write that without the comma, or two in quotes"
    )]
    PossibleSplitNumber(String),
    /// A warning too.
    #[error(
        "a pair of quotes joins several lines into one cell; remove the quotes if they are rows, or else quote every cell of the row"
    )]
    PossibleQuotedRows,
    #[error(
        "{column} is {text:?}, whose point may separate thousands in a file that is not comma-separated; write {} or {text}0",
        text.replace('.', "")
    )]
    AmbiguousPoint { column: String, text: String },
    #[error("a second header row, whose columns differ from those on line {first_line}")]
    ConflictingHeader { first_line: u32 },
}

/// What is wrong with a row of one kind of file: its structure, or a value.
pub trait RowProblem: From<CsvProblem> {
    type Error: Send;

    /// Attaches the file and line.
    fn into_error(self, file: &str, line: u32) -> Self::Error;
}
