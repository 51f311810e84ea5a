//! Finds the compiled policies and the models that a process has in memory, so that its jobs and its routing share them.

use crate::derivation::{build_model, derive_model, is_model_of};
use crate::error::{AnalysisError, Result};
use metaroute_engine::Model;
use metaroute_network::Network;
use metaroute_policy::ir::CompiledPolicy;
use metaroute_policy::{Sources, compile, time_stage};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

/// The number of models that stay although nothing else holds them. The further tasks of a job need its models again.
const RECENT_MODEL_COUNT: usize = 3;

/// Concurrent misses each compute their value, because a thread that waits inside a rayon call could block the first.
#[derive(Default)]
pub struct ModelCache(Mutex<Entries>);

/// In each list, the newest is last.
#[derive(Default)]
struct Entries {
    policies: Vec<Weak<CompiledPolicy>>,
    models: Vec<Weak<Model>>,
    recent_models: Vec<Arc<Model>>,
}

/// Removes the dropped values from `entries`, and returns the others, the newest first.
fn list_live_values<T>(entries: &mut Vec<Weak<T>>) -> Vec<Arc<T>> {
    entries.retain(|entry| entry.strong_count() > 0);
    entries.iter().rev().filter_map(Weak::upgrade).collect()
}

impl ModelCache {
    /// Returns the compilation of `sources` that is in memory, or else the result of `decode`, or else compiles them.
    pub fn load_policy(
        &self,
        sources: &Sources,
        decode: impl FnOnce() -> Option<CompiledPolicy>,
    ) -> Result<Arc<CompiledPolicy>> {
        let policies = list_live_values(&mut self.lock_entries().policies);
        let same_copy = policies.iter().find(|policy| std::ptr::eq(policy.get_key(), sources));
        if let Some(policy) = same_copy.or_else(|| policies.iter().find(|policy| policy.get_key() == sources)) {
            return Ok(policy.clone());
        }
        let compile_sources = || compile(sources).map(|policy| CompiledPolicy::new(policy.into()));
        let policy = match time_stage("worker: decode the policy", decode) {
            Some(policy) => Arc::new(policy),
            None => time_stage("worker: compile", compile_sources).map_err(AnalysisError::from_input)?.into(),
        };
        self.lock_entries().policies.push(Arc::downgrade(&policy));
        Ok(policy)
    }

    /// Returns the model of `policy` on `network`. Unless it is in memory, it is derived from `similar`, or else from another.
    pub fn load_model(
        &self,
        policy: &Arc<CompiledPolicy>,
        network: &Network,
        similar: Option<&Arc<Model>>,
    ) -> Result<Arc<Model>> {
        let models = list_live_values(&mut self.lock_entries().models);
        if let Some(model) = similar.into_iter().chain(&models).find(|model| is_model_of(model, policy, network)) {
            return Ok(model.clone());
        }
        let has_other_attributes = |model: &&Arc<Model>| !model.network().shares_attributes_with(network);
        let model = match similar.or_else(|| models.iter().min_by_key(has_other_attributes)) {
            Some(similar) => derive_model(similar, policy, network)?,
            None => build_model(policy.clone(), network)?,
        };
        let mut entries = self.lock_entries();
        entries.models.push(Arc::downgrade(&model));
        entries.recent_models.push(model.clone());
        let _evicted = (entries.recent_models.len() > RECENT_MODEL_COUNT).then(|| entries.recent_models.remove(0));
        drop(entries);
        Ok(model)
    }

    /// Lets other models be derived from `model` while it is in memory.
    pub(crate) fn insert_model(&self, model: &Arc<Model>) {
        self.lock_entries().models.push(Arc::downgrade(model));
    }

    pub(crate) fn clear(&self) {
        let mut entries = self.lock_entries();
        // A running job cannot compile a policy that it has decoded without its sources.
        let decoded =
            list_live_values(&mut entries.policies).into_iter().filter(|policy| policy.get_policy().is_none());
        let policies = decoded.rev().map(|policy| Arc::downgrade(&policy)).collect();
        let _old = std::mem::replace(&mut *entries, Entries { policies, ..Entries::default() });
    }

    fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
