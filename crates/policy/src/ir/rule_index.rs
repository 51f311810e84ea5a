//! Finds the rules that can apply to a link by the attribute values that they require.
//!
//! The *key* of a rule is the part of its condition that compares attributes with constants for equality, such as
//! `router.name == "a" and neighbor.name in ["b", "c"]`. Rules whose keys read the same attributes share a hash table.

use std::ops::Range;

use smallvec::SmallVec;

use super::TupleSet;
use crate::{Comparison, Condition, Operand, Value};

/// Numbers the rules that have a key, in the order of their insertion.
pub(super) type RuleId = u32;
/// Identifies the rules that require one tuple of values.
pub(super) type BucketId = u32;

/// A key has a second `in` list only if that yields at most this many tuples of values.
const MAX_TUPLE_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct RuleIndex {
    tables: Vec<Table>,
    buckets: Vec<SmallVec<[RuleId; 2]>>,
    pub(super) rule_count: RuleId,
}

struct Table {
    operands: Vec<Operand>,
    tuples: TupleSet,
    /// The bucket of each tuple.
    buckets: Vec<BucketId>,
}

/// The values that each attribute must have, and the rest of the condition.
#[derive(Default)]
pub(super) struct SplitCondition<'a> {
    pub(super) key: SmallVec<[(Operand, &'a [Value]); 2]>,
    pub(super) conjuncts: Vec<&'a Condition>,
}

impl<'a> SplitCondition<'a> {
    pub(super) fn new(condition: &'a Condition) -> Self {
        let conjuncts =
            if let Condition::All(operands) = condition { operands } else { std::slice::from_ref(condition) };
        let (mut split, mut tuple_count) = (Self::default(), 1);
        for conjunct in conjuncts {
            let fits_key = |(operand, values): &(Operand, &[Value])| {
                (tuple_count.min(values.len()) == 1 || tuple_count * values.len() <= MAX_TUPLE_COUNT)
                    && split.key.iter().all(|(other, _)| other != operand)
            };
            match find_required_values(conjunct).filter(fits_key) {
                Some((operand, values)) => {
                    tuple_count *= values.len();
                    split.key.push((operand, values));
                }
                None => split.conjuncts.push(conjunct),
            }
        }
        split.key.sort_unstable_by_key(|&(operand, _)| operand);
        split
    }
}

fn find_required_values(condition: &Condition) -> Option<(Operand, &[Value])> {
    match condition {
        Condition::Compare(operand, Comparison::Equal, Operand::Constant(value))
        | Condition::Compare(Operand::Constant(value), Comparison::Equal, operand) => {
            Some((*operand, std::slice::from_ref(value)))
        }
        Condition::In(operand, values) => Some((*operand, values)),
        _ => None,
    }
}

impl RuleIndex {
    pub(super) fn insert_rule(&mut self, key: &[(Operand, &[Value])]) -> RuleId {
        let operands: Vec<_> = key.iter().map(|&(operand, _)| operand).collect();
        let table_index = self.tables.iter().position(|table| table.operands == operands).unwrap_or_else(|| {
            self.tables.push(Table { operands, tuples: TupleSet::default(), buckets: Vec::new() });
            self.tables.len() - 1
        });
        let table = &mut self.tables[table_index];
        for combination in 0..key.iter().map(|(_, values)| values.len()).product() {
            let tuple = key.iter().scan(combination, |rest: &mut usize, (_, values)| {
                Some(values[std::mem::replace(rest, *rest / values.len()) % values.len()])
            });
            let index = table.tuples.intern_tuple(tuple) as usize;
            if index == table.buckets.len() {
                table.buckets.push(self.buckets.len() as BucketId);
                self.buckets.push(SmallVec::new());
            }
            self.buckets[table.buckets[index] as usize].push(self.rule_count);
        }
        self.rule_count += 1;
        self.rule_count - 1
    }

    /// Returns the buckets whose keys the values of `read` satisfy.
    #[inline]
    pub(super) fn list_buckets(&self, read: &impl Fn(Operand) -> Value) -> impl Iterator<Item = BucketId> {
        self.tables.iter().filter_map(move |table| {
            let index = table.tuples.find_tuple(table.operands.iter().map(|&operand| read(operand)))?;
            Some(table.buckets[index as usize])
        })
    }

    /// Whether `bucket` has a rule in `ids`.
    #[inline]
    pub(super) fn has_rules(&self, bucket: BucketId, ids: &Range<RuleId>) -> bool {
        ids.len() == self.rule_count as usize || !self.get_rules(bucket, ids).is_empty()
    }

    /// Returns the rules of `bucket` that are in `ids`, in ascending order.
    pub(super) fn get_rules(&self, bucket: BucketId, ids: &Range<RuleId>) -> &[RuleId] {
        let rules = &self.buckets[bucket as usize];
        &rules[rules.partition_point(|&id| id < ids.start)..rules.partition_point(|&id| id < ids.end)]
    }
}
