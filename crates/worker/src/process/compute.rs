//! The threads that compute: routing and each running job have a pool, so that none waits for another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use metaroute_engine::Progress;
use metaroute_policy::{Cancellation, set_panic_caught};
use metaroute_protocol::{JobError, JobPriority};
use metaroute_transport::{ClusterConfig, Role};
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::mpsc;

use super::core_share::BusyGuard;
use super::metrics::METRICS;
use super::pacing::MessagePacer;
use super::route_file::RouteFile;
use crate::{
    Caches, Input, Pool, Routing, RoutingInput, RoutingOutput, Snapshot, TaskId, TaskRunner, WorkerOptions, WorkerTask,
};

/// Workers on one machine together get this many threads for each core in a pool, because their loads are uneven.
const THREADS_PER_CORE: usize = 2;
/// Beside routing, a job gets almost half of a core, so that churn cannot starve verdicts.
const JOB_NICE_INCREMENT: i32 = 1;
const BACKGROUND_NICE_INCREMENT: i32 = 5;
const REPETITION_NICE_INCREMENT: i32 = 10;
const IDLE_NICE_INCREMENT: i32 = 19;
/// For this long after its start, a verdict gets the cores of the tasks that it overtakes.
const THROTTLE_DURATION: Duration = Duration::from_millis(250);
/// The pools of one kind that wait for a task: for a small verdict, and for two long ones that it overtakes.
const MAX_IDLE_POOL_COUNT: usize = 3;
/// Routing takes a step at least this often, in which it releases the states of past reads.
const IDLE_STEP_INTERVAL: Duration = Duration::from_secs(10);

/// A kind of threads, their number, and whether they run at idle priority.
type PoolKey = (Pool, usize, bool);

pub(super) struct Compute {
    routing_inputs: Sender<RoutingInput>,
    thread_count: usize,
    /// The threads that the slices of one job may use together on this machine.
    max_thread_count: usize,
    /// New threads would have an empty heap, and take a page fault for each page that a task allocates.
    idle_threads: BTreeMap<PoolKey, Vec<TaskThreads>>,
    runner: Arc<TaskRunner>,
    running_tasks: BTreeMap<TaskId, (PoolKey, TaskThreads)>,
    /// The verdict that started last.
    newest_verdict: Option<TaskId>,
    inputs: mpsc::Sender<Input>,
}

/// Threads that run one task at a time, and share its cancellation flag.
struct TaskThreads {
    threads: ThreadPool,
    cancellation: Cancellation,
}

impl Compute {
    pub(super) fn start(
        config: &ClusterConfig,
        options: &WorkerOptions,
        (snapshot, route_file): (Snapshot, RouteFile),
        caches: Arc<Caches>,
        inputs: mpsc::Sender<Input>,
    ) -> anyhow::Result<Self> {
        let thread_share = compute_thread_share(config)?;
        let thread_count = config.settings.thread_count.map_or(thread_share, |count| thread_share.min(count.get()));
        let (id, mut routing) = (options.id, Routing::new(options.id.to_shard(), options.boot_id, caches.clone()));
        // The limit on open groups bounds this queue.
        let ((routing_inputs, receiver), outputs) = (channel(), inputs.clone());
        // rayon aborts the process if a panic leaves `run_routing`, so a worker never sends heartbeats without routing.
        configure_pool("routing", thread_count).start_handler(|_| set_panic_caught(true)).build()?.spawn(move || {
            routing.restore_routes(id, &route_file.read_log(), &{ snapshot });
            run_routing(routing, &route_file, &receiver, &outputs)
        });
        Ok(Self {
            routing_inputs,
            thread_count,
            max_thread_count: config.settings.thread_count.unwrap_or(std::thread::available_parallelism()?).get(),
            idle_threads: BTreeMap::new(),
            runner: Arc::new(TaskRunner::new(caches)),
            running_tasks: BTreeMap::new(),
            newest_verdict: None,
            inputs,
        })
    }

    pub(super) fn send_to_routing(&self, input: RoutingInput) {
        self.routing_inputs.send(input).expect("routing runs until its sender is dropped");
    }

    pub(super) fn start_task(&mut self, id: TaskId, task: Box<WorkerTask>) {
        let pool = Pool::from(&task.request);
        if task.request.priority == JobPriority::Verdict && pool == Pool::Job {
            self.newest_verdict = Some(id);
            self.throttle_tasks(THROTTLE_DURATION);
        }
        let slices = &task.request.slices;
        let job_thread_count =
            self.thread_count.max(self.max_thread_count * slices.indexes().len() / slices.total_count() as usize);
        let key = (
            pool,
            if matches!(pool, Pool::Job | Pool::Repetition) { job_thread_count } else { 1 },
            task.request.is_idle,
        );
        let threads = self.idle_threads.entry(key).or_default().pop().unwrap_or_else(|| Self::start_threads(key));
        threads.cancellation.reset();
        let (runner, inputs, cancellation) = (self.runner.clone(), self.inputs.clone(), threads.cancellation.clone());
        threads.threads.spawn(move || {
            // Any other process may rightly starve a background task.
            let guard = (pool != Pool::Background).then(BusyGuard::new);
            let timer = METRICS.task_seconds.start_timer();
            let result =
                cancellation.run(|| runner.run_task(&task, &Progress::default())).unwrap_or(Err(JobError::Busy));
            drop(guard);
            // An idle-priority task mostly waits, and no client waits for it.
            let seconds = if pool == Pool::Background { timer.stop_and_discard() } else { timer.stop_and_record() };
            tracing::debug!(?id, ?pool, seconds, error = ?result.as_ref().err(), "finished a task");
            if let Err(JobError::Mismatch(mismatch)) = &result {
                METRICS.recheck_mismatches.inc();
                tracing::error!(mismatch, "a recheck failed");
            }
            inputs.blocking_send(Input::TaskFinished(id, result)).ok();
        });
        self.running_tasks.insert(id, (key, threads));
    }

