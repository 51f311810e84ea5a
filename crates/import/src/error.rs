//! Errors of an import.

use metaroute_network::{Location, NetworkError};
use std::path::{Path, PathBuf};

/// A file that cannot be imported.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    #[error(transparent)]
    Read(#[from] NetworkError),
    #[error("{} is truncated: it ends inside a record; pass --allow-truncated to take the complete records", .0.display())]
    Truncated(PathBuf),
    #[error("{location}: {message}")]
    Invalid { location: Location, message: String },
}

/// An error in the content of a file whose path the reader does not know.
#[derive(Debug)]
pub(crate) struct ParseError {
    line: Option<u32>,
    message: String,
}

impl ParseError {
    pub(crate) fn new(line: impl Into<Option<u32>>, message: impl Into<String>) -> Self {
        Self { line: line.into(), message: message.into() }
    }

    /// Reports the start of `text` as not matching `expected`.
    pub(crate) fn from_mismatch(line: impl Into<Option<u32>>, expected: &str, text: &str) -> Self {
        Self::new(line, format!("expected {expected}, found {:?}", text.chars().take(80).collect::<String>()))
    }

    pub(crate) fn locate(self, path: &Path) -> ImportError {
        let location = Location { file: path.display().to_string(), line: self.line };
        ImportError::Invalid { location, message: self.message }
    }
}
