//! Which processes of the controllers ran at the same time. That orders writes and a restore without a clock.

use super::{
    Consensus, ReplicatedState,
    database::{Database, read_value, write_value},
    restart_barrier::PeerReport,
};
use metaroute_protocol::{ControllerId, LogPosition};
use metaroute_transport::BootId;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, io};

pub(crate) const BOOT_LOG_KEY: &str = "boot_log";
const MAX_BOOT_COUNT: usize = 64;

/// Nothing waits until it is durable, because missing evidence only blocks a restore.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct BootLog {
    /// The last processes that used this database, newest first.
    pub(crate) own_ids: Vec<BootId>,
    /// The process of each peer that the newest of them heard last, unless it had a pending restore.
    peer_ids: BTreeMap<ControllerId, BootId>,
    /// The last contact with each peer of a process that has ended.
    pub(crate) contacts: BTreeMap<ControllerId, Contact>,
}

/// A process of this controller heard process `peer_boot_id`, and ended with a log up to `last_position`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Contact {
    pub(crate) peer_boot_id: BootId,
    pub(crate) last_position: LogPosition,
}

impl BootLog {
    /// Records the start of a process, whose predecessor left a log up to `last_position`.
    pub(crate) fn record_start(database: &Database, last_position: LogPosition) -> anyhow::Result<Self> {
        let mut log: Self = read_value(&database.begin_read()?, BOOT_LOG_KEY)?.unwrap_or_default();
        let peer_ids = std::mem::take(&mut log.peer_ids).into_iter();
        log.contacts.extend(peer_ids.map(|(peer, peer_boot_id)| (peer, Contact { peer_boot_id, last_position })));
        log.own_ids.insert(0, rand::random());
        log.own_ids.truncate(MAX_BOOT_COUNT);
        log.submit_write(database)?;
        Ok(log)
    }

    fn submit_write(&self, database: &Database) -> io::Result<()> {
        let log = self.clone();
        database.submit_edit(move |transaction| write_value(transaction, BOOT_LOG_KEY, &log), drop)
    }
}

impl<S: ReplicatedState> Consensus<S> {
    pub(crate) fn record_contact(&self, peer: ControllerId, report: &PeerReport) {
        self.boot_log.send_modify(|log| {
            let is_changed = match report.pending_history_id {
                Some(_) => log.peer_ids.remove(&peer).is_some(),
                None => log.peer_ids.insert(peer, report.boot_id) != Some(report.boot_id),
            };
            if is_changed {
                // A failure stops the controller.
                drop(log.submit_write(&self.database));
            }
        });
    }
}
