//! Tells workers the desired state, and serves the blobs that it names.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use metaroute_protocol::{
    Blob, BlobId, BlobStore, ChunkRequest, CompiledReference, Configuration, ControllerMessage, Directive,
    MAX_DIRECT_LENGTH, NodeState, STATUS_INTERVAL, WorkerId, list_relays,
};

use super::{Leader, Output, TICK_INTERVAL};

/// The periodic directives are spread over up to this many ticks, so that the tasks of a verdict do not wait behind all.
const MAX_RENEWAL_TICK_COUNT: usize = 5;
const MIN_RENEWAL_COUNT: usize = 160;

#[derive(Clone, Default)]
pub(super) struct Directives {
    /// The last directive, without the fields that differ between workers.
    current: Directive,
    blobs: BlobStore,
    /// The workers in the relay tree of the last broadcast.
    relay_tree: Vec<WorkerId>,
    sent_count: u64,
    next_broadcast_time: Duration,
    /// The workers that get a directive before the next broadcast.
    pub(super) recipients: BTreeSet<WorkerId>,
    /// The workers that have yet to get the periodic directive, and when the next of them do.
    renewals: Vec<WorkerId>,
    next_renewal_time: Duration,
    /// The workers without a quorum. Any entry may admit them.
    pub(super) waiting_workers: BTreeSet<WorkerId>,
    /// The small blobs that are new in `current`, until its broadcast.
    inline_blobs: Vec<Blob>,
}

impl Directives {
    pub(super) fn set_waiting(&mut self, worker: WorkerId, is_waiting: bool) {
        _ = if is_waiting { self.waiting_workers.insert(worker) } else { self.waiting_workers.remove(&worker) };
    }

    pub(super) fn find_compiled_policy(&self, sources: BlobId) -> Option<Blob> {
        self.blobs.get(CompiledReference::find(&self.current.compiled, sources)?.compiled)
    }
}

impl Leader {
    /// Returns the blobs that the last directive names.
    pub fn get_directive_blobs(&self) -> &BlobStore {
        &self.directives.blobs
    }

    pub(super) fn send_chunk(&mut self, worker: WorkerId, request: ChunkRequest) {
        let chunk = self.directives.blobs.read_chunk(request).or_else(|| self.scheduler.read_chunk(request));
        self.outputs.extend(chunk.map(|chunk| Output::Worker(worker, ControllerMessage::Chunk(chunk))));
    }

    /// Recomputes the desired state, and schedules its broadcast if it has changed or is due.
    pub(super) fn update_directive(&mut self) {
        let (directive, blobs) = self.create_directive();
        let is_inline = |blob: &Blob| {
            let is_patched = directive.patches.iter().any(|patch| [patch.old, patch.new].contains(&blob.id()));
            blob.id().length <= MAX_DIRECT_LENGTH && !is_patched && !self.directives.blobs.contains(blob.id())
        };
        self.directives.inline_blobs = blobs.iter().filter(is_inline).collect();
        let is_due = self.now >= self.directives.next_broadcast_time;
        // A worker must know its relays before a job arrives.
        let needs_tree =
            (is_due || self.scheduler.has_jobs()) && self.registry.list_responsive() != self.directives.relay_tree;
        if needs_tree || directive != self.directives.current {
            self.directives.relay_tree = self.registry.list_responsive().to_vec();
            self.directives.recipients.extend(self.registry.list_ids());
        }
        if is_due {
            self.directives.recipients.extend(self.directives.renewals.drain(..));
            self.directives.renewals = self.registry.list_ids().collect();
            self.directives.next_renewal_time = self.now;
            self.directives.next_broadcast_time = self.now + STATUS_INTERVAL;
            self.state.clone().workers.keys().for_each(|&id| self.probe_if_unreachable(id));
        }
        (self.directives.current, self.directives.blobs) = (directive, blobs);
    }

