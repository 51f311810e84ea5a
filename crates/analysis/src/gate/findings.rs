//! The findings in each state of the network, and their merger into those of the change.

use super::extent::format_allowance;
use super::{Extent, FindingKind, qualify_state};
use crate::Finding;
use crate::route_counter::RouteCounter;
use itertools::Itertools;
use metaroute_network::Network;
use metaroute_report::{AllowedFinding, AllowedFindings, MemberSet};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// What a finding is about, in the order in which a refusal lists them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub(crate) enum Subject {
    /// The assertion on this line.
    Assertion(u32),
    RemovedRouters,
    LostRoutes,
    DroppedPackets,
    LoopingPackets,
    DiscardedPackets,
    DivertedPackets,
    RemovedRelations,
    Leaks,
    Overloads,
    UnknownCapacities,
    RemovedMeasurements,
    UnknownNames,
    Truncation,
}

impl Subject {
    pub(crate) fn get_kind(self) -> FindingKind {
        match self {
            Self::Assertion(_) => FindingKind::Assertion,
            Self::RemovedRouters | Self::LostRoutes | Self::DroppedPackets => FindingKind::Loss,
            Self::LoopingPackets => FindingKind::Loop,
            Self::DiscardedPackets => FindingKind::Discard,
            Self::DivertedPackets => FindingKind::Diversion,
            Self::RemovedRelations | Self::Leaks => FindingKind::Leak,
            Self::Overloads | Self::UnknownCapacities | Self::RemovedMeasurements => FindingKind::Overload,
            Self::UnknownNames => FindingKind::UnknownName,
            Self::Truncation => FindingKind::Truncation,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StateFinding {
    pub(crate) subject: Subject,
    pub(crate) is_allowed: bool,
    pub(crate) count: u64,
    /// The words before and after those that name the state.
    pub(crate) summary: String,
    pub(crate) detail: String,
    pub(crate) extent: Extent,
    /// Without them, `summary` and `detail` are the only member, and `count` is its value.
    pub(crate) members: Option<MemberSet>,
}

impl StateFinding {
    /// Returns a finding that only an allowance without selectors accepts.
    pub(crate) fn new(subject: Subject, is_allowed: bool, summary: String) -> Self {
        Self { subject, is_allowed, count: 1, summary, detail: String::new(), extent: Extent::default(), members: None }
    }

    fn list_members(&self) -> MemberSet {
        let create_only_member = || MemberSet::from_items([(format!("{}{}", self.summary, self.detail), self.count)]);
        self.members.clone().unwrap_or_else(create_only_member)
    }
}

/// The (prefix, router) pairs that are worse in one way.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FindingCounter {
    pub(crate) refused: RouteCounter,
    pub(crate) allowed: RouteCounter,
    /// That of `refused`.
    pub(super) extent: Box<Extent>,
    /// Some routers that `extent` has, so that their cells are read once.
    #[serde(skip)]
    pub(super) seen_routers: fixedbitset::FixedBitSet,
    /// Those of `allowed`, if the request has an override of their kind.
    pub(super) allowed_pairs: Option<Box<MemberSet>>,
}

impl FindingCounter {
    pub(crate) fn merge(&mut self, other: Self) {
        self.refused.merge(other.refused);
        self.allowed.merge(other.allowed);
        self.extent.merge(*other.extent);
        if let Some(pairs) = other.allowed_pairs {
            self.allowed_pairs.get_or_insert_default().merge(*pairs);
        }
    }

    /// Returns all pairs. The example is a refused one if there is one.
    pub(crate) fn into_total(self) -> RouteCounter {
        let count = self.refused.count + self.allowed.count;
        let mut total = if self.refused.count > 0 { self.refused } else { self.allowed };
        total.count = count;
        total
    }

    pub(crate) fn list_findings(&self, subject: Subject, summarize_count: impl Fn(u64) -> String) -> Vec<StateFinding> {
        let findings =
            [(&self.refused, false), (&self.allowed, true)].into_iter().filter_map(|(counter, is_allowed)| {
                let (count, example) = (counter.count, counter.clone().finish().example?);
                let detail = match subject {
                    Subject::LoopingPackets => format!(", such as {} along {}", example.prefix, example.path.join(" ")),
                    _ => format!(", such as {} at {}", example.prefix, example.router),
                };
                Some(StateFinding {
                    subject,
                    is_allowed,
                    count,
                    summary: summarize_count(count),
                    detail,
                    extent: (*self.extent).clone(),
                    members: self.allowed_pairs.as_deref().filter(|_| is_allowed).cloned(),
                })
            });
        findings.collect()
    }
}

/// Describes each subject in its worst state. A tie goes to phase 0, then to the earlier state. `findings` has the
/// phase of each, which is `None` for the inventory with no events.
pub(crate) fn merge_findings(
    mut findings: Vec<(Option<u32>, StateFinding)>,
    network: &Network,
) -> (Vec<Finding>, AllowedFindings) {
    findings.sort_by_key(|(phase, finding)| {
        (finding.is_allowed, finding.subject, Reverse(finding.count), *phase != Some(0), *phase)
    });
    let refused = findings.iter().map(|(_, finding)| finding).filter(|finding| !finding.is_allowed);
    let extents = refused.map(|finding| (finding.subject.get_kind(), &finding.extent)).into_group_map();
    let allowances: foldhash::HashMap<_, _> =
        extents.into_iter().map(|(kind, extents)| (kind, format_allowance(kind, extents.into_iter()))).collect();
    let groups =
        findings.chunk_by(|(_, left), (_, right)| (left.is_allowed, left.subject) == (right.is_allowed, right.subject));
    let describe_finding = |group: &[(Option<u32>, StateFinding)]| {
        let (phase, finding) = &group[0];
        Finding {
            kind: finding.subject.get_kind(),
            is_allowed: finding.is_allowed,
            phase: *phase,
            count: finding.count,
            description: format!("{}{}{}", finding.summary, qualify_state(*phase), finding.detail),
            allowance: allowances.get(&finding.subject.get_kind()).filter(|_| !finding.is_allowed).cloned(),
        }
    };
    let merged = groups.clone().map(describe_finding).collect_vec();
    let allowed = groups.zip(&merged).filter(|(_, finding)| finding.is_allowed).map(|(group, finding)| {
        let StateFinding { subject, summary, .. } = &group[0].1;
        AllowedFinding {
            kind: finding.kind,
            // The line of an assertion changes with the file, so its text identifies it.
            subject: if matches!(subject, Subject::Assertion(_)) { summary.clone() } else { subject.to_string() },
            description: finding.description.clone(),
            states: group.iter().map(|(_, finding)| finding.list_members()).collect(),
        }
    });
    let allowed = AllowedFindings::new(allowed.collect(), network);
    (merged, allowed)
}
