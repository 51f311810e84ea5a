//! Reads of the running network. One worker answers for its component, and the leader joins the components.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use metaroute_analysis::Lookup;
use metaroute_api::{ApiError, ApiResult};
use metaroute_network::Event;
use metaroute_protocol::{
    Blob, ControllerMessage, LocalReport, NodeState, Plane, PlaneOutage, Query, RETURN_TIMEOUT, ReadError, ReadId,
    ReadRequest, Roster, ShardId, StateKey, TableStatus, ViewReport, WorkerId,
};

use super::{Intent, Leader, Output, Response};

/// A request to a worker is repeated after this many silence timeouts, in case it or its answer was lost.
const RETRY_FACTOR: u32 = 3;

/// The result of a read, with the intent of its version and epoch.
#[derive(Clone, Debug)]
pub struct RunningState {
    pub local: LocalReport,
    intent: Arc<Intent>,
}

impl RunningState {
    fn new(report: ViewReport, intent: Arc<Intent>, roster: Arc<Roster>) -> Self {
        let (network, placement) = (intent.network.clone(), Arc::new(intent.placement.clone()));
        Self { local: LocalReport { report, network, placement, roster }, intent }
    }

    /// Returns the intent without the routers and links that this state lacks for the destinations that contain `address`, or
    /// for all. A network has one stable state, so a job on that intent computes the routes that were read. Returns `None` if the
    /// planes of those destinations lack different ones.
    pub fn to_intent(&self, address: Option<IpAddr>) -> ApiResult<Option<Arc<Intent>>> {
        let LocalReport { report, network, placement, .. } = &self.local;
        let find_outage = |owners: &Vec<_>| report.connectivity.find_plane_outage(network, owners);
        let mut outages = Vec::from_iter(placement.owners.iter().map(find_outage));
        if let Some(address) = address.filter(|_| !outages.iter().all_equal()) {
            let (destinations, count) = (Lookup::Address(address).find_destinations(network), outages.len() as u32);
            let mut planes = (0..count).map(|index| Plane { index, count }.list_destinations(network));
            outages.retain(|_| {
                planes.next().is_some_and(|members| destinations.iter().any(|id| members.binary_search(id).is_ok()))
            });
        }
        if !outages.iter().all_equal() {
            return Ok(None);
        }
        let (PlaneOutage { routers, arcs }, get_name) =
            (outages.pop().unwrap_or_default(), |router| network.get_router_name(router).to_owned());
        let fail_link = |arc| Event::LinkDown {
            router: get_name(network.get_receiver(arc)),
            neighbor: get_name(network.get_sender(arc)),
        };
        let events: Vec<_> = (routers.into_iter().map(|router| Event::RouterCrash { router: get_name(router) }))
            .chain(arcs.into_iter().map(fail_link))
            .collect();
        if events.is_empty() {
            return Ok(Some(self.intent.clone()));
        }
        let mut intent = Intent::clone(&self.intent);
        events.iter().try_for_each(|event| intent.network.apply(event)).map_err(ApiError::internal)?;
        intent.reference.event_batches.push(intent.blobs.insert(Blob::encode(&events)));
        Ok(Some(Arc::new(intent)))
    }
}

#[derive(Clone)]
pub(super) struct PendingRead {
    query: Query,
    /// The newest epoch when the read started.
    pub(super) min_epoch: u64,
    start_time: Option<Duration>,
    deadline: Duration,
    /// The intents from `min_epoch` on that were published while the read waited, after the one that its query asks for.
    intents: Vec<Arc<Intent>>,
    /// The components that have answered.
    report: Option<ViewReport>,
    /// The outstanding request, and when to repeat it.
    request: Option<((ShardId, WorkerId), ReadId, Duration)>,
    error: Option<ReadError>,
}

impl PendingRead {
    pub(super) fn new(query: Query, min_epoch: u64, deadline: Duration) -> Self {
        Self {
            query,
            min_epoch,
            start_time: None,
            deadline,
            intents: Vec::new(),
            report: None,
            request: None,
            error: None,
        }
    }
}

impl Leader {
    pub(super) fn handle_read_result(&mut self, id: ReadId, result: Result<Box<ViewReport>, ReadError>) {
        let Some(read) = self.reads.values_mut().find(|read| read.request.is_some_and(|(_, sent, _)| sent == id))
        else {
            return;
        };
        let is_replaced =
            read.request.is_some_and(|((shard, worker), ..)| self.roster.get_worker(shard) != Some(worker));
        match result {
            _ if is_replaced => {}
            Ok(component) => {
                read.request = None;
                // Components that overlap, or differ in configuration, existed at different times.
                let is_compatible = |report: &&mut ViewReport| {
                    (report.version, report.epoch) == (component.version, component.epoch)
                        && report.connectivity.members.is_disjoint(&component.connectivity.members)
                };
                match read.report.as_mut().filter(is_compatible) {
                    Some(report) => report.merge(*component),
                    None => read.report = Some(*component),
                }
            }
            Err(ReadError::Recovering | ReadError::NotMember(_) | ReadError::NotConverged { .. }) => {
                read.request = read.request.map(|(host, ..)| (host, id, self.next_tick_time));
            }
            Err(error) => read.error = Some(error),
        }
    }

