//! Merges the items of one file, level by level.

use super::alignment::Alignment;
use super::definitions::Definitions;
use super::exclusion::can_reorder_branches;
use super::items::{Item, Kind, join_items, split_file, split_item};
use crate::conflict::{MAX_CONFLICT_COUNT, merge_value};
use crate::{Conflict, Excerpt};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_policy::limits::MAX_NESTING_DEPTH;

/// Arrays hold the base, the local side and the deployed side, or only the last two.
pub(super) struct FileMerger<'a> {
    pub(super) file: &'a str,
    pub(super) texts: [&'a str; 3],
    pub(super) definitions: &'a Definitions<'a>,
    pub(super) conflicts: Vec<Conflict>,
}

impl<'a> FileMerger<'a> {
    pub(super) fn merge_file(&mut self, is_prefix_file: bool) -> String {
        if let [Some(base), Some(local), Some(deployed)] = self.texts.map(|text| split_file(text, is_prefix_file)) {
            return self.merge_sequence(&[base, local, deployed], 0);
        }
        let excerpt = Some(Excerpt { line: None, text: "edited, and too large to merge".to_owned() });
        self.conflicts.push(Conflict { file: self.file.to_owned(), local: excerpt.clone(), deployed: excerpt });
        self.texts[1].to_owned()
    }

    fn merge_sequence(&mut self, [base, local, deployed]: &[Vec<Item<'a>>; 3], depth: usize) -> String {
        let sides = [local, deployed].map(|side| Alignment::compute(base, side));
        self.check_token_edits(base, &sides);
        let (mut merged, mut pending) = (Vec::with_capacity(deployed.len()), [Vec::new(), Vec::new()]);
        for index in 0..=base.len() {
            pending.iter_mut().zip(&sides).for_each(|(pending, side)| pending.extend(side.insertions[index]));
            let item = base.get(index).and_then(|original| self.merge_successors(original, index, &sides, depth));
            // Insertions around a removed item become neighbors.
            if item.is_some() || index == base.len() {
                merged.extend(self.merge_insertions(std::mem::take(&mut pending), &sides[1]).into_iter().cloned());
            }
            merged.extend(item);
        }
        remove_repeated_branches(&mut merged, &sides);
        join_items(&merged)
    }

    /// Merges what both sides made of `original`, the base item at `index`.
    fn merge_successors(
        &mut self,
        original: &Item<'a>,
        index: usize,
        sides: &[Alignment<'_, 'a>; 2],
        depth: usize,
    ) -> Option<Item<'a>> {
        let successors = sides.each_ref().map(|side| side.successors[index]);
        let is_conflict = match successors {
            [Some(local), Some(deployed)] => return Some(self.merge_item([original, local, deployed], depth)),
            [Some(kept), None] | [None, Some(kept)] => kept.get_key() != original.get_key(),
            // An item that a side inserts elsewhere was moved.
            [None, None] => {
                original.kind != Kind::Comment
                    && !sides.iter().map(|side| side.new_keys.get(&original.get_key()).copied()).all_equal()
            }
        };
        if is_conflict {
            self.report_conflict(successors);
        }
        successors[0].filter(|_| is_conflict).cloned()
    }

