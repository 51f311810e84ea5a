//! Session addresses, and the prefixes that BIRD does not route.

use crate::ExportError;
use crate::links::{LinkIdentity, create_link_error};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{ArcId, Network};
use std::net::{IpAddr, Ipv4Addr};

/// The columns of `links.csv` that hold the addresses of the two ends.
const ADDRESS_COLUMNS: [&str; 2] = ["router_address", "neighbor_address"];
/// Without those columns, link number N gets the Nth /31 of the shared address space (RFC 6598).
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(100, 64, 0, 0);
/// BIRD ignores a route whose address is in one of these blocks, unless the address is all zeros.
const UNROUTABLE_BLOCKS: [&str; 6] = ["0.0.0.0/8", "127.0.0.0/8", "224.0.0.0/4", "::/64", "fe80::/10", "ff00::/8"];
/// The IPv4 link-local (RFC 3927) and reserved (RFC 1112) blocks. A prefix that only covers one is routable.
const RESERVED_BLOCKS: [&str; 2] = ["169.254.0.0/16", "240.0.0.0/4"];

/// Returns the address of the receiver of each arc.
pub(crate) fn assign_addresses(network: &Network, links: &[LinkIdentity]) -> Result<Vec<IpAddr>, ExportError> {
    let arcs = network.list_arcs();
    let read_link = |(arc, &link)| {
        read_link_addresses(network, arc, link).map_err(|message| create_link_error(network, arc, &message))
    };
    let addresses = arcs.clone().step_by(2).zip(links).map(read_link).collect::<Result<Vec<_>, _>>()?.into_flattened();
    let duplicate = arcs.duplicates_by(|&arc| (network.get_receiver(arc), addresses[arc.reverse().index()])).next();
    match duplicate {
        Some(arc) => {
            let (router, address) =
                (network.get_router_name(network.get_receiver(arc)), addresses[arc.reverse().index()]);
            Err(create_link_error(network, arc, &format!("{router} already has a session with {address}")))
        }
        None => Ok(addresses),
    }
}

/// Returns the addresses of `router` and `neighbor` of the link whose first arc is `arc`.
fn read_link_addresses(network: &Network, arc: ArcId, link: LinkIdentity) -> Result<[IpAddr; 2], String> {
    let [router, neighbor] = ADDRESS_COLUMNS.map(|column| {
        let parse_address =
            |text: &str| text.parse::<IpAddr>().map_err(|_| format!("{column} {text:?} is not an IP address"));
        network.get_link_attribute(arc, column).map(parse_address).transpose()
    });
    let is_link_local = |address| matches!(address, IpAddr::V6(address) if address.is_unicast_link_local());
    let requirement = match (router?, neighbor?) {
        (None, None) => {
            let offsets = [link.is_reversed, !link.is_reversed].map(|is_odd| 2 * link.number + u32::from(is_odd));
            return Ok(offsets.map(|offset| Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + offset).into()));
        }
        (None, _) | (_, None) => "must both be given or both be empty",
        (Some(router), Some(neighbor)) if router == neighbor || router.is_ipv4() != neighbor.is_ipv4() => {
            "must be two different addresses of one family"
        }
        (Some(router), Some(neighbor)) if is_link_local(router) || is_link_local(neighbor) => {
            "must not be IPv6 link-local, because BIRD then requires an interface name"
        }
        (Some(router), Some(neighbor)) => return Ok([router, neighbor]),
    };
    Err(format!("{} {requirement}", ADDRESS_COLUMNS.join(" and ")))
}

pub(crate) fn check_prefixes(network: &Network) -> Result<(), ExportError> {
    let parse_block = |block: &str| block.parse::<IpNet>().expect("the constant is a prefix");
    let (blocks, reserved_blocks) = (UNROUTABLE_BLOCKS.map(parse_block), RESERVED_BLOCKS.map(parse_block));
    let is_unroutable = |prefix: &&IpNet| {
        !prefix.addr().is_unspecified() && blocks.iter().any(|block| block.contains(&prefix.addr()))
            || reserved_blocks.iter().any(|block| block.contains(*prefix))
    };
    match network.prefixes().iter().find(is_unroutable) {
        Some(prefix) => Err(ExportError::UnsupportedNetwork(format!(
            "destinations.csv: prefix {prefix} starts in a reserved, loopback, link-local or multicast block"
        ))),
        None => Ok(()),
    }
}
