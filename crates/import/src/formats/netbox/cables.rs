//! The cable table. A link is a chain of cables between two routers, through circuits and patch panels.

use super::devices::Devices;
use super::ports::{Termination, list_port_pairs, split_ports, strip_label};
use super::{describe_cable, get_cell, has_word};
use crate::Assumptions;
use crate::error::ParseError;
use crate::formats::elements::Element;
use itertools::Itertools;
use metaroute_network::TableRow;
use std::collections::{BTreeSet, HashMap, HashSet};

/// Ends the trace of cables that form a loop.
const MAX_CHAIN_LENGTH: usize = 64;
const NON_DATA_WORDS: [&str; 13] =
    ["power", "psu", "ps", "pem", "outlet", "console", "con", "aux", "usb", "mgmt", "mgmteth", "management", "fxp"];
/// Each unit of a length, in kilometers.
const LENGTH_UNITS: [(&str, f64); 6] =
    [("km", 1.0), ("m", 1e-3), ("cm", 1e-5), ("mi", 1.609_344), ("ft", 3.048e-4), ("in", 2.54e-5)];

/// One pair of ports that a row of the table joins.
struct Cable<'a> {
    row: &'a TableRow,
    ends: [Termination<'a>; 2],
    port_names: [&'a str; 2],
}

/// Why a chain of cables gives no link.
enum TraceError<'a> {
    NoRouter,
    /// Several ports of a panel have the name or number that decides the next cable.
    AmbiguousPanel,
    /// An id is unique only for one provider, which the export omits.
    RepeatedCircuit {
        id: &'a str,
        lines: Vec<u32>,
    },
}

/// Returns an edge for each chain of cables between two routers.
pub(in crate::formats) fn list_links(
    rows: &[TableRow],
    devices: &Devices,
    assumptions: &mut Assumptions,
) -> Result<Vec<Element>, ParseError> {
    let mut cables = Vec::new();
    for row in rows {
        if has_word(get_cell(row, "status"), &["planned"]) {
            assumptions.record_omission("the cable is only planned", describe_cable(row));
        } else if is_non_data(row) {
            assumptions.record_omission("a power, console or management cable", describe_cable(row));
        } else {
            let pairs = list_port_pairs(row, devices, assumptions)?.into_iter();
            cables.extend(pairs.map(|ports| Cable {
                row,
                ends: ports.map(|port| port.termination),
                port_names: ports.map(|port| port.name),
            }));
        }
    }
    let end_indexes = cables.iter().flat_map(|cable| cable.ends).zip(0..).into_group_map();
    let (mut edges, mut is_used) = (Vec::new(), vec![false; cables.len()]);
    let mut ambiguous_cables = HashSet::new();
    // The strands of a duplex cable are one link.
    let mut linked_interfaces = HashSet::new();
    for (end_index, termination) in cables.iter().flat_map(|cable| cable.ends).enumerate() {
        if let Termination::Router(source) = termination
            && !is_used[end_index / 2]
        {
            let (target, chain) = match trace_chain(&cables, &end_indexes, end_index) {
                Ok(trace) => trace,
                Err(TraceError::NoRouter) => continue,
                Err(TraceError::AmbiguousPanel) => {
                    ambiguous_cables.insert(end_index / 2);
                    continue;
                }
                Err(TraceError::RepeatedCircuit { id, lines }) => {
                    let message = format!(
                        "several circuits have the id {id:?}, on lines {}, and the export does not say which ends belong \
                         together; give each circuit its own id in this file",
                        lines.iter().format(", ")
                    );
                    return Err(ParseError::new(lines[0], message));
                }
            };
            chain.iter().for_each(|&index| is_used[index] = true);
            if !linked_interfaces
                .insert(BTreeSet::from([(source, cables[end_index / 2].port_names[end_index % 2]), target]))
            {
                continue;
            }
            edges.push(create_edge(
                [source, target.0],
                &chain.iter().map(|&index| &cables[index]).collect_vec(),
                assumptions,
            )?);
        }
    }
    for (index, cable) in cables.iter().enumerate().filter(|&(index, _)| !is_used[index]) {
        let reason = if ambiguous_cables.contains(&index) {
            "the cable leads to a patch panel in which several ports or strands match"
        } else {
            "the cable does not lead from one router to another"
        };
        assumptions.record_omission(reason, describe_cable(cable.row));
    }
    if edges.is_empty() {
        Err(ParseError::new(None, "no cable in service leads from one router to another"))
    } else {
        Ok(edges)
    }
}

/// Only the ports of devices count, because the id of a circuit is arbitrary.
fn is_non_data(row: &TableRow) -> bool {
    let sides = ["a", "b"].into_iter().filter(|side| !get_cell(row, &format!("device_{side}")).is_empty());
    let ports = sides.flat_map(|side| split_ports(get_cell(row, &format!("termination_{side}"))));
    ports.chain([get_cell(row, "type")]).any(|text| has_word(strip_label(text), &NON_DATA_WORDS))
}

