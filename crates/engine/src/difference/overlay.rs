//! The routes that an overlay ranks otherwise although no rule has changed.

use super::{ArcChange, Difference};
use crate::model::Change;
use crate::table::FIRST_ARC_SLOT;
use foldhash::HashSet;
use itertools::Itertools;
use metaroute_network::{Bindings, DestinationId, RouterId};
use smallvec::SmallVec;

/// Adds to the changed `origins` of each of `destinations` those whose routes can leave at an exit with other IGP distances.
pub(super) fn add_moved_exits(
    change: &Change,
    destinations: &[DestinationId],
    origins: &mut [SmallVec<[RouterId; 2]>],
) {
    let (old_network, network) = (change.old.network(), &change.new.network);
    let Some((old, new)) = change.old.bindings().overlay().zip(change.new.bindings.find_session_overlay()) else {
        return;
    };
    if std::sync::Arc::ptr_eq(&old.igp, &new.igp) {
        return;
    }
    let has_same_routers = old_network.router_count() == network.router_count()
        && old_network.list_routers().all(|router| change.translation.find_new_router(router) == Some(router));
    let has_moved = |exit| !has_same_routers || !old.igp.load_tree(exit).has_same_distances(new.igp.load_tree(exit));
    let has_moved_exit = |origin| match new.is_external(origin) {
        true => network.get_incoming_arcs(origin).iter().any(|&arc| has_moved(network.get_sender(arc))),
        false => has_moved(origin),
    };
    let mut results = vec![None; network.router_count()];
    for (&destination, changed) in destinations.iter().zip(origins) {
        metaroute_policy::poll_cancellation();
        for origin in network.get_originations(destination).iter().map(|origination| origination.router) {
            if network.is_router_live(origin)
                && *results[origin.index()].get_or_insert_with(|| has_moved_exit(origin))
                && !changed.contains(&origin)
            {
                changed.push(origin);
            }
        }
    }
}

impl Difference<'_> {
    /// Under `within`, a change of one route from an external router can eliminate or restore any other to that destination. So
    /// this adds all their origins to the changed ones.
    pub(super) fn add_rival_origins(&mut self, change: &Change, destinations: &[DestinationId]) {
        let [old, new] = [change.old.bindings(), &change.new.bindings].map(Bindings::find_eliminating_overlay);
        let (Some(overlay), network) =
            (change.new.bindings.overlay().filter(|_| old.or(new).is_some()), &change.new.network)
        else {
            return;
        };
        let is_comparable = old.zip(new).is_some_and(|(old, new)| {
            let has_same_partition = |router| old.igp.get_partition(router) == new.igp.get_partition(router);
            old.overlay == new.overlay
                && change.translation.is_identity()
                && network.list_routers().all(has_same_partition)
        });
        let get_sender = |&ArcChange { receiver, slot, .. }| {
            network.get_sender(network.get_incoming_arcs(receiver)[(slot - FIRST_ARC_SLOT) as usize])
        };
        let senders: Vec<HashSet<_>> =
            self.arcs.guards.iter().map(|guard| guard.changes.iter().map(get_sender).collect()).collect();
        for (index, (&destination, changed)) in destinations.iter().zip(&mut self.origins).enumerate() {
            let origins = network.get_originations(destination).iter().map(|origination| origination.router);
            let rivals = origins.filter(|&origin| overlay.is_external(origin));
            let has_changed_arc = |origin| {
                self.open_guards.get_guards(index).iter().any(|&guard| senders[guard as usize].contains(&origin))
            };
            if !is_comparable
                || self.lists.has_changed_facts(index)
                || !changed.is_empty()
                || rivals.clone().any(has_changed_arc)
            {
                let added =
                    rivals.filter(|origin| network.is_router_live(*origin) && !changed.contains(origin)).collect_vec();
                changed.extend(added);
            }
        }
    }
}
