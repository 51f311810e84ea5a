//! Decodes and merges the results of a job as they arrive, which is too slow for the leader's thread.

use std::time::Duration;

use metaroute_analysis::JobOutput;
use metaroute_api::{ApiError, ApiResult};
use metaroute_policy::catch_panic;
use metaroute_protocol::{Bytes, decode_output};
use rayon::prelude::*;

use super::Rank;
use crate::leader::{Input, JobPlan};

/// Each thread has its own sums for all routers and links, which are added at the end.
const MIN_RESULTS_PER_THREAD: usize = 16;

/// An encoded [`JobOutput`], with the time of its arrival.
pub(super) type TaskResult = (Duration, Bytes);

/// Adds results to the output of a job. Each job has at most one such task at a time.
#[derive(Clone, Debug)]
pub struct MergeTask {
    pub(super) rank: Rank,
    pub(super) output: Option<JobOutput>,
    /// At least one.
    pub(super) results: Vec<TaskResult>,
    /// The plan of a rollout's dry run, if these are its last results. Their causes are then found here too.
    pub(super) completed_plan: Option<JobPlan>,
}

/// The result of a [`MergeTask`].
#[derive(Clone, Debug)]
pub struct MergedOutput {
    pub(super) rank: Rank,
    pub(super) output: ApiResult<JobOutput>,
}

impl MergeTask {
    pub fn merge_results(self) -> Input {
        let merge_pair = |mut first: JobOutput, second| {
            catch_panic(|| first.merge(second))?.map(|()| first).map_err(ApiError::internal)
        };
        let decode_result = |(time, bytes): TaskResult| {
            let mut output = catch_panic(|| decode_output(&bytes))?.map_err(ApiError::internal)?;
            output.set_finish_time(time);
            Ok(output)
        };
        let results = self.results.into_par_iter().with_min_len(MIN_RESULTS_PER_THREAD).map(decode_result);
        let outputs = self.output.into_par_iter().map(Ok).chain(results);
        let output = outputs.try_reduce_with(merge_pair).expect("a merge has a result").and_then(|mut output| {
            self.completed_plan.iter().try_for_each(|plan| plan.explain_changes(&mut output)).map(|()| output)
        });
        Input::Merged(MergedOutput { rank: self.rank, output })
    }
}
