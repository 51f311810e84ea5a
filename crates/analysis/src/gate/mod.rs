//! The gate: it refuses what a change makes worse.

mod overrides;
mod verdict;

pub use overrides::{Allowance, Overrides};
pub use verdict::{Verdict, VerdictState};
