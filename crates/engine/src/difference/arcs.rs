//! Finds the changed arcs, and lowers what remains of the guards of the policy for each.

use super::class_filter::{Filter, Properties};
use super::offers::OfferingSlots;
use super::spread::SpreadTable;
use super::{ArcChange, Budget, Guard, GuardId, UNCONDITIONAL};
use crate::compile::{Extensions, PrefixTests, Test};
use crate::model::Change;
use crate::table::FIRST_ARC_SLOT;
use crate::translation::Translation;
use crate::{IndexSet, Model};
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_network::{ArcId, RouterId};
use metaroute_policy::PrefixList;
use metaroute_policy::ir::{ConditionSpecializer, Predicate, PredicateId, ProgramDifference};
use smallvec::SmallVec;
use std::sync::{Arc, Mutex};

/// A larger guard only selects classes, because testing it on a route can cost more than the repair that it saves.
const MAX_ROUTE_TEST_SIZE: usize = 128;

type PredicateIds = SmallVec<[PredicateId; 4]>;

struct GuardBuilder<'a> {
    model: &'a Model,
    specializer: ConditionSpecializer,
    prefix_tests: PrefixTests,
    properties: Properties,
    /// Each test and filter, and whether it requires a route that the sender originates.
    guards: IndexSet<(Test, Filter, bool)>,
    ids: HashMap<PredicateIds, GuardId>,
    /// By register: whether it is positive in every learned route of both models.
    counts_hops: Vec<bool>,
}

/// The part of a difference that is the same for all destinations.
pub(super) struct ArcDifference {
    pub(super) programs: Arc<ProgramDifference>,
    pub(super) guards: Vec<Guard>,
    pub(super) prefix_tests: PrefixTests,
    pub(super) properties: Properties,
    /// The prefix lists that the guards read, and those of `originate` if a filter evaluates it.
    pub(super) lists: Vec<PrefixList>,
    /// `None` if no arc is edited, the topologies differ, or the weights depend on an overlay.
    pub(super) spreads: Option<SpreadTable>,
    /// What it has cost of a [`Budget`].
    node_count: usize,
}

/// The last [`ArcDifference`] that led to one model. The slices of a job and the running network all need the same one.
#[derive(Default)]
pub(crate) struct ArcDifferenceCache {
    /// Its address identifies the model.
    identity: Arc<()>,
    /// With the identity of the old model.
    last: Mutex<Option<(Arc<()>, Arc<ArcDifference>)>>,
}

impl ArcDifference {
    /// Returns `None` if the registers differ, or if the guards exceed `budget`.
    pub(super) fn load(old: &Model, new: &Model, translation: &Translation, budget: &mut Budget) -> Option<Arc<Self>> {
        let lock_last = || new.arc_differences.last.lock().expect("no thread panics while it has the lock");
        let (old_identity, last) = (&old.arc_differences.identity, lock_last().clone());
        if let Some((_, difference)) = last.filter(|(identity, _)| Arc::ptr_eq(identity, old_identity)) {
            return budget.charge_nodes(difference.node_count).map(|()| difference);
        }
        let programs = ProgramDifference::new(&old.bound.translator, &new.bound.translator)?;
        let change = Change::new(old, &new.bound, translation, programs.into());
        let difference = Arc::new(compare_arcs(&change, new, budget)?);
        *lock_last() = Some((old_identity.clone(), difference.clone()));
        Some(difference)
    }
}

