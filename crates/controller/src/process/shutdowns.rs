//! A worker announces its shutdown once, when there may be no leader. Each controller keeps that in a file, and repeats it until
//! the log has it. A restore ends that, because the restored state may not know a later process of the worker.

use super::{Controller, driver::Message};
use crate::leader::Input;
use metaroute_protocol::{HistoryId, WorkerId, WorkerMessage};
use metaroute_transport::{BootId, PUBLIC_MODE, write_durably};
use std::{collections::BTreeMap, fs, path::Path};
use tokio::sync::watch;

pub(super) const FILE_NAME: &str = "worker-shutdowns.json";

/// The processes of each worker that have announced their shutdown: the registered one and the newest one.
pub(super) type Shutdowns = watch::Sender<BTreeMap<WorkerId, Vec<(Option<HistoryId>, BootId)>>>;

/// Without the file, a worker whose shutdown the log lacks counts as crashed.
pub(super) fn load_shutdowns(data_directory: &Path) -> Shutdowns {
    let bytes = fs::read(data_directory.join(FILE_NAME)).unwrap_or_default();
    Shutdowns::new(serde_json::from_slice(&bytes).unwrap_or_default())
}

impl Controller {
    pub(super) fn record_shutdown(&self, worker: WorkerId, boot_id: BootId) {
        let registered_id = self.get_state().workers.get(&worker).and_then(|record| record.boot_id);
        let history_id = self.consensus.get_history_id();
        self.shutdowns.send_modify(|shutdowns| {
            let boot_ids = shutdowns.entry(worker).or_default();
            boot_ids.retain(|&(_, id)| Some(id) == registered_id);
            boot_ids.push((history_id, boot_id));
        });
    }

    /// Runs until the future is dropped.
    pub(super) async fn track_shutdowns(&self) -> anyhow::Result<()> {
        tokio::try_join!(self.save_shutdowns(), self.relay_shutdowns()).map(drop)
    }

    async fn save_shutdowns(&self) -> anyhow::Result<()> {
        let mut changes = self.shutdowns.subscribe();
        loop {
            changes.changed().await?;
            let (text, path) = (serde_json::to_string(&*changes.borrow())?, self.data_directory.join(FILE_NAME));
            if let Err(error) = tokio::task::spawn_blocking(move || write_durably(&path, &text, PUBLIC_MODE)).await? {
                tracing::warn!("{error:#}");
            }
        }
    }

    async fn relay_shutdowns(&self) -> anyhow::Result<()> {
        loop {
            tokio::time::sleep(self.config.settings.heartbeat_interval()).await;
            for (worker, boot_id) in self.consensus.exchange_stopped_workers(self.list_unrecorded_shutdowns()) {
                self.send_to_driver(Message::Input(Input::Worker(worker, WorkerMessage::Stopped { boot_id }))).await;
            }
        }
    }

    fn list_unrecorded_shutdowns(&self) -> Vec<(WorkerId, BootId)> {
        let (state, history_id) = (self.get_state(), self.consensus.get_history_id());
        let shutdowns = self.shutdowns.borrow();
        let unrecorded = state.workers.iter().filter_map(|(&worker, record)| {
            let boot_id = record.boot_id.filter(|_| !record.is_stopped)?;
            shutdowns.get(&worker)?.contains(&(history_id, boot_id)).then_some((worker, boot_id))
        });
        unrecorded.collect()
    }
}
