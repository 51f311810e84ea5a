//! The sessions of one worker: which peers it needs, their heartbeats and their states.
//!
//! Sessions are between workers, and routing knows only shards. A session carries the routes of a shard only if its peer has
//! the generation that the roster names.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::session::{Disposition, Heartbeat, Payload, Session, SessionEnd};
use crate::{Envelope, Output, PeerMessage, PeerState, RoutingInput, TableMessage, WorkerOptions};
use metaroute_protocol::{
    Assignment, BlobId, CompiledReference, Lease, LogPosition, Manifest, Roster, ShardId, WorkerId,
};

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
    roster_position: Option<LogPosition>,
    /// What the peer hosts according to the local roster.
    assignment: Option<Assignment>,
    /// The unanswered [`Heartbeat::lease_request_time`].
    lease_request_time: Option<Duration>,
    /// When the last lease that the peer got from this worker ends at the latest.
    lease_end_time: Duration,
    /// Whether the session carries no routes, because a rollout skips the peer.
    is_excluded: bool,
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
    manifest: Option<(Manifest, Option<CompiledReference>)>,
    peers: BTreeMap<WorkerId, Peer>,
    roster: Option<Arc<Roster>>,
    /// The neighboring shards that have no host. They are down.
    unhosted_shards: BTreeSet<ShardId>,
    /// The end of the lease that the leader has granted to this worker, if that confirms its version.
    pub(super) lease_end_time: Option<Duration>,
    /// Whether the leader is preparing or activating a version.
    pub(super) is_rolling_out: bool,
    /// The list of API tokens that heartbeats name.
    pub(super) api_tokens: Option<(LogPosition, BlobId)>,
    /// The deployed version that heartbeats name.
    pub(super) deployment: (LogPosition, u64),
    /// From the last directive.
    pub(super) stopped_hosts: BTreeMap<WorkerId, LogPosition>,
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
            last_token: SessionEnd { boot_id: options.boot_id, counter: 0, assignment: None },
            manifest: None,
            peers: BTreeMap::new(),
            roster: None,
            unhosted_shards: BTreeSet::new(),
            lease_end_time: None,
            is_rolling_out: false,
            api_tokens: None,
            deployment: Default::default(),
            stopped_hosts: BTreeMap::new(),
            change_count: 0,
            outputs: VecDeque::new(),
        }
    }

    /// Lists the peers with an established session, and the position of each one's manifest.
    pub(super) fn list_connected(&self) -> impl Iterator<Item = (WorkerId, Option<LogPosition>)> {
        self.peers.iter().filter(|(_, peer)| peer.session.is_established()).map(|(&id, peer)| (id, peer.stored))
    }

    /// Whether peer `id` has echoed a message within the last two periods of heartbeats.
    pub(super) fn is_responsive(&self, now: Duration, id: WorkerId) -> bool {
        !self.peers[&id].session.is_silent(now, 2 * self.failure_timeout / MIN_HEARTBEATS_PER_TIMEOUT)
    }

    pub(super) fn get_address(&self, id: WorkerId) -> String {
        self.peers[&id].address.to_string()
    }

    /// Returns the shard of peer `id`, if routes are exchanged with it.
    pub(super) fn get_shard(&self, id: WorkerId) -> Option<ShardId> {
        let peer = self.peers.get(&id).filter(|peer| matches!(peer.state, PeerState::Up { .. }))?;
        Some(peer.assignment?.shard)
    }

    /// Sets the stored manifest, the roster and the neighbors of the local shard, and announces them.
    pub(super) fn configure(
        &mut self,
        now: Duration,
        manifest: Option<(Manifest, Option<CompiledReference>)>,
        roster: Option<Arc<Roster>>,
        neighbor_shards: BTreeSet<ShardId>,
    ) {
        (self.manifest, self.roster) = (manifest, roster.clone());
        let roster = roster.unwrap_or_default();
        let unhosted_shards =
            neighbor_shards.iter().copied().filter(|shard| !roster.hosts.contains_key(shard)).collect();
        let previous = std::mem::replace(&mut self.unhosted_shards, unhosted_shards);
        (&previous - &self.unhosted_shards)
            .into_iter()
            .for_each(|shard| self.notify_routing(shard, PeerState::Connecting));
        for id in self.list_ids() {
            let assignment = roster.find_assignment(id);
            if self.peers[&id].assignment != assignment {
                self.set_state(id, PeerState::Connecting);
                let peer = self.get_peer(id);
                (peer.assignment, peer.is_silent) = (assignment, false);
                self.restart_session(now, id);
            }
        }
        (&self.unhosted_shards - &previous).into_iter().for_each(|shard| self.notify_routing(shard, PeerState::Down));

        let neighbors = BTreeSet::from_iter(neighbor_shards.into_iter().filter_map(|shard| roster.get_worker(shard)));
        for &id in &neighbors {
            self.add_peer(now, id, &roster.addresses[&id]);
        }
        for (id, peer) in &mut self.peers {
            peer.is_neighbor = neighbors.contains(id);
        }
        self.next_heartbeat_time = now;
        self.handle_tick(now);
    }

    /// Returns the shard whose routes the sessions carry.
    pub(super) fn get_assignment(&self) -> Option<Assignment> {
        self.last_token.assignment
    }

    /// Restarts every session with a token that has `assignment`.
    pub(super) fn restart_sessions(&mut self, now: Duration, assignment: Option<Assignment>) {
        self.last_token.assignment = assignment;
        for id in self.list_ids() {
            if assignment.is_none() || self.peers[&id].state != PeerState::Down {
                self.set_state(id, PeerState::Connecting);
            }
            // After a pause, the silence of a peer says nothing about the peer.
            self.restart_session(now, id);
        }
    }

    /// A stopped host that runs without a quorum cannot acknowledge a version, so its links are down during a rollout. They
    /// stay up until its lease from this worker has ended.
    pub(super) fn exclude_stopped_hosts(&mut self, now: Duration) {
        let must_exclude = |id, peer: &Peer| self.is_skipped(id) && now >= peer.lease_end_time;
        let changed = self.peers.iter().filter(|&(&id, peer)| peer.is_excluded != must_exclude(id, peer));
        for id in Vec::from_iter(changed.map(|(&id, _)| id)) {
            self.get_peer(id).is_excluded ^= true;
            self.set_state(id, PeerState::Down);
            self.restart_session(now, id);
        }
    }

    fn is_skipped(&self, id: WorkerId) -> bool {
        self.is_rolling_out && self.stopped_hosts.contains_key(&id)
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
                self.send_heartbeat(now, id);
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
        let token = self.issue_token(id);
        let Some(peer) = self.peers.get_mut(&id) else { return };
        if peer.is_neighbor && peer.state != PeerState::Down {
            tracing::warn!(peer = id.0, "peer is unreachable");
        }
        (peer.session, peer.is_requested, peer.lease_request_time) = (Session::new(token, now), false, None);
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

    pub(super) fn handle_disconnection(&mut self, now: Duration, id: WorkerId) {
        if self.peers.contains_key(&id) {
            self.reset_session(id);
            self.send_heartbeat(now, id);
        }
    }

    /// Returns the payload if it is the next one of an established session.
    pub(super) fn handle_envelope(&mut self, now: Duration, id: WorkerId, envelope: Envelope) -> Option<Payload> {
        if let Payload::Heartbeat(heartbeat) = &envelope.payload
            && let Some(address) = &heartbeat.address
        {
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
        let peer = self.get_peer(id);
        if let Payload::Heartbeat(heartbeat) = &envelope.payload {
            (peer.is_requested, peer.stored) = (heartbeat.address.is_some(), heartbeat.stored);
            peer.roster_position = heartbeat.roster_position;
            // The time belongs to the process at the other end of this session.
            peer.lease_request_time = heartbeat.lease_request_time.filter(|_| disposition == Disposition::Deliver);
        }
        if let Some(state) = peer.session.get_peer_state(peer.assignment.filter(|_| !peer.is_excluded)) {
            if std::mem::take(&mut peer.is_silent) {
                self.await_silent_peers(now);
            }
            self.set_state(id, state);
        }
        // The first lease goes ahead of the routes, so a peer that has converged with this worker is confirmed.
        let needs_first_lease = now >= self.peers[&id].lease_end_time && self.find_lease_duration(now, id).is_some();
        if disposition == Disposition::Handshake || needs_first_lease {
            self.send_heartbeat(now, id);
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
    pub(super) fn send_table_message(&mut self, shard: ShardId, session: u64, message: TableMessage) {
        if let Some(id) = self.roster.as_ref().and_then(|roster| roster.get_worker(shard))
            && let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.state == PeerState::Up { session })
        {
            peer.has_traffic = true;
            self.transmit_payload(id, Payload::Table(message));
        }
    }

    /// Returns the part of this worker's lease that peer `id` has requested and can get. It ends before the session can time
    /// out, and no rollout can skip the peer until then.
    fn find_lease_duration(&self, now: Duration, id: WorkerId) -> Option<Duration> {
        let assignment = self.peers[&id].lease_request_time.and(self.peers[&id].assignment)?;
        if self.is_skipped(id) || self.roster.as_ref()?.hosts[&assignment.shard].successor.is_some() {
            return None;
        }
        Some(self.lease_end_time?.checked_sub(now)?.min(self.failure_timeout / 2))
    }

    fn grant_lease(&mut self, now: Duration, id: WorkerId) -> Option<Lease> {
        let (duration, peer) = (self.find_lease_duration(now, id), self.get_peer(id));
        let request_time = peer.lease_request_time.take()?;
        peer.lease_end_time = peer.lease_end_time.max(now + duration?);
        Some(Lease { assignment: peer.assignment?, end_time: request_time + duration? })
    }

    fn create_heartbeat(&mut self, now: Duration, id: WorkerId) -> Heartbeat {
        let (lease, peer) = (self.grant_lease(now, id), &self.peers[&id]);
        let stored = self.manifest.as_ref().map(|(manifest, _)| manifest.position);
        let roster_position = self.roster.as_ref().map(|roster| roster.position);
        let needs_lease = self.lease_end_time.is_none_or(|end_time| end_time < now + self.failure_timeout / 2);
        Heartbeat {
            address: peer.is_neighbor.then(|| self.address.clone()),
            api_tokens: self.api_tokens,
            deployment: self.deployment,
            stop_position: self.stopped_hosts.get(&id).copied(),
            stored,
            roster_position,
            lease_request_time: needs_lease.then_some(now),
            lease,
            manifest: self.manifest.clone().filter(|_| peer.stored < stored),
            roster: self
                .roster
                .clone()
                .filter(|_| peer.session.is_established() && peer.roster_position < roster_position),
        }
    }

    fn send_heartbeat(&mut self, now: Duration, id: WorkerId) {
        self.get_peer(id).last_heartbeat = None;
        let heartbeat = self.create_heartbeat(now, id);
        self.transmit_payload(id, Payload::Heartbeat(Box::new(heartbeat)));
    }

    /// Every message acknowledges, so those of routing replace an unchanged heartbeat, for at most one failure timeout.
    fn send_periodic_heartbeat(&mut self, now: Duration, id: WorkerId) {
        let (heartbeat, max_age, peer) = (self.create_heartbeat(now, id), self.failure_timeout, self.get_peer(id));
        let is_repeat = |(last, time): &(Heartbeat, Duration)| *last == heartbeat && now < *time + max_age;
        if !(std::mem::take(&mut peer.has_traffic) && peer.last_heartbeat.as_ref().is_some_and(is_repeat)) {
            peer.last_heartbeat = Some((heartbeat.clone(), now));
            self.transmit_payload(id, Payload::Heartbeat(Box::new(heartbeat)));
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
            let (address, session) = (address.into(), Session::new(self.issue_token(id), now));
            let state = PeerState::Connecting;
            self.peers.insert(
                id,
                Peer {
                    address,
                    session,
                    is_neighbor: false,
                    is_requested: false,
                    stored: None,
                    roster_position: None,
                    assignment: self.roster.as_ref().and_then(|roster| roster.find_assignment(id)),
                    lease_request_time: None,
                    lease_end_time: now,
                    is_excluded: false,
                    state,
                    last_heartbeat: None,
                    has_traffic: false,
                    is_silent: false,
                },
            );
        }
    }

    /// Starts a new session with a whole failure timeout.
    fn restart_session(&mut self, now: Duration, id: WorkerId) {
        let (token, peer) = (self.issue_token(id), self.get_peer(id));
        (peer.session, peer.lease_request_time) = (Session::new(token, now), None);
        self.send_heartbeat(now, id);
    }

    fn reset_session(&mut self, id: WorkerId) {
        let (token, peer) = (self.issue_token(id), self.get_peer(id));
        peer.session.reset(token);
        peer.lease_request_time = None;
        if self.peers[&id].state != PeerState::Down {
            self.set_state(id, PeerState::Connecting);
        }
    }

    fn set_state(&mut self, id: WorkerId, state: PeerState) {
        let peer = self.get_peer(id);
        if std::mem::replace(&mut peer.state, state) != state
            && let Some(Assignment { shard, .. }) = peer.assignment
        {
            self.notify_routing(shard, state);
        }
    }

    fn notify_routing(&mut self, shard: ShardId, state: PeerState) {
        self.change_count += 1;
        self.outputs.push_back(Output::Routing(RoutingInput::PeerState(shard, state)));
    }

    fn issue_token(&mut self, id: WorkerId) -> SessionEnd {
        self.last_token.counter += 1;
        let is_excluded = self.peers.get(&id).is_some_and(|peer| peer.is_excluded);
        SessionEnd { assignment: self.last_token.assignment.filter(|_| !is_excluded), ..self.last_token }
    }

    fn list_ids(&self) -> Vec<WorkerId> {
        self.peers.keys().copied().collect()
    }

    fn get_peer(&mut self, id: WorkerId) -> &mut Peer {
        self.peers.get_mut(&id).expect("callers pass the identifier of a listed peer")
    }
}
