//! Which two failures can interact in a lane.
//!
//! The *footprint* of a failure is the set of routers whose route or whose packets' path it may change. Suppose that two
//! footprints are disjoint and not adjacent, and that neither has an end of an arc of the other failure. Under both failures,
//! each router then has the same offers as under one of them, or under none. The state in which each router keeps that route is
//! therefore stable, and it is the only stable state. This needs no isotonicity.

use super::{Failure, LaneEffect, PairBlock};
use crate::simd::{LANE_COUNT, LaneMask, iterate_lanes};
use itertools::Itertools;
use metaroute_network::{Network, RouterId};

/// Some lanes for each index, with the indexes that have any.
struct SparseLanes {
    lanes: Vec<LaneMask>,
    indexes: Vec<u32>,
}

impl SparseLanes {
    fn new(length: usize) -> Self {
        Self { lanes: vec![0; length], indexes: Vec::new() }
    }

    /// Returns those of `lanes` that are new.
    #[inline]
    fn insert(&mut self, index: u32, lanes: LaneMask) -> LaneMask {
        let old = self.lanes[index as usize];
        if old == 0 && lanes != 0 {
            self.indexes.push(index);
        }
        self.lanes[index as usize] = old | lanes;
        lanes & !old
    }

    fn drain(&mut self) -> impl Iterator<Item = (u32, LaneMask)> {
        self.indexes.drain(..).map(|index| (index, std::mem::take(&mut self.lanes[index as usize])))
    }
}

#[derive(Clone, Default)]
struct Footprint {
    routers: Vec<(RouterId, LaneMask)>,
    /// The number of routers in each lane.
    sizes: [u32; LANE_COUNT],
    /// The failed routers and the ends of the failed arcs.
    ends: Vec<RouterId>,
}

/// A failure whose footprint has some router in `lanes`.
#[derive(Clone, Copy)]
struct Member {
    failure_index: u32,
    lanes: LaneMask,
    /// The size of its smallest footprint in any lane that has one.
    min_size: u32,
}

pub(super) struct Footprints<'a> {
    network: &'a Network,
    /// By failure.
    items: Vec<Footprint>,
    /// By router, each in ascending order of `min_size`.
    members: Vec<Vec<Member>>,
    /// By router: the failures that have it among their `ends`.
    incident_failures: Vec<Vec<u32>>,
    /// These three are empty between calls.
    routers: SparseLanes,
    nearby_routers: SparseLanes,
    partners: SparseLanes,
}

