//! The report of a diff.

use crate::{LatencyChange, TrafficChange};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How a route differs between two policies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    Lost,
    Gained,
    /// Routed before and after, with another next hop.
    Changed,
}

impl ChangeKind {
    pub const ALL: [Self; 3] = [Self::Lost, Self::Gained, Self::Changed];

    pub fn as_str(self) -> &'static str {
        ["lost", "gained", "changed"][self as usize]
    }
}

/// What a policy changes, relative to a base policy. Each list holds the highest-ranked entries only.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Diff {
    pub changed_count: u64,
    pub lost_count: u64,
    pub gained_count: u64,
    /// The pairs whose packets end at an origination before and after the change, at different routers.
    #[serde(default)]
    pub origin_changed_count: u64,
    /// The pairs whose packets were delivered, and no longer are.
    #[serde(default)]
    pub unreachable_count: u64,
    /// Null if the changed network has no demands.
    pub traffic: Option<TrafficChange>,
    /// Null unless both networks have `delay_us`.
    pub latency: Option<LatencyChange>,
    /// By the `region` of the selecting router. Empty if `routers.csv` has no such column.
    pub regions: Vec<DiffGroup>,
    /// By covering /16 (IPv4) or /32 (IPv6).
    pub prefix_groups: Vec<DiffGroup>,
    pub causes: Vec<DiffCause>,
    pub links_gaining: Vec<LinkLoadChange>,
    pub links_losing: Vec<LinkLoadChange>,
    pub samples: Vec<DiffSample>,
}

/// The route changes of one region or prefix group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiffGroup {
    pub name: String,
    pub changed_count: u64,
    pub lost_count: u64,
    pub gained_count: u64,
}

/// A component or rule, and the route changes of one kind that it causes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiffCause {
    pub kind: ChangeKind,
    pub description: String,
    pub route_count: u64,
    /// Whether `route_count` is estimated from a deterministic sample.
    pub is_estimate: bool,
}

/// The net change in the number of routes whose next hop is over one link, in either direction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LinkLoadChange {
    pub router: String,
    pub neighbor: String,
    pub route_count_change: i64,
}

/// One changed route. A path runs from `router` to the origin, and is empty if the prefix is prohibited.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DiffSample {
    pub kind: ChangeKind,
    #[schema(value_type = String)]
    pub prefix: IpNet,
    pub router: String,
    pub old_path: Vec<String>,
    pub new_path: Vec<String>,
    pub cause: String,
}
