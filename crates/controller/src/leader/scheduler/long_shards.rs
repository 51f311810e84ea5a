//! A large edit in a burst would keep the few workers of its shards busy long after the others have finished.

use std::time::Duration;

use metaroute_protocol::JobPriority;

use super::Scheduler;

/// How long a shard must have been long. Most finish sooner than slices would from the start.
const SPLIT_DELAY: Duration = Duration::from_millis(750);

impl Scheduler {
    /// Restarts a job with a long shard on all workers, once the shards of all jobs occupy at most a quarter of them.
    pub(super) fn split_long_shards(&mut self, now: Duration) {
        let job_count = self.jobs.keys().filter(|rank| rank.priority == JobPriority::Verdict).count();
        for assignment in self.assignments.values() {
            if assignment.rank.priority == JobPriority::Verdict
                && assignment.long_time.is_some_and(|time| now >= time + SPLIT_DELAY)
                && let Some(job) = self.jobs.get_mut(&assignment.rank)
                && job.plan.slices.len() * job_count * 4 <= job.original_slices.len()
            {
                job.plan.slices = std::mem::take(&mut job.original_slices);
                job.pending_slices = job.plan.slices.clone();
                (job.completed_indexes, job.max_duration, job.output) = Default::default();
            }
        }
    }
}
