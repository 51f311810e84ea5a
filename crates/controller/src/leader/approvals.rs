//! Enforces the approval rule on rollouts and on administrative actions, and records reviews.

use std::time::Duration;

use metaroute_api::{ApiError, ApiResult, ErrorKind};
use metaroute_protocol::{
    ADMIN_TOKEN_NAME, ActionKind, Approval, ApprovalRule, Blob, ChangeRequest, RequestKind, RequestState, ReviewAction,
    ReviewDecision, Right,
};

use super::action_records::plan_record;
use super::writes::WriteAction;
use super::{AdminAction, Leader};
use crate::state::{Change, REQUIRED_AUTHOR_COUNT, Rollout, State, decode_json, encode_json, summarize_line};

/// A request for a token that has been open this long needs only an admin, so that lost tokens lock nobody out for ever.
const TOKEN_RECOVERY_DELAY: Duration = Duration::from_secs(24 * 3600);

/// Returns the ID of the change request that the administrative write `request_id` may become.
pub(crate) fn derive_request_id(request_id: &str) -> String {
    format!("{:024x}", Blob::encode(&request_id).id().get_hash() >> 32)
}

impl AdminAction {
    /// Returns the kind of its change request, if one admin could use it to deploy without a second author.
    fn find_request_kind(&self, rule: ApprovalRule) -> Option<RequestKind> {
        match self {
            _ if rule == ApprovalRule::None => None,
            Self::SetAssertions(_) | Self::DetachAssertions(_) => Some(RequestKind::Assertions),
            Self::CreateToken(token) => (token.right > Right::Read).then_some(RequestKind::Token),
            Self::SetApprovalRule(new_rule) => (*new_rule < rule).then_some(RequestKind::Approval),
            Self::ChangeWorker(_) | Self::RevokeToken(_) | Self::ConfirmToken(_) | Self::ReviewRequest { .. } => None,
        }
    }
}

impl State {
    /// Returns why `request` can be neither approved nor deployed.
    pub(crate) fn check_pending(&self, request: &ChangeRequest) -> Result<(), String> {
        let problem = match (request.state, request.version) {
            (RequestState::Open | RequestState::Superseded, _) => {
                match self.rollouts.iter().find(|rollout| rollout.get_change_request() == Some(&request.id)) {
                    Some(rollout) => format!("is being deployed by rollout {}", rollout.request_id),
                    None => return Ok(()),
                }
            }
            (RequestState::Refused, _) => "was refused by the gate; verify a corrected edit".to_owned(),
            (RequestState::Closed, _) => "is closed".to_owned(),
            (RequestState::Applied, Some(version)) => format!("was already deployed, as version {version}"),
            (RequestState::Applied, None) => "has already taken effect".to_owned(),
        };
        Err(format!("change request {} {problem}", request.id))
    }

    /// Records the approvers in `rollout`, or returns the reason for its refusal.
    pub(super) fn authorize_rollout(&self, rollout: &mut Rollout) -> Result<(), String> {
        if let Some(authorization) = &mut rollout.authorization
            && let Some(id) = &authorization.change_request
        {
            let request = self.review.require_request(id).map_err(|error| error.message)?;
            authorization.approvers = self.list_approvers(request);
            self.check_pending(request)?;
        }
        self.check_approvals(rollout)
    }

