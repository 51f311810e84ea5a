//! Builds networks from their blobs, and keeps the most recent ones.

use std::sync::{Mutex, PoisonError};

use metaroute_network::{Event, Network};

use crate::{BlobStore, NetworkReference};

/// Enough for the inventories and the current states of two versions, and for jobs of earlier epochs.
const CAPACITY: usize = 6;

/// Recently used networks, which share their unchanged parts.
#[derive(Default)]
pub struct NetworkCache {
    /// The least recently used first.
    entries: Mutex<Vec<(NetworkReference, Network)>>,
}

impl NetworkCache {
    /// Returns the network of `reference`. Only the event batches after the longest cached prefix are applied.
    pub fn load_network(&self, reference: &NetworkReference, blobs: &BlobStore) -> anyhow::Result<Network> {
        // The lock is held throughout, so that concurrent callers decode an inventory once.
        let mut entries = self.entries.lock().unwrap_or_else(PoisonError::into_inner);
        let inventory = NetworkReference { inventory: reference.inventory, event_batches: Vec::new() };
        let base = match entries.iter().position(|(cached, _)| *cached == inventory) {
            Some(index) => entries.remove(index),
            None => (inventory, blobs.decode_shared(reference.inventory)?),
        };
        let is_prefix = |cached: &NetworkReference| {
            cached.inventory == reference.inventory && reference.event_batches.starts_with(&cached.event_batches)
        };
        let longest =
            entries.iter().filter(|(cached, _)| is_prefix(cached)).max_by_key(|(cached, _)| cached.event_batches.len());
        let (prefix, mut network) = longest.unwrap_or(&base).clone();
        entries.push(base);
        for &batch in &reference.event_batches[prefix.event_batches.len()..] {
            blobs.decode::<Vec<Event>>(batch)?.iter().try_for_each(|event| network.apply(event))?;
        }
        entries.retain(|(cached, _)| cached != reference);
        entries.push((reference.clone(), network.clone()));
        let excess_count = entries.len().saturating_sub(CAPACITY);
        entries.drain(..excess_count);
        Ok(network)
    }
}
