//! `verify`: a dry run, and the log entry that archives its verdict.

use super::{Controller, metrics::record_timings, snapshot::ResolvedEdit};
use crate::leader::Intent;
use crate::resolution::Edit;
use crate::state::{Change, Command, compress_verdict};
use metaroute_api::{ApiError, ApiResult, Caller, Validate, check_policy, run_computation};
use metaroute_policy::{Timings, time_stage};
use metaroute_protocol::{Timestamp, Verdict, VerdictState, VerifyRequest, generate_request_id};
use std::{sync::Arc, time::Instant};

impl Controller {
    /// Returns the verdict of a dry run once it is durable.
    pub(super) async fn verify_policy(self: &Arc<Self>, caller: &Caller, request: VerifyRequest) -> ApiResult<Verdict> {
        request.validate()?;
        let (request_id, has_timings) = (generate_request_id(), request.timings);
        let (author, time) = (caller.name.clone(), Some(Timestamp::now().to_string()));
        let mut verdict = Verdict {
            request_id: Some(request_id.clone()),
            author,
            time,
            ..self.compute_verdict(caller, request).await?
        };
        let (start, mut timings) = (Instant::now(), std::mem::take(&mut verdict.timings));
        let slice_timings = verdict.slice_timings.take();
        // Not `run_computation`: `Busy` would discard a finished dry run.
        let compression = tokio::task::spawn_blocking(|| (compress_verdict(&verdict), verdict));
        let (record, verdict) = compression.await.map_err(ApiError::internal)?;
        // This bypasses the leader's single outstanding command, so concurrent verdicts share a disk write.
        let changes = vec![Change::ArchiveVerdict { request_id, verdict: record }];
        self.consensus.append_command(self.consensus.get_leadership().term, &Command { revision: 0, changes }).await?;
        self.confirm_durability().await?;
        timings.add_stages("leader: store the verdict", start, &Timings::default());
        record_timings(&timings);
        Ok(if has_timings { Verdict { timings, slice_timings, ..verdict } } else { verdict })
    }

    async fn compute_verdict(self: &Arc<Self>, caller: &Caller, request: VerifyRequest) -> ApiResult<Verdict> {
        let VerifyRequest { policy, network, events, assertions, base, overrides, sweep, .. } = request;
        let (start, mut timings) = (Instant::now(), Timings::default());
        let (snapshot, author) = (self.fetch_snapshot().await?, caller.name.clone());
        let plan_dry_run = move || {
            let network = network.map(|files| files.parse()).transpose().map_err(ApiError::bad_input)?;
            let file_warnings = Vec::from_iter(network.iter().flat_map(|network| network.list_file_warnings()));
            let (policy, inventory) =
                (policy.map(|policy| Arc::new(policy).into()), network.map(|network| Arc::new(network).into()));
            let edit = Edit { author, policy, inventory, base, is_dry_run: true, ..Edit::default() };
            let ResolvedEdit { policy, pin, inventory, verdict: mut check, .. } =
                time_stage("leader: merge and diff", || snapshot.resolve_edit(edit))?;
            check.report.warnings.extend(file_warnings);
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
                intent = Intent::replace_inventory(Some(&intent), &snapshot.state, inventory, &[])?.into();
            }
            let assertions = match assertions {
                Some(text) => intent.parse_new_assertions(&text, &events)?,
                None => intent.parse_assertions(None)?,
            };
            Ok((check, Some((intent.plan_dry_run(policy, events, assertions, &overrides, sweep), pin))))
        };
        let plan_dry_run = || Ok(Timings::record(|| time_stage("leader: plan the job", plan_dry_run)));
        let (result, inner): (ApiResult<_>, _) = run_computation(plan_dry_run).await?;
        timings.add_stages("leader: queue", start, &inner);
        let (check, plan) = result?;
        let Some((plan, _pin)) = plan else { return Ok(Verdict { timings, ..check }) };
        let (start, output) = (Instant::now(), self.run_slices(caller, &plan).await?);
        timings.add_stages("worker: queue and transfer", start, output.timings());
        let slice_timings = output.slice_timings().cloned();
        // Not `run_computation`, in whose queue a finished dry run would wait for later ones to compile.
        let (start, verdict) =
            (Instant::now(), tokio::task::spawn_blocking(move || plan.build_verdict(check, output)).await);
        timings.add_stages("leader: judge", start, &Timings::default());
        Ok(Verdict { timings, slice_timings, ..verdict.map_err(ApiError::internal)?? })
    }
}
