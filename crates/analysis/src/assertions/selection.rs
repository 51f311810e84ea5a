//! Which checks select each destination, so that no prefix list is searched while paths are judged.

use fixedbitset::FixedBitSet;
use metaroute_network::DestinationId;
use metaroute_policy::PrefixList;
use metaroute_selector::PrefixTree;

#[derive(Default)]
pub(super) struct SelectionIndex {
    /// By destination: an index into `sets`.
    set_ids: Vec<u32>,
    /// Sets of the indexes of checks. One that no destination has is empty.
    sets: Vec<FixedBitSet>,
}

/// A set under construction: that of `parent` and `check_index`.
struct SetNode {
    parent: usize,
    check_index: usize,
    /// The last node whose parent this is.
    last_child: usize,
}

impl SelectionIndex {
    /// `lists` has the prefixes of each check, or `None` for all.
    pub(super) fn new(lists: &[Option<&PrefixList>], tree: &PrefixTree) -> Self {
        let mut nodes = vec![SetNode { parent: 0, check_index: usize::MAX, last_child: 0 }];
        let (mut set_ids, mut unrestricted) = (vec![0; tree.parents.len()], FixedBitSet::with_capacity(lists.len()));
        for (check_index, list) in lists.iter().enumerate() {
            unrestricted.set(check_index, list.is_none());
            for destination in list.iter().flat_map(|list| list.ranges()).flat_map(|&range| tree.list_range(range)) {
                let parent = set_ids[destination] as usize;
                if nodes[parent].check_index != check_index {
                    if nodes[nodes[parent].last_child].check_index != check_index {
                        nodes[parent].last_child = nodes.len();
                        nodes.push(SetNode { parent, check_index, last_child: 0 });
                    }
                    set_ids[destination] = nodes[parent].last_child as u32;
                }
            }
        }
        let mut sets = vec![FixedBitSet::new(); nodes.len()];
        for id in set_ids.iter().map(|&id| id as usize) {
            if sets[id].is_empty() {
                let ancestors = std::iter::successors(Some(id), |&id| Some(nodes[id].parent)).take_while(|&id| id != 0);
                sets[id].clone_from(&unrestricted);
                sets[id].extend(ancestors.map(|id| nodes[id].check_index));
            }
        }
        Self { set_ids, sets }
    }

    /// Returns the checks whose list contains the prefix of `destination`.
    #[inline]
    pub(super) fn get_checks(&self, destination: DestinationId) -> &FixedBitSet {
        &self.sets[self.set_ids[destination.index()] as usize]
    }
}
