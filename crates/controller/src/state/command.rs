//! The entries of the log, and how each changes the state.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use metaroute_protocol::{
    ApprovalRule, Blob, BlobId, Bytes, Configuration, Host, Identity, LogPosition, Manifest, PatchReference,
    Replacement, ShardId, WorkerId,
};
use serde::{Deserialize, Serialize};

use super::{
    Rollout, State, decode_json, format_dry_run_key, format_injection_key, format_rollout_key, format_version_key,
};

/// An atomic update. It takes effect only on the very state that the leader decided it on, so applying it checks nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Command {
    pub revision: u64,
    pub changes: Vec<Change>,
}

impl Command {
    /// A command that only stores dry runs does not depend on the state, and invalidates no decision, so `revision` is ignored.
    fn is_conditional(&self) -> bool {
        !self.changes.iter().all(|change| matches!(change, Change::ArchiveVerdict { .. } | Change::AddRequest { .. }))
    }
}

/// One part of a [`Command`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a command is encoded as soon as it is built")]
pub enum Change {
    /// Stores a blob that another change of the same command names.
    InsertBlob(Blob),
    SubmitRollout(Rollout),
    /// Gives the first rollout the next version number. Only logs of formats 1 and 2 have it.
    ReserveVersion,
    /// Commits the rollout that has reserved `configuration.version`.
    CommitVersion {
        configuration: Configuration,
        record: Bytes,
    },
    DeployVersion {
        record: Bytes,
    },
    FinishRollout {
        request_id: String,
        verdict: Bytes,
    },
    InjectEvents {
        request_id: String,
        event_batches: Vec<BlobId>,
    },
    AddWorker {
        id: WorkerId,
        address: String,
        api_address: String,
    },
    EvictWorker(WorkerId),
    SetPlacement(BlobId),
    SetWorkerProcess {
        id: WorkerId,
        boot_id: Option<u64>,
        is_stopped: bool,
    },
    CreateToken {
        sha256: String,
        identity: Identity,
    },
    RevokeToken {
        name: String,
    },
    SetAssertions(String),
    /// Ties a request ID to the content of its first request.
    RecordRequest(Fingerprint),
    /// Archives the verdict of a dry run under a new `request_id`.
    ArchiveVerdict {
        request_id: String,
        verdict: Bytes,
    },
    /// Gives these rollouts the next version numbers and moves them to the front. Any other loses its number.
    ReserveVersions(Vec<Reservation>),
    /// Archives a part of the version that the same command commits.
    ArchiveRecord {
        key: String,
        value: Bytes,
    },
    /// Reserves the numbers of versions that a restore discarded. Only logs of formats up to 9 have it.
    SkipVersions {
        last_version: u64,
    },
    /// As `InsertBlob`, for a blob that differs little from one that the state has.
    PatchBlob {
        reference: PatchReference,
        patch: Blob,
    },
    /// Changes neither the manifest nor the epoch, so dry runs and prepared versions stay valid.
    SetHost {
        shard: ShardId,
        host: Option<Host>,
    },
    RecordReplacement(Replacement),
    SetMinStandbyCount(u32),
    /// `request` is a `ChangeRequest` in JSON.
    AddRequest {
        request: Bytes,
        content: Bytes,
    },
    /// Replaces the `ChangeRequest` with the ID of this one, which is in JSON.
    ReplaceRequest(Bytes),
    SetApprovalRule(ApprovalRule),
    SetPlaneCount(NonZeroU32),
    /// As `ArchiveRecord`, for the nodes of the state's blobs that have these hashes.
    ArchiveChunks(BTreeSet<u128>),
}

/// A rollout of a batch, and the policy that its version number will name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    pub request_id: String,
    pub sources: BlobId,
    pub policy_name: String,
}

/// The hash of a request's content, and the archive key that its request ID determines.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint {
    pub key: String,
    pub hash: Bytes,
}

impl State {
    /// Applies the entry at `position`, and returns the records to archive.
    pub fn apply(&mut self, position: LogPosition, command: Command) -> Vec<(String, Bytes)> {
        if command.is_conditional() {
            if command.revision != self.revision {
                return Vec::new();
            }
            self.revision += 1;
        }
        let mut records = Vec::new();
        for change in command.changes {
            let record = self.apply_change(position, change, &mut records);
            records.extend(record);
        }
        if let Some(manifest) = self.manifest.as_mut().filter(|manifest| manifest.configuration.epoch != self.epoch) {
            (manifest.position, manifest.configuration.epoch) = (position, self.epoch);
        }
        let rollout_blobs = self.rollouts.iter().flat_map(Rollout::list_blobs);
        let manifest_blobs = self.manifest.iter().flat_map(|manifest| manifest.configuration.list_blobs());
        self.blobs.retain_blobs(rollout_blobs.chain(manifest_blobs));
        records
    }

