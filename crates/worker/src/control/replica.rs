//! The worker's copy of the committed state. Nothing is applied or acknowledged before it is stored.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use metaroute_protocol::{
    Blob, BlobId, BlobStore, CompiledReference, Configuration, HistoryId, LogPosition, Manifest, Placement, Roster,
    ShardId,
};
use serde::{Deserialize, Serialize};

/// The delay before a failed write is retried.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// What a worker keeps on disk, besides the blobs that this names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurableState {
    pub manifest: Option<Manifest>,
    pub proposal: Option<Configuration>,
    pub tokens: Option<BlobId>,
    pub deployed_version: u64,
    pub confirmed: LogPosition,
    pub term: u64,
    /// A version that an abort or a restore removed from this disk, while it is the highest ever stored; otherwise 0.
    pub discarded_version: u64,
    pub history_id: Option<HistoryId>,
    /// The value of `confirmed` that a peer has replaced since the last directive. A new disk keeps it until it is admitted.
    pub replaced_confirmed: Option<LogPosition>,
    /// A new one applies before it is stored, so that a worker with a full disk is fenced too.
    pub roster: Option<Arc<Roster>>,
    /// For the sources of `manifest` and of `proposal`. Formats 1 to 5 have those sources instead.
    pub compiled: Vec<CompiledReference>,
}

impl DurableState {
    /// Returns the position of the manifest.
    pub fn get_position(&self) -> Option<LogPosition> {
        self.manifest.as_ref().map(|manifest| manifest.position)
    }

    /// Returns the committed configuration.
    pub fn get_active(&self) -> Option<&Configuration> {
        self.manifest.as_ref().map(|manifest| &manifest.configuration)
    }

    fn get_highest_version(&self) -> u64 {
        let versions = self.list_configurations().map(|configuration| configuration.version);
        versions.fold(self.discarded_version, u64::max)
    }

    /// Keeps the highest version at or above that of `previous`.
    fn retain_highest_version(&mut self, previous: &Self) {
        self.discarded_version = 0;
        if self.get_highest_version() < previous.get_highest_version() {
            self.discarded_version = previous.get_highest_version();
        }
    }

    pub(super) fn list_configurations(&self) -> impl Iterator<Item = &Configuration> {
        self.get_active().into_iter().chain(&self.proposal)
    }

    /// Lists the blobs that the state needs.
    pub fn list_blobs(&self) -> impl Iterator<Item = BlobId> {
        let list_blobs = |configuration| Configuration::list_worker_blobs(configuration, &self.compiled);
        self.list_configurations().flat_map(list_blobs).chain(self.tokens)
    }

    pub(super) fn list_active_blobs(&self) -> impl Iterator<Item = BlobId> {
        self.get_active().into_iter().flat_map(|active| active.list_worker_blobs(&self.compiled))
    }

    pub(super) fn has_active_blobs(&self, blobs: &BlobStore) -> bool {
        self.list_active_blobs().all(|id| blobs.contains(id))
    }

    pub fn find_reference(&self, sources: BlobId) -> Option<CompiledReference> {
        CompiledReference::find(&self.compiled, sources)
    }

    /// Keeps one reference for each configuration, if possible one of `preferred`.
    pub(super) fn select_references(&mut self, preferred: &[CompiledReference]) {
        let find_reference = |sources| CompiledReference::find(preferred, sources).or(self.find_reference(sources));
        self.compiled = self.list_configurations().filter_map(|of| find_reference(of.sources)).collect();
    }
}

/// The complete contents of a worker's database.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    pub state: DurableState,
    pub blobs: BlobStore,
}

#[derive(Debug)]
pub(super) struct Replica {
    pub(super) blobs: BlobStore,
    pub(super) stored: DurableState,
    pub(super) desired: DurableState,
    pub(super) must_store_confirmed: bool,
    /// The log position at which `desired.deployed_version` was current.
    pub(super) deployment_position: LogPosition,
    /// The state of the write in progress.
    writing: Option<DurableState>,
    /// The error of the last write, and when to retry.
    failure: Option<(String, Duration)>,
    /// Since when a newer manifest has been known without any being stored.
    lag_start: Option<Duration>,
}

impl Replica {
    pub(super) fn new(Snapshot { state: loaded, blobs }: Snapshot) -> Self {
        // Only the leader knows whether the rollout is still in progress.
        let mut state = DurableState { proposal: None, ..loaded.clone() };
        state.retain_highest_version(&loaded);
        state.select_references(&[]);
        Self {
            blobs,
            deployment_position: state.confirmed,
            desired: state.clone(),
            stored: state,
            must_store_confirmed: false,
            writing: None,
            failure: None,
            lag_start: None,
        }
    }

    /// Adopts `manifest` if it is newer than any known, and returns whether it is.
    pub(super) fn handle_manifest(&mut self, now: Duration, manifest: Manifest) -> bool {
        let is_newer = Some(manifest.position) > self.desired.get_position();
        if is_newer {
            self.desired.manifest = Some(manifest);
            if self.lag_start.is_none() {
                // The disk may have been repaired since the last write, so only a new failure costs the routes.
                (self.lag_start, self.failure) = (Some(now), None);
            }
            let proposal = self.desired.proposal.take();
            self.set_proposal(proposal);
        }
        is_newer
    }

    /// Adopts `reference` if the desired state has none for its sources, and returns whether it did.
    pub(super) fn handle_peer_reference(&mut self, reference: Option<CompiledReference>) -> bool {
        let known = self.desired.compiled.clone();
        self.desired.select_references(&[&known, reference.as_slice()].concat());
        self.desired.compiled != known
    }