impl<'a> Footprints<'a> {
    /// `effects` has the effect of each of `failures`, with the routers whose weight it may change.
    pub(super) fn new<'b>(
        block: &PairBlock<'a>,
        failures: &[&Failure],
        effects: impl Iterator<Item = (&'b LaneEffect, &'b [(RouterId, LaneMask)])>,
    ) -> Self {
        let network = block.simulation.model().network();
        let mut footprints = Self {
            network,
            items: Vec::with_capacity(failures.len()),
            members: vec![Vec::new(); network.router_count()],
            incident_failures: vec![Vec::new(); network.router_count()],
            routers: SparseLanes::new(network.router_count()),
            nearby_routers: SparseLanes::new(network.router_count()),
            partners: SparseLanes::new(failures.len()),
        };
        let origins = block.list_origins();
        for (failure, (effect, reranked_routers)) in failures.iter().zip(effects) {
            footprints
                .add_upstream_routers(block, effect.list_routers(network).chain(reranked_routers.iter().copied()));
            // Whether a prefix loses all of its origins depends on both failures, however far apart those are.
            let failed_origins = origins.iter().filter(|(router, _)| failure.routers.contains(router));
            let failed_lanes = failed_origins.fold(0, |union, &(_, lanes)| union | lanes);
            for &(router, lanes) in origins.iter().take_while(|_| failed_lanes != 0) {
                footprints.routers.insert(router.0, block.extend_lanes(lanes & failed_lanes));
            }
            footprints.push_footprint(failure);
        }
        footprints.members.iter_mut().for_each(|members| members.sort_unstable_by_key(|member| member.min_size));
        footprints
    }

    /// Adds to `self.routers` the `changed` routers, and those whose packets pass one of them with no failure.
    fn add_upstream_routers(&mut self, block: &PairBlock, changed: impl Iterator<Item = (RouterId, LaneMask)>) {
        let added = changed.map(|(router, lanes)| (router, self.routers.insert(router.0, block.extend_lanes(lanes))));
        let mut stack = added.filter(|&(_, lanes)| lanes != 0).collect_vec();
        while let Some((router, lanes)) = stack.pop() {
            for &arc in self.network.get_incoming_arcs(router) {
                let neighbor = self.network.get_sender(arc);
                let lanes = self.routers.insert(neighbor.0, lanes & block.forwarding_lanes[arc.reverse().index()]);
                stack.extend((lanes != 0).then_some((neighbor, lanes)));
            }
        }
    }

    /// Makes `self.routers` the footprint of `failure`, which is the next one.
    fn push_footprint(&mut self, failure: &Failure) {
        let (failure_index, mut sizes) = (self.items.len() as u32, [0; LANE_COUNT]);
        let routers = self.routers.drain().map(|(router, lanes)| (RouterId(router), lanes)).collect_vec();
        for &(_, lanes) in &routers {
            sizes.iter_mut().enumerate().for_each(|(lane, size)| *size += lanes >> lane & 1);
        }
        let min_size = sizes.into_iter().filter(|&size| size > 0).min().unwrap_or(0);
        for &(router, lanes) in &routers {
            self.members[router.index()].push(Member { failure_index, lanes, min_size });
        }
        let ends = failure.list_arcs(self.network).map(|arc| self.network.get_receiver(arc));
        let ends = ends.chain(failure.routers.iter().copied()).sorted_unstable().dedup().collect_vec();
        ends.iter().for_each(|router| self.incident_failures[router.index()].push(failure_index));
        self.items.push(Footprint { routers, sizes, ends });
    }

    /// Returns the lanes in which the failure at `index` has a footprint.
    pub(super) fn find_lanes(&self, index: usize) -> LaneMask {
        self.items[index].sizes.iter().enumerate().map(|(lane, &size)| LaneMask::from(size > 0) << lane).sum()
    }

    /// Returns each failure with the lanes in which it can interact with the one of `firsts`, and has the smaller footprint
    /// or else the lower index. `firsts` has indexes of failures, with disjoint lanes.
    pub(super) fn list_partners(&mut self, firsts: impl Iterator<Item = (usize, LaneMask)>) -> Vec<(usize, LaneMask)> {
        let (mut first_sizes, mut first_indexes) = ([0; LANE_COUNT], [0; LANE_COUNT]);
        for (index, first_lanes) in firsts {
            let Footprint { routers, sizes, ends } = &self.items[index];
            iterate_lanes(first_lanes)
                .for_each(|lane| (first_sizes[lane], first_indexes[lane]) = (sizes[lane], index as u32));
            routers.iter().for_each(|&(router, lanes)| _ = self.routers.insert(router.0, lanes & first_lanes));
            ends.iter().for_each(|router| _ = self.nearby_routers.insert(router.0, first_lanes));
        }
        for (router, lanes) in self.routers.drain() {
            self.incident_failures[router as usize].iter().for_each(|&index| _ = self.partners.insert(index, lanes));
            self.nearby_routers.insert(router, lanes);
            for &arc in self.network.get_incoming_arcs(RouterId(router)) {
                self.nearby_routers.insert(self.network.get_sender(arc).0, lanes);
            }
        }
        let max_size = first_sizes.into_iter().max().unwrap_or(0);
        for (router, lanes) in self.nearby_routers.drain() {
            for member in self.members[router as usize].iter().take_while(|member| member.min_size <= max_size) {
                self.partners.insert(member.failure_index, member.lanes & lanes);
            }
        }
        let retain_smaller_lanes = |(index, lanes): (u32, LaneMask)| {
            let sizes = &self.items[index as usize].sizes;
            let is_smaller = |lane: usize| sizes[lane] < first_sizes[lane] + u32::from(index < first_indexes[lane]);
            let smaller_lanes = (0..LANE_COUNT).fold(0, |lanes, lane| lanes | LaneMask::from(is_smaller(lane)) << lane);
            Some((index as usize, lanes & smaller_lanes)).filter(|&(_, lanes)| lanes != 0)
        };
        self.partners.drain().filter_map(retain_smaller_lanes).collect()
    }
}
