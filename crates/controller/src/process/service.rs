//! Maps each operation of the HTTP API to requests for the leader.

use super::Controller;
use crate::{
    history::HistoryReader,
    leader::{AdminAction, Request, Response, Submission, Write, derive_request_id},
    state::{RESTORED_TOKENS_KEY, State, Tokens, format_action_key, format_fingerprint_key, format_rollout_key},
};
use itertools::Itertools;
use metaroute_analysis::{Explanation, JobReport, LinkLoad, SweepReport, Task};
use metaroute_api::*;
use metaroute_network::{EventScript, Network};
use metaroute_protocol::Query;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// The wait for attesters after the timeout of a write. It ends before the client gives up, so that the error names the cause.
const ATTESTER_GRACE_PERIOD: Duration = Duration::from_secs(4);

/// An attempt of a write that has no `timeout` ends after this many failure timeouts.
const ATTEMPT_TIMEOUT_FACTOR: u32 = 20;

/// Unwraps the variant of a response that the request's kind determines.
macro_rules! expect_variant {
    ($variant:path, $response:expr) => {
        match $response {
            $variant(value) => Ok(value),
            _ => Err(ApiError::internal(concat!("expected a response of the kind ", stringify!($variant)))),
        }
    };
}
pub(super) use expect_variant;

pub(super) struct Service(pub(super) Arc<Controller>);

impl Service {
    async fn send_request(&self, request: Request) -> ApiResult<Response> {
        self.0.call_leader(&Caller::default(), request).await
    }

    fn get_attempt_timeout(&self) -> Duration {
        ATTEMPT_TIMEOUT_FACTOR * self.0.config.settings.failure_timeout()
    }

    async fn write_state(&self, caller: &Caller, write: Write) -> ApiResult<Response> {
        caller.check_token(self)?;
        self.0.consensus.check_attesters(|worker| self.0.is_worker_reachable(worker))?;
        let timeout = match &write {
            Write::RollOut(submission) => Some(submission.request.timeout),
            Write::Inject(request) => Some(request.timeout),
            Write::Administer { action: AdminAction::ChangeWorker(request), .. } => Some(request.timeout),
            Write::Administer { .. } => None,
        };
        let start_time = Instant::now();
        let commit = async {
            let response = self.0.call_leader(caller, Request::Write(write)).await?;
            let attester_timeout = timeout.map_or(Duration::MAX, |timeout| {
                timeout.to_duration().saturating_sub(start_time.elapsed()) + ATTESTER_GRACE_PERIOD
            });
            let result = tokio::time::timeout(attester_timeout, self.0.confirm_durability()).await;
            result.map_err(|_| ApiError::timeout(self.0.consensus.describe_missing_attesters()))?.map(|()| response)
        };
        match timeout {
            Some(timeout) => limit_write(timeout.to_duration(), commit).await,
            None => limit_attempt(self.get_attempt_timeout(), commit).await,
        }
    }

    pub(super) async fn apply_action(&self, caller: &Caller, action: AdminAction) -> ApiResult<PendingRequest> {
        let request_id = caller.request_id.clone().unwrap_or_else(generate_request_id);
        let id = derive_request_id(&request_id);
        self.write_state(caller, Write::Administer { request_id, author: caller.name.clone(), action }).await?;
        let state = self.0.get_state();
        let request = state.review.find_request(&id).filter(|request| request.state != RequestState::Applied);
        Ok(request.map(|request| state.describe_request(request)))
    }

    /// The timeout of `request` counts from `start`.
    async fn submit_rollout(&self, caller: &Caller, mut request: RolloutRequest, start: Instant) -> ApiResult<Verdict> {
        let (author, authorization) = self.authorize_rollout(caller, &mut request).await?;
        let committed = self.0.get_state().get_committed_policy();
        let mut submission = run_computation(|| Submission::prepare(author, request, committed)).await?;
        if let Some(policy) = submission.get_unpatched_policy() {
            tokio::task::spawn_blocking(move || metaroute_policy::catch_panic(|| policy.compile_policy()));
        }
        (submission.is_admin, submission.authorization) = (caller.is_admin, authorization);
        submission.request.timeout = submission.request.timeout.subtract(start.elapsed());
        let write = Write::RollOut(submission.into());
        expect_variant!(Response::Verdict, self.write_state(caller, write).await?)
    }

