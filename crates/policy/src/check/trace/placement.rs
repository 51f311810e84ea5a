//! Where the regions of a trace lie in one version, and its results there.
//!
//! Most of an edited policy has the positions and ids that it had before. There the versions share the results of each trace, and
//! checking that its reads are unchanged takes one comparison for each file.

use std::sync::{Arc, Mutex, MutexGuard, Weak};

use itertools::Itertools;
use smallvec::SmallVec;

use super::{Checker, Trace, Unit};
use crate::{ListKey, PrefixListId, Span, Value};

/// The number of placements that a trace finds again, besides its first.
const MAX_PLACEMENT_COUNT: usize = 8;

/// The placements of a trace. An edit and its merge into a later version are compiled by turns, and each needs its own.
pub(super) struct Placements<T> {
    first: Arc<Placement<T>>,
    /// The newest first. The versions that have one own it.
    others: Mutex<Vec<Weak<Placement<T>>>>,
}

impl<T> Placements<T> {
    pub(super) fn new(first: Placement<T>) -> Self {
        Self { first: first.into(), others: Mutex::default() }
    }

    fn lock_others(&self) -> MutexGuard<'_, Vec<Weak<Placement<T>>>> {
        self.others.lock().expect("no thread panics while it has the lock")
    }

    /// The result is not empty.
    pub(super) fn list_placements(&self) -> SmallVec<[Arc<Placement<T>>; 4]> {
        [self.first.clone()].into_iter().chain(self.lock_others().iter().rev().filter_map(Weak::upgrade)).collect()
    }

    pub(super) fn add_placement(&self, placement: &Arc<Placement<T>>) {
        let mut others = self.lock_others();
        others.retain(|other| other.strong_count() > 0);
        others.truncate(MAX_PLACEMENT_COUNT - 1);
        others.insert(0, Arc::downgrade(placement));
    }
}

/// The results of a trace in a program that has these `sites`, and these ids for its symbols and lists.
pub(super) struct Placement<T> {
    pub items: Arc<Vec<T>>,
    /// No regions overlap.
    pub sites: Arc<Sites>,
    pub symbol_ids: Vec<Value>,
    pub list_ids: Vec<PrefixListId>,
    /// Programs may share a node only if its terms are equal in both.
    pub list_slots: Vec<Option<ListKey>>,
}

/// What a trace has read, in one version.
pub(super) struct Sites {
    pub regions: Vec<Span>,
    /// The index of each of [`super::Reads::files`].
    pub data_files: Vec<u32>,
    /// Those files and the files of the definitions, each with its entry of [`super::Tracer::file_stamps`].
    file_stamps: Vec<(u32, u64)>,
}

/// Regions in the order of their positions, each with its index.
pub(super) struct RegionIndex(Vec<(Span, u32)>);

impl RegionIndex {
    /// Fails if two regions overlap, because a span in both could move with either.
    pub(super) fn new(regions: &[Span]) -> Option<Self> {
        let sorted = regions.iter().copied().zip(0..).sorted_unstable().collect_vec();
        let mut pairs = sorted.iter().tuple_windows();
        pairs.all(|((first, _), (next, _))| first.file != next.file || first.end <= next.start).then_some(Self(sorted))
    }

    /// Converts a span of the sources to one of a trace.
    pub(super) fn to_relative(&self, span: Span) -> Span {
        let count = self.0.partition_point(|(region, _)| (region.file, region.start) <= (span.file, span.start));
        let (region, index) = self.0[count - 1];
        assert!(region.contains(span), "the checker has read {span:?} without an event");
        Span { file: index, start: span.start - region.start, end: span.end - region.start }
    }
}

impl Sites {
    /// Converts a span of a trace to one of the sources.
    pub(super) fn to_absolute(&self, span: Span) -> Span {
        let Span { file, start, .. } = self.regions[span.file as usize];
        Span { file, start: start + span.start, end: start + span.end }
    }
}

impl Checker<'_> {
    pub(super) fn get_list_slots(&self, ids: &[PrefixListId]) -> impl Iterator<Item = Option<ListKey>> {
        ids.iter().map(|&id| self.program.prefix_lists[id].slot())
    }

    pub(super) fn create_sites(&self, regions: Vec<Span>, data_files: Vec<u32>) -> Arc<Sites> {
        let files = regions[1..].iter().map(|region| region.file).chain(data_files.iter().copied()).dedup();
        let file_stamps = files.map(|file| (file, self.tracer.file_stamps[file as usize])).collect();
        Arc::new(Sites { regions, data_files, file_stamps })
    }

    /// Returns the sites of `trace`, which are often those of one of its `placements`. Fails unless all that it has read is unchanged.
    pub(super) fn find_sites<T>(
        &mut self,
        trace: &Trace<T>,
        unit: Unit,
        placements: &[Arc<Placement<T>>],
    ) -> Option<Arc<Sites>> {
        let reads = &trace.reads;
        (!reads.undefined_names.iter().any(|name| self.definitions.contains_key(name.as_str()))).then_some(())?;
        let has_stamp = |&(file, stamp): &(u32, u64)| self.tracer.file_stamps.get(file as usize) == Some(&stamp);
        // No name has two definitions, so an unchanged file still defines what it did.
        let is_unchanged = |sites: &&Arc<Sites>| {
            trace.arguments.is_empty() && sites.regions[0] == unit.span && sites.file_stamps.iter().all(has_stamp)
        };
        if let Some(sites) = placements.iter().map(|placement| &placement.sites).find(is_unchanged) {
            return Some(sites.clone());
        }
        let mut regions = Vec::with_capacity(1 + reads.definitions.len() + trace.arguments.len());
        regions.push(unit.span);
        for (name, fingerprint) in &reads.definitions {
            let definition = &self.definitions[self.definitions.get_index_of(name)?];
            (definition.compute_fingerprint(self.files) == *fingerprint).then(|| regions.push(definition.span))?;
        }
        for argument in &trace.arguments {
            let frame = self.list_frames(unit.frame).nth(argument.frame_index)?;
            let (span, fingerprint) = self.identify_argument(frame, argument.parameter_index);
            (fingerprint == argument.fingerprint).then(|| regions.push(span))?;
        }
        let data_files = reads.files.iter().map(|used| {
            let file = self.files.find_file(&used.key)?;
            (self.files.get_file_text(file).fingerprint() == used.fingerprint).then_some(file)
        });
        Some(self.create_sites(regions, data_files.collect::<Option<_>>()?))
    }
}
