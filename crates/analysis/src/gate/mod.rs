//! The gate: it refuses what a change makes worse.

mod decision;
mod overrides;
mod relations;
mod unknown_names;
mod verdict;

pub(crate) use decision::{format_count, qualify_state, summarize_names};
pub use overrides::{Allowance, Overrides};
pub(crate) use relations::removes_relations;
pub(crate) use unknown_names::list_new_unknown_names;
pub use verdict::{Verdict, VerdictState};
