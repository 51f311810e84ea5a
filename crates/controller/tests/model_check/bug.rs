//! Planted bugs. Each alters what passes into the production code, which then acts as if it had that bug.

use metaroute_controller::state::{Change, Command, State};
use metaroute_protocol::WorkerId;

use crate::cluster::Cluster;
use crate::fixture::WORKER_IDS;
use crate::worker::Report;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Bug {
    CommitWithoutLastAcknowledgment,
    DeployWithoutLastAcknowledgment,
    IgnoreProposalId,
    IgnoreMissingPeers,
    TreatSilenceAsStopped,
    IgnoreRevision,
    ReuseAbortedVersion,
    CountLeaseFromArrival,
}

impl Bug {
    pub(crate) fn alter_report(self, cluster: &Cluster, id: WorkerId, report: &mut Report) {
        let (target, summary) = (cluster.machines[&id].target, &mut report.summary);
        let is_last = Some(&id) == WORKER_IDS.last();
        match self {
            Self::CommitWithoutLastAcknowledgment if is_last => summary.prepared = target.prepared,
            Self::DeployWithoutLastAcknowledgment if is_last => summary.active = target.active,
            Self::IgnoreProposalId => {
                let has_same_number =
                    summary.prepared.map(|table| table.version) == target.prepared.map(|table| table.version);
                summary.prepared = if has_same_number { target.prepared } else { summary.prepared };
            }
            Self::IgnoreMissingPeers if cluster.partitioned_worker.is_some() => {
                report.component = WORKER_IDS.map(WorkerId::to_shard).into()
            }
            _ => {}
        }
    }

    pub(crate) fn alter_entry(self, state: &mut State, command: &mut Command) {
        match self {
            Self::IgnoreRevision => command.revision = state.revision,
            Self::ReuseAbortedVersion if matches!(command.changes[..], [.., Change::ReserveVersions(_)]) => {
                state.last_version = state.get_committed_version();
            }
            _ => {}
        }
    }
}
