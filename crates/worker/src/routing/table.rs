//! The routes of one version on one worker, taken from view to view.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use metaroute_analysis::Lookup;
use metaroute_engine::{Model, Shard, Totals};
use metaroute_network::Network;
use metaroute_protocol::{
    Blob, BlobStore, ComponentReport, Configuration, Convergence, LocalReport, NetworkCache, Placement, Query,
    ReadError, ReadRequest, TableStatus, WorkerId, find_destinations,
};

use super::message::Body;
use super::peer_sessions::PeerSessions;
use super::reads::ComponentReads;
use super::rounds::Rounds;
use super::view::{TableIdentity, View};
use crate::{RoutingOutput, TableMessage};

/// Everything that is discarded when a view ends.
struct ViewState {
    view: View,
    rounds: Rounds,
    component_reads: ComponentReads,
    /// The audited totals and the time to reach them, once every group has closed.
    outcome: Option<(Totals, Duration)>,
}

pub(super) struct VersionTable {
    configuration: Configuration,
    identity: TableIdentity,
    placement: Arc<Placement>,
    shard: Shard,
    state: Option<ViewState>,
    /// When the table last stopped being converged.
    convergence_start_time: Option<Duration>,
}

impl VersionTable {
    /// Builds the table of `configuration`, and keeps the routes of `previous`, which has the same version.
    pub(super) fn build(
        previous: Option<Self>,
        configuration: Configuration,
        blobs: &BlobStore,
        networks: &NetworkCache,
        local: WorkerId,
    ) -> anyhow::Result<Self> {
        let get_basis = |configuration: &Configuration| (configuration.sources, configuration.network.inventory);
        let previous = match previous {
            Some(table) if table.configuration == configuration => return Ok(table),
            other => other.filter(|table| get_basis(&table.configuration) == get_basis(&configuration)),
        };
        let policy = match &previous {
            Some(table) => table.shard.model().policy().clone(),
            None => Arc::new(
                metaroute_policy::compile(&blobs.decode(configuration.sources)?).map_err(|error| anyhow!("{error}"))?,
            ),
        };
        let model = Arc::new(Model::new(policy, networks.load_network(&configuration.network, blobs)?)?);
        let placement = Arc::new(blobs.decode::<Placement>(configuration.placement)?);
        let owners = Arc::<[WorkerId]>::from(&*placement.owners);
        let shard = match previous {
            Some(Self { mut shard, .. }) => {
                shard.update(model, owners);
                shard.take_route_change_count();
                shard
            }
            None => Shard::new(model, owners, local),
        };
        let identity = TableIdentity {
            version: configuration.version,
            epoch: configuration.epoch,
            configuration_hash: Blob::encode(&configuration).id(),
            neighbors: placement.members.get(&local).into_iter().flat_map(|member| member.neighbors.clone()).collect(),
        };
        Ok(Self { configuration, identity, placement, shard, state: None, convergence_start_time: None })
    }

    pub(super) fn version(&self) -> u64 {
        self.identity.version
    }

    pub(super) fn handle_peer_change(&mut self, peer: WorkerId) {
        self.state.take_if(|_| self.identity.neighbors.contains(&peer));
    }

    /// Buffers a message of the current view. The checksums of the next view repair the loss of any other.
    pub(super) fn handle_message(&mut self, peer: WorkerId, TableMessage { header, body }: TableMessage) {
        match (self.state.as_mut().filter(|state| state.view.header == header), body) {
            (Some(state), Body::Round { group, message }) => state.rounds.handle_message(peer, group, message),
            (Some(state), Body::Read { key, message }) => state.component_reads.handle_message(peer, key, message),
            _ => {}
        }
    }

    /// Takes one step toward convergence, and returns false if none is possible.
    pub(super) fn run_step(&mut self, now: Duration, sessions: &mut PeerSessions) -> bool {
        if self.enter_next_view(sessions) {
            return true;
        }
        if self.state.as_ref().is_some_and(|state| state.outcome.is_some()) {
            return false;
        }
        let convergence_start_time = *self.convergence_start_time.get_or_insert(now);
        let Some(state) = &mut self.state else { return false };
        if state.view.children.is_none() {
            return begin_view(&mut self.shard, &mut state.view, sessions);
        }
        if state.rounds.is_finished(&self.shard) {
            let (version, epoch, duration) = (self.identity.version, self.identity.epoch, now - convergence_start_time);
            tracing::info!(version, epoch, ?duration, missing_peers = ?state.view.missing_peers, "converged");
            (state.outcome, self.convergence_start_time) = (Some((self.shard.totals(), duration)), None);
            return true;
        }
        state.rounds.run_step(&mut self.shard, &state.view, sessions).unwrap_or_else(|error| {
            tracing::error!(%error, version = self.identity.version, "malformed update: recomputing the table");
            (self.shard, self.state) =
                (Shard::new(self.shard.model().clone(), (*self.placement.owners).into(), sessions.local), None);
            true
        })
    }

    fn enter_next_view(&mut self, sessions: &mut PeerSessions) -> bool {
        let current = self.state.as_ref().map(|state| &state.view);
        let Some(view) = View::select_next(&self.identity, current, sessions) else { return false };
        view.send_joins(&self.identity, sessions, |peer| self.shard.compute_checksum(peer));
        self.state = Some(ViewState {
            view,
            rounds: Rounds::default(),
            component_reads: ComponentReads::default(),
            outcome: None,
        });
        true
    }

