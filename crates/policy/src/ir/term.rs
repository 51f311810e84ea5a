//! A program as a graph of *terms*, each identified by its content.
//!
//! A term has no span, and a symbol in it is a hash of its text. So it means the same in every version of a policy that
//! declares the same attributes, and versions share the terms that they have in common, with their indexes.

use std::hash::{Hash, Hasher};
use std::sync::OnceLock;

use foldhash::{HashMap, fast::RandomState};
use indexmap::IndexMap;
use itertools::Itertools;
use smallvec::SmallVec;

use super::{Fingerprint, Shared, compute_fingerprint};
use crate::rule_index::{BucketId, Form, Input, MIN_INDEXED_COUNT, RuleIndex};
use crate::{Comparison, ComponentId, Operand, Operation, PrefixList, Source, Value};

/// The most rules in one section of an ordered list.
const SECTION_LENGTH: u64 = 1024;
/// The most rules in one section that apply to many links and read more than their key. Each can add a variant of it.
const MAX_VARYING_COUNT: u64 = 64;
/// The rules of a smaller bucket are specialized one by one.
const MIN_GROUPED_COUNT: usize = 4;
/// A junction with more operands gives no keys to the index of a list around it. Its own index suffices.
const MAX_NESTED_KEY_COUNT: usize = 256;

pub(super) type ConditionTerm = Shared<Term<ConditionKind>>;
pub(super) type ActionTerm = Shared<Term<ActionKind>>;

/// A superset of some operands, each of which has the bit of [`get_input_bit`].
pub(super) type InputMask = u64;
/// The id of an attribute that only an earlier version declares.
pub(super) const UNKNOWN_ATTRIBUTE: usize = usize::MAX;
pub(super) const UNKNOWN_INPUT: InputMask = 1 << 63;

pub(super) fn get_input_bit(operand: Operand) -> InputMask {
    match operand.get_attribute() {
        None => 0,
        Some(UNKNOWN_ATTRIBUTE) => UNKNOWN_INPUT,
        Some(id) => 1 << ((2 * id + usize::from(matches!(operand, Operand::Neighbor(_)))) % 63),
    }
}

#[derive(Debug)]
pub(super) struct Term<K> {
    pub(super) kind: K,
    /// The attributes that it reads.
    pub(super) inputs: InputMask,
    /// For a condition, a hash that ignores the contents of its prefix lists.
    pub(super) shape: u64,
}

impl<K: Hash> Hash for Term<K> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.kind.hash(state);
    }
}

#[derive(Debug, Hash)]
pub(super) enum ConditionKind {
    Constant(bool),
    Not(ConditionTerm),
    Junction {
        is_conjunction: bool,
        operands: List<ConditionTerm>,
    },
    /// Exactly one of the two holds.
    Differs([ConditionTerm; 2]),
    /// The values are sorted.
    In(Operand, SmallVec<[Value; 2]>),
    Compare(Operand, Comparison, Operand),
    PrefixIn(PrefixList),
    Authorizes(PrefixList, Source),
    RouteCompare(ComponentId, Comparison, Operand),
    RouteHas(ComponentId, Operand),
}

#[derive(Debug, Hash)]
pub(super) enum ActionKind {
    Apply(Operation),
    Rules { order: RuleOrder, rules: List<(ConditionTerm, ActionTerm)>, otherwise: ActionTerm },
}

/// Which of the matching rules run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum RuleOrder {
    First,
    /// `otherwise` is `keep`.
    Every,
    /// All rules have the same action.
    Any,
    /// Every action runs. A condition only says where its action can differ from `keep`, which is `otherwise`.
    Steps,
}

impl RuleOrder {
    pub(super) fn stops_at_match(self) -> bool {
        matches!(self, Self::First | Self::Any)
    }
}

/// Conditions or rules, with indexes that are built on first use.
#[derive(Debug)]
pub(super) struct List<T> {
    pub(super) items: Vec<T>,
    /// `None` for a short list.
    indexes: Option<Box<Indexes>>,
}

#[derive(Debug, Default)]
struct Indexes {
    /// Without and with keys for the prefix.
    by_input: [OnceLock<RuleIndex>; 2],
    sections: OnceLock<Vec<u64>>,
    groups: OnceLock<HashMap<BucketId, Vec<Group>>>,
}

/// The items of one bucket and section that read the same attributes.
#[derive(Debug)]
pub(super) struct Group {
    /// Unique within the list.
    pub(super) id: u64,
    pub(super) inputs: InputMask,
    pub(super) indexes: Vec<u32>,
}

pub(super) trait Item {
    fn condition(&self) -> &ConditionTerm;
    fn inputs(&self) -> InputMask;
}

impl Item for ConditionTerm {
    fn condition(&self) -> &ConditionTerm {
        self
    }

    fn inputs(&self) -> InputMask {
        self.inputs
    }
}

impl Item for (ConditionTerm, ActionTerm) {
    fn condition(&self) -> &ConditionTerm {
        &self.0
    }

    fn inputs(&self) -> InputMask {
        self.0.inputs | self.1.inputs
    }
}

impl<T: Hash> Hash for List<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.items.hash(state);
    }
}

impl<T: Item> List<T> {
    pub(super) fn new(items: Vec<T>) -> Self {
        Self { indexes: (items.len() >= MIN_INDEXED_COUNT).then(Box::default), items }
    }

    fn inputs(&self) -> InputMask {
        self.items.iter().fold(0, |inputs, item| inputs | item.inputs())
    }

