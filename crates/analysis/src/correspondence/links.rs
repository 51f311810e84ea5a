//! Matches the links of two inventories by their ends, and parallel links by their cells. The order of rows has no effect.

use itertools::{EitherOrBoth, Itertools};
use metaroute_network::{ArcId, Network};
use smallvec::SmallVec;
use std::cmp::Reverse;

/// An edit of the routing leaves these unchanged.
const PHYSICAL_COLUMNS: [&str; 2] = ["bandwidth_mbps", "delay_us"];

/// The cells of a link in both directions, by column, with one of its arcs.
type Link<'a> = (Vec<[Option<&'a str>; 2]>, ArcId);

/// Returns the arcs, grouped by receiver and sender.
pub(crate) fn list_bundles(network: &Network) -> impl Iterator<Item = &[ArcId]> {
    network.list_routers().flat_map(|router| {
        network
            .get_incoming_arcs(router)
            .chunk_by(|&left, &right| network.get_sender(left) == network.get_sender(right))
    })
}

/// Returns whether every router and every arc has the same id as its counterpart.
pub(crate) fn has_same_links(networks @ [old, new]: [&Network; 2]) -> bool {
    let keeps_order = |bundle| match_bundles(networks, [bundle; 2]).iter().all(|[old, new]| old == new);
    old.shares_attributes_with(new) || (old.has_same_topology(new) && list_bundles(new).all(keeps_order))
}

/// Returns the arc of `other` that is the same direction of the same link as `arc` of `network`.
pub(crate) fn match_arc(network: &Network, arc: ArcId, other: &Network) -> Option<ArcId> {
    if network.shares_attributes_with(other) {
        return Some(arc);
    }
    let ends = [network.get_receiver(arc), network.get_sender(arc)];
    let [receiver, sender] = ends.map(|router| other.find_router(network.get_router_name(router)));
    let bundles = [network.find_arcs(ends[0], ends[1]), other.find_arcs(receiver?, sender?)];
    match_bundles([network, other], bundles).into_iter().find_map(|[own, other]| (own == arc).then_some(other))
}

/// Pairs as many arcs of `bundles`, which have the same ends, as the smaller has. The most similar links are paired first.
/// Exchanging the two networks, or the two directions, gives the same pairs.
pub(crate) fn match_bundles(networks: [&Network; 2], bundles: [&[ArcId]; 2]) -> SmallVec<[[ArcId; 2]; 2]> {
    if bundles[0].len() * bundles[1].len() <= 1 {
        return bundles[0].iter().zip(bundles[1]).map(|(&own, &other)| [own, other]).collect();
    }
    let inventories = networks.map(Network::without_events);
    let columns = inventories.iter().flat_map(|inventory| {
        let [_, (_, link_columns), _] = inventory.list_columns();
        link_columns
    });
    let columns = columns.map(|column| column.to_lowercase()).sorted().dedup().collect_vec();
    let [own, others] =
        [0, 1].map(|side| bundles[side].iter().map(|&arc| read_link(&inventories[side], &columns, arc)).sorted());
    let (mut pairs, mut edited) = (SmallVec::new(), [Vec::new(), Vec::new()]);
    for links in own.merge_join_by(others, |own, other| own.0.cmp(&other.0)) {
        match links {
            EitherOrBoth::Both(own, other) => pairs.push([own.1, other.1]),
            EitherOrBoth::Left(link) => edited[0].push(link),
            EitherOrBoth::Right(link) => edited[1].push(link),
        }
    }
    let mut is_paired = edited.each_ref().map(|links| vec![false; links.len()]);
    let candidates = (0..edited[0].len()).cartesian_product(0..edited[1].len());
    for (own, other) in candidates.sorted_by_cached_key(|&(own, other)| {
        Reverse(count_equal_cells(&columns, [&edited[0][own], &edited[1][other]]))
    }) {
        if !is_paired[0][own] && !is_paired[1][other] {
            (is_paired[0][own], is_paired[1][other]) = (true, true);
            pairs.push([edited[0][own].1, edited[1][other].1]);
        }
    }
    pairs
}

fn read_link<'a>(network: &'a Network, columns: &[String], arc: ArcId) -> Link<'a> {
    // Router ids are in name order, so both networks choose the same direction.
    let forward = if network.get_receiver(arc) > network.get_sender(arc) { arc.reverse() } else { arc };
    (
        columns
            .iter()
            .map(|column| [forward, forward.reverse()].map(|arc| network.get_link_attribute(arc, column)))
            .collect(),
        arc,
    )
}

/// Counts the equal cells in `link_number`, in identifiers, in [`PHYSICAL_COLUMNS`] and in the other columns.
fn count_equal_cells(columns: &[String], [own, other]: [&Link; 2]) -> [usize; 4] {
    let mut counts = [0; 4];
    for (column, cells, _) in itertools::izip!(columns, &own.0, &other.0).filter(|(_, own, other)| own == other) {
        let Some(cell) = cells[0].or(cells[1]) else { continue };
        let index = match column.as_str() {
            "link_number" => 0,
            "relation" => 3,
            column if PHYSICAL_COLUMNS.contains(&column) => 2,
            column
                if column.split('_').any(|word| ["id", "circuit"].contains(&word)) || cell.parse::<f64>().is_err() =>
            {
                1
            }
            _ => 3,
        };
        counts[index] += 1;
    }
    counts
}
