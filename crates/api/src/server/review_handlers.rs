//! The endpoints for reviewing a change: lists of versions and refusals, source diffs and merges.

use super::body::{Input, QueryInput};
use super::control_handlers::{Budgets, Plane};
use crate::{ApiError, ApiResult, History, HistoryQuery, PullRequest, Refusal, run_computation};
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
    policy: Sources,
    base_version: u64,
    target_version: u64,
}

/// A policy with both edits.
#[derive(Serialize, ToSchema)]
pub(super) struct MergeReport {
    /// At each conflict it has the text of the request.
    policy: Sources,
    /// At each conflict it has the text of `target_version`. Null if the texts have no conflict.
    their_policy: Option<Sources>,
    /// Both sides of each of the first 10 conflicts. If `their_policy` is null, the texts merge but their effects conflict.
    conflicts: Vec<String>,
}

async fn read_sources(plane: &Plane, version: u64) -> ApiResult<Sources> {
    let mut history = plane.get_history(HistoryQuery { limit: 1, max_version: Some(version) }).await?;
    let record = history.versions.pop().filter(|record| record.version == version);
    Ok(record.ok_or_else(|| ApiError::bad_input(format!("version {version} does not exist")))?.source)
}

/// Committed versions without their files, newest first
#[utoipa::path(get, path = "/v1/versions", params(HistoryQuery), responses((status = OK, body = History)))]
pub(super) async fn list_versions(
    plane: Plane,
    budgets: Budgets,
    query: QueryInput<HistoryQuery>,
) -> ApiResult<Response> {
    let read = async {
        let mut history = plane.get_history(query?.0).await?;
        history.versions.iter_mut().for_each(|record| record.source.files.clear());
        Ok(history)
    };
    budgets.send_versions(read).await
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
        let (old, new) = tokio::try_join!(read_sources(&plane, old_version), read_sources(&plane, new_version))?;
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

async fn compute_merge(plane: Plane, request: MergeRequest) -> ApiResult<MergeReport> {
    let target_request = PullRequest { version: Some(request.target_version), ..PullRequest::default() };
    let (base, target) =
        tokio::try_join!(read_sources(&plane, request.base_version), plane.pull_version(target_request))?;
    run_computation(move || {
        let local = request.policy.normalize_files();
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
        Ok(MergeReport { policy: merge.result, their_policy, conflicts })
    })
    .await
}

/// The last 100 rollouts that were refused or rejected, newest first
#[utoipa::path(get, path = "/v1/refusals", responses((status = OK, body = Vec<Refusal>)))]
pub(super) async fn list_refusals(plane: Plane) -> ApiResult<Json<Vec<Refusal>>> {
    plane.list_refusals().await.map(Json)
}
