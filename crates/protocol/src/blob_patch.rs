//! A blob as its difference from another, so that a small edit of a large policy is a small transfer.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::byte_patch::BytePatch;
use crate::{Blob, BlobId, BlobStore};

/// States that blob `patch` turns blob `old` into blob `new`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PatchReference {
    pub old: BlobId,
    pub new: BlobId,
    pub patch: BlobId,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlobPatch {
    pub reference: PatchReference,
    pub blob: Blob,
}

impl BlobPatch {
    /// Returns `None` unless the patch is less than half as long as `new`.
    pub fn compute(old: &Blob, new: &Blob) -> Option<Self> {
        let blob = Blob::encode(&BytePatch::compute(old.bytes(), new.bytes()));
        let reference = PatchReference { old: old.id(), new: new.id(), patch: blob.id() };
        (2 * blob.id().length < new.id().length).then_some(Self { reference, blob })
    }

    /// Returns the bytes of the new blob, without hashing them.
    pub fn apply(&self, old: &Blob) -> Option<Bytes> {
        Some(self.blob.decode::<BytePatch>().ok()?.apply(old.bytes())?.into())
    }
}

impl BlobStore {
    /// Adds the result of the patch, if its inputs are stored. A wrong result has another identifier than `new`.
    pub fn apply_patch(&mut self, reference: PatchReference) -> Option<BlobId> {
        let bytes = BlobPatch { reference, blob: self.get(reference.patch)? }.apply(&self.get(reference.old)?)?;
        Some(self.insert(bytes.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_edit_is_a_small_patch() {
        let text: String = (0..20_000).map(|index| format!("deny rule_{index}\n")).collect();
        let [old, new] =
            [&text, &(text.replace("rule_7\n", "other\n").replace("deny rule_9000\n", "") + "}")].map(Blob::encode);
        let BlobPatch { reference, blob } = BlobPatch::compute(&old, &new).unwrap();
        assert!(blob.id().length < 600);
        assert_eq!(BlobStore::from_iter([old.clone(), blob]).apply_patch(reference), Some(new.id()));
        assert_eq!(BlobPatch::compute(&old, &Blob::encode(&text.to_uppercase())), None);
    }
}
