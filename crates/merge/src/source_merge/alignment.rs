//! Which items of one side correspond to which items of the base.

use super::items::Item;
use super::tokens::list_tokens;
use foldhash::{HashMap, HashSet};
use imara_diff::{Algorithm, Diff, InternedInput};
use itertools::Itertools;
use std::{cmp::Reverse, ops::Range};

/// A larger hunk is paired by index instead of by similarity.
const MAX_PAIR_COUNT: usize = 4096;

/// One side's edit of a sequence of items.
pub(super) struct Alignment<'s, 'a> {
    /// For each base item, what it became; `None` if it was removed.
    pub(super) successors: Vec<Option<&'s Item<'a>>>,
    /// The items inserted before each base item, and at the end.
    pub(super) insertions: Vec<&'s [Item<'a>]>,
    /// For the key of each new or changed item, the base index at which its hunk starts.
    pub(super) new_keys: HashMap<(&'s str, &'s str), u32>,
}

impl<'s, 'a> Alignment<'s, 'a> {
    pub(super) fn compute(base: &'s [Item<'a>], side: &'s [Item<'a>]) -> Self {
        let mut input = InternedInput::default();
        input.update_before(base.iter().map(Item::get_key));
        input.update_after(side.iter().map(Item::get_key));
        let (mut pairs, mut new_keys, mut next) = (Vec::new(), HashMap::default(), (0, 0));
        for hunk in Diff::compute(Algorithm::Myers, &input).hunks() {
            let widen_range = |range: &Range<u32>| range.start as usize..range.end as usize;
            let (old, new) = (widen_range(&hunk.before), widen_range(&hunk.after));
            pairs.extend((next.0..old.start).zip(next.1..));
            let changed = pair_items(&base[old.clone()], &side[new.clone()]);
            pairs.extend(
                changed.into_iter().map(|(old_index, new_index)| (old.start + old_index, new.start + new_index)),
            );
            next = (old.end, new.end);
            new_keys.extend(side[new].iter().map(|item| (item.get_key(), hunk.before.start)));
        }
        pairs.extend((next.0..base.len()).zip(next.1..));

        let (mut successors, mut insertions) = (vec![None; base.len()], vec![&side[..0]; base.len() + 1]);
        let mut next_index = 0;
        for (base_index, side_index) in pairs {
            (successors[base_index], insertions[base_index]) = (Some(&side[side_index]), &side[next_index..side_index]);
            next_index = side_index + 1;
        }
        insertions[base.len()] = &side[next_index..];
        Self { successors, insertions, new_keys }
    }
}

/// Pairs the removed and added items of a hunk, the most similar first. Returns indexes that ascend on both sides.
fn pair_items(old: &[Item], new: &[Item]) -> Vec<(usize, usize)> {
    let has_same_kind = |&(old_index, new_index): &(usize, usize)| {
        std::mem::discriminant(&old[old_index].kind) == std::mem::discriminant(&new[new_index].kind)
    };
    if !(2..=MAX_PAIR_COUNT).contains(&(old.len() * new.len())) {
        return (0..old.len()).zip(0..new.len()).filter(has_same_kind).collect();
    }
    let [old_tokens, new_tokens] = [old, new].map(|items| {
        items
            .iter()
            .map(|item| (item.list_identifying_tokens(), HashSet::from_iter(list_tokens(&item.body))))
            .collect_vec()
    });
    let rank_pair = |&(old_index, new_index): &(usize, usize)| {
        let ((old_identity, old_set), (new_identity, new_set)) = (&old_tokens[old_index], &new_tokens[new_index]);
        let similarity = (old_set.intersection(new_set).count() << 24) / (old_set.len() + new_set.len()).max(1);
        (old_identity != new_identity, Reverse(similarity), old_index.abs_diff(new_index))
    };
    let mut pairs = Vec::<(usize, usize)>::new();
    for pair in (0..old.len()).cartesian_product(0..new.len()).filter(has_same_kind).sorted_by_cached_key(rank_pair) {
        if pairs.iter().all(|other| other.0.cmp(&pair.0) == other.1.cmp(&pair.1)) {
            pairs.push(pair);
        }
    }
    pairs.sort_unstable();
    pairs
}
