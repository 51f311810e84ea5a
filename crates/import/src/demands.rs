//! The rows of `demands.csv`.

use crate::Assumptions;
use crate::graph::Graph;
use ipnet::IpNet;

/// Adds the opposite of each demand if the matrix is undirected.
pub(crate) fn apply_demand_model(graph: &mut Graph, is_undirected: Option<bool>, assumptions: &mut Assumptions) {
    let is_undirected = is_undirected.unwrap_or_else(|| {
        graph.has_sndlib_demands && !graph.demands.is_empty() && infer_undirected(graph, assumptions)
    });
    if is_undirected {
        for ([source, target], mbps) in graph.demands.clone() {
            graph.add_demand([target, source], mbps);
        }
    }
}

/// An undirected instance lists each link, and each pair of routers, in one direction only.
fn infer_undirected(graph: &Graph, assumptions: &mut Assumptions) -> bool {
    let has_opposite =
        |&[source, target]: &[usize; 2]| source != target && graph.demands.contains_key(&[target, source]);
    let is_undirected = graph.directed_edges.is_empty() && !graph.demands.keys().any(has_opposite);
    let value = if is_undirected { "flows in both directions" } else { "flows in one direction" };
    assumptions.record_value("mbps", "no --demand-model was given", "every demand".to_owned(), value);
    is_undirected
}

/// A demand goes to the prefix that its target router alone originates.
pub(crate) fn format_demands(
    graph: &Graph,
    names: &[String],
    prefixes: &[IpNet],
    assumptions: &mut Assumptions,
) -> String {
    let mut text = "router,destination,mbps\n".to_owned();
    for (&[source, target], &mbps) in graph.demands.iter().filter(|&(_, &mbps)| mbps > 0.0) {
        if source == target {
            assumptions.record_omission("a demand from a router to itself", format!("router {}", names[source]));
        } else {
            // Rounding to 1 bit/s removes the floating-point error of the unit conversion.
            let mbps = (mbps * 1e6).round() / 1e6;
            text += &format!("{},{},{mbps}\n", names[source], prefixes[target]);
        }
    }
    text
}