    /// Returns the index of the conditions that can evaluate to `result`, which must be the same in each call.
    #[inline]
    pub(super) fn load_index(&self, result: bool, knows_prefix: bool) -> Option<&RuleIndex> {
        let build_index = || {
            RuleIndex::new(self.items.iter().map(Item::condition), result, |term| match &term.kind {
                ConditionKind::In(operand, values) => Form::OneOf(Input::Attribute(*operand), values),
                ConditionKind::PrefixIn(list) if knows_prefix => Form::Equals(Input::Prefix, list.key()),
                ConditionKind::Not(operand) => Form::Not(operand),
                ConditionKind::Differs(operands) => Form::Differs(operands),
                ConditionKind::Junction { is_conjunction, operands }
                    if operands.items.len() <= MAX_NESTED_KEY_COUNT =>
                {
                    Form::Junction(*is_conjunction, &operands.items)
                }
                _ => Form::Opaque,
            })
        };
        Some(self.indexes.as_ref()?.by_input[usize::from(knows_prefix)].get_or_init(build_index))
    }

    /// Returns the *section* of each item of a list that has `index`. Links share each section in which their rules are the same.
    pub(super) fn load_sections(&self, index: &RuleIndex, order: RuleOrder) -> &[u64] {
        let assign_sections = || {
            let (mut varies, mut counts) = (vec![false; self.items.len()], IndexMap::<_, u64, RandomState>::default());
            for (id, bucket) in
                index.buckets.iter().enumerate().filter(|(_, bucket)| bucket.len() as u64 > MAX_VARYING_COUNT)
            {
                for &position in bucket {
                    varies[position as usize] =
                        self.items[position as usize].inputs().count_ones() > u32::from(id != 0);
                }
            }
            let assign_section = |(position, item): (u32, &T)| {
                let entry = counts.entry(if order == RuleOrder::Any { item.inputs() } else { 0 });
                let major =
                    if order == RuleOrder::Any { entry.index() as u64 } else { u64::from(position) / SECTION_LENGTH };
                let count = entry.or_default();
                *count += u64::from(varies[position as usize]);
                major << 32 | (*count / MAX_VARYING_COUNT)
            };
            (0..).zip(&self.items).map(assign_section).collect()
        };
        self.indexes.as_ref().map_or(&[], |indexes| indexes.sections.get_or_init(assign_sections))
    }

    /// Returns the groups of `bucket` in `index`, which has no keys for the prefix, unless the bucket is small.
    #[inline]
    pub(super) fn load_groups(&self, index: &RuleIndex, bucket: BucketId, order: RuleOrder) -> Option<&[Group]> {
        let build_groups = |bucket: BucketId, indexes: &[u32]| {
            let sections = self.load_sections(index, order);
            let get_key = |&index: &u32| (sections[index as usize], self.items[index as usize].inputs());
            let sorted = indexes.iter().copied().sorted_by_key(get_key).chunk_by(get_key);
            let groups = (u64::from(bucket) << 32..).zip(&sorted);
            groups.map(|(id, ((_, inputs), indexes))| Group { id, inputs, indexes: indexes.collect() }).collect()
        };
        let indexes = self.indexes.as_ref().filter(|_| index.buckets[bucket as usize].len() >= MIN_GROUPED_COUNT)?;
        let groups = indexes.groups.get_or_init(|| {
            let buckets = (0..).zip(&index.buckets).filter(|(_, indexes)| indexes.len() >= MIN_GROUPED_COUNT);
            buckets.map(|(id, indexes)| (id, build_groups(id, indexes))).collect()
        });
        Some(&groups[&bucket])
    }
}

impl From<ConditionKind> for Term<ConditionKind> {
    fn from(kind: ConditionKind) -> Self {
        use ConditionKind::*;
        let inputs = match &kind {
            Constant(_) | PrefixIn(_) | Authorizes(_, Source::Route(_)) => 0,
            Not(operand) => operand.inputs,
            Junction { operands, .. } => operands.inputs(),
            Differs([left, right]) => left.inputs | right.inputs,
            Compare(left, _, right) => get_input_bit(*left) | get_input_bit(*right),
            In(operand, _)
            | Authorizes(_, Source::Operand(operand))
            | RouteCompare(_, _, operand)
            | RouteHas(_, operand) => get_input_bit(*operand),
        };
        Self { shape: kind.compute_shape() as u64, kind, inputs }
    }
}

impl From<ActionKind> for Term<ActionKind> {
    fn from(kind: ActionKind) -> Self {
        let inputs = match &kind {
            ActionKind::Apply(operation) => {
                let mut operands = Vec::new();
                operation.collect_operands(&mut operands);
                operands.into_iter().fold(0, |inputs, operand| inputs | get_input_bit(operand))
            }
            ActionKind::Rules { rules, otherwise, .. } => rules.inputs() | otherwise.inputs,
        };
        Self { kind, inputs, shape: 0 }
    }
}

impl ConditionKind {
    fn compute_shape(&self) -> Fingerprint {
        let variant = std::mem::discriminant(self);
        let start = match self {
            Self::PrefixIn(_) | Self::Not(_) => compute_fingerprint(&variant),
            Self::Authorizes(_, source) => compute_fingerprint(&(variant, source)),
            Self::Junction { is_conjunction, .. } => compute_fingerprint(&(variant, is_conjunction)),
            _ => compute_fingerprint(self),
        };
        self.children().iter().fold(start, |shape, child| compute_fingerprint(&(shape, child.shape)))
    }

    pub(super) fn children(&self) -> &[ConditionTerm] {
        match self {
            Self::Not(operand) => std::slice::from_ref(operand),
            Self::Junction { operands, .. } => &operands.items,
            Self::Differs(operands) => operands,
            _ => &[],
        }
    }
}

impl ActionKind {
    pub(super) fn is_keep(&self) -> bool {
        matches!(self, Self::Apply(Operation::Keep))
    }
}
