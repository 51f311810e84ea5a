//! The events of a network as blobs: a snapshot of those that were in force at some point, and the batches since.
//!
//! Each state has a *name*, the hash of the name before it and of its batch. A snapshot keeps the name of its state. So a node that
//! has one state reaches a later one by applying only the batches between them, however they have been folded or merged.

use std::fmt;

use metaroute_network::{Event, Network};
use serde::{Deserialize, Serialize};

use crate::{Blob, BlobError, BlobId, BlobStore};

/// Starts the first leaf of a snapshot. No list of events starts with its encoding.
const SNAPSHOT_MARKER: &str = "snapshot of events";
/// Each leaf of a snapshot has the events of this many destinations, and each other node this many children. So two snapshots
/// share the nodes of the destinations that no event has changed between them.
const FANOUT: usize = 32;
/// With more blobs of batches than this, the newest ones are merged.
const MAX_BLOB_COUNT: usize = 16;

/// Identifies the events that have led from an inventory to a state. The default is the inventory itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateName(u128);

impl StateName {
    /// Returns the name of the state after the batch, or the new inventory, `change`.
    pub fn derive(self, change: BlobId) -> Self {
        Self(Blob::encode(&(self, change)).id().get_hash())
    }
}

impl fmt::Display for StateName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0 >> 64)
    }
}

/// The blobs of [`NetworkReference::event_batches`](crate::NetworkReference::event_batches).
#[derive(Clone, Debug, Default)]
pub struct EventHistory {
    snapshot: Option<(StateName, Blob)>,
    /// Each is a `Vec<Event>`, or a tree of those.
    tail: Vec<Blob>,
}

impl EventHistory {
    pub fn load(ids: &[BlobId], blobs: &BlobStore) -> Result<Self, BlobError> {
        let get_blob = |&id: &BlobId| blobs.get(id).ok_or(BlobError::Missing(id));
        let mut tail = ids.iter().map(get_blob).collect::<Result<Vec<_>, _>>()?;
        let snapshot = tail.first().and_then(read_snapshot_name).map(|name| (name, tail.remove(0)));
        Ok(Self { snapshot, tail })
    }

    /// Folds the events in force in `network`, whose state has `name`. The time grows with their number.
    pub fn from_network(network: &Network, name: StateName) -> Self {
        let destinations = Vec::from_iter(network.list_destinations().take_while(|_| network.count_route_events() > 0));
        let encode_leaf = |destinations: &[_]| {
            let events = Vec::from_iter(destinations.iter().flat_map(|&id| network.list_route_events(id)));
            (!events.is_empty()).then(|| Blob::encode(&events))
        };
        let mut nodes = Vec::from_iter(destinations.chunks(FANOUT).map(encode_leaf));
        while nodes.len() > FANOUT {
            nodes = nodes.chunks(FANOUT).map(join_nodes).collect();
        }
        Self::from_route_nodes(network, name, nodes.into_iter().flatten())
    }

    /// As [`Self::from_network`], if `network` has the announcements and withdrawals of this history. Only the tail is read.
    pub fn replace_topology(&self, network: &Network, name: StateName) -> Result<Self, BlobError> {
        let mut events = Vec::new();
        for (batch, _) in self.list_batches() {
            events.extend(
                batch.decode::<Vec<Event>>()?.into_iter().filter(|event| event.get_originated_prefix().is_some()),
            );
        }
        let tail = (!events.is_empty()).then(|| Blob::encode(&events));
        Ok(Self::from_route_nodes(network, name, self.get_route_nodes().iter().cloned().chain(tail)))
    }

    fn from_route_nodes(network: &Network, name: StateName, nodes: impl Iterator<Item = Blob>) -> Self {
        let header = [Blob::encode(&(SNAPSHOT_MARKER, name)), Blob::encode(&network.list_topology_events())];
        let create_snapshot = || (name, Blob::from_children(header.into_iter().chain(nodes).collect()));
        Self { snapshot: network.has_events_in_force().then(create_snapshot), tail: Vec::new() }
    }