    /// Throttles the running jobs and the idle-priority tasks, which would still take cache and memory bandwidth.
    fn throttle_tasks(&self, duration: Duration) {
        let tasks = self.running_tasks.values().filter(|&&((pool, _, is_idle), _)| pool == Pool::Job || is_idle);
        tasks.for_each(|(_, threads)| threads.cancellation.throttle_for(duration));
    }

    pub(super) fn cancel_task(&self, id: TaskId) {
        if let Some((_, threads)) = self.running_tasks.get(&id) {
            threads.cancellation.cancel();
        }
    }

    /// Keeps the threads of task `id` for the next one.
    pub(super) fn finish_task(&mut self, id: TaskId) {
        let finished = self.running_tasks.remove(&id);
        if self.newest_verdict == Some(id) {
            self.throttle_tasks(Duration::ZERO);
        }
        if let Some((key, threads)) = finished {
            let idle = self.idle_threads.entry(key).or_default();
            idle.extend((idle.len() < MAX_IDLE_POOL_COUNT).then_some(threads));
        }
    }

    fn start_threads((pool, thread_count, is_idle): PoolKey) -> TaskThreads {
        let (name, nice_increment) = match pool {
            Pool::Read => ("read", 0),
            Pool::Job => ("job", JOB_NICE_INCREMENT),
            Pool::Repetition => ("repetition", REPETITION_NICE_INCREMENT),
            Pool::Background if is_idle => ("idle", IDLE_NICE_INCREMENT),
            Pool::Background => ("background", BACKGROUND_NICE_INCREMENT),
        };
        let cancellation = Cancellation::default();
        let flag = cancellation.clone();
        let builder = configure_pool(name, thread_count).start_handler(move |_| {
            flag.set_current();
            set_panic_caught(true);
            if matches!(pool, Pool::Background | Pool::Repetition) {
                metaroute_analysis::mark_background_thread();
            }
            lower_thread_priority(nice_increment);
        });
        TaskThreads { threads: builder.build().expect("cannot start the threads of a job"), cancellation }
    }
}

fn configure_pool(name: &'static str, thread_count: usize) -> ThreadPoolBuilder {
    ThreadPoolBuilder::new().num_threads(thread_count).thread_name(move |index| format!("{name}-{index}"))
}

/// All workers converge at the same time, so threads beyond this share only add context switches and working memory.
fn compute_thread_share(config: &ClusterConfig) -> anyhow::Result<usize> {
    let core_count = std::thread::available_parallelism()?.get();
    let local_worker_count = config.get_nodes(Role::Worker).filter(|node| node.data_directory.is_some()).count();
    Ok((THREADS_PER_CORE * core_count / local_worker_count.max(1)).clamp(1, core_count))
}

/// On Linux, each thread has its own nice value.
pub(super) fn lower_thread_priority(increment: i32) {
    if let Err(error) = rustix::process::nice(increment) {
        tracing::warn!(%error, "cannot lower the priority of a job thread");
    }
}

fn run_routing(
    mut routing: Routing,
    route_file: &RouteFile,
    inputs: &Receiver<RoutingInput>,
    outputs: &mpsc::Sender<Input>,
) {
    let (start_time, mut pacer) = (Instant::now(), MessagePacer::default());
    loop {
        match inputs.recv_timeout(IDLE_STEP_INTERVAL) {
            Ok(input) => routing.handle_input(input),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        loop {
            std::thread::sleep(pacer.get_delay(start_time.elapsed()));
            while let Ok(input) = inputs.try_recv() {
                routing.handle_input(input);
            }
            let (guard, has_progress) = (BusyGuard::new(), routing.run_step(start_time.elapsed()));
            drop(guard);
            routing.take_new_routes().into_iter().for_each(|routes| route_file.store_routes(routes));
            if !has_progress {
                break;
            }
            while let Some(output) = routing.poll_output() {
                if let RoutingOutput::Message { peer, .. } = output {
                    pacer.record_message(start_time.elapsed(), peer);
                }
                if outputs.blocking_send(Input::Routing(output)).is_err() {
                    return;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHILD_VARIABLE: &str = "METAROUTE_TEST_PANIC_HOOK";

    /// A node's panic hook applies to the whole process, so the test repeats itself in a child.
    #[test]
    fn panic_on_any_thread_of_a_job_fails_that_job_and_discards_the_caches() {
        if std::env::var_os(CHILD_VARIABLE).is_none() {
            let mut command = std::process::Command::new(std::env::current_exe().unwrap());
            let output = command.arg("panic_on_any_thread_of_a_job").env(CHILD_VARIABLE, "1").output().unwrap();
            return assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
        }
        metaroute_transport::abort_on_panic(|panic| eprintln!("{panic}"), metaroute_policy::is_panic_caught);
        let (runner, threads) =
            (TaskRunner::new(Arc::default()), Compute::start_threads((Pool::Job, 2, false)).threads);
        let get_executor = || threads.install(|| runner.use_executor(|executor| Ok(executor.clone()))).unwrap();
        let executor = get_executor();
        assert!(Arc::ptr_eq(&executor, &get_executor()));
        let result = threads.install(|| runner.use_executor(|_| Ok(rayon::broadcast::<_, ()>(|_| panic!("no entry")))));
        assert!(matches!(result, Err(JobError::Failed(message)) if message.contains("a bug in metaroute: no entry")));
        assert!(!Arc::ptr_eq(&executor, &get_executor()));
    }
}
