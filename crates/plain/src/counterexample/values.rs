//! The attribute values that the search labels networks with.

use std::net::{IpAddr, Ipv4Addr};

use super::WitnessValues;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_policy::{Attribute, AttributeSource, CommunityRange, Domain, Program, Scope};
use rand::Rng;
use rand::seq::IndexedRandom;

/// Reserved for documentation by RFC 5737.
const DEFAULT_PREFIX: IpNet = IpNet::new_assert(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 0)), 24);

/// Reserved for documentation by RFC 5398.
const DOCUMENTATION_ASN: u32 = 64496;

/// One text for each column of a [`Scope`]; empty if the attribute is absent.
pub(super) type Cells = Vec<String>;

/// An end of the witness's link.
#[derive(Clone, Copy)]
pub(super) enum End {
    Router,
    Neighbor,
}

pub(super) struct Candidates {
    columns: Vec<Column>,
    pub(super) prefix: IpNet,
    /// Indexed by [`End`].
    pub(super) witness_names: [String; 2],
    pub(super) quoted_router_names: Vec<String>,
    /// The attribute that identifies an AS in the policy's `hierarchy`.
    as_attribute: Option<Attribute>,
}

struct Column {
    scope: Scope,
    name: String,
    /// Indexed by [`End`].
    witness_cells: [Option<String>; 2],
    /// Not empty, and within the declaration even if all are used.
    cells: Vec<String>,
}

impl Candidates {
    pub(super) fn new(program: &Program, witness: &WitnessValues) -> Self {
        let (names, attributes): (Vec<_>, Vec<_>) =
            program.attributes.iter().partition(|attribute| attribute.to_string() == "router.name");
        let as_attribute = program.attributes.iter().find_map(|attribute| {
            let AttributeSource::Level { hierarchy, .. } = &attribute.source else { return None };
            program.attributes.iter().find(|other| other.scope == Scope::Router && other.name == hierarchy.as_column)
        });
        Self {
            as_attribute: as_attribute.cloned(),
            columns: attributes.into_iter().filter_map(|attribute| Column::new(program, attribute, witness)).collect(),
            prefix: witness.prefix.unwrap_or(DEFAULT_PREFIX),
            // A row with the names `router` and `neighbor` would read as a repeated header.
            witness_names: ["router", "neighbor"]
                .map(|end| find_witness_cell(witness, end, "name").unwrap_or(format!("witness-{end}"))),
            quoted_router_names: names
                .into_iter()
                .flat_map(|attribute| list_quoted_symbols(program, attribute))
                .collect(),
        }
    }

    /// Adds the columns that only `other` has, so that a network fits both policies.
    pub(super) fn add_missing_columns(self, other: Self) -> Self {
        let columns =
            self.columns.into_iter().chain(other.columns).unique_by(|column| (column.scope, column.name.clone()));
        Self { columns: columns.collect(), ..self }
    }

    /// With a `hierarchy`, gives two of `routers` the same AS exactly if internal `links` join them.
    pub(super) fn separate_ases(
        &self,
        routers: &mut [(String, Cells)],
        links: &[([usize; 2], [Cells; 2])],
    ) -> Option<()> {
        let attribute = self.as_attribute.as_ref()?;
        let find_column = |scope, name: &str| self.list_columns(scope).iter().position(|column| column == name);
        let (as_column, relation_column) =
            (find_column(Scope::Router, &attribute.name)?, find_column(Scope::Link, "relation")?);
        let mut groups = (0..routers.len()).collect_vec();
        for (ends, _) in links.iter().filter(|(_, [cells, _])| cells[relation_column] == "internal") {
            let [kept, merged] = ends.map(|end| groups[end]);
            groups.iter_mut().filter(|group| **group == merged).for_each(|group| *group = kept);
        }
        let first_number = if let Domain::Integer { min, .. } = attribute.domain { min } else { 0 };
        let mut cells = std::collections::BTreeMap::<usize, String>::new();
        for ((_, router), group) in routers.iter_mut().zip(groups) {
            let mut candidates =
                [router[as_column].clone()].into_iter().chain((first_number..).map(|number| number.to_string()));
            let unused = candidates.find(|cell| !cells.values().contains(cell))?;
            router[as_column].clone_from(cells.entry(group).or_insert(unused));
        }
        Some(())
    }

    pub(super) fn list_columns(&self, scope: Scope) -> Vec<String> {
        self.columns.iter().filter(|column| column.scope == scope).map(|column| column.name.clone()).collect()
    }

    /// Each cell is the witness's at `end` with probability `witness_bias`, and otherwise random.
    pub(super) fn choose_cells(&self, scope: Scope, end: End, witness_bias: f64, rng: &mut impl Rng) -> Cells {
        let choose_cell = |column: &Column| {
            let witness_cell = column.witness_cells[end as usize].as_ref().filter(|_| rng.random_bool(witness_bias));
            witness_cell.or(column.cells.choose(rng)).cloned().unwrap_or_default()
        };
        self.columns.iter().filter(|column| column.scope == scope).map(choose_cell).collect()
    }
}

impl Column {
    fn new(program: &Program, attribute: &Attribute, witness: &WitnessValues) -> Option<Self> {
        let (scope_name, name) = (attribute.scope.to_string(), attribute.get_column()?);
        let neighbor_name = if attribute.scope == Scope::Router { "neighbor" } else { &scope_name };
        // A community that the policy does not name has no text in a witness.
        let convert_item = |item: String| match attribute.domain.is_community() && item.starts_with('x') {
            true => format!("{DOCUMENTATION_ASN}:{}", &item[1..]),
            false => item,
        };
        let witness_cells = [&scope_name, neighbor_name].map(|subject| {
            let AttributeSource::Item { count, is_set, .. } = attribute.source else {
                return find_witness_cell(witness, subject, name).map(convert_item);
            };
            let items = (0..count).filter_map(|index| {
                find_witness_cell(witness, subject, &Attribute::format_item_name(name, index, is_set))
            });
            items.map(convert_item).reduce(|cell, item| format!("{cell} {item}").trim().to_owned())
        });
        let known = witness_cells.iter().flatten().filter(|cell| !cell.is_empty()).cloned();
        let mut cells = match attribute.domain {
            Domain::Integer { min, max } => {
                let values = [min, max.min(min + 1), min.midpoint(max), max];
                known.chain(values.map(|value| value.to_string())).unique().collect_vec()
            }
            Domain::Enum(ref values) => values.iter().map(|&value| program.symbols[value as usize].clone()).collect(),
            ref domain if domain.is_community() => {
                let named = program.symbols.iter().filter(|symbol| CommunityRange::parse_community(symbol).is_some());
                known.chain(named.cloned()).chain([format!("{DOCUMENTATION_ASN}:0")]).unique().collect()
            }
            Domain::Symbol { capacity } => {
                let unquoted = (1..=2).map(|number| format!("{name}{number}"));
                known
                    .chain(list_quoted_symbols(program, attribute))
                    .chain(unquoted)
                    .unique()
                    .take(capacity as usize)
                    .collect()
            }
        };
        cells.extend(attribute.is_optional.then(String::new));
        Some(Self { scope: attribute.scope, name: name.to_owned(), witness_cells, cells })
    }
}

fn list_quoted_symbols(program: &Program, attribute: &Attribute) -> Vec<String> {
    attribute.quoted_symbols.iter().map(|&(value, _)| program.symbols[value as usize].clone()).collect()
}

fn find_witness_cell(witness: &WitnessValues, subject: &str, column: &str) -> Option<String> {
    witness.attributes.get(&format!("{subject}.{column}")).cloned()
}
