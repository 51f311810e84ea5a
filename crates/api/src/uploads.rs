//! A client has no copy of the base, so it names the chunks that the leader has, and sends only the others.

use crate::file_groups::FileGroups;
use crate::{ApiError, ApiResult, ErrorKind, http::MAX_INVENTORY_BYTES};
use itertools::Itertools;
use metaroute_network::NetworkFiles;
use metaroute_policy::{SourceText, Sources, TextBuilder, TextChunk, hash_content, limits::MAX_SOURCE_BYTES};
use metaroute_protocol::{Blob, types::*};
use rayon::prelude::*;
use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// Less text is not worth a round trip.
const MIN_PATCHED_BYTES: usize = 128 << 10;
/// Less text is hashed faster than threads are started.
const MIN_PARALLEL_BYTES: usize = 4 << 20;
/// The base may be replaced between a client's two requests.
const CACHED_BASE_COUNT: usize = 2;

/// The field of a request that has files, and the field that has their short form.
type Fields<'a, F, P> = (&'a mut Option<F>, &'a mut Option<P>);

/// A request that can have a policy.
pub(crate) trait Upload: Send + 'static {
    fn base(&self) -> &Base;

    fn policy_mut(&mut self) -> Fields<'_, Sources, PolicyPatch>;

    fn network_mut(&mut self) -> Option<Fields<'_, NetworkFiles<SourceText>, NetworkPatch>> {
        None
    }
}

macro_rules! implement_upload {
    ($($request:ident $(with $network:ident)?),*) => {
        $(impl Upload for $request {
            fn base(&self) -> &Base {
                &self.base
            }

            fn policy_mut(&mut self) -> Fields<'_, Sources, PolicyPatch> {
                (&mut self.policy, &mut self.policy_patch)
            }

            $(fn network_mut(&mut self) -> Option<Fields<'_, NetworkFiles<SourceText>, NetworkPatch>> {
                Some((&mut self.$network, &mut self.network_patch))
            })?
        })*
    };
}

implement_upload!(VerifyRequest with network, RolloutRequest with network, ExplainRequest, SweepRequest, DiffRequest);

/// Replaces the large files of `request` with patches. `fetch_chunks` gets the path of an endpoint.
pub(crate) fn shorten_request<R: Upload>(
    mut request: R,
    fetch_chunks: impl Fn(&str) -> ApiResult<PolicyChunks>,
) -> ApiResult<R> {
    // Files that are too large are sent whole, for the error that names their limit.
    let should_patch = |texts: Vec<&SourceText>, max_bytes| {
        let byte_count = texts.iter().map(|text| text.len()).sum();
        (MIN_PATCHED_BYTES..=max_bytes).contains(&byte_count)
    };
    // Against the newest version, the patch would also undo each change that a colleague has deployed since the base.
    let Base { base_version, policy_checkout, .. } = request.base();
    let version = base_version.or(policy_checkout.as_ref().map(Checkout::get_recorded_version));
    let (policy, patch) = request.policy_mut();
    if let Some(sources) =
        policy.as_ref().filter(|sources| should_patch(sources.files.values().collect(), MAX_SOURCE_BYTES))
    {
        let groups = FileGroups::new(sources);
        let parameter = version.map(|version| format!("&version={version}")).unwrap_or_default();
        let PolicyChunks { base, hashes, unchanged_groups } =
            fetch_chunks(&format!("/v1/policy-chunks?group_hashes={}{parameter}", groups.hashes))?;
        if !base.is_empty() {
            let list_parts = create_encoder(&hashes);
            let files = groups.list_changed_files(&unchanged_groups).into_iter();
            let files =
                files.map(|(name, text)| list_parts(text.clone()).map(|parts| (name.clone(), parts))).try_collect()?;
            (*patch, *policy) =
                (Some(PolicyPatch { base, version, root: sources.root.clone(), files, unchanged_groups }), None);
        }
    }
    if let Some((network, patch)) = request.network_mut()
        && let Some(files) =
            network.clone().filter(|files| should_patch(files.list_texts().collect(), MAX_INVENTORY_BYTES))
    {
        let PolicyChunks { base, hashes, .. } = fetch_chunks("/v1/network-chunks")?;
        if !base.is_empty() {
            hash_large_files(&files);
            (*patch, *network) =
                (Some(NetworkPatch { base, files: files.try_map_texts(create_encoder(&hashes))? }), None);
        }
    }
    load_policy_texts(request)
}

/// Hashes the chunks of `files` in parallel, unless they are small.
fn hash_large_files(files: &NetworkFiles<SourceText>) {
    if files.list_texts().any(|text| text.len() >= MIN_PARALLEL_BYTES) {
        files.list_texts().collect_vec().par_iter().flat_map(|text| text.chunks()).for_each(|chunk| _ = chunk.id());
    }
}

