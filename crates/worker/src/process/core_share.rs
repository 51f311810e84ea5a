//! How much of a core the process gets while it has something to compute.
//!
//! Unlike the duration of a task, this does not depend on how much work the worker has, so a busy shard does not make its host
//! look slow.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustix::time::ClockId;

use super::read_clock;

/// A sample covers at least this much busy time, and ends at least [`SAMPLE_INTERVAL`] after the previous one.
const SAMPLE_DURATION: Duration = Duration::from_millis(500);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// The median of this many samples counts, so that neither one pause nor one fast computation does.
const SAMPLE_COUNT: usize = 5;
/// A worker that has been idle for this long may have become fast again.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(600);

static METER: Mutex<Meter> = Mutex::new(Meter::new());

/// The wall time and the CPU time of the process.
type Times = [Duration; 2];

struct Meter {
    computation_count: usize,
    last_times: Times,
    /// Of the current sample.
    busy_times: Times,
    /// The end time and the share of the core in percent, newest first.
    samples: VecDeque<(Duration, u8)>,
}

impl Meter {
    const fn new() -> Self {
        Self {
            computation_count: 0,
            last_times: [Duration::ZERO; 2],
            busy_times: [Duration::ZERO; 2],
            samples: VecDeque::new(),
        }
    }

    fn record_change(&mut self, times: Times, count_change: isize) {
        if self.computation_count > 0 {
            self.busy_times =
                [0, 1].map(|index| self.busy_times[index] + times[index].saturating_sub(self.last_times[index]));
        }
        (self.last_times, self.computation_count) = (times, self.computation_count.saturating_add_signed(count_change));
        self.samples.retain(|&(end_time, _)| times[0] < end_time + SAMPLE_LIFETIME);
        let is_due = self.samples.front().is_none_or(|&(end_time, _)| times[0] >= end_time + SAMPLE_INTERVAL);
        if is_due && self.busy_times[0] >= SAMPLE_DURATION {
            let [wall_time, cpu_time] = std::mem::take(&mut self.busy_times);
            self.samples.push_front((times[0], (100.0 * cpu_time.div_duration_f64(wall_time)).min(100.0) as u8));
            self.samples.truncate(SAMPLE_COUNT);
        }
    }

    fn get_percent(&self) -> Option<u8> {
        let mut percents = Vec::from_iter(self.samples.iter().map(|&(_, percent)| percent));
        percents.sort_unstable();
        (percents.len() == SAMPLE_COUNT).then(|| percents[SAMPLE_COUNT / 2])
    }
}

fn lock_meter() -> MutexGuard<'static, Meter> {
    METER.lock().unwrap_or_else(PoisonError::into_inner)
}

fn record_change(count_change: isize) {
    lock_meter().record_change([ClockId::Monotonic, ClockId::ProcessCPUTime].map(read_clock), count_change);
}

/// The process counts as busy while one exists.
pub(super) struct BusyGuard(());

impl BusyGuard {
    pub(super) fn new() -> Self {
        record_change(1);
        Self(())
    }
}

impl Drop for BusyGuard {
    fn drop(&mut self) {
        record_change(-1);
    }
}

/// Returns [`WorkerStatus::core_percent`](metaroute_protocol::WorkerStatus::core_percent).
pub(super) fn measure_core_percent() -> Option<u8> {
    record_change(0);
    lock_meter().get_percent()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each pair is the wall time and the CPU time of one computation, in milliseconds. `idle_seconds` precede each.
    fn measure_percent(idle_seconds: u64, computations: &[[u64; 2]]) -> Option<u8> {
        let (mut meter, mut times) = (Meter::new(), [Duration::ZERO; 2]);
        for milliseconds in computations {
            times[0] += Duration::from_secs(idle_seconds);
            meter.record_change(times, 1);
            times = [0, 1].map(|index| times[index] + Duration::from_millis(milliseconds[index]));
            meter.record_change(times, -1);
        }
        meter.get_percent()
    }

    #[test]
    fn only_a_lasting_shortage_of_cpu_time_lowers_the_share() {
        assert_eq!(measure_percent(10, &[[100, 25]; 25]), Some(25));
        assert_eq!(measure_percent(10, &[[100, 25]; 24]), None);
        assert_eq!(measure_percent(0, &[[500, 125]; 16]), None);
        assert_eq!(measure_percent(10, &[[500, 2000], [60_000, 10], [500, 500], [500, 500], [500, 10]]), Some(100));
    }

    #[test]
    fn two_fast_computations_do_not_hide_a_shortage() {
        assert_eq!(measure_percent(10, &[[500, 75], [500, 250], [500, 75], [500, 75], [500, 500]]), Some(15));
    }

    #[test]
    fn old_samples_expire() {
        assert_eq!(measure_percent(200, &[[500, 75]; 5]), None);
    }
}
