//! The error type of the crate.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AnalysisError {
    /// The job's input is invalid. A retry gives the same error.
    #[error("{0}")]
    Input(String),
    /// Two computations of the same routes disagree.
    #[error("{0}; the caches were discarded")]
    Mismatch(String),
    #[error("internal error: {0}")]
    Internal(String),
}

impl AnalysisError {
    pub(crate) fn from_input(error: impl ToString) -> Self {
        Self::Input(error.to_string())
    }

    pub(crate) fn from_line(file_name: &str, line: u32, message: impl std::fmt::Display) -> Self {
        Self::Input(format!("{file_name}:{line}: {message}"))
    }
}

pub(crate) type Result<T, E = AnalysisError> = std::result::Result<T, E>;
