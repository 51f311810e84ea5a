//! An abstract worker: it follows directives and reports its tables, but computes no routes.

use std::collections::BTreeSet;

use metaroute_protocol::{
    Assignment, BlobId, Convergence, Incarnation, Lease, LogPosition, ShardId, TableStatus, Totals, ViewId, WorkerId,
    WorkerStatus,
};

use crate::fixture::WORKER_IDS;

/// A converged routing table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Table {
    pub(crate) version: u64,
    pub(crate) epoch: u64,
    pub(crate) digest: u64,
    pub(crate) sources: BlobId,
    pub(crate) configuration_id: BlobId,
}

/// The parts of a directive that a rollout depends on.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Target {
    pub(crate) admitted_boot_id: Option<u64>,
    pub(crate) confirmed: LogPosition,
    /// As a host or as a successor.
    pub(crate) assignment: Option<Assignment>,
    pub(crate) lease: Option<Lease>,
    pub(crate) active: Option<Table>,
    pub(crate) prepared: Option<Table>,
}

/// One run of a worker, with the last directive that it followed.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Process {
    pub(crate) boot_id: u64,
    pub(crate) target: Target,
    /// The last one in any directive that admitted it.
    pub(crate) lease: Option<Lease>,
}

/// A process without log positions, which differ between equivalent histories.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Summary {
    pub(crate) boot_id: u64,
    pub(crate) is_serving: bool,
    has_seen_record: bool,
    pub(crate) assignment: Option<Assignment>,
    pub(crate) active: Option<Table>,
    pub(crate) prepared: Option<Table>,
}

impl Process {
    pub(crate) fn is_serving(&self) -> bool {
        self.target.admitted_boot_id == Some(self.boot_id)
    }

    /// `record_position` is that of the worker's record, the only position that the leader compares a status with.
    pub(crate) fn to_summary(self, record_position: LogPosition) -> Summary {
        let is_serving = self.is_serving();
        let assignment = self.target.assignment.filter(|_| is_serving);
        Summary {
            boot_id: self.boot_id,
            is_serving,
            has_seen_record: self.target.confirmed >= record_position,
            assignment,
            active: assignment.and(self.target.active),
            prepared: assignment.and(self.target.prepared),
        }
    }
}

/// The content of a status.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Report {
    pub(crate) summary: Summary,
    /// The shards that the sender is connected to, and its own.
    pub(crate) component: BTreeSet<ShardId>,
}

impl Report {
    pub(crate) fn to_status(&self) -> WorkerStatus {
        let Summary { boot_id, is_serving, assignment, active, prepared, .. } = self.summary;
        let shard = assignment.unwrap_or_default().shard;
        WorkerStatus {
            incarnation: Incarnation { boot_id, wake_count: 0 },
            pid: boot_id as u32,
            assignment,
            is_recovering: !is_serving,
            has_quorum: is_serving,
            active: active.map(|table| self.to_table_status(shard, table)),
            prepared: prepared.map(|table| self.to_table_status(shard, table)),
            proposal_id: prepared.map(|table| table.configuration_id),
            ..WorkerStatus::default()
        }
    }

    fn to_table_status(&self, shard: ShardId, Table { version, epoch, digest, .. }: Table) -> TableStatus {
        let neighbors = WORKER_IDS.map(WorkerId::to_shard).into_iter().filter(|&peer| peer != shard);
        let (peers, missing_peers) = neighbors.partition(|peer| self.component.contains(peer));
        let view = ViewId { counter: self.component.iter().map(|id| 1 << id.0).sum(), ..ViewId::default() };
        // The first worker never fails, so it reports the whole digest.
        let totals = Totals { digest: if shard == WORKER_IDS[0].to_shard() { digest } else { 0 }, ..Totals::default() };
        TableStatus {
            version,
            epoch,
            has_routes: true,
            convergence: Some(Convergence { view, plane: Default::default(), peers, missing_peers, totals }),
        }
    }
}
