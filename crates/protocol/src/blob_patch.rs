//! A blob as its difference from another, so that a small edit of a large policy is a small message.

use std::ops::Range;

use bytes::Bytes;
use imara_diff::{Algorithm, Diff, InternedInput};
use serde::{Deserialize, Serialize};

use crate::{Blob, BlobId, BlobStore};

/// A larger difference is not worth sending to every worker unasked.
const MAX_PATCH_BYTES: usize = 64 << 10;
const MAX_RANGE_BYTES: usize = 12;
/// Bounds the memory for comparing two blobs.
const MAX_LINE_COUNT: usize = 5_000_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobPatch {
    old: BlobId,
    new: BlobId,
    /// Each is a range of the old bytes, and the new bytes that follow it.
    parts: Vec<(Range<usize>, Bytes)>,
}

impl BlobPatch {
    /// Compares by lines. Returns `None` if the patch would exceed 64 KiB.
    pub fn compute(old: &Blob, new: &Blob) -> Option<Self> {
        let line_count = [old, new].iter().flat_map(|blob| blob.bytes().iter()).filter(|&&byte| byte == b'\n').count();
        if old.bytes().len() + MAX_PATCH_BYTES < new.bytes().len() || line_count > MAX_LINE_COUNT {
            return None;
        }
        let input = InternedInput::new(&old.bytes()[..], &new.bytes()[..]);
        let [old_offsets, new_offsets] = [&input.before, &input.after].map(|lines| {
            let mut offsets = vec![0];
            lines.iter().for_each(|&line| offsets.push(offsets[offsets.len() - 1] + input.interner[line].len()));
            offsets
        });
        let (mut parts, mut start) = (Vec::new(), 0);
        for hunk in Diff::compute(Algorithm::Myers, &input).hunks() {
            let inserted =
                new.bytes().slice(new_offsets[hunk.after.start as usize]..new_offsets[hunk.after.end as usize]);
            parts.push((start..old_offsets[hunk.before.start as usize], inserted));
            start = old_offsets[hunk.before.end as usize];
        }
        parts.push((start..old.bytes().len(), Bytes::new()));
        let byte_count: usize = parts.iter().map(|(_, inserted)| MAX_RANGE_BYTES + inserted.len()).sum();
        (byte_count <= MAX_PATCH_BYTES).then(|| Self { old: old.id(), new: new.id(), parts })
    }
}

impl BlobStore {
    /// Adds the blob that `patch` describes, if the blob that it changes is stored.
    pub fn apply_patch(&mut self, patch: &BlobPatch) {
        if let Some(old) = self.get(patch.old).filter(|_| !self.contains(patch.new)) {
            // A wrong result has another identifier, so the right blob is then fetched.
            let parts = patch
                .parts
                .iter()
                .flat_map(|(range, inserted)| [old.bytes().get(range.clone()).unwrap_or_default(), inserted]);
            self.insert(Bytes::from(parts.collect::<Vec<_>>().concat()).into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode_value;

    #[test]
    fn a_small_edit_is_a_small_patch() {
        let text: String = (0..20_000).map(|index| format!("deny rule_{index}\n")).collect();
        let [old, new] =
            [&text, &(text.replace("rule_7\n", "other\n").replace("deny rule_9000\n", "") + "}")].map(Blob::encode);
        let patch = BlobPatch::compute(&old, &new).unwrap();
        assert!(encode_value(&patch).len() < 200);
        let mut blobs = BlobStore::from_iter([old.clone()]);
        blobs.apply_patch(&patch);
        assert_eq!(blobs.get(new.id()), Some(new));
        assert_eq!(BlobPatch::compute(&old, &Blob::encode(&text.to_uppercase())), None);
    }
}
