//! Keeps the edit of a dry run as a change request, and reads it for a review or a rollout.

use std::sync::Arc;

use metaroute_api::{ApiError, ApiResult, Caller, ErrorKind};
use metaroute_network::Network;
use metaroute_policy::Sources;
use metaroute_protocol::{
    Authorization, Base, Blob, Bytes, ChangeRequest, PolicyEdit, RequestKind, RequestState, ReviewedRollback,
    RolloutRequest, Timestamp, Verdict, VerdictState, encode_value,
};

use super::{Controller, snapshot::Snapshot};
use crate::history::{HistoryReader, KeptEdit, decode_blob};
use crate::resolution::Part;
use crate::state::{Change, decode_findings, encode_findings, encode_json, summarize_line};

/// Storing more would delay a verdict that nobody may want to deploy.
const MAX_BYTES_WITHOUT_MESSAGE: usize = 1 << 20;

/// What a dry run changes in the committed version of `snapshot`. A part that is `None` has no edit.
pub(super) struct JudgedEdit {
    snapshot: Snapshot,
    policy: Option<Arc<Sources>>,
    inventory: Option<Blob>,
}

impl JudgedEdit {
    /// `policy` and `inventory` are the result of the merge that `check` describes.
    pub(super) fn new(snapshot: &Snapshot, check: &Verdict, policy: &Arc<Sources>, inventory: &Option<Blob>) -> Self {
        let has_policy = check.source_diff.as_ref().is_some_and(|diff| diff.changed_file_count > 0);
        let inventory =
            inventory.clone().filter(|_| check.inventory_diff.as_ref().is_some_and(|diff| !diff.is_empty()));
        Self { snapshot: snapshot.clone(), policy: has_policy.then(|| policy.clone()), inventory }
    }

    /// Returns `None` if it changes nothing.
    pub(super) fn encode(self) -> Option<EncodedEdit> {
        (self.policy.is_some() || self.inventory.is_some()).then(|| {
            let Snapshot { intent, state, .. } = &self.snapshot;
            let policy = self.policy.map(|policy| PolicyEdit::compute(intent.version, &intent.policy, &policy));
            let edit = KeptEdit::new(state, policy.as_ref(), self.inventory);
            EncodedEdit { content: encode_value(&edit), edit }
        })
    }
}

/// The edit of a dry run, before its verdict is known.
pub(super) struct EncodedEdit {
    content: Bytes,
    edit: KeptEdit,
}

impl EncodedEdit {
    /// Returns the change that keeps the edit followed by the allowed findings, and records the outcome in `verdict`.
    pub(super) fn plan_request(self, verdict: &mut Verdict, time: Timestamp) -> Option<Change> {
        if verdict.message.is_empty() && self.content.len() > MAX_BYTES_WITHOUT_MESSAGE {
            verdict.report.warnings.push(format!(
                "an edit of over {} MiB is kept for `rollout --verdict` only with `--message`",
                MAX_BYTES_WITHOUT_MESSAGE >> 20
            ));
            return None;
        }
        let findings = (!verdict.overrides.is_empty()).then(|| encode_findings(&verdict.report.allowed_findings));
        let content = findings.map_or(self.content.clone(), |text| [&self.content, text.as_bytes()].concat().into());
        let request = ChangeRequest {
            id: verdict.request_id.clone()?,
            state: if verdict.state == VerdictState::Passed { RequestState::Open } else { RequestState::Refused },
            author: verdict.author.clone(),
            subject: summarize_line(&verdict.message),
            time,
            base_version: verdict.base_version,
            overrides: summarize_line(&verdict.overrides.to_string()),
            edit_hash: self.edit.compute_hash(verdict),
            byte_count: content.len() as u64,
            ..ChangeRequest::default()
        };
        verdict.edit_hash = Some(request.edit_hash.clone());
        Some(Change::AddRequest { request: encode_json(&request), content })
    }
}

/// A change request with its edit. A part that is `None` has no edit.
pub(super) struct RequestedEdit {
    pub(super) verdict: Verdict,
    pub(super) policy: Option<Sources>,
    pub(super) network: Option<Network>,
}

impl Controller {
    /// It blocks on the disk.
    pub(super) fn read_requested_edit(self: &Arc<Self>, id: &str) -> ApiResult<RequestedEdit> {
        let history = HistoryReader { environment: self, state: &self.get_state() };
        let request = history.state.review.require_request(id)?;
        if request.kind != RequestKind::Edit {
            return Err(ApiError::bad_input(format!("change request {id} has no files: its last approval applies it")));
        }
        let content = history.read_request_content(request)?;
        let (edit, findings) = postcard::take_from_bytes::<KeptEdit>(&content).map_err(ApiError::internal)?;
        let mut verdict = self.read_verdict(id)?;
        verdict.report.allowed_findings = decode_findings(findings)?.into();
        if edit.compute_hash(&verdict) != request.edit_hash {
            return Err(ApiError::internal(format!("the content of change request {id} does not have its edit_hash")));
        }
        let [policy, inventory] = edit.load_blobs(history)?;
        let (policy, network) = (policy.as_ref().map(decode_blob), inventory.as_ref().map(decode_blob));
        Ok(RequestedEdit { verdict, policy: policy.transpose()?, network: network.transpose()? })
    }

    /// It blocks on the disk.
    pub(super) fn read_request_files(self: &Arc<Self>, id: &str) -> ApiResult<PolicyEdit> {
        let RequestedEdit { verdict: Verdict { base_version, .. }, policy, .. } = self.read_requested_edit(id)?;
        let history = HistoryReader { environment: self, state: &self.get_state() };
        let old: Sources = decode_blob(&Sources::require_blob(history, base_version)?)?;
        Ok(PolicyEdit::compute(base_version, &old, policy.as_ref().unwrap_or(&old)))
    }

    /// Completes `request` with change request `id`, and returns its author. The leader checks the approvals. It blocks on
    /// the disk.
    pub(super) fn load_change_request(
        self: &Arc<Self>,
        caller: &Caller,
        id: &str,
        request: &mut RolloutRequest,
    ) -> ApiResult<(String, Authorization)> {
        let RequestedEdit { verdict, policy, network } = self.read_requested_edit(id)?;
        if verdict.overrides.allows_assertions() && !caller.is_admin {
            let message =
                format!("change request {id} has `--allow assertion`, so its rollout needs the right `admin`");
            return Err(ApiError::new(ErrorKind::Forbidden, message));
        }
        let authorization = Authorization {
            change_request: Some(id.to_owned()),
            deployer: Some(caller.name.clone()),
            covered_findings: Some(verdict.report.allowed_findings),
            rollback: verdict.rollback_version.map(|version| ReviewedRollback {
                version,
                base_version: verdict.merge_base_version.unwrap_or(verdict.base_version),
            }),
            ..Authorization::default()
        };
        (request.policy, request.network) = (policy, network.map(|network| network.to_files().into_shared()));
        request.base = Base { base_version: Some(verdict.base_version), ..Base::default() };
        (request.message, request.overrides) = (verdict.message, verdict.overrides);
        request.attached_assertions = verdict.attached_assertions;
        Ok((verdict.author, authorization))
    }
}
