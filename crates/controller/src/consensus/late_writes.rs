//! Writes that two controllers confirm before they hear that the third has a restored backup.
//!
//! They cannot know of the restore, so they serve the old history. If the restore would discard such a write, it is
//! blocked until the operator repeats or abandons it.

use super::{
    Consensus, ReplicatedState,
    database::{read_value, write_value},
    lineage::Lineage,
    restart_gate::PeerReport,
};
use metaroute_protocol::{ControllerId, LogPosition};
use std::{collections::BTreeMap, io};

pub(super) const ABSENT_PEERS_KEY: &str = "absent_peer_writes";
/// The key of the [`Lineage`] of each database that a pending restore has read.
pub(super) const KNOWN_LINEAGES_KEY: &str = "known_lineages";
pub(super) const RESTORE_BLOCKED_KEY: &str = "is_restore_blocked";

/// The controllers that may have had a pending restore when a client wrote, each with the position of the last such write.
/// It stays if the controller returns without a restore, because an older disk with one may return later.
pub(super) type AbsentPeers = BTreeMap<ControllerId, LogPosition>;

impl<S: ReplicatedState> Consensus<S> {
    /// Returns the last write of a client, if it followed this process's passing of the restart gate.
    pub(super) fn find_new_write(&self) -> Option<LogPosition> {
        let position = self.state_machine.get_last_write_position();
        (position > *self.start_position.get()?).then_some(position)
    }

    /// Records absences as soon as an entry is applied, because a request to a silent peer takes seconds to fail.
    pub(super) async fn watch_for_late_writes(&self) {
        let mut applied = self.watch_state();
        while applied.changed().await.is_ok() {
            self.track_absences();
        }
    }

    /// Returns once the evidence of every applied write is durable.
    pub(super) async fn store_absences(&self) -> io::Result<()> {
        self.track_absences();
        if *self.unsynced_absence_count.borrow() == 0 {
            return Ok(());
        }
        // Writes are ordered.
        self.database.commit_edit(|_| Ok(())).await
    }

    /// Keeps the evidence of [`Self::find_new_write`] across restarts.
    pub(super) fn track_absences(&self) {
        let peers = self.peers.borrow();
        for id in self.list_controller_ids().filter(|&id| id != self.id) {
            self.track_absence(id.number, peers.get(&id).map(|health| &health.report));
        }
    }

    /// `last_report` is `None` if this process has never heard `peer`.
    fn track_absence(&self, peer: ControllerId, last_report: Option<&PeerReport>) {
        self.absent_peers.send_if_modified(|peers| {
            let may_restore =
                last_report.is_none_or(|report| report.pending_history_id.is_some() && !report.is_restore_blocked);
            let is_changed = if may_restore {
                self.find_new_write().is_some_and(|position| peers.insert(peer, position) != Some(position))
            } else {
                last_report.is_some_and(|report| report.is_restore_blocked) && peers.remove(&peer).is_some()
            };
            if is_changed {
                let (peers, unsynced_count) = (peers.clone(), self.unsynced_absence_count.clone());
                unsynced_count.send_modify(|count| *count += 1);
                // A failure stops the controller.
                drop(self.database.submit_edit(
                    move |transaction| write_value(transaction, ABSENT_PEERS_KEY, &peers),
                    move |result| unsynced_count.send_modify(|count| *count -= usize::from(result.is_ok())),
                ));
            }
            is_changed
        });
    }

    /// Blocks this controller's pending restore if `report` shows a write that may have followed `cluster restore`.
    /// One that the restored file or a replaced database has cannot have.
    pub(super) async fn detect_late_writes(&self, report: &PeerReport) -> io::Result<()> {
        let transaction = self.database.begin_read()?;
        let lineages: Vec<Lineage> =
            read_value(&transaction, KNOWN_LINEAGES_KEY).map_err(io::Error::other)?.unwrap_or_default();
        let last_write = report.new_write.max(report.absent_peers.get(&self.id.number).copied());
        if last_write.is_some_and(|position| lineages.iter().all(|lineage| lineage.has_entry(position) != Some(true)))
            && !*self.is_restore_blocked.borrow()
        {
            self.database.commit_edit(|transaction| write_value(transaction, RESTORE_BLOCKED_KEY, &true)).await?;
            self.is_restore_blocked.send_replace(true);
            _ = self.check_restore().inspect_err(|error| tracing::error!("{error}"));
        }
        Ok(())
    }
}
