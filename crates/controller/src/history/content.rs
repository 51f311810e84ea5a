//! Policies and inventories in the archive. Each node of their trees is stored once, so a small edit adds one or two
//! chunks however large its file is.

use std::collections::{BTreeMap, HashSet};
use std::sync::LazyLock;

use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{Blob, BlobId, Bytes};
use quick_cache::sync::Cache;

use super::HistoryReader;

/// The edits of a burst have a few bases in common.
static RECENT_CONTENTS: LazyLock<Cache<BlobId, Blob>> = LazyLock::new(|| Cache::new(2));

/// In database formats 3 and 4, the archive key of a blob, whose value is the list of its chunks' IDs in postcard.
fn format_chunk_list_key(id: BlobId) -> String {
    format!("content/{id:?}")
}

/// The archive key of the own bytes of a node.
fn format_chunk_key(id: BlobId) -> String {
    format!("chunk/{id:?}")
}

impl HistoryReader<'_> {
    pub(crate) fn read_content(&self, id: BlobId) -> ApiResult<Blob> {
        if let Some(blob) = self.state.blobs.get(id) {
            return Ok(blob);
        }
        let create_error = || ApiError::internal(format!("the archive has no intact copy of blob {id:?}"));
        RECENT_CONTENTS.get_or_insert_with(&id, || self.read_chunks(id)?.ok_or_else(create_error))
    }

    fn read_chunks(&self, id: BlobId) -> ApiResult<Option<Blob>> {
        let mut result = Ok(());
        let mut read_chunk = |id| self.read_bytes(&format_chunk_key(id)).map_err(|error| result = Err(error)).ok()?;
        let blob = match self.read_bytes(&format_chunk_list_key(id))? {
            Some(list) => {
                let chunk_ids: Vec<BlobId> = postcard::from_bytes(&list).map_err(ApiError::internal)?;
                let chunks: Option<Vec<_>> = chunk_ids.into_iter().map(read_chunk).collect();
                chunks.map(|chunks| Blob::from(Bytes::from(chunks.concat()))).filter(|blob| blob.id() == id)
            }
            None => Blob::assemble_nodes(id, &self.list_committed_blobs(), |node, _| Some(read_chunk(node)?.into())),
        };
        result.map(|()| blob)
    }

    fn list_committed_blobs(&self) -> Vec<Blob> {
        self.state.get_committed_policy().into_iter().chain(self.state.get_committed_inventory()).collect()
    }

    fn is_archived(&self, id: BlobId) -> ApiResult<bool> {
        Ok(self.read_bytes(&format_chunk_list_key(id))?.is_some() || self.read_bytes(&format_chunk_key(id))?.is_some())
    }

    /// Adds to `records` what the archive lacks of `blobs` and of the committed version, which database formats 1 and 2 have
    /// only in the state.
    pub(crate) fn add_contents<'a>(
        &self,
        blobs: impl IntoIterator<Item = &'a Blob>,
        records: &mut BTreeMap<String, Bytes>,
    ) -> ApiResult<()> {
        let mut known_hashes = HashSet::new();
        for blob in self.list_committed_blobs().into_iter().chain(blobs.into_iter().cloned()) {
            let nodes = blob.list_new_nodes(&mut known_hashes);
            if nodes.is_empty() || self.is_archived(blob.id())? {
                continue;
            }
            for node in nodes {
                if self.read_bytes(&format_chunk_key(node.id()))?.is_none() {
                    records.insert(format_chunk_key(node.id()), Bytes::copy_from_slice(node.get_own_bytes()));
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
    use metaroute_protocol::Timestamp;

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
}
