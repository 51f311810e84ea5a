//! Policies and inventories in the archive. Each is cut into content-defined chunks, and a chunk is stored once, so a
//! small edit adds one or two chunks however large its file is.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use fastcdc::v2020::FastCDC;
use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{Blob, BlobId, Bytes, encode_value};
use quick_cache::sync::Cache;

use super::HistoryReader;

const AVERAGE_CHUNK_BYTES: u32 = 32 << 10;

/// The edits of a burst have a few bases in common.
static RECENT_CONTENTS: LazyLock<Cache<BlobId, Blob>> = LazyLock::new(|| Cache::new(2));

/// The archive key of a blob, whose value is the list of its chunks' IDs in postcard.
fn format_content_key(id: BlobId) -> String {
    format!("content/{id:?}")
}

fn format_chunk_key(id: BlobId) -> String {
    format!("chunk/{id:?}")
}

impl HistoryReader<'_> {
    pub(crate) fn read_content(&self, id: BlobId) -> ApiResult<Blob> {
        if let Some(blob) = self.state.blobs.get(id) {
            return Ok(blob);
        }
        RECENT_CONTENTS.get_or_insert_with(&id, || self.read_chunks(id))
    }

    fn read_chunks(&self, id: BlobId) -> ApiResult<Blob> {
        let create_error = || ApiError::internal(format!("the archive has no intact copy of blob {id:?}"));
        let read_record = |key: String| self.read_bytes(&key)?.ok_or_else(create_error);
        let chunk_ids: Vec<BlobId> =
            postcard::from_bytes(&read_record(format_content_key(id))?).map_err(ApiError::internal)?;
        let mut bytes = Vec::with_capacity(id.length as usize);
        for chunk_id in chunk_ids {
            bytes.extend_from_slice(&read_record(format_chunk_key(chunk_id))?);
        }
        Some(Blob::from(Bytes::from(bytes))).filter(|blob| blob.id() == id).ok_or_else(create_error)
    }

    /// Adds to `records` what the archive lacks of `blob`.
    pub(crate) fn add_content(&self, blob: &Blob, records: &mut BTreeMap<String, Bytes>) -> ApiResult<()> {
        if self.read_bytes(&format_content_key(blob.id()))?.is_some() {
            return Ok(());
        }
        let mut chunk_ids = Vec::new();
        for chunk in FastCDC::new(blob.bytes(), AVERAGE_CHUNK_BYTES / 4, AVERAGE_CHUNK_BYTES, AVERAGE_CHUNK_BYTES * 4) {
            let chunk = Blob::from(blob.bytes().slice(chunk.offset..chunk.offset + chunk.length));
            if self.read_bytes(&format_chunk_key(chunk.id()))?.is_none() {
                records.insert(format_chunk_key(chunk.id()), chunk.bytes().clone());
            }
            chunk_ids.push(chunk.id());
        }
        records.insert(format_content_key(blob.id()), encode_value(&chunk_ids));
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
        for blob in blobs.each_ref().map(Blob::encode) {
            let mut records = BTreeMap::new();
            HistoryReader { environment: &archive, state }.add_content(&blob, &mut records).unwrap();
            stored_percentages.push(100 * records.values().map(Bytes::len).sum::<usize>() / blob.bytes().len());
            archive.extend(records);
            assert_eq!(HistoryReader { environment: &archive, state }.read_content(blob.id()), Ok(blob));
        }
        assert!(matches!(stored_percentages[..], [100, 0..5]), "{stored_percentages:?}");
    }
}
