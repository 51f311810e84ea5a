//! The core IR of each arc.

use super::members::MIN_REDUNDANT_COUNT;
use super::route_tests::RouteTests;
use super::usage::{CountedUsage, Usage};
use super::{Leaf, StatementSearch};
use crate::IndexSet;
use crate::model::{BoundPolicy, Change};
use crate::translation::Translation;
use foldhash::HashSet;
use itertools::{Itertools, izip};
use metaroute_network::ArcId;
use metaroute_policy::MemberPattern;
use metaroute_policy::ir::{Member, OriginRange, Part, Predicate, Shared, Specializer, Statement, Update};
use rayon::prelude::*;
use std::sync::Arc;

/// The statements of one *part* of the policy: the `extend` action of a component, or the `deny` rules.
#[derive(Default)]
pub(crate) struct PartTable {
    /// Distinct, and each is that of some arc.
    pub(crate) statements: IndexSet<Shared<Statement>>,
    /// The index of the statement of each arc.
    pub(crate) ids: Vec<u32>,
    pub(crate) usage: Arc<Usage>,
    counted_usage: CountedUsage,
}

/// Models share the tables that a change leaves the same.
#[derive(Clone)]
pub(crate) struct Functions {
    /// One for each register, then that of the `deny` rules.
    pub(crate) parts: Vec<Arc<PartTable>>,
    /// One for each register.
    pub(super) origin_ranges: Vec<Arc<OriginRange>>,
    pub(crate) route_tests: Arc<RouteTests>,
}

impl Functions {
    /// `change` only saves time, and must have the guards of `ProgramDifference::from_rules`. An arc cannot keep a statement
    /// that is merely equivalent, because the layout depends on the members that the statements name.
    pub(crate) fn new(policy: &BoundPolicy, change: Option<&Change>) -> Self {
        let register_count = policy.policy.declarations().components.len();
        let build_part = |index| {
            let part = if index < register_count { Part::Extend(index) } else { Part::Denials };
            PartTable::build(policy, Specializer::new(&policy.translator, part), change.map(|change| (change, index)))
        };
        let build_range = |register| {
            let has_same_range = |Change { old, .. }: &&Change| {
                let get_columns = |id| [policy, &old.bound].map(|policy| policy.bindings.get_value_set(id));
                (Arc::ptr_eq(&policy.translator, &old.bound.translator)
                    && policy.network.shares_attributes_with(old.network()))
                    || policy.translator.has_same_origin_range(&old.bound.translator, register, get_columns)
            };
            match change.filter(has_same_range) {
                Some(change) => change.old.functions.origin_ranges[register].clone(),
                None => Arc::new(policy.translator.compute_origin_range(register, |id| policy.bindings.get_column(id))),
            }
        };
        Self {
            parts: (0..=register_count).into_par_iter().map(build_part).collect(),
            origin_ranges: (0..register_count).into_par_iter().map(build_range).collect(),
            route_tests: RouteTests::build(policy, change),
        }
    }

    /// Returns the usage of each part, and that of the route tests.
    pub(super) fn list_usages(&self) -> impl Iterator<Item = &Usage> {
        self.parts.iter().map(|part| &*part.usage).chain([&*self.route_tests.usage])
    }

    /// Returns for each register whether its [`super::members::Members`] may differ from the old ones.
    pub(super) fn find_changed_registers(&self, change: &Change) -> Vec<bool> {
        let old = &change.old.functions;
        let has_same_part = |new: &Arc<PartTable>, old| {
            (Arc::ptr_eq(new, old) && change.translation.is_identity())
                || (Arc::ptr_eq(&new.usage, &old.usage) && new.usage.excluded.len() < MIN_REDUNDANT_COUNT)
        };
        let mut is_changed = izip!(&self.parts, &old.parts, &self.origin_ranges, &old.origin_ranges)
            .map(|(part, old_part, range, old_range)| !has_same_part(part, old_part) || !Arc::ptr_eq(range, old_range))
            .collect_vec();
        for (new, old) in self.list_usages().zip(old.list_usages()).filter(|&(new, old)| !std::ptr::eq(new, old)) {
            new.list_retested_registers(old).for_each(|register| is_changed[register] = true);
        }
        is_changed
    }

    /// Returns the arcs whose statements name or match one of `members`, which has a set for each register.
    pub(super) fn list_member_arcs(&self, members: &[HashSet<&Member>]) -> Vec<ArcId> {
        let matches_member = |register: usize, pattern: &MemberPattern| {
            members[register].iter().any(|member| member.matches_pattern(pattern))
        };
        let mut arcs = Vec::new();
        for (index, part) in
            self.parts.iter().enumerate().filter(|(index, part)| part.usage.uses_members(*index, members))
        {
            let mut search = StatementSearch::new(|leaf| {
                let is_found = match leaf {
                    Leaf::Predicate(Predicate::Has { register, member }) => members[*register].contains(member),
                    Leaf::Predicate(Predicate::HasMatch { register, pattern }) => matches_member(*register, pattern),
                    Leaf::Statement(Statement::Assign { members: assigned, .. }) => {
                        assigned.iter().any(|member| members[index].contains(member))
                    }
                    Leaf::Statement(Statement::Update(
                        Update::Insert { member, .. } | Update::Remove { member, .. } | Update::Exclude(member),
                    )) => members[index].contains(member),
                    Leaf::Statement(Statement::Update(Update::RemoveMatching(pattern))) => {
                        matches_member(index, pattern)
                    }
                    _ => false,
                };
                is_found.then_some(0)
            });
            let is_found =
                part.statements.iter().map(|statement| !search.find_classes(statement).is_empty()).collect_vec();
            arcs.extend(part.ids.iter().positions(|&id| is_found[id as usize]).map(ArcId::from_index));
        }
        arcs
    }

