//! The content of a change request in the archive. An edit is stored as a patch of the version that it was judged against.

use metaroute_api::{ApiError, ApiResult};
use metaroute_protocol::{Blob, BlobId, BlobPatch, ChangeRequest, PatchReference, PolicyEdit, Verdict};
use serde::{Deserialize, Serialize};

use super::{HistoryReader, decode_blob};
use crate::state::{State, decode_json, encode_json, list_part_keys};

/// It is stored in postcard. A part that is `None` has no edit.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeptEdit {
    policy: Option<KeptPart>,
    inventory: Option<KeptPart>,
}

#[derive(Serialize, Deserialize)]
enum KeptPart {
    Whole(Blob),
    Patch(PatchReference, Blob),
    /// A [`PolicyEdit`] in JSON. Unlike a patch, it needs no tree of all files.
    PolicyEdit(Blob),
}

impl KeptPart {
    fn new(old: Option<Blob>, new: Blob) -> Self {
        let patch = old.and_then(|old| BlobPatch::compute(&old, &new));
        patch.map_or(Self::Whole(new), |BlobPatch { reference, blob }| Self::Patch(reference, blob))
    }

    fn get_id(&self) -> BlobId {
        match self {
            Self::Whole(blob) | Self::PolicyEdit(blob) => blob.id(),
            Self::Patch(reference, _) => reference.new,
        }
    }

    fn load_blob(self, history: HistoryReader) -> ApiResult<Blob> {
        match self {
            Self::Whole(blob) => Ok(blob),
            Self::Patch(reference, blob) => history.apply_patch(BlobPatch { reference, blob }),
            Self::PolicyEdit(blob) => {
                let edit: PolicyEdit = decode_json(blob.get_own_bytes())?;
                let base = decode_blob(&history.read_policy(&*history.read_version(edit.version)?)?)?;
                Ok(Blob::from_value(edit.apply(&base).map_err(ApiError::internal)?))
            }
        }
    }
}

impl KeptEdit {
    /// `inventory` replaces that of the committed version of `state`.
    pub(crate) fn new(state: &State, policy: Option<&PolicyEdit>, inventory: Option<Blob>) -> Self {
        Self {
            policy: policy.map(|edit| KeptPart::PolicyEdit(encode_json(edit).into())),
            inventory: inventory.map(|blob| KeptPart::new(state.get_committed_inventory(), blob)),
        }
    }

    /// Hashes everything that a rollout takes from this edit and its `verdict`, except the message.
    pub(crate) fn compute_hash(&self, verdict: &Verdict) -> String {
        let ids = [&self.policy, &self.inventory].map(|part| part.as_ref().map(KeptPart::get_id));
        let content = (verdict.base_version, ids, &verdict.overrides, &verdict.attached_assertions);
        format!("{:?}", Blob::encode(&content).id())
    }

    /// Returns the edited `Sources` and the edited `Network`.
    pub(crate) fn load_blobs(self, history: HistoryReader) -> ApiResult<[Option<Blob>; 2]> {
        let [policy, inventory] = [self.policy, self.inventory].map(|part| part.map(|part| part.load_blob(history)));
        Ok([policy.transpose()?, inventory.transpose()?])
    }
}

impl HistoryReader<'_> {
    /// Returns the result of `patch`, whose old blob is in the state or in the archive.
    pub(crate) fn apply_patch(&self, patch: BlobPatch) -> ApiResult<Blob> {
        let create_error = || ApiError::internal(format!("the patch of blob {:?} is invalid", patch.reference.new));
        patch.apply(&self.read_content(patch.reference.old)?).ok_or_else(create_error)
    }

    pub(crate) fn read_request_content(&self, request: &ChangeRequest) -> ApiResult<Vec<u8>> {
        let mut content = Vec::new();
        for key in list_part_keys(request) {
            content.extend_from_slice(&self.read_bytes(&key)?.unwrap_or_default());
        }
        match content.len() as u64 == request.byte_count {
            true => Ok(content),
            false => Err(ApiError::bad_input(format!("change request {} has been dropped", request.id))),
        }
    }
}
