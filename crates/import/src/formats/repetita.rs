//! REPETITA topologies (`.graph`) and traffic matrices (`.demands`). Both give rates in kbit/s.

use super::elements::{Element, QUANTITY_RANGE, parse_number};
use crate::Assumptions;
use crate::error::ParseError;
use crate::graph::Graph;
use itertools::Itertools;
use metaroute_network::list_content_lines;

pub(super) fn parse_elements(text: &str, assumptions: &mut Assumptions) -> Result<Vec<Element>, ParseError> {
    let lines = list_content_lines(text);
    if lines.first().is_some_and(|(_, content)| content.starts_with("DEMANDS")) {
        return Err(ParseError::new(None, "REPETITA demands are not a topology; pass them with --demands"));
    }
    let is_edges_title = |(_, content): &(u32, String)| content.split_whitespace().next() == Some("EDGES");
    let (node_lines, edge_lines) = lines.split_at(lines.iter().position(is_edges_title).unwrap_or(lines.len()));
    let nodes = parse_section(node_lines, "NODES", ["label", "x", "y"])?;
    let edges = parse_section(edge_lines, "EDGES", ["label", "src", "dest", "weight", "bw", "delay"])?;
    // The files that REPETITA took from DEFO name their edges `Link_N`, and have Rocketfuel's delays in milliseconds.
    let is_defo = edges.iter().all(|(_, [label, ..])| label.starts_with("Link_"));
    let (delay_name, unit) = if is_defo { ("delay_ms", "milliseconds") } else { ("delay_us", "microseconds") };
    assumptions.record_value("unit", "none in the file", "every delay".to_owned(), unit);
    let mut elements = Vec::new();
    for (index, (line, [label, ..])) in nodes.into_iter().enumerate() {
        let mut node = Element::new(true, line);
        node.add_attribute("id", &index.to_string());
        node.add_attribute("label", label);
        elements.push(node);
    }
    for (line, [_, values @ ..]) in edges {
        let mut edge = Element::new(false, line);
        edge.is_directed = true;
        for (name, value) in ["source", "target", "metric", "bandwidth_kbps", delay_name].into_iter().zip(values) {
            edge.add_attribute(name, value);
        }
        elements.push(edge);
    }
    Ok(elements)
}

pub(super) fn add_demands(text: &str, graph: &mut Graph) -> Result<(), ParseError> {
    let lines = list_content_lines(text);
    for (line, [_, source, target, kbps]) in parse_section(&lines, "DEMANDS", ["label", "src", "dest", "bw"])? {
        let find_end =
            |id| graph.find_node(id).ok_or_else(|| ParseError::from_mismatch(line, "the index of a node", id));
        let ends = [find_end(source)?, find_end(target)?];
        graph.add_demand(ends, parse_number(line, "bw", kbps, QUANTITY_RANGE)? / 1e3);
    }
    Ok(())
}

/// Parses `TITLE COUNT`, a line with `columns`, and that many rows. Returns the line and the fields of each row.
fn parse_section<'a, const N: usize>(
    lines: &'a [(u32, String)],
    title: &str,
    columns: [&str; N],
) -> Result<Vec<(u32, [&'a str; N])>, ParseError> {
    let [(title_line, title_text), (header_line, header), rows @ ..] = lines else {
        return Err(ParseError::new(None, format!("the file has no complete section {title}")));
    };
    let expected = format!("`{}`", columns.join(" "));
    if !header.split_whitespace().eq(columns) {
        return Err(ParseError::from_mismatch(*header_line, &expected, header));
    }
    if title_text.strip_prefix(title).and_then(|count| count.trim().parse().ok()) != Some(rows.len()) {
        return Err(ParseError::new(*title_line, format!("the section {title_text:?} has {} rows", rows.len())));
    }
    let split_row = |(line, content): &'a (u32, String)| {
        let fields = content.split_whitespace().collect_array();
        Ok((*line, fields.ok_or_else(|| ParseError::from_mismatch(*line, &expected, content))?))
    };
    rows.iter().map(split_row).collect()
}
