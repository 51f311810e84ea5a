//! The state of the cluster.

use metaroute_transport::{ClusterConfig, NodeId, Role};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One controller's knowledge of the leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Leadership {
    #[schema(value_type = Option<String>)]
    pub leader: Option<NodeId>,
    /// The Raft term.
    pub term: u64,
}

/// The versions, nodes and work in progress.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// 0 before the first rollout.
    pub deployed_version: u64,
    pub committed_version: u64,
    /// The name of the committed policy.
    pub policy_name: String,
    /// Whether the answering node is in contact with a quorum of controllers.
    pub has_quorum: bool,
    /// False if the answering worker holds no lease, so a rollout may have skipped it. A standby never holds one.
    pub is_version_confirmed: bool,
    /// Why the running network may have wrong routes, until a run from empty tables agrees with it.
    pub mismatch: Option<String>,
    /// Whether the running network is quiescent, and has every router and link that the intended network has up.
    pub converged: bool,
    /// Whether the workers that host routes have finished exchanging them.
    pub is_quiescent: bool,
    /// The `Metaroute-State-Id` of the running network. Null unless it is quiescent and a controller answers.
    pub state_id: Option<String>,
    pub outage: Outage,
    /// The (prefix, live router) pairs of the running network. Both are null while they are changing, and if only
    /// unreachable workers may host routes.
    pub routed_count: Option<u64>,
    pub prohibited_count: Option<u64>,
    /// The routers in the inventory, whichever nodes are listed; 0 if the node has no inventory yet.
    pub router_count: usize,
    pub nodes: Vec<NodeStatus>,
    /// The workers whose IDs cannot be used again. Empty in the answer of a worker.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub evicted_workers: Vec<NodeId>,
    /// Null in the answer of a worker.
    #[serde(default)]
    pub fleet: Option<FleetStatus>,
    /// The injected events in force: all of links and routers, and the first 100 announcements and withdrawals.
    pub events: Vec<String>,
    /// The number of all events in force.
    pub event_count: usize,
    /// Identifies the events in force. Empty if there are none, and in the status of a worker.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub events_hash: String,
    /// Identifies the stored assertions, as in a verdict. Empty in the answer of a worker.
    #[serde(default)]
    pub assertions_hash: String,
    /// The rollouts that are neither deployed nor refused yet, oldest first.
    pub rollouts: Vec<RolloutStatus>,
}

/// The workers that fail, and what replaces them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FleetStatus {
    /// The workers without routers, whatever their state.
    pub standby_count: usize,
    /// Those of them that can replace a host now.
    pub available_standby_count: usize,
    /// Whether so many hosts are silent that none is replaced.
    pub is_partitioned: bool,
    /// Why no rollout can be committed now.
    pub rollout_blocker: Option<String>,
    pub faulty_workers: Vec<FaultyWorker>,
    /// The latest moves of routers to a standby, oldest first.
    pub replacements: Vec<Replacement>,
}

/// Why a worker should host no routers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum WorkerFault {
    /// The leader does not hear it: it is dead, stopped, paused or cut off.
    Silent,
    /// It keeps restarting or being paused.
    Restarting,
    /// It reports an error, such as a full disk.
    Failing,
    /// It gets less than a quarter of the CPU time that the median worker gets.
    Slow,
}

/// A worker with a fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FaultyWorker {
    #[schema(value_type = String)]
    pub id: NodeId,
    pub fault: WorkerFault,
    pub is_host: bool,
    /// The standby that prepares to take its routers.
    #[schema(value_type = Option<String>)]
    pub successor: Option<NodeId>,
}

/// An automatic move of the routers of `worker` to `successor`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Replacement {
    /// In RFC 3339.
    #[schema(value_type = String, format = DateTime)]
    pub time: jiff::Timestamp,
    #[schema(value_type = String)]
    pub worker: NodeId,
    #[schema(value_type = String)]
    pub successor: NodeId,
    pub fault: WorkerFault,
}

