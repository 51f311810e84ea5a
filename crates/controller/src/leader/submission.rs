//! A client's side of a rollout: its submission, and the wait for its verdict.

use metaroute_api::{ApiError, ApiResult, check_policy};
use metaroute_policy::Sources;
use metaroute_protocol::{Blob, BlobId, RolloutRequest, Verdict, VerdictState, VersionRecord};

use super::writes::Step;
use super::{Leader, Response};
use crate::state::{
    Change, Rollout, decode_json, encode_json, format_dry_run_key, format_rollout_key, format_version_key,
};

/// The most rollouts in progress.
const MAX_ROLLOUT_COUNT: usize = 64;

/// A rollout request whose expensive parts are done. [`Submission::prepare`] creates it.
#[derive(Clone, Debug)]
pub struct Submission {
    pub author: String,
    /// Its `network` is `None`.
    pub request: RolloutRequest,
    /// The result of checking `request.policy`.
    pub check: Option<Verdict>,
    /// The parsed `network`.
    pub inventory: Option<Blob>,
    /// Identifies the policy, `rollback_version` and `network`.
    pub content_id: BlobId,
}

impl Submission {
    /// Checks the policy and parses the inventory, which may take seconds.
    pub fn prepare(author: String, mut request: RolloutRequest) -> ApiResult<Self> {
        let policy_hash = request.policy.as_ref().map(Sources::compute_hash);
        let content_id = Blob::encode(&(policy_hash, request.rollback_version, &request.network)).id();
        let (policy, check) = request.policy.as_ref().map(check_policy).transpose()?.unzip();
        let network = request.network.take().map(|files| files.parse()).transpose().map_err(ApiError::bad_input)?;
        if let Some((network, policy)) = network.as_ref().zip(policy) {
            network.bind(&policy.program).map_err(ApiError::bad_input)?;
        }
        Ok(Self { author, request, check, inventory: network.as_ref().map(Blob::encode), content_id })
    }
}

impl Leader {
    pub(super) fn plan_submission(&self, submission: &Submission, has_expired: bool) -> ApiResult<Step> {
        let request_id = &submission.request.request_id;
        if let Some(rollout) = self.state.find_rollout(request_id) {
            let Some(record) = rollout.record.as_ref().filter(|_| has_expired) else { return Ok(Step::Wait) };
            let reason = self.attempts.get(request_id).map(|attempt| attempt.wait_reason.message.clone());
            return Ok(Step::Respond(Response::Verdict(Verdict {
                reason,
                ..decode_json::<VersionRecord>(record)?.verdict
            })));
        }
        if let Some(verdict) = self.read_record(&format_rollout_key(request_id))? {
            return Ok(Step::Respond(Response::Verdict(verdict)));
        }
        let dry_run = self.options.environment.read_record(&format_dry_run_key(request_id));
        if dry_run.map_err(ApiError::unavailable)?.is_some() {
            return Err(ApiError::bad_input(format!("request_id `{request_id}` belongs to a dry run; use a new one")));
        }
        if self.is_proposing {
            return Ok(Step::Wait);
        }
        if self.state.rollouts.len() >= MAX_ROLLOUT_COUNT {
            return Err(ApiError::busy(format!("the cluster is busy: {MAX_ROLLOUT_COUNT} rollouts are in progress")));
        }
        self.create_rollout(submission).map(Step::Propose)
    }

    fn create_rollout(&self, submission: &Submission) -> ApiResult<Vec<Change>> {
        let Submission { author, request, inventory, .. } = submission;
        let (request_id, newest) = (&request.request_id, self.state.get_committed_version());
        let (sources, check) = self.resolve_policy(submission)?;
        let finish_rollout = |verdict| {
            let verdict =
                encode_json(&Verdict { request_id: Some(request_id.clone()), base_version: newest, ..verdict });
            Ok(vec![Change::FinishRollout { request_id: request_id.clone(), verdict }])
        };
        if check.state == VerdictState::Rejected {
            return finish_rollout(check);
        }
        let keeps_policy = request.policy.is_none() && request.rollback_version.is_none();
        let sources = Blob::encode(&sources);
        let rollout = Rollout {
            request_id: request_id.clone(),
            author: author.clone(),
            message: request.message.clone(),
            sources: Some(sources.id()),
            policy_name: check.policy_name,
            properties: check.properties,
            inventory: inventory.as_ref().map(Blob::id),
            // An update of the inventory must not revert a policy that is committed while it waits.
            expected_version: request.expect_version.or(keeps_policy.then_some(newest)),
            overrides: request.overrides.clone(),
            timeout: request.timeout.to_duration(),
            ..Rollout::default()
        };
        // `sources` may be those of `newest`, so the rollout must not wait for a later expected version.
        if let Err(reason) = rollout.check_version(newest) {
            return finish_rollout(Verdict {
                state: VerdictState::Refused,
                reason: Some(reason),
                ..rollout.create_verdict()
            });
        }
        Ok(inventory
            .iter()
            .cloned()
            .chain([sources])
            .map(Change::InsertBlob)
            .chain([Change::SubmitRollout(rollout)])
            .collect())
    }

    /// Returns the sources to deploy, and a verdict with their name and properties.
    fn resolve_policy(
        &self,
        Submission { request, check, inventory, .. }: &Submission,
    ) -> ApiResult<(Sources, Verdict)> {
        let newest = self.state.get_committed_version();
        if newest == 0 && (request.policy.is_none() || inventory.is_none()) {
            return Err(ApiError::bad_input("the first rollout of a cluster needs both a policy and a network"));
        }
        if let Some(submitted) = request.policy.clone().zip(check.clone()) {
            return Ok(submitted);
        }
        let version = request.rollback_version.unwrap_or(newest);
        let record: Option<VersionRecord> = self.read_record(&format_version_key(version))?;
        let record = record.ok_or_else(|| ApiError::bad_input(format!("version {version} is not in the history")))?;
        Ok((record.source, record.verdict))
    }
}
