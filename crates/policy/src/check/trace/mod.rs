//! Reuse of the rules that an earlier version has checked.
//!
//! A *unit* is a segment of a list, or the body of a definition at one use. Its *trace* has the result of checking it, all
//! that the checker has read meanwhile, and all that it has added to its tables. A later compilation *replays* the trace if
//! what was read is unchanged. It renumbers symbols, lists and spans as a linker does, so its program equals that of a
//! compilation without traces.
//!
//! So each read of the checker's state by a rule must be in the key of a unit or be logged as an [`Event`], and each write
//! must be in [`Trace`].

mod placement;
mod record;
mod relocation;
mod replay;

use std::collections::VecDeque;
use std::hash::Hash;
use std::mem::discriminant;
use std::sync::Arc;

use compact_str::CompactString;
use foldhash::HashMap;

use super::allow_list::AllowLists;
use super::expand::{DefinitionId, FrameId};
use super::prefix::ListCharge;
use super::symbols::SymbolText;
use super::{Checker, Term};
use crate::compile::ModuleFile;
use crate::file_table::FileTable;
use crate::ir::{Fingerprint, Fingerprinter, compute_fingerprint};
use crate::load::FileKind;
use crate::parsed_files::ParsedFile;
use crate::syntax::ast::RelativeSpan;
use crate::syntax::{Items, SyntaxSize, hash_range};
use crate::weak_cache::{Retained, find_value};
use crate::{AttributeId, ComponentKind, Domain, Operand, PrefixList, PrefixListId, Span, Value};
use placement::Placements;
pub(super) use relocation::Relocate;

/// A smaller definition is checked about as fast as it would be replayed.
const MIN_DEFINITION_STEP_COUNT: usize = 192;
/// A unit with more events gets no trace. The units within it do.
const MAX_EVENT_COUNT: usize = 1 << 13;
/// The number of traces that one unit can have. A version that changes what the unit reads must not displace the deployed one.
const SLOT_COUNT: usize = 3;
/// The part of a call that tells the units in its frame from those of other calls.
const HASHED_CALL_BYTES: usize = 256;

/// A read or a write of the checker's state.
pub(super) enum Event {
    Definition(DefinitionId),
    UndefinedName(CompactString),
    /// The index is that of the parameter.
    Argument(FrameId, usize),
    File(u32, FileKind),
    /// All that a replayed trace has read, except its arguments.
    Replay(Arc<Reads>),
    RouterName(Span),
    Symbol(Value, Option<AttributeId>, Span),
    /// It has the list if the program's has another name or slot.
    List(PrefixListId, ListCharge, Option<PrefixList>),
    /// The table of an RPKI export, and the index of that file.
    Table(PrefixListId, u32),
    /// Something that no trace can hold.
    Untraceable,
}

/// The state of one compilation.
#[derive(Default)]
pub(super) struct Tracer {
    /// The fingerprint of the attributes and components. Without it, no trace is replayed or recorded.
    pub environment: Option<Fingerprint>,
    /// The last events, and the number of all.
    events: VecDeque<Event>,
    event_count: usize,
    /// The work that a compilation without traces would have done so far, and the part of it that is within traces.
    pub step_count: usize,
    traced_step_count: usize,
    /// The part of that which earlier compilations, or earlier uses of a definition, have saved.
    pub replayed_step_count: usize,
    /// The largest [`Checker::depth`] within the innermost unit.
    pub max_depth: usize,
    frame_keys: HashMap<FrameId, Fingerprint>,
    argument_fingerprints: HashMap<Span, Fingerprint>,
    /// The traces and lists that this version has.
    pub retained: Vec<Retained>,
    /// For each file, a hash of its path, its text and whether its definitions are declared.
    file_stamps: Vec<u64>,
    root_file: u32,
}

impl Tracer {
    /// `modules[0]` is the root file.
    pub(super) fn new(files: &FileTable, modules: &[ModuleFile]) -> Self {
        let mut is_module = vec![false; files.file_count()];
        modules.iter().for_each(|module| is_module[module.0 as usize] = true);
        let compute_stamp = |(file, is_module)| {
            compute_fingerprint(&(files.get_key(file), files.get_file_text(file), is_module)) as u64
        };
        Self {
            file_stamps: (0..).zip(is_module).map(compute_stamp).collect(),
            root_file: modules[0].0,
            ..Self::default()
        }
    }

