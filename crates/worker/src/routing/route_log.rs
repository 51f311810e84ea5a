//! The routes of the active table on disk. A restarted worker continues from them, and its peers from their own routes of the same
//! convergence, so nothing is advertised again.
//!
//! The log is a cache. It is never synchronized, and is used only if it is intact and has the stored configuration. It is a
//! sequence of records, each with its length and a checksum. An *update* is the differences of the changed blocks, then an index.

use std::io::{self, Write};

use metaroute_engine::{BlockDifference, Checkpoint, CheckpointHeader, ShardSetup};
use metaroute_protocol::{BlobId, CompiledReference, Configuration, ShardId, encode_value};
use metaroute_transport::PROTOCOL_VERSION;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A log is replaced once it is this many times as long as its first update.
const MAX_GROWTH_FACTOR: usize = 2;
const BLOCK_TAG: u8 = 0;
const INDEX_TAG: u8 = 1;

/// Everything that determines the routes of a shard, besides its sessions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RoutesKey {
    protocol_version: String,
    shard: ShardId,
    configuration_id: BlobId,
    compiled: Option<CompiledReference>,
}

impl RoutesKey {
    pub(super) fn new(shard: ShardId, configuration: &Configuration, references: &[CompiledReference]) -> Self {
        Self {
            protocol_version: PROTOCOL_VERSION.to_owned(),
            shard,
            configuration_id: configuration.compute_id(),
            compiled: CompiledReference::find(references, configuration.sources),
        }
    }
}

/// The routes of a stable state. Cloning copies none.
#[derive(Clone)]
pub struct StableRoutes {
    pub(super) key: RoutesKey,
    pub(super) checkpoint: Checkpoint,
}

#[derive(Serialize, Deserialize)]
struct Index {
    key: RoutesKey,
    header: CheckpointHeader,
    /// For each block: the block of the previous update that it is derived from, and whether this update has a difference.
    blocks: Vec<(Option<usize>, bool)>,
}

/// Writes one log.
#[derive(Default)]
pub struct RouteLog {
    last_checkpoint: Option<Checkpoint>,
    first_length: usize,
    length: usize,
}

impl RouteLog {
    /// Appends an update. `open_log` gets true if the log must be empty first. After an error, the next update starts a new log.
    pub fn write_routes<W: Write>(
        &mut self,
        StableRoutes { key, checkpoint }: StableRoutes,
        open_log: impl FnOnce(bool) -> io::Result<W>,
    ) -> io::Result<()> {
        let old = self.last_checkpoint.take().filter(|_| self.length < MAX_GROWTH_FACTOR * self.first_length);
        let (mut writer, mut length, mut blocks) = (open_log(old.is_none())?, 0, Vec::new());
        for (old_index, difference) in checkpoint.list_differences(old.as_ref()) {
            blocks.push((old_index, difference.is_some()));
            length += difference.map_or(Ok(0), |difference| write_record(&mut writer, &(BLOCK_TAG, difference)))?;
        }
        length += write_record(&mut writer, &(INDEX_TAG, Index { key, header: checkpoint.create_header(), blocks }))?;
        writer.flush()?;
        (self.first_length, self.length) =
            if old.is_none() { (length, length) } else { (self.first_length, self.length + length) };
        self.last_checkpoint = Some(checkpoint);
        Ok(())
    }
}

/// Returns the number of bytes written.
fn write_record(writer: &mut impl Write, value: &impl Serialize) -> io::Result<usize> {
    let bytes = encode_value(value);
    let prefix = [bytes.len() as u64, xxh3_64(&bytes)].map(u64::to_le_bytes).concat();
    writer.write_all(&prefix).and_then(|()| writer.write_all(&bytes)).map(|()| prefix.len() + bytes.len())
}

/// Yields the records before the first one that is incomplete or damaged.
fn list_records(mut log: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let mut read_number = || Some(u64::from_le_bytes(log.split_off(..size_of::<u64>())?.try_into().ok()?));
        let (length, checksum) = (read_number()?, read_number()?);
        log.split_off(..length as usize).filter(|record| xxh3_64(record) == checksum)
    })
}

/// Returns the routes of the last complete update of `log`, if that has `key`. Only then is `build_setup` called.
pub(super) fn read_routes(
    log: &[u8],
    key: &RoutesKey,
    build_setup: impl FnOnce() -> Option<ShardSetup>,
) -> Option<Checkpoint> {
    // Each difference, and the position in this list of the one that it applies to.
    let mut differences: Vec<(&[u8], Option<usize>)> = Vec::new();
    let (mut pending_records, mut newest_differences, mut last) = (Vec::new(), Vec::<usize>::new(), None);
    for record in list_records(log) {
        let (&tag, bytes) = record.split_first()?;
        if tag == BLOCK_TAG {
            pending_records.push(bytes);
            continue;
        }
        let (Index { key, header, blocks }, mut records) =
            (postcard::from_bytes(bytes).ok()?, pending_records.drain(..));
        let find_newest = |(old_index, has_difference): (Option<usize>, bool)| {
            let old = old_index.and_then(|index| newest_differences.get(index).copied());
            if !has_difference {
                return old;
            }
            differences.push((records.next()?, old));
            Some(differences.len() - 1)
        };
        newest_differences = blocks.into_iter().map(find_newest).collect::<Option<_>>()?;
        last = Some((key, header));
    }
    let (_, header) = last.filter(|(last_key, _)| last_key == key)?;
    Checkpoint::decode(build_setup()?, header, |block| {
        let positions =
            std::iter::successors(newest_differences.get(block).copied(), |&position| differences[position].1);
        positions.map(|position| postcard::from_bytes::<BlockDifference>(differences[position].0).ok())
    })
}