/// Reads the deferred files of a policy that is sent whole.
pub(crate) fn load_policy_texts<R: Upload>(mut request: R) -> ApiResult<R> {
    if let Some(sources) = request.policy_mut().0 {
        sources.files.par_iter().try_for_each(|(_, text)| text.load_text()).map_err(ApiError::bad_input)?;
    }
    Ok(request)
}

fn create_encoder(hashes: &[String]) -> impl Fn(SourceText) -> ApiResult<Vec<FilePart>> {
    let indexes: HashMap<_, _> = hashes.iter().zip(0..).collect();
    move |text| {
        let mut parts = Vec::new();
        for (chunk, hash) in text.chunks().iter().map(|chunk| (chunk, format_hash(chunk))) {
            match (parts.last_mut(), indexes.get(&hash)) {
                (Some(FilePart::Chunks([_, end])), _) if hashes.get(*end) == Some(&hash) => *end += 1,
                (_, Some(&index)) => parts.push(FilePart::Chunks([index, index + 1])),
                (_, None) => parts.push(FilePart::Text(chunk.load_text().map_err(ApiError::bad_input)?.to_owned())),
            }
        }
        Ok(parts)
    }
}

fn format_hash(chunk: &TextChunk) -> String {
    format!("{:032x}", chunk.id())
}

/// The chunks that patches may name.
#[derive(Default)]
pub(crate) struct ChunkIndexes {
    /// The last committed policies.
    policies: RecentBases<FileGroups>,
    /// The last submitted inventories. A version does not store its CSV texts.
    inventories: RecentBases<ChunkIndex>,
}

/// By the `base` of a patch, newest first.
struct RecentBases<T>(Mutex<VecDeque<(String, Arc<T>)>>);

impl<T> Default for RecentBases<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> RecentBases<T> {
    fn lock_entries(&self) -> MutexGuard<'_, VecDeque<(String, Arc<T>)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn find_entry(&self, base: &str) -> Option<(String, Arc<T>)> {
        self.lock_entries().iter().find(|(other, _)| other == base).cloned()
    }

    fn insert_entry(&self, base: String, value: T) -> (String, Arc<T>) {
        let mut entries = self.lock_entries();
        entries.retain(|(other, _)| *other != base);
        entries.push_front((base, value.into()));
        entries.truncate(CACHED_BASE_COUNT);
        entries[0].clone()
    }
}

impl ChunkIndexes {
    /// `policy` is a `Sources`.
    pub(crate) fn list_policy_chunks(&self, policy: Option<Blob>, group_hashes: &str) -> ApiResult<PolicyChunks> {
        let (base, groups) = self.load_policy(policy)?;
        let unchanged_groups = groups.list_equal_groups(group_hashes);
        let ChunkIndex { summary, .. } = ChunkIndex::from_groups(base, &groups, &unchanged_groups);
        Ok(PolicyChunks { unchanged_groups, ..summary })
    }

    pub(crate) fn list_network_chunks(&self) -> PolicyChunks {
        self.inventories.lock_entries().front().map(|(_, index)| index.summary.clone()).unwrap_or_default()
    }

    fn load_policy(&self, blob: Option<Blob>) -> ApiResult<(String, Arc<FileGroups>)> {
        let Some(blob) = blob else { return Ok((String::new(), FileGroups::new(&Sources::default()).into())) };
        let base = format!("{:?}", blob.id());
        if let Some(entry) = self.policies.find_entry(&base) {
            return Ok(entry);
        }
        Ok(self.policies.insert_entry(base, FileGroups::new(&blob.decode_shared().map_err(ApiError::internal)?)))
    }

