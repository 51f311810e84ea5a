//! The distribution of the change in path delay, and its worst cases.

use crate::assertions::UNKNOWN_SUM;
use crate::{LatencyBucket, LatencyChange, LatencyIncrease};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{RouterId, to_mbps};

use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// The lowest change of each bucket but the first, in microseconds. A change of 0 is never counted.
const BUCKET_STARTS: [i64; 9] = [-99_999, -9_999, -999, -99, 1, 100, 1_000, 10_000, 100_000];
const REGION_PAIR_LIMIT: usize = 5;

/// Changes of delay, each with a weight.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Histogram {
    weights: [i64; BUCKET_STARTS.len() + 1],
    weighted_sum: i128,
}

impl Histogram {
    #[inline]
    pub(super) fn add_change(&mut self, [old, new]: [u64; 2], weight: i64) {
        let change = new.min(i64::MAX as u64) as i64 - old.min(i64::MAX as u64) as i64;
        if change != 0 && old.max(new) != UNKNOWN_SUM {
            self.weights[BUCKET_STARTS.iter().filter(|&&start| start <= change).count()] += weight;
            self.weighted_sum += i128::from(change) * i128::from(weight);
        }
    }

    fn merge(&mut self, other: Self) {
        self.weights.iter_mut().zip(other.weights).for_each(|(weight, other)| *weight += other);
        self.weighted_sum += other.weighted_sum;
    }
}

/// The increase, the prefix and the router of a path. The worst path is the lowest.
pub(super) type Rank = (Reverse<u64>, IpNet, RouterId);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct WorstPath {
    rank: Rank,
    region_ids: [RouterId; 2],
    report: LatencyIncrease,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct LatencyCounts {
    pub(super) by_path: Histogram,
    pub(super) by_rate: Histogram,
    pub(super) unknown_path_count: u64,
    /// Sorted by rank, with distinct pairs of regions.
    worst_paths: Vec<WorstPath>,
}

impl LatencyCounts {
    /// Returns the lowest increase that [`Self::offer_path`] can still accept.
    pub(super) fn get_threshold(&self) -> u64 {
        self.worst_paths.get(REGION_PAIR_LIMIT - 1).map_or(1, |path| path.rank.0.0)
    }

    /// Calls `describe_path` only if the path is among the worst.
    pub(super) fn offer_path(
        &mut self,
        rank: Rank,
        region_ids: [RouterId; 2],
        describe_path: impl FnOnce() -> LatencyIncrease,
    ) {
        let same_pair = self.worst_paths.iter().position(|path| path.region_ids == region_ids);
        let rival = same_pair.unwrap_or(REGION_PAIR_LIMIT - 1);
        match self.worst_paths.get(rival) {
            Some(path) if path.rank <= rank => return,
            Some(_) => drop(self.worst_paths.remove(rival)),
            None => {}
        }
        let index = self.worst_paths.partition_point(|path| path.rank < rank);
        self.worst_paths.insert(index, WorstPath { rank, region_ids, report: describe_path() });
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.by_path.merge(other.by_path);
        self.by_rate.merge(other.by_rate);
        self.unknown_path_count += other.unknown_path_count;
        other.worst_paths.into_iter().for_each(|path| self.offer_path(path.rank, path.region_ids, || path.report));
    }

    pub(super) fn finish(self, has_demands: bool) -> LatencyChange {
        let buckets = self.by_path.weights.iter().positions(|&path_count| path_count > 0).map(|index| LatencyBucket {
            min_change_us: index.checked_sub(1).map(|index| BUCKET_STARTS[index]),
            max_change_us: BUCKET_STARTS.get(index).map(|&next| if next == 1 { -1 } else { next - 1 }),
            path_count: self.by_path.weights[index] as u64,
            mbps: has_demands.then(|| to_mbps(self.by_rate.weights[index])),
        });
        let histogram = if has_demands { &self.by_rate } else { &self.by_path };
        LatencyChange {
            distribution: buckets.collect(),
            mean_change_us: histogram.weighted_sum as f64 / histogram.weights.iter().sum::<i64>().max(1) as f64,
            unknown_path_count: self.unknown_path_count,
            worst_increases: self.worst_paths.into_iter().map(|path| path.report).collect(),
        }
    }
}
