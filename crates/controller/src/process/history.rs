//! Reads of the archive: verdicts and committed versions.

use super::Controller;
use crate::history::{HistoryReader, StoredVersion, decode_blob};
use crate::resolution::Part;
use crate::state::{decode_json, decompress_verdict, format_dry_run_key, format_rollout_key, format_version_key};
use metaroute_api::{ApiError, ApiResult};
use metaroute_network::Network;
use metaroute_policy::{Sources, poll_cancellation};
use metaroute_protocol::{History, HistoryQuery, PullRequest, Verdict, VersionFiles};
use std::sync::Arc;

/// A page of the history ends with the version that reaches this size.
const MAX_HISTORY_BYTES: usize = 64 << 20;

impl Controller {
    /// Reads the verdict of a dry run or rollout. It blocks on the disk.
    pub(super) fn read_verdict(&self, request_id: &str) -> ApiResult<Verdict> {
        // The state is read first: a rollout leaves it in the entry that archives its verdict.
        let state = self.get_state();
        let read_record = |key: String| self.consensus.read_record(&key).map_err(ApiError::internal);
        if let Some(record) = read_record(format_dry_run_key(request_id))? {
            return decompress_verdict(&record);
        }
        if let Some(record) = read_record(format_rollout_key(request_id))? {
            return decode_json(&record);
        }
        match state.find_rollout(request_id).map(|rollout| &rollout.record) {
            Some(Some(record)) => Ok(Verdict {
                reason: Some("an acknowledgment is outstanding; see `status`".to_owned()),
                ..decode_json::<StoredVersion>(record)?.verdict
            }),
            Some(None) => Err(ApiError::timeout(format!("rollout `{request_id}` has no verdict yet; see `status`"))),
            None => Err(ApiError::bad_input(format!("no verdict has the request ID `{request_id}`"))),
        }
    }

    /// Reads a page of the history. It blocks on the disk.
    pub(super) fn read_history(
        self: &Arc<Self>,
        HistoryQuery { limit, max_version }: HistoryQuery,
    ) -> ApiResult<History> {
        let history = HistoryReader { environment: self, state: &self.get_state() };
        let keys = format_version_key(0)..=format_version_key(max_version.unwrap_or(u64::MAX));
        let (mut versions, mut byte_count) = (Vec::new(), 0);
        let mut records = self.consensus.read_records(keys).map_err(ApiError::internal)?.take(limit);
        while byte_count < MAX_HISTORY_BYTES
            && let Some(bytes) = records.next().transpose().map_err(ApiError::internal)?
        {
            poll_cancellation();
            let record = history.complete_record(decode_json(&bytes)?)?;
            byte_count += bytes.len().max(record.source.files.values().map(|text| text.len()).sum());
            versions.push(record);
        }
        Ok(History { versions })
    }

    /// Reads the policy and the inventory of a version. It blocks on the disk.
    pub(super) fn read_version_files(self: &Arc<Self>, request: &PullRequest) -> ApiResult<VersionFiles> {
        let history = HistoryReader { environment: self, state: &self.get_state() };
        let newest = history.state.get_committed_version();
        let version = request.version.unwrap_or(newest);
        let write_files = |blob| decode_blob(&blob).map(|network: Network| network.to_files());
        let read_policy = |checkout| decode_blob(&Sources::read_checkout(history, newest, checkout)?.1);
        let read_network = |checkout| write_files(Network::read_checkout(history, newest, checkout)?.1);
        Ok(VersionFiles {
            version,
            policy: decode_blob(&Sources::require_blob(history, version)?)?,
            network: history.read_inventory(version)?.map(write_files).transpose()?,
            base_policy: request.policy_checkout.as_ref().map(read_policy).transpose()?,
            base_network: request.network_checkout.as_ref().map(read_network).transpose()?,
        })
    }
}
