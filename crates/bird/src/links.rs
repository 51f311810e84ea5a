//! The identity of links between exports. A link's number gives its session name and its default addresses.

use crate::ExportError;
use itertools::Itertools;
use metaroute_network::{ArcId, LinkCells, LinkEvidence, Network, match_links, parse_integer};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashSet};

const NUMBER_COLUMN: &str = "link_number";
/// The /31 blocks of 100.64.0.0/10.
const NUMBER_COUNT: u32 = 1 << 21;

#[derive(Clone, Copy, Default)]
pub(crate) struct LinkIdentity {
    pub(crate) number: u32,
    /// Whether the row has exchanged `router` and `neighbor` since the link was first exported.
    pub(crate) is_reversed: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LinkRecord {
    number: u32,
    /// The router on the even default address. Format 1 stored neither this nor `cells`.
    even_router: Option<String>,
    /// The `COLUMN=VALUE` pairs of the row.
    cells: Option<Vec<String>>,
    /// The `router` of that row. Stored since format 3.
    router: Option<String>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_removed: bool,
}

/// The links of each `ROUTER NEIGHBOR`, with the names sorted: those of the last export in row order, then removed ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LinkRecords(BTreeMap<String, Vec<LinkRecord>>);

struct Row<'a> {
    arc: ArcId,
    router: &'a str,
    /// The key of [`LinkRecords`].
    ends: String,
    cells: Vec<String>,
    given_number: Option<u32>,
}

impl Row<'_> {
    /// Normalizes the `cells` of a row between the same routers, whose `router` column is `router`.
    fn orient_cells(&self, cells: &[String], router: &str) -> LinkCells {
        LinkCells::from_row(
            cells.iter().filter_map(|pair| pair.split_once('=')),
            self.ends.split(' ').next() != Some(router),
        )
    }
}

impl LinkRecords {
    pub(crate) fn add_undescribed_link(&mut self, ends: &str, number: u32, is_removed: bool) {
        self.0.entry(ends.to_owned()).or_default().push(LinkRecord { number, is_removed, ..LinkRecord::default() });
    }

    /// Returns the identity of each link, and records it. New links get the next numbers, in row order.
    pub(crate) fn identify_links(&mut self, network: &Network) -> Result<Vec<LinkIdentity>, ExportError> {
        let rows = list_rows(network)?;
        let given_numbers: HashSet<_> = rows.iter().filter_map(|row| row.given_number).collect();
        let recorded_numbers = self.0.values().flatten().map(|record| &record.number);
        let mut new_numbers = recorded_numbers.chain(&given_numbers).max().map_or(0, |max| max + 1)..;
        let mut numbers = vec![None; rows.len()];
        let groups = rows.iter().into_group_map_by(|row| &row.ends);
        for (ends, group) in groups.into_iter().sorted_unstable_by_key(|&(ends, _)| ends) {
            let records = self.0.get(ends).map_or(&[][..], Vec::as_slice);
            let matches = match_rows(&group, records, &given_numbers)
                .map_err(|message| create_link_error(network, group[0].arc, &message))?;
            group.iter().zip(matches).for_each(|(row, number)| numbers[row.arc.link().index()] = number);
        }
        let (mut previous, mut used_numbers, mut identities) =
            (std::mem::take(&mut self.0), HashSet::new(), Vec::new());
        for (row, number) in rows.into_iter().zip(numbers) {
            let number = number.or_else(|| new_numbers.next()).expect("the range is unbounded");
            if !used_numbers.insert(number) {
                return Err(create_link_error(network, row.arc, &format!("another link has {NUMBER_COLUMN} {number}")));
            }
            let record = previous
                .get_mut(&row.ends)
                .and_then(|records| records.extract_if(.., |record| record.number == number).next());
            let even_router = record.and_then(|record| record.even_router).unwrap_or_else(|| row.router.to_owned());
            identities.push(LinkIdentity { number, is_reversed: even_router != row.router });
            let record = LinkRecord {
                number,
                even_router: Some(even_router),
                cells: Some(row.cells),
                router: Some(row.router.to_owned()),
                is_removed: false,
            };
            self.0.entry(row.ends).or_default().push(record);
        }
        for (ends, records) in previous {
            let removed = records.into_iter().filter(|record| !used_numbers.contains(&record.number));
            self.0.entry(ends).or_default().extend(removed.map(|record| LinkRecord { is_removed: true, ..record }));
        }
        Ok(identities)
    }
}

