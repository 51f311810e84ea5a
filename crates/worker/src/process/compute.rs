//! The threads that compute: routing, long jobs, background jobs and reads each have a pool, so that none waits for another.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Instant;

use metaroute_engine::Progress;
use metaroute_protocol::{JobError, NetworkCache};
use metaroute_transport::{ClusterConfig, Role};
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::mpsc;

use super::metrics::METRICS;
use crate::{Input, Pool, Routing, RoutingInput, TaskId, TaskRunner, WorkerOptions, WorkerTask};

/// Workers on one machine together get this many threads for each core in a pool, because their loads are uneven.
const THREADS_PER_CORE: usize = 2;
/// Jobs yield the cores to routing, whose convergence waits for the slowest thread: see `journal/reconvergence.md`.
const JOB_NICE_INCREMENT: i32 = 10;
const BACKGROUND_NICE_INCREMENT: i32 = 19;

pub(super) struct Compute {
    routing_inputs: mpsc::UnboundedSender<RoutingInput>,
    job_pool: ThreadPool,
    background_pool: ThreadPool,
    read_pool: ThreadPool,
    runner: Arc<TaskRunner>,
    running_tasks: BTreeMap<TaskId, Arc<Progress>>,
    inputs: mpsc::Sender<Input>,
}

impl Compute {
    pub(super) fn start(
        config: &ClusterConfig,
        options: &WorkerOptions,
        networks: Arc<NetworkCache>,
        inputs: mpsc::Sender<Input>,
    ) -> anyhow::Result<Self> {
        let thread_count = choose_thread_count(config)?;
        let configure_pool = |name: &'static str, thread_count| {
            ThreadPoolBuilder::new().num_threads(thread_count).thread_name(move |index| format!("{name}-{index}"))
        };
        let routing = Routing::new(options.id, options.boot_id, networks.clone());
        // The limit on open groups bounds this queue.
        let ((routing_inputs, receiver), outputs) = (mpsc::unbounded_channel(), inputs.clone());
        // rayon aborts the process if this panics, so a worker never sends heartbeats without routing.
        configure_pool("routing", thread_count).build()?.spawn(move || run_routing(routing, receiver, &outputs));
        Ok(Self {
            routing_inputs,
            job_pool: configure_pool("job", thread_count)
                .start_handler(|_| lower_thread_priority(JOB_NICE_INCREMENT))
                .build()?,
            background_pool: configure_pool("background", 1)
                .start_handler(|_| lower_thread_priority(BACKGROUND_NICE_INCREMENT))
                .build()?,
            read_pool: configure_pool("read", 1).build()?,
            runner: Arc::new(TaskRunner::new(networks)),
            running_tasks: BTreeMap::new(),
            inputs,
        })
    }

    pub(super) fn send_to_routing(&self, input: RoutingInput) {
        self.routing_inputs.send(input).expect("routing runs until its sender is dropped");
    }

    pub(super) fn start_task(&mut self, id: TaskId, task: Box<WorkerTask>) {
        let (runner, inputs, progress) = (self.runner.clone(), self.inputs.clone(), Arc::<Progress>::default());
        self.running_tasks.retain(|_, progress| Arc::strong_count(progress) > 1);
        self.running_tasks.insert(id, progress.clone());
        let pool = match task.request.priority.into() {
            Pool::Read => &self.read_pool,
            Pool::Job => &self.job_pool,
            Pool::Background => &self.background_pool,
        };
        pool.spawn(move || {
            let timer = METRICS.task_seconds.start_timer();
            let result = catch_unwind(AssertUnwindSafe(|| runner.run_task(&task, &progress)))
                .unwrap_or_else(|_| Err(JobError::Failed("the job panicked; see the worker's log".to_owned())));
            // An idle-priority task mostly waits, and no client waits for it.
            let is_background = matches!(task.request.priority.into(), Pool::Background);
            let seconds = if is_background { timer.stop_and_discard() } else { timer.stop_and_record() };
            tracing::debug!(?id, seconds, error = ?result.as_ref().err(), "finished a task");
            if let Err(JobError::Mismatch(mismatch)) = &result {
                METRICS.recheck_mismatches.inc();
                tracing::error!(mismatch, "a recheck failed");
            }
            inputs.blocking_send(Input::TaskFinished(id, result)).ok();
        });
    }

    pub(super) fn cancel_task(&self, id: TaskId) {
        if let Some(progress) = self.running_tasks.get(&id) {
            progress.cancel();
        }
    }
}

fn choose_thread_count(config: &ClusterConfig) -> anyhow::Result<usize> {
    let core_count = std::thread::available_parallelism()?.get();
    let local_worker_count = config.get_nodes(Role::Worker).filter(|node| node.data_directory.is_some()).count();
    let share = (THREADS_PER_CORE * core_count / local_worker_count.max(1)).clamp(1, core_count);
    Ok(config.settings.thread_count.map_or(share, usize::from))
}

/// On Linux, each thread has its own nice value.
fn lower_thread_priority(increment: i32) {
    if let Err(error) = rustix::process::nice(increment) {
        tracing::warn!(%error, "cannot lower the priority of a job thread");
    }
}

fn run_routing(mut routing: Routing, mut inputs: mpsc::UnboundedReceiver<RoutingInput>, outputs: &mpsc::Sender<Input>) {
    let start_time = Instant::now();
    while let Some(input) = inputs.blocking_recv() {
        routing.handle_input(input);
        loop {
            while let Ok(input) = inputs.try_recv() {
                routing.handle_input(input);
            }
            if !routing.run_step(start_time.elapsed()) {
                break;
            }
            while let Some(output) = routing.poll_output() {
                if outputs.blocking_send(Input::Routing(output)).is_err() {
                    return;
                }
            }
        }
    }
}
