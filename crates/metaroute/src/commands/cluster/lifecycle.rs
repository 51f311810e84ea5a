//! `metaroute cluster up` and `cluster down`.

use super::{
    connection::attach_progress,
    processes::{Launcher, lock_cluster_directory, stop_nodes},
    verdict::print_verdict,
};
use crate::output::{ExitStatus, Output, start_progress};
use anyhow::ensure;
use metaroute_api::{Client, RolloutRequest, Status, Timeout, VerdictState, check_policy, generate_request_id};
use metaroute_network::NetworkFiles;
use metaroute_policy::Sources;
use metaroute_transport::{CONFIG_FILE_NAME, ClusterConfig, Role, Settings, create_local_cluster};
use std::{
    fs::File,
    num::{NonZeroU32, NonZeroUsize},
    path::PathBuf,
    time::Instant,
};

pub(super) const DEFAULT_WORKER_COUNT: u32 = 8;
pub(super) const WORKER_COUNT_RANGE: std::ops::RangeInclusive<i64> = 1..=2000;

#[derive(clap::Args)]
pub(crate) struct UpArguments {
    /// The directory for cluster.toml, credentials, logs and the nodes' data
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The network of a new cluster
    #[arg(long, value_name = "DIR", requires = "policy")]
    network: Option<PathBuf>,
    /// The policy that a new cluster deploys as version 1
    #[arg(long, requires = "network")]
    policy: Option<PathBuf>,
    /// The number of workers of a new cluster [default: 8]
    #[arg(long, value_name = "N", requires = "network", value_parser = clap::value_parser!(u32).range(WORKER_COUNT_RANGE))]
    workers: Option<u32>,
    /// How many of those get no routers, so that they can replace one that fails [default: none of up to 32 workers]
    #[arg(long, value_name = "N", requires = "network")]
    standbys: Option<u32>,
    /// Divide the destinations of a new cluster among N sets of workers [default: 1 for up to 32 hosts, else one for every 4]
    #[arg(long, value_name = "N", requires = "network")]
    planes: Option<NonZeroU32>,
    /// Compute threads for each node of a new cluster [default: one for each core, or fewer with over 8 workers]
    #[arg(long, value_name = "N", requires = "network")]
    threads: Option<NonZeroUsize>,
    /// How long to wait for the nodes, and then for version 1
    #[arg(long, value_name = "SECONDS", default_value = "90")]
    timeout: Timeout,
}

impl UpArguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let Some((policy_path, network_directory)) = self.policy.as_ref().zip(self.network.as_ref()) else {
            return self.restart_nodes(output);
        };
        // Bad input is found before any file or process is created.
        let (checked, loaded) = rayon::join(
            || Sources::load(policy_path).map(|sources| (check_policy(&sources), sources)),
            || NetworkFiles::read(network_directory).and_then(|files| Ok((files.parse()?, files))),
        );
        let (result, sources) = checked?;
        let (policy, verdict) = result?;
        if verdict.state == VerdictState::Rejected {
            return print_verdict(&verdict, output);
        }
        let (network, files) = loaded?;
        network.bind(&policy.program)?;
        crate::commands::warnings::print_file_warnings(&network);
        self.create_cluster(&build_initial_request(sources, files, self.timeout), output)
    }

    /// Returns the lock of the cluster directory, and the part of the timeout that remains.
    fn lock_directory(&self) -> anyhow::Result<(File, Timeout)> {
        let start_time = Instant::now();
        let lock = lock_cluster_directory(&self.data_dir, self.timeout.to_duration())?;
        Ok((lock, self.timeout.subtract(start_time.elapsed())))
    }

    fn restart_nodes(&self, output: Output) -> anyhow::Result<ExitStatus> {
        let path = self.data_dir.join(CONFIG_FILE_NAME);
        ensure!(path.exists(), "{} does not exist: a new cluster needs --network and --policy", path.display());
        let (_lock, remaining_time) = self.lock_directory()?;
        let config = ClusterConfig::load(&path)?;
        let mut launcher = Launcher::new(&config);
        let result = start_with_progress(&mut launcher, remaining_time);
        // One node that cannot start is no reason to stop the others.
        launcher.detach_nodes();
        print_cluster(&config, result?, output)
    }

    /// Unless version 1 is committed, the nodes that this starts are stopped again.
    fn create_cluster(&self, request: &RolloutRequest, output: Output) -> anyhow::Result<ExitStatus> {
        let (_lock, remaining_time) = self.lock_directory()?;
        let config = self.load_or_create_config()?;
        let mut launcher = Launcher::new(&config);
        let version = start_with_progress(&mut launcher, remaining_time)?.committed_version;
        ensure!(
            version == 0,
            "{} already holds a cluster at version {version}: start it with --data-dir alone, and change it with \
             `rollout` or `network update`",
            self.data_dir.display()
        );
        let verdict = connect_as_admin(&config, self.timeout, "Deploying version 1")?.roll_out(request)?;
        if matches!(verdict.state, VerdictState::Committed | VerdictState::Deployed) {
            launcher.detach_nodes();
        }
        if verdict.state != VerdictState::Deployed {
            return print_verdict(&verdict, output);
        }
        let status = connect_as_admin(&config, self.timeout, "Reading the status")?.get_status()?;
        print_cluster(&config, status, output)
    }

    /// The configuration exists if an earlier attempt failed or was interrupted.
    fn load_or_create_config(&self) -> anyhow::Result<ClusterConfig> {
        if !self.data_dir.join(CONFIG_FILE_NAME).exists() {
            let worker_count = self.workers.unwrap_or(DEFAULT_WORKER_COUNT);
            let mut settings = choose_local_settings(worker_count);
            settings.thread_count = self.threads.or(settings.thread_count);
            settings.standby_count = self.standbys.unwrap_or_default();
            settings.plane_count = self.planes;
            ensure!(
                settings.standby_count < worker_count,
                "--standbys must be less than the number of workers ({worker_count})"
            );
            return create_local_cluster(&self.data_dir, worker_count, settings);
        }
        let config = ClusterConfig::load(&self.data_dir)?;
        let worker_count = config.get_nodes(Role::Worker).count();
        ensure!(
            self.workers.is_none_or(|count| count as usize == worker_count),
            "{} already lists {worker_count} workers: use `cluster add-worker`, `cluster evict` or another --data-dir",
            config.path.display()
        );
        Ok(config)
    }
}