    /// Returns the arcs that are new or that have another statement than in `old`, in ascending order.
    pub(crate) fn list_changed_arcs(&self, old: &Self, translation: &Translation) -> Vec<ArcId> {
        let mut is_changed = vec![false; self.parts[0].ids.len()];
        for (_, old, new) in self.list_changed_parts(old, translation) {
            for (arc, is_changed) in (0..).map(ArcId).zip(&mut is_changed) {
                let old_arc = translation.find_old_arc(arc);
                *is_changed |= old_arc.is_none_or(|old_arc| old.get_statement(old_arc) != new.get_statement(arc));
            }
        }
        is_changed.into_iter().positions(|is_changed| is_changed).map(ArcId::from_index).collect()
    }

    /// Returns the index and the old and new table of each part in which the statement of some arc may differ.
    pub(crate) fn list_changed_parts<'a>(
        &'a self,
        old: &'a Self,
        translation: &Translation,
    ) -> Vec<(usize, &'a Arc<PartTable>, &'a Arc<PartTable>)> {
        izip!(0.., &old.parts, &self.parts)
            .filter(|(_, old, new)| !translation.is_identity() || !Arc::ptr_eq(old, new))
            .collect()
    }
}

impl PartTable {
    #[inline]
    pub(crate) fn get_statement(&self, arc: ArcId) -> &Shared<Statement> {
        &self.statements[self.ids[arc.index()] as usize]
    }

    fn build(policy: &BoundPolicy, mut specializer: Specializer, change: Option<(&Change, usize)>) -> Arc<Self> {
        let (arc_count, empty) = (policy.network.arc_count(), Arc::default());
        let old: &Arc<Self> = change.map_or(&empty, |(change, part)| &change.old.functions.parts[part]);
        let (mut ids, outdated_arcs) = match change {
            Some((change, part)) if change.has_same_arc_values && change.programs.parts[part].is_false() => {
                return old.clone();
            }
            Some((change, part)) => old.translate_ids(change, part),
            None => (vec![0; arc_count], ArcId::list_first(arc_count).collect()),
        };
        // The ids of the statements that the old table lacks follow its own.
        let (mut added, mut table_ids) = (IndexSet::default(), Vec::new());
        for arc in outdated_arcs {
            let id = specializer.specialize(&policy.read_arc(arc));
            table_ids.resize(table_ids.len().max(id as usize + 1), None);
            ids[arc.index()] = *table_ids[id as usize].get_or_insert_with(|| {
                let statement = specializer.get_statement(id);
                let old_id = old.statements.get_index_of(statement);
                old_id.unwrap_or_else(|| old.statements.len() + added.insert_full(statement.clone()).0) as u32
            });
        }
        if old.ids == ids { old.clone() } else { Arc::new(old.replace_statements(ids, &added)) }
    }

    /// Returns the id that each new arc has in this old table of `part`, and the arcs for which that id may be outdated.
    fn translate_ids(&self, change: &Change, part: usize) -> (Vec<u32>, Vec<ArcId>) {
        let (policy, guard) = (change.new, &change.programs.parts[part]);
        let arcs = policy.network.list_arcs();
        let mut outdated_arcs = guard.select_sites(&policy.translator, policy);
        if change.has_same_arc_values {
            return (self.ids.clone(), outdated_arcs);
        }
        let translate_id = |arc| {
            let old_arc = change.translation.find_old_arc(arc);
            let old_arc = old_arc.filter(|&old_arc| change.has_same_inputs(part, [old_arc, arc]));
            outdated_arcs.extend(old_arc.is_none().then_some(arc));
            old_arc.map_or(0, |old_arc| self.ids[old_arc.index()])
        };
        (arcs.map(translate_id).collect(), outdated_arcs)
    }

    /// Returns the table in which the arcs have `ids`, which index the statements of this table and then `added`.
    fn replace_statements(&self, mut ids: Vec<u32>, added: &IndexSet<Shared<Statement>>) -> Self {
        let mut is_used = vec![false; self.statements.len() + added.len()];
        ids.iter().for_each(|&id| is_used[id as usize] = true);
        let removed = self.statements.iter().zip(&is_used).filter(|(_, is_used)| !**is_used);
        let removed = removed.map(|(statement, _)| (statement, -1)).collect_vec();
        let mut statements = self.statements.clone();
        statements.extend(added.iter().cloned());
        if !removed.is_empty() {
            let mut flags = is_used.iter();
            statements.retain(|_| flags.next() == Some(&true));
            let new_ids =
                is_used.iter().scan(0, |count, &is_used| Some(std::mem::replace(count, *count + u32::from(is_used))));
            let new_ids = new_ids.collect_vec();
            ids.iter_mut().for_each(|id| *id = new_ids[*id as usize]);
        }
        let counted_usage = match 2 * removed.len() < self.statements.len() {
            true => {
                self.counted_usage.clone().apply_changes(added.iter().map(|statement| (statement, 1)).chain(removed))
            }
            false => CountedUsage::default().apply_changes(statements.iter().map(|statement| (statement, 1))),
        };
        Self { usage: counted_usage.usage.clone(), counted_usage, statements, ids }
    }
}
