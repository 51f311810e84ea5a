//! The policy commands.

mod check;
mod compatibility;

use crate::output::{ExitStatus, Output};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Derive the properties of policies, and accept or reject them
    Check(check::Arguments),
    /// Run the language server for policy files on standard input and output
    Lsp,
}

impl Command {
    pub(crate) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        match self {
            Self::Check(arguments) => check::run(&arguments, output),
            Self::Lsp => metaroute_lsp::run_stdio().map(|()| ExitStatus::Success),
        }
    }
}
