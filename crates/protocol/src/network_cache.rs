//! Builds networks from their blobs, and keeps the most recent ones.

use std::sync::{Mutex, PoisonError};

use metaroute_network::{Event, Network};

use crate::{Blob, BlobId, BlobStore, EventHistory, NetworkReference, StateName};

/// Enough for the current states of two inventories, and for jobs of earlier epochs.
const CAPACITY: usize = 5;
/// The least recently used network stays until the next one is this many events ahead of it. A job that has waited in a queue
/// then finds a state that precedes its own.
const ANCHOR_EVENT_COUNT: usize = 1000;
/// A network keeps every attribute value that an event has had. So it is built from its snapshot again after this many events
/// and twice those that are in force, or that its last build applied.
const MIN_REBUILD_EVENT_COUNT: usize = 100_000;

#[derive(Clone)]
struct Entry {
    key: (BlobId, StateName),
    network: Network,
    /// The number of events that have been applied to the inventory.
    applied_count: usize,
    /// That number when it was last built from a snapshot and the batches since.
    built_count: usize,
}

impl Entry {
    fn apply_batch(&mut self, batch: &Blob) -> anyhow::Result<()> {
        let events = batch.decode::<Vec<Event>>()?;
        self.applied_count += events.len();
        Ok(events.iter().try_for_each(|event| self.network.apply(event))?)
    }
}

/// Recently used networks, which share their unchanged parts.
#[derive(Default)]
pub struct NetworkCache {
    /// The least recently used first.
    entries: Mutex<Vec<Entry>>,
}

impl NetworkCache {
    /// Returns the network of `reference`. Only the event batches after the last cached state are applied.
    pub fn load_network(&self, reference: &NetworkReference, blobs: &BlobStore) -> anyhow::Result<Network> {
        let (inventory, history) = (reference.inventory, EventHistory::load(&reference.event_batches, blobs)?);
        let batches = history.list_batches();
        // The lock is held throughout, so that concurrent callers build a network once.
        let mut entries = self.entries.lock().unwrap_or_else(PoisonError::into_inner);
        let names = Vec::from_iter([history.get_first_name()].into_iter().chain(batches.iter().map(|&(_, name)| name)));
        let find_start = |(index, &name): (usize, &StateName)| {
            let entry = entries.iter().find(|entry| entry.key == (inventory, name))?;
            let required_count = entry.network.count_route_events().max(entry.built_count);
            let is_compact = entry.applied_count < MIN_REBUILD_EVENT_COUNT + 2 * required_count;
            (is_compact || index == batches.len() || history.get_snapshot().is_none()).then(|| (index, entry.clone()))
        };
        let found = names.iter().enumerate().rev().find_map(find_start);
        let is_cached = found.is_some();
        let (start, mut entry) = match found {
            Some(found) => found,
            None => {
                let network = match entries.iter().find(|entry| entry.key.0 == inventory) {
                    Some(entry) => entry.network.without_events(),
                    None => blobs.decode_shared(inventory)?,
                };
                let mut entry = Entry { key: (inventory, names[0]), network, applied_count: 0, built_count: 0 };
                // The first state of a new inventory is named after the last one of its predecessor.
                let predecessor = entries.iter().find(|old| old.key.1.derive(inventory) == names[0]);
                match predecessor
                    .and_then(|old| Some((entry.network.copy_route_events(&old.network)?, old.applied_count)))
                {
                    Some(copy) => (entry.network, entry.applied_count) = copy,
                    None => history.list_route_batches().try_for_each(|batch| entry.apply_batch(&batch))?,
                }
                history.get_topology_batch().map(|batch| entry.apply_batch(batch)).transpose()?;
                (0, entry)
            }
        };
        batches[start..].iter().try_for_each(|(batch, _)| entry.apply_batch(batch))?;
        entry.key.1 = names[batches.len()];
        entry.built_count = if is_cached { entry.built_count } else { entry.applied_count };
        let network = entry.network.clone();
        entries.retain(|other| other.key != entry.key);
        entries.push(entry);
        if let [first, second, ..] = &entries[..]
            && entries.len() > CAPACITY
        {
            let distance = second.applied_count.checked_sub(first.applied_count);
            let is_anchor = first.key.0 == second.key.0 && distance.is_some_and(|count| count < ANCHOR_EVENT_COUNT);
            entries.remove(usize::from(is_anchor));
        }
        Ok(network)
    }
}
