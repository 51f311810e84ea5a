//! Selectors of routers and of prefixes, as assertions and filters write them.

mod prefixes;
mod routers;

pub use prefixes::list_destinations_within;
pub(crate) use prefixes::{PrefixItem, PrefixSelector, build_block_list};
pub(crate) use routers::{RouterSelector, select_routers};

/// The column of `routers.csv` by which diffs are summarized and regions fail.
pub(crate) const REGION_COLUMN: &str = "region";
