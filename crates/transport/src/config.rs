//! `cluster.toml`: the nodes, their addresses and the cluster's settings.

use crate::{
    Credentials, NodeId, Role,
    files::{PUBLIC_MODE, read_text, write_durably},
};
use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use std::{
    collections::HashSet,
    net::SocketAddr,
    num::{NonZeroU32, NonZeroUsize},
    path::{Path, PathBuf},
    time::Duration,
};

/// The name of the configuration file in a cluster's directory.
pub const CONFIG_FILE_NAME: &str = "cluster.toml";
pub(crate) const FORMAT_VERSION: u32 = 1;

/// The contents of `cluster.toml`. It holds no secret; those are in `credentials/` beside it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub format_version: u32,
    /// Random; ties data directories to this cluster.
    pub cluster_id: String,
    /// The hash of the token named `admin`, which every node accepts with all rights.
    pub admin_token_sha256: String,
    #[serde(default)]
    pub settings: Settings,
    /// A worker added after this process started may be missing; its address is in the replicated log.
    pub nodes: Vec<NodeConfig>,
    /// The absolute path of the file.
    #[serde(skip)]
    pub path: PathBuf,
}

/// A lease is a part of the replacement timeout, and must outlast several renewals.
const MIN_REPLACEMENT_TIMEOUT_MS: u64 = 8000;

/// Timeouts, and numbers of threads, standbys and planes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The interval between heartbeats on a connection.
    pub heartbeat_interval_ms: u64,
    /// The silence after which a peer is unreachable.
    pub failure_timeout_ms: u64,
    /// The silence after which the routers of a worker move to a standby. It must be equal on all controllers.
    pub replacement_timeout_ms: u64,
    /// The shortest silence of the leader after which a controller starts an election.
    pub election_timeout_ms: u64,
    /// The limit for a TCP connection with its TLS handshake.
    pub connect_timeout_ms: u64,
    /// Compute threads of each node; by default one for each core.
    pub thread_count: Option<NonZeroUsize>,
    /// The least number of workers of a new cluster that get no routers.
    pub standby_count: u32,
    /// The number of parts into which a new cluster divides the destinations; by default it follows the number of hosts.
    pub plane_count: Option<NonZeroU32>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            heartbeat_interval_ms: 250,
            failure_timeout_ms: 4000,
            replacement_timeout_ms: 20_000,
            election_timeout_ms: 1000,
            connect_timeout_ms: 5000,
            thread_count: None,
            standby_count: 0,
            plane_count: None,
        }
    }
}

impl Settings {
    /// `heartbeat_interval_ms` as a duration.
    pub fn heartbeat_interval(&self) -> Duration {
        Duration::from_millis(self.heartbeat_interval_ms)
    }

    /// `failure_timeout_ms` as a duration.
    pub fn failure_timeout(&self) -> Duration {
        Duration::from_millis(self.failure_timeout_ms)
    }

    /// `replacement_timeout_ms` as a duration.
    pub fn replacement_timeout(&self) -> Duration {
        Duration::from_millis(self.replacement_timeout_ms)
    }

    /// `election_timeout_ms` as a duration.
    pub fn election_timeout(&self) -> Duration {
        Duration::from_millis(self.election_timeout_ms)
    }

    /// `connect_timeout_ms` as a duration.
    pub fn connect_timeout(&self) -> Duration {
        Duration::from_millis(self.connect_timeout_ms)
    }

    fn validate(&self) -> anyhow::Result<()> {
        let Self { heartbeat_interval_ms, failure_timeout_ms, election_timeout_ms, connect_timeout_ms, .. } = *self;
        ensure!(
            heartbeat_interval_ms > 0 && election_timeout_ms > 0 && connect_timeout_ms > 0,
            "heartbeat_interval_ms, election_timeout_ms and connect_timeout_ms must be positive"
        );
        ensure!(
            failure_timeout_ms / 2 >= heartbeat_interval_ms,
            "failure_timeout_ms ({failure_timeout_ms}) must be at least twice heartbeat_interval_ms \
             ({heartbeat_interval_ms})"
        );
        ensure!(
            self.replacement_timeout_ms >= MIN_REPLACEMENT_TIMEOUT_MS,
            "replacement_timeout_ms ({}) must be at least {MIN_REPLACEMENT_TIMEOUT_MS}",
            self.replacement_timeout_ms
        );
        Ok(())
    }
}

