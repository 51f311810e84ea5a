//! Route changes of the prefixes that events move into another prefix's class.
//!
//! A class continues from the old table of its first destination. Its other destinations, if they had other tables,
//! switch straight to the result, so each of their routes changes at most once.

use crate::Table;
use itertools::Itertools;
use metaroute_network::DestinationId;
use std::sync::Arc;

/// The other old tables of one class, each with its number of prefixes. A new prefix had no table.
#[derive(Clone, Default)]
pub(crate) struct MergedTables(Vec<(Option<Arc<Table>>, u64)>);

impl MergedTables {
    pub(crate) fn new<'a>(
        destinations: &[DestinationId],
        find_old_table: impl Fn(DestinationId) -> Option<&'a Arc<Table>>,
    ) -> Self {
        let get_address = |table: &Option<&Arc<Table>>| table.map(Arc::as_ptr);
        let first_address = get_address(&find_old_table(destinations[0]));
        let tables = destinations[1..].iter().copied().map(find_old_table);
        let mut tables = tables.filter(|table| get_address(table) != first_address).peekable();
        if tables.peek().is_none() {
            return Self::default();
        }
        let counted_tables = tables
            .sorted_by_key(get_address)
            .dedup_by_with_count(|left, right| get_address(left) == get_address(right));
        Self(counted_tables.map(|(count, table)| (table.cloned(), count as u64)).collect())
    }

    /// Returns the route changes of a class of `prefix_count` prefixes that reached `table` in `change_count` changes.
    pub(crate) fn count_route_changes(&self, prefix_count: usize, change_count: u64, table: &Table) -> u64 {
        let count_differences = |old: &Table| old.count_differences(table);
        let continued_count = prefix_count as u64 - self.0.iter().map(|(_, count)| count).sum::<u64>();
        let switch_counts =
            self.0.iter().map(|(old, count)| count * old.as_deref().map_or(table.routed_count(), count_differences));
        continued_count * change_count + switch_counts.sum::<u64>()
    }
}
