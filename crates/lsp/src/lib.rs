//! The language server for policy files: diagnostics, derived properties on hover, and go to definition.

mod documents;
mod position;
mod proof;
mod server;
mod snapshot;

pub use server::run_stdio;
