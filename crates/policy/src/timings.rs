//! The wall time of each stage of a computation.

use std::cell::RefCell;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

thread_local! {
    /// The stages that have ended on this thread.
    static CURRENT: RefCell<Timings> = RefCell::default();
}

/// Stages in the order in which they first ended. None includes the time of another.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Timings(pub Vec<StageTime>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StageTime {
    pub stage: String,
    pub seconds: f64,
}

impl Timings {
    /// Returns the result of `compute`, and its calls of [`time_stage`] on this thread.
    pub fn record<T>(compute: impl FnOnce() -> T) -> (T, Self) {
        let outer = CURRENT.take();
        (compute(), CURRENT.replace(outer))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn sum_seconds(&self) -> f64 {
        self.0.iter().map(|time| time.seconds).sum()
    }

    /// Adds the stages of `inner`, and as `stage` the rest of the time since `start`.
    pub fn add_stages(&mut self, stage: &str, start: Instant, inner: &Self) {
        inner.0.iter().for_each(|time| self.add_seconds(&time.stage, time.seconds));
        self.add_seconds(stage, start.elapsed().as_secs_f64() - inner.sum_seconds());
    }

    fn add_seconds(&mut self, stage: &str, seconds: f64) {
        match self.0.iter_mut().find(|time| time.stage == stage) {
            Some(time) => time.seconds += seconds,
            None => self.0.push(StageTime { stage: stage.to_owned(), seconds }),
        }
    }
}

/// Counts the time of `compute`, except that of nested calls, as `stage`.
pub fn time_stage<T>(stage: &'static str, compute: impl FnOnce() -> T) -> T {
    let (start, (result, inner)) = (Instant::now(), Timings::record(compute));
    CURRENT.with_borrow_mut(|timings| timings.add_stages(stage, start, &inner));
    result
}

#[cfg(test)]
mod tests {
    use std::{thread::sleep, time::Duration};

    use super::*;

    #[test]
    fn nested_stages_are_counted_once() {
        let (start, run_inner) = (Instant::now(), || time_stage("inner", || sleep(Duration::from_millis(20))));
        let (_, timings) = Timings::record(|| time_stage("outer", || [run_inner(), run_inner()]));
        assert!(timings.0.iter().map(|time| &time.stage).eq(["inner", "outer"]));
        assert!(timings.0[0].seconds >= 0.04 && timings.sum_seconds() <= start.elapsed().as_secs_f64());
    }
}
