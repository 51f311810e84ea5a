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
pub(crate) struct PartTable {
    /// Distinct, in the order of their first arcs.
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
    /// `change` only saves time: an arc keeps its statement of a part if the rules of that part and its inputs are the same.
    /// An equivalent statement would not do, because the layout depends on the members that the statements name.
    pub(crate) fn new(policy: &BoundPolicy, change: Option<&Change>) -> Self {
        let register_count = policy.policy.program.components.len();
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
        &self.statements[self.ids[arc as usize] as usize]
    }

    fn build(policy: &BoundPolicy, mut specializer: Specializer, change: Option<(&Change, usize)>) -> Arc<Self> {
        let old = change.map(|(change, index)| &change.old.functions.parts[index]);
        let reusable = old.zip(change).filter(|(_, (change, index))| change.programs.has_same_rules[*index]);
        if let Some((old, _)) = reusable.filter(|(_, (change, _))| change.has_same_arc_values) {
            return old.clone();
        }
        let find_kept_id = |arc| {
            let (old, (change, index)) = reusable?;
            let old_arc = change.translation.find_old_arc(arc)?;
            change.has_same_inputs(index, [old_arc, arc]).then(|| old.ids[old_arc as usize])
        };
        // The ids of the specializer follow those of the old table.
        let old_count = old.map_or(0, |old| old.statements.len() as u32);
        let specialize_arc = |arc| {
            find_kept_id(arc).unwrap_or_else(|| {
                let id = specializer.specialize(&policy.read_arc(arc));
                let old_id = old.and_then(|old| old.statements.get_index_of(specializer.get_statement(id)));
                old_id.map_or(old_count + id, |id| id as u32)
            })
        };
        let mut ids = (0..policy.network.arc_count() as ArcId).map(specialize_arc).collect_vec();
        if let Some(old) = old.filter(|old| old.ids == ids) {
            return old.clone();
        }
        let mut new_ids = vec![None; ids.iter().fold(old_count, |count, id| count.max(id + 1)) as usize];
        let mut statements = IndexSet::with_capacity_and_hasher(old_count as usize, Default::default());
        for id in &mut ids {
            *id = *new_ids[*id as usize].get_or_insert_with(|| {
                let kept = old.and_then(|old| old.statements.get_index(*id as usize));
                statements.insert_full(kept.unwrap_or_else(|| specializer.get_statement(*id - old_count)).clone()).0
                    as u32
            });
        }
        let (kept_ids, added_ids) = new_ids.split_at(old_count as usize);
        let removed = kept_ids.iter().positions(Option::is_none).collect_vec();
        let counted_usage = match old.filter(|_| 2 * removed.len() < kept_ids.len()) {
            Some(old) => {
                let added = added_ids.iter().flatten().map(|&id| (&statements[id as usize], 1));
                old.counted_usage
                    .clone()
                    .apply_changes(added.chain(removed.iter().map(|&id| (&old.statements[id], -1))))
            }
            None => CountedUsage::default().apply_changes(statements.iter().map(|statement| (statement, 1))),
        };
        Arc::new(Self { usage: counted_usage.usage.clone(), counted_usage, statements, ids })
    }
}
