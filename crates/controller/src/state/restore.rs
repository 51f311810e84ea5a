//! What a restore changes in the state of a backup.

use std::sync::Arc;

use metaroute_api::ApiResult;
use metaroute_consensus::{Counters, Record};
use metaroute_protocol::{RequestState, Verdict, VerdictState, WorkerId};

use super::{RESTORED_TOKENS_KEY, Rollout, State, Tokens, decode_json, encode_json, format_rollout_key};

/// What the cluster continues from after a restore.
#[derive(Default)]
pub struct RestoreSummary {
    pub version: u64,
    /// The names of the tokens that an admin must confirm.
    pub tokens: Vec<String>,
    /// The request IDs of the rollouts that the backup had not committed.
    pub refused_rollouts: Vec<String>,
    /// The IDs of the change requests that were open at the backup.
    pub open_requests: Vec<String>,
    pub workers: Vec<WorkerId>,
}

impl State {
    /// Ends whatever the discarded history may have decided otherwise, and returns the records to archive.
    /// `suspended_tokens` is the record at [`RESTORED_TOKENS_KEY`].
    pub fn prepare_restore(&mut self, suspended_tokens: Option<&[u8]>) -> ApiResult<(RestoreSummary, Vec<Record>)> {
        let version = self.get_committed_version();
        let workers = self.workers.keys().copied().collect();
        let mut summary = RestoreSummary { version, workers, ..RestoreSummary::default() };
        // Any worker may have returned.
        self.workers.values_mut().for_each(|worker| worker.is_stopped = false);
        // Any rollout may have been refused, and a refusal is final.
        let refuse_rollout = |rollout: Rollout| {
            let reason = "the cluster was restored from a backup in which this rollout was not committed";
            let (state, reason) = (VerdictState::Refused, Some(reason.to_owned()));
            let verdict = Verdict { state, reason, base_version: version, ..rollout.create_verdict() };
            summary.refused_rollouts.push(rollout.request_id.clone());
            (format_rollout_key(&rollout.request_id), encode_json(&verdict))
        };
        let mut records =
            Vec::from_iter(self.rollouts.extract_if(.., |rollout| rollout.record.is_none()).map(refuse_rollout));
        // Any open change request may have been closed, or deployed and rolled back.
        for request in self.review.requests.iter_mut().filter(|request| request.state == RequestState::Open) {
            Arc::make_mut(request).approvals.clear();
            summary.open_requests.push(request.id.clone());
        }
        // Any token may have been revoked.
        let mut tokens: Tokens = suspended_tokens.map(decode_json).transpose()?.unwrap_or_default();
        tokens.append(&mut self.tokens);
        summary.tokens = tokens.values().map(|token| token.name.clone()).collect();
        summary.tokens.sort();
        records.push((RESTORED_TOKENS_KEY.to_owned(), encode_json(&tokens)));
        Ok((summary, records))
    }

    /// Continues from `counters`, with a manifest and a roster that are newer than any that a worker holds.
    pub fn start_history(&mut self, counters: Counters) {
        (self.last_version, self.epoch) = (counters.version, counters.epoch);
        self.fleet.position = counters.get_position();
        if let Some(manifest) = &mut self.manifest {
            (manifest.position, manifest.configuration.epoch) = (counters.get_position(), counters.epoch);
        }
    }
}
