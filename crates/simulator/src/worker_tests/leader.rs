//! The state of a scripted leader, which admits every worker that reaches it.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::sync::Arc;

use metaroute_network::{DestinationId, Event, Network};
use metaroute_policy::Policy;
use metaroute_protocol::*;

use crate::cluster::ControlModel;
use crate::fixtures::{create_network, load_policy};
use crate::route_checks::Intent;

pub(crate) const LEADER: ControllerId = ControllerId(0);

pub(crate) type Cluster = crate::cluster::Cluster<Leader>;

#[derive(Default)]
pub(crate) struct Leader {
    pub(crate) directive: Directive,
    pub(crate) blobs: BlobStore,
    /// What it received, except statuses.
    pub(crate) messages: Vec<WorkerMessage>,
    /// By version and epoch.
    pub(crate) intents: BTreeMap<(u64, u64), Intent>,
}

/// Keeps the number of planes of `previous`, as far as there are workers.
pub(crate) fn place_routers(network: &Network, workers: impl Iterator<Item = u32>, previous: &Placement) -> Placement {
    let (shards, plane_count) =
        (BTreeSet::from_iter(workers.map(ShardId)), NonZeroU32::new(previous.owners.len() as u32));
    previous.update(&Topology::from(network), Candidates { plane_count, ..Candidates::from(&shards) }, Some)
}

impl Leader {
    /// Proposes `intent` as a new version, and returns that version and its epoch.
    pub(crate) fn propose_version(&mut self, intent: Intent) -> (u64, u64) {
        let version = self.intents.keys().last().map_or(1, |&(version, _)| version + 1);
        let proposal = self.create_configuration(version, intent);
        let epoch = self.directive.proposal.insert(proposal).epoch;
        self.update_roster();
        (version, epoch)
    }

    pub(crate) fn commit_proposal(&mut self) {
        let proposal = self.directive.proposal.take().unwrap();
        self.directive.deployed_version = proposal.version;
        self.commit_configuration(proposal);
    }

    /// Commits a change of the network or the placement.
    pub(crate) fn commit_epoch(&mut self, edit: impl FnOnce(&mut Intent)) {
        let mut intent = self.get_intent();
        edit(&mut intent);
        let configuration = self.create_configuration(self.get_active().version, intent);
        self.commit_configuration(configuration);
    }

    fn commit_configuration(&mut self, configuration: Configuration) {
        self.directive.confirmed.index += 1;
        self.directive.manifest = Some(Manifest { position: self.directive.confirmed, configuration });
        self.update_roster();
    }

    /// Puts each shard on the worker of the same number. There is no standby.
    fn update_roster(&mut self) {
        let active = self.directive.manifest.iter().map(|manifest| &manifest.configuration);
        let intents = active.chain(&self.directive.proposal).map(|of| &self.intents[&(of.version, of.epoch)]);
        let shards = intents.flat_map(|intent| intent.placement.members.keys().copied());
        let (hosts, addresses) = shards
            .map(|shard| {
                ((shard, Host::new(WorkerId::from_shard(shard))), (WorkerId::from_shard(shard), shard.to_string()))
            })
            .unzip();
        if hosts != self.get_roster().hosts {
            self.directive.confirmed.index += 1;
            self.directive.roster = Some(Arc::new(Roster { position: self.directive.confirmed, hosts, addresses }));
        }
    }

    /// Returns the directive that admits the sender of `status`.
    pub(crate) fn admit_worker(&self, id: WorkerId, status: &WorkerStatus) -> Directive {
        let assignment = self.get_roster().find_assignment(id);
        let lease = assignment.map(|assignment| Lease { assignment, end_time: status.send_time + SILENCE_TIMEOUT });
        Directive { admitted: Some(status.incarnation), lease, ..self.directive.clone() }
    }

