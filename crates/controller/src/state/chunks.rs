//! A version that is submitted whole enters the log once. Its commit names the chunks to archive instead of repeating them.

use std::collections::{BTreeSet, HashSet};

use metaroute_protocol::{Blob, BlobId, Bytes};

use super::{Change, State};

const KEY_PREFIX: &str = "chunk/";

/// The archive key of the own bytes of a node.
pub(crate) fn format_chunk_key(id: BlobId) -> String {
    format!("{KEY_PREFIX}{id:?}")
}

/// Returns the hash of the node that `change` archives whole.
fn parse_chunk_hash(change: &Change) -> Option<u128> {
    let Change::ArchiveRecord { key, .. } = change else { return None };
    u128::from_str_radix(key.strip_prefix(KEY_PREFIX)?, 16).ok()
}

impl State {
    /// Replaces those of `changes` that archive a node of the state's blobs by one [`Change::ArchiveChunks`].
    pub(crate) fn replace_stored_chunks(&self, mut changes: Vec<Change>) -> Vec<Change> {
        let nodes = self.find_nodes(&changes.iter().filter_map(parse_chunk_hash).collect());
        let hashes = BTreeSet::from_iter(nodes.iter().map(|node| node.id().get_hash()));
        changes.retain(|change| parse_chunk_hash(change).is_none_or(|hash| !hashes.contains(&hash)));
        changes.extend((!hashes.is_empty()).then_some(Change::ArchiveChunks(hashes)));
        changes
    }

    pub(super) fn list_chunk_records(&self, hashes: &BTreeSet<u128>) -> impl Iterator<Item = (String, Bytes)> {
        self.find_nodes(hashes).into_iter().map(|node| (format_chunk_key(node.id()), node.share_own_bytes()))
    }

    fn find_nodes(&self, hashes: &BTreeSet<u128>) -> Vec<Blob> {
        let (mut visited_hashes, mut nodes) = (HashSet::new(), Vec::new());
        for blob in self.blobs.iter().take_while(|_| !hashes.is_empty()) {
            let new_nodes = blob.list_new_nodes(&mut visited_hashes).into_iter();
            nodes.extend(new_nodes.filter(|node| hashes.contains(&node.id().get_hash())).cloned());
        }
        nodes
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use metaroute_policy::Sources;
    use metaroute_protocol::encode_value;

    use super::*;
    use crate::state::Command;

    #[test]
    fn command_archives_the_same_records_without_the_bytes_that_the_state_has() {
        let text: String = (0..50_000).map(|index| format!("deny rule_{index}\n")).collect();
        let [stored, other] = [&*text, "other"].map(|text| Blob::from_value(Sources::from_text("a.mr", text)));
        let state = State { blobs: [stored.clone()].into_iter().collect(), ..State::default() };
        let nodes = [&stored, &other].map(|blob| blob.list_new_nodes(&mut HashSet::new())).concat();
        let archive_node =
            |node: &&Blob| Change::ArchiveRecord { key: format_chunk_key(node.id()), value: node.share_own_bytes() };
        let changes = Vec::from_iter(nodes.iter().map(archive_node));
        let short_changes = state.replace_stored_chunks(changes.clone());
        assert!(100 * encode_value(&short_changes).len() < text.len());
        let [actual, expected] = [short_changes, changes].map(|changes| {
            BTreeMap::from_iter(state.clone().apply(Default::default(), Command { revision: 0, changes }))
        });
        assert_eq!(actual, expected);
    }
}
