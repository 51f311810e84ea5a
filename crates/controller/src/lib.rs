//! The controller node: consensus, verdicts and rollouts.
//!
//! [`state`] and [`leader`] do no I/O. `process` connects them to the replicated log, to workers and to the
//! HTTP API. [`history`] reads committed versions, and `resolution` merges an edit into the newest.

pub mod history;
pub mod leader;
mod process;
mod resolution;
pub mod state;

pub use metaroute_consensus::{Counters, verify_backup};
pub use process::{RestoreOptions, find_lost_version, is_backup_file, restore_backup, run};
pub use resolution::MergeInputs;

/// The stack of the main thread, on which the compiler's limits on nesting are tested.
const THREAD_STACK_BYTES: usize = 8 << 20;
