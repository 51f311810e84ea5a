//! Adding, evicting and marking workers.

use std::collections::BTreeMap;

use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{Blob, NodeState, WorkerAction, WorkerId, WorkerRequest};
use metaroute_transport::{NodeId, Role};

use super::Leader;
use super::intent::compute_placement;
use super::writes::WriteAction;
use crate::state::Change;

impl Leader {
    /// Makes the workers of `cluster.toml` the members of a new cluster.
    pub(super) fn plan_initial_workers(&self) -> Vec<Change> {
        let nodes = self.options.config.get_nodes(Role::Worker).take_while(|_| self.state.workers.is_empty());
        nodes
            .map(|node| Change::AddWorker {
                id: node.id.number,
                address: node.address.clone(),
                api_address: node.api_address.clone(),
            })
            .collect()
    }

    pub(super) fn plan_worker_change(&self, request: &WorkerRequest, has_expired: bool) -> ApiResult<WriteAction> {
        let (node, id) = (request.id, request.id.number);
        let is_evicted = self.state.evicted_workers.contains(&id);
        match (&request.action, self.state.workers.get(&id)) {
            (WorkerAction::Evict, _) if is_evicted => Ok(WriteAction::DONE),
            _ if is_evicted => Err(ApiError::bad_input(format!("{node} was evicted: a new worker needs a new ID"))),
            (WorkerAction::Add { address, api_address }, Some(record))
                if (address, api_address) == (&record.address, &record.api_address) =>
            {
                Ok(WriteAction::DONE)
            }
            (WorkerAction::Add { address, api_address }, _) => {
                self.plan_addition(node, address, api_address, has_expired)
            }
            (_, None) => Err(ApiError::bad_input(format!("{node} is not in the cluster"))),
            (WorkerAction::Evict, _) if self.state.workers.len() == 1 => {
                Err(ApiError::bad_input(format!("{node} is the last worker: add another first")))
            }
            (WorkerAction::Evict, _) if !has_expired && !self.has_all_worker_statuses() => Ok(WriteAction::Wait),
            (WorkerAction::Evict, _) => {
                let mut addresses = self.state.list_addresses();
                addresses.remove(&id);
                Ok(self.move_routers(self.plan_exclusion(id, Change::EvictWorker(id)), &addresses))
            }
            (WorkerAction::MarkStopped, Some(record)) => {
                match self.registry.get_node_state(self.now, &self.state, id) {
                    NodeState::Stopped => Ok(WriteAction::DONE),
                    NodeState::Unreachable if !self.has_all_worker_statuses() => Ok(WriteAction::Wait),
                    NodeState::Unreachable => {
                        let change = Change::SetWorkerProcess { id, boot_id: record.boot_id, is_stopped: true };
                        Ok(WriteAction::Propose(self.plan_exclusion(id, change)))
                    }
                    state => {
                        Err(ApiError::bad_input(format!("{node} is {state}: only an unreachable worker can be marked")))
                    }
                }
            }
        }
    }

    /// Completes `change`, after which rollouts do not wait for member `id`. If its disk may have versions that a restore
    /// discarded, the numbers continue from the Unix time in seconds, which grows faster than they do.
    fn plan_exclusion(&self, id: WorkerId, change: Change) -> Vec<Change> {
        let skip = self.state.workers[&id].has_unknown_versions().then(|| Change::SkipVersions {
            last_version: self.options.environment.get_timestamp().as_second().try_into().unwrap_or_default(),
        });
        skip.into_iter().chain([change]).collect()
    }

    /// Waits until the worker is up, so that its routers are never down, and has stored the newest version, because
    /// earlier rollouts did not wait for it.
    fn plan_addition(
        &self,
        node: NodeId,
        address: &str,
        api_address: &str,
        has_expired: bool,
    ) -> ApiResult<WriteAction> {
        let id = node.number;
        let stored = self.registry.get_status(id).and_then(|status| status.stored);
        let is_lagging = stored < self.published.state.manifest.as_ref().map(|manifest| manifest.position);
        let state = self.registry.get_node_state(self.now, &self.state, id);
        match if is_lagging { state.max(NodeState::Recovering) } else { state } {
            NodeState::Up => {}
            state if has_expired => {
                return Err(ApiError::timeout(format!("{node} is {state}: start it before adding it")));
            }
            _ => return Ok(WriteAction::Wait),
        }
        let mut addresses = self.state.list_addresses();
        addresses.insert(id, address.to_owned());
        let boot_id = self.registry.get_status(id).map(|status| status.incarnation.boot_id);
        let addition = Change::AddWorker { id, address: address.to_owned(), api_address: api_address.to_owned() };
        Ok(self.move_routers(vec![addition, Change::SetWorkerProcess { id, boot_id, is_stopped: false }], &addresses))
    }

    /// Proposes `changes` together with the placement for `addresses`. Routers move only to running workers, if there are any.
    fn move_routers(&self, mut changes: Vec<Change>, addresses: &BTreeMap<WorkerId, String>) -> WriteAction {
        if let Some(intent) = &self.intent {
            let is_running = |id| self.registry.get_node_state(self.now, &self.state, id) <= NodeState::Recovering;
            let placement = Blob::encode(&compute_placement(&intent.network, addresses, is_running, Some(intent)));
            changes.extend([Change::SetPlacement(placement.id()), Change::InsertBlob(placement)]);
        }
        WriteAction::Propose(changes)
    }
}
