//! Adding, evicting and marking workers.

use std::collections::BTreeSet;

use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{Blob, Host, NodeState, ShardId, WorkerAction, WorkerId, WorkerRequest};
use metaroute_transport::{NodeId, Role, Settings};

use super::Leader;
use super::acknowledgments::{check_connections, check_health};
use super::intent::compute_placement;
use super::writes::WriteAction;
use crate::state::Change;

impl Leader {
    /// Makes the workers of `cluster.toml` the members of a new cluster.
    pub(super) fn plan_initial_workers(&self) -> Vec<Change> {
        let nodes = self.options.config.get_nodes(Role::Worker).take_while(|_| self.state.workers.is_empty());
        let mut changes = Vec::from_iter(nodes.map(|node| Change::AddWorker {
            id: WorkerId(node.id.number),
            address: node.address.clone(),
            api_address: node.api_address.clone(),
        }));
        let Settings { standby_count, plane_count, .. } = self.options.config.settings;
        changes.extend((!changes.is_empty() && standby_count > 0).then_some(Change::SetMinStandbyCount(standby_count)));
        changes.extend(plane_count.filter(|_| !changes.is_empty()).map(Change::SetPlaneCount));
        changes
    }

    /// Registers new processes and marks ended ones. A host whose return is deferred counts as stopped.
    pub(super) fn plan_registrations(&mut self) -> Vec<Change> {
        let changes = self.registry.plan_changes(&self.state).into_iter().filter_map(|change| match change {
            Change::SetWorkerProcess { id, is_stopped: false, .. } if self.must_defer_return(id) => {
                let record = &self.state.workers[&id];
                (!record.is_stopped).then_some(Change::SetWorkerProcess {
                    id,
                    boot_id: record.boot_id,
                    is_stopped: true,
                })
            }
            change => Some(change),
        });
        changes.collect()
    }

    /// A return costs little if the host has kept its routes, but it restarts the prepare, so a series of restarts would starve a
    /// rollout. Once that is late, a host that has restarted twice during it waits for its end, if the other hosts can complete it.
    fn must_defer_return(&self, id: WorkerId) -> bool {
        let start_time = self.rollouts.get_batch_start_time(&self.state);
        let earliest_restart = self.now.saturating_sub(self.options.config.settings.replacement_timeout());
        let is_starved =
            |time| self.now >= time + self.registry.silence_timeout && self.registry.count_restarts(id, time) > 1;
        if !start_time.is_some_and(is_starved)
            || self.registry.count_restarts(id, earliest_restart) == 0
            || self.intent.is_none()
        {
            return false;
        }
        let (own, others): (Vec<_>, Vec<_>) = self.list_hosts().into_iter().partition(|host| host.id == id);
        !own.is_empty()
            && !others.is_empty()
            && check_health(&others).and_then(|()| check_connections(&others, |status| status.active.as_ref())).is_ok()
    }

    pub(super) fn plan_worker_change(&self, request: &WorkerRequest, has_expired: bool) -> ApiResult<WriteAction> {
        let (node, id) = (request.id, WorkerId(request.id.number));
        let is_evicted = self.state.evicted_workers.contains(&id);
        match (&request.action, self.state.workers.get(&id)) {
            (WorkerAction::Evict, _) if is_evicted => Ok(WriteAction::DONE),
            _ if is_evicted => Err(ApiError::bad_input(format!("{node} was evicted: a new worker needs a new ID"))),
            (WorkerAction::Add { address, api_address, .. }, Some(record))
                if (address, api_address) == (&record.address, &record.api_address) =>
            {
                Ok(WriteAction::DONE)
            }
            (WorkerAction::Add { address, api_address, is_standby }, _) => {
                self.plan_addition(node, (address, api_address), *is_standby, has_expired)
            }
            (_, None) => Err(ApiError::bad_input(format!("{node} is not in the cluster"))),
            (WorkerAction::Evict, _) if self.state.workers.len() == 1 => {
                Err(ApiError::bad_input(format!("{node} is the last worker: add another first")))
            }
            (WorkerAction::Evict, _) if !has_expired && !self.has_all_worker_statuses() => Ok(WriteAction::Wait),
            (WorkerAction::Evict, _) => Ok(WriteAction::Append(self.plan_eviction(id))),
            (WorkerAction::MarkStopped, Some(record)) => {
                match self.registry.get_node_state(self.now, &self.state, id) {
                    NodeState::Stopped => Ok(WriteAction::DONE),
                    NodeState::Unreachable if !self.has_all_worker_statuses() => Ok(WriteAction::Wait),
                    NodeState::Unreachable => {
                        let change = Change::SetWorkerProcess { id, boot_id: record.boot_id, is_stopped: true };
                        Ok(WriteAction::Append(vec![change]))
                    }
                    state => {
                        Err(ApiError::bad_input(format!("{node} is {state}: only an unreachable worker can be marked")))
                    }
                }
            }
        }
    }

