//! The meaning of node and edge attributes, for the formats that name them.

use crate::Assumptions;
use crate::error::ParseError;
use crate::graph::{Attributes, DirectedEdge, Edge, Graph, Node};
use itertools::Itertools;
use metaroute_network::parse_integer;
use std::{collections::BTreeMap, ops::RangeInclusive};

pub(super) const QUANTITY_RANGE: RangeInclusive<f64> = 0.0..=1e15;
const DELAY_UNITS: [(&str, f64); 4] = [("delayus", 1.0), ("delayms", 1e3), ("latencyus", 1.0), ("latencyms", 1e3)];
const BANDWIDTH_UNITS: [(&str, f64); 5] = [
    ("bandwidthmbps", 1.0),
    ("bandwidthgbps", 1e3),
    ("bandwidthkbps", 1e-3),
    ("capacitymbps", 1.0),
    ("linkspeedraw", 1e-6),
];
const LENGTH_UNITS: [(&str, f64); 3] = [("lengthkm", 1.0), ("distancekm", 1.0), ("dist", 1.0)];
/// The columns of a generated network or of the BIRD export that are copied, and whose underscores igraph removes.
const RESTORED_COLUMNS: [&str; 9] = [
    "reliability_ppm",
    "reverse_reliability_ppm",
    "reverse_metric",
    "router_address",
    "neighbor_address",
    "session_asn",
    "router_id",
    "circuit_id",
    "link_number",
];

/// Whether `value` stands for a missing attribute `key`. igraph writes `None` for a text, but a policy may give that
/// word a meaning in a column of its own.
fn is_placeholder(key: &str, value: &str) -> bool {
    match value {
        "NaN" | "NAN" | "nan" => !["id", "source", "target", "label", "name"].contains(&key),
        "None" => {
            (["region", "country", "asn", "relation", "reverse_relation", "srlg"].iter().chain(&RESTORED_COLUMNS))
                .any(|column| normalize_key(column) == key)
        }
        _ => value.is_empty(),
    }
}

/// A node or an edge.
#[derive(Default)]
pub(super) struct Element {
    pub(super) is_node: bool,
    pub(super) is_directed: bool,
    /// The edge is in an undirected graph, whose writer may have exchanged `source` and `target`.
    pub(super) has_unordered_ends: bool,
    /// The node contains other nodes.
    pub(super) is_group: bool,
    pub(super) group_id: Option<String>,
    line: Option<u32>,
    /// The original name and the non-empty value of each attribute, by `normalize_key` of the name.
    attributes: BTreeMap<String, [String; 2]>,
    /// The keys that the format itself defines.
    reserved_keys: Vec<String>,
    /// The attributes that have a list or several values.
    pub(super) omitted_names: Vec<String>,
}

/// Keeps only letters and digits, as igraph does when it writes GML.
fn normalize_key(name: &str) -> String {
    name.to_lowercase().replace(|character: char| !character.is_alphanumeric(), "")
}

pub(super) fn parse_number(
    line: impl Into<Option<u32>>,
    name: &str,
    text: &str,
    range: RangeInclusive<f64>,
) -> Result<f64, ParseError> {
    (text.parse().ok().filter(|number| range.contains(number))).ok_or_else(|| {
        ParseError::from_mismatch(line, &format!("{name} from {} to {}", range.start(), range.end()), text)
    })
}

impl Element {
    pub(super) fn new(is_node: bool, line: impl Into<Option<u32>>) -> Self {
        Self { is_node, line: line.into(), ..Self::default() }
    }

    /// Sets the attribute, unless it has a value already. A placeholder is absent.
    pub(super) fn add_attribute(&mut self, name: &str, value: &str) {
        let (key, value) = (normalize_key(name), value.trim());
        if !key.is_empty() && !is_placeholder(&key, value) {
            if self.reserved_keys.contains(&key) && self.find_text(name) != Some(value) {
                return self.add_attribute(&format!("input_{name}"), value);
            }
            let [first_name, first_value] =
                self.attributes.entry(key).or_insert_with(|| [name, value].map(str::to_owned));
            if first_name != name && first_value != value {
                self.omitted_names.push(name.to_owned());
            }
        }
    }

