//! The columns of a random network, and random cells that fit them.

use itertools::Itertools;
use metaroute_policy::{AttributeSource, Domain, Program, Scope};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::policy::{format_all_declarations, list_communities};
use crate::{Scale, TestRng, compile_policy};

/// The attribute declarations that a random network and its events fit.
#[derive(Clone, Debug)]
pub struct Schema {
    columns: Vec<Column>,
}

#[derive(Clone, Debug)]
pub(crate) struct Column {
    pub(crate) name: String,
    scope: Scope,
    values: Values,
    is_optional: bool,
    /// The most items of a cell that lists several.
    item_count: Option<usize>,
}

#[derive(Clone, Debug)]
enum Values {
    Integers { min: u64, max: u64 },
    Texts(Vec<String>),
}

impl Schema {
    /// The declarations of `program`. Symbol columns include the symbols that it quotes.
    pub fn from_program(program: &Program) -> Self {
        let get_text = |value: u64| program.symbols[value as usize].clone();
        let attributes = program
            .attributes
            .iter()
            .filter(|attribute| attribute.to_string() != "router.name" && attribute.get_column().is_some());
        let columns = attributes.map(|attribute| {
            let values = match &attribute.domain {
                &Domain::Integer { min, max } => Values::Integers { min, max },
                Domain::Enum(values) => Values::Texts(values.iter().copied().map(get_text).collect()),
                domain if domain.is_community() => Values::Texts(list_communities()),
                &Domain::Symbol { capacity } => {
                    let quoted = attribute.quoted_symbols.iter().map(|&(value, _)| get_text(value));
                    let texts = quoted.chain((0..1_024).map(|index| format!("s{index}")));
                    Values::Texts(texts.unique().take(capacity as usize).collect())
                }
            };
            let item_count =
                if let AttributeSource::Item { count, .. } = attribute.source { Some(count) } else { None };
            let name = attribute.get_column().unwrap_or_default().to_owned();
            Column {
                name,
                scope: attribute.scope,
                values,
                is_optional: attribute.is_optional && item_count.is_none(),
                item_count,
            }
        });
        Self { columns: columns.collect() }
    }

    /// The declarations of every random policy of `scale`.
    pub fn from_scale(scale: Scale) -> Self {
        let source = format_all_declarations(scale) + "policy hops = distance(max = 1) { originate 0 extend add 1 }";
        Self::from_program(&compile_policy(&source).program)
    }

    pub(crate) fn list_columns(&self, scope: Scope) -> impl Iterator<Item = &Column> + Clone {
        self.columns.iter().filter(move |column| column.scope == scope)
    }
}

impl Column {
    /// A random cell. The first values and the bounds are frequent, so that routes tie and conditions hold.
    pub(crate) fn generate_cell(&self, rng: &mut TestRng) -> String {
        let count = self.item_count.map_or(1, |count| rng.random_range(0..=count));
        (0..count).map(|_| self.generate_item(rng)).join(" ")
    }

    fn generate_item(&self, rng: &mut TestRng) -> String {
        match &self.values {
            _ if self.is_optional && rng.random_bool(0.3) => String::new(),
            &Values::Integers { min, max } => match rng.random_range(0..10) {
                0 => max.to_string(),
                1..=5 => rng.random_range(min..=max.min(min + 2)).to_string(),
                _ => rng.random_range(min..=max).to_string(),
            },
            Values::Texts(texts) => {
                let count = if rng.random() { texts.len().min(6) } else { texts.len() };
                texts[..count].choose(rng).expect("a domain is not empty").clone()
            }
        }
    }
}
