//! The results that users read. Every type serializes to both JSON and postcard.

mod assertions;
mod diff;
mod routes;
mod sweep;

pub use assertions::*;
pub use diff::*;
pub use routes::*;
use serde::{Deserialize, Serialize};
pub use sweep::*;
use thousands::Separable;
use utoipa::ToSchema;

/// The state of the network at the end of a phase. Counts are of (prefix, live router) pairs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PhaseReport {
    pub converged: bool,
    pub version: u64,
    pub convergence_seconds: f64,
    pub routed_count: u64,
    pub prohibited_count: u64,
    pub route_change_count: u64,
    pub violation_count: u64,
    /// The number of groups of prefixes that were computed as one.
    pub destination_class_count: u64,
    /// 16 lower-case hex digits.
    pub forwarding_digest: String,
    /// Descriptions of the first audit violations.
    pub violations: Vec<String>,
}

impl PhaseReport {
    /// Returns whether the phase converged and its audit found no violation.
    pub fn is_successful(&self) -> bool {
        self.converged && self.violation_count == 0
    }
}

/// The result of a dry run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DryRunReport {
    /// The initial convergence, then one entry for each phase of the events.
    pub phases: Vec<PhaseReport>,
    /// Present if the dry run has a base policy.
    pub diff: Option<Diff>,
    pub assertions: Vec<AssertionResult>,
    /// One message for each `rollout` event that was refused.
    pub refused_rollouts: Vec<String>,
    pub warnings: Vec<String>,
}

impl DryRunReport {
    /// Returns why the verdict is negative, or `None` if the change passes.
    pub fn find_refusal_reason(&self, overrides: &crate::Overrides) -> Option<String> {
        let mut reasons = self.refused_rollouts.clone();
        if let Some((index, phase)) = self.phases.iter().enumerate().find(|(_, phase)| !phase.is_successful()) {
            reasons.push(match phase.converged {
                true => format!("the audit of phase {index} found {} violations", phase.violation_count),
                false => format!("phase {index} did not converge"),
            });
        }
        let failed_assertions = self.assertions.iter().filter(|result| !result.holds);
        reasons.extend(failed_assertions.take(3).map(|result| format!("assertion `{}` failed", result.text)));
        if let Some(diff) = self.diff.as_ref().filter(|diff| diff.lost_count > 0 && !overrides.allow_loss) {
            let lost_count = diff.lost_count.separate_with_commas();
            reasons.push(format!("the change loses {lost_count} routes (--allow-loss accepts that)"));
        }
        (!reasons.is_empty()).then(|| reasons.join("; "))
    }
}
