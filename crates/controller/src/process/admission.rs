//! Limits the verdicts, or the rollouts, in progress, so that arrivals beyond the cluster's capacity cost it almost nothing.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use metaroute_api::{ApiError, ApiResult};
use tokio::sync::Semaphore;

/// The verdicts that are computed at once, and those of one author. Both are below the limits of the later stages.
const MAX_RUNNING_COUNT: usize = 120;
const MAX_AUTHOR_RUNNING_COUNT: usize = 32;
/// The verdicts that run or wait. Twice as many are allowed for the first verdict of an author.
const MAX_ADMITTED_COUNT: usize = 512;
/// With fewer verdicts in progress, the cluster may be idle between them, so their rate does not show its capacity.
const SATURATION_COUNT: usize = 16;
/// A verdict that waits for fewer others is always admitted.
const MIN_REFUSED_POSITION: usize = 32;
/// The range of the number of recent verdicts from which the capacity is estimated.
const MIN_SAMPLE_COUNT: usize = 8;
const MAX_SAMPLE_COUNT: usize = 64;
/// Fewer samples suffice after the timeout divided by this, or a cluster that finishes almost nothing would refuse nothing.
const STALL_DIVISOR: u32 = 8;

/// A rollout counts as a verdict here.
pub(super) struct Admission {
    running: Semaphore,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// What messages call the requests.
    plural_name: &'static str,
    authors: HashMap<String, Author>,
    admitted_count: usize,
    /// When the last verdicts finished, since the cluster has been saturated.
    finish_times: VecDeque<Instant>,
    saturation_time: Option<Instant>,
}

struct Author {
    admitted_count: usize,
    running: Arc<Semaphore>,
}

/// Ends the admission of a verdict when it is dropped.
struct Ticket<'a> {
    admission: &'a Admission,
    author: &'a str,
}

impl Default for Admission {
    fn default() -> Self {
        Self::new("verdicts", MAX_RUNNING_COUNT)
    }
}

impl Admission {
    pub(super) fn new(plural_name: &'static str, max_running_count: usize) -> Self {
        Self { running: Semaphore::new(max_running_count), state: State { plural_name, ..State::default() }.into() }
    }

