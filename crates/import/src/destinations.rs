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

/// Returns a /24 in 10.0.0.0/8, or a longer prefix if there are more than 65,536 routers.
pub(crate) fn get_router_prefix(node: usize, node_count: usize) -> IpNet {
    let host_bits = 24u32.saturating_sub(node_count.next_power_of_two().ilog2()).min(8);
    IpNet::new_assert(Ipv4Addr::from_bits((10 << 24) + ((node as u32) << host_bits)).into(), 32 - host_bits as u8)
}

pub(crate) fn assign_prefixes(names: &[String], assumptions: &mut Assumptions) -> Originations {
    let assign_prefix = |(node, name)| {
        let prefix = get_router_prefix(node, names.len());
        assumptions.record_value("prefix", "one for each router", format!("router {name}"), prefix);
        (prefix, node)
    };
    names.iter().enumerate().map(assign_prefix).collect()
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
