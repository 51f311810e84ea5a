//! The endpoints for reviewing a change: lists of versions and refusals, source diffs and merges.

use super::body::{Input, QueryInput};
use super::control_handlers::{Budgets, Plane};
use crate::{
    ApiError, ApiResult, History, HistoryQuery, InventoryTexts, PolicyEdit, PullRequest, Refusal, SourceReport,
    run_computation,
};
use axum::{Json, response::Response};
use metaroute_merge::{CheckError, MergeVersions, SourceDiff, check_merge, find_invalid_file, merge_policies};
use metaroute_policy::{Sources, compile};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Selects two committed versions.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct SourceDiffQuery {
    old_version: u64,
    new_version: u64,
}

/// An edit of `base_version`, to be applied to `target_version`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct MergeRequest {
    policy: Option<Sources>,
    /// A short form of `policy`. The result then has that form too.
    policy_edit: Option<PolicyEdit>,
    base_version: u64,
    target_version: u64,
}

/// A policy with both edits.
#[derive(Serialize, ToSchema)]
pub(super) struct MergeReport {
    /// At each conflict it has the text of the request.
    policy: MergedPolicy,
    /// At each conflict it has the text of `target_version`. Null if the texts have no conflict.
    their_policy: Option<MergedPolicy>,
    /// Both sides of each of the first 10 conflicts. If `their_policy` is null, the texts merge but their effects conflict.
    conflicts: Vec<String>,
}

/// A policy in the form that the request has. An edit is one of `target_version`.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
enum MergedPolicy {
    Whole(Sources),
    Edit(PolicyEdit),
}

async fn apply_edit(plane: &Plane, edit: PolicyEdit) -> ApiResult<Sources> {
    let base = plane.get_version_policy(edit.version).await?;
    let policy = tokio::task::spawn_blocking(move || edit.apply(&base)).await.map_err(ApiError::internal)?;
    let policy = policy.map_err(ApiError::bad_input)?;
    policy.check_size().map_or(Ok(policy), |message| Err(ApiError::bad_input(message)))
}

/// Sets `policy` to the result of `edit`, if there is one.
pub(super) async fn expand_edit(
    plane: &Plane,
    policy: &mut Option<Sources>,
    edit: Option<PolicyEdit>,
) -> ApiResult<()> {
    match edit {
        Some(_) if policy.is_some() => {
            return Err(ApiError::bad_input("the request has both `policy` and `policy_edit`"));
        }
        Some(edit) => *policy = Some(apply_edit(plane, edit).await?),
        None => {}
    }
    Ok(())
}

/// Compile an edit of a version and derive its properties
#[utoipa::path(post, path = "/v1/check-edit", request_body = PolicyEdit, responses((status = OK, body = SourceReport)))]
pub(super) async fn check_edit(plane: Plane, Input(edit): Input<PolicyEdit>) -> ApiResult<Json<SourceReport>> {
    let sources = apply_edit(&plane, edit).await?;
    run_computation(move || SourceReport::from_sources(&sources).map(Json)).await
}

/// The policy of one version as an edit of another
#[utoipa::path(get, path = "/v1/source-edit", params(SourceDiffQuery), responses((status = OK, body = PolicyEdit)))]
pub(super) async fn compute_edit(
    plane: Plane,
    budgets: Budgets,
    query: QueryInput<SourceDiffQuery>,
) -> ApiResult<Response> {
    let SourceDiffQuery { old_version, new_version } = query?.0;
    budgets.send_versions(plane.get_policy_edit(old_version, new_version)).await
}

/// Committed versions without their files, newest first
#[utoipa::path(get, path = "/v1/versions", params(HistoryQuery), responses((status = OK, body = History)))]
pub(super) async fn list_versions(
    plane: Plane,
    budgets: Budgets,
    query: QueryInput<HistoryQuery>,
) -> ApiResult<Response> {
    budgets.send_versions(plane.list_versions(query?.0)).await
}

