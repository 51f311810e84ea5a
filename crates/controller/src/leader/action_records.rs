//! The history of the writes that create no version. Each record is archived by the command that applies its write.

use itertools::Itertools;
use metaroute_analysis::format_count;
use metaroute_merge::SourceDiff;
use metaroute_policy::Sources;
use metaroute_protocol::{ActionKind, ActionRecord, InjectRequest, WorkerAction, WorkerRequest};

use super::{AdminAction, Leader};
use crate::state::{
    Change, encode_json, format_action_record_key, keep_attachments, summarize_line, update_attachments,
};

const MAX_LISTED_EVENT_COUNT: usize = 100;

/// `index` must differ for the records of one command.
pub(super) fn plan_record(record: &ActionRecord, index: usize) -> Change {
    Change::ArchiveRecord {
        key: format_action_record_key(record.kind, record.revision, index),
        value: encode_json(record),
    }
}

impl AdminAction {
    /// Returns the assertions that replace `stored`, if it changes them.
    pub(super) fn compute_assertions(&self, stored: &str) -> Option<String> {
        match self {
            Self::SetAssertions(text) => Some(keep_attachments(stored, text)),
            Self::DetachAssertions(version) => Some(update_attachments(stored, |other| other == *version, [])),
            _ => None,
        }
    }

    /// Returns its change of the `stored` assertions.
    pub(crate) fn diff_assertions(&self, stored: &str) -> Option<SourceDiff> {
        let [old, new] = [stored, &self.compute_assertions(stored)?].map(|text| Sources::from_text("assertions", text));
        Some(SourceDiff::compute(&old, &new))
    }
}

impl Leader {
    pub(super) fn describe_action(&self, author: &str, action: &AdminAction) -> ActionRecord {
        let diff = action.diff_assertions(&self.state.assertions).unwrap_or_default();
        let (kind, summary) = match action {
            AdminAction::ChangeWorker(WorkerRequest { id, action, .. }) => (
                ActionKind::Workers,
                match action {
                    WorkerAction::Add { address, .. } => format!("add {id} at {address}"),
                    WorkerAction::Evict => format!("evict {id}"),
                    WorkerAction::MarkStopped => format!("mark {id} as stopped"),
                },
            ),
            AdminAction::CreateToken(token) => {
                (ActionKind::Tokens, format!("create token {} with the right {}", token.name, token.right))
            }
            AdminAction::RevokeToken(name) => (ActionKind::Tokens, format!("revoke token {name}")),
            AdminAction::ConfirmToken(name) => (ActionKind::Tokens, format!("confirm token {name}")),
            AdminAction::SetAssertions(text) => {
                let verb = if text.is_empty() { "clear" } else { "set" };
                let SourceDiff { added_line_count, removed_line_count, .. } = diff;
                (
                    ActionKind::Assertions,
                    format!("{verb} the assertions: +{added_line_count} -{removed_line_count} lines"),
                )
            }
            AdminAction::DetachAssertions(version) => {
                (ActionKind::Assertions, format!("detach the assertions of version {version}"))
            }
            AdminAction::SetApprovalRule(rule) => (ActionKind::Approvals, format!("set the approval rule to {rule}")),
            AdminAction::ReviewRequest { id, action } => {
                let verb = action.action;
                let request = self.state.review.find_request(id);
                let origin = request.map(|request| format!(" by {} (\"{}\")", request.author, request.subject));
                (ActionKind::Approvals, format!("{verb} {id}{}", origin.unwrap_or_default()))
            }
        };
        self.create_record(kind, author, summary, diff.text)
    }

    pub(super) fn describe_injection(
        &self,
        InjectRequest { reset, events, author, .. }: &InjectRequest,
    ) -> ActionRecord {
        let mut lines = events.iter().take(MAX_LISTED_EVENT_COUNT).map(|event| summarize_line(&event.to_string()));
        let (first, other_count) = (lines.clone().next(), events.len().saturating_sub(1) as u64);
        let others = (other_count > 0).then(|| format!("and {}", format_count(other_count, "other event")));
        let summary = [reset.then(|| "reset".to_owned()), first, others].into_iter().flatten().join(", ");
        self.create_record(
            ActionKind::Events,
            author,
            summary,
            if other_count > 0 { lines.join("\n") } else { String::new() },
        )
    }

    fn create_record(&self, kind: ActionKind, author: &str, summary: String, detail: String) -> ActionRecord {
        let (revision, time) = (self.state.revision, self.options.environment.get_timestamp());
        ActionRecord { revision, kind, time, author: author.to_owned(), approvers: Vec::new(), summary, detail }
    }
}
