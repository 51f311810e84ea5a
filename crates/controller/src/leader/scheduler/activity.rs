//! Which workers are computing, so that a slice that is only large is not repeated elsewhere.

use std::collections::BTreeMap;
use std::time::Duration;

use metaroute_protocol::{STATUS_INTERVAL, WorkerId};

/// A worker that gets less than this share of one core is stalled.
const MIN_CORE_SHARE: f64 = 0.1;

#[derive(Clone, Default)]
pub(super) struct Activity(BTreeMap<WorkerId, Sample>);

#[derive(Clone, Default)]
struct Sample {
    time: Duration,
    cpu_time: Duration,
    is_computing: bool,
}

impl Activity {
    pub(super) fn record_cpu_time(&mut self, now: Duration, worker: WorkerId, cpu_time: Duration) {
        let sample = self.0.entry(worker).or_default();
        if now < sample.time + STATUS_INTERVAL / 10 {
            return;
        }
        let is_computing = cpu_time >= sample.cpu_time + (now - sample.time).mul_f64(MIN_CORE_SHARE);
        *sample = Sample { time: now, cpu_time, is_computing };
    }

    /// Returns false as soon as a report is late.
    pub(super) fn is_computing(&self, now: Duration, worker: WorkerId) -> bool {
        self.0.get(&worker).is_some_and(|sample| sample.is_computing && now < sample.time + STATUS_INTERVAL * 3 / 2)
    }
}
