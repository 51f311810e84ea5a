//! The pairs of edits of one list whose texts cannot be combined. The semantic check judges those that can.

use super::alignment::{Alignment, Element};
use super::blocks::Blocks;
use super::merger::{Merger, SIDE_PAIRS};
use super::tree::ListKind;
use crate::conflict::{BASE, DEPLOYED, LOCAL};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_policy::syntax::TokenKind;
use std::collections::BTreeMap;

/// The local and the deployed element of a conflict. A side that removed it has none.
type Pair<'s, 'a> = [Option<&'s Element<'a>>; 2];

fn arrange_pair<'s, 'a>(side: usize, own: Option<&'s Element<'a>>, other: Option<&'s Element<'a>>) -> Pair<'s, 'a> {
    if side == LOCAL { [own, other] } else { [other, own] }
}

impl Merger<'_> {
    /// Finds the edits that cannot both apply, in any order.
    pub(super) fn find_contradictions<'s, 'a>(
        &self,
        kind: ListKind,
        alignment: &'s Alignment<'a>,
    ) -> Vec<Pair<'s, 'a>> {
        let (trees, mut pairs) = (self.trees, Vec::new());
        let unique = [BASE, LOCAL, DEPLOYED].map(|side| alignment.list_unique_items(side));

        let unique_by_position = [BASE, LOCAL, DEPLOYED].map(|side| {
            BTreeMap::from_iter(
                list_positions(alignment, side).filter(|(_, item)| alignment.count_versions(item.id) == 1),
            )
        });

        // Both sides insert one name, pattern or condition.
        let format_key = |side: usize, item: &Element| {
            item.item.map(|item| trees[side].format_code(&(item.tokens.start..item.key_end)))
        };
        let deployed_by_key =
            HashMap::from_iter(unique[DEPLOYED].iter().map(|&item| (format_key(DEPLOYED, item), item)));
        pairs.extend(
            unique[LOCAL]
                .iter()
                .filter_map(|&item| Some([item, *deployed_by_key.get(&format_key(LOCAL, item))?].map(Some))),
        );

        if !unique[BASE].is_empty() {
            let replacements = [LOCAL, DEPLOYED].map(|side| self.list_replacements(alignment, side, &unique[BASE]));
            pairs.extend(replacements[0].iter().zip_longest(&replacements[1]).map(|pair| {
                let (local, deployed) = pair.left_and_right();
                [local.copied(), deployed.copied()]
            }));
            // Both sides put another item in the position of one.
            let [removed, local, deployed] = &unique_by_position;
            pairs.extend(
                removed.keys().filter_map(|position| Some([*local.get(position)?, *deployed.get(position)?].map(Some))),
            );
        }
        for (side, other) in SIDE_PAIRS {
            // One side changes what the other removes.
            for (position, original) in
                list_positions(alignment, BASE).filter(|(_, item)| !alignment.has_element(other, item.id))
            {
                let old_comments = trees[BASE].list_comments(&original.tokens);
                let is_changed = |item: &&Element| {
                    item.code != original.code
                        || trees[side].list_comments(&item.tokens).iter().any(|comment| !old_comments.contains(comment))
                };
                let changed = alignment.get_element(side, original.id).filter(is_changed);
                let replacement = unique_by_position[other].get(&position).copied().filter(|_| other == LOCAL);
                pairs.extend(changed.map(|item| arrange_pair(side, Some(item), replacement)));
            }
            // A side that keeps no operand may have put the whole `or` under a condition, which a new operand would escape.
            if kind == ListKind::Alternatives
                && !alignment.list_items(BASE).any(|item| alignment.has_element(side, item.id))
                && let Some((&own, &inserted)) = unique[side].first().zip(unique[other].first())
            {
                pairs.push(arrange_pair(side, Some(own), Some(inserted)));
            }
        }
        pairs
    }

    /// Lists the items of `side` that may be edits or copies of `removed`, the items that both sides removed: those that
    /// share a literal or an address with one.
    fn list_replacements<'s, 'a>(
        &self,
        alignment: &'s Alignment<'a>,
        side: usize,
        removed: &[&Element],
    ) -> Vec<&'s Element<'a>> {
        let list_literals = |side: usize, item: &Element| {
            let tree = &self.trees[side];
            let is_literal = |index: &usize| {
                matches!(tree.tokens[*index].kind, TokenKind::Integer | TokenKind::String | TokenKind::Prefix)
            };
            item.tokens.clone().filter(is_literal).map(|index| tree.get_token(index)).collect_vec()
        };
        let parse_prefix = |item: &Element| item.code.split(' ').next()?.parse().ok();
        let blocks = Blocks::from_iter(removed.iter().filter_map(|item| parse_prefix(item)));
        let literals = HashSet::from_iter(removed.iter().flat_map(|item| list_literals(BASE, item)));
        let codes = HashSet::from_iter(removed.iter().map(|item| &item.code));
        let edits = alignment.list_unique_items(side).into_iter().filter(|item| match parse_prefix(item) {
            Some(prefix) => blocks.overlaps(&prefix),
            None => list_literals(side, item).iter().any(|literal| literals.contains(literal)),
        });
        edits.chain(alignment.list_items(side).filter(|item| codes.contains(&item.code))).collect()
    }
}

