//! Who authorized a rollout besides its author, and which findings that covers.

use crate::{DryRunReport, Finding, Overrides};
use itertools::Itertools;
use metaroute_selector::PrefixItem;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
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
    pub covered_findings: Option<Vec<FindingScope>>,
}

/// An upper bound of the findings of one kind, over all states of the network.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FindingScope {
    /// Such as `lost-routes`. For an assertion, the sentence that names it.
    pub subject: String,
    /// The largest count in any state.
    pub count: u64,
    /// Null if there are more than 8.
    pub routers: Option<BTreeSet<String>>,
    /// Null if there are more than 8.
    pub regions: Option<BTreeSet<String>>,
    /// Up to 8 prefixes, or else up to 8 blocks of each address family.
    #[schema(value_type = Vec<Object>)]
    pub prefixes: Vec<PrefixItem>,
}

impl FindingScope {
    fn contains(&self, other: &Self) -> bool {
        let contains_names = |own: &Option<BTreeSet<String>>, other: &Option<BTreeSet<String>>| {
            own.as_ref().is_none_or(|own| other.as_ref().is_some_and(|other| other.is_subset(own)))
        };
        self.subject == other.subject
            && self.count >= other.count
            && contains_names(&self.routers, &other.routers)
            && contains_names(&self.regions, &other.regions)
            && other.prefixes.iter().all(|item| self.prefixes.iter().any(|own| contains_prefixes(own, item)))
    }
}

fn contains_prefixes(outer: &PrefixItem, inner: &PrefixItem) -> bool {
    match (outer, inner) {
        (
            PrefixItem::Range { prefix, min_length, max_length },
            PrefixItem::Range { prefix: inner_prefix, min_length: inner_min, max_length: inner_max },
        ) => prefix.contains(inner_prefix) && min_length <= inner_min && max_length >= inner_max,
        _ => outer == inner,
    }
}

impl DryRunReport {
    /// Lists the scope of each finding that an override or a standing exception accepts.
    pub fn list_allowed_scopes(&self) -> Vec<FindingScope> {
        self.findings.iter().filter_map(|finding| finding.scope.clone()).collect()
    }
}

impl Authorization {
    /// Describes the findings of `report` that `overrides` accept and that are not covered, if there are any.
    fn describe_uncovered_findings(&self, report: &DryRunReport, overrides: &Overrides) -> Option<String> {
        let (covered, allowances) = (self.covered_findings.as_ref()?, overrides.list_allowances());
        let describe_finding = |finding: &Finding| {
            let scope = finding.scope.as_ref().filter(|scope| !covered.iter().any(|outer| outer.contains(scope)))?;
            Some(match covered.iter().find(|outer| outer.subject == scope.subject) {
                Some(outer) if outer.count < scope.count => {
                    format!("{} (covered: {})", finding.description, outer.count)
                }
                Some(_) => format!("{} (covered: other routers or prefixes)", finding.description),
                None => finding.description.clone(),
            })
        };
        let is_overridden = |finding: &&Finding| allowances.iter().any(|allowance| allowance.kind == finding.kind);
        let findings = report.findings.iter().filter(is_overridden).filter_map(describe_finding).join("; ");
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

#[cfg(test)]
mod tests {
    use super::*;

    fn create_scope(count: u64, routers: Option<&[&str]>, prefix: &str) -> FindingScope {
        FindingScope {
            subject: "lost-routes".into(),
            count,
            routers: routers.map(|names| names.iter().map(|&name| name.to_owned()).collect()),
            regions: None,
            prefixes: vec![prefix.parse().unwrap()],
        }
    }

    #[test]
    fn a_scope_contains_only_fewer_pairs_of_its_routers_and_prefixes() {
        let outer = create_scope(10, Some(&["a", "b"]), "10.0.0.0/16 ge 20 le 24");
        assert!(outer.contains(&outer) && outer.contains(&create_scope(3, Some(&["b"]), "10.0.1.0/24 exact")));
        for other in [
            create_scope(11, Some(&["b"]), "10.0.1.0/24 exact"),
            create_scope(3, Some(&["c"]), "10.0.1.0/24 exact"),
            create_scope(3, None, "10.0.1.0/24 exact"),
            create_scope(3, Some(&["b"]), "10.1.1.0/24 exact"),
            create_scope(3, Some(&["b"]), "10.0.0.0/16 exact"),
            FindingScope { subject: "leaks".into(), ..outer.clone() },
        ] {
            assert!(!outer.contains(&other), "{other:?}");
        }
    }
}
