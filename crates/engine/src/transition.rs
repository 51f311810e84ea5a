//! Derives the stable state of a model from that of another, at a cost that follows their difference.

use crate::block::OutdatedTable;
use crate::difference::Difference;
use crate::graph::Graph;
use crate::merge::MergedTables;
use crate::parallel_run::{ClassResult, ParallelRun};
use crate::table::{ORIGINATED_SLOT, PROHIBITED_SLOT};
use crate::translation::Translation;
use crate::{ClassId, Classes, LANE_COUNT, Model, Progress, Simulation};
use itertools::Itertools;
use metaroute_network::{DestinationId, RouterId};
use rayon::prelude::*;
use std::{borrow::Cow, sync::Arc};

/// The budget of each attempt to repair a class in a rollout is the number of arcs divided by this. The classes that
/// exceed it are packed into full blocks for the next attempt, and finally start from empty tables.
const BUDGET_DIVISORS: [u64; 2] = [192, 8];
const MIN_BUDGET: u64 = 256;

impl Simulation {
    /// Returns the stable state of `model`, which may have another policy, other events and another inventory. It shares
    /// the tables that stay the same.
    ///
    /// After events alone, the routes change as the protocol runs. Otherwise the change is a *rollout*, in which each
    /// route switches once to its final selection. So are events under an overlay, where one can move the exits of most routers.
    pub fn apply_model(&self, model: Arc<Model>, destinations: &[DestinationId], progress: &Progress) -> Self {
        let is_rollout = self.model().compiled_policy() != model.compiled_policy()
            || model.bindings().overlay().is_some()
            || !self.model().network().shares_inventory_with(model.network());
        self.run_transition((is_rollout, None), model, destinations, progress)
    }

    /// As [`Self::apply_model`], but events count as a rollout too, so no class costs much more than from empty tables.
    /// `sibling` has the policy and the inventory of `model`, with other events. Its table is taken for each class that those
    /// do not affect.
    pub fn switch_model(
        &self,
        sibling: Option<&Self>,
        model: Arc<Model>,
        destinations: &[DestinationId],
        progress: &Progress,
    ) -> Self {
        self.run_transition((true, sibling), model, destinations, progress)
    }

    fn run_transition(
        &self,
        (is_rollout, sibling): (bool, Option<&Self>),
        model: Arc<Model>,
        destinations: &[DestinationId],
        progress: &Progress,
    ) -> Self {
        let old_model = self.model();
        let translation = Translation::new(old_model.network(), model.network());
        let graph = self.derive_graph(&model, &translation);
        let find_old_class = |destination| self.get_class(translation.find_old_destination(destination)?);
        let classes = Classes::derive(&model, &graph, destinations, old_model, &self.classes, find_old_class);
        let representatives = classes.iter().map(|destinations| destinations[0]).collect_vec();
        let arc_count = model.network().arc_count();
        let difference = Difference::new(old_model, &model, &translation, &representatives)
            .filter(|difference| !is_rollout || difference.is_small(arc_count));

        let old_tables: Vec<_> =
            self.tables.par_iter().map(|table| translation.translate_table(table, &graph.format)).collect();
        let find_old_table = |destination| Some(&old_tables[find_old_class(destination)?.index()]);
        let mut run = ParallelRun::new(&model, &graph, &classes, progress);
        // Most edits leave one block or two, and a recheck doubles the cost of a block.
        run.rechecks_first_block = false;
        let results = sibling.and_then(|sibling| sibling.find_valid_tables(&model, &representatives));
        let mut results = results.unwrap_or_else(|| vec![None; classes.len()]);
        if let Some(difference) = &difference {
            let budgets = BUDGET_DIVISORS.map(|divisor| Some(MIN_BUDGET.max(arc_count as u64 / divisor)));
            let tables = representatives.iter().map(|&destination| find_old_table(destination));
            repair_classes(&run, difference, tables, if is_rollout { &budgets } else { &[None] }, &mut results);
        }
        let remaining = results.iter().positions(Option::is_none).map(ClassId::from_index).collect_vec();
        let mut computed = run.compute_tables(&remaining).into_iter();
        drop(run);

        let results = results.into_iter().flat_map(|result| result.or_else(|| computed.next())).collect_vec();
        let count_changes = |(class, (table, change_count)): (usize, ClassResult)| {
            metaroute_policy::poll_cancellation();
            let destinations = classes.get_destinations(ClassId::from_index(class));
            let change_count = match find_old_table(destinations[0]) {
                Some(old) if is_rollout => old.count_switches(&table),
                None if is_rollout => table.routed_count(),
                _ => change_count,
            };
            let compared = if Arc::ptr_eq(&classes, &self.classes) { &destinations[..1] } else { destinations };
            let merged = MergedTables::new(compared, |destination| Some(&find_old_table(destination)?.table));
            let change_count = merged.count_route_changes(destinations.len(), change_count, &table);
            (table, change_count)
        };
        let results = results.into_par_iter().enumerate().map(count_changes).collect();
        // A repair that changes only weights keeps the table too.
        let is_unaffected = |class: ClassId, table: &Arc<crate::Table>| {
            let old = find_old_class(representatives[class.index()]).map(|class| &self.tables[class.index()]);
            old.is_some_and(|old| Arc::ptr_eq(old, table))
                && difference.as_ref().is_some_and(|difference| {
                    difference.get_changed_origins(class).is_empty() && !difference.has_changed_arc(class, table)
                })
        };
        Self::from_results(model.clone(), graph, classes, results)
            .with_discards(Some(old_model), is_unaffected)
            .inherit_packet_tables(self, find_old_class, is_unaffected)
    }

