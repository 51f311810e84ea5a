//! Pairs the items of two versions of a list, in `n log n` time whatever the edit.

use std::ops::Range;

use foldhash::HashMap;
use itertools::{EitherOrBoth, Itertools};
use smallvec::SmallVec;

use super::shared::Fingerprint;

/// Maps the items that may be paired to equal values.
pub(super) type PairingKey<'a, T> = &'a dyn Fn(&T) -> Fingerprint;

/// Returns the items that differ. Paired items have the same order in both lists. Items are paired by the first of `keys`,
/// those between two pairs by the next key, and so on.
pub(super) fn align_items<'a, T: PartialEq>(
    old: &'a [T],
    new: &'a [T],
    keys: &[PairingKey<T>],
) -> Vec<EitherOrBoth<&'a T>> {
    let (old, new) = trim_common_ends(old, new);
    let Some((get_key, keys)) = keys.split_first().filter(|_| !old.is_empty() && !new.is_empty()) else {
        return old.iter().map(EitherOrBoth::Left).chain(new.iter().map(EitherOrBoth::Right)).collect();
    };
    let mut old_indexes = HashMap::<_, SmallVec<[usize; 1]>>::default();
    old.iter().enumerate().rev().for_each(|(index, item)| old_indexes.entry(get_key(item)).or_default().push(index));
    let pairs =
        new.iter().enumerate().filter_map(|(index, item)| Some([old_indexes.get_mut(&get_key(item))?.pop()?, index]));
    let align_gap =
        |gap: Range<[usize; 2]>| align_items(&old[gap.start[0]..gap.end[0]], &new[gap.start[1]..gap.end[1]], keys);
    let (mut changes, mut start) = (Vec::new(), [0; 2]);
    for pair in find_longest_chain(&pairs.collect_vec()) {
        changes.extend(align_gap(start..pair));
        changes.extend((old[pair[0]] != new[pair[1]]).then(|| EitherOrBoth::Both(&old[pair[0]], &new[pair[1]])));
        start = pair.map(|index| index + 1);
    }
    changes.extend(align_gap(start..[old.len(), new.len()]));
    changes
}

/// Returns a longest subsequence of `pairs` whose first elements ascend.
fn find_longest_chain(pairs: &[[usize; 2]]) -> Vec<[usize; 2]> {
    let (mut tails, mut predecessors) = (Vec::<usize>::new(), Vec::with_capacity(pairs.len()));
    for (index, pair) in pairs.iter().enumerate() {
        let length = tails.partition_point(|&tail| pairs[tail][0] < pair[0]);
        predecessors.push(tails[..length].last().copied());
        tails.splice(length..tails.len().min(length + 1), [index]);
    }
    let chain = std::iter::successors(tails.last().copied(), |&index| predecessors[index]).collect_vec();
    chain.into_iter().rev().map(|index| pairs[index]).collect()
}

pub(super) fn trim_common_ends<'a, T: PartialEq>(old: &'a [T], new: &'a [T]) -> (&'a [T], &'a [T]) {
    trim_common_ends_by(old, new, T::eq).1
}

/// Also returns the length of the common start.
pub(super) fn trim_common_ends_by<'a, T>(
    old: &'a [T],
    new: &'a [T],
    is_same: impl Fn(&T, &T) -> bool,
) -> (usize, (&'a [T], &'a [T])) {
    let start = old.iter().zip(new).take_while(|(old, new)| is_same(old, new)).count();
    let (old, new) = (&old[start..], &new[start..]);
    let end_length = old.iter().rev().zip(new.iter().rev()).take_while(|(old, new)| is_same(old, new)).count();
    (start, (&old[..old.len() - end_length], &new[..new.len() - end_length]))
}
