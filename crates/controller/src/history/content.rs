//! Policies and inventories in the archive. Each node of their trees is stored once, if possible as a patch of the node that
//! it replaces. So an edit adds about the bytes that it changes, however large its file is and however many files there are.

use std::collections::{BTreeMap, HashSet};
use std::sync::LazyLock;

use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{Blob, BlobId, Bytes, NodePatch, encode_value};
use quick_cache::{Weighter, sync::Cache};

use super::{CACHED_BASE_COUNT, HistoryReader};
use crate::state::format_chunk_key;

/// Each blob has the number of bytes that it did not share with the committed version when it was read.
static RECENT_CONTENTS: LazyLock<Cache<BlobId, (Blob, u64), UnsharedBytes>> =
    LazyLock::new(|| Cache::with_weighter(CACHED_BASE_COUNT, CACHE_CAPACITY_BYTES, UnsharedBytes));
const CACHE_CAPACITY_BYTES: u64 = 256 << 20;

/// Gives the cache room for at least two blobs, and for at most [`CACHED_BASE_COUNT`].
#[derive(Clone)]
struct UnsharedBytes;

impl Weighter<BlobId, (Blob, u64)> for UnsharedBytes {
    fn weight(&self, _: &BlobId, &(_, byte_count): &(Blob, u64)) -> u64 {
        byte_count.clamp(CACHE_CAPACITY_BYTES / CACHED_BASE_COUNT as u64, CACHE_CAPACITY_BYTES / 2)
    }
}

/// Bounds the records that the read of one node takes.
const MAX_PATCH_CHAIN_LENGTH: usize = 32;

/// In database formats 3 and 4, the archive key of a blob, whose value is the list of its chunks' IDs in postcard.
fn format_chunk_list_key(id: BlobId) -> String {
    format!("content/{id:?}")
}

/// The archive key of a node that is stored as a [`NodePatch`], in postcard. Database format 7 added it.
fn format_patch_key(id: BlobId) -> String {
    format!("chunk-patch/{id:?}")
}

