//! The ports that one row of the cable table joins.

use super::devices::{DeviceKind, Devices};
use super::{describe_cable, get_cell, has_word};
use crate::Assumptions;
use crate::error::ParseError;
use itertools::{Itertools, iproduct};
use metaroute_network::TableRow;

/// What one end of a cable is attached to. Devices are row indexes of the device table.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Termination<'a> {
    Router(usize),
    Circuit { id: &'a str, is_side_a: bool },
    PanelPort { panel: usize, is_rear: bool, number: Option<u32> },
    Other,
}

#[derive(Clone, Copy)]
pub(super) struct Port<'a> {
    pub(super) termination: Termination<'a>,
    pub(super) name: &'a str,
}

/// Removes the label that follows a port's name in parentheses.
pub(super) fn strip_label(text: &str) -> &str {
    text.split_once(" (").map_or(text, |(name, _)| name)
}

/// Splits the ports of a device at each comma outside the parentheses of a label.
pub(super) fn split_ports(text: &str) -> Vec<&str> {
    let mut depth = 0u32;
    let is_separator = |character| {
        match character {
            '(' => depth += 1,
            ')' => depth = depth.saturating_sub(1),
            _ => {}
        }
        character == ',' && depth == 0
    };
    text.split(is_separator).collect()
}

/// The ports at one end of a cable.
struct Side<'a> {
    ports: Vec<Port<'a>>,
    /// The export has the ports in an arbitrary order, and they are now sorted by name.
    is_sorted: bool,
}

impl Side<'_> {
    /// Whether the links depend on which port each of the circuits of `other` is attached to, and that is unknown.
    fn has_unknown_circuit_order(&self, other: &Self) -> bool {
        let is_one_router = matches!(
            self.ports.iter().map(|port| port.termination).all_equal_value(),
            Ok(Termination::Router(_) | Termination::Other)
        );
        self.is_sorted
            && !is_one_router
            && matches!(other.ports[..], [Port { termination: Termination::Circuit { .. }, .. }, _, ..])
    }
}

/// Returns each pair of a port of side A and a port of side B that the cable connects.
pub(super) fn list_port_pairs<'a>(
    row: &'a TableRow,
    devices: &Devices,
    assumptions: &mut Assumptions,
) -> Result<Vec<[Port<'a>; 2]>, ParseError> {
    let [side_a, side_b] = [parse_side(row, "a", devices, assumptions)?, parse_side(row, "b", devices, assumptions)?];
    let (profile, count_a, count_b) = (get_cell(row, "profile"), side_a.ports.len(), side_b.ports.len());
    if side_a.has_unknown_circuit_order(&side_b) || side_b.has_unknown_circuit_order(&side_a) {
        let message =
            "before version 4.7, NetBox does not export which circuit is on which port; write one row for each circuit";
        return Err(ParseError::new(row.0, message));
    }
    if (side_a.is_sorted || side_b.is_sorted) && count_a.min(count_b) > 1 {
        let reason = "the export has no order of terminations: sorted by name";
        assumptions.record_value("neighbor", reason, describe_cable(row), "");
    }
    let indexes = map_connectors(profile, count_a, count_b).ok_or_else(|| {
        ParseError::new(row.0, format!("the wiring of profile {profile:?} with {count_a} and {count_b} terminations is unknown; write one row for each link"))
    })?;
    if profile.is_empty() && indexes.len() > 1 {
        assumptions.record_value("neighbor", "no profile: terminations are paired in order", describe_cable(row), "");
    }
    Ok(indexes.into_iter().map(|(index_a, index_b)| [side_a.ports[index_a], side_b.ports[index_b]]).collect())
}

