//! What the tables of one worker share: the state of each peer, and the queue of outputs.

use std::collections::{BTreeMap, VecDeque};

use super::message::{Body, Header, Join};
use crate::{RoutingOutput, TableMessage};
use metaroute_protocol::{ShardId, ViewId};

/// Whether routes are exchanged with a peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PeerState {
    /// Unknown for at most the failure timeout. Tables wait, so that a new session causes no withdrawals.
    #[default]
    Connecting,
    Up {
        session: u64,
    },
    /// Unreachable or recovering: the links to its routers are down.
    Down,
}

#[derive(Debug, Default)]
struct PeerSession {
    state: PeerState,
    /// The view that the peer is in, for each of its versions. A join may arrive before the local table exists.
    joins: BTreeMap<u64, (ViewId, Join)>,
}

#[derive(Debug)]
pub(super) struct PeerSessions {
    pub(super) local: ShardId,
    pub(super) boot_id: u64,
    /// The greatest counter of any view that this process has entered.
    pub(super) view_counter: u64,
    /// Counts the changes of the states and the joins.
    pub(super) revision: u64,
    pub(super) outputs: VecDeque<RoutingOutput>,
    sessions: BTreeMap<ShardId, PeerSession>,
}

impl PeerSessions {
    pub(super) fn new(local: ShardId, boot_id: u64) -> Self {
        Self { local, boot_id, view_counter: 0, revision: 0, outputs: VecDeque::new(), sessions: BTreeMap::new() }
    }

    pub(super) fn get_state(&self, peer: ShardId) -> PeerState {
        self.sessions.get(&peer).map_or(PeerState::Connecting, |peer_session| peer_session.state)
    }

    pub(super) fn is_up(&self, peer: ShardId) -> bool {
        matches!(self.get_state(peer), PeerState::Up { .. })
    }

    /// Sets the state and discards the joins of the previous session.
    pub(super) fn set_state(&mut self, peer: ShardId, state: PeerState) {
        self.revision += 1;
        self.sessions.insert(peer, PeerSession { state, joins: BTreeMap::new() });
    }

    pub(super) fn get_join(&self, peer: ShardId, version: u64) -> Option<(ViewId, Join)> {
        self.sessions.get(&peer)?.joins.get(&version).copied()
    }

    pub(super) fn insert_join(&mut self, peer: ShardId, header: Header, join: Join) {
        self.revision += 1;
        self.sessions.entry(peer).or_default().joins.insert(header.version, (header.view, join));
    }

    pub(super) fn remove_join(&mut self, peer: ShardId, version: u64) {
        self.revision += 1;
        self.sessions.entry(peer).or_default().joins.remove(&version);
    }

    pub(super) fn send_message(&mut self, peer: ShardId, header: Header, body: Body) {
        if let PeerState::Up { session } = self.get_state(peer) {
            self.outputs.push_back(RoutingOutput::Message { peer, session, message: TableMessage { header, body } });
        }
    }

    pub(super) fn broadcast_leave(&mut self, version: u64) {
        for peer in self.sessions.keys().copied().collect::<Vec<_>>() {
            self.send_message(peer, Header { version, ..Header::default() }, Body::Leave);
        }
    }
}
