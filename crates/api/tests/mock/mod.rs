//! Three API servers over a mock control plane, whose leader and health the test controls.

use bytes::Bytes;
use futures_util::StreamExt;
use metaroute_analysis::{Explanation, LinkLoad, SweepReport};
use metaroute_api::*;
use metaroute_network::{EventScript, Network};
use metaroute_transport::{ClusterConfig, NodeId, Settings, allocate_local_nodes, create_cluster};
use std::{
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct State {
    pub(crate) leadership: Leadership,
    pub(crate) paused: Vec<NodeId>,
    pub(crate) killed: Vec<NodeId>,
    /// Rollouts on this controller never finish.
    pub(crate) stalled: Option<NodeId>,
    /// The number of rollouts still to answer with `Busy`.
    pub(crate) busy_count: u32,
    /// The receiver and request ID of every rollout.
    pub(crate) rollouts: Vec<(NodeId, String)>,
    /// Each running rollout holds a clone.
    pub(crate) running_rollouts: Arc<()>,
    pub(crate) last_policy: Option<metaroute_policy::Sources>,
    pub(crate) routes_csv: Bytes,
    tokens: Vec<TokenRequest>,
}

pub(crate) struct MockCluster {
    pub(crate) config: ClusterConfig,
    state: Arc<Mutex<State>>,
    _directory: TempDir,
}

impl MockCluster {
    /// Starts the servers, with `controller-1` as the leader.
    pub(crate) fn start(is_encrypted: bool) -> Self {
        let directory = TempDir::new().unwrap();
        // A port counts as free until its server listens, so clusters start one at a time.
        static START_LOCK: Mutex<()> = Mutex::new(());
        let _guard = START_LOCK.lock();
        let mut nodes =
            allocate_local_nodes(std::net::Ipv4Addr::LOCALHOST, &[1, 2, 3].map(NodeId::controller), &[]).unwrap();
        for node in nodes.iter_mut().filter(|_| is_encrypted) {
            node.api_address = node.api_address.replace("127.0.0.1", "localhost");
        }
        let config = create_cluster(directory.path(), nodes, Settings::default()).unwrap();
        let cluster = Self { config, state: Arc::default(), _directory: directory };
        cluster.elect_leader(1);
        for node in &cluster.config.nodes {
            let controller =
                MockController { id: node.id, config: cluster.config.clone(), state: cluster.state.clone() };
            thread::spawn(|| run_controller(Arc::new(controller)));
            wait_until(|| std::net::TcpStream::connect(&node.api_address).is_ok());
        }
        cluster
    }

    pub(crate) fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub(crate) fn elect_leader(&self, number: u32) {
        let mut state = self.lock_state();
        state.leadership = Leadership { leader: Some(NodeId::controller(number)), term: state.leadership.term + 1 };
    }

    pub(crate) fn read_admin_token(&self) -> String {
        self.config.credentials().read_admin_token().unwrap()
    }

    pub(crate) fn create_client(&self, timeout: Duration) -> Client {
        Client::new(&self.config, &self.read_admin_token(), None, timeout).unwrap()
    }

    /// Builds a plain HTTP request to controller `number`.
    pub(crate) fn build_request(&self, number: u32, method: &str, path: &str) -> reqwest::blocking::RequestBuilder {
        let tls_config = self.config.credentials().load_api_client_config().unwrap();
        let http = reqwest::blocking::Client::builder().no_proxy().use_preconfigured_tls(tls_config).build().unwrap();
        let url = self.config.get_node(NodeId::controller(number)).unwrap().get_api_url() + path;
        http.request(method.to_uppercase().parse().unwrap(), url)
    }
}

impl Drop for MockCluster {
    fn drop(&mut self) {
        if let Ok(mut state) = self.state.lock() {
            state.killed = self.config.nodes.iter().map(|node| node.id).collect();
        }
    }
}

#[track_caller]
pub(crate) fn wait_until(condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "the condition is still false after {TIMEOUT:?}");
        thread::sleep(POLL_INTERVAL);
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_controller(controller: Arc<MockController>) {
    let (id, server) = (controller.id, controller.clone());
    tokio::spawn(async move { serve_controller(&server.config, id, server.clone()).await.unwrap() });
    while !controller.lock_state().killed.contains(&id) {
        if controller.lock_state().paused.contains(&id) {
            // Blocks the runtime's only thread, as SIGSTOP would.
            thread::sleep(POLL_INTERVAL);
        } else {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

struct MockController {
    id: NodeId,
    config: ClusterConfig,
    state: Arc<Mutex<State>>,
}

impl MockController {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}

fn refuse_operation<T>() -> ApiResult<T> {
    Err(ApiError::bad_input("the mock does not have this operation"))
}

#[async_trait]
impl NetworkReader for MockController {
    fn find_token(&self, sha256: &str) -> Option<Identity> {
        let token = self.lock_state().tokens.iter().find(|token| token.sha256 == sha256)?.clone();
        Some(Identity { name: token.name, right: token.right })
    }

    /// `policy_name` holds the ID of the answering controller.
    async fn get_status(&self) -> ApiResult<Status> {
        let create_worker = |number, state, routers: &[&str]| NodeStatus {
            routers: routers.iter().map(|&name| name.to_owned()).collect(),
            router_count: routers.len(),
            version: Some(7),
            ..NodeStatus::new(&self.config, NodeId::worker(number), state)
        };
        let nodes =
            vec![create_worker(1, NodeState::Up, &["a", "b", "c"]), create_worker(2, NodeState::Stopped, &["d"])];
        let links = vec![["c".to_owned(), "a".to_owned()]];
        let outage = Outage { routers: vec!["d".to_owned()], links, ..Outage::default() };
        Ok(Status { policy_name: self.id.to_string(), nodes, outage, ..Status::default() })
    }

    async fn audit_network(&self, _: AuditRequest) -> ApiResult<AuditReport> {
        refuse_operation()
    }

    async fn read_routes(&self, _: RoutesRequest) -> ApiResult<RoutesResponse> {
        Ok(RoutesResponse {
            csv: self.lock_state().routes_csv.clone(),
            state_id: "state-1".to_owned(),
            is_version_confirmed: true,
        })
    }
}

#[async_trait]
impl ControlPlane for MockController {
    fn read_policy_blob(&self, _: Option<u64>) -> Option<metaroute_protocol::Blob> {
        None
    }

    fn get_leadership(&self) -> Leadership {
        self.lock_state().leadership
    }

    /// `reason` holds the name of the caller.
    async fn roll_out(&self, caller: Caller, request: RolloutRequest) -> ApiResult<Verdict> {
        let _running = self.lock_state().running_rollouts.clone();
        self.lock_state().rollouts.push((self.id, request.request_id));
        self.lock_state().last_policy = request.policy;
        if self.lock_state().busy_count > 0 {
            self.lock_state().busy_count -= 1;
            return Err(ApiError::busy("the queue is full"));
        }
        caller.report_progress("preparing", 1, 2);
        while self.lock_state().stalled == Some(self.id) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(Verdict { state: VerdictState::Deployed, reason: Some(caller.name), ..Verdict::default() })
    }

    /// Fails after the header.
    async fn stream_diff(&self, _: Caller, _: DiffRequest) -> ApiResult<CsvStream> {
        let chunks = futures_util::stream::iter([Ok(Bytes::from("header\n")), Err(ApiError::unavailable("no quorum"))]);
        Ok(chunks
            .then(async |chunk| {
                tokio::time::sleep(10 * POLL_INTERVAL).await;
                chunk
            })
            .boxed())
    }

    async fn create_backup(&self) -> ApiResult<std::fs::File> {
        tempfile::tempfile().map_err(ApiError::internal)
    }

    async fn create_token(&self, _: Caller, request: TokenRequest) -> ApiResult<PendingRequest> {
        self.lock_state().tokens.push(request);
        Ok(None)
    }

    async fn confirm_token(&self, _: Caller, name: String) -> ApiResult<()> {
        Err(ApiError::bad_input(format!("no token is named `{name}`")))
    }

    async fn revoke_token(&self, _: Caller, name: String) -> ApiResult<()> {
        self.lock_state().tokens.retain(|token| token.name != name);
        Ok(())
    }

    async fn get_network(&self) -> ApiResult<Network> {
        let (routers, links) = ("name,region\na,east\nb,east\nc,west\nd,west", "router,neighbor\na,b\nc,a\nb,c\nb,d");
        Network::from_csv(routers, links, "prefix,router\n10.0.0.0/8,a").map_err(ApiError::internal)
    }

    async fn verify_policy(&self, _: Caller, _: VerifyRequest) -> ApiResult<Verdict> {
        refuse_operation()
    }

    async fn get_verdict(&self, _: VerdictQuery) -> ApiResult<Verdict> {
        refuse_operation()
    }

    async fn validate_events(&self, _: EventScript) -> ApiResult<()> {
        refuse_operation()
    }

    async fn inject_events(&self, _: Caller, _: InjectRequest) -> ApiResult<InjectReport> {
        refuse_operation()
    }

    async fn change_worker(&self, _: Caller, _: WorkerRequest) -> ApiResult<()> {
        refuse_operation()
    }

    async fn explain_route(&self, _: Caller, _: ExplainRequest) -> ApiResult<Explanation> {
        refuse_operation()
    }

    async fn sweep_failures(&self, _: Caller, _: SweepRequest) -> ApiResult<SweepReport> {
        refuse_operation()
    }

    async fn pull_version(&self, _: PullRequest) -> ApiResult<VersionFiles> {
        refuse_operation()
    }

    async fn get_history(&self, _: HistoryQuery) -> ApiResult<History> {
        refuse_operation()
    }

    async fn list_events(&self, _: EventsQuery) -> ApiResult<EventList> {
        Ok(EventList::default())
    }

    async fn get_assertions(&self) -> ApiResult<AssertionsFile> {
        Ok(AssertionsFile::default())
    }

    async fn set_assertions(&self, _: Caller, _: AssertionsFile) -> ApiResult<PendingRequest> {
        refuse_operation()
    }

    async fn list_tokens(&self) -> ApiResult<TokenList> {
        refuse_operation()
    }

    async fn list_refusals(&self) -> ApiResult<Vec<Refusal>> {
        Ok(Vec::new())
    }

    fn list_controllers(&self) -> Vec<NodeStatus> {
        Vec::new()
    }

    async fn list_link_loads(&self, _: Caller, _: AuditRequest) -> ApiResult<(String, Vec<LinkLoad>)> {
        refuse_operation()
    }

    async fn list_convergence_samples(&self) -> ApiResult<Vec<ConvergenceSample>> {
        refuse_operation()
    }
}

#[async_trait]
impl ReviewPlane for MockController {
    async fn list_requests(&self, _: RequestQuery) -> ApiResult<RequestList> {
        refuse_operation()
    }

    async fn get_request(&self, _: String) -> ApiResult<RequestStatus> {
        refuse_operation()
    }

    async fn get_request_files(&self, _: String) -> ApiResult<PolicyEdit> {
        refuse_operation()
    }

    async fn get_approval_rule(&self) -> ApiResult<ApprovalRule> {
        refuse_operation()
    }

    async fn get_version_policy(&self, _: u64) -> ApiResult<metaroute_policy::Sources> {
        refuse_operation()
    }

    async fn get_policy_edit(&self, _: u64, _: u64) -> ApiResult<PolicyEdit> {
        refuse_operation()
    }

    async fn list_versions(&self, _: HistoryQuery) -> ApiResult<History> {
        refuse_operation()
    }

    async fn review_request(&self, _: Caller, _: String, _: ReviewAction) -> ApiResult<RequestStatus> {
        refuse_operation()
    }

    async fn set_approval_rule(&self, _: Caller, _: ApprovalRule) -> ApiResult<PendingRequest> {
        refuse_operation()
    }

    async fn detach_assertions(&self, _: Caller, _: u64) -> ApiResult<PendingRequest> {
        refuse_operation()
    }

    async fn list_actions(&self, _: ActionQuery) -> ApiResult<Vec<ActionRecord>> {
        refuse_operation()
    }
}
