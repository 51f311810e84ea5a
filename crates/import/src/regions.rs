//! A region for each router: from the data, or else from the graph.

use crate::Assumptions;
use crate::graph::Graph;
use crate::names::{deduplicate_names, sanitize_name};
use itertools::Itertools;
use metaroute_network::normalize_unicode;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
};

/// The example policies declare `router.region: symbol(64)`.
const MAX_REGION_COUNT: usize = 64;
const MAX_DERIVED_REGION_COUNT: usize = 32;

pub(crate) fn assign_regions(graph: &Graph, names: &[String], assumptions: &mut Assumptions) -> Vec<String> {
    let neighbors = list_neighbors(graph);
    let given = sanitize_regions(graph, assumptions);
    let sizes = given.iter().flatten().counts().into_iter();
    let largest = sizes.k_smallest_by_key(MAX_REGION_COUNT, |&(region, size)| (Reverse(size), region));
    let mut regions = largest.map(|(region, _)| region.clone()).collect_vec();
    let find_region = |region: &String| regions.iter().position(|other| other == region);
    let mut indexes = given.iter().map(|region| region.as_ref().and_then(find_region)).collect_vec();
    let is_derived = regions.is_empty();
    if is_derived {
        let count = (names.len().isqrt() / 2).clamp(1, MAX_DERIVED_REGION_COUNT);
        let hubs = (0..names.len()).k_smallest_by_key(count, |&node| (Reverse(neighbors[node].len()), node));
        for (index, hub) in hubs.enumerate() {
            indexes[hub] = Some(index);
            regions.push(format!("r{index:02}"));
        }
    }
    propagate_regions(&neighbors, &mut indexes);
    let assign_region = |(node, index): (usize, Option<usize>)| {
        let region = &regions[index.unwrap_or(0)];
        let reason = match (&given[node], index) {
            (Some(original), _) if original == region => return region.clone(),
            (_, None) => "no path to a router that has a region",
            (Some(_), _) => "more than 64 regions: merged into the nearest larger one",
            (None, _) if is_derived => "none in the file: grouped around the routers of highest degree",
            (None, _) => "none for this node: that of the nearest router",
        };
        assumptions.record_value("region", reason, format!("router {}", names[node]), region);
        region.clone()
    };
    indexes.into_iter().enumerate().map(assign_region).collect()
}

/// Returns the region that the file gives each node. Different regions get different names.
fn sanitize_regions(graph: &Graph, assumptions: &mut Assumptions) -> Vec<Option<String>> {
    let labels = graph
        .nodes
        .iter()
        .map(|node| Some(normalize_unicode(node.region.as_deref()?).split_whitespace().join(" ")))
        .collect_vec();
    // A label that is a valid name comes first, and so keeps it.
    let (distinct_labels, stems): (Vec<_>, Vec<_>) = (labels.iter().flatten().unique())
        .map(|label| (label, sanitize_name(label)))
        .filter(|(_, stem)| !stem.is_empty())
        .sorted_by_key(|(label, stem)| (*label != stem, *label))
        .unzip();
    let regions: BTreeMap<_, _> = distinct_labels.into_iter().zip(deduplicate_names(&stems)).collect();
    for (label, region) in regions.iter().filter(|(label, region)| *label != region) {
        assumptions.record_value("region", "the name has spaces or punctuation", format!("region {label:?}"), region);
    }
    labels.iter().map(|label| regions.get(label.as_ref()?).cloned()).collect()
}

fn list_neighbors(graph: &Graph) -> Vec<Vec<usize>> {
    let mut neighbors = vec![Vec::new(); graph.nodes.len()];
    for [source, target] in graph.edges.iter().map(|edge| edge.ends) {
        neighbors[source].push(target);
        neighbors[target].push(source);
    }
    neighbors
}

/// Gives each node without a region that of the nearest node with one, by breadth-first search.
fn propagate_regions(neighbors: &[Vec<usize>], regions: &mut [Option<usize>]) {
    let mut queue: VecDeque<_> = regions.iter().positions(Option::is_some).collect();
    while let Some(node) = queue.pop_front() {
        for &neighbor in &neighbors[node] {
            if regions[neighbor].is_none() {
                regions[neighbor] = regions[node];
                queue.push_back(neighbor);
            }
        }
    }
}
