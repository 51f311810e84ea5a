//! The arcs and originations whose results differ between two models.

mod arcs;
mod class_filter;
mod lists;
mod offers;
mod originations;
mod overlay;
mod spread;
mod withdrawals;

use crate::compile::{PrefixInputs, Test};
use crate::model::Change;
use crate::simd::LaneMask;
use crate::table::FIRST_ARC_SLOT;
use crate::translation::Translation;
use crate::{ClassId, LANE_COUNT, Model, Table};
use arcs::ArcDifference;
pub(crate) use arcs::ArcDifferenceCache;
use class_filter::{Filter, OpenGuards};
use foldhash::HashMap;
use itertools::Itertools;
use lists::ListDifference;
use metaroute_network::{ArcId, DestinationId, Network, RouterId};
use metaroute_policy::{Signatures, poll_cancellation};
use offers::OfferingSlots;
use smallvec::SmallVec;
pub(crate) use spread::Spread;
use spread::SpreadTable;
use std::{collections::BTreeMap, sync::Arc};

/// An index into [`ArcDifference::guards`].
type GuardId = u32;
const UNCONDITIONAL: GuardId = 0;
/// A rollout starts from empty tables if it changes more than one arc in this many for all routes.
const MAX_CHANGED_FRACTION: usize = 8;
/// About a millisecond, in which the guards of a small network are never refused.
const MIN_BUDGET: usize = 100_000;

/// An arc of the new network whose extension may differ from the old one for the routes that pass its *guard*.
#[derive(PartialEq)]
pub(crate) struct ArcChange {
    pub(crate) receiver: RouterId,
    pub(crate) slot: u32,
    guard: GuardId,
    offers: OfferingSlots,
    /// Whether both models can use the arc, and only the registers of [`ArcDifference::spreads`] differ after it.
    pub(crate) is_edited: bool,
}

impl ArcChange {
    /// Returns a change of any kind, for all routes over `arc`, which has `slot` and is usable in the new `model`.
    fn new(model: &Model, arc: ArcId, slot: u32) -> Self {
        let (receiver, offers) = (model.network().get_receiver(arc), OfferingSlots::new(model, arc));
        Self { receiver, slot, guard: UNCONDITIONAL, offers, is_edited: false }
    }

    /// Whether it can change a weight, a selection or a tie of the old `table` while the sender keeps its selection.
    #[inline]
    pub(crate) fn can_affect(&self, table: &Table) -> bool {
        let &Self { receiver, slot, offers, .. } = self;
        offers.can_offer(table) || table.get_slot(receiver.index()) == slot || table.is_tied_slot(receiver, slot)
    }
}

struct Guard {
    /// A test of the prefix and of the sender's route in the new layout.
    test: Test,
    filter: Filter,
    /// Whether only a route passes that the sender originates.
    requires_origin: bool,
    changes: Vec<ArcChange>,
}

/// The difference as it affects some destinations, each of which represents the class with its index.
pub(crate) struct Difference<'a> {
    /// The old one, then the new one.
    models: [&'a Model; 2],
    arcs: Arc<ArcDifference>,
    /// Those of the classes, for [`ArcDifference::lists`].
    signatures: Signatures,
    /// Those that have a change.
    open_guards: OpenGuards,
    lists: ListDifference,
    /// For each class, the routers whose origination has appeared, disappeared or changed.
    origins: Vec<SmallVec<[RouterId; 2]>>,
}

/// The number of nodes of guards that may still be built or evaluated.
struct Budget(usize);

impl Budget {
    fn charge_nodes(&mut self, node_count: usize) -> Option<()> {
        poll_cancellation();
        self.0 = self.0.checked_sub(node_count)?;
        Some(())
    }
}

