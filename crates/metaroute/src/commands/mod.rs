//! The subcommands, in groups.

mod cluster;
mod completions;
mod file_index;
mod inventory;
mod overrides;
mod policy;
mod simulation;
mod warnings;

use crate::output::{ExitStatus, Output};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    #[command(flatten)]
    Policy(policy::Command),
    #[command(flatten)]
    Inventory(inventory::Command),
    #[command(flatten)]
    Simulation(simulation::Command),
    #[command(flatten)]
    Cluster(cluster::Command),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

impl Command {
    pub(crate) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        match self {
            Self::Policy(command) => command.run(output),
            Self::Inventory(command) => command.run(output),
            Self::Simulation(command) => command.run(output),
            Self::Cluster(command) => command.run(output),
            Self::Completions { shell } => completions::run(shell, output),
        }
    }
}
