//! The cable table. A link is a chain of cables between two routers, through circuits and patch panels.

use super::devices::{DeviceKind, Devices};
use super::{get_cell, has_word};
use crate::Assumptions;
use crate::error::ParseError;
use crate::formats::elements::Element;
use itertools::Itertools;
use metaroute_network::TableRow;
use std::collections::HashMap;

/// Ends the trace of cables that form a loop.
const MAX_CHAIN_LENGTH: usize = 64;
const NON_DATA_WORDS: [&str; 13] =
    ["power", "psu", "ps", "pem", "outlet", "console", "con", "aux", "usb", "mgmt", "mgmteth", "management", "fxp"];
/// Each unit of a length, in kilometers.
const LENGTH_UNITS: [(&str, f64); 6] =
    [("km", 1.0), ("m", 1e-3), ("cm", 1e-5), ("mi", 1.609_344), ("ft", 3.048e-4), ("in", 2.54e-5)];

/// What one end of a cable is attached to. Devices are row indexes of the device table.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Termination<'a> {
    Router(usize),
    Circuit { id: &'a str, is_side_a: bool },
    PanelPort { panel: usize, is_rear: bool, number: Option<u32> },
    Other,
}

struct Cable<'a> {
    row: &'a TableRow,
    ends: [Termination<'a>; 2],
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
        } else if ["type", "termination_a", "termination_b"].iter().any(|column| is_non_data(get_cell(row, column))) {
            assumptions.record_omission("a power, console or management cable", describe_cable(row));
        } else {
            let [side_a, side_b] = [parse_side(row, "a", devices)?, parse_side(row, "b", devices)?];
            // A breakout cable has one termination on one side and several on the other.
            let count = side_a.len().max(side_b.len());
            let get_ends = |index| [&side_a, &side_b].map(|side| side[index * side.len() / count]);
            cables.extend((0..count).map(|index| Cable { row, ends: get_ends(index) }));
        }
    }
    let end_indexes = cables.iter().flat_map(|cable| cable.ends).zip(0..).into_group_map();
    let (mut edges, mut is_used) = (Vec::new(), vec![false; cables.len()]);
    for (end_index, termination) in cables.iter().flat_map(|cable| cable.ends).enumerate() {
        if let Termination::Router(source) = termination
            && !is_used[end_index / 2]
            && let Some((target, chain)) = trace_chain(&cables, &end_indexes, end_index)
        {
            chain.iter().for_each(|&index| is_used[index] = true);
            edges.push(create_edge(
                [source, target],
                &chain.iter().map(|&index| &cables[index]).collect_vec(),
                assumptions,
            )?);
        }
    }
    for (cable, _) in cables.iter().zip(is_used).filter(|&(_, is_used)| !is_used) {
        assumptions.record_omission("the cable does not lead from one router to another", describe_cable(cable.row));
    }
    if edges.is_empty() {
        Err(ParseError::new(None, "no cable in service leads from one router to another"))
    } else {
        Ok(edges)
    }
}

/// Ignores the label that follows a port's name in parentheses.
fn is_non_data(text: &str) -> bool {
    has_word(text.split_once(" (").map_or(text, |(name, _)| name), &NON_DATA_WORDS)
}

fn describe_cable(row: &TableRow) -> String {
    format!("cable on line {}", row.0)
}

/// Returns at least one termination. NetBox joins several with commas, in each column of the side.
fn parse_side<'a>(row: &'a TableRow, side: &str, devices: &Devices) -> Result<Vec<Termination<'a>>, ParseError> {
    let [ports, names, sites] =
        ["termination", "device", "site"].map(|column| get_cell(row, &format!("{column}_{side}")));
    if names.is_empty() {
        let circuit =
            ports.rsplit_once(": Termination ").map(|(id, side)| Termination::Circuit { id, is_side_a: side == "A" });
        return Ok(vec![circuit.unwrap_or(Termination::Other)]);
    }
    let count = ports.split(',').count();
    let split_cell = |cell: &'a str| {
        Some(cell.split(',').collect_vec()).filter(|parts| parts.len() == count).unwrap_or_else(|| vec![cell; count])
    };
    let parse_termination = |(port, name, site): (&str, &str, &str)| {
        let index = devices.find_device(row.0, name, site)?;
        Ok(match devices.get_kind(index) {
            DeviceKind::Router => Termination::Router(index),
            DeviceKind::PatchPanel => {
                let number = port.replace(|character: char| !character.is_ascii_digit(), "").parse().ok();
                Termination::PanelPort { panel: index, is_rear: has_word(port, &["rear", "rearport", "back"]), number }
            }
            DeviceKind::Omitted(_) => Termination::Other,
        })
    };
    itertools::izip!(ports.split(','), split_cell(names), split_cell(sites)).map(parse_termination).collect()
}

/// Follows the cables from end `end_index % 2` of cable `end_index / 2`. Returns the far router and the cable indexes.
///
/// The export lacks the port mapping of a panel. A front port leads to the rear port with its number, or else to a
/// rear port without a number, which is a trunk that keeps the numbers of the front ports.
fn trace_chain(
    cables: &[Cable],
    end_indexes: &HashMap<Termination, Vec<usize>>,
    mut end_index: usize,
) -> Option<(usize, Vec<usize>)> {
    let find_end = |termination| end_indexes.get(&termination)?.iter().copied().exactly_one().ok();
    let (mut chain, mut front_number) = (Vec::new(), None);
    while chain.len() < MAX_CHAIN_LENGTH {
        chain.push(end_index / 2);
        end_index = match cables[end_index / 2].ends[1 - end_index % 2] {
            Termination::Router(router) => return Some((router, chain)),
            Termination::Circuit { id, is_side_a } => find_end(Termination::Circuit { id, is_side_a: !is_side_a })?,
            Termination::PanelPort { panel, is_rear: true, number } => {
                find_end(Termination::PanelPort { panel, is_rear: false, number: number.or(front_number) })?
            }
            Termination::PanelPort { panel, is_rear: false, number } => {
                front_number = number;
                [number, None]
                    .into_iter()
                    .find_map(|number| find_end(Termination::PanelPort { panel, is_rear: true, number }))?
            }
            Termination::Other => return None,
        };
    }
    None
}

fn create_edge(ends: [usize; 2], chain: &[&Cable], assumptions: &mut Assumptions) -> Result<Element, ParseError> {
    let row = chain[0].row;
    let mut edge = Element::new(false, row.0);
    edge.add_attribute("source", &ends[0].to_string());
    edge.add_attribute("target", &ends[1].to_string());
    edge.add_attribute("label", get_cell(row, "label"));
    let mut terminations = chain.iter().flat_map(|cable| cable.ends);
    if terminations.clone().any(|end| matches!(end, Termination::PanelPort { .. })) {
        assumptions.record_value("neighbor", "patch panels join ports with the same number", describe_cable(row), "");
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
