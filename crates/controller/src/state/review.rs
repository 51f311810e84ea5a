//! The approval rule and the change requests. The content of each request is in the archive.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{
    ADMIN_TOKEN_NAME, ApprovalRule, Bytes, ChangeRequest, RequestKind, RequestState, RequestStatus, Right,
};
use serde::{Deserialize, Serialize};

use super::{Rollout, State, format_request_part_key};

/// The most open requests, and the most others.
const MAX_REQUEST_COUNT: usize = 2_000;
/// Of the content of all requests.
const MAX_TOTAL_BYTES: u64 = 512 << 20;
/// The content of a request is stored in records of this size.
const PART_BYTES: usize = 1 << 20;
const MAX_SUBJECT_BYTES: usize = 200;
/// The author of a request counts as one.
pub(crate) const REQUIRED_AUTHOR_COUNT: usize = 2;

/// Its fields are stored by name, so a new field needs only a default value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Review {
    pub approval_rule: ApprovalRule,
    /// Oldest first.
    pub requests: Vec<Arc<ChangeRequest>>,
}

/// Returns the bounded start of the first line of `text`.
pub(crate) fn summarize_line(text: &str) -> String {
    let line = text.lines().next().unwrap_or_default();
    let end = line.floor_char_boundary(MAX_SUBJECT_BYTES);
    line[..end].to_owned() + if end < line.len() { "…" } else { "" }
}

/// Lists the archive keys of the content of `request`, in order.
pub(crate) fn list_part_keys(request: &ChangeRequest) -> impl Iterator<Item = String> {
    (0..request.byte_count.div_ceil(PART_BYTES as u64)).map(|index| format_request_part_key(&request.id, index))
}

impl Review {
    pub(crate) fn find_request(&self, id: &str) -> Option<&ChangeRequest> {
        self.requests.iter().rfind(|request| request.id == id).map(AsRef::as_ref)
    }

    pub(crate) fn require_request(&self, id: &str) -> ApiResult<&ChangeRequest> {
        self.find_request(id).ok_or_else(|| {
            ApiError::bad_input(format!(
                "no change request has the ID `{id}`. Only a `verify` whose edit reached the dry run is one, and the oldest \
                 are dropped; run `verify` again"
            ))
        })
    }

    /// Adds `request`. Returns the records of `content`, and empty ones in place of those of the dropped requests.
    pub(super) fn add_request(&mut self, request: ChangeRequest, content: &Bytes) -> Vec<(String, Bytes)> {
        let parts = content.chunks(PART_BYTES).map(|part| content.slice_ref(part));
        let mut records = Vec::from_iter(list_part_keys(&request).zip(parts));
        if request.kind == RequestKind::Edit && request.state == RequestState::Open {
            self.supersede_requests(&request.author, &request.subject);
        }
        self.requests.push(request.into());
        while let Some(index) = self.choose_dropped_request() {
            records.extend(list_part_keys(&self.requests.remove(index)).map(|key| (key, Bytes::new())));
        }
        records
    }

    /// Returns the index of a request that exceeds a limit. It is never the newest.
    fn choose_dropped_request(&self) -> Option<usize> {
        let is_open = |request: &&Arc<ChangeRequest>| request.state == RequestState::Open;
        let open_count = self.requests.iter().filter(is_open).count();
        let mut older = self.requests.split_last()?.1.iter();
        if self.requests.len() - open_count > MAX_REQUEST_COUNT {
            older.position(|request| !is_open(&request))
        } else if open_count > MAX_REQUEST_COUNT {
            // One author's flood displaces only that author's requests.
            let counts = older.clone().filter(is_open).counts_by(|request| &request.author);
            let max_count = counts.values().max();
            older.position(|request| is_open(&request) && counts.get(&request.author) == max_count)
        } else if self.requests.iter().map(|request| request.byte_count).sum::<u64>() > MAX_TOTAL_BYTES {
            older.position_min_by_key(|request| std::cmp::Reverse(request.byte_count))
        } else {
            None
        }
    }

    /// A later edit replaces its author's open ones that have no approval, and the same subject or none.
    fn supersede_requests(&mut self, author: &str, subject: &str) {
        for request in &mut self.requests {
            if (request.kind, request.state) == (RequestKind::Edit, RequestState::Open)
                && request.author == author
                && request.approvals.is_empty()
                && (request.subject.is_empty() || request.subject == subject)
            {
                Arc::make_mut(request).state = RequestState::Superseded;
            }
        }
    }

    /// Does nothing if the request has been dropped.
    pub(super) fn replace_request(&mut self, request: ChangeRequest) {
        if let Some(stored) = self.requests.iter_mut().rfind(|stored| stored.id == request.id) {
            *stored = request.into();
        }
    }

    /// Records that `rollout` has committed its version.
    pub(super) fn record_commit(&mut self, rollout: &Rollout) {
        match rollout.get_change_request().map(|id| self.find_request(id).cloned()) {
            Some(Some(request)) => self.replace_request(ChangeRequest {
                state: RequestState::Applied,
                version: rollout.version,
                ..request
            }),
            Some(None) => {}
            None => self.supersede_requests(&rollout.author, &summarize_line(&rollout.message)),
        }
    }

