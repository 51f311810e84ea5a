//! The sessions of one worker: which peers it needs, their heartbeats and their states.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::session::{Disposition, Heartbeat, Payload, Session, SessionEnd};
use crate::{Envelope, Output, PeerMessage, PeerState, RoutingInput, TableMessage, WorkerOptions};
use metaroute_protocol::{BlobId, LogPosition, Manifest, WorkerId};

/// With more peers than this, heartbeats take a large part of one core. Established sessions then get only
/// [`MIN_HEARTBEATS_PER_TIMEOUT`].
const MAX_SMALL_PEER_COUNT: usize = 32;
const MIN_HEARTBEATS_PER_TIMEOUT: u32 = 8;
/// Keepalives start when acknowledgments lag by this fraction of the failure timeout.
const KEEPALIVE_LAG_DIVISOR: u32 = 4;

#[derive(Debug)]
struct Peer {
    address: Arc<str>,
    session: Session,
    /// Whether the local placement requires the session.
    is_neighbor: bool,
    /// Whether the peer's placement requires the session.
    is_requested: bool,
    stored: Option<LogPosition>,
    confirmation_depth: Option<u32>,
    sponsor_depth: Option<u32>,
    /// When both depths expire, which is before the peer can time the session out.
    sponsor_deadline: Duration,
    /// The state that routing was last given.
    state: PeerState,
    /// The last periodic heartbeat, and its time.
    last_heartbeat: Option<(Heartbeat, Duration)>,
    /// Whether routing has sent a message since a heartbeat was last due.
    has_traffic: bool,
    /// Whether the last session ended by its timeout, as in a partition, and none has been established since.
    is_silent: bool,
}

#[derive(Debug)]
pub(super) struct Peers {
    address: String,
    failure_timeout: Duration,
    /// Established sessions get no periodic heartbeat before this time.
    next_heartbeat_time: Duration,
    /// When the last wait for silent peers ends: see [`Self::await_silent_peers`].
    heal_deadline: Option<Duration>,
    last_token: SessionEnd,
    /// The stored manifest, which is passed to peers that lag.
    manifest: Option<Manifest>,
    peers: BTreeMap<WorkerId, Peer>,
    /// What heartbeats offer.
    pub(super) sponsor_depth: Option<u32>,
    /// `Some` while the version is confirmed.
    confirmation_depth: Option<u32>,
    /// The list of API tokens that heartbeats name.
    pub(super) api_tokens: Option<(LogPosition, BlobId)>,
    /// The deployed version that heartbeats name.
    pub(super) deployment: (LogPosition, u64),
    /// The workers that rollouts skip, as of the last directive.
    pub(super) stopped_workers: Vec<WorkerId>,
    /// The number of state changes passed to routing.
    pub(super) change_count: u64,
    pub(super) outputs: VecDeque<Output>,
}

impl Peers {
    pub(super) fn new(options: &WorkerOptions) -> Self {
        Self {
            address: options.address.clone(),
            failure_timeout: options.failure_timeout,
            next_heartbeat_time: Duration::ZERO,
            heal_deadline: None,
            last_token: SessionEnd { boot_id: options.boot_id, counter: 0, is_serving: false },
            manifest: None,
            peers: BTreeMap::new(),
            sponsor_depth: None,
            confirmation_depth: None,
            api_tokens: None,
            deployment: Default::default(),
            stopped_workers: Vec::new(),
            change_count: 0,
            outputs: VecDeque::new(),
        }
    }

    /// Lists the peers with an established session, and the position of each one's manifest.
    pub(super) fn list_connected(&self) -> impl Iterator<Item = (WorkerId, Option<LogPosition>)> {
        self.peers.iter().filter(|(_, peer)| peer.session.is_established()).map(|(&id, peer)| (id, peer.stored))
    }

    /// Lists the sponsor depth and the manifest position of each peer whose offer is current.
    pub(super) fn list_sponsors(&self, now: Duration) -> impl Iterator<Item = (u32, Option<LogPosition>)> {
        let peers = self.peers.values().filter(move |peer| now < peer.sponsor_deadline);
        peers.filter_map(|peer| Some((peer.sponsor_depth?, peer.stored)))
    }