    fn create_configuration(&mut self, version: u64, intent: Intent) -> Configuration {
        let mut inventory = intent.network.clone();
        inventory.reset_events();
        let sources = Blob::from_value(intent.policy.sources.clone());
        let compiled = sources.compile_policy().unwrap();
        self.directive.compiled.push(CompiledReference::new(sources.id(), &compiled));
        self.blobs.insert(compiled);
        let configuration = Configuration {
            version,
            sources: self.blobs.insert(sources),
            epoch: self.intents.len() as u64,
            network: NetworkReference {
                inventory: self.blobs.insert(Blob::from_value(inventory)),
                event_batches: vec![self.blobs.insert(Blob::encode(&intent.network.list_events_in_force()))],
            },
            placement: self.blobs.insert(Blob::encode(&intent.placement)),
        };
        self.intents.insert((version, configuration.epoch), intent);
        configuration
    }
}

impl ControlModel for Leader {
    const CONTROLLER_NUMBERS: &[u32] = &[LEADER.0];

    fn get_active(&self) -> &Configuration {
        &self.directive.manifest.as_ref().unwrap().configuration
    }

    fn get_intent(&self) -> Intent {
        self.intents[&(self.get_active().version, self.get_active().epoch)].clone()
    }

    fn get_blobs(&self, _: ControllerId) -> &BlobStore {
        &self.blobs
    }

    fn get_roster(&self) -> Roster {
        self.directive.roster.as_deref().cloned().unwrap_or_default()
    }

    fn handle_message(cluster: &mut Cluster, _: ControllerId, id: WorkerId, message: WorkerMessage) {
        cluster.leader.directive.sequence += 1;
        let reply = match &message {
            WorkerMessage::Status(status) => {
                let relays = list_relays(&cluster.list_running(), id, |relay| relay.to_string());
                let directive = Directive { relays, ..cluster.leader.admit_worker(id, status) };
                Some(ControllerMessage::Directive(Box::new(directive)))
            }
            WorkerMessage::FetchChunk(request) => {
                cluster.leader.blobs.read_chunk(*request).map(ControllerMessage::Chunk)
            }
            _ => None,
        };
        if let Some(reply) = reply {
            cluster.send_to_worker(LEADER, id, &reply);
        }
        cluster.leader.messages.extend(Some(message).filter(|message| !matches!(message, WorkerMessage::Status(_))));
    }
}

impl Cluster {
    /// Starts `worker_count` workers with version 1 committed.
    pub(crate) fn new(seed: u64, policy: Arc<Policy>, network: Network, worker_count: u32) -> Self {
        Self::with_planes(seed, (policy, network), worker_count, 1)
    }

    /// As [`Self::new`], with `plane_count` planes.
    pub(crate) fn with_planes(
        seed: u64,
        (policy, network): (Arc<Policy>, Network),
        worker_count: u32,
        plane_count: u32,
    ) -> Self {
        let mut cluster = Self::start(seed, Leader::default(), worker_count);
        let shards = BTreeSet::from_iter((1..=worker_count).map(ShardId));
        let candidates = Candidates { plane_count: NonZeroU32::new(plane_count), ..Candidates::from(&shards) };
        let placement = Placement::compute(&Topology::from(&network), candidates);
        cluster.leader.propose_version(Intent { policy, network, placement });
        cluster.leader.commit_proposal();
        cluster
    }

    /// Four converged workers on a small carrier network.
    pub(crate) fn start_converged() -> Self {
        let mut cluster = Self::new(0, load_policy("rasmark"), create_network(80, 60), 4);
        cluster.run_seconds(2);
        cluster.assert_converged();
        cluster
    }

    /// Sends the current directive without waiting for a status of `worker`.
    pub(crate) fn send_directive(&mut self, worker: WorkerId) {
        self.send_to_worker(LEADER, worker, &ControllerMessage::Directive(Box::new(self.leader.directive.clone())));
    }

    /// Returns the lowest neighbor of `worker`.
    pub(crate) fn find_neighbor(&self, worker: WorkerId) -> WorkerId {
        WorkerId::from_shard(*self.leader.get_intent().placement.members[&worker.to_shard()].neighbors.first().unwrap())
    }

    /// Commits the withdrawal of destination `index` at every origin.
    pub(crate) fn withdraw_prefix(&mut self, index: u32) {
        self.leader.commit_epoch(|Intent { network, .. }| {
            network.apply(&Event::Withdraw { prefix: network.get_prefix(DestinationId(index)), router: None }).unwrap();
        });
    }
}
