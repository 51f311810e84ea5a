//! The `x` and `y` of nodes, which are degrees in some files and pixels in others.

use crate::Assumptions;
use crate::error::ParseError;
use crate::formats::elements::parse_number;
use crate::graph::Graph;

/// `positions` has the line and `[x, y]` of each node. Unless `is_geographic` decides it, they are longitudes and
/// latitudes if all are in range and not all are integers.
pub(super) fn set_coordinates<'a>(
    graph: &mut Graph,
    positions: impl Iterator<Item = (u32, Option<[&'a str; 2]>)>,
    is_geographic: Option<bool>,
    assumptions: &mut Assumptions,
) -> Result<(), ParseError> {
    for (node, (line, position)) in graph.nodes.iter_mut().zip(positions) {
        let is_known = |position: &[&str; 2]| !position.iter().any(|text| text.eq_ignore_ascii_case("nan"));
        let Some([x, y]) = position.filter(is_known) else { continue };
        let coordinates = [parse_number(line, "y", y, -1e15..=1e15)?, parse_number(line, "x", x, -1e15..=1e15)?];
        // Zeros stand for an unknown position.
        node.coordinates = (coordinates != [0.0; 2]).then_some(coordinates);
    }
    let known: Vec<_> = graph.nodes.iter().filter_map(|node| node.coordinates).collect();
    let are_degrees = known.iter().all(|[latitude, longitude]| latitude.abs() <= 90.0 && longitude.abs() <= 180.0)
        && is_geographic.unwrap_or_else(|| known.iter().flatten().any(|number| number.fract() != 0.0));
    if !known.is_empty() && !are_degrees {
        graph.nodes.iter_mut().for_each(|node| node.coordinates = None);
        assumptions.record_omission("they do not appear to be degrees", "every x and y".to_owned());
    }
    Ok(())
}
