//! The prefixes that a sweep judges, with the destination by which each version forwards their packets.

use super::side::{BASE, CHANGE, Version};
use crate::assertions::Checks;
use crate::diff::match_destination;
use crate::prefix_tree::{PrefixTree, find_covering_destinations};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::DestinationId;

#[derive(Clone, Copy)]
pub(super) struct Member {
    pub(super) prefix: IpNet,
    /// Of the change. It is the longest match if the change removes `prefix`.
    pub(super) destination: DestinationId,
    pub(super) base_destination: Option<DestinationId>,
    is_removed: bool,
}

impl Member {
    pub(super) fn get_destination(&self, side: usize) -> Option<DestinationId> {
        if side == CHANGE { Some(self.destination) } else { self.base_destination }
    }

    /// Returns whether the check at `index` applies. `get_checks` takes the index of a side.
    pub(super) fn is_checked<'a>(&self, index: usize, get_checks: impl Fn(usize) -> &'a Checks) -> bool {
        match self.base_destination.filter(|_| self.is_removed) {
            None => get_checks(CHANGE).applies_to(index, self.destination),
            Some(id) => {
                get_checks(BASE).applies_to(index, id) || get_checks(CHANGE).applies_to(index, self.destination)
            }
        }
    }
}

/// `destinations` are those of the change.
pub(super) fn list_members(versions: &[Version], destinations: &[DestinationId]) -> Vec<Member> {
    let (network, base) =
        (versions[CHANGE].0.model().network(), versions.get(BASE).map(|(base, _)| base.model().network()));
    let create_member = |&destination: &DestinationId| Member {
        prefix: network.get_prefix(destination),
        destination,
        base_destination: base.and_then(|base| match_destination(network, destination, base)),
        is_removed: false,
    };
    destinations.iter().map(create_member).collect()
}

/// Adds the prefixes of the base's simulation that the change removes, if their packets still have a match. Leaves out each
/// prefix whose addresses all belong to longer ones of either version.
pub(super) fn add_removed_prefixes(versions: &[Version], members: &mut Vec<Member>) {
    let network = versions[CHANGE].0.model().network();
    let Some((base, _)) = versions.get(BASE).filter(|(base, _)| !base.model().network().shares_state_with(network))
    else {
        return;
    };
    let base_network = base.model().network();
    let removed = base_network
        .list_destinations()
        .filter(|&id| match_destination(base_network, id, network).is_none())
        .collect_vec();
    let prefixes = network.prefixes().iter().copied().chain(removed.iter().map(|&id| base_network.get_prefix(id)));
    let has_packets = PrefixTree::new(&prefixes.collect_vec()).has_packets;
    members.retain(|member| has_packets[member.destination as usize]);
    for (&id, &has_packets) in removed.iter().zip(&has_packets[network.destination_count()..]) {
        let prefix = base_network.get_prefix(id);
        let destination =
            find_covering_destinations(network, prefix).next().filter(|_| has_packets && base.get_class(id).is_some());
        members.extend(destination.map(|destination| Member {
            prefix,
            destination,
            base_destination: Some(id),
            is_removed: true,
        }));
    }
}
