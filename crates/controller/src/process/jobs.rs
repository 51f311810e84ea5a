//! Operations that run a job on the workers: explanations, sweeps and full diffs.

use super::{
    Controller,
    service::expect_variant,
    snapshot::{MergeCheck, ResolvedEdit, Snapshot},
};
use crate::leader::{Intent, JobPlan, Request, Response};
use crate::resolution::Edit;
use futures_util::{StreamExt, TryStreamExt, stream};
use metaroute_analysis::{DIFF_CSV_HEADER, DiffRows, JobOutput, JobReport, Task};
use metaroute_api::{ApiError, ApiResult, Caller, CsvStream, Deadline, run_computation};
use metaroute_policy::Sources;
use metaroute_protocol::{Base, Bytes, DiffRequest, Timeout};
use std::sync::Arc;

/// The slices of a full diff that are computed ahead of the client.
const DIFF_PREFETCH_COUNT: usize = 8;

impl Controller {
    /// Plans the task that `create_task` returns for what a rollout of `policy` would deploy, or else for the committed
    /// policy.
    pub(super) async fn plan_job(
        self: &Arc<Self>,
        caller: &Caller,
        policy: Option<Sources>,
        base: Base,
        create_task: impl FnOnce(&Intent) -> ApiResult<Task> + Send + 'static,
    ) -> ApiResult<JobPlan> {
        let (snapshot, author) = (self.fetch_snapshot().await?, caller.name.clone());
        run_computation(move || {
            let policy = match policy {
                Some(policy) => resolve_policy(&snapshot, author, policy, base)?,
                None => snapshot.intent.policy.clone(),
            };
            Ok(snapshot.intent.plan_job(policy, create_task(&snapshot.intent)?))
        })
        .await
    }

    pub(super) async fn run_job(&self, caller: &Caller, mut plan: JobPlan) -> ApiResult<JobReport> {
        loop {
            let (output, finished) = (self.run_slices(caller, &plan).await?, plan.clone());
            plan = match run_computation(move || finished.finish_job(output)).await? {
                JobReport::NextTask(task) => run_computation(move || Ok(plan.plan_next_task(task))).await?,
                report => return Ok(report),
            };
        }
    }

    pub(super) async fn stream_diff(self: Arc<Self>, caller: Caller, request: DiffRequest) -> ApiResult<CsvStream> {
        let DiffRequest { policy, base, filter, timeout, .. } = request;
        let policy = policy.ok_or_else(|| ApiError::bad_input("a diff needs `policy` or `policy_patch`"))?;
        let deadline = Deadline::start(timeout.map(Timeout::to_duration));
        let create_task = |intent: &Intent| Ok(Task::FullDiff { base: intent.policy.clone(), filter });
        let mut plan = deadline.limit_job(self.plan_job(&caller, Some(policy), base, create_task)).await?;
        let network = plan.intent.network.clone();
        let slices = stream::iter(std::mem::take(&mut plan.slices)).map(move |slice| {
            let mut plan = plan.clone();
            plan.slices.push(slice);
            self.clone().compute_diff_rows(caller.clone(), plan)
        });
        let mut slices = deadline.limit_stream(slices.buffered(DIFF_PREFETCH_COUNT).boxed()).boxed();
        // Bad input fails the first slice, while the response can still carry an error.
        let slices = stream::iter(slices.try_next().await?.map(Ok)).chain(slices);
        let chunks = slices.map_ok(move |rows| stream_chunks(rows.into_csv_chunks(network.clone()))).try_flatten();
        Ok(stream::iter([Ok(DIFF_CSV_HEADER.into())]).chain(chunks).boxed())
    }

    async fn compute_diff_rows(self: Arc<Self>, caller: Caller, plan: JobPlan) -> ApiResult<DiffRows> {
        expect_variant!(JobReport::FullDiff, plan.finish_job(self.run_slices(&caller, &plan).await?)?)
    }

    pub(super) async fn run_slices(&self, caller: &Caller, plan: &JobPlan) -> ApiResult<JobOutput> {
        let request = Request::RunJob { author: caller.name.clone(), plan: Box::new(plan.clone()) };
        expect_variant!(Response::Job, self.call_leader(caller, request).await?)
    }
}

/// Proves `policy`, and merges it into the version of `snapshot` if it has a base.
fn resolve_policy(snapshot: &Snapshot, author: String, policy: Sources, base: Base) -> ApiResult<Arc<Sources>> {
    let edit = Edit { author, policy: Some(Arc::new(policy).into()), base, is_dry_run: true, ..Edit::default() };
    let ResolvedEdit { policy, verdict, merge_check, pin: _pin, .. } = snapshot.resolve_edit(edit)?;
    let verdict = merge_check.map_or(Ok(None), MergeCheck::find_refusal)?.unwrap_or(verdict);
    match verdict.reason {
        Some(reason) => Err(ApiError::bad_input(format!("the policy is {}:\n{reason}", verdict.state))),
        None => Ok(policy),
    }
}

/// Computes each chunk on a blocking thread when the client is ready for it.
fn stream_chunks(chunks: impl Iterator<Item = Vec<u8>> + Send + 'static) -> CsvStream {
    // Not `run_computation`: a response that has begun cannot be answered with `Busy`.
    let stream = stream::try_unfold(chunks, async |mut chunks| {
        let task = tokio::task::spawn_blocking(move || Some((Bytes::from(chunks.next()?), chunks)));
        task.await.map_err(ApiError::internal)
    });
    stream.boxed()
}
