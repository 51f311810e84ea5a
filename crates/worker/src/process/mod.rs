//! The worker process: carries out the outputs of [`Worker`] and feeds it the results.

mod compute;
mod connections;
mod core_share;
mod metrics;
mod pacing;
mod reader;
mod route_file;
mod storage;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use metaroute_transport::{ClusterConfig, DataDirectory, NodeId, Role, wait_for_termination};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::time::{sleep, timeout};

use self::reader::{ReadReply, Reader};
use self::{compute::Compute, connections::Connections, metrics::METRICS, storage::Storage};
use crate::{Caches, Input, Output, Snapshot, Worker, WorkerOptions};
use metaroute_protocol::{Blob, ControllerId, ReadId, ReadRequest, WorkerId, WorkerMessage, WorkerStatus};

/// Sockets and compute threads wait while this many inputs are pending.
const INPUT_QUEUE_LENGTH: usize = 256;
/// How long a stopping worker tries to tell the controllers.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_millis(500);

/// Runs worker `id` until SIGTERM or SIGINT.
pub fn run(config: ClusterConfig, id: NodeId, data_directory: &Path) -> anyhow::Result<()> {
    let directory = Arc::new(DataDirectory::lock(data_directory, &config, id)?);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(run_until_terminated(Arc::new(config), id, directory.clone()));
    // The lock is released last, so that a successor finds the ports free.
    runtime.shutdown_background();
    result
}

async fn run_until_terminated(
    config: Arc<ClusterConfig>,
    id: NodeId,
    directory: Arc<DataDirectory>,
) -> anyhow::Result<()> {
    let (storage, snapshot) = Storage::open(directory.path())?;
    let options = WorkerOptions {
        id: WorkerId(id.number),
        address: config.get_node(id)?.address.clone(),
        boot_id: directory.boot_id(),
        pid: std::process::id(),
        controllers: config.get_nodes(Role::Controller).map(|node| ControllerId(node.id.number)).collect(),
        heartbeat_interval: config.settings.heartbeat_interval(),
        failure_timeout: config.settings.failure_timeout(),
    };
    tracing::info!(%id, address = options.address, stored = ?snapshot.state.get_position(), "starting");
    let (inputs, mut input_queue) = mpsc::channel(INPUT_QUEUE_LENGTH);
    let (reads, read_queue) = mpsc::channel(1);
    let caches = Arc::new(Caches::default());
    let stored = (snapshot.clone(), route_file::RouteFile::start(directory.path())?);
    let mut process = Process {
        connections: Connections::start(&config, id, inputs.clone()).await?,
        compute: Compute::start(&config, &options, stored, caches.clone(), inputs.clone())?,
        snapshot: watch::Sender::new(snapshot.clone()),
        tokens: watch::Sender::new(snapshot.state.tokens.and_then(|id| snapshot.blobs.get(id))),
        worker: Worker::new(read_boot_time(), options, snapshot),
        status: watch::Sender::new(WorkerStatus { is_recovering: true, ..WorkerStatus::default() }),
        storage: Arc::new(Mutex::new(storage)),
        replies: BTreeMap::new(),
        directory,
        inputs,
    };
    let (snapshot, status) = (process.snapshot.subscribe(), process.status.subscribe());
    let reader = Arc::new(Reader {
        id,
        config: config.clone(),
        caches,
        snapshot,
        status,
        tokens: process.tokens.subscribe(),
        reads,
    });
    tokio::select! {
        result = wait_for_termination() => result?,
        result = metaroute_api::serve_worker(&config, id, reader) => result?,
        () = process.handle_inputs(&mut input_queue, read_queue) => {}
    }
    process.shut_down().await;
    Ok(())
}

/// Unlike `Instant`, this clock counts a suspend of the machine, so a lease cannot outlast one.
fn read_boot_time() -> Duration {
    read_clock(ClockId::Boottime)
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("these clocks start at zero")
}

struct Process {
    worker: Worker,
    inputs: mpsc::Sender<Input>,
    connections: Connections,
    compute: Compute,
    directory: Arc<DataDirectory>,
    /// Locked from the request of a write until its end.
    storage: Arc<Mutex<Storage>>,
    replies: BTreeMap<ReadId, ReadReply>,
    snapshot: watch::Sender<Snapshot>,
    status: watch::Sender<WorkerStatus>,
    tokens: watch::Sender<Option<Blob>>,
}

impl Process {
    async fn handle_inputs(
        &mut self,
        inputs: &mut mpsc::Receiver<Input>,
        mut reads: mpsc::Receiver<(ReadRequest, ReadReply)>,
    ) {
        for input_index in 0.. {
            let input = tokio::select! {
                () = sleep(self.worker.poll_timeout().saturating_sub(read_boot_time())) => Input::Timeout,
                Some(input) = inputs.recv() => input,
                Some((request, reply)) = reads.recv() => {
                    self.replies.insert(input_index, reply);
                    Input::LocalRead(input_index, request)
                }
            };
            if let Input::TaskFinished(id, _) = input {
                self.compute.finish_task(id);
            }
            let is_stored = matches!(input, Input::Stored(Ok(())));
            self.worker.handle_input(read_boot_time(), input);
            if is_stored {
                self.snapshot.send_replace(self.worker.get_snapshot());
            }
            if let Some(tokens) = self.worker.get_api_tokens() {
                self.tokens.send_replace(Some(tokens));
            }
            if *self.status.borrow() != *self.worker.status() {
                METRICS.record_status(self.worker.status());
                self.status.send_replace(self.worker.status().clone());
            }
            while let Some(output) = self.worker.poll_output() {
                self.handle_output(output).await;
            }
        }
    }

    async fn handle_output(&mut self, output: Output) {
        match output {
            Output::Controller(controller, mut message) => {
                if let WorkerMessage::Status(status) = &mut message {
                    status.core_percent = core_share::measure_core_percent();
                }
                self.connections.send_to_controller(controller, message)
            }
            Output::Peer { peer, address, message } => self.connections.send_to_peer(peer, address, message),
            Output::DisconnectPeer(peer) => self.connections.disconnect_peer(peer),
            Output::Store(snapshot) => self.start_write(snapshot).await,
            Output::Routing(input) => self.compute.send_to_routing(input),
            Output::StartTask(id, task) => self.compute.start_task(id, task),
            Output::CancelTask(id) => self.compute.cancel_task(id),
            // The client may have disconnected.
            Output::LocalRead(id, result) => drop(self.replies.remove(&id).map(|reply| reply.send(result))),
        }
    }

    /// Never waits, because the worker requests a write only after the result of the previous one.
    async fn start_write(&self, snapshot: Box<Snapshot>) {
        let mut storage = self.storage.clone().lock_owned().await;
        let inputs = self.inputs.clone();
        tokio::task::spawn_blocking(move || {
            let result = METRICS.store_seconds.observe_closure_duration(|| storage.write_snapshot(&snapshot));
            drop(storage);
            if let Err(error) = &result {
                tracing::error!("{error:#}");
                METRICS.store_errors.inc();
            }
            inputs.blocking_send(Input::Stored(result.map_err(|error| format!("{error:#}")))).ok();
        });
    }

    async fn shut_down(&self) {
        // A write in progress finishes first.
        let _storage = self.storage.lock().await;
        timeout(SHUTDOWN_TIMEOUT, self.connections.announce_stop(self.directory.boot_id())).await.ok();
        tracing::info!("stopped");
    }
}
