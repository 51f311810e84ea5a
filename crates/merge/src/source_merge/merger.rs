//! Merges three trees node by node, and writes the merged text.

use super::tree::{Kind, Node, TokenRange, Tree, unify_kinds};
use crate::conflict::{BASE, DEPLOYED, LOCAL, MAX_CONFLICT_COUNT, merge_value};
use crate::{Conflict, Excerpt};
use itertools::Itertools;
use std::array::from_fn;

/// Each side, and the other side.
pub(super) const SIDE_PAIRS: [(usize, usize); 2] = [(LOCAL, DEPLOYED), (DEPLOYED, LOCAL)];

pub(super) struct Merger<'a> {
    pub(super) file: &'a str,
    pub(super) trees: &'a [Tree<'a>; 3],
    pub(super) output: Output<'a>,
    pub(super) conflicts: Vec<Conflict>,
}

/// The merged text.
#[derive(Default)]
pub(super) struct Output<'a> {
    pub(super) text: String,
    /// Replaces the white space before the next token.
    pub(super) next_space: Option<&'a str>,
    is_in_comment: bool,
}

impl Output<'_> {
    pub(super) fn write_tokens(&mut self, tree: &Tree, tokens: &TokenRange) {
        if tokens.is_empty() {
            return;
        }
        let own_space = tree.get_space(tokens.start);
        let (space, text) = (self.next_space.take().unwrap_or(own_space), &tree.get_text(tokens)[own_space.len()..]);
        let is_word = |character: char| character.is_alphanumeric() || character == '_';
        if self.is_in_comment && !space.contains(['\n', '\r']) {
            self.text.push('\n');
        } else if space.is_empty() && self.text.ends_with(is_word) && text.starts_with(is_word) {
            self.text.push(' ');
        }
        self.text.extend([space, text]);
        self.is_in_comment = tree.is_comment(tokens.end - 1);
    }
}

/// Returns the side that has the merge of `values`, or `None` if the sides changed the value differently.
pub(super) fn select_side<T: PartialEq>(values: [T; 3]) -> Option<usize> {
    merge_value(values.each_ref()).map(|value| if *value == values[DEPLOYED] { DEPLOYED } else { LOCAL })
}

impl Merger<'_> {
    pub(super) fn merge_nodes(&mut self, nodes: [&Node; 3]) {
        metaroute_policy::poll_cancellation();
        let trees = self.trees;
        let texts = from_fn(|side| trees[side].get_text(&nodes[side].tokens));
        if let Some(side) = select_side(texts) {
            return self.output.write_tokens(&trees[side], &nodes[side].tokens);
        }
        let unified = unify_kinds(nodes);
        let nodes = unified.each_ref().map(AsRef::as_ref);
        if let Some(kind) = super::list::find_list_kind(nodes) {
            self.merge_lists(kind, nodes);
        } else if self.has_independent_edits(nodes) {
            for index in 0..nodes[BASE].children.len() {
                self.merge_tokens(nodes.map(|node| node.get_gap(index)));
                self.merge_nodes(nodes.map(|node| &node.children[index]));
            }
            self.merge_tokens(nodes.map(|node| node.get_gap(node.children.len())));
        } else {
            self.merge_tokens(nodes.map(|node| node.tokens.clone()));
        }
    }

    /// Whether the children of `nodes` correspond, and no edit of one can change what an edit of another means.
    fn has_independent_edits(&self, nodes: [&Node; 3]) -> bool {
        if !(0..3).map(|side| (nodes[side].kind, self.trees[side].format_gaps(nodes[side]))).all_equal() {
            return false;
        }
        let format_child =
            |side: usize, index: usize| self.trees[side].format_code(&nodes[side].children[index].tokens);
        let list_differences = |left: usize, right: usize| {
            let indexes = 0..nodes[BASE].children.len();
            indexes.filter(|&index| format_child(left, index) != format_child(right, index)).collect_vec()
        };
        match nodes[BASE].kind {
            // The semantic check judges edits of two lists in one rule.
            Kind::Expression if nodes[BASE].children.len() > 1 => {
                let [local, deployed] = [LOCAL, DEPLOYED].map(|side| list_differences(BASE, side));
                local.is_empty()
                    || deployed.is_empty()
                    || (local.len() == 1 && local == deployed)
                    || list_differences(LOCAL, DEPLOYED).is_empty()
                    || local
                        .iter()
                        .chain(&deployed)
                        .all(|&index| (0..3).all(|side| format_child(side, index).contains('[')))
            }
            _ => true,
        }
    }

    /// Merges ranges that are indivisible, apart from their white space.
    fn merge_tokens(&mut self, ranges: [TokenRange; 3]) {
        let trees = self.trees;
        let list_texts = |side: usize| ranges[side].clone().map(|index| trees[side].get_token(index)).collect_vec();
        let side = select_side(from_fn(|side| trees[side].get_text(&ranges[side])));
        let side = side.or_else(|| select_side(from_fn(list_texts))).unwrap_or_else(|| {
            self.report_conflict([LOCAL, DEPLOYED].map(|side| Some(&ranges[side])));
            LOCAL
        });
        self.output.write_tokens(&trees[side], &ranges[side]);
    }

    /// Reports the local and the deployed range, each from the first token in which they differ.
    pub(super) fn report_conflict(&mut self, ranges: [Option<&TokenRange>; 2]) {
        if self.conflicts.len() >= MAX_CONFLICT_COUNT {
            return;
        }
        let trees = [&self.trees[LOCAL], &self.trees[DEPLOYED]];
        let list_code = |side: usize| {
            ranges[side].cloned().unwrap_or_default().filter(move |&index| !trees[side].is_comment(index))
        };
        let difference = list_code(0)
            .zip(list_code(1))
            .position(|(left, right)| trees[0].get_token(left) != trees[1].get_token(right));
        let [local, deployed] = [0, 1].map(|side| {
            let index = list_code(side).nth(difference.unwrap_or(0)).unwrap_or(ranges[side]?.start);
            Some(Excerpt::from_offset(trees[side].text, trees[side].get_offset(index)))
        });
        let conflict = Conflict { file: self.file.to_owned(), local, deployed };
        if !self.conflicts.contains(&conflict) {
            self.conflicts.push(conflict);
        }
    }
}
