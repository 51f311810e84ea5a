//! Requests that change the replicated state. The command that applies a write also records its request ID, so a retry
//! is never applied again, whatever was written in between.

use std::mem::take;
use std::time::Duration;

use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{Blob, BlobId, encode_value};

use super::injection::InjectionBatch;
use super::submission::SubmissionBatch;
use super::{AdminAction, Leader, RequestId, Response, Write};
use crate::state::{
    Change, Fingerprint, format_action_key, format_fingerprint_key, format_injection_key, format_rollout_key,
    list_attached_versions,
};

/// What a write needs next.
#[expect(clippy::large_enum_variant, reason = "an action is a return value and is never stored")]
pub(super) enum WriteAction {
    Append(Vec<Change>),
    Wait,
    Respond(Response),
}

impl WriteAction {
    pub(super) const DONE: Self = Self::Respond(Response::Done);
}

#[derive(Clone)]
pub(super) struct PendingWrite {
    pub(super) id: RequestId,
    pub(super) write: Write,
    pub(super) start_time: Duration,
    fingerprint: Fingerprint,
}

impl PendingWrite {
    pub(super) fn new(id: RequestId, write: Write, start_time: Duration) -> Self {
        let (key, content_id) = match &write {
            Write::RollOut(submission) => {
                (format_rollout_key(&submission.request.request_id), submission.compute_request_hash())
            }
            Write::Inject(request) => {
                (format_injection_key(&request.request_id), Blob::encode(&(request.reset, &request.events)).id())
            }
            Write::Administer { request_id, action, .. } => {
                (format_action_key(request_id), action.compute_content_id())
            }
        };
        let fingerprint = Fingerprint { key: format_fingerprint_key(&key), hash: encode_value(&content_id) };
        Self { id, write, start_time, fingerprint }
    }
}

impl AdminAction {
    pub(super) fn compute_content_id(&self) -> BlobId {
        let content = match self {
            Self::ChangeWorker(request) => Blob::encode(&("worker", request.id, &request.action)),
            Self::CreateToken(request) => Blob::encode(&("create-token", request)),
            Self::RevokeToken(name) => Blob::encode(&("revoke-token", name)),
            Self::ConfirmToken(name) => Blob::encode(&("confirm-token", name)),
            Self::SetAssertions(text) => Blob::encode(&("assertions", text)),
            Self::DetachAssertions(version) => Blob::encode(&("detach-assertions", version)),
            Self::SetApprovalRule(rule) => Blob::encode(&("approval-rule", rule)),
            Self::ReviewRequest { id, action } => Blob::encode(&("review", id, action)),
        };
        content.id()
    }
}

impl Leader {
    pub(super) fn advance_writes(&mut self) {
        let (mut batch, mut submissions) =
            (InjectionBatch::new(take(&mut self.declaration_checker)), SubmissionBatch::default());
        for mut pending in take(&mut self.writes) {
            match self.plan_write(&mut pending, &mut batch, &submissions) {
                Ok(WriteAction::Append(mut changes)) => {
                    changes.push(Change::RecordRequest(pending.fingerprint.clone()));
                    match &pending.write {
                        Write::RollOut(submission) if submission.is_small() => {
                            submissions.request_ids.push(submission.request.request_id.clone());
                            submissions.changes.extend(changes);
                        }
                        // Any other write waits for the submissions before it.
                        _ if !submissions.changes.is_empty() => self.append_changes(take(&mut submissions).changes),
                        _ => self.append_changes(changes),
                    }
                    self.writes.push(pending);
                }
                Ok(WriteAction::Wait) => self.writes.push(pending),
                Ok(WriteAction::Respond(response)) => self.send_response(pending.id, Ok(response)),
                // The archive may be ahead of the state, so the action's own entry can make its plan fail.
                Err(_)
                    if matches!(pending.write, Write::Administer { .. })
                        && self.is_recorded(&mut pending) == Ok(true) =>
                {
                    self.send_response(pending.id, Ok(Response::Done))
                }
                Err(error) => self.send_response(pending.id, Err(error)),
            }
        }
        self.append_changes(submissions.changes);
        self.append_batch(batch);
    }

