//! The summary of the difference between two inventories.

use crate::conflict::MAX_EXCERPT_BYTES;
use crate::inventory_merge::{align_cells, align_rows, match_rows};
use crate::source_diff::abbreviate_text;
use itertools::EitherOrBoth::{self, Both, Left, Right};
use itertools::Itertools;
use metaroute_network::{InventoryRow, LinkEvidence, Network, Table};
use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::ToSchema;

const MAX_SAMPLE_COUNT: usize = 10;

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
    #[serde(default)]
    pub demands: TableDiff,
    #[serde(default)]
    pub sessions: TableDiff,
}

impl TableDiff {
    fn compute(old: &Table, new: &Table) -> Self {
        let mut diff = Self::default();
        for (verb, from, to) in [("removed", old, new), ("added", new, old)] {
            let columns = from.columns.iter().filter(|column| !to.columns.contains(column));
            diff.samples.extend(columns.map(|column| format!("{verb} the column {column}")).take(MAX_SAMPLE_COUNT));
        }
        for [old_rows, new_rows] in align_rows([old, new]).into_iter().filter(|[old, new]| old != new) {
            for pair in
                pair_rows(old_rows, new_rows).into_iter().filter(|pair| !matches!(pair, Both(old, new) if old == new))
            {
                match pair {
                    Left(_) => diff.removed_count += 1,
                    Right(_) => diff.added_count += 1,
                    Both(..) => diff.changed_count += 1,
                }
                if diff.samples.len() < MAX_SAMPLE_COUNT {
                    diff.samples.push(abbreviate_text(&describe_difference(pair), MAX_EXCERPT_BYTES));
                }
            }
        }
        diff
    }

    /// Has no samples, since a new traffic matrix differs in most rows.
    fn compare_demands(old: &Network, new: &Network) -> Self {
        let mut diff = Self::default();
        for pair in old.list_demands().merge_join_by(new.list_demands(), |old, new| (old.0, old.1).cmp(&(new.0, new.1)))
        {
            match pair {
                Left(_) => diff.removed_count += 1,
                Right(_) => diff.added_count += 1,
                Both(old, new) => diff.changed_count += usize::from(old != new),
            }
        }
        diff
    }
}

/// Pairs the rows that have one key. Parallel links that only change their order count as changed, because that breaks ties.
fn pair_rows<'t, 'a>(
    old: Vec<&'t InventoryRow<'a>>,
    new: Vec<&'t InventoryRow<'a>>,
) -> Vec<EitherOrBoth<&'t InventoryRow<'a>>> {
    if old.len() == new.len() || old.is_empty() || new.is_empty() {
        return old.into_iter().zip_longest(new).collect();
    }
    let pairs = match_rows([&old, &new], LinkEvidence::Cells).pairs;
    let is_unmatched = |side: usize, index| pairs.iter().all(|pair| pair[side] != index);
    let removed = (0..old.len()).filter(|&index| is_unmatched(0, index)).map(|index| Left(old[index]));
    let added = (0..new.len()).filter(|&index| is_unmatched(1, index)).map(|index| Right(new[index]));
    pairs.iter().map(|pair| Both(old[pair[0]], new[pair[1]])).chain(removed).chain(added).collect()
}

fn describe_difference(pair: EitherOrBoth<&InventoryRow>) -> String {
    match pair {
        Left(row) => format!("removed {}", row.key),
        Right(row) => format!("added {}", row.key),
        Both(old, new) if old.key != new.key => format!("changed {old} to {new}"),
        Both(old, new) => {
            let changes = align_cells([old, new]).filter(|(_, [old, new])| old != new);
            let changes = changes.map(|(column, [old, new])| format!("{column} {old:?} to {new:?}"));
            format!("changed {}: {}", new.key, changes.format(", "))
        }
    }
}

impl InventoryDiff {
    /// Compares `new` with `old`. The order of rows and columns is ignored, except among parallel links.
    pub fn compute(old: &Network, new: &Network) -> Self {
        let demands = TableDiff::compare_demands(old, new);
        let (old, new) = (old.to_differing_tables(new), new.to_differing_tables(old));
        let [routers, links, destinations, sessions] =
            std::array::from_fn(|index| TableDiff::compute(&old[index], &new[index]));
        Self { routers, links, destinations, demands, sessions }
    }

    /// Describes the first inventory of a cluster, all of whose rows are added.
    pub fn from_initial(network: &Network) -> Self {
        let origination_count = network.list_destinations().map(|id| network.get_originations(id).len()).sum();
        let [routers, links, destinations, demands, sessions] = [
            network.router_count(),
            network.count_physical_links(),
            origination_count,
            network.list_demands().count(),
            network.list_sessions().count(),
        ]
        .map(|added_count| TableDiff { added_count, ..TableDiff::default() });
        Self { routers, links, destinations, demands, sessions }
    }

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
        let tables = [
            ("routers", &self.routers),
            ("links", &self.links),
            ("destinations", &self.destinations),
            ("demands", &self.demands),
            ("sessions", &self.sessions),
        ];
        let parts = tables.into_iter().filter(|(_, table)| **table != TableDiff::default()).map(|(name, table)| {
            let counts =
                [(table.added_count, "added"), (table.removed_count, "removed"), (table.changed_count, "changed")];
            let counts = counts.iter().filter(|(count, _)| *count > 0).map(|(count, verb)| format!("{count} {verb}"));
            format!("{name}: {}", counts.format(", "))
        });
        write!(formatter, "{}", parts.format("; "))
    }
}
