//! Backups. A backup is a controller's database, so the migrations of later releases apply to it too.

use super::{
    Consensus, ReplicatedState,
    compaction::MAX_LOG_BYTES,
    database::{CLUSTER_ID_KEY, RECORDS, initialize_tables, write_value},
    integrity::CACHE_BYTES,
    log_store::write_compacted_log,
    snapshot::{read_record_batch, write_records, write_snapshot},
    state_machine::Checkpoint,
};
use anyhow::Context;
use metaroute_protocol::encode_value;
use std::{fs::File, io, os::unix::fs::FileExt};

/// The space that a backup leaves free for the log and its snapshot, because a controller exits when a write fails.
const RESERVED_BYTES: usize = 2 * MAX_LOG_BYTES;

/// A temporary file, which must neither wait for the fsync of a stalled disk nor fill the disk.
#[derive(Debug)]
struct UnsyncedFile(File);

impl redb::StorageBackend for UnsyncedFile {
    fn len(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn set_len(&self, length: u64) -> io::Result<()> {
        self.0.set_len(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let statistics = rustix::fs::fstatvfs(&self.0)?;
        // A file system without a fixed size reports 0 blocks.
        if statistics.f_blocks > 0
            && statistics.f_bavail.saturating_mul(statistics.f_frsize) < (RESERVED_BYTES + bytes.len()) as u64
        {
            let message = format!("less than {} MiB of disk space would remain", RESERVED_BYTES >> 20);
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        self.0.write_all_at(bytes, offset)
    }
}

impl<S: ReplicatedState> Consensus<S> {
    /// Returns a function that writes a backup with every applied entry to an empty file. It blocks on the disk.
    pub async fn prepare_backup(&self) -> anyhow::Result<impl Fn(File) -> anyhow::Result<()> + use<S>> {
        let Checkpoint { meta, state, transaction, recent_records } = self.state_machine.create_checkpoint().await?;
        let (database, cluster_id) = (self.database.clone(), self.network.config.cluster_id.clone());
        Ok(move |file| {
            let store = redb::Builder::new().set_cache_size(CACHE_BYTES).create_with_backend(UnsyncedFile(file))?;
            let (target, mut last_key) = (store.begin_write()?, None::<String>);
            initialize_tables(&target)?;
            loop {
                metaroute_policy::poll_cancellation();
                let records = database.detect_damage(|| read_record_batch(&transaction, last_key.as_deref()))?;
                let Some((key, _)) = records.last() else { break };
                last_key = Some(key.clone());
                write_records(&target, RECORDS, records)?;
            }
            write_snapshot(&target, &meta, &encode_value(&*state).into(), recent_records.clone())?;
            write_compacted_log(&target, meta.last_log_id.context("no entry is applied")?)?;
            write_value(&target, CLUSTER_ID_KEY, &cluster_id)?;
            Ok(target.commit()?)
        })
    }
}
