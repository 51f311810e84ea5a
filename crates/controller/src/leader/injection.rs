//! Events: their entry in the log, and the wait until the running network has applied them.

use std::time::Duration;

use metaroute_analysis::PhaseReport;
use metaroute_api::{ApiError, ApiResult};
use metaroute_network::{Event, Network};
use metaroute_protocol::{Blob, EventHistory, InjectReport, InjectRequest};

use super::acknowledgments::{check_connections, check_health};
use super::action_records::plan_record;
use super::event_validation::{DeclarationChecker, has_attributes};
use super::writes::WriteAction;
use super::{Leader, Response};
use crate::state::{Change, Fingerprint, format_injection_key};

/// Events wait this long for a rollout that has not seen any arrive, which is enough for a small one to commit.
const MAX_DEFERRAL: Duration = Duration::from_secs(1);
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
    checker: DeclarationChecker,
}

impl InjectionBatch {
    pub(super) fn new(checker: DeclarationChecker) -> Self {
        Self { checker, ..Self::default() }
    }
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
            None if self.is_appending => Ok(WriteAction::Wait),
            None if let Some(request_id) = self.rollouts.find_confirming_rollout() => match elapsed < timeout / 2 {
                true => Ok(WriteAction::Wait),
                false => Err(ApiError::busy(format!(
                    "the events were not stored: they wait for the last dry run of rollout {request_id}"
                ))),
            },
            None if elapsed < MAX_DEFERRAL.min(timeout / 4) && self.can_spare_confirmation() => Ok(WriteAction::Wait),
            None => self.extend_batch(batch, request, fingerprint).map(|()| WriteAction::Wait),
            Some(epoch) if epoch <= self.state.epoch => {
                Ok(self.report_injection(request.wait, epoch, elapsed >= timeout))
            }
            _ => Ok(WriteAction::Wait),
        }
    }

    /// Returns true while the first rollout can commit, and would need another dry run after any event.
    fn can_spare_confirmation(&self) -> bool {
        if !self.rollouts.has_current_dry_run(&self.state) || self.scheduler.get_running_mismatch().is_some() {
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
        match self.apply_events(&mut network, request, &mut batch.checker) {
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

    fn apply_events(
        &self,
        network: &mut Network,
        request: &InjectRequest,
        checker: &mut DeclarationChecker,
    ) -> ApiResult<()> {
        for event in &request.events {
            network.apply(event).map_err(|problem| ApiError::bad_input(format!("event `{event}`: {problem}")))?;
        }
        if request.reset || request.events.iter().any(has_attributes) {
            checker.check_network(&*self.get_intent()?, network)?;
        }
        Ok(())
    }

    pub(super) fn append_batch(
        &mut self,
        InjectionBatch { network, has_reset, events, requests, records, checker }: InjectionBatch,
    ) {
        self.declaration_checker = checker;
        let Some(intent) = network.and(self.intent.clone()) else { return };
        let mut history = if has_reset { EventHistory::default() } else { intent.history.clone() };
        let patch = self.apply_snapshot(intent.reference.inventory, &mut history);
        history.push_batch(&events);
        let event_batches = Vec::from_iter(history.list_blobs().map(Blob::id));
        let new_blobs = history.list_blobs().skip(usize::from(patch.is_some()));
        let insertions = Vec::from_iter(new_blobs.filter_map(|blob| self.state.plan_insertion(blob, None)));
        let changes = requests.into_iter().flat_map(|(request_id, fingerprint)| {
            [
                Change::InjectEvents { request_id, event_batches: event_batches.clone() },
                Change::RecordRequest(fingerprint),
            ]
        });
        self.append_changes(patch.into_iter().chain(insertions).chain(changes).chain(records).collect());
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
