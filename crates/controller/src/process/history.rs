//! Reads of the archive: verdicts and committed versions.

use super::Controller;
use crate::history::{HistoryReader, StoredVersion, decode_blob};
use crate::resolution::{CheckoutBases, Part};
use crate::state::{
    decode_json, format_bad_input_key, format_dry_run_key, format_rollout_key, format_version_key, measure_json,
};
use metaroute_api::{ApiError, ApiResult};
use metaroute_network::Network;
use metaroute_policy::{Sources, poll_cancellation};
use metaroute_protocol::{Checkout, History, HistoryQuery, PullRequest, Verdict, VersionFiles};
use std::collections::BTreeMap;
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
            return decode_json(&record);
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
            let record = history.complete_record(decode_json(&bytes)?)?;
            byte_count += measure_json(&bytes)?.max(record.source.files.values().map(|text| text.len()).sum());
            versions.push(record);
        }
        Ok(History { versions })
    }

    /// Reads the policy and the inventory of a version. It blocks on the disk.
    pub(super) fn read_version_files(self: &Arc<Self>, author: &str, request: &PullRequest) -> ApiResult<VersionFiles> {
        let history = HistoryReader { environment: self, state: &self.get_state() };
        let newest = history.state.get_committed_version();
        let version = request.version.unwrap_or(newest);
        let policy = PulledPart::read(
            history,
            version,
            request.policy_checkout.as_ref(),
            author,
            request.base_version,
            |policy: Sources| policy,
        )?;
        let network = PulledPart::read(
            history,
            version,
            request.network_checkout.as_ref(),
            author,
            request.base_version,
            |network: Network| network.to_files(),
        )?;
        if let Some(base_version) = request.base_version
            && !(policy.has_base(base_version) || network.has_base(base_version))
        {
            return Err(ApiError::bad_input(format!(
                "base version {base_version} is no known rollout of this directory or a copy; if the files are an edit \
                 of that version, deploy them with `rollout --base-version {base_version}`"
            )));
        }
        let (sources, policy_hash) = policy.content.ok_or_else(|| ApiError::internal("no policy"))?;
        let (network_files, network_hash) = network.content.unzip();
        Ok(VersionFiles {
            version,
            policy: sources,
            network: network_files,
            base_policy: policy.base,
            base_network: network.base,
            policy_hash,
            network_hash,
            other_base_policies: policy.other_bases,
            other_base_networks: network.other_bases,
            uncommitted_submission_ids: [policy.uncommitted_ids, network.uncommitted_ids].concat(),
            pending_request_id: policy.pending_request_id.or(network.pending_request_id),
        })
    }
}

/// The fields of [`VersionFiles`] for the policy or for the inventory.
#[derive(Default)]
struct PulledPart<T> {
    /// The files and their content hash.
    content: Option<(T, String)>,
    base: Option<T>,
    base_version: u64,
    other_bases: BTreeMap<u64, T>,
    uncommitted_ids: Vec<String>,
    pending_request_id: Option<String>,
}

impl<T: Default> PulledPart<T> {
    /// Whether `base` or one of `other_bases` has the edit of `version`.
    fn has_base(&self, version: u64) -> bool {
        version <= self.base_version || self.other_bases.contains_key(&version)
    }

    fn read<P: Part>(
        history: HistoryReader,
        version: u64,
        checkout: Option<&Checkout>,
        author: &str,
        selected_base_version: Option<u64>,
        to_files: fn(P) -> T,
    ) -> ApiResult<Self> {
        let (mut part, decode_files) = (Self::default(), |blob| decode_blob(&blob).map(to_files));
        if let Some(blob) = P::read_blob(history, version)? {
            part.content = Some((decode_files(blob)?, P::read_content_hash(history, version)?));
        }
        if let Some(checkout) = checkout {
            let bases =
                CheckoutBases::<P>::find(history, history.state.get_committed_version(), checkout, Some(author))?;
            let (base_version, base) = bases.read_base(history)?;
            (part.base_version, part.base) = (base_version, Some(decode_files(base)?));
            // `bases` has only the newest submission from each source.
            let earlier_bases = selected_base_version
                .map(|version| CheckoutBases::<P>::find(history, version, checkout, Some(author)))
                .transpose()?;
            let other_bases = earlier_bases.iter().chain([&bases]).flat_map(CheckoutBases::list_other_bases);
            for &(version, id) in other_bases.filter(|(version, _)| *version > base_version) {
                part.other_bases.insert(version, decode_files(history.read_content(id)?)?);
            }
            part.pending_request_id = bases.find_pending_request(history);
            part.uncommitted_ids = bases.list_uncommitted_ids().cloned().collect();
        }
        Ok(part)
    }
}