/// What the intended network has up and the running network lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outage {
    /// The hosts that have no routes, or that the answering node does not reach.
    #[schema(value_type = Vec<String>)]
    pub workers: Vec<NodeId>,
    /// The routers of `workers`.
    pub routers: Vec<String>,
    /// The two routers of each link that is down because their workers run but cannot reach each other.
    pub links: Vec<[String; 2]>,
    /// The workers on each side of a split. Empty if the workers that host routes are all connected.
    #[schema(value_type = Vec<Vec<String>>)]
    pub partitions: Vec<Vec<NodeId>>,
}

impl Outage {
    /// Returns true if no router and no link is missing.
    pub fn is_empty(&self) -> bool {
        self.routers.is_empty() && self.links.is_empty()
    }
}

/// The health of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum NodeState {
    Up,
    /// It is catching up, and neither votes nor gives routes.
    Recovering,
    /// It is silent: dead, paused or partitioned. If it hosts routers, it delays rollouts until it is replaced.
    Unreachable,
    /// It is known not to run. Rollouts skip it.
    Stopped,
}

/// One node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    #[schema(value_type = String)]
    pub id: NodeId,
    #[schema(value_type = String)]
    pub role: Role,
    pub state: NodeState,
    /// The last known process ID, on the node's machine.
    pub pid: Option<u32>,
    pub address: String,
    /// The base URL of the node's HTTP API.
    pub api_url: Option<String>,
    pub data_dir: Option<String>,
    pub is_leader: bool,
    /// The version that a host forwards by, or that a standby has stored.
    pub version: Option<u64>,
    /// The routers placed on a worker, whatever its state. With several planes, each is listed at only one of its workers.
    pub routers: Vec<String>,
    /// The number of all routers placed on a worker.
    pub router_count: usize,
    /// The plane of a host, counted from 0.
    pub plane: Option<u32>,
    /// A fault that the node reports, such as a full disk.
    pub error: Option<String>,
}

impl NodeStatus {
    /// Fills in what `config` says about node `id`, if it lists it.
    pub fn new(config: &ClusterConfig, id: NodeId, state: NodeState) -> Self {
        let node = config.get_node(id).ok();
        Self {
            id,
            role: id.role,
            state,
            pid: None,
            address: node.map(|node| node.address.clone()).unwrap_or_default(),
            api_url: node.map(|node| node.get_api_url()),
            data_dir: node.and_then(|node| config.get_data_directory(node)).map(|path| path.display().to_string()),
            is_leader: false,
            version: None,
            routers: Vec::new(),
            router_count: 0,
            plane: None,
            error: None,
        }
    }
}

/// A rollout in progress.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RolloutStatus {
    pub request_id: String,
    pub author: String,
    pub message: String,
    pub policy_name: String,
    pub version: Option<u64>,
    /// `queued`, `verifying`, `preparing` or `activating`.
    pub stage: String,
    /// The workers whose acknowledgment of this stage is outstanding.
    #[schema(value_type = Vec<String>)]
    pub pending_workers: Vec<NodeId>,
}

/// What made the running network converge again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ConvergenceCause {
    #[default]
    Rollout,
    Events,
    /// Routers moved, because a worker was added or evicted.
    Placement,
    /// A worker, or a connection between two, was lost.
    Failure,
    /// A worker or a connection returned.
    Recovery,
}

/// One convergence of the running network, after a rollout, an event or a fault.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ConvergenceSample {
    /// When the network became quiescent, in RFC 3339.
    #[schema(value_type = String, format = DateTime)]
    pub time: jiff::Timestamp,
    pub cause: ConvergenceCause,
    pub version: u64,
    pub convergence_seconds: f64,
    pub route_change_count: u64,
    pub routed_count: u64,
    pub prohibited_count: u64,
}

impl ConvergenceSample {
    /// The length of the convergence history.
    pub const MAX_COUNT: usize = 300;
}
