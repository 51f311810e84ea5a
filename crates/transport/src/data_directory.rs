//! A node's data directory, and the lock that shows that the node runs.

use crate::{ClusterConfig, NodeId, files::create_directory_durably};
use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use std::{
    fs::{File, TryLockError},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

const LOCK_FILE: &str = "node.lock";
/// The node holds the lock exclusively. Processes that inspect it hold it shared, for less than this.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);

/// Identifies one run of a node's process. It is random, so only equality has a meaning.
pub type BootId = u64;

/// The contents of the lock file.
#[derive(Serialize, Deserialize)]
struct Owner {
    cluster_id: String,
    id: NodeId,
    pid: u32,
    #[serde(rename = "incarnation")]
    boot_id: BootId,
}

/// A locked data directory. The lock is released on drop or when the process ends.
#[derive(Debug)]
pub struct DataDirectory {
    path: PathBuf,
    boot_id: BootId,
    _lock: File,
}

impl DataDirectory {
    /// Creates `path` if needed and locks it. Fails if it is in use, or belongs to another node or cluster.
    pub fn lock(path: &Path, config: &ClusterConfig, id: NodeId) -> anyhow::Result<Self> {
        let path = std::path::absolute(path)?;
        // TOML integers are signed.
        let boot_id = rand::random::<u64>() >> 1;
        let owner = Owner { cluster_id: config.cluster_id.clone(), id, pid: std::process::id(), boot_id };
        let lock = acquire_lock(&path, &owner).with_context(|| format!("cannot use data directory {}", path.display()));
        Ok(Self { _lock: lock?, path, boot_id })
    }

    /// The absolute path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// This process's boot ID.
    pub fn boot_id(&self) -> BootId {
        self.boot_id
    }
}

/// Returns the pid of the node that holds the lock of the data directory `path`, if one does.
pub fn find_running_pid(path: &Path) -> Option<u32> {
    let file = File::open(path.join(LOCK_FILE)).ok()?;
    let is_locked = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
    is_locked.then(|| read_owner(&file))?.map(|owner| owner.pid)
}

/// Returns the cluster ID of the node that last used the data directory `path`.
pub fn find_owner(path: &Path) -> Option<String> {
    read_owner(&File::open(path.join(LOCK_FILE)).ok()?).map(|owner| owner.cluster_id)
}

/// Returns true if process `boot_id` of the node whose data directory is `path` has ended. Returns false without that
/// evidence: the directory is locked, missing (as on another machine), or was last used by another process.
pub fn has_process_ended(path: &Path, boot_id: BootId) -> bool {
    let Ok(file) = File::open(path.join(LOCK_FILE)) else { return false };
    file.try_lock_shared().is_ok() && read_owner(&file).is_some_and(|owner| owner.boot_id == boot_id)
}

fn acquire_lock(path: &Path, owner: &Owner) -> anyhow::Result<File> {
    create_directory_durably(path, 0o700)?;
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path.join(LOCK_FILE))?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match file.try_lock() {
            Ok(()) => break,
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(5)),
            Err(TryLockError::WouldBlock) => bail!("another process holds {LOCK_FILE}"),
            Err(TryLockError::Error(error)) => return Err(error.into()),
        }
    }
    if let Some(Owner { cluster_id, id, .. }) = read_owner(&file) {
        ensure!(cluster_id == owner.cluster_id && id == owner.id, "it belongs to {id} of cluster {cluster_id}");
    }
    let text = toml::to_string(owner)?;
    file.write_all_at(text.as_bytes(), 0)?;
    file.set_len(text.len() as u64)?;
    file.sync_data()?;
    Ok(file)
}

fn read_owner(file: &File) -> Option<Owner> {
    toml::from_str(&io::read_to_string(file).ok()?).ok()
}
