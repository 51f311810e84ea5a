//! The rows of `destinations.csv`.

use crate::Assumptions;
use crate::error::ParseError;
use crate::graph::Graph;
use crate::prefix_table::PrefixTable;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::hash_text;
use std::{collections::BTreeSet, net::Ipv4Addr};

/// Pairs of a prefix and a node index.
pub(crate) type Originations = BTreeSet<(IpNet, usize)>;

/// Returns a prefix for each router that neither equals nor covers one of `originations`: a /24 from 10.0.0.0 on, or a
/// longer prefix if there are more than 65,536 routers.
pub(crate) fn assign_prefixes(
    names: &[String],
    originations: &Originations,
    assumptions: &mut Assumptions,
) -> Result<Vec<IpNet>, ParseError> {
    let host_bits = 24u32.saturating_sub(names.len().next_power_of_two().ilog2()).min(8);
    let length = 32 - host_bits as u8;
    let covered = originations.iter().filter(|(prefix, _)| prefix.prefix_len() >= length);
    let used: foldhash::HashSet<_> =
        covered.map(|(prefix, _)| IpNet::new_assert(prefix.addr(), length).trunc()).collect();
    let addresses = ((10u32 << 24)..(127 << 24)).step_by(1 << host_bits);
    let candidates = addresses.map(|address| IpNet::new_assert(Ipv4Addr::from_bits(address).into(), length));
    let prefixes = candidates.filter(|prefix| !used.contains(prefix)).take(names.len()).collect_vec();
    if prefixes.len() < names.len() {
        return Err(ParseError::new(
            None,
            format!("the table leaves no free /{length} for the demands of each router"),
        ));
    }
    for (name, prefix) in names.iter().zip(&prefixes) {
        assumptions.record_value("prefix", "one for each router", format!("router {name}"), prefix);
    }
    Ok(prefixes)
}

/// Maps each origin AS to its routers. One that has none is omitted from an AS graph, and otherwise gets a pseudorandom router.
pub(crate) fn assign_origins(
    table: &PrefixTable,
    graph: &Graph,
    names: &[String],
    assumptions: &mut Assumptions,
) -> Result<Originations, ParseError> {
    let is_as_graph = graph.is_as_graph();
    let mut nodes = graph.nodes.iter().zip(0..).filter_map(|(node, index)| Some((node.asn?, index))).into_group_map();
    let mut originations = Originations::new();
    for &(prefix, asn) in table {
        if is_as_graph && !nodes.contains_key(&asn) {
            assumptions.record_omission("the origin AS is not in the graph", format!("prefix {prefix} of AS{asn}"));
            continue;
        }
        let origins = nodes.entry(asn).or_insert_with(|| {
            let subject = format!("origin AS{asn}");
            let node = (hash_text(&subject) % names.len() as u64) as usize;
            assumptions.record_value("router", "no router has the AS number: chosen by hash", subject, &names[node]);
            vec![node]
        });
        originations.extend(origins.iter().map(|&node| (prefix, node)));
    }
    if originations.is_empty() {
        return Err(ParseError::new(None, "the table has no prefix whose origin is in the topology"));
    }
    Ok(originations)
}

pub(crate) fn format_destinations(
    originations: &Originations,
    names: &[String],
    assumptions: &mut Assumptions,
) -> String {
    assumptions.record_value("class", "none in the file", "every destination".to_owned(), "customer");
    let rows = originations.iter().map(|&(prefix, node)| format!("{prefix},{},customer,\n", names[node]));
    std::iter::once("prefix,router,class,med\n".to_owned()).chain(rows).collect()
}
