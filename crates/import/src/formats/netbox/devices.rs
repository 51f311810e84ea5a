//! The device table: which devices are routers, and which device a cable names.

use super::{get_cell, has_word};
use crate::Assumptions;
use crate::error::ParseError;
use crate::formats::elements::Element;
use itertools::Itertools;
use metaroute_network::TableRow;
use std::collections::HashMap;

const COPIED_COLUMNS: [&str; 7] = ["region", "latitude", "longitude", "site", "role", "tenant", "platform"];
const UNNAMED_DEVICE: &str = "Unnamed device";

#[derive(Clone, Copy, PartialEq)]
pub(super) enum DeviceKind {
    Router,
    PatchPanel,
    /// With the reason.
    Omitted(&'static str),
}

pub(in crate::formats) struct Devices<'a> {
    rows: &'a [TableRow],
    /// The row indexes for each text by which the cable table names a device.
    indexes: HashMap<String, Vec<usize>>,
}

impl<'a> Devices<'a> {
    pub(in crate::formats) fn new(rows: &'a [TableRow]) -> Self {
        let names = rows.iter().enumerate().map(|(index, row)| (format_display_name(row), index));
        Self { rows, indexes: names.into_group_map() }
    }

    pub(super) fn get_kind(&self, index: usize) -> DeviceKind {
        let [role, status] = ["role", "status"].map(|column| get_cell(&self.rows[index], column));
        if has_word(status, &["offline", "planned", "staged", "failed", "inventory"]) {
            DeviceKind::Omitted("the device is not in service")
        } else if has_word(role, &["pdu", "ups", "power", "console"]) {
            DeviceKind::Omitted("a power or console device")
        } else if has_word(role, &["panel", "patchpanel", "odf"]) {
            DeviceKind::PatchPanel
        } else {
            DeviceKind::Router
        }
    }

    /// Returns the row index of the device that the cable on `line` names. A name is unique only within its site.
    /// `site` may be several sites, joined by commas.
    pub(super) fn find_device(&self, line: u32, name: &str, site: &str) -> Result<usize, ParseError> {
        // The cable table appends the asset tag, which the device table may lack.
        let indexes = self.indexes.get(name).or_else(|| self.indexes.get(name.rsplit_once(" (")?.0));
        match indexes.map(Vec::as_slice) {
            None => Err(ParseError::new(line, format!("device {name:?} is not in the --devices file"))),
            Some(&[index]) => Ok(index),
            Some(indexes) => {
                let is_listed = |own_site| own_site == site || site.split(',').contains(&own_site);
                let in_site = indexes.iter().copied().filter(|&index| is_listed(get_cell(&self.rows[index], "site")));
                in_site.exactly_one().map_err(|_| {
                    ParseError::new(
                        line,
                        format!("several devices are named {name:?}, and Site A and Site B do not distinguish them"),
                    )
                })
            }
        }
    }

    /// Returns a node for each router, whose id is its row index.
    pub(in crate::formats) fn list_nodes(&self, assumptions: &mut Assumptions) -> Vec<Element> {
        let mut nodes = Vec::new();
        for (index, row) in self.rows.iter().enumerate() {
            let name = find_name(row).unwrap_or_else(|| format_display_name(row));
            match self.get_kind(index) {
                DeviceKind::Omitted(reason) => assumptions.record_omission(reason, format!("device {name}")),
                DeviceKind::PatchPanel => assumptions.record_omission("a patch panel", format!("device {name}")),
                DeviceKind::Router => {
                    let mut node = Element::new(true, None);
                    node.add_attribute("id", &index.to_string());
                    node.add_attribute("label", &name);
                    COPIED_COLUMNS.iter().for_each(|column| node.add_attribute(column, get_cell(row, column)));
                    node.add_attribute("region", get_cell(row, "site"));
                    nodes.push(node);
                }
            }
        }
        assumptions.record_omission("not used for routing", "every other column of the two tables".to_owned());
        nodes
    }
}

/// NetBox renders this column as HTML, but not the names in the cable table.
fn find_name(row: &TableRow) -> Option<String> {
    let name = get_cell(row, "name");
    (!["", UNNAMED_DEVICE].contains(&name)).then(|| html_escape::decode_html_entities(name).into_owned())
}

/// Returns the text by which NetBox names a device in other tables.
fn format_display_name(row: &TableRow) -> String {
    let [asset_tag, manufacturer, model, id] =
        ["asset_tag", "manufacturer", "type", "id"].map(|column| get_cell(row, column));
    match (find_name(row), asset_tag) {
        (Some(name), "") => name,
        (Some(name), _) => format!("{name} ({asset_tag})"),
        (None, "") => format!("{manufacturer} {model} ({id})"),
        (None, _) => format!("{manufacturer} {model} ({asset_tag})"),
    }
}
