//! Reads across a component: the request spreads along the spanning tree from any member, and reports merge back.
//!
//! A read names the view that its first worker has converged in. Each member answers from the stable state of that view,
//! even if it has begun the next, so the reports are parts of one state. If a member no longer has that state, the read
//! starts again in a later view. A read that accepts the previous state may start before its first worker has converged
//! again, so it fails if any member has lost a session of that state. A read of routes may also ask for the state of an
//! earlier one, which each member keeps for a while.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use metaroute_engine::ShardAudit;
use metaroute_protocol::{
    LocalReport, Query, ReadError, ReadRequest, RecentStates, ShardFibEntries, ShardId, StateKey, ViewReport, WorkerId,
    find_destinations,
};

use super::convergence::StableState;
use super::message::{Body, Header, ReadKey, ReadMessage};
use super::peer_sessions::PeerSessions;
use super::table::VersionTable;
use crate::RoutingOutput;

/// The most reads of one worker in progress.
const MAX_STARTED_COUNT: usize = 32;
/// How long the audit of a stable state answers later requests for that state. An audit can take seconds and delays
/// convergence, so polling clients must not each start one. The state is immutable: only a memory error changes the result.
const MAX_AUDIT_AGE: Duration = Duration::from_secs(60);

struct CachedAudit {
    state: Weak<StableState>,
    start_time: Duration,
    report: ViewReport,
}

impl CachedAudit {
    fn is_valid_for(&self, state: &Arc<StableState>, now: Duration) -> bool {
        self.state.as_ptr() == Arc::as_ptr(state) && now < self.start_time + MAX_AUDIT_AGE
    }
}

struct ViewRead {
    /// `None` on the worker that started the read.
    requester: Option<ShardId>,
    query: Query,
    /// Set once this worker has converged in the view, and has forwarded the request to `pending_peers`.
    state: Option<Arc<StableState>>,
    pending_peers: Vec<ShardId>,
    local_report: Option<ViewReport>,
    responses: Vec<ViewReport>,
    has_failed: bool,
}

pub(super) struct ClientRead {
    request: ReadRequest,
    /// The view in which it last started.
    last_header: Option<Header>,
    accepts_previous_state: bool,
    /// The earlier state that the query asks for, until the read has failed there.
    state_key: Option<StateKey>,
}

#[derive(Default)]
pub(super) struct Reads {
    /// The reads of this worker's clients by number.
    pub(super) requests: BTreeMap<u64, ClientRead>,
    in_progress: BTreeMap<(ReadKey, Header), ViewRead>,
    cached_audit: Option<CachedAudit>,
    recent_states: RecentStates<Arc<StableState>>,
}

impl Reads {
    pub(super) fn insert_request(&mut self, number: u64, request: ReadRequest) {
        self.requests.insert(
            number,
            ClientRead {
                state_key: request.query.get_state_key(),
                request,
                last_header: None,
                accepts_previous_state: false,
            },
        );
    }

    pub(super) fn accept_previous_state(&mut self, number: u64) {
        self.requests.entry(number).and_modify(|read| read.accepts_previous_state = true);
    }

    fn insert_read(&mut self, key: (ReadKey, Header), requester: Option<ShardId>, query: Query) {
        let (state, pending_peers, local_report, responses, has_failed) = Default::default();
        self.in_progress
            .insert(key, ViewRead { requester, query, state, pending_peers, local_report, responses, has_failed });
    }

    pub(super) fn handle_message(&mut self, peer: ShardId, key: (ReadKey, Header), message: ReadMessage) {
        match (message, self.in_progress.get_mut(&key)) {
            (ReadMessage::Request(query), _) => self.insert_read(key, Some(peer), query),
            (ReadMessage::Response(report), Some(read)) => {
                read.pending_peers.retain(|&other| other != peer);
                read.has_failed |= report.is_none();
                read.responses.extend(report.map(|report| *report));
            }
            (ReadMessage::Response(_), None) => {}
        }
    }

    pub(super) fn handle_peer_change(&mut self, peer: ShardId) {
        self.in_progress.retain(|_, read| read.requester != Some(peer));
        self.in_progress.values_mut().for_each(|read| read.has_failed |= read.pending_peers.contains(&peer));
    }

    /// Takes one step, and returns false if none is possible.
    pub(super) fn run_step(
        &mut self,
        now: Duration,
        active: Option<&VersionTable>,
        prepared: Option<&VersionTable>,
        sessions: &mut PeerSessions,
    ) -> bool {
        self.recent_states.release_expired(now);
        match active {
            Some(table) => self.start_reads(table, sessions),
            None => self.recent_states = RecentStates::default(),
        }
        for (&(key, header), read) in self.in_progress.iter_mut().filter(|(_, read)| read.state.is_none()) {
            let recent = read.query.get_state_key().and_then(|key| self.recent_states.get_state(key));
            let mut states = active.and_then(|table| table.stable.as_ref()).into_iter().chain(recent);
            read.state = states.find(|state| state.view.header == header).cloned();
            let Some(state @ StableState { view, .. }) = read.state.as_deref() else {
                read.has_failed = !active.into_iter().chain(prepared).any(|table| table.is_in_view(header));
                continue;
            };
            read.has_failed |= read.query.accepts_previous_state() && state.has_lost_session(sessions);
            read.pending_peers
                .extend(view.get_children().iter().chain(&view.parent).filter(|&&peer| Some(peer) != read.requester));
            for &peer in &read.pending_peers {
                read.has_failed |= !sessions.is_up(peer);
                sessions.send_message(
                    peer,
                    header,
                    Body::Read { key, message: ReadMessage::Request(read.query.clone()) },
                );
            }
        }
        self.finish_reads(sessions);
        !sessions.outputs.is_empty() || self.answer_query(now, sessions.local)
    }