/// Follows the cables from end `end_index % 2` of cable `end_index / 2`. Returns the far router with its port, and the
/// cable indexes.
///
/// The export lacks the port mapping of a panel. A port takes one cable, so two of one name are a front and its rear.
/// Otherwise a front port leads to the rear port with its number, or else to a rear port without a number, which is a
/// trunk that keeps the numbers of the front ports.
fn trace_chain<'a>(
    cables: &[Cable<'a>],
    end_indexes: &HashMap<Termination<'a>, Vec<usize>>,
    mut end_index: usize,
) -> Result<((usize, &'a str), Vec<usize>), TraceError<'a>> {
    let list_ends = |termination: Termination<'a>| end_indexes.get(&termination).map_or(&[][..], Vec::as_slice);
    let get_line = |index: &usize| cables[index / 2].row.0;
    let (mut chain, mut trunk_positions) = (Vec::new(), Vec::new());
    while chain.len() < MAX_CHAIN_LENGTH {
        chain.push(end_index / 2);
        let (cable, side) = (&cables[end_index / 2], 1 - end_index % 2);
        let (termination, port_name) = (cable.ends[side], cable.port_names[side]);
        let has_same_name = |index: &usize| {
            cables[index / 2].row.0 != cable.row.0 && cables[index / 2].port_names[index % 2] == port_name
        };
        let near_ends = list_ends(termination);
        let same_name_ends = near_ends.iter().copied().filter(has_same_name);
        let get_port = |index: usize| (cables[index / 2].ends[index % 2], cables[index / 2].port_names[index % 2]);
        // The strands of a duplex cable from one port may end at `1A` and `1B`.
        let is_own_end = |&index: &usize| get_port(index).1 == port_name || get_port(index ^ 1) == get_port(end_index);
        let cross_panel = |far_ends: &[usize]| match far_ends {
            [] => Err(TraceError::NoRouter),
            &[index] if near_ends.iter().all(is_own_end) => Ok(index),
            _ => Err(TraceError::AmbiguousPanel),
        };
        end_index = match termination {
            Termination::Router(router) => return Ok(((router, port_name), chain)),
            Termination::Circuit { id, is_side_a } => {
                let far_ends = list_ends(Termination::Circuit { id, is_side_a: !is_side_a });
                // A termination takes one cable, whose strands keep their order through the circuit.
                if !far_ends.is_empty()
                    && [near_ends, far_ends].iter().any(|ends| !ends.iter().map(get_line).all_equal())
                {
                    let lines = near_ends.iter().chain(far_ends).map(get_line).sorted().dedup().collect();
                    return Err(TraceError::RepeatedCircuit { id, lines });
                }
                let strand = near_ends.partition_point(|&index| index < (end_index ^ 1));
                *far_ends.get(strand * far_ends.len() / near_ends.len()).ok_or(TraceError::NoRouter)?
            }
            Termination::PanelPort { .. } if same_name_ends.clone().next().is_some() => {
                same_name_ends.exactly_one().map_err(|_| TraceError::AmbiguousPanel)?
            }
            Termination::PanelPort { panel, is_rear: true, number } => {
                let number = number.or_else(|| trunk_positions.pop().flatten());
                cross_panel(list_ends(Termination::PanelPort { panel, is_rear: false, number }))?
            }
            Termination::PanelPort { panel, is_rear: false, number } => {
                let list_rear_ends = |number| list_ends(Termination::PanelPort { panel, is_rear: true, number });
                let rear_number = number.filter(|_| !list_rear_ends(number).is_empty());
                if rear_number.is_none() {
                    trunk_positions.push(number);
                }
                cross_panel(list_rear_ends(rear_number))?
            }
            Termination::Other => break,
        };
    }
    Err(TraceError::NoRouter)
}

fn create_edge(ends: [usize; 2], chain: &[&Cable], assumptions: &mut Assumptions) -> Result<Element, ParseError> {
    let row = chain[0].row;
    let mut edge = Element::new(false, row.0);
    edge.add_attribute("source", &ends[0].to_string());
    edge.add_attribute("target", &ends[1].to_string());
    edge.add_attribute("label", get_cell(row, "label"));
    let mut terminations = chain.iter().flat_map(|cable| cable.ends);
    if terminations.clone().any(|end| matches!(end, Termination::PanelPort { .. })) {
        assumptions.record_value(
            "neighbor",
            "patch panels join ports with the same name or number",
            describe_cable(row),
            "",
        );
    }
    let lengths: Vec<_> = chain.iter().map(|cable| parse_length_km(cable.row)).try_collect()?;
    match terminations.find(|end| matches!(end, Termination::Circuit { .. })) {
        // The length of the circuit itself is unknown.
        Some(Termination::Circuit { id, .. }) => edge.add_attribute("circuit", id),
        _ => edge.add_attribute("length_km", &lengths.into_iter().sum::<Option<f64>>().iter().join("")),
    }
    Ok(edge)
}

fn parse_length_km(row: &TableRow) -> Result<Option<f64>, ParseError> {
    let text = get_cell(row, "length");
    let parse_with_unit =
        |&(unit, factor): &(&str, f64)| Some(text.strip_suffix(unit)?.trim().parse::<f64>().ok()? * factor);
    match LENGTH_UNITS.iter().find_map(parse_with_unit) {
        None if !text.is_empty() => Err(ParseError::from_mismatch(row.0, "a length such as `2.5 m`", text)),
        length => Ok(length),
    }
}
