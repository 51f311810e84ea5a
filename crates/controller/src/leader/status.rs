//! What the leader shows: the status of the cluster and the progress of requests.

use std::collections::BTreeMap;

use metaroute_protocol::{
    Assignment, Host, NodeState, NodeStatus, ProgressUpdate, RolloutStatus, ShardId, Status, TableStatus, Totals,
    WorkerId,
};
use metaroute_transport::{NodeConfig, NodeId};

use super::acknowledgments::HostView;
use super::scheduler::Owner;
use super::{Leader, Output, Response, Write};
use crate::state::Rollout;

impl Leader {
    pub(super) fn list_hosts(&self) -> Vec<HostView<'_>> {
        let create_view = |(&shard, &Host { worker: id, generation, successor }): (&ShardId, &Host)| {
            let is_current = |assignment| assignment == Assignment { shard, generation };
            let status = self.registry.get_status(id).filter(|status| status.assignment.is_none_or(is_current));
            HostView { shard, id, state: self.registry.get_node_state(self.now, &self.state, id), status, successor }
        };
        self.state.fleet.hosts.iter().map(create_view).collect()
    }

    /// Lists the shards of the placement that workers were last given.
    pub(super) fn list_shards(&self) -> impl Iterator<Item = ShardId> {
        self.published.intent.iter().flat_map(|intent| intent.placement.members.keys().copied())
    }

    /// Lists the active table of each shard whose host is reachable and has routes. It is `None` while it is being built.
    pub(super) fn list_serving(&self) -> BTreeMap<ShardId, Option<&TableStatus>> {
        self.registry.list_serving(self.now, &self.state, self.list_shards())
    }

    /// Returns false while the silence of a worker may only mean that this leader is new.
    pub(super) fn has_all_worker_statuses(&self) -> bool {
        self.has_statuses(self.state.workers.keys().copied().map(Some))
    }

    /// As [`Self::has_all_worker_statuses`], but no standby counts.
    pub(super) fn has_all_host_statuses(&self) -> bool {
        self.has_statuses(self.list_shards().map(|shard| self.roster.get_worker(shard)))
    }

    fn has_statuses(&self, mut workers: impl Iterator<Item = Option<WorkerId>>) -> bool {
        let is_known = |id| self.state.workers[&id].is_stopped || self.registry.get_status(id).is_some();
        self.now >= self.start_time + self.registry.silence_timeout || workers.all(|id| id.is_some_and(is_known))
    }

    /// A new leader first waits for the workers' statuses, so that it reports no healthy worker as unreachable.
    pub(super) fn answer_status_requests(&mut self) {
        if !self.status_requests.is_empty() && self.has_all_worker_statuses() && self.has_all_host_statuses() {
            let status = self.get_status();
            for id in std::mem::take(&mut self.status_requests) {
                self.send_response(id, Ok(Response::Status(status.clone())));
            }
        }
    }

    fn get_status(&self) -> Status {
        let mut nodes = BTreeMap::from_iter(self.state.workers.keys().map(|&id| (id, self.describe_worker(id))));
        if let Some(intent) = &self.intent {
            intent.placement.describe_hosts(&intent.network, &self.roster, &mut nodes);
        }
        let connectivity = self.get_connectivity();
        let outage = self
            .intent
            .as_ref()
            .map(|intent| connectivity.describe_outage(&intent.network, &intent.placement, &self.roster));
        let (outage, is_quiescent) = (outage.unwrap_or_default(), self.get_converged_phase(self.state.epoch).is_some());
        // An unreachable worker may have lost only this leader.
        let has_no_routes = connectivity.members.is_empty()
            && self.list_hosts().iter().all(|host| host.state != NodeState::Unreachable);
        let totals = self.monitor.totals.clone().or_else(|| has_no_routes.then(Totals::default));
        let (events, event_count, events_hash) =
            self.intent.as_ref().map(|intent| intent.describe_events()).unwrap_or_default();
        Status {
            assertions_hash: self.intent.as_ref().map(|intent| intent.hash_assertions()).unwrap_or_default(),
            deployed_version: self.state.deployed_version,
            committed_version: self.state.get_committed_version(),
            policy_name: self.state.policy_name.clone(),
            has_quorum: true,
            is_version_confirmed: true,
            mismatch: self.scheduler.get_stored_mismatch().map(str::to_owned),
            converged: is_quiescent && outage.is_empty(),
            is_quiescent,
            state_id: (self.published.state.get_active().filter(|_| is_quiescent))
                .map(|active| connectivity.format_state_id(active.version, active.epoch)),
            outage,
            routed_count: totals.as_ref().map(|totals| totals.routed_count),
            prohibited_count: totals.as_ref().map(|totals| totals.prohibited_count),
            router_count: self.intent.as_ref().map_or(0, |intent| intent.network.router_count()),
            nodes: nodes.into_values().collect(),
            evicted_workers: self.state.evicted_workers.iter().copied().map(NodeId::from).collect(),
            fleet: Some(self.describe_fleet()),
            events,
            event_count,
            events_hash,
            rollouts: self.state.rollouts.iter().map(|rollout| self.describe_rollout(rollout)).collect(),
        }
    }

    fn describe_worker(&self, id: WorkerId) -> NodeStatus {
        let (state, status) = (self.registry.get_node_state(self.now, &self.state, id), self.registry.get_status(id));
        // A worker that hosts routes is up, even before this leader has confirmed its incarnation.
        let is_serving = state == NodeState::Recovering && status.is_some_and(|status| !status.is_recovering);
        let state = if is_serving { NodeState::Up } else { state };
        let running = status.filter(|_| state != NodeState::Stopped);
        let (record, node_id) = (&self.state.workers[&id], NodeId::from(id));
        // `cluster.toml` was read when this process started, so it may lack the worker or have its previous machine.
        let configured =
            self.options.config.get_node(node_id).ok().filter(|node| node.api_address == record.api_address);
        let node = NodeConfig {
            id: node_id,
            address: record.address.clone(),
            api_address: record.api_address.clone(),
            listen_address: None,
            api_listen_address: configured.and_then(|node| node.api_listen_address.clone()),
            data_directory: None,
        };
        NodeStatus {
            pid: status.map(|status| status.pid),
            api_url: (!node.api_address.is_empty()).then(|| node.get_api_url()),
            address: node.address,
            version: running.and_then(|status| match status.assignment {
                None if !status.is_recovering => Some(status.committed_version).filter(|&version| version > 0),
                _ => Some(status.active.as_ref()?.version),
            }),
            error: running.and_then(|status| status.error.clone()).or_else(|| self.scheduler.get_mismatch(id)),
            ..NodeStatus::new(&self.options.config, node_id, state)
        }
    }

    fn describe_rollout(&self, rollout: &Rollout) -> RolloutStatus {
        RolloutStatus {
            request_id: rollout.request_id.clone(),
            author: rollout.author.clone(),
            message: rollout.message.clone(),
            policy_name: rollout.policy_name.clone(),
            version: rollout.version,
            stage: self.rollouts.get_stage(rollout).to_owned(),
            pending_workers: self
                .rollouts
                .get_wait_reason(rollout)
                .into_iter()
                .flat_map(|reason| &reason.workers)
                .map(|&id| NodeId::from(id))
                .collect(),
        }
    }

    /// Sends the progress of each job and rollout that a client waits for.
    pub(super) fn send_progress(&mut self) {
        let create_update = |stage: &str, completed_count: usize, total_count: usize| ProgressUpdate {
            stage: stage.to_owned(),
            completed_count: completed_count as u64,
            total_count: total_count as u64,
        };
        for (owner, completed_count, total_count) in self.scheduler.list_progress() {
            if let &Owner::Request(id) = owner {
                self.outputs.push(Output::Progress(id, create_update("computing", completed_count, total_count)));
            }
        }
        for pending in &self.writes {
            if let Write::RollOut(submission) = &pending.write
                && let Some(rollout) = self.state.find_rollout(&submission.request.request_id)
            {
                let RolloutStatus { stage, pending_workers, .. } = self.describe_rollout(rollout);
                let total_count = if pending_workers.is_empty() { 0 } else { self.state.fleet.hosts.len() };
                let update = create_update(&stage, total_count.saturating_sub(pending_workers.len()), total_count);
                self.outputs.push(Output::Progress(pending.id, update));
            }
        }
    }
}
