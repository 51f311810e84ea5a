//! The flags that select a cluster, and the client that they open.

use crate::output::start_progress;
use anyhow::Context;
use clap::{ArgMatches, parser::ValueSource};
use metaroute_api::{Client, CommandTimer, ProgressUpdate, Timeout};
use metaroute_network::read_text;
use metaroute_transport::{ClusterConfig, NodeId};
use std::{
    path::PathBuf,
    sync::{Mutex, OnceLock},
};

const TOKEN_VARIABLE: &str = "METAROUTE_TOKEN";

#[derive(clap::Args)]
pub(crate) struct ClusterArguments {
    /// The cluster's cluster.toml
    #[arg(long, value_name = "FILE", env = "METAROUTE_CLUSTER")]
    pub(crate) cluster: Option<PathBuf>,
    /// A file with your token [default: $METAROUTE_TOKEN, or credentials/admin.token beside cluster.toml]
    #[arg(long, value_name = "FILE", env = "METAROUTE_TOKEN_FILE")]
    token_file: Option<PathBuf>,
    // It precedes `timeout`, whose parsing removes the match.
    #[command(flatten)]
    timeout_source: TimeoutSource,
    /// How long to wait for each phase; for a rollout, the deadline to commit or refuse; `sweep`, `diff` and a
    /// transfer that makes progress have a deadline only if this is given
    #[arg(long, value_name = "SECONDS", default_value = "90")]
    pub(crate) timeout: Timeout,
    #[arg(skip)]
    timer: OnceLock<CommandTimer>,
}

/// Where the value of `--timeout` came from.
struct TimeoutSource(Option<ValueSource>);

impl clap::FromArgMatches for TimeoutSource {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(Self(matches.value_source("timeout")))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|source| *self = source)
    }
}

impl clap::Args for TimeoutSource {
    fn augment_args(command: clap::Command) -> clap::Command {
        command
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        command
    }
}

impl ClusterArguments {
    /// Returns `--timeout` if it was given, for jobs that may rightly take longer than its default.
    pub(crate) fn get_explicit_timeout(&self) -> Option<Timeout> {
        (self.timeout_source.0 == Some(ValueSource::CommandLine)).then_some(self.timeout)
    }

    /// Returns the timer that all clients and waits of this command share. The first call starts it.
    pub(super) fn get_timer(&self) -> &CommandTimer {
        self.timer
            .get_or_init(|| CommandTimer::start(self.timeout.to_duration(), self.get_explicit_timeout().is_none()))
    }

    /// Opens a client that shows `activity`, then the cluster's progress, until it is dropped.
    pub(crate) fn connect(&self, activity: &str) -> anyhow::Result<Client> {
        self.connect_to_node(None, activity)
    }

    pub(super) fn load_config(&self) -> anyhow::Result<ClusterConfig> {
        let path = self.cluster.as_ref().context("no cluster given: pass --cluster FILE or set METAROUTE_CLUSTER")?;
        ClusterConfig::load(path)
    }

    fn connect_to_node(&self, node: Option<NodeId>, activity: &str) -> anyhow::Result<Client> {
        let config = self.load_config()?;
        let client = Client::new(&config, &self.read_token(&config)?, node, self.get_timer().clone())?;
        Ok(attach_progress(client, activity))
    }

    fn read_token(&self, config: &ClusterConfig) -> anyhow::Result<String> {
        match (&self.token_file, std::env::var(TOKEN_VARIABLE)) {
            (Some(path), _) => Ok(read_text(path)?),
            (None, Ok(token)) => Ok(token),
            (None, Err(_)) => config
                .credentials()
                .read_admin_token()
                .with_context(|| format!("no token given: pass --token-file FILE or set {TOKEN_VARIABLE}")),
        }
    }
}

/// The flags of a read of the running network.
#[derive(clap::Args)]
pub(super) struct ReadArguments {
    #[command(flatten)]
    pub(super) cluster: ClusterArguments,
    /// Answer from this worker and those connected to it, with no controller
    #[arg(long, value_name = "ID")]
    pub(super) node: Option<NodeId>,
}

impl ReadArguments {
    pub(super) fn connect(&self, activity: &str) -> anyhow::Result<Client> {
        self.cluster.connect_to_node(self.node, activity)
    }
}

/// Makes `client` show a spinner for `activity`, then one spinner or bar for each stage that the cluster reports.
pub(super) fn attach_progress(client: Client, activity: &str) -> Client {
    let state = Mutex::new((ProgressUpdate::default(), start_progress(activity, None)));
    let activity = activity.to_owned();
    client.with_progress(move |update| {
        let (shown, bar) = &mut *state.lock().expect("no holder of the lock panics");
        if (&shown.stage, shown.total_count) != (&update.stage, update.total_count) {
            bar.finish_and_clear();
            let length = Some(update.total_count).filter(|&count| count > 0);
            *bar = start_progress(&format!("{activity}: {}", update.stage), length);
            *shown = update.clone();
        }
        bar.set_position(update.completed_count);
    })
}
