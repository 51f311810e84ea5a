//! Converges the blocks of a simulation on the current rayon pool.

use crate::block::{Block, OutdatedTable};
use crate::classes::Exception;
use crate::difference::Difference;
use crate::graph::Graph;
use crate::recheck::recheck_table;
use crate::table::{FIRST_ARC_SLOT, Findings};
use crate::{ClassId, Classes, LANE_COUNT, Model, Progress, Table, Totals};
use itertools::Itertools;
use metaroute_network::ArcId;
use rayon::prelude::*;
use std::borrow::Cow;
use std::sync::atomic::{AtomicIsize, Ordering};
use std::sync::{Arc, Mutex};

/// One block in this many is rechecked.
const RECHECK_BLOCK_INTERVAL: usize = 32;
/// The number of routers at which it rechecks such a class, times the number of rules, all of which it evaluates.
const RECHECK_RULE_COUNT: usize = 4096;
const MAX_RECHECK_ROUTER_COUNT: usize = 256;
/// With more rules than `RECHECK_RULE_COUNT`, later samples than this are thinned out. Their time would grow with the product of the
/// classes and the rules.
const MIN_RECHECK_SAMPLE_COUNT: usize = 32;
/// Repairs stop when they have cost more than they saved by the run of one block, and of one more in this many.
const MAX_LOSS_FRACTION: usize = 32;
/// A block from empty tables takes as long for this many words on arcs as a repair does for one extension. Routes of fewer or
/// more words cost about as much as those of the nearest of `COSTED_WORD_COUNTS`.
const WORDS_PER_REPAIR_EXTENSION: usize = 12;
const COSTED_WORD_COUNTS: [usize; 2] = [2, 4];
/// On a network with fewer arcs, neither way takes long.
const MIN_FRESH_COST: usize = 4096;
/// The budget of the repair of an exception is the number of arcs divided by this.
const EXCEPTION_BUDGET_DIVISOR: usize = 32;
/// Classes are ordered by their reach only if at least one router in this many is in a level of the schedule.
const MIN_LEVEL_FRACTION: usize = 8;

/// An audited table, and the number of route changes that led to it.
pub(crate) type ClassResult = (Arc<Table>, u64);

#[derive(Clone)]
enum ClassState {
    Kept(Arc<Table>),
    /// The table has been discarded.
    Audited(Findings),
}

impl ClassState {
    fn findings(&self) -> &Findings {
        match self {
            Self::Kept(table) => &table.findings,
            Self::Audited(findings) => findings,
        }
    }

    fn into_table(self) -> Option<Arc<Table>> {
        if let Self::Kept(table) = self { Some(table) } else { None }
    }
}

pub(crate) struct ParallelRun<'a> {
    model: &'a Model,
    graph: &'a Graph,
    classes: &'a Classes,
    progress: &'a Progress,
    idle_blocks: Mutex<Vec<Block>>,
    /// Whether the first block from empty tables is rechecked, rather than one whose classes decide that.
    pub(crate) rechecks_first_block: bool,
}

impl<'a> ParallelRun<'a> {
    pub(crate) fn new(model: &'a Model, graph: &'a Graph, classes: &'a Classes, progress: &'a Progress) -> Self {
        Self { model, graph, classes, progress, idle_blocks: Mutex::default(), rechecks_first_block: true }
    }

    /// Converges each of the ascending `class_ids` from empty tables, or from the table of its parent.
    pub(crate) fn compute_tables(&self, class_ids: &[ClassId]) -> Vec<ClassResult> {
        let results = self.converge_classes(class_ids, true).into_iter();
        results.map(|(state, count)| (state.into_table().expect("every table is kept"), count)).collect()
    }

    /// Like [`Self::compute_tables`] for all classes, but returns only the sum of the audits.
    pub(crate) fn compute_totals(&self) -> Totals {
        let compute_class_totals = |((state, change_count), class): ((ClassState, u64), ClassId)| {
            let destinations = self.classes.get_destinations(class);
            let totals = self.classes.compute_totals(class, state.findings(), self.graph.live_count);
            Totals { route_change_count: change_count * destinations.len() as u64, ..totals }
        };
        self.converge_classes(&self.classes.list_ids(), false)
            .into_iter()
            .zip((0..).map(ClassId))
            .map(compute_class_totals)
            .sum()
    }

