//! Counts the changed routes of a slice.

use super::sample::{HashOrder, Sampler};
use super::slot_counters::{SlotCounters, SlotLayout};
use super::summary::{ChangeCounts, DiffOutput};
use super::trace::ChangeTracer;
use super::{Change, NEW, OLD, PrefixPair, SimulationPair};
use crate::ChangeKind;
use crate::forwarding::PacketClasses;
use crate::groups::{Groups, has_many_differences};
use crate::path::get_arc;
use crate::slice::get_slice_key;
use ipnet::IpNet;
use metaroute_network::{DestinationId, Network};
use rayon::prelude::*;
use std::sync::OnceLock;

/// Changes are counted one at a time if at most one router in this many has one.
const SPARSE_FRACTION: usize = 32;
/// The counters of a task cost as much as counting this many groups.
const MIN_TASK_GROUP_COUNT: usize = 256;

/// The state of one task of the thread pool.
struct Accumulator<'a> {
    counters: SlotCounters<'a>,
    prefixes: Vec<(IpNet, ChangeCounts)>,
    /// By [`crate::ChangeKind`], so that a few lost routes are not missed among many changed ones.
    samplers: [Sampler; 3],
}

impl Accumulator<'_> {
    /// `group` has one class on each side.
    fn add_group(&mut self, pair: &SimulationPair, group: &[PrefixPair], all_routers: &OnceLock<HashOrder>) {
        let (destinations, weight, network) = (group[0].destinations, group.len() as u64, pair.networks[NEW]);
        let tables = [OLD, NEW].map(|side| pair.simulations[side].find_table(destinations[side]?));
        let rebranched = tables[OLD].zip(tables[NEW]).map(|(old, new)| pair.list_rebranched_routers([old, new]));
        let rebranched = rebranched.unwrap_or_default();
        let (tables, limit) = (pair.find_comparable_tables(destinations), pair.routers.len() / SPARSE_FRACTION);
        let (mut counts, mut changed_routers) = (ChangeCounts::default(), None);
        if let Some(tables) = tables.as_ref().filter(|tables| !has_many_differences(tables.old, tables.new, limit)) {
            let mut routers = <[Vec<_>; 3]>::default();
            tables.for_each_change(|Change { router, kind, old, new }| {
                counts.0[kind as usize] += 1;
                self.counters.add_change(router, kind, [old, new].map(get_arc), weight);
                routers[kind as usize].push(router);
            });
            routers[ChangeKind::Changed as usize].extend(&rebranched);
            changed_routers = Some(routers.map(|routers| HashOrder::new(network, routers)));
        } else {
            counts = match tables {
                Some(tables) => self.counters.add_tables(&tables, weight),
                None => self.counters.add_matched_routers(pair, destinations, weight),
            };
        }
        counts.0[ChangeKind::Changed as usize] += rebranched.len() as u64;
        rebranched.iter().for_each(|&router| self.counters.add_change(router, ChangeKind::Changed, [None; 2], weight));
        if counts == ChangeCounts::default() {
            return;
        }
        self.prefixes.extend(group.iter().map(|member| (member.prefix, counts)));
        let parts = Groups::new(group, |prefix| {
            let (network, destination) = get_newest_destination(pair, prefix);
            get_slice_key(network, destination)
        });
        for (kind, part) in counts.list_kinds().flat_map(|kind| parts.iter().map(move |part| (kind, part))) {
            let order = match &changed_routers {
                Some(routers) => &routers[kind as usize],
                None => all_routers.get_or_init(|| HashOrder::new(network, network.list_routers())),
            };
            let (prefix_network, destination) = get_newest_destination(pair, &part[0]);
            let routers = order.list_routers(prefix_network.get_prefix_hash(destination));
            let has_changed = |router| {
                changed_routers.is_some()
                    || self.counters.has_changed(router, kind)
                    || (kind == ChangeKind::Changed && rebranched.binary_search(&router).is_ok())
            };
            self.samplers[kind as usize].offer_changes(part[0].prefix, part.len() as u64, routers, has_changed);
        }
    }

    fn merge(mut self, other: Self) -> Self {
        self.counters.merge(&other.counters);
        self.prefixes.extend(other.prefixes);
        self.samplers.iter_mut().zip(other.samplers).for_each(|(sampler, other)| sampler.merge(other));
        self
    }
}

fn get_newest_destination<'a>(pair: &SimulationPair<'a>, prefix: &PrefixPair) -> (&'a Network, DestinationId) {
    let found = [NEW, OLD].into_iter().find_map(|side| Some((pair.networks[side], prefix.destinations[side]?)));
    found.expect("the prefix is a destination on one side")
}

/// Compares the routes to `prefixes` at the live routers of the changed network.
pub(crate) fn count_changes(
    pair: &SimulationPair,
    classes: [&PacketClasses; 2],
    prefixes: &[PrefixPair],
) -> DiffOutput {
    let is_shared = |prefix: &PrefixPair| {
        pair.find_comparable_tables(prefix.destinations).is_some_and(|tables| std::ptr::eq(tables.old, tables.new))
    };
    let prefixes: Vec<_> = prefixes.iter().copied().filter(|prefix| !is_shared(prefix)).collect();
    if prefixes.is_empty() {
        return DiffOutput::default();
    }
    let (layout, all_routers) = (SlotLayout::new(pair.networks[NEW]), OnceLock::new());
    let create_accumulator =
        || Accumulator { counters: SlotCounters::new(&layout), prefixes: Vec::new(), samplers: Default::default() };
    let groups = Groups::new(&prefixes, |prefix| {
        [NEW, OLD].map(|side| pair.simulations[side].get_class(prefix.destinations[side]?))
    });
    let accumulators =
        groups.par_iter().with_min_len(MIN_TASK_GROUP_COUNT).fold(create_accumulator, |mut accumulator, group| {
            accumulator.add_group(pair, group, &all_routers);
            accumulator
        });
    let total = accumulators.reduce_with(Accumulator::merge).unwrap_or_else(create_accumulator);

    let mut output = DiffOutput::new(total.counters.finish());
    total.prefixes.into_iter().for_each(|(prefix, counts)| output.add_prefix(prefix, counts));
    let tracer = ChangeTracer { pair, classes };
    output.set_samples(total.samplers, |change| tracer.trace_route(change.prefix, change.router));
    output
}
