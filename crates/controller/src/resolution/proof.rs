//! The second step of a resolution: the proof of the merged policy, the check of its merge, and what a commit needs. It can run for several
//! queued edits at once.

use std::collections::BTreeMap;
use std::sync::Arc;

use metaroute_api::{ApiError, ApiResult, ErrorKind, check_edited_policy, describe_incompatibility};
use metaroute_merge::{CheckError, MergeChecker, MergeVersions, SourceDiff};
use metaroute_network::Network;
use metaroute_policy::{
    Cancellation, CompilationPin, Policy, Sources, compile, is_panic_caught, poll_cancellation, set_panic_caught,
};
use metaroute_protocol::{Blob, BlobId, Bytes, Verdict, VerdictState};

use super::blame::blame_conflicts;
use super::refusal::ConflictKind;
use super::{Content, Edit, Refusal, ResolvedBase};
use crate::history::{
    EditRecord, HistoryReader, PartKind, format_edit_key, format_inventory_key, format_superseded_key,
    format_unchanged_key,
};
use crate::state::encode_json;

/// An edit, applied to its parent but not yet proved.
#[derive(Clone, Debug)]
pub(crate) struct MergedEdit {
    pub(super) edit: Edit,
    pub(crate) policy: Content<Sources>,
    pub(super) old_policy: Arc<Sources>,
    /// Whether `policy` differs from what was submitted or restored.
    pub(super) is_merged: bool,
    /// Whether the result equals its parent, with its assertions, and confirms no replacement.
    pub(super) is_unchanged: bool,
    /// `None` keeps the newest.
    pub(crate) inventory: Option<Blob>,
    pub(super) unchecked_merge: Option<UncheckedMerge>,
    pub(crate) refusal: Option<Refusal>,
    /// The fields that describe the change.
    pub(super) summary: Verdict,
    pub(super) record: EditRecord,
}

/// What the check of a policy's merge needs, besides the deployed and the merged policy.
#[derive(Clone, Debug)]
pub(super) struct UncheckedMerge {
    pub(super) base: ResolvedBase<Sources>,
    pub(super) submitted: Content<Sources>,
    /// The inventory on which the merged policy will run.
    pub(super) inventory: Option<Content<Network>>,
}

/// The result of [`MergeChecker::compile`].
type CompiledInputs = Result<Option<MergeChecker>, CheckError>;

/// What a rollout needs besides its policy.
#[derive(Debug)]
#[cfg_attr(test, derive(Default))]
pub(crate) struct Resolution {
    /// `None` keeps the newest.
    pub(crate) inventory: Option<Blob>,
    /// `passed` if the dry run may start.
    pub(crate) verdict: Verdict,
    /// Whether the submitted policy does not compile.
    pub(crate) is_bad_input: bool,
    /// The causes in the report of the dry run need the compiled policy again.
    _pin: CompilationPin,
}

/// What the commit of a rollout archives besides the record of the version.
#[derive(Debug)]
pub(crate) struct VersionRecords {
    pub(crate) source_hash: String,
    records: BTreeMap<String, Bytes>,
    edit: EditRecord,
}

impl VersionRecords {
    /// Lists the archive records for a commit as `version`, which runs on `inventory`.
    pub(crate) fn list_records(
        &self,
        version: u64,
        previous_version: u64,
        inventory: BlobId,
    ) -> impl Iterator<Item = (String, Bytes)> {
        let edit = (format_edit_key(version), encode_json(&EditRecord { previous_version, ..self.edit.clone() }));
        self.records.clone().into_iter().chain([edit, (format_inventory_key(version), encode_json(&inventory))])
    }

    /// Lists the archive records for a rollout that `version` makes unnecessary. A pulled directory needs them for its base.
    pub(crate) fn list_unchanged_records(&self, version: u64) -> Vec<(String, Bytes)> {
        let parts = [&self.edit.policy, &self.edit.inventory];
        let Some(id) = parts.iter().find_map(|part| part.submission_id.as_ref()) else { return Vec::new() };
        let superseded_ids = parts.iter().flat_map(|part| &part.superseded_ids);
        let mut records = Vec::from_iter(self.records.clone());
        records.extend(superseded_ids.map(|id| (format_superseded_key(id), encode_json(&version))));
        records.push((
            format_unchanged_key(id),
            encode_json(&EditRecord { previous_version: version, ..self.edit.clone() }),
        ));
        records
    }
}

/// Calls `first` on this thread and `second` on another, which has the same cancellation.
pub(crate) fn run_in_parallel<T, U: Send>(
    first: impl FnOnce() -> T,
    second: impl FnOnce() -> U + Send,
) -> ApiResult<(T, U)> {
    let (cancellation, is_caught) = (Cancellation::get_current(), is_panic_caught());
    std::thread::scope(|scope| {
        let run_second = || {
            set_panic_caught(is_caught);
            cancellation.run(second)
        };
        let builder = std::thread::Builder::new().stack_size(crate::THREAD_STACK_BYTES);
        let thread = builder.spawn_scoped(scope, run_second).map_err(ApiError::internal)?;
        let (result, other) = (first(), thread.join());
        poll_cancellation();
        Ok((result, other.unwrap_or_else(|panic| std::panic::resume_unwind(panic)).map_err(ApiError::internal)?))
    })
}