    /// Returns the table of each of `destinations` that `model`, which differs only in events, leaves as it is.
    fn find_valid_tables(&self, model: &Model, destinations: &[DestinationId]) -> Option<Vec<Option<ClassResult>>> {
        let own = self.model();
        let is_sibling = own.compiled_policy() == model.compiled_policy()
            && own.network().shares_inventory_with(model.network())
            && own.may_discard() == model.may_discard();
        is_sibling.then_some(())?;
        let translation = Translation::new(own.network(), model.network());
        // Other originations rarely have the same weights, and finding out is slow.
        let has_same_ids = own.network().shares_origin_ids_with(model.network());
        let is_candidate =
            |&id: &DestinationId| !has_same_ids || model.network().has_same_origin_set(own.network(), id);
        let candidates = destinations.iter().copied().filter(is_candidate).collect_vec();
        let difference = Difference::new(own, model, &translation, &candidates)?;
        let mut class_ids = (0..).map(ClassId);
        let find_table = |&destination: &DestinationId| {
            let class = is_candidate(&destination).then(|| class_ids.next())??;
            let table = &self.tables[self.get_class(translation.find_old_destination(destination)?)?.index()];
            let is_changed =
                !difference.get_changed_origins(class).is_empty() || difference.has_changed_arc(class, table);
            (!is_changed && table.findings.violations.is_empty()).then(|| (table.clone(), 0))
        };
        Some(destinations.iter().map(find_table).collect())
    }

    /// Returns the graph of `model`. It keeps the schedule unless the registers or many routers differ.
    fn derive_graph(&self, model: &Model, translation: &Translation) -> Arc<Graph> {
        let old = self.model();
        if Arc::ptr_eq(&old.extensions, &model.extensions)
            && old.network().shares_links_with(model.network())
            && old.multipath().is_some() == model.multipath().is_some()
        {
            return self.graph.clone();
        } else if let Some(graph) = self.graph.apply_extensions(old, model) {
            return Arc::new(graph);
        }
        let old_groups = self.graph.groups.iter().map(|group| &self.graph.routers[group.clone()]);
        match translation.translate_groups(old_groups).filter(|_| old.layout.registers == model.layout.registers) {
            Some(groups) => Arc::new(self.graph.rebuild_full(model, groups, translation)),
            None => model.full_graph().clone(),
        }
    }
}

/// Sets the result of each class that is unaffected, or whose old table can be repaired within one of `budgets`.
fn repair_classes<'a>(
    run: &ParallelRun,
    difference: &Difference,
    old_tables: impl Iterator<Item = Option<&'a OutdatedTable>>,
    budgets: &[Option<u64>],
    results: &mut [Option<ClassResult>],
) {
    let mut outdated = vec![None; results.len()];
    for (class, old) in (0..).map(ClassId).zip(old_tables) {
        let Some(mut old) = old.filter(|old| old.table.findings.violations.is_empty()).map(Cow::Borrowed) else {
            continue;
        };
        for &router in difference.get_changed_origins(class) {
            old.to_mut().changed_slots.push((router, ORIGINATED_SLOT));
        }
        if old.changed_slots.is_empty() && !difference.has_changed_arc(class, &old.table) {
            results[class.index()] = Some((old.table.clone(), 0));
        } else if results[class.index()].is_none() {
            outdated[class.index()] = Some(old);
        }
    }
    let mut pending = outdated.iter().positions(Option::is_some).map(ClassId::from_index).collect_vec();
    for &budget in budgets {
        // Assessing and auditing very many arcs would cost more than a run from empty tables.
        let fits_budget = |&class: &ClassId| budget.is_none_or(|budget| difference.count_changed_arcs(class) <= budget);
        let attempted = interleave_blocks(&pending.iter().copied().filter(fits_budget).collect_vec());
        for (&class, result) in attempted.iter().zip(run.repair_tables(&attempted, &outdated, difference, budget)) {
            results[class.index()] = result;
        }
        pending.retain(|&class| results[class.index()].is_none());
    }
}

/// Reorders the full blocks of `class_ids`, so that the first few are a sample of all.
fn interleave_blocks(class_ids: &[ClassId]) -> Vec<ClassId> {
    let (blocks, rest) = class_ids.as_chunks::<LANE_COUNT>();
    let indexes = (0..blocks.len()).sorted_by_key(|index| index.reverse_bits());
    indexes.flat_map(|index| &blocks[index]).chain(rest).copied().collect()
}

impl OutdatedTable {
    /// Returns the number of routers whose selection differs in `new`, including those whose link has been removed.
    fn count_switches(&self, new: &crate::Table) -> u64 {
        let is_lost = |&&(router, _): &&(RouterId, u32)| new.get_slot(router.index()) == PROHIBITED_SLOT;
        self.table.count_differences(new) + self.changed_slots.iter().filter(is_lost).count() as u64
    }
}
