//! The commands that create, run, change and read a cluster.

mod assertions;
mod backup;
mod checkout;
mod connection;
mod demo;
mod event_stream;
mod events;
mod history;
mod hosts;
mod inject;
mod lifecycle;
mod node;
mod processes;
mod pull;
mod reads;
mod record;
mod requests;
mod rollout;
mod status;
mod submission;
mod text;
mod tokens;
mod verdict;
mod verify;
mod workers;

pub(crate) use connection::ClusterArguments;

use crate::output::{ExitStatus, Output};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Start a temporary cluster, have one policy rejected and one deployed, and stop it
    Demo(demo::Arguments),
    /// Start, stop, resize, back up or restore a cluster
    #[command(subcommand)]
    Cluster(ClusterCommand),
    /// Run one node of a cluster in the foreground
    Node(node::Arguments),
    /// Check, converge, audit and diff a policy on a cluster, changing nothing
    Verify(verify::Arguments),
    /// Write a version's policy and inventory to a directory, as the base for edits
    Pull(pull::Arguments),
    /// Verify a policy or a change request, then deploy it to every router
    Rollout(rollout::RolloutArguments),
    /// Show the stored verdict of an earlier `verify` or rollout
    Verdict(verdict::Arguments),
    /// List, show, approve or close change requests: the edits that `verify` has kept
    #[command(subcommand)]
    Request(requests::Command),
    /// Show or set which changes need a second author
    #[command(subcommand)]
    Approval(requests::ApprovalCommand),
    /// Deploy the policy of an earlier version as a new version
    Rollback(rollout::RollbackArguments),
    /// Change the network inventory of a cluster
    #[command(subcommand)]
    Network(rollout::NetworkCommand),
    /// Apply events to the running network, durably
    Inject(inject::Arguments),
    /// Print all events in force, as a file for `simulate --events`
    Events(events::Arguments),
    /// Show the versions, nodes and rollouts in progress
    Status(status::Arguments),
    /// Wait for convergence, then audit every live router
    Audit(reads::AuditArguments),
    /// Print the routes of every live router as CSV
    Routes(reads::RoutesArguments),
    /// List the committed versions or the other changes, or show one version
    History(history::Arguments),
    /// Show or change the assertions that gate every rollout
    #[command(subcommand)]
    Assertions(assertions::Command),
    /// Create, list or revoke named tokens
    #[command(subcommand)]
    Token(tokens::Command),
}

#[derive(clap::Subcommand)]
pub(crate) enum ClusterCommand {
    /// Start a cluster on this machine, or whichever of its nodes are not running
    Up(lifecycle::UpArguments),
    /// Stop the nodes on this machine; their data stays
    Down(lifecycle::DownArguments),
    /// Write the configuration and credentials for a cluster on several machines
    Init(hosts::InitArguments),
    /// Write the configuration and credentials for a new or replacement machine
    SetHost(hosts::SetHostArguments),
    /// Move routers to a new worker
    AddWorker(workers::AddArguments),
    /// Move all routers off a worker that is permanently lost
    Evict(workers::Arguments),
    /// State that an unreachable worker's machine is off, so that rollouts skip it until it returns
    MarkStopped(workers::Arguments),
    /// Write every version, verdict, event, assertion and token of a running cluster to a file
    Backup(backup::BackupArguments),
    /// Return a stopped cluster to a backup, discarding every later write
    Restore(backup::RestoreArguments),
}

impl Command {
    pub(crate) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        match self {
            Self::Demo(arguments) => arguments.run(output),
            Self::Cluster(ClusterCommand::Up(arguments)) => arguments.run(output),
            Self::Cluster(ClusterCommand::Down(arguments)) => arguments.run(output),
            Self::Cluster(ClusterCommand::Init(arguments)) => arguments.run(output),
            Self::Cluster(ClusterCommand::SetHost(arguments)) => arguments.run(output),
            Self::Cluster(ClusterCommand::AddWorker(arguments)) => arguments.run(output),
            Self::Cluster(ClusterCommand::Evict(arguments)) => arguments.evict_worker(output),
            Self::Cluster(ClusterCommand::MarkStopped(arguments)) => arguments.mark_stopped(output),
            Self::Cluster(ClusterCommand::Backup(arguments)) => arguments.run(output),
            Self::Cluster(ClusterCommand::Restore(arguments)) => arguments.run(output),
            Self::Node(arguments) => arguments.run(output),
            Self::Verify(arguments) => arguments.run(output),
            Self::Pull(arguments) => arguments.run(output),
            Self::Rollout(arguments) => arguments.run(output),
            Self::Verdict(arguments) => arguments.run(output),
            Self::Request(command) => command.run(output),
            Self::Approval(command) => command.run(output),
            Self::Rollback(arguments) => arguments.run(output),
            Self::Network(command) => command.run(output),
            Self::Inject(arguments) => arguments.run(output),
            Self::Events(arguments) => arguments.run(output),
            Self::Status(arguments) => arguments.run(output),
            Self::Audit(arguments) => arguments.run(output),
            Self::Routes(arguments) => arguments.run(output),
            Self::History(arguments) => arguments.run(output),
            Self::Assertions(command) => command.run(output),
            Self::Token(command) => command.run(output),
        }
    }
}