/// One node. Addresses are `HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub id: NodeId,
    /// What other nodes dial.
    pub address: String,
    /// What HTTP clients dial.
    pub api_address: String,
    /// Where the node listens for other nodes, if not on `address`.
    pub listen_address: Option<String>,
    /// Where the node listens for HTTP, if not on `api_address`.
    pub api_listen_address: Option<String>,
    /// Set for the nodes that `cluster up` starts on this machine; relative to the configuration file.
    #[serde(rename = "data_dir")]
    pub data_directory: Option<PathBuf>,
}

impl NodeConfig {
    /// Returns the host of `address`.
    pub fn get_peer_host(&self) -> &str {
        self.address.rsplit_once(':').map_or("", |(host, _)| host)
    }

    /// The address to bind for connections from other nodes.
    pub fn get_listen_address(&self) -> &str {
        self.listen_address.as_deref().unwrap_or(&self.address)
    }

    /// The address to bind for HTTP.
    pub fn get_api_listen_address(&self) -> &str {
        self.api_listen_address.as_deref().unwrap_or(&self.api_address)
    }

    /// The API is plain HTTP only if it is both bound and dialed on loopback.
    pub fn is_api_encrypted(&self) -> bool {
        let is_loopback = |text: &str| text.parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback());
        !(is_loopback(&self.api_address) && is_loopback(self.get_api_listen_address()))
    }

    /// The base URL of the API, with no trailing slash.
    pub fn get_api_url(&self) -> String {
        format!("{}://{}", if self.is_api_encrypted() { "https" } else { "http" }, self.api_address)
    }

    /// The host of `api_address`, without the brackets of an IPv6 address.
    pub fn get_api_host(&self) -> &str {
        self.api_address.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']))
    }
}

impl ClusterConfig {
    /// Reads and validates the file at `path`, or `cluster.toml` in it if it is a directory.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let path = std::path::absolute(if path.is_dir() { path.join(CONFIG_FILE_NAME) } else { path.to_owned() })?;
        let describe_error = || format!("invalid cluster configuration {}", path.display());
        let config: Self = toml::from_str(&read_text(&path)?).with_context(describe_error)?;
        config.validate().with_context(describe_error)?;
        Ok(Self { path, ..config })
    }

    /// Writes the file at `self.path`, atomically.
    pub fn save(&self) -> anyhow::Result<()> {
        self.validate()?;
        write_durably(&self.path, &toml::to_string(self)?, PUBLIC_MODE)
    }

    pub(crate) fn validate(&self) -> anyhow::Result<()> {
        let format_version = self.format_version;
        ensure!(format_version == FORMAT_VERSION, "format_version is {format_version}, expected {FORMAT_VERSION}");
        ensure!(self.get_nodes(Role::Controller).next().is_some(), "nodes contains no controller");
        let mut ids = HashSet::new();
        for node in &self.nodes {
            ensure!(ids.insert(node.id), "duplicate node ID {}", node.id);
            for address in [&node.address, &node.api_address] {
                let parts = address.rsplit_once(':');
                let is_valid = parts.is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
                ensure!(is_valid, "invalid address `{address}` of {}: expected HOST:PORT", node.id);
            }
        }
        self.settings.validate()
    }

    /// The directory that contains the file.
    pub fn directory(&self) -> &Path {
        self.path.parent().unwrap_or(Path::new("/"))
    }

    /// The credentials beside the file.
    pub fn credentials(&self) -> Credentials {
        Credentials::new(self.directory())
    }

    /// The node with this ID, or an error that names it.
    pub fn get_node(&self, id: NodeId) -> anyhow::Result<&NodeConfig> {
        self.nodes.iter().find(|node| node.id == id).with_context(|| format!("no node {id} in {}", self.path.display()))
    }

    /// The nodes with this role.
    pub fn get_nodes(&self, role: Role) -> impl Iterator<Item = &NodeConfig> {
        self.nodes.iter().filter(move |node| node.id.role == role)
    }

    /// The absolute data directory of a node that `cluster up` manages.
    pub fn get_data_directory(&self, node: &NodeConfig) -> Option<PathBuf> {
        node.data_directory.as_ref().map(|path| self.directory().join(path))
    }
}
