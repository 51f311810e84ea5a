//! The conditions under which a version is committed and counts as deployed.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use metaroute_protocol::{
    Configuration, NodeState, ShardId, TableStatus, Totals, WorkerId, WorkerStatus, merge_tables,
};
use metaroute_transport::NodeId;

/// The most workers that one message names.
const MAX_NAMED_COUNT: usize = 5;

/// The host of a shard as the leader sees it. No other worker takes part in a rollout.
pub(super) struct HostView<'a> {
    pub(super) shard: ShardId,
    pub(super) id: WorkerId,
    pub(super) state: NodeState,
    /// `None` if the last one is of another generation.
    pub(super) status: Option<&'a WorkerStatus>,
    pub(super) successor: Option<WorkerId>,
}

/// Why a step of a rollout cannot end yet.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct WaitReason {
    pub(super) message: String,
    pub(super) workers: Vec<WorkerId>,
}

/// Fails, with the message that `describe` makes of their names, if there are any `workers`.
fn require_none(
    workers: impl Iterator<Item = WorkerId>,
    describe: impl FnOnce(String) -> String,
) -> Result<(), WaitReason> {
    let workers: Vec<_> = workers.collect();
    if workers.is_empty() {
        return Ok(());
    }
    let mut names = workers.iter().take(MAX_NAMED_COUNT).map(|&id| NodeId::from(id)).join(", ");
    if workers.len() > MAX_NAMED_COUNT {
        names += &format!(" and {} more", workers.len() - MAX_NAMED_COUNT);
    }
    Err(WaitReason { message: describe(names), workers })
}

/// Requires that some worker is up, and that every other one is up or stopped.
pub(super) fn check_health(workers: &[HostView]) -> Result<(), WaitReason> {
    let list_workers = |state| workers.iter().filter(move |worker| worker.state == state).map(|worker| worker.id);
    let unreachable = || workers.iter().filter(|worker| worker.state == NodeState::Unreachable);
    require_none(unreachable().filter(|worker| worker.successor.is_none()).map(|worker| worker.id), |names| {
        format!(
            "cannot reach {names}: wait for the partition to heal, or run `cluster mark-stopped ID` if the machine is \
             off, or `cluster evict ID` if it is permanently lost"
        )
    })?;
    require_none(list_workers(NodeState::Unreachable), |names| {
        format!("cannot reach {names}: a standby is taking over")
    })?;
    if let Some((id, error)) = workers
        .iter()
        .filter(|worker| worker.state != NodeState::Stopped)
        .find_map(|worker| Some((worker.id, worker.status?.error.as_ref()?)))
    {
        require_none([id].into_iter(), |name| format!("{name} reports: {error}"))?;
    }
    require_none(list_workers(NodeState::Recovering), |names| format!("the recovery of {names} has not finished"))?;
    if !workers.is_empty() && list_workers(NodeState::Up).next().is_none() {
        return Err(WaitReason {
            message: "every worker that hosts routers is stopped".to_owned(),
            workers: Vec::new(),
        });
    }
    Ok(())
}

/// Fails if a table that `get_table` selects has converged without a link between two workers that are not stopped.
pub(super) fn check_connections(
    workers: &[HostView],
    get_table: impl Fn(&WorkerStatus) -> Option<&TableStatus> + Copy,
) -> Result<(), WaitReason> {
    let required = || workers.iter().filter(|worker| worker.state != NodeState::Stopped);
    let required_shards = BTreeSet::from_iter(required().map(|worker| worker.shard));
    let partitioned = required().filter(|worker| {
        let convergence = worker.status.and_then(get_table).and_then(|table| table.convergence.as_ref());
        convergence
            .is_some_and(|convergence| convergence.missing_peers.iter().any(|peer| required_shards.contains(peer)))
    });
    require_none(partitioned.map(|worker| worker.id), |names| format!("a partition separates {names}"))
}

/// Returns the totals of the running network, if every worker that is not stopped has converged `configuration` in the
/// table that `get_table` selects, and no link between two such workers is down.
pub(super) fn collect_acknowledgments(
    workers: &[HostView],
    configuration: &Configuration,
    get_table: impl Fn(&WorkerStatus) -> Option<&TableStatus> + Copy,
) -> Result<Totals, WaitReason> {
    check_health(workers)?;
    let &Configuration { version, epoch, .. } = configuration;
    let required = || workers.iter().filter(|worker| worker.state != NodeState::Stopped);
    let tables: BTreeMap<_, _> = required()
        .filter_map(|worker| Some((worker.shard, get_table(worker.status?)?)))
        .filter(|(_, table)| (table.version, table.epoch) == (version, epoch) && table.convergence.is_some())
        .collect();
    let pending = required().filter(|worker| !tables.contains_key(&worker.shard)).map(|worker| worker.id);
    require_none(pending, |names| format!("version {version} lacks the acknowledgment of {names}"))?;
    check_connections(workers, get_table)?;
    merge_tables(&tables, version, epoch).filter(|_| !tables.is_empty()).ok_or_else(|| WaitReason {
        message: "the workers do not agree on their connections".to_owned(),
        workers: Vec::new(),
    })
}
