//! Blobs that consist of other blobs.
//!
//! The bytes of a *tree* are its header, which lists the identifiers of its children, and then the bytes of each child. Its
//! hash is that of the header alone. So two versions share their equal subtrees, and neither is hashed again.

use std::collections::HashSet;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use foldhash::HashMap;

use crate::blob::{Blob, BlobId};

/// Starts a header. No text and no postcard encoding of a stored type starts with it.
const TREE_MARKER: &[u8; 28] = b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xffmetaroute tree 1";
/// The marker and the number of children.
const PREAMBLE_LENGTH: u64 = 32;
/// The hash and the length of a child.
const ENTRY_LENGTH: u64 = 24;

/// A node, and the offset of its bytes in those of the root.
pub(crate) type Position = (BlobId, u64);

impl Blob {
    pub(crate) fn from_children(children: Vec<Self>) -> Self {
        let mut header = Vec::with_capacity((PREAMBLE_LENGTH + ENTRY_LENGTH * children.len() as u64) as usize);
        header.put_slice(TREE_MARKER);
        header.put_u32(children.len() as u32);
        for child in &children {
            header.put_u128(child.id().get_hash());
            header.put_u64(child.id().length);
        }
        Self::from_node(header.into(), children)
    }

    /// Visits each node with its offset, parents first. The children are skipped if `visit` returns false.
    pub(crate) fn visit_nodes<'a>(&'a self, mut offset: u64, visit: &mut impl FnMut(&'a Self, u64) -> bool) {
        if visit(self, offset) {
            offset += self.get_own_bytes().len() as u64;
            for child in self.children() {
                child.visit_nodes(offset, visit);
                offset += child.id().length;
            }
        }
    }

    /// Lists the nodes whose hashes are not in `known_hashes`, and adds those.
    pub fn list_new_nodes(&self, known_hashes: &mut HashSet<u128>) -> Vec<&Self> {
        let mut nodes = Vec::new();
        self.visit_nodes(0, &mut |node, _| {
            known_hashes.insert(node.id().get_hash()).then(|| nodes.push(node)).is_some()
        });
        nodes
    }

    /// Returns `None` if `range` exceeds the blob.
    pub(crate) fn read_range(&self, range: Range<u64>) -> Option<Vec<u8>> {
        let length = range.end.checked_sub(range.start).filter(|_| range.end <= self.id().length)?;
        let mut bytes = Vec::with_capacity(length as usize);
        self.append_range(&range, 0, &mut bytes);
        Some(bytes)
    }

    /// Appends the part of `range` that lies in this node, which starts at `offset`.
    fn append_range(&self, range: &Range<u64>, offset: u64, bytes: &mut Vec<u8>) {
        let own_bytes = self.get_own_bytes();
        bytes.extend_from_slice(&own_bytes[find_overlap(range, offset, own_bytes.len())]);
        let first = self.child_ends().partition_point(|&end| offset + end <= range.start);
        for (child, end) in self.children()[first..].iter().zip(&self.child_ends()[first..]) {
            let start = offset + end - child.id().length;
            if start >= range.end {
                break;
            }
            child.append_range(range, start, bytes);
        }
    }

    /// Lists the children of this node, which starts at `offset`, without reading them.
    pub(crate) fn list_child_positions(&self, offset: u64) -> impl Iterator<Item = (Position, &Self)> {
        let header = if self.children().is_empty() { &[] } else { self.get_own_bytes() };
        parse_child_positions(header, offset).zip(self.children())
    }

    /// Lists the nodes that another tree is likely to share: the root, and the children of each node that the other tree lacks
    /// at the same depth. So the time follows the changed nodes. `list_children` reads a node of the other tree, which is `root`.
    pub(crate) fn list_candidates<T>(
        &self,
        root: (BlobId, T),
        mut list_children: impl FnMut(T, &mut Vec<(BlobId, T)>),
    ) -> Vec<(Position, &Self)> {
        let (mut candidates, mut level_start, mut others) = (vec![((self.id(), 0), self)], 0, vec![root]);
        while level_start < candidates.len() {
            let level = std::mem::replace(&mut level_start, candidates.len())..candidates.len();
            let mut is_shared: HashMap<_, _> =
                candidates[level.clone()].iter().map(|((id, _), _)| (*id, false)).collect();
            for (id, node) in std::mem::take(&mut others) {
                match is_shared.get_mut(&id) {
                    Some(is_shared) => *is_shared = true,
                    None => list_children(node, &mut others),
                }
            }
            for index in level {
                let ((id, offset), node) = candidates[index];
                if !is_shared[&id] {
                    candidates.extend(node.list_child_positions(offset));
                }
            }
        }
        candidates
    }