    /// Returns why the approval rule refuses `rollout`. The rule and the tokens can change while it is queued.
    pub(super) fn check_approvals(&self, rollout: &Rollout) -> Result<(), String> {
        let Some(authorization) = &rollout.authorization else {
            if self.get_active().is_none() || !self.review.needs_approval(!rollout.overrides.is_empty()) {
                return Ok(());
            }
            let changes = if self.review.approval_rule == ApprovalRule::All { "every change" } else { "an override" };
            let command = match (rollout.rollback_version, rollout.sources) {
                (Some(_), _) => "Pass `--emergency` instead of overrides, or repeat the command with `--dry-run`",
                (None, Some(_)) => "Run `verify` with the same files, overrides and `--message`",
                (None, None) => "Repeat the command with `--dry-run`",
            };
            return Err(format!(
                "{changes} needs a second author. {command}, have a colleague run `request approve ID`, then run \
                 `rollout --verdict ID`"
            ));
        };
        let Some(id) = &authorization.change_request else { return Ok(()) };
        match self.review.find_request(id).map_or(0, |request| self.count_missing_approvals(request)) {
            0 => Ok(()),
            count => Err(format!(
                "change request {id} lacks {}: it needs {REQUIRED_AUTHOR_COUNT} valid named tokens among its author and its \
                 approvers. Have a colleague run `request approve {id}`",
                metaroute_analysis::format_count(count as u64, "approval")
            )),
        }
    }
}

impl Leader {
    /// Plans `action`, or a change request for it if it needs a second author.
    pub(super) fn plan_administration(
        &self,
        (request_id, author): (&str, &str),
        action: &AdminAction,
        elapsed: Duration,
    ) -> ApiResult<WriteAction> {
        let mut changes = match self.plan_action(author, action, elapsed)? {
            WriteAction::Append(changes) => changes,
            step => return Ok(step),
        };
        let mut record = self.describe_action(author, action);
        if let Some(kind) = action.find_request_kind(self.state.review.approval_rule) {
            let content = encode_json(action);
            let request = ChangeRequest {
                id: derive_request_id(request_id),
                kind,
                author: author.to_owned(),
                subject: summarize_line(&record.summary),
                time: record.time,
                base_version: self.state.get_committed_version(),
                edit_hash: format!("{:?}", action.compute_content_id()),
                byte_count: content.len() as u64,
                ..ChangeRequest::default()
            };
            (record.kind, record.summary) =
                (ActionKind::Approvals, format!("request {}: {}", request.id, record.summary));
            changes = vec![Change::AddRequest { request: encode_json(&request), content }];
        }
        changes.push(plan_record(&record, changes.len()));
        Ok(WriteAction::Append(changes))
    }

    pub(super) fn plan_approval_rule(&self, rule: ApprovalRule) -> ApiResult<WriteAction> {
        if rule == self.state.review.approval_rule {
            return Ok(WriteAction::DONE);
        }
        let approver_count = self.state.tokens.values().filter(|token| token.right >= Right::Deploy).count();
        if rule > self.state.review.approval_rule && approver_count < REQUIRED_AUTHOR_COUNT {
            return Err(ApiError::bad_input(format!(
                "approval needs {REQUIRED_AUTHOR_COUNT} named tokens with the right `deploy` or `admin`, and the cluster has \
                 {approver_count}; run `token create NAME --right deploy` first"
            )));
        }
        Ok(WriteAction::Append(vec![Change::SetApprovalRule(rule)]))
    }

    pub(super) fn plan_review(&self, name: &str, id: &str, review: &ReviewAction) -> ApiResult<WriteAction> {
        let mut request = self.state.review.require_request(id)?.clone();
        let is_own_closure = review.action == ReviewDecision::Close && name == request.author;
        if !is_own_closure && self.state.find_right(name) < Some(Right::Deploy) {
            return Err(ApiError::new(
                ErrorKind::Forbidden,
                format!("token `{name}` needs the right `deploy` for a review"),
            ));
        }
        self.state.check_pending(&request).map_err(ApiError::bad_input)?;
        if let Some(expected) = review.edit_hash.as_ref().filter(|&expected| *expected != request.edit_hash) {
            let message = format!("change request {id} has edit_hash {}, expected {expected}", request.edit_hash);
            return Err(ApiError::bad_input(message));
        }
        let mut changes = match review.action {
            ReviewDecision::Approve => self.plan_approval(name, &mut request)?,
            ReviewDecision::Close => {
                request.state = RequestState::Closed;
                Vec::new()
            }
        };
        changes.push(Change::ReplaceRequest(encode_json(&request)));
        Ok(WriteAction::Append(changes))
    }

