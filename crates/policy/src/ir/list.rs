//! The operands or rules of a term. A long list is made of *chunks*, which versions share together with their indexes.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use foldhash::{HashMap, fast::RandomState};
use indexmap::IndexMap;
use itertools::Itertools;

use super::alignment::trim_common_ends;
use super::term::{ActionTerm, ConditionKind, ConditionTerm, InputMask, RuleOrder};
use super::value_classes::ValueClasses;
use super::{Fingerprint, compute_fingerprint};
use crate::rule_index::{BucketId, Form, Input, MIN_INDEXED_COUNT, RuleIndex};

/// The most rules in one section that apply to many links and read more than their key. Each can add a variant of it.
const MAX_VARYING_COUNT: u64 = 64;
/// The rules of a smaller bucket are specialized one by one.
const MIN_GROUPED_COUNT: usize = 4;
/// A junction with more operands gives no keys to the index of a list around it. Its own index suffices.
const MAX_NESTED_KEY_COUNT: usize = 256;

#[derive(Debug, Hash)]
pub(super) enum List<T> {
    Short(Vec<T>),
    Long(Vec<Arc<Chunk<T>>>),
}

/// Consecutive items, with indexes that are built on first use.
#[derive(Debug)]
pub(super) struct Chunk<T> {
    pub(super) items: Vec<T>,
    fingerprint: Fingerprint,
    /// Those of [`List::summarize_items`].
    summary: (InputMask, u64),
    /// Without and with keys for the prefix.
    indexes: [OnceLock<RuleIndex>; 2],
    sections: OnceLock<Vec<u64>>,
    groups: OnceLock<HashMap<BucketId, Vec<Group>>>,
    /// The parts of `items`, from which an edited chunk is built.
    runs: Vec<Arc<Vec<T>>>,
}

/// The items of one bucket and section that read the same attributes.
#[derive(Debug)]
pub(super) struct Group {
    /// Unique within the chunk.
    pub(super) id: u64,
    pub(super) indexes: Vec<u32>,
    classes: OnceLock<ValueClasses>,
}

pub(super) trait Item: Clone + Hash + PartialEq + Send + Sync + 'static {
    /// Fails unless `action` is present exactly if this type has one.
    fn from_terms(condition: ConditionTerm, action: Option<ActionTerm>) -> Option<Self>;
    fn condition(&self) -> &ConditionTerm;
    fn action(&self) -> Option<&ActionTerm>;

    fn inputs(&self) -> InputMask {
        self.condition().inputs | self.action().map_or(0, |action| action.inputs)
    }
}

impl Item for ConditionTerm {
    fn from_terms(condition: ConditionTerm, action: Option<ActionTerm>) -> Option<Self> {
        action.is_none().then_some(condition)
    }

    fn condition(&self) -> &ConditionTerm {
        self
    }

    fn action(&self) -> Option<&ActionTerm> {
        None
    }
}

impl Item for (ConditionTerm, ActionTerm) {
    fn from_terms(condition: ConditionTerm, action: Option<ActionTerm>) -> Option<Self> {
        Some((condition, action?))
    }

    fn condition(&self) -> &ConditionTerm {
        &self.0
    }

    fn action(&self) -> Option<&ActionTerm> {
        Some(&self.1)
    }
}

impl<T> Hash for Chunk<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.fingerprint.hash(state);
    }
}

impl<T> PartialEq for Chunk<T> {
    fn eq(&self, other: &Self) -> bool {
        self.fingerprint == other.fingerprint
    }
}

fn merge_summaries(summaries: impl Iterator<Item = (InputMask, u64)>) -> (InputMask, u64) {
    summaries.fold((0, 0), |total, (inputs, shape)| (total.0 | inputs, total.1.wrapping_add(shape)))
}

fn summarize_items(items: &[impl Item]) -> (InputMask, u64) {
    merge_summaries(items.iter().map(|item| (item.inputs(), item.condition().shape)))
}

impl<T: Item> List<T> {
    pub(super) fn new(items: Vec<T>) -> Self {
        if items.len() < MIN_INDEXED_COUNT {
            Self::Short(items)
        } else {
            Self::Long(vec![Chunk::from_runs(vec![items.into()]).into()])
        }
    }

    /// Returns the items of a short list, and the chunks of a long one.
    #[inline]
    pub(super) fn as_parts(&self) -> (&[T], &[Arc<Chunk<T>>]) {
        match self {
            Self::Short(items) => (items, &[]),
            Self::Long(chunks) => (&[], chunks),
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &T> + Clone {
        let (items, chunks) = self.as_parts();
        items.iter().chain(chunks.iter().flat_map(|chunk| &chunk.items))
    }

    /// Returns the attributes that the items read, and a hash of the shapes of their conditions.
    pub(super) fn summarize_items(&self) -> (InputMask, u64) {
        let (items, chunks) = self.as_parts();
        merge_summaries(chunks.iter().map(|chunk| chunk.summary).chain([summarize_items(items)]))
    }

    pub(super) fn list_pieces(&self) -> Vec<Piece<'_, T>> {
        let (items, chunks) = self.as_parts();
        items.iter().cloned().map(Piece::Item).chain(chunks.iter().map(|chunk| Piece::Chunk(chunk))).collect()
    }
}

/// A part of a list that is compared in constant time.
#[derive(PartialEq)]
pub(super) enum Piece<'a, T> {
    Item(T),
    Chunk(&'a Chunk<T>),
}

impl<T> Piece<'_, T> {
    pub(super) fn items(&self) -> &[T] {
        match self {
            Self::Item(item) => std::slice::from_ref(item),
            Self::Chunk(chunk) => &chunk.items,
        }
    }
}

