//! Downloads of missing blobs.
//!
//! The receiver controls the flow: it keeps a window of chunk requests outstanding. A request is repeated only when a
//! later answer shows that it was lost, or when the source is silent and another takes over. Either way the download
//! continues from the bytes that have arrived.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use metaroute_protocol::{Blob, BlobId, CHUNK_LENGTH, Chunk, ChunkRequest, ControllerId, Relay};

/// The bytes of one blob that are requested and have not arrived.
const WINDOW_LENGTH: u64 = 16 * CHUNK_LENGTH;
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// The silence after which the next source is asked. It doubles each time, up to `MAX_SOURCE_TIMEOUT`.
const FIRST_SOURCE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_SOURCE_TIMEOUT: Duration = Duration::from_secs(4);
/// How long the bytes of an abandoned download are kept, for a client that retries at a new leader.
const RETENTION_TIME: Duration = Duration::from_secs(30);

/// A node that may have a blob.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Source {
    Controller(ControllerId),
    Peer(Relay),
}

#[derive(Debug, Default)]
struct Download {
    bytes: Vec<u8>,
    source: Option<Source>,
    attempt: u32,
    /// The end of the last request of `attempt`.
    requested_length: u64,
    source_timeout: Duration,
    /// When `source` counts as silent.
    source_deadline: Duration,
    probe_time: Duration,
    /// When the download started, or any source last answered for it.
    answer_time: Duration,
    /// When the blob was last missing.
    poll_time: Duration,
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
        self.downloads.retain(|blob, download| {
            download.source.take_if(|_| !missing.contains_key(blob));
            now < download.poll_time + RETENTION_TIME
        });
        let mut requests = Vec::new();
        for (&blob, sources) in missing {
            let download = self.downloads.entry(blob).or_default();
            download.poll_time = now;
            download.select_source(now, sources);
            while let Some(source) = download.source.clone()
                && let Some(request) = download.poll_request(now, blob)
            {
                requests.push((source, request));
            }
        }
        requests
    }

    /// Returns the blob that `chunk` completes. Corrupt content has another identifier, so it is fetched again.
    pub(super) fn handle_chunk(&mut self, now: Duration, Chunk { request, bytes }: Chunk) -> Option<Blob> {
        let ChunkRequest { blob, offset, attempt, .. } = request;
        let download = self.downloads.get_mut(&blob)?;
        if offset == download.bytes.len() as u64 {
            download.bytes.reserve_exact((blob.length - offset) as usize);
            download.bytes.extend_from_slice(&bytes);
        }
        let is_complete = download.bytes.len() as u64 >= blob.length;
        if attempt == download.attempt {
            (download.answer_time, download.probe_time) = (now, now + PROBE_INTERVAL);
            if offset > download.bytes.len() as u64 {
                download.repeat_requests();
            }
            // The answers for other blobs may be queued behind this data.
            let source = download.source.clone();
            for (&id, other) in &mut self.downloads {
                if id == blob || (other.source == source && !bytes.is_empty()) {
                    other.source_deadline = now + other.source_timeout;
                }
            }
        }
        is_complete.then(|| self.downloads.remove(&blob))?.map(|download| Bytes::from(download.bytes).into())
    }

    /// Answers `request` from an incomplete download. A probe is answered only while a source answers too.
    pub(super) fn read_chunk(&self, now: Duration, request: ChunkRequest) -> Option<Chunk> {
        let download = self.downloads.get(&request.blob)?;
        if request.length > 0 {
            return request.read_chunk(&download.bytes);
        }
        (now < download.answer_time + MAX_SOURCE_TIMEOUT).then(|| Chunk { request, bytes: Bytes::new() })
    }

    /// Stops waiting for the sources that match.
    pub(super) fn expire_sources(&mut self, is_match: impl Fn(&Source) -> bool) {
        for download in self.downloads.values_mut().filter(|download| download.source.as_ref().is_some_and(&is_match)) {
            download.source_deadline = download.source_deadline.min(download.probe_time);
        }
    }
}

impl Download {
    /// Keeps a source that answers, even if it is no longer among `sources`.
    fn select_source(&mut self, now: Duration, sources: &[Source]) {
        if self.source.is_none() {
            (self.source_timeout, self.answer_time) = (FIRST_SOURCE_TIMEOUT, now);
        } else if now >= self.source_deadline {
            self.source_timeout = MAX_SOURCE_TIMEOUT.min(2 * self.source_timeout);
        } else {
            return;
        }
        self.source_deadline = now + self.source_timeout;
        let index = sources.iter().position(|source| Some(source) == self.source.as_ref());
        let next = sources.get(index.map_or(0, |index| (index + 1) % sources.len()));
        if next != self.source.as_ref() {
            self.source = next.cloned();
            self.repeat_requests();
        }
    }

    fn repeat_requests(&mut self) {
        (self.attempt, self.requested_length) = (self.attempt + 1, self.bytes.len() as u64);
    }

    fn poll_request(&mut self, now: Duration, blob: BlobId) -> Option<ChunkRequest> {
        let received_length = self.bytes.len() as u64;
        let offset = self.requested_length.max(received_length);
        let length = (blob.length.min(received_length + WINDOW_LENGTH) - offset).min(CHUNK_LENGTH);
        if length == 0 && now < self.probe_time {
            return None;
        }
        (self.requested_length, self.probe_time) = (offset + length, now + PROBE_INTERVAL);
        Some(ChunkRequest { blob, offset, length, attempt: self.attempt })
    }
}