impl<'a> Difference<'a> {
    /// Returns `None` if the weights or the ties of the two models cannot be compared, or if finding the difference would cost a large
    /// part of a run from empty tables, which extends each block over each arc several times.
    pub(crate) fn new(
        old: &'a Model,
        new: &'a Model,
        translation: &Translation,
        destinations: &[DestinationId],
    ) -> Option<Self> {
        old.declarations().has_same_multipath(new.declarations()).then_some(())?;
        let mut budget = Budget(MIN_BUDGET + new.network().arc_count() * destinations.len().div_ceil(LANE_COUNT));
        let arcs = ArcDifference::load(old, new, translation, &mut budget)?;
        let prefixes = destinations.iter().map(|&destination| new.network().get_prefix(destination)).collect_vec();
        let signatures = Signatures::new(&arcs.lists, &prefixes);
        let filters = arcs
            .guards
            .iter()
            .zip(0..)
            .filter(|(guard, _)| !guard.changes.is_empty())
            .map(|(guard, id)| (&guard.filter, id));
        let open_guards = OpenGuards::new(new, (filters, &arcs.properties), (destinations, &signatures), &mut budget)?;
        let change = Change::new(old, &new.bound, translation, arcs.programs.clone());
        let lists = ListDifference::new([old, new], translation, &prefixes, &mut budget)?;
        let origins = originations::compare_originations(&change, destinations, &signatures, &lists);
        let mut difference = Self { models: [old, new], arcs, signatures, open_guards, lists, origins };
        difference.add_session_withdrawals(&change, new, destinations);
        difference.add_rival_origins(&change, destinations);
        difference.add_distance_changes(&change, new, destinations);
        Some(difference)
    }

    /// Whether so few of `arc_count` arcs have changed that a rollout should repair its tables.
    pub(crate) fn is_small(&self, arc_count: usize) -> bool {
        self.arcs.guards[UNCONDITIONAL as usize].changes.len()
            <= arc_count / MAX_CHANGED_FRACTION + MAX_CHANGED_FRACTION
    }

    pub(crate) fn get_changed_origins(&self, class: ClassId) -> &[RouterId] {
        &self.origins[class.index()]
    }

    /// Returns the number of changed arcs whose guard can pass for `class`.
    pub(crate) fn count_changed_arcs(&self, class: ClassId) -> u64 {
        self.list_changes(class).map(|changes| changes.len() as u64).sum()
    }

    /// Whether a changed arc can affect `class`, which has the old `table`.
    pub(crate) fn has_changed_arc(&self, class: ClassId, table: &Table) -> bool {
        self.list_changes(class).flatten().any(|change| change.can_affect(table))
    }

    /// Whether a changed arc can affect `class`, which is `destination` of `network`, whatever fails.
    fn can_affect_destination(&self, class: ClassId, network: &Network, destination: DestinationId) -> bool {
        let leaves_origin = |change: &ArcChange| {
            let arc = network.get_incoming_arcs(change.receiver)[(change.slot - FIRST_ARC_SLOT) as usize];
            network.get_originations(destination).iter().any(|entry| entry.router == network.get_sender(arc))
        };
        let mut guards = self.get_open_guards(class).iter().map(|&guard| &self.arcs.guards[guard as usize]);
        guards.any(|guard| !guard.requires_origin || guard.changes.iter().any(leaves_origin))
            || self.lists.list_changes(class.index()).any(|(_, changes)| !changes.is_empty())
    }

    /// Returns the changes of each guard that can pass for `class`, and of each list in which its facts differ.
    fn list_changes(&self, class: ClassId) -> impl Iterator<Item = &[ArcChange]> {
        let guarded = self.get_open_guards(class).iter().map(|&guard| &self.arcs.guards[guard as usize].changes[..]);
        guarded.chain(self.lists.list_changes(class.index()).map(|(_, changes)| changes))
    }

    fn get_open_guards(&self, class: ClassId) -> &[GuardId] {
        self.open_guards.get_guards(class.index())
    }

    /// Whether the edited routes can be repaired in place, which needs the next two methods.
    pub(crate) fn has_spreads(&self) -> bool {
        self.arcs.spreads.is_some()
    }