    /// Waits until the worker is up, so that its routers are never down, and has stored the newest version, because
    /// earlier rollouts did not wait for it.
    fn plan_addition(
        &self,
        node: NodeId,
        (address, api_address): (&str, &str),
        is_standby: bool,
        has_expired: bool,
    ) -> ApiResult<WriteAction> {
        let id = WorkerId(node.number);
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
        let boot_id = self.registry.get_status(id).map(|status| status.incarnation.boot_id);
        let addition = Change::AddWorker { id, address: address.to_owned(), api_address: api_address.to_owned() };
        let mut changes = vec![addition, Change::SetWorkerProcess { id, boot_id, is_stopped: false }];
        if self.state.workers.contains_key(&id) {
            return Ok(WriteAction::Append(changes));
        }
        let (fleet, worker_count) = (&self.state.fleet, self.state.workers.len() + 1);
        if is_standby {
            let standby_count = if fleet.hosts.is_empty() { 1 } else { (worker_count - fleet.hosts.len()) as u32 };
            changes.push(Change::SetMinStandbyCount(standby_count.max(fleet.min_standby_count)));
        } else if let Some(intent) = &self.intent {
            let shards = fleet.list_candidate_shards(Some(&intent.placement), [id].into_iter(), worker_count);
            let placement = compute_placement(
                &intent.network,
                (&shards, fleet),
                |shard| shard == id.to_shard() || self.is_shard_running(shard),
                Some(intent),
            );
            if placement.members.contains_key(&id.to_shard()) {
                changes.push(Change::SetHost { shard: id.to_shard(), host: Some(Host::new(id)) });
                changes.extend(set_placement(Blob::encode(&placement)));
                return Ok(WriteAction::Append(changes));
            }
        }
        // A host that does not learn of the first standby would not know that its lease can end.
        match check_health(&self.list_hosts()) {
            Err(reason) if !self.roster.has_standbys() && reason.workers.iter().any(|&id| self.is_unreachable(id)) => {
                match has_expired {
                    true => Err(ApiError::timeout(format!("the first standby needs every host: {}", reason.message))),
                    false => Ok(WriteAction::Wait),
                }
            }
            _ => Ok(WriteAction::Append(changes)),
        }
    }

    /// Moves the shard of worker `id` to a standby, or else its routers to the other shards. They move only to running
    /// workers, if there are any.
    fn plan_eviction(&self, id: WorkerId) -> Vec<Change> {
        let (mut changes, hosts) = (vec![Change::EvictWorker(id)], &self.state.fleet.hosts);
        let Some((intent, shard)) = self.intent.as_ref().zip(self.state.fleet.find_shard(id)) else { return changes };
        let shards = BTreeSet::from_iter(intent.placement.members.keys().copied().filter(|&other| other != shard));
        let other_worker =
            || self.state.workers.keys().copied().find(|&other| other != id && !self.busy_workers.contains(&other));
        let successor = (hosts[&shard].successor)
            .or_else(|| self.list_available_standbys().first().copied())
            .or_else(|| other_worker().filter(|_| shards.is_empty()));
        if let Some(successor) = successor {
            changes.push(Change::SetHost { shard, host: Some(hosts[&shard].move_to(successor)) });
        } else if !shards.is_empty() {
            let placement = compute_placement(
                &intent.network,
                (&shards, &self.state.fleet),
                |shard| self.is_shard_running(shard),
                Some(intent),
            );
            changes.extend(set_placement(Blob::encode(&placement)));
        }
        changes
    }

    fn is_unreachable(&self, id: WorkerId) -> bool {
        self.registry.get_node_state(self.now, &self.state, id) == NodeState::Unreachable
    }

    fn is_shard_running(&self, shard: ShardId) -> bool {
        let state = self.roster.get_worker(shard).map(|id| self.registry.get_node_state(self.now, &self.state, id));
        state.is_some_and(|state| state <= NodeState::Recovering)
    }
}

fn set_placement(placement: Blob) -> [Change; 2] {
    [Change::SetPlacement(placement.id()), Change::InsertBlob(placement)]
}
