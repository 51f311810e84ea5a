//! The order, bounds and cancellation of jobs.

use std::sync::Arc;

use metaroute_analysis::{ExplainQuery, Job, Retention, Slice, Task};
use metaroute_network::RouterId;
use metaroute_protocol::{
    ControllerMessage, EncodedJob, JobError, JobId, JobPriority, JobRequest, WorkerId, WorkerMessage,
};
use metaroute_worker::Input;

use super::*;

fn submit_job(cluster: &mut Cluster, id: JobId, priority: JobPriority, destination: &str) {
    let intent = cluster.leader.get_intent();
    let query = ExplainQuery {
        router: intent.network.get_router_name(RouterId(0)).to_owned(),
        destination: destination.to_owned(),
    };
    let policy = Arc::new(intent.policy.sources.clone());
    let job = EncodedJob::new(
        &mut Job { policy: policy.clone(), task: Task::Explain(query) },
        Some(&(cluster.leader.get_active().sources, policy)),
        &mut cluster.leader.blobs,
    );
    let network = cluster.leader.get_active().network.clone();
    let request = JobRequest {
        id,
        priority,
        is_idle: false,
        network,
        base_network: None,
        job,
        slices: Slice::WHOLE.into(),
        retention: Retention::Shared,
    };
    cluster.send_input(WorkerId(1), Input::Controller(LEADER, ControllerMessage::RunJob(Box::new(request))));
}

fn collect_results(cluster: &mut Cluster) -> Vec<(JobId, Option<JobError>)> {
    cluster.run_seconds(10);
    let get_result = |message| match message {
        WorkerMessage::JobResult { id, result } => Some((id, result.err())),
        _ => None,
    };
    cluster.leader.messages.drain(..).filter_map(get_result).collect()
}

/// Returns a cluster whose first worker has the sources, which `explain` needs.
fn start_with_sources() -> Cluster {
    let mut cluster = Cluster::start_converged();
    submit_job(&mut cluster, 1000, JobPriority::Read, "10.0.0.1");
    assert_eq!(collect_results(&mut cluster), [(1000, None)]);
    cluster
}

#[test]
fn only_a_worker_whose_job_reads_the_sources_fetches_them_and_only_once() {
    let mut cluster = Cluster::start_converged();
    let sources = cluster.leader.get_active().sources;
    let count_fetches = |cluster: &Cluster| {
        let is_fetch = |message: &&_| matches!(message, WorkerMessage::FetchChunk(request) if request.blob == sources);
        cluster.leader.messages.iter().filter(is_fetch).count()
    };
    assert_eq!(count_fetches(&cluster), 0);
    for id in 1..3 {
        submit_job(&mut cluster, id, JobPriority::Read, "10.0.0.1");
        cluster.run_seconds(10);
        assert_eq!(count_fetches(&cluster), 1);
    }
    assert_eq!(collect_results(&mut cluster), [(1, None), (2, None)]);
    assert!(cluster.disks.values().all(|disk| !disk.snapshot.blobs.contains(sources)));
}

#[test]
fn jobs_run_once_in_order_of_priority() {
    use JobPriority::{Read, Sweep, Verdict};
    let mut cluster = start_with_sources();
    for (id, priority) in [(1, Sweep), (2, Sweep), (3, Verdict), (3, Verdict), (4, Verdict), (5, Verdict), (6, Read)] {
        submit_job(&mut cluster, id, priority, "10.0.0.1");
    }
    cluster.send_input(WorkerId(1), Input::Controller(LEADER, ControllerMessage::CancelJob(4)));
    assert_eq!(collect_results(&mut cluster), [1, 6, 3, 5, 2].map(|id| (id, None)));
}

#[test]
fn a_full_queue_refuses_only_its_own_priority() {
    let mut cluster = start_with_sources();
    (0..65).for_each(|id| submit_job(&mut cluster, id, JobPriority::Sweep, "10.0.0.1"));
    submit_job(&mut cluster, 100, JobPriority::Verdict, "10.0.0.1");
    assert_eq!(collect_results(&mut cluster)[..3], [(64, Some(JobError::Busy)), (0, None), (100, None)]);
}

#[test]
fn invalid_input_is_reported_as_such() {
    let mut cluster = Cluster::start_converged();
    submit_job(&mut cluster, 1, JobPriority::Read, "nonsense");
    let results = collect_results(&mut cluster);
    assert!(
        matches!(&results[..], [(1, Some(JobError::Input(message)))] if message.contains("nonsense")),
        "{results:?}"
    );
}