    #[inline]
    pub(super) fn log_event(&mut self, event: Event) {
        if self.events.len() == MAX_EVENT_COUNT {
            self.events.pop_front();
        }
        self.events.push_back(event);
        self.event_count += 1;
    }
}

/// The *regions* of a trace are the text of its unit, of its definitions and of its `arguments`. Outside `placement`, the `file`
/// of a span is the index of a region, and its offsets count from the start of that.
struct Trace<T> {
    placements: Placements<T>,
    reads: Arc<Reads>,
    arguments: Vec<ArgumentUse>,
    /// The first use of `router.name`, of each quoted symbol with each attribute, and of each list.
    router_name: Option<Span>,
    symbols: Vec<(SymbolText, Option<AttributeId>, Span)>,
    lists: Vec<ListUse>,
    allow_lists: AllowLists,
    present_operands: Vec<Operand>,
    /// Without the prefixes of `lists`.
    expanded_size: usize,
    depth: usize,
    step_count: usize,
    /// The traces within it. They are replayed if this one is outdated.
    _retained: Vec<Retained>,
}

/// The names and files that a unit has looked up.
pub(super) struct Reads {
    definitions: Vec<(CompactString, Fingerprint)>,
    undefined_names: Vec<CompactString>,
    files: Vec<FileUse>,
}

enum ListUse {
    List(PrefixList, ListCharge),
    /// The key of an RPKI export. Most rules of a policy can read one, so a trace is valid for any content.
    Table(CompactString),
}

/// An argument of a call around the unit.
struct ArgumentUse {
    /// An index into [`Checker::list_frames`].
    frame_index: usize,
    parameter_index: usize,
    fingerprint: Fingerprint,
}

struct FileUse {
    key: CompactString,
    kind: FileKind,
    fingerprint: Fingerprint,
    size: SyntaxSize,
    _parsed: Arc<ParsedFile>,
}

/// The text of a unit, and the frame that binds its parameters.
#[derive(Clone, Copy)]
struct Unit {
    span: Span,
    frame: Option<FrameId>,
    /// It gets no trace that would save fewer steps.
    min_step_count: usize,
}

