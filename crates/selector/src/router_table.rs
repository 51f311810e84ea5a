//! The cells of `routers.csv`, as a policy reads them.

use metaroute_engine::Model;
use metaroute_network::{Network, normalize_unicode, parse_integer};
use metaroute_policy::{Domain, Program, Scope};
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, collections::BTreeMap};

pub const NAME_COLUMN: &str = "name";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum ColumnType {
    Enum,
    Integer,
}

/// The declared columns in which a value has several spellings. Those of `links.csv` start with `link.`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnTypes(BTreeMap<String, ColumnType>);

impl ColumnTypes {
    pub fn new(program: &Program) -> Self {
        let types = program.attributes.iter().filter_map(|attribute| {
            let column_type = match &attribute.domain {
                Domain::Enum(_) => ColumnType::Enum,
                Domain::Integer { .. } => ColumnType::Integer,
                _ => return None,
            };
            match attribute.scope {
                Scope::Router => Some((attribute.name.to_lowercase(), column_type)),
                Scope::Link => Some((format!("link.{}", attribute.name.to_lowercase()), column_type)),
                Scope::Origin => None,
            }
        });
        Self(types.filter(|(column, _)| column != NAME_COLUMN).collect())
    }

    /// Returns one text for all spellings of `value` in `column`, which must be in lower case.
    pub fn normalize_value<'a>(&self, column: &str, value: &'a str) -> Cow<'a, str> {
        let value = normalize_unicode(value);
        match self.0.get(column) {
            Some(ColumnType::Enum) => value.to_lowercase().into(),
            Some(ColumnType::Integer) => parse_integer(&value).map_or(value, |number| number.to_string().into()),
            None => value,
        }
    }
}

/// The routers of one version.
pub struct RouterTable<'a> {
    pub network: &'a Network,
    pub types: ColumnTypes,
}

impl<'a> RouterTable<'a> {
    pub fn new(model: &'a Model) -> Self {
        Self { network: model.network(), types: ColumnTypes::new(model.declarations()) }
    }

    /// Returns true only if every selector matches the same routers in `other`.
    pub fn shares_cells_with(&self, other: &Self) -> bool {
        self.network.shares_attributes_with(other.network) && self.types == other.types
    }
}

/// Compares every column as text.
impl<'a> From<&'a Network> for RouterTable<'a> {
    fn from(network: &'a Network) -> Self {
        Self { network, types: ColumnTypes::default() }
    }
}
