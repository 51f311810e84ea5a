//! Merges three versions of a list: which elements remain, in which order, and with which separators.

use super::alignment::{Alignment, Element};
use super::list_conflicts::find_order_conflicts;
use super::merger::{Merger, select_side};
use super::tree::{Kind, ListKind, Node, TokenRange};
use crate::conflict::{BASE, DEPLOYED, LOCAL};
use foldhash::HashMap;
use itertools::Itertools;
use std::array::from_fn;
use std::collections::VecDeque;

/// Returns the kind that `nodes` have in common, if they are lists.
pub(super) fn find_list_kind<const N: usize>(nodes: [&Node; N]) -> Option<ListKind> {
    let kinds = nodes.map(|node| if let Kind::List(kind) = node.kind { Some(kind) } else { None });
    let is_bracketed = kinds.iter().all(|kind| matches!(kind, Some(ListKind::Set | ListKind::Sequence)));
    kinds.into_iter().all_equal_value().unwrap_or(is_bracketed.then_some(ListKind::Sequence))
}

impl Element<'_> {
    /// Returns the separator and the comments after the item.
    fn get_tail(&self) -> TokenRange {
        self.item.map_or(self.tokens.end, |item| item.tokens.end)..self.tokens.end
    }
}

impl Merger<'_> {
    pub(super) fn merge_lists(&mut self, kind: ListKind, lists: [&Node; 3]) {
        let alignment = &Alignment::compute(self.trees, lists);
        let is_kept = |id| !alignment.has_element(BASE, id) || alignment.count_versions(id) == 3;
        let mut is_present = (0..alignment.count_ids()).map(is_kept).collect_vec();
        let order_side = self.select_order(alignment);
        let mut ids = interleave_elements(alignment, order_side);
        for [local, deployed] in self.find_contradictions(kind, alignment) {
            self.report_conflict([local, deployed].map(|element| Some(&element?.tokens)));
            deployed.inspect(|element| is_present[element.id] = false);
            local.inspect(|element| is_present[element.id] = true);
        }
        ids.retain(|&id| is_present[id]);
        if kind.is_ordered() {
            for elements in find_order_conflicts(kind, alignment, &ids) {
                self.report_conflict(elements.map(|element| Some(&element?.tokens)));
            }
        }
        self.write_list(kind, alignment, &ids);
    }

    /// Returns the side that reordered the items that all versions have, or else the deployed side.
    fn select_order(&mut self, alignment: &Alignment) -> usize {
        let items: [_; 3] = from_fn(|side| {
            alignment.list_items(side).filter(|item| alignment.count_versions(item.id) == 3).collect_vec()
        });
        select_side(items.each_ref().map(|items| items.iter().map(|item| item.id).collect_vec())).unwrap_or_else(|| {
            let difference =
                items[LOCAL].iter().zip(&items[DEPLOYED]).find(|(local, deployed)| local.id != deployed.id);
            self.report_conflict(<[_; 2]>::from(difference.unzip()).map(|element| Some(&element?.tokens)));
            LOCAL
        })
    }

    fn write_list(&mut self, kind: ListKind, alignment: &Alignment, ids: &[usize]) {
        let trees = self.trees;
        let find_element = |id| {
            let mut versions =
                [LOCAL, DEPLOYED].into_iter().filter_map(|side| Some((side, alignment.get_element(side, id)?)));
            versions.next().expect("a side has each merged element")
        };
        let has_separator =
            |side: usize, element: &Element| element.get_tail().any(|index| !trees[side].is_comment(index));
        let (separator, default_space) = match kind {
            ListKind::Declarations | ListKind::PrefixFile => ("", "\n"),
            ListKind::Denials | ListKind::Branches => ("", " "),
            ListKind::Alternatives => (" or", " "),
            ListKind::Set | ListKind::Sequence => (",", " "),
        };
        let has_final_separator = separator.is_empty()
            || (0..3).any(|side| alignment.list_items(side).last().is_some_and(|last| has_separator(side, last)));
        let last_item_index = ids.iter().rposition(|&id| find_element(id).1.item.is_some());
        let first_spaces = [LOCAL, DEPLOYED]
            .map(|side| alignment.versions[side].first().map(|first| trees[side].get_space(first.tokens.start)));

        for (index, &id) in ids.iter().enumerate() {
            let (mut side, mut element) = find_element(id);
            let versions: [_; 3] = from_fn(|side| alignment.get_element(side, id));
            let spaces: [_; 3] = from_fn(|side| Some(trees[side].get_space(versions[side]?.tokens.start)));
            let space = select_side(spaces).and_then(|side| spaces[side]).or(spaces[side]);
            self.output.next_space = self.output.next_space.or(match index {
                0 if first_spaces.contains(&Some("")) => Some(""),
                1.. if space == Some("") => Some(default_space),
                _ => space,
            });
            let Some(item) = element.item else {
                self.output.write_tokens(&trees[side], &element.tokens);
                continue;
            };
            if let [Some(base), Some(local), Some(deployed)] = versions {
                let versions = [base, local, deployed];
                self.merge_nodes(versions.map(|version| version.item.unwrap_or(item)));
                side = self.select_tail(versions);
                element = versions[side];
            } else {
                self.output.write_tokens(&trees[side], &item.tokens);
            }
            let needs_separator = has_final_separator || Some(index) != last_item_index;
            if needs_separator && !has_separator(side, element) {
                self.output.text += separator;
            }
            for token in element.get_tail().filter(|&token| needs_separator || trees[side].is_comment(token)) {
                self.output.write_tokens(&trees[side], &(token..token + 1));
            }
        }
    }

    /// Returns the side that has the merged comment after an item.
    fn select_tail(&mut self, versions: [&Element; 3]) -> usize {
        let (trees, tails) = (self.trees, versions.map(Element::get_tail));
        let side = select_side(from_fn(|side| trees[side].get_text(&tails[side])));
        side.or_else(|| select_side(from_fn(|side| trees[side].list_comments(&tails[side])))).unwrap_or_else(|| {
            self.report_conflict([LOCAL, DEPLOYED].map(|side| Some(&versions[side].tokens)));
            LOCAL
        })
    }
}

