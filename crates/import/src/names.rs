//! Valid and unique router names.

use crate::Assumptions;
use crate::graph::Graph;
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_network::normalize_unicode;

/// Replaces each run of characters other than letters, digits, `.` and `_` with one `-`, except at the ends.
/// The result needs no quoting in CSV, events files or shells.
pub(crate) fn sanitize_name(label: &str) -> String {
    let label = normalize_unicode(label);
    let words = label.split(|character: char| !character.is_alphanumeric() && !"._".contains(character));
    words.filter(|word| !word.is_empty()).join("-")
}

pub(crate) fn assign_names(graph: &Graph, assumptions: &mut Assumptions) -> Vec<String> {
    let sanitized = graph.nodes.iter().map(|node| sanitize_name(&node.label));
    let stems = sanitized.map(|stem| if stem.is_empty() { "router".to_owned() } else { stem }).collect_vec();
    let reserved: HashSet<_> = stems.iter().collect();
    let mut next_suffixes = HashMap::default();
    let mut names = Vec::new();
    for (node, stem) in graph.nodes.iter().zip(&stems) {
        let mut name = stem.clone();
        for suffix in next_suffixes.entry(stem).or_insert(1..).take_while(|&suffix| suffix > 1) {
            name = format!("{stem}-{suffix}");
            if !reserved.contains(&name) {
                break;
            }
        }
        if name != node.label {
            let reason = if name == *stem { "the label has spaces or punctuation" } else { "the label is not unique" };
            assumptions.record_value("name", reason, format!("node {:?}", node.label), &name);
        }
        names.push(name);
    }
    names
}