impl<'a> Checker<'a> {
    /// Checks every item of a list in `term`, even after one has failed. `check_item` gets the term that locates the item.
    /// Its result must depend only on `role`, on the current component and on what the module's description allows.
    pub(super) fn check_items<I, T: Relocate>(
        &mut self,
        term: Term<'a>,
        items: &'a Items<I>,
        role: impl Hash,
        mut check_item: impl FnMut(&mut Self, Term<'a>, &'a I) -> Option<T>,
    ) -> Option<Vec<T>> {
        let count =
            items.first.len() + items.segments().iter().map(|(_, segment)| segment.content.len()).sum::<usize>();
        let mut results = Vec::with_capacity(count);
        let mut check_slice = |checker: &mut Self, term, items: &'a [I], results: &mut Vec<T>| {
            let expected_count = results.len() + items.len();
            results.extend(items.iter().filter_map(|item| check_item(checker, term, item)));
            results.len() == expected_count
        };
        check_slice(self, term, &items.first, &mut results);
        for (offset, segment) in items.segments() {
            let term = term.enter_segment(*offset);
            let unit = Unit {
                span: term.locate_span(RelativeSpan { start: 0, end: segment.length }),
                frame: term.frame,
                min_step_count: 1,
            };
            let key = (segment.fingerprint, self.files.get_directory(unit.span.file), &role);
            self.check_unit(unit, key, &mut results, |checker, results| {
                check_slice(checker, term, &segment.content, results)
            });
        }
        (results.len() == count).then_some(results)
    }

    /// Returns the result of `check` for the expanded `term`, with the conditions of [`Self::check_items`].
    #[inline]
    pub(super) fn check_expanded<T: Relocate>(
        &mut self,
        term: Term<'a>,
        check: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<T> {
        let Some(id) = term.definition.filter(|&id| !self.definitions[id].is_small) else { return check(self) };
        let (definition, initial_count, mut results) =
            (self.definitions[id], self.tracer.step_count, Vec::with_capacity(1));
        let unit = Unit { span: definition.span, frame: term.frame, min_step_count: MIN_DEFINITION_STEP_COUNT };
        self.check_unit(unit, definition.compute_fingerprint(self.files), &mut results, |checker, results| {
            check(checker).map(|result| results.push(result)).is_some()
        });
        self.definitions[id].is_small = self.tracer.step_count - initial_count < MIN_DEFINITION_STEP_COUNT;
        results.pop()
    }

    /// `check` appends to `results`, and returns whether it has succeeded. `text_key` identifies the text and its role.
    #[inline(never)]
    fn check_unit<T: Relocate>(
        &mut self,
        unit: Unit,
        text_key: impl Hash,
        results: &mut Vec<T>,
        check: impl FnOnce(&mut Self, &mut Vec<T>) -> bool,
    ) {
        let Some(environment) = self.tracer.environment else {
            check(self, results);
            return;
        };
        let frame_key = unit.frame.map(|frame| self.load_frame_key(frame));
        let key = compute_fingerprint(&(
            text_key,
            environment,
            frame_key,
            self.phase,
            self.component,
            &self.present_operands,
        ));
        let mut free_slot = None;
        for slot in 0..SLOT_COUNT {
            match find_value(&(key, slot)).map(|trace| self.replay_trace(trace, unit, results)) {
                Some(Some(())) => return,
                Some(None) => {}
                None => _ = free_slot.get_or_insert(slot),
            }
        }
        let key = (key, free_slot.unwrap_or(SLOT_COUNT - 1));
        let (start, initial_count) = (self.start_unit(), results.len());
        let is_success = check(self, results);
        self.finish_unit(start, unit, key, is_success.then(|| &results[initial_count..]));
    }

    /// Yields `frame`, then that of its call, and so on.
    fn list_frames(&self, frame: Option<FrameId>) -> impl Iterator<Item = FrameId> {
        std::iter::successors(frame, |&frame| self.frames[frame].caller)
    }

    /// Identifies the parameters of [`Self::list_frames`]. The start of each call only keeps its traces apart from others.
    fn load_frame_key(&mut self, id: FrameId) -> Fingerprint {
        if let Some(&key) = self.tracer.frame_keys.get(&id) {
            return key;
        }
        let (frame, mut state) = (self.frames[id], Fingerprinter::new());
        frame.caller.map(|caller| self.load_frame_key(caller)).hash(&mut state);
        let call = frame.call_span.range();
        hash_range(
            self.files.get_file_text(frame.call_span.file),
            call.start..call.end.min(call.start + HASHED_CALL_BYTES),
            &mut state,
        );
        frame.definition.parameters.iter().for_each(|parameter| parameter.text.hash(&mut state));
        *self.tracer.frame_keys.entry(id).or_insert(state.to_fingerprint())
    }

    /// Returns the span of an argument, and what identifies its text.
    fn identify_argument(&mut self, frame: FrameId, parameter_index: usize) -> (Span, Fingerprint) {
        let span = self.arguments[self.frames[frame].first_argument + parameter_index].span();
        let hash_text = || {
            let mut state = Fingerprinter::new();
            self.files.get_directory(span.file).hash(&mut state);
            hash_range(self.files.get_file_text(span.file), span.range(), &mut state);
            state.to_fingerprint()
        };
        (span, *self.tracer.argument_fingerprints.entry(span).or_insert_with(hash_text))
    }

    /// Enables traces for the rules of the algebra that has been outlined, unless there is an error already.
    pub(super) fn start_tracing(&mut self) {
        let mut state = Fingerprinter::new();
        let hash_domain = |domain: &Domain, state: &mut Fingerprinter| {
            domain.hash(state);
            if let Domain::Enum(values) = domain {
                values.iter().for_each(|&value| self.program.symbols[value as usize].hash(state));
            }
        };
        let declared = &self.program.attributes[..self.declared_attribute_count];
        (declared.len(), self.signatures.len(), self.bindings.len()).hash(&mut state);
        for attribute in declared {
            (attribute.scope, &attribute.name, &attribute.source, attribute.is_optional).hash(&mut state);
            hash_domain(&attribute.domain, &mut state);
        }
        for signature in &self.signatures {
            (signature.constructor.name, signature.absent, signature.saturates, signature.value_type.attribute)
                .hash(&mut state);
            hash_domain(&signature.value_type.domain, &mut state);
            match &*signature.kind {
                // No rule reads the cost of one tag.
                kind @ ComponentKind::Tags { .. } => (discriminant(kind), kind.is_unranked_set()).hash(&mut state),
                kind => kind.hash(&mut state),
            }
        }
        self.bindings.iter().for_each(|(name, binding)| (name, binding.state).hash(&mut state));
        let is_enabled = self.references.is_none() && self.diagnostics.report_count() == 0;
        self.tracer.environment = is_enabled.then(|| state.to_fingerprint());
    }
}
