//! The answer to a proposed change.

use crate::{Authorization, DryRunReport, Overrides};
use metaroute_merge::{InventoryDiff, SourceDiff};
use metaroute_policy::{Location, Timings};
use metaroute_prover::Witness;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::ToSchema;

/// The outcome of a dry run or rollout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum VerdictState {
    /// The dry run found no reason to refuse.
    Passed,
    /// The compiler could not prove the policy safe.
    Rejected,
    /// Nothing changed and nothing will.
    #[default]
    Refused,
    /// Decided and durable, but an acknowledgment is outstanding.
    Committed,
    /// Every worker that is not stopped forwards by the version.
    Deployed,
}

/// The result of a dry run or rollout. It is stored as JSON, and does not round-trip through postcard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Verdict {
    pub state: VerdictState,
    /// Set unless the state is `passed` or `deployed`.
    pub reason: Option<String>,
    pub policy_name: String,
    /// Each property of the policy: `holds`, `fails` or `unknown`.
    pub properties: BTreeMap<String, String>,
    /// The sub-expression that makes a rejected policy unsafe.
    pub culprit: Option<Location>,
    pub witness: Option<Witness>,
    /// The version that `diff` compares with; 0 before the first.
    pub base_version: u64,
    /// The version that was edited, if the edit was merged into `base_version`.
    pub merge_base_version: Option<u64>,
    /// For each earlier version that the change undoes: its number and author, and the first such lines.
    pub reversals: Vec<String>,
    /// How the policy differs from that of `base_version`.
    pub source_diff: Option<SourceDiff>,
    /// Whether routers are proved to be able to run the policy and that of `base_version` side by side.
    pub is_compatible: bool,
    /// If an accepted policy is not compatible with its base: the position of the culprit, and the reason.
    pub incompatibility: Option<String>,
    /// How the inventory differs from that of `base_version`.
    pub inventory_diff: Option<InventoryDiff>,
    /// The version that a rollback restores.
    pub rollback_version: Option<u64>,
    /// The new version, once it is committed.
    pub version: Option<u64>,
    /// Whether the rollout made no version, because `version` already had its result.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_unchanged: bool,
    /// The ID under which the verdict is stored. The cluster chooses that of a dry run.
    pub request_id: Option<String>,
    /// The name of the request's token. Older stored verdicts lack this, `message` and `time`.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub author: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    pub message: String,
    /// When the cluster received the request, in RFC 3339.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(format = DateTime)]
    pub time: Option<String>,
    /// What the request told the gate to accept.
    pub overrides: Overrides,
    /// The hash of the edit, its base, its overrides and `attached_assertions`, if a dry run was kept as a change request.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub edit_hash: Option<String>,
    /// The version that has deployed that change request since. It is not stored.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deployed_version: Option<u64>,
    /// Whether that change request has been closed since. It is not stored.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_closed: bool,
    /// Present for the rollout of a change request, and for an emergency rollback.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub authorization: Option<Authorization>,
    /// The assertions that are in force from this change until it is undone.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub attached_assertions: Vec<String>,
    /// The versions that the change undoes, and whose attached assertions end with it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub detached_versions: Vec<u64>,
    /// The assertions that had ended, and that return with the version that a rollback restores.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub restored_assertions: Vec<AttachedAssertion>,
    /// The injected events in force: all of links and routers, and the first 100 announcements and withdrawals.
    pub events: Vec<String>,
    /// The number of all events in force. It is 0 in verdicts of 0.6.0 and earlier, which list all.
    pub event_count: usize,
    /// Identifies the events in force. Empty if there are none, and in verdicts of 0.6.0 and earlier.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub events_hash: String,
    /// Identifies the assertions that were stored at the time. Empty on files, and in verdicts of 0.6.0 and earlier.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub assertions_hash: String,
    /// The stages of a dry run, if its request had `timings`. They are not stored.
    #[serde(skip_serializing_if = "Timings::is_empty")]
    pub timings: Timings,
    /// When the workers finished. It is present with `timings`, if a dry run took place.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slice_timings: Option<SliceTimings>,
    #[serde(flatten)]
    pub report: DryRunReport,
}

/// An assertion that is in force until `version` is undone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AttachedAssertion {
    pub version: u64,
    pub text: String,
}

impl Verdict {
    /// Whether a commit of the change attaches or detaches assertions.
    pub fn changes_assertions(&self) -> bool {
        self.attached_assertions.len() + self.detached_versions.len() + self.restored_assertions.len() > 0
    }
}

/// The time from the start of a job on the workers until they had finished some of its slices.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SliceTimings {
    pub half_seconds: f64,
    pub ninety_percent_seconds: f64,
    pub all_seconds: f64,
    /// The worker that sent the last result.
    pub last_worker: String,
    /// The number of workers among which the job was divided.
    pub worker_count: usize,
    /// The number of those whose slices other workers finished first.
    pub repeated_count: usize,
}
