//! Takes the results of a unit from its trace.

use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;

use super::super::prefix::MAX_UNCHARGED_SIZE;
use super::relocation::Relocation;
use super::{Checker, Event, NumberedResults, Relocate, Trace, Unit};
use crate::limits::MAX_NESTING_DEPTH;
use crate::renumbering::Renumbering;
use crate::{Span, Value, poll_cancellation};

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
        let regions = self.repeat_reads(&trace, unit)?;
        let map_span = |span: Span| {
            let Span { file, start, .. } = regions[span.file as usize];
            Span { file, start: start + span.start, end: start + span.end }
        };
        trace.router_name.into_iter().for_each(|span| self.use_router_name(map_span(span)));
        let symbols = trace
            .symbols
            .iter()
            .map(|(text, attribute, span)| self.record_symbol(text, *attribute, map_span(*span)))
            .collect_vec();
        let lists = trace.lists.iter().map(|(list, charge)| self.add_prefix_list(list, *charge)).collect_vec();
        let relocation = Relocation::new(self, map_span);
        results.extend(relocation.map_results(&self.renumber_results(&trace, symbols, lists).items));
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

    fn renumber_results<T: Relocate>(
        &self,
        trace: &Trace<T>,
        symbol_ids: Vec<Value>,
        list_ids: Vec<usize>,
    ) -> Arc<NumberedResults<T>> {
        let mut results = trace.results.lock().expect("renumbering does not panic");
        let mut relocation = Relocation::new(self, std::convert::identity);
        relocation.symbols = list_changed_ids(&results.symbol_ids, &symbol_ids);
        relocation.lists = list_changed_ids(&results.list_ids, &list_ids);
        if !relocation.keeps_ids() {
            let items = relocation.map_results(&results.items).collect();
            *results = Arc::new(NumberedResults { items, symbol_ids, list_ids });
        }
        results.clone()
    }

    /// Returns the regions of `trace`. Changes nothing and fails unless all that it has read is unchanged.
    fn repeat_reads<T>(&mut self, trace: &Trace<T>, unit: Unit) -> Option<Vec<Span>> {
        (!trace.undefined_names.iter().any(|name| self.definitions.contains_key(name))).then_some(())?;
        let (mut regions, mut events, mut syntax_size) = (vec![unit.span], Vec::new(), self.syntax_size);
        for (name, fingerprint) in &trace.definitions {
            let (id, _, definition) =
                self.definitions.get_full(name).filter(|found| found.2.fingerprint == *fingerprint)?;
            regions.push(definition.span);
            events.push(Event::Definition(id));
        }
        for argument in &trace.arguments {
            let frame = self.list_frames(unit.frame).nth(argument.frame_index)?;
            let (span, fingerprint) = self.identify_argument(frame, argument.parameter_index);
            (fingerprint == argument.fingerprint).then(|| regions.push(span))?;
            events.push(Event::Argument(frame, argument.parameter_index));
        }
        for used in &trace.files {
            let file = self.files.find_file(&used.key)?;
            let is_valid = self.files.get_file_text(file).fingerprint() == used.fingerprint
                && (self.data_files.contains_key(&(file, used.kind)) || syntax_size.try_add(used.size));
            is_valid.then(|| events.push(Event::File(file, used.kind)))?;
        }
        self.syntax_size = syntax_size;
        for event in events.into_iter().chain(trace.undefined_names.iter().cloned().map(Event::UndefinedName)) {
            match event {
                Event::Definition(id) => self.definitions[id].is_used = true,
                Event::File(file, kind) => _ = self.data_files.entry((file, kind)).or_default(),
                _ => {}
            }
            self.tracer.log_event(event);
        }
        Some(regions)
    }
}

fn list_changed_ids<T: Copy + Eq + std::hash::Hash>(old: &[T], new: &[T]) -> HashMap<T, T> {
    old.iter().copied().zip(new.iter().copied()).filter(|(old, new)| old != new).collect()
}
