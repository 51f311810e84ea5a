//! MRT table dumps (RFC 6396) and prefix-to-AS tables.

use crate::error::ParseError;
use crate::input::{Input, Reader};
use crate::text_table::parse_text_table;
use crate::{Assumptions, ImportError};
use bgpkit_parser::models::{
    AsPath, AttributeValue, Attributes, EntryType, MrtMessage, PeerIndexTable, TableDumpMessage, TableDumpV2Message,
    TableDumpV2Type,
};
use bgpkit_parser::{ParserError, RawMrtRecord, chunk_mrt_record};
use ipnet::IpNet;
use std::{collections::BTreeSet, fmt::Display, io::BufRead, net::IpAddr};

/// Pairs of a prefix and an origin AS.
pub(crate) type PrefixTable = BTreeSet<(IpNet, u32)>;

const AS_TRANS: u32 = 23_456;
const TABLE_DUMP: u8 = 12;
const TABLE_DUMP_V2: u8 = 13;

pub(crate) fn read_prefix_table(
    input: Input,
    origin_column: Option<&str>,
    assumptions: &mut Assumptions,
) -> Result<PrefixTable, ImportError> {
    let (reader, mrt_type) = input.open()?;
    let Some(mrt_type) = mrt_type else {
        return parse_text_table(&input.read_text(reader, assumptions)?, origin_column)
            .map_err(|error| error.locate(input.path));
    };
    let (mut table, mut prefixes_without_origin) = (PrefixTable::new(), BTreeSet::new());
    visit_dumped_routes(input, (reader, mrt_type), assumptions, |DumpedRoute { prefix, attributes, .. }| {
        let origins: Vec<_> = find_path(&attributes).iter().flat_map(AsPath::iter_origins).collect();
        if origins.is_empty() {
            prefixes_without_origin.insert(prefix);
        }
        table.extend(origins.into_iter().map(|asn| (prefix, asn.to_u32())));
    })?;
    for prefix in prefixes_without_origin {
        assumptions.record_omission("the AS path has no origin AS", format!("route to {prefix}"));
    }
    Ok(table)
}

/// One route of a table dump.
pub(crate) struct DumpedRoute {
    pub(crate) prefix: IpNet,
    /// The address and the AS of the neighbor that has sent it, unless the dump lacks its index of peers.
    pub(crate) peer: Option<(IpAddr, u32)>,
    pub(crate) attributes: Attributes,
}

/// Streams the routes of an MRT file whose first record has `mrt_type`, because a full dump has gigabytes.
pub(crate) fn visit_dumped_routes(
    input: Input,
    (mut reader, mrt_type): (Reader, u8),
    assumptions: &mut Assumptions,
    mut visit: impl FnMut(DumpedRoute),
) -> Result<(), ImportError> {
    if ![TABLE_DUMP, TABLE_DUMP_V2].contains(&mrt_type) {
        let message = format!("expected an MRT table dump (type 12 or 13), found type {mrt_type}");
        return Err(ParseError::new(None, message).locate(input.path));
    }
    let mut peers = PeerIndexTable::default();
    for record_number in 1u64.. {
        let create_error = |error: &dyn Display| {
            ParseError::new(None, format!("MRT record {record_number} is invalid: {error}")).locate(input.path)
        };
        let record = match chunk_mrt_record(&mut reader).map_err(|error| error.error) {
            Err(ParserError::EofExpected) => {
                // The parser also says this when a compressed stream is cut between two records.
                reader.fill_buf().map(drop).or_else(|error| input.accept_truncation(error, assumptions))?;
                break;
            }
            Err(ParserError::EofError(error) | ParserError::IoError(error)) => {
                input.accept_truncation(error, assumptions)?;
                break;
            }
            result => result.map_err(|error| create_error(&error))?,
        };
        let Some(record) = select_unicast_record(record) else {
            assumptions
                .record_omission("not IP unicast, or RIB_GENERIC_ADDPATH", format!("MRT record {record_number}"));
            continue;
        };
        match record.parse().map_err(|error| create_error(&error))?.message {
            MrtMessage::TableDumpV2Message(TableDumpV2Message::PeerIndexTable(table)) => peers = table,
            message => list_routes(message, &peers).into_iter().for_each(&mut visit),
        }
    }
    Ok(())
}

/// Returns `None` for a RIB of another address family, and converts a unicast RIB_GENERIC, which the parser refuses.
fn select_unicast_record(mut record: RawMrtRecord) -> Option<RawMrtRecord> {
    use TableDumpV2Type::*;
    if record.common_header.entry_type != EntryType::TABLE_DUMP_V2 {
        return Some(record);
    }
    match TableDumpV2Type::try_from(record.common_header.entry_subtype) {
        Ok(RibIpv4Multicast | RibIpv6Multicast | RibIpv4MulticastAddPath | RibIpv6MulticastAddPath) => return None,
        Ok(RibGeneric) => {}
        Ok(RibGenericAddPath) => return None,
        _ => return Some(record),
    }
    // The AFI (2 bytes) and the SAFI follow a 4-byte sequence number.
    record.common_header.entry_subtype = match record.message_bytes.get(4..7)? {
        [0, 1, 1] => RibIpv4Unicast as u16,
        [0, 2, 1] => RibIpv6Unicast as u16,
        _ => return None,
    };
    record.message_bytes = [&record.message_bytes[..4], &record.message_bytes[7..]].concat().into();
    Some(record)
}

fn list_routes(message: MrtMessage, peers: &PeerIndexTable) -> Vec<DumpedRoute> {
    let convert_route = |route: TableDumpMessage| DumpedRoute {
        prefix: route.prefix.prefix.trunc(),
        peer: Some((route.peer_ip, route.peer_asn.to_u32())),
        attributes: route.attributes,
    };
    match message {
        MrtMessage::TableDumpMessage(route) => vec![convert_route(route)],
        MrtMessage::TableDumpMessageBatch(routes) => routes.into_iter().map(convert_route).collect(),
        MrtMessage::TableDumpV2Message(TableDumpV2Message::RibAfi(rib)) => {
            let routes = rib.rib_entries.into_iter().map(|entry| DumpedRoute {
                prefix: rib.prefix.prefix.trunc(),
                peer: peers.id_peer_map.get(&entry.peer_index).map(|peer| (peer.peer_ip, peer.peer_asn.to_u32())),
                attributes: entry.attributes,
            });
            routes.collect()
        }
        _ => Vec::new(),
    }
}

/// AS4_PATH has the 4-byte AS numbers that AS_PATH shows as [`AS_TRANS`]. It is stale if a router without 4-byte AS
/// numbers aggregated the route later (RFC 6793, section 4.2.3).
pub(crate) fn find_path(attributes: &Attributes) -> Option<AsPath> {
    let (mut as_path, mut as4_path) = (None, None);
    let (mut has_two_byte_aggregator, mut has_as4_aggregator) = (false, false);
    for attribute in attributes.iter() {
        match attribute {
            AttributeValue::AsPath(path) => as_path = Some(path),
            AttributeValue::As4Path(path) => as4_path = Some(path),
            AttributeValue::Aggregator { asn, .. } => has_two_byte_aggregator = asn.to_u32() != AS_TRANS,
            AttributeValue::As4Aggregator { .. } => has_as4_aggregator = true,
            _ => {}
        }
    }
    let as4_path = as4_path.filter(|_| !(has_two_byte_aggregator && has_as4_aggregator));
    let merged = as_path.zip(as4_path).map(|(as_path, as4_path)| AsPath::merge_aspath_as4path(as_path, as4_path));
    merged.or_else(|| as_path.cloned())
}