    pub(super) fn get_address(&self, id: WorkerId) -> String {
        self.peers[&id].address.to_string()
    }

    /// Lists the confirmation depth and the manifest position of each peer whose confirmation is current.
    pub(super) fn list_confirmations(&self, now: Duration) -> impl Iterator<Item = (u32, Option<LogPosition>)> {
        let peers = self.peers.values().filter(move |peer| now < peer.sponsor_deadline);
        peers.filter_map(|peer| Some((peer.confirmation_depth?, peer.stored)))
    }

    pub(super) fn get_confirmation_depth(&self) -> Option<u32> {
        self.confirmation_depth
    }

    pub(super) fn is_version_confirmed(&self) -> bool {
        self.confirmation_depth.is_some()
    }

    /// Announces a lost confirmation at once, because those of the peers may depend on it.
    pub(super) fn set_confirmation_depth(&mut self, depth: Option<u32>) {
        if std::mem::replace(&mut self.confirmation_depth, depth).is_some() && depth.is_none() {
            self.list_ids().into_iter().for_each(|id| self.send_heartbeat(id));
        }
    }

    /// Whether a reachable peer hosts routes by a confirmed version.
    pub(super) fn has_confirmed_host(&self) -> bool {
        self.peers.values().any(|peer| peer.confirmation_depth.is_some() && peer.state != PeerState::Down)
    }

    /// Call it after a pause, during which rollouts may have skipped this worker, and stopped workers may have returned.
    pub(super) fn forget_confirmations(&mut self) {
        self.confirmation_depth = None;
        self.peers.values_mut().for_each(|peer| peer.confirmation_depth = None);
        self.stopped_workers.clear();
    }

    /// Removes from `stopped_workers` each peer that a quorum has admitted.
    pub(super) fn unmark_admitted_peers(&mut self) {
        let is_admitted = |peer: &Peer| peer.confirmation_depth == Some(0);
        self.stopped_workers.retain(|id| !self.peers.get(id).is_some_and(is_admitted));
    }

    /// Sets the stored manifest and the address of each neighbor, and announces both.
    pub(super) fn configure(
        &mut self,
        now: Duration,
        manifest: Option<Manifest>,
        neighbors: &BTreeMap<WorkerId, String>,
    ) {
        self.manifest = manifest;
        for (&id, address) in neighbors {
            self.add_peer(now, id, address);
        }
        for (id, peer) in &mut self.peers {
            peer.is_neighbor = neighbors.contains_key(id);
        }
        self.next_heartbeat_time = now;
        self.handle_tick(now);
    }

    /// Restarts every session with a token that says `is_serving`.
    pub(super) fn set_serving(&mut self, now: Duration, is_serving: bool) {
        self.last_token.is_serving = is_serving;
        for id in self.list_ids() {
            // After a pause, the silence of a peer says nothing about the peer.
            let token = self.issue_token();
            self.get_peer(id).session = Session::new(token, now);
            if !is_serving || self.peers[&id].state != PeerState::Down {
                self.set_state(id, PeerState::Connecting);
            }
            self.send_heartbeat(id);
        }
    }

    /// Expires sessions, removes those that neither end needs, and sends heartbeats.
    pub(super) fn handle_tick(&mut self, now: Duration) {
        let is_due = now >= self.next_heartbeat_time;
        if is_due && self.peers.len() > MAX_SMALL_PEER_COUNT {
            self.next_heartbeat_time = now + self.failure_timeout / MIN_HEARTBEATS_PER_TIMEOUT;
        }
        for id in self.list_ids() {
            if self.peers[&id].session.has_expired(now, self.failure_timeout) {
                self.get_peer(id).is_silent |= self.peers[&id].session.is_established();
                self.handle_unreachable(now, id);
                self.outputs.push_back(Output::DisconnectPeer(id));
            }
            if self.peers[&id].is_silent && !self.is_healing(now) {
                self.set_state(id, PeerState::Down);
            }
            let is_unused = !self.peers[&id].is_neighbor && !self.peers[&id].is_requested;
            if is_unused || !self.peers[&id].session.is_established() {
                self.send_heartbeat(id);
            } else if is_due {
                self.send_periodic_heartbeat(now, id);
                if self.peers[&id].session.has_lag(now, self.failure_timeout / KEEPALIVE_LAG_DIVISOR) {
                    self.transmit_payload(id, Payload::Keepalive);
                }
            }
            if is_unused {
                self.set_state(id, PeerState::Connecting);
                self.peers.remove(&id);
                self.outputs.push_back(Output::DisconnectPeer(id));
            }
        }
    }

