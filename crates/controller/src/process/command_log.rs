//! The log lines for the leader's decisions.

use crate::state::{Change, Command, Rollout};
use metaroute_protocol::Replacement;
use tracing::{debug, info, warn};

/// Logs what the leader appends, without bulky or secret values.
pub(super) fn log_command(command: &Command) {
    for change in &command.changes {
        match change {
            Change::SubmitRollout(Rollout { request_id, author, policy_name, .. }) => {
                info!(request_id, author, policy_name, "queueing a rollout")
            }
            Change::CommitVersion { configuration, .. } => {
                info!(version = configuration.version, "committing a version")
            }
            Change::DeployVersion { .. } => info!("marking the committed version as deployed"),
            Change::FinishRollout { request_id, .. } => info!(request_id, "finishing a rollout"),
            Change::InjectEvents { request_id, .. } => info!(request_id, "injecting events"),
            Change::AddWorker { id, address, .. } => info!(worker = id.0, address, "adding a worker"),
            Change::EvictWorker(id) => info!(worker = id.0, "evicting a worker"),
            Change::SetWorkerProcess { id, is_stopped, .. } => {
                info!(worker = id.0, is_stopped, "recording a worker's process")
            }
            Change::SetHost { shard, host } => debug!(shard = shard.0, ?host, "setting the host of a shard"),
            Change::RecordReplacement(Replacement { worker, successor, fault, .. }) => {
                warn!(%worker, %successor, %fault, "replacing a worker")
            }
            Change::SetMinStandbyCount(count) => info!(count, "setting the least number of standbys"),
            Change::SetPlaneCount(count) => info!(count, "setting the number of planes"),
            Change::CreateToken { identity, .. } => info!(identity.name, %identity.right, "creating a token"),
            Change::RevokeToken { name } => info!(name, "revoking a token"),
            Change::SkipVersions { last_version } => info!(last_version, "reserving the numbers of lost versions"),
            Change::SetAssertions(_) => info!("replacing the assertions"),
            Change::SetApprovalRule(rule) => info!(%rule, "setting the approval rule"),
            Change::ArchiveVerdict { .. }
            | Change::AddRequest { .. }
            | Change::ReplaceRequest(_)
            | Change::ArchiveRecord { .. }
            | Change::ArchiveChunks(_)
            | Change::ReserveVersions(_)
            | Change::InsertBlob(_)
            | Change::PatchBlob { .. }
            | Change::RecordRequest(_)
            | Change::ReserveVersion
            | Change::SetPlacement(_) => {}
        }
    }
}
