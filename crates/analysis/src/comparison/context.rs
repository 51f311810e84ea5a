//! What the comparisons of all groups of prefixes share.

use super::redivision::list_redivided_targets;
use super::side::Side;
use crate::assertions::{CheckDifference, Checks};
use crate::correspondence::PrefixCorrespondence;
use crate::diff::{NEW, OLD, PrefixPair, SimulationPair};
use crate::forwarding::{Forwarding, PacketClassId};
use crate::gate::Exemptions;
use crate::traffic::DemandIndex;
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use std::sync::{Arc, OnceLock};

pub(super) struct PathComparison<'a> {
    pub(super) pair: &'a SimulationPair<'a>,
    pub(super) sides: [&'a Side; 2],
    pub(super) exemptions: &'a Exemptions<'a>,
    pub(super) has_events: bool,
    /// The routers that only the base has, in ascending order.
    pub(super) removed_routers: Vec<metaroute_network::RouterId>,
    /// By measure: whether a link of the changed network has no value.
    pub(super) has_unknown_values: &'a [bool],
    /// `None` if every path needs a visit.
    pub(super) check_difference: Option<CheckDifference>,
    /// The result of [`Checks::list_base_triggers`].
    pub(super) base_triggers: Option<Vec<[bool; 2]>>,
    /// The indexes of the checks of `only-change`.
    pub(super) only_change_indexes: Vec<usize>,
    pub(super) prefixes: PrefixCorrespondence<'a>,
    /// The demands of the changed network by the prefixes of both sides, if those differ.
    merged_demand_index: Option<DemandIndex>,
    base_demand_index: OnceLock<Option<DemandIndex>>,
    /// The targets of the demands that the sides divide differently.
    pub(super) redivided_targets: FixedBitSet,
    pub(super) has_comparable_flows: bool,
    /// The index of the measure of delay, if both sides have delays.
    pub(super) delay_index: Option<usize>,
}

impl<'a> PathComparison<'a> {
    pub(super) fn new(pair: &'a SimulationPair<'a>, sides: [&'a Side; 2], exemptions: &'a Exemptions<'a>) -> Self {
        let [old, new] = sides.map(|side| &side.index.checks);
        let prefixes = PrefixCorrespondence::new(pair.networks, [old, new]);
        let network = pair.networks[NEW];
        Self {
            pair,
            sides,
            exemptions,
            removed_routers: pair.list_removed_routers().collect(),
            has_unknown_values: &new.has_unknown_values,
            has_events: pair.networks[OLD].has_events_in_force(),
            check_difference: CheckDifference::new(pair, [old, new]),
            base_triggers: Checks::list_base_triggers(pair, [old, new]),
            only_change_indexes: new.items.iter().positions(|check| check.get_exempt_prefixes().is_some()).collect(),
            merged_demand_index: prefixes
                .merged_tree
                .as_ref()
                .and_then(|tree| DemandIndex::new(network, network, tree)),
            redivided_targets: prefixes
                .merged_tree
                .as_ref()
                .map(|tree| list_redivided_targets(sides, tree))
                .unwrap_or_default(),
            prefixes,
            base_demand_index: OnceLock::new(),
            has_comparable_flows: sides[NEW].has_comparable_flows(sides[OLD]),
            delay_index: old.delay_index.and(new.delay_index),
        }
    }

    /// Returns the packet class of the longest match of `prefix` on `side`, and whether that is `prefix` itself.
    pub(super) fn classify_prefix(&self, side: usize, prefix: &PrefixPair) -> (Option<PacketClassId>, bool) {
        let class = self
            .prefixes
            .find_match(side, prefix)
            .and_then(|destination| self.sides[side].classes.get_class(destination));
        (class, prefix.destinations[side].is_some())
    }

    pub(super) fn get_forwarding(&self, side: usize, prefix: &PrefixPair) -> Forwarding<'a> {
        let (class, is_destination) = self.classify_prefix(side, prefix);
        self.sides[side].classes.get_forwarding(class, is_destination)
    }

    /// Returns whether equal prefix lists select `prefix` on both sides or on neither.
    pub(super) fn has_same_checks(&self, prefix: &PrefixPair) -> bool {
        let list_selectors = |side: usize| {
            let (checks, destination) = (&self.sides[side].index.checks, prefix.destinations[side]?);
            let prefixes =
                checks.list_represented_destinations(destination).map(|id| self.pair.networks[side].get_prefix(id));
            Some((checks.tree.has_packets[destination.index()], prefixes.collect::<smallvec::SmallVec<[_; 2]>>()))
        };
        Arc::ptr_eq(&self.sides[OLD].index, &self.sides[NEW].index) || list_selectors(OLD) == list_selectors(NEW)
    }

    /// As [`Self::get_demand_index`], for the demands of the base.
    pub(super) fn load_base_demand_index(&self) -> Option<&DemandIndex> {
        let [base, network] = self.pair.networks;
        self.base_demand_index.get_or_init(|| DemandIndex::new(base, network, self.prefixes.get_tree())).as_ref()
    }

    /// Returns the demands of the changed network by [`PrefixCorrespondence::find_tree_index`].
    pub(super) fn get_demand_index(&self) -> Option<&DemandIndex> {
        self.merged_demand_index.as_ref().or(self.sides[NEW].index.demands.as_deref())
    }
}