    pub(super) fn advance_reads(&mut self) {
        self.read_intents.release_expired(self.now);
        for (id, mut read) in std::mem::take(&mut self.reads) {
            match self.advance_read(&mut read).transpose() {
                Some(result) => self.send_response(id, result.map(Response::Read)),
                None => _ = self.reads.insert(id, read),
            }
        }
    }

    fn advance_read(&mut self, read: &mut PendingRead) -> ApiResult<Option<Result<RunningState, ReadError>>> {
        let intent = self.published.intent.clone().map_or_else(|| self.get_intent(), Ok)?;
        let (version, epoch) = (intent.version, intent.epoch);
        let mut serving = self.registry.list_serving(self.now, &self.state, self.list_shards());
        let has_routes = |table: &Option<&TableStatus>| table.is_some_and(|table| table.has_routes);
        let is_overdue = self.now >= *read.start_time.get_or_insert(self.now) + RETURN_TIMEOUT;
        if is_overdue && read.query.accepts_previous_state() && serving.values().any(has_routes) {
            // The components that have answered need no second request, which would wait as long again.
            read.request.take_if(|((shard, _), ..)| serving.get(shard).is_some_and(|table| !has_routes(table)));
            serving.retain(|_, table| has_routes(table));
        }
        let is_any_recovering = || self.list_hosts().iter().any(|worker| worker.state == NodeState::Recovering);
        if serving.is_empty() && self.has_all_host_statuses() && (self.now >= read.deadline || !is_any_recovering()) {
            let intent = self.get_intent()?;
            let report = ViewReport { version, epoch: intent.epoch, ..ViewReport::default() };
            return Ok(Some(Ok(RunningState::new(report, intent, self.roster.clone()))));
        }
        if read.error.is_some() || self.now >= read.deadline {
            return Ok(Some(Err(read.error.take().unwrap_or(ReadError::NotConverged { version }))));
        }
        if epoch < read.min_epoch {
            return Ok(None);
        }
        if read.intents.is_empty() {
            read.intents.extend(read.query.get_state_key().and_then(|key| self.read_intents.get_state(key)).cloned());
        }
        if read.intents.last().is_none_or(|last| !Arc::ptr_eq(last, &intent)) {
            read.intents.push(intent);
        }
        if let Some(((shard, worker), _, retry_time)) = read.request {
            if serving.contains_key(&shard) && self.roster.get_worker(shard) == Some(worker) && self.now < retry_time {
                return Ok(None);
            }
            (read.request, read.report) = (None, None);
        }
        if read.report.as_ref().is_some_and(|report| report.version > version || report.epoch > epoch) {
            // The workers follow a later leader, so a new request would get the same answer.
            return Ok(None);
        }
        let is_covered =
            |shard: ShardId| read.report.as_ref().is_some_and(|report| report.connectivity.members.contains(&shard));
        let uncovered =
            serving.keys().filter(|&&shard| !is_covered(shard)).min_by_key(|shard| !has_routes(&serving[shard]));
        if uncovered.is_none() && !self.has_all_host_statuses() && !self.list_shards().all(is_covered) {
            return Ok(None);
        }
        // A report of all workers stands even if they have moved on. One of some cannot be completed then.
        let stale =
            read.report.take_if(|report| uncovered.is_none() || (report.version, report.epoch) != (version, epoch));
        let has_stale_report = stale.is_some();
        if let Some(report) = stale.filter(|_| uncovered.is_none())
            && let Some(intent) =
                read.intents.iter().rfind(|intent| (intent.version, intent.epoch) == (report.version, report.epoch))
        {
            if let Query::Routes(..) = read.query {
                let key = StateKey { version: report.version, epoch: report.epoch };
                self.read_intents.record_read(self.now, key, intent.clone());
            }
            return Ok(Some(Ok(RunningState::new(report, intent.clone(), self.roster.clone()))));
        }
        if has_stale_report && let Query::Routes(_, key) = &mut read.query {
            *key = None;
        }
        let Some(&shard) = uncovered.or(serving.keys().next()) else { return Ok(None) };
        let worker = self.state.fleet.hosts[&shard].worker;
        self.last_read_id += 1;
        let timeout = (read.deadline - self.now).min(self.registry.silence_timeout * RETRY_FACTOR);
        read.request = Some(((shard, worker), self.last_read_id, self.now + timeout));
        let request = ReadRequest { query: read.query.clone(), min_version: version, min_epoch: epoch, timeout };
        self.outputs.push(Output::Worker(worker, ControllerMessage::Read { id: self.last_read_id, request }));
        Ok(None)
    }
}
