//! The links of two inventories correspond by their ends, and parallel links by [`match_bundles`].

use metaroute_network::{ArcId, LINK_ID_COLUMN, Network, match_bundles};

/// Returns whether every router and every arc has the same id as its counterpart.
pub(crate) fn has_same_links(networks @ [old, new]: [&Network; 2]) -> bool {
    let keeps_order = |bundle: &[ArcId]| {
        let count_kept = || match_bundles(networks, [bundle; 2]).pairs.iter().filter(|[old, new]| old == new).count();
        bundle.len() == 1 || count_kept() == bundle.len()
    };
    old.shares_link_attributes_with(new) || (old.has_same_topology(new) && new.list_bundles().all(keeps_order))
}

/// Returns the arc of `other` that is the same direction of the same link as `arc` of `network`.
pub(crate) fn match_arc(network: &Network, arc: ArcId, other: &Network) -> Option<ArcId> {
    if network.shares_link_attributes_with(other) {
        return Some(arc);
    }
    let bundles =
        [network.find_arcs(network.get_receiver(arc), network.get_sender(arc)), other.find_bundle(network, arc)];
    match_bundles([network, other], bundles).pairs.into_iter().find_map(|[own, other]| (own == arc).then_some(other))
}

/// Returns a warning if the rows of some parallel links do not show which link of the base they are.
pub(crate) fn describe_ambiguous_links(networks @ [old, new]: [&Network; 2]) -> Option<String> {
    let bundles = new.list_bundles().take_while(|_| !old.shares_link_attributes_with(new));
    let mut ambiguous = bundles.filter(|bundle| {
        new.get_receiver(bundle[0]) < new.get_sender(bundle[0])
            && match_bundles(networks, [old.find_bundle(new, bundle[0]), bundle]).is_ambiguous()
    });
    let arc = ambiguous.next()?[0];
    let [router, neighbor] = [new.get_receiver(arc), new.get_sender(arc)].map(|router| new.get_router_name(router));
    let others = Some(ambiguous.count()).filter(|&count| count > 0).map(|count| format!(" (and {count} more pairs)"));
    Some(format!(
        "the edited parallel links of {router} and {neighbor}{} do not show which link of the base they are, so they \
         count as new links; first give them a `{LINK_ID_COLUMN}`, in a change of its own",
        others.unwrap_or_default()
    ))
}