    /// The inverse of [`shorten_request`].
    pub(crate) fn expand_request<R: Upload>(
        &self,
        mut request: R,
        read_policy: impl FnOnce(Option<u64>) -> Option<Blob>,
    ) -> ApiResult<R> {
        let (policy, patch) = request.policy_mut();
        *policy = policy.take().map(Sources::normalize_files);
        if let Some(PolicyPatch { base, version, root, files, unchanged_groups }) = patch.take() {
            let entry = self.policies.find_entry(&base);
            let (own_base, groups) =
                entry.map_or_else(|| self.load_policy(read_policy(version).filter(|_| !base.is_empty())), Ok)?;
            let index = ChunkIndex::from_groups(own_base, &groups, &unchanged_groups);
            let mut build_file = index.create_decoder("policy", policy.is_some(), &base, MAX_SOURCE_BYTES)?;
            let files = files.into_iter().map(|(name, parts)| build_file(parts).map(|text| (name, text)));
            let Sources { root, files, .. } = Sources::from_texts(root, files.try_collect()?).normalize_files();
            // A client's hashes are those of normalized files, so the files with equal hashes need no change.
            let mut all_files = groups.files.clone();
            groups.list_changed_files(&unchanged_groups).into_iter().for_each(|(name, _)| _ = all_files.remove(name));
            all_files.extend(files);
            *policy = Some(Sources::from_texts(root, all_files));
        }
        // An edit with a base is compiled only after it has been replicated.
        if let Some(message) = policy.as_ref().and_then(Sources::check_size) {
            return Err(ApiError::bad_input(message));
        }
        if let Some((network, patch)) = request.network_mut() {
            if let Some(NetworkPatch { base, files }) = patch.take() {
                let index = self.inventories.find_entry(&base).unwrap_or_default().1;
                let build_file = index.create_decoder("network", network.is_some(), &base, MAX_INVENTORY_BYTES)?;
                *network = Some(files.try_map_texts(build_file)?);
            }
            network.iter().for_each(hash_large_files);
            if let Some(index) = network.as_ref().map(|files| ChunkIndex::new(None, files.list_texts())) {
                self.inventories.insert_entry(index.summary.base.clone(), index);
            }
        }
        Ok(request)
    }
}

/// The chunks of one policy or inventory.
#[derive(Default)]
struct ChunkIndex {
    summary: PolicyChunks,
    chunks: Vec<(SourceText, Range<usize>)>,
}

