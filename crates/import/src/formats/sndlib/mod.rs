//! SNDlib networks and demand matrices. The native and the XML syntax have the same records.

pub(super) mod native;
mod positions;
pub(super) mod xml;

use super::elements::{QUANTITY_RANGE, parse_number};
use crate::Assumptions;
use crate::error::ParseError;
use crate::graph::{Edge, Graph, Node};
use positions::set_coordinates;

/// The `unit` of capacities and demands, and its value in Mbit/s.
const UNITS: [(&str, f64); 4] = [("BITSPERSEC", 1e-6), ("KBITPERSEC", 1e-3), ("MBITPERSEC", 1.0), ("GBITPERSEC", 1e3)];

#[derive(Default)]
pub(super) struct Instance<'a> {
    unit: Option<&'a str>,
    /// `None` if the file does not say whether the positions are degrees or pixels.
    is_geographic: Option<bool>,
    nodes: Vec<NodeRecord<'a>>,
    links: Vec<LinkRecord<'a>>,
    demands: Vec<DemandRecord<'a>>,
}

struct NodeRecord<'a> {
    line: u32,
    id: &'a str,
    position: Option<[&'a str; 2]>,
}

struct LinkRecord<'a> {
    line: u32,
    ends: [&'a str; 2],
    installed_capacity: &'a str,
    /// The capacities that a planner may add.
    module_capacities: Vec<&'a str>,
}

struct DemandRecord<'a> {
    line: u32,
    ends: [&'a str; 2],
    routing_unit: &'a str,
    /// A multiple of `routing_unit`.
    value: &'a str,
}

impl Instance<'_> {
    pub(super) fn build_graph(&self, assumptions: &mut Assumptions) -> Result<Graph, ParseError> {
        if self.links.is_empty() && !self.demands.is_empty() {
            return Err(ParseError::new(None, "an SNDlib demand matrix is not a topology; pass it with --demands"));
        }
        let (mut graph, unit_mbps) = (Graph::default(), self.get_unit_mbps()?);
        for &NodeRecord { line, id, .. } in &self.nodes {
            if graph.find_node(id).is_some() {
                return Err(ParseError::new(line, format!("duplicate node id {id:?}")));
            }
            graph.intern_node(id, || Node { label: id.to_owned(), ..Node::default() });
        }
        let positions = self.nodes.iter().map(|node| (node.line, node.position));
        set_coordinates(&mut graph, positions, self.is_geographic, assumptions)?;
        for link in &self.links {
            let bandwidth_mbps = link.choose_capacity(unit_mbps, assumptions)?;
            graph.edges.push(Edge {
                ends: find_ends(&graph, link.line, link.ends)?,
                bandwidth_mbps,
                ..Edge::default()
            });
        }
        // A separate model file says whether links are directed. Such an instance lists every link in both directions.
        let ends: foldhash::HashSet<_> = graph.edges.iter().map(|edge| edge.ends).collect();
        if ends.iter().all(|&[source, target]| ends.contains(&[target, source])) {
            graph.directed_edges = graph.edges.drain(..).map(Into::into).collect();
        } else {
            assumptions.record_value(
                "bandwidth_mbps",
                "each direction has the whole capacity",
                "every link".to_owned(),
                "",
            );
        }
        assumptions.record_omission("planning data", "every cost, hop limit and admissible path".to_owned());
        self.add_demands(&mut graph, assumptions)?;
        Ok(graph)
    }

    pub(super) fn add_demands(&self, graph: &mut Graph, assumptions: &mut Assumptions) -> Result<(), ParseError> {
        let unit_mbps = self.get_unit_mbps()?;
        graph.has_sndlib_demands = true;
        if self.unit.is_none() {
            assumptions.record_value("unit", "none in the file", "every capacity and demand".to_owned(), "Mbit/s");
        }
        for &DemandRecord { line, ends, routing_unit, value } in &self.demands {
            let routing_unit = parse_number(line, "a routing unit", routing_unit, QUANTITY_RANGE)?;
            let mbps = parse_number(line, "a demand value", value, QUANTITY_RANGE)? * routing_unit * unit_mbps;
            graph.add_demand(find_ends(graph, line, ends)?, mbps);
        }
        Ok(())
    }

    fn get_unit_mbps(&self) -> Result<f64, ParseError> {
        let Some(unit) = self.unit else { return Ok(1.0) };
        let factor = UNITS.iter().find_map(|&(name, factor)| name.eq_ignore_ascii_case(unit).then_some(factor));
        factor
            .ok_or_else(|| ParseError::from_mismatch(None, &format!("a unit in {:?}", UNITS.map(|unit| unit.0)), unit))
    }
}

impl LinkRecord<'_> {
    fn choose_capacity(&self, unit_mbps: f64, assumptions: &mut Assumptions) -> Result<Option<f64>, ParseError> {
        let parse_capacity =
            |text| parse_number(self.line, "a capacity", text, QUANTITY_RANGE).map(|value| value * unit_mbps);
        let installed = parse_capacity(self.installed_capacity)?;
        if installed > 0.0 {
            return Ok(Some(installed));
        }
        let mut modules = self.module_capacities.iter().filter(|&&text| text != "UNLIMITED");
        let largest = modules.try_fold(0.0, |largest, text| parse_capacity(text).map(|value| value.max(largest)))?;
        Ok((largest > 0.0).then(|| {
            let subject = format!("link {}", self.ends.join(" "));
            assumptions.record_value("bandwidth_mbps", "none is installed: the largest module", subject, largest);
            largest
        }))
    }
}

fn find_ends(graph: &Graph, line: u32, ids: [&str; 2]) -> Result<[usize; 2], ParseError> {
    let find_end = |id| graph.find_node(id).ok_or_else(|| ParseError::new(line, format!("{id:?} is not a node")));
    Ok([find_end(ids[0])?, find_end(ids[1])?])
}
