//! Finds the conditions of a long list that can hold, by the values that they require.
//!
//! The *keys* of a condition are values of inputs, one of which it needs to hold. Of the conjuncts that could supply them,
//! such as `link.relation == peer` and `neighbor.asn in [1, 2]`, the one whose values are rarest in the list does.

use foldhash::HashMap;
use smallvec::SmallVec;

use crate::{Operand, poll_cancellation};

/// Testing each condition of a shorter list is as fast as a lookup.
pub(crate) const MIN_INDEXED_COUNT: usize = 8;

/// Indexes into a list of rules, in ascending order.
pub type RuleIndexes = SmallVec<[u32; 4]>;
/// Identifies the conditions that have one key. Bucket 0 has those without keys.
pub(crate) type BucketId = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Input {
    Attribute(Operand),
    /// Its values are the keys of the lists that contain the prefix.
    Prefix,
}

type Key = (Input, u64);

/// What the index can see of a condition.
pub(crate) enum Form<'a, C> {
    Equals(Input, u64),
    OneOf(Input, &'a [u64]),
    Not(&'a C),
    /// A conjunction if the flag is set, and otherwise a disjunction.
    Junction(bool, &'a [C]),
    /// Exactly one of the two holds.
    Differs(&'a [C]),
    Opaque,
}

#[derive(Debug)]
pub(crate) struct RuleIndex {
    tables: Vec<(Input, HashMap<u64, BucketId>)>,
    pub(crate) buckets: Vec<RuleIndexes>,
}

impl RuleIndex {
    /// Indexes `conditions` by what they require to evaluate to `result`.
    pub(crate) fn new<'a, C: 'a>(
        conditions: impl Iterator<Item = &'a C> + Clone,
        result: bool,
        get_form: impl Fn(&'a C) -> Form<'a, C>,
    ) -> Self {
        let (mut counts, mut keys) = (HashMap::<Key, usize>::default(), Vec::new());
        for condition in conditions.clone() {
            let mut count_key = |key| *counts.entry(key).and_modify(|count| *count += 1).or_insert(1);
            append_keys(condition, result, &get_form, &mut count_key, &mut keys);
            keys.clear();
        }
        let mut index = Self { tables: Vec::new(), buckets: vec![RuleIndexes::new()] };
        for (position, condition) in (0..).zip(conditions) {
            poll_cancellation();
            if append_keys(condition, result, &get_form, &mut |key| counts[&key], &mut keys).is_none() {
                index.buckets[0].push(position);
            }
            keys.drain(..).for_each(|key| index.insert_key(key, position));
        }
        index
    }

    fn insert_key(&mut self, (input, value): Key, position: u32) {
        let table = self.tables.iter().position(|table| table.0 == input).unwrap_or_else(|| {
            self.tables.push((input, HashMap::default()));
            self.tables.len() - 1
        });
        let id = *self.tables[table].1.entry(value).or_insert_with(|| {
            self.buckets.push(RuleIndexes::new());
            self.buckets.len() as BucketId - 1
        });
        let bucket = &mut self.buckets[id as usize];
        bucket.extend((bucket.last() != Some(&position)).then_some(position));
    }

    /// Returns the buckets for the values that `list_values` gives for each input. A condition can be in several.
    #[inline]
    pub(crate) fn list_buckets<I: IntoIterator<Item = u64>>(
        &self,
        list_values: impl Fn(Input) -> I,
    ) -> SmallVec<[BucketId; 8]> {
        let mut ids = SmallVec::from_slice(&[0][..usize::from(!self.buckets[0].is_empty())]);
        for (input, table) in &self.tables {
            list_values(*input).into_iter().filter_map(|value| table.get(&value)).for_each(|&id| ids.push(id));
        }
        ids
    }

    /// Returns the conditions of [`Self::list_buckets`].
    #[inline]
    pub(crate) fn list_candidates<I: IntoIterator<Item = u64>>(&self, list_values: impl Fn(Input) -> I) -> RuleIndexes {
        let (ids, mut indexes) = (self.list_buckets(list_values), RuleIndexes::new());
        ids.iter().for_each(|&id| indexes.extend_from_slice(&self.buckets[id as usize]));
        if ids.len() > 1 {
            indexes.sort();
            indexes.dedup();
        }
        indexes
    }
}

/// Appends the keys that `condition` needs to evaluate to `result`, and returns their cost, unless it has none.
fn append_keys<'a, C>(
    condition: &'a C,
    result: bool,
    get_form: &impl Fn(&'a C) -> Form<'a, C>,
    get_cost: &mut impl FnMut(Key) -> usize,
    keys: &mut Vec<Key>,
) -> Option<usize> {
    let start = keys.len();
    match get_form(condition) {
        Form::Equals(input, value) if result => keys.push((input, value)),
        Form::OneOf(input, values) if result => keys.extend(values.iter().map(|&value| (input, value))),
        Form::Not(operand) => return append_keys(operand, !result, get_form, get_cost, keys),
        Form::Junction(is_conjunction, operands) if is_conjunction == result => {
            let mut best = None;
            for operand in operands {
                let end = keys.len();
                match append_keys(operand, result, get_form, get_cost, keys) {
                    Some(cost) if best.is_none_or(|best| cost < best) => {
                        (best, _) = (Some(cost), keys.drain(start..end))
                    }
                    _ => keys.truncate(end),
                }
            }
            return best;
        }
        Form::Differs(_) if !result => return None,
        Form::Junction(_, operands) | Form::Differs(operands) => {
            let cost: Option<usize> =
                operands.iter().map(|operand| append_keys(operand, result, get_form, get_cost, keys)).sum();
            keys.truncate(cost.map_or(start, |_| keys.len()));
            return cost;
        }
        _ => return None,
    }
    Some(keys[start..].iter().copied().map(get_cost).sum())
}
