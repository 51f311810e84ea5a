//! Runs jobs on the analysis executor.

use std::sync::Arc;

use bytes::Bytes;
use metaroute_analysis::{AnalysisError, Executor, Job, NetworkState, Slice};
use metaroute_engine::Progress;
use metaroute_protocol::{
    Blob, BlobStore, Configuration, JobError, JobPriority, JobRequest, NetworkCache, NetworkReference, Placement,
    WorkerId, encode_value,
};

/// A computation, with every blob that it needs.
#[derive(Debug)]
pub struct WorkerTask {
    pub kind: TaskKind,
    pub blobs: BlobStore,
}

/// What a [`WorkerTask`] computes.
#[derive(Debug)]
pub enum TaskKind {
    Job(JobRequest),
    /// Converges the usual slice of `worker`, which the next dry run needs as its base.
    WarmCache {
        configuration: Configuration,
        worker: WorkerId,
    },
}

impl WorkerTask {
    /// Returns true for a short job that should not share threads with long ones.
    pub fn is_read(&self) -> bool {
        matches!(&self.kind, TaskKind::Job(request) if request.priority == JobPriority::Read)
    }
}

/// Runs tasks on the current rayon pool. Several calls may run at once.
pub struct TaskRunner {
    networks: Arc<NetworkCache>,
    executor: Executor,
}

impl TaskRunner {
    /// Creates a runner that shares `networks` with routing.
    pub fn new(networks: Arc<NetworkCache>) -> Self {
        Self { networks, executor: Executor::new() }
    }

    /// Blocks until `task` has finished or `progress` is cancelled.
    pub fn run_task(&self, task: &WorkerTask, progress: &Progress) -> Result<Bytes, JobError> {
        self.compute_output(task, progress).map_err(|error| match error.downcast_ref() {
            Some(AnalysisError::Input(message)) => JobError::Input(message.clone()),
            Some(AnalysisError::Cancelled) => JobError::Busy,
            _ => JobError::Failed(format!("{error:#}")),
        })
    }

    fn compute_output(&self, WorkerTask { kind, blobs }: &WorkerTask, progress: &Progress) -> anyhow::Result<Bytes> {
        match kind {
            TaskKind::Job(request) => {
                let job: Job = postcard::from_bytes(&request.job)?;
                let slice = Slice { index: request.slice_index, count: request.slice_count };
                let state = self.load_state(&request.network, blobs)?;
                let base_network = match &request.base_network {
                    Some(reference) => &self.networks.load_network(reference, blobs)?,
                    None => &state.network,
                };
                Ok(encode_value(&self.executor.run_slice_against(&state, base_network, &job, slice, progress)?))
            }
            TaskKind::WarmCache { configuration, worker } => {
                let Placement { members, .. } = blobs.decode(configuration.placement)?;
                if let Some(index) = members.keys().position(|member| member == worker) {
                    let state = self.load_state(&configuration.network, blobs)?;
                    let slice = Slice { index: index as u32, count: members.len() as u32 };
                    self.executor.warm_cache(&state, &blobs.decode(configuration.sources)?, slice, progress)?;
                }
                Ok(Bytes::new())
            }
        }
    }

    fn load_state(&self, reference: &NetworkReference, blobs: &BlobStore) -> anyhow::Result<NetworkState> {
        let epoch = Blob::encode(reference).id().get_hash() as u64;
        Ok(NetworkState { epoch, network: self.networks.load_network(reference, blobs)? })
    }
}
