//! The commands that simulate a policy and analyze its routes.

mod diff;
mod drift;
mod explain;
mod input;
mod plain;
mod run_types;
mod simulate;
mod supervisor;
mod sweep;
mod target;

use crate::output::{ExitStatus, Output};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Converge and audit a policy on a network, with every router in this process
    Simulate(simulate::Arguments),
    /// Show why a router selects its route to a prefix or address, or why it has none
    Explain(explain::Arguments),
    /// Find the single link, router and region failures that lose routes or break an assertion
    Sweep(sweep::Arguments),
    /// Print every route that a policy changes, as CSV
    Diff(diff::Arguments),
    /// Compare the BGP tables of real routers with the simulated ones
    Drift(drift::Arguments),
}

impl Command {
    pub(crate) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let result = match self {
            Self::Simulate(arguments) => arguments.run(output),
            Self::Explain(arguments) => arguments.run(output),
            Self::Sweep(arguments) => arguments.run(output),
            Self::Diff(arguments) => arguments.run(output),
            Self::Drift(arguments) => arguments.run(output),
        };
        result.or_else(|error| error.downcast::<input::Rejection>()?.print_report(output))
    }
}
