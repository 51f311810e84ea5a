//! A client's side of a rollout: its submission, and the wait for its verdict.

use std::collections::BTreeMap;

use metaroute_api::{ApiError, ApiResult, check_edited_policy};
use metaroute_merge::{InventoryDiff, SourceDiff};
use metaroute_network::NetworkFiles;
use metaroute_policy::{SourceText, Sources};
use metaroute_protocol::{
    Authorization, Blob, BlobId, BlobPatch, MAX_DIRECT_LENGTH, RolloutRequest, Verdict, VerdictState,
};

use super::writes::WriteAction;
use super::{Leader, Response};
use crate::history::{StoredVersion, decode_blob};
use crate::state::{
    Change, Rollout, decode_json, encode_findings, encode_json, format_bad_input_key, format_dry_run_key,
    format_rollout_key,
};

/// The most rollouts in progress.
pub(crate) const MAX_ROLLOUT_COUNT: usize = 64;

/// A rollout request whose expensive parts are done. [`Submission::prepare`] creates it.
#[derive(Clone, Debug)]
pub struct Submission {
    pub author: String,
    /// Whether the author's token has the right `admin`. Initially false.
    pub is_admin: bool,
    /// For a change request or an emergency. Initially `None`.
    pub authorization: Option<Authorization>,
    /// Its `policy` and `network` are `None`.
    pub request: RolloutRequest,
    policy: Option<Blob>,
    /// Gives `policy` from a committed one.
    patch: Option<BlobPatch>,
    /// The result of checking `policy`, unless that is left until after the merge.
    check: Option<Verdict>,
    /// The name that `policy` declares, if it has no `check`.
    policy_name: Option<String>,
    /// The parsed `network`.
    pub inventory: Option<Blob>,
    network_files: Option<NetworkFiles<SourceText>>,
    /// Identifies the policy, `rollback_version`, `rollback_inventory` and `network`.
    pub content_id: BlobId,
}

impl Submission {
    /// Checks the policy and parses the inventory, which may take seconds. `committed` is any committed policy.
    pub fn prepare(author: String, mut request: RolloutRequest, committed: Option<Blob>) -> ApiResult<Self> {
        let check_policy = |policy| check_edited_policy(policy, || committed.as_ref().map(decode_blob).transpose());
        let check_request = || request.policy.as_ref().filter(|_| !request.is_proved_after_merge()).map(check_policy);
        let (checked, network, content_id) = match &request.network {
            None => (check_request(), None, compute_content_id(&request)),
            // The check stays on this thread, which the request can cancel.
            Some(files) => std::thread::scope(|scope| {
                let network = scope.spawn(|| files.parse().map(|network| (Blob::from_value(network.clone()), network)));
                let content_id = scope.spawn(|| compute_content_id(&request));
                (check_request(), Some(join_thread(network)), join_thread(content_id))
            }),
        };
        let (policy, check) = checked.transpose()?.unzip();
        let policy_name = request.policy.as_ref().filter(|_| check.is_none()).and_then(Sources::find_policy_name);
        let network_files = request.network.take();
        let (inventory, network) = network.transpose().map_err(ApiError::bad_input)?.unzip();
        if let Some((network, policy)) = network.as_ref().zip(policy) {
            network.bind(&policy.program).map_err(ApiError::bad_input)?;
        }
        let policy = request.policy.take().map(Blob::from_value);
        let patch = committed.as_ref().zip(policy.as_ref()).and_then(|(old, new)| BlobPatch::compute(old, new));
        // The result of the patch shares its memory with `committed`, even if the client sent the whole policy.
        let policy = patch.as_ref().zip(committed).and_then(|(patch, old)| patch.apply(&old)).or(policy);
        Ok(Self {
            author,
            is_admin: false,
            authorization: None,
            request,
            policy,
            patch,
            check,
            policy_name,
            inventory,
            network_files,
            content_id,
        })
    }

    /// Returns the policy, if it has passed its check and is replicated whole. It can be compiled for the workers meanwhile.
    pub(crate) fn get_unpatched_policy(&self) -> Option<Blob> {
        let has_passed = self.check.as_ref().is_some_and(|check| check.state == VerdictState::Passed);
        self.policy.clone().filter(|_| has_passed && self.patch.is_none())
    }

