//! The XML syntax of SNDlib.

use super::{DemandRecord, Instance, LinkRecord, NodeRecord};
use crate::formats::xml_tree::Tag;

/// A missing value is an empty text, which the conversion to a graph refuses.
pub(in crate::formats) fn read_instance(root: &Tag) -> Instance<'_> {
    let list_records =
        |section, name| root.find_descendant(section).into_iter().flat_map(move |tag| tag.list_children(name));
    let coordinates_type = root.find_descendant("nodes").and_then(|nodes| nodes.find_attribute("coordinatesType"));
    Instance {
        unit: root.find_text("unit").filter(|unit| !unit.is_empty()),
        is_geographic: coordinates_type.map(|name| name == "geographical"),
        nodes: list_records("nodes", "node").map(read_node).collect(),
        links: list_records("links", "link").map(read_link).collect(),
        demands: list_records("demands", "demand").map(read_demand).collect(),
    }
}

fn read_node(tag: &Tag) -> NodeRecord<'_> {
    let position = tag.find_text("x").zip(tag.find_text("y")).map(Into::into);
    NodeRecord { line: tag.line, id: tag.find_attribute("id").unwrap_or_default(), position }
}

fn read_ends(tag: &Tag) -> [&str; 2] {
    ["source", "target"].map(|name| tag.find_text(name).unwrap_or_default())
}

fn read_link(tag: &Tag) -> LinkRecord<'_> {
    let installed = tag.find_descendant("preInstalledModule");
    let modules = tag.list_children("additionalModules").flat_map(|modules| &modules.children);
    LinkRecord {
        line: tag.line,
        ends: read_ends(tag),
        installed_capacity: installed.and_then(|module| module.find_text("capacity")).unwrap_or("0"),
        module_capacities: modules.filter_map(|module| module.find_text("capacity")).collect(),
    }
}

fn read_demand(tag: &Tag) -> DemandRecord<'_> {
    DemandRecord {
        line: tag.line,
        ends: read_ends(tag),
        routing_unit: tag.find_text("routingUnit").unwrap_or("1"),
        value: tag.find_text("demandValue").unwrap_or_default(),
    }
}
