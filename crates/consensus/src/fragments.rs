//! A large command is split over consecutive entries, so that the size of every entry is bounded.

use super::types::{CommandEntry, LogId};
use bytes::Bytes;
use metaroute_protocol::encode_value;
use metaroute_transport::decode_message;
use serde::{Deserialize, Serialize};
use std::io;

pub(crate) const MAX_FRAGMENT_BYTES: usize = 1 << 20;
/// These are appended at once, so that the leader's disk, the network and the followers' disks work at the same time.
pub(crate) const FRAGMENTS_PER_BATCH: usize = 8;
/// The `term` of a [`CommandEntry`] whose `command` is an encoded [`Fragment`]. No leader has this term.
const FRAGMENT_TAG: u64 = u64::MAX;

#[derive(Serialize, Deserialize)]
struct Fragment {
    term: u64,
    offset: usize,
    command_length: usize,
    bytes: Bytes,
}

/// Yields the entries for a non-empty `command`. It takes effect only if no other entry is between them.
pub(crate) fn split_command(term: u64, command: Bytes) -> impl Iterator<Item = CommandEntry> {
    let command_length = command.len();
    (0..command_length).step_by(MAX_FRAGMENT_BYTES).map(move |offset| {
        let bytes = command.slice(offset..command_length.min(offset + MAX_FRAGMENT_BYTES));
        CommandEntry { term: FRAGMENT_TAG, command: encode_value(&Fragment { term, offset, command_length, bytes }) }
    })
}

/// Reassembles commands from the applied entries.
#[derive(Default)]
pub(crate) struct Assembler {
    buffer: Vec<u8>,
    /// The index of the only entry that can continue `buffer`.
    next_index: u64,
}

pub(crate) enum Assembly {
    Complete(Bytes),
    /// Further fragments are expected.
    Incomplete,
    /// The entry is for another term, or continues an interrupted command.
    Discarded,
}

impl Assembler {
    pub(crate) fn add_command_entry(&mut self, log_id: LogId, command_entry: CommandEntry) -> io::Result<Assembly> {
        let (Self { mut buffer, next_index }, term) = (std::mem::take(self), log_id.leader_id.term);
        if command_entry.term != FRAGMENT_TAG {
            return Ok(if command_entry.term == term {
                Assembly::Complete(command_entry.command)
            } else {
                Assembly::Discarded
            });
        }
        let fragment: Fragment = decode_message(&command_entry.command)?;
        let is_continuation = fragment.offset == buffer.len() && log_id.index == next_index;
        if fragment.term != term || !(fragment.offset == 0 || is_continuation) {
            return Ok(Assembly::Discarded);
        }
        if fragment.offset == 0 {
            buffer = Vec::with_capacity(fragment.command_length);
        }
        buffer.extend_from_slice(&fragment.bytes);
        if buffer.len() == fragment.command_length {
            return Ok(Assembly::Complete(buffer.into()));
        }
        *self = Self { buffer, next_index: log_id.index + 1 };
        Ok(Assembly::Incomplete)
    }
}
