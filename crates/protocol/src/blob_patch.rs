//! A blob as its difference from another. It is how an edit enters the log and reaches the workers.
//!
//! Computing or applying a patch reads only the nodes that the two blobs do not share.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::blob_tree::find_overlap;
use crate::byte_patch::BytePatch;
use crate::{Blob, BlobId, BlobStore};

/// New bytes are compared with at most this many more old bytes, which is enough for two chunks.
const MAX_EXTRA_COMPARED_LENGTH: u64 = 256 << 10;

/// States that blob `patch` turns blob `old` into blob `new`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
        let (mut patch, mut old_end, mut new_end) = (BytePatch::default(), 0, 0);
        for (old_start, range) in list_shared_nodes(old, new) {
            if range.start > new_end {
                let limit = old_end + (range.start - new_end) + MAX_EXTRA_COMPARED_LENGTH;
                let replaced = old.read_range(old_end..old_start.clamp(old_end, limit))?;
                patch.add_difference(old_end as usize, &replaced, &new.read_range(new_end..range.start)?);
            }
            (old_end, new_end) = (old_start + (range.end - range.start), range.end);
            patch.add_part(old_start as usize..old_end as usize, &[]);
        }
        let blob = Blob::encode(&patch);
        let reference = PatchReference { old: old.id(), new: new.id(), patch: blob.id() };
        (2 * blob.id().length < new.id().length).then_some(Self { reference, blob })
    }

    /// Returns the new blob, which shares nodes with `old`, unless the patch gives another.
    pub fn apply(&self, old: &Blob) -> Option<Blob> {
        let (mut pieces, mut length) = (Vec::new(), 0);
        for (range, inserted) in self.blob.decode::<BytePatch>().ok()?.0 {
            for piece in [Piece::Old(range), Piece::New(inserted)] {
                let end = length + piece.count_bytes() as u64;
                pieces.push((std::mem::replace(&mut length, end), piece));
            }
        }
        Blob::assemble_ranges(self.reference.new, Some(old), |range| {
            let first = pieces.partition_point(|&(offset, _)| offset <= range.start).checked_sub(1)?;
            let mut bytes = Vec::new();
            for (offset, piece) in pieces[first..].iter().take_while(|(offset, _)| *offset < range.end) {
                let Range { start, end } = find_overlap(&range, *offset, piece.count_bytes());
                match piece {
                    Piece::Old(copy) => {
                        bytes.extend(old.read_range((copy.start + start) as u64..(copy.start + end) as u64)?)
                    }
                    Piece::New(inserted) => bytes.extend_from_slice(&inserted[start..end]),
                }
            }
            Some(bytes)
        })
    }
}

enum Piece {
    Old(Range<usize>),
    New(Bytes),
}

impl Piece {
    fn count_bytes(&self) -> usize {
        match self {
            Self::Old(range) => range.len(),
            Self::New(bytes) => bytes.len(),
        }
    }
}

/// Lists the offset in `old` and the range in `new` of each shared subtree, and then the ends of both blobs.
fn list_shared_nodes(old: &Blob, new: &Blob) -> Vec<(u64, Range<u64>)> {
    let (mut old_offsets, mut shared, mut old_end) =
        (foldhash::HashMap::<_, SmallVec<[u64; 1]>>::default(), Vec::new(), 0);
    let candidates = old.list_candidates((new.id(), new), |node, children| {
        children.extend(node.list_child_positions(0).map(|((id, _), child)| (id, child)))
    });
    old_offsets.reserve(candidates.len());
    candidates.into_iter().for_each(|((id, offset), _)| old_offsets.entry(id).or_default().push(offset));
    old_offsets.values_mut().for_each(|offsets| offsets.sort_unstable());
    new.visit_nodes(0, &mut |node, offset| {
        let id = node.id();
        let Some(offsets) = old_offsets.get(&id) else { return true };
        // Of several copies, the next one continues the last range.
        let old_start = *offsets.get(offsets.partition_point(|&start| start < old_end)).unwrap_or(&offsets[0]);
        shared.push((old_start, offset..offset + id.length));
        old_end = old_start + id.length;
        false
    });
    shared.push((old.id().length, new.id().length..new.id().length));
    shared
}