    /// Identifies what determines the outcome. It omits the checkouts, which a client rewrites before it retries.
    pub(super) fn compute_request_hash(&self) -> BlobId {
        let RolloutRequest { base, expect_version, overrides, attached_assertions, verdict, emergency, .. } =
            &self.request;
        let change = (self.content_id, base.base_version, expect_version);
        // The cluster completes a change request and an emergency rollback, but not their retries.
        let content = match verdict {
            Some(id) => Blob::encode(&("verdict", id, expect_version)),
            None if *emergency => Blob::encode(&(change, "emergency")),
            None if attached_assertions.is_empty() => Blob::encode(&(change, overrides)),
            None => Blob::encode(&(change, overrides, attached_assertions)),
        };
        content.id()
    }

    /// Returns the fingerprint of database formats 1 to 4. It hashes every file whole.
    pub(super) fn compute_legacy_content_id(&self) -> ApiResult<BlobId> {
        let policy_hash = self.policy.as_ref().map(decode_blob).transpose()?.as_ref().map(Sources::compute_hash);
        let content = (policy_hash, self.request.rollback_version, &self.network_files);
        Ok(if self.request.rollback_inventory { Blob::encode(&(content, true)) } else { Blob::encode(&content) }.id())
    }

    /// Whether it may share a log entry with other submissions. Two rollouts of one change request must not.
    pub(super) fn is_small(&self) -> bool {
        let logged = self.patch.as_ref().map(|patch| &patch.blob).or(self.policy.as_ref());
        self.inventory.is_none()
            && self.request.verdict.is_none()
            && logged.is_none_or(|blob| blob.id().length <= MAX_DIRECT_LENGTH)
    }

    /// Identifies the submitted `Sources`.
    pub fn get_policy_id(&self) -> Option<BlobId> {
        self.policy.as_ref().map(Blob::id)
    }
}

