//! A topology with only the values that its file has.

use foldhash::HashMap;
use itertools::Itertools;
use std::collections::BTreeMap;

/// Values that are copied to the network unchanged, by column name.
pub(crate) type Attributes = BTreeMap<String, String>;

#[derive(Debug, Default)]
pub(crate) struct Node {
    pub(crate) label: String,
    pub(crate) region: Option<String>,
    /// Latitude and longitude, in degrees.
    pub(crate) coordinates: Option<[f64; 2]>,
    pub(crate) asn: Option<u32>,
    /// The node is in a neighboring network.
    pub(crate) is_external: bool,
    pub(crate) attributes: Attributes,
}

#[derive(Debug, Default)]
pub(crate) struct Edge {
    pub(crate) ends: [usize; 2],
    /// What `ends[1]` is to `ends[0]`.
    pub(crate) relation: Option<&'static str>,
    pub(crate) delay_us: Option<f64>,
    pub(crate) reverse_delay_us: Option<f64>,
    pub(crate) bandwidth_mbps: Option<f64>,
    pub(crate) reverse_bandwidth_mbps: Option<f64>,
    pub(crate) length_km: Option<f64>,
    pub(crate) reverse_length_km: Option<f64>,
    pub(crate) attributes: Attributes,
}

impl Edge {
    /// Returns a column whose meaning changes if `ends` are exchanged.
    pub(crate) fn find_asymmetric_column(&self) -> Option<&str> {
        let columns = [
            ("relation", matches!(self.relation, Some("customer" | "provider"))),
            ("reverse_delay_us", self.reverse_delay_us.or(self.delay_us) != self.delay_us),
            ("reverse_bandwidth_mbps", self.reverse_bandwidth_mbps.or(self.bandwidth_mbps) != self.bandwidth_mbps),
            ("router_address", self.attributes.contains_key("router_address")),
        ];
        let copied_columns = self.attributes.iter().map(|(column, value)| {
            let forward = column.strip_prefix("reverse_").and_then(|column| self.attributes.get(column));
            (column.as_str(), forward.is_some_and(|forward| forward != value))
        });
        columns.into_iter().chain(copied_columns).find_map(|(column, is_asymmetric)| is_asymmetric.then_some(column))
    }
}

/// One direction of a link.
#[derive(Debug)]
pub(crate) struct DirectedEdge {
    pub(crate) edge: Edge,
    pub(crate) line: Option<u32>,
    /// Distinguishes parallel edges, as in a multigraph of NetworkX.
    pub(crate) key: Option<String>,
}

impl From<Edge> for DirectedEdge {
    fn from(edge: Edge) -> Self {
        Self { edge, line: None, key: None }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Graph {
    pub(crate) nodes: Vec<Node>,
    pub(crate) edges: Vec<Edge>,
    /// `pair_directed_edges` moves these to `edges`.
    pub(crate) directed_edges: Vec<DirectedEdge>,
    /// The traffic from one node to another, in Mbit/s.
    pub(crate) demands: BTreeMap<[usize; 2], f64>,
    /// SNDlib states in a separate file whether demands are directed.
    pub(crate) has_sndlib_demands: bool,
    node_indexes: HashMap<String, usize>,
}

impl Graph {
    pub(crate) fn is_as_graph(&self) -> bool {
        self.nodes.iter().filter_map(|node| node.asn).unique().count() == self.nodes.len()
    }

    pub(crate) fn find_node(&self, id: &str) -> Option<usize> {
        self.node_indexes.get(id).copied()
    }

    /// Returns the index of the node `id`, and creates it if it is new.
    pub(crate) fn intern_node(&mut self, id: &str, create_node: impl FnOnce() -> Node) -> usize {
        self.find_node(id).unwrap_or_else(|| {
            self.node_indexes.insert(id.to_owned(), self.nodes.len());
            self.nodes.push(create_node());
            self.nodes.len() - 1
        })
    }

    pub(crate) fn add_demand(&mut self, ends: [usize; 2], mbps: f64) {
        *self.demands.entry(ends).or_default() += mbps;
    }
}