fn list_rows(network: &Network) -> Result<Vec<Row<'_>>, ExportError> {
    let [_, table, ..] = network.to_tables(&Default::default());
    let mut rows = Vec::new();
    for (arc, row) in (0..).step_by(2).map(ArcId).zip(table.rows) {
        let names = [network.get_receiver(arc), network.get_sender(arc)].map(|router| network.get_router_name(router));
        let parse_number = |text: &str| {
            parse_integer(text)
                .and_then(|number| u32::try_from(number).ok())
                .filter(|&number| number < NUMBER_COUNT)
                .ok_or_else(|| {
                    create_link_error(
                        network,
                        arc,
                        &format!("{NUMBER_COLUMN} {text:?} is not an integer below {NUMBER_COUNT}"),
                    )
                })
        };
        let cells = row.cells.iter().filter(|(column, _)| column != NUMBER_COLUMN);
        rows.push(Row {
            arc,
            router: names[0],
            ends: names.iter().sorted().join(" "),
            cells: cells.map(|(column, value)| format!("{column}={value}")).collect(),
            given_number: network.get_link_attribute(arc, NUMBER_COLUMN).map(parse_number).transpose()?,
        });
    }
    Ok(rows)
}

/// Returns the number of each of the parallel `rows`, or `None` for a new link.
fn match_rows(rows: &[&Row], records: &[LinkRecord], given_numbers: &HashSet<u32>) -> Result<Vec<Option<u32>>, String> {
    let cells = rows.iter().map(|row| row.orient_cells(&row.cells, row.router)).collect_vec();
    let [exported, removed] = [false, true].map(|is_removed| {
        let records = records.iter().enumerate().filter(|(_, record)| record.is_removed == is_removed);
        records.map(|(index, record)| (record.number, orient_record(record, index, rows, &cells))).collect_vec()
    });
    let exported_numbers = exported.iter().map(|link| link.0).collect_vec();
    // Completes `numbers` without using `reserved`, unless the rows are ambiguous.
    let complete_numbers = |mut numbers: Vec<Option<u32>>, reserved: &HashSet<u32>| {
        let links = exported.iter().filter(|link| !reserved.contains(&link.0)).collect_vec();
        let indexes = numbers.iter().positions(Option::is_none).collect_vec();
        let old = links.iter().map(|link| link.1.clone().unwrap_or_default()).collect_vec();
        let new = indexes.iter().map(|&index| cells[index].clone()).collect_vec();
        let matches = match_links([&old, &new], LinkEvidence::CellsAndPosition);
        matches.pairs.iter().for_each(|&[old, new]| numbers[indexes[new]] = Some(links[old].0));
        // A link that returns gets its number again.
        for index in numbers.iter().positions(Option::is_none).collect_vec() {
            let is_only_link = rows.len() == 1 && records.len() == 1;
            let mut links =
                removed.iter().filter(|link| !reserved.contains(&link.0) && !numbers.contains(&Some(link.0)));
            let link = links.find(|link| is_only_link || link.1.as_ref().is_none_or(|old| *old == cells[index]));
            numbers[index] = link.map(|link| link.0);
        }
        (!matches.is_ambiguous()).then_some(numbers)
    };

    // A given number must not displace the link that has it.
    for (index, number) in complete_numbers(vec![None; rows.len()], &HashSet::new()).into_iter().flatten().enumerate() {
        let is_given_to_equal_row =
            rows.iter().zip(&cells).any(|(row, row_cells)| row.given_number == number && *row_cells == cells[index]);
        if let Some(number) =
            number.filter(|number| given_numbers.contains(number) && exported_numbers.contains(number))
            && rows[index].given_number.is_none()
            && !is_given_to_equal_row
        {
            return Err(format!(
                "the last export numbered it {number}, but another link has {NUMBER_COLUMN} {number}; \
                 change that, or give this link a {NUMBER_COLUMN} too"
            ));
        }
    }
    complete_numbers(rows.iter().map(|row| row.given_number).collect(), given_numbers).ok_or_else(|| {
        format!(
            "the rows do not show which of the parallel links they are; the last export numbered them {}, in row order; \
             give each remaining link its number in the column `{NUMBER_COLUMN}`",
            exported_numbers.iter().format(", ")
        )
    })
}

/// Returns the normalized cells of `record`, which was row `index`. `row_cells` are those of `rows`.
///
/// Format 2 did not store the direction of a row. It is that of the link's first export, unless `rows` show otherwise.
fn orient_record(record: &LinkRecord, index: usize, rows: &[&Row], row_cells: &[LinkCells]) -> Option<LinkCells> {
    let cells = record.cells.as_ref()?;
    let find_router = |row: &&Row| (row.cells == *cells).then(|| row.router.to_owned());
    let original = rows[0].orient_cells(cells, record.even_router.as_ref()?);
    let router = (record.router.clone())
        .or_else(|| find_router(rows.get(index)?))
        .or_else(|| rows.iter().find_map(find_router).filter(|_| !row_cells.contains(&original)));
    Some(router.map_or(original, |router| rows[0].orient_cells(cells, &router)))
}

pub(crate) fn create_link_error(network: &Network, arc: ArcId, message: &str) -> ExportError {
    let [router, neighbor] = arc.link().arcs().map(|arc| network.get_router_name(network.get_receiver(arc)));
    ExportError::UnsupportedNetwork(format!("links.csv: link {router} {neighbor}: {message}"))
}
