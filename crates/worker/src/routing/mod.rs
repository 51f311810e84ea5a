//! The routing state machine of a worker: its active and prepared tables.
//!
//! It does no I/O and has no timer. Inputs are only buffered, and each poll computes, so a driver that handles all
//! pending inputs before it polls never computes for a view that has already ended.

mod convergence;
mod credit;
mod groups;
mod host_graph;
mod message;
mod peer_sessions;
mod reads;
mod route_log;
mod strategy;
mod table;
mod view;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub use message::TableMessage;
pub use peer_sessions::PeerState;
pub use route_log::{RouteLog, StableRoutes};

use self::route_log::{RoutesKey, read_routes};
use self::{message::Body, peer_sessions::PeerSessions, reads::Reads, table::VersionTable};
use crate::{Caches, Snapshot};
use metaroute_engine::{Checkpoint, CheckpointId};
use metaroute_policy::catch_panic;
use metaroute_protocol::{
    BlobStore, CompiledReference, Configuration, LocalReport, ReadError, ReadRequest, ShardId, TableStatus, WorkerId,
};

/// The stored configurations to run, with their blobs.
#[derive(Clone, Debug, Default)]
pub struct TableSet {
    pub active: Option<Configuration>,
    pub prepared: Option<Configuration>,
    /// The sources of a configuration without one are compiled here.
    pub compiled: Vec<CompiledReference>,
    pub blobs: BlobStore,
    /// Whether the worker hosts a shard, but is recovering. It then has no tables, and keeps its last routes for the next one.
    pub is_recovering: bool,
}

/// What [`Worker`](crate::Worker) tells [`Routing`].
#[derive(Debug)]
pub enum RoutingInput {
    Configure(Box<TableSet>),
    /// As `Configure`, but discards all routes and models. Both tables are compiled and converged again.
    Rebuild(Box<TableSet>),
    /// The worker now hosts this shard. Its tables are dropped, and a `Configure` follows.
    ChangeShard(ShardId),
    PeerState(ShardId, PeerState),
    Message(ShardId, TableMessage),
    Read(u64, ReadRequest),
    /// The read has waited for [`RETURN_TIMEOUT`](metaroute_protocol::RETURN_TIMEOUT).
    AcceptPreviousState(u64),
    CancelRead(u64),
}

/// What [`Routing`] tells [`Worker`](crate::Worker).
#[derive(Debug)]
pub enum RoutingOutput {
    Message { peer: ShardId, session: u64, message: TableMessage },
    Status(Box<RoutingStatus>),
    Read(u64, Result<Box<LocalReport>, ReadError>),
}

/// The state of both tables.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RoutingStatus {
    /// The number of `Configure`, `Rebuild` and `PeerState` inputs that this status reflects.
    pub change_count: u64,
    pub active: Option<TableStatus>,
    pub prepared: Option<TableStatus>,
    /// Why a table could not be built.
    pub error: Option<String>,
}

/// The routing state machine. It computes on the current rayon pool.
pub struct Routing {
    caches: Arc<Caches>,
    sessions: PeerSessions,
    pending_tables: Option<Box<TableSet>>,
    active: Option<VersionTable>,
    prepared: Option<VersionTable>,
    /// While there is no active table: the routes from before a pause or a restart.
    retained_routes: Option<Checkpoint>,
    /// Of the routes that [`Self::take_new_routes`] has last seen, and of those that are stored.
    seen_routes_id: Option<CheckpointId>,
    stored_routes_key: Option<RoutesKey>,
    error: Option<String>,
    reads: Reads,
    is_rebuild_pending: bool,
    change_count: u64,
    status: RoutingStatus,
}

impl Routing {
    /// Creates the routing of worker `local`, with no tables.
    pub fn new(local: ShardId, boot_id: u64, caches: Arc<Caches>) -> Self {
        Self {
            caches,
            sessions: PeerSessions::new(local, boot_id),
            pending_tables: None,
            active: None,
            prepared: None,
            retained_routes: None,
            seen_routes_id: None,
            stored_routes_key: None,
            error: None,
            reads: Reads::default(),
            is_rebuild_pending: false,
            change_count: 0,
            status: RoutingStatus::default(),
        }
    }

