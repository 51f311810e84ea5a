//! Random networks.

use std::fmt::Write;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{NetworkFiles, quote_ambiguous_file};
use metaroute_policy::Scope;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom, index};

use crate::{Schema, TestRng};

/// The size and structure of a random network. Its routers are named `n0`, `n1` and so on.
#[derive(Clone, Copy, Debug)]
pub struct NetworkShape {
    /// At least 2.
    pub router_count: usize,
    /// The links beyond a spanning forest. Some are parallel to others.
    pub extra_link_count: usize,
    /// The number of connected components.
    pub part_count: usize,
    /// Further links at router `n0`.
    pub hub_degree: usize,
    /// Whether the spanning forest consists of chains, which makes paths long.
    pub has_chains: bool,
    /// An upper bound, since random prefixes may coincide.
    pub destination_count: usize,
}

impl NetworkShape {
    /// Mostly small and connected; sometimes disconnected, with a hub of degree over 255 or over 64 destinations.
    pub fn generate(rng: &mut TestRng) -> Self {
        let size_index = rng.random_range(0..49) / 8;
        let router_count = rng.random_range(2..=[5, 10, 10, 25, 25, 70, 300][size_index]);
        Self {
            router_count,
            extra_link_count: rng.random_range(0..=router_count) * rng.random_range(0..=3),
            part_count: if rng.random_bool(0.15) { rng.random_range(1..=router_count / 2).min(3) } else { 1 },
            hub_degree: if rng.random_bool(0.05) { rng.random_range(240..300) } else { 0 },
            has_chains: rng.random_bool(0.2),
            destination_count: if rng.random_bool(0.12) { rng.random_range(40..150) } else { rng.random_range(1..12) },
        }
    }
}

/// The files of a random network that fits `schema`. Cells that could be one number, such as `2,200`, are quoted.
pub fn generate_network(rng: &mut TestRng, schema: &Schema, shape: NetworkShape) -> NetworkFiles {
    let mut routers = format_header("name", schema, Scope::Router) + "\n";
    for router in 0..shape.router_count {
        _ = writeln!(routers, "n{router}{}", generate_cells(rng, schema, Scope::Router));
    }
    let links = generate_links(rng, schema, shape);
    NetworkFiles {
        routers: quote_ambiguous_file(routers, &["name"]),
        links: quote_ambiguous_file(links, &["router", "neighbor"]),
        destinations: quote_ambiguous_file(generate_destinations(rng, schema, shape), &["prefix", "router"]),
        demands: None,
        sessions: None,
    }
}

fn format_header(required_columns: &str, schema: &Schema, scope: Scope) -> String {
    std::iter::once(required_columns).chain(schema.list_columns(scope).map(|column| column.name.as_str())).join(",")
}

fn generate_cells(rng: &mut TestRng, schema: &Schema, scope: Scope) -> String {
    schema.list_columns(scope).map(|column| format!(",{}", column.generate_cell(rng))).join("")
}

fn generate_links(rng: &mut TestRng, schema: &Schema, shape: NetworkShape) -> String {
    let reverse_columns: Vec<_> =
        schema.list_columns(Scope::Link).filter(|column| column.name != "relation" && rng.random_bool(0.4)).collect();
    let mut text = format_header("router,neighbor", schema, Scope::Link);
    _ = writeln!(text, "{}", reverse_columns.iter().map(|column| format!(",reverse_{}", column.name)).join(""));
    for mut ends in generate_edges(rng, shape) {
        ends.shuffle(rng);
        _ = write!(text, "n{},n{}{}", ends[0], ends[1], generate_cells(rng, schema, Scope::Link));
        for column in &reverse_columns {
            _ = write!(text, ",{}", if rng.random() { column.generate_cell(rng) } else { String::new() });
        }
        text.push('\n');
    }
    text
}

/// Two routers are in one connected component if their indexes are congruent modulo `shape.part_count`.
fn generate_edges(rng: &mut TestRng, shape: NetworkShape) -> Vec<[usize; 2]> {
    let stride = shape.part_count;
    let choose_earlier = |rng: &mut TestRng, router: usize| router - stride * rng.random_range(1..=router / stride);
    let mut edges: Vec<_> = (stride..shape.router_count)
        .map(|router| [router, if shape.has_chains { router - stride } else { choose_earlier(rng, router) }])
        .collect();
    for _ in 0..shape.extra_link_count {
        let [router, neighbor] = *edges.choose(rng).expect("router_count exceeds part_count");
        edges.push([router, if rng.random_bool(0.15) { neighbor } else { choose_earlier(rng, router) }]);
    }
    edges.extend((0..shape.hub_degree).map(|_| [stride * rng.random_range(1..=(shape.router_count - 1) / stride), 0]));
    edges.shuffle(rng);
    edges
}

/// Some prefixes repeat the originations of the previous one, so that they can share a class.
fn generate_destinations(rng: &mut TestRng, schema: &Schema, shape: NetworkShape) -> String {
    let mut text = format_header("prefix,router", schema, Scope::Origin) + "\n";
    let prefixes: Vec<_> = (0..shape.destination_count).map(|_| generate_prefix(rng)).unique().collect();
    let mut originations = Vec::new();
    for prefix in prefixes {
        if originations.is_empty() || rng.random_bool(0.75) {
            let origin_count = if rng.random() { 1 } else { rng.random_range(2..=shape.router_count.min(4)) };
            originations = (index::sample(rng, shape.router_count, origin_count).into_iter())
                .map(|router| format!("n{router}{}", generate_cells(rng, schema, Scope::Origin)))
                .collect();
        }
        for origination in &originations {
            _ = writeln!(text, "{prefix},{origination}");
        }
    }
    text
}

/// A prefix within `10.0.0.0/8` or `2001:db8::/32`.
pub(crate) fn generate_prefix(rng: &mut TestRng) -> IpNet {
    let (address, length) = if rng.random_bool(0.75) {
        (IpAddr::V4(Ipv4Addr::from_bits(10 << 24 | rng.random::<u32>() >> 8)), rng.random_range(16..=28))
    } else {
        (IpAddr::V6(Ipv6Addr::from_bits(0x2001_0db8 << 96 | rng.random::<u128>() >> 32)), rng.random_range(48..=64))
    };
    IpNet::new_assert(address, length).trunc()
}
