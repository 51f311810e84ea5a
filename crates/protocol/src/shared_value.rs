//! Policies and inventories as trees of blobs.

use metaroute_network::{Network, NetworkPart};
use metaroute_policy::{SourceText, Sources, list_complete_chunks};
use serde::de::DeserializeOwned;

use crate::{Blob, Bytes, encode_value};

/// Cuts `bytes` where their content decides, so that an edit changes only the chunks around it.
pub fn split_chunks(bytes: &Bytes) -> impl Iterator<Item = Bytes> {
    let mut ranges = Vec::from_iter(list_complete_chunks(bytes));
    ranges.push(ranges.last().map_or(0, |last| last.end)..bytes.len());
    ranges.into_iter().map(|range| bytes.slice(range))
}

/// A large value whose clones and versions share their parts. Earlier releases stored it as one leaf, in postcard.
pub trait SharedValue: Clone + DeserializeOwned + Send + Sync + 'static {
    fn build_tree(&self) -> Blob;

    fn decode_tree(blob: &Blob) -> Option<Self>;
}

/// A single chunk is a leaf, without a tree.
impl SharedValue for SourceText {
    fn build_tree(&self) -> Blob {
        match self.chunks() {
            [chunk] => Blob::from_text(chunk.clone()),
            chunks => Blob::from_children(chunks.iter().cloned().map(Blob::from_text).collect()),
        }
    }

    fn decode_tree(blob: &Blob) -> Option<Self> {
        let chunks: Option<Vec<_>> = blob.children().iter().map(Blob::get_text).collect();
        Some(Self::from_chunks(blob.get_text().into_iter().chain(chunks?).cloned()))
    }
}

/// The first child has the names, and each other is a file.
impl SharedValue for Sources {
    fn build_tree(&self) -> Blob {
        let names = Blob::encode(&(&self.root, Vec::from_iter(self.files.keys())));
        Blob::from_children([names].into_iter().chain(self.files.values().cloned().map(Blob::from_value)).collect())
    }

    fn decode_tree(blob: &Blob) -> Option<Self> {
        let Some((names, files)) = blob.children().split_first() else { return blob.decode().ok() };
        let (root, names): (String, Vec<String>) = names.decode().ok()?;
        let files = names.into_iter().zip(files).map(|(name, file)| Some((name, file.decode_shared().ok()?)));
        Some(Self::from_texts(root, files.collect::<Option<_>>()?))
    }
}

/// The children are the chunks of the postcard encoding.
impl SharedValue for NetworkPart {
    fn build_tree(&self) -> Blob {
        Blob::from_children(split_chunks(&encode_value(self)).map(|chunk| Blob::from_leaf(chunk.to_vec())).collect())
    }

    fn decode_tree(blob: &Blob) -> Option<Self> {
        postcard::from_bytes(&Vec::from_iter(blob.children().iter().map(Blob::get_own_bytes)).concat()).ok()
    }
}

impl SharedValue for Network {
    fn build_tree(&self) -> Blob {
        Blob::from_children(self.to_parts().map(Blob::from_value).into())
    }

    fn decode_tree(blob: &Blob) -> Option<Self> {
        if blob.children().is_empty() {
            return blob.decode().ok();
        }
        Self::from_parts(blob.children().iter().map_while(|part| part.decode_shared().ok()))
    }
}
