//! Keeps the mismatch of a recheck in the log, so that the next leader also holds rollouts until a recheck agrees.

use crate::leader::Leader;
use crate::state::{Change, encode_json};

/// The archive key of the message of the unresolved mismatch, or of `null`, in JSON.
const MISMATCH_KEY: &str = "recheck-mismatch";

impl Leader {
    /// Resumes the mismatch that an earlier leader stored. That leader may not have started the rebuild.
    pub(in crate::leader) fn load_mismatch(&mut self) {
        let message = self.read_record(MISMATCH_KEY).map_or_else(
            |error| Some(format!("cannot read the result of the last recheck: {}", error.message)),
            Option::flatten,
        );
        self.scheduler.get_recheck().restore_mismatch(self.now, message);
    }

    /// Appends the current mismatch, or its end, unless the log has it.
    pub(in crate::leader) fn store_mismatch(&mut self) {
        let message = self.scheduler.get_running_mismatch().map(|mismatch| mismatch.message.clone());
        if self.is_appending || message.as_deref() == self.scheduler.get_stored_mismatch() {
            return;
        }
        match self.read_record::<Option<String>>(MISMATCH_KEY).map(Option::flatten) {
            Ok(stored) if stored == message => self.scheduler.get_recheck().stored_message = stored,
            Ok(_) => self.append_changes(vec![Change::ArchiveRecord {
                key: MISMATCH_KEY.to_owned(),
                value: encode_json(&message),
            }]),
            Err(error) => tracing::warn!(%error, "cannot read the archive record `{MISMATCH_KEY}`"),
        }
    }
}