    fn reserve_versions(&mut self, reservations: Vec<Reservation>) {
        self.rollouts.iter_mut().for_each(|rollout| (rollout.version, rollout.resolved_sources) = (None, None));
        for Reservation { request_id, sources, policy_name } in reservations {
            self.last_version += 1;
            if let Some(rollout) = self.rollouts.iter_mut().find(|rollout| rollout.request_id == request_id) {
                (rollout.version, rollout.resolved_sources) = (Some(self.last_version), Some(sources));
                rollout.policy_name = policy_name;
            }
        }
        self.rollouts.sort_by_key(|rollout| rollout.version.is_none());
    }

    /// Returns the record to archive. A change that has several appends them to `records`.
    fn apply_change(
        &mut self,
        position: LogPosition,
        change: Change,
        records: &mut Vec<(String, Bytes)>,
    ) -> Option<(String, Bytes)> {
        match change {
            Change::InsertBlob(blob) => _ = self.blobs.insert(blob),
            Change::PatchBlob { reference, patch } => {
                self.blobs.insert(patch);
                self.blobs.apply_patch(reference);
            }
            Change::SubmitRollout(rollout) => self.rollouts.push(rollout),
            Change::ReserveVersions(reservations) => self.reserve_versions(reservations),
            Change::ArchiveRecord { key, value } => return Some((key, value)),
            Change::ArchiveChunks(hashes) => records.extend(self.list_chunk_records(&hashes)),
            Change::SkipVersions { last_version } => self.last_version = self.last_version.max(last_version),
            Change::ReserveVersion => {
                self.last_version += 1;
                self.rollouts.first_mut()?.version = Some(self.last_version);
            }
            Change::CommitVersion { configuration, record } => {
                let rollout =
                    self.rollouts.iter_mut().find(|rollout| rollout.version == Some(configuration.version))?;
                let key = format_version_key(configuration.version);
                rollout.record = Some(record.clone());
                self.review.record_commit(rollout);
                (self.policy_name, self.epoch) = (rollout.policy_name.clone(), configuration.epoch);
                self.manifest = Some(Manifest { position, configuration });
                return Some((key, record));
            }
            Change::DeployVersion { record } => {
                self.deployed_version = self.get_committed_version();
                return Some((format_version_key(self.deployed_version), record));
            }
            Change::FinishRollout { request_id, verdict } => {
                self.rollouts.retain(|rollout| rollout.request_id != request_id);
                return Some((format_rollout_key(&request_id), verdict));
            }
            Change::InjectEvents { request_id, event_batches } => {
                self.manifest.as_mut()?.configuration.network.event_batches = event_batches;
                self.epoch += 1;
                return Some((format_injection_key(&request_id), self.epoch.to_string().into()));
            }
            Change::AddWorker { id, address, api_address } => {
                let record = self.workers.entry(id).or_default();
                (record.address, record.api_address) = (address, api_address);
                (self.epoch, self.fleet.position) = (self.epoch + 1, position);
            }
            Change::EvictWorker(id) => {
                self.workers.remove(&id);
                self.evicted_workers.insert(id);
                self.fleet.hosts.retain(|_, host| host.worker != id);
                self.fleet.hosts.values_mut().for_each(|host| _ = host.successor.take_if(|successor| *successor == id));
                (self.epoch, self.fleet.position) = (self.epoch + 1, position);
            }
            Change::SetHost { shard, host } => {
                self.fleet.hosts.remove(&shard);
                self.fleet.hosts.extend(host.map(|host| (shard, host)));
                self.fleet.position = position;
            }
            Change::RecordReplacement(replacement) => self.fleet.record_replacement(replacement),
            Change::SetMinStandbyCount(count) => self.fleet.min_standby_count = count,
            Change::AddRequest { request, content } => {
                records.extend(self.review.add_request(decode_json(&request).ok()?, &content))
            }
            Change::ReplaceRequest(request) => self.review.replace_request(decode_json(&request).ok()?),
            Change::SetApprovalRule(rule) => self.review.approval_rule = rule,
            Change::SetPlaneCount(count) => self.fleet.plane_count = Some(count),
            Change::SetPlacement(placement) => self.manifest.as_mut()?.configuration.placement = placement,
            Change::SetWorkerProcess { id, boot_id, is_stopped } => {
                let record = self.workers.get_mut(&id)?;
                (record.boot_id, record.is_stopped, record.position) = (boot_id, is_stopped, position);
            }
            Change::CreateToken { sha256, identity } => _ = self.tokens.insert(sha256, identity),
            Change::RevokeToken { name } => self.tokens.retain(|_, identity| identity.name != name),
            Change::SetAssertions(text) => self.assertions = text,
            Change::RecordRequest(Fingerprint { key, hash }) => return Some((key, hash)),
            Change::ArchiveVerdict { request_id, verdict } => return Some((format_dry_run_key(&request_id), verdict)),
        }
        None
    }
}
