//! Immutable content-addressed values: inventories, event batches, policy sources and placements.
//!
//! Messages name blobs by hash, and a node fetches only those that it lacks.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, Mutex, OnceLock, PoisonError, Weak};

use bytes::Bytes;
use metaroute_policy::{TextChunk, hash_content};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::SharedValue;

/// Blobs are transferred in chunks of this many bytes. A relay passes each on as soon as it has arrived.
pub const CHUNK_LENGTH: u64 = 128 << 10;
/// The leader sends a blob up to this length to each worker. A longer one goes to one worker, and the others relay it.
pub const MAX_DIRECT_LENGTH: u64 = 32 << 10;

/// The first 16 bytes of the SHA-256 of a blob's own bytes, and its length with its children.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobId {
    hash: [u8; 16],
    pub length: u64,
}

impl BlobId {
    pub fn compute(bytes: &[u8]) -> Self {
        Self::new(hash_content(bytes), bytes.len() as u64)
    }

    pub(crate) fn new(hash: u128, length: u64) -> Self {
        Self { hash: hash.to_be_bytes(), length }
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

/// An encoded value and its identifier: a leaf, or a tree of other blobs. Cloning is cheap.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Bytes", into = "Bytes")]
pub struct Blob(Arc<Node>);

struct Node {
    id: BlobId,
    content: NodeContent,
    children: Vec<Blob>,
    /// The offset after each child, from the start of this node.
    child_ends: Vec<u64>,
    /// The result of [`Blob::decode_shared`].
    value: OnceLock<Box<dyn Any + Send + Sync>>,
}

enum NodeContent {
    Bytes(Bytes),
    /// Shares its memory with the decoded policies.
    Text(TextChunk),
}

impl Blob {
    /// Serializes and hashes `value`, as a leaf.
    pub fn encode(value: &impl Serialize) -> Self {
        Self::from_node(encode_value(value), Vec::new())
    }

    /// Builds the tree of `value`, and keeps `value` for [`Self::decode_shared`].
    pub fn from_value(value: impl SharedValue) -> Self {
        Self::build_with_value(Arc::new(value))
    }

    /// As [`Self::from_value`], without a copy. It takes no time while an earlier result for `value` is in memory.
    pub fn from_arc<T: SharedValue>(value: Arc<T>) -> Self {
        static RESULTS: Mutex<Vec<(usize, Weak<Node>)>> = Mutex::new(Vec::new());
        let lock_results = || RESULTS.lock().unwrap_or_else(PoisonError::into_inner);
        // A blob keeps its value, so no other value has that address.
        let address = Arc::as_ptr(&value).addr();
        let earlier = lock_results().iter().filter(|result| result.0 == address).find_map(|result| result.1.upgrade());
        earlier.map(Self).unwrap_or_else(|| {
            let blob = Self::build_with_value(value);
            let mut results = lock_results();
            results.retain(|result| result.1.strong_count() > 0);
            results.push((address, Arc::downgrade(&blob.0)));
            blob
        })
    }

    fn build_with_value(value: Arc<impl SharedValue>) -> Self {
        let blob = value.build_tree();
        blob.0.value.get_or_init(|| Box::new(Some(value)));
        blob
    }

    pub(crate) fn from_node(bytes: Bytes, children: Vec<Self>) -> Self {
        let mut id = BlobId::compute(&bytes);
        let append_child = |child: &Self| {
            id.length += child.id().length;
            id.length
        };
        let (child_ends, content) = (children.iter().map(append_child).collect(), NodeContent::Bytes(bytes));
        Self(Arc::new(Node { id, content, children, child_ends, value: OnceLock::new() }))
    }

    pub(crate) fn from_text(text: TextChunk) -> Self {
        let id = BlobId::new(text.id(), text.len() as u64);
        let (children, child_ends, value) = Default::default();
        Self(Arc::new(Node { id, content: NodeContent::Text(text), children, child_ends, value }))
    }

    pub(crate) fn from_leaf(bytes: Vec<u8>) -> Self {
        match String::from_utf8(bytes) {
            Ok(text) => Self::from_text(text.into()),
            Err(error) => Self::from_node(error.into_bytes().into(), Vec::new()),
        }
    }

    /// The inverse of [`Self::from_value`]. It keeps the value as long as the blob.
    pub fn decode_shared<T: SharedValue>(&self) -> Result<T, BlobError> {
        self.decode_arc().map(Arc::unwrap_or_clone)
    }

    /// As [`Self::decode_shared`], without a copy.
    pub fn decode_arc<T: SharedValue>(&self) -> Result<Arc<T>, BlobError> {
        let decode = || T::decode_tree(self).map(Arc::new);
        let cached = self.0.value.get_or_init(|| Box::new(decode())).downcast_ref::<Option<Arc<T>>>();
        cached
            .cloned()
            .unwrap_or_else(decode)
            .ok_or(BlobError::Malformed(self.id(), postcard::Error::DeserializeBadEncoding))
    }

    pub fn id(&self) -> BlobId {
        self.0.id
    }

    /// Returns the content of a leaf, or the header of a tree.
    pub fn get_own_bytes(&self) -> &[u8] {
        match &self.0.content {
            NodeContent::Bytes(bytes) => bytes,
            NodeContent::Text(text) => text.as_bytes(),
        }
    }

    /// As [`Self::get_own_bytes`], without a copy.
    pub fn share_own_bytes(&self) -> Bytes {
        struct OwnBytes(Blob);
        impl AsRef<[u8]> for OwnBytes {
            fn as_ref(&self) -> &[u8] {
                self.0.get_own_bytes()
            }
        }
        Bytes::from_owner(OwnBytes(self.clone()))
    }

    pub(crate) fn get_text(&self) -> Option<&TextChunk> {
        if let NodeContent::Text(text) = &self.0.content { Some(text) } else { None }
    }

    pub(crate) fn children(&self) -> &[Self] {
        &self.0.children
    }

    pub(crate) fn child_ends(&self) -> &[u64] {
        &self.0.child_ends
    }

    /// The inverse of [`Self::encode`].
    pub fn decode<T: DeserializeOwned>(&self) -> Result<T, BlobError> {
        postcard::from_bytes(self.get_own_bytes()).map_err(|error| BlobError::Malformed(self.id(), error))
    }
}

impl PartialEq for Blob {
    fn eq(&self, other: &Self) -> bool {
        self.id() == other.id()
    }
}

impl Eq for Blob {}

impl Hash for Blob {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.id().hash(hasher);
    }
}

/// Serializes `value` with postcard.
pub fn encode_value(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("protocol types contain only sequences of known length").into()
}

impl fmt::Debug for Blob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id().fmt(formatter)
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
        blobs.into_values().map(Blob::from).collect()
    }
}

impl BlobStore {
    /// Adds `blob` and returns its identifier.
    pub fn insert(&mut self, blob: Blob) -> BlobId {
        self.0.entry(blob.id()).or_insert(blob).id()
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

    /// See [`Blob::decode_arc`].
    pub fn decode_arc<T: SharedValue>(&self, id: BlobId) -> Result<Arc<T>, BlobError> {
        self.0.get(&id).ok_or(BlobError::Missing(id))?.decode_arc()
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
        let bytes =
            self.0.get(&request.blob)?.read_range(request.offset..request.offset.checked_add(request.length)?)?;
        Some(Chunk { request, bytes: bytes.into() })
    }
}

impl FromIterator<Blob> for BlobStore {
    fn from_iter<I: IntoIterator<Item = Blob>>(blobs: I) -> Self {
        Self(blobs.into_iter().map(|blob| (blob.id(), blob)).collect())
    }
}
