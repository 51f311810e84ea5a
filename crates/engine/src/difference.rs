//! The arcs and originations whose functions differ between two models.

use crate::compile::{Extensions, Function, FunctionId, PredicateLowering, Test};
use crate::simd::LaneMask;
use crate::table::FIRST_ARC_SLOT;
use crate::translation::Translation;
use crate::{ClassId, IndexSet, Model, Table};
use foldhash::{HashMap, HashSet};
use itertools::{EitherOrBoth, Itertools};
use metaroute_network::{ArcId, DestinationId, Network, Origination, RouterId};
use metaroute_policy::ir::{Predicate, find_difference};
use metaroute_policy::{Action, Component, ComponentKind, Operand, Operation, Preference, PrefixListId};
use smallvec::SmallVec;

/// An index into [`Difference::guards`].
type GuardId = usize;
const UNCONDITIONAL: GuardId = 0;
/// A rollout starts from empty tables if it changes more than one arc in this many for all routes.
const MAX_CHANGED_FRACTION: usize = 8;

/// An arc of the new network whose extension may differ from the old one for the routes that pass its *guard*.
pub(crate) struct ArcChange {
    pub(crate) receiver: RouterId,
    pub(crate) slot: u32,
    guard: GuardId,
    is_usable: bool,
}

/// The difference as it affects some destinations, each of which represents the class with its index.
pub(crate) struct Difference {
    /// Tests of the prefix and of the sender's route in the new layout.
    guards: IndexSet<Test>,
    /// The guards that only a route passes that the sender originates.
    origin_guards: HashSet<GuardId>,
    /// The changes that have each guard.
    arc_changes: Vec<Vec<ArcChange>>,
    /// The number of prefix lists that the guards refer to.
    prefix_list_count: usize,
    /// The distinct sets of those lists that contain a destination, each with the guards of arcs that can then pass.
    signatures: Vec<(Vec<PrefixListId>, Vec<GuardId>)>,
    classes: Vec<ClassChange>,
}

struct ClassChange {
    signature: usize,
    /// The routers whose origination has appeared, disappeared or changed.
    origins: SmallVec<[RouterId; 2]>,
}

struct GuardBuilder<'a> {
    lowering: PredicateLowering<'a>,
    guards: IndexSet<Test>,
    origin_guards: HashSet<GuardId>,
    /// By register: whether it is positive in every learned route of both models.
    counts_hops: Vec<bool>,
    by_functions: HashMap<[&'a Function; 2], GuardId>,
}

impl Difference {
    /// Returns `None` if the weights of the two models cannot be compared.
    pub(crate) fn new(
        old: &Model,
        new: &Model,
        translation: &Translation,
        destinations: &[DestinationId],
    ) -> Option<Self> {
        if old.layout.registers != new.layout.registers {
            return None;
        }
        let lowering = PredicateLowering { layout: &new.layout, prefix_sets: Default::default() };
        let components = old.policy().program.components.iter().zip(&new.policy().program.components);
        let counts_hops = components.map(|(old, new)| is_hop_count(old) && is_hop_count(new)).collect();
        let mut builder = GuardBuilder {
            lowering,
            guards: IndexSet::from_iter([Test::ALWAYS]),
            origin_guards: HashSet::default(),
            counts_hops,
            by_functions: HashMap::default(),
        };
        let changes = builder.compare_arcs([old, new], translation);
        let changed_routers = list_changed_origins(old, new);
        let compare_originations = |&destination| {
            let is_affected = |routers: &HashSet<RouterId>| {
                !routers.is_empty()
                    && new.network().get_originations(destination).iter().any(|entry| routers.contains(&entry.router))
            };
            match changed_routers.as_ref().is_none_or(is_affected) {
                true => builder.compare_originations([old, new], translation, destination),
                false => Vec::new(),
            }
        };
        let origins = destinations.iter().map(compare_originations).collect_vec();

        let GuardBuilder { lowering: PredicateLowering { prefix_sets, .. }, guards, origin_guards, .. } = builder;
        let mut arc_changes = guards.iter().map(|_| Vec::new()).collect_vec();
        changes.into_iter().for_each(|change| arc_changes[change.guard].push(change));
        let (index, mut signatures) = (prefix_sets.build_index(), IndexSet::from_iter([Vec::new()]));
        let can_pass = |guard: GuardId, lists: &[PrefixListId]| guards[guard].decide(lists) != Some(false);
        let create_class = |(&destination, origins): (_, Vec<(RouterId, GuardId)>)| {
            let lists = index.find_lists(&new.network().get_prefix(destination));
            let origins =
                origins.iter().filter(|&&(_, guard)| can_pass(guard, &lists)).map(|&(router, _)| router).collect();
            ClassChange { signature: if lists.is_empty() { 0 } else { signatures.insert_full(lists).0 }, origins }
        };
        let classes = destinations.iter().zip(origins).map(create_class).collect();
        let add_guards = |lists: Vec<_>| {
            let arc_guards = arc_changes.iter().positions(|changes| !changes.is_empty());
            let guards = arc_guards.filter(|&guard| can_pass(guard, &lists)).collect();
            (lists, guards)
        };
        let signatures = signatures.into_iter().map(add_guards).collect();
        Some(Self { guards, origin_guards, arc_changes, prefix_list_count: prefix_sets.0.len(), signatures, classes })
    }

