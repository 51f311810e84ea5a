//! The section of a router's file that runs the old generation. Only its session addresses follow the inventory.

use crate::Export;
use crate::manifest::format_hash;
use crate::router::format_session_start;
use metaroute_network::RouterId;
use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr};

/// Returns a hash that [`Export::update_addresses`] does not change.
pub(crate) fn hash_section(section: &str) -> String {
    format_hash(&replace_addresses(section, |_| Some([Ipv4Addr::UNSPECIFIED.into(); 2])))
}

impl Export<'_> {
    /// Gives each session in `section`, which defines `generation` on `router`, the current addresses of its link.
    pub(crate) fn update_addresses(&self, router: RouterId, generation: u32, section: &str) -> String {
        let arcs = self.network.get_incoming_arcs(router).iter();
        let addresses: HashMap<_, _> = arcs
            .map(|&arc| {
                (
                    format_session_start(generation, self.links[arc.link().index()].number),
                    [arc, arc.reverse()].map(|arc| self.addresses[arc.index()]),
                )
            })
            .collect();
        replace_addresses(section, |start| addresses.get(start).copied())
    }
}

/// `find_addresses` maps the first line of a session to its new local and neighbor address.
fn replace_addresses(section: &str, find_addresses: impl Fn(&str) -> Option<[IpAddr; 2]>) -> String {
    let mut addresses = None;
    let replace_line = |line: &str| {
        if line.starts_with("protocol bgp ") {
            addresses = find_addresses(line.trim_end());
        }
        let mut options = ["  local ", "  neighbor "].into_iter().zip(addresses.into_iter().flatten());
        options
            .find_map(|(option, address)| {
                Some(format!("{option}{address} {}", line.strip_prefix(option)?.split_once(' ')?.1))
            })
            .unwrap_or_else(|| line.to_owned())
    };
    section.split_inclusive('\n').map(replace_line).collect()
}