    /// Whether an edit needs a second author.
    pub(crate) fn needs_approval(&self, has_overrides: bool) -> bool {
        self.approval_rule >= if has_overrides { ApprovalRule::Overrides } else { ApprovalRule::All }
    }
}

impl State {
    /// Returns the right of the valid token `name`.
    pub(crate) fn find_right(&self, name: &str) -> Option<Right> {
        let token = self.tokens.values().find(|token| token.name == name);
        token.map(|token| token.right).or((name == ADMIN_TOKEN_NAME).then_some(Right::Admin))
    }

    /// Lists the valid tokens that have approved the content of `request`.
    pub(crate) fn list_approvers(&self, request: &ChangeRequest) -> Vec<String> {
        let approvals = request.approvals.iter().filter(|approval| approval.edit_hash == request.edit_hash);
        let names = approvals.map(|approval| approval.name.clone());
        names.filter(|name| self.find_right(name) >= Some(Right::Deploy)).collect()
    }

    /// Only distinct, valid, named tokens count as authors.
    pub(crate) fn count_missing_approvals(&self, request: &ChangeRequest) -> usize {
        let is_pending = matches!(request.state, RequestState::Open | RequestState::Superseded);
        if !is_pending
            || (request.kind == RequestKind::Edit && !self.review.needs_approval(!request.overrides.is_empty()))
        {
            return 0;
        }
        let mut names = BTreeSet::from_iter(self.list_approvers(request));
        names.extend(self.find_right(&request.author).map(|_| request.author.clone()));
        names.remove(ADMIN_TOKEN_NAME);
        REQUIRED_AUTHOR_COUNT.saturating_sub(names.len())
    }

    pub(crate) fn describe_request(&self, request: &ChangeRequest) -> RequestStatus {
        RequestStatus {
            request: request.clone(),
            missing_approval_count: self.count_missing_approvals(request),
            diff: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use metaroute_protocol::{Approval, Identity, Timestamp};

    fn create_request(id: impl ToString, author: &str, subject: impl ToString) -> ChangeRequest {
        let (id, subject) = (id.to_string(), subject.to_string());
        ChangeRequest { id, author: author.to_owned(), subject, byte_count: 1, ..ChangeRequest::default() }
    }

    #[test]
    fn a_flood_of_requests_is_bounded_and_drops_none_of_another_author() {
        let (mut review, content) = (Review::default(), Bytes::from("x"));
        review.add_request(create_request("first", "ada", "Drain"), &content);
        let mut archive = std::collections::BTreeMap::new();
        for index in 0..MAX_REQUEST_COUNT + 50 {
            archive.extend(review.add_request(create_request(format!("open-{index}"), "ci", index), &content));
            archive.extend(review.add_request(create_request(format!("draft-{index}"), "bob", ""), &content));
        }
        assert_eq!(review.requests.len(), 2 * MAX_REQUEST_COUNT);
        assert_eq!(archive.values().filter(|value| !value.is_empty()).count(), 2 * MAX_REQUEST_COUNT - 1);
        let open = review.requests.iter().filter(|request| request.state == RequestState::Open);
        let counts = open.counts_by(|request| request.author.as_str());
        assert_eq!([counts["ada"], counts["bob"], counts["ci"]], [1, 1, MAX_REQUEST_COUNT - 2]);
    }

    #[test]
    fn the_largest_older_request_is_dropped_beyond_the_byte_limit() {
        let mut review = Review::default();
        for (id, byte_count) in [("small", 1), ("large", MAX_TOTAL_BYTES / 2), ("newest", MAX_TOTAL_BYTES / 2 + 1)] {
            review.add_request(ChangeRequest { byte_count, ..create_request(id, "ada", id) }, &Bytes::new());
        }
        assert_eq!(Vec::from_iter(review.requests.iter().map(|request| &*request.id)), ["small", "newest"]);
    }

    #[test]
    fn only_valid_named_tokens_that_approved_this_hash_count() {
        let mut state = State::default();
        state.review.approval_rule = ApprovalRule::All;
        for (name, right) in [("ada", Right::Verify), ("bob", Right::Deploy), ("eve", Right::Verify)] {
            state.tokens.insert(name.to_owned(), Identity { name: name.to_owned(), right });
        }
        let count_missing = |author, name: &str, edit_hash: &str| {
            let approvals =
                vec![Approval { name: name.into(), time: Timestamp::UNIX_EPOCH, edit_hash: edit_hash.into() }];
            state.count_missing_approvals(&ChangeRequest { approvals, ..create_request("id", author, "") })
        };
        assert_eq!(count_missing("ada", "bob", ""), 0);
        assert_eq!(count_missing("ada", "bob", "other"), 1);
        for (author, name) in
            [("bob", "bob"), ("ada", "admin"), ("admin", "bob"), ("ada", "eve"), ("ada", "revoked"), ("revoked", "bob")]
        {
            assert_eq!(count_missing(author, name, ""), 1, "{author}, {name}");
        }
    }
}
