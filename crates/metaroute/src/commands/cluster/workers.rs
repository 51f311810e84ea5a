//! `metaroute cluster add-worker`, `evict` and `mark-stopped`.

use super::{
    ClusterArguments,
    processes::{Launcher, lock_cluster_directory, stop_nodes},
};
use crate::output::{ExitStatus, Output};
use anyhow::{Context, ensure};
use metaroute_api::{ApiError, Client, NodeState, Status, WorkerAction, WorkerRequest};
use metaroute_transport::{
    ClusterConfig, NodeConfig, NodeId, Role, add_node, allocate_local_nodes, choose_loopback_address,
};
use serde_json::json;
use std::{fs::File, time::Duration};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl ClusterArguments {
    /// Locks the cluster directory if `cluster up` manages the worker `id`, or if `id` is yet to be chosen.
    fn lock_local_worker(&self, id: Option<NodeId>) -> anyhow::Result<Option<File>> {
        let config = self.load_config()?;
        let is_local = id.is_none_or(|id| config.get_node(id).is_ok_and(|node| node.data_directory.is_some()));
        let timeout = self.get_timer().get_remaining_time();
        is_local.then(|| lock_cluster_directory(config.directory(), timeout)).transpose()
    }
}

#[derive(clap::Args)]
pub(crate) struct AddArguments {
    /// A worker on another machine, from `cluster set-host` [default: start a new worker on this machine]
    id: Option<NodeId>,
    /// Give the worker no routers, so that it can replace one that fails
    #[arg(long)]
    standby: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl AddArguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let client = self.cluster.connect("Adding the worker")?;
        // The lock would keep `cluster up` from starting the controllers that this waits for.
        client.get_status()?;
        let _lock = self.cluster.lock_local_worker(self.id)?;
        let mut config = self.cluster.load_config()?;
        let node = match self.id {
            Some(id) => config.get_node(id)?.clone(),
            None => create_local_worker(&mut config, &client.get_status()?)?,
        };
        let mut launcher = Launcher::new(&config);
        launcher.start_node(&node)?;
        let result = self.admit_worker(client, &node, &mut launcher);
        // After an error the worker may still become a member, so it keeps running.
        launcher.detach_nodes();
        let (id, router_count) = (node.id, result?);
        let report = json!({ "id": id, "router_count": router_count });
        output.print_change_report(&report, "the worker is added", || match router_count {
            0 => format!("Added {id} as a standby."),
            _ => format!("Added {id}, which hosts {router_count} routers."),
        });
        Ok(ExitStatus::Success)
    }

    /// Returns the worker's number of routers once it is up.
    fn admit_worker(&self, client: Client, node: &NodeConfig, launcher: &mut Launcher) -> anyhow::Result<usize> {
        let (id, timeout) = (node.id, self.cluster.timeout);
        let action = WorkerAction::Add {
            address: node.address.clone(),
            api_address: node.api_address.clone(),
            is_standby: self.standby,
        };
        client.change_worker(&WorkerRequest { id, action, timeout })?;
        loop {
            launcher.check_processes()?;
            let nodes = client.get_status()?.nodes;
            if let Some(worker) = nodes.iter().find(|node| node.id == id && node.state == NodeState::Up) {
                return Ok(worker.router_count);
            }
            if client.get_timer().get_remaining_time().is_zero() {
                break;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Err(ApiError::timeout(format!("{id} was added but is not up: start it, or run `cluster evict {id}`")).into())
    }
}

/// Adds a worker on this machine to `config`, or returns the one that an interrupted attempt left there.
fn create_local_worker(config: &mut ClusterConfig, status: &Status) -> anyhow::Result<NodeConfig> {
    let is_local = |node: &&NodeConfig| node.data_directory.is_some();
    ensure!(
        config.nodes.iter().any(|node| is_local(&node)),
        "the cluster runs on other machines: run `cluster set-host ID HOST`, start the worker, then `cluster add-worker ID`"
    );
    let members = status.nodes.iter().map(|node| node.id).filter(|id| id.role == Role::Worker);
    let used_ids = Vec::from_iter(members.chain(status.evicted_workers.iter().copied()));
    if let Some(node) = config.get_nodes(Role::Worker).filter(is_local).find(|node| !used_ids.contains(&node.id)) {
        return Ok(node.clone());
    }
    let ids = config.get_nodes(Role::Worker).map(|node| node.id).chain(used_ids);
    let id = NodeId::worker(ids.map(|id| id.number).max().unwrap_or(0) + 1);
    let node = allocate_local_nodes(choose_loopback_address(), &[id], &config.nodes)?.remove(0);
    add_node(config, node.clone())?;
    Ok(node)
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The worker, such as worker-3
    id: NodeId,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl Arguments {
    pub(super) fn evict_worker(self, output: Output) -> anyhow::Result<ExitStatus> {
        self.send_action(WorkerAction::Evict, "Evicting the worker")?;
        self.retire_local_worker().with_context(|| {
            format!("{} is evicted, but this machine still manages it; repeat the command", self.id)
        })?;
        let report = json!({ "id": self.id, "state": "evicted" });
        output.print_change_report(&report, "the worker is evicted", || {
            format!("Evicted {}; its routers moved to the other workers.", self.id)
        });
        Ok(ExitStatus::Success)
    }

    pub(super) fn mark_stopped(self, output: Output) -> anyhow::Result<ExitStatus> {
        self.send_action(WorkerAction::MarkStopped, "Marking the worker")?;
        let report = json!({ "id": self.id, "state": NodeState::Stopped });
        output.print_change_report(&report, "the worker is marked", || {
            format!("Marked {} as stopped; rollouts skip it until it returns.", self.id)
        });
        Ok(ExitStatus::Success)
    }

    fn send_action(&self, action: WorkerAction, activity: &str) -> anyhow::Result<()> {
        let request = WorkerRequest { id: self.id, action, timeout: self.cluster.timeout };
        Ok(self.cluster.connect(activity)?.change_worker(&request)?)
    }

    /// Stops the worker if `cluster up` manages it. Its entry stays, without `data_dir`, so that its ID is not reused.
    fn retire_local_worker(&self) -> anyhow::Result<()> {
        let Some(_lock) = self.cluster.lock_local_worker(Some(self.id))? else { return Ok(()) };
        let mut config = self.cluster.load_config()?;
        stop_nodes(&config, config.get_node(self.id))?;
        let node = config.nodes.iter_mut().find(|node| node.id == self.id);
        if node.and_then(|node| node.data_directory.take()).is_some() {
            config.save()?;
        }
        Ok(())
    }
}
