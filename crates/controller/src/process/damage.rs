//! Recovery from damage that a running controller finds in its database.

use super::Controller;
use anyhow::Context;
use metaroute_api::ApiError;
use metaroute_consensus::DATABASE_FILE_NAME;
use metaroute_protocol::Timestamp;
use std::{env, fs, os::unix::process::CommandExt, process::Command};

impl Controller {
    /// Once the cluster can do without a damaged database, renames it and restarts this process, which then catches up
    /// like any controller with an empty disk. Returns only an error.
    pub(super) async fn replace_damaged_database(&self) -> anyhow::Result<()> {
        self.consensus.wait_until_replaceable().await;
        let path = self.data_directory.join(DATABASE_FILE_NAME);
        let new_path = path.with_extension(format!("damaged-{}.redb", Timestamp::now().as_millisecond()));
        tracing::error!(new_path = %new_path.display(), "renaming the damaged database and restarting");
        fs::rename(&path, new_path).with_context(|| format!("cannot rename {}", path.display()))?;
        Err(Command::new(env::current_exe()?).args(env::args_os().skip(1)).exec()).context("cannot restart the process")
    }

    /// Converts the error of a read of the database. After damage the client retries, and reaches the next leader.
    pub(super) fn convert_read_error(&self, error: anyhow::Error) -> ApiError {
        if self.consensus.is_damaged() {
            return ApiError::unavailable(format!("{}: {error:#}", self.id));
        }
        ApiError::internal(error)
    }
}
