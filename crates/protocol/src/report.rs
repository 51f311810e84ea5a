//! What workers report about their tables.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use metaroute_analysis::{Lookup, PhaseReport, RouteRow};
pub use metaroute_engine::Totals;
use metaroute_engine::{FibEntry, Selection, ShardAudit};
use metaroute_network::{DestinationId, Network, RouterId};
use serde::{Deserialize, Serialize};

use crate::{Connectivity, Outage, Placement, Plane, Roster, ShardId, StateKey, WorkerId};

/// The most (prefix, router) pairs in one [`Query::Routes`].
pub const MAX_ROUTE_COUNT: usize = 4_000_000;
/// After this time, a read other than an audit stops waiting for the convergence with workers or sessions that have returned.
/// It answers from the stable state without them, whose routes are still in use.
pub const RETURN_TIMEOUT: Duration = Duration::from_secs(3);

/// Names one agreement of a connected component on its members and configuration. The greatest wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ViewId {
    pub counter: u64,
    /// The shard that started the view: the root of its spanning tree.
    pub root: ShardId,
    pub root_boot_id: u64,
}

/// The state of one table on one worker.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableStatus {
    pub version: u64,
    pub epoch: u64,
    /// False until the first convergence of a worker that has started or woken.
    pub has_routes: bool,
    /// `Some` while the worker's whole component is quiescent.
    pub convergence: Option<Convergence>,
}

/// One worker's audited part of a quiescent component.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Convergence {
    pub view: ViewId,
    pub plane: Plane,
    /// The neighbors in the placement that are connected in this view.
    pub peers: Vec<ShardId>,
    /// The other neighbors. One that is not stopped indicates a partition.
    pub missing_peers: Vec<ShardId>,
    /// Of the worker's own routers. `route_change_count` covers the current version and epoch.
    pub totals: Totals,
}

/// Sums `tables`, if all have converged at `version` and `epoch`, and every connected peer is listed in the same view.
pub fn merge_tables(tables: &BTreeMap<ShardId, &TableStatus>, version: u64, epoch: u64) -> Option<Totals> {
    let mut audit = ShardAudit::default();
    for table in tables.values() {
        let convergence = table.convergence.as_ref().filter(|_| (table.version, table.epoch) == (version, epoch))?;
        for peer in &convergence.peers {
            tables.get(peer)?.convergence.as_ref().filter(|other| other.view == convergence.view)?;
        }
        audit.merge(&ShardAudit::from_totals(convergence.plane, convergence.totals.clone()));
    }
    Some(audit.totals)
}

/// What to read from the active tables of a connected component.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Query {
    /// The totals of the audit that ended the convergence.
    Totals,
    /// The totals of a new audit of the stored tables.
    Audit,
    /// The selections of every live router for these prefixes and addresses. With a key, they are from that state of an
    /// earlier read if it is still kept.
    Routes(Vec<Lookup>, Option<StateKey>),
}

impl Query {
    /// Whether [`RETURN_TIMEOUT`] applies.
    pub fn accepts_previous_state(&self) -> bool {
        *self != Self::Audit
    }

    /// Returns the earlier state that the query asks for.
    pub fn get_state_key(&self) -> Option<StateKey> {
        if let Self::Routes(_, key) = *self { key } else { None }
    }

    /// Fails if the query covers more than [`MAX_ROUTE_COUNT`] pairs.
    pub fn check_size(&self, network: &Network) -> Result<(), ReadError> {
        let Self::Routes(lookups, _) = self else { return Ok(()) };
        let route_count = find_destinations(network, lookups).len().max(lookups.len()) * network.router_count();
        if route_count > MAX_ROUTE_COUNT { Err(ReadError::TooLarge { route_count }) } else { Ok(()) }
    }
}

/// Returns the distinct destinations that `lookups` match, in ascending order.
pub fn find_destinations(network: &Network, lookups: &[Lookup]) -> Vec<DestinationId> {
    let destinations: BTreeSet<_> = lookups.iter().flat_map(|lookup| lookup.find_destinations(network)).collect();
    destinations.into_iter().collect()
}

/// A read of the component of the worker that receives it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadRequest {
    pub query: Query,
    /// The read waits until the active table has a later epoch, or this epoch and at least this version. The epoch
    /// decides, because a restore raises it and lowers the version.
    pub min_version: u64,
    pub min_epoch: u64,
    pub timeout: Duration,
}

