//! The identity of links between exports. A link's number gives its session name and its default addresses.

use crate::ExportError;
use itertools::Itertools;
use metaroute_network::{ArcId, Network};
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
            group.iter().zip(matches).for_each(|(row, number)| numbers[row.arc as usize / 2] = number);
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
            let record =
                LinkRecord { number, even_router: Some(even_router), cells: Some(row.cells), is_removed: false };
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
    let [_, table, _] = network.to_tables(&Default::default());
    let mut rows = Vec::new();
    for (arc, row) in (0..).step_by(2).zip(table.rows) {
        let names = [network.get_receiver(arc), network.get_sender(arc)].map(|router| network.get_router_name(router));
        let parse_number = |text: &str| {
            text.parse().ok().filter(|&number| number < NUMBER_COUNT).ok_or_else(|| {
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
    let (removed, exported): (Vec<_>, Vec<_>) = records.iter().partition(|record| record.is_removed);
    let is_free = |numbers: &[Option<u32>], record: &LinkRecord| {
        !given_numbers.contains(&record.number) && !numbers.contains(&Some(record.number))
    };
    let has_cell = |record: &LinkRecord, cell: &String| record.cells.iter().flatten().contains(cell);
    // A value such as a circuit id or an address. A number is more likely a metric.
    let is_identifier = |cell: &String| {
        cell.split_once('=').is_some_and(|(_, value)| value.parse::<f64>().is_err())
            && rows.iter().filter(|row| row.cells.contains(cell)).count() == 1
            && exported.iter().filter(|record| has_cell(record, cell)).count() == 1
    };
    let is_equal = |row: &Row, record: &LinkRecord| record.cells.as_ref() == Some(&row.cells);
    let shares_identifier =
        |row: &Row, record: &LinkRecord| row.cells.iter().any(|cell| has_cell(record, cell) && is_identifier(cell));

    let mut numbers = rows.iter().map(|row| row.given_number).collect_vec();
    for is_match in [&is_equal as &dyn Fn(&Row, &LinkRecord) -> bool, &shares_identifier] {
        for (index, row) in rows.iter().enumerate() {
            let candidates =
                exported.iter().filter(|record| is_free(&numbers, record) && is_match(row, record)).collect_vec();
            let (None, Some(record)) = (numbers[index], candidates.first()) else { continue };
            let rivals = rows.iter().zip(&numbers).filter(|(row, number)| number.is_none() && is_match(row, record));
            // Equal rows take their records in order, unless there are fewer rows than records.
            if candidates.iter().map(|record| &record.cells).all_equal()
                && rivals.clone().all(|(rival, _)| rival.cells == row.cells)
                && rivals.count() >= candidates.len()
            {
                numbers[index] = Some(record.number);
            }
        }
    }

    let open_rows = numbers.iter().positions(Option::is_none).collect_vec();
    let open_records = exported.iter().positions(|record| is_free(&numbers, record)).collect_vec();
    if open_rows == open_records {
        // The rows were edited, and none moved.
        open_rows.iter().for_each(|&index| numbers[index] = Some(exported[index].number));
    } else if open_records.is_empty() {
        for index in open_rows {
            let is_only_link = rows.len() == 1 && records.len() == 1;
            let is_restored =
                |record: &LinkRecord| is_only_link || record.cells.is_none() || is_equal(rows[index], record);
            numbers[index] = removed
                .iter()
                .find(|record| is_free(&numbers, record) && is_restored(record))
                .map(|record| record.number);
        }
    } else if !open_rows.is_empty() {
        return Err(format!(
            "the rows do not show which of the parallel links they are; the last export numbered them {}, in row order; \
             give each remaining link its number in the column `{NUMBER_COLUMN}`",
            exported.iter().map(|record| record.number).format(", ")
        ));
    }
    Ok(numbers)
}

pub(crate) fn create_link_error(network: &Network, arc: ArcId, message: &str) -> ExportError {
    let [router, neighbor] = [arc & !1, arc | 1].map(|arc| network.get_router_name(network.get_receiver(arc)));
    ExportError::UnsupportedNetwork(format!("links.csv: link {router} {neighbor}: {message}"))
}