    /// Adopts `roster` if it is newer than any known, and returns whether it is.
    pub(super) fn handle_roster(&mut self, roster: Arc<Roster>) -> bool {
        let is_newer = self.desired.roster.as_ref().is_none_or(|known| roster.position > known.position);
        if is_newer {
            self.desired.roster = Some(roster);
        }
        is_newer
    }

    /// Returns to the stored state if a blob of the desired manifest is missing, and returns whether it did.
    pub(super) fn discard_incomplete_manifest(&mut self) -> bool {
        let is_incomplete = self.writing.is_none() && !self.desired.has_active_blobs(&self.blobs);
        if is_incomplete {
            let DurableState { manifest, proposal, deployed_version, discarded_version, compiled, .. } =
                self.stored.clone();
            self.desired = DurableState {
                manifest,
                proposal,
                deployed_version,
                discarded_version,
                compiled,
                ..self.desired.clone()
            };
            self.lag_start = None;
        }
        is_incomplete
    }

    /// Sets the desired proposal, unless a commit has superseded it.
    pub(super) fn set_proposal(&mut self, proposal: Option<Configuration>) {
        let committed_version = self.desired.get_active().map(|active| active.version);
        self.desired.proposal = proposal.filter(|proposal| Some(proposal.version) > committed_version);
    }

    /// Returns true if a newer manifest cannot be stored, or has been pending for `timeout`.
    pub(super) fn is_stale(&self, now: Duration, timeout: Duration) -> bool {
        self.lag_start.is_some_and(|start| self.failure.is_some() || now >= start + timeout)
    }

    /// Returns the newest list of API tokens with the position at which it was current, once its blob has arrived.
    pub(super) fn get_api_tokens(&self) -> Option<(LogPosition, Blob)> {
        Some((self.desired.confirmed, self.blobs.get(self.desired.tokens?)?))
    }

    pub(super) fn get_deployment(&self) -> (LogPosition, u64) {
        (self.deployment_position, self.desired.deployed_version)
    }

    /// Adopts a peer's deployed version if it is newer.
    pub(super) fn handle_deployment(&mut self, deployment: (LogPosition, u64)) {
        (self.deployment_position, self.desired.deployed_version) = deployment.max(self.get_deployment());
    }

    /// Adopts a peer's list of API tokens if it is newer.
    pub(super) fn handle_api_tokens(&mut self, position: LogPosition, tokens: Blob) {
        if position >= self.desired.confirmed {
            self.desired.replaced_confirmed.get_or_insert(self.desired.confirmed);
            (self.desired.confirmed, self.desired.tokens) = (position, Some(self.blobs.insert(tokens)));
        }
    }

    pub(super) fn get_stored_version(&self) -> u64 {
        self.stored.get_highest_version()
    }

    pub(super) fn get_error(&self) -> Option<String> {
        self.failure.as_ref().map(|(error, _)| error.clone())
    }

    /// Lists the blobs that are stored, being stored or to be stored.
    pub(super) fn list_blobs(&self) -> impl Iterator<Item = BlobId> {
        [&self.stored, &self.desired].into_iter().chain(&self.writing).flat_map(DurableState::list_blobs)
    }

    /// Starts a write of as much of the desired state as has its blobs.
    pub(super) fn poll_write(&mut self, now: Duration) -> Option<Snapshot> {
        if self.writing.is_some() || self.failure.as_ref().is_some_and(|&(_, retry_time)| now < retry_time) {
            return None;
        }
        if !self.desired.has_active_blobs(&self.blobs) {
            return None;
        }
        let mut state = self.desired.clone();
        state.compiled.extend(&self.stored.compiled);
        let is_complete = |of: &Configuration| of.list_worker_blobs(&state.compiled).all(|id| self.blobs.contains(id));
        if let Some(incomplete) = state.proposal.take_if(|proposal| !is_complete(proposal)) {
            state.proposal =
                self.stored.proposal.clone().filter(|old| old.version == incomplete.version && is_complete(old));
        }
        state.select_references(&[]);
        if state.tokens.is_some_and(|tokens| !self.blobs.contains(tokens)) {
            (state.tokens, state.confirmed) = (self.stored.tokens, self.stored.confirmed);
        }
        state.retain_highest_version(&self.stored);
        // `confirmed` advances with every entry, which is too often to justify a write unless the leader asks.
        let confirmed = if self.must_store_confirmed { self.stored.confirmed } else { state.confirmed };
        if self.failure.is_none() && state == (DurableState { confirmed, ..self.stored.clone() }) {
            return None;
        }
        self.writing = Some(state.clone());
        Some(Snapshot { blobs: self.blobs.select_blobs(state.list_blobs()), state })
    }

    pub(super) fn handle_write_result(&mut self, now: Duration, result: Result<(), String>) {
        self.failure = result.err().map(|error| (error, now + RETRY_DELAY));
        if let Some(state) = self.writing.take().filter(|_| self.failure.is_none()) {
            if state.get_position() > self.stored.get_position() {
                self.lag_start = (state.get_position() < self.desired.get_position()).then_some(now);
            }
            self.stored = state;
        }
    }

    /// Lists the neighbors of `shard` in the stored placements.
    pub(super) fn list_neighbors(&self, shard: ShardId) -> BTreeSet<ShardId> {
        let configurations = self.stored.list_configurations();
        // Routing decodes the same blob, and reports the error if it is malformed.
        let placements =
            configurations.filter_map(|configuration| self.blobs.decode_arc::<Placement>(configuration.placement).ok());
        placements.filter_map(|placement| Some(placement.members.get(&shard)?.neighbors.clone())).flatten().collect()
    }
}
