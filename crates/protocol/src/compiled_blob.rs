//! A compiled policy as a blob. The leader compiles each edit once, and workers decode the parts that have changed.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use metaroute_policy::ir::{CompiledPolicy, Encoded, EncodedNode, PolicySummary};
use metaroute_policy::{Policy, Sources, compile, memo};
use serde::{Deserialize, Serialize};

use crate::{Blob, BlobId};

/// The number of compiled versions that a node keeps: those of a burst of edits, and their bases. They share most of their memory.
pub const RETAINED_VERSION_COUNT: usize = 32;

/// States that blob `compiled` is the [`CompiledPolicy`] of blob `sources`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CompiledReference {
    pub sources: BlobId,
    pub compiled: BlobId,
    /// See [`PolicySummary::needs_sources`].
    pub needs_sources: bool,
}

impl CompiledReference {
    /// `compiled` is the result of [`Blob::compile_policy`] for blob `sources`.
    pub fn new(sources: BlobId, compiled: &Blob) -> Self {
        let needs_sources = PolicySummary::decode(compiled).is_none_or(|summary| summary.needs_sources);
        Self { sources, compiled: compiled.id(), needs_sources }
    }

    /// Returns the first of `references` that is for blob `sources`.
    pub fn find(references: &[Self], sources: BlobId) -> Option<Self> {
        references.iter().copied().find(|reference| reference.sources == sources)
    }

    /// Lists the blobs that a worker needs to run the policy of blob `sources`.
    pub fn list_policy_blobs(references: &[Self], sources: BlobId) -> impl Iterator<Item = BlobId> + use<> {
        let reference = Self::find(references, sources);
        let sources = reference.is_none_or(|reference| reference.needs_sources).then_some(sources);
        reference.map(|reference| reference.compiled).into_iter().chain(sources)
    }

    /// Returns the value that stands for the sources on a worker: see [`CompiledPolicy::get_key`].
    pub fn create_key(self) -> Arc<Sources> {
        Sources::from_text(format!("{:?} compiled to {:?}", self.sources, self.compiled), "").into()
    }
}

/// The least recently used first.
static ENTRIES: Mutex<Vec<Arc<Entry>>> = Mutex::new(Vec::new());

struct Entry {
    /// [`memo::get_generation`], and the blob of the sources.
    key: (u64, BlobId),
    encoded: Encoded<Blob>,
}

impl EncodedNode for Blob {
    fn from_leaf(bytes: Vec<u8>) -> Self {
        Self::from_node(bytes.into_boxed_slice().into(), Vec::new())
    }

    fn from_children(children: Vec<Self>) -> Self {
        Self::from_children(children)
    }

    fn get_hash(&self) -> u128 {
        self.id().get_hash()
    }

    fn get_bytes(&self) -> &[u8] {
        self.get_own_bytes()
    }

    fn children(&self) -> &[Self] {
        self.children()
    }
}

fn lock_entries() -> MutexGuard<'static, Vec<Arc<Entry>>> {
    ENTRIES.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Blob {
    /// Returns the [`CompiledPolicy`] of the [`Sources`] in this blob, unless they have an error. The result for a recent
    /// version takes no time.
    pub fn compile_policy(&self) -> Option<Self> {
        self.compile_policy_with(|sources| compile(sources).ok())
    }

    /// As [`Self::compile_policy`], which later returns the same result. Tests pass a faulty `compiler`.
    pub fn compile_policy_with(&self, compiler: impl FnOnce(&Sources) -> Option<Policy>) -> Option<Self> {
        let key = (memo::get_generation(), self.id());
        let cached = lock_entries().iter().find(|entry| entry.key == key).cloned();
        let entry = cached.or_else(|| {
            let sources: Arc<Sources> = self.decode_arc().ok()?;
            Some(Arc::new(Entry { key, encoded: CompiledPolicy::new(compiler(&sources)?.into()).encode() }))
        })?;
        let mut entries = lock_entries();
        entries.retain(|other| other.key.0 == key.0 && other.key != key);
        let _evicted = (entries.len() == RETAINED_VERSION_COUNT).then(|| entries.remove(0));
        entries.push(entry.clone());
        drop(entries);
        Some(entry.encoded.node.clone())
    }
}
