//! `metaroute node`.

use crate::output::{ExitStatus, Output};
use metaroute_transport::{ClusterConfig, NodeId, Role, abort_on_panic, initialize_logging};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::{io, path::PathBuf};
use tracing::level_filters::LevelFilter;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The cluster's cluster.toml, with credentials/ beside it
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The node to run, such as controller-1 or worker-3
    #[arg(long)]
    id: NodeId,
    /// Where the node stores its state; created if missing
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// One of off, error, warn, info, debug and trace
    #[arg(long, value_name = "LEVEL", env = "METAROUTE_LOG", default_value = "info")]
    log_level: LevelFilter,
    /// Exit when standard input closes, which it does however the parent process ends
    #[arg(long, hide = true)]
    exit_on_eof: bool,
}

impl Arguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let config = ClusterConfig::load(&self.config)?;
        config.get_node(self.id)?;
        initialize_logging(self.log_level);
        raise_open_file_limit();
        abort_on_panic(|panic| tracing::error!("{panic}"), metaroute_policy::is_panic_caught);
        if self.exit_on_eof {
            std::thread::spawn(|| {
                let result = io::copy(&mut io::stdin(), &mut io::sink());
                std::process::exit(result.is_err().into());
            });
        }
        match self.id.role {
            Role::Controller => metaroute_controller::run(config, self.id, &self.data_dir)?,
            Role::Worker => metaroute_worker::run(config, self.id, &self.data_dir)?,
        }
        if output.is_json {
            output.print_report(&serde_json::json!({ "id": self.id, "state": "stopped" }), String::new)?;
        }
        Ok(ExitStatus::Success)
    }
}

/// A controller holds a connection for each worker, and the usual soft limit is 1,024.
fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit of open files");
    }
}
