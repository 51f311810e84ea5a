//! An inventory as rows of text, for comparing, merging and writing it.

use crate::attributes::Attributes;
use crate::ibgp_sessions::{ROLE_COLUMN, SESSION_COLUMNS};
use crate::links::mirror_value;
use crate::schema::{DESTINATIONS_FILE, LINKS_FILE, ROUTERS_FILE, SESSIONS_FILE};
use crate::{
    ArcId, DestinationId, LinkCells, Network, NetworkFiles, Origination, ProfileId, RouterId, quote_ambiguous_file,
};
use ipnet::IpNet;
use itertools::Itertools;
use std::borrow::{Borrow, Cow};
use std::{collections::BTreeSet, fmt};

/// The rows of one file of an inventory.
#[derive(Clone, Debug)]
pub struct Table<'a> {
    pub file: &'static str,
    pub key_columns: &'static [&'static str],
    /// The attribute columns, without the `reverse_` ones.
    pub columns: Vec<&'a str>,
    pub rows: Vec<InventoryRow<'a>>,
}

/// A router, link or origination.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InventoryRow<'a> {
    /// The cells of the key columns, separated by a space.
    pub key: String,
    /// The attribute cells that are not empty, sorted by column name.
    pub cells: Vec<(Cow<'a, str>, &'a str)>,
}

impl<'a> InventoryRow<'a> {
    fn new(key: String, cells: impl Iterator<Item = (Cow<'a, str>, &'a str)>) -> Self {
        Self { key, cells: cells.filter(|(_, cell)| !cell.is_empty()).sorted().collect() }
    }

    /// Returns the cells of this row of `links.csv`, for [`match_links`](crate::match_links).
    pub fn to_link_cells(&self) -> LinkCells {
        let is_reversed = self.key.split_once(' ').is_some_and(|(router, neighbor)| router > neighbor);
        LinkCells::from_row(self.cells.iter().map(|(column, cell)| (column.as_ref(), *cell)), is_reversed)
    }

    /// Returns the cell of `column`, which is empty if the row has none.
    pub fn get_cell(&self, column: &str) -> &'a str {
        self.cells.binary_search_by(|(name, _)| name.as_ref().cmp(column)).map_or("", |index| self.cells[index].1)
    }
}

/// The notation of events: `ams-1 fra-2 delay_us=900`.
impl fmt::Display for InventoryRow<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.key)?;
        self.cells.iter().try_for_each(|(column, cell)| write!(formatter, " {column}={cell}"))
    }
}

impl Table<'_> {
    /// Whether `name` is one of `columns`, or the `reverse_` column of one.
    pub fn has_column(&self, name: &str) -> bool {
        [Some(name), name.strip_prefix("reverse_")].iter().flatten().any(|name| self.columns.contains(name))
    }

    /// Writes `rows` under the header of this table.
    fn format_rows<'a>(&self, rows: impl Iterator<Item = impl Borrow<InventoryRow<'a>>>) -> String {
        let bytes = self.write_csv(rows).expect("a write to memory succeeds");
        quote_ambiguous_file(String::from_utf8(bytes).expect("cells are text"), self.key_columns)
    }

    fn write_csv<'a>(&self, rows: impl Iterator<Item = impl Borrow<InventoryRow<'a>>>) -> csv::Result<Vec<u8>> {
        let used_columns = self.rows.iter().flat_map(|row| &row.cells).map(|(column, _)| column.as_ref());
        let columns = self
            .columns
            .iter()
            .copied()
            .chain(used_columns)
            .unique()
            .filter(|name| self.has_column(name))
            .collect_vec();
        let mut writer = csv::Writer::from_writer(Vec::new());
        writer.write_record(self.key_columns.iter().chain(&columns))?;
        for row in rows {
            let row = row.borrow();
            writer.write_record(row.key.split(' ').chain(columns.iter().map(|column| row.get_cell(column))))?;
        }
        Ok(writer.into_inner().map_err(csv::IntoInnerError::into_error)?)
    }
}

impl Network {
    /// Returns files that parse to this network, which must have no events.
    pub fn to_files(&self) -> NetworkFiles {
        let prefixes = &BTreeSet::new();
        NetworkFiles { demands: self.format_demands(), ..self.format_tables(&self.to_tables(prefixes), prefixes) }
    }

