//! Which blobs a worker keeps, where it fetches the missing ones, and how it relays them to peers.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::fetch::{Fetcher, Source};
use super::session::Payload;
use crate::{Output, PeerMessage, Worker};
use metaroute_protocol::{
    BlobId, Chunk, ChunkRequest, LogPosition, MAX_DIRECT_LENGTH, PatchReference, Relay, WorkerId, WorkerMessage,
};

/// The sources, the compiled policy and the inventory that a proposal patches, and two snapshots of events.
const MAX_REPLACED_COUNT: usize = 5;

#[derive(Debug, Default)]
pub(super) struct Transfers {
    pub(super) fetcher: Fetcher,
    /// From the newest directive.
    pub(super) relays: Vec<Relay>,
    pub(super) patches: Vec<PatchReference>,
    /// Set once a job has needed sources. Later ones probably do too, so this worker keeps those of each version by its patch.
    pub(super) keeps_sources: bool,
    /// The blobs that the last directives patched, the newest last. A job that was planned earlier may still name them.
    replaced_blobs: Vec<BlobId>,
    /// The current patches that gave another blob than they should.
    failed_patches: Vec<PatchReference>,
    uploads: BTreeMap<(Relay, BlobId), Upload>,
}

/// A peer's download of one blob.
#[derive(Debug, Default)]
struct Upload {
    /// The requests for bytes that have not arrived here yet.
    requests: VecDeque<ChunkRequest>,
    probe: Option<ChunkRequest>,
    deadline: Duration,
}

impl Worker {
    pub(super) fn handle_chunk(&mut self, chunk: Chunk) {
        if let Some(blob) = self.transfers.fetcher.handle_chunk(self.now, chunk) {
            self.replica.blobs.insert(blob);
        }
    }

    /// Holds a peer's request until its bytes arrive or the peer stops asking.
    pub(super) fn handle_chunk_request(&mut self, peer: Relay, request: ChunkRequest) {
        let upload = self.transfers.uploads.entry((peer, request.blob)).or_default();
        upload.deadline = self.now + self.options.failure_timeout;
        upload.requests.retain(|earlier| earlier.attempt == request.attempt && earlier.offset < request.offset);
        if request.length == 0 { upload.probe = Some(request) } else { upload.requests.push_back(request) }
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
        self.transfers.uploads.retain(|_, upload| self.now < upload.deadline);
        // Fetching only for higher identifiers prevents a cycle of requests.
        let relayed = self.transfers.uploads.keys().filter(|(peer, _)| peer.id > self.options.id);
        let desired = &self.replica.desired;
        // A new leader names the compiled policy a moment later, and only that spreads between peers.
        let has_reference = |&id: &BlobId| {
            desired.find_reference(id).is_some() || desired.list_configurations().all(|of| of.sources != id)
        };
        let mut required: Vec<_> = (desired.list_blobs().filter(has_reference).chain(self.jobs.list_required_blobs()))
            .chain(self.list_kept_sources())
            .chain(relayed.map(|&(_, blob)| blob))
            .collect();
        let patched = self.apply_patches(&mut required);
        let Transfers { patches, replaced_blobs, .. } = &mut self.transfers;
        replaced_blobs.retain(|&blob| patches.iter().all(|patch| patch.old != blob));
        replaced_blobs.extend(patches.iter().map(|patch| patch.old));
        replaced_blobs.drain(..replaced_blobs.len().saturating_sub(MAX_REPLACED_COUNT));
        let retained = self.replica.list_blobs().chain(self.jobs.list_recent_blobs()).chain(required.iter().copied());
        let retained: Vec<_> = retained.chain(self.transfers.replaced_blobs.iter().copied()).collect();
        self.replica.blobs.retain_blobs(retained);

        required.retain(|&blob| !self.replica.blobs.contains(blob) && !patched.contains(&blob));
        let missing = required.into_iter().map(|blob| (blob, self.list_sources(blob))).collect();
        for (source, request) in self.transfers.fetcher.poll_requests(self.now, &missing) {
            self.outputs.push_back(match source {
                Source::Peer(peer) => {
                    create_output(&peer, PeerMessage::FetchChunk { address: self.options.address.clone(), request })
                }
                Source::Controller(id) => Output::Controller(id, WorkerMessage::FetchChunk(request)),
            });
        }
        self.answer_chunk_requests();
    }

