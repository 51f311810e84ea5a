//! A reliable ordered channel to one peer over a lossy transport, and its failure detector.
//!
//! Each end has a token, which is paired with at most one token of the other end. A gap in the sequence numbers, a
//! timeout or a new remote token replaces the local token. So when either end loses a message, both start again.
//! Only echoes count as signs of life, so a one-way cut or a peer that stops reading fails on both ends. While messages
//! wait in a queue, keepalives overtake them.

use std::sync::Arc;
use std::time::Duration;

use metaroute_protocol::{Assignment, Blob, BlobId, CompiledReference, Lane, Lease, LogPosition, Manifest, Roster};
use serde::{Deserialize, Serialize};

use crate::{PeerState, TableMessage};

/// A message that is unacknowledged for this many failure timeouts ends the session, which bounds the send queue.
const MAX_LAG_FACTOR: u32 = 8;

/// The incarnation of one end of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SessionEnd {
    pub(super) boot_id: u64,
    pub(super) counter: u64,
    /// The shard whose routes the worker exchanges. It is part of the token so that both ends see a change at the same message.
    pub(super) assignment: Option<Assignment>,
}

/// A message of a session. The transport may lose, duplicate or reorder envelopes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    sender: SessionEnd,
    receiver: Option<SessionEnd>,
    /// Counted from 1 once the sender has established the session; 0 before, and in a keepalive.
    sequence: u64,
    acknowledged: u64,
    /// Counts keepalives too. `echo` is the greatest that the sender has received.
    transmission: u64,
    echo: u64,
    pub(super) payload: Payload,
}

impl Envelope {
    /// Returns true for a heartbeat or a keepalive, which are sent even while the cluster is idle.
    pub fn is_heartbeat(&self) -> bool {
        matches!(self.payload, Payload::Heartbeat(_) | Payload::Keepalive)
    }

    pub(super) fn get_lane(&self) -> Lane {
        if self.sequence == 0 { Lane::Control } else { Lane::Bulk }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Payload {
    Heartbeat(Box<Heartbeat>),
    Keepalive,
    Table(TableMessage),
    /// The API tokens as of a log position, for a peer whose heartbeat names an older list.
    ApiTokens(LogPosition, Blob),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Heartbeat {
    /// The sender's address, if its placement makes the two workers neighbors. The receiver may not know that yet.
    pub(super) address: Option<String>,
    pub(super) stored: Option<LogPosition>,
    /// The position of the sender's roster.
    pub(super) roster_position: Option<LogPosition>,
    /// The time on the sender's clock, if it needs a lease.
    pub(super) lease_request_time: Option<Duration>,
    /// The answer to the receiver's last request. It takes effect once the receiver's manifest has reached `stored`.
    pub(super) lease: Option<Lease>,
    /// The deployed version, after the log position at which it was current.
    pub(super) deployment: (LogPosition, u64),
    /// The entry since which rollouts skip the receiver, if the sender's last directive has one.
    pub(super) stop_position: Option<LogPosition>,
    /// The sender's list of API tokens, and the log position at which it was current.
    pub(super) api_tokens: Option<(LogPosition, BlobId)>,
    /// The sender's manifest and its compiled policy, if the receiver's is older.
    pub(super) manifest: Option<(Manifest, Option<CompiledReference>)>,
    /// The sender's roster, if the receiver's is older.
    pub(super) roster: Option<Arc<Roster>>,
}

/// What an envelope means for a session.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Disposition {
    Duplicate,
    /// The session is broken: reset it, then classify the envelope again.
    Conflict,
    /// Part of the handshake, which needs a reply.
    Handshake,
    /// The next message of the established session.
    Deliver,
}

#[derive(Debug)]
pub(super) struct Session {
    local: SessionEnd,
    remote: Option<SessionEnd>,
    is_established: bool,
    sent_count: u64,
    received_count: u64,
    transmission_count: u64,
    /// The greatest `transmission` and the greatest `echo` received.
    remote_transmission: u64,
    remote_echo: u64,
    /// When a new echo last arrived, or the wait for the first one began.
    progress_time: Duration,
    /// A sequence number that is not acknowledged yet, and a time no later than its transmission.
    probe: (u64, Duration),
}

impl Session {
    pub(super) fn new(local: SessionEnd, now: Duration) -> Self {
        Self {
            local,
            remote: None,
            is_established: false,
            sent_count: 0,
            received_count: 0,
            transmission_count: 0,
            remote_transmission: 0,
            remote_echo: 0,
            progress_time: now,
            probe: (1, now),
        }
    }

    /// Starts a new handshake without extending the failure timeout.
    pub(super) fn reset(&mut self, local: SessionEnd) {
        *self = Self::new(local, self.progress_time);
    }

    pub(super) fn is_established(&self) -> bool {
        self.is_established
    }

    /// Returns the state of a peer that should have `expected`, if the handshake has completed.
    pub(super) fn get_peer_state(&self, expected: Option<Assignment>) -> Option<PeerState> {
        let remote = self.remote.filter(|_| self.is_established)?;
        let is_up = expected.is_some() && remote.assignment == expected;
        Some(if is_up { PeerState::Up { session: self.local.counter } } else { PeerState::Down })
    }

    pub(super) fn has_expired(&self, now: Duration, timeout: Duration) -> bool {
        self.is_silent(now, timeout) || self.has_lag(now, timeout * MAX_LAG_FACTOR)
    }

    /// Whether no new echo has arrived for `duration`.
    pub(super) fn is_silent(&self, now: Duration, duration: Duration) -> bool {
        now >= self.progress_time + duration
    }

    /// Whether a message may have been unacknowledged for `lag`.
    pub(super) fn has_lag(&self, now: Duration, lag: Duration) -> bool {
        self.is_established && now >= self.probe.1 + lag
    }

    pub(super) fn wrap_payload(&mut self, payload: Payload) -> Envelope {
        let is_sequenced = self.is_established && !matches!(payload, Payload::Keepalive);
        self.sent_count += u64::from(is_sequenced);
        self.transmission_count += u64::from(self.is_established);
        Envelope {
            sender: self.local,
            receiver: self.remote,
            sequence: if is_sequenced { self.sent_count } else { 0 },
            acknowledged: self.received_count,
            transmission: self.transmission_count,
            echo: self.remote_transmission,
            payload,
        }
    }

    pub(super) fn handle_envelope(&mut self, now: Duration, envelope: &Envelope) -> Disposition {
        let sender = envelope.sender;
        if self.remote.is_some_and(|remote| remote.boot_id == sender.boot_id && remote.counter > sender.counter) {
            return Disposition::Duplicate;
        }
        if self.is_established && self.remote != Some(sender) {
            return Disposition::Conflict;
        }
        self.remote = Some(sender);
        let otherwise = if self.is_established { Disposition::Duplicate } else { Disposition::Handshake };
        if envelope.receiver != Some(self.local) {
            return otherwise;
        }
        if envelope.sequence > self.received_count + 1 {
            return Disposition::Conflict;
        }
        if !self.is_established || envelope.acknowledged >= self.probe.0 {
            self.probe = (self.sent_count + 1, now);
        }
        self.remote_transmission = self.remote_transmission.max(envelope.transmission);
        if !self.is_established || envelope.echo > self.remote_echo {
            (self.is_established, self.remote_echo, self.progress_time) = (true, envelope.echo, now);
        }
        if envelope.sequence <= self.received_count {
            return otherwise;
        }
        self.received_count += 1;
        Disposition::Deliver
    }
}
