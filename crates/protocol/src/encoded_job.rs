//! A job as blobs, with patches of the deployed version, so that an edit is a small message.

use std::sync::Arc;

use metaroute_analysis::Job;
use metaroute_policy::Sources;
use serde::{Deserialize, Serialize};

use crate::{Blob, BlobId, BlobStore, CompiledReference, MAX_DIRECT_LENGTH, NetworkReference, PatchReference};

/// About a hundred events.
const MAX_INLINE_EVENTS_LENGTH: u64 = 8 << 10;

/// Its length is bounded, and cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EncodedJob {
    /// A `Job` whose sources and assertions are empty.
    contents: BlobId,
    /// Consecutive jobs differ in their other contents far more often, and workers keep the blobs of the last one.
    assertions: Option<BlobId>,
    /// One for each of [`Job::sources_mut`].
    pub source_ids: Vec<BlobId>,
    /// Of the deployed policy, and those of the job.
    pub compiled: Vec<CompiledReference>,
    /// Each gives a blob that the job needs, from a deployed one.
    pub patches: Vec<PatchReference>,
    /// The small ones among `contents`, `assertions` and the patches.
    pub inline_blobs: Vec<Blob>,
}

impl EncodedJob {
    /// Adds the blobs that the result names to `blobs`, which has the `deployed` policy. Leaves the policies of `job` empty.
    /// Each policy is compiled, which takes long unless [`Blob::compile_policy`] has recently been called for it.
    pub fn new(job: &mut Job, deployed: Option<&(BlobId, Arc<Sources>)>, blobs: &mut BlobStore) -> Self {
        let insert_sources = |sources: Arc<Sources>| match deployed {
            Some((id, deployed)) if *deployed == sources => *id,
            _ => blobs.insert(Blob::from_arc(sources)),
        };
        let source_ids: Vec<_> = job.sources_mut().map(std::mem::take).map(insert_sources).collect();
        let mut remainder = job.clone();
        let assertions = remainder.assertions_mut().map(|value| blobs.insert(Blob::encode(&std::mem::take(value))));
        let contents = blobs.insert(Blob::encode(&remainder));
        let (compiled, patches, inline_blobs) = Default::default();
        let mut encoded =
            Self { contents, assertions, source_ids: source_ids.clone(), compiled, patches, inline_blobs };
        assertions.into_iter().chain([contents]).for_each(|id| encoded.inline_blob(id, blobs));
        let deployed = deployed.map(|&(id, _)| id);
        let deployed_compiled = deployed.and_then(|id| encoded.add_compiled_policy(id, blobs));
        for id in source_ids.into_iter().filter(|&id| Some(id) != deployed) {
            let compiled = encoded.add_compiled_policy(id, blobs);
            for (old, new) in deployed.map(|old| (old, id)).into_iter().chain(deployed_compiled.zip(compiled)) {
                encoded.add_patch(old, new, blobs);
            }
        }
        encoded
    }

    fn add_compiled_policy(&mut self, sources: BlobId, blobs: &mut BlobStore) -> Option<BlobId> {
        let compiled = blobs.get(sources)?.compile_policy()?;
        self.compiled.push(CompiledReference::new(sources, &compiled));
        Some(blobs.insert(compiled))
    }

    /// Lets workers derive blob `new` from `old`, if they differ little.
    pub fn add_patch(&mut self, old: BlobId, new: BlobId, blobs: &mut BlobStore) {
        if let Some(reference) = blobs.insert_patch(old, new) {
            self.patches.push(reference);
            self.inline_blob(reference.patch, blobs);
        }
    }

    /// Adds the patch that gives the snapshot of `network`, and its newest batches, which the running network may not have yet.
    pub fn add_events(
        &mut self,
        network: &NetworkReference,
        snapshot_patch: Option<PatchReference>,
        blobs: &BlobStore,
    ) {
        self.patches.extend(snapshot_patch);
        let mut length = 0;
        for &id in network.event_batches.iter().rev() {
            length += id.length;
            self.inline_blobs.extend(blobs.get(id).filter(|_| length <= MAX_INLINE_EVENTS_LENGTH));
        }
    }

    fn inline_blob(&mut self, id: BlobId, blobs: &BlobStore) {
        self.inline_blobs.extend(blobs.get(id).filter(|_| id.length <= MAX_DIRECT_LENGTH));
    }

    /// Lists the blobs that a worker needs to start the job. Some jobs then turn out to need `source_ids` too.
    pub fn list_blobs(&self) -> impl Iterator<Item = BlobId> {
        let compiled = self.compiled.iter().map(|reference| reference.compiled);
        let policies = self.source_ids.iter().flat_map(|&id| CompiledReference::list_policy_blobs(&self.compiled, id));
        policies.chain(compiled).chain(self.assertions).chain([self.contents])
    }

    /// A policy that is compiled has [`CompiledReference::create_key`] instead of its sources.
    pub fn decode(&self, blobs: &BlobStore) -> anyhow::Result<Job> {
        let mut job: Job = blobs.decode(self.contents)?;
        for (sources, &id) in job.sources_mut().zip(&self.source_ids) {
            *sources = match CompiledReference::find(&self.compiled, id) {
                Some(reference) => reference.create_key(),
                None => blobs.decode_arc(id)?,
            };
        }
        if let Some((assertions, id)) = job.assertions_mut().zip(self.assertions) {
            *assertions = blobs.decode(id)?;
        }
        Ok(job)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode_value;
    use metaroute_analysis::Task;

    #[test]
    fn the_job_of_a_small_edit_is_small_and_needs_only_the_deployed_policy() {
        let text: String = (0..20_000).map(|index| format!("deny rule_{index}\n")).collect();
        let [policy, base] = [text.replace("rule_7\n", "other\n"), text].map(|text| Sources::from_text("a.mr", text));
        let deployed = Blob::from_value(base.clone());
        let task = Task::FullDiff { base: base.clone().into(), filter: Default::default() };
        let (job, mut blobs) = (Job { policy: policy.into(), task }, BlobStore::from_iter([deployed.clone()]));
        let encoded = EncodedJob::new(&mut job.clone(), Some(&(deployed.id(), base.into())), &mut blobs.clone());
        assert!(encode_value(&encoded).len() < 1_000);
        encoded.inline_blobs.iter().for_each(|blob| _ = blobs.insert(blob.clone()));
        blobs.apply_patch(encoded.patches[0]);
        assert_eq!(encoded.decode(&blobs).unwrap(), job);
    }
}
