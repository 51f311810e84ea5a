//! Reads of the archive: verdicts and committed versions.

use super::Controller;
use crate::state::{decode_json, decompress_verdict, format_dry_run_key, format_rollout_key, format_version_key};
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{History, HistoryQuery, Verdict, VersionRecord};

/// Bounds the memory of one request for the history.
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
                ..decode_json::<VersionRecord>(record)?.verdict
            }),
            Some(None) => Err(ApiError::timeout(format!("rollout `{request_id}` has no verdict yet; see `status`"))),
            None => Err(ApiError::bad_input(format!("no verdict has the request ID `{request_id}`"))),
        }
    }

    /// Reads a page of the history. It blocks on the disk.
    pub(super) fn read_history(&self, HistoryQuery { limit, max_version }: HistoryQuery) -> ApiResult<History> {
        let keys = format_version_key(0)..=format_version_key(max_version.unwrap_or(u64::MAX));
        let (mut versions, mut byte_count) = (Vec::new(), 0);
        for record in self.consensus.read_records(keys).map_err(ApiError::internal)?.take(limit) {
            if byte_count > MAX_HISTORY_BYTES {
                let (max_mib, max_limit) = (MAX_HISTORY_BYTES >> 20, versions.len());
                return Err(ApiError::bad_input(format!(
                    "the page exceeds {max_mib} MiB: use a limit of at most {max_limit}"
                )));
            }
            let record = record.map_err(ApiError::internal)?;
            byte_count += record.len();
            versions.push(decode_json(&record)?);
        }
        Ok(History { versions })
    }
}