fn compare_arcs(change: &Change, new: &Model, budget: &mut Budget) -> Option<ArcDifference> {
    let initial_budget = budget.0;
    let Change { old, translation, .. } = *change;
    let is_hop_count = |register| [old, new].iter().all(|model| model.bound.translator.is_hop_count(register));
    let mut builder = GuardBuilder {
        model: new,
        specializer: ConditionSpecializer::default(),
        prefix_tests: PrefixTests::default(),
        properties: Properties::default(),
        guards: IndexSet::from_iter([(Test::ALWAYS, Filter::ALWAYS, false)]),
        ids: HashMap::default(),
        counts_hops: (0..new.layout.registers.len()).map(is_hop_count).collect(),
    };
    let parts = new.functions.list_changed_parts(&old.functions, translation);
    let (mut changes, mut statements) = (Vec::new(), HashMap::default());
    let is_candidate = find_candidate_arcs(change, new);
    let mut has_candidate = vec![false; new.network().router_count()];
    for arc in is_candidate.iter().positions(|&is_candidate| is_candidate) {
        has_candidate[new.network().get_receiver(ArcId::from_index(arc)).index()] = true;
    }
    for receiver in has_candidate.into_iter().positions(|has_candidate| has_candidate).map(RouterId::from_index) {
        budget.charge_nodes(0)?;
        let slots = (FIRST_ARC_SLOT..).zip(new.network().get_incoming_arcs(receiver));
        for (slot, &arc) in slots.filter(|&(_, &arc)| is_candidate[arc.index()]) {
            let old_arc = translation.find_old_arc(arc).filter(|&arc| is_usable(old, arc));
            let is_usable = is_usable(new, arc);
            let (mut is_unconditional, mut ids) = (old_arc.is_some() != is_usable, PredicateIds::new());
            if let Some(old_arc) = old_arc.filter(|_| is_usable) {
                for &(part, old_part, new_part) in
                    parts.iter().filter(|(_, old, new)| old.get_statement(old_arc) != new.get_statement(arc))
                {
                    for statement in [old_part.get_statement(old_arc), new_part.get_statement(arc)] {
                        statements.insert((part, statement.fingerprint()), &**statement);
                    }
                    is_unconditional |= !change.has_same_inputs(part, [old_arc, arc]);
                    let (guard, read) = (&change.programs.parts[part], new.bound.read_arc(arc));
                    ids.extend(builder.specializer.specialize_guard(guard, &new.bound.translator, &read));
                }
            }
            if is_unconditional || !ids.is_empty() {
                let guard = if is_unconditional { UNCONDITIONAL } else { builder.build_guard(ids, budget)? };
                let is_edited = is_usable && old_arc.is_some();
                let offers =
                    if is_usable { OfferingSlots::new(new, arc) } else { OfferingSlots::from_unusable_arc(new, arc) };
                changes.push(ArcChange { receiver, slot, guard, offers, is_edited });
            }
        }
    }
    let has_overlay = [old, new].iter().any(|model| model.bindings().overlay().is_some());
    let spreads = (!statements.is_empty() && translation.is_identity() && !has_overlay).then(|| {
        SpreadTable::new(is_candidate.len(), statements.into_iter().map(|((part, _), statement)| (part, statement)))
    });
    let create_guard = |(test, filter, requires_origin)| Guard { test, filter, requires_origin, changes: Vec::new() };
    let mut guards = builder.guards.drain(..).map(create_guard).collect_vec();
    changes.into_iter().for_each(|change| guards[change.guard as usize].changes.push(change));
    let (GuardBuilder { prefix_tests, properties, .. }, programs) = (builder, change.programs.clone());
    let versions = [old, new].map(|model| &*model.bound.translator);
    let lists =
        programs.parts.iter().chain([&programs.originations]).flat_map(|guard| guard.list_prefix_lists(versions));
    let origination_lists = properties.reads_originations().then(|| new.bound.translator.list_origination_lists());
    let lists =
        lists.chain(origination_lists.into_iter().flatten()).unique_by(|list| list.fact_key()).cloned().collect();
    let node_count = initial_budget - budget.0;
    Some(ArcDifference { programs, guards, prefix_tests, properties, lists, spreads, node_count })
}

pub(super) fn is_usable(model: &Model, arc: ArcId) -> bool {
    model.network().is_arc_up(arc) && model.get_extension(arc) != Extensions::CLOSED
}

/// Returns for each arc whether its state, its inputs or its statements may differ.
fn find_candidate_arcs(&Change { old, translation, .. }: &Change, new: &Model) -> Vec<bool> {
    let arc_count = new.network().arc_count();
    if !old.network().shares_links_with(new.network()) {
        return vec![true; arc_count];
    }
    // An arc with the same statements can be closed in only one of two layouts.
    let is_closed = |model: &Model, arc| model.get_extension(arc) == Extensions::CLOSED;
    let mut is_candidate =
        ArcId::list_first(arc_count).map(|arc| is_closed(old, arc) != is_closed(new, arc)).collect_vec();
    for arc in new.functions.list_changed_arcs(&old.functions, translation) {
        is_candidate[arc.index()] = true;
    }
    is_candidate
}

impl GuardBuilder<'_> {
    /// Returns the guard for the disjunction of `ids`.
    fn build_guard(&mut self, ids: PredicateIds, budget: &mut Budget) -> Option<GuardId> {
        if let Some(&id) = self.ids.get(&ids) {
            return Some(id);
        }
        let (layout, predicate) = (
            &self.model.layout,
            Predicate::any(ids.iter().map(|&id| Predicate::clone(&self.specializer.load_predicate(id)))),
        );
        budget.charge_nodes(predicate.count_nodes())?;
        let test = match predicate.count_nodes() <= MAX_ROUTE_TEST_SIZE {
            true => layout.lower_predicate(
                &layout.weaken_predicate(&self.model.functions, &predicate, true),
                &mut self.prefix_tests,
            ),
            false => Test::ALWAYS,
        };
        let filter = self.properties.build_filter(self.model, &predicate, true);
        let id =
            self.guards.insert_full((test, filter, requires_zero_hops(&predicate, &self.counts_hops))).0 as GuardId;
        Some(*self.ids.entry(ids).or_insert(id))
    }
}

fn requires_zero_hops(predicate: &Predicate, counts_hops: &[bool]) -> bool {
    match predicate {
        Predicate::RankIn { register, max: 0, .. } => counts_hops[*register],
        Predicate::All(terms) => terms.iter().any(|term| requires_zero_hops(term, counts_hops)),
        Predicate::Any(terms) => terms.iter().all(|term| requires_zero_hops(term, counts_hops)),
        _ => false,
    }
}
