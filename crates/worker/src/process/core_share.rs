//! How much of a core the process gets while it has something to compute.
//!
//! Unlike the duration of a task, this does not depend on how much work the worker has, so a busy shard does not make its host
//! look slow.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustix::time::ClockId;

use super::read_clock;

/// A sample covers at least this much busy time.
const SAMPLE_DURATION: Duration = Duration::from_secs(2);
/// The best of this many samples counts, so that one pause does not.
const SAMPLE_COUNT: usize = 3;

static METER: Mutex<Meter> = Mutex::new(Meter::new());

/// The wall time and the CPU time of the process.
type Times = [Duration; 2];

struct Meter {
    computation_count: usize,
    last_times: Times,
    /// Of the current sample.
    busy_times: Times,
    percents: VecDeque<u8>,
}

impl Meter {
    const fn new() -> Self {
        Self {
            computation_count: 0,
            last_times: [Duration::ZERO; 2],
            busy_times: [Duration::ZERO; 2],
            percents: VecDeque::new(),
        }
    }

    fn record_change(&mut self, times: Times, count_change: isize) {
        if self.computation_count > 0 {
            self.busy_times =
                [0, 1].map(|index| self.busy_times[index] + times[index].saturating_sub(self.last_times[index]));
        }
        (self.last_times, self.computation_count) = (times, self.computation_count.saturating_add_signed(count_change));
        if self.busy_times[0] >= SAMPLE_DURATION {
            let [wall_time, cpu_time] = std::mem::take(&mut self.busy_times);
            self.percents.push_front((100.0 * cpu_time.div_duration_f64(wall_time)).min(100.0) as u8);
            self.percents.truncate(SAMPLE_COUNT);
        }
    }

    fn get_percent(&self) -> Option<u8> {
        self.percents.iter().copied().max().filter(|_| self.percents.len() == SAMPLE_COUNT)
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

    /// Each pair is the wall time and the CPU time of one computation, in milliseconds. Ten idle seconds precede it.
    fn measure_percent(computations: &[[u64; 2]]) -> Option<u8> {
        let (mut meter, mut times) = (Meter::new(), [Duration::ZERO; 2]);
        for milliseconds in computations {
            times[0] += Duration::from_secs(10);
            meter.record_change(times, 1);
            times = [0, 1].map(|index| times[index] + Duration::from_millis(milliseconds[index]));
            meter.record_change(times, -1);
        }
        meter.get_percent()
    }

    #[test]
    fn only_a_lasting_shortage_of_cpu_time_lowers_the_share() {
        assert_eq!(measure_percent(&[[500, 125]; 12]), Some(25));
        assert_eq!(measure_percent(&[[500, 125]; 11]), None);
        assert_eq!(measure_percent(&[[2000, 8000], [60_000, 10], [2000, 100]]), Some(100));
    }
}
