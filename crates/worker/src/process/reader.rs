//! Answers `--node` reads for the worker's connected component.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use metaroute_api::{
    ApiError, ApiResult, NetworkReader, async_trait, format_routes, parse_routes_request, to_audit_report,
};
use metaroute_policy::{Sources, ir::PolicySummary};
use metaroute_protocol::{
    AuditReport, AuditRequest, Blob, Identity, LocalReport, NodeState, NodeStatus, Placement, Query, ReadError,
    ReadRequest, RoutesRequest, RoutesResponse, Status, WorkerId, WorkerStatus,
};
use metaroute_transport::{ClusterConfig, NodeId};
use tokio::sync::{mpsc, oneshot, watch};

use crate::Snapshot;

/// How long `status` waits for the members of a component that was converged a moment ago.
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) type ReadReply = oneshot::Sender<Result<Box<LocalReport>, ReadError>>;

#[derive(Clone)]
pub(super) struct Reader {
    pub(super) id: NodeId,
    pub(super) config: Arc<ClusterConfig>,
    pub(super) caches: Arc<crate::Caches>,
    pub(super) snapshot: watch::Receiver<Snapshot>,
    pub(super) status: watch::Receiver<WorkerStatus>,
    pub(super) tokens: watch::Receiver<Option<Blob>>,
    pub(super) reads: mpsc::Sender<(ReadRequest, ReadReply)>,
}

impl Reader {
    async fn read_component(&self, query: Query, timeout: Duration) -> Result<LocalReport, ReadError> {
        let (reply, result) = oneshot::channel();
        // The channels close only while the process stops.
        self.reads.send((ReadRequest { query, min_version: 0, min_epoch: 0, timeout }, reply)).await.ok();
        Ok(*result.await.unwrap_or(Err(ReadError::Recovering))?)
    }

    /// Lists every host if `component` says which are connected, and only this one otherwise.
    fn build_status(&self, component: Option<LocalReport>) -> anyhow::Result<Status> {
        let (local, Snapshot { state, blobs }) = (self.status.borrow().clone(), self.snapshot.borrow().clone());
        let node_state = if local.is_recovering { NodeState::Recovering } else { NodeState::Up };
        let mut node = NodeStatus::new(&self.config, self.id, node_state);
        (node.pid, node.version, node.error) = (Some(local.pid), local.active.map(|table| table.version), local.error);
        let mut nodes = BTreeMap::from([(WorkerId(self.id.number), node)]);
        let mut status = Status {
            has_quorum: local.has_quorum,
            is_version_confirmed: local.is_version_confirmed,
            ..Status::default()
        };
        if let Some(component) = &component {
            let (totals, outage) = (&component.report.audit.totals, component.describe_outage());
            (status.routed_count, status.prohibited_count) = (Some(totals.routed_count), Some(totals.prohibited_count));
            (status.is_quiescent, status.converged, status.outage) = (true, outage.is_empty(), outage);
        }
        if let Some(active) = state.get_active() {
            let placement = blobs.decode_arc::<Placement>(active.placement)?;
            let network = self.caches.networks.load_network(&active.network, &blobs)?;
            let roster = state.roster.clone().unwrap_or_default();
            if !roster.addresses.contains_key(&WorkerId(self.id.number)) {
                let error = format!("{} was evicted, or has not been added to the cluster", self.id);
                nodes.entry(WorkerId(self.id.number)).and_modify(|node| node.error = Some(error));
            }
            if let Some(LocalReport { report, .. }) = &component {
                for (shard, host) in roster.hosts.iter().filter(|(_, host)| host.worker != WorkerId(self.id.number)) {
                    let version = report.connectivity.members.contains(shard).then_some(report.version);
                    let node_state = if version.is_some() { NodeState::Up } else { NodeState::Unreachable };
                    let node = NodeStatus::new(&self.config, NodeId::from(host.worker), node_state);
                    nodes.insert(
                        host.worker,
                        NodeStatus { version, address: roster.addresses[&host.worker].clone(), ..node },
                    );
                }
            }
            placement.describe_hosts(&network, &roster, &mut nodes);
            (status.committed_version, status.deployed_version) =
                (active.version, state.deployed_version.min(active.version));
            status.policy_name = match state.find_reference(active.sources) {
                Some(reference) => {
                    blobs.get(reference.compiled).and_then(|blob| Some(PolicySummary::decode(&blob)?.name))
                }
                None => blobs.decode_arc::<Sources>(active.sources).ok().and_then(|sources| sources.find_policy_name()),
            }
            .unwrap_or_default();
            status.router_count = network.router_count();
            (status.events, status.event_count) = network.summarize_events();
        }
        Ok(Status { nodes: nodes.into_values().collect(), ..status })
    }
}

#[async_trait]
impl NetworkReader for Reader {
    fn find_token(&self, sha256: &str) -> Option<Identity> {
        let tokens = self.tokens.borrow().clone()?;
        tokens.decode::<BTreeMap<String, Identity>>().ok()?.remove(sha256)
    }

    async fn refresh_tokens(&self) -> ApiResult<()> {
        if self.status.borrow().is_recovering {
            return Err(ApiError::unavailable(format!(
                "{} is recovering, so it accepts only the admin token",
                self.id
            )));
        }
        Ok(())
    }

    async fn get_status(&self) -> ApiResult<Status> {
        let is_converged = self.status.borrow().active.as_ref().is_some_and(|table| table.convergence.is_some());
        // Even a read that fails makes the worker look at its clock, and so at its lease.
        let timeout = if is_converged { MEMBERSHIP_TIMEOUT } else { Duration::ZERO };
        let local = self.read_component(Query::Totals, timeout).await.ok();
        let reader = self.clone();
        let task = tokio::task::spawn_blocking(move || reader.build_status(local));
        task.await.map_err(ApiError::internal)?.map_err(ApiError::internal)
    }

    async fn audit_network(&self, request: AuditRequest) -> ApiResult<AuditReport> {
        let result = self.read_component(Query::Audit, request.timeout.to_duration()).await;
        let has_quorum =
            result.as_ref().map_or_else(|_| self.status.borrow().has_quorum, |local| local.report.has_quorum);
        let mut report = to_audit_report(result, has_quorum)?;
        report.is_version_confirmed &= report.phase.converged || self.status.borrow().is_version_confirmed;
        Ok(report)
    }

    async fn read_routes(&self, request: RoutesRequest) -> ApiResult<RoutesResponse> {
        let timeout = request.timeout.to_duration();
        let (lookups, query) = parse_routes_request(request).await?;
        format_routes(self.read_component(query, timeout).await?, lookups).await
    }
}
