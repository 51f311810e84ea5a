//! Rocketfuel router-level maps (`.cch`) and backbone maps (`latencies.intra` and `weights.intra`).

use super::elements::QUANTITY_RANGE;
use crate::Assumptions;
use crate::error::ParseError;
use crate::graph::{Edge, Graph, Node};
use metaroute_network::list_content_lines;

/// Rocketfuel's weights have fractions, and an attribute is an integer.
const METRIC_PER_WEIGHT: f64 = 100.0;

pub(super) fn parse_latencies(text: &str) -> Result<Graph, ParseError> {
    parse_backbone(text, "`ROUTER NEIGHBOR MILLISECONDS`", |delay_ms| Edge {
        delay_us: Some(delay_ms * 1e3),
        ..Edge::default()
    })
}

pub(super) fn parse_weights(text: &str, assumptions: &mut Assumptions) -> Result<Graph, ParseError> {
    assumptions.record_value("metric", "100 times the weight, which may have a fraction", "every link".to_owned(), "");
    parse_backbone(text, "`ROUTER NEIGHBOR WEIGHT`", |weight| {
        let metric = (weight * METRIC_PER_WEIGHT).round().to_string();
        Edge { attributes: [("metric".to_owned(), metric)].into(), ..Edge::default() }
    })
}

/// Parses lines of `ROUTER NEIGHBOR NUMBER`. A router's name is its city and a number.
fn parse_backbone(text: &str, expected: &str, create_edge: impl Fn(f64) -> Edge) -> Result<Graph, ParseError> {
    parse_records(text, expected, |graph, words| {
        let &[router, neighbor, number] = words else { return None };
        let number = number.parse().ok().filter(|number| QUANTITY_RANGE.contains(number))?;
        let ends = [router, neighbor].map(|label| {
            let region = Some(label.trim_end_matches(char::is_numeric).to_owned());
            graph.intern_node(label, || Node { label: label.to_owned(), region, ..Node::default() })
        });
        graph.directed_edges.push(Edge { ends, ..create_edge(number) }.into());
        Some(())
    })
}

/// Parses lines of `ID @LOCATION ... -> <ID>... {-ID}... =NAME rN`. External routers have negative ids.
pub(super) fn parse_map(text: &str) -> Result<Graph, ParseError> {
    parse_records(text, "`ID @LOCATION ... -> <ID>... =NAME`", |graph, words| {
        let (id, fields) = words[..words.iter().position(|word| word.starts_with('='))?].split_first()?;
        let node = intern_map_node(graph, id)?;
        for field in fields {
            // `?` and `T` stand for an unknown location.
            if let Some(location) = field.strip_prefix('@').filter(|location| !["?", "T"].contains(location)) {
                graph.nodes[node].label = format!("{location} {id}");
                graph.nodes[node].region = Some(location.to_owned());
            } else if let Some(neighbor) = field.strip_prefix(['<', '{']) {
                let ends = [node, intern_map_node(graph, neighbor.strip_suffix(['>', '}'])?)?];
                graph.directed_edges.push(Edge { ends, ..Edge::default() }.into());
            }
        }
        Some(())
    })
}

fn intern_map_node(graph: &mut Graph, id: &str) -> Option<usize> {
    let is_external = id.parse::<i64>().ok()? < 0;
    let label = if is_external { format!("external{id}") } else { format!("router-{id}") };
    Some(graph.intern_node(id, || Node { label, is_external, ..Node::default() }))
}

fn parse_records(
    text: &str,
    expected: &str,
    add_record: impl Fn(&mut Graph, &[&str]) -> Option<()>,
) -> Result<Graph, ParseError> {
    let mut graph = Graph::default();
    for (line, content) in list_content_lines(text) {
        let words: Vec<_> = content.split_whitespace().collect();
        add_record(&mut graph, &words).ok_or_else(|| ParseError::from_mismatch(line, expected, &content))?;
    }
    Ok(graph)
}
