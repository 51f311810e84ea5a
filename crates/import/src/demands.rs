//! The rows of `demands.csv`.

use crate::Assumptions;
use crate::destinations::get_router_prefix;
use crate::graph::Graph;

/// A demand goes to the prefix that its target router alone originates.
pub(crate) fn format_demands(graph: &Graph, names: &[String], assumptions: &mut Assumptions) -> String {
    let mut text = "router,destination,mbps\n".to_owned();
    for (&[source, target], &mbps) in graph.demands.iter().filter(|&(_, &mbps)| mbps > 0.0) {
        if source == target {
            assumptions.record_omission("a demand from a router to itself", format!("router {}", names[source]));
        } else {
            // Rounding to 1 bit/s removes the floating-point error of the unit conversion.
            let mbps = (mbps * 1e6).round() / 1e6;
            text += &format!("{},{},{mbps}\n", names[source], get_router_prefix(target, names.len()));
        }
    }
    text
}