/// Finds the items whose position in `merged`, the IDs of an ordered list, neither side chose.
pub(super) fn find_order_conflicts<'s, 'a>(
    kind: ListKind,
    alignment: &'s Alignment<'a>,
    merged: &[usize],
) -> Vec<Pair<'s, 'a>> {
    let get_item = |side, id| alignment.get_element(side, id).filter(|element| element.item.is_some());
    let merged = merged.iter().copied().filter(|&id| get_item(LOCAL, id).or(get_item(DEPLOYED, id)).is_some());
    let merged = merged.collect_vec();
    let (positions, mut pairs) = (HashMap::from_iter(merged.iter().copied().zip(0..)), Vec::new());
    for (side, other) in SIDE_PAIRS {
        // An insertion among items that the other side reordered.
        let displaced = list_inversions(alignment.list_items(side), |id| positions.get(&id).copied());
        let inserted = displaced.iter().find(|item| !alignment.has_element(BASE, item.id));
        let reordered = displaced.iter().find_map(|item| get_item(other, item.id));
        pairs.extend(inserted.map(|&item| arrange_pair(side, Some(item), reordered)));

        // A move of, or past, an item that the other side removed or replaced. The ID of a base item is its index.
        let moved = list_inversions(alignment.list_items(side), |id| alignment.has_element(BASE, id).then_some(id));
        let removed = moved.into_iter().find(|item| !alignment.has_element(other, item.id));
        pairs.extend(removed.map(|item| arrange_pair(side, Some(item), None)));
    }
    // The order of branches matters only where their conditions overlap, which the semantic check decides.
    for run in merged.split(|&id| alignment.count_versions(id) > 1).filter(|_| kind != ListKind::Branches) {
        let insertions = [LOCAL, DEPLOYED].map(|side| run.iter().find_map(|&id| get_item(side, id)));
        pairs.extend(insertions.iter().all(Option::is_some).then_some(insertions));
    }
    pairs
}

/// Yields each item of `side` with its position: the ID of the previous item that all versions have.
fn list_positions<'s, 'a>(
    alignment: &'s Alignment<'a>,
    side: usize,
) -> impl Iterator<Item = (Option<usize>, &'s Element<'a>)> {
    alignment.list_items(side).scan(None, |position, item| {
        let next_position = if alignment.count_versions(item.id) == 3 { Some(item.id) } else { *position };
        Some((std::mem::replace(position, next_position), item))
    })
}

/// Returns those of `items` whose order relative to another differs from that of their positions.
fn list_inversions<'s, 'a>(
    items: impl Iterator<Item = &'s Element<'a>>,
    find_position: impl Fn(usize) -> Option<usize>,
) -> Vec<&'s Element<'a>> {
    let items = items.filter_map(|item| Some((find_position(item.id)?, item))).collect_vec();
    let (mut maximum, sorted) = (0, items.iter().map(|(position, _)| *position).sorted());
    let is_inverted = |((position, _), expected): &(&(usize, _), usize)| {
        maximum = maximum.max(*position);
        position != expected || maximum != *expected
    };
    items.iter().zip(sorted).filter(is_inverted).map(|((_, item), _)| *item).collect()
}
