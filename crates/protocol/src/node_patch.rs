//! One node of a blob as its difference from the node that it replaces. It is how an edit enters the archive.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};

use crate::byte_patch::BytePatch;
use crate::{Blob, BlobId};

/// Turns the own bytes of node `old` into those of another node.
#[derive(Debug, Serialize, Deserialize)]
pub struct NodePatch {
    pub old: BlobId,
    patch: BytePatch,
}

impl NodePatch {
    pub fn compute(old: &Blob, new: &Blob) -> Self {
        let mut patch = BytePatch::default();
        patch.add_difference(0, old.get_own_bytes(), new.get_own_bytes());
        Self { old: old.id(), patch }
    }

    /// Returns `None` if `old_bytes` are too short.
    pub fn apply(&self, old_bytes: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(old_bytes.len());
        for (range, inserted) in &self.patch.0 {
            bytes.extend_from_slice(old_bytes.get(range.clone())?);
            bytes.extend_from_slice(inserted);
        }
        Some(bytes)
    }
}

impl Blob {
    /// Maps each changed node to the node of `old` at the same position among the unchanged ones, if there is one.
    pub fn find_replaced_nodes<'a>(&self, old: &'a Self) -> HashMap<BlobId, &'a Self> {
        let (mut replaced_nodes, mut pairs) = (HashMap::new(), vec![(self, old)]);
        while let Some((new, old)) = pairs.pop() {
            replaced_nodes.insert(new.id(), old);
            let old_indexes: HashMap<_, usize> = old.children().iter().map(Self::id).zip(0..).collect();
            let new_ids: HashSet<_> = new.children().iter().map(Self::id).collect();
            let mut old_index = 0;
            for child in new.children() {
                match (old.children().get(old_index), old_indexes.get(&child.id())) {
                    (Some(old_child), _) if old_child == child => old_index += 1,
                    (_, Some(index)) => old_index = index + 1,
                    (Some(old_child), None) if !new_ids.contains(&old_child.id()) => {
                        pairs.push((child, old_child));
                        old_index += 1;
                    }
                    _ => {}
                }
            }
        }
        replaced_nodes
    }
}
