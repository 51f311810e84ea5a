//! How much of its share of a dry run a worker gets.

use std::collections::VecDeque;
use std::time::Duration;

use itertools::Itertools;

use super::slice_map::SLICES_PER_SHARE;

/// A worker gets fewer slices if 6 of its last 8 tasks had this ratio to the median worker's time. With fewer samples, edits
/// that change its destinations and short delays of its machine would count.
const REDUCTION_RATIO: f64 = 1.35;
const REDUCTION_SAMPLES: (usize, usize) = (6, 8);
/// If 3 of the last 5 had this ratio it gets none, because the fixed cost of a task would still make it the last.
const EXCLUSION_RATIO: f64 = 2.5;
const EXCLUSION_SAMPLES: (usize, usize) = (3, 5);
/// Unless it is still as slow with fewer slices, a worker gets its whole share again after this time.
const REDUCTION_DURATION: Duration = Duration::from_secs(120);
/// Added to both times of a ratio, so that the jitter of messages does not count.
const JITTER_MARGIN: Duration = Duration::from_millis(20);

#[derive(Clone, Default)]
pub(super) struct Speed {
    /// The newest ratio is first.
    ratios: VecDeque<f64>,
    /// The number of slices, and until when it applies.
    reduction: Option<(u32, Duration)>,
}

impl Speed {
    /// Returns the number of slices of its share that the worker runs.
    pub(super) fn get_quota(&self) -> u32 {
        self.reduction.map_or(SLICES_PER_SHARE, |(quota, _)| quota)
    }

    /// Records that a task took `duration`, and the median task of its job `median`. Returns true if the quota changes.
    pub(super) fn record_duration(&mut self, now: Duration, duration: Duration, median: Duration) -> bool {
        self.ratios.push_front((duration + JITTER_MARGIN).div_duration_f64(median + JITTER_MARGIN));
        self.ratios.truncate(REDUCTION_SAMPLES.1);
        let find_ratio = |(slow_count, count): (usize, usize)| {
            self.ratios.iter().copied().take(count).sorted_by(|left, right| right.total_cmp(left)).nth(slow_count - 1)
        };
        let quota = match [EXCLUSION_SAMPLES, REDUCTION_SAMPLES].map(find_ratio) {
            [Some(ratio), _] if ratio >= EXCLUSION_RATIO => 0,
            [_, Some(ratio)] if ratio >= REDUCTION_RATIO => (f64::from(SLICES_PER_SHARE) / ratio).round() as u32,
            _ => SLICES_PER_SHARE,
        };
        let is_reduced = quota < self.get_quota();
        if quota < SLICES_PER_SHARE && quota <= self.get_quota() {
            *self = Self { ratios: VecDeque::new(), reduction: Some((quota, now + REDUCTION_DURATION)) };
        }
        is_reduced
    }

    /// Returns true if the quota changes.
    pub(super) fn expire_reduction(&mut self, now: Duration) -> bool {
        self.reduction.take_if(|&mut (_, end_time)| now >= end_time).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn measure_quota(milliseconds: &[u64]) -> u32 {
        let (mut speed, median) = (Speed::default(), Duration::from_millis(200));
        for &duration in milliseconds {
            speed.record_duration(Duration::ZERO, Duration::from_millis(duration), median);
        }
        speed.get_quota()
    }

    #[test]
    fn quota_follows_the_majority_of_recent_tasks() {
        assert_eq!(measure_quota(&[9_000, 200, 9_000, 240, 100, 9_000]), 8);
        assert_eq!(measure_quota(&[340, 200, 340, 9_000, 340]), 8);
        assert_eq!(measure_quota(&[340, 200, 340, 9_000, 340, 340, 340]), 5);
        assert_eq!(measure_quota(&[1_200, 1_200, 1_200]), 0);
    }
}
