//! The policy of a rollout in progress.

use std::sync::{Arc, Weak};

use metaroute_api::{ApiError, ApiResult};
use metaroute_policy::Sources;
use metaroute_protocol::{Blob, BlobId, BlobPatch, Bytes};

use super::Content;
use crate::history::decode_blob;
use crate::state::{Change, State};

/// A policy as its difference from a committed one, so that a queue of edits takes little more memory than one policy.
#[derive(Debug)]
pub(crate) struct QueuedPolicy {
    /// The blob that `patch` applies to, or else the policy itself.
    pub(crate) blob: Blob,
    pub(crate) patch: Option<BlobPatch>,
    /// Set while anything else holds the decoded policy.
    sources: Weak<Sources>,
}

impl QueuedPolicy {
    pub(crate) fn new(policy: &Content<Sources>, committed: Option<Blob>) -> ApiResult<Self> {
        let patch = committed.as_ref().and_then(|committed| BlobPatch::compute(committed, policy.load_blob()));
        let blob = committed.filter(|_| patch.is_some()).unwrap_or_else(|| policy.load_blob().clone());
        Ok(Self { sources: Arc::downgrade(policy.load_value()?), ..Self::from_patch(blob, patch) })
    }

    pub(crate) fn from_patch(blob: Blob, patch: Option<BlobPatch>) -> Self {
        Self { blob, patch, sources: Weak::new() }
    }

    pub(crate) fn id(&self) -> BlobId {
        self.patch.as_ref().map_or(self.blob.id(), |patch| patch.reference.new)
    }

    pub(crate) fn load_sources(&self) -> ApiResult<Arc<Sources>> {
        if let Some(sources) = self.sources.upgrade() {
            return Ok(sources);
        }
        let committed: Sources = decode_blob(&self.blob)?;
        let Some(patch) = &self.patch else { return Ok(committed.into()) };
        let mut sources: Sources = postcard::from_bytes(&self.apply_patch(patch)?).map_err(ApiError::internal)?;
        // A shared text is compared and compiled in constant time.
        for (name, text) in &mut sources.files {
            committed.files.get(name).filter(|shared| *shared == text).inspect(|shared| text.clone_from(shared));
        }
        Ok(sources.into())
    }

    pub(crate) fn load_blob(&self, state: &State) -> ApiResult<Blob> {
        match (state.blobs.get(self.id()), &self.patch) {
            (None, Some(patch)) => Ok(self.apply_patch(patch)?.into()),
            (stored, _) => Ok(stored.unwrap_or_else(|| self.blob.clone())),
        }
    }

    /// Returns the change that adds the policy to the blobs of `state`, unless they have it.
    pub(crate) fn plan_insertion(&self, state: &State) -> ApiResult<Option<Change>> {
        let patch = match &self.patch {
            _ if state.blobs.contains(self.id()) => return Ok(None),
            Some(patch) if !state.blobs.contains(patch.reference.old) => {
                let blob = self.load_blob(state)?;
                state.get_committed_policy().and_then(|committed| BlobPatch::compute(&committed, &blob))
            }
            patch => patch.clone(),
        };
        Ok(Some(match patch {
            Some(BlobPatch { reference, blob }) => Change::PatchBlob { reference, patch: blob },
            None => Change::InsertBlob(self.load_blob(state)?),
        }))
    }

    fn apply_patch(&self, patch: &BlobPatch) -> ApiResult<Bytes> {
        patch
            .apply(&self.blob)
            .ok_or_else(|| ApiError::internal(format!("the patch of policy {:?} is invalid", self.id())))
    }
}