    /// Completes a rollout that names a change request or an emergency, and returns its author. A retry gets the outcome of
    /// the first attempt, and needs neither.
    async fn authorize_rollout(
        &self,
        caller: &Caller,
        request: &mut RolloutRequest,
    ) -> ApiResult<(String, Option<Authorization>)> {
        let mut author = caller.name.clone();
        if request.verdict.is_none() && !request.emergency {
            return Ok((author, None));
        }
        self.0.consensus.confirm_leadership().await?;
        let authorization = match (request.verdict.clone(), request.rollback_version) {
            _ if self.is_recorded(&format_rollout_key(&request.request_id))? => None,
            (Some(id), _) => {
                let (controller, caller, mut completed) = (self.0.clone(), caller.clone(), request.clone());
                let load = move || Ok((controller.load_change_request(&caller, &id, &mut completed)?, completed));
                let authorization;
                ((author, authorization), *request) = run_computation(load).await?;
                Some(authorization)
            }
            (None, target) => {
                let (deadline, target) = (start_deadline(request.timeout), target.unwrap_or_default());
                Some(deadline.limit_job(self.0.authorize_emergency(caller, target, request)).await?)
            }
        };
        Ok((author, authorization))
    }

    /// Whether the write that `key` identifies was applied.
    fn is_recorded(&self, key: &str) -> ApiResult<bool> {
        Ok(self.0.consensus.read_record(&format_fingerprint_key(key)).map_err(ApiError::unavailable)?.is_some())
    }

    /// Whether an action with the request ID of `caller` was applied. Its retry must not be validated again.
    fn is_applied(&self, caller: &Caller) -> ApiResult<bool> {
        caller.request_id.as_ref().map_or(Ok(false), |request_id| self.is_recorded(&format_action_key(request_id)))
    }

    /// Returns a state that includes every change confirmed to any client.
    pub(super) async fn read_state(&self) -> ApiResult<Arc<State>> {
        self.0.consensus.confirm_leadership().await.map(|_| self.0.get_state())
    }
}

/// Ends `attempt` after `timeout`, with an error that a client with a longer timeout retries.
async fn limit_attempt<T>(timeout: Duration, attempt: impl Future<Output = ApiResult<T>>) -> ApiResult<T> {
    tokio::time::timeout(timeout, attempt).await.map_err(|_| {
        ApiError::unavailable(format!("the leader did not finish within {timeout:?}; the change may still take effect"))
    })?
}

fn start_deadline(timeout: Timeout) -> Deadline {
    Deadline::start(Some(timeout.to_duration()))
}

#[async_trait]
impl NetworkReader for Service {
    fn find_token(&self, sha256: &str) -> Option<Identity> {
        self.0.get_state().tokens.get(sha256).cloned()
    }

    async fn refresh_tokens(&self) -> ApiResult<()> {
        self.0.consensus.check_log()?;
        self.0.consensus.wait_for_current_state().await.map_err(|_| {
            ApiError::unavailable("recovering or not in contact with a leader, so it accepts only the admin token")
        })
    }

    async fn get_status(&self) -> ApiResult<Status> {
        let mut status = expect_variant!(Response::Status, self.send_request(Request::GetStatus).await?)?;
        status.nodes.splice(..0, self.0.consensus.list_controllers());
        Ok(status)
    }

    async fn audit_network(&self, request: AuditRequest) -> ApiResult<AuditReport> {
        let deadline = start_deadline(request.timeout);
        let result = self.0.read_network(Query::Audit, request.timeout).await?;
        let mut report = to_audit_report(result.clone().map(|state| state.local), true)?;
        if let Some(state) = result.ok().filter(|_| report.phase.is_successful()) {
            let paths = deadline.limit_job(self.0.audit_paths(state)).await?;
            report.phase.traffic = paths.phases.into_iter().next().and_then(|phase| phase.traffic);
            (report.assertions, report.undecided_assertions) = (Some(paths.assertions), paths.undecided_assertions);
        }
        Ok(report)
    }

    async fn read_routes(&self, request: RoutesRequest) -> ApiResult<RoutesResponse> {
        let timeout = request.timeout;
        let (lookups, query) = parse_routes_request(request).await?;
        format_routes(self.0.read_network(query, timeout).await??.local, lookups).await
    }
}

