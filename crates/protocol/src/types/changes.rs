//! Verdicts, rollouts, events and membership changes.

use super::{PolicyEdit, Timeout, generate_request_id};
use metaroute_analysis::PhaseReport;
pub use metaroute_analysis::{
    Allowance, AttachedAssertion, Authorization, Overrides, ReviewedRollback, Verdict, VerdictState,
};
use metaroute_network::{Event, EventScript, NetworkFiles, list_content_lines};
use metaroute_policy::{SourceText, Sources};
use metaroute_transport::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::ToSchema;

/// The record of the policy or the inventory of a directory that `pull` wrote. Its base is what the last committed one of
/// `submissions` submitted, or else `version`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Checkout {
    /// The version that was pulled.
    pub version: u64,
    /// The `policy_hash` or `network_hash` of the pull. If `version` has another, it is from another history.
    pub content_hash: Option<String>,
    /// The last rollout from the directory that is known to be committed, and the later ones whose outcome is not known.
    #[serde(default, deserialize_with = "deserialize_submissions")]
    pub submissions: Vec<CheckoutSubmission>,
}

/// A rollout that was started from a [`Checkout`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckoutSubmission {
    /// Its `submission_id`.
    pub id: String,
    /// The version that it created, if the client has seen the verdict. Otherwise it cannot commit after a rollout that
    /// lists it.
    pub version: Option<u64>,
}

/// The records and the queued rollouts of release 0.6.0 also list rollouts of other files, which were never their base.
fn deserialize_submissions<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<CheckoutSubmission>, D::Error> {
    #[derive(Deserialize)]
    struct StoredSubmission {
        #[serde(flatten)]
        submission: CheckoutSubmission,
        ambiguous_source: Option<String>,
    }
    let submissions = Vec::<StoredSubmission>::deserialize(deserializer)?.into_iter();
    Ok(submissions.filter(|stored| stored.ambiguous_source.is_none()).map(|stored| stored.submission).collect())
}

impl Checkout {
    /// Returns the version of the last pull or confirmed rollout.
    pub fn get_recorded_version(&self) -> u64 {
        self.submissions.iter().filter_map(|submission| submission.version).fold(self.version, u64::max)
    }

    /// Lists the IDs of the submissions whose outcome the client does not know.
    pub fn list_unconfirmed_ids(&self) -> impl Iterator<Item = &String> {
        self.submissions.iter().filter(|submission| submission.version.is_none()).map(|submission| &submission.id)
    }
}

/// What a submission was edited from. If that is not the newest version, the edit is merged into the newest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Base {
    /// The version that was edited. It takes precedence over the checkouts.
    pub base_version: Option<u64>,
    pub policy_checkout: Option<Checkout>,
    /// With a policy, it makes the inventory a part of the change only if that differs from this base.
    pub network_checkout: Option<Checkout>,
    /// The ID under which later checkouts list this rollout. It must differ if `request_id` or the files differ.
    pub submission_id: Option<String>,
    /// Whether the root file keeps the name that it has in the newest version.
    pub keeps_root_name: bool,
    /// Makes a version even if it changes nothing.
    pub allow_empty: bool,
}

/// The CSV texts of an inventory. This type only describes [`NetworkFiles`] in the OpenAPI schema.
#[derive(ToSchema)]
#[schema(description = "The CSV texts of an inventory.")]
pub struct InventoryTexts {
    pub routers: String,
    pub links: String,
    pub destinations: String,
    pub demands: Option<String>,
    pub sessions: Option<String>,
}

/// The same for a [`NetworkPatch`].
#[derive(ToSchema)]
#[schema(description = "The parts of the CSV texts of an inventory.")]
pub struct InventoryParts {
    pub routers: Vec<FilePart>,
    pub links: Vec<FilePart>,
    pub destinations: Vec<FilePart>,
    pub demands: Option<Vec<FilePart>>,
    pub sessions: Option<Vec<FilePart>>,
}

