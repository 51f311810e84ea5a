//! The controller's process: its threads, sockets and HTTP API.

mod admission;
mod backup;
mod command_log;
mod damage;
mod delegation;
mod driver;
mod emergency;
mod follower_caches;
mod history;
mod jobs;
mod metrics;
mod reads;
mod refusals;
mod requests;
mod restore;
mod review_service;
mod rollout_ages;
mod samples;
mod service;
mod shutdowns;
mod snapshot;
mod verify;
mod worker_address;
mod workers;

pub use backup::{find_lost_version, is_backup_file};
pub use restore::{RestoreOptions, restore_backup};

use crate::{
    THREAD_STACK_BYTES,
    history::ChangeIndex,
    state::{Change, Command, State},
};
use metaroute_consensus::{Consensus, Counters, Record, ReplicatedState};
use metaroute_protocol::{LogPosition, NetworkCache, WorkerId};
use metaroute_transport::{ClusterConfig, DataDirectory, Endpoint, NodeId, Role, wait_for_termination};
use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::{Arc, atomic::AtomicBool},
};
use tokio::{
    runtime::Handle,
    sync::{oneshot, watch},
};

/// What the tasks of the process share.
struct Controller {
    id: NodeId,
    config: Arc<ClusterConfig>,
    data_directory: PathBuf,
    consensus: Consensus<State>,
    change_index: Arc<ChangeIndex>,
    networks: Arc<NetworkCache>,
    /// Of the last snapshot, while a request uses it.
    newest_intent: std::sync::Mutex<std::sync::Weak<crate::leader::Intent>>,
    admission: admission::Admission,
    rollout_admission: admission::Admission,
    delegation: delegation::Delegation,
    workers: workers::WorkerLinks,
    shutdowns: shutdowns::Shutdowns,
    /// Whether this process has applied every entry that preceded its start.
    has_caught_up: AtomicBool,
    /// The queue of the leader's driver. It is absent or closed while this controller does not lead.
    driver: watch::Sender<Option<driver::Queue>>,
}

impl ReplicatedState for State {
    type Command = Command;

    fn apply_command(&mut self, position: LogPosition, command: Command) -> Vec<Record> {
        self.apply(position, command)
    }

    fn list_workers(&self) -> BTreeSet<WorkerId> {
        self.workers.keys().copied().collect()
    }

    fn list_attesters(&self) -> BTreeSet<WorkerId> {
        self.choose_attesters()
    }

    fn get_counters(&self) -> Counters {
        Counters { version: self.last_version, epoch: self.epoch, ..Counters::default() }
    }

    fn start_history(&mut self, counters: Counters) {
        State::start_history(self, counters);
    }

    fn is_client_write(command: &Command) -> bool {
        !command.changes.iter().all(|change| {
            matches!(
                change,
                Change::SetWorkerProcess { .. }
                    | Change::SkipVersions { .. }
                    | Change::SetHost { .. }
                    | Change::RecordReplacement(_)
            )
        })
    }

    /// A later leader may have refused the rollout, and a refusal is final.
    fn needs_commit_proof(command: &Command) -> bool {
        command.changes.iter().any(|change| matches!(change, Change::CommitVersion { .. }))
    }

    fn proves_commit(later: &Command, earlier: &Command) -> bool {
        later.revision > earlier.revision
    }
}

/// Runs controller `id` until SIGTERM or SIGINT, or until its storage fails. The process must then exit.
pub fn run(config: ClusterConfig, id: NodeId, data_directory: &Path) -> anyhow::Result<()> {
    // The exit of the process releases the lock, together with the ports and the database.
    let directory = std::mem::ManuallyDrop::new(DataDirectory::lock(data_directory, &config, id)?);
    metaroute_policy::initialize_global_pool()?;
    let endpoint = Endpoint::new(&config, id)?;
    let config = Arc::new(config);
    let consensus = Consensus::open(config.clone(), id, endpoint.clone(), directory.path())?;
    consensus.rollout_ages.send_replace(rollout_ages::load_ages(directory.path()).unwrap_or_default());
    let controller = Arc::new(Controller {
        id,
        config,
        data_directory: directory.path().to_owned(),
        consensus,
        change_index: Default::default(),
        networks: Default::default(),
        newest_intent: Default::default(),
        admission: Default::default(),
        rollout_admission: admission::Admission::new("rollouts", crate::leader::MAX_ROLLOUT_COUNT),
        delegation: Default::default(),
        workers: Default::default(),
        shutdowns: shutdowns::load_shutdowns(directory.path()),
        has_caught_up: Default::default(),
        driver: Default::default(),
    });

    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(2).thread_stack_size(THREAD_STACK_BYTES).enable_all().build()?;
    let runtime = std::mem::ManuallyDrop::new(runtime);
    // Transfers to workers and clients can saturate `runtime`, so heartbeats have their own threads.
    let consensus_runtime = std::mem::ManuallyDrop::new(builder.thread_name("consensus").build()?);
    let consensus_task = consensus_runtime.spawn(run_consensus(controller.clone(), endpoint, runtime.handle().clone()));
    // The leader decodes networks, which must not delay heartbeats.
    let (handle, leader) = (runtime.handle().clone(), controller.clone());
    let thread = std::thread::Builder::new().name("leader".to_owned()).stack_size(THREAD_STACK_BYTES);
    let (leader_guard, leader_exit) = oneshot::channel::<()>();
    thread.spawn(move || {
        let _guard = leader_guard;
        handle.block_on(driver::lead_when_elected(leader));
    })?;

    runtime.block_on(async {
        tokio::select! {
            result = wait_for_termination() => Ok(result?),
            result = consensus_task => result?,
            _ = leader_exit => anyhow::bail!("the leader's thread has panicked"),
            result = controller.track_rollouts() => result,
            result = controller.replace_damaged_database() => result,
            () = controller.report_reachable_workers() => Ok(()),
            result = controller.track_shutdowns() => result,
            () = controller.replicate_samples() => Ok(()),
            () = controller.warm_caches() => Ok(()),
            result = metrics::update_metrics(&controller) => result,
            result = metaroute_api::serve_controller(&controller.config, id, Arc::new(service::Service(controller.clone()))) => result,
        }
    })
}

/// Runs Raft and serves the other controllers. Connections from workers are served on `worker_runtime`.
async fn run_consensus(controller: Arc<Controller>, endpoint: Endpoint, worker_runtime: Handle) -> anyhow::Result<()> {
    tokio::select! {
        result = controller.consensus.run() => result,
        result = accept_connections(&controller, &endpoint, &worker_runtime) => result,
    }
}

async fn accept_connections(
    controller: &Arc<Controller>,
    endpoint: &Endpoint,
    worker_runtime: &Handle,
) -> anyhow::Result<()> {
    let mut listener = endpoint.listen().await?;
    loop {
        let (connection, controller) = (listener.accept().await, controller.clone());
        let peer = connection.peer;
        let runtime = if peer.role == Role::Worker { worker_runtime.clone() } else { Handle::current() };
        let check_runtime = worker_runtime.clone();
        runtime.spawn(async move {
            let result = match peer.role {
                Role::Controller => (controller.consensus.serve_peer(connection).await)
                    .map(|connection| drop(check_runtime.spawn(controller.serve_merge_check(connection)))),
                Role::Worker => controller.serve_worker(connection).await,
            };
            tracing::debug!(%peer, ?result, "a connection ended");
        });
    }
}

impl Controller {
    /// The state that this controller has applied, which lags on a follower.
    fn get_state(&self) -> Arc<State> {
        self.consensus.watch_state().borrow().state.clone()
    }
}
