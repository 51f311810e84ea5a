//! Runs jobs on the analysis executor.

use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use metaroute_analysis::{AnalysisError, Executor, JobOutput, NetworkState};
use metaroute_engine::Progress;
use metaroute_policy::{Timings, catch_panic, time_stage};
use metaroute_protocol::{
    Blob, BlobStore, JobError, JobPriority, JobRequest, NetworkCache, NetworkReference, encode_value,
};

/// A computation, with every blob that it needs.
#[derive(Debug)]
pub struct WorkerTask {
    pub request: JobRequest,
    pub blobs: BlobStore,
}

/// The kind of threads that run a task. Tasks of different kinds never wait for each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pool {
    Read,
    Job,
    Background,
}

impl From<JobPriority> for Pool {
    fn from(priority: JobPriority) -> Self {
        match priority {
            JobPriority::Read => Self::Read,
            JobPriority::Verdict | JobPriority::Sweep => Self::Job,
            JobPriority::Background => Self::Background,
        }
    }
}

/// Runs tasks on the current rayon pool. Several calls may run at once.
pub struct TaskRunner {
    networks: Arc<NetworkCache>,
    executor: Mutex<Arc<Executor>>,
}

impl TaskRunner {
    /// Creates a runner that shares `networks` with routing.
    pub fn new(networks: Arc<NetworkCache>) -> Self {
        Self { networks, executor: Mutex::default() }
    }

    /// Blocks until `task` has finished.
    pub fn run_task(&self, task: &WorkerTask, progress: &Progress) -> Result<Bytes, JobError> {
        self.use_executor(|executor| {
            let (output, timings) =
                Timings::record(|| time_stage("worker: other", || self.compute_output(executor, task, progress)));
            Ok(encode_value(&output?.with_timings(timings)))
        })
    }

    /// After a panic or a mismatch, later tasks get a new executor. Running ones could refill the caches of the old one with
    /// results that they have derived from a faulty entry.
    pub(crate) fn use_executor<T>(
        &self,
        compute: impl FnOnce(&Arc<Executor>) -> anyhow::Result<T>,
    ) -> Result<T, JobError> {
        let lock_executor = || self.executor.lock().unwrap_or_else(PoisonError::into_inner);
        let executor = lock_executor().clone();
        let result = catch_panic(|| compute(&executor)).map_err(|error| {
            *lock_executor() = Arc::default();
            JobError::Failed(error.to_string())
        })?;
        result.map_err(|error| match error.downcast_ref() {
            Some(AnalysisError::Input(message)) => JobError::Input(message.clone()),
            Some(error @ AnalysisError::Mismatch(_)) => {
                *lock_executor() = Arc::default();
                JobError::Mismatch(error.to_string())
            }
            _ => JobError::Failed(format!("{error:#}")),
        })
    }

    fn compute_output(
        &self,
        executor: &Executor,
        WorkerTask { request, blobs }: &WorkerTask,
        progress: &Progress,
    ) -> anyhow::Result<JobOutput> {
        let job = time_stage("worker: apply the patch", || request.job.decode(blobs))?;
        let state = self.load_state(&request.network, blobs)?;
        let base_network = match &request.base_network {
            Some(reference) => &self.networks.load_network(reference, blobs)?,
            None => &state.network,
        };
        let output = executor.run_slices(&state, base_network, &job, (&request.slices, request.retention), progress)?;
        Ok(output.omit_repeated_parts(request.slices.clone()))
    }

    fn load_state(&self, reference: &NetworkReference, blobs: &BlobStore) -> anyhow::Result<NetworkState> {
        let epoch = Blob::encode(reference).id().get_hash() as u64;
        Ok(NetworkState { epoch, network: self.networks.load_network(reference, blobs)? })
    }
}
