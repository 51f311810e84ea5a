//! Takes the results of a unit from its trace.

use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;

use super::super::prefix::MAX_UNCHARGED_SIZE;
use super::placement::{Placement, RegionIndex, Sites};
use super::relocation::Relocation;
use super::{Checker, Event, Relocate, Trace, Unit};
use crate::limits::MAX_NESTING_DEPTH;
use crate::{PrefixListId, Value, poll_cancellation};

impl Checker<'_> {
    /// Appends to `results`. Changes nothing and fails if `trace` is outdated, or if checking the unit may reach a limit.
    #[inline(never)]
    pub(super) fn replay_trace<T: Relocate>(
        &mut self,
        trace: Arc<Trace<T>>,
        unit: Unit,
        results: &mut Vec<T>,
    ) -> Option<()> {
        poll_cancellation();
        let max_size =
            trace.expanded_size + MAX_UNCHARGED_SIZE + trace.lists.iter().map(|(_, charge)| charge.size).sum::<usize>();
        let is_within_limits =
            self.expanded_size + max_size <= self.max_expanded_size && self.depth + trace.depth <= MAX_NESTING_DEPTH;
        (is_within_limits && !self.is_aborted && !self.diagnostics.is_full()).then_some(())?;
        let last = trace.placement.lock().expect("no thread panics while it has the lock").clone();
        let sites = self.find_sites(&trace, unit, &last.sites)?;
        self.repeat_reads(&trace, unit, &sites)?;
        let map_span = |span| sites.to_absolute(span);
        trace.router_name.into_iter().for_each(|span| self.use_router_name(map_span(span)));
        let symbols = trace
            .symbols
            .iter()
            .map(|(text, attribute, span)| self.record_symbol(text, *attribute, map_span(*span)))
            .collect_vec();
        let lists = trace.lists.iter().map(|(list, charge)| self.add_prefix_list(list, *charge)).collect_vec();
        let relocation = Relocation::new(self, map_span);
        results.extend_from_slice(&self.place_results(&trace, &last, &sites, symbols, lists));
        let tests = &trace.allow_lists;
        let tests = relocation.map_allow_lists(&tests.pending, &tests.candidates, tests.tested_components);
        self.allow_lists.pending.extend(tests.pending);
        self.allow_lists.candidates.extend(tests.candidates);
        self.allow_lists.tested_components |= tests.tested_components;
        self.present_operands.extend(&trace.present_operands);
        self.expanded_size += trace.expanded_size;
        self.tracer.max_depth = self.tracer.max_depth.max(self.depth + trace.depth);
        self.tracer.step_count += trace.step_count;
        self.tracer.traced_step_count += trace.step_count;
        self.tracer.replayed_step_count += trace.step_count;
        self.tracer.retained.push(trace);
        Some(())
    }

    /// Returns the results of `trace` in this program. They are the `last` ones unless a position or an id differs.
    fn place_results<T: Relocate>(
        &self,
        trace: &Trace<T>,
        last: &Placement<T>,
        sites: &Arc<Sites>,
        symbol_ids: Vec<Value>,
        list_ids: Vec<PrefixListId>,
    ) -> Arc<Vec<T>> {
        let has_same_ids = last.symbol_ids == symbol_ids
            && last.list_ids == list_ids
            && self.get_list_slots(&list_ids).eq(last.list_slots.iter().copied());
        let items = if has_same_ids && Arc::ptr_eq(&last.sites, sites) {
            return last.items.clone();
        } else if has_same_ids && last.sites.regions == sites.regions {
            last.items.clone()
        } else {
            let index = RegionIndex::new(&last.sites.regions).expect("the regions of a placement do not overlap");
            let mut relocation = Relocation::new(self, |span| sites.to_absolute(index.to_relative(span)));
            relocation.symbols = list_changed_ids(&last.symbol_ids, &symbol_ids);
            relocation.lists = list_changed_ids(&last.list_ids, &list_ids);
            Arc::new(relocation.map_results(&last.items).collect())
        };
        if RegionIndex::new(&sites.regions).is_some() {
            let list_slots = self.get_list_slots(&list_ids).collect();
            let placement =
                Arc::new(Placement { items: items.clone(), sites: sites.clone(), symbol_ids, list_ids, list_slots });
            *trace.placement.lock().expect("no thread panics while it has the lock") = placement;
        }
        items
    }

    /// Has the effects that the reads of `trace` had. Changes nothing and fails if its files exceed a limit.
    fn repeat_reads<T>(&mut self, trace: &Trace<T>, unit: Unit, sites: &Sites) -> Option<()> {
        let (reads, mut syntax_size) = (&trace.reads, self.syntax_size);
        let files = sites.data_files.iter().zip(&reads.files).map(|(&file, used)| ((file, used.kind), used.size));
        files
            .clone()
            .all(|(key, size)| self.data_files.contains_key(&key) || syntax_size.try_add(size))
            .then_some(())?;
        self.syntax_size = syntax_size;
        files.for_each(|(key, _)| _ = self.data_files.entry(key).or_default());
        // Only a definition of the root file is reported if it is unused.
        for (region, (name, _)) in sites.regions[1..].iter().zip(&reads.definitions) {
            if region.file == self.tracer.root_file {
                self.definitions[name.as_str()].is_used = true;
            }
        }
        for argument in &trace.arguments {
            let frame = self.list_frames(unit.frame).nth(argument.frame_index).expect("the argument has a site");
            self.tracer.log_event(Event::Argument(frame, argument.parameter_index));
        }
        self.tracer.log_event(Event::Replay(reads.clone()));
        Some(())
    }
}

fn list_changed_ids<T: Copy + Eq + std::hash::Hash>(old: &[T], new: &[T]) -> HashMap<T, T> {
    old.iter().copied().zip(new.iter().copied()).filter(|(old, new)| old != new).collect()
}
