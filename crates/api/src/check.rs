//! The first step of every verdict: compiling a policy and proving it safe.

use crate::{ApiError, ApiResult, Verdict, VerdictState};
use metaroute_policy::{DiagnosticReport, Policy, Severity, Sources, compile, compile_submission, time_stage};
use metaroute_prover::{CheckReport, check, check_root};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What an editor shows about a source text.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SourceReport {
    /// Syntax and type errors, warnings, and the reason for a rejection.
    pub diagnostics: Vec<DiagnosticReport>,
    /// Absent if the policy does not compile.
    pub check: Option<CheckReport>,
    /// The files that a policy which compiles does not refer to, directly or through its imports.
    #[serde(default)]
    pub unused_files: Vec<String>,
}

impl SourceReport {
    pub(crate) fn from_sources(sources: &Sources) -> ApiResult<Self> {
        let report = match compile_submission(sources) {
            Ok(policy) => check(&policy),
            Err(diagnostics) => {
                return Ok(Self { diagnostics: diagnostics.to_reports(), check: None, unused_files: Vec::new() });
            }
        };
        let unused_files = sources.list_unused_files(sources.files.keys().map(String::as_str).collect());
        let unused_files = unused_files.into_iter().map(str::to_owned).collect();
        Ok(Self { diagnostics: report.diagnostics.clone(), check: Some(report), unused_files })
    }
}

/// Returns the compiled policy and a verdict that is `passed` or `rejected`. A syntax or type error is `BadInput`.
pub fn check_policy(sources: &Sources) -> ApiResult<(Policy, Verdict)> {
    check_edited_policy(sources, || Ok(None))
}

/// As [`check_policy`], but a defect that `sources` keep from the policy that `load_stored` returns is only a warning.
pub fn check_edited_policy(
    sources: &Sources,
    load_stored: impl FnOnce() -> ApiResult<Option<Sources>>,
) -> ApiResult<(Policy, Verdict)> {
    let (policy, defects) = match time_stage("leader: compile", || compile_submission(sources)) {
        Ok(policy) => (policy, Vec::new()),
        Err(errors) => {
            let new_errors =
                load_stored()?.map_or_else(|| errors.clone(), |stored| errors.subtract_stored_defects(&stored));
            if !new_errors.items.is_empty() {
                return Err(ApiError::bad_input(new_errors.to_string()));
            }
            (compile(sources).map_err(ApiError::internal)?, errors.to_reports())
        }
    };
    let (policy, mut verdict) = time_stage("leader: prove", || prove_policy(policy))?;
    let format_warning =
        |defect: DiagnosticReport| format!("{}: {}, as in the deployed policy", defect.location, defect.message);
    verdict.report.warnings.extend(defects.into_iter().map(format_warning));
    Ok((policy, verdict))
}

/// As [`check_policy`] for a stored version, to which the rules for new submissions do not apply.
pub fn check_stored_policy(sources: &Sources) -> ApiResult<(Policy, Verdict)> {
    prove_policy(compile(sources).map_err(|diagnostics| ApiError::internal(diagnostics.to_string()))?)
}

fn prove_policy(policy: Policy) -> ApiResult<(Policy, Verdict)> {
    let (mut report, compatibility_key) = check_root(&policy);
    compatibility_key.into_iter().for_each(|key| crate::compatibility::cache_signature(&policy, key));
    let properties = report.properties.list_verdicts().map(|(name, value)| (name.replace(' ', "_"), value.to_string()));
    // The list of refusals has only the first line of a reason.
    report.diagnostics.sort_by_key(|diagnostic| diagnostic.severity != Severity::Error);
    let diagnostics: Vec<_> = report.diagnostics.into_iter().map(|diagnostic| diagnostic.rendered).collect();
    let verdict = Verdict {
        state: if report.accepted { VerdictState::Passed } else { VerdictState::Rejected },
        reason: (!report.accepted).then(|| diagnostics.join("\n\n")),
        policy_name: report.policy,
        properties: properties.into(),
        culprit: report.culprit,
        witness: report.witness,
        ..Verdict::default()
    };
    Ok((policy, verdict))
}
