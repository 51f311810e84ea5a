//! Events: their entry in the log, and the wait until the running network has applied them.

use std::time::Duration;

use metaroute_analysis::PhaseReport;
use metaroute_api::{ApiError, ApiResult};
use metaroute_network::{Event, Network};
use metaroute_protocol::{Blob, InjectReport, InjectRequest};

use super::acknowledgments::{check_connections, check_health};
use super::action_records::plan_record;
use super::event_validation::{check_model, compile_policies, has_attributes};
use super::writes::WriteAction;
use super::{Leader, Response};
use crate::state::{Change, Fingerprint, format_injection_key};

/// A list of event batches that reaches this length is replaced with the events in force.
const MAX_BATCH_COUNT: usize = 16;
/// A batch that has this many events takes no further request.
const MAX_BATCH_LENGTH: usize = 10_000;

/// Injections that share one log entry, so that a backlog costs one write.
#[derive(Default)]
pub(super) struct InjectionBatch {
    /// The network after `events`, once there is a request.
    network: Option<Network>,
    /// Whether `events` follow a reset.
    has_reset: bool,
    events: Vec<Event>,
    requests: Vec<(String, Fingerprint)>,
    /// Their entries in the history.
    records: Vec<Change>,
}

impl Leader {
    pub(super) fn plan_injection(
        &self,
        (request, fingerprint): (&InjectRequest, &Fingerprint),
        elapsed: Duration,
        batch: &mut InjectionBatch,
    ) -> ApiResult<WriteAction> {
        let timeout = request.timeout.to_duration();
        match self.read_record::<u64>(&format_injection_key(&request.request_id))? {
            None if !self.is_appending && self.is_repeating_rollout() => match elapsed < timeout / 2 {
                true => Ok(WriteAction::Wait),
                false => Err(ApiError::busy(format!(
                    "the events were not stored: they wait for rollout {}, which earlier events have restarted",
                    self.state.rollouts[0].request_id
                ))),
            },
            None if !self.is_appending => self.extend_batch(batch, request, fingerprint).map(|()| WriteAction::Wait),
            Some(epoch) if epoch <= self.state.epoch => {
                Ok(self.report_injection(request.wait, epoch, elapsed >= timeout))
            }
            _ => Ok(WriteAction::Wait),
        }
    }

    /// Returns true while the first rollout repeats its steps and can commit. Any event would restart it again.
    fn is_repeating_rollout(&self) -> bool {
        if !self.rollouts.is_repeating(&self.state) || self.scheduler.get_running_mismatch().is_some() {
            return false;
        }
        let workers = self.list_hosts();
        check_health(&workers).is_ok() && check_connections(&workers, |status| status.active.as_ref()).is_ok()
    }

    /// Validates `request` after those in `batch`, and adds it unless it must wait for the next batch.
    pub(super) fn extend_batch(
        &self,
        batch: &mut InjectionBatch,
        request: &InjectRequest,
        fingerprint: &Fingerprint,
    ) -> ApiResult<()> {
        if batch.events.len() >= MAX_BATCH_LENGTH || batch.requests.iter().any(|(id, _)| *id == request.request_id) {
            return Ok(());
        }
        let intent = self.get_intent()?;
        let mut network = batch.network.as_ref().unwrap_or(&intent.network).clone();
        if request.reset {
            network.reset_events();
        }
        match self.apply_events(&mut network, request) {
            // The earlier requests of the batch may be the cause, and they may never be committed.
            Err(_) if batch.network.is_some() => return Ok(()),
            result => result?,
        }
        if request.reset {
            (batch.has_reset, batch.events) = (true, Vec::new());
        }
        batch.network = Some(network);
        batch.events.extend_from_slice(&request.events);
        if request.reset || !request.events.is_empty() {
            batch.records.push(plan_record(&self.describe_injection(request), batch.records.len()));
        }
        batch.requests.push((request.request_id.clone(), fingerprint.clone()));
        Ok(())
    }

    fn apply_events(&self, network: &mut Network, request: &InjectRequest) -> ApiResult<()> {
        for event in &request.events {
            network.apply(event).map_err(|problem| ApiError::bad_input(format!("event `{event}`: {problem}")))?;
        }
        if request.reset || request.events.iter().any(has_attributes) {
            compile_policies(&self.state)?.iter().try_for_each(|policy| check_model(policy, network))?;
        }
        Ok(())
    }

    pub(super) fn append_batch(
        &mut self,
        InjectionBatch { network, has_reset, events, requests, records }: InjectionBatch,
    ) {
        let Some((network, intent)) = network.zip(self.intent.as_ref()) else { return };
        let mut event_batches = if has_reset { Vec::new() } else { intent.reference.event_batches.clone() };
        let blob = if event_batches.len() < MAX_BATCH_COUNT {
            Blob::encode(&events)
        } else {
            event_batches.clear();
            Blob::encode(&network.list_events_in_force())
        };
        event_batches.push(blob.id());
        let changes = requests.into_iter().flat_map(|(request_id, fingerprint)| {
            [
                Change::InjectEvents { request_id, event_batches: event_batches.clone() },
                Change::RecordRequest(fingerprint),
            ]
        });
        self.append_changes([Change::InsertBlob(blob)].into_iter().chain(changes).chain(records).collect());
    }

    fn report_injection(&self, waits: bool, epoch: u64, has_expired: bool) -> WriteAction {
        let phase = self.get_converged_phase(epoch);
        if !has_expired && (!self.has_all_host_statuses() || (waits && phase.is_none())) {
            return WriteAction::Wait;
        }
        let serving = self.list_serving();
        let can_apply =
            |shard| serving.get(&shard).is_some_and(|table| !waits || table.is_some_and(|table| table.epoch >= epoch));
        let members = self.get_connectivity().members;
        let stopped = self.state.list_stopped_hosts();
        let is_running = |shard| {
            members.contains(&shard) || self.roster.get_worker(shard).is_some_and(|id| !stopped.contains_key(&id))
        };
        let pending = Vec::from_iter(self.list_shards().filter(|&shard| is_running(shard) && !can_apply(shard)));
        let unconverged = PhaseReport { version: self.state.get_committed_version(), ..PhaseReport::default() };
        WriteAction::Respond(Response::Injection(InjectReport {
            epoch,
            phase: waits.then(|| phase.unwrap_or(unconverged)),
            pending_workers: self.roster.list_nodes(&pending),
        }))
    }
}
