//! Writes that may have followed `cluster restore`, which changes only one disk.
//!
//! The other controllers can serve the old history before that disk starts, for any length of time. So a restore discards a
//! write only with evidence that the write preceded it, and is otherwise blocked until the operator repeats or abandons it.

use super::{
    Consensus, ReplicatedState,
    boot_log::Contact,
    database::{read_value, write_value},
    lineage::Lineage,
};
use metaroute_protocol::{ControllerId, LogPosition};
use metaroute_transport::BootId;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, io};

/// The key of the [`Lineage`]s of entries that preceded the last `cluster restore`, or that have blocked it.
pub(crate) const KNOWN_LINEAGES_KEY: &str = "known_lineages";
/// The key of the [`BootId`]s of processes that preceded the last `cluster restore`.
pub(crate) const KNOWN_BOOT_IDS_KEY: &str = "known_boot_ids";
pub(crate) const RESTORE_BLOCKED_KEY: &str = "is_restore_blocked";

/// What a restore would discard on another controller.
#[derive(Serialize, Deserialize)]
pub(crate) struct WriteReport {
    /// The last write of a client, whether it is committed or not.
    last_write: LogPosition,
    /// `last_write`, or the start of a restored history that followed it.
    last_change: LogPosition,
    /// Its last contact with the restored controller.
    contact: Option<Contact>,
}

impl<S: ReplicatedState> Consensus<S> {
    /// Builds the report for a restore on controller `peer`. It decodes the log.
    pub(crate) fn build_write_report(&self, peer: ControllerId) -> io::Result<WriteReport> {
        // The log is read first: an entry leaves it only after it is applied.
        let commands = self.log_store.list_commands::<S::Command>(self.state_machine.get_last_log_id())?;
        let logged = commands.iter().filter(|(_, command)| S::is_client_write(command)).map(|&(position, _)| position);
        let last_write = logged.fold(self.state_machine.get_last_write_position(), LogPosition::max);
        let history_start = self.state_machine.get_applied_lineage().find_start_after(last_write);
        let contact = self.boot_log.borrow().contacts.get(&peer).copied();
        Ok(WriteReport { last_write, last_change: history_start.unwrap_or(last_write), contact })
    }

    /// Blocks this controller's pending restore unless every write in `reports` preceded `cluster restore`.
    pub(crate) async fn detect_late_writes(&self, reports: &[WriteReport]) -> anyhow::Result<()> {
        let transaction = self.database.begin_read()?;
        let mut lineages: BTreeSet<Lineage> = read_value(&transaction, KNOWN_LINEAGES_KEY)?.unwrap_or_default();
        let boot_ids: BTreeSet<BootId> = read_value(&transaction, KNOWN_BOOT_IDS_KEY)?.unwrap_or_default();
        // A process that had such a contact started before the restore, for which all controllers are stopped.
        let contacts = reports.iter().filter_map(|report| report.contact);
        let known_contacts = contacts.filter(|contact| boot_ids.contains(&contact.peer_boot_id));
        lineages.extend(known_contacts.map(|contact| Lineage::from(contact.last_position)));
        let is_unknown = |report: &&WriteReport| {
            ![LogPosition::default(), self.state_machine.get_last_write_position()].contains(&report.last_write)
                && lineages.iter().all(|lineage| lineage.has_entry(report.last_change) != Some(true))
        };
        let unknown = Vec::from_iter(reports.iter().filter(is_unknown).map(|report| Lineage::from(report.last_change)));
        if unknown.is_empty() {
            return Ok(());
        }
        // They precede a repeated restore.
        lineages.extend(unknown);
        let block_restore = move |transaction: &redb::WriteTransaction| {
            write_value(transaction, KNOWN_LINEAGES_KEY, &lineages)?;
            write_value(transaction, RESTORE_BLOCKED_KEY, &true)
        };
        self.database.commit_edit(block_restore).await?;
        self.is_restore_blocked.send_replace(true);
        _ = self.check_restore().inspect_err(|error| tracing::error!("{error}"));
        Ok(())
    }
}
