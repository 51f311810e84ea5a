//! Moves the demands whose path a failure changes.

use super::failed_side::FailedSide;
use super::groups::Group;
use super::loads::LoadChange;
use super::side::{BASE, CHANGE, Side};
use crate::PacketOutcome;
use crate::forwarding::{Forwarding, PacketClassId};
use crate::traffic::DemandIndex;
use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_network::{ArcId, Rate, RouterId};
use std::ops::Range;

/// The demands from one router to one group, as they are forwarded with no failure.
struct Flow {
    router: RouterId,
    rate: Rate,
    is_delivered: bool,
    /// Indexes into [`BatchTraffic::hops`].
    hops: Range<usize>,
}

/// The flows to one group that has demands.
struct GroupFlows {
    /// The index of the group in its batch.
    group_index: usize,
    class: PacketClassId,
    /// Sorted by router.
    flows: Vec<Flow>,
    /// Each router on the path of a flow, with the index of that flow. Sorted.
    visits: Vec<(RouterId, u32)>,
    visited_routers: FixedBitSet,
}

/// The traffic to one batch of groups on one side.
pub(super) struct BatchTraffic {
    groups: Vec<GroupFlows>,
    hops: Vec<(ArcId, Rate)>,
    /// By arc. All are zero between calls.
    rates: Vec<Rate>,
    /// The group index and router of each flow whose delivery the last [`Self::move_flows`] changed. Sorted.
    changed_flows: Vec<(usize, RouterId)>,
}

impl BatchTraffic {
    /// `side` must have no failure.
    pub(super) fn new(demands: &DemandIndex, side: &FailedSide, side_index: usize, batch: &[Group]) -> Self {
        let (own_network, mut hops) = (side.intact.network(), Vec::new());
        let list_flows = |(group_index, group): (usize, &Group)| {
            let class = group.get_class(side_index)?;
            let destinations = group.members.iter().filter_map(|member| member.get_own_destination(side_index));
            let demands = destinations.flat_map(|destination| demands.list_demands(destination.index()));
            let rates = demands.map(|(_, demand)| (demand.router, demand.rate)).into_grouping_map().sum();
            let forwarding = side.get_forwarding(class);
            let flows = rates.into_iter().sorted_unstable().map(|(router, rate)| {
                let start = hops.len();
                let is_delivered = forward_rate(&forwarding, (router, rate), |arc, rate| hops.push((arc, rate)));
                Flow { router, rate, is_delivered, hops: start..hops.len() }
            });
            let flows = flows.collect_vec();
            let visits = flows.iter().zip(0..).flat_map(|(flow, index)| {
                let senders = hops[flow.hops.clone()].iter().map(|&(arc, _)| own_network.get_sender(arc));
                senders.chain([flow.router]).map(move |router| (router, index))
            });
            let visits = visits.sorted_unstable().collect_vec();
            let visited_routers = visits.iter().rev().map(|&(router, _)| router.index()).collect();
            (!flows.is_empty()).then_some(GroupFlows { group_index, class, flows, visits, visited_routers })
        };
        let groups = batch.iter().enumerate().filter_map(list_flows).collect();
        Self { groups, hops, rates: vec![0; own_network.arc_count()], changed_flows: Vec::new() }
    }

    /// Returns the loads with no failure, as a change from no traffic.
    pub(super) fn sum_loads(&mut self) -> LoadChange {
        self.hops.iter().for_each(|&(arc, rate)| self.rates[arc.index()] += rate);
        self.take_change(ArcId::list_first(self.rates.len()).collect(), 0)
    }