/// Returns the indexes of the connected terminations.
fn map_connectors(profile: &str, count_a: usize, count_b: usize) -> Option<Vec<(usize, usize)>> {
    let count = count_a.max(count_b);
    Some(match (profile.to_lowercase().as_str(), count_a, count_b) {
        ("2c4p:8c1p breakout (shuffle)", 2, 8) => (0..8).map(|index| (index / 2 % 2, index)).collect(),
        ("2c4p trunk (shuffle)", 2, 2) | ("4c4p trunk (shuffle)", 4, 4) => iproduct!(0..count, 0..count).collect(),
        // The export does not say which connectors are unused.
        _ if has_word(profile, &["shuffle"]) || has_word(profile, &["trunk"]) && count_a != count_b => return None,
        (_, 2.., 2..) if !profile.is_empty() && !has_word(profile, &["trunk"]) => return None,
        _ => (0..count).map(|index| (index * count_a / count, index * count_b / count)).collect(),
    })
}

/// Returns at least one port. NetBox joins several with commas, in each column of the side.
fn parse_side<'a>(
    row: &'a TableRow,
    side: &str,
    devices: &Devices,
    assumptions: &mut Assumptions,
) -> Result<Side<'a>, ParseError> {
    let [ports, names, sites] =
        ["termination", "device", "site"].map(|column| get_cell(row, &format!("{column}_{side}")));
    if names.is_empty() {
        return Ok(Side { ports: parse_circuits(ports), is_sorted: false });
    }
    let mut ports = split_ports(ports);
    let device_indexes = find_devices(row.0, names, sites, ports.len(), devices)?;
    // Before version 4.7, NetBox lists each device once, and the ports in the order of a hash table.
    let is_sorted = device_indexes.len() < ports.len();
    if is_sorted {
        ports.sort_by_cached_key(|&port| (create_sort_key(port), port));
    }
    if is_sorted && device_indexes.len() > 1 {
        // Ports of one name are on different devices.
        assumptions.record_value("neighbor", "the ports are divided evenly among the devices", describe_cable(row), "");
    }
    let create_port = |(text, &index): (&'a str, &usize)| match devices.get_kind(index) {
        DeviceKind::Router => Port { termination: Termination::Router(index), name: text },
        DeviceKind::PatchPanel => {
            let name = strip_label(text);
            let is_rear = has_word(text, &["rear", "rearport", "back"]) && !has_word(name, &["front", "frontport"]);
            let number = name.replace(|character: char| !character.is_ascii_digit(), "").parse().ok();
            Port { termination: Termination::PanelPort { panel: index, is_rear, number }, name }
        }
        DeviceKind::Omitted(_) => Port { termination: Termination::Other, name: text },
    };
    Ok(Side { ports: ports.into_iter().zip(device_indexes.iter().cycle()).map(create_port).collect(), is_sorted })
}

/// Orders `Rear 9` before `Rear 10`.
fn create_sort_key(port: &str) -> Vec<(Option<u64>, Vec<u8>)> {
    let runs = strip_label(port).as_bytes().chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit());
    runs.map(|run| (String::from_utf8_lossy(run).parse().ok(), run.to_vec())).collect()
}

/// Parses terminations without a device, such as `TX: Termination A,RX: Termination A`. An id can contain a comma.
fn parse_circuits(text: &str) -> Vec<Port<'_>> {
    let (mut ports, mut remaining) = (Vec::new(), text);
    while let Some((id, tail)) = remaining.split_once(": Termination ") {
        let side;
        (side, remaining) = tail.split_once(',').unwrap_or((tail, ""));
        let id = id.trim();
        ports.push(Port { termination: Termination::Circuit { id, is_side_a: side == "A" }, name: id });
    }
    if ports.is_empty() { vec![Port { termination: Termination::Other, name: text }] } else { ports }
}

fn find_devices(
    line: u32,
    names: &str,
    sites: &str,
    port_count: usize,
    devices: &Devices,
) -> Result<Vec<usize>, ParseError> {
    // A name can contain a comma.
    let (single, name_count) = (devices.find_device(line, names, sites), names.split(',').count());
    if single.is_ok() || name_count > port_count {
        return single.map(|index| vec![index]);
    }
    let site_list = Some(sites.split(',').collect_vec()).filter(|list| list.len() == name_count);
    let site_list = site_list.unwrap_or_else(|| vec![sites; name_count]);
    names.split(',').zip(site_list).map(|(name, site)| devices.find_device(line, name, site)).collect()
}
