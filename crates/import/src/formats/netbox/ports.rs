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

/// Returns each pair of a port of side A and a port of side B that the cable connects.
pub(super) fn list_port_pairs<'a>(
    row: &'a TableRow,
    devices: &Devices,
    assumptions: &mut Assumptions,
) -> Result<Vec<[Port<'a>; 2]>, ParseError> {
    let [side_a, side_b] = [parse_side(row, "a", devices, assumptions)?, parse_side(row, "b", devices, assumptions)?];
    let (profile, count_a, count_b) = (get_cell(row, "profile"), side_a.len(), side_b.len());
    let indexes = map_connectors(profile, count_a, count_b).ok_or_else(|| {
        ParseError::new(row.0, format!("the wiring of profile {profile:?} with {count_a} and {count_b} terminations is unknown; write one row for each link"))
    })?;
    if profile.is_empty() && indexes.len() > 1 {
        assumptions.record_value("neighbor", "no profile: terminations are paired in order", describe_cable(row), "");
    }
    Ok(indexes.into_iter().map(|(index_a, index_b)| [side_a[index_a], side_b[index_b]]).collect())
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
) -> Result<Vec<Port<'a>>, ParseError> {
    let [ports, names, sites] =
        ["termination", "device", "site"].map(|column| get_cell(row, &format!("{column}_{side}")));
    if names.is_empty() {
        let circuit =
            ports.rsplit_once(": Termination ").map(|(id, side)| Termination::Circuit { id, is_side_a: side == "A" });
        return Ok(vec![Port { termination: circuit.unwrap_or(Termination::Other), name: ports }]);
    }
    let mut ports = ports.split(',').collect_vec();
    let device_indexes = find_devices(row.0, names, sites, ports.len(), devices)?;
    if (2..ports.len()).contains(&device_indexes.len()) {
        // Before version 4.7, NetBox lists each device once. Ports of one name are on different devices.
        ports.sort_unstable();
        assumptions.record_value("neighbor", "the ports are divided evenly among the devices", describe_cable(row), "");
    }
    let create_port = |(text, &index): (&'a str, &usize)| match devices.get_kind(index) {
        DeviceKind::Router => Port { termination: Termination::Router(index), name: text },
        DeviceKind::PatchPanel => {
            let (name, is_rear) = (strip_label(text), has_word(text, &["rear", "rearport", "back"]));
            let number = name.replace(|character: char| !character.is_ascii_digit(), "").parse().ok();
            Port { termination: Termination::PanelPort { panel: index, is_rear, number }, name }
        }
        DeviceKind::Omitted(_) => Port { termination: Termination::Other, name: text },
    };
    Ok(ports.into_iter().zip(device_indexes.iter().cycle()).map(create_port).collect())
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
