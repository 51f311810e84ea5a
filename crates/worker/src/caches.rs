//! What the jobs and the routing of one worker share.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use metaroute_analysis::Executor;
use metaroute_policy::{Sources, ir::CompiledPolicy};
use metaroute_protocol::{BlobId, BlobStore, CompiledReference, NetworkCache};

/// Networks, compiled policies, models and the bases of dry runs.
#[derive(Default)]
pub struct Caches {
    pub networks: NetworkCache,
    executor: Mutex<Arc<Executor>>,
}

impl Caches {
    pub fn get_executor(&self) -> Arc<Executor> {
        self.lock_executor().clone()
    }

    /// Discards all that has been derived from a policy. It replaces the executor, because running tasks could refill the old
    /// one with results that they have derived from a faulty entry.
    pub(crate) fn discard_executor(&self) {
        let _old = std::mem::take(&mut *self.lock_executor());
    }

    fn lock_executor(&self) -> MutexGuard<'_, Arc<Executor>> {
        self.executor.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns the policy of the blob `sources`. It is compiled only if `references` do not name it. Otherwise `blobs` need not
/// have the sources.
pub(crate) fn load_policy(
    executor: &Executor,
    sources: BlobId,
    references: &[CompiledReference],
    blobs: &BlobStore,
) -> anyhow::Result<Arc<CompiledPolicy>> {
    let Some(reference) = CompiledReference::find(references, sources) else {
        return Ok(executor.models().load_policy(&*blobs.decode_arc::<Sources>(sources)?, || None)?);
    };
    let key = reference.create_key();
    let decode = || CompiledPolicy::decode_without_sources(&blobs.get(reference.compiled)?, key.clone());
    let Ok(policy) = executor.models().load_policy(&key, decode) else {
        anyhow::bail!("the compiled policy {:?} is missing or malformed", reference.compiled);
    };
    policy.attach_sources(|| blobs.decode_arc(sources).ok());
    Ok(policy)
}
