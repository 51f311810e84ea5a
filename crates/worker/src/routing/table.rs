//! The routes of one version on one worker, taken from view to view.

use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use metaroute_engine::{Model, ShardPlan, ShardSetup};
use metaroute_network::Network;
use metaroute_policy::compile;
use metaroute_protocol::{Blob, BlobStore, Configuration, Convergence, NetworkCache, Placement, TableStatus, WorkerId};

use super::convergence::{Progress, StableState, ViewConvergence};
use super::message::{Header, StateId};
use super::peer_sessions::PeerSessions;
use super::view::{TableIdentity, View};
use crate::TableMessage;

pub(super) struct VersionTable {
    configuration: Configuration,
    identity: TableIdentity,
    placement: Arc<Placement>,
    network: Network,
    /// Has the peers of `view`. A worker with no routers has none, and so compiles no policy.
    setup: Option<ShardSetup>,
    view: Option<View>,
    /// Present until `view` has converged.
    convergence: Option<ViewConvergence>,
    /// The last stable state, which may be of an earlier view, epoch or version.
    pub(super) stable: Option<Arc<StableState>>,
    plans: Option<(StateId, Option<Arc<ShardPlan>>)>,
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
        let previous = match previous {
            Some(table) if table.configuration == configuration => return Ok(table),
            other => other.filter(|table| table.configuration.sources == configuration.sources),
        };
        let network = networks.load_network(&configuration.network, blobs)?;
        let placement = Arc::new(blobs.decode::<Placement>(configuration.placement)?);
        let mut setup = None;
        if placement.owners.contains(&local) {
            let policy = match previous.as_ref().and_then(|table| table.setup.as_ref()) {
                Some(setup) => setup.model.policy().clone(),
                None => Arc::new(compile(&blobs.decode(configuration.sources)?).map_err(|error| anyhow!("{error}"))?),
            };
            let model = Arc::new(Model::new(policy, network.clone())?);
            setup = Some(ShardSetup { model, owners: (*placement.owners).into(), local, peers: Vec::new() });
        }
        let identity = TableIdentity {
            version: configuration.version,
            epoch: configuration.epoch,
            configuration_hash: Blob::encode(&configuration).id(),
            neighbors: placement.members.get(&local).into_iter().flat_map(|member| member.neighbors.clone()).collect(),
        };
        Ok(Self {
            setup,
            network,
            stable: previous.and_then(|table| table.stable),
            configuration,
            identity,
            placement,
            view: None,
            convergence: None,
            plans: None,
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

    pub(super) fn handle_peer_change(&mut self, peer: WorkerId) {
        if self.identity.neighbors.contains(&peer) {
            (self.view, self.convergence) = (None, None);
        }
    }

    /// Buffers a message of the current view. What any other view has computed is discarded.
    pub(super) fn handle_message(&mut self, peer: WorkerId, TableMessage { header, body }: TableMessage) {
        if self.is_in_view(header)
            && let Some(convergence) = &mut self.convergence
        {
            convergence.handle_message(peer, body);
        }
    }

    /// Takes one step toward convergence, and returns false if none is possible. A table that has never converged
    /// continues from `fallback`.
    pub(super) fn run_step(
        &mut self,
        now: Duration,
        fallback: Option<&StableState>,
        sessions: &mut PeerSessions,
    ) -> bool {
        if let Some(view) = View::select_next(&self.identity, self.view.as_ref(), sessions) {
            view.send_joins(&self.identity, sessions);
            self.setup.iter_mut().for_each(|setup| setup.peers.clone_from(&view.peers));
            (self.view, self.convergence) = (Some(view), Some(ViewConvergence::default()));
            self.convergence_start_time.get_or_insert(now);
            return true;
        }
        let (Some(view), Some(convergence)) = (&mut self.view, &mut self.convergence) else { return false };
        let (base, TableIdentity { version, epoch, configuration_hash, .. }) =
            (self.stable.as_deref().or(fallback), &self.identity);
        match convergence.run_step((view, sessions), self.setup.as_ref(), base, &mut self.plans) {
            Ok(Progress::Blocked) => return false,
            Ok(Progress::Advanced) => {}
            Ok(Progress::Finished(shard, mut totals, first_view)) => {
                let convergence_time = now - self.convergence_start_time.take().unwrap_or(now);
                tracing::info!(version, epoch, duration = ?convergence_time, missing_peers = ?view.missing_peers, "converged");
                let id = StateId { first_view, configuration_hash: *configuration_hash };
                let earlier = base.filter(|base| base.id.configuration_hash == id.configuration_hash);
                totals.route_change_count += earlier.map_or(0, |base| base.totals.route_change_count);
                let (view, placement, network) = (view.clone(), self.placement.clone(), self.network.clone());
                self.stable =
                    Some(Arc::new(StableState { id, view, placement, network, shard, totals, convergence_time }));
                (self.convergence, self.plans) = (None, None);
            }
            Err(error) => {
                tracing::error!(%error, version, "refused an update: recomputing the table");
                (self.view, self.convergence, self.plans) = (None, None, base.map(|base| (base.id, None)));
            }
        }
        true
    }

    pub(super) fn get_status(&self, sessions: &PeerSessions) -> TableStatus {
        let state = self.get_current_state().filter(|state| state.view.collect_joins(sessions).is_some());
        let convergence = state.map(|state| {
            let (peers, missing_peers) = (state.view.peers.clone(), state.view.missing_peers.clone());
            Convergence { view: state.view.header.view, peers, missing_peers, totals: state.totals.clone() }
        });
        TableStatus { version: self.identity.version, epoch: self.identity.epoch, convergence }
    }
}
