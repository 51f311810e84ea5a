//! How long one computation may delay the start of the next.

use std::collections::VecDeque;
use std::time::Duration;

const MIN_TIME_SLICE: Duration = Duration::from_millis(100);
const MAX_TIME_SLICE: Duration = Duration::from_secs(2);
/// Computations of similar length gain nothing from running side by side, and each needs its own memory.
const MEDIAN_FACTOR: u32 = 3;
const SAMPLE_COUNT: usize = 5;

/// The durations of the last computations.
#[derive(Debug, Default)]
pub struct TimeSlicer(VecDeque<Duration>);

impl TimeSlicer {
    pub fn record_duration(&mut self, duration: Duration) {
        self.0.push_front(duration);
        self.0.truncate(SAMPLE_COUNT);
    }

    /// Returns the time after which a computation is *long*, so that the next starts beside it. It doubles with
    /// `long_count`, the number of long ones that are running, so their number and memory grow only logarithmically.
    pub fn get_time_slice(&self, long_count: usize) -> Duration {
        let mut durations = Vec::from(self.0.clone());
        durations.sort_unstable();
        let median = durations.get(durations.len() / 2).copied().unwrap_or_default();
        (median * MEDIAN_FACTOR).clamp(MIN_TIME_SLICE, MAX_TIME_SLICE) * 2u32.saturating_pow(long_count as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_slice_follows_the_median_within_its_bounds() {
        let mut slicer = TimeSlicer::default();
        let time_slices = [10, 10, 10, 60_000, 200, 200, 60_000, 60_000].map(|milliseconds| {
            slicer.record_duration(Duration::from_millis(milliseconds));
            slicer.get_time_slice(0).as_millis()
        });
        assert_eq!(time_slices, [100, 100, 100, 100, 100, 600, 600, 2000]);
        assert_eq!(slicer.get_time_slice(2), 4 * MAX_TIME_SLICE);
    }
}
