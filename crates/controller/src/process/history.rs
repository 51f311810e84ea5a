//! Reads of the archive: verdicts and committed versions.

use super::{Controller, requests::RequestedEdit};
use crate::history::{HistoryReader, StoredVersion, decode_blob};
use crate::resolution::{Part, ResolvedBase, find_pending_request};
use crate::state::{
    decode_json, format_bad_input_key, format_dry_run_key, format_rollout_key, format_version_key, measure_json,
};
use metaroute_api::{ApiError, ApiResult};
use metaroute_network::Network;
use metaroute_policy::{Sources, poll_cancellation};
use metaroute_protocol::{Checkout, History, HistoryQuery, PullRequest, RequestState, Verdict, VersionFiles};
use std::sync::Arc;

/// A page of the history ends with the version that reaches this size.
const MAX_HISTORY_BYTES: usize = 64 << 20;

impl Controller {
    /// Reads the verdict of a dry run or rollout. It blocks on the disk.
    pub(super) fn read_verdict(&self, request_id: &str) -> ApiResult<Verdict> {
        // The state is read first: a rollout leaves it in the entry that archives its verdict.
        let state = self.get_state();
        let read_record =
            |key: String| self.consensus.read_record(&key).map_err(|error| self.convert_read_error(error));
        if let Some(record) = read_record(format_dry_run_key(request_id))? {
            let request = state.review.find_request(request_id);
            return Ok(Verdict {
                deployed_version: request.and_then(|request| request.version),
                is_closed: request.is_some_and(|request| request.state == RequestState::Closed),
                ..decode_json(&record)?
            });
        }
        if let Some(record) = read_record(format_rollout_key(request_id))? {
            let verdict: Verdict = decode_json(&record)?;
            return match read_record(format_bad_input_key(request_id))? {
                Some(_) => Err(ApiError::bad_input(verdict.reason.unwrap_or_default())),
                None => Ok(verdict),
            };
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
        has_files: bool,
    ) -> ApiResult<History> {
        let history = HistoryReader { environment: self, state: &self.get_state() };
        let keys = format_version_key(0)..=format_version_key(max_version.unwrap_or(u64::MAX));
        let (mut versions, mut byte_count) = (Vec::new(), 0);
        let mut records =
            self.consensus.read_records(keys).map_err(|error| self.convert_read_error(error))?.take(limit);
        while byte_count < MAX_HISTORY_BYTES
            && let Some(bytes) = records.next().transpose().map_err(|error| self.convert_read_error(error))?
        {
            poll_cancellation();
            let record = history.complete_record(decode_json(&bytes)?, has_files)?;
            byte_count += measure_json(&bytes)?.max(record.source.files.values().map(|text| text.len()).sum());
            versions.push(record);
        }
        Ok(History { versions })
    }

    /// Reads the policy and the inventory of a version. It blocks on the disk.
    pub(super) fn read_version_files(self: &Arc<Self>, request: &PullRequest) -> ApiResult<VersionFiles> {
        let history = HistoryReader { environment: self, state: &self.get_state() };
        let newest = history.state.get_committed_version();
        if let Some(id) = &request.verdict {
            if request.version.is_some() || request.policy_checkout.is_some() || request.network_checkout.is_some() {
                return Err(ApiError::bad_input("verdict excludes version and the checkouts"));
            }
            let RequestedEdit { verdict, policy, network } = self.read_requested_edit(id)?;
            let base =
                self.read_version_files(&PullRequest { version: Some(verdict.base_version), ..Default::default() })?;
            return Ok(VersionFiles {
                policy: policy.unwrap_or(base.policy),
                network: network.map(|network| network.to_files()).or(base.network.clone()),
                base_network: base.network,
                ..base
            });
        }
        let version = request.version.unwrap_or(newest);
        let (policy_checkout, network_checkout) = (request.policy_checkout.as_ref(), request.network_checkout.as_ref());
        let network = Network::read_blob(history, version)?.as_ref().map(decode_blob::<Network>).transpose()?;
        Ok(VersionFiles {
            version,
            policy: decode_blob(&Sources::require_blob(history, version)?)?,
            base_policy: read_base(history, newest, policy_checkout)?,
            base_network: read_base::<Network>(history, newest, network_checkout)?.map(|network| network.to_files()),
            policy_hash: Sources::read_content_hash(history, version)?,
            network_hash: network.as_ref().map(|_| Network::read_content_hash(history, version)).transpose()?,
            network: network.map(|network| network.to_files()),
            pending_request_id: (policy_checkout.into_iter().chain(network_checkout))
                .find_map(|checkout| find_pending_request(history, checkout)),
        })
    }
}

fn read_base<P: Part>(history: HistoryReader, newest: u64, checkout: Option<&Checkout>) -> ApiResult<Option<P>> {
    let base = checkout.map(|checkout| ResolvedBase::<P>::from_checkout(history, newest, checkout)).transpose()?;
    base.map(|base| decode_blob(base.content.load_blob())).transpose()
}
