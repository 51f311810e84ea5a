//! The pairs of edits of one list that do not commute, or may not.

use super::alignment::{Alignment, Element};
use super::blocks::Blocks;
use super::merger::{BASE, DEPLOYED, LOCAL, Merger, SIDE_PAIRS};
use super::tree::ListKind;
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_policy::syntax::TokenKind;
use metaroute_policy::syntax::ast::Verb;
use std::collections::BTreeMap;

/// With more pairs of conditions than this to compare, the answer is a conflict.
pub(super) const MAX_PAIR_COUNT: usize = 10_000;
/// Words that say nothing about the subject of an item.
const KEYWORDS: [&str; 12] =
    ["let", "attribute", "import", "deny", "if", "then", "else", "and", "or", "not", "in", "has"];

/// The local and the deployed element of a conflict. A side that removed it has none.
type Pair<'s, 'a> = [Option<&'s Element<'a>>; 2];

pub(super) fn is_keyword(text: &str) -> bool {
    KEYWORDS.into_iter().chain(Verb::ALL.map(Verb::as_str)).any(|keyword| keyword.eq_ignore_ascii_case(text))
}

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
            let replacements =
                [LOCAL, DEPLOYED].map(|side| self.list_replacements(kind, alignment, side, &unique[BASE]));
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

    /// Lists the items of `side` that may be edits or copies of `removed`, the items that both sides removed.
    fn list_replacements<'s, 'a>(
        &self,
        kind: ListKind,
        alignment: &'s Alignment<'a>,
        side: usize,
        removed: &[&Element],
    ) -> Vec<&'s Element<'a>> {
        let parse_prefix = |item: &Element| item.code.split(' ').next()?.parse().ok();
        let blocks = Blocks::from_iter(removed.iter().filter_map(|item| parse_prefix(item)));
        let codes = HashSet::from_iter(removed.iter().map(|item| &item.code));
        let inserted = alignment.list_unique_items(side);
        let is_too_large = inserted.len() * removed.len() > MAX_PAIR_COUNT;
        let edits = inserted.into_iter().filter(|item| match parse_prefix(item) {
            Some(prefix) => blocks.overlaps(&prefix),
            None => is_too_large || removed.iter().any(|old| self.is_related(kind, [(BASE, old), (side, item)])),
        });
        edits.chain(alignment.list_items(side).filter(|item| codes.contains(&item.code))).collect()
    }

    /// Whether two items share a literal, or share a name and can match the same route.
    fn is_related(&self, kind: ListKind, items: [(usize, &Element); 2]) -> bool {
        let has_common_token = |kinds: &[TokenKind]| {
            let [left, right] = items.map(|(side, item)| {
                let indexes = item.tokens.clone().filter(|&index| kinds.contains(&self.trees[side].tokens[index].kind));
                HashSet::from_iter(
                    indexes
                        .map(|index| self.trees[side].get_token(index))
                        .filter(|text| !is_keyword(text))
                        .map(str::to_lowercase),
                )
            });
            !left.is_disjoint(&right)
        };
        let is_rule = matches!(kind, ListKind::Denials | ListKind::Branches | ListKind::Alternatives);
        has_common_token(&[TokenKind::Integer, TokenKind::String, TokenKind::Prefix])
            || (has_common_token(&[TokenKind::Word]) && !(is_rule && self.are_exclusive(items)))
    }

    /// Returns the code of the child at `index` of each rule: 0 is its condition, and 1 is the action of a branch.
    fn format_children(&self, rules: [(usize, &Element); 2], index: usize) -> [String; 2] {
        rules.map(|(side, rule)| {
            rule.item.map(|item| self.trees[side].format_code(&item.children[index].tokens)).unwrap_or_default()
        })
    }

    fn are_exclusive(&self, rules: [(usize, &Element); 2]) -> bool {
        self.definitions.are_exclusive(self.format_children(rules, 0))
    }

    /// Finds the items whose position in `merged`, the IDs of an ordered list, neither side chose.
    pub(super) fn find_order_conflicts<'s, 'a>(
        &self,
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
        for run in merged.split(|&id| alignment.count_versions(id) > 1) {
            let [local, deployed] =
                [LOCAL, DEPLOYED].map(|side| run.iter().filter_map(|&id| get_item(side, id)).collect_vec());
            let candidates =
                local.into_iter().cartesian_product(deployed).map(|(local, deployed)| [local, deployed].map(Some));
            pairs.extend(self.find_overlap(kind, candidates));
        }
        if kind == ListKind::Branches && pairs.is_empty() {
            pairs.extend(self.find_shadowed_branch(alignment, &merged));
        }
        pairs
    }

    /// Finds a branch with a new condition that can take routes from a later branch that the other side wrote.
    fn find_shadowed_branch<'s, 'a>(&self, alignment: &'s Alignment<'a>, merged: &[usize]) -> Option<Pair<'s, 'a>> {
        SIDE_PAIRS.into_iter().find_map(|(side, other)| {
            let list_edits = |side: usize, other: usize| {
                let items = merged
                    .iter()
                    .enumerate()
                    .filter_map(|(index, &id)| Some((index, alignment.get_element(side, id)?)));
                let has_code = |version, item: &Element| {
                    alignment.get_element(version, item.id).is_some_and(|own| own.code == item.code)
                };
                items.filter(|(_, item)| !has_code(BASE, item) && !has_code(other, item)).collect_vec()
            };
            let has_new_condition = |(_, item): &(usize, &Element)| {
                (alignment.get_element(BASE, item.id))
                    .is_none_or(|old| !self.format_children([(BASE, old), (side, item)], 0).iter().all_equal())
            };
            let later_edits = &list_edits(other, side);
            let candidates =
                list_edits(side, other).into_iter().filter(has_new_condition).flat_map(|(index, earlier)| {
                    let start = later_edits.partition_point(|&(later_index, _)| later_index <= index);
                    later_edits[start..].iter().map(move |&(_, later)| arrange_pair(side, Some(earlier), Some(later)))
                });
            self.find_overlap(ListKind::Branches, candidates)
        })
    }

    /// Returns the first of `candidates` whose order may matter.
    fn find_overlap<'s, 'a>(
        &self,
        kind: ListKind,
        candidates: impl Iterator<Item = Pair<'s, 'a>>,
    ) -> Option<Pair<'s, 'a>> {
        let commutes = |[local, deployed]: Pair| {
            local.zip(deployed).is_some_and(|(local, deployed)| {
                let rules = [(LOCAL, local), (DEPLOYED, deployed)];
                kind == ListKind::Branches
                    && (self.format_children(rules, 1).iter().all_equal() || self.are_exclusive(rules))
            })
        };
        candidates.enumerate().find(|&(count, pair)| count >= MAX_PAIR_COUNT || !commutes(pair)).map(|(_, pair)| pair)
    }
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