/// Returns the items of each list without those that both start or end with.
pub(super) fn list_middle_items<T: Item>(old: &[Piece<T>], new: &[Piece<T>]) -> [Vec<T>; 2] {
    let pieces: [_; 2] = trim_common_ends(old, new).into();
    let [old, new] = pieces.map(|pieces| pieces.iter().flat_map(Piece::items).collect_vec());
    <[_; 2]>::from(trim_common_ends(&old, &new)).map(|items| items.iter().copied().cloned().collect())
}

impl<T: Item> Chunk<T> {
    pub(super) fn from_runs(runs: Vec<Arc<Vec<T>>>) -> Self {
        let items = runs.iter().map(|run| run.as_slice()).collect_vec().concat();
        let (fingerprint, summary, (indexes, sections, groups)) =
            (compute_fingerprint(&items), summarize_items(&items), Default::default());
        Self { items, fingerprint, summary, indexes, sections, groups, runs }
    }

    pub(super) fn list_runs(&self) -> impl Iterator<Item = &[T]> {
        self.runs.iter().map(|run| run.as_slice())
    }

    /// Returns the index of the conditions that can evaluate to `result`, which must be the same in each call.
    #[inline]
    pub(super) fn load_index(&self, result: bool, knows_prefix: bool) -> &RuleIndex {
        self.indexes[usize::from(knows_prefix)].get_or_init(|| {
            RuleIndex::new(self.items.iter().map(Item::condition), result, |term| match &term.kind {
                ConditionKind::In(operand, values) => Form::OneOf(Input::Attribute(*operand), values),
                ConditionKind::PrefixIn(list) if knows_prefix => Form::Equals(Input::Prefix, list.key()),
                ConditionKind::Not(operand) => Form::Not(operand),
                ConditionKind::Differs(operands) => Form::Differs(operands),
                ConditionKind::Junction { is_conjunction, operands } => match operands.as_parts() {
                    (items, []) => Form::Junction(*is_conjunction, items),
                    (_, [chunk]) if chunk.items.len() <= MAX_NESTED_KEY_COUNT => {
                        Form::Junction(*is_conjunction, &chunk.items)
                    }
                    _ => Form::Opaque,
                },
                _ => Form::Opaque,
            })
        })
    }

    /// Returns the *section* of each item of a chunk that has `index`. Links share each section in which their rules are the same.
    #[inline]
    pub(super) fn load_sections(&self, index: &RuleIndex, order: RuleOrder) -> &[u64] {
        self.sections.get_or_init(|| {
            let (mut varies, mut counts) = (vec![false; self.items.len()], IndexMap::<_, u64, RandomState>::default());
            for (id, bucket) in
                index.buckets.iter().enumerate().filter(|(_, bucket)| bucket.len() as u64 > MAX_VARYING_COUNT)
            {
                for &position in bucket {
                    varies[position as usize] =
                        self.items[position as usize].inputs().count_ones() > u32::from(id != 0);
                }
            }
            let assign_section = |(item, varies): (&T, bool)| {
                let entry = counts.entry(if order == RuleOrder::Any { item.inputs() } else { 0 });
                let (major, count) = (entry.index() as u64, entry.or_default());
                *count += u64::from(varies);
                major << 32 | (*count / MAX_VARYING_COUNT)
            };
            self.items.iter().zip(varies).map(assign_section).collect()
        })
    }

    /// Returns the groups of `bucket` in `index`, which has no keys for the prefix, unless the bucket is small.
    #[inline]
    pub(super) fn load_groups(&self, index: &RuleIndex, bucket: BucketId, order: RuleOrder) -> Option<&[Group]> {
        let build_groups = |bucket: BucketId, indexes: &[u32]| {
            let sections = self.load_sections(index, order);
            let get_key = |&index: &u32| (sections[index as usize], self.items[index as usize].inputs());
            let sorted = indexes.iter().copied().sorted_by_key(get_key).chunk_by(get_key);
            let groups = (u64::from(bucket) << 32..).zip(&sorted);
            groups
                .map(|(id, (_, indexes))| Group { id, indexes: indexes.collect(), classes: OnceLock::new() })
                .collect()
        };
        (index.buckets[bucket as usize].len() >= MIN_GROUPED_COUNT).then_some(())?;
        let groups = self.groups.get_or_init(|| {
            let buckets = (0..).zip(&index.buckets).filter(|(_, indexes)| indexes.len() >= MIN_GROUPED_COUNT);
            buckets.map(|(id, indexes)| (id, build_groups(id, indexes))).collect()
        });
        Some(&groups[&bucket])
    }

    #[inline]
    pub(super) fn load_classes<'a>(&self, group: &'a Group) -> &'a ValueClasses {
        group.classes.get_or_init(|| ValueClasses::new(group.indexes.iter().map(|&index| &self.items[index as usize])))
    }
}
