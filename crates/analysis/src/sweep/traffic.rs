//! Moves the demands whose path a failure changes.

use super::groups::Group;
use super::loads::LoadChange;
use super::side::FailedSide;
use crate::diff::match_destination;
use crate::forwarding::PacketClassId;
use crate::traffic::DemandIndex;
use itertools::Itertools;
use metaroute_engine::Selection;
use metaroute_network::{ArcId, Network, Rate, RouterId};
use std::{ops::Range, sync::Arc};

/// The demands of one side, and what forwarding them needs.
pub(super) struct TrafficInputs {
    index: Arc<DemandIndex>,
    /// By arc: whether another link has the same ends.
    has_parallel_link: Vec<bool>,
}

impl TrafficInputs {
    pub(super) fn new(index: Arc<DemandIndex>, network: &Network) -> Self {
        let count_links = |arc| network.find_arcs(network.get_receiver(arc), network.get_sender(arc)).len();
        Self { index, has_parallel_link: (0..network.arc_count() as ArcId).map(|arc| count_links(arc) > 1).collect() }
    }
}

/// The demands from one router to one group, as they are forwarded with no failure.
struct Flow {
    router: RouterId,
    rate: Rate,
    is_delivered: bool,
    /// Indexes into [`BatchTraffic::hops`].
    hops: Range<usize>,
}

/// The traffic to one batch of groups on one side.
pub(super) struct BatchTraffic<'a> {
    inputs: &'a TrafficInputs,
    /// The packet class of each group that has demands, and its flows, sorted by router.
    flows: Vec<(PacketClassId, Vec<Flow>)>,
    hops: Vec<(ArcId, Rate)>,
    /// By arc. All are zero between calls.
    rates: Vec<Rate>,
}

impl<'a> BatchTraffic<'a> {
    /// `side` must have no failure. The destinations of `batch` are those of `network`.
    pub(super) fn new(
        inputs: &'a TrafficInputs,
        side: &mut FailedSide,
        side_index: usize,
        batch: &[Group],
        network: &Network,
    ) -> Self {
        let (own_network, mut hops) = (side.intact.network(), Vec::new());
        let list_flows = |group: &Group| {
            let class = group.get_class(side_index)?;
            let destinations = group.destinations.iter().filter_map(|&id| match_destination(network, id, own_network));
            let demands = destinations.flat_map(|destination| inputs.index.list_demands(destination as usize));
            let rates = demands.map(|(_, demand)| (demand.router, demand.rate)).into_grouping_map().sum();
            let flows = rates.into_iter().sorted_unstable().map(|(router, rate)| {
                let start = hops.len();
                let is_delivered =
                    forward_rate(inputs, side, class, (router, rate), |arc, rate| hops.push((arc, rate)));
                Flow { router, rate, is_delivered, hops: start..hops.len() }
            });
            Some((class, flows.collect_vec())).filter(|(_, flows)| !flows.is_empty())
        };
        let flows = batch.iter().filter_map(list_flows).collect();
        Self { inputs, flows, hops, rates: vec![0; own_network.arc_count()] }
    }

    /// Returns the loads with no failure, as a change from no traffic.
    pub(super) fn sum_loads(&mut self) -> LoadChange {
        self.hops.iter().for_each(|&(arc, rate)| self.rates[arc as usize] += rate);
        self.take_change((0..self.rates.len() as ArcId).collect(), 0)
    }

    /// Returns what the failure of `side` changes.
    pub(super) fn move_flows(&mut self, side: &mut FailedSide) -> LoadChange {
        let (mut routers, mut arcs, mut dropped_rate) = (Vec::new(), Vec::new(), 0);
        let mut add_rate = |arc: ArcId, rate| {
            arcs.extend((self.rates[arc as usize] == 0).then_some(arc));
            self.rates[arc as usize] += rate;
        };
        for &(class, ref flows) in &self.flows {
            if !side.affects_class(Some(class)) {
                continue;
            }
            side.list_affected_routers(class, &mut routers);
            for flow in routers
                .iter()
                .filter_map(|router| Some(&flows[flows.binary_search_by_key(router, |flow| flow.router).ok()?]))
            {
                self.hops[flow.hops.clone()].iter().for_each(|&(arc, rate)| add_rate(arc, -rate));
                let is_delivered = forward_rate(self.inputs, side, class, (flow.router, flow.rate), &mut add_rate);
                dropped_rate += flow.rate * (Rate::from(flow.is_delivered) - Rate::from(is_delivered));
            }
        }
        self.take_change(arcs, dropped_rate)
    }

    fn take_change(&mut self, arcs: Vec<ArcId>, dropped_rate: Rate) -> LoadChange {
        let rates = arcs.into_iter().map(|arc| (arc, std::mem::take(&mut self.rates[arc as usize])));
        LoadChange { rates: rates.filter(|&(_, rate)| rate != 0).sorted_unstable().collect(), dropped_rate }
    }
}

/// Visits each arc that carries `rate` from `router`, with its share. Returns whether the packets are delivered.
#[inline]
fn forward_rate(
    inputs: &TrafficInputs,
    side: &mut FailedSide,
    class: PacketClassId,
    (mut router, rate): (RouterId, Rate),
    mut visit: impl FnMut(ArcId, Rate),
) -> bool {
    let network = side.intact.network();
    while let Some((table_index, selection)) = side.find_match(class, router) {
        let Selection::Learned(arc) = selection else { return side.get_forwarding(class).delivers_at(router) };
        if inputs.has_parallel_link[arc as usize] {
            let arcs = network.find_arcs(router, network.get_sender(arc)).iter().copied();
            let arcs: smallvec::SmallVec<[_; 8]> =
                arcs.filter(|&other| other == arc || side.offers_equal_route(table_index, other)).collect();
            arcs.iter().for_each(|&arc| visit(arc, rate / arcs.len() as Rate));
        } else {
            visit(arc, rate);
        }
        router = network.get_sender(arc);
    }
    false
}
