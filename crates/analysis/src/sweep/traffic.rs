//! Moves the demands whose path a failure changes.

use super::failed_side::FailedSide;
use super::groups::Group;
use super::loads::LoadChange;
use super::side::{BASE, CHANGE, Side};
use crate::forwarding::{Forwarding, PacketClassId};
use crate::traffic::DemandIndex;
use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_network::{ArcId, Demand, Rate, RouterId};
use std::ops::Range;

/// The demands from one router to one group, as they are forwarded with no failure.
struct Flow {
    router: RouterId,
    rate: Rate,
    delivered_rate: Rate,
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
    /// The group index and router of each flow whose delivery the last [`Self::move_flows`] changed, with the rate that
    /// is now delivered. Sorted.
    changed_flows: Vec<((usize, RouterId), Rate)>,
}

impl BatchTraffic {
    /// `side` must have no failure.
    pub(super) fn new(demands: &DemandIndex, side: &FailedSide, side_index: usize, batch: &[Group]) -> Self {
        let (own_network, mut hops) = (side.intact.network(), Vec::new());
        let load_flows = |(group_index, group): (usize, &Group)| {
            let class = group.get_class(side_index)?;
            let forwarding = side.get_forwarding(class);
            let flows = list_flows(demands, group, side_index).into_iter().map(|(router, rate)| {
                let start = hops.len();
                let delivered_rate = forward_rate(&forwarding, (router, rate), |arc, rate| hops.push((arc, rate)));
                Flow { router, rate, delivered_rate, hops: start..hops.len() }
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
        let groups = batch.iter().enumerate().filter_map(load_flows).collect();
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
                let delivered_rate = forward_rate(&forwarding, (flow.router, flow.rate), &mut add_rate);
                dropped_rate += flow.delivered_rate - delivered_rate;
                if delivered_rate != flow.delivered_rate {
                    self.changed_flows.push(((group_index, flow.router), delivered_rate));
                }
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

/// The flows of one batch of which the sides deliver different parts with no failure.
#[derive(Default)]
pub(super) struct DifferingFlows {
    /// For each side, by group index and router: that router on the other side.
    counterparts: [HashMap<(usize, RouterId), RouterId>; 2],
}

impl DifferingFlows {
    /// `side` is that of the change.
    pub(super) fn new(traffic: &[BatchTraffic], side: &Side) -> Self {
        let ([change, base], mut result) = (traffic, Self::default()) else { return Self::default() };
        for &GroupFlows { group_index, ref flows, .. } in &change.groups {
            for flow in flows {
                let old = side.find_counterpart(flow.router).and_then(|router| base.find_flow((group_index, router)));
                let Some(old) = old.filter(|old| compare_deliveries([flow, old], [None; 2]) != 0) else { continue };
                result.counterparts[CHANGE].insert((group_index, flow.router), old.router);
                result.counterparts[BASE].insert((group_index, old.router), flow.router);
            }
        }
        result
    }

    /// Returns, for each side, the part of the `dropped_rate` of the last [`BatchTraffic::move_flows`] that is no difference
    /// between the sides under that failure. A flow whose delivery changes on both sides counts once, where it is dropped.
    pub(super) fn sum_exempt_rates(&self, traffic: &[BatchTraffic]) -> [Rate; 2] {
        [CHANGE, BASE].map(|side| {
            let find_exempt_rate = |&(key, delivered_rate): &((usize, RouterId), Rate)| {
                let (other_key, other) = ((key.0, *self.counterparts[side].get(&key)?), &traffic[1 - side]);
                let flows = [traffic[side].find_flow(key)?, other.find_flow(other_key)?];
                let index = other.changed_flows.binary_search_by_key(&other_key, |&(key, _)| key).ok();
                let other_rate = index.map(|index| other.changed_flows[index].1);
                let [lead, failed_lead] =
                    [[None; 2], [Some(delivered_rate), other_rate]].map(|rates| compare_deliveries(flows, rates));
                // The part of the intact difference that the failure removes.
                let removed = lead - failed_lead.clamp(lead.min(0), lead.max(0));
                (lead < 0 || other_rate.is_none()).then_some(removed)
            };
            traffic.get(side).map_or(0, |traffic| traffic.changed_flows.iter().filter_map(find_exempt_rate).sum())
        })
    }
}

/// Returns by how much the first of `flows` delivers more of the rate that both have. Each of `delivered_rates` replaces
/// that of its flow.
fn compare_deliveries(flows: [&Flow; 2], delivered_rates: [Option<Rate>; 2]) -> Rate {
    let common_rate = i128::from(flows[0].rate.min(flows[1].rate));
    let [first, second] = [0, 1].map(|index| {
        let delivered_rate = delivered_rates[index].unwrap_or(flows[index].delivered_rate);
        (i128::from(delivered_rate) * common_rate / i128::from(flows[index].rate.max(1))) as Rate
    });
    first - second
}

/// Returns the sum of the demands from each router to `group`, in ascending order of routers.
pub(super) fn list_flows(demands: &DemandIndex, group: &Group, side_index: usize) -> Vec<(RouterId, Rate)> {
    let destinations = group.members.iter().filter_map(|member| member.get_own_destination(side_index));
    let demands = destinations.flat_map(|destination| demands.list_demands(destination.index()));
    let rates = demands.map(|(_, demand)| (demand.router, demand.rate)).into_grouping_map().sum();
    rates.into_iter().sorted_unstable().collect()
}

/// Visits each arc that carries `rate` from `router`, with its share. Returns the rate that is delivered.
#[inline]
pub(super) fn forward_rate(
    forwarding: &Forwarding,
    (router, rate): (RouterId, Rate),
    mut visit: impl FnMut(ArcId, Rate),
) -> Rate {
    forwarding.forward_demand(Demand { router, rate }, |arc, rate, divisor| visit(arc, rate / Rate::from(divisor)))
}