impl MergedEdit {
    /// Whether its commit attaches or detaches assertions.
    pub(crate) fn changes_assertions(&self) -> bool {
        self.summary.changes_assertions()
    }

    /// Whether its rollout ends without a version.
    pub(crate) fn needs_no_version(&self) -> bool {
        self.is_unchanged && !self.edit.base.allow_empty
    }

    /// Returns the verdict before the dry run. It fails with `BadInput` if the submitted policy does not compile.
    pub(crate) fn prove_policy(&self, history: HistoryReader) -> ApiResult<Verdict> {
        let policy = self.policy.load_value()?;
        let Verdict { state, reason, policy_name, properties, culprit, witness, report, .. } =
            self.check_result(history)?;
        let source_diff = Some(SourceDiff::compute(&self.old_policy, policy));
        let mut verdict =
            Verdict { state, reason, policy_name, properties, culprit, witness, source_diff, ..self.summary.clone() };
        verdict.report.warnings.extend(report.warnings);
        if self.is_unchanged && self.unchecked_merge.is_some() && self.edit.is_dry_run && state == VerdictState::Passed
        {
            let message = format!("version {} already has this edit, so it changes nothing", verdict.base_version);
            verdict.report.warnings.push(message);
        }
        if verdict.base_version > 0 && state == VerdictState::Passed {
            verdict.incompatibility = describe_incompatibility(policy, &self.old_policy)?;
            verdict.is_compatible = verdict.incompatibility.is_none();
        }
        Ok(verdict)
    }

    /// As [`Self::prove_policy`], but a verdict that has passed may still need [`Self::check_deferred_merge`].
    pub(crate) fn prove_before_merge_check(&self, history: HistoryReader) -> ApiResult<Verdict> {
        match (Self { unchecked_merge: None, ..self.clone() }).prove_policy(history) {
            Ok(verdict) if verdict.state == VerdictState::Passed => Ok(verdict),
            result if !self.needs_merge_check() => result,
            _ => self.prove_policy(history),
        }
    }

    pub(crate) fn needs_merge_check(&self) -> bool {
        self.unchecked_merge.is_some()
    }

    /// Returns the verdict that replaces that of [`Self::prove_before_merge_check`], if the merge is wrong.
    pub(crate) fn check_deferred_merge(self, history: HistoryReader) -> ApiResult<Option<Verdict>> {
        let merged = compile(self.policy.load_value()?).map_err(ApiError::internal)?;
        let refusal = self.check_merge(history, self.run_with_checker(|| ())?.1, &merged)?;
        refusal.map(|refusal| Self { refusal: Some(refusal), ..self }.prove_policy(history)).transpose()
    }

    /// As [`Self::prove_before_merge_check`] for a rollout. One that has passed needs [`Self::complete_rollout`].
    pub(crate) fn prove_rollout(&self, history: HistoryReader) -> ApiResult<Resolution> {
        let pin = CompilationPin::new(self.policy.load_value()?);
        let resolution = self.create_resolution(self.prove_before_merge_check(history), pin)?;
        if resolution.verdict.state == VerdictState::Passed {
            // The leader's thread plans the dry run, which needs both.
            let deployed = history.state.get_active().and_then(|active| history.state.blobs.get(active.sources));
            deployed.iter().chain([self.policy.load_blob()]).for_each(|policy| drop(policy.compile_policy()));
        }
        Ok(resolution)
    }

    fn create_resolution(&self, verdict: ApiResult<Verdict>, pin: CompilationPin) -> ApiResult<Resolution> {
        let (verdict, is_bad_input) = match verdict {
            Err(error) if error.kind == ErrorKind::BadInput => {
                (Verdict { reason: Some(error.message), ..self.summary.clone() }, true)
            }
            result => (result?, false),
        };
        Ok(Resolution { inventory: self.inventory.clone(), verdict, is_bad_input, _pin: pin })
    }