    /// Unless it `keeps_tables`, it saves only those that it needs itself.
    fn converge_classes(&self, class_ids: &[ClassId], keeps_tables: bool) -> Vec<(ClassState, u64)> {
        let exceptions = self.classes.find_exceptions(self.model, class_ids);
        let (mut is_exception, mut is_kept) = (vec![false; self.classes.len()], vec![keeps_tables; self.classes.len()]);
        for &Exception { class, parent, .. } in &exceptions {
            (is_exception[class.index()], is_kept[parent.index()]) = (true, true);
        }
        let mut results = vec![None; self.classes.len()];
        let others = class_ids.iter().copied().filter(|&class| !is_exception[class.index()]).collect_vec();
        self.converge_from_empty(&others, &is_kept, &mut results);
        self.repair_exceptions(&exceptions, &mut results);
        let remaining = class_ids.iter().copied().filter(|&class| results[class.index()].is_none()).collect_vec();
        self.converge_from_empty(&remaining, &is_kept, &mut results);
        results.into_iter().flatten().collect()
    }

    /// Sets the result of each of `class_ids`, with a table if it `is_kept`.
    fn converge_from_empty(&self, class_ids: &[ClassId], is_kept: &[bool], results: &mut [Option<(ClassState, u64)>]) {
        let class_ids = &self.order_by_reach(class_ids);
        let first_class = class_ids.first().filter(|_| !self.rechecks_first_block);
        let offset = first_class.map_or(0, |&class| (self.classes.get_prefix_hash(class) >> u32::BITS) as usize);
        let computed = self.map_blocks(class_ids, |block, index, class_ids| {
            block.load_classes(self.model, self.graph, self.classes, class_ids);
            block.converge_in_phases(self.model, self.graph);
            let is_rechecked = index % RECHECK_BLOCK_INTERVAL == offset % RECHECK_BLOCK_INTERVAL;
            let states = if is_rechecked || class_ids.iter().any(|&class| is_kept[class.index()]) {
                let create_state = |(table, &class): (Table, &ClassId)| match is_kept[class.index()] {
                    true => ClassState::Kept(Arc::new(table)),
                    false => ClassState::Audited(table.findings),
                };
                self.save_tables(block, is_rechecked.then_some(index / RECHECK_BLOCK_INTERVAL))
                    .into_iter()
                    .zip(class_ids)
                    .map(create_state)
                    .collect_vec()
            } else {
                block.audit(self.model, self.graph).into_iter().map(ClassState::Audited).collect()
            };
            states.into_iter().zip(block.change_counts()).collect()
        });
        class_ids.iter().zip(computed).for_each(|(&class, result)| results[class.index()] = Some(result));
    }

    /// Moves the classes that reach few routers to the end, because a router pays for all lanes if one has a route.
    fn order_by_reach(&self, class_ids: &[ClassId]) -> Vec<ClassId> {
        if class_ids.len() <= 2 * LANE_COUNT
            || self.graph.count_level_nodes() * MIN_LEVEL_FRACTION < self.graph.routers.len()
        {
            return class_ids.to_vec();
        }
        let is_wide = self.run_blocks(class_ids, |block, _, class_ids| {
            let lanes = block.probe_classes(self.model, self.graph, self.classes, class_ids);
            (0..class_ids.len()).map(|lane| lanes >> lane & 1 == 1).collect()
        });
        let select_classes =
            |expected| class_ids.iter().zip(&is_wide).filter(move |&(_, &is_wide)| is_wide == expected);
        select_classes(true).chain(select_classes(false)).map(|(&class, _)| class).collect()
    }

    /// Sets the result of each of `exceptions` that has a small repair. Its route changes include those of its parent.
    fn repair_exceptions(&self, exceptions: &[Exception], results: &mut [Option<(ClassState, u64)>]) {
        let (network, mut class_ids, mut outdated) = (self.model.network(), Vec::new(), Vec::new());
        for Exception { class, parent, arcs } in exceptions {
            if let Some((ClassState::Kept(table), change_count)) = &results[parent.index()]
                && table.findings.violations.is_empty()
            {
                let locate_arc = |&arc: &ArcId| {
                    let receiver = network.get_receiver(arc);
                    let index = network.get_incoming_arcs(receiver).iter().position(|&other| other == arc);
                    (receiver, FIRST_ARC_SLOT + index.expect("an arc leads to its receiver") as u32)
                };
                let changed_slots = arcs.iter().map(locate_arc).collect();
                class_ids.push(*class);
                outdated.push((OutdatedTable { table: table.clone(), changed_slots }, *change_count));
            }
        }
        let budget = (network.arc_count() / EXCEPTION_BUDGET_DIVISOR).max(MIN_FRESH_COST / 4) as u64;
        let repaired = self.map_blocks(&class_ids, |block, index, class_ids| {
            let outdated = &outdated[index * LANE_COUNT..][..class_ids.len()];
            let tables = outdated.iter().map(|(table, _)| table).collect_vec();
            let tables =
                block.repair_tables((self.model, self.graph), (self.classes, class_ids), &tables, None, budget);
            let counts =
                outdated.iter().zip(block.change_counts()).map(|((_, parent_count), count)| parent_count + count);
            tables.into_iter().zip(counts).map(|(table, count)| Some((ClassState::Kept(table?), count))).collect()
        });
        class_ids.iter().zip(repaired).for_each(|(&class, result)| results[class.index()] = result);
    }

