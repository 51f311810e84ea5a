//! Logs, metrics and termination signals of a node's process.

use std::io::{self, IsTerminal};
use tokio::signal::unix::{SignalKind, signal};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::{filter::Targets, prelude::*};

/// Sends `tracing` events up to `level` to standard error: JSON lines, or text on a terminal.
pub fn initialize_logging(level: LevelFilter) {
    // The Raft library's events repeat many times a second while a controller is down.
    let raft_level = if level < LevelFilter::TRACE { LevelFilter::OFF } else { level };
    let filter = Targets::new().with_default(level).with_target("openraft", raft_level);
    // A full disk must not turn a log line into a panic.
    let layer = tracing_subscriber::fmt::layer().log_internal_errors(false).with_writer(io::stderr);
    let layer = if io::stderr().is_terminal() { layer.boxed() } else { layer.json().flatten_event(true).boxed() };
    tracing_subscriber::registry().with(layer).with(filter).init();
}

/// Returns the default registry's metrics in the Prometheus text format.
pub fn render_metrics() -> prometheus::Result<String> {
    prometheus::TextEncoder::new().encode_to_string(&prometheus::gather())
}

/// Completes on SIGTERM or SIGINT.
pub async fn wait_for_termination() -> io::Result<()> {
    let mut termination = signal(SignalKind::terminate())?;
    tokio::select! {
        _ = termination.recv() => Ok(()),
        result = tokio::signal::ctrl_c() => result,
    }
}
