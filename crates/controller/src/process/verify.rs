//! `verify`: a dry run, and the log entry that archives its verdict.

use super::snapshot::{MergeCheck, PolicyPin, ResolvedEdit, Snapshot};
use super::{
    Controller,
    metrics::record_timings,
    requests::{EncodedEdit, JudgedEdit},
};
use crate::leader::{Intent, JobPlan};
use crate::resolution::Edit;
use crate::state::{Change, Command, compress_verdict};
use futures_util::FutureExt;
use metaroute_api::{ApiError, ApiResult, Caller, Validate, check_policy, run_computation};
use metaroute_policy::{Timings, time_stage};
use metaroute_protocol::{Timestamp, Verdict, VerdictState, VerifyRequest, generate_request_id};
use std::{sync::Arc, time::Instant};
use tokio::sync::oneshot;

impl Controller {
    /// Returns the verdict of a dry run once it is durable.
    pub(super) async fn verify_policy(self: &Arc<Self>, caller: &Caller, request: VerifyRequest) -> ApiResult<Verdict> {
        request.validate()?;
        let (request_id, has_timings) = (generate_request_id(), request.timings);
        let (author, message, time) = (caller.name.clone(), request.message.clone(), Timestamp::now());
        let (verdict, edit) = self.compute_verdict(caller, request).await?;
        let mut verdict =
            Verdict { request_id: Some(request_id.clone()), author, message, time: Some(time.to_string()), ..verdict };
        let change_request = edit.and_then(|edit| edit.plan_request(&mut verdict, time));
        let (start, mut timings) = (Instant::now(), std::mem::take(&mut verdict.timings));
        let slice_timings = verdict.slice_timings.take();
        // Not `run_computation`: `Busy` would discard a finished dry run.
        let compression = tokio::task::spawn_blocking(|| (compress_verdict(&verdict), verdict));
        let (record, verdict) = compression.await.map_err(ApiError::internal)?;
        // This bypasses the leader's single outstanding command, so concurrent verdicts share a disk write.
        let changes =
            [Change::ArchiveVerdict { request_id, verdict: record }].into_iter().chain(change_request).collect();
        self.consensus.append_command(self.consensus.get_leadership().term, &Command { revision: 0, changes }).await?;
        self.confirm_durability().await?;
        timings.add_stages("leader: store the verdict", start, &Timings::default());
        record_timings(&timings);
        Ok(if has_timings { Verdict { timings, slice_timings, ..verdict } } else { verdict })
    }

    async fn compute_verdict(
        self: &Arc<Self>,
        caller: &Caller,
        request: VerifyRequest,
    ) -> ApiResult<(Verdict, Option<EncodedEdit>)> {
        let (start, mut timings) = (Instant::now(), Timings::default());
        let (snapshot, author) = (self.fetch_snapshot().await?, caller.name.clone());
        let plan = move || time_stage("leader: plan the job", || plan_verdict(&snapshot, author, request));
        let (planned, inner) = run_computation(|| Ok(Timings::record(plan))).await?;
        timings.add_stages("leader: queue", start, &inner);
        let PlannedVerdict { step, merge_check, edit, _pin } = planned?;
        // The edit is encoded while the workers run.
        let edit = tokio::task::spawn_blocking(|| edit?.encode());
        let mut verdict = self.finish_verdict(caller, step, merge_check, timings).await?;
        let (start, edit) = (Instant::now(), edit.await.map_err(ApiError::internal)?);
        verdict.timings.add_stages("leader: wait for the encoded edit", start, &Timings::default());
        let has_dry_run = !verdict.report.phases.is_empty();
        Ok((verdict, edit.filter(|_| has_dry_run)))
    }

    /// `timings` has the stages so far.
    async fn finish_verdict(
        &self,
        caller: &Caller,
        step: ApiResult<Step>,
        merge_check: Option<MergeCheck>,
        mut timings: Timings,
    ) -> ApiResult<Verdict> {
        let (start, dry_run) = (Instant::now(), async { self.take_step(caller, step?).await });
        let Some(merge_check) = merge_check else {
            let verdict = dry_run.await?;
            timings.0.extend_from_slice(&verdict.timings.0);
            return Ok(Verdict { timings, ..verdict });
        };
        // Few merges are wrong, so the check does not delay the dry run. Its refusal ends the dry run, and precedes its errors.
        let check = async { merge_check.delegate_check().await.transpose().map_or(Ok(()), Err) };
        let verdict = tokio::try_join!(dry_run.map(Ok), check).map_or_else(|refusal| refusal, |(result, ())| result)?;
        timings.add_stages("leader: check the merge", start, &verdict.timings);
        Ok(Verdict { timings, ..verdict })
    }

