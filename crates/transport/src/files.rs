//! Durable file replacement.

use anyhow::Context;
use std::{
    fs::{self, DirBuilder, File, Permissions},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::Path,
};

/// The permissions of a file without secrets.
pub const PUBLIC_MODE: u32 = 0o644;
pub(crate) const SECRET_MODE: u32 = 0o600;

/// Replaces the file at the absolute `path` atomically and durably, creating its directory if needed.
pub fn write_durably(path: &Path, contents: &str, mode: u32) -> anyhow::Result<()> {
    let write_file = || -> io::Result<()> {
        let directory = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
        create_directory_durably(directory, 0o777)?;
        let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(directory)?;
        file.write_all(contents.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(directory)?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

/// Creates the absolute `path` and its missing parents. A new directory is durable only once its parent is synced.
pub(crate) fn create_directory_durably(path: &Path, mode: u32) -> io::Result<()> {
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(mode).create(path)?;
    path.ancestors().skip(1).take(missing_count).try_for_each(|parent| File::open(parent)?.sync_all())
}

pub(crate) fn read_text(path: &Path) -> anyhow::Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
