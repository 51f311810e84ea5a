//! Runs jobs on the analysis executor.

use std::sync::Arc;

use bytes::Bytes;
use metaroute_analysis::{AnalysisError, Executor, JobOutput, NetworkState};
use metaroute_engine::Progress;
use metaroute_policy::{Timings, catch_panic, ir::MissingSources, time_stage};
use metaroute_protocol::{Blob, BlobStore, JobError, JobPriority, JobRequest, NetworkReference, encode_output};

use crate::caches::{Caches, load_policy};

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
    /// The optional repetition of another worker's slices.
    Repetition,
    Background,
}

impl From<&JobRequest> for Pool {
    fn from(request: &JobRequest) -> Self {
        match request.priority {
            JobPriority::Verdict if request.is_idle => Self::Repetition,
            JobPriority::Read => Self::Read,
            JobPriority::Verdict | JobPriority::Sweep => Self::Job,
            JobPriority::Background => Self::Background,
        }
    }
}

/// Runs tasks on the current rayon pool. Several calls may run at once.
pub struct TaskRunner {
    caches: Arc<Caches>,
}

impl TaskRunner {
    /// Creates a runner that shares `caches` with routing.
    pub fn new(caches: Arc<Caches>) -> Self {
        Self { caches }
    }

    /// Blocks until `task` has finished.
    pub fn run_task(&self, task: &WorkerTask, progress: &Progress) -> Result<Bytes, JobError> {
        self.use_executor(|executor| {
            let (output, timings) =
                Timings::record(|| time_stage("worker: other", || self.compute_output(executor, task, progress)));
            Ok(encode_output(&output?.with_timings(timings)))
        })
    }

    /// After a panic or a mismatch, later tasks get a new executor.
    pub(crate) fn use_executor<T>(
        &self,
        compute: impl FnOnce(&Arc<Executor>) -> anyhow::Result<T>,
    ) -> Result<T, JobError> {
        let executor = self.caches.get_executor();
        let result = catch_panic(|| MissingSources::catch(|| compute(&executor))).map_err(|error| {
            self.caches.discard_executor();
            JobError::Failed(error.to_string())
        })?;
        result.map_err(|MissingSources| JobError::MissingSources)?.map_err(|error| match error.downcast_ref() {
            Some(AnalysisError::Input(message)) => JobError::Input(message.clone()),
            Some(error @ AnalysisError::Mismatch(_)) => {
                self.caches.discard_executor();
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
        let load_policy = |&sources| load_policy(executor, sources, &request.job.compiled, blobs);
        // The executor finds these while they are held. The base comes first, because the edit shares its parts.
        let _policies: Vec<_> = request.job.source_ids.iter().rev().map(load_policy).collect::<Result<_, _>>()?;
        // A new inventory copies the events of the base, so that comes first.
        let load_network = |reference| self.caches.networks.load_network(reference, blobs);
        let base_network = request.base_network.as_ref().map(load_network).transpose()?;
        let state = self.load_state(&request.network, blobs)?;
        let base_network = base_network.as_ref().unwrap_or(&state.network);
        let output = executor.run_slices(&state, base_network, &job, (&request.slices, request.retention), progress)?;
        Ok(output.omit_repeated_parts(request.slices.clone()))
    }

    fn load_state(&self, reference: &NetworkReference, blobs: &BlobStore) -> anyhow::Result<NetworkState> {
        let epoch = Blob::encode(reference).id().get_hash() as u64;
        Ok(NetworkState { epoch, network: self.caches.networks.load_network(reference, blobs)? })
    }
}
