//! The errors of the exports for real routers.

use crate::NetworkError;
use metaroute_policy::{Diagnostic, Diagnostics, Policy};
use std::path::PathBuf;

/// The reason why nothing was exported.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    /// The diagnostics underline the sub-expression that the routers cannot express exactly.
    #[error(transparent)]
    Inexpressible(Diagnostics),
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error("{0}")]
    UnsupportedNetwork(String),
    #[error(
        "the directory holds two generations, and the policy is compatible with neither; \
         install the last export on every router, then pass --finish"
    )]
    UnfinishedChange,
    #[error("{}: {message}", path.display())]
    File { path: PathBuf, message: String },
}

impl ExportError {
    /// `diagnostic` names what is inexpressible in `policy`.
    pub fn from_diagnostic(policy: &Policy, diagnostic: Diagnostic) -> Self {
        Self::Inexpressible(Diagnostics { items: vec![diagnostic], sources: policy.sources.clone() })
    }
}
