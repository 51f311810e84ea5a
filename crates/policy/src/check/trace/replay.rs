//! Takes the results of a unit from its trace.

use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use smallvec::SmallVec;

use super::super::prefix::MAX_UNCHARGED_SIZE;
use super::placement::{Placement, RegionIndex, Sites};
use super::relocation::Relocation;
use super::{Checker, Event, ListUse, Relocate, Trace, Unit};
use crate::limits::MAX_NESTING_DEPTH;
use crate::load::FileKind;
use crate::parsed_files::ParsedFile;
use crate::{PrefixListId, Value, poll_cancellation};

/// The index and the content of an RPKI export.
type TableFile = (u32, Arc<ParsedFile>);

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
        let get_size = |list: &ListUse| if let ListUse::List(_, charge) = list { charge.size } else { 0 };
        let max_size = trace.expanded_size + MAX_UNCHARGED_SIZE + trace.lists.iter().map(get_size).sum::<usize>();
        let is_within_limits =
            self.expanded_size + max_size <= self.max_expanded_size && self.depth + trace.depth <= MAX_NESTING_DEPTH;
        (is_within_limits && !self.is_aborted && !self.diagnostics.is_full()).then_some(())?;
        let placements = trace.placements.list_placements();
        let (sites, tables) = (self.find_sites(&trace, unit, &placements)?, self.load_tables(&trace)?);
        self.repeat_reads(&trace, unit, &sites, &tables)?;
        let map_span = |span| sites.to_absolute(span);
        trace.router_name.into_iter().for_each(|span| self.use_router_name(map_span(span)));
        let symbols = trace
            .symbols
            .iter()
            .map(|(text, attribute, span)| {
                self.record_hashed_symbol((text.hash, &text.text), *attribute, map_span(*span))
            })
            .collect_vec();
        let mut tables = tables.iter();
        let lists = Vec::from_iter(trace.lists.iter().map(|list| match list {
            ListUse::List(list, charge) => self.add_prefix_list(list, *charge),
            ListUse::Table(_) => {
                tables.next().map(|(file, parsed)| self.add_table(*file, parsed)).expect("it was loaded")
            }
        }));
        let placement = self.place_results(&trace, &placements, &sites, symbols, lists);
        results.extend_from_slice(&placement.items);
        self.tracer.retained.push(placement);
        let relocation = Relocation::new(self, map_span);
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

    /// Returns the RPKI exports of `trace`. Fails if one has an error, or two have equal tables.
    fn load_tables<T>(&self, trace: &Trace<T>) -> Option<Vec<TableFile>> {
        let (mut tables, mut keys) = (Vec::new(), Vec::new());
        for list in &trace.lists {
            let ListUse::Table(key) = list else { continue };
            let file = self.files.find_file(key)?;
            let loaded = self.data_files.get(&(file, FileKind::Vrps)).cloned().flatten();
            let parsed = loaded.unwrap_or_else(|| self.files.load_file(file, FileKind::Vrps));
            let table = parsed.get_table().filter(|table| parsed.defect.is_none() && table.is_vrp_table())?;
            (!keys.contains(&table.key())).then(|| keys.push(table.key()))?;
            tables.push((file, parsed));
        }
        Some(tables)
    }

    /// Returns the results of `trace` in this program. They are those of one of `placements` unless a position or an id differs.
    fn place_results<T: Relocate>(
        &self,
        trace: &Trace<T>,
        placements: &[Arc<Placement<T>>],
        sites: &Arc<Sites>,
        symbol_ids: Vec<Value>,
        list_ids: Vec<PrefixListId>,
    ) -> Arc<Placement<T>> {
        let has_same_ids = |other: &&Arc<Placement<T>>| {
            other.symbol_ids == symbol_ids
                && other.list_ids == list_ids
                && self.get_list_slots(&list_ids).eq(other.list_slots.iter().copied())
        };
        let similar = SmallVec::<[_; 4]>::from_iter(placements.iter().filter(has_same_ids));
        if let Some(&equal) = similar.iter().find(|other| Arc::ptr_eq(&other.sites, sites)) {
            return equal.clone();
        }
        let items = similar.iter().find(|other| other.sites.regions == sites.regions).map(|other| other.items.clone());
        let items = items.unwrap_or_else(|| {
            let source = similar.first().copied().unwrap_or(&placements[0]);
            let index = RegionIndex::new(&source.sites.regions).expect("the regions of a placement do not overlap");
            let mut relocation = Relocation::new(self, |span| sites.to_absolute(index.to_relative(span)));
            relocation.symbols = list_changed_ids(&source.symbol_ids, &symbol_ids);
            relocation.lists = list_changed_ids(&source.list_ids, &list_ids);
            Arc::new(relocation.map_results(&source.items).collect())
        });
        let list_slots = self.get_list_slots(&list_ids).collect();
        let placement = Arc::new(Placement { items, sites: sites.clone(), symbol_ids, list_ids, list_slots });
        if RegionIndex::new(&sites.regions).is_some() {
            trace.placements.add_placement(&placement);
        }
        placement
    }

    /// Has the effects that the reads of `trace` had. Changes nothing and fails if its files exceed a limit.
    fn repeat_reads<T>(&mut self, trace: &Trace<T>, unit: Unit, sites: &Sites, tables: &[TableFile]) -> Option<()> {
        let (reads, mut syntax_size) = (&trace.reads, self.syntax_size);
        let files = sites.data_files.iter().zip(&reads.files).map(|(&file, used)| ((file, used.kind), used.size));
        (files.clone().chain(tables.iter().map(|(file, parsed)| ((*file, FileKind::Vrps), parsed.size))))
            .all(|(key, size)| self.data_files.contains_key(&key) || syntax_size.try_add(size))
            .then_some(())?;
        self.syntax_size = syntax_size;
        files.for_each(|(key, _)| _ = self.data_files.entry(key).or_default());
        self.data_files.extend(tables.iter().map(|(file, parsed)| ((*file, FileKind::Vrps), Some(parsed.clone()))));
        // Only a definition of the root file is reported if it is unused.
        for (region, (name, _)) in sites.regions[1..].iter().zip(&reads.definitions) {
            if region.file == self.tracer.root_file {
                let id = self.definitions.get_index_of(name).expect("the definition has a site");
                self.definitions[id].is_used = true;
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
