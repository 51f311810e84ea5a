//! The failures that change what routers hear under add-path: which routes `within` eliminates, or which exits they hear at all.

use super::Failure;
use crate::Model;
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_network::{DestinationId, MutableIgp, RouterId, SessionRole};

/// Returns, for each of `failures`, those of the sorted `destinations` whose routes only a model with that failure can give.
pub(super) fn list_reheard_destinations(
    model: &Model,
    destinations: &[DestinationId],
    failures: &[&Failure],
) -> Vec<Vec<DestinationId>> {
    let (network, bindings) = (model.network(), model.bindings());
    let Some(bound) = bindings.overlay().filter(|bound| bound.overlay.has_add_path && bound.depends_on_failures())
    else {
        return vec![Vec::new(); failures.len()];
    };
    if bound.uses_sessions {
        return vec![destinations.to_vec(); failures.len()];
    }
    // A failure only removes routes that eliminate others.
    let eliminating =
        destinations.iter().copied().filter(|&id| !model.find_eliminated_arcs(id).is_empty()).collect_vec();
    let mut entering_arcs = HashMap::<_, Vec<_>>::default();
    for &destination in &eliminating {
        network
            .list_entering_arcs(bindings, destination)
            .for_each(|arc| entering_arcs.entry(arc).or_default().push(destination));
    }
    let is_reflector = |&router: &RouterId| {
        network.get_incoming_arcs(router).iter().any(|&arc| network.find_session_role(arc) == Some(SessionRole::Client))
    };
    let mut partitions = MutableIgp::from_partitions(&bound.igp);
    let mut list_destinations = |failure: &Failure| {
        partitions.fail_arcs(failure.list_arcs(network));
        let mut changes = partitions.list_changes();
        let splits_igp =
            changes.any(|(change, [_, distance])| distance.is_none() && !failure.routers.contains(&change.router));
        if bound.may_use_sessions() && (splits_igp || failure.routers.iter().any(is_reflector)) {
            return destinations.to_vec();
        } else if splits_igp {
            return eliminating.clone();
        }
        let destinations = failure.list_arcs(network).filter_map(|arc| entering_arcs.get(&arc)).flatten();
        destinations.copied().sorted_unstable().dedup().collect()
    };
    failures.iter().map(|failure| list_destinations(failure)).collect()
}
