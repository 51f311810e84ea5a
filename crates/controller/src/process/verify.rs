//! `verify`: a dry run, and the log entry that archives its verdict.

use super::Controller;
use crate::leader::Intent;
use crate::state::{Change, Command, compress_verdict};
use metaroute_api::{ApiError, ApiResult, Caller, Validate, check_policy, check_stored_policy, run_computation};
use metaroute_network::StepKind;
use metaroute_protocol::{Blob, Verdict, VerdictState, VerifyRequest, generate_request_id};

impl Controller {
    /// Returns the verdict of a dry run once it is durable.
    pub(super) async fn verify_policy(&self, caller: &Caller, request: VerifyRequest) -> ApiResult<Verdict> {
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

    async fn compute_verdict(&self, caller: &Caller, request: VerifyRequest) -> ApiResult<Verdict> {
        let VerifyRequest { policy, network, events, assertions, overrides, .. } = request;
        let (mut intent, state) = (self.fetch_intent().await?, self.get_state());
        let plan_dry_run = move || {
            let (_, check) = policy.as_ref().map_or_else(|| check_stored_policy(&intent.policy), check_policy)?;
            let mut rejection = Some(check.clone()).filter(is_rejected);
            for step in events.phases.iter().flat_map(|phase| &phase.steps) {
                if let (StepKind::Rollout(sources), None) = (&step.kind, &rejection) {
                    rejection = Some(check_policy(sources)?.1).filter(is_rejected);
                }
            }
            if let Some(rejection) = rejection {
                return Ok((Verdict { base_version: intent.version, ..rejection }, None));
            }
            if let Some(files) = network {
                let inventory = Blob::encode(&files.parse().map_err(ApiError::bad_input)?);
                intent = Intent::replace_inventory(Some(&intent), &state, inventory)?.into();
            }
            let assertions = match assertions {
                Some(text) => intent.parse_new_assertions(&text, &events)?,
                None => intent.parse_assertions(None)?,
            };
            let policy = policy.map_or_else(|| intent.policy.clone(), Into::into);
            Ok((check, Some(intent.plan_dry_run(policy, events, assertions, &overrides))))
        };
        let (check, plan) = run_computation(plan_dry_run).await?;
        let Some(plan) = plan else { return Ok(check) };
        let output = self.run_slices(caller, &plan).await?;
        run_computation(move || plan.build_verdict(check, output)).await
    }
}

fn is_rejected(check: &Verdict) -> bool {
    check.state == VerdictState::Rejected
}
