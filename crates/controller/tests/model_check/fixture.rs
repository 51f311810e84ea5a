//! The cluster under test: its configuration, network and requests, and the memoized results of its dry runs.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use metaroute_analysis::{Executor, Job, JobReport, NetworkState, Progress, Slice};
use metaroute_controller::leader::{AdminAction, Submission, Write};
use metaroute_network::NetworkFiles;
use metaroute_policy::Sources;
use metaroute_protocol::{
    Base, BlobStore, Bytes, Configuration, InjectRequest, JobRequest, NetworkCache, RolloutRequest, Timeout,
    WorkerAction, WorkerId, WorkerRequest, encode_value,
};
use metaroute_transport::{ClusterConfig, NodeId};
use metaroute_worker::{TaskRunner, WorkerTask};
use serde_json::json;

pub(crate) const WORKER_IDS: [WorkerId; 3] = [WorkerId(1), WorkerId(2), WorkerId(3)];
/// Far below the leader's other timeouts, so that passing it affects only rollouts.
pub(crate) const ROLLOUT_TIMEOUT: Duration = Duration::from_millis(1);
/// The time that [`PassTime`](crate::action::Action::PassTime) takes, and the time from which it no longer occurs.
pub(crate) const TIME_STEP: Duration = Duration::from_secs(5);
pub(crate) const END_TIME: Duration = Duration::from_secs(30);
const EVENT: &str = "link-down a b";

/// A client with one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Client {
    /// Rollout 0 creates the cluster. Each number has its own policy, and is also the request ID.
    Rollout {
        number: u32,
        expected_version: Option<u64>,
    },
    /// An edit of version 1 that adds the definition `edit_NUMBER`, which is also its request ID.
    Edit {
        number: u32,
        loses_routes: bool,
    },
    Inject,
    MarkStopped(WorkerId),
    Evict(WorkerId),
}

impl Client {
    pub(crate) fn create_write(self) -> Write {
        let change_worker = |id, action| {
            let request = WorkerRequest { id: NodeId::from(id), action, timeout: Timeout::default() };
            Write::Administer {
                request_id: format!("{self:?}"),
                author: "admin".into(),
                action: AdminAction::ChangeWorker(request),
            }
        };
        match self {
            Self::Rollout { number, expected_version } => {
                Write::RollOut(Box::new(create_submission(number, expected_version)))
            }
            Self::Edit { number, loses_routes } => Write::RollOut(Box::new(create_edit(number, loses_routes))),
            Self::Inject => Write::Inject(InjectRequest {
                events: vec![EVENT.parse().unwrap()],
                wait: false,
                request_id: "event".to_owned(),
                ..InjectRequest::default()
            }),
            Self::MarkStopped(id) => change_worker(id, WorkerAction::MarkStopped),
            Self::Evict(id) => change_worker(id, WorkerAction::Evict),
        }
    }
}

fn create_policy(number: u32) -> String {
    format!("policy version_{number} = distance(max = {}) {{ originate 0  extend add 1 }}", 10 + number)
}

fn create_edit(number: u32, loses_routes: bool) -> Submission {
    let policy = create_policy(0).replace("add 1", if loses_routes { "prohibit" } else { "add 1" });
    let request = RolloutRequest {
        policy: Some(Sources::from_text("policy.mr", format!("let edit_{number} = 1\n{policy}"))),
        request_id: format!("edit_{number}"),
        base: Base { base_version: Some(1), ..Base::default() },
        // The first edit alone can time out, which leaves its batch without a member.
        timeout: if number == 1 { ROLLOUT_TIMEOUT.as_secs_f64().try_into().unwrap() } else { Timeout::default() },
        ..RolloutRequest::default()
    };
    Submission::prepare(request.request_id.clone(), request, None).unwrap()
}

fn create_submission(number: u32, expect_version: Option<u64>) -> Submission {
    let text = create_policy(number);
    let request = RolloutRequest {
        policy: Some(Sources::from_text("policy.mr", &text)),
        network: (number == 0).then(|| NetworkFiles {
            demands: None,
            routers: "name\na\nb\nc\n".into(),
            links: "router,neighbor\na,b\nb,c\nc,a\n".into(),
            destinations: "prefix,router\n10.0.0.0/8,a\n".into(),
            sessions: None,
        }),
        request_id: number.to_string(),
        expect_version,
        // A submission that is queued twice must show as two versions.
        base: Base { allow_empty: true, ..Base::default() },
        timeout: ROLLOUT_TIMEOUT.as_secs_f64().try_into().unwrap(),
        ..RolloutRequest::default()
    };
    Submission::prepare("author".to_owned(), request, None).unwrap()
}

pub(crate) fn create_config(standby_count: u32) -> ClusterConfig {
    let nodes = WORKER_IDS.map(|id| json!({ "id": NodeId::from(id), "address": "", "api_address": "" }));
    let config = json!({ "format_version": 1, "cluster_id": "", "admin_token_sha256": "", "nodes": nodes, "settings": { "standby_count": standby_count } });
    serde_json::from_value(config).unwrap()
}

/// Runs one slice of a dry run on the production executor. `fetch_blobs` is called only the first time.
pub(crate) fn run_job(request: &JobRequest, fetch_blobs: impl FnOnce() -> BlobStore) -> Bytes {
    static OUTPUTS: LazyLock<Mutex<HashMap<Bytes, Bytes>>> = LazyLock::new(Mutex::default);
    let compute_output = || {
        let task = WorkerTask { request: request.clone(), blobs: fetch_blobs() };
        TaskRunner::new(Arc::default()).run_task(&task, &Progress::default()).unwrap()
    };
    let key = encode_value(&JobRequest { id: 0, ..request.clone() });
    OUTPUTS.lock().unwrap().entry(key).or_insert_with(compute_output).clone()
}

/// Returns the forwarding digest of `configuration`. `fetch_blobs` is called only the first time.
pub(crate) fn compute_digest(configuration: &Configuration, fetch_blobs: impl FnOnce() -> BlobStore) -> u64 {
    static DIGESTS: LazyLock<Mutex<HashMap<Configuration, u64>>> = LazyLock::new(Mutex::default);
    *DIGESTS.lock().unwrap().entry(configuration.clone()).or_insert_with(|| {
        let blobs = fetch_blobs();
        let network = NetworkCache::default().load_network(&configuration.network, &blobs).unwrap();
        let (events, assertions) = Default::default();
        let task = metaroute_analysis::Task::DryRun {
            skips_inventory: false,
            version: configuration.version,
            sweep: None,
            base: None,
            events,
            assertions,
            overrides: Default::default(),
        };
        let job = Job { policy: blobs.decode_shared::<Sources>(configuration.sources).unwrap().into(), task };
        let state = NetworkState { epoch: 0, network };
        let output =
            Executor::new().run_slice(&state, &job, Slice { index: 0, count: 1 }, &Progress::default()).unwrap();
        let Ok(JobReport::DryRun(report)) = output.finish(&job, &state.network) else { panic!("expected a dry run") };
        u64::from_str_radix(&report.phases[0].forwarding_digest, 16).unwrap()
    })
}