    /// Whether so few of `arc_count` arcs have changed that a rollout should repair its tables.
    pub(crate) fn is_small(&self, arc_count: usize) -> bool {
        self.arc_changes[UNCONDITIONAL].len() <= arc_count / MAX_CHANGED_FRACTION + MAX_CHANGED_FRACTION
    }

    pub(crate) fn get_changed_origins(&self, class: ClassId) -> &[RouterId] {
        &self.classes[class as usize].origins
    }

    /// Whether a changed arc can affect `class`. If its old `table` is known, a failed arc that it does not use cannot.
    pub(crate) fn has_changed_arc(&self, class: ClassId, table: Option<&Table>) -> bool {
        let is_relevant = |change: &ArcChange| {
            change.is_usable || table.is_none_or(|table| table.get_slot(change.receiver as usize) == change.slot)
        };
        self.get_signature(class).1.iter().flat_map(|&guard| &self.arc_changes[guard]).any(is_relevant)
    }

    /// Whether a changed arc can affect `class`, which is `destination` of `network`, whatever fails.
    fn can_affect_destination(&self, class: ClassId, network: &Network, destination: DestinationId) -> bool {
        let leaves_origin = |change: &ArcChange| {
            let arc = network.get_incoming_arcs(change.receiver)[(change.slot - FIRST_ARC_SLOT) as usize];
            network.get_originations(destination).iter().any(|entry| entry.router == network.get_sender(arc))
        };
        let mut guards = self.get_signature(class).1.iter();
        guards.any(|guard| !self.origin_guards.contains(guard) || self.arc_changes[*guard].iter().any(leaves_origin))
    }

    fn get_signature(&self, class: ClassId) -> &(Vec<PrefixListId>, Vec<GuardId>) {
        &self.signatures[self.classes[class as usize].signature]
    }

    pub(crate) fn get_guard(&self, change: &ArcChange) -> &Test {
        &self.guards[change.guard]
    }

    /// Returns the lanes of a block that are in each prefix list of the guards, and each change with the lanes in which
    /// its guard can pass.
    pub(crate) fn list_block_changes(&self, classes: &[ClassId]) -> (Vec<LaneMask>, Vec<(&ArcChange, LaneMask)>) {
        let (mut prefix_lanes, mut guard_lanes) = (vec![0; self.prefix_list_count], vec![0; self.guards.len()]);
        for (lane, &class) in classes.iter().enumerate() {
            let (lists, guards) = self.get_signature(class);
            lists.iter().for_each(|&list| prefix_lanes[list] |= 1 << lane);
            guards.iter().for_each(|&guard| guard_lanes[guard] |= 1 << lane);
        }
        let guards = self.arc_changes.iter().zip(guard_lanes).filter(|&(_, lanes)| lanes != 0);
        (prefix_lanes, guards.flat_map(|(changes, lanes)| changes.iter().map(move |change| (change, lanes))).collect())
    }
}

/// Returns the routers that have an origination whose function differs, or `None` if the originations themselves may.
fn list_changed_origins(old: &Model, new: &Model) -> Option<HashSet<RouterId>> {
    let is_changed =
        |site| old.functions.originations.get_function(site) != new.functions.originations.get_function(site);
    let sites = new.functions.origination_sites.iter().enumerate();
    let routers = sites.filter_map(|(site, origination)| is_changed(site).then_some(origination.router));
    new.network().shares_originations_with(old.network()).then(|| routers.collect())
}