/// Returns the IDs of `order_side`, and each further element of the other side between its neighbors there.
fn interleave_elements(alignment: &Alignment, order_side: usize) -> Vec<usize> {
    let other_side = LOCAL + DEPLOYED - order_side;
    // A comment is a predecessor only if it follows the same item on both sides.
    let [positions, other_positions] = [(order_side, other_side), (other_side, order_side)].map(|(side, other)| {
        let common = alignment.versions[side].iter().filter(|element| alignment.has_element(other, element.id));
        HashMap::from_iter(common.scan(None, |item_id, element| {
            *item_id = element.item.map(|_| element.id).or(*item_id);
            Some((element.id, *item_id))
        }))
    });
    let (mut successors, mut predecessor) = (HashMap::<_, VecDeque<_>>::default(), None);
    for (id, rank) in list_ranks(alignment, other_side) {
        if !alignment.has_element(order_side, id) {
            successors.entry(predecessor).or_default().push_back((id, rank));
        } else if positions[&id] == other_positions[&id] {
            predecessor = Some(id);
        }
    }
    let (mut merged, mut pending) = (Vec::new(), successors.remove(&None).unwrap_or_default());
    for (id, rank) in list_ranks(alignment, order_side) {
        let is_common = alignment.has_element(other_side, id);
        let count = pending.iter().take_while(|(_, other_rank)| is_common || *other_rank <= rank).count();
        merged.extend(pending.drain(..count).chain([(id, rank)]));
        pending.extend(successors.remove(&Some(id)).into_iter().flatten());
    }
    merged.into_iter().chain(pending).map(|(id, _)| id).collect()
}

/// Returns each ID of `side` with twice its index in the base. An insertion is halfway between its neighbors.
fn list_ranks(alignment: &Alignment, side: usize) -> Vec<(usize, usize)> {
    let (base_length, mut previous_id) = (alignment.versions[BASE].len(), 0);
    let runs = alignment.versions[side].split_inclusive(|element| element.id < base_length);
    let ranks = runs.flat_map(|run| {
        let next_id = run[run.len() - 1].id.min(base_length);
        let rank = std::mem::replace(&mut previous_id, next_id) + next_id;
        run.iter().map(move |element| (element.id, if element.id < base_length { 2 * element.id } else { rank }))
    });
    ranks.collect()
}