    fn start_reads(&mut self, table: &VersionTable, sessions: &mut PeerSessions) {
        let local = sessions.local;
        for (number, mut read) in std::mem::take(&mut self.requests) {
            let has_failed =
                read.last_header.is_some_and(|header| !self.in_progress.contains_key(&((local, number), header)));
            read.state_key.take_if(|_| has_failed);
            let (request, accepts_previous_state) = (&read.request, read.accepts_previous_state);
            let is_acceptable = |state: &&Arc<StableState>| {
                (table.get_current_state().is_some() || accepts_previous_state)
                    && (state.view.header.epoch, state.view.header.version) >= (request.min_epoch, request.min_version)
            };
            let recent = read.state_key.and_then(|key| self.recent_states.get_state(key));
            if let Some(state) = recent.or(table.get_previous_state().filter(is_acceptable))
                && let header = state.view.header
                && read.last_header != Some(header)
                && self.in_progress.values().filter(|read| read.requester.is_none()).count() < MAX_STARTED_COUNT
            {
                // The control layer replaces the id with that of this worker.
                let membership =
                    state.placement.members.get(&local).ok_or(ReadError::NotMember(WorkerId::from_shard(local)));
                if let Err(error) = membership.and_then(|_| request.query.check_size(&state.network)) {
                    sessions.outputs.push_back(RoutingOutput::Read(number, Err(error)));
                    continue;
                }
                self.insert_read(((local, number), header), None, request.query.clone());
                read.last_header = Some(header);
            }
            self.requests.insert(number, read);
        }
    }

    /// Answers one query from the local table, for every read that waits for it. Returns false if none does.
    fn answer_query(&mut self, now: Duration, local: ShardId) -> bool {
        let mut waiting =
            self.in_progress.iter_mut().filter(|(_, read)| read.state.is_some() && read.local_report.is_none());
        let Some(((_, header), ViewRead { query, state: Some(state), local_report, .. })) = waiting.next() else {
            return false;
        };
        let report = local_report.insert(match (&*query, &self.cached_audit) {
            (Query::Audit, Some(audit)) if audit.is_valid_for(state, now) => audit.report.clone(),
            (Query::Audit, _) => {
                let report = read_state(state, query, local);
                let audit = CachedAudit { state: Arc::downgrade(state), start_time: now, report };
                self.cached_audit.insert(audit).report.clone()
            }
            _ => read_state(state, query, local),
        });
        if let Query::Routes(..) = query {
            self.recent_states.record_read(
                now,
                StateKey { version: header.version, epoch: header.epoch },
                state.clone(),
            );
        }
        for (_, other) in waiting.filter(|(key, other)| key.1 == *header && other.query == *query) {
            other.local_report = Some(report.clone());
        }
        true
    }

    fn finish_reads(&mut self, sessions: &mut PeerSessions) {
        let is_finished =
            |read: &ViewRead| read.has_failed || read.local_report.is_some() && read.pending_peers.is_empty();
        for ((key, header), read) in self.in_progress.extract_if(.., |_, read| is_finished(read)) {
            let report = read.local_report.filter(|_| !read.has_failed).map(|mut report| {
                read.responses.into_iter().for_each(|response| report.merge(response));
                report
            });
            if let Some(peer) = read.requester {
                sessions.send_message(
                    peer,
                    header,
                    Body::Read { key, message: ReadMessage::Response(report.map(Box::new)) },
                );
            } else if let Some((report, state)) = report.zip(read.state) {
                self.requests.remove(&key.1);
                let (network, placement) = (state.network.clone(), state.placement.clone());
                sessions.outputs.push_back(RoutingOutput::Read(
                    key.1,
                    Ok(Box::new(LocalReport { report, network, placement, roster: Arc::default() })),
                ));
            }
        }
    }
}

fn read_state(
    StableState { view, placement, network, shard, totals, convergence_time, .. }: &StableState,
    query: &Query,
    local: ShardId,
) -> ViewReport {
    let Header { version, epoch, .. } = view.header;
    let mut audit = match (query, shard) {
        (Query::Audit, Some(shard)) => shard.run_audit(),
        _ => ShardAudit::from_totals(placement.find_plane(local).unwrap_or_default().0, totals.clone()),
    };
    audit.totals.route_change_count = totals.route_change_count;
    let mut report = ViewReport { version, epoch, audit, convergence_time: *convergence_time, ..ViewReport::default() };
    report.connectivity.add_member(local, &view.missing_peers);
    if let (Query::Routes(lookups, _), Some(shard)) = (query, shard) {
        let mut destinations = find_destinations(network, lookups);
        destinations.retain(|&destination| shard.has_destination(destination));
        let routers: Vec<_> = placement.list_routers(local).filter(|&router| network.is_router_live(router)).collect();
        let routers = routers.iter().copied().zip(shard.list_fib_entries(&routers, &destinations)).collect();
        report.fib_entries.push(ShardFibEntries { destinations, routers });
    }
    report
}

#[cfg(test)]
mod tests;
