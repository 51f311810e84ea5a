//! Folds the batches of events into a snapshot, so that their size follows the events in force, and not their history.

use std::sync::Arc;
use std::time::Duration;

use metaroute_protocol::{Blob, BlobId, BlobPatch, EventHistory, StateName};

use super::{Input, Intent, Leader, Output};
use crate::state::Change;

/// Batches are folded once they exceed this fraction of the snapshot's bytes. A snapshot then lasts much longer than its
/// download, and the time for folding is constant for each event.
const SNAPSHOT_FRACTION: u64 = 128;
/// A snapshot is used this long after its state. By then, every worker has that state or a later one, and reads none of it.
const SNAPSHOT_DELAY: Duration = Duration::from_secs(5);

/// Work for another thread.
#[derive(Clone, Debug)]
pub struct FoldTask(Arc<Intent>);

/// The result of a [`FoldTask`].
#[derive(Clone, Debug)]
pub struct FoldedEvents {
    key: (BlobId, StateName),
    history: EventHistory,
    /// From the previous snapshot.
    patch: Option<BlobPatch>,
}

impl FoldTask {
    /// Takes about a second for a million events in force. Returns the leader's next input.
    pub fn fold_events(self) -> Input {
        let Intent { network, history: old, reference, state_name, .. } = &*self.0;
        let history = EventHistory::from_network(network, *state_name);
        let patch = old.get_snapshot().zip(history.get_snapshot()).and_then(|(old, new)| BlobPatch::compute(old, new));
        Input::Folded(FoldedEvents { key: (reference.inventory, *state_name), history, patch })
    }
}

#[derive(Clone, Default)]
pub(super) struct Folding {
    /// Of the task whose result is neither used nor discarded yet.
    start_time: Option<Duration>,
    pub(super) result: Option<FoldedEvents>,
    /// The blobs that give the newest snapshot from the one before it.
    pub(super) patch: Option<(Blob, BlobPatch)>,
}

impl Leader {
    /// Call this for each new intent.
    pub(super) fn start_folding(&mut self) {
        let is_due = |intent: &&Arc<Intent>| {
            let snapshot_length = intent.history.get_snapshot().map_or(0, |snapshot| snapshot.id().length);
            intent.history.measure_tail() > snapshot_length / SNAPSHOT_FRACTION
        };
        if let Some(intent) = self.intent.as_ref().filter(is_due).filter(|_| self.folding.start_time.is_none()) {
            self.folding.start_time = Some(self.now);
            self.outputs.push(Output::Fold(FoldTask(intent.clone())));
        }
    }

    /// Gives `history` the new snapshot, if one is ready and still applies. Returns the change that stores it as a patch.
    pub(super) fn apply_snapshot(&mut self, inventory: BlobId, history: &mut EventHistory) -> Option<Change> {
        let is_ready = self.folding.start_time.is_some_and(|time| self.now >= time + SNAPSHOT_DELAY);
        let FoldedEvents { key, history: folded, patch } = self.folding.result.take_if(|_| is_ready)?;
        self.folding.start_time = None;
        let old = history.get_snapshot().cloned();
        (key.0 == inventory && history.replace_start(&folded, key.1)).then_some(())?;
        self.folding.patch = old.zip(patch).filter(|(old, patch)| old.id() == patch.reference.old);
        let (_, BlobPatch { reference, blob }) = self.folding.patch.clone()?;
        Some(Change::PatchBlob { reference, patch: blob })
    }
}
