//! A client sends only the chunks of a policy that the newest version lacks.

use crate::{ApiError, ApiResult, ErrorKind};
use fastcdc::v2020::FastCDC;
use itertools::Itertools;
use metaroute_policy::{SourceText, Sources, limits::MAX_SOURCE_BYTES};
use metaroute_protocol::{Blob, BlobId, FilePart, PolicyChunks, PolicyPatch};
use rayon::prelude::*;
use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError};

const AVERAGE_CHUNK_BYTES: u32 = 32 << 10;
/// A file up to this length is one chunk, and a policy up to this length is sent whole.
const MAX_CHUNK_BYTES: u32 = 4 * AVERAGE_CHUNK_BYTES;
/// Versions may be committed between a client's two requests.
const CACHED_INDEX_COUNT: usize = 2;

/// The range and the hash of each chunk of a file. No chunk is empty.
type FileChunks = Vec<(Range<usize>, String)>;

/// The chunks of one policy.
#[derive(Default)]
pub(crate) struct ChunkIndex {
    pub(crate) summary: PolicyChunks,
    chunks: Vec<(SourceText, Range<usize>)>,
}

/// The indexes of the last versions, newest first.
#[derive(Clone, Default)]
pub(crate) struct ChunkIndexes(Arc<Mutex<VecDeque<Arc<ChunkIndex>>>>);

impl ChunkIndexes {
    /// Returns the cached index of `base`, or else that of `newest`, which is a `Sources`.
    pub(crate) fn load_index(&self, base: Option<&str>, newest: Option<Blob>) -> ApiResult<Arc<ChunkIndex>> {
        let Some(newest) = newest else { return Ok(Arc::default()) };
        // The lock is held throughout, so that a burst of clients shares one computation.
        let (mut indexes, newest_id) =
            (self.0.lock().unwrap_or_else(PoisonError::into_inner), format!("{:?}", newest.id()));
        let find_index = |base: &str| indexes.iter().find(|index| index.summary.base == base).cloned();
        if let Some(index) = base.and_then(find_index).or_else(|| find_index(&newest_id)) {
            return Ok(index);
        }
        let index = Arc::new(ChunkIndex::new(newest_id, &newest.decode_shared().map_err(ApiError::internal)?));
        indexes.push_front(index.clone());
        indexes.truncate(CACHED_INDEX_COUNT);
        Ok(index)
    }
}

impl ChunkIndex {
    fn new(base: String, sources: &Sources) -> Self {
        let mut index = Self { summary: PolicyChunks { base, hashes: Vec::new() }, chunks: Vec::new() };
        for (text, chunks) in sources.files.values().zip(split_files(sources)) {
            for (range, hash) in chunks {
                index.chunks.push((text.clone(), range));
                index.summary.hashes.push(hash);
            }
        }
        index
    }

    /// An unchanged file shares its text with the base.
    pub(crate) fn apply_patch(&self, PolicyPatch { base, root, files }: PolicyPatch) -> ApiResult<Sources> {
        if base != self.summary.base {
            return Err(ApiError::new(ErrorKind::StalePatch, "policy_patch.base is not the newest policy"));
        }
        let mut byte_count = 0;
        let build_file = |(name, parts): (String, Vec<FilePart>)| {
            let mut texts = Vec::new();
            for part in &parts {
                let start = texts.len();
                match part {
                    FilePart::Text(text) => texts.push(text.as_str()),
                    FilePart::Chunks(bounds) => {
                        texts.extend(self.get_chunks(*bounds)?.iter().map(|(text, range)| &text[range.clone()]))
                    }
                }
                byte_count += texts[start..].iter().map(|text| text.len()).sum::<usize>();
                if byte_count > MAX_SOURCE_BYTES {
                    return Err(ApiError::bad_input(format!("policy_patch expands to over {MAX_SOURCE_BYTES} bytes")));
                }
            }
            Ok((name, self.find_file(&parts).unwrap_or_else(|| texts.concat().into())))
        };
        Ok(Sources::from_texts(root, files.into_iter().map(build_file).try_collect()?).normalize_files())
    }

    fn get_chunks(&self, [start, end]: [usize; 2]) -> ApiResult<&[(SourceText, Range<usize>)]> {
        let count = self.chunks.len();
        self.chunks
            .get(start..end)
            .ok_or_else(|| ApiError::bad_input(format!("policy_patch names chunks {start}..{end} of {count}")))
    }

