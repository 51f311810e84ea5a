//! Which elements of three versions of a list are the same one. Neither position nor similarity decides that for an item.

use super::tree::{Kind, ListKind, Node, TokenRange, Tree};
use crate::conflict::{BASE, DEPLOYED, LOCAL};
use crate::source_diff::diff_sequences;
use foldhash::{HashMap, HashSet};
use itertools::Itertools;

/// If a side changed more items with one key, they count as removed and inserted.
const MAX_CANDIDATE_COUNT: usize = 32;

/// An item with its separator and the comment after it, or a comment on a line of its own.
pub(super) struct Element<'a> {
    /// Equal in all the versions that have the element.
    pub(super) id: usize,
    pub(super) tokens: TokenRange,
    /// `None` for a comment.
    pub(super) item: Option<&'a Node>,
    /// The code of the item, or the text of the comment.
    pub(super) code: String,
}

pub(super) struct Alignment<'a> {
    pub(super) versions: [Vec<Element<'a>>; 3],
    /// By ID: the index in each version.
    indexes: Vec<[Option<usize>; 3]>,
}

impl<'a> Alignment<'a> {
    pub(super) fn compute(trees: &[Tree; 3], lists: [&'a Node; 3]) -> Self {
        let mut versions: [_; 3] = std::array::from_fn(|side| split_elements(&trees[side], lists[side]));
        let (base_length, mut new_ids) = (versions[BASE].len(), HashMap::default());
        for side in [LOCAL, DEPLOYED] {
            let base_indexes = match_elements([&trees[BASE], &trees[side]], [&versions[BASE], &versions[side]]);
            let (mut counts, mut previous_id) = (HashMap::default(), usize::MAX);
            for (element, base_index) in versions[side].iter_mut().zip(base_indexes) {
                // What both sides insert has one ID: an equal item anywhere, or an equal comment at one position.
                element.id = base_index.unwrap_or_else(|| {
                    let count = counts.entry(element.code.clone()).and_modify(|count| *count += 1).or_insert(0);
                    let key = (element.code.clone(), element.item.map_or(previous_id, |_| *count));
                    let next_id = base_length + new_ids.len();
                    *new_ids.entry(key).or_insert(next_id)
                });
                previous_id = element.id;
            }
        }
        let mut indexes = vec![[None; 3]; base_length + new_ids.len()];
        for (side, elements) in versions.iter().enumerate() {
            elements.iter().enumerate().for_each(|(index, element)| indexes[element.id][side] = Some(index));
        }
        Self { versions, indexes }
    }

    pub(super) fn count_ids(&self) -> usize {
        self.indexes.len()
    }

    pub(super) fn get_element(&self, side: usize, id: usize) -> Option<&Element<'a>> {
        self.indexes[id][side].map(|index| &self.versions[side][index])
    }

    pub(super) fn has_element(&self, side: usize, id: usize) -> bool {
        self.indexes[id][side].is_some()
    }

    pub(super) fn count_versions(&self, id: usize) -> usize {
        self.indexes[id].iter().flatten().count()
    }

    /// Yields the elements of `side` that are no comments.
    pub(super) fn list_items(&self, side: usize) -> impl Iterator<Item = &Element<'a>> {
        self.versions[side].iter().filter(|element| element.item.is_some())
    }

    /// Returns the items that no other version has. For the base, those are the items that both sides removed.
    pub(super) fn list_unique_items(&self, side: usize) -> Vec<&Element<'a>> {
        self.list_items(side).filter(|element| self.count_versions(element.id) == 1).collect()
    }
}

/// The ID of each element is its index.
fn split_elements<'a>(tree: &Tree, list: &'a Node) -> Vec<Element<'a>> {
    let (mut elements, mut items, mut start) = (Vec::new(), list.children.iter().peekable(), list.tokens.start);
    while start < list.tokens.end {
        let item = items.next_if(|item| item.tokens.start == start);
        let (mut end, mut code) = (start + 1, tree.get_token(start).to_owned());
        if let Some(item) = item {
            let limit = items.peek().map_or(list.tokens.end, |next| next.tokens.start);
            end = (item.tokens.end..limit)
                .rfind(|&index| !tree.is_comment(index))
                .map_or(item.tokens.end, |last| last + 1);
            end += usize::from(end < limit && !tree.get_space(end).contains('\n'));
            code = tree.format_code(&item.tokens);
        }
        elements.push(Element { id: elements.len(), tokens: start..end, item, code });
        start = end;
    }
    elements
}

/// Returns the index in `old` of each element of `new`, if it has one.
fn match_elements(trees: [&Tree; 2], [old, new]: [&[Element]; 2]) -> Vec<Option<usize>> {
    let diff = diff_sequences([old, new].map(|elements| elements.iter().map(|element| element.code.as_str())));
    let mut unchanged = (0..old.len()).filter(|&index| !diff.is_removed(index as u32));
    let mut matches =
        (0..new.len()).map(|index| if diff.is_added(index as u32) { None } else { unchanged.next() }).collect_vec();

    let removed = old.iter().filter(|element| element.item.is_some() && diff.is_removed(element.id as u32));
    let mut removed_by_code = removed.rev().into_group_map_by(|element| element.code.as_str());
    for (element, index) in new.iter().zip(&mut matches).filter(|(_, index)| index.is_none()) {
        *index = removed_by_code.get_mut(element.code.as_str()).and_then(Vec::pop).map(|moved| moved.id);
    }

    let mut changed_by_key = HashMap::<String, [Vec<(usize, &Node)>; 2]>::default();
    let added = new.iter().filter(|element| matches[element.id].is_none()).map(|element| (1, element));
    for (side, element) in removed_by_code.into_values().flatten().map(|element| (0, element)).chain(added) {
        if let Some(item) = element.item {
            changed_by_key.entry(trees[side].format_key(item)).or_default()[side].push((element.id, item));
        }
    }
    for [old, new] in changed_by_key.values().filter(|sides| sides.iter().all(|side| side.len() <= MAX_CANDIDATE_COUNT))
    {
        let pairs = old.iter().cartesian_product(new).filter(|(old, new)| has_common_entries(trees, [old.1, new.1]));
        let pairs = pairs.map(|(old, new)| (old.0, new.0)).collect_vec();
        for &(old_index, new_index) in &pairs {
            if pairs.iter().filter(|pair| pair.0 == old_index || pair.1 == new_index).count() == 1 {
                matches[new_index] = Some(old_index);
            }
        }
    }
    matches
}

/// Whether `new` keeps an entry of each list in the key of `old`. Otherwise it is a rule about something else.
fn has_common_entries(trees: [&Tree; 2], [old, new]: [&Node; 2]) -> bool {
    old.list_key_lists().into_iter().zip(new.list_key_lists()).all(|(old, new)| {
        // A branch is aligned again, within its `if`.
        let identify_entry = |tree: &Tree, entry: &Node| match old.kind {
            Kind::List(ListKind::Branches) => tree.format_key(entry),
            _ => tree.format_code(&entry.tokens),
        };
        let entries = HashSet::from_iter(old.children.iter().map(|entry| identify_entry(trees[0], entry)));
        entries.is_empty() || new.children.iter().any(|entry| entries.contains(&identify_entry(trees[1], entry)))
    })
}