    /// Returns what the failure of `side` changes.
    pub(super) fn move_flows(&mut self, side: &FailedSide) -> LoadChange {
        let (mut indexes, mut arcs, mut dropped_rate) = (Vec::new(), Vec::new(), 0);
        self.changed_flows.clear();
        let mut add_rate = |arc: ArcId, rate| {
            arcs.extend((self.rates[arc.index()] == 0).then_some(arc));
            self.rates[arc.index()] += rate;
        };
        for &GroupFlows { group_index, class, ref flows, ref visits, ref visited_routers } in &self.groups {
            let routers = side.list_changed_routers(class);
            routers.filter(|&router| visited_routers.contains(router.index())).for_each(|router| {
                let visits = &visits[visits.partition_point(|visit| visit.0 < router)..];
                indexes.extend(visits.iter().take_while(|visit| visit.0 == router).map(|&(_, index)| index));
            });
            if indexes.is_empty() {
                continue;
            }
            indexes.sort_unstable();
            let forwarding = side.get_forwarding(class);
            for flow in indexes.drain(..).dedup().map(|index| &flows[index as usize]) {
                self.hops[flow.hops.clone()].iter().for_each(|&(arc, rate)| add_rate(arc, -rate));
                let is_delivered = forward_rate(&forwarding, (flow.router, flow.rate), &mut add_rate);
                dropped_rate += flow.rate * (Rate::from(flow.is_delivered) - Rate::from(is_delivered));
                self.changed_flows.extend((is_delivered != flow.is_delivered).then_some((group_index, flow.router)));
            }
        }
        self.take_change(arcs, dropped_rate)
    }

    fn find_flow(&self, (group_index, router): (usize, RouterId)) -> Option<&Flow> {
        let flows = &self.groups[self.groups.binary_search_by_key(&group_index, |group| group.group_index).ok()?].flows;
        Some(&flows[flows.binary_search_by_key(&router, |flow| flow.router).ok()?])
    }

    fn take_change(&mut self, arcs: Vec<ArcId>, dropped_rate: Rate) -> LoadChange {
        let rates = arcs.into_iter().map(|arc| (arc, std::mem::take(&mut self.rates[arc.index()])));
        LoadChange { rates: rates.filter(|&(_, rate)| rate != 0).sorted_unstable().collect(), dropped_rate }
    }
}

/// The flows of one batch that exactly one side delivers with no failure.
#[derive(Default)]
pub(super) struct DifferingFlows {
    /// For each side, by group index and router: that router on the other side, and the rate that both sides have. It is
    /// negative on the side that drops the flow.
    counterparts: [HashMap<(usize, RouterId), (RouterId, Rate)>; 2],
}

impl DifferingFlows {
    /// `side` is that of the change.
    pub(super) fn new(traffic: &[BatchTraffic], side: &Side) -> Self {
        let ([change, base], mut result) = (traffic, Self::default()) else { return Self::default() };
        for &GroupFlows { group_index, ref flows, .. } in &change.groups {
            for flow in flows {
                let old = side.find_counterpart(flow.router).and_then(|router| base.find_flow((group_index, router)));
                let Some(old) = old.filter(|old| old.is_delivered != flow.is_delivered) else { continue };
                let rate = flow.rate.min(old.rate) * if flow.is_delivered { 1 } else { -1 };
                result.counterparts[CHANGE].insert((group_index, flow.router), (old.router, rate));
                result.counterparts[BASE].insert((group_index, old.router), (flow.router, -rate));
            }
        }
        result
    }

    /// Returns, for each side, the part of the `dropped_rate` of the last [`BatchTraffic::move_flows`] that is no difference
    /// between the sides under that failure. A flow whose delivery changes on both sides counts once, where it is dropped.
    pub(super) fn sum_exempt_rates(&self, traffic: &[BatchTraffic]) -> [Rate; 2] {
        [CHANGE, BASE].map(|side| {
            let find_exempt_rate = |key: &(usize, RouterId)| {
                let &(router, rate) = self.counterparts[side].get(key)?;
                (rate < 0 || traffic[1 - side].changed_flows.binary_search(&(key.0, router)).is_err()).then_some(rate)
            };
            traffic.get(side).map_or(0, |traffic| traffic.changed_flows.iter().filter_map(find_exempt_rate).sum())
        })
    }
}

/// Visits each arc that carries `rate` from `router`, with its share. Returns whether the packets are delivered.
#[inline]
fn forward_rate(forwarding: &Forwarding, (router, rate): (RouterId, Rate), mut visit: impl FnMut(ArcId, Rate)) -> bool {
    forwarding.visit_loaded_arcs(router, |arc, member_count| visit(arc, rate / Rate::from(member_count)))
        == PacketOutcome::Delivered
}