fn join_thread<T>(thread: std::thread::ScopedJoinHandle<T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// The name of the root file is no part of it.
fn compute_content_id(request: &RolloutRequest) -> BlobId {
    let hash_text = |text: SourceText| Blob::from_value(text).id();
    let policy = request.policy.as_ref().map(|Sources { root, files, .. }| {
        BTreeMap::from_iter(files.iter().map(|(name, text)| ((name != root).then_some(name), hash_text(text.clone()))))
    });
    let network = request.network.clone().map(|files| files.map_texts(hash_text));
    Blob::encode(&(policy, request.rollback_version, request.rollback_inventory, network)).id()
}

/// The submissions that will share one log entry.
#[derive(Default)]
pub(super) struct SubmissionBatch {
    pub(super) request_ids: Vec<String>,
    pub(super) changes: Vec<Change>,
}

impl Leader {
    pub(super) fn plan_submission(
        &self,
        submission: &Submission,
        has_expired: bool,
        batch: &SubmissionBatch,
    ) -> ApiResult<WriteAction> {
        let request_id = &submission.request.request_id;
        if let Some(rollout) = self.state.find_rollout(request_id) {
            let Some(record) = rollout.record.as_ref().filter(|_| has_expired) else { return Ok(WriteAction::Wait) };
            let reason = self.rollouts.get_wait_reason(rollout).map(|reason| reason.message.clone());
            return Ok(WriteAction::Respond(Response::Verdict(Verdict {
                reason,
                ..decode_json::<StoredVersion>(record)?.verdict
            })));
        }
        let read_record = |key: String| self.options.environment.read_record(&key).map_err(ApiError::unavailable);
        if let Some(verdict) = self.read_record::<Verdict>(&format_rollout_key(request_id))? {
            if read_record(format_bad_input_key(request_id))?.is_some() {
                return Err(ApiError::bad_input(verdict.reason.unwrap_or_default()));
            }
            return Ok(WriteAction::Respond(Response::Verdict(verdict)));
        }
        if read_record(format_dry_run_key(request_id))?.is_some() {
            return Err(ApiError::bad_input(format!("request_id `{request_id}` belongs to a dry run; use a new one")));
        }
        if self.is_appending || batch.request_ids.contains(request_id) {
            return Ok(WriteAction::Wait);
        }
        if self.state.rollouts.len() + batch.request_ids.len() >= MAX_ROLLOUT_COUNT {
            return Err(ApiError::busy(format!("the cluster is busy: {MAX_ROLLOUT_COUNT} rollouts are in progress")));
        }
        self.create_rollout(submission).map(WriteAction::Append)
    }

    fn create_rollout(&self, submission: &Submission) -> ApiResult<Vec<Change>> {
        let Submission { author, request, policy, inventory, .. } = submission;
        let (check, patch) = (self.find_check(submission)?, submission.patch.as_ref());
        let authorization = submission.authorization.as_ref();
        let covered_findings = authorization.and_then(|own| own.covered_findings.as_deref());
        let requires_exact_rollback = match authorization {
            Some(_) => covered_findings.is_none(),
            None => request.overrides.allows_assertions() && !submission.is_admin,
        };
        let mut rollout = Rollout {
            request_id: request.request_id.clone(),
            author: author.clone(),
            message: request.message.clone(),
            sources: submission.get_policy_id(),
            sources_patch: patch.map(|patch| patch.reference),
            needs_check: policy.is_some() && submission.check.is_none(),
            time: Some(self.options.environment.get_timestamp().to_string()),
            policy_name: check.policy_name.clone(),
            properties: check.properties.clone(),
            inventory: inventory.as_ref().map(Blob::id),
            rollback_version: request.rollback_version,
            rollback_inventory: request.rollback_inventory,
            requires_exact_rollback,
            authorization: authorization.map(|own| Authorization { covered_findings: None, ..own.clone() }),
            covered_findings: covered_findings.map(encode_findings).unwrap_or_default(),
            attached_assertions: request.attached_assertions.clone(),
            expected_version: request.expect_version,
            base: request.base.clone(),
            overrides: request.overrides.clone(),
            timeout: request.timeout.to_duration(),
            ..Rollout::default()
        };
        let newest = self.state.get_committed_version();
        // A rollout must not wait for a later expected version, which its author cannot have seen.
        let verdict = match rollout.check_version(newest).and_then(|()| self.state.authorize_rollout(&mut rollout)) {
            _ if check.state == VerdictState::Rejected => check,
            Err(reason) => Verdict { reason: Some(reason), ..rollout.create_verdict() },
            Ok(()) => {
                let sources = patch.map(|patch| &patch.blob).or(policy.as_ref()).cloned().map(Change::InsertBlob);
                let blobs = inventory
                    .iter()
                    .filter_map(|blob| self.state.plan_insertion(blob, self.state.get_committed_inventory()))
                    .chain(sources);
                return Ok(blobs.chain([Change::SubmitRollout(rollout)]).collect());
            }
        };
        let policies = self.intent.as_ref().zip(policy.as_ref().map(decode_blob).transpose()?);
        let verdict = encode_json(&Verdict {
            request_id: Some(rollout.request_id.clone()),
            author: rollout.author,
            message: rollout.message,
            time: rollout.time,
            base_version: newest,
            source_diff: policies.map(|(intent, policy)| SourceDiff::compute(&intent.policy, &policy)),
            inventory_diff: (inventory.is_none() && !request.rollback_inventory).then(InventoryDiff::default),
            ..verdict
        });
        Ok(vec![Change::FinishRollout { request_id: rollout.request_id, verdict }])
    }

    /// Checks the versions that the request names, and returns a verdict with the name and properties of its policy.
    fn find_check(
        &self,
        Submission { request, policy, check, policy_name, inventory, .. }: &Submission,
    ) -> ApiResult<Verdict> {
        let (history, newest) = (self.get_history(), self.state.get_committed_version());
        if newest == 0 && (policy.is_none() || inventory.is_none()) {
            return Err(ApiError::bad_input("the first rollout of a cluster needs both a policy and a network"));
        }
        request.base.base_version.map(|version| history.read_version(version)).transpose()?;
        match check {
            Some(check) => Ok(check.clone()),
            None if policy.is_some() => {
                Ok(Verdict { policy_name: policy_name.clone().unwrap_or_default(), ..Verdict::default() })
            }
            None => Ok(history.read_version(request.rollback_version.unwrap_or(newest))?.verdict.clone()),
        }
    }
}