    /// Builds blob `id` from the nodes of `known` and those that `read_node` returns for an identifier and an offset, in the
    /// form of [`Self::get_own_bytes`]. Returns `None` if one is missing or has another hash.
    pub fn assemble_nodes<'a>(
        id: BlobId,
        known: impl IntoIterator<Item = &'a Self>,
        mut read_node: impl FnMut(BlobId, u64) -> Option<Vec<u8>>,
    ) -> Option<Self> {
        let mut nodes = HashMap::default();
        known.into_iter().for_each(|blob| blob.visit_nodes(0, &mut |node, _| nodes.insert(node.id(), node).is_none()));
        assemble_node(id, 0, &nodes, &mut read_node)
    }

    /// As [`Self::assemble_nodes`], from ranges of the blob's bytes.
    pub(crate) fn assemble_ranges(
        id: BlobId,
        known: Option<&Self>,
        read_range: impl Fn(Range<u64>) -> Option<Vec<u8>>,
    ) -> Option<Self> {
        let read_header_length = |(id, offset): Position| {
            Some(parse_header_length(&read_range(offset..offset.checked_add(id.length.min(PREAMBLE_LENGTH))?)?))
        };
        let list_children = |position @ (_, offset): Position, children: &mut Vec<_>| {
            let header = read_header_length(position)
                .flatten()
                .and_then(|length| read_range(offset..offset.checked_add(length)?));
            children.extend(parse_child_positions(&header.unwrap_or_default(), offset).map(|child| (child.0, child)));
        };
        let candidates = known.map(|known| known.list_candidates((id, (id, 0)), list_children)).unwrap_or_default();
        let known = candidates.into_iter().map(|((id, _), node)| (id, node)).collect();
        assemble_node(id, 0, &known, &mut |id, offset| {
            read_range(offset..offset.checked_add(read_header_length((id, offset))?.unwrap_or(id.length))?)
        })
    }
}

/// Bytes that are no intact tree are one leaf, which has another identifier.
impl From<Bytes> for Blob {
    fn from(bytes: Bytes) -> Self {
        let parse_tree = || {
            let header = bytes.get(..parse_header_length(&bytes)? as usize)?;
            let id = BlobId::new(BlobId::compute(header).get_hash(), bytes.len() as u64);
            Self::assemble_ranges(id, None, |range| Some(bytes.get(range.start as usize..range.end as usize)?.to_vec()))
        };
        parse_tree().unwrap_or_else(|| Self::from_node(bytes, Vec::new()))
    }
}

impl From<Blob> for Bytes {
    fn from(blob: Blob) -> Self {
        blob.read_range(0..blob.id().length).expect("the range is the whole blob").into()
    }
}

/// Returns the part of `range` within the `length` bytes at `offset`, relative to `offset`.
pub(crate) fn find_overlap(range: &Range<u64>, offset: u64, length: usize) -> Range<usize> {
    let [start, end] = [range.start, range.end].map(|bound| bound.saturating_sub(offset).min(length as u64) as usize);
    start..end
}

/// Yields the children in `header`, which starts at `offset`. It may be empty.
fn parse_child_positions(header: &[u8], offset: u64) -> impl Iterator<Item = Position> {
    let entries = header.get(PREAMBLE_LENGTH as usize..).unwrap_or_default().chunks_exact(ENTRY_LENGTH as usize);
    entries.scan(offset + header.len() as u64, |offset, mut entry| {
        let id = BlobId::new(entry.get_u128(), entry.get_u64());
        Some((id, std::mem::replace(offset, offset.saturating_add(id.length))))
    })
}

/// Returns `None` for the start of a leaf.
fn parse_header_length(bytes: &[u8]) -> Option<u64> {
    Some(PREAMBLE_LENGTH + ENTRY_LENGTH * u64::from(bytes.strip_prefix(TREE_MARKER)?.try_get_u32().ok()?))
}

fn assemble_node(
    id: BlobId,
    offset: u64,
    known: &HashMap<BlobId, &Blob>,
    read_node: &mut impl FnMut(BlobId, u64) -> Option<Vec<u8>>,
) -> Option<Blob> {
    if let Some(&blob) = known.get(&id) {
        return Some(blob.clone());
    }
    let bytes = read_node(id, offset)?;
    if parse_header_length(&bytes).is_none() {
        return Some(Blob::from_leaf(bytes)).filter(|blob| blob.id() == id);
    }
    (BlobId::compute(&bytes).get_hash() == id.get_hash()).then_some(())?;
    let children =
        parse_child_positions(&bytes, offset).map(|(id, offset)| assemble_node(id, offset, known, read_node));
    let children = children.collect::<Option<_>>()?;
    Some(Blob::from_node(bytes.into(), children)).filter(|blob| blob.id() == id)
}
