//! View agreement: a connected component settles on one view and its spanning tree, with no controller.
//!
//! A worker whose peers or configuration change starts a view with a greater identifier. Every worker enters the
//! greatest view that a peer has joined, makes that peer its parent, and tells all its peers. A worker's peers are
//! fixed while it is in a view, so a message that has climbed the whole tree proves that the component agrees.

use super::message::{Body, Encoding, Header, Join};
use super::peer_sessions::PeerSessions;
use crate::PeerState;
use metaroute_engine::CheckpointId;
use metaroute_protocol::{BlobId, ShardId, ViewId};

/// The constants of a table that views depend on.
#[derive(Debug)]
pub(super) struct TableIdentity {
    pub(super) version: u64,
    pub(super) epoch: u64,
    pub(super) configuration_hash: BlobId,
    pub(super) neighbors: Vec<ShardId>,
    /// Those of `neighbors` that routes are exchanged with.
    pub(super) plane_neighbors: Vec<ShardId>,
    pub(super) encoding: Option<Encoding>,
}

/// One worker's position in a view.
#[derive(Clone, Debug)]
pub(super) struct View {
    pub(super) header: Header,
    pub(super) parent: Option<ShardId>,
    depth: u32,
    /// `None` until every peer has joined.
    children: Option<Vec<ShardId>>,
    pub(super) peers: Vec<ShardId>,
    pub(super) missing_peers: Vec<ShardId>,
    /// Those of `peers` and of `missing_peers` that are in the local plane.
    pub(super) plane_peers: Vec<ShardId>,
    pub(super) missing_plane_peers: Vec<ShardId>,
}

impl View {
    /// Returns the view to enter, if there is a greater one than `current` or there is no current one. While the local
    /// plane `is_running` in `current`, it follows no other plane, so that a fault there discards no work here.
    pub(super) fn select_next(
        table: &TableIdentity,
        (current, is_running): (Option<&Self>, bool),
        sessions: &mut PeerSessions,
    ) -> Option<Self> {
        let neighbors = || table.neighbors.iter().copied();
        // A missing peer that returns does not end the current view: see `VersionTable::admit_peers`.
        let best = neighbors()
            .filter(|peer| {
                current.is_none_or(|view| if is_running { &view.plane_peers } else { &view.peers }.contains(peer))
            })
            .filter_map(|peer| sessions.get_join(peer, table.version).map(|(view, join)| (view, join, peer)))
            .filter(|(_, join, _)| join.configuration_hash == table.configuration_hash)
            .max_by_key(|&(view, join, _)| (view, std::cmp::Reverse(join.depth)))
            // Without a current view, the counter excludes every view that this worker has been in.
            .filter(|&(view, ..)| {
                current.map_or(view.counter > sessions.view_counter, |current| view > current.header.view)
            });
        let (view, parent, depth) = match best {
            Some((view, join, peer)) => (view, Some(peer), join.depth + 1),
            None if current.is_some() => return None,
            None => (
                ViewId { counter: sessions.view_counter + 1, root: sessions.local, root_boot_id: sessions.boot_id },
                None,
                0,
            ),
        };
        if neighbors().any(|peer| sessions.get_state(peer) == PeerState::Connecting) {
            return None;
        }
        sessions.view_counter = sessions.view_counter.max(view.counter);
        let is_missing = |&peer: &ShardId| sessions.get_state(peer) == PeerState::Down;
        let (missing_peers, peers) = neighbors().partition(is_missing);
        let (missing_plane_peers, plane_peers) = table.plane_neighbors.iter().copied().partition(is_missing);
        let header = Header { version: table.version, epoch: table.epoch, view };
        Some(Self { header, parent, depth, children: None, peers, missing_peers, plane_peers, missing_plane_peers })
    }

    pub(super) fn send_joins(
        &self,
        table: &TableIdentity,
        routes_id: Option<CheckpointId>,
        sessions: &mut PeerSessions,
    ) {
        for &peer in &self.peers {
            let join = Join {
                configuration_hash: table.configuration_hash,
                parent: self.parent,
                depth: self.depth,
                encoding: table.encoding,
                routes_id,
            };
            sessions.send_message(peer, self.header, Body::Join(join));
        }
    }

    /// Returns the join of each peer, if all of them are in this view.
    pub(super) fn collect_joins(&self, sessions: &PeerSessions) -> Option<Vec<(ShardId, Join)>> {
        self.peers.iter().map(|&peer| Some((peer, self.get_join(peer, sessions)?))).collect()
    }

    /// Returns a peer in this view and plane whose encoding differs from that of `table`, with that encoding.
    pub(super) fn find_incompatible_peer(
        &self,
        table: &TableIdentity,
        sessions: &PeerSessions,
    ) -> Option<(ShardId, Encoding)> {
        // Once the tree is fixed, every join has been compared.
        let own = table.encoding.filter(|_| self.children.is_none())?;
        let mut encodings =
            self.plane_peers.iter().filter_map(|&peer| Some((peer, self.get_join(peer, sessions)?.encoding?)));
        encodings.find(|(_, encoding)| encoding.hash != own.hash)
    }

    /// Fixes the spanning tree and returns true, if every peer has joined.
    pub(super) fn collect_children(&mut self, sessions: &PeerSessions) -> bool {
        let to_child = |(peer, join): (_, Join)| (join.parent == Some(sessions.local)).then_some(peer);
        self.children = self.collect_joins(sessions).map(|joins| joins.into_iter().filter_map(to_child).collect());
        self.children.is_some()
    }

    /// Returns the join of `peer`, if it is in this view.
    fn get_join(&self, peer: ShardId, sessions: &PeerSessions) -> Option<Join> {
        let (view, join) = sessions.get_join(peer, self.header.version)?;
        (view == self.header.view).then_some(join)
    }

    pub(super) fn get_children(&self) -> &[ShardId] {
        self.children.as_deref().unwrap_or_default()
    }
}
