//! `metaroute cluster backup` and `cluster restore`.

use super::{ClusterArguments, processes::lock_cluster_directory, tokens::describe_unconfirmed_tokens};
use crate::output::{ExitStatus, Output, print_diagnostic, start_progress};
use anyhow::{Context, ensure};
use metaroute_api::Timeout;
use metaroute_controller::{
    RestoreOptions, find_lost_version, is_backup_file, restore_backup, state::RestoreSummary, verify_backup,
};
use metaroute_transport::{ClusterConfig, DataDirectory, NodeId, Role, abort_on_panic, find_running_pid};
use serde_json::json;
use std::{fs::File, path::PathBuf};

#[derive(clap::Args)]
pub(crate) struct BackupArguments {
    /// The file to write; it may be an earlier backup, if the cluster has its newest version
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl BackupArguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        let path = std::path::absolute(&self.out)?;
        let describe_error = || format!("cannot write {}", self.out.display());
        ensure!(!path.exists() || path.is_file(), "--out {} is not a regular file", self.out.display());
        let has_content = || anyhow::Ok(path.exists() && path.metadata()?.len() > 0);
        let describe_unreadable = || {
            format!(
                "--out {} exists and is not a readable backup; remove it, or choose another path",
                self.out.display()
            )
        };
        ensure!(!has_content()? || is_backup_file(&path), describe_unreadable());
        let directory = path.parent().with_context(describe_error)?;
        let file = tempfile::NamedTempFile::new_in(directory).with_context(describe_error)?;
        self.cluster.connect("Writing the backup")?.write_backup(file.as_file())?;
        verify_backup(file.path(), &self.cluster.load_config()?.cluster_id)
            .context("the received backup is invalid")?;
        let add_context = |error: anyhow::Error| match error.is::<std::io::Error>() {
            true => {
                error.context(format!("cannot compare {} with the new backup, so it is unchanged", self.out.display()))
            }
            false => error.context(describe_unreadable()),
        };
        if has_content()?
            && let Some(version) = find_lost_version(&path, file.path()).map_err(add_context)?
        {
            anyhow::bail!(
                "--out {} has a version {version} that the cluster lacks; restore that backup, remove it, or choose \
                 another path",
                self.out.display()
            );
        }
        file.as_file().sync_all().with_context(describe_error)?;
        let byte_count = file.persist(&path).with_context(describe_error)?.metadata()?.len();
        File::open(directory)?.sync_all().with_context(describe_error)?;
        let report = json!({ "path": path, "byte_count": byte_count });
        output.print_report(&report, || format!("Wrote a backup of {byte_count} bytes to {}.", self.out.display()))?;
        Ok(ExitStatus::Success)
    }
}

#[derive(clap::Args)]
pub(crate) struct RestoreArguments {
    /// A file from `cluster backup`, or the controller.redb of a stopped controller
    file: PathBuf,
    /// The directory that was given to `cluster up`; with --id, the data directory of that controller
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// For a cluster on several machines: the controller of this machine
    #[arg(long, requires = "config")]
    id: Option<NodeId>,
    /// With --id: the cluster's cluster.toml
    #[arg(long, value_name = "FILE", requires = "id")]
    config: Option<PathBuf>,
    /// The highest version number that was used; needed only if the clock is behind, and no disk has that version
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(..1 << 52))]
    last_version: Option<u64>,
    /// The newest committed version; needed only if the file does not show whether a rollout was committed
    #[arg(long, value_name = "N")]
    committed_version: Option<u64>,
}

impl RestoreArguments {
    pub(super) fn run(self, output: Output) -> anyhow::Result<ExitStatus> {
        abort_on_panic(|panic| print_diagnostic(panic), || false);
        let config = ClusterConfig::load(self.config.as_ref().unwrap_or(&self.data_dir))?;
        let _lock = lock_cluster_directory(config.directory(), Timeout::default().to_duration())?;
        let directories = self.lock_data_directories(&config)?;
        ensure!(
            !directories.is_empty(),
            "the controllers run on other machines: run this on one of them, with --id and --config"
        );
        let progress = start_progress("Restoring the backup", None);
        let last_version = self.last_version.unwrap_or_default();
        let options = RestoreOptions { last_version, committed_version: self.committed_version };
        let (summary, retired_paths) = restore_backup(&self.file, &config.cluster_id, &directories, options)
            .with_context(|| format!("cannot restore {}", self.file.display()))?;
        drop(progress);
        print_restore(&summary, &retired_paths, (&config, directories.len()), output)?;
        Ok(ExitStatus::Success)
    }

    /// Locks the directory of `--id`, or else those of all controllers that `cluster up` manages.
    fn lock_data_directories(&self, config: &ClusterConfig) -> anyhow::Result<Vec<DataDirectory>> {
        let lock_directory = |(id, path): (NodeId, PathBuf)| {
            ensure!(config.get_node(id)?.id.role == Role::Controller, "{id} is not a controller");
            ensure!(find_running_pid(&path).is_none(), "{id} is running: stop all controllers first");
            DataDirectory::lock(&path, config, id)
        };
        if let Some(id) = self.id {
            return Ok(vec![lock_directory((id, self.data_dir.clone()))?]);
        }
        let controllers = config.get_nodes(Role::Controller);
        controllers.filter_map(|node| Some((node.id, config.get_data_directory(node)?))).map(lock_directory).collect()
    }
}

/// `restored_count` is the number of controllers of `config` that this command has restored.
fn print_restore(
    summary: &RestoreSummary,
    retired_paths: &[PathBuf],
    (config, restored_count): (&ClusterConfig, usize),
    output: Output,
) -> anyhow::Result<()> {
    let RestoreSummary { version, tokens, refused_rollouts, open_requests, workers } = summary;
    let is_missing = |id: &NodeId| !workers.iter().any(|&worker| NodeId::from(worker) == *id);
    let missing_workers = Vec::from_iter(config.get_nodes(Role::Worker).map(|node| node.id).filter(is_missing));
    let report = json!({
        "version": version,
        "tokens": tokens,
        "refused_rollouts": refused_rollouts,
        "open_requests": open_requests,
        "missing_workers": missing_workers,
        "previous_databases": retired_paths,
    });
    output.print_report(&report, || {
        let next_step = match restored_count < config.get_nodes(Role::Controller).count() {
            true => "Restore the same file on the other controllers, then start all three",
            false => "Start all nodes",
        };
        let mut lines = vec![format!("Restored version {version}. {next_step}; the workers return to it.")];
        lines.extend(missing_workers.iter().map(|id| {
            format!("The backup lacks {id}. To make it a member again, run `metaroute cluster add-worker {id}`.")
        }));
        lines.extend(
            refused_rollouts.iter().map(|id| format!("Refused rollout {id}, which was in progress at the backup.")),
        );
        if !open_requests.is_empty() {
            lines.push(
                "The open change requests have no approvals now, because they may have been closed after the backup. \
                 Run `request list`, then `request approve ID` or `request close ID`."
                    .to_owned(),
            );
        }
        lines.extend(describe_unconfirmed_tokens(tokens));
        lines.extend(retired_paths.iter().map(|path| format!("Kept a previous database as {}.", path.display())));
        lines.join("\n")
    })
}
