//! The columns that are copied from the input unchanged.

use crate::Assumptions;
use crate::graph::Attributes;
use itertools::Itertools;
use std::cmp::Reverse;

/// Bounds the output for an input in which each element has its own attribute names.
const MAX_COLUMN_COUNT: usize = 64;

pub(crate) struct CopiedColumns<'a> {
    names: Vec<&'a String>,
}

impl<'a> CopiedColumns<'a> {
    pub(crate) fn new(rows: impl Iterator<Item = &'a Attributes>, assumptions: &mut Assumptions) -> Self {
        let counts = rows.flat_map(Attributes::keys).counts().into_iter();
        let mut by_count = counts.sorted_by_key(|&(name, count)| (Reverse(count), name)).map(|(name, _)| name);
        let names = by_count.by_ref().take(MAX_COLUMN_COUNT).sorted().collect();
        by_count.for_each(|name| assumptions.record_omission("more than 64 attributes", format!("attribute {name}")));
        Self { names }
    }

    /// Returns each name after a comma.
    pub(crate) fn format_header(&self) -> String {
        self.names.iter().map(|name| format!(",{name}")).join("")
    }

    /// Returns each cell after a comma. All are quoted, so that adjacent numbers never read as one such as `1,500`.
    pub(crate) fn format_cells(&self, attributes: &Attributes) -> String {
        let format_cell = |value: &String| {
            let is_formula = value.starts_with(['=', '+', '-', '@']) && value.parse::<f64>().is_err();
            let text = value.split_whitespace().join(" ").replace('"', "\"\"");
            format!(",\"{}{text}\"", if is_formula { "'" } else { "" })
        };
        self.names.iter().map(|&name| attributes.get(name).map_or(",".to_owned(), format_cell)).join("")
    }
}
