//! The summary of the difference between two inventories.

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::ToSchema;

/// How the rows of one file of an inventory differ.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableDiff {
    pub added_count: usize,
    pub removed_count: usize,
    pub changed_count: usize,
    /// The first differences, such as `removed ams-1` or `changed ams-1 fra-2: delay_us "900" to "950"`.
    pub samples: Vec<String>,
}

/// How two inventories differ.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct InventoryDiff {
    pub routers: TableDiff,
    pub links: TableDiff,
    pub destinations: TableDiff,
}

impl InventoryDiff {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// The counts in one line, such as `routers: 1 added; links: 2 added, 1 changed`.
impl fmt::Display for InventoryDiff {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_empty() {
            return formatter.write_str("unchanged");
        }
        let tables = [("routers", &self.routers), ("links", &self.links), ("destinations", &self.destinations)];
        let parts = tables.into_iter().filter(|(_, table)| **table != TableDiff::default()).map(|(name, table)| {
            let counts =
                [(table.added_count, "added"), (table.removed_count, "removed"), (table.changed_count, "changed")];
            let counts = counts.iter().filter(|(count, _)| *count > 0).map(|(count, verb)| format!("{count} {verb}"));
            format!("{name}: {}", counts.format(", "))
        });
        write!(formatter, "{}", parts.format("; "))
    }
}