#[async_trait]
impl ControlPlane for Service {
    fn get_leadership(&self) -> Leadership {
        self.0.consensus.get_leadership()
    }

    fn read_policy_blob(&self, version: Option<u64>) -> Option<metaroute_protocol::Blob> {
        let history = crate::history::HistoryReader { environment: &self.0, state: &self.0.get_state() };
        // The request itself reports a base that cannot be read.
        let earlier = version.filter(|&version| version < history.state.get_committed_version());
        let blob = earlier.and_then(|version| history.read_policy(&*history.read_version(version).ok()?).ok());
        blob.or_else(|| history.state.get_committed_policy())
    }

    fn check_log(&self) -> ApiResult<()> {
        self.0.consensus.check_log()
    }

    async fn create_backup(&self) -> ApiResult<std::fs::File> {
        self.0.create_backup().await
    }

    async fn verify_policy(&self, caller: Caller, request: VerifyRequest) -> ApiResult<Verdict> {
        let phase_count = 1 + request.events.phases.len() as u32;
        let timeout = request.timeout.to_duration() * phase_count;
        let verdict = self.0.admission.run_verdict(&caller.name, timeout, self.0.verify_policy(&caller, request));
        Deadline::start(Some(timeout)).limit_job(verdict).await
    }

    async fn roll_out(&self, caller: Caller, request: RolloutRequest) -> ApiResult<Verdict> {
        let (start, timeout) = (Instant::now(), request.timeout.to_duration());
        // A retry must learn the outcome of its first attempt.
        if self.is_recorded(&format_rollout_key(&request.request_id))? {
            return self.submit_rollout(&caller, request, start).await;
        }
        self.0.rollout_admission.run_verdict(&caller.name, timeout, self.submit_rollout(&caller, request, start)).await
    }

    async fn get_verdict(&self, VerdictQuery { request_id }: VerdictQuery) -> ApiResult<Verdict> {
        self.0.consensus.confirm_leadership().await?;
        let controller = self.0.clone();
        let verdict = run_computation(move || controller.read_verdict(&request_id)).await?;
        self.0.confirm_durability().await.map(|()| verdict)
    }

    async fn validate_events(&self, script: EventScript) -> ApiResult<()> {
        let snapshot = self.0.fetch_snapshot().await?;
        run_computation(move || snapshot.intent.validate_events(&script)).await
    }

    async fn inject_events(&self, caller: Caller, request: InjectRequest) -> ApiResult<InjectReport> {
        let request = InjectRequest { author: caller.name.clone(), ..request };
        expect_variant!(Response::Injection, self.write_state(&caller, Write::Inject(request)).await?)
    }

    async fn change_worker(&self, caller: Caller, request: WorkerRequest) -> ApiResult<()> {
        let request = if self.is_applied(&caller)? { request } else { self.0.check_worker_address(request).await? };
        self.apply_action(&caller, AdminAction::ChangeWorker(request)).await.map(drop)
    }

    async fn explain_route(&self, caller: Caller, request: ExplainRequest) -> ApiResult<Explanation> {
        let deadline = start_deadline(request.timeout);
        if request.policy.is_none() {
            let state = self.0.read_network(Query::Totals, request.timeout).await??;
            let job = self.0.explain_running_route(&caller, state, request.query);
            return deadline.limit_job(job).await;
        }
        let plan = self.0.plan_job(&caller, request.policy, request.base, |_| Ok(Task::Explain(request.query)));
        let job = async { self.0.run_job(&caller, plan.await?).await };
        expect_variant!(JobReport::Explain, deadline.limit_job(job).await?)
    }

    async fn sweep_failures(&self, caller: Caller, request: SweepRequest) -> ApiResult<SweepReport> {
        let SweepRequest { policy, base, query, assertions, timeout, .. } = request;
        let plan = self.0.plan_job(&caller, policy, base, move |intent| {
            Ok(Task::Sweep {
                query,
                base: Some(intent.policy.clone()),
                assertions: intent.parse_assertions(assertions.as_deref())?,
                worst_pairs: None,
            })
        });
        let job = async { self.0.run_job(&caller, plan.await?).await };
        expect_variant!(JobReport::Sweep, Deadline::start(timeout.map(Timeout::to_duration)).limit_job(job).await?)
    }