/// A consistent snapshot: the stable state of one view, which the answering worker was in after the read started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ViewReport {
    pub version: u64,
    pub epoch: u64,
    pub connectivity: Connectivity,
    /// Whether the worker that received the read is in contact with a quorum.
    pub has_quorum: bool,
    /// Whether a rollout may have skipped that worker.
    pub is_version_unconfirmed: bool,
    /// The longest time on any member from the last disturbance to quiescence.
    pub convergence_time: Duration,
    pub audit: ShardAudit,
    /// For [`Query::Routes`]: those of each member.
    pub fib_entries: Vec<ShardFibEntries>,
}

/// The entries of the live routers of one shard, for the destinations of a query that are in its plane.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardFibEntries {
    pub destinations: Vec<DestinationId>,
    /// Each has one entry for each of `destinations`.
    pub routers: Vec<(RouterId, Vec<FibEntry>)>,
}

impl ViewReport {
    /// Adds the report of other members at the same version and epoch.
    pub fn merge(&mut self, other: Self) {
        self.connectivity.merge(other.connectivity);
        self.convergence_time = self.convergence_time.max(other.convergence_time);
        self.audit.merge(&other.audit);
        self.fib_entries.extend(other.fib_entries);
    }

    /// Converts the totals. `network` must be that of `self.epoch`.
    pub fn to_phase_report(&self, network: &Network) -> PhaseReport {
        let mut phase = PhaseReport::from_totals(
            &self.audit.to_totals(),
            self.version,
            self.convergence_time.as_secs_f64(),
            network,
        );
        phase.violations.extend(self.audit.imbalances.keys().take(10).map(|[sender, receiver]| {
            format!("the routes that shard {receiver} has received differ from those that shard {sender} has selected")
        }));
        phase
    }

    /// Assembles the paths for the `lookups` of the query from the next hops. `network` must be that of `self.epoch`. A row is
    /// omitted if the report lacks its router for some destination of its lookup.
    pub fn list_routes<'a>(&'a self, network: &'a Network, lookups: &'a [Lookup]) -> impl Iterator<Item = RouteRow> {
        let (destinations, router_count) = (find_destinations(network, lookups), network.router_count());
        let (mut entries, mut is_hosted) = (vec![None; destinations.len() * router_count], vec![false; router_count]);
        let find_row = move |destination| destinations.binary_search(&destination).ok().map(|row| row * router_count);
        for shard in &self.fib_entries {
            let rows = Vec::from_iter(shard.destinations.iter().map(|&destination| find_row(destination)));
            for (router, values) in &shard.routers {
                is_hosted[router.index()] = true;
                let cells = rows.iter().zip(values).filter_map(|(row, value)| Some(((*row)? + router.index(), value)));
                cells.for_each(|(index, value)| entries[index] = Some(value));
            }
        }
        let find_entry =
            Arc::new(move |router: RouterId, destination| entries[find_row(destination)? + router.index()]);
        let get_version = {
            let find_entry = find_entry.clone();
            move |router: RouterId, destinations: &[DestinationId]| {
                let has_routes = destinations.iter().all(|&destination| find_entry(router, destination).is_some());
                (is_hosted[router.index()] && has_routes).then_some(self.version)
            }
        };
        metaroute_analysis::list_routes(network, lookups, get_version, move |router, destination| {
            find_entry(router, destination).map_or(Selection::Prohibited.into(), FibEntry::clone)
        })
    }
}

/// A report with the network that its indexes refer to.
#[derive(Clone, Debug)]
pub struct LocalReport {
    pub report: ViewReport,
    pub network: Network,
    pub placement: Arc<Placement>,
    /// Empty in an output of routing, which knows only shards.
    pub roster: Arc<Roster>,
}

impl LocalReport {
    /// Lists what the intended network has up and the report lacks.
    pub fn describe_outage(&self) -> Outage {
        self.report.connectivity.describe_outage(&self.network, &self.placement, &self.roster)
    }

    /// Fails if the report covers no shard.
    pub fn require_members(&self) -> Result<(), ReadError> {
        if self.report.connectivity.members.is_empty() { Err(ReadError::NoWorkers) } else { Ok(()) }
    }
}

/// Why a read has no report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ReadError {
    #[error("the worker is recovering and has no routes yet")]
    Recovering,
    #[error("worker-{0} hosts no routers: it is a standby, was evicted, or has not been added; ask one that does")]
    NotMember(WorkerId),
    #[error(
        "no worker hosts routes, or the answering node reaches none that does; `status` shows the state of each worker"
    )]
    NoWorkers,
    #[error("version {version} did not converge before the timeout")]
    NotConverged { version: u64 },
    #[error("the worker is busy: too many reads are pending")]
    Busy,
    #[error("the read covers {route_count} (prefix, router) pairs; the limit is {MAX_ROUTE_COUNT}")]
    TooLarge { route_count: usize },
}
