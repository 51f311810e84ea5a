//! The core IR of each arc.

use super::members::MIN_REDUNDANT_COUNT;
use super::usage::{CountedUsage, Usage};
use crate::IndexSet;
use crate::model::{BoundPolicy, Change};
use crate::translation::Translation;
use itertools::{Itertools, izip};
use metaroute_network::ArcId;
use metaroute_policy::ir::{OriginRange, Part, Shared, Specializer, Statement};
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
pub(crate) struct Functions {
    /// One for each register, then that of the `deny` rules.
    pub(crate) parts: Vec<Arc<PartTable>>,
    /// One for each register.
    pub(super) origin_ranges: Vec<Arc<OriginRange>>,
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
                let get_columns = |id| [policy, &old.bound].map(|policy| policy.bindings.get_column(id));
                Arc::ptr_eq(&policy.translator, &old.bound.translator)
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
        }
    }

    /// Whether both are known to have the same [`super::Layout`], for the same registers and arcs.
    pub(crate) fn has_same_usage(&self, old: &Self) -> bool {
        let has_same_part = |(new, old): (&Arc<PartTable>, _)| {
            Arc::ptr_eq(new, old)
                || (Arc::ptr_eq(&new.usage, &old.usage) && new.usage.excluded.len() < MIN_REDUNDANT_COUNT)
        };
        self.parts.iter().zip(&old.parts).all(has_same_part)
            && self.origin_ranges.iter().zip(&old.origin_ranges).all(|(new, old)| Arc::ptr_eq(new, old))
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
        let mut outdated_arcs = if guard.is_false() { Vec::new() } else { arcs.clone().collect() };
        guard.retain_sites(&policy.translator, &mut outdated_arcs, |arc| policy.read_arc(arc));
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
