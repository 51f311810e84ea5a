//! Tells workers the desired state, and serves the blobs that it names.

use std::collections::BTreeSet;
use std::time::Duration;

use metaroute_protocol::{
    Blob, BlobId, BlobStore, ChunkRequest, Configuration, ControllerMessage, Directive, MAX_DIRECT_LENGTH, NodeState,
    STATUS_INTERVAL, WorkerId, list_relays,
};

use super::{Leader, Output};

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
}

impl Leader {
    pub(super) fn send_chunk(&mut self, worker: WorkerId, request: ChunkRequest) {
        let chunk = self.directives.blobs.read_chunk(request).or_else(|| self.scheduler.read_chunk(request));
        self.outputs.extend(chunk.map(|chunk| Output::Worker(worker, ControllerMessage::Chunk(chunk))));
    }

    pub(super) fn send_directives(&mut self) {
        let (directive, blobs) = self.create_directive();
        let is_inline =
            |blob: &Blob| blob.id().length <= MAX_DIRECT_LENGTH && !self.directives.blobs.contains(blob.id());
        let inline_blobs: Vec<_> = blobs.iter().filter(is_inline).collect();
        let mut recipients = std::mem::take(&mut self.directives.recipients);
        let is_due = self.now >= self.directives.next_broadcast_time;
        let responsive = self.list_responsive_workers();
        // A worker must know its relays before a job arrives.
        let needs_tree = self.scheduler.has_jobs() && responsive != self.directives.relay_tree;
        if is_due || needs_tree || directive != self.directives.current {
            self.directives.relay_tree.clone_from(&responsive);
            recipients.extend(self.registry.list_ids());
        }
        if is_due {
            self.directives.next_broadcast_time = self.now + STATUS_INTERVAL;
            self.state.clone().workers.keys().for_each(|&id| self.fence_if_unreachable(id));
        }
        self.directives.sent_count += 1;
        let stopped = self.state.workers.iter().filter(|(_, record)| record.is_stopped);
        let stopped_workers = Vec::from_iter(stopped.map(|(&id, _)| id));
        for worker in recipients {
            let directive = Directive {
                sequence: self.options.first_number + self.directives.sent_count,
                admitted: self.registry.get_admitted(&self.state, worker),
                confirmed: self.position,
                stopped_workers: stopped_workers.clone(),
                blobs: inline_blobs.clone(),
                relays: list_relays(&responsive, worker, |id| self.state.workers[&id].address.clone()),
                last_job_id: self.scheduler.get_last_job_id(),
                ..directive.clone()
            };
            self.outputs.push(Output::Worker(worker, ControllerMessage::Directive(Box::new(directive))));
        }
        (self.directives.current, self.directives.blobs) = (directive, blobs);
    }

    pub(super) fn list_responsive_workers(&self) -> Vec<WorkerId> {
        self.state.workers.keys().copied().filter(|&id| self.registry.is_responsive(self.now, id)).collect()
    }

    /// Asks for evidence that the registered process of an unreachable worker has ended.
    pub(super) fn fence_if_unreachable(&mut self, id: WorkerId) {
        if let Some(boot_id) = self.state.workers.get(&id).and_then(|record| record.boot_id)
            && self.registry.get_node_state(self.now, &self.state, id) == NodeState::Unreachable
        {
            self.outputs.push(Output::FenceWorker { id, boot_id });
        }
    }

    fn create_directive(&self) -> (Directive, BlobStore) {
        let proposal = self.rollouts.get_proposal(&self.state);
        let (published, tokens) = (&self.published.state, Blob::encode(&self.state.tokens));
        let directive = Directive {
            patches: proposal.map(|proposal| proposal.patches.clone()).unwrap_or_default(),
            term: self.options.term,
            manifest: published.manifest.clone(),
            proposal: proposal.map(|proposal| proposal.configuration.clone()),
            deployed_version: self.state.deployed_version,
            tokens: Some(tokens.id()),
            rebuild_id: self.scheduler.get_running_mismatch().map(|mismatch| mismatch.rebuild_time.as_nanos() as u64),
            ..Directive::default()
        };
        let get_blob = |id: BlobId| {
            published.blobs.get(id).or_else(|| self.state.blobs.get(id)).or_else(|| proposal?.blobs.get(id))
        };
        let ids = published.get_active().into_iter().chain(&directive.proposal).flat_map(Configuration::list_blobs);
        let blobs =
            ids.chain(directive.patches.iter().map(|patch| patch.patch)).filter_map(get_blob).chain([tokens]).collect();
        (directive, blobs)
    }
}
