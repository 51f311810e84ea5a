//! Chooses the overrides of an emergency rollback.

use std::sync::Arc;

use metaroute_analysis::{FindingKind, Overrides};
use metaroute_api::{ApiError, ApiResult, Caller, run_computation};
use metaroute_protocol::{Authorization, RolloutRequest, Verdict};
use strum::VariantArray;

use super::Controller;
use crate::history::HistoryReader;

fn create_overrides(kinds: impl Iterator<Item = FindingKind>) -> Overrides {
    Overrides { allow: kinds.map(Into::into).collect(), ..Overrides::default() }
}

impl Controller {
    /// Sets the overrides of `request`, a rollback to version `target`. If it restores that version exactly, every finding
    /// is implied. Otherwise only those are that an exact rollback from its base would have had.
    pub(super) async fn authorize_emergency(
        self: &Arc<Self>,
        caller: &Caller,
        target: u64,
        request: &mut RolloutRequest,
    ) -> ApiResult<Authorization> {
        request.overrides = create_overrides(FindingKind::VARIANTS.iter().copied());
        let (snapshot, overrides) = (self.fetch_snapshot().await?, request.overrides.clone());
        let (base, has_inventory) = (request.base.base_version, request.rollback_inventory);
        let plan_undo = move || {
            let history = HistoryReader { environment: &snapshot.controller, state: &snapshot.state };
            let keeps_inventory =
                !has_inventory && history.read_inventory(target)? != history.state.get_committed_inventory();
            let versions = [base.unwrap_or(snapshot.intent.version), target];
            (base.is_some() || keeps_inventory)
                .then(|| snapshot.intent.plan_undo(history, versions, &overrides))
                .transpose()
        };
        let mut authorization = Authorization { is_emergency: true, ..Authorization::default() };
        if let Some(plan) = run_computation(plan_undo).await? {
            let output = self.run_slices(caller, &plan).await?;
            let verdict = tokio::task::spawn_blocking(move || plan.build_verdict(Verdict::default(), output));
            let report = verdict.await.map_err(ApiError::internal)??.report;
            request.overrides = create_overrides(report.findings.iter().map(|finding| finding.kind));
            authorization.covered_findings = Some(report.allowed_findings);
        }
        Ok(authorization)
    }
}
