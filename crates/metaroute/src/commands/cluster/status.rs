//! `metaroute status`.

use super::{
    connection::ReadArguments,
    text::{format_optional, render_table, summarize_list},
};
use crate::output::{ExitStatus, Output, replace_controls};
use itertools::Itertools;
use metaroute_api::{FaultyWorker, FleetStatus, NodeState, NodeStatus, Outage, Replacement, RolloutStatus, Status};
use metaroute_transport::Role;

/// In a larger cluster, the table omits the healthy workers.
const MAX_LISTED_NODE_COUNT: usize = 40;
const MAX_LISTED_REPLACEMENT_COUNT: usize = 3;
pub(super) const NO_QUORUM_NOTE: &str =
    "The answering node reaches no quorum of controllers, so a newer version may exist.\n";

pub(super) const UNCONFIRMED_VERSION: &str =
    "the worker is a standby or has no lease from a quorum, so a rollout may have skipped it";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    source: ReadArguments,
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let status = self.source.connect("Waiting for the cluster")?.get_status()?;
        output.print_report(&status, || {
            [render_summary(&status), render_nodes(&status), render_rollouts(&status.rollouts)].join("\n")
        })?;
        Ok(if status.is_version_confirmed { ExitStatus::Success } else { ExitStatus::NegativeVerdict })
    }
}

pub(super) fn render_summary(status: &Status) -> String {
    let Status { deployed_version, committed_version, policy_name, .. } = status;
    let mut text = match committed_version {
        0 => "No version is deployed yet.\n".to_owned(),
        _ if committed_version == deployed_version => {
            format!("Version {deployed_version} ({policy_name}) is deployed.\n")
        }
        _ => format!(
            "Version {committed_version} ({policy_name}) is committed; version {deployed_version} is deployed.\n"
        ),
    };
    let counts = status.nodes.iter().map(|node| node.state).sorted().dedup_with_count();
    text += &format!("Nodes: {}\n", counts.map(|(count, state)| format!("{count} {state}")).join(", "));
    text += match (status.is_quiescent, status.outage.is_empty()) {
        (true, true) => "Network: converged\n",
        (false, true) => "Network: not converged\n",
        (true, false) => "Network: incomplete; the remaining routes are stable\n",
        (false, false) => "Network: incomplete\n",
    };
    text += &render_outage(&status.outage);
    text.extend(status.fleet.iter().map(render_fleet));
    if !status.has_quorum {
        text += NO_QUORUM_NOTE;
    }
    if !status.is_version_confirmed {
        text += &format!("The version is not confirmed: {UNCONFIRMED_VERSION}.\n");
    }
    text.extend(status.mismatch.iter().map(|mismatch| format!("Error: {mismatch}.\n")));
    if let Some(events) = metaroute_analysis::summarize_first_names(&status.events, status.event_count) {
        text += &format!("Events in force: {events}\n");
    }
    replace_controls(&text)
}

fn render_fleet(fleet: &FleetStatus) -> String {
    let mut text = String::new();
    if fleet.standby_count > 0 {
        text += &format!("Standbys: {} of {} available\n", fleet.available_standby_count, fleet.standby_count);
    }
    if !fleet.faulty_workers.is_empty() {
        let describe = |FaultyWorker { id, fault, is_host, successor }: &FaultyWorker| match (successor, is_host) {
            (Some(successor), _) => format!("{id} ({fault}; {successor} is taking over)"),
            (None, true) => format!("{id} ({fault})"),
            (None, false) => format!("{id} ({fault}; no routers)"),
        };
        let workers = fleet.faulty_workers.iter().sorted_by_key(|worker| !worker.is_host).map(describe).collect_vec();
        text += &format!("Faulty workers: {}\n", summarize_list(&workers));
    }
    if fleet.is_partitioned && fleet.standby_count > 0 {
        text += "Too many workers with routers are silent, as in a partition, so none is replaced.\n";
    }
    for Replacement { time, worker, successor, fault } in fleet.replacements.iter().tail(MAX_LISTED_REPLACEMENT_COUNT) {
        text += &format!("Replaced {worker} ({fault}) with {successor} at {time:.0}\n");
    }
    text.extend(fleet.rollout_blocker.iter().map(|reason| format!("Rollouts are blocked: {reason}\n")));
    text
}

/// One line for each kind of thing that is missing.
pub(super) fn render_outage(Outage { workers, routers, links, partitions }: &Outage) -> String {
    let mut text = String::new();
    if !routers.is_empty() {
        let (count, workers, routers) = (routers.len(), summarize_list(workers), summarize_list(routers));
        text += &format!("Routers down or not reached ({count}, on {workers}): {routers}\n");
    }
    if !partitions.is_empty() {
        let sides = partitions.iter().map(|side| format!("[{}]", summarize_list(side))).collect_vec();
        text += &format!("The workers are split into {} partitions: {}\n", sides.len(), summarize_list(&sides));
    }
    if !links.is_empty() {
        let links = links.iter().map(|ends| ends.join(" - ")).collect_vec();
        text += &format!("Links down between disconnected workers ({}): {}\n", links.len(), summarize_list(&links));
    }
    replace_controls(&text)
}

fn render_nodes(status: &Status) -> String {
    let is_healthy_worker = |node: &NodeStatus| {
        (node.role, node.state, node.version) == (Role::Worker, NodeState::Up, Some(status.committed_version))
            && node.error.is_none()
    };
    let is_abridged = status.nodes.len() > MAX_LISTED_NODE_COUNT;
    let rows = status.nodes.iter().filter(|node| !(is_abridged && is_healthy_worker(node))).map(|node| {
        [
            node.id.to_string(),
            node.state.to_string(),
            format_optional(node.version),
            format_optional((node.role == Role::Worker).then_some(node.router_count)),
            node.address.clone(),
            format_optional(node.pid),
            node.is_leader.then_some("leader").into_iter().chain(node.error.as_deref()).join("; "),
        ]
    });
    let table = render_table(["node", "state", "version", "routers", "address", "pid", ""], rows);
    table + if is_abridged { "Healthy workers are omitted; --json lists them.\n" } else { "" }
}

fn render_rollouts(rollouts: &[RolloutStatus]) -> String {
    if rollouts.is_empty() {
        return String::new();
    }
    let rows = rollouts.iter().cloned().map(|rollout| {
        [
            rollout.request_id,
            rollout.policy_name,
            rollout.author,
            rollout.stage,
            summarize_list(&rollout.pending_workers),
        ]
    });
    render_table(["rollout", "policy", "author", "stage", "waiting for"], rows)
}