    /// Lists the sources that this worker keeps although no job is known to need them: those that it has, or can patch.
    fn list_kept_sources(&self) -> impl Iterator<Item = BlobId> {
        let (Transfers { patches, keeps_sources, .. }, blobs) = (&self.transfers, &self.replica.blobs);
        let can_patch = |id| {
            patches.iter().chain(self.jobs.list_patches()).any(|patch| patch.new == id && blobs.contains(patch.old))
        };
        let sources = self.replica.desired.list_configurations().map(|of| of.sources).chain(self.jobs.list_sources());
        sources.filter(move |&id| *keeps_sources && (blobs.contains(id) || can_patch(id)))
    }

    /// Applies each patch that gives a missing blob of `required`. If its inputs are missing too, adds them to `required`.
    /// Returns the blobs that those patches will give.
    fn apply_patches(&mut self, required: &mut Vec<BlobId>) -> Vec<BlobId> {
        let (Transfers { patches, failed_patches, .. }, blobs) = (&mut self.transfers, &mut self.replica.blobs);
        let (patches, mut awaited) = (Vec::from_iter(patches.iter().chain(self.jobs.list_patches())), Vec::new());
        let is_committed = |blob| self.replica.desired.list_active_blobs().any(|id| id == blob);
        failed_patches.retain(|failed| patches.contains(&failed));
        for &patch in &patches {
            if blobs.contains(patch.new) || !required.contains(&patch.new) || failed_patches.contains(patch) {
                continue;
            }
            if blobs.contains(patch.old) && blobs.contains(patch.patch) {
                failed_patches.extend(blobs.apply_patch(*patch).is_none().then_some(patch));
            } else if blobs.contains(patch.old) || !(awaited.contains(&patch.old) || is_committed(patch.new)) {
                // The condition keeps a patch and its inverse from waiting for each other. Peers have only committed blobs.
                required.extend([patch.old, patch.patch]);
                awaited.push(patch.new);
            }
        }
        awaited
    }

    fn answer_chunk_requests(&mut self) {
        let Transfers { fetcher, uploads, .. } = &mut self.transfers;
        for ((peer, _), upload) in uploads {
            let read_chunk = |request| {
                let read_partial = || fetcher.read_chunk(self.now, request).filter(|_| peer.id > self.options.id);
                let chunk = self.replica.blobs.read_chunk(request).or_else(read_partial)?;
                Some(create_output(peer, PeerMessage::Chunk(chunk)))
            };
            while let Some(output) = upload.requests.front().copied().and_then(read_chunk) {
                upload.requests.pop_front();
                self.outputs.push_back(output);
            }
            if let Some(probe) = upload.probe.take() {
                let offset = upload.requests.front().unwrap_or(&probe).offset;
                self.outputs.extend(read_chunk(ChunkRequest { offset, ..probe }));
            }
        }
    }

    /// Lists the responsive peers that have stored `blob`, then the relays if it is large, then the leader.
    fn list_sources(&self, blob: BlobId) -> Vec<Source> {
        let desired = &self.replica.desired;
        let is_committed = desired.list_active_blobs().any(|id| id == blob);
        // A session outlasts the start of a partition, and each silent source would cost a longer timeout.
        let holders = self.peers.list_connected().filter(|&(id, stored)| {
            is_committed && stored == desired.get_position() && self.peers.is_responsive(self.now, id)
        });
        let mut peers: Vec<_> = holders.map(|(id, _)| Relay { id, address: self.peers.get_address(id) }).collect();
        for relay in self.transfers.relays.iter().filter(|_| blob.length > MAX_DIRECT_LENGTH) {
            if !peers.contains(relay) {
                peers.push(relay.clone());
            }
        }
        let leader = self.leader.as_ref().map(|leader| Source::Controller(leader.id));
        peers.into_iter().map(Source::Peer).chain(leader).collect()
    }
}

fn create_output(peer: &Relay, message: PeerMessage) -> Output {
    Output::Peer { peer: peer.id, address: peer.address.as_str().into(), message }
}