/// One diff for each file that differs between two versions
#[utoipa::path(get, path = "/v1/source-diff", params(SourceDiffQuery), responses((status = OK, body = Vec<SourceDiff>)))]
pub(super) async fn diff_sources(
    plane: Plane,
    budgets: Budgets,
    query: QueryInput<SourceDiffQuery>,
) -> ApiResult<Response> {
    let SourceDiffQuery { old_version, new_version } = query?.0;
    let read = async {
        let (old, new) =
            tokio::try_join!(plane.get_version_policy(old_version), plane.get_version_policy(new_version))?;
        run_computation(move || Ok(SourceDiff::compute_by_file(&old, &new))).await
    };
    budgets.send_versions(read).await
}

/// Merge an edit into another version, changing nothing
#[utoipa::path(post, path = "/v1/merge", request_body = MergeRequest, responses((status = OK, body = MergeReport)))]
pub(super) async fn merge_edit(
    plane: Plane,
    budgets: Budgets,
    Input(request): Input<MergeRequest>,
) -> ApiResult<Response> {
    budgets.send_versions(compute_merge(plane, request)).await
}

async fn compute_merge(plane: Plane, mut request: MergeRequest) -> ApiResult<MergeReport> {
    let is_edit = request.policy_edit.is_some();
    expand_edit(&plane, &mut request.policy, request.policy_edit.take()).await?;
    let local = request.policy.ok_or_else(|| ApiError::bad_input("a merge needs `policy` or `policy_edit`"))?;
    let target_request = PullRequest { version: Some(request.target_version), ..PullRequest::default() };
    let (base, target) =
        tokio::try_join!(plane.get_version_policy(request.base_version), plane.pull_version(target_request))?;
    run_computation(move || {
        let local = if is_edit { local } else { local.normalize_files() };
        let versions = MergeVersions { base: &base, local: &local, deployed: &target.policy };
        let merge = merge_policies(versions);
        if let Some(file) = find_invalid_file(&local, &merge.conflicts) {
            return Err(ApiError::bad_input(format!("{file} has a syntax error: fix it, then merge again")));
        }
        let mut conflicts = Vec::from_iter(merge.conflicts.iter().map(ToString::to_string));
        // A draft that does not compile cannot be checked.
        if conflicts.is_empty()
            && let Ok(merged) = compile(&merge.result)
        {
            let network = target.network.as_ref().and_then(|files| files.parse().ok());
            if let Err(CheckError::Conflict(conflict)) = check_merge(versions, &merged, network.as_ref()) {
                conflicts.push(conflict.to_string());
            }
        }
        let their_policy = (!merge.conflicts.is_empty()).then(|| merge_policies(versions.swap_sides()).result);
        let encode_policy = |policy| match is_edit {
            true => MergedPolicy::Edit(PolicyEdit::compute(target.version, &target.policy, &policy)),
            false => MergedPolicy::Whole(policy),
        };
        Ok(MergeReport {
            policy: encode_policy(merge.result),
            their_policy: their_policy.map(encode_policy),
            conflicts,
        })
    })
    .await
}

/// The last 100 rollouts that were refused or rejected, newest first
#[utoipa::path(get, path = "/v1/refusals", responses((status = OK, body = Vec<Refusal>)))]
pub(super) async fn list_refusals(plane: Plane) -> ApiResult<Json<Vec<Refusal>>> {
    plane.list_refusals().await.map(Json)
}

/// Selects a version, by default the newest, or a change request.
#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct InventoryQuery {
    version: Option<u64>,
    verdict: Option<String>,
}

/// The inventory of a version, or that of a change request
#[utoipa::path(get, path = "/v1/inventory", params(InventoryQuery), responses((status = OK, body = InventoryTexts)))]
pub(super) async fn get_inventory(
    plane: Plane,
    budgets: Budgets,
    query: QueryInput<InventoryQuery>,
) -> ApiResult<Response> {
    let InventoryQuery { version, verdict } = query?.0;
    let read = async {
        let files = plane.pull_version(PullRequest { version, verdict, ..PullRequest::default() }).await?;
        files.network.ok_or_else(|| ApiError::bad_input(format!("version {} has no stored inventory", files.version)))
    };
    budgets.send_versions(read).await
}
