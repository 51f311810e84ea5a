//! The routes that an overlay ranks otherwise although no rule has changed.

use super::arcs::is_usable;
use super::{ArcChange, Difference, ListDifference};
use crate::Model;
use crate::model::Change;
use crate::table::FIRST_ARC_SLOT;
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_network::{DestinationId, RouterId};
use smallvec::SmallVec;
use std::sync::Arc;

/// The routes of an origin are withdrawn if its exits have other distances at more than one router in this many.
const MAX_MOVED_FRACTION: usize = 16;

/// What other IGP distances do to the routes of one origin.
#[derive(Clone, Copy)]
enum DistanceEffect {
    None,
    /// The index of the slot that has the sessions of the routers with another distance.
    Sessions(u32),
    All,
}

impl Difference<'_> {
    /// Adds the sessions that give a route of each of `destinations` another IGP distance in `model`, or else its origins.
    pub(super) fn add_distance_changes(&mut self, change: &Change, model: &Model, destinations: &[DestinationId]) {
        let (old_network, network) = (change.old.network(), model.network());
        let overlays = change.old.bindings().overlay().zip(model.bindings().find_session_overlay());
        let Some((old, new)) =
            overlays.filter(|(old, new)| !Arc::ptr_eq(&old.igp, &new.igp) && !new.overlay.has_add_path)
        else {
            return;
        };
        let has_same_routers = old_network.router_count() == network.router_count()
            && old_network.list_routers().all(|router| change.translation.find_new_router(router) == Some(router));
        let list_sessions = |receiver| {
            let arcs = (FIRST_ARC_SLOT..).zip(network.get_incoming_arcs(receiver));
            let sessions = arcs.filter(|&(_, &arc)| network.is_session(arc) && is_usable(model, arc));
            sessions.map(move |(slot, &arc)| ArcChange::new(model, arc, slot))
        };
        // Most origins have the same routers.
        let (mut effects, mut slots) = (vec![None; network.router_count()], HashMap::default());
        let mut find_effect = |origin: RouterId, lists: &mut ListDifference| {
            if !has_same_routers {
                return DistanceEffect::All;
            }
            let moved = new
                .list_exits(network, origin)
                .into_iter()
                .flat_map(|exit| old.igp.load_tree(exit).list_distance_differences(new.igp.load_tree(exit)));
            let max_count = network.router_count() / MAX_MOVED_FRACTION + 2;
            match moved.unique().take(max_count + 1).sorted_unstable().collect_vec() {
                routers if routers.is_empty() => DistanceEffect::None,
                routers if routers.len() > max_count => DistanceEffect::All,
                routers => DistanceEffect::Sessions(*slots.entry(routers).or_insert_with_key(|routers| {
                    lists.add_slot(routers.iter().copied().flat_map(list_sessions).collect())
                })),
            }
        };
        for (class, (&destination, changed)) in destinations.iter().zip(&mut self.origins).enumerate() {
            metaroute_policy::poll_cancellation();
            let origins = network.get_originations(destination).iter().map(|origination| origination.router);
            let mut class_slots = SmallVec::<[_; 4]>::new();
            for origin in origins.filter(|&origin| network.is_router_live(origin)) {
                match *effects[origin.index()].get_or_insert_with(|| find_effect(origin, &mut self.lists)) {
                    DistanceEffect::Sessions(slot) if !class_slots.contains(&slot) => class_slots.push(slot),
                    DistanceEffect::All if !changed.contains(&origin) => changed.push(origin),
                    _ => {}
                }
            }
            class_slots.into_iter().for_each(|slot| self.lists.add_class_slot(class, slot));
        }
    }

    /// Under `within`, a change of one route from an external router can eliminate or restore any other to that destination. With
    /// add-path it can change what any session offers. So this adds all their origins to the changed ones.
    pub(super) fn add_rival_origins(&mut self, change: &Change, destinations: &[DestinationId]) {
        let sides = [change.old.bindings(), &change.new.bindings];
        let [old, new] = sides.map(|side| side.find_eliminating_overlay().or(side.find_add_path_overlay()));
        let (Some(overlay), network) =
            (change.new.bindings.overlay().filter(|_| old.or(new).is_some()), &change.new.network)
        else {
            return;
        };
        let has_add_path = sides.iter().any(|side| side.find_add_path_overlay().is_some());
        let is_comparable = old.zip(new).is_some_and(|(old, new)| {
            (&old.overlay, old.uses_sessions) == (&new.overlay, new.uses_sessions)
                && change.translation.is_identity()
                && match has_add_path {
                    true => old.igp.has_same_costs(&new.igp) && old.has_same_visibility(new),
                    false => old.igp.has_same_partitions(&new.igp),
                }
        });
        let get_sender = |&ArcChange { receiver, slot, .. }| {
            network.get_sender(network.get_incoming_arcs(receiver)[(slot - FIRST_ARC_SLOT) as usize])
        };
        let senders: Vec<HashSet<_>> =
            self.arcs.guards.iter().map(|guard| guard.changes.iter().map(get_sender).collect()).collect();
        for (index, (&destination, changed)) in destinations.iter().zip(&mut self.origins).enumerate() {
            let origins = network.get_originations(destination).iter().map(|origination| origination.router);
            let rivals = origins.filter(|&origin| has_add_path || overlay.is_external(origin));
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
