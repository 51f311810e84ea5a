//! Which blobs a worker keeps, where it fetches the missing ones, and how it relays them to peers.

use std::collections::BTreeMap;

use super::fetch::Source;
use super::session::Payload;
use crate::{Output, Worker};
use metaroute_protocol::{BlobId, Chunk, ChunkRequest, ControllerId, LogPosition, WorkerId, WorkerMessage};

/// A longer blob is requested from a peer first, so that the leader sends it to few workers.
const MAX_DIRECT_LENGTH: u64 = 256 << 10;

impl Worker {
    pub(super) fn handle_chunk(&mut self, chunk: Chunk) {
        if let Some(blob) = self.fetcher.handle_chunk(chunk) {
            self.replica.blobs.insert(blob);
        }
    }

    /// Holds a peer's request until the blob arrives or the request times out.
    pub(super) fn handle_chunk_request(&mut self, peer: WorkerId, request: ChunkRequest) {
        self.chunk_requests.insert((peer, request.blob), (request, self.now + self.options.failure_timeout));
    }

    /// A partition can begin between a manifest and its blobs. This side then continues on what it has stored.
    pub(super) fn discard_unobtainable_manifest(&mut self) {
        let has_source =
            self.leader.as_ref().is_some_and(|leader| self.now < leader.directive_time + self.options.failure_timeout)
                || self.peers.list_connected().any(|(_, stored)| stored == self.replica.desired.get_position());
        if !has_source && self.replica.discard_incomplete_manifest() {
            self.admission = None;
        }
    }

    /// Sends the list of API tokens to `peer` if its own is older, so that a revocation spreads without a quorum.
    pub(super) fn relay_api_tokens(&mut self, peer: WorkerId, peer_tokens: Option<(LogPosition, BlobId)>) {
        if let Some((position, tokens)) = self.replica.get_api_tokens()
            && peer_tokens.is_none_or(|(peer_position, peer_id)| peer_position < position && peer_id != tokens.id())
        {
            self.peers.send_payload(peer, Payload::ApiTokens(position, tokens));
        }
    }

    pub(super) fn transfer_blobs(&mut self) {
        self.peers.api_tokens = self.replica.get_api_tokens().map(|(position, tokens)| (position, tokens.id()));
        self.chunk_requests.retain(|&(peer, _), &mut (request, deadline)| {
            let Some(chunk) = self.replica.blobs.read_chunk(request) else { return self.now < deadline };
            self.peers.send_payload(peer, Payload::Chunk(chunk));
            false
        });
        let retained: Vec<_> = self.replica.list_blobs().chain(self.jobs.list_retained_blobs()).collect();
        self.replica.blobs.retain_blobs(retained);

        let leader = self.leader.as_ref().map(|leader| leader.id);
        let missing: BTreeMap<_, _> = (self.replica.desired.list_blobs().map(|blob| (blob, leader)))
            .chain(self.jobs.list_required_blobs().map(|(blob, controller)| (blob, Some(controller))))
            .filter(|&(blob, _)| !self.replica.blobs.contains(blob))
            .map(|(blob, controller)| (blob, self.list_sources(blob, controller)))
            .collect();
        for (source, request) in self.fetcher.poll_requests(self.now, &missing) {
            match source {
                Source::Peer(peer) => self.peers.send_payload(peer, Payload::FetchChunk(request)),
                Source::Controller(id) => {
                    self.outputs.push_back(Output::Controller(id, WorkerMessage::FetchChunk(request)))
                }
            }
        }
    }

    fn is_connecting_to_first_relay(&self, blob: BlobId) -> bool {
        self.replica.get_first_proposal().is_some_and(|proposal| proposal.network.inventory == blob)
            && (self.first_placement.is_none() || self.peers.list_connecting().any(|peer| peer < self.options.id))
    }

    /// Lists the peers that have stored the newest manifest, then `controller`.
    fn list_sources(&self, blob: BlobId, controller: Option<ControllerId>) -> Vec<Source> {
        let desired = &self.replica.desired;
        let is_committed = desired.get_active().is_some_and(|active| active.list_blobs().any(|id| id == blob));
        let holders =
            self.peers.list_connected().filter(|&(_, stored)| is_committed && stored == desired.get_position());
        let mut peers: Vec<_> = holders.map(|(peer, _)| peer).collect();
        if peers.is_empty() && blob.length > MAX_DIRECT_LENGTH {
            // A peer probably fetches the same blob now. Asking only a lower identifier prevents a cycle.
            peers.extend(self.peers.list_connected().map(|(peer, _)| peer).find(|&peer| peer < self.options.id));
            if peers.is_empty() && self.is_connecting_to_first_relay(blob) {
                return Vec::new();
            }
        }
        peers.into_iter().map(Source::Peer).chain(controller.map(Source::Controller)).collect()
    }
}
