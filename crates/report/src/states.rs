//! The comparison of a change with its base in one state of the network.

use crate::{FindingKind, Overloads, RouteCount};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What a change does in one state of the network. The base has had the same events.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct StateComparison {
    /// The index in `phases`, or null for the inventory without the events in force.
    pub phase: Option<u32>,
    /// Why the comparison is impossible. The counts are then 0.
    pub error: Option<String>,
    /// The routes that live routers have in phase 0 and lack in this phase, whether or not the base loses them too.
    pub phase_lost_count: u64,
    /// The routes that the base has in this state and the change lacks.
    pub lost_count: u64,
    pub gained_count: u64,
    pub changed_count: u64,
    /// The part of `lost_count` that no override or exception allows.
    pub unexpected_losses: RouteCount,
    /// The routes that are not valley-free, and were valley-free or absent in the base.
    pub leaks: RouteCount,
    /// The routes of the base that are not valley-free.
    pub base_leak_count: u64,
    /// The link directions that the change pushes over their capacity, or further over it.
    pub overloads: Overloads,
}

/// One way in which a change makes the network worse, in the state where it does so most.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    pub kind: FindingKind,
    /// Whether an override or a standing exception accepts it.
    pub is_allowed: bool,
    /// The index in `phases`, or null for the inventory without the events in force.
    pub phase: Option<u32>,
    /// The number of (prefix, router) pairs, routers, links or names.
    pub count: u64,
    pub description: String,
    /// A value for `--allow` that accepts all refused findings of this kind in all states. Null if `is_allowed`.
    pub allowance: Option<String>,
}
