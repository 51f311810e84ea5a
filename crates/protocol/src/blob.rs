//! Immutable content-addressed values: inventories, event batches, policy sources and placements.
//!
//! Messages name blobs by hash, and a node fetches only those that it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Blobs are transferred in chunks of this many bytes. A relay passes each on as soon as it has arrived.
pub const CHUNK_LENGTH: u64 = 128 << 10;
/// The leader sends a blob up to this length to each worker. A longer one goes to one worker, and the others relay it.
pub const MAX_DIRECT_LENGTH: u64 = 32 << 10;

/// The first 16 bytes of a blob's SHA-256, and its length.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobId {
    hash: [u8; 16],
    pub length: u64,
}

impl BlobId {
    pub fn get_hash(self) -> u128 {
        u128::from_be_bytes(self.hash)
    }
}

impl fmt::Debug for BlobId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.get_hash())
    }
}

/// A postcard-encoded value and its identifier. Cloning is cheap.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Bytes", into = "Bytes")]
pub struct Blob {
    id: BlobId,
    bytes: Bytes,
}

impl Blob {
    /// Serializes and hashes `value`.
    pub fn encode(value: &impl Serialize) -> Self {
        encode_value(value).into()
    }

    pub fn id(&self) -> BlobId {
        self.id
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Deserializes the value.
    pub fn decode<T: DeserializeOwned>(&self) -> Result<T, BlobError> {
        postcard::from_bytes(&self.bytes).map_err(|error| BlobError::Malformed(self.id, error))
    }
}

/// Serializes `value` with postcard.
pub fn encode_value(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("protocol types contain only sequences of known length").into()
}

impl From<Bytes> for Blob {
    fn from(bytes: Bytes) -> Self {
        let hash = *Sha256::digest(&bytes).first_chunk().expect("SHA-256 has 32 bytes");
        Self { id: BlobId { hash, length: bytes.len() as u64 }, bytes }
    }
}

impl From<Blob> for Bytes {
    fn from(blob: Blob) -> Self {
        blob.bytes
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id.fmt(formatter)
    }
}

/// Why a blob's value is unavailable.
#[derive(Debug, thiserror::Error)]
pub enum BlobError {
    #[error("blob {0:?} is missing")]
    Missing(BlobId),
    #[error("blob {0:?} is malformed: {1}")]
    Malformed(BlobId, postcard::Error),
}

/// Asks for `length` bytes of `blob` from `offset`. A source answers in order, so the answer to a request of length 0,
/// called a probe, shows whether earlier chunks were lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkRequest {
    pub blob: BlobId,
    pub offset: u64,
    pub length: u64,
    /// How often the sender has repeated its requests for `blob`.
    pub attempt: u32,
}

/// The response to a [`ChunkRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub request: ChunkRequest,
    pub bytes: Bytes,
}

impl ChunkRequest {
    /// Answers the request from `bytes`, which start the blob, if they reach far enough.
    pub fn read_chunk(self, bytes: &[u8]) -> Option<Chunk> {
        let bytes = bytes.get(self.offset as usize..)?.get(..self.length as usize)?;
        Some(Chunk { request: self, bytes: Bytes::copy_from_slice(bytes) })
    }
}

/// A set of blobs in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlobStore(BTreeMap<BlobId, Bytes>);

impl BlobStore {
    /// Adds `blob` and returns its identifier.
    pub fn insert(&mut self, blob: Blob) -> BlobId {
        self.0.entry(blob.id).or_insert(blob.bytes);
        blob.id
    }

    pub fn contains(&self, id: BlobId) -> bool {
        self.0.contains_key(&id)
    }

    pub fn get(&self, id: BlobId) -> Option<Blob> {
        self.0.get(&id).map(|bytes| Blob { id, bytes: bytes.clone() })
    }

    pub fn iter(&self) -> impl Iterator<Item = Blob> {
        self.0.iter().map(|(&id, bytes)| Blob { id, bytes: bytes.clone() })
    }

    /// Deserializes the value of blob `id`.
    pub fn decode<T: DeserializeOwned>(&self, id: BlobId) -> Result<T, BlobError> {
        self.get(id).ok_or(BlobError::Missing(id))?.decode()
    }

    /// Returns the stored blobs among `ids`.
    pub fn select_blobs(&self, ids: impl IntoIterator<Item = BlobId>) -> Self {
        ids.into_iter().filter_map(|id| self.get(id)).collect()
    }

    /// Removes every blob that is not among `ids`.
    pub fn retain_blobs(&mut self, ids: impl IntoIterator<Item = BlobId>) {
        let ids: BTreeSet<_> = ids.into_iter().collect();
        self.0.retain(|id, _| ids.contains(id));
    }

    /// Answers `request`, if the blob is stored and the range is inside it.
    pub fn read_chunk(&self, request: ChunkRequest) -> Option<Chunk> {
        request.read_chunk(self.0.get(&request.blob)?)
    }
}

impl FromIterator<Blob> for BlobStore {
    fn from_iter<I: IntoIterator<Item = Blob>>(blobs: I) -> Self {
        Self(blobs.into_iter().map(|blob| (blob.id, blob.bytes)).collect())
    }
}
