//! The routes of one version on one worker, taken from view to view.

use std::sync::Arc;
use std::time::Duration;

use metaroute_engine::{Checkpoint, Model, ShardSetup};
use metaroute_network::Network;
use metaroute_policy::memo;
use metaroute_protocol::{
    Blob, BlobStore, CompiledReference, Configuration, Convergence, Placement, ShardId, TableStatus,
};

use super::convergence::{Inputs, Progress, StableState, ViewConvergence, is_subset};
use super::message::{Encoding, Header};
use super::peer_sessions::PeerSessions;
use super::route_log::RoutesKey;
use super::view::{TableIdentity, View};
use crate::caches::{Caches, load_policy};
use crate::{PeerState, TableMessage};

pub(super) struct VersionTable {
    configuration: Configuration,
    /// What its policy is loaded from.
    policy_blobs: (Vec<CompiledReference>, BlobStore),
    identity: TableIdentity,
    placement: Arc<Placement>,
    network: Network,
    /// A worker with no routers has none, and so compiles no policy.
    pub(super) setup: Option<Arc<ShardSetup>>,
    view: Option<View>,
    /// The revision of the sessions at which no peer was in a greater view.
    checked_revision: Option<u64>,
    /// Set if a session with another plane has changed during the run of the current view.
    is_view_outdated: bool,
    convergence: ViewConvergence,
    /// The last stable state, which may be of an earlier view, epoch or version.
    pub(super) stable: Option<Arc<StableState>>,
    /// While sessions are missing, the routes from before their loss. They are stable again when all of those return.
    pub(super) checkpoint_before_outage: Option<Checkpoint>,
    /// Until the first stable state, the routes from before a pause or a restart of this worker. No read uses them.
    pub(super) retained_routes: Option<Checkpoint>,
    /// What the abandoned runs since the last stable state have closed, the newest first.
    checkpoints: Vec<Checkpoint>,
    /// Set if the next stable state must not continue from an earlier one.
    starts_empty: bool,
    /// When the table last stopped being converged.
    convergence_start_time: Option<Duration>,
}

impl VersionTable {
    /// Builds the table of `configuration`, and keeps the routes of `previous`, which has the same version. The model is
    /// derived from that of `previous`, or else from that of `similar`.
    pub(super) fn build(
        (previous, similar): (Option<Self>, Option<&ShardSetup>),
        configuration: Configuration,
        (compiled, blobs): (&[CompiledReference], &BlobStore),
        caches: &Caches,
        local: ShardId,
    ) -> anyhow::Result<Self> {
        let mut previous = match previous {
            Some(table) if table.configuration == configuration => return Ok(table),
            other => other.filter(|table| table.configuration.sources == configuration.sources),
        };
        tracing::debug!(version = configuration.version, epoch = configuration.epoch, "building a table");
        let network = caches.networks.load_network(&configuration.network, blobs)?;
        let placement = blobs.decode_arc::<Placement>(configuration.placement)?;
        previous.iter_mut().for_each(Self::leave_view);
        let own = previous.as_ref().and_then(|table| table.setup.as_deref());
        let (base, mut setup) = (own.or(similar), None);
        if let Some(plane) = placement.find_plane(local) {
            let executor = caches.get_executor();
            let policy = match own {
                Some(setup) => setup.model().compiled_policy().clone(),
                None => load_policy(&executor, configuration.sources, compiled, blobs)?,
            };
            let model = executor.models().load_model(&policy, &network, base.map(ShardSetup::model))?;
            tracing::debug!(version = configuration.version, "loaded the model");
            setup = Some(Arc::new(ShardSetup::in_plane(model, plane, local, base)));
        }
        let (stable, checkpoint_before_outage, checkpoints) =
            previous.map(|table| (table.stable, table.checkpoint_before_outage, table.checkpoints)).unwrap_or_default();
        let identity = TableIdentity {
            version: configuration.version,
            epoch: configuration.epoch,
            configuration_hash: Blob::encode(&configuration).id(),
            neighbors: placement.members.get(&local).into_iter().flat_map(|member| member.neighbors.clone()).collect(),
            plane_neighbors: placement.list_plane_neighbors(local).collect(),
            encoding: setup
                .as_ref()
                .map(|setup| Encoding { hash: setup.compute_encoding_hash(), is_recompiled: false }),
        };
        tracing::debug!(version = configuration.version, "built a table");
        Ok(Self {
            policy_blobs: (
                compiled.to_vec(),
                blobs.select_blobs(CompiledReference::list_policy_blobs(compiled, configuration.sources)),
            ),
            setup,
            network,
            stable,
            checkpoint_before_outage,
            retained_routes: None,
            checkpoints,
            configuration,
            identity,
            placement,
            view: None,
            checked_revision: None,
            is_view_outdated: false,
            convergence: ViewConvergence::default(),
            starts_empty: false,
            convergence_start_time: None,
        })
    }

