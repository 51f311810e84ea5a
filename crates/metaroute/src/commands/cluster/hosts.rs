//! `metaroute cluster init` and `set-host`: configuration and credentials for other machines.

use super::processes::lock_cluster_directory;
use crate::output::{ExitStatus, Output};
use anyhow::{Context, ensure};
use itertools::Itertools;
use metaroute_api::Timeout;
use metaroute_network::{list_content_lines, read_text};
use metaroute_transport::{
    CONTROLLER_COUNT, ClusterConfig, Host, NodeId, Role, Settings, add_node, create_cluster, write_bundle,
};
use std::path::PathBuf;

#[derive(clap::Args)]
struct LayoutArguments {
    /// The directory for cluster.toml, the credentials and the bundles; keep it private
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// A node takes two ports of its host, from this one up: one for other nodes, then one for HTTPS
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
}

#[derive(clap::Args)]
pub(crate) struct InitArguments {
    /// The names or IP addresses of the three controllers' machines
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', required = true)]
    controllers: Vec<Host>,
    /// The workers' machines; a repeated host runs several workers
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', required_unless_present = "workers_file")]
    workers: Vec<Host>,
    /// A file with one worker's machine a line
    #[arg(long, value_name = "FILE")]
    workers_file: Option<PathBuf>,
    #[command(flatten)]
    layout: LayoutArguments,
}

impl InitArguments {
    pub(super) fn run(mut self, output: Output) -> anyhow::Result<ExitStatus> {
        if let Some(path) = &self.workers_file {
            for (line, content) in list_content_lines(&read_text(path)?) {
                self.workers.push(content.parse::<Host>().with_context(|| format!("{}:{line}", path.display()))?);
            }
            ensure!(!self.workers.is_empty(), "{} lists no host", path.display());
        }
        let count = self.controllers.len();
        ensure!(count == CONTROLLER_COUNT as usize, "--controllers lists {count} hosts, expected {CONTROLLER_COUNT}");
        let controllers = (1..).map(NodeId::controller).zip(&self.controllers);
        let mut nodes = Vec::new();
        for (id, host) in controllers.chain((1..).map(NodeId::worker).zip(&self.workers)) {
            nodes.push(host.allocate_node(id, self.layout.port, &nodes)?);
        }
        let _lock = lock_cluster_directory(&self.layout.data_dir, Timeout::default().to_duration())?;
        let config = create_cluster(&self.layout.data_dir, nodes, Settings::default())?;
        let next_step = "Copy each host's bundle to /etc/metaroute on it, start the nodes, then run \
                         `metaroute rollout POLICY --network DIR`.";
        write_bundles(&config, next_step, output)
    }
}

#[derive(clap::Args)]
pub(crate) struct SetHostArguments {
    /// An existing node, or a new worker such as worker-9
    id: NodeId,
    /// The name or IP address of its machine
    host: Host,
    #[command(flatten)]
    layout: LayoutArguments,
}

impl SetHostArguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let Self { id, host, layout } = self;
        let _lock = lock_cluster_directory(
            ClusterConfig::load(&layout.data_dir)?.directory(),
            Timeout::default().to_duration(),
        )?;
        let mut config = ClusterConfig::load(&layout.data_dir)?;
        ensure!(
            config.nodes.iter().all(|node| node.data_directory.is_none()),
            "a cluster from `cluster up` listens on loopback only: create one for several machines with `cluster init`"
        );
        let next_step = match id.role {
            Role::Controller => {
                config.get_node(id).context("the set of controllers is fixed")?;
                format!(
                    "Copy the bundle to {host} and start {id}. If its address changed, copy the new cluster.toml to \
                         every other machine and client, and restart the nodes one at a time."
                )
            }
            Role::Worker => {
                format!("Copy the bundle to {host}, start {id}, then run `metaroute cluster add-worker {id}`.")
            }
        };
        let node = host.allocate_node(id, layout.port, &config.nodes)?;
        let old_host = config.get_node(id).ok().map(|node| node.get_api_host().to_owned());
        add_node(&mut config, node)?;
        if let Some(host) = old_host.filter(|host| config.nodes.iter().all(|node| node.get_api_host() != host.as_str()))
        {
            // The bundle of a host that has lost its last node keeps no key.
            write_bundle(&config, &[], &config.directory().join("hosts").join(host))?;
        }
        write_bundles(&config, &next_step, output)
    }
}

fn write_bundles(config: &ClusterConfig, next_step: &str, output: Output) -> anyhow::Result<ExitStatus> {
    let [hosts_directory, client_directory] = ["hosts", "client"].map(|name| config.directory().join(name));
    let hosts = config.nodes.iter().map(|node| (node.get_api_host(), node.id)).into_group_map();
    for (host, ids) in &hosts {
        write_bundle(config, ids, &hosts_directory.join(host))?;
    }
    write_bundle(config, &[], &client_directory)?;
    let report = serde_json::json!({
        "cluster": config.path, "hosts": hosts, "hosts_directory": hosts_directory, "client_directory": client_directory,
    });
    output.print_report(&report, || {
        format!(
            "Wrote a bundle for each of {} hosts to {}, and one for clients to {}.\n{next_step}",
            hosts.len(),
            hosts_directory.display(),
            client_directory.display()
        )
    })?;
    Ok(ExitStatus::Success)
}
