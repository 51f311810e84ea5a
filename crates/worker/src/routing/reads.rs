//! Reads across a component: the request spreads along the spanning tree from any member, and reports merge back.
//!
//! Each member answers once it has converged, and only while it is still in the view. A view has one stable state and
//! no worker returns to a view, so the reports are parts of one state that every member held after the read started.

use std::collections::BTreeMap;

use super::message::{Body, ReadKey, ReadMessage};
use super::peer_sessions::PeerSessions;
use super::view::View;
use metaroute_protocol::{ComponentReport, Query, WorkerId};

/// The most reads of one worker in progress. It includes those that timed out while the view was converging.
const MAX_STARTED_COUNT: usize = 32;

struct ComponentRead {
    /// `None` on the worker that started the read.
    requester: Option<WorkerId>,
    query: Query,
    /// The peers that have yet to respond, once the request is forwarded.
    pending_peers: Option<Vec<WorkerId>>,
    local_report: Option<ComponentReport>,
    responses: Vec<ComponentReport>,
}

/// The reads in progress in one view.
#[derive(Default)]
pub(super) struct ComponentReads(BTreeMap<ReadKey, ComponentRead>);

impl ComponentReads {
    /// Returns true unless the read `key` is in progress, or its worker has started too many.
    pub(super) fn can_start(&self, key: ReadKey) -> bool {
        !self.0.contains_key(&key) && self.0.range((key.0, 0)..=(key.0, u64::MAX)).count() < MAX_STARTED_COUNT
    }

    pub(super) fn start_read(&mut self, key: ReadKey, requester: Option<WorkerId>, query: Query) {
        self.0.insert(
            key,
            ComponentRead { requester, query, pending_peers: None, local_report: None, responses: Vec::new() },
        );
    }

    /// Returns true if some read needs no response from a peer that has left `view`.
    pub(super) fn can_finish_any(&self, view: &View, sessions: &PeerSessions) -> bool {
        let is_in_view = |&peer: &WorkerId| view.get_join(peer, sessions).is_some();
        self.0.values().any(|read| read.pending_peers.iter().flatten().all(is_in_view))
    }

    pub(super) fn handle_message(&mut self, peer: WorkerId, key: ReadKey, message: ReadMessage) {
        match message {
            ReadMessage::Request(query) => self.start_read(key, Some(peer), query),
            ReadMessage::Response(report) => {
                if let Some(ComponentRead { pending_peers: Some(pending_peers), responses, .. }) = self.0.get_mut(&key)
                {
                    pending_peers.retain(|&other| other != peer);
                    responses.push(*report);
                }
            }
        }
    }

    pub(super) fn forward_requests(&mut self, view: &View, sessions: &mut PeerSessions) {
        for (&key, read) in self.0.iter_mut().filter(|(_, read)| read.pending_peers.is_none()) {
            let edges = view.get_children().iter().chain(&view.parent).filter(|&&peer| Some(peer) != read.requester);
            read.pending_peers = Some(edges.clone().copied().collect());
            for &peer in edges {
                let message = ReadMessage::Request(read.query.clone());
                sessions.send_message(peer, view.header, Body::Read { key, message });
            }
        }
    }

    /// Answers one query from the local table, for every read that waits for it. Returns false if none does.
    pub(super) fn answer_query(&mut self, read_table: impl FnOnce(&Query) -> ComponentReport) -> bool {
        let mut waiting = self.0.values_mut().filter(|read| read.local_report.is_none());
        let Some(first) = waiting.next() else { return false };
        let report = read_table(&first.query);
        waiting.filter(|other| other.query == first.query).for_each(|other| other.local_report = Some(report.clone()));
        first.local_report = Some(report);
        true
    }

    /// Responds to the requester of each complete read, and returns those that this worker started.
    pub(super) fn finish_reads(&mut self, view: &View, sessions: &mut PeerSessions) -> Vec<(u64, ComponentReport)> {
        let complete = self.0.extract_if(.., |_, read| {
            read.local_report.is_some() && read.pending_peers.as_ref().is_some_and(Vec::is_empty)
        });
        let mut results = Vec::new();
        for (key, read) in complete {
            let mut report = read.local_report.unwrap_or_default();
            read.responses.into_iter().for_each(|response| report.merge(response));
            match read.requester {
                None => results.push((key.1, report)),
                Some(peer) => {
                    let message = ReadMessage::Response(Box::new(report));
                    sessions.send_message(peer, view.header, Body::Read { key, message });
                }
            }
        }
        results
    }
}
