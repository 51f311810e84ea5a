//! Link loads and path delays, and how a change moves them.

use crate::RouteExample;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What happens to the demands in one state of the network.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Traffic {
    pub delivered_mbps: f64,
    pub dropped_mbps: f64,
    /// 1 is full. Null if links carry traffic and none of them has a capacity.
    pub max_utilization: Option<f64>,
    pub busiest_link: Option<LinkLoad>,
    /// The number of link directions that carry traffic and have no `bandwidth_mbps`.
    pub unknown_capacity_count: u64,
}

/// The traffic that `router` sends to `neighbor` over one link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LinkLoad {
    pub router: String,
    pub neighbor: String,
    pub load_mbps: f64,
    /// Null if the link has no `bandwidth_mbps`.
    pub utilization: Option<f64>,
}

/// The link directions that a change pushes over their capacity, or further over it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Overloads {
    pub count: u64,
    /// The one with the highest utilization.
    pub example: Option<LinkLoad>,
    /// The demands or the capacity that the change removes, so that an overload could go unnoticed.
    pub error: Option<String>,
}

/// What a change does to the demands of the changed inventory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TrafficChange {
    /// Delivered before and after, on different paths.
    pub moved_mbps: f64,
    pub newly_dropped_mbps: f64,
    pub newly_delivered_mbps: f64,
    pub base_max_utilization: Option<f64>,
    /// The links whose utilization rises most.
    pub links: Vec<UtilizationIncrease>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UtilizationIncrease {
    pub link: LinkLoad,
    pub old_load_mbps: f64,
    pub old_utilization: f64,
    /// The largest demands that move onto the link.
    pub demands: Vec<MovedDemand>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MovedDemand {
    pub router: String,
    pub destination: String,
    pub mbps: f64,
    pub cause: String,
}

/// How `delay_us` changes on the paths of the packets that are delivered before and after a change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LatencyChange {
    /// From the largest decreases to the largest increases. Empty buckets are omitted.
    pub distribution: Vec<LatencyBucket>,
    /// The mean over the paths whose delay changes, weighted by traffic if the network has demands.
    pub mean_change_us: f64,
    /// The changed paths that cross a link without `delay_us`. No other field counts them.
    #[serde(default)]
    pub unknown_path_count: u64,
    /// The region pairs with the largest increases, each with its worst path.
    pub worst_increases: Vec<LatencyIncrease>,
}

/// The paths whose delay changes by `min_change_us..=max_change_us`. A null bound is unlimited.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LatencyBucket {
    pub min_change_us: Option<i64>,
    pub max_change_us: Option<i64>,
    /// The number of (prefix, router) pairs.
    pub path_count: u64,
    /// Null if the network has no demands.
    pub mbps: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LatencyIncrease {
    /// The `region` of the first router of the path, or its name if it has none.
    pub from_region: String,
    /// The same for the last router of the new path.
    pub to_region: String,
    pub old_delay_us: u64,
    pub delay_us: u64,
    pub example: RouteExample,
}
