//! Finds the classes in which a failure has the same effect on two policies. A comparison need not judge those.

use super::failed_side::FailedSide;
use super::groups::Group;
use super::side::{BASE, CHANGE, Side};
use crate::forwarding::{PacketClassId, PathForest, Zones, list_dead_end_differences};
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use metaroute_network::RouterId;
use std::sync::Arc;

/// Where the paths of one group differ between the sides with no failure.
struct GroupDifference {
    /// By side.
    classes: [PacketClassId; 2],
    /// The routers whose paths may differ.
    differing_routers: FixedBitSet,
    /// The routers on those paths, on either side.
    visited_routers: FixedBitSet,
}

/// One entry for each group of a batch.
pub(super) struct IntactDifference(Vec<GroupDifference>);

impl IntactDifference {
    /// Returns `None` unless there are two `sides` that differ only in their policies, and not in `multipath`.
    pub(super) fn new(sides: &[Side], batch: &[Group]) -> Option<Self> {
        let [side, base] = sides else { return None };
        let network = Some(side.network()).filter(|_| Arc::ptr_eq(&side.index, &base.index))?;
        let [model, base_model] = [side, base].map(|side| side.classes.simulations[0].model());
        model.declarations().has_same_multipath(base_model.declarations()).then_some(())?;
        let (mut forest, mut zones) = (PathForest::new(network), Zones::new(network));
        let compare_group = |group: &Group| {
            let classes = [group.class, group.base_class?];
            let (forwardings, mut heads) =
                ([CHANGE, BASE].map(|index| sides[index].get_forwarding(classes[index])), Vec::new());
            for (view, base_view) in forwardings[CHANGE].tables.iter().zip_eq(&forwardings[BASE].tables) {
                view.table.for_each_differing_router(base_view.table, |router| heads.push(router));
                heads.extend(view.table.list_discard_differences(base_view.table));
                heads.extend(view.table.list_tie_differences(base_view.table).map(|arc| network.get_receiver(arc)));
            }
            heads.extend(list_dead_end_differences(forwardings.each_ref().map(|own| own.dead_ends)));
            let mut routers = Vec::new();
            let mut heads = heads.into_iter().sorted_unstable().dedup().collect_vec();
            Zones::add_branching_heads(&forwardings[CHANGE], &mut forest, &mut heads);
            forest.load_paths(&forwardings[CHANGE], &[]);
            zones.load_zones(&forwardings[CHANGE], &mut forest, &heads, |_| true);
            zones.visit_members(|router, _| routers.push(router));
            let mut visited_routers = FixedBitSet::new();
            for forwarding in &forwardings {
                forest.load_paths(forwarding, &routers);
                visited_routers.extend(forest.list_loaded_routers().iter().map(|&router| router.index()));
            }
            let differing_routers = routers.into_iter().map(|router| router.index()).collect();
            Some(GroupDifference { classes, differing_routers, visited_routers })
        };
        batch.iter().map(compare_group).collect::<Option<_>>().map(Self)
    }

    /// Returns the indexes of the groups in which the failure of `sides` may make them differ otherwise. `sides` forget its
    /// effect on the tables that none of those uses. No other group may be judged: it can share a table with a returned one.
    pub(super) fn discard_equal_effects(&self, sides: &mut [FailedSide]) -> Vec<usize> {
        let group_indexes = self.0.iter().positions(|group| group.may_change(sides)).collect_vec();
        for (side_index, side) in sides.iter_mut().enumerate() {
            side.retain_classes(group_indexes.iter().map(|&index| self.0[index].classes[side_index]));
        }
        group_indexes
    }
}

impl GroupDifference {
    /// Returns false only if the failure leaves the differing paths as they are, and makes no others differ.
    fn may_change(&self, sides: &[FailedSide]) -> bool {
        let [effects, base_effects] = [CHANGE, BASE].map(|index| sides[index].list_effects(self.classes[index]));
        if effects.ne(base_effects)
            || [CHANGE, BASE].iter().any(|&index| sides[index].has_dead_ends(self.classes[index]))
        {
            return true;
        }
        let (side, class) = (&sides[CHANGE], self.classes[CHANGE]);
        let mut routers = side.list_changed_routers(class).peekable();
        !self.differing_routers.is_empty() && routers.peek().is_some() && {
            let forwarding = side.get_forwarding(class);
            let joins_differing_path = |router: RouterId| {
                let mut next_hops =
                    forwarding.list_next_arcs(router).into_iter().map(|arc| forwarding.network.get_sender(arc));
                next_hops.any(|next_hop| self.differing_routers.contains(next_hop.index()))
            };
            routers.any(|router| self.visited_routers.contains(router.index()) || joins_differing_path(router))
        }
    }
}
