//! The rows of `links.csv`, with a relation, delay and bandwidth for each link.

use crate::Assumptions;
use crate::columns::CopiedColumns;
use crate::graph::{Edge, Graph};
use itertools::Itertools;

const HEADER: &str = "router,neighbor,relation,delay_us,reverse_delay_us,bandwidth_mbps,reverse_bandwidth_mbps";
const DEFAULT_DELAY_US: f64 = 1_000.0;
/// The example policies declare `link.delay_us: 0..500_000`.
const MAX_DELAY_US: f64 = 500_000.0;
const DEFAULT_BANDWIDTH_MBPS: f64 = 10_000.0;
const EARTH_RADIUS_KM: f64 = 6_371.0;
const FIBER_DELAY_US_PER_KM: f64 = 5.0;

pub(crate) fn format_links(graph: &Graph, names: &[String], assumptions: &mut Assumptions) -> String {
    let delays = graph.edges.iter().map(|edge| edge.delay_us.or_else(|| Some(estimate_delay(graph, edge)?.0)));
    let default_delay = choose_default(delays, DEFAULT_DELAY_US);
    let default_bandwidth = choose_default(graph.edges.iter().map(|edge| edge.bandwidth_mbps), DEFAULT_BANDWIDTH_MBPS);
    let columns = CopiedColumns::new(graph.edges.iter().map(|edge| &edge.attributes), assumptions);
    let mut text = format!("{HEADER}{}\n", columns.format_header());
    for edge in &graph.edges {
        let [router, neighbor] = edge.ends.map(|end| &names[end]);
        let subject = format!("link {router} {neighbor}");
        if router == neighbor {
            assumptions.record_omission("a self-link", subject);
            continue;
        }
        let relation = edge.relation.unwrap_or_else(|| {
            let (relation, reason) = assume_relation(graph, edge);
            assumptions.record_value("relation", reason, subject.clone(), relation);
            relation
        });
        if edge.delay_us.is_some() && edge.length_km.is_some() {
            assumptions.record_omission("the link has a delay, which takes precedence", format!("length of {subject}"));
        }
        let mut limit_delay = |delay_us: f64| {
            if delay_us.round() > MAX_DELAY_US {
                let reason = "reduced to 500,000, the most that rasmark.mr declares";
                assumptions.record_value("delay_us", reason, format!("{subject} with {delay_us:.0}"), MAX_DELAY_US);
            }
            delay_us.min(MAX_DELAY_US)
        };
        let mut assumed_delay = estimate_delay(graph, edge).unwrap_or(default_delay);
        let mut reverse_delay_us = edge.reverse_delay_us;
        if edge.delay_us.is_none() {
            assumed_delay.0 = limit_delay(assumed_delay.0);
            reverse_delay_us = reverse_delay_us
                .or(edge.reverse_length_km.map(|length_km| (length_km * FIBER_DELAY_US_PER_KM).round()));
        }
        let delays = [edge.delay_us, reverse_delay_us].map(|delay_us| delay_us.map(&mut limit_delay));
        let mut format_cells = |column, [forward, reverse]: [Option<f64>; 2], min: f64, (default, reason)| {
            let round_value = |value: f64| value.round().max(min);
            let value = round_value(forward.unwrap_or(default));
            if forward.is_none() {
                assumptions.record_value(column, reason, subject.clone(), value);
            }
            if [forward, reverse].iter().flatten().any(|&exact| (round_value(exact) - exact).abs() > exact / 100.0) {
                assumptions.record_value(column, "rounded by more than 1%", subject.clone(), value);
            }
            format!("{value},{}", reverse.map(round_value).filter(|&reverse| reverse != value).iter().format(""))
        };
        let delay = format_cells("delay_us", delays, 0.0, assumed_delay);
        let bandwidth =
            format_cells("bandwidth_mbps", [edge.bandwidth_mbps, edge.reverse_bandwidth_mbps], 1.0, default_bandwidth);
        text +=
            &format!("{router},{neighbor},{relation},{delay},{bandwidth}{}\n", columns.format_cells(&edge.attributes));
    }
    text
}

/// Returns the relation and its reason.
fn assume_relation(graph: &Graph, edge: &Edge) -> (&'static str, &'static str) {
    if graph.nodes[edge.ends[1]].is_external {
        ("customer", "the neighbor is external to the mapped network")
    } else {
        ("internal", "none in the file")
    }
}

/// Returns the median of the known `values`, or else `constant`, and the reason.
fn choose_default(values: impl Iterator<Item = Option<f64>>, constant: f64) -> (f64, &'static str) {
    let known = values.flatten().sorted_unstable_by(f64::total_cmp).collect_vec();
    let median = known.get(known.len() / 2);
    median.map_or((constant, "none in the file"), |&median| (median, "none for this link: the median of the others"))
}

/// Returns the delay in fiber, and its reason.
fn estimate_delay(graph: &Graph, edge: &Edge) -> Option<(f64, &'static str)> {
    let (length_km, reason) = match edge.length_km {
        Some(length_km) => (length_km, "computed from the length in kilometers"),
        None => (compute_distance_km(graph, edge)?, "computed from the coordinates"),
    };
    Some((length_km * FIBER_DELAY_US_PER_KM, reason))
}

/// Returns the length of the great circle (the haversine formula).
fn compute_distance_km(graph: &Graph, edge: &Edge) -> Option<f64> {
    let [source, target] = edge.ends.map(|end| graph.nodes[end].coordinates);
    let [source, target] = [source?, target?].map(|degrees| degrees.map(f64::to_radians));
    let [latitude, longitude] = [0, 1].map(|axis| ((source[axis] - target[axis]) / 2.0).sin().powi(2));
    let angle = 2.0 * (latitude + source[0].cos() * target[0].cos() * longitude).sqrt().min(1.0).asin();
    Some(angle * EARTH_RADIUS_KM)
}
