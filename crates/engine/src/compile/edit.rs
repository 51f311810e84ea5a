//! The functions after an edit of some keyed rules, from those before it.

use super::field::Field;
use super::functions::FunctionTable;
use super::{FunctionId, Functions, Layout, PredicateLowering};
use crate::{IndexSet, Model};
use itertools::Itertools;
use metaroute_network::{ArcContext, Bindings};
use metaroute_policy::ir::{KeyedEdit, Part, Shared, Specializer, Statement, Translator, Update};
use metaroute_policy::{Context, Program};

impl Functions {
    /// Specializes `program` only for the arcs that `edit` applies to. Returns `None` unless the results fit the layout of
    /// `base`.
    pub(crate) fn apply_edit(
        base: &Model,
        edit: &KeyedEdit,
        program: &Program,
        bindings: &Bindings,
        translator: &Translator,
    ) -> Option<Self> {
        let get_part =
            |&index: &usize| if index < program.components.len() { Part::Extend(index) } else { Part::Denials };
        let mut specializers =
            edit.parts.iter().map(|index| Specializer::new(translator, get_part(index))).collect_vec();
        let (old, mut functions) = (&base.functions.arcs, IndexSet::default());
        let mut kept_ids = vec![None; old.functions.len()];
        let update_arc = |(arc, &old_id): (_, &FunctionId)| {
            let context = ArcContext { program, network: base.network(), bindings, arc, prefix: Default::default() };
            let old_context = ArcContext { program: &base.policy().program, bindings: base.bindings(), ..context };
            let (read, old_function) = (|operand| context.get_value(operand), &old.functions[old_id as usize]);
            if !edit.applies_to(&|operand| old_context.get_value(operand), &read) {
                return *kept_ids[old_id as usize]
                    .get_or_insert_with(|| functions.insert_full(old_function.clone()).0 as FunctionId);
            }
            let mut statements = old_function.to_vec();
            for (&index, specializer) in edit.parts.iter().zip(&mut specializers) {
                let id = specializer.specialize(&read);
                statements[index] = specializer.get_statement(id).clone();
            }
            functions.insert_full(Shared::new(statements)).0 as FunctionId
        };
        let ids = (0..).zip(&old.ids).map(update_arc).collect();
        let arcs = FunctionTable { functions: functions.into_iter().collect(), ids };
        let fits =
            edit.parts.iter().zip(&specializers).all(|(index, results)| base.layout.can_run(get_part(index), results));
        fits.then(|| Self { arcs, ..base.functions.clone() })
    }
}

impl Layout {
    fn can_run(&self, part: Part, results: &Specializer) -> bool {
        let lowering = PredicateLowering { layout: self, prefix_sets: Default::default() };
        results.predicates().all(|predicate| lowering.can_evaluate(predicate))
            && match part {
                // The field of a tag set depends on the statements of all arcs.
                Part::Extend(id) => {
                    self.registers[id].max_rank.is_some()
                        && results.statements().all(|statement| self.fields[id].can_run(statement))
                }
                _ => true,
            }
    }
}

impl Field {
    fn can_run(&self, statement: &Statement) -> bool {
        match statement {
            _ if !self.dictionary.is_empty() => false,
            Statement::Assign { members, .. } => members.is_empty(),
            Statement::Update(Update::Add { saturates: false, .. }) => self.carry != 0,
            Statement::Update(Update::Insert { .. } | Update::Remove { .. } | Update::Exclude(_)) => false,
            _ => true,
        }
    }
}