    /// The verdict has the timings of this step alone.
    async fn take_step(&self, caller: &Caller, step: Step) -> ApiResult<Verdict> {
        let Step { verdict: check, plan: Some(plan) } = step else { return Ok(step.verdict) };
        let (start, mut timings) = (Instant::now(), Timings::default());
        let copy = plan.clone();
        tokio::task::spawn_blocking(move || copy.prepare_explanation());
        let output = self.run_slices(caller, &plan).await?;
        timings.add_stages("worker: queue and transfer", start, output.timings());
        let slice_timings = output.slice_timings().cloned();
        // Not `run_computation`, in whose queue a finished dry run would wait for later ones to compile.
        let (start, (sender, receiver)) = (Instant::now(), oneshot::channel());
        // The verdict does not wait until the plan is freed.
        tokio::task::spawn_blocking(move || drop(sender.send(plan.build_verdict(check, output))));
        let verdict = receiver.await.map_err(ApiError::internal)??;
        timings.add_stages("leader: judge", start, &Timings::default());
        Ok(Verdict { timings, slice_timings, ..verdict })
    }
}

struct PlannedVerdict {
    step: ApiResult<Step>,
    merge_check: Option<MergeCheck>,
    edit: Option<JudgedEdit>,
    _pin: PolicyPin,
}

/// The verdict so far, and the dry run that completes it unless it is final.
struct Step {
    verdict: Verdict,
    plan: Option<JobPlan>,
}

fn plan_verdict(snapshot: &Snapshot, author: String, request: VerifyRequest) -> ApiResult<PlannedVerdict> {
    let VerifyRequest { policy, network, events, assertions, base, overrides, sweep, .. } = request;
    let VerifyRequest { rollback_version, rollback_inventory, attached_assertions, .. } = request;
    let network = network.map(|files| files.parse()).transpose().map_err(ApiError::bad_input)?;
    let file_warnings = Vec::from_iter(network.iter().flat_map(|network| network.list_file_warnings()));
    let (policy, inventory) =
        (policy.map(|policy| Arc::new(policy).into()), network.map(|network| Arc::new(network).into()));
    let edit = Edit { author, policy, inventory, base, is_dry_run: true, ..Edit::default() };
    let edit = Edit { rollback_version, rollback_inventory, attached_assertions, ..edit };
    let ResolvedEdit { policy, pin, inventory, verdict: mut check, merge_check } =
        time_stage("leader: merge and diff", || snapshot.resolve_edit(edit))?;
    check.report.warnings.extend(file_warnings);
    let edit = (check.state == VerdictState::Passed).then(|| JudgedEdit::new(snapshot, &check, &policy, &inventory));
    let plan_step = || {
        if check.state != VerdictState::Passed {
            return Ok(Step { verdict: check, plan: None });
        }
        for step in events.phases.iter().flat_map(|phase| &phase.steps) {
            if let Some(sources) = step.kind.get_sources()
                && let (_, rejection @ Verdict { state: VerdictState::Rejected, .. }) = check_policy(sources)?
            {
                let Verdict { base_version, source_diff, inventory_diff, .. } = check;
                let verdict = Verdict { base_version, source_diff, inventory_diff, ..rejection };
                return Ok(Step { verdict, plan: None });
            }
        }
        let mut intent = snapshot.get_newest_intent();
        if let Some(inventory) = inventory {
            intent = Intent::replace_inventory(Some(&intent), &snapshot.state, inventory)?.into();
        }
        let assertions = intent.parse_change_assertions(assertions.as_deref(), &policy, &check, &events)?;
        Ok(Step { verdict: check, plan: Some(intent.plan_dry_run(policy, events, assertions, &overrides, sweep)) })
    };
    Ok(PlannedVerdict { step: plan_step(), merge_check, edit, _pin: pin })
}