    /// As [`Self::add_attribute`], but lists `name` as omitted if it has another value already.
    pub(super) fn add_unique_attribute(&mut self, name: &str, value: &str) {
        if !self.reserved_keys.contains(&normalize_key(name))
            && self.find_text(name).is_some_and(|first| ![first, ""].contains(&value.trim()))
        {
            self.omitted_names.push(name.to_owned());
        }
        self.add_attribute(name, value);
    }

    /// From now on, an attribute that is present already or is in `keys` gets the prefix `input_`.
    pub(super) fn reserve_keys(&mut self, keys: &[&str]) {
        self.reserved_keys = self.attributes.keys().cloned().chain(keys.iter().map(|&key| key.to_owned())).collect();
    }

    pub(super) fn find_text(&self, name: &str) -> Option<&str> {
        self.attributes.get(&normalize_key(name)).map(|[_, value]| value.as_str())
    }

    /// Returns the name and value of each attribute.
    pub(super) fn list_texts(&self) -> impl Iterator<Item = &str> {
        self.attributes.values().flatten().map(String::as_str)
    }

    /// Removes the first of `keys` that is present.
    pub(super) fn take_text(&mut self, keys: &[&str]) -> Option<String> {
        keys.iter().find_map(|&key| self.attributes.remove(key)).map(|[_, value]| value)
    }

    fn take_required(&mut self, key: &str) -> Result<String, ParseError> {
        self.take_text(&[key]).ok_or_else(|| ParseError::new(self.line, format!("the element has no {key:?}")))
    }

    fn take_number(&mut self, keys: &[&str], range: RangeInclusive<f64>) -> Result<Option<f64>, ParseError> {
        // YAML allows `20_000`.
        self.take_text(keys).map(|text| parse_number(self.line, keys[0], &text.replace('_', ""), range)).transpose()
    }

    /// Removes the first attribute of `units` that is present with `prefix`, and multiplies it by its factor.
    fn take_quantity(&mut self, prefix: &str, units: &[(&str, f64)]) -> Result<Option<f64>, ParseError> {
        for (key, factor) in units {
            if let Some(number) = self.take_number(&[&format!("{prefix}{key}")], QUANTITY_RANGE)? {
                return Ok(Some(number * factor));
            }
        }
        Ok(None)
    }

