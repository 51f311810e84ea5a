//! Operations on the running network: audits, routes and explanations.

use super::{Controller, service::expect_variant};
use crate::leader::{Request, Response, RunningState};
use metaroute_analysis::{Assertions, DryRunReport, ExplainQuery, Explanation, JobReport, LinkLoad, Lookup, Task};
use metaroute_api::{ApiError, ApiResult, Caller, run_computation};
use metaroute_protocol::{Query, ReadError, Timeout};

impl Controller {
    pub(super) async fn read_network(
        &self,
        query: Query,
        timeout: Timeout,
    ) -> ApiResult<Result<RunningState, ReadError>> {
        let request = Request::Read { query, timeout: timeout.to_duration() };
        let count_workers = || self.get_state().workers.keys().filter(|&&id| self.is_worker_reachable(id)).count();
        let initial_count = count_workers();
        let result = expect_variant!(Response::Read, self.call_leader(&Caller::default(), request).await?)?;
        // The workers may have lost only this leader. The client repeats the request, and reaches its successor.
        if result.as_ref().is_ok_and(|state| state.local.require_members().is_err())
            && let Some(peer) = self.consensus.find_peer_with_more_workers(initial_count.min(count_workers())).await
        {
            return Err(ApiError::unavailable(format!(
                "the leader reaches no worker that hosts routes, but controller-{peer} reaches more workers"
            )));
        }
        Ok(result)
    }

    /// Explains a route of `state`.
    pub(super) async fn explain_running_route(
        &self,
        caller: &Caller,
        state: RunningState,
        query: ExplainQuery,
    ) -> ApiResult<Explanation> {
        state.local.require_members()?;
        let address = match query.destination.parse::<Lookup>()? {
            Lookup::Prefix(prefix) => prefix.addr(),
            Lookup::Address(address) => address,
        };
        let intent = run_computation(move || state.to_intent(Some(address))).await?.ok_or_else(|| {
            ApiError::unavailable(format!(
                "the prefixes that cover {} are in planes that lack different routers; `routes` shows what remains",
                query.destination
            ))
        })?;
        let plan = intent.plan_job(intent.policy.clone(), Task::Explain(query));
        expect_variant!(JobReport::Explain, self.run_job(caller, plan).await?)
    }

    /// Returns the load of each link direction that carries traffic in `state`.
    pub(super) async fn compute_link_loads(&self, caller: &Caller, state: RunningState) -> ApiResult<Vec<LinkLoad>> {
        state.local.require_members()?;
        let intent = run_computation(move || state.to_intent(None)).await?;
        let Some(intent) = intent.filter(|intent| intent.network.demands().is_some()) else { return Ok(Vec::new()) };
        let plan = intent.plan_job(
            intent.policy.clone(),
            Task::Audit { version: intent.version, assertions: Assertions::default() },
        );
        let output = self.run_slices(caller, &plan).await?;
        run_computation(move || Ok(output.list_link_loads(&plan.intent.network))).await
    }

    /// Checks the stored assertions and sums the traffic in `state`. Both need whole paths, which no worker's tables have, so a job
    /// reads the cached bases, and the digest shows that they are the audited ones. No job has the routes of planes that lack
    /// different routers, so the report is then empty.
    pub(super) async fn audit_paths(&self, state: RunningState) -> ApiResult<DryRunReport> {
        let audited = state.local.report.to_phase_report(&state.local.network);
        let plan = run_computation(move || {
            let Some(intent) = state.to_intent(None)? else { return Ok(None) };
            let (version, assertions) = (intent.version, intent.parse_assertions(None)?);
            let task = (!assertions.is_empty() || intent.network.demands().is_some())
                .then_some(Task::Audit { version, assertions });
            Ok(task.map(|task| intent.plan_job(intent.policy.clone(), task)))
        });
        let Some(plan) = plan.await? else { return Ok(Default::default()) };
        let report = expect_variant!(JobReport::DryRun, self.run_job(&Caller::default(), plan).await?)?;
        let (actual, expected) = (&audited.forwarding_digest, &report.phases[0].forwarding_digest);
        if actual != expected {
            return Err(ApiError::internal(format!(
                "the running tables have digest {actual}, but a dry run of the same network has {expected}"
            )));
        }
        Ok(*report)
    }
}