    /// Repairs each of `class_ids`, which index `outdated`, unless that exceeds `budget`. With a budget, it also
    /// skips the remaining blocks once repairs do not pay.
    pub(crate) fn repair_tables(
        &self,
        class_ids: &[ClassId],
        outdated: &[Option<Cow<OutdatedTable>>],
        difference: &Difference,
        budget: Option<u64>,
    ) -> Vec<Option<ClassResult>> {
        let word_count = self.model.layout.word_count.clamp(COSTED_WORD_COUNTS[0], COSTED_WORD_COUNTS[1]);
        let fresh_cost =
            (self.model.network().arc_count() * word_count / WORDS_PER_REPAIR_EXTENSION).max(MIN_FRESH_COST);
        let balance = AtomicIsize::new((fresh_cost * (1 + class_ids.len() / LANE_COUNT / MAX_LOSS_FRACTION)) as isize);
        self.map_blocks(class_ids, |block, _, class_ids| {
            if budget.is_some() && balance.load(Ordering::Relaxed) < 0 {
                return vec![None; class_ids.len()];
            }
            let outdated = class_ids.iter().flat_map(|&class| outdated[class.index()].as_deref()).collect_vec();
            let budget = budget.unwrap_or(u64::MAX);
            let tables = block.repair_tables(
                (self.model, self.graph),
                (self.classes, class_ids),
                &outdated,
                Some(difference),
                budget,
            );
            let saving = tables.iter().flatten().count() * fresh_cost / LANE_COUNT;
            balance.fetch_add(saving as isize - block.get_repair_cost() as isize, Ordering::Relaxed);
            tables.into_iter().zip(block.change_counts()).map(|(table, count)| Some((table?, count))).collect()
        })
    }

    /// Like [`Self::run_blocks`], and reports the progress.
    fn map_blocks<T: Send>(
        &self,
        class_ids: &[ClassId],
        run: impl Fn(&mut Block, usize, &[ClassId]) -> Vec<T> + Sync,
    ) -> Vec<T> {
        self.progress.add_total(class_ids.len());
        self.run_blocks(class_ids, |block, index, class_ids| {
            let results = run(block, index, class_ids);
            self.progress.add_done(class_ids.len());
            results
        })
    }

    /// Calls `run` with a block, an index and that chunk of `class_ids`, and concatenates the results.
    fn run_blocks<T: Send>(
        &self,
        class_ids: &[ClassId],
        run: impl Fn(&mut Block, usize, &[ClassId]) -> Vec<T> + Sync,
    ) -> Vec<T> {
        let lock_idle_blocks = || self.idle_blocks.lock().expect("no thread panics with the lock");
        let run_block = |(index, class_ids): (usize, &[ClassId])| {
            let idle_block = lock_idle_blocks().pop();
            let mut block = idle_block.unwrap_or_else(|| Block::from_spare(self.model, self.graph));
            let results = run(&mut block, index, class_ids);
            lock_idle_blocks().push(block);
            results
        };
        let results: Vec<_> = class_ids.par_chunks(LANE_COUNT).with_max_len(1).enumerate().map(run_block).collect();
        results.into_iter().flatten().collect()
    }

    /// With a `sample_index`, the audit uses no prefilters, and the reference evaluator audits the first class too, unless the policy
    /// was compiled on another node.
    fn save_tables(&self, block: &mut Block, sample_index: Option<usize>) -> Vec<Table> {
        let mut tables = block.save_tables(self.model, self.graph, sample_index.is_none());
        let rule_count = self.model.bound.translator.rule_count() + 1;
        let sample_interval = rule_count.div_ceil(RECHECK_RULE_COUNT);
        if sample_index.is_some_and(|index| index < MIN_RECHECK_SAMPLE_COUNT || index % sample_interval == 0)
            && self.model.compiled_policy().get_policy().is_some()
            && tables[0].findings.violations.is_empty()
        {
            let destination = self.classes.get_destinations(block.classes()[0])[0];
            let router_count = (RECHECK_RULE_COUNT / rule_count).clamp(1, MAX_RECHECK_ROUTER_COUNT);
            let stride = self.model.network().router_count().div_ceil(router_count);
            tables[0].findings.violations = recheck_table(self.model, destination, &tables[0], stride);
        }
        tables
    }
}

impl Drop for ParallelRun<'_> {
    fn drop(&mut self) {
        let blocks = self.idle_blocks.get_mut().into_iter().flat_map(|blocks| blocks.drain(..));
        blocks.for_each(|block| block.store_spare(self.model, self.graph));
    }
}
