//! The sums that a comparison of paths accumulates.

use super::latency::LatencyCounts;
use super::moved_demands::LargestMoves;
use super::reassignment::Reassignments;
use crate::assertions::AssertionOutputs;
use crate::forwarding::{PathForest, Zones};
use crate::gate::FindingCounter;
use crate::traffic::Flows;
use metaroute_network::Rate;
use serde::{Deserialize, Serialize};

/// Sums over (prefix, router) pairs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct PathCounts {
    pub(super) violations: AssertionOutputs,
    pub(super) lost: FindingCounter,
    /// The pairs whose packets are no longer delivered, other than those of `lost`.
    pub(super) dropped: FindingCounter,
    /// The same for packets that loop, which `dropped` omits.
    pub(super) looping: FindingCounter,
    /// The pairs whose packets were delivered, and now end at a `discard` rule or an aggregate.
    pub(super) discarded: FindingCounter,
    pub(super) diverted: FindingCounter,
    pub(super) reassigned: Reassignments,
    pub(super) base_leak_count: u64,
    pub(super) origin_changed_count: u64,
    pub(super) unreachable_count: u64,
    pub(super) latency: LatencyCounts,
}

impl PathCounts {
    pub(super) fn merge(&mut self, other: Self) {
        self.violations.merge(other.violations);
        self.lost.merge(other.lost);
        self.dropped.merge(other.dropped);
        self.looping.merge(other.looping);
        self.discarded.merge(other.discarded);
        self.diverted.merge(other.diverted);
        self.reassigned.merge(other.reassigned);
        self.base_leak_count += other.base_leak_count;
        self.origin_changed_count += other.origin_changed_count;
        self.unreachable_count += other.unreachable_count;
        self.latency.merge(other.latency);
    }
}

/// The state of one task of the thread pool.
pub(super) struct Accumulator {
    pub(super) forests: [PathForest; 2],
    pub(super) zones: Zones,
    pub(super) counts: PathCounts,
    pub(super) demand_changes: DemandChanges,
}

/// The sums of the demands by what a change does to them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct RateChanges {
    pub(super) moved: Rate,
    pub(super) newly_dropped: Rate,
    pub(super) newly_delivered: Rate,
}

impl RateChanges {
    pub(super) fn merge(&mut self, other: Self) {
        self.moved += other.moved;
        self.newly_dropped += other.newly_dropped;
        self.newly_delivered += other.newly_delivered;
    }
}

/// What the comparison of paths finds about the demands.
#[derive(Default)]
pub(super) struct DemandChanges {
    pub(super) rates: RateChanges,
    pub(super) largest_moves: LargestMoves,
    /// The new flows minus the old ones, if [`Side::has_comparable_flows`].
    pub(super) flows: Flows,
}

impl DemandChanges {
    pub(super) fn merge(&mut self, other: Self) {
        self.rates.merge(other.rates);
        self.largest_moves.merge(other.largest_moves);
        self.flows.merge(other.flows);
    }
}