    pub(super) fn send_directives(&mut self) {
        let Directives { renewals, next_renewal_time, recipients, .. } = &mut self.directives;
        if self.now >= *next_renewal_time {
            let count = MIN_RENEWAL_COUNT.max(self.state.workers.len().div_ceil(MAX_RENEWAL_TICK_COUNT));
            recipients.extend(renewals.drain(..count.min(renewals.len())));
            *next_renewal_time = self.now + TICK_INTERVAL;
        }
        if self.directives.recipients.is_empty() {
            return;
        }
        self.directives.sent_count += 1;
        let inline_blobs = std::mem::take(&mut self.directives.inline_blobs);
        let shards = BTreeMap::from_iter(self.roster.hosts.iter().map(|(&shard, host)| (host.worker, shard)));
        for worker in std::mem::take(&mut self.directives.recipients) {
            let roster_position = self.registry.get_status(worker).and_then(|status| status.roster_position);
            let needs_roster = !shards.is_empty() && roster_position < Some(self.roster.position);
            let admitted = self.registry.get_admitted(&self.state, worker);
            let directive = Directive {
                sequence: self.options.first_number + self.directives.sent_count,
                admitted,
                lease: admitted.and(shards.get(&worker)).and_then(|&shard| self.grant_lease(shard)),
                roster: needs_roster.then(|| self.roster.clone()),
                confirmed: self.position,
                blobs: inline_blobs.clone(),
                relays: list_relays(self.registry.list_responsive(), worker, |id| {
                    self.state.workers[&id].address.clone()
                }),
                last_job_id: self.scheduler.get_last_job_id(),
                ..self.directives.current.clone()
            };
            self.outputs.push(Output::Worker(worker, ControllerMessage::Directive(Box::new(directive))));
        }
    }

    /// Asks for evidence that the registered process of an unreachable worker has ended.
    pub(super) fn probe_if_unreachable(&mut self, id: WorkerId) {
        if let Some(boot_id) = self.state.workers.get(&id).and_then(|record| record.boot_id)
            && self.registry.get_node_state(self.now, &self.state, id) == NodeState::Unreachable
        {
            self.outputs.push(Output::ProbeProcess { id, boot_id });
        }
    }

    fn create_directive(&self) -> (Directive, BlobStore) {
        let proposal = self.rollouts.get_proposal().filter(|proposal| proposal.has_hosts(&self.state));
        let (published, tokens) = (&self.published.state, Blob::encode(&self.state.tokens));
        let intent = self.published.intent.as_ref();
        let patches = proposal.iter().flat_map(|proposal| proposal.patches.iter().copied());
        let (reference, compiled) = self.compilation.get_policy().unzip();
        let directive = Directive {
            patches: intent.and_then(|intent| intent.snapshot_patch).into_iter().chain(patches).collect(),
            term: self.options.term,
            manifest: published.manifest.clone(),
            proposal: proposal.map(|proposal| proposal.configuration.clone()),
            compiled: reference.into_iter().chain(proposal.and_then(|proposal| proposal.compiled)).collect(),
            deployed_version: self.state.deployed_version,
            stopped_hosts: self.state.list_stopped_hosts(),
            tokens: Some(tokens.id()),
            rebuild_id: self.get_rebuild_id(),
            ..Directive::default()
        };
        let get_blob = |id: BlobId| {
            let committed = published.blobs.get(id).or_else(|| self.state.blobs.get(id));
            committed.or_else(|| intent?.blobs.get(id)).or_else(|| proposal?.blobs.get(id))
        };
        let ids = published.get_active().into_iter().chain(&directive.proposal).flat_map(Configuration::list_blobs);
        let ids = ids.chain(directive.compiled.iter().map(|reference| reference.compiled));
        let ids = ids.chain(directive.patches.iter().flat_map(|patch| [patch.old, patch.patch]));
        let blobs = ids.filter_map(get_blob).chain(compiled).chain([tokens]).collect();
        (directive, blobs)
    }
}