    fn merge_item(&mut self, items: [&Item<'a>; 3], depth: usize) -> Item<'a> {
        let [original, local, deployed] = items;
        let body = merge_value(items.map(|item| &item.body)).cloned();
        let body = body.or_else(|| self.merge_children(items, depth).map(Into::into));
        if body.is_none() || merge_value(items.map(|item| item.suffix.trim())).is_none() {
            self.report_conflict([Some(local), Some(deployed)]);
        }
        // A changed comment outranks changed white space.
        let rank_change = |item: &Item| {
            (
                item.suffix.trim() != original.suffix.trim(),
                (item.has_comma, item.suffix) != (original.has_comma, original.suffix),
            )
        };
        Item {
            indent: merge_value(items.map(|item| item.indent)).unwrap_or(local.indent),
            body: body.unwrap_or_else(|| local.body.clone()),
            ..*if rank_change(local) >= rank_change(deployed) { local } else { deployed }
        }
    }

    fn merge_children(&mut self, items: [&Item<'a>; 3], depth: usize) -> Option<String> {
        if depth > 2 * MAX_NESTING_DEPTH || !items.iter().map(|item| item.list_identifying_tokens()).all_equal() {
            return None;
        }
        let [base, local, deployed] = std::array::from_fn(|side| split_item(self.texts[side], items[side]));
        Some(self.merge_sequence(&[base?, local?, deployed?], depth + 1))
    }

    /// Orders what both sides inserted at one position.
    fn merge_insertions<'s>(
        &mut self,
        [mut local, deployed]: [Vec<&'s Item<'a>>; 2],
        deployed_side: &Alignment<'s, 'a>,
    ) -> Vec<&'s Item<'a>> {
        // The deployed side already has the whole local insertion, as after a repeated submission.
        let [local_keys, deployed_keys] =
            [&local, &deployed].map(|items| items.iter().map(|item| item.get_key()).collect_vec());
        let is_repeatable =
            |item: &&Item| item.kind.is_set_member() || matches!(item.kind, Kind::Branch | Kind::Comment);
        if local.is_empty()
            || local_keys == deployed_keys
            || (local.iter().all(is_repeatable) && deployed_keys.windows(local.len()).any(|keys| keys == local_keys))
        {
            return deployed;
        }
        local.retain(|item| !(item.kind.is_set_member() && deployed_side.new_keys.contains_key(&item.get_key())));
        let code = [&local, &deployed]
            .map(|items| items.iter().copied().filter(|item| item.kind != Kind::Comment).collect_vec());
        if let [Some(&first_local), Some(&first_deployed)] = code.each_ref().map(|items| items.first()) {
            let list_kinds = || code.iter().flatten().map(|item| item.kind);
            let is_order_irrelevant = list_kinds().all(Kind::is_set_member)
                || (list_kinds().all(|kind| kind == Kind::Branch) && can_reorder_branches(&code, self.definitions));
            if !is_order_irrelevant {
                self.report_conflict([Some(first_local), Some(first_deployed)]);
                if list_kinds().any(|kind| kind == Kind::Token) {
                    return local;
                }
            }
        }
        [local, deployed].concat()
    }

    /// Reports each line in which the sides edit different tokens, such as an operator and its operand.
    fn check_token_edits(&mut self, base: &[Item<'a>], sides: &[Alignment<'_, 'a>; 2]) {
        let (mut line_index, mut edits) = (0, HashMap::<usize, [Option<usize>; 2]>::default());
        for index in 0..=base.len() {
            let original = base.get(index).filter(|item| item.kind == Kind::Token);
            let [local, deployed] = sides.each_ref().map(|side| {
                let inserted = side.insertions[index].iter().filter(|item| item.kind == Kind::Token);
                inserted.chain(original.and_then(|_| side.successors[index])).map(|item| &item.body).collect_vec()
            });
            for (side, tokens) in [&local, &deployed].into_iter().enumerate().filter(|_| local != deployed) {
                if tokens != original.map(|item| &item.body).as_slice() {
                    edits.entry(line_index).or_default()[side].get_or_insert(index);
                }
            }
            line_index += usize::from(
                base.get(index).is_some_and(|item| item.suffix.ends_with('\n') || item.body.contains('\n')),
            );
        }
        for indexes in edits.into_values().sorted() {
            if let [Some(local), Some(deployed)] = indexes {
                self.report_conflict(
                    [(&sides[0], local), (&sides[1], deployed)]
                        .map(|(side, index)| side.insertions[index].first().or_else(|| side.successors[index])),
                );
            }
        }
    }

    fn report_conflict(&mut self, items: [Option<&Item>; 2]) {
        if self.conflicts.len() < MAX_CONFLICT_COUNT {
            let [local, deployed] =
                std::array::from_fn(|side| Some(Excerpt::from_offset(self.texts[side + 1], items[side]?.offset)));
            let conflict = Conflict { file: self.file.to_owned(), local, deployed };
            if !self.conflicts.contains(&conflict) {
                self.conflicts.push(conflict);
            }
        }
    }
}

/// Removes the unreachable second copy of a branch that both sides added to one chain.
fn remove_repeated_branches(items: &mut Vec<Item>, sides: &[Alignment; 2]) {
    let mut chain = HashSet::default();
    items.retain(|item| {
        if !matches!(item.kind, Kind::Branch | Kind::Comment) {
            chain.clear();
        }
        let is_shared =
            item.kind == Kind::Branch && sides.iter().all(|side| side.new_keys.contains_key(&item.get_key()));
        !is_shared || chain.insert(item.body.to_string())
    });
}
