//! The node processes on this machine.

use super::text::summarize_list;
use crate::output::print_diagnostic;
use anyhow::Context;
use itertools::Itertools;
use metaroute_api::{ApiError, Client, ErrorKind, NodeState, NodeStatus, Status};
use metaroute_transport::{ClusterConfig, NodeConfig, NodeId, Role, find_running_pid};
use rustix::{
    io::Errno,
    process::{Pid, Signal, getpriority_process, kill_process, setpriority_process},
};
use std::{
    collections::BTreeMap,
    fs::{self, File, TryLockError},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The timeout of one status request, after which the processes are checked again.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a node may take to exit after a signal.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
/// In a larger cluster, workers yield the cores to the controllers.
const LARGE_CLUSTER_NODE_COUNT: usize = 64;
const WORKER_NICE_INCREMENT: i32 = 10;

/// Starts nodes and waits for them. Dropping it kills them, unless they were detached.
pub(super) struct Launcher {
    config: ClusterConfig,
    children: BTreeMap<NodeId, Child>,
    /// Whether the nodes exit with this process, even if it is killed.
    is_temporary: bool,
}

impl Launcher {
    pub(super) fn new(config: &ClusterConfig) -> Self {
        Self { config: config.clone(), children: BTreeMap::new(), is_temporary: false }
    }

    pub(super) fn new_temporary(config: &ClusterConfig) -> Self {
        Self { config: config.clone(), children: BTreeMap::new(), is_temporary: true }
    }

    /// Leaves the started nodes running.
    pub(super) fn detach_nodes(&mut self) {
        self.children.clear();
    }

    /// Starts `node`, unless it is running, was started already or belongs on another machine.
    pub(super) fn start_node(&mut self, node: &NodeConfig) -> anyhow::Result<()> {
        if let Some(data_directory) = self.config.get_data_directory(node)
            && !self.children.contains_key(&node.id)
            && find_running_pid(&data_directory).is_none()
        {
            let child = self.spawn_process(node.id, &data_directory);
            self.children.insert(node.id, child.with_context(|| format!("cannot start {}", node.id))?);
        }
        Ok(())
    }

    /// Starts every node that is not running, and waits until those are up and the routes are stable.
    pub(super) fn start_cluster(&mut self, timeout: Duration) -> anyhow::Result<Status> {
        let deadline = Instant::now() + timeout;
        let client = Client::new(&self.config, &self.config.credentials().read_admin_token()?, None, STATUS_TIMEOUT)?;
        let nodes = self.config.nodes.clone();
        loop {
            // Repeated, because a node that was just killed may have held its lock at the first attempt.
            nodes.iter().try_for_each(|node| self.start_node(node))?;
            client.get_timer().start_phase();
            let result = client.get_status();
            self.check_processes()?;
            let cause = match result {
                Ok(status) => match self.list_pending_nodes(&status).as_slice() {
                    [] if has_stable_routes(&status) => return Ok(status),
                    [] => "the network has not converged".to_owned(),
                    pending => format!("not up yet: {}", summarize_list(pending)),
                },
                Err(error) if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Timeout) => error.message,
                Err(error) => return Err(error.into()),
            };
            if Instant::now() > deadline {
                let log_directory = self.get_log_directory().display().to_string();
                let message =
                    format!("the start timed out after {timeout:?}; see the logs in {log_directory}: {cause}");
                return Err(ApiError::timeout(message).into());
            }
            sleep(POLL_INTERVAL);
        }
    }

    /// Fails if a started node has exited, with the last line of its log.
    pub(super) fn check_processes(&mut self) -> anyhow::Result<()> {
        let mut children = self.children.iter_mut();
        let Some((id, exit_status)) = children.find_map(|(&id, child)| Some((id, child.try_wait().ok()??))) else {
            return Ok(());
        };
        let log_path = self.get_log_path(id);
        let log = fs::read_to_string(&log_path).unwrap_or_default();
        let last_line = log.lines().last().unwrap_or_default();
        Err(ApiError::unavailable(format!("{id} ended with {exit_status}; {} ends: {last_line}", log_path.display()))
            .into())
    }

    fn list_pending_nodes(&self, status: &Status) -> Vec<NodeId> {
        let pending = status.nodes.iter().filter(|node| match self.children.get(&node.id) {
            Some(child) => node.state != NodeState::Up || node.pid != Some(child.id()),
            None => {
                self.config.get_node(node.id).ok().and_then(|node| self.config.get_data_directory(node)).is_some_and(
                    |data_directory| !is_node_alive(&data_directory) || is_worker_starting(node, &data_directory),
                )
            }
        });
        pending.map(|node| node.id).collect()
    }

    fn spawn_process(&self, id: NodeId, data_directory: &Path) -> std::io::Result<Child> {
        fs::create_dir_all(self.get_log_directory())?;
        let log = File::options().create(true).append(true).open(self.get_log_path(id))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["node", "--id", &id.to_string(), "--config"]).arg(&self.config.path);
        command.arg("--data-dir").arg(data_directory).args(self.is_temporary.then_some("--exit-on-eof"));
        // By default the allocator keeps freed memory for a second: see `journal/verdict-stages.md`.
        command.env("MIMALLOC_PURGE_DELAY", "20");
        command.stdin(if self.is_temporary { Stdio::piped() } else { Stdio::null() });
        // Its own process group keeps the terminal's signals from the node.
        let child = command.stdout(Stdio::null()).stderr(log).current_dir("/").process_group(0).spawn()?;
        if id.role == Role::Worker && self.config.nodes.len() > LARGE_CLUSTER_NODE_COUNT {
            setpriority_process(Some(Pid::from_child(&child)), getpriority_process(None)? + WORKER_NICE_INCREMENT)?;
        }
        Ok(child)
    }

    fn get_log_directory(&self) -> PathBuf {
        self.config.directory().join("logs")
    }

    fn get_log_path(&self, id: NodeId) -> PathBuf {
        self.get_log_directory().join(format!("{id}.log"))
    }
}