impl<'a> GuardBuilder<'a> {
    fn compare_arcs(&mut self, [old, new]: [&'a Model; 2], translation: &Translation) -> Vec<ArcChange> {
        let find_function = |model: &'a Model, arc: ArcId| {
            let is_usable = model.network().is_arc_up(arc) && model.get_extension(arc) != Extensions::CLOSED;
            is_usable.then(|| model.functions.arcs.get_function(arc as usize))
        };
        let mut changes = Vec::new();
        for receiver in 0..new.network().router_count() as RouterId {
            for (slot, &arc) in (FIRST_ARC_SLOT..).zip(new.network().get_incoming_arcs(receiver)) {
                let old_function = translation.find_old_arc(arc).and_then(|arc| find_function(old, arc));
                let function = find_function(new, arc);
                if let Some(guard) = self.compare_functions(old_function, function) {
                    changes.push(ArcChange { receiver, slot, guard, is_usable: function.is_some() });
                }
            }
        }
        changes
    }

    fn compare_originations(
        &mut self,
        [old, new]: [&'a Model; 2],
        translation: &Translation,
        destination: DestinationId,
    ) -> Vec<(RouterId, GuardId)> {
        let find_function = |model: &'a Model, origination: &Origination| {
            let id: FunctionId = model.functions.get_origination_id(origination);
            model
                .network()
                .is_router_live(origination.router)
                .then(|| &model.functions.originations.functions[id as usize])
        };
        let old_entries =
            translation.find_old_destination(destination).map_or(&[][..], |id| old.network().get_originations(id));
        let old_entries = (old_entries.iter())
            .filter_map(|entry| Some((translation.find_new_router(entry.router)?, find_function(old, entry)?)));
        let entries = (new.network().get_originations(destination).iter())
            .filter_map(|entry| Some((entry.router, find_function(new, entry)?)));
        let compare_entries = |pair: EitherOrBoth<(RouterId, &'a Function)>| {
            let (old, new) = pair.left_and_right();
            Some((old.or(new)?.0, self.compare_functions(old.map(|entry| entry.1), new.map(|entry| entry.1))?))
        };
        old_entries.merge_join_by(entries, |old, new| old.0.cmp(&new.0)).filter_map(compare_entries).collect()
    }

    /// Returns `None` if the functions are equal. A site that is down has no function.
    #[inline]
    fn compare_functions(&mut self, old: Option<&'a Function>, new: Option<&'a Function>) -> Option<GuardId> {
        (old != new).then(|| old.zip(new).map_or(UNCONDITIONAL, |(old, new)| self.build_guard(old, new)))
    }

    fn build_guard(&mut self, old: &'a Function, new: &'a Function) -> GuardId {
        *self.by_functions.entry([old, new]).or_insert_with(|| {
            let predicate = Predicate::any(old.iter().zip(new.iter()).map(|(old, new)| find_difference(old, new)));
            match self.lowering.can_evaluate(&predicate) {
                true => {
                    let (guard, _) = self.guards.insert_full(self.lowering.lower_predicate(&predicate));
                    self.origin_guards.extend(requires_zero_hops(&predicate, &self.counts_hops).then_some(guard));
                    guard
                }
                false => UNCONDITIONAL,
            }
        })
    }
}

fn is_hop_count(component: &Component) -> bool {
    matches!(component.kind, ComponentKind::Number { max: 1.., preference: Preference::Smaller })
        && component.absent.is_none()
        && matches!(component.extend, Action::Apply(Operation::Add { operand: Operand::Constant(1..), .. }, _))
}

fn requires_zero_hops(predicate: &Predicate, counts_hops: &[bool]) -> bool {
    match predicate {
        Predicate::RankIn { register, max: 0, .. } => counts_hops[*register],
        Predicate::All(terms) => terms.iter().any(|term| requires_zero_hops(term, counts_hops)),
        Predicate::Any(terms) => terms.iter().all(|term| requires_zero_hops(term, counts_hops)),
        _ => false,
    }
}

impl Model {
    /// Returns those of `destinations` of `other` that it can route differently from this model.
    pub fn list_affected_destinations(&self, other: &Self, destinations: &[DestinationId]) -> Vec<DestinationId> {
        let translation = Translation::new(self.network(), other.network());
        let difference = Difference::new(self, other, &translation, destinations).filter(|_| translation.is_identity());
        let is_affected = |index| {
            let has_change = |difference: &Difference| {
                !difference.get_changed_origins(index).is_empty()
                    || difference.can_affect_destination(index, other.network(), destinations[index as usize])
            };
            difference.as_ref().is_none_or(has_change)
        };
        (0..).zip(destinations).filter_map(|(index, &destination)| is_affected(index).then_some(destination)).collect()
    }
}
