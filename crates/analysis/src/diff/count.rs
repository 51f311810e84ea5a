//! Counts the changed routes of a slice.

use super::cause::CauseFinder;
use super::sample::{HashOrder, Sampler};
use super::slot_counters::{SlotCounters, SlotLayout};
use super::summary::{ChangeCounts, DiffOutput};
use super::{NEW, OLD, PrefixPair, SimulationPair};
use crate::groups::Groups;
use crate::slice::get_slice_key;
use ipnet::IpNet;
use metaroute_network::{DestinationId, Network};
use rayon::prelude::*;

/// The state of one task of the thread pool.
struct Accumulator<'a> {
    counters: SlotCounters<'a>,
    prefixes: Vec<(IpNet, ChangeCounts)>,
    /// By [`crate::ChangeKind`], so that a few lost routes are not missed among many changed ones.
    samplers: [Sampler; 3],
}

impl Accumulator<'_> {
    fn add_group(&mut self, pair: &SimulationPair, group: &[PrefixPair], hash_order: &HashOrder) {
        let weight = group.len() as u64;
        let counts = match pair.find_comparable_tables(group[0].destinations) {
            Some(tables) => self.counters.add_tables(&tables, weight),
            None => self.counters.add_matched_routers(pair, group[0].destinations, weight),
        };
        if counts != ChangeCounts::default() {
            self.prefixes.extend(group.iter().map(|member| (member.prefix, counts)));
        }
        let (network, destination) = get_newest_destination(pair, &group[0]);
        for kind in counts.list_kinds() {
            let routers = hash_order.list_routers(network.get_prefix_hash(destination));
            let has_changed = |router| self.counters.has_changed(router, kind);
            self.samplers[kind as usize].offer_changes(group[0].prefix, weight, routers, has_changed);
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
pub(crate) fn count_changes(pair: &SimulationPair, prefixes: &[PrefixPair]) -> DiffOutput {
    let (layout, hash_order) = (SlotLayout::new(pair.networks[NEW]), HashOrder::new(pair.networks[NEW]));
    let create_accumulator =
        || Accumulator { counters: SlotCounters::new(&layout), prefixes: Vec::new(), samplers: Default::default() };
    let groups = Groups::new(prefixes, |prefix| {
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
    let mut finder = CauseFinder::new(pair);
    output.set_samples(total.samplers, |kind, change| finder.explain_change(kind, change));
    output
}