    /// Returns true if the rounds of a view have begun, and `next` differs only by later events.
    pub(super) fn can_defer(&self, next: &Configuration) -> bool {
        let get_basis = |of: &Configuration| (of.version, of.sources, of.network.inventory, of.placement);
        self.state.as_ref().is_some_and(|state| state.view.children.is_some())
            && next.epoch > self.configuration.epoch
            && get_basis(next) == get_basis(&self.configuration)
    }

    /// Returns true if the rounds wait for a peer, and can still finish. Call it only if no step is possible.
    pub(super) fn awaits_rounds(&self, sessions: &PeerSessions) -> bool {
        let Some(ViewState { view, rounds, outcome: None, .. }) = &self.state else { return false };
        // A peer that has closed its last group may leave before this worker learns that the group is quiescent.
        let senders = if rounds.awaits_only_parent() { view.parent.as_slice() } else { &view.peers };
        view.children.is_some() && senders.iter().all(|&peer| view.get_join(peer, sessions).is_some())
    }

    /// Returns true if the view has converged, and a read waits for peers that are all still in it.
    pub(super) fn awaits_reads(&self, sessions: &PeerSessions) -> bool {
        self.state
            .as_ref()
            .is_some_and(|state| state.outcome.is_some() && state.component_reads.can_finish_any(&state.view, sessions))
    }

    /// Takes one step of the convergence or of the reads, removes from `reads` those that finish, and returns false if
    /// idle. Requests go first, so that they reach each member before the end of the rounds does.
    pub(super) fn run_active_step(
        &mut self,
        now: Duration,
        reads: &mut BTreeMap<u64, ReadRequest>,
        sessions: &mut PeerSessions,
    ) -> bool {
        self.start_reads(reads, sessions);
        self.run_step(now, sessions) || self.answer_reads(reads, sessions)
    }

    fn start_reads(&mut self, reads: &mut BTreeMap<u64, ReadRequest>, sessions: &mut PeerSessions) {
        let state = self.state.as_mut().filter(|state| state.view.children.is_some());
        let Some(ViewState { view, component_reads, .. }) = state else { return };
        reads.retain(|&number, request| {
            let is_current = self.identity.version >= request.min_version && self.identity.epoch >= request.min_epoch;
            if !is_current || !component_reads.can_start((sessions.local, number)) {
                return true;
            }
            let validity = if self.placement.members.contains_key(&sessions.local) {
                request.query.check_size(self.shard.model().network())
            } else {
                Err(ReadError::NotMember(sessions.local))
            };
            match validity.clone() {
                Ok(()) => component_reads.start_read((sessions.local, number), None, request.query.clone()),
                Err(error) => sessions.outputs.push_back(RoutingOutput::Read(number, Err(error))),
            }
            validity.is_ok()
        });
        component_reads.forward_requests(view, sessions);
    }

    fn answer_reads(&mut self, reads: &mut BTreeMap<u64, ReadRequest>, sessions: &mut PeerSessions) -> bool {
        let Some(ViewState { view, component_reads, outcome: Some((totals, convergence_time)), .. }) = &mut self.state
        else {
            return false;
        };
        let (TableIdentity { version, epoch, .. }, local) = (&self.identity, sessions.local);
        let network = self.shard.model().network();
        for (number, report) in component_reads.finish_reads(view, sessions) {
            reads.remove(&number);
            let report = Box::new(LocalReport { report, network: network.clone(), placement: self.placement.clone() });
            sessions.outputs.push_back(RoutingOutput::Read(number, Ok(report)));
        }
        !sessions.outputs.is_empty()
            || component_reads.answer_query(|query| {
                let mut report = ComponentReport {
                    version: *version,
                    epoch: *epoch,
                    convergence_time: *convergence_time,
                    totals: if *query == Query::Audit { self.shard.audit() } else { totals.clone() },
                    ..ComponentReport::default()
                };
                report.connectivity.add_member(local, &view.missing_peers);
                report.totals.route_change_count = totals.route_change_count;
                if let Query::Routes(lookups) = query {
                    read_selections(&mut report, &self.shard, network, &self.placement.owners, local, lookups);
                }
                report
            })
    }

    pub(super) fn get_status(&self, sessions: &PeerSessions) -> TableStatus {
        let convergence = self.state.as_ref().and_then(|ViewState { view, outcome, .. }| {
            let (totals, _) = outcome.clone()?;
            view.collect_joins(sessions)?;
            let (peers, missing_peers) = (view.peers.clone(), view.missing_peers.clone());
            Some(Convergence { view: view.header.view, peers, missing_peers, totals })
        });
        TableStatus { version: self.identity.version, epoch: self.identity.epoch, convergence }
    }
}

/// Fixes the spanning tree and starts the shard in `view`, if every peer has joined it.
fn begin_view(shard: &mut Shard, view: &mut View, sessions: &PeerSessions) -> bool {
    let Some(joins) = view.collect_joins(sessions) else { return false };
    let children = joins.iter().filter(|(_, join)| join.parent == Some(sessions.local));
    view.children = Some(children.map(|&(peer, _)| peer).collect());
    let checksums: Vec<_> = joins.iter().map(|&(peer, join)| (peer, join.checksum)).collect();
    shard.begin_view(&checksums);
    true
}

fn read_selections(
    report: &mut ComponentReport,
    shard: &Shard,
    network: &Network,
    owners: &[WorkerId],
    local: WorkerId,
    lookups: &[Lookup],
) {
    let destinations = find_destinations(network, lookups);
    for (router, _) in (0..).zip(owners).filter(|&(router, &owner)| owner == local && network.is_router_live(router)) {
        let selections = destinations.iter().map(|&destination| shard.get_selection(router, destination));
        report.selections.insert(router, selections.collect());
    }
}