    pub(super) fn version(&self) -> u64 {
        self.identity.version
    }

    pub(super) fn is_in_view(&self, header: Header) -> bool {
        self.view.as_ref().is_some_and(|view| view.header == header)
    }

    /// Returns the stable state of the current view, once it has one.
    pub(super) fn get_current_state(&self) -> Option<&Arc<StableState>> {
        self.stable.as_ref().filter(|state| self.is_in_view(state.view.header))
    }

    /// Returns the last stable state, unless the configuration has changed since.
    pub(super) fn get_previous_state(&self) -> Option<&Arc<StableState>> {
        self.stable.as_ref().filter(|state| state.configuration_hash == self.identity.configuration_hash)
    }

    pub(super) fn find_last_routes(&self) -> Option<&Checkpoint> {
        let routes = self.stable.as_ref().and_then(|state| state.checkpoint()).or(self.retained_routes.as_ref());
        routes.filter(|_| !self.starts_empty)
    }

    pub(super) fn create_routes_key(&self, local: ShardId) -> RoutesKey {
        RoutesKey::new(local, &self.configuration, &self.policy_blobs.0)
    }

    /// Only the loss of a session in the local plane ends a run.
    pub(super) fn handle_peer_change(&mut self, peer: ShardId) {
        match self.view.as_ref().filter(|_| self.convergence.is_running()) {
            Some(view) if !view.plane_peers.contains(&peer) => self.is_view_outdated |= view.peers.contains(&peer),
            _ if self.identity.neighbors.contains(&peer) => self.leave_view(),
            _ => {}
        }
    }

    /// A peer that returns during a run waits for its end, so one that keeps failing cannot prevent that end. Only the first
    /// run since a stable state yields to a peer that is ready, since a return costs less than the rest of a loss and a return.
    /// Any run yields to peers that have kept the routes from before their loss, since their return costs nothing.
    fn admit_peers(&mut self, sessions: &PeerSessions) {
        let Some(view) = &self.view else { return };
        let find_join = |peer: ShardId| {
            let (_, join) = sessions.get_join(peer, self.identity.version)?;
            (join.configuration_hash == self.identity.configuration_hash).then_some(join)
        };
        let is_return_free = |own: &Checkpoint| {
            let has_same_routes =
                |&peer: &ShardId| find_join(peer).is_some_and(|join| join.routes_id == Some(own.id()));
            let returned = Vec::from_iter(view.missing_plane_peers.iter().copied().filter(has_same_routes));
            !returned.is_empty()
                && self.convergence.missing_sessions.without_shards(&returned) == *own.missing_sessions()
        };
        let has_returned = |&peer: &ShardId| sessions.get_state(peer) != PeerState::Down;
        let must_leave = match self.convergence.is_running() {
            true => {
                (self.convergence.can_yield() && view.missing_plane_peers.iter().any(|&peer| find_join(peer).is_some()))
                    || self.find_last_routes().into_iter().chain(&self.checkpoint_before_outage).any(is_return_free)
            }
            false => self.is_view_outdated || view.missing_peers.iter().any(has_returned),
        };
        if must_leave {
            self.leave_view();
        }
    }

    fn leave_view(&mut self) {
        (self.view, self.is_view_outdated) = (None, false);
        if let Some(checkpoint) = self.convergence.abandon_view() {
            checkpoint.prepend_to(&mut self.checkpoints);
        }
    }

    /// Buffers a message of the current view.
    pub(super) fn handle_message(&mut self, peer: ShardId, TableMessage { header, body }: TableMessage) {
        if self.is_in_view(header) {
            self.convergence.handle_message(peer, body);
        }
    }

