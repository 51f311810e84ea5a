//! Builds the trace of a unit that has been checked.

use std::sync::Arc;

use foldhash::{HashSet, fast::RandomState};
use indexmap::IndexSet;
use itertools::Itertools;

use super::super::Declared;
use super::super::symbols::SymbolText;
use super::placement::{Placement, Placements, RegionIndex};
use super::relocation::Relocation;
use super::{ArgumentUse, Checker, Event, FileUse, ListUse, Reads, Relocate, Trace, Unit};
use crate::Value;
use crate::ir::Fingerprint;
use crate::load::FileKind;
use crate::weak_cache::insert_value;

/// A trace copies the reads of those within it, which must have at most this many steps for each that it saves.
const MAX_COPY_RATIO: usize = 16;

/// The state of the checker before a unit.
pub(super) struct UnitStart {
    event_count: usize,
    step_count: usize,
    traced_step_count: usize,
    retained_count: usize,
    frame_count: usize,
    /// Without the prefixes of lists.
    expanded_size: usize,
    present_count: usize,
    pending_count: usize,
    candidate_count: usize,
    max_depth: usize,
    tested_components: u64,
}

impl Checker<'_> {
    pub(super) fn start_unit(&mut self) -> UnitStart {
        UnitStart {
            event_count: self.tracer.event_count,
            step_count: self.tracer.step_count,
            traced_step_count: self.tracer.traced_step_count,
            retained_count: self.tracer.retained.len(),
            frame_count: self.frames.len(),
            expanded_size: self.expanded_size - self.prefix_lists.charged_size,
            present_count: self.present_operands.len(),
            pending_count: self.allow_lists.pending.len(),
            candidate_count: self.allow_lists.candidates.len(),
            max_depth: std::mem::replace(&mut self.tracer.max_depth, self.depth),
            tested_components: std::mem::take(&mut self.allow_lists.tested_components),
        }
    }

    /// Stores a trace under `key` if the unit has `results` and a trace would save time.
    #[inline(never)]
    pub(super) fn finish_unit<T: Relocate>(
        &mut self,
        start: UnitStart,
        unit: Unit,
        key: (Fingerprint, usize),
        results: Option<&[T]>,
    ) {
        let step_count = self.tracer.step_count - start.step_count;
        let saved_count = step_count - (self.tracer.traced_step_count - start.traced_step_count);
        if saved_count >= unit.min_step_count.max(step_count / MAX_COPY_RATIO)
            && self.diagnostics.report_count() == 0
            && let Some(trace) = results.and_then(|results| self.build_trace(&start, unit, results)).map(Arc::new)
        {
            insert_value(&key, &trace);
            self.tracer.retained.push(trace);
            self.tracer.traced_step_count += saved_count;
        }
        self.tracer.max_depth = self.tracer.max_depth.max(start.max_depth);
        self.allow_lists.tested_components |= start.tested_components;
    }

    fn build_trace<T: Relocate>(&mut self, start: &UnitStart, unit: Unit, results: &[T]) -> Option<Trace<T>> {
        let first_event = self.tracer.events.len().checked_sub(self.tracer.event_count - start.event_count)?;
        let (mut definitions, mut arguments, mut files) =
            <(IndexSet<_, RandomState>, IndexSet<_, RandomState>, IndexSet<_, RandomState>)>::default();
        let (mut undefined_names, mut symbol_uses, mut list_uses) = <(HashSet<_>, HashSet<_>, HashSet<_>)>::default();
        let (mut list_ids, mut tables) = (Vec::new(), Vec::new());
        let (mut router_name, mut symbols, mut lists) = (None, Vec::new(), Vec::new());
        for event in self.tracer.events.range(first_event..) {
            match *event {
                Event::Definition(id) => _ = definitions.insert(id),
                Event::UndefinedName(ref name) => _ = undefined_names.insert(name.clone()),
                Event::Argument(frame, index) if frame < start.frame_count => _ = arguments.insert((frame, index)),
                Event::File(_, FileKind::Vrps) => {}
                Event::File(file, kind) => _ = files.insert((file, kind)),
                Event::Replay(ref reads) => {
                    for (name, _) in &reads.definitions {
                        definitions.insert(self.definitions.get_index_of(name.as_str())?);
                    }
                    for used in &reads.files {
                        files.insert((self.files.find_file(&used.key)?, used.kind));
                    }
                    undefined_names.extend(reads.undefined_names.iter().cloned());
                }
                Event::RouterName(span) => _ = router_name.get_or_insert(span),
                Event::Symbol(symbol, attribute, span) if symbol_uses.insert((symbol, attribute)) => {
                    symbols.push((symbol, attribute, span));
                }
                Event::List(id, charge, ref renamed) if list_uses.insert(charge.key) => {
                    list_ids.push(id);
                    lists.push(ListUse::List(
                        renamed.as_ref().unwrap_or(&self.program.prefix_lists[id]).clone(),
                        charge,
                    ));
                }
                Event::Table(id, file) if !tables.contains(&(id, file)) => {
                    // The results do not tell which of two files with equal tables a rule reads.
                    (self.program.prefix_lists[id].is_vrp_table() && !list_ids.contains(&id)).then_some(())?;
                    tables.push((id, file));
                    list_ids.push(id);
                    lists.push(ListUse::Table(self.files.get_key(file).into()));
                }
                Event::Argument(..) | Event::Symbol(..) | Event::List(..) | Event::Table(..) => {}
                Event::Untraceable => return None,
            }
        }
        let mut regions =
            [unit.span].into_iter().chain(definitions.iter().map(|&id| self.definitions[id].span)).collect_vec();
        let describe_argument = |(frame, parameter_index)| {
            let (span, fingerprint) = self.identify_argument(frame, parameter_index);
            regions.push(span);
            let frame_index = self.list_frames(unit.frame).position(|other| other == frame)?;
            Some(ArgumentUse { frame_index, parameter_index, fingerprint })
        };
        let arguments = arguments.into_iter().map(describe_argument).collect::<Option<_>>()?;
        let index = RegionIndex::new(&regions)?;
        let map_span = |span| index.to_relative(span);
        let sites = self.create_sites(regions, files.iter().map(|&(file, _)| file).collect());
        let retained = self.tracer.retained.drain(start.retained_count..).collect();
        let describe_file = |(file, kind)| {
            let (parsed, fingerprint) =
                (self.files.load_file(file, kind), self.files.get_file_text(file).fingerprint());
            FileUse { key: self.files.get_key(file).into(), kind, fingerprint, size: parsed.size, _parsed: parsed }
        };
        let describe_symbol = |&(symbol, attribute, span): &(Value, _, _)| {
            (SymbolText::new(&self.program.symbols[symbol as usize]), attribute, map_span(span))
        };
        let relocation = Relocation::new(self, map_span);
        let symbol_ids = symbols.iter().map(|&(id, ..)| id).collect();
        let list_slots = self.get_list_slots(&list_ids).collect();
        let placement = Placement { items: results.to_vec().into(), sites, symbol_ids, list_ids, list_slots };
        let describe_definition = |id| {
            let definition: &Declared = &self.definitions[id];
            (definition.syntax.name.text.clone(), definition.compute_fingerprint(self.files))
        };
        lists.shrink_to_fit();
        Some(Trace {
            placements: Placements::new(placement),
            reads: Arc::new(Reads {
                definitions: definitions.into_iter().map(describe_definition).collect(),
                undefined_names: undefined_names.into_iter().collect(),
                files: files.into_iter().map(describe_file).collect(),
            }),
            arguments,
            router_name: router_name.map(map_span),
            symbols: symbols.iter().map(describe_symbol).collect(),
            lists,
            allow_lists: relocation.map_allow_lists(
                &self.allow_lists.pending[start.pending_count..],
                &self.allow_lists.candidates[start.candidate_count..],
                self.allow_lists.tested_components,
            ),
            present_operands: self.present_operands[start.present_count..].to_vec(),
            expanded_size: self.expanded_size - self.prefix_lists.charged_size - start.expanded_size,
            depth: self.tracer.max_depth - self.depth,
            step_count: self.tracer.step_count - start.step_count,
            _retained: retained,
        })
    }
}