impl Drop for Launcher {
    fn drop(&mut self) {
        for (id, child) in &mut self.children {
            if let Err(error) = child.kill().and_then(|()| child.wait()) {
                print_diagnostic(format_args!("warning: cannot stop {id} (pid {}): {error}", child.id()));
            }
        }
    }
}

/// A worker that is not up, such as one on another machine, may be missing from the routes.
fn has_stable_routes(status: &Status) -> bool {
    let workers = status.nodes.iter().filter(|node| node.role == Role::Worker);
    match workers.map(|node| node.state == NodeState::Up).all_equal_value() {
        _ if status.committed_version == 0 => true,
        Ok(are_all_up) => !are_all_up || status.converged,
        Err(_) => status.is_quiescent,
    }
}

/// A killed process keeps its lock and its connections until its last thread has ended.
fn is_node_alive(data_directory: &Path) -> bool {
    // The second look at the lock covers a process that ends in between.
    find_running_pid(data_directory).is_some_and(|pid| !has_pending_sigkill(pid))
        && find_running_pid(data_directory).is_some()
}

/// A new process counts as `stopped` until the leader has recorded it. A paused or unreachable worker may never be up.
fn is_worker_starting(node: &NodeStatus, data_directory: &Path) -> bool {
    node.role == Role::Worker
        && matches!(node.state, NodeState::Recovering | NodeState::Stopped)
        && find_running_pid(data_directory).is_none_or(|pid| !read_process_status(pid).contains("State:\tT"))
}

/// Returns an empty string on a system without `/proc`.
fn read_process_status(pid: u32) -> String {
    fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default()
}

fn has_pending_sigkill(pid: u32) -> bool {
    let status = read_process_status(pid);
    let mask = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
    mask.is_some_and(|mask| mask & (1 << (Signal::KILL.as_raw() - 1)) != 0)
}

/// Stops those of `nodes` that run on this machine, by SIGKILL if SIGTERM does not suffice, and returns their IDs.
pub(super) fn stop_nodes<'a>(
    config: &ClusterConfig,
    nodes: impl IntoIterator<Item = &'a NodeConfig>,
) -> anyhow::Result<Vec<NodeId>> {
    let find_pid =
        |node: &NodeConfig| Pid::from_raw(find_running_pid(&config.get_data_directory(node)?)?.try_into().ok()?);
    let mut running = nodes.into_iter().filter(|node| find_pid(node).is_some()).collect_vec();
    let ids = running.iter().map(|node| node.id).collect();
    // SIGCONT lets a paused node handle SIGTERM.
    for signals in [&[Signal::TERM, Signal::CONT][..], &[Signal::KILL]] {
        for (node, &signal) in running.iter().cartesian_product(signals) {
            match find_pid(node).map(|pid| kill_process(pid, signal)) {
                None | Some(Ok(()) | Err(Errno::SRCH)) => {}
                Some(Err(error)) => return Err(error).with_context(|| format!("cannot signal {}", node.id)),
            }
        }
        let deadline = Instant::now() + EXIT_TIMEOUT;
        while !running.is_empty() && Instant::now() < deadline {
            sleep(POLL_INTERVAL);
            running.retain(|node| find_pid(node).is_some());
        }
    }
    match running.first() {
        Some(node) => Err(ApiError::timeout(format!("{} still runs {EXIT_TIMEOUT:?} after SIGKILL", node.id)).into()),
        None => Ok(ids),
    }
}

/// Waits up to `timeout` until no other command changes the cluster directory, and excludes them until the result is dropped.
pub(super) fn lock_cluster_directory(directory: &Path, timeout: Duration) -> anyhow::Result<File> {
    let describe_error = || format!("cannot use directory {}", directory.display());
    fs::create_dir_all(directory).with_context(describe_error)?;
    let (file, deadline) = (File::open(directory).with_context(describe_error)?, Instant::now() + timeout);
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => sleep(POLL_INTERVAL),
            Err(TryLockError::WouldBlock) => {
                let error = ApiError::timeout(format!("another command held its lock for {timeout:.0?}"));
                return Err(error).with_context(describe_error);
            }
            Err(TryLockError::Error(error)) => return Err(error).with_context(describe_error),
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn killed_process_is_recognized_until_it_is_reaped() {
        let mut child = Command::new("sleep").arg("60").spawn().unwrap();
        let mut results = vec![has_pending_sigkill(child.id())];
        child.kill().unwrap();
        results.push(has_pending_sigkill(child.id()));
        sleep(POLL_INTERVAL);
        results.push(has_pending_sigkill(child.id()));
        child.wait().unwrap();
        assert_eq!(results, [false, true, true]);
    }
}
