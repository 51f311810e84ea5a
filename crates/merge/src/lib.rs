//! Diffs and three-way merges of policy sources and inventories.

mod inventory_diff;
mod source_diff;

pub use inventory_diff::{InventoryDiff, TableDiff};
pub use source_diff::SourceDiff;
