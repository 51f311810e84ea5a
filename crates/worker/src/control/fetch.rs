//! Downloads of missing blobs, one chunk at a time, with retries that rotate through the sources.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use metaroute_protocol::{Blob, BlobId, Chunk, ChunkRequest, ControllerId, WorkerId};

/// The first timeout of a chunk request. It doubles with each retry, up to `MAX_BACKOFF_EXPONENT` times.
const RETRY_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_BACKOFF_EXPONENT: u32 = 3;

/// A node that may have a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Source {
    Controller(ControllerId),
    Peer(WorkerId),
}

#[derive(Debug, Default)]
struct Download {
    bytes: Vec<u8>,
    /// Timeouts since the last chunk arrived.
    retry_count: u32,
    source: Option<Source>,
    /// `None` while no request is outstanding.
    deadline: Option<Duration>,
}

#[derive(Debug, Default)]
pub(super) struct Fetcher {
    downloads: BTreeMap<BlobId, Download>,
}

impl Fetcher {
    /// Returns the requests to send now. `missing` lists the sources of each needed blob, best first.
    pub(super) fn poll_requests(
        &mut self,
        now: Duration,
        missing: &BTreeMap<BlobId, Vec<Source>>,
    ) -> Vec<(Source, ChunkRequest)> {
        self.downloads.retain(|blob, _| missing.contains_key(blob));
        let poll_request = |(&blob, sources): (&BlobId, &Vec<Source>)| {
            let download = self.downloads.entry(blob).or_default();
            let current_index = sources.iter().position(|&source| Some(source) == download.source);
            let index = match (current_index, download.deadline) {
                (None, _) => 0,
                (Some(index), None) => index,
                (Some(_), Some(deadline)) if now < deadline => return None,
                (Some(index), Some(_)) => {
                    download.retry_count += 1;
                    (index + 1) % sources.len()
                }
            };
            download.source = sources.get(index).copied();
            download.deadline = Some(now + RETRY_TIMEOUT * (1 << download.retry_count.min(MAX_BACKOFF_EXPONENT)));
            Some((download.source?, ChunkRequest { blob, offset: download.bytes.len() as u64 }))
        };
        missing.iter().filter_map(poll_request).collect()
    }

    /// Returns the blob that `chunk` completes. Corrupt content has another identifier, so it is fetched again.
    pub(super) fn handle_chunk(&mut self, chunk: Chunk) -> Option<Blob> {
        let ChunkRequest { blob, offset } = chunk.request;
        let download = self.downloads.get_mut(&blob).filter(|download| download.bytes.len() as u64 == offset)?;
        download.bytes.extend_from_slice(&chunk.bytes);
        (download.retry_count, download.deadline) = (0, None);
        if (download.bytes.len() as u64) < blob.length {
            return None;
        }
        Some(Bytes::from(self.downloads.remove(&blob)?.bytes.into_boxed_slice()).into())
    }
}
