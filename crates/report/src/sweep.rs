//! The report of a failure sweep.

use super::{AssertionResult, LinkLoad, RouteExample};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What fails in one case of a sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    Link,
    Router,
    Region,
    /// The links and routers of one shared-risk group.
    Srlg,
    /// Two failures of the other kinds.
    Pair,
}

impl FailureKind {
    /// The kinds of single failure.
    pub const ALL: [Self; 4] = [Self::Link, Self::Router, Self::Region, Self::Srlg];

    pub fn as_str(self) -> &'static str {
        ["link", "router", "region", "srlg", "pair"][self as usize]
    }
}

/// The result of a failure sweep.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SweepReport {
    /// The number of failures and pairs that the sweep covers.
    pub failure_count: u64,
    /// If true, `failures` describes only what differs from the base under the same failure.
    #[serde(default)]
    pub is_comparison: bool,
    /// Set only in stored verdicts of 0.4.0, which compared link loads under only this many failures.
    #[serde(default)]
    pub load_failure_count: Option<u64>,
    /// The failures that lose routes, drop traffic, overload a link or break an assertion, worst first.
    pub failures: Vec<FailureImpact>,
    /// The assertions, checked with no failure.
    pub assertions: Vec<AssertionResult>,
    /// Set if `failures` has only the worst pairs.
    #[serde(default)]
    pub pair_search: Option<PairSearch>,
}

/// A search of all pairs for the worst.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PairSearch {
    /// The most pairs that are listed for each kind of harm.
    pub worst_count: u32,
    /// Of the link directions whose load a pair raises, those that reach the highest utilization, highest first.
    pub worst_loads: Vec<WorstLoad>,
}

/// The highest load of a link direction under any pair of failures.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WorstLoad {
    pub link: LinkLoad,
    /// The name of a pair that causes it.
    pub failure: String,
}

/// The effect of one failure on the routers that stay live.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FailureImpact {
    pub kind: FailureKind,
    /// The region, the router, the shared-risk group, the two ends of the link, or the two failures of a pair.
    pub name: String,
    pub lost_count: u64,
    /// The part of `lost_count` for prefixes whose every origin is among the failed routers.
    pub lost_with_origin_count: u64,
    pub changed_count: u64,
    pub lost_example: Option<RouteExample>,
    /// Counts only the routes that satisfy the assertion with no failure.
    pub broken_assertions: Vec<AssertionResult>,
    /// In a comparison: the routes that the base loses and the change keeps.
    #[serde(default)]
    pub kept_count: u64,
    /// In a comparison: the violations that the failure causes only in the base.
    #[serde(default)]
    pub prevented_violation_count: u64,
    /// Null if the network has no demands.
    pub traffic: Option<FailureTraffic>,
    pub base_traffic: Option<FailureTraffic>,
    /// In a comparison: the sum over all links of the overload that the failure causes beyond that link's in the base.
    #[serde(default)]
    pub added_overload_mbps: f64,
}

/// What one failure adds to the dropped traffic and to the overload of the intact network. In a comparison, the links
/// whose load and capacity are the same in both versions do not count.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FailureTraffic {
    pub dropped_mbps: f64,
    /// The sum over all links of the increase of the load above capacity.
    pub overload_mbps: f64,
    /// The link with the highest utilization under the failure. Null for the base.
    pub busiest_link: Option<LinkLoad>,
}

impl FailureImpact {
    /// Returns the dropped traffic and the overload, each less that of the base, in whole kbit/s. If the overload
    /// of any link grows, the links that are relieved do not count.
    pub fn compare_traffic(&self) -> [i64; 2] {
        let [new, old] = [&self.traffic, &self.base_traffic]
            .map(|traffic| traffic.as_ref().map_or([0.0; 2], |traffic| [traffic.dropped_mbps, traffic.overload_mbps]));
        let [dropped, overload, added_overload] =
            [new[0] - old[0], new[1] - old[1], self.added_overload_mbps].map(|mbps| (1e3 * mbps).round() as i64);
        [dropped, if added_overload > 0 { added_overload } else { overload }]
    }

    /// Returns whether the failure does harm; in a comparison, harm that it does not do in the base.
    pub fn is_worse(&self) -> bool {
        self.lost_count > 0 || !self.broken_assertions.is_empty() || self.compare_traffic().iter().any(|&kbps| kbps > 0)
    }

    /// Returns whether the change prevents harm that the failure does in the base.
    pub fn is_better(&self) -> bool {
        self.kept_count + self.prevented_violation_count > 0
            || (self.base_traffic.is_some() && self.compare_traffic().iter().any(|&kbps| kbps < 0))
    }
}
