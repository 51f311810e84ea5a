//! The commands that write files: networks and router configurations.

mod export;
mod generate;
mod import;
mod summary;

pub(crate) use generate::SizeArguments;

use crate::output::{ExitStatus, Output};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Write a carrier-like network, with an example events file and prefixes file
    Generate(generate::Arguments),
    /// Convert a topology file to a network
    Import(import::Arguments),
    /// Write router configurations from an accepted policy
    #[command(subcommand)]
    Export(export::Command),
}

impl Command {
    pub(crate) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        match self {
            Self::Generate(arguments) => arguments.run(output)?,
            Self::Import(arguments) => arguments.run(output)?,
            Self::Export(export::Command::Bird(arguments)) => arguments.run(output)?,
            Self::Export(export::Command::Frr(arguments)) => arguments.run(output)?,
        }
        Ok(ExitStatus::Success)
    }
}