/// Reads each string as lines of an events file, which may have comments.
fn deserialize_events<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Vec<Event>, D::Error> {
    let lines = Vec::<String>::deserialize(deserializer)?.into_iter().flat_map(|text| list_content_lines(&text));
    lines.map(|(_, line)| line.parse().map_err(serde::de::Error::custom)).collect()
}

/// The content-defined chunks that a [`PolicyPatch`] or a [`NetworkPatch`] may name.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct PolicyChunks {
    /// Identifies the files. It is empty if there are none.
    pub base: String,
    /// The first 16 bytes of the SHA-256 of each chunk, in hex.
    pub hashes: Vec<String>,
    /// The groups of files that equal the client's. `hashes` omits their chunks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unchanged_groups: Vec<u8>,
}

/// The query of `GET /v1/policy-chunks`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ChunksQuery {
    /// The hash of each group of the client's files, in hex.
    pub group_hashes: String,
    /// The version whose chunks to list. The default, also for an unknown version, is the newest.
    pub version: Option<u64>,
}

/// A policy whose unchanged parts refer to [`PolicyChunks`].
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PolicyPatch {
    pub base: String,
    /// As in the [`ChunksQuery`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<u64>,
    pub root: String,
    pub files: BTreeMap<String, Vec<FilePart>>,
    /// As in [`PolicyChunks`]. The policy also has the base's files of these groups.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unchanged_groups: Vec<u8>,
}

/// An inventory whose unchanged parts refer to [`PolicyChunks`].
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NetworkPatch {
    pub base: String,
    #[schema(value_type = InventoryParts)]
    pub files: NetworkFiles<Vec<FilePart>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum FilePart {
    /// The index of the first chunk, and the index after the last.
    Chunks([usize; 2]),
    Text(String),
}

/// A dry run of a policy, a network inventory, or both.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VerifyRequest {
    /// Without this, the newest policy is kept.
    pub policy: Option<Sources>,
    /// A short form of `policy`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub policy_patch: Option<PolicyPatch>,
    /// Another short form of `policy`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub policy_edit: Option<PolicyEdit>,
    /// The inventory to judge instead of the newest.
    #[schema(value_type = Option<InventoryTexts>)]
    pub network: Option<NetworkFiles<SourceText>>,
    /// A short form of `network`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub network_patch: Option<NetworkPatch>,
    /// Judges a rollback to this version instead of `policy`.
    pub rollback_version: Option<u64>,
    /// Also restores the inventory of `rollback_version`.
    #[serde(default)]
    pub rollback_inventory: bool,
    /// The message of the change request.
    #[serde(default)]
    pub message: String,
    /// As in a rollout.
    #[serde(default)]
    pub attached_assertions: Vec<String>,
    /// Events to simulate after the initial convergence.
    #[serde(default)]
    pub events: EventScript,
    /// Also compares these failures with the newest version.
    pub sweep: Option<metaroute_analysis::SweepQuery>,
    /// The text of an assertions file to check instead of the stored one.
    pub assertions: Option<String>,
    /// Whether the verdict lists the time of each stage.
    #[serde(default)]
    pub timings: bool,
    #[serde(flatten)]
    pub base: Base,
    #[serde(flatten)]
    pub overrides: Overrides,
    #[serde(default)]
    pub timeout: Timeout,
}

/// A new version: a policy, a network inventory, or both. The first rollout of a cluster has both.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RolloutRequest {
    /// Without this or `rollback_version`, the newest policy is kept.
    pub policy: Option<Sources>,
    /// A short form of `policy`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub policy_patch: Option<PolicyPatch>,
    /// Another short form of `policy`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub policy_edit: Option<PolicyEdit>,
    /// Deploys the source of this earlier version.
    pub rollback_version: Option<u64>,
    /// Also restores the inventory of `rollback_version`.
    #[serde(default)]
    pub rollback_inventory: bool,
    /// With `rollback_version`: needs no approval, and accepts the findings that undoing the later versions implies.
    #[serde(default)]
    pub emergency: bool,
    /// Deploys the change request with this ID. It excludes every field that describes a change.
    pub verdict: Option<String>,
    /// Assertions that are in force from this change until it is undone, one line each.
    #[serde(default)]
    pub attached_assertions: Vec<String>,
    /// Replaces the inventory.
    #[schema(value_type = Option<InventoryTexts>)]
    pub network: Option<NetworkFiles<SourceText>>,
    /// A short form of `network`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub network_patch: Option<NetworkPatch>,
    /// A request with a known ID joins that rollout and reports its current state.
    #[serde(default = "generate_request_id")]
    pub request_id: String,
    /// Refuses the rollout unless this version is the newest. It is also the base, unless there is a checkout.
    pub expect_version: Option<u64>,
    #[serde(default)]
    pub message: String,
    #[serde(flatten)]
    pub base: Base,
    #[serde(flatten)]
    pub overrides: Overrides,
    /// The controller's deadline to commit or refuse.
    #[serde(default)]
    pub timeout: Timeout,
}