    /// Takes one step toward convergence, and returns false if none is possible. The table may continue from those of `base`.
    pub(super) fn run_step(&mut self, now: Duration, base: Option<&Self>, sessions: &mut PeerSessions) -> bool {
        self.admit_peers(sessions);
        let is_checked =
            self.checked_revision.replace(sessions.revision) == Some(sessions.revision) && self.view.is_some();
        if !is_checked
            && let Some(view) =
                View::select_next(&self.identity, (self.view.as_ref(), self.convergence.is_running()), sessions)
        {
            let routes = self.checkpoint_before_outage.as_ref().or(self.find_last_routes());
            view.send_joins(&self.identity, routes.map(Checkpoint::id), sessions);
            self.leave_view();
            self.view = Some(view);
            self.convergence_start_time.get_or_insert(now);
            return true;
        }
        let Some(view) = &mut self.view else { return false };
        if view.find_incompatible_peer(&self.identity, sessions).is_some() {
            return self.recompile_setup(sessions.local);
        }
        let (states, &TableIdentity { version, epoch, configuration_hash, .. }) =
            (self.stable.as_deref().into_iter().chain(base.and_then(|base| base.stable.as_deref())), &self.identity);
        let previous = states.clone().next();
        let inputs = Inputs {
            setup: self.setup.as_ref(),
            placement: &self.placement,
            partial_checkpoints: &self.checkpoints,
            complete_checkpoints: (states.filter_map(StableState::checkpoint).chain(&self.retained_routes))
                .filter(|_| !self.starts_empty)
                .collect(),
            checkpoint_before_outage: (self.checkpoint_before_outage.as_ref())
                .or(base.and_then(|base| base.checkpoint_before_outage.as_ref()).filter(|_| !self.starts_empty)),
            previous: previous.and_then(|state| state.shard.as_ref()),
        };
        match self.convergence.run_step((view, sessions), &inputs) {
            Ok(Progress::Blocked) => return false,
            Ok(Progress::Advanced) => {}
            Ok(Progress::Finished(shard, mut totals)) => {
                let convergence_time = now - self.convergence_start_time.take().unwrap_or(now);
                tracing::info!(version, epoch, duration = ?convergence_time, missing_peers = ?view.missing_peers, "converged");
                let earlier = previous.filter(|state| state.configuration_hash == configuration_hash);
                totals.route_change_count += earlier.map_or(0, |state| state.totals.route_change_count);
                let precedes_outage = |old: &&Checkpoint| {
                    let new = shard.as_ref().map(|shard| shard.checkpoint().missing_sessions());
                    new.is_some_and(|new| old.missing_sessions() != new && is_subset(old.missing_sessions(), new))
                };
                let mut candidates = inputs.checkpoint_before_outage.into_iter().chain(inputs.complete_checkpoints);
                self.checkpoint_before_outage = candidates.find(precedes_outage).cloned();
                let (view, placement, network) = (view.clone(), self.placement.clone(), self.network.clone());
                self.stable = Some(Arc::new(StableState {
                    configuration_hash,
                    peer_states: view.peers.iter().map(|&peer| sessions.get_state(peer)).collect(),
                    view,
                    placement,
                    network,
                    shard,
                    totals,
                    convergence_time,
                }));
                (self.checkpoints, self.starts_empty, self.checked_revision) = (Vec::new(), false, None);
                self.retained_routes = None;
            }
            Err(error) => {
                tracing::error!(%error, version, "refused an update: recomputing the table");
                self.discard_checkpoints();
            }
        }
        true
    }

    /// Makes the next view start from empty tables.
    fn discard_checkpoints(&mut self) {
        self.leave_view();
        (self.checkpoints, self.checkpoint_before_outage, self.starts_empty) = (Vec::new(), None, true);
    }

    /// Replaces the setup by one that reuses nothing. Returns false if that has been done before.
    fn recompile_setup(&mut self, local: ShardId) -> bool {
        let (Some(setup), Some(Encoding { is_recompiled: false, .. })) = (&mut self.setup, self.identity.encoding)
        else {
            return false;
        };
        tracing::error!(version = self.identity.version, "a peer encodes routes differently: recompiling the policy");
        memo::clear_cache();
        let (compiled, blobs) = &self.policy_blobs;
        let policy = load_policy(&Default::default(), self.configuration.sources, compiled, blobs);
        match policy.and_then(|policy| Ok(Model::build(policy, self.network.clone(), None)?)) {
            Ok(model) => {
                let plane = self.placement.find_plane(local).expect("only a member has a setup");
                *setup = Arc::new(ShardSetup::in_plane(model.into(), plane, local, None));
            }
            Err(error) => tracing::error!("cannot recompile the policy: {error:#}"),
        }
        self.identity.encoding = Some(Encoding { hash: setup.compute_encoding_hash(), is_recompiled: true });
        self.discard_checkpoints();
        true
    }

    /// Describes a difference between the encodings of this table and a peer that remains after both have recompiled.
    pub(super) fn describe_encoding_mismatch(&self, sessions: &PeerSessions) -> Option<String> {
        let (peer, encoding) = self.view.as_ref()?.find_incompatible_peer(&self.identity, sessions)?;
        (encoding.is_recompiled && self.identity.encoding?.is_recompiled).then(|| {
            format!(
                "worker-{peer} encodes the routes of version {} differently; run the same build on both",
                self.version()
            )
        })
    }

    pub(super) fn get_status(&self, sessions: &PeerSessions) -> TableStatus {
        let state = self.get_current_state().filter(|state| state.view.collect_joins(sessions).is_some());
        let convergence = state.map(|state| {
            let (peers, missing_peers) = (state.view.peers.clone(), state.view.missing_peers.clone());
            let plane = self.setup.as_deref().map(ShardSetup::plane).unwrap_or_default();
            Convergence { view: state.view.header.view, plane, peers, missing_peers, totals: state.totals.clone() }
        });
        TableStatus {
            version: self.identity.version,
            epoch: self.identity.epoch,
            has_routes: self.stable.is_some(),
            convergence,
        }
    }
}

#[cfg(test)]
mod tests;
