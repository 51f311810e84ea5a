//! Events: their entry in the log, and the wait until the running network has applied them.

use std::time::Duration;

use metaroute_analysis::PhaseReport;
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{Blob, InjectReport, InjectRequest};
use metaroute_transport::NodeId;

use super::acknowledgments::check_health;
use super::event_validation::{check_model, compile_policies, has_attributes};
use super::writes::Step;
use super::{Leader, Response};
use crate::state::{Change, format_injection_key};

/// A list of event batches that reaches this length is replaced with the events in force.
const MAX_BATCH_COUNT: usize = 16;
/// Each event restarts the verification of a rollout. Events wait at most this long for one that has restarted before.
const MAX_HOLD_TIME: Duration = Duration::from_secs(30);

impl Leader {
    pub(super) fn plan_injection(&self, request: &InjectRequest, elapsed: Duration) -> ApiResult<Step> {
        let timeout = request.timeout.to_duration();
        match self.read_record::<u64>(&format_injection_key(&request.request_id))? {
            None if elapsed < MAX_HOLD_TIME.min(timeout / 2) && self.is_repeating_rollout() => Ok(Step::Wait),
            None if !self.is_proposing => self.create_batch(request).map(Step::Propose),
            Some(epoch) if epoch <= self.state.epoch => {
                Ok(self.report_injection(request.wait, epoch, elapsed >= timeout))
            }
            _ => Ok(Step::Wait),
        }
    }

    /// Returns true while the first rollout repeats its steps and can commit, so that events should let it finish.
    fn is_repeating_rollout(&self) -> bool {
        self.rollouts.is_repeating(&self.state) && check_health(&self.list_workers()).is_ok()
    }

    fn create_batch(&self, request: &InjectRequest) -> ApiResult<Vec<Change>> {
        let intent = self.get_intent()?;
        let (mut network, mut event_batches) = (intent.network.clone(), intent.reference.event_batches.clone());
        if request.reset {
            network.reset_events();
            event_batches.clear();
        }
        for event in &request.events {
            network.apply(event).map_err(|problem| ApiError::bad_input(format!("event `{event}`: {problem}")))?;
        }
        if request.reset || request.events.iter().any(has_attributes) {
            compile_policies(&self.state)?.iter().try_for_each(|policy| check_model(policy, &network))?;
        }
        let batch = if event_batches.len() < MAX_BATCH_COUNT {
            Blob::encode(&request.events)
        } else {
            event_batches.clear();
            Blob::encode(&network.list_events_in_force())
        };
        event_batches.push(batch.id());
        Ok(vec![
            Change::InsertBlob(batch),
            Change::InjectEvents { request_id: request.request_id.clone(), event_batches },
        ])
    }

    fn report_injection(&self, waits: bool, epoch: u64, has_expired: bool) -> Step {
        let phase = self.get_converged_phase(epoch);
        if !has_expired && (!self.has_all_worker_statuses() || (waits && phase.is_none())) {
            return Step::Wait;
        }
        let serving = self.registry.list_serving(self.now, &self.state);
        let can_apply =
            |id| serving.get(id).is_some_and(|table| !waits || table.is_some_and(|table| table.epoch >= epoch));
        let members = self.get_connectivity().members;
        let running = self.state.workers.iter().filter(|(id, record)| !record.is_stopped || members.contains(id));
        let pending = running.filter(|(id, _)| !can_apply(*id));
        let unconverged = PhaseReport { version: self.state.get_committed_version(), ..PhaseReport::default() };
        Step::Respond(Response::Injection(InjectReport {
            epoch,
            phase: waits.then(|| phase.unwrap_or(unconverged)),
            pending_workers: pending.map(|(&id, _)| NodeId::worker(id)).collect(),
        }))
    }
}
