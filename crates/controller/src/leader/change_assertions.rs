//! The assertions that judge a change, and those that its commit stores.

use metaroute_analysis::Assertions;
use metaroute_api::ApiResult;
use metaroute_network::EventScript;
use metaroute_policy::Sources;
use metaroute_protocol::Verdict;

use super::Intent;
use crate::state::{Change, State, update_attachments};

impl Intent {
    /// Parses `text`, or else the stored assertions, with what the change of `check` attaches and detaches. `policy` is its result.
    pub fn parse_change_assertions(
        &self,
        text: Option<&str>,
        policy: &Sources,
        check: &Verdict,
        events: &EventScript,
    ) -> ApiResult<Assertions> {
        if !check.attached_assertions.is_empty() {
            self.parse_new_assertions(&check.attached_assertions.join("\n"), policy, events)?;
        }
        let changed = apply_attachments(text.unwrap_or(&self.assertions), check, self.version + 1);
        match (text, changed) {
            (Some(text), changed) => self.parse_new_assertions(changed.as_deref().unwrap_or(text), policy, events),
            (None, Some(changed)) => Ok(Assertions::parse("assertions", &changed)?),
            (None, None) => self.parse_assertions(None),
        }
    }
}

/// Returns the assertions after the change of `verdict` has become `version`, unless they stay the same.
fn apply_attachments(assertions: &str, verdict: &Verdict, version: u64) -> Option<String> {
    let restored = verdict.restored_assertions.iter().map(|assertion| (&*assertion.text, assertion.version));
    let lines = restored.chain(verdict.attached_assertions.iter().map(|text| (&**text, version)));
    let is_detached = |attached| verdict.detached_versions.contains(&attached);
    verdict.changes_assertions().then(|| update_attachments(assertions, is_detached, lines))
}

/// Returns what the commit of `version` changes in the stored assertions. No other version of its command may change them.
pub(super) fn plan_attachments(state: &State, verdict: &Verdict, version: u64) -> Option<Change> {
    apply_attachments(&state.assertions, verdict, version).map(Change::SetAssertions)
}