    /// Lets the first table continue from the routes in `log`, if they are those of worker `id` for its stored manifest.
    pub fn restore_routes(&mut self, id: WorkerId, log: &[u8], Snapshot { state, blobs }: &Snapshot) {
        let assignment = state.roster.as_ref().and_then(|roster| roster.find_assignment(id));
        let Some((active, shard)) = state.get_active().zip(assignment.map(|assignment| assignment.shard)) else {
            return;
        };
        let build_setup = || {
            let table =
                VersionTable::build((None, None), active.clone(), (&state.compiled, blobs), &self.caches, shard);
            Arc::into_inner(table.ok()?.setup?)
        };
        let key = RoutesKey::new(shard, active, &state.compiled);
        self.retained_routes = catch_panic(|| read_routes(log, &key, build_setup)).ok().flatten();
        self.stored_routes_key = self.retained_routes.as_ref().and(Some(key));
        tracing::info!(is_usable = self.retained_routes.is_some(), "read the stored routes");
    }

    /// Returns the routes of each stable state of the active table once, for a [`RouteLog`]. Those of an outage do not replace
    /// the ones from before it, which the peers will go back to.
    pub fn take_new_routes(&mut self) -> Option<StableRoutes> {
        let table = self.active.as_ref()?;
        let checkpoint = table.get_previous_state()?.checkpoint()?;
        (self.seen_routes_id.replace(checkpoint.id()) != Some(checkpoint.id())).then_some(())?;
        let key = table.create_routes_key(self.sessions.local);
        let is_new_key = self.stored_routes_key.replace(key.clone()).as_ref() != Some(&key);
        (is_new_key || table.checkpoint_before_outage.is_none())
            .then(|| StableRoutes { key, checkpoint: checkpoint.clone() })
    }

    /// Buffers one input, without computing.
    pub fn handle_input(&mut self, input: RoutingInput) {
        let mut tables = self.active.iter_mut().chain(&mut self.prepared);
        self.is_rebuild_pending |= matches!(input, RoutingInput::Rebuild(_));
        match input {
            RoutingInput::Configure(table_set) | RoutingInput::Rebuild(table_set) => {
                self.change_count += 1;
                self.pending_tables = Some(table_set);
            }
            RoutingInput::ChangeShard(shard) => (self.sessions.local, self.active, self.prepared) = (shard, None, None),
            RoutingInput::PeerState(peer, state) => {
                self.change_count += 1;
                self.sessions.set_state(peer, state);
                self.reads.handle_peer_change(peer);
                tables.for_each(|table| table.handle_peer_change(peer));
            }
            RoutingInput::Message(peer, message) => match message.body {
                Body::Join(join) => self.sessions.insert_join(peer, message.header, join),
                Body::Leave => self.sessions.remove_join(peer, message.header.version),
                Body::Read { key, message: body } => self.reads.handle_message(peer, (key, message.header), body),
                _ => {
                    if let Some(table) = tables.find(|table| table.version() == message.header.version) {
                        table.handle_message(peer, message);
                    }
                }
            },
            RoutingInput::Read(number, request) => self.reads.insert_request(number, request),
            RoutingInput::AcceptPreviousState(number) => self.reads.accept_previous_state(number),
            RoutingInput::CancelRead(number) => drop(self.reads.requests.remove(&number)),
        }
    }

    /// Returns the next output of the steps taken so far.
    pub fn poll_output(&mut self) -> Option<RoutingOutput> {
        self.sessions.outputs.pop_front()
    }

    /// Computes one step, and returns false if there is nothing to do. Poll all outputs after each step.
    pub fn run_step(&mut self, now: Duration) -> bool {
        // Reads go first, so that a state is read before the next events end its view.
        let has_progress = self.reads.run_step(now, self.active.as_ref(), self.prepared.as_ref(), &mut self.sessions)
            || self.pending_tables.take().map(|table_set| self.configure_tables(*table_set)).is_some()
            || self.advance_tables(now);
        self.update_status();
        has_progress || !self.sessions.outputs.is_empty()
    }