    pub fn get_snapshot(&self) -> Option<&Blob> {
        self.snapshot.as_ref().map(|(_, blob)| blob)
    }

    pub fn list_blobs(&self) -> impl Iterator<Item = &Blob> {
        self.get_snapshot().into_iter().chain(&self.tail)
    }

    /// Returns the length of the batches that follow the snapshot, in bytes.
    pub fn measure_tail(&self) -> u64 {
        self.tail.iter().map(|blob| blob.id().length).sum()
    }

    /// Returns the name of the last state.
    pub fn compute_name(&self) -> StateName {
        self.list_batches().last().map_or(self.get_first_name(), |&(_, name)| name)
    }

    /// Appends a batch. A blob is merged with the later ones once they are as long as it is, so the number of blobs stays
    /// logarithmic, and so does the number of times that a batch is sent again.
    pub fn push_batch(&mut self, events: &[Event]) {
        if self.tail.len() >= MAX_BLOB_COUNT {
            let (mut start, mut length) = (self.tail.len() - 1, 0);
            while start > 0 && (length == 0 || self.tail[start - 1].id().length <= 2 * length) {
                length += self.tail[start].id().length;
                start -= 1;
            }
            let leaves = Vec::from_iter(self.tail.drain(start..).flat_map(|blob| list_leaves(&blob)));
            self.tail.push(Blob::from_children(leaves));
        }
        self.tail.extend((!events.is_empty()).then(|| Blob::encode(&events)));
    }

    /// Replaces the start of this history by `folded`, a result of [`Self::from_network`] for the state `name`. Returns false
    /// if this history lacks that state.
    pub fn replace_start(&mut self, folded: &Self, name: StateName) -> bool {
        let batches = self.list_batches();
        let Some(index) = batches.iter().position(|&(_, other)| other == name) else { return false };
        let later = Vec::from_iter(batches.into_iter().skip(index + 1).map(|(batch, _)| batch));
        let tail = Vec::from_iter((!later.is_empty()).then(|| Blob::from_children(later)));
        *self = Self { snapshot: folded.snapshot.clone(), tail };
        true
    }

    /// Returns the name of the state before the tail.
    pub(crate) fn get_first_name(&self) -> StateName {
        self.snapshot.as_ref().map(|&(name, _)| name).unwrap_or_default()
    }

    fn get_route_nodes(&self) -> &[Blob] {
        self.get_snapshot().map_or(&[], |root| &root.children()[2..])
    }

    /// Lists the batches of the snapshot that have announcements and withdrawals.
    pub(crate) fn list_route_batches(&self) -> impl Iterator<Item = Blob> {
        self.get_route_nodes().iter().flat_map(list_leaves)
    }

    /// Returns the last batch of the snapshot, which has its other events.
    pub(crate) fn get_topology_batch(&self) -> Option<&Blob> {
        self.get_snapshot().map(|root| &root.children()[1])
    }

    /// Lists the batches of the tail, each with the name of the state after it.
    pub(crate) fn list_batches(&self) -> Vec<(Blob, StateName)> {
        let name_state = |name: &mut StateName, batch: Blob| {
            *name = name.derive(batch.id());
            Some((batch, *name))
        };
        self.tail.iter().flat_map(list_leaves).scan(self.get_first_name(), name_state).collect()
    }
}

fn read_snapshot_name(blob: &Blob) -> Option<StateName> {
    let (marker, name): (String, _) = blob.children().first()?.decode().ok()?;
    (marker == SNAPSHOT_MARKER).then_some(name)
}

/// Omits the nodes without events, so that a snapshot of a few events is small.
fn join_nodes(nodes: &[Option<Blob>]) -> Option<Blob> {
    let children = Vec::from_iter(nodes.iter().flatten().cloned());
    (!children.is_empty()).then(|| Blob::from_children(children))
}

fn list_leaves(blob: &Blob) -> Vec<Blob> {
    let mut leaves = Vec::new();
    blob.visit_nodes(0, &mut |node, _| {
        leaves.extend(node.children().is_empty().then(|| node.clone()));
        true
    });
    leaves
}
