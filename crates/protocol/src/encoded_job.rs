//! A job in which each large policy is a patch of the deployed one, so that an edit is a small message.

use std::sync::Arc;

use bytes::Bytes;
use metaroute_analysis::Job;
use serde::{Deserialize, Serialize};

use crate::{Blob, BlobId, BlobPatch, BlobStore, encode_value};

/// A shorter policy is sent whole.
const MIN_PATCHED_LENGTH: u64 = 16 << 10;

/// Cloning is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EncodedJob {
    /// The `Sources` that decoding needs.
    pub deployed_sources: Option<BlobId>,
    /// The encoded [`Contents`].
    bytes: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Contents {
    /// Its sources are empty.
    job: Job,
    /// The blob of each of [`Job::sources_mut`].
    source_ids: Vec<BlobId>,
    blobs: Vec<Blob>,
    patches: Vec<BlobPatch>,
}

impl EncodedJob {
    pub fn new(job: &Job, deployed_sources: Option<&Blob>) -> Self {
        let deployed = deployed_sources.filter(|blob| blob.id().length >= MIN_PATCHED_LENGTH);
        let mut contents = Contents { job: job.clone(), source_ids: vec![], blobs: vec![], patches: vec![] };
        for sources in contents.job.sources_mut() {
            let blob = Blob::encode(&std::mem::take(sources));
            contents.source_ids.push(blob.id());
            if deployed.is_none_or(|deployed| deployed.id() != blob.id()) {
                match deployed.and_then(|deployed| BlobPatch::compute(deployed, &blob)) {
                    Some(patch) => contents.patches.push(patch),
                    None => contents.blobs.push(blob),
                }
            }
        }
        Self { deployed_sources: deployed.map(Blob::id), bytes: encode_value(&contents) }
    }

    /// `stored_blobs` must contain `deployed_sources`.
    pub fn decode(&self, stored_blobs: &BlobStore) -> anyhow::Result<Job> {
        let Contents { mut job, source_ids, blobs, patches } = postcard::from_bytes(&self.bytes)?;
        let mut blobs: BlobStore = stored_blobs.select_blobs(self.deployed_sources).iter().chain(blobs).collect();
        patches.iter().for_each(|patch| blobs.apply_patch(patch));
        for (sources, id) in job.sources_mut().zip(source_ids) {
            *sources = Arc::new(blobs.decode(id)?);
        }
        Ok(job)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use metaroute_analysis::Task;
    use metaroute_policy::Sources;

    #[test]
    fn job_round_trips_and_is_small_for_a_small_edit() {
        let text: String = (0..20_000).map(|index| format!("deny rule_{index}\n")).collect();
        let base = Arc::new(Sources::from_text("base.mr", text.clone()));
        let deployed = Blob::encode(&base);
        for (text, is_small) in [(text.replace("rule_7\n", "other\n"), true), (text.to_uppercase(), false)] {
            let task = Task::FullDiff { base: base.clone(), filter: Default::default() };
            let job = Job { policy: Sources::from_text("new.mr", text).into(), task };
            let encoded = EncodedJob::new(&job, Some(&deployed));
            assert_eq!(encoded.bytes.len() < 300, is_small);
            assert_eq!(encoded.decode(&BlobStore::from_iter([deployed.clone()])).unwrap(), job);
        }
    }
}
