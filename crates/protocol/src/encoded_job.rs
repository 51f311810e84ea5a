//! A job as blobs. Each of its policies is a patch of the deployed one, so that an edit is a small message.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Context;
use metaroute_analysis::Job;
use metaroute_policy::Sources;
use serde::{Deserialize, Serialize};

use crate::byte_patch::BytePatch;
use crate::{Blob, BlobId, BlobStore, MAX_DIRECT_LENGTH, encode_value};

/// Its length is bounded, and cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EncodedJob {
    /// A [`Contents`].
    contents: BlobId,
    /// The blob `contents`, if it is small.
    pub inline_contents: Option<Blob>,
    /// The `Sources` that each of [`Contents::patches`] applies to.
    source_ids: Vec<BlobId>,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    /// Its sources are empty.
    job: Job,
    /// One for each of [`Job::sources_mut`].
    patches: Vec<SourcesPatch>,
}

#[derive(Serialize, Deserialize)]
struct SourcesPatch {
    root: String,
    /// The files that differ. `None` removes a file.
    files: BTreeMap<String, Option<BytePatch>>,
}

impl EncodedJob {
    /// Adds the blobs that the result names to `blobs`, except that of the `deployed` policy. Leaves the policies of
    /// `job` empty.
    pub fn new(job: &mut Job, deployed: Option<&(BlobId, Arc<Sources>)>, blobs: &mut BlobStore) -> Self {
        let encode_sources = |sources: Arc<Sources>| {
            let length: usize = sources.files.values().map(|text| text.len()).sum();
            let patch = deployed.map(|(id, deployed)| (*id, SourcesPatch::compute(deployed, &sources)));
            // The blob of a whole policy also serves the prepare that follows its dry run.
            patch
                .filter(|(_, patch)| encode_value(patch).len() <= (length / 2).max(MAX_DIRECT_LENGTH as usize))
                .unwrap_or_else(|| (blobs.insert(Blob::encode(&sources)), SourcesPatch::compute(&sources, &sources)))
        };
        let (source_ids, patches) = job.sources_mut().map(std::mem::take).map(encode_sources).unzip();
        let blob = Blob::encode(&Contents { job: job.clone(), patches });
        let contents = blobs.insert(blob.clone());
        Self { contents, inline_contents: (contents.length <= MAX_DIRECT_LENGTH).then_some(blob), source_ids }
    }

    /// Lists the blobs that decoding needs.
    pub fn list_blobs(&self) -> impl Iterator<Item = BlobId> {
        self.source_ids.iter().copied().chain([self.contents])
    }

    pub fn decode(&self, blobs: &BlobStore) -> anyhow::Result<Job> {
        let Contents { mut job, patches } = blobs.decode(self.contents)?;
        for ((sources, &id), patch) in job.sources_mut().zip(&self.source_ids).zip(patches) {
            *sources = patch.apply(blobs.decode_shared(id)?)?.into();
        }
        Ok(job)
    }
}

impl SourcesPatch {
    fn compute(old: &Sources, new: &Sources) -> Self {
        let removed = old.files.keys().filter(|name| !new.files.contains_key(*name)).map(|name| (name.clone(), None));
        let changed = (new.files.iter().filter(|&(name, text)| old.files.get(name) != Some(text)))
            .map(|(name, text)| (name.clone(), Some(BytePatch::compute(get_bytes(old, name), text.as_bytes()))));
        Self { root: new.root.clone(), files: removed.chain(changed).collect() }
    }

    fn apply(self, mut sources: Sources) -> anyhow::Result<Sources> {
        for (name, patch) in self.files {
            let old = sources.files.remove(&name).unwrap_or_default();
            if let Some(patch) = patch {
                let bytes = patch.apply(old.as_bytes()).with_context(|| format!("invalid patch of `{name}`"))?;
                sources.files.insert(name, String::from_utf8(bytes)?.into());
            }
        }
        Ok(Sources::from_texts(self.root, sources.files))
    }
}

fn get_bytes<'a>(sources: &'a Sources, name: &str) -> &'a [u8] {
    sources.files.get(name).map_or(&[], |text| text.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;
    use metaroute_analysis::Task;

    #[test]
    fn job_round_trips_and_needs_few_new_bytes_for_a_small_edit() {
        let text: String = (0..20_000).map(|index| format!("deny rule_{index}\n")).collect();
        let create_sources = |root: &str, text: String| {
            let mut sources = Sources::from_text(root, root);
            sources.files.append(&mut Sources::from_text("rules.mr", text).files);
            Arc::new(sources)
        };
        let base = create_sources("base.mr", text.clone());
        let deployed = Blob::encode(&base);
        for (text, is_small) in [(text.replace("rule_7\n", "other\n"), true), (text.to_uppercase(), false)] {
            let task = Task::FullDiff { base: base.clone(), filter: Default::default() };
            let (job, mut blobs) = (Job { policy: create_sources("new.mr", text), task }, BlobStore::default());
            let encoded = EncodedJob::new(&mut job.clone(), Some(&(deployed.id(), base.clone())), &mut blobs);
            assert!(encode_value(&encoded).len() < 500);
            assert_eq!(encode_value(&blobs).len() < 500, is_small);
            blobs.insert(deployed.clone());
            assert_eq!(encoded.decode(&blobs).unwrap(), job);
        }
    }
}