    /// Returns the file of the base that consists of exactly `parts`.
    fn find_file(&self, parts: &[FilePart]) -> Option<SourceText> {
        let &[FilePart::Chunks([start, end])] = parts else { return None };
        let (chunks, is_first) = (&self.chunks[start..end], |(_, range): &(_, Range<usize>)| range.start == 0);
        let (text, last_range) = chunks.last()?;
        (chunks.iter().rposition(is_first) == Some(0) && last_range.end == text.len()).then(|| text.clone())
    }
}

/// Whether a patch is worth a round trip. A policy that is too large is sent whole, for the compiler's error.
pub(crate) fn needs_patch(sources: &Sources) -> bool {
    (MAX_CHUNK_BYTES as usize..=MAX_SOURCE_BYTES).contains(&sources.files.values().map(|text| text.len()).sum())
}

pub(crate) fn compute_patch(PolicyChunks { base, hashes }: PolicyChunks, sources: &Sources) -> PolicyPatch {
    let indexes: HashMap<_, _> = hashes.iter().zip(0..).collect();
    let convert_file = |((name, text), chunks): ((&String, &SourceText), FileChunks)| {
        let mut parts = Vec::new();
        for (range, hash) in chunks {
            match (parts.last_mut(), indexes.get(&hash)) {
                (Some(FilePart::Chunks([_, end])), _) if hashes.get(*end) == Some(&hash) => *end += 1,
                (_, Some(&index)) => parts.push(FilePart::Chunks([index, index + 1])),
                (_, None) => parts.push(FilePart::Text(text[range].to_owned())),
            }
        }
        (name.clone(), parts)
    };
    let files = sources.files.iter().zip(split_files(sources)).map(convert_file).collect();
    PolicyPatch { base, root: sources.root.clone(), files }
}

fn split_files(sources: &Sources) -> Vec<FileChunks> {
    let split_file = |(_, text): (_, &SourceText)| {
        let bytes = if text.len() > MAX_CHUNK_BYTES as usize { text.as_bytes() } else { &[] };
        let chunks = FastCDC::new(bytes, AVERAGE_CHUNK_BYTES * 3 / 4, AVERAGE_CHUNK_BYTES, MAX_CHUNK_BYTES);
        let starts = chunks.map(|chunk| text.floor_char_boundary(chunk.offset));
        let bounds: Vec<_> = [0].into_iter().chain(starts).chain([text.len()]).dedup().tuple_windows().collect();
        let hash_chunk = |(start, end)| (start..end, format!("{:?}", BlobId::compute(&text.as_bytes()[start..end])));
        bounds.into_par_iter().map(hash_chunk).collect()
    };
    sources.files.par_iter().map(split_file).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_sources(files: &[(&str, &str)]) -> Sources {
        Sources::new(files[0].0, files.iter().map(|&(name, text)| (name.to_owned(), text.to_owned())).collect())
    }

    fn create_rules() -> String {
        (0..200_000).map(|index| format!("deny règle_{index} # 規則\n")).collect()
    }

    #[test]
    fn patch_round_trips_and_omits_unchanged_chunks() {
        let rules = create_rules();
        let edited = rules.replace("_100000 ", "_x ");
        let base = create_sources(&[("a.mr", &rules), ("b.mr", "b"), ("c.mr", ""), ("d.mr", "d")]);
        let new = create_sources(&[("e.mr", "bd"), ("a.mr", &edited), ("c.mr", ""), ("moved.mr", &rules)]);
        let index = ChunkIndex::new("1".to_owned(), &base);
        let patch = serde_json::to_string(&compute_patch(index.summary.clone(), &new)).unwrap();
        assert!(patch.len() < rules.len() / 20, "{} bytes", patch.len());
        let result = index.apply_patch(serde_json::from_str(&patch).unwrap()).unwrap();
        assert!(result == new);
        assert_eq!(result.files["moved.mr"].as_ptr(), base.files["a.mr"].as_ptr());
    }

    #[test]
    fn invalid_patches_are_refused() {
        let index = ChunkIndex::new("1".to_owned(), &create_sources(&[("a.mr", &create_rules())]));
        let apply_parts = |base: &str, bounds, count| {
            let files = [("a.mr".to_owned(), vec![FilePart::Chunks(bounds); count])].into();
            index.apply_patch(PolicyPatch { base: base.to_owned(), root: "a.mr".to_owned(), files }).err().unwrap()
        };
        assert_eq!(apply_parts("2", [0, 1], 1).kind, ErrorKind::StalePatch);
        assert!(apply_parts("1", [0, 9_999], 1).message.contains("chunks 0..9999"));
        assert!(apply_parts("1", [2, 1], 1).message.contains("chunks 2..1"));
        assert!(apply_parts("1", [0, 50], 1_000).message.contains("expands to over"));
    }
}