    /// Adds the approval of `name` to `request`. Returns the changes of an administrative request that is then complete.
    fn plan_approval(&self, name: &str, request: &mut ChangeRequest) -> ApiResult<Vec<Change>> {
        let (time, id) = (self.options.environment.get_timestamp(), request.id.clone());
        let is_recovery = request.kind == RequestKind::Token
            && self.state.find_right(name) == Some(Right::Admin)
            && time >= request.time + TOKEN_RECOVERY_DELAY;
        let create_error = |message: String| Err(ApiError::new(ErrorKind::Forbidden, message));
        if !is_recovery && name == ADMIN_TOKEN_NAME {
            return create_error("the shared admin token is no second author; approve with a named token".to_owned());
        }
        if !is_recovery && name == request.author {
            return create_error(format!("`{name}` is the author of change request {id}; a colleague must approve it"));
        }
        request.approvals.retain(|approval| approval.name != name);
        request.approvals.push(Approval { name: name.to_owned(), time, edit_hash: request.edit_hash.clone() });
        request.state = RequestState::Open;
        if request.kind == RequestKind::Edit || (!is_recovery && self.state.count_missing_approvals(request) > 0) {
            return Ok(Vec::new());
        }
        if self.state.find_right(&request.author) != Some(Right::Admin) {
            return create_error(format!(
                "`{}`, the author of change request {id}, is no longer an admin",
                request.author
            ));
        }
        request.state = RequestState::Applied;
        let action = decode_json(&self.get_history().read_request_content(request)?)?;
        let WriteAction::Append(mut changes) = self.plan_action(&request.author, &action, Duration::ZERO)? else {
            return Ok(Vec::new());
        };
        let mut record = self.describe_action(&request.author, &action);
        record.approvers = self.state.list_approvers(request);
        changes.push(plan_record(&record, changes.len()));
        Ok(changes)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use metaroute_protocol::{Timestamp, TokenRequest};

    use super::*;
    use crate::leader::LeaderOptions;
    use crate::state::Command;

    #[test]
    fn an_admin_alone_completes_only_a_request_for_a_token_and_only_after_the_delay() {
        let directory = tempfile::tempdir().unwrap();
        let config =
            Arc::new(metaroute_transport::create_local_cluster(directory.path(), 1, Default::default()).unwrap());
        let action =
            AdminAction::CreateToken(TokenRequest { name: "ada".into(), right: Right::Deploy, sha256: "1".into() });
        let is_approved = |kind, age| {
            let (mut state, content) = (State { revision: 1, ..State::default() }, encode_json(&action));
            let (id, author, time) = ("id".to_owned(), ADMIN_TOKEN_NAME.to_owned(), Timestamp::UNIX_EPOCH - age);
            let request =
                ChangeRequest { id, kind, author, time, byte_count: content.len() as u64, ..Default::default() };
            let changes = vec![Change::AddRequest { request: encode_json(&request), content }];
            let environment =
                Arc::new(BTreeMap::from_iter(state.apply(Default::default(), Command { revision: 0, changes })));
            let options = LeaderOptions { config: config.clone(), term: 1, first_number: 0, environment };
            let leader = Leader::new(Duration::ZERO, options, Default::default(), state.into());
            let plan = leader.plan_review(
                ADMIN_TOKEN_NAME,
                "id",
                &ReviewAction { action: ReviewDecision::Approve, edit_hash: None },
            );
            matches!(plan, Ok(WriteAction::Append(changes)) if matches!(changes[0], Change::CreateToken { .. }))
        };
        assert!(is_approved(RequestKind::Token, TOKEN_RECOVERY_DELAY));
        assert!(!is_approved(RequestKind::Token, TOKEN_RECOVERY_DELAY - Duration::from_secs(1)));
        assert!(!is_approved(RequestKind::Approval, TOKEN_RECOVERY_DELAY));
    }
}
