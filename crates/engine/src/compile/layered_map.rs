//! A map that a derived model extends without copying it.

use foldhash::HashMap;
use metaroute_policy::ir::Fingerprint;
use std::sync::Arc;

/// Clones share the entries that [`Self::share_entries`] has seen.
#[derive(Clone)]
pub(super) struct LayeredMap<V> {
    shared: Arc<HashMap<Fingerprint, V>>,
    own: HashMap<Fingerprint, V>,
}

impl<V> Default for LayeredMap<V> {
    fn default() -> Self {
        Self { shared: Arc::default(), own: HashMap::default() }
    }
}

impl<V: Copy> LayeredMap<V> {
    #[inline]
    pub(super) fn get(&self, key: Fingerprint) -> Option<V> {
        self.own.get(&key).or_else(|| self.shared.get(&key)).copied()
    }

    /// Returns `value`.
    #[inline]
    pub(super) fn insert(&mut self, key: Fingerprint, value: V) -> V {
        self.own.insert(key, value);
        value
    }

    /// Merges the two layers, if the own one is the larger. That drops the values that fail `is_kept`.
    pub(super) fn share_entries(&mut self, is_kept: impl Fn(&V) -> bool) {
        if self.own.len() > self.shared.len() {
            let mut entries = std::mem::take(&mut self.own);
            self.shared.iter().for_each(|(&key, &value)| _ = entries.entry(key).or_insert(value));
            entries.retain(|_, value| is_kept(value));
            self.shared = entries.into();
        }
    }
}
