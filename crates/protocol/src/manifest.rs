//! The committed state that workers store.
//!
//! The log is replicated to workers in compacted form: a [`Manifest`] is the effect of every Raft entry up to its
//! position. It replaces all older manifests, so a worker that lags by any number of entries catches up in one step.

use serde::{Deserialize, Serialize};

use crate::{Blob, BlobId, CompiledReference};

/// The position of an entry in the Raft log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

/// A state of the network: an inventory and the events applied to it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NetworkReference {
    /// A `Network`.
    pub inventory: BlobId,
    /// An [`EventHistory`](crate::EventHistory). A `Vec<Event>` may be appended.
    pub event_batches: Vec<BlobId>,
}

impl NetworkReference {
    /// Lists the blobs that the network is built from.
    pub fn list_blobs(&self) -> impl Iterator<Item = BlobId> {
        self.event_batches.iter().copied().chain([self.inventory])
    }
}

/// Everything that determines one routing table. Workers exchange routes only under equal configurations.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Configuration {
    /// The policy version. A reserved number is never reused, even after an abort. A proposal may precede the reservation.
    pub version: u64,
    /// The `Sources` of that version.
    pub sources: BlobId,
    /// Increases with every change of `network` or `placement`.
    pub epoch: u64,
    pub network: NetworkReference,
    /// A [`Placement`](crate::Placement).
    pub placement: BlobId,
}

impl Configuration {
    pub fn compute_id(&self) -> BlobId {
        Blob::encode(self).id()
    }

    /// Lists the blobs that it names.
    pub fn list_blobs(&self) -> impl Iterator<Item = BlobId> {
        self.list_worker_blobs(&[])
    }

    /// Lists the blobs that a worker needs to run it, if it knows the compiled policies of `references`.
    pub fn list_worker_blobs<'a>(&'a self, references: &[CompiledReference]) -> impl Iterator<Item = BlobId> + use<'a> {
        let policy_blobs = CompiledReference::list_policy_blobs(references, self.sources);
        [self.placement].into_iter().chain(policy_blobs).chain(self.network.list_blobs())
    }
}

/// The committed configuration.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Manifest {
    /// The entry that last changed `configuration`.
    pub position: LogPosition,
    pub configuration: Configuration,
}
