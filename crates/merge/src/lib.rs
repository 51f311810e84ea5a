//! Diffs and three-way merges of policy sources and inventories.
//!
//! A merge has a *base*, the *local* edit of it, and the *deployed* version that others made of it.
//! [`merge_sources`] merges the texts, and [`check_merge`] compares the behavior of the result with that of the others.
//!
//! ```
//! use metaroute_merge::{MergeVersions, merge_sources};
//! use metaroute_policy::Sources;
//!
//! let [base, local, deployed] = ["", ", 11.0.0.0/8", ", 12.0.0.0/8"]
//!     .map(|entry| Sources::from_text("a.mr", format!("let blocked = [10.0.0.0/8{entry}]")));
//! let merge = merge_sources(MergeVersions { base: &base, local: &local, deployed: &deployed });
//! assert!(merge.conflicts.is_empty());
//! assert_eq!(merge.result.files["a.mr"], "let blocked = [10.0.0.0/8, 11.0.0.0/8, 12.0.0.0/8]");
//! ```

mod conflict;
mod inventory_check;
mod inventory_diff;
mod inventory_merge;
mod item_diff;
mod semantic_check;
mod source_diff;
mod source_merge;
mod text_differences;

pub use conflict::{Conflict, Excerpt, Merge, MergeVersions};
pub use inventory_diff::{InventoryDiff, TableDiff};
pub use inventory_merge::{MergedInventory, merge_inventories};
pub use item_diff::{ChangeSet, ChangedLine, Item, ItemDiff};
pub use semantic_check::{CheckError, MergeChecker, SemanticConflict, check_merge, prepare_merge_checks};
pub use source_diff::{SourceDiff, has_changed_files};
pub use source_merge::{find_invalid_file, merge_policies, merge_sources, merge_with_local_precedence, rename_root};