impl RolloutRequest {
    /// Whether the policy is queued without a proof, because a merge may change it and one proof is enough.
    pub fn is_proved_after_merge(&self) -> bool {
        self.network.is_none()
            && self.expect_version.is_none()
            && (self.base.base_version.is_some() || self.base.policy_checkout.is_some())
    }
}

/// Events to apply to the running network, durably and all or none.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InjectRequest {
    /// Undoes all earlier events first.
    #[serde(default)]
    #[schema(default = false)]
    pub reset: bool,
    /// Lines of an events file, such as `link-down ams-1 fra-2`.
    #[schema(value_type = Vec<String>)]
    #[serde(serialize_with = "serde_with::As::<Vec<serde_with::DisplayFromStr>>::serialize")]
    #[serde(default, deserialize_with = "deserialize_events")]
    pub events: Vec<Event>,
    /// Whether to wait for convergence and report a phase.
    #[serde(default = "get_default_wait")]
    #[schema(default = get_default_wait)]
    pub wait: bool,
    /// A request with a known ID is not applied again. Without one, each request gets a new ID.
    // A `default` on the struct would publish one generated ID in the schema.
    #[serde(default = "generate_request_id")]
    pub request_id: String,
    #[serde(default)]
    pub timeout: Timeout,
    /// The server sets it to the name of the token.
    #[serde(skip)]
    pub author: String,
}

fn get_default_wait() -> bool {
    true
}

impl Default for InjectRequest {
    fn default() -> Self {
        Self {
            reset: false,
            events: vec![],
            wait: get_default_wait(),
            request_id: generate_request_id(),
            timeout: Timeout::default(),
            author: String::new(),
        }
    }
}

/// The answer to an [`InjectRequest`], whose events are durable.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct InjectReport {
    /// A read with this epoch or a higher one includes the events.
    pub epoch: u64,
    /// The running network after the events, if the request had `wait`.
    pub phase: Option<PhaseReport>,
    /// The workers that cannot apply the events yet.
    #[schema(value_type = Vec<String>)]
    pub pending_workers: Vec<NodeId>,
}

/// Selects a state of the network.
#[derive(Clone, Debug, Default, Serialize, Deserialize, utoipa::IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventsQuery {
    /// The `events_hash` of a recent verdict, instead of the current state.
    pub hash: Option<String>,
}

/// All events in force, in an order in which they lead from the inventory to one state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EventList {
    pub events: Vec<String>,
    /// As in a verdict.
    pub events_hash: String,
}

/// A change of the set of workers. Repeating one changes nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum WorkerAction {
    /// Adds a worker, and moves routers to it unless the cluster needs another standby.
    Add {
        address: String,
        api_address: String,
        /// Keeps one more worker without routers, to replace a host that fails.
        #[serde(default)]
        is_standby: bool,
    },
    /// Moves all routers off the worker, and removes it permanently.
    Evict,
    /// States that the machine of an unreachable worker is off.
    MarkStopped,
}

/// An action on one worker.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WorkerRequest {
    #[schema(value_type = String)]
    pub id: NodeId,
    pub action: WorkerAction,
    #[serde(default)]
    pub timeout: Timeout,
}

/// The assertions stored with the cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AssertionsFile {
    /// Empty if there are none.
    pub text: String,
}