impl HistoryReader<'_> {
    pub(crate) fn read_content(&self, id: BlobId) -> ApiResult<Blob> {
        if let Some(blob) = self.state.blobs.get(id) {
            return Ok(blob);
        }
        let create_error = || ApiError::internal(format!("the archive has no intact copy of blob {id:?}"));
        RECENT_CONTENTS.get_or_insert_with(&id, || self.read_chunks(id)?.ok_or_else(create_error)).map(|(blob, _)| blob)
    }

    /// Also returns the number of bytes that it has read.
    fn read_chunks(&self, id: BlobId) -> ApiResult<Option<(Blob, u64)>> {
        let (mut result, mut byte_count) = (Ok(()), 0);
        let mut read_chunk = |id| {
            let (bytes, _) = self.read_node(id).map_err(|error| result = Err(error)).ok()??;
            byte_count += bytes.len() as u64;
            Some(bytes)
        };
        let blob = match self.read_bytes(&format_chunk_list_key(id))? {
            Some(list) => {
                let chunk_ids: Vec<BlobId> = postcard::from_bytes(&list).map_err(ApiError::internal)?;
                let chunks: Option<Vec<_>> = chunk_ids.into_iter().map(read_chunk).collect();
                chunks.map(|chunks| Blob::from(Bytes::from(chunks.concat()))).filter(|blob| blob.id() == id)
            }
            None => Blob::assemble_nodes(id, &self.list_committed_blobs(), |node, _| read_chunk(node)),
        };
        result.map(|()| blob.zip(Some(byte_count)))
    }

    /// Returns the own bytes of node `id`, and the number of patches that gave them.
    fn read_node(&self, mut id: BlobId) -> ApiResult<Option<(Vec<u8>, usize)>> {
        let mut patches: Vec<NodePatch> = Vec::new();
        // The chain has no cycle: a patch is computed while the archive has its old node and lacks its new one.
        loop {
            if let Some(bytes) = self.read_bytes(&format_chunk_key(id))? {
                let bytes = patches.iter().try_rfold(Vec::from(bytes), |bytes, patch| patch.apply(&bytes));
                return Ok(bytes.map(|bytes| (bytes, patches.len())));
            }
            let Some(record) = self.read_bytes(&format_patch_key(id))? else { return Ok(None) };
            let patch: NodePatch = postcard::from_bytes(&record).map_err(ApiError::internal)?;
            id = patch.old;
            patches.push(patch);
        }
    }

    fn has_node(&self, id: BlobId) -> ApiResult<bool> {
        Ok(self.read_bytes(&format_chunk_key(id))?.is_some() || self.read_bytes(&format_patch_key(id))?.is_some())
    }

    /// Returns the key and the value for `node`: a patch of one of `old_nodes` if that saves half, or else its own bytes.
    fn encode_node<'a>(&self, node: &Blob, old_nodes: impl Iterator<Item = &'a Blob>) -> ApiResult<(String, Bytes)> {
        for old in old_nodes {
            let patch = encode_value(&NodePatch::compute(old, node));
            if 2 * patch.len() < node.get_own_bytes().len()
                && self.read_node(old.id())?.is_some_and(|(_, patch_count)| patch_count < MAX_PATCH_CHAIN_LENGTH)
            {
                return Ok((format_patch_key(node.id()), patch));
            }
        }
        Ok((format_chunk_key(node.id()), node.share_own_bytes()))
    }

    fn list_committed_blobs(&self) -> Vec<Blob> {
        self.state.get_committed_policy().into_iter().chain(self.state.get_committed_inventory()).collect()
    }

    fn is_archived(&self, id: BlobId) -> ApiResult<bool> {
        Ok(self.read_bytes(&format_chunk_list_key(id))?.is_some() || self.has_node(id)?)
    }

    /// Adds to `records` what the archive lacks of `blobs` and of the committed version, which database formats 1 and 2 have
    /// only in the state.
    pub(crate) fn add_contents<'a>(
        &self,
        blobs: impl IntoIterator<Item = &'a Blob>,
        records: &mut BTreeMap<String, Bytes>,
    ) -> ApiResult<()> {
        let (mut known_hashes, committed_blobs) = (HashSet::new(), self.list_committed_blobs());
        for blob in committed_blobs.iter().cloned().chain(blobs.into_iter().cloned()) {
            let nodes = blob.list_new_nodes(&mut known_hashes);
            if nodes.is_empty() || self.is_archived(blob.id())? {
                continue;
            }
            let replaced_nodes = Vec::from_iter(committed_blobs.iter().map(|old| blob.find_replaced_nodes(old)));
            for node in nodes {
                if !self.has_node(node.id())? {
                    let old_nodes = replaced_nodes.iter().filter_map(|nodes| nodes.get(&node.id()).copied());
                    records.extend([self.encode_node(node, old_nodes)?]);
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{leader::Environment, state::State};
    use metaroute_protocol::{Configuration, Manifest, NetworkReference, Timestamp};

    impl Environment for BTreeMap<String, Bytes> {
        fn read_record(&self, key: &str) -> std::io::Result<Option<Bytes>> {
            Ok(self.get(key).cloned())
        }

        fn get_timestamp(&self) -> Timestamp {
            Timestamp::UNIX_EPOCH
        }
    }

    #[test]
    fn an_insertion_stores_only_the_chunks_around_it() {
        let old: Vec<_> = (0..200_000).map(|index| format!("deny rule_{index}\n")).collect();
        let blobs = [old.concat(), [old[..90_000].concat(), "deny new\n".into(), old[90_000..].concat()].concat()];
        let (mut archive, state, mut stored_percentages) = (BTreeMap::new(), &State::default(), Vec::new());
        for blob in blobs.map(|text| Blob::from_value(metaroute_policy::Sources::from_text("a.mr", text))) {
            let mut records = BTreeMap::new();
            HistoryReader { environment: &archive, state }.add_contents([&blob], &mut records).unwrap();
            stored_percentages.push(100 * records.values().map(Bytes::len).sum::<usize>() / blob.id().length as usize);
            archive.extend(records);
            assert_eq!(HistoryReader { environment: &archive, state }.read_content(blob.id()), Ok(blob));
        }
        assert!(matches!(stored_percentages[..], [100, 0..5]), "{stored_percentages:?}");
    }

    #[test]
    fn edits_of_a_policy_with_many_files_store_about_their_own_bytes() {
        const EDIT_COUNT: usize = 2 * MAX_PATCH_CHAIN_LENGTH + 10;
        let mut files = BTreeMap::from_iter((0..1000).map(|index| (format!("{index}.txt"), format!("# {index}\n"))));
        let mut lines = Vec::from_iter((0..9000).map(|index| format!("deny rule_{index}\n")));
        let (mut archive, mut state, mut blobs, mut edit_bytes) = (BTreeMap::new(), State::default(), Vec::new(), 0);
        let inventory = state.blobs.insert(Blob::encode(&"inventory"));
        for index in 0..=EDIT_COUNT {
            lines.insert(100 * index, format!("deny new_{index}\n"));
            files.insert("500.mr".to_owned(), lines.concat());
            files.insert(format!("{}-new.txt", index / 4), format!("# new {index}\n"));
            let blob = Blob::from_value(metaroute_policy::Sources::new("500.mr", files.clone()));
            let mut records = BTreeMap::new();
            HistoryReader { environment: &archive, state: &state }.add_contents([&blob], &mut records).unwrap();
            edit_bytes += if index == 0 { 0 } else { records.values().map(Bytes::len).sum() };
            archive.extend(records);
            let (sources, network) =
                (state.blobs.insert(blob.clone()), NetworkReference { inventory, event_batches: Vec::new() });
            let configuration = Configuration { version: 1, sources, epoch: 1, network, placement: inventory };
            state.manifest = Some(Manifest { position: Default::default(), configuration });
            blobs.push(blob);
        }
        assert!(edit_bytes / EDIT_COUNT < 4096, "an edit stores {} bytes", edit_bytes / EDIT_COUNT);
        let history = HistoryReader { environment: &archive, state: &State::default() };
        let patch_counts = blobs.iter().map(|blob| history.read_node(blob.id()).unwrap().unwrap().1);
        assert_eq!(patch_counts.max(), Some(MAX_PATCH_CHAIN_LENGTH));
        for blob in blobs {
            assert_eq!(history.read_chunks(blob.id()).unwrap().unwrap().0, blob);
        }
    }
}
