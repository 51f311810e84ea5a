//! The index of refused rollouts in the archive, whose verdicts are ordered only by request ID.

use super::Controller;
use crate::state::{Change, Command, decode_json, encode_json};
use itertools::Itertools;
use metaroute_api::ApiResult;
use metaroute_protocol::{Refusal, VerdictState};

const MAX_REFUSAL_COUNT: usize = 100;
const MAX_TEXT_BYTES: usize = 400;

/// `revision` and `index` are those of the command and of its change.
fn format_refusal_key(revision: u64, index: usize) -> String {
    format!("refusal/{revision:020}/{index:06}")
}

/// Reduces `text` to a bounded part of its first line, or of all lines if `joins_lines`.
fn summarize_text(text: &str, joins_lines: bool) -> String {
    let end = text.floor_char_boundary(MAX_TEXT_BYTES);
    match text[..end].split_once('\n').filter(|_| !joins_lines) {
        Some((line, _)) => line.to_owned(),
        None => text[..end].replace('\n', " ") + if end < text.len() { "…" } else { "" },
    }
}

/// Adds a record for each rollout that `command` refuses, so that it is committed with the verdict.
pub(super) fn index_refusals(command: &mut Command) {
    for index in 0..command.changes.len() {
        if let Change::FinishRollout { verdict, .. } = &command.changes[index]
            && let Ok(mut refusal) = decode_json::<Refusal>(verdict)
            && matches!(refusal.state, VerdictState::Refused | VerdictState::Rejected)
        {
            // A source excerpt starts with an empty gutter, and cannot be read on one line.
            let lines = refusal.reason.lines().take_while(|line| line.trim() != "|").join("\n");
            refusal.reason = summarize_text(&lines, refusal.state != VerdictState::Rejected);
            refusal.message = summarize_text(&refusal.message, false);
            let key = format_refusal_key(command.revision, index);
            command.changes.push(Change::ArchiveRecord { key, value: encode_json(&refusal) });
        }
    }
}

impl Controller {
    /// Reads the last refusals, newest first. It blocks on the disk.
    pub(super) fn read_refusals(&self) -> ApiResult<Vec<Refusal>> {
        let keys = format_refusal_key(0, 0)..=format_refusal_key(u64::MAX, 0);
        let convert_error = |error| self.convert_read_error(error);
        let records = self.consensus.read_records(keys).map_err(convert_error)?;
        records.take(MAX_REFUSAL_COUNT).map(|record| decode_json(&record.map_err(convert_error)?)).collect()
    }
}
