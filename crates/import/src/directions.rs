//! Pairing of opposite directed edges into links.

use crate::Assumptions;
use crate::error::ParseError;
use crate::graph::{DirectedEdge, Edge, Graph};
use foldhash::HashMap;
use metaroute_network::mirror_relation;
use std::{collections::VecDeque, hash::Hash};

/// Among parallel edges, pairs those with equal keys first, then those with equal values, then the rest in file order.
pub(crate) fn pair_directed_edges(
    graph: &mut Graph,
    names: &[String],
    assumptions: &mut Assumptions,
) -> Result<(), ParseError> {
    let edges = std::mem::take(&mut graph.directed_edges);
    let mut opposites = vec![None; edges.len()];
    match_opposites(&edges, &mut opposites, |directed| directed.key.as_ref());
    match_opposites(&edges, &mut opposites, |DirectedEdge { edge, .. }| {
        let relation =
            if edge.ends[0] < edge.ends[1] { edge.relation } else { edge.relation.and_then(mirror_relation) };
        let numbers = [edge.delay_us, edge.bandwidth_mbps, edge.length_km].map(|number| number.map(f64::to_bits));
        Some((relation, numbers, &edge.attributes))
    });
    match_opposites(&edges, &mut opposites, |_| Some(()));
    let mut edges: Vec<_> = edges.into_iter().map(Some).collect();
    for (index, opposite) in opposites.into_iter().enumerate() {
        let Some(DirectedEdge { mut edge, .. }) = edges[index].take() else { continue };
        let [router, neighbor] = edge.ends.map(|end| &names[end]);
        let reason = match opposite.and_then(|opposite| edges[opposite].take()) {
            Some(reverse) => {
                for column in list_one_way_columns(&edge, &reverse.edge) {
                    let reason = "a value of only one of two opposite edges applies to both";
                    assumptions.record_value("direction", reason, format!("link {router} {neighbor}"), column);
                }
                merge_reverse_edge(&mut edge, reverse.edge)
                    .map_err(|message| ParseError::new(reverse.line, message))?;
                "two opposite edges are one link"
            }
            None => "a directed edge has no opposite: the link carries both",
        };
        assumptions.record_value("direction", reason, format!("link {router} {neighbor}"), "");
        graph.edges.push(edge);
    }
    Ok(())
}

/// Pairs each unpaired edge with the first unpaired opposite edge for which `get_key` returns the same key.
fn match_opposites<'a, K: Copy + Eq + Hash>(
    edges: &'a [DirectedEdge],
    opposites: &mut [Option<usize>],
    get_key: impl Fn(&'a DirectedEdge) -> Option<K>,
) {
    let mut unpaired = HashMap::<_, VecDeque<usize>>::default();
    for (index, directed) in edges.iter().enumerate() {
        let (None, Some(key)) = (opposites[index], get_key(directed)) else { continue };
        let [source, target] = directed.edge.ends;
        match unpaired.get_mut(&(target, source, key)).and_then(VecDeque::pop_front) {
            Some(opposite) => (opposites[index], opposites[opposite]) = (Some(opposite), Some(index)),
            None => unpaired.entry((source, target, key)).or_default().push_back(index),
        }
    }
}

/// Returns the columns for which only one direction has a value.
fn list_one_way_columns<'a>(edge: &'a Edge, reverse: &'a Edge) -> Vec<&'a str> {
    let mut columns = Vec::new();
    for (own, other) in [(edge, reverse), (reverse, edge)] {
        let quantities = [
            ("delay_us", own.delay_us, other.delay_us.or(own.reverse_delay_us)),
            ("bandwidth_mbps", own.bandwidth_mbps, other.bandwidth_mbps.or(own.reverse_bandwidth_mbps)),
            ("length_km", own.length_km, other.length_km),
        ];
        columns
            .extend(quantities.iter().filter(|(_, own, other)| own.is_some() && other.is_none()).map(|entry| entry.0));
        let is_one_way = |column: &&String| {
            !column.starts_with("reverse_")
                && !other.attributes.contains_key(*column)
                && !own.attributes.contains_key(&format!("reverse_{column}"))
        };
        columns.extend(own.attributes.keys().filter(is_one_way).map(String::as_str));
    }
    columns
}

fn merge_reverse_edge(edge: &mut Edge, reverse: Edge) -> Result<(), String> {
    let mirrored = reverse.relation.and_then(mirror_relation);
    if let (Some(relation), Some(other)) = (reverse.relation, edge.relation)
        && mirrored != Some(other)
    {
        return Err(format!("relation {relation:?} contradicts {other:?} on the opposite edge"));
    }
    edge.relation = edge.relation.or(mirrored);
    // A value that only one edge has applies to both directions, whichever edge is first in the file.
    edge.delay_us = edge.delay_us.or(reverse.reverse_delay_us).or(reverse.delay_us);
    edge.bandwidth_mbps = edge.bandwidth_mbps.or(reverse.reverse_bandwidth_mbps).or(reverse.bandwidth_mbps);
    edge.length_km = edge.length_km.or(reverse.length_km);
    edge.reverse_delay_us = reverse.delay_us.or(edge.reverse_delay_us);
    edge.reverse_bandwidth_mbps = reverse.bandwidth_mbps.or(edge.reverse_bandwidth_mbps);
    edge.reverse_length_km = reverse.length_km;
    for (column, value) in &reverse.attributes {
        let forward_column = column.strip_prefix("reverse_").filter(|&column| reverse.attributes.contains_key(column));
        if column.starts_with("reverse_") {
            edge.attributes.entry(forward_column.unwrap_or(column).to_owned()).or_insert_with(|| value.clone());
        }
    }
    for (column, value) in reverse.attributes.into_iter().filter(|(column, _)| !column.starts_with("reverse_")) {
        let column = match column.as_str() {
            "router_address" => "neighbor_address".to_owned(),
            "neighbor_address" => "router_address".to_owned(),
            _ => column,
        };
        if *edge.attributes.entry(column.clone()).or_insert_with(|| value.clone()) != value {
            edge.attributes.insert(format!("reverse_{column}"), value);
        }
    }
    Ok(())
}
