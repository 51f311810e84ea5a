//! The router id and AS number of each router.

use crate::ExportError;
use crate::library::MARK_ASN;
use metaroute_network::{Network, RouterId, parse_integer};
use std::{collections::HashMap, fmt::Display, hash::Hash, net::Ipv4Addr, str::FromStr};

/// Reserved by RFC 7607, RFC 6793 and RFC 7300.
const RESERVED_ASNS: [u32; 4] = [0, 23_456, 65_535, u32::MAX];

pub(crate) fn assign_router_ids(network: &Network, numbers: &[u32]) -> Result<Vec<Ipv4Addr>, ExportError> {
    let defaults = numbers.iter().map(|number| Ipv4Addr::from_bits(number + 1));
    read_unique_column(network, "router_id", "an IPv4 address other than 0.0.0.0", &[Ipv4Addr::UNSPECIFIED], defaults)
}

pub(crate) fn assign_asns(network: &Network, numbers: &[u32]) -> Result<Vec<u32>, ExportError> {
    let defaults = numbers.iter().map(|number| MARK_ASN + 1 + number);
    read_unique_column(network, "session_asn", "an AS number that is not reserved", &RESERVED_ASNS, defaults)
}

/// Returns each router's cell in `column`, or its entry of `defaults` if that is empty.
fn read_unique_column<T: Copy + Display + Eq + FromStr + Hash>(
    network: &Network,
    column: &str,
    expected: &str,
    reserved: &[T],
    defaults: impl Iterator<Item = T>,
) -> Result<Vec<T>, ExportError> {
    let mut owners = HashMap::new();
    let read_value = |(router, default)| {
        let name = network.get_router_name(router);
        let value = network.get_router_attribute(router, column).map_or(Ok(default), |text| {
            let value = text.parse().ok().or_else(|| parse_integer(text)?.to_string().parse().ok());
            let value = value.filter(|value| !reserved.contains(value));
            value.ok_or_else(|| format!("router {name} has {column} {text:?}; expected {expected}"))
        })?;
        match owners.insert(value, name) {
            Some(other) => Err(format!("routers {other} and {name} have the same {column}, {value}")),
            None => Ok(value),
        }
    };
    let values = (0..).map(RouterId).zip(defaults).map(read_value).collect::<Result<_, String>>();
    values.map_err(|message| ExportError::UnsupportedNetwork(format!("routers.csv: {message}")))
}
