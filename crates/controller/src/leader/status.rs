//! What the leader shows: the status of the cluster and the progress of requests.

use std::collections::BTreeMap;

use metaroute_protocol::{NodeState, NodeStatus, ProgressUpdate, RolloutStatus, Status, Totals};
use metaroute_transport::{NodeConfig, NodeId};

use super::acknowledgments::WorkerView;
use super::scheduler::Owner;
use super::{Leader, Output, Response, Write};
use crate::state::Rollout;

impl Leader {
    pub(super) fn list_workers(&self) -> Vec<WorkerView<'_>> {
        let create_view = |&id| WorkerView {
            id,
            state: self.registry.get_node_state(self.now, &self.state, id),
            status: self.registry.get_status(id),
        };
        self.state.workers.keys().map(create_view).collect()
    }

    /// Returns false while the silence of a worker may only mean that this leader is new.
    pub(super) fn has_all_worker_statuses(&self) -> bool {
        self.now >= self.start_time + self.registry.silence_timeout
            || self
                .state
                .workers
                .iter()
                .all(|(&id, record)| record.is_stopped || self.registry.get_status(id).is_some())
    }

    /// A new leader first waits for the workers' statuses, so that it reports no healthy worker as unreachable.
    pub(super) fn answer_status_requests(&mut self) {
        if !self.status_requests.is_empty() && self.has_all_worker_statuses() {
            let status = self.get_status();
            for id in std::mem::take(&mut self.status_requests) {
                self.send_response(id, Ok(Response::Status(status.clone())));
            }
        }
    }

    fn get_status(&self) -> Status {
        let mut nodes: BTreeMap<_, _> =
            self.list_workers().iter().map(|worker| (worker.id, self.describe_worker(worker))).collect();
        if let Some(intent) = &self.intent {
            for (router, &owner) in (0..).zip(&intent.placement.owners) {
                nodes
                    .entry(owner)
                    .and_modify(|node| node.routers.push(intent.network.get_router_name(router).to_owned()));
            }
        }
        let connectivity = self.get_connectivity();
        let outage =
            self.intent.as_ref().map(|intent| connectivity.describe_outage(&intent.network, &intent.placement));
        let (outage, is_quiescent) = (outage.unwrap_or_default(), self.get_converged_phase(self.state.epoch).is_some());
        // An unreachable worker may have lost only this leader.
        let has_no_routes =
            connectivity.members.is_empty() && nodes.values().all(|node| node.state != NodeState::Unreachable);
        let totals = self.monitor.totals.clone().or_else(|| has_no_routes.then(Totals::default));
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
            evicted_workers: self.state.evicted_workers.iter().copied().map(NodeId::worker).collect(),
            events: self.intent.as_ref().map(|intent| intent.format_events()).unwrap_or_default(),
            rollouts: self.state.rollouts.iter().map(|rollout| self.describe_rollout(rollout)).collect(),
        }
    }

    fn describe_worker(&self, &WorkerView { id, state, status }: &WorkerView) -> NodeStatus {
        // A worker that hosts routes is up, even before this leader has confirmed its incarnation.
        let is_serving = state == NodeState::Recovering && status.is_some_and(|status| !status.is_recovering);
        let state = if is_serving { NodeState::Up } else { state };
        let running = status.filter(|_| state != NodeState::Stopped);
        let (record, node_id) = (&self.state.workers[&id], NodeId::worker(id));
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
            version: running.and_then(|status| Some(status.active.as_ref()?.version)),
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
                .map(|&id| NodeId::worker(id))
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
                let total_count = if pending_workers.is_empty() { 0 } else { self.state.workers.len() };
                let update = create_update(&stage, total_count.saturating_sub(pending_workers.len()), total_count);
                self.outputs.push(Output::Progress(pending.id, update));
            }
        }
    }
}