    /// Removes all attributes. One whose column is `reserved` gets the prefix `input_`.
    fn take_attributes(&mut self, reserved: &[&str]) -> Attributes {
        let name_column = |(key, [name, value]): (String, [String; 2])| {
            let name = RESTORED_COLUMNS.into_iter().find(|column| normalize_key(column) == key).unwrap_or(&name);
            let mut words = name.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty());
            let column = words.join("_").to_lowercase();
            (if reserved.contains(&column.as_str()) { format!("input_{column}") } else { column }, value)
        };
        std::mem::take(&mut self.attributes).into_iter().map(name_column).collect()
    }

    fn add_node(mut self, graph: &mut Graph, group_label: Option<&String>) -> Result<(), ParseError> {
        let id = self.take_required("id")?;
        if graph.find_node(&id).is_some() {
            return Err(ParseError::new(self.line, format!("duplicate node id {id:?}")));
        }
        let latitude = self.take_number(&["latitude", "lat"], -90.0..=90.0)?;
        let longitude = self.take_number(&["longitude", "lon", "lng", "long"], -360.0..=360.0)?;
        let asn = self.find_text("asn").and_then(|text| parse_integer(text.trim_start_matches("AS"))?.try_into().ok());
        if asn.is_some() {
            self.attributes.remove("asn");
        }
        let node = Node {
            label: self.take_text(&["label", "name"]).unwrap_or_else(|| id.clone()),
            region: self.take_text(&["region", "country"]).or(group_label.cloned()),
            coordinates: latitude.zip(longitude).map(Into::into),
            asn,
            is_external: false,
            attributes: self.take_attributes(&["name", "asn"]),
        };
        graph.intern_node(&id, || node);
        Ok(())
    }

    fn take_end(&mut self, key: &str, graph: &Graph) -> Result<usize, ParseError> {
        let id = self.take_required(key)?;
        graph.find_node(&id).ok_or_else(|| ParseError::new(self.line, format!("{key} {id:?} is not a node")))
    }

    fn add_edge(mut self, graph: &mut Graph) -> Result<(), ParseError> {
        let line = self.line;
        let parse_relation = |text: String| {
            let relations = ["customer", "provider", "peer", "internal"];
            (relations.into_iter().find(|relation| text.eq_ignore_ascii_case(relation)))
                .ok_or_else(|| ParseError::from_mismatch(line, &format!("a relation in {relations:?}"), &text))
        };
        // NetworkX writes the key of a parallel edge as `key` in GML, and as `id` in GraphML.
        let key = self.take_text(&["key"]).or(self.take_text(&["id"]));
        let edge = Edge {
            ends: [self.take_end("source", graph)?, self.take_end("target", graph)?],
            relation: self.take_text(&["relation"]).map(parse_relation).transpose()?,
            delay_us: self.take_quantity("", &DELAY_UNITS)?,
            reverse_delay_us: self.take_quantity("reverse", &DELAY_UNITS)?,
            bandwidth_mbps: self.take_quantity("", &BANDWIDTH_UNITS)?,
            reverse_bandwidth_mbps: self.take_quantity("reverse", &BANDWIDTH_UNITS)?,
            length_km: self.take_quantity("", &LENGTH_UNITS)?,
            reverse_length_km: None,
            attributes: self.take_attributes(&["router", "neighbor", "reverse_relation"]),
        };
        if self.has_unordered_ends
            && let Some(column) = edge.find_asymmetric_column()
        {
            let message = format!(
                "{column} depends on the direction of the edge, but the graph is undirected, and libraries write the \
                 ends of such an edge in either order; write a directed graph, with one edge for each link or direction"
            );
            return Err(ParseError::new(line, message));
        }
        if self.is_directed {
            graph.directed_edges.push(DirectedEdge { edge, line, key });
        } else {
            graph.edges.push(edge);
        }
        Ok(())
    }
}

/// A group is the region of its members, and is a node itself only if an edge ends at it.
pub(super) fn build_graph(elements: Vec<Element>, assumptions: &mut Assumptions) -> Result<Graph, ParseError> {
    for name in elements.iter().flat_map(|element| &element.omitted_names).unique() {
        assumptions.record_omission("a nested or repeated value", format!("attribute {name}"));
    }
    let (nodes, edges): (Vec<_>, Vec<_>) = elements.into_iter().partition(|element| element.is_node);
    for key in ["id", "key"].into_iter().filter(|key| edges.iter().any(|edge| edge.find_text(key).is_some())) {
        assumptions.record_omission("it only identifies an edge in the file", format!("attribute {key}"));
    }
    let group_labels: foldhash::HashMap<_, _> = (nodes.iter().filter(|node| node.is_group))
        .filter_map(|group| Some((group.find_text("id")?.to_owned(), group.find_text("label")?.to_owned())))
        .collect();
    let ends = edges.iter().flat_map(|edge| ["source", "target"].map(|key| edge.find_text(key)));
    let linked_ids: foldhash::HashSet<_> = ends.flatten().collect();
    let mut graph = Graph::default();
    for node in nodes {
        let id = node.find_text("id").unwrap_or_default();
        if node.is_group && !linked_ids.contains(id) {
            let label = node.find_text("label").unwrap_or(id);
            assumptions.record_omission("a group is not a router", format!("node {label:?}"));
        } else {
            let group_label = node.group_id.as_ref().and_then(|id| group_labels.get(id));
            node.add_node(&mut graph, group_label)?;
        }
    }
    edges.into_iter().try_for_each(|edge| edge.add_edge(&mut graph))?;
    Ok(graph)
}