    /// Writes `tables`, which have the destinations of `prefixes`, together with the other destinations of this network.
    pub fn format_tables<'a>(&'a self, tables: &[Table<'a>; 4], prefixes: &BTreeSet<IpNet>) -> NetworkFiles {
        let [routers, links] = [&tables[0], &tables[1]].map(|table| table.format_rows(table.rows.iter()));
        let others = self.list_destinations().filter(|&destination| !prefixes.contains(&self.get_prefix(destination)));
        let other_rows =
            others.flat_map(|id| self.list_origin_rows(id).map(move |row| (Some(self.get_prefix(id)), row)));
        let parse_prefix = |row: &InventoryRow| row.key.split_once(' ')?.0.parse().ok();
        let rows = tables[2].rows.iter().map(|row| (parse_prefix(row), row.clone())).sorted_by_key(|pair| pair.0);
        let rows = other_rows.merge_by(rows, |left, right| left.0 < right.0).map(|pair| pair.1);
        let sessions = (!tables[3].columns.is_empty()).then(|| tables[3].format_rows(tables[3].rows.iter()));
        NetworkFiles { routers, links, destinations: tables[2].format_rows(rows), demands: None, sessions }
    }

    /// Returns the file name and the attribute columns of routers, links and destinations.
    pub fn list_columns(&self) -> [(&'static str, &[String]); 3] {
        [
            (ROUTERS_FILE, self.routers.attributes.columns()),
            (LINKS_FILE, self.arcs.attributes.columns()),
            (DESTINATIONS_FILE, self.origins.attributes.columns()),
        ]
    }

    /// Returns the tables of routers, of links, of the destinations among `prefixes` (all would take gigabytes), and of
    /// sessions, which has no column if there is no such file. Only links and sessions keep their order.
    pub fn to_tables(&self, prefixes: &BTreeSet<IpNet>) -> [Table<'_>; 4] {
        self.build_tables(|_| true, |_| true, prefixes.iter().filter_map(|prefix| self.find_destination(prefix)))
    }

    /// As [`Self::to_tables`], but may omit the rows of a router, a pair of routers or a prefix that are the same in `other`.
    pub fn to_differing_tables(&self, other: &Self) -> [Table<'_>; 4] {
        let routers = self.routers.names.translate_ids(&other.routers.names);
        let has_same_router = compare_profiles(&self.routers.attributes, &other.routers.attributes);
        let is_router_changed = |router: RouterId| {
            let profile = self.routers.profiles[router.index()];
            routers[router.index()].is_none_or(|id| !has_same_router(profile, other.routers.profiles[id as usize]))
        };
        let has_same_arc = compare_profiles(&self.arcs.attributes, &other.arcs.attributes);
        let is_same_link = |(&own, &others): (&ArcId, &ArcId)| {
            let [own, others] = [own.index(), others.index()];
            let is_same =
                |flip: usize| has_same_arc(self.arcs.profiles[own ^ flip], other.arcs.profiles[others ^ flip]);
            own % 2 == others % 2 && is_same(0) && is_same(1)
        };
        let is_link_changed = |arc: ArcId| {
            let (receiver, sender) = (self.get_receiver(arc), self.get_sender(arc));
            routers[receiver.index()].zip(routers[sender.index()]).is_none_or(|ends| {
                let (own, others) =
                    (self.find_arcs(receiver, sender), other.find_arcs(RouterId(ends.0), RouterId(ends.1)));
                own.len() != others.len() || !own.iter().zip(others).all(is_same_link)
            })
        };
        self.build_tables(is_router_changed, is_link_changed, self.list_differing_destinations(other))
    }

    /// Yields at least the destinations whose rows are not the same in `other`.
    pub fn list_differing_destinations(&self, other: &Self) -> impl Iterator<Item = DestinationId> {
        let routers = self.routers.names.translate_ids(&other.routers.names);
        let has_same_origin = compare_profiles(&self.origins.attributes, &other.origins.attributes);
        let is_same = move |(own, others): (&Origination, &Origination)| {
            routers[own.router.index()] == Some(others.router.0) && has_same_origin(own.profile, others.profile)
        };
        // For each origin set, one of `other` that is known to be equal.
        let mut equal_sets = vec![None; self.origin_set_count()];
        let mut find_equal_set = move |destination: DestinationId| {
            let prefix = self.get_prefix(destination);
            let has_same_id = other.prefixes().get(destination.index()) == Some(&prefix);
            let counterpart = if has_same_id { destination } else { other.find_destination(&prefix)? };
            let (own, others) = (self.get_originations(destination), other.get_originations(counterpart));
            let (known, set) =
                (&mut equal_sets[self.get_origin_set(destination) as usize], other.get_origin_set(counterpart));
            let is_equal = *known == Some(set) || own.len() == others.len() && own.iter().zip(others).all(&is_same);
            is_equal.then(|| *known.insert(set))
        };
        self.list_destinations().filter(move |&destination| find_equal_set(destination).is_none())
    }

    fn list_origin_rows(&self, destination: DestinationId) -> impl Iterator<Item = InventoryRow<'_>> {
        self.get_originations(destination).iter().map(move |origination| {
            let key = format!("{} {}", self.get_prefix(destination), self.get_router_name(origination.router));
            InventoryRow::new(key, list_cells(&self.origins.attributes, origination.profile))
        })
    }

