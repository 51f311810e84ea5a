//! Which rollbacks may skip the approval.

use std::time::Duration;

use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{ApprovalRule, Timestamp};

use super::{Edit, Refusal};
use crate::history::HistoryReader;

/// Besides the newest version, an emergency rollback undoes only versions of at most this age.
const MAX_UNDONE_AGE: Duration = Duration::from_secs(3600);

impl Edit {
    /// Refuses an emergency rollback that undoes an old version, or that restores what another rollback has undone.
    pub(super) fn check_emergency(&self, history: HistoryReader, newest: u64) -> ApiResult<Option<Refusal>> {
        let is_emergency = self.authorization.as_ref().is_some_and(|authorization| authorization.is_emergency);
        let is_limited = is_emergency && history.state.review.approval_rule != ApprovalRule::None;
        let Some((target, time)) = self.rollback_version.zip(self.time.as_ref()).filter(|_| is_limited) else {
            return Ok(None);
        };
        let time: Timestamp = time.parse().map_err(ApiError::internal)?;
        let mut version = self.base.base_version.unwrap_or(newest);
        while version > target {
            let record = history.read_version(version)?;
            let problem = match record.verdict.rollback_version {
                Some(earlier) if earlier < target => "would restore what was rolled back by",
                _ if version != newest && record.time + MAX_UNDONE_AGE < time => {
                    "may undo only the newest version and those of the last hour, and would undo"
                }
                _ => {
                    version = record.verdict.base_version;
                    continue;
                }
            };
            return Ok(Some(Refusal::UnapprovedEmergency { problem, version: record.to_summary() }));
        }
        Ok(None)
    }
}
