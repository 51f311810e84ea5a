//! Operations that run a job on the workers: explanations, sweeps and full diffs.

use super::{Controller, service::expect_variant};
use crate::leader::{Intent, JobPlan, Request, Response};
use futures_util::{StreamExt, TryStreamExt, stream};
use metaroute_analysis::{DIFF_CSV_HEADER, DiffRows, JobOutput, JobReport, Task};
use metaroute_api::{ApiError, ApiResult, Caller, CsvStream, check_policy, run_computation};
use metaroute_policy::Sources;
use metaroute_protocol::{Bytes, DiffRequest};
use std::sync::Arc;

/// The slices of a full diff that are computed ahead of the client.
const DIFF_PREFETCH_COUNT: usize = 8;

impl Controller {
    pub(super) async fn fetch_intent(&self) -> ApiResult<Arc<Intent>> {
        expect_variant!(Response::Intent, self.call_leader(&Caller::default(), Request::GetIntent).await?)
    }

    /// Plans the task that `create_task` returns for `policy`, or else for the committed policy.
    pub(super) async fn plan_job(
        &self,
        policy: Option<Sources>,
        create_task: impl FnOnce(&Intent) -> ApiResult<Task> + Send + 'static,
    ) -> ApiResult<JobPlan> {
        let intent = self.fetch_intent().await?;
        run_computation(move || {
            if let Some(reason) = policy.as_ref().map(check_policy).transpose()?.and_then(|(_, check)| check.reason) {
                return Err(ApiError::bad_input(format!("the policy is rejected:\n{reason}")));
            }
            Ok(intent.plan_job(policy.map_or_else(|| intent.policy.clone(), Arc::new), create_task(&intent)?))
        })
        .await
    }

    pub(super) async fn run_job(&self, caller: &Caller, plan: JobPlan) -> ApiResult<JobReport> {
        let output = self.run_slices(caller, &plan).await?;
        run_computation(move || plan.finish_job(output)).await
    }

    pub(super) async fn stream_diff(self: Arc<Self>, caller: Caller, request: DiffRequest) -> ApiResult<CsvStream> {
        let DiffRequest { policy, filter } = request;
        let mut plan =
            self.plan_job(Some(policy), |intent| Ok(Task::FullDiff { base: intent.policy.clone(), filter })).await?;
        let network = plan.intent.network.clone();
        let slices = stream::iter(std::mem::take(&mut plan.slices)).map(move |slice| {
            let mut plan = plan.clone();
            plan.slices.push(slice);
            self.clone().compute_diff_rows(caller.clone(), plan)
        });
        let mut slices = slices.buffered(DIFF_PREFETCH_COUNT).boxed();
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

/// Computes each chunk on a blocking thread when the client is ready for it.
fn stream_chunks(chunks: impl Iterator<Item = Vec<u8>> + Send + 'static) -> CsvStream {
    // Not `run_computation`: a response that has begun cannot be answered with `Busy`.
    let stream = stream::try_unfold(chunks, async |mut chunks| {
        let task = tokio::task::spawn_blocking(move || Some((Bytes::from(chunks.next()?), chunks)));
        task.await.map_err(ApiError::internal)
    });
    stream.boxed()
}