/// The rollout of version 1.
pub(super) fn build_initial_request(sources: Sources, files: NetworkFiles, timeout: Timeout) -> RolloutRequest {
    RolloutRequest {
        policy: Some(sources),
        network: Some(files.into_shared()),
        request_id: generate_request_id(),
        expect_version: Some(0),
        message: "Create the cluster".to_owned(),
        timeout,
        ..RolloutRequest::default()
    }
}

/// Workers that far outnumber the cores wait long for one, so they get fewer threads and longer timeouts.
pub(super) fn choose_local_settings(worker_count: u32) -> Settings {
    let core_count = std::thread::available_parallelism().map_or(1, |count| count.get() as u32);
    let factor = u64::from(worker_count / core_count / 4).clamp(1, 6);
    let thread_count = (DEFAULT_WORKER_COUNT * core_count / worker_count).max(1);
    let defaults = Settings::default();
    Settings {
        heartbeat_interval_ms: factor * defaults.heartbeat_interval_ms,
        failure_timeout_ms: factor * defaults.failure_timeout_ms,
        election_timeout_ms: factor * defaults.election_timeout_ms,
        connect_timeout_ms: factor * defaults.connect_timeout_ms,
        thread_count: NonZeroUsize::new(thread_count as usize).filter(|_| thread_count < core_count),
        ..defaults
    }
}

pub(super) fn connect_as_admin(config: &ClusterConfig, timeout: Timeout, activity: &str) -> anyhow::Result<Client> {
    let client = Client::new(config, &config.credentials().read_admin_token()?, None, timeout.to_duration())?;
    Ok(attach_progress(client, activity))
}

pub(super) fn start_with_progress(launcher: &mut Launcher, timeout: Timeout) -> anyhow::Result<Status> {
    let _progress = start_progress("Starting the nodes", None);
    launcher.start_cluster(timeout.to_duration())
}

fn print_cluster(config: &ClusterConfig, status: Status, output: Output) -> anyhow::Result<ExitStatus> {
    let mut report = serde_json::to_value(&status)?;
    report["cluster"] = config.path.to_string_lossy().into();
    output.print_report(&report, || {
        let api_url = config.get_nodes(Role::Controller).next().map(|node| node.get_api_url()).unwrap_or_default();
        let quoted_path = config.path.to_string_lossy().replace('\'', r"'\''");
        let summary = super::status::render_summary(&status);
        format!("{summary}URL: {api_url}\n\nTo use the cluster:\n  export METAROUTE_CLUSTER='{quoted_path}'")
    })?;
    Ok(ExitStatus::Success)
}

#[derive(clap::Args)]
pub(crate) struct DownArguments {
    /// The directory that was given to `cluster up`
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
}

impl DownArguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let config = ClusterConfig::load(&self.data_dir.join(CONFIG_FILE_NAME))?;
        let progress = start_progress("Stopping the nodes", None);
        let stopped = stop_nodes(&config, &config.nodes)?;
        drop(progress);
        output
            .print_report(&serde_json::json!({ "stopped": stopped }), || format!("Stopped {} nodes.", stopped.len()))?;
        Ok(ExitStatus::Success)
    }
}
