//! Immutable content-addressed values: inventories, event batches, policy sources and placements.
//!
//! Messages name blobs by hash, and a node fetches only those that it lacks.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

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
    pub fn compute(bytes: &[u8]) -> Self {
        Self { hash: *Sha256::digest(bytes).first_chunk().expect("SHA-256 has 32 bytes"), length: bytes.len() as u64 }
    }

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
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Bytes", into = "Bytes")]
pub struct Blob {
    id: BlobId,
    bytes: Bytes,
    /// The result of [`Self::decode_shared`], which clones share.
    value: Arc<OnceLock<Box<dyn Any + Send + Sync>>>,
}

impl Blob {
    /// Serializes and hashes `value`.
    pub fn encode(value: &impl Serialize) -> Self {
        encode_value(value).into()
    }

    /// As [`Self::encode`], and keeps `value` for [`Self::decode_shared`].
    pub fn from_value(value: impl Serialize + Send + Sync + 'static) -> Self {
        let Self { id, bytes, .. } = Self::encode(&value);
        Self { id, bytes, value: Arc::new(OnceLock::from(Box::new(postcard::Result::Ok(value)) as Box<_>)) }
    }

    /// As [`Self::decode`], but keeps the value as long as the blob. It suits policies and networks, whose clones share
    /// their parts.
    pub fn decode_shared<T: SharedValue>(&self) -> Result<T, BlobError> {
        match self.value.get_or_init(|| Box::new(postcard::from_bytes::<T>(&self.bytes))).downcast_ref() {
            Some(postcard::Result::<T>::Ok(value)) => Ok(value.clone()),
            _ => self.decode(),
        }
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

/// A type for [`Blob::decode_shared`].
pub trait SharedValue: Clone + DeserializeOwned + Send + Sync + 'static {}

impl<T: Clone + DeserializeOwned + Send + Sync + 'static> SharedValue for T {}

impl PartialEq for Blob {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Eq for Blob {}

impl Hash for Blob {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.id.hash(hasher);
    }
}

/// Serializes `value` with postcard.
pub fn encode_value(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("protocol types contain only sequences of known length").into()
}

impl From<Bytes> for Blob {
    fn from(bytes: Bytes) -> Self {
        Self { id: BlobId::compute(&bytes), bytes, value: Arc::default() }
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
#[serde(from = "BTreeMap<BlobId, Bytes>")]
pub struct BlobStore(BTreeMap<BlobId, Blob>);

impl From<BTreeMap<BlobId, Bytes>> for BlobStore {
    fn from(blobs: BTreeMap<BlobId, Bytes>) -> Self {
        blobs.into_iter().map(|(id, bytes)| Blob { id, bytes, value: Arc::default() }).collect()
    }
}

impl BlobStore {
    /// Adds `blob` and returns its identifier.
    pub fn insert(&mut self, blob: Blob) -> BlobId {
        self.0.entry(blob.id).or_insert(blob).id
    }

    pub fn contains(&self, id: BlobId) -> bool {
        self.0.contains_key(&id)
    }

    pub fn get(&self, id: BlobId) -> Option<Blob> {
        self.0.get(&id).cloned()
    }

    pub fn iter(&self) -> impl Iterator<Item = Blob> {
        self.0.values().cloned()
    }

    /// Deserializes the value of blob `id`.
    pub fn decode<T: DeserializeOwned>(&self, id: BlobId) -> Result<T, BlobError> {
        self.get(id).ok_or(BlobError::Missing(id))?.decode()
    }

    /// See [`Blob::decode_shared`].
    pub fn decode_shared<T: SharedValue>(&self, id: BlobId) -> Result<T, BlobError> {
        self.0.get(&id).ok_or(BlobError::Missing(id))?.decode_shared()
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
        request.read_chunk(&self.0.get(&request.blob)?.bytes)
    }
}

impl FromIterator<Blob> for BlobStore {
    fn from_iter<I: IntoIterator<Item = Blob>>(blobs: I) -> Self {
        Self(blobs.into_iter().map(|blob| (blob.id, blob)).collect())
    }
}