    /// Runs `verdict` in its turn. Fails at once if the verdicts before it are expected to take over half of `timeout`, and
    /// later if they do.
    pub(super) async fn run_verdict<T>(
        &self,
        author: &str,
        timeout: Duration,
        verdict: impl Future<Output = ApiResult<T>>,
    ) -> ApiResult<T> {
        let author_running = self.lock_state().admit_verdict(Instant::now(), author, timeout)?;
        let _ticket = Ticket { admission: self, author };
        let permits = async { (author_running.acquire().await, self.running.acquire().await) };
        let _permits = tokio::time::timeout(timeout / 2, permits).await.map_err(|_| {
            let name = self.lock_state().plural_name;
            create_busy_error(format!("other {name} have delayed this one for {:.0?}", timeout / 2), timeout / 2)
        })?;
        let result = verdict.await;
        self.lock_state().record_finish(Instant::now());
        result
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn admit_verdict(&mut self, now: Instant, author: &str, timeout: Duration) -> ApiResult<Arc<Semaphore>> {
        // Authors take turns, so a verdict waits for as many of each other author's as of its own.
        let round = self.authors.get(author).map_or(0, |author| author.admitted_count) + 1;
        let position: usize = self.authors.values().map(|other| other.admitted_count.min(round)).sum();
        let name = self.plural_name;
        let wait = self.estimate_interval(now, timeout).map(|interval| interval * position as u32);
        if let Some(wait) = wait.filter(|&wait| position >= MIN_REFUSED_POSITION && wait > timeout / 2) {
            return Err(create_busy_error(
                format!("{position} {name} would precede this one and take about {wait:.0?}"),
                wait,
            ));
        }
        if self.admitted_count >= MAX_ADMITTED_COUNT && (round > 1 || self.admitted_count >= 2 * MAX_ADMITTED_COUNT) {
            return Err(ApiError::busy(format!("the cluster is busy: {} {name} are pending", self.admitted_count)));
        }
        let create_author = || Author { admitted_count: 0, running: Semaphore::new(MAX_AUTHOR_RUNNING_COUNT).into() };
        let author = self.authors.entry(author.to_owned()).or_insert_with(create_author);
        author.admitted_count += 1;
        self.admitted_count += 1;
        if self.admitted_count >= SATURATION_COUNT {
            self.saturation_time.get_or_insert(now);
        }
        Ok(author.running.clone())
    }

    fn record_finish(&mut self, now: Instant) {
        self.finish_times.push_front(now);
        self.finish_times.truncate(MAX_SAMPLE_COUNT);
    }

    fn remove_verdict(&mut self, author: &str) {
        self.admitted_count -= 1;
        self.authors.entry(author.to_owned()).and_modify(|author| author.admitted_count -= 1);
        self.authors.retain(|_, author| author.admitted_count > 0);
        if self.admitted_count < SATURATION_COUNT {
            self.finish_times.clear();
            self.saturation_time = None;
        }
    }

    /// Returns the mean time between two finished verdicts, if the cluster has been saturated for long enough.
    fn estimate_interval(&self, now: Instant, timeout: Duration) -> Option<Duration> {
        match self.finish_times.len() {
            count @ MIN_SAMPLE_COUNT.. => Some((now - self.finish_times[count - 1]) / count as u32),
            count => Some(now - self.saturation_time?)
                .filter(|&time| time >= timeout / STALL_DIVISOR)
                .map(|time| time / (count as u32 + 1)),
        }
    }
}

fn create_busy_error(cause: String, wait: Duration) -> ApiError {
    let message =
        format!("the cluster is busy: {cause}, which is over half of its timeout; try later, or with a longer timeout");
    ApiError { retry_after_seconds: Some(wait.as_secs() + 1), ..ApiError::busy(message) }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.admission.lock_state().remove_verdict(self.author);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    const TIMEOUT: Duration = Duration::from_secs(15);

    #[test]
    fn the_excess_is_refused_and_the_rest_finish_in_time() {
        let (mut state, start, mut queue, mut refused_count) = (State::default(), Instant::now(), VecDeque::new(), 0);
        // Each second, 30 verdicts arrive and 10 finish.
        for index in 0..1800 {
            let (now, author) = (start + Duration::from_secs(1) * index / 30, (index % 20).to_string());
            match state.admit_verdict(now, &author, TIMEOUT) {
                Ok(_) => queue.push_back((author, now)),
                Err(error) => refused_count += u32::from(error.retry_after_seconds > Some(TIMEOUT.as_secs() / 2)),
            }
            if index % 3 == 2 {
                let (author, arrival_time) = queue.pop_front().expect("the cluster is never idle");
                assert!(now - arrival_time < TIMEOUT);
                state.record_finish(now);
                state.remove_verdict(&author);
            }
        }
        assert_eq!(refused_count as usize + queue.len(), 1200);
        assert!(state.admit_verdict(start + Duration::from_secs(60), "another", TIMEOUT).is_ok());
    }

    #[test]
    fn the_excess_is_refused_although_nothing_finishes() {
        let (mut state, start) = (State::default(), Instant::now());
        let is_admitted =
            |index: &u32| state.admit_verdict(start + Duration::from_secs(1) * *index / 30, "ada", TIMEOUT).is_ok();
        assert_eq!((0..300).filter(is_admitted).count(), 72);
    }

    #[tokio::test]
    async fn one_author_cannot_keep_out_another() {
        let admission = Admission::default();
        let run_forever = || admission.run_verdict::<()>("ada", TIMEOUT, std::future::pending());
        let mut burst = Vec::from_iter(std::iter::repeat_with(run_forever).map(Box::pin).take(MAX_ADMITTED_COUNT));
        assert!(burst.iter_mut().all(|verdict| verdict.now_or_never().is_none()));
        assert!(run_forever().now_or_never().unwrap().unwrap_err().message.contains("512 verdicts are pending"));
        assert_eq!(admission.run_verdict("grace", TIMEOUT, async { Ok(1) }).now_or_never(), Some(Ok(1)));
        drop(burst);
        assert!(admission.lock_state().authors.is_empty());
    }
}