    pub(super) fn handle_unreachable(&mut self, now: Duration, id: WorkerId) {
        let token = self.issue_token();
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if peer.is_neighbor && peer.state != PeerState::Down {
            tracing::warn!(peer = id, "peer is unreachable");
        }
        (peer.session, peer.is_requested, peer.sponsor_depth) = (Session::new(token, now), false, None);
        peer.confirmation_depth = None;
        if !(peer.is_silent && self.is_healing(now)) {
            self.set_state(id, PeerState::Down);
        }
    }

    fn is_healing(&self, now: Duration) -> bool {
        self.heal_deadline.is_some_and(|deadline| now < deadline)
    }

    /// After a partition, TCP reconnects the sessions within seconds of each other. When the first returns, routing waits for the
    /// others, or it would converge twice. The waits are rare enough that a peer that keeps failing prevents no convergence.
    fn await_silent_peers(&mut self, now: Duration) {
        let silent_ids = Vec::from_iter(self.list_ids().into_iter().filter(|id| self.peers[id].is_silent));
        if !silent_ids.is_empty() && self.heal_deadline.is_none_or(|last| now >= last + self.failure_timeout * 2) {
            self.heal_deadline = Some(now + self.failure_timeout * 3 / 4);
            silent_ids.into_iter().for_each(|id| self.set_state(id, PeerState::Connecting));
        }
    }

    pub(super) fn handle_disconnection(&mut self, id: WorkerId) {
        if self.peers.contains_key(&id) {
            self.reset_session(id);
            self.send_heartbeat(id);
        }
    }

    /// Returns the payload if it is the next one of an established session.
    pub(super) fn handle_envelope(&mut self, now: Duration, id: WorkerId, envelope: Envelope) -> Option<Payload> {
        if let Payload::Heartbeat(Heartbeat { address: Some(address), .. }) = &envelope.payload {
            self.add_peer(now, id, address);
        }
        let mut disposition = self.peers.get_mut(&id)?.session.handle_envelope(now, &envelope);
        if disposition == Disposition::Conflict {
            self.reset_session(id);
            disposition = self.get_peer(id).session.handle_envelope(now, &envelope);
        }
        if disposition == Disposition::Duplicate {
            return None;
        }
        let (sponsor_timeout, peer) = (self.failure_timeout / 2, self.get_peer(id));
        if let Payload::Heartbeat(heartbeat) = &envelope.payload {
            (peer.is_requested, peer.stored) = (heartbeat.address.is_some(), heartbeat.stored);
            peer.sponsor_depth = heartbeat.sponsor_depth;
            // A heartbeat of an earlier session may have waited in a socket throughout a pause.
            if peer.session.is_established() || heartbeat.confirmation_depth.is_none() {
                peer.confirmation_depth = heartbeat.confirmation_depth;
            }
        }
        if disposition == Disposition::Deliver {
            peer.sponsor_deadline = peer.session.progress_time() + sponsor_timeout;
        }
        if let Some(state) = peer.session.get_peer_state() {
            if std::mem::take(&mut peer.is_silent) {
                self.await_silent_peers(now);
            }
            self.set_state(id, state);
        }
        if disposition == Disposition::Handshake {
            self.send_heartbeat(id);
        }
        (disposition == Disposition::Deliver).then_some(envelope.payload)
    }

    /// Sends `payload` if the session is established, and drops it otherwise.
    pub(super) fn send_payload(&mut self, id: WorkerId, payload: Payload) {
        if self.peers.get(&id).is_some_and(|peer| peer.session.is_established()) {
            self.transmit_payload(id, payload);
        }
    }

