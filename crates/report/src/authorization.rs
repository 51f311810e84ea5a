//! Who authorized a rollout besides its author, and which findings that covers.

use crate::{AllowedFindings, DryRunReport, Overrides};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use utoipa::ToSchema;

/// Why a rollout may deploy its change: a change request, or an emergency.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Authorization {
    /// The ID of the change request that the rollout deploys.
    pub change_request: Option<String>,
    /// The tokens that had approved it, and were valid at the time.
    pub approvers: Vec<String>,
    /// The token that started the rollout of a change request.
    pub deployer: Option<String>,
    /// Whether it is an emergency rollback.
    pub is_emergency: bool,
    /// If set, the overrides accept only findings within these.
    #[serde(skip)]
    pub covered_findings: Option<Arc<AllowedFindings>>,
    /// Set if the change request is a rollback.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rollback: Option<ReviewedRollback>,
}

/// A rollback that undoes the versions after `version`, up to `base_version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReviewedRollback {
    pub version: u64,
    pub base_version: u64,
}

impl Authorization {
    /// Describes the findings of `report` that `overrides` accept and that are not covered, if there are any.
    fn describe_uncovered_findings(&self, report: &DryRunReport, overrides: &Overrides) -> Option<String> {
        let (covered, allowances) = (self.covered_findings.as_ref()?, overrides.list_allowances());
        let is_overridden = |kind| allowances.iter().any(|allowance| allowance.kind == kind);
        let findings = report.allowed_findings.list_uncovered(covered, is_overridden).join("; ");
        (!findings.is_empty()).then_some(findings)
    }

    /// Returns the reason for a refusal: that of the gate, or else the findings that are not covered.
    pub(crate) fn find_refusal_reason(&self, report: &DryRunReport, overrides: &Overrides) -> Option<String> {
        let findings = match report.find_refusal_reason() {
            Some(reason) if report.findings.iter().all(|finding| finding.is_allowed) => return Some(reason),
            Some(reason) => reason,
            None => self.describe_uncovered_findings(report, overrides)?,
        };
        Some(match &self.change_request {
            Some(id) => format!(
                "change request {id} was reviewed without these findings: {findings}. Run `pull --verdict {id} --out DIR`, \
                 and verify the edit again"
            ),
            None => format!(
                "the undone versions do not imply these findings, which come from other changes: {findings}. With \
                 `--inventory` and no `--base-version`, a rollback undoes those changes too"
            ),
        })
    }
}