    /// Checks the merge of a proved rollout, which the dry run need not wait for. If it is wrong, returns the resolution that
    /// refuses it.
    pub(crate) fn complete_rollout(&self, history: HistoryReader) -> ApiResult<Result<VersionRecords, Resolution>> {
        let is_confirmed =
            self.describe_merge(history)?.is_some_and(|inputs| history.environment.delegate_merge_check(&inputs));
        let refusal =
            (self.needs_merge_check() && !is_confirmed).then(|| self.clone().check_deferred_merge(history).transpose());
        if let Some(verdict) = refusal.flatten() {
            return self.create_resolution(verdict, CompilationPin::new(self.policy.load_value()?)).map(Err);
        }
        let mut records = BTreeMap::new();
        let checked_out = [
            self.record.policy.checkout.as_ref().and(self.edit.policy.as_ref()).map(Content::load_blob),
            self.record.inventory.checkout.as_ref().and(self.edit.inventory.as_ref()).map(Content::load_blob),
        ];
        let blobs = [Some(self.policy.load_blob()), self.inventory.as_ref()].into_iter().chain(checked_out);
        history.add_contents(blobs.flatten(), &mut records)?;
        // Database formats 1 and 2 have no such record.
        if let Some(active) = history.state.get_active() {
            records.insert(format_inventory_key(active.version), encode_json(&active.network.inventory));
        }
        Ok(Ok(VersionRecords {
            source_hash: self.policy.load_value()?.compute_hash(),
            records,
            edit: self.record.clone(),
        }))
    }

    /// Proves the merged policy and checks its merge. After a failure, the errors of the submitted policy come first.
    fn check_result(&self, history: HistoryReader) -> ApiResult<Verdict> {
        let (policy, newest) = (self.policy.load_value()?, self.summary.base_version);
        let check_policy = |policy| check_edited_policy(policy, || Ok(Some(Sources::clone(&self.old_policy))));
        let (mut refusal, mut merged_verdict) = (self.refusal.clone(), None);
        if refusal.is_none() && (self.is_merged || self.unchecked_merge.is_some()) {
            let (result, checker) = self.run_with_checker(|| check_policy(policy))?;
            match result {
                Ok((merged, verdict)) => match self.check_merge(history, checker, &merged)? {
                    None if verdict.state == VerdictState::Passed => return Ok(verdict),
                    conflict => (refusal, merged_verdict) = (conflict, Some(verdict)),
                },
                Err(error) if error.kind == ErrorKind::BadInput => {
                    let target = history.read_version(newest)?.to_summary();
                    refusal = Some(Refusal::InvalidMerge { part: PartKind::Policy, target, errors: error.message });
                }
                Err(error) => return Err(error),
            }
        }
        let submitted = match (&self.edit.check, &self.edit.policy) {
            (Some(check), _) => check.clone(),
            (None, Some(submitted)) => check_policy(submitted.load_value()?)?.1,
            (None, None) => {
                let stored = history.read_version(self.edit.rollback_version.unwrap_or(newest))?.verdict.clone();
                Verdict { state: VerdictState::Passed, reason: None, report: Default::default(), ..stored }
            }
        };
        Ok(match refusal {
            _ if submitted.state != VerdictState::Passed => submitted,
            Some(refusal) => Verdict { state: VerdictState::Refused, reason: Some(refusal.to_string()), ..submitted },
            None => merged_verdict.unwrap_or(submitted),
        })
    }

    /// Calls `compute` while another thread compiles the inputs of the merge.
    pub(super) fn run_with_checker<T>(&self, compute: impl FnOnce() -> T) -> ApiResult<(T, CompiledInputs)> {
        let Some(UncheckedMerge { base, submitted, .. }) = &self.unchecked_merge else {
            return Ok((compute(), Ok(None)));
        };
        let versions = MergeVersions {
            base: base.content.load_value()?,
            local: submitted.load_value()?,
            deployed: &self.old_policy,
        };
        run_in_parallel(compute, || MergeChecker::compile(versions.map(Arc::as_ref)))
    }

    /// Refuses `merged` unless it behaves as both edits imply.
    pub(super) fn check_merge(
        &self,
        history: HistoryReader,
        checker: CompiledInputs,
        merged: &Policy,
    ) -> ApiResult<Option<Refusal>> {
        let Some(UncheckedMerge { base, inventory, .. }) = &self.unchecked_merge else { return Ok(None) };
        let network = inventory.as_ref().map(Content::load_value).transpose()?.map(Arc::as_ref);
        let (base_version, newest) = (base.version, self.summary.base_version);
        let check = |checker: MergeChecker| checker.check_merge(merged, network).map_err(CheckError::Conflict);
        match checker.and_then(|checker| checker.map_or(Ok(()), check)) {
            Ok(()) => Ok(None),
            Err(CheckError::InvalidLocal(errors)) => Err(ApiError::bad_input(errors.to_string())),
            Err(CheckError::InvalidVersion(errors)) => {
                Ok(Some(Refusal::InvalidBase { base_version, errors: errors.to_string() }))
            }
            Err(CheckError::Conflict(conflict)) => {
                let line = conflict.deployed.clone();
                let conflicts =
                    blame_conflicts::<Sources>(history, newest, vec![(ConflictKind::Semantic(conflict), line)])?;
                Ok(Some(Refusal::Conflicts { base_version, newest, conflicts }))
            }
        }
    }
}