    /// Sends `message` unless routing computed it for an earlier session.
    pub(super) fn send_table_message(&mut self, id: WorkerId, session: u64, message: TableMessage) {
        if self.peers.get(&id).is_some_and(|peer| peer.state == PeerState::Up { session }) {
            self.get_peer(id).has_traffic = true;
            self.transmit_payload(id, Payload::Table(message));
        }
    }

    fn create_heartbeat(&self, id: WorkerId) -> Heartbeat {
        let peer = &self.peers[&id];
        let stored = self.manifest.as_ref().map(|manifest| manifest.position);
        Heartbeat {
            address: peer.is_neighbor.then(|| self.address.clone()),
            api_tokens: self.api_tokens,
            deployment: self.deployment,
            is_receiver_stopped: self.stopped_workers.contains(&id),
            stored,
            confirmation_depth: self.confirmation_depth,
            sponsor_depth: self.sponsor_depth,
            manifest: self.manifest.as_ref().filter(|_| peer.stored < stored).cloned().map(Box::new),
        }
    }

    fn send_heartbeat(&mut self, id: WorkerId) {
        self.get_peer(id).last_heartbeat = None;
        self.transmit_payload(id, Payload::Heartbeat(self.create_heartbeat(id)));
    }

    /// Every message acknowledges, so those of routing replace an unchanged heartbeat, for at most one failure timeout.
    fn send_periodic_heartbeat(&mut self, now: Duration, id: WorkerId) {
        let (heartbeat, max_age, peer) = (self.create_heartbeat(id), self.failure_timeout, self.get_peer(id));
        let is_repeat = |(last, time): &(Heartbeat, Duration)| *last == heartbeat && now < *time + max_age;
        if !(std::mem::take(&mut peer.has_traffic) && peer.last_heartbeat.as_ref().is_some_and(is_repeat)) {
            peer.last_heartbeat = Some((heartbeat.clone(), now));
            self.transmit_payload(id, Payload::Heartbeat(heartbeat));
        }
    }

    fn transmit_payload(&mut self, id: WorkerId, payload: Payload) {
        let peer = self.get_peer(id);
        let (address, envelope) = (peer.address.clone(), peer.session.wrap_payload(payload));
        self.outputs.push_back(Output::Peer { peer: id, address, message: PeerMessage::Session(envelope) });
    }

    /// Adds the peer, or updates its address unless the session shows that the current one works.
    fn add_peer(&mut self, now: Duration, id: WorkerId, address: &str) {
        if let Some(peer) = self.peers.get_mut(&id) {
            if !peer.session.is_established() {
                peer.address = address.into();
            }
        } else {
            let (address, session) = (address.into(), Session::new(self.issue_token(), now));
            let state = PeerState::Connecting;
            self.peers.insert(
                id,
                Peer {
                    address,
                    session,
                    is_neighbor: false,
                    is_requested: false,
                    stored: None,
                    confirmation_depth: None,
                    sponsor_depth: None,
                    sponsor_deadline: now,
                    state,
                    last_heartbeat: None,
                    has_traffic: false,
                    is_silent: false,
                },
            );
        }
    }

    fn reset_session(&mut self, id: WorkerId) {
        let token = self.issue_token();
        self.get_peer(id).session.reset(token);
        if self.peers[&id].state != PeerState::Down {
            self.set_state(id, PeerState::Connecting);
        }
    }

    fn set_state(&mut self, id: WorkerId, state: PeerState) {
        if std::mem::replace(&mut self.get_peer(id).state, state) != state {
            self.change_count += 1;
            self.outputs.push_back(Output::Routing(RoutingInput::PeerState(id, state)));
        }
    }

    fn issue_token(&mut self) -> SessionEnd {
        self.last_token.counter += 1;
        self.last_token
    }

    fn list_ids(&self) -> Vec<WorkerId> {
        self.peers.keys().copied().collect()
    }

    fn get_peer(&mut self, id: WorkerId) -> &mut Peer {
        self.peers.get_mut(&id).expect("callers pass the identifier of a listed peer")
    }
}
