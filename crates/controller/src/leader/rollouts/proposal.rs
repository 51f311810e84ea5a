//! What workers are asked to prepare.
//!
//! They get the last proved rollout of the chain while the dry runs are in progress, under the number that it would have. That
//! number is *tentative* until it is reserved: after a refusal, it is proposed again with other sources. So an acknowledgment
//! names the whole configuration. A proposal keeps the events of its dry run, whose digest it must have.

use std::time::Duration;

use metaroute_protocol::{
    Blob, BlobId, BlobStore, CompiledReference, Configuration, LogPosition, NodeState, PatchReference, ShardId,
    WorkerId, WorkerStatus,
};

use super::attempt::Attempt;
use super::chain::Chain;
use super::{Context, RolloutQueue};
use crate::leader::acknowledgments::{check_connections, check_health};
use crate::state::{Rollout, State};

#[derive(Clone)]
pub(in crate::leader) struct Proposal {
    pub(in crate::leader) configuration: Configuration,
    /// Of `configuration`.
    pub(super) id: BlobId,
    pub(in crate::leader) compiled: Option<CompiledReference>,
    pub(in crate::leader) blobs: BlobStore,
    /// Each turns a committed blob into a proposed one, and is among `blobs`.
    pub(in crate::leader) patches: Vec<PatchReference>,
    /// Of the proposed placement.
    pub(in crate::leader) shards: Vec<ShardId>,
    /// The shards to which a new inventory assigns no new routers.
    stopped_shards: Vec<ShardId>,
    /// An entry at which the version number was reserved.
    pub(super) reservation_position: Option<LogPosition>,
    pub(super) start_time: Duration,
}

impl Proposal {
    /// `attempt` must have a dry run.
    fn new(context: &Context, attempt: &Attempt, version: u64) -> Self {
        let plan = attempt.plan.as_ref().expect("a proposal follows the start of a dry run");
        let (intent, has_inventory) = (&plan.intent, attempt.has_inventory());
        let stopped_shards = if has_inventory { list_stopped_shards(context.state) } else { Vec::new() };
        let current = context.intent.map(AsRef::as_ref);
        let placement = has_inventory.then(|| intent.place_routers(current, context.state, &stopped_shards));
        let placement = placement.as_ref().unwrap_or(&intent.placement);
        let mut blobs = plan.blobs.clone();
        let configuration = Configuration {
            version,
            sources: blobs.insert(attempt.get_policy().clone()),
            epoch: intent.epoch + u64::from(has_inventory),
            network: intent.reference.clone(),
            placement: blobs.insert(Blob::encode(placement)),
        };
        let compiled = plan.encoded_job.compiled.iter().find(|reference| reference.sources == configuration.sources);
        let is_required = |patch: &&PatchReference| {
            configuration.list_blobs().chain(compiled.map(|reference| reference.compiled)).any(|id| id == patch.new)
        };
        Self {
            id: configuration.compute_id(),
            compiled: compiled.copied(),
            patches: plan.encoded_job.patches.iter().filter(is_required).copied().collect(),
            shards: placement.members.keys().copied().collect(),
            configuration,
            blobs,
            stopped_shards,
            reservation_position: None,
            start_time: context.now,
        }
    }

    /// Whether the hosts are healthy, and all have converged it. Unlike their acknowledgments, this outlasts the moments in which
    /// they take new events.
    pub(super) fn is_prepared(&self, context: &Context) -> bool {
        let has_routes = |status: &WorkerStatus| {
            status.proposal_id == Some(self.id) && status.prepared.as_ref().is_some_and(|table| table.has_routes)
        };
        let mut required = context.workers.iter().filter(|host| host.state != NodeState::Stopped);
        required.all(|host| host.status.is_some_and(has_routes))
            && check_health(context.workers).is_ok()
            && check_connections(context.workers, |status| status.prepared.as_ref()).is_ok()
    }

    /// Workers get the proposal only then, because they count a shard without a host as down.
    pub(in crate::leader) fn has_hosts(&self, state: &State) -> bool {
        self.shards.iter().all(|shard| state.fleet.hosts.contains_key(shard))
    }
}

impl RolloutQueue {
    /// Proposes the last rollout of the reserved batch, or else that of the chain.
    pub(super) fn update_proposal(&mut self, context: &Context, chain: &Chain) {
        let selected = select_rollout(context.state, chain);
        self.proposed_id = selected.map(|(rollout, _)| rollout.request_id.clone());
        for rollout in context.state.rollouts.iter().filter(|rollout| rollout.record.is_none()) {
            let attempt = self.get_attempt_mut(rollout);
            let Some((_, version)) = selected.filter(|(selected, _)| selected.request_id == rollout.request_id) else {
                attempt.proposal = None;
                continue;
            };
            // From the reservation on, a worker that keeps restarting must not restart the prepare.
            let is_valid = |proposal: &Proposal| {
                proposal.configuration.version == version
                    && (proposal.reservation_position.is_some()
                        || !attempt.has_inventory()
                        || proposal.stopped_shards == list_stopped_shards(context.state))
            };
            if !attempt.proposal.as_ref().is_some_and(is_valid) {
                attempt.proposal = Some(Proposal::new(context, attempt, version));
            }
            if let Some(proposal) = attempt.proposal.as_mut().filter(|_| rollout.version.is_some()) {
                proposal.reservation_position.get_or_insert(context.position);
            }
        }
    }
}

/// Returns the rollout to propose, with its version number.
fn select_rollout<'a>(state: &'a State, chain: &Chain<'a>) -> Option<(&'a Rollout, u64)> {
    match state.get_last_reserved().filter(|rollout| rollout.record.is_none()) {
        Some(last) => {
            let is_intact = chain.count_reserved() == state.rollouts.iter().filter_map(|other| other.version).count();
            Some((last, last.version?)).filter(|_| is_intact)
        }
        // A merge that is in progress would replace the proposal at once.
        None if chain.is_merging => None,
        None => Some((chain.planned.last()?.0, state.last_version + chain.planned.len() as u64)),
    }
}

/// Lists the shards whose host is stopped, and the numbers of new shards whose worker would be. The first inventory is spread
/// over all workers, because no later rollout of a policy moves routers.
fn list_stopped_shards(state: &State) -> Vec<ShardId> {
    let workers = state.workers.iter().filter(|(_, record)| record.is_stopped && state.get_active().is_some());
    let get_shard = |id: WorkerId| {
        state.fleet.find_shard(id).or(Some(id.to_shard()).filter(|shard| !state.fleet.hosts.contains_key(shard)))
    };
    workers.filter_map(|(&id, _)| get_shard(id)).collect()
}