impl ChunkIndex {
    /// The default of `base` is a hash of the chunks.
    fn new<'a>(base: Option<String>, texts: impl Iterator<Item = &'a SourceText>) -> Self {
        let (mut chunks, mut hashes) = (Vec::new(), Vec::new());
        for text in texts {
            let offsets = (0..=text.chunks().len()).map(|index| text.get_chunk_offset(index));
            chunks.extend(offsets.tuple_windows().map(|(start, end)| (text.clone(), start..end)));
            hashes.extend(text.chunks().iter().map(format_hash));
        }
        let base = base.unwrap_or_else(|| format!("{:032x}", hash_content(hashes.concat().as_bytes())));
        Self { summary: PolicyChunks { base, hashes, unchanged_groups: Vec::new() }, chunks }
    }

    fn from_groups(base: String, groups: &FileGroups, unchanged_groups: &[u8]) -> Self {
        Self::new(Some(base), groups.list_changed_files(unchanged_groups).into_iter().map(|(_, text)| text))
    }

    /// Returns the function that builds each file of the patch for `field`.
    fn create_decoder(
        &self,
        field: &str,
        has_field: bool,
        base: &str,
        max_bytes: usize,
    ) -> ApiResult<impl FnMut(Vec<FilePart>) -> ApiResult<SourceText>> {
        if has_field {
            return Err(ApiError::bad_input(format!("the request has both `{field}` and `{field}_patch`")));
        }
        if base != self.summary.base {
            return Err(ApiError::new(ErrorKind::StalePatch, format!("{field}_patch.base is not the newest {field}")));
        }
        let mut byte_count = 0;
        Ok(move |parts: Vec<FilePart>| {
            let mut builder = TextBuilder::default();
            for part in &parts {
                let (inserted, chunks) = match *part {
                    FilePart::Text(ref text) => (text.as_str(), &[][..]),
                    FilePart::Chunks([start, end]) => ("", self.get_chunks(field, start..end)?),
                };
                let length = inserted.len() + chunks.iter().map(|(_, range)| range.len()).sum::<usize>();
                byte_count += length;
                if byte_count > max_bytes {
                    return Err(ApiError::bad_input(format!("{field}_patch expands to over {max_bytes} bytes")));
                }
                // An unchanged file is shared as a whole.
                if parts.len() == 1
                    && chunks.iter().rposition(|(_, range)| range.start == 0) == Some(0)
                    && chunks[0].0.len() == length
                {
                    return Ok(chunks[0].0.clone());
                }
                builder.push_str(inserted);
                chunks.iter().for_each(|(text, range)| builder.push_range(text, range.clone()));
            }
            Ok(builder.finish())
        })
    }

    fn get_chunks(&self, field: &str, indexes: Range<usize>) -> ApiResult<&[(SourceText, Range<usize>)]> {
        self.chunks.get(indexes.clone()).ok_or_else(|| {
            ApiError::bad_input(format!("{field}_patch names chunks {indexes:?} of {}", self.chunks.len()))
        })
    }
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

    fn fetch_chunks(indexes: &ChunkIndexes, newest: &Option<Blob>, path: &str) -> ApiResult<PolicyChunks> {
        match path.strip_prefix("/v1/policy-chunks?group_hashes=") {
            Some(group_hashes) => indexes.list_policy_chunks(newest.clone(), group_hashes),
            None => Ok(indexes.list_network_chunks()),
        }
    }

    #[test]
    fn patch_names_few_of_many_unchanged_files() {
        let files = (0..5_000).map(|index| (format!("{index}.txt"), format!("10.0.0.0/8 # of customer {index}\n")));
        let base = Sources::new("0.txt", files.collect());
        let mut new = base.clone();
        new.files.remove("1.txt");
        new.files.extend([("2.txt", "edited"), ("added.txt", "")].map(|(name, text)| (name.to_owned(), text.into())));
        let (indexes, newest) = (ChunkIndexes::default(), Some(Blob::from_value(base)));
        let request = VerifyRequest { policy: Some(new.clone()), ..VerifyRequest::default() };
        let request = shorten_request(request, |path| fetch_chunks(&indexes, &newest, path)).unwrap();
        let file_count = request.policy_patch.as_ref().unwrap().files.len();
        assert!(file_count < 200, "file_count is {file_count}");
        assert!(indexes.expand_request(request, |_| newest).unwrap().policy == Some(new));
    }

    #[test]
    fn patch_refers_to_the_base_of_the_edit_even_if_that_has_left_the_cache() {
        let rules = create_rules();
        let [base, edit] = ["b", "edited"].map(|text| create_sources(&[("a.mr", &rules), ("b.mr", text)]));
        let blob = Some(Blob::from_value(base));
        let base = Base { base_version: Some(7), ..Base::default() };
        let request = VerifyRequest { policy: Some(edit.clone()), base, ..VerifyRequest::default() };
        let fetch_base =
            |path: &str| fetch_chunks(&ChunkIndexes::default(), &blob, path.strip_suffix("&version=7").unwrap());
        let request = shorten_request(request, fetch_base).unwrap();
        assert!(serde_json::to_string(&request).unwrap().len() < 2_000);
        let request = ChunkIndexes::default().expand_request(request, |version| blob.filter(|_| version == Some(7)));
        assert!(request.unwrap().policy == Some(edit));
    }

    #[test]
    fn patch_round_trips_and_omits_unchanged_chunks() {
        let rules = create_rules();
        let edited = rules.replace("_100000 ", "_x ");
        let base = create_sources(&[("a.mr", &rules), ("b.mr", "b"), ("c.mr", ""), ("d.mr", "d")]);
        let new = create_sources(&[("e.mr", "bd"), ("a.mr", &edited), ("c.mr", ""), ("moved.mr", &rules)]);
        let (indexes, newest) = (ChunkIndexes::default(), Some(Blob::from_value(base.clone())));
        let network = Some(NetworkFiles { links: edited.into(), ..NetworkFiles::default() });
        let previous = Some(NetworkFiles { links: rules.as_str().into(), ..NetworkFiles::default() });
        indexes.expand_request(VerifyRequest { network: previous, ..VerifyRequest::default() }, |_| None).unwrap();
        let request = VerifyRequest { policy: Some(new.clone()), network: network.clone(), ..VerifyRequest::default() };
        let request = shorten_request(request, |path| fetch_chunks(&indexes, &newest, path));
        let body = serde_json::to_string(&request.unwrap()).unwrap();
        assert!(body.len() < rules.len() / 20, "{} bytes", body.len());
        let request: VerifyRequest = indexes.expand_request(serde_json::from_str(&body).unwrap(), |_| newest).unwrap();
        let result = request.policy.unwrap();
        assert!(request.network == network);
        assert!(result == new);
        assert_eq!(result.files["moved.mr"].as_ptr(), base.files["a.mr"].as_ptr());
    }

    #[test]
    fn invalid_patches_are_refused() {
        let index = ChunkIndex::new(Some("1".to_owned()), [&create_rules().into()].into_iter());
        let apply_parts = |base: &str, bounds, count| {
            let decoder = index.create_decoder("policy", false, base, MAX_SOURCE_BYTES);
            decoder.and_then(|mut build_file| build_file(vec![FilePart::Chunks(bounds); count])).err().unwrap()
        };
        assert_eq!(apply_parts("2", [0, 1], 1).kind, ErrorKind::StalePatch);
        assert!(apply_parts("1", [0, 9_999], 1).message.contains("chunks 0..9999"));
        assert!(apply_parts("1", [2, 1], 1).message.contains("chunks 2..1"));
        assert!(apply_parts("1", [0, 50], 1_000).message.contains("expands to over"));
    }
}