impl BlobStore {
    /// Adds the patch from `old` to `new`, if both are stored and differ, and the patch is small.
    pub fn insert_patch(&mut self, old: BlobId, new: BlobId) -> Option<PatchReference> {
        let BlobPatch { reference, blob } =
            BlobPatch::compute(&self.get(old).filter(|_| old != new)?, &self.get(new)?)?;
        self.insert(blob);
        Some(reference)
    }

    /// Adds the result of the patch, if its inputs are stored and it is right.
    pub fn apply_patch(&mut self, reference: PatchReference) -> Option<BlobId> {
        let blob = BlobPatch { reference, blob: self.get(reference.patch)? }.apply(&self.get(reference.old)?)?;
        Some(self.insert(blob))
    }
}

#[cfg(test)]
mod tests {
    use metaroute_policy::Sources;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn a_patch_round_trips_between_trees_and_leaves_and_grows_only_with_the_edits() {
        let rng = &mut StdRng::seed_from_u64(0);
        for _ in 0..60 {
            let old: String =
                (0..rng.random_range(5_000..40_000)).map(|index| format!("deny rule_{index}\n")).collect();
            let (mut new, edit_count) = (old.clone(), rng.random_range(0..10));
            for _ in 0..edit_count {
                let start = rng.random_range(0..=new.len());
                let end = new.len().min(start + (1 << rng.random_range(0..12)) - 1);
                new.replace_range(start..end, &"x".repeat(rng.random_range(0..100)));
            }
            let sources = [&old, &new].map(|text| {
                let files = [("a.txt", "::/0"), ("b.mr", text), ("c.txt", ""), ("d.txt", "::/0")];
                Sources::new("b.mr", files.map(|(name, text)| (name.to_owned(), text.to_owned())).into())
            });
            let [old, new] = sources
                .clone()
                .map(|value| if rng.random_bool(0.8) { Blob::from_value(value) } else { Blob::encode(&value) });
            let patch = BlobPatch::compute(&old, &new).unwrap();
            assert!(patch.blob.id().length <= 1_000 + 600 * edit_count, "{} bytes", patch.blob.id().length);
            let received = Blob::from(Bytes::from(old));
            assert_eq!(patch.apply(&received).unwrap().decode_shared::<Sources>().unwrap(), sources[1]);
        }
    }

    #[test]
    fn a_wrong_base_or_a_corrupt_byte_gives_no_blob_with_the_identifier() {
        let text = "deny rule\n".repeat(100);
        let [old, new, other] = [text.clone(), text.clone() + "x", text.to_uppercase()]
            .map(|text| Blob::from_value(Sources::from_text("a.mr", text)));
        assert_eq!(BlobPatch::compute(&old, &new).unwrap().apply(&other), None);
        assert_eq!(BlobPatch::compute(&old, &other), None);
        for index in 0..old.id().length as usize {
            let mut bytes = Bytes::from(old.clone()).to_vec();
            bytes[index] ^= 0x80;
            assert_ne!(Blob::from(Bytes::from(bytes)), old);
        }
    }

    #[test]
    fn inventories_share_their_unchanged_parts() {
        use metaroute_network::{GeneratorOptions, Network, generate_network};
        let mut files = generate_network(GeneratorOptions::SMALL).unwrap().files;
        let old = Blob::from_value(files.parse().unwrap());
        files.links.truncate(files.links.trim_end().rfind('\n').unwrap());
        let expected = files.parse().unwrap();
        let patch = BlobPatch::compute(&old, &Blob::from_value(expected.clone())).unwrap();
        let [old, new] = [&old, &patch.apply(&old).unwrap()].map(|blob| blob.decode_shared::<Network>().unwrap());
        assert_eq!((new.to_files(), new.prefixes().as_ptr()), (expected.to_files(), old.prefixes().as_ptr()));
    }
}
