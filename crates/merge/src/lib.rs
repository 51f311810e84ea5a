//! Diffs and three-way merges of policy sources and inventories.
//!
//! A merge has a *base*, the *local* edit of it, and the *deployed* version that others made of it.
//!
//! ```
//! use metaroute_merge::merge_sources;
//! use metaroute_policy::Sources;
//!
//! let [base, local, deployed] = ["", ", 11.0.0.0/8", ", 12.0.0.0/8"]
//!     .map(|entry| Sources::from_text("a.mr", format!("let blocked = [10.0.0.0/8{entry}]")));
//! let merge = merge_sources(&base, &local, &deployed);
//! assert!(merge.conflicts.is_empty());
//! assert_eq!(merge.result.files["a.mr"], "let blocked = [10.0.0.0/8, 11.0.0.0/8, 12.0.0.0/8]");
//! ```

mod change_set;
mod common_additions;
mod conflict;
mod inventory_check;
mod inventory_diff;
mod inventory_merge;
mod line_context;
mod source_diff;
mod source_merge;
mod text_differences;

pub use change_set::{ChangeSet, Comparison, ElementFilter, ElementIndex};
pub use common_additions::find_common_addition;
pub use conflict::{Conflict, Excerpt, Merge};
pub use inventory_diff::{InventoryDiff, TableDiff};
pub use inventory_merge::{MergedInventory, merge_inventories};
pub use source_diff::{SourceDiff, has_changed_files};
pub use source_merge::{find_invalid_file, merge_policies, merge_sources, merge_with_local_precedence, rename_root};