    fn build_tables(
        &self,
        has_router: impl Fn(RouterId) -> bool,
        has_link: impl Fn(ArcId) -> bool,
        destinations: impl Iterator<Item = DestinationId>,
    ) -> [Table<'_>; 4] {
        let (routers, arcs, origins) = (&self.routers.attributes, &self.arcs.attributes, &self.origins.attributes);
        let router_rows =
            self.list_routers().zip(&self.routers.profiles).filter(|&(router, _)| has_router(router)).map(
                |(router, &profile)| {
                    InventoryRow::new(self.get_router_name(router).to_owned(), list_cells(routers, profile).skip(1))
                },
            );
        let links = (0..).step_by(2).map(ArcId).zip(self.arcs.profiles.iter().tuples());
        let format_key =
            |arc| [self.get_receiver(arc), self.get_sender(arc)].map(|router| self.get_router_name(router)).join(" ");
        let session_rows = self.list_sessions().filter(|&(arc, _)| has_link(arc)).map(|(arc, role)| {
            InventoryRow::new(format_key(arc), [(SESSION_COLUMNS[2].into(), role.as_str())].into_iter())
        });
        let links = links.take(self.count_physical_links());
        let link_rows = links.filter(|&(arc, _)| has_link(arc)).map(|(arc, (&forward, &reverse))| {
            let reverse_cells = list_cells(arcs, forward)
                .zip(list_cells(arcs, reverse))
                .filter(|((column, forward), (_, reverse))| {
                    mirror_value(column, forward).is_ok_and(|value| value != *reverse)
                })
                .map(|(_, (column, reverse))| (format!("reverse_{column}").into(), reverse));
            InventoryRow::new(format_key(arc), list_cells(arcs, forward).chain(reverse_cells))
        });
        let origin_rows = destinations.flat_map(|destination| self.list_origin_rows(destination));
        [
            create_table(ROUTERS_FILE, &["name"], routers, router_rows.collect()),
            create_table(LINKS_FILE, &["router", "neighbor"], arcs, link_rows.collect()),
            create_table(DESTINATIONS_FILE, &["prefix", "router"], origins, origin_rows.collect()),
            Table {
                file: SESSIONS_FILE,
                key_columns: &SESSION_COLUMNS[..2],
                columns: self.has_sessions_file().then_some(SESSION_COLUMNS[2]).into_iter().collect(),
                rows: session_rows.collect(),
            },
        ]
    }
}

/// Returns whether a profile of `own` has the cells of a profile of `other`.
fn compare_profiles(own: &Attributes, other: &Attributes) -> impl Fn(ProfileId, ProfileId) -> bool {
    let cells = (own.columns() == other.columns()).then(|| own.translate_cells(other));
    move |own_profile, other_profile| {
        cells.as_ref().is_some_and(|cells| {
            let translate_cell = |column| cells[own.get_cell(own_profile, column) as usize];
            (0..own.columns().len()).all(|column| translate_cell(column) == Some(other.get_cell(other_profile, column)))
        })
    }
}

fn create_table<'a>(
    file: &'static str,
    key_columns: &'static [&'static str],
    attributes: &'a Attributes,
    rows: Vec<InventoryRow<'a>>,
) -> Table<'a> {
    let columns = attributes
        .columns()
        .iter()
        .map(String::as_str)
        .filter(|name| !key_columns.contains(name) && *name != ROLE_COLUMN)
        .collect();
    Table { file, key_columns, columns, rows }
}

fn list_cells(attributes: &Attributes, profile: ProfileId) -> impl Iterator<Item = (Cow<'_, str>, &str)> {
    attributes.columns().iter().map(Cow::from).zip(attributes.list_texts(profile).map(str::trim))
}
