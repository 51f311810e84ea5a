//! Shows the progress of a simulation, and ends it at the timeout.

use super::run_types::Outcome;
use crate::output::start_progress;
use metaroute_analysis::{DryRunReport, PhaseReport};
use metaroute_engine::Progress;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Calls `run` on another thread and shows its progress. If a phase exceeds `timeout`, returns the phases so far
/// without waiting for the thread, which ends with the process.
pub(super) fn supervise_run(
    timeout: Option<Duration>,
    run: impl FnOnce(&Progress, &dyn Fn(PhaseReport)) -> anyhow::Result<Outcome> + Send + 'static,
) -> anyhow::Result<Outcome> {
    let (sender, receiver) = mpsc::channel();
    let (progress, timeout) = (Arc::new(Progress::default()), timeout.unwrap_or(Duration::MAX));
    let mut start = Instant::now();
    let thread = std::thread::spawn({
        let progress = progress.clone();
        move || run(&progress, &|phase| _ = sender.send((phase, progress.get_counts().0)))
    });
    let progress_bar = start_progress("Converging phase 0", Some(1));
    let (mut phases, mut earlier_count) = (Vec::<PhaseReport>::new(), 0);
    while let Some(remaining) = timeout.checked_sub(start.elapsed()) {
        match receiver.recv_timeout(remaining.min(PROGRESS_INTERVAL)) {
            Ok((phase, done_count)) => {
                phases.push(phase);
                (start, earlier_count) = (Instant::now(), done_count);
                progress_bar.set_message(format!("Converging phase {}", phases.len()));
            }
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => {
                return thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            }
        }
        let (done_count, total_count) = progress.get_counts();
        progress_bar.set_length((total_count - earlier_count).max(1));
        progress_bar.set_position(done_count - earlier_count);
    }
    let version = phases.last().map_or(1, |phase| phase.version);
    phases.push(PhaseReport { version, convergence_seconds: start.elapsed().as_secs_f64(), ..PhaseReport::default() });
    let warnings = vec![describe_timeout(timeout)];
    Ok(Outcome { report: DryRunReport { phases, warnings, ..DryRunReport::default() }, ..Outcome::default() })
}

pub(super) fn describe_timeout(timeout: Duration) -> String {
    format!("the run stopped at the timeout of {} seconds", timeout.as_secs_f64())
}