    async fn stream_diff(&self, caller: Caller, request: DiffRequest) -> ApiResult<CsvStream> {
        self.0.clone().stream_diff(caller, request).await
    }

    async fn pull_version(&self, request: PullRequest) -> ApiResult<VersionFiles> {
        self.0.consensus.confirm_leadership().await?;
        let controller = self.0.clone();
        run_computation(move || controller.read_version_files(&request)).await
    }

    async fn get_history(&self, query: HistoryQuery) -> ApiResult<History> {
        self.0.consensus.confirm_leadership().await?;
        let controller = self.0.clone();
        run_computation(move || controller.read_history(query, true)).await
    }

    async fn list_events(&self, query: EventsQuery) -> ApiResult<EventList> {
        let intent = self.0.fetch_snapshot().await?.intent;
        run_computation(move || intent.list_events(query.hash)).await
    }

    async fn get_assertions(&self) -> ApiResult<AssertionsFile> {
        Ok(AssertionsFile { text: self.read_state().await?.assertions.clone() })
    }

    async fn set_assertions(
        &self,
        caller: Caller,
        AssertionsFile { text }: AssertionsFile,
    ) -> ApiResult<PendingRequest> {
        if !self.is_applied(&caller)? {
            let (intent, text) =
                (limit_attempt(self.get_attempt_timeout(), self.0.fetch_snapshot()).await?.intent, text.clone());
            run_computation(move || intent.validate_assertions(&text)).await?;
        }
        self.apply_action(&caller, AdminAction::SetAssertions(text)).await
    }

    async fn list_tokens(&self) -> ApiResult<TokenList> {
        let (state, controller) = (self.read_state().await?, self.0.clone());
        run_computation(move || {
            let unconfirmed =
                HistoryReader { environment: &controller, state: &state }.read_json(RESTORED_TOKENS_KEY)?;
            let sort_tokens =
                |tokens: &Tokens| tokens.values().sorted_by_key(|token| &token.name).cloned().collect::<Vec<_>>();
            Ok(TokenList {
                tokens: sort_tokens(&state.tokens),
                unconfirmed_tokens: sort_tokens(&unconfirmed.unwrap_or_default()),
            })
        })
        .await
    }

    async fn create_token(&self, caller: Caller, request: TokenRequest) -> ApiResult<PendingRequest> {
        self.apply_action(&caller, AdminAction::CreateToken(request)).await
    }

    async fn revoke_token(&self, caller: Caller, name: String) -> ApiResult<()> {
        self.apply_action(&caller, AdminAction::RevokeToken(name)).await.map(drop)
    }

    async fn confirm_token(&self, caller: Caller, name: String) -> ApiResult<()> {
        self.apply_action(&caller, AdminAction::ConfirmToken(name)).await.map(drop)
    }

    async fn get_network(&self) -> ApiResult<Network> {
        Ok(self.0.fetch_snapshot().await?.intent.network.clone())
    }

    async fn list_convergence_samples(&self) -> ApiResult<Vec<ConvergenceSample>> {
        self.0.collect_samples().await
    }

    async fn list_refusals(&self) -> ApiResult<Vec<Refusal>> {
        // Not `run_computation`: every open page polls this, and `Busy` would look like an outage.
        let controller = self.0.clone();
        tokio::task::spawn_blocking(move || controller.read_refusals()).await.map_err(ApiError::internal)?
    }

    fn list_controllers(&self) -> Vec<NodeStatus> {
        self.0.consensus.list_controllers()
    }

    async fn list_link_loads(
        &self,
        caller: Caller,
        AuditRequest { timeout }: AuditRequest,
    ) -> ApiResult<(String, Vec<LinkLoad>)> {
        let deadline = start_deadline(timeout);
        let state = self.0.read_network(Query::Totals, timeout).await??;
        let report = &state.local.report;
        let state_id = report.connectivity.format_state_id(report.version, report.epoch);
        Ok((state_id, deadline.limit_job(self.0.compute_link_loads(&caller, state)).await?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn stalled_attempt_ends_with_an_error_that_clients_retry() {
        let error = limit_attempt::<()>(Duration::ZERO, std::future::pending()).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unavailable);
    }
}
