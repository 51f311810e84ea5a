//! `verify`: a dry run, and the log entry that archives its verdict.

use super::{Controller, snapshot::ResolvedEdit};
use crate::leader::Intent;
use crate::resolution::Edit;
use crate::state::{Change, Command, compress_verdict};
use metaroute_api::{ApiError, ApiResult, Caller, Validate, check_policy, run_computation};
use metaroute_protocol::{Verdict, VerdictState, VerifyRequest, generate_request_id};
use std::sync::Arc;

impl Controller {
    /// Returns the verdict of a dry run once it is durable.
    pub(super) async fn verify_policy(self: &Arc<Self>, caller: &Caller, request: VerifyRequest) -> ApiResult<Verdict> {
        request.validate()?;
        let request_id = generate_request_id();
        let verdict = Verdict { request_id: Some(request_id.clone()), ..self.compute_verdict(caller, request).await? };
        // Not `run_computation`: `Busy` would discard a finished dry run.
        let compression = tokio::task::spawn_blocking(|| (compress_verdict(&verdict), verdict));
        let (record, verdict) = compression.await.map_err(ApiError::internal)?;
        // This bypasses the leader's single outstanding command, so concurrent verdicts share a disk write.
        let changes = vec![Change::ArchiveVerdict { request_id, verdict: record }];
        self.consensus.propose_command(self.consensus.get_leadership().term, &Command { revision: 0, changes }).await?;
        self.confirm_durability().await.map(|()| verdict)
    }

    async fn compute_verdict(self: &Arc<Self>, caller: &Caller, request: VerifyRequest) -> ApiResult<Verdict> {
        let VerifyRequest { policy, network, events, assertions, base, overrides, sweep, .. } = request;
        let (snapshot, author) = (self.fetch_snapshot().await?, caller.name.clone());
        let plan_dry_run = move || {
            let network = network.map(|files| files.parse()).transpose().map_err(ApiError::bad_input)?;
            let (policy, inventory) =
                (policy.map(|policy| Arc::new(policy).into()), network.map(|network| Arc::new(network).into()));
            let edit = Edit { author, policy, inventory, base, is_dry_run: true, ..Edit::default() };
            let ResolvedEdit { policy, inventory, verdict: check, .. } = snapshot.resolve_edit(edit)?;
            if check.state != VerdictState::Passed {
                return Ok((check, None));
            }
            for step in events.phases.iter().flat_map(|phase| &phase.steps) {
                if let Some(sources) = step.kind.get_sources()
                    && let (_, rejection @ Verdict { state: VerdictState::Rejected, .. }) = check_policy(sources)?
                {
                    let Verdict { base_version, source_diff, inventory_diff, .. } = check;
                    return Ok((Verdict { base_version, source_diff, inventory_diff, ..rejection }, None));
                }
            }
            let mut intent = snapshot.intent;
            if let Some(inventory) = inventory {
                intent = Intent::replace_inventory(Some(&intent), &snapshot.state, inventory)?.into();
            }
            let assertions = match assertions {
                Some(text) => intent.parse_new_assertions(&text, &events)?,
                None => intent.parse_assertions(None)?,
            };
            Ok((check, Some(intent.plan_dry_run(policy, events, assertions, &overrides, sweep))))
        };
        let (check, plan) = run_computation(plan_dry_run).await?;
        let Some(plan) = plan else { return Ok(check) };
        let output = self.run_slices(caller, &plan).await?;
        run_computation(move || plan.build_verdict(check, output)).await
    }
}