    /// A different change must not get the answer of the request whose ID it reuses.
    fn is_recorded(&self, pending: &mut PendingWrite) -> ApiResult<bool> {
        let Fingerprint { key, hash } = &mut pending.fingerprint;
        let Some(first_hash) = self.options.environment.read_record(key).map_err(ApiError::unavailable)? else {
            return Ok(false);
        };
        if let Write::RollOut(submission) = &pending.write
            && first_hash != *hash
        {
            // Database formats 5 and 6 stored `content_id`.
            *hash = encode_value(&submission.content_id);
            if first_hash != *hash {
                *hash = encode_value(&submission.compute_legacy_content_id()?);
            }
        }
        if first_hash != *hash {
            return Err(ApiError::bad_input("request_id was already used for a different change: use a new one"));
        }
        Ok(true)
    }

    fn plan_write(
        &self,
        pending: &mut PendingWrite,
        batch: &mut InjectionBatch,
        submissions: &SubmissionBatch,
    ) -> ApiResult<WriteAction> {
        let (is_recorded, elapsed) = (self.is_recorded(pending)?, self.now - pending.start_time);
        match &pending.write {
            Write::RollOut(submission) => {
                self.plan_submission(submission, elapsed >= submission.request.timeout.to_duration(), submissions)
            }
            Write::Inject(request) => self.plan_injection((request, &pending.fingerprint), elapsed, batch),
            Write::Administer { .. } if is_recorded => Ok(WriteAction::DONE),
            Write::Administer { request_id, author, action } => {
                match self.plan_administration((request_id, author), action, elapsed)? {
                    // An action that changes nothing now is recorded too, because its retry might.
                    WriteAction::Respond(_) => Ok(WriteAction::Append(Vec::new())),
                    step => Ok(step),
                }
            }
        }
    }

    pub(super) fn plan_action(&self, author: &str, action: &AdminAction, elapsed: Duration) -> ApiResult<WriteAction> {
        match action {
            AdminAction::ChangeWorker(request) => {
                self.plan_worker_change(request, elapsed >= request.timeout.to_duration())
            }
            AdminAction::CreateToken(request) => self.plan_token_creation(request),
            AdminAction::RevokeToken(name) => self.plan_token_revocation(name),
            AdminAction::ConfirmToken(name) => self.plan_token_confirmation(name),
            AdminAction::DetachAssertions(version)
                if !list_attached_versions(&self.state.assertions).contains(version) =>
            {
                Err(ApiError::bad_input(format!("no assertion is attached to version {version}")))
            }
            AdminAction::SetAssertions(_) | AdminAction::DetachAssertions(_) => {
                let text = action.compute_assertions(&self.state.assertions);
                Ok(WriteAction::Append(Vec::from_iter(text.map(Change::SetAssertions))))
            }
            AdminAction::SetApprovalRule(rule) => self.plan_approval_rule(*rule),
            AdminAction::ReviewRequest { id, action } => self.plan_review(author, id, action),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leader::{Environment, LeaderOptions, Output};
    use metaroute_protocol::{Bytes, Timestamp};
    use std::sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    };

    /// An archive that gets `fingerprint` just after its first read.
    struct RacingArchive {
        fingerprint: Fingerprint,
        is_applied: AtomicBool,
    }

    impl Environment for RacingArchive {
        fn read_record(&self, key: &str) -> std::io::Result<Option<Bytes>> {
            let is_present = key == self.fingerprint.key && self.is_applied.swap(true, Ordering::Relaxed);
            Ok(is_present.then(|| self.fingerprint.hash.clone()))
        }

        fn get_timestamp(&self) -> Timestamp {
            Timestamp::UNIX_EPOCH
        }
    }

    #[test]
    fn action_succeeds_if_its_entry_is_applied_while_it_is_planned_again() {
        let directory = tempfile::tempdir().unwrap();
        let config = metaroute_transport::create_local_cluster(directory.path(), 1, Default::default()).unwrap().into();
        let write = Write::Administer {
            request_id: "id".into(),
            author: "admin".into(),
            action: AdminAction::ConfirmToken("ada".into()),
        };
        let pending = PendingWrite::new(1, write, Duration::ZERO);
        let environment =
            Arc::new(RacingArchive { fingerprint: pending.fingerprint.clone(), is_applied: false.into() });
        let options = LeaderOptions { config, term: 1, first_number: 0, environment };
        let mut leader = Leader::new(Duration::ZERO, options, Default::default(), Default::default());
        leader.writes.push(pending);
        leader.advance_writes();
        assert!(leader.outputs.iter().any(|output| matches!(output, Output::Response(1, result) if result.is_ok())));
    }
}
