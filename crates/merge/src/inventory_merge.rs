//! The three-way merge of inventories, by row and by cell.

use crate::conflict::{MAX_CONFLICT_COUNT, MAX_EXCERPT_BYTES, merge_value};
use crate::inventory_check::check_inventories;
use crate::source_diff::abbreviate_text;
use crate::{Conflict, Excerpt, Merge, MergeVersions};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_network::{
    DEMANDS_FILE, InventoryRow, LinkEvidence, LinkMatches, Network, NetworkError, NetworkFiles, Table, match_links,
};
use std::borrow::Cow;

/// The rows of one table for a router, for an origination, or for the parallel links between two routers.
type Rows<'t, 'a> = Vec<&'t InventoryRow<'a>>;

/// The merged files, and the result of parsing them.
pub struct MergedInventory {
    pub files: NetworkFiles,
    /// An error if, for example, one side removed a router to which the other added a link.
    pub network: Result<Network, NetworkError>,
}

/// Applies the edit from `base` to `local` to `deployed`. A result that fails a separate check has a conflict.
pub fn merge_inventories(MergeVersions { base, local, deployed }: MergeVersions<&Network>) -> Merge<MergedInventory> {
    let prefixes = [[base, local], [local, base], [base, deployed], [deployed, base]]
        .into_iter()
        .flat_map(|[own, other]| own.list_differing_destinations(other).map(|id| own.get_prefix(id)))
        .collect();
    let (tables, mut conflicts) = ([base, local, deployed].map(|network| network.to_tables(&prefixes)), Vec::new());
    let merged =
        std::array::from_fn(|index| merge_table(tables.each_ref().map(|tables| &tables[index]), &mut conflicts));
    // A traffic matrix is one measurement, so the rows of two are never mixed.
    let demands = merge_value([base, local, deployed].map(Network::format_demands)).unwrap_or_else(|| {
        let [local_excerpt, deployed] = [local, deployed].map(|network| {
            network.demands().map(|_| Excerpt {
                line: None,
                text: format!("a matrix of {} demands", network.list_demands().count()),
            })
        });
        conflicts.push(Conflict { file: DEMANDS_FILE.to_owned(), local: local_excerpt, deployed });
        local.format_demands()
    });
    let files = NetworkFiles { demands, ..deployed.format_tables(&merged, &prefixes) };
    let network = files.parse();
    if let Some(network) = network.as_ref().ok().filter(|_| conflicts.is_empty()) {
        conflicts.extend(check_inventories([base, local, deployed, network]).err());
    }
    Merge { result: MergedInventory { files, network }, conflicts }
}

/// Groups the corresponding rows of `tables`, in the order of the last table and then of the earlier ones.
pub(crate) fn align_rows<'t, 'a, const N: usize>(tables: [&'t Table<'a>; N]) -> Vec<[Rows<'t, 'a>; N]> {
    let (mut groups, mut indexes) = (Vec::<[Rows; N]>::new(), HashMap::default());
    for (side, table) in tables.into_iter().enumerate().rev() {
        for row in &table.rows {
            // A link is the same from either end.
            let (first, second) = row.key.split_once(' ').unwrap_or((&row.key, ""));
            let index = *indexes.entry((first.min(second), first.max(second))).or_insert_with(|| {
                groups.push(std::array::from_fn(|_| Vec::new()));
                groups.len() - 1
            });
            groups[index][side].push(row);
        }
    }
    groups
}

/// Yields each column in which one of `rows` has a value, with the cell of each row.
pub(crate) fn align_cells<'t, 'a, const N: usize>(
    rows: [&'t InventoryRow<'a>; N],
) -> impl Iterator<Item = (&'t Cow<'a, str>, [&'a str; N])> {
    let columns = rows.into_iter().map(|row| row.cells.iter().map(|(column, _)| column)).kmerge().dedup();
    columns.map(move |column| (column, rows.map(|row| row.get_cell(column))))
}

/// Matches the rows of the links between two routers.
pub(crate) fn match_rows(sides: [&Rows; 2], evidence: LinkEvidence) -> LinkMatches {
    let [old, new] = sides.map(|rows| rows.iter().map(|row| row.to_link_cells()).collect_vec());
    match_links([&old, &new], evidence)
}

fn merge_table<'a>(tables: [&Table<'a>; 3], conflicts: &mut Vec<Conflict>) -> Table<'a> {
    let [_, local, deployed] = tables;
    let is_kept = |column: &&str| merge_value(tables.map(|table| table.columns.contains(column))) == Some(true);
    let columns = deployed.columns.iter().chain(&local.columns).copied().unique().filter(is_kept).collect();
    let mut merged = Table { columns, rows: Vec::new(), ..*deployed };
    let groups = align_rows(tables);
    // A new row that shares a router or a prefix with one that both sides removed may be an edit of that one.
    let removed_rows = groups.iter().filter(|[_, local, deployed]| local.is_empty() && deployed.is_empty());
    let removed_names = HashSet::from_iter(removed_rows.flat_map(|[base, ..]| base[0].key.split(' ')));
    for sides in groups {
        let is_replacement = sides[0].is_empty()
            && sides[1].is_empty() != sides[2].is_empty()
            && sides.iter().flatten().flat_map(|row| row.key.split(' ')).any(|name| removed_names.contains(name));
        let has_columns = |rows: &Vec<InventoryRow>| {
            rows.iter().flat_map(|row| &row.cells).all(|(column, _)| merged.has_column(column))
        };
        let rows = merge_rows(&sides).filter(|rows| has_columns(rows) && !is_replacement);
        if rows.is_none() && conflicts.len() < MAX_CONFLICT_COUNT {
            let [_, local, deployed] = sides.each_ref().map(|rows| {
                let text = abbreviate_text(&rows.iter().join("; "), MAX_EXCERPT_BYTES);
                (!rows.is_empty()).then_some(Excerpt { line: None, text })
            });
            conflicts.push(Conflict { file: merged.file.to_owned(), local, deployed });
        }
        merged.rows.extend(rows.unwrap_or_else(|| sides[1].iter().copied().cloned().collect()));
    }
    merged
}

fn merge_rows<'a>(sides: &[Rows<'_, 'a>; 3]) -> Option<Vec<InventoryRow<'a>>> {
    if let Some(rows) = merge_value(sides.each_ref()) {
        return Some(rows.iter().copied().cloned().collect());
    }
    sides.iter().map(|rows| rows.iter().map(|row| &row.key).collect_vec()).all_equal().then_some(())?;
    let is_in_place = |side: usize| {
        let matches = match_rows([&sides[0], &sides[side]], LinkEvidence::CellsAndPosition);
        matches.pairs.iter().filter(|[old, new]| old == new).count() == sides[0].len()
    };
    (sides[0].len() == 1 || (is_in_place(1) && is_in_place(2))).then_some(())?;
    let merge_row = |index: usize| {
        let rows = sides.each_ref().map(|rows| rows[index]);
        let cells = align_cells(rows).map(|(column, cells)| Some((column.clone(), merge_value(cells)?)));
        let cells = cells.filter(|cell| !matches!(cell, Some((_, "")))).collect::<Option<_>>()?;
        Some(InventoryRow { key: rows[0].key.clone(), cells })
    };
    (0..sides[0].len()).map(merge_row).collect()
}
