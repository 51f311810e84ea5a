//! Counts the changed routes of a slice.

use super::sample::{HashOrder, Sampler};
use super::slot_counters::{SlotCounters, SlotLayout};
use super::summary::{ChangeCounts, DiffOutput};
use super::trace::ChangeTracer;
use super::{Change, NEW, OLD, PrefixPair, SimulationPair};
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

/// The state of one task of the thread pool.
struct Accumulator<'a> {
    counters: SlotCounters<'a>,
    prefixes: Vec<(IpNet, ChangeCounts)>,
    /// By [`crate::ChangeKind`], so that a few lost routes are not missed among many changed ones.
    samplers: [Sampler; 3],
}

impl Accumulator<'_> {
    fn add_group(&mut self, pair: &SimulationPair, group: &[PrefixPair], hash_order: &OnceLock<HashOrder>) {
        let (PrefixPair { prefix, destinations }, weight) = (group[0], group.len() as u64);
        let (network, destination) = get_newest_destination(pair, &group[0]);
        let (tables, prefix_hash) = (pair.find_comparable_tables(destinations), network.get_prefix_hash(destination));
        let limit = pair.routers.len() / SPARSE_FRACTION;
        let mut counts = ChangeCounts::default();
        if let Some(tables) = tables.as_ref().filter(|tables| !has_many_differences(tables.old, tables.new, limit)) {
            tables.for_each_change(|Change { router, kind, old, new }| {
                counts.0[kind as usize] += 1;
                self.counters.add_change(router, kind, [old, new].map(get_arc), weight);
                let hash = prefix_hash.wrapping_add(network.get_origin_hash(router));
                self.samplers[kind as usize].offer_change(prefix, weight, hash, router);
            });
        } else {
            counts = match tables {
                Some(tables) => self.counters.add_tables(&tables, weight),
                None => self.counters.add_matched_routers(pair, destinations, weight),
            };
            for kind in counts.list_kinds() {
                let routers = hash_order.get_or_init(|| HashOrder::new(pair.networks[NEW])).list_routers(prefix_hash);
                let has_changed = |router| self.counters.has_changed(router, kind);
                self.samplers[kind as usize].offer_changes(prefix, weight, routers, has_changed);
            }
        }
        if counts != ChangeCounts::default() {
            self.prefixes.extend(group.iter().map(|member| (member.prefix, counts)));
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
    let (layout, hash_order) = (SlotLayout::new(pair.networks[NEW]), OnceLock::new());
    let create_accumulator =
        || Accumulator { counters: SlotCounters::new(&layout), prefixes: Vec::new(), samplers: Default::default() };
    let groups = Groups::new(&prefixes, |prefix| {
        let (network, destination) = get_newest_destination(pair, prefix);
        let classes = [NEW, OLD].map(|side| pair.simulations[side].get_class(prefix.destinations[side]?));
        (classes, get_slice_key(network, destination))
    });
    let accumulators = groups.par_iter().fold(create_accumulator, |mut accumulator, group| {
        accumulator.add_group(pair, group, &hash_order);
        accumulator
    });
    let total = accumulators.reduce_with(Accumulator::merge).unwrap_or_else(create_accumulator);

    let mut output = DiffOutput::new(total.counters.finish());
    total.prefixes.into_iter().for_each(|(prefix, counts)| output.add_prefix(prefix, counts));
    let tracer = ChangeTracer { pair, classes };
    output.set_samples(total.samplers, |change| tracer.trace_route(change.prefix, change.router));
    output
}