    /// The prepared table continues from the active one, so it waits until that has converged.
    fn advance_tables(&mut self, now: Duration) -> bool {
        let Self { active, prepared, sessions, .. } = self;
        if active.as_mut().is_some_and(|table| table.run_step(now, None, sessions)) {
            return true;
        }
        let base = active.as_ref().filter(|table| table.get_current_state().is_some());
        let Some(table) = prepared.as_mut().filter(|_| base.is_some() == active.is_some()) else { return false };
        let version = table.version();
        // Every worker prepares a version before its verdict is known, so a panic here would stop the whole network.
        catch_panic(|| table.run_step(now, base, sessions)).unwrap_or_else(|error| {
            self.prepared = None;
            self.report_table_error(version, &error.into());
            true
        })
    }

    fn report_table_error(&mut self, version: u64, error: &anyhow::Error) {
        tracing::error!(version, "cannot build the table: {error:#}");
        self.error = Some(format!("cannot build the table of version {version}: {error:#}"));
        self.sessions.broadcast_leave(version);
    }

    /// Tables are matched by version, so an activation only moves the prepared table.
    fn configure_tables(&mut self, TableSet { active, prepared, compiled, blobs, is_recovering }: TableSet) {
        let keeps_routes = !std::mem::take(&mut self.is_rebuild_pending);
        if !keeps_routes {
            self.caches.discard_executor();
        }
        let old_active = self.active.as_ref().filter(|_| keeps_routes);
        let (stable, setup) = old_active.map(|table| (table.stable.clone(), table.setup.clone())).unwrap_or_default();
        let retained = self.retained_routes.take().filter(|_| keeps_routes);
        let setup = setup.or_else(|| Some(retained.as_ref()?.setup().clone()));
        let retained = old_active.and_then(VersionTable::find_last_routes).cloned().or(retained);
        let checkpoint_before_outage = old_active.and_then(|table| table.checkpoint_before_outage.clone());
        let mut tables = BTreeMap::new();
        for table in self.active.take().into_iter().chain(self.prepared.take()) {
            if keeps_routes
                && active.iter().chain(&prepared).any(|configuration| configuration.version == table.version())
            {
                tables.insert(table.version(), table);
            } else {
                self.sessions.broadcast_leave(table.version());
            }
        }
        self.error = None;
        [self.active, self.prepared] = [(active, false), (prepared, true)].map(|(configuration, is_prepared)| {
            let configuration = configuration?;
            let version = configuration.version;
            let bases = (tables.remove(&version), setup.as_deref());
            let build_table =
                || VersionTable::build(bases, configuration, (&compiled, &blobs), &self.caches, self.sessions.local);
            let result = match is_prepared {
                true => catch_panic(build_table).unwrap_or_else(|error| Err(error.into())),
                false => build_table(),
            };
            result.inspect_err(|error| self.report_table_error(version, error)).ok()
        });
        match &mut self.active {
            Some(table) if table.stable.is_none() => {
                table.retained_routes = retained.filter(|_| stable.is_none());
                (table.stable, table.checkpoint_before_outage) = (stable, checkpoint_before_outage);
            }
            Some(_) => {}
            None => self.retained_routes = retained.filter(|_| is_recovering),
        }
    }

    fn update_status(&mut self) {
        let [active, prepared] =
            [&self.active, &self.prepared].map(|table| table.as_ref().map(|table| table.get_status(&self.sessions)));
        let mut tables = self.active.iter().chain(&self.prepared);
        let error =
            self.error.clone().or_else(|| tables.find_map(|table| table.describe_encoding_mismatch(&self.sessions)));
        let status = RoutingStatus { change_count: self.change_count, active, prepared, error };
        if status != self.status && self.pending_tables.is_none() {
            self.status = status.clone();
            self.sessions.outputs.push_back(RoutingOutput::Status(Box::new(status)));
        }
    }
}
