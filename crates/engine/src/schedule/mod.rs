//! The order in which routers advertise. It changes only the amount of work, never the stable state.
//!
//! A router advertises all its changed lanes at once, so the aim is that it does so after its next hops in as many
//! lanes as possible. The order is learned from the routes to a few sample destinations. See `journal/schedule.md`.

mod groups;
mod levels;
mod phase;

pub(crate) use groups::{ForwardingTree, compute_mean_loads, order_by_topology};
pub(crate) use phase::{ASCENT_PHASE, GroupPhases, LAST_PHASE, Phase, TRANSIT_PHASE};

use metaroute_network::{Network, RouterId};

/// The number of destinations that the schedule is learned from.
pub(crate) const SAMPLE_COUNT: usize = 24;

pub(crate) struct Schedule {
    /// The *inner* groups, then the levels, then the transit group, which may be empty.
    pub(crate) groups: Vec<Vec<RouterId>>,
    pub(crate) level_count: usize,
}

impl Schedule {
    /// `routers` are in breadth-first order. `dense_arcs` has the sender and the receiver of each arc over which the policy
    /// lets many routes of the samples pass.
    pub(crate) fn learn(
        network: &Network,
        mut routers: Vec<RouterId>,
        mut trees: Vec<ForwardingTree>,
        dense_arcs: Vec<[RouterId; 2]>,
    ) -> Self {
        let (levels, mut is_inner) = (levels::find_levels(&routers, dense_arcs), vec![true; routers.len()]);
        levels.iter().flatten().for_each(|&router| is_inner[router.index()] = false);
        routers.retain(|&router| is_inner[router.index()]);
        for (router, next_hop) in trees.iter_mut().flat_map(|tree| tree.iter_mut().enumerate()) {
            next_hop.take_if(|next_hop| !is_inner[router] || !is_inner[next_hop.index()]);
        }
        let (mut groups, level_count) = (groups::learn_groups(network, (&routers, &is_inner), &trees), levels.len());
        let transit_index = groups.len() - 1;
        groups.splice(transit_index..transit_index, levels);
        Self { groups, level_count }
    }

    pub(crate) fn to_roles(&self) -> GroupRoles {
        GroupRoles { transit_group: self.groups.len() - 1, level_count: self.level_count }
    }
}

/// Tells the kinds of the groups of a [`Schedule`] by their indexes.
#[derive(Clone, Copy)]
pub(crate) struct GroupRoles {
    transit_group: usize,
    pub(crate) level_count: usize,
}

impl GroupRoles {
    pub(crate) fn get_phases(self, group: usize) -> GroupPhases {
        match self.find_level(group) {
            Some(_) => GroupPhases::LEVEL,
            None if group == self.transit_group => GroupPhases::TRANSIT,
            None => GroupPhases::INNER,
        }
    }

    /// Whether a router of the group `sender` offers its routes to the group `receiver` only once its own has settled.
    pub(crate) fn is_deferred(self, sender: usize, receiver: usize) -> bool {
        let is_transit = sender == self.transit_group;
        is_transit && receiver != sender || self.find_level(receiver) > self.find_level(sender)
    }

    fn find_level(self, group: usize) -> Option<usize> {
        group.checked_sub(self.transit_group - self.level_count).filter(|&level| level < self.level_count)
    }
}
