//! Valid and unique router names.

use crate::Assumptions;
use crate::graph::{Graph, Node};
use foldhash::{HashMap, HashSet};
use itertools::{Itertools, izip};
use metaroute_network::{is_total_label, normalize_unicode};

/// Replaces each run of characters other than letters, digits, `.` and `_` with one `-`, except at the ends.
/// The result needs no quoting in CSV, events files or shells.
pub(crate) fn sanitize_name(label: &str) -> String {
    let label = normalize_unicode(label);
    let words = label.split(|character: char| !character.is_alphanumeric() && !"._".contains(character));
    words.filter(|word| !word.is_empty()).join("-")
}

/// Appends `-2`, `-3` and so on to each repetition of a stem.
pub(crate) fn deduplicate_names(stems: &[String]) -> Vec<String> {
    let reserved: HashSet<_> = stems.iter().collect();
    let mut next_suffixes = HashMap::default();
    let mut names = Vec::new();
    for stem in stems {
        let mut name = stem.clone();
        for suffix in next_suffixes.entry(stem).or_insert(1..).take_while(|&suffix| suffix > 1) {
            name = format!("{stem}-{suffix}");
            if !reserved.contains(&name) {
                break;
            }
        }
        names.push(name);
    }
    names
}

pub(crate) fn assign_names(graph: &Graph, assumptions: &mut Assumptions) -> Vec<String> {
    let edges = graph.edges.iter().chain(graph.directed_edges.iter().map(|directed| &directed.edge));
    let linked_nodes: HashSet<_> = edges.map(|edge| edge.ends).filter(|ends| ends[0] != ends[1]).flatten().collect();
    let choose_stem = |(index, node): (usize, &Node)| match sanitize_name(&node.label) {
        stem if is_total_label(&stem) && !linked_nodes.contains(&index) => {
            (format!("router-{stem}"), "the label would read as a row of totals")
        }
        stem => (if stem.is_empty() { "router".to_owned() } else { stem }, "the label has spaces or punctuation"),
    };
    let (stems, reasons): (Vec<_>, Vec<_>) = graph.nodes.iter().enumerate().map(choose_stem).unzip();
    let names = deduplicate_names(&stems);
    for (node, name, stem, reason) in izip!(&graph.nodes, &names, &stems, reasons) {
        if *name != node.label {
            let reason = if name == stem { reason } else { "the label is not unique" };
            assumptions.record_value("name", reason, format!("node {:?}", node.label), name);
        }
    }
    names
}