    #[inline]
    pub(crate) fn load_spread(&self, arc: ArcId) -> Spread {
        self.get_spreads().load_spread(self.models, arc)
    }

    #[inline]
    pub(crate) fn load_offering_slots(&self, arc: ArcId) -> OfferingSlots {
        self.get_spreads().load_offering_slots(self.models[1], arc)
    }

    #[inline]
    fn get_spreads(&self) -> &SpreadTable {
        self.arcs.spreads.as_ref().expect("only a difference with spreads is repaired in place")
    }

    pub(crate) fn get_guard(&self, change: &ArcChange) -> &Test {
        &self.arcs.guards[change.guard as usize].test
    }

    /// Returns the inputs of the guards for a block, and each change with the lanes in which its guard can pass. No arc
    /// has a lane twice.
    pub(crate) fn list_block_changes(&self, classes: &[ClassId]) -> (PrefixInputs, Vec<(&ArcChange, LaneMask)>) {
        let (mut inputs, mut guard_lanes) = (PrefixInputs::default(), vec![0; self.arcs.guards.len()]);
        let signatures = classes.iter().map(|&class| self.signatures.get_signature(class.index()).as_slice());
        inputs.load_signatures(&self.arcs.prefix_tests, &self.models[1].layout, signatures);
        let mut list_lanes = BTreeMap::new();
        for (lane, &class) in classes.iter().enumerate() {
            for (slot, changes) in self.lists.list_changes(class.index()) {
                list_lanes.entry(slot).or_insert((changes, 0)).1 |= 1 << lane;
            }
            self.get_open_guards(class).iter().for_each(|&guard| guard_lanes[guard as usize] |= 1 << lane);
        }
        let guards = self.arcs.guards.iter().zip(guard_lanes).filter(|&(_, lanes)| lanes != 0);
        // The changes of lists come first, because they have no test.
        let has_list_change = !list_lanes.is_empty();
        let groups = list_lanes.into_values().chain(guards.map(|(guard, lanes)| (&guard.changes[..], lanes)));
        let mut changes =
            groups.flat_map(|(changes, lanes)| changes.iter().map(move |change| (change, lanes))).collect_vec();
        if has_list_change {
            let mut listed_lanes = HashMap::<_, LaneMask>::default();
            changes.retain_mut(|(change, lanes)| {
                let listed = listed_lanes.entry((change.receiver, change.slot)).or_default();
                (*lanes, *listed) = (*lanes & !*listed, *lanes | *listed);
                *lanes != 0
            });
        }
        (inputs, changes)
    }
}

impl Model {
    /// Returns those of `destinations` of `other` that it can route or forward differently from this model, whatever fails.
    pub fn list_affected_destinations(&self, other: &Self, destinations: &[DestinationId]) -> Vec<DestinationId> {
        let translation = Translation::new(self.network(), other.network());
        let overlays =
            self.bindings().overlay().zip(other.bindings().overlay().filter(|bound| bound.may_use_sessions()));
        let has_same_igp = overlays.is_none_or(|(own, others)| own.igp.has_same_costs(&others.igp));
        let difference = Difference::new(self, other, &translation, destinations)
            .filter(|_| translation.is_identity() && has_same_igp && self.has_same_discards(other));
        let is_affected = |index: ClassId| {
            let prefix = other.network().get_prefix(destinations[index.index()]);
            let has_change = |difference: &Difference| {
                !difference.get_changed_origins(index).is_empty()
                    // A change of its witnesses can matter under a failure.
                    || !other.dependencies.list_controlling_rules(&prefix).is_empty()
                    || difference.can_affect_destination(index, other.network(), destinations[index.index()])
            };
            difference.as_ref().is_none_or(has_change)
        };
        (0..)
            .map(ClassId)
            .zip(destinations)
            .filter_map(|(index, &destination)| is_affected(index).then_some(destination))
            .collect()
    }
}
