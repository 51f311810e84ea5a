//! Lets a pass over a program skip the nodes that it has visited in another version.
//!
//! The checker shares an action or a condition between two programs only if its symbols, attributes and components have the
//! same ids in both. So the addresses of its children identify it, apart from its prefix lists. The nodes of a long list are
//! divided into *blocks* by those addresses, and one lookup finds the results of a block without reading its nodes.

use std::hash::{BuildHasher, Hash};
use std::mem::discriminant;
use std::sync::{Arc, Mutex, PoisonError};

use foldhash::{HashMap, quality::FixedState};
use itertools::Itertools;

use crate::ir::{Fingerprint, compute_fingerprint};
use crate::weak_cache::{Retained, get_or_build};
use crate::{Action, Condition, PrefixListId, poll_cancellation};

/// The nodes of a shorter list are visited again.
const MIN_LIST_LENGTH: usize = 32;
/// The number of nodes in a block: at least, further ones on average, and at most.
const MIN_BLOCK_LENGTH: usize = 16;
const BOUNDARY_DISTANCE: u64 = 32;
const MAX_BLOCK_LENGTH: usize = 256;

/// An action or a condition.
pub trait Node: Clone + Send + Sync + 'static {
    /// Returns the address of its children, and a value that tells it from other nodes with those. A leaf has neither.
    fn get_identity(&self) -> Option<[usize; 2]>;

    /// Appends the prefix lists that it reads.
    fn collect_lists(&self, cache: &NodeCache, lists: &mut Vec<PrefixListId>);
}

impl Node for Action {
    #[inline]
    fn get_identity(&self) -> Option<[usize; 2]> {
        match self {
            Self::If { branches, otherwise } => Some([branches.as_ptr().addr(), Arc::as_ptr(otherwise).addr()]),
            Self::Match { operand, arms, default } => {
                let rest = FixedState::default().hash_one((operand, default.as_ref().map(Arc::as_ptr)));
                Some([arms.as_ptr().addr(), rest as usize])
            }
            Self::Steps(steps) => Some([steps.as_ptr().addr(), 0]),
            Self::Apply(..) => None,
        }
    }

    fn collect_lists(&self, cache: &NodeCache, lists: &mut Vec<PrefixListId>) {
        if let Self::If { branches, .. } = self {
            cache.collect_lists(branches.iter().map(|(condition, _)| condition), lists);
        }
        cache.collect_lists(self.list_children(), lists);
    }
}

impl Node for Condition {
    #[inline]
    fn get_identity(&self) -> Option<[usize; 2]> {
        let address = match self {
            Self::Not(operand) => Arc::as_ptr(operand).addr(),
            Self::All(operands) | Self::Any(operands) => operands.as_ptr().addr(),
            _ => return None,
        };
        Some([address, FixedState::default().hash_one(discriminant(self)) as usize])
    }

    fn collect_lists(&self, cache: &NodeCache, lists: &mut Vec<PrefixListId>) {
        match self {
            Self::Not(operand) => operand.collect_lists(cache, lists),
            Self::All(operands) | Self::Any(operands) => cache.collect_lists(operands.iter(), lists),
            Self::PrefixIn(list) | Self::Authorizes(list, _) => lists.push(*list),
            _ => {}
        }
    }
}

/// Consecutive nodes of a list, without its leaves.
struct Block<N> {
    key: Fingerprint,
    /// They keep other nodes from getting their addresses.
    _nodes: Vec<N>,
    /// The distinct prefix lists that the nodes read.
    lists: Vec<PrefixListId>,
}

/// One result for each node of a block.
struct BlockResults<R> {
    results: Vec<R>,
    _block: Retained,
}

/// The results for the nodes of one list.
pub struct NodeResults<R> {
    blocks: Vec<Arc<BlockResults<R>>>,
    /// For each node but a leaf: an index into `blocks`, and one into that block. It is empty for a short list.
    indexes: Vec<Option<[u32; 2]>>,
}

impl<R> NodeResults<R> {
    /// Returns `None` if the caller must visit the node at `index` itself.
    #[inline]
    pub fn get_result(&self, index: usize) -> Option<&R> {
        let [block, node] = (*self.indexes.get(index)?)?;
        Some(&self.blocks[block as usize].results[node as usize])
    }
}

/// Keeps the results that were loaded through it in memory, where the passes over other versions find them.
#[derive(Default)]
pub struct NodeCache(Mutex<HashMap<usize, Retained>>);

impl NodeCache {
    /// Returns the result of `compute` for the `nodes` of a long list that are no leaves. It must depend only on the type `R`, on
    /// `context`, on the node, and on the `identify_list` of each prefix list that the node reads.
    #[inline]
    pub fn load_results<'n, N: Node, R: Send + Sync + 'static>(
        &self,
        nodes: impl Iterator<Item = &'n N>,
        (context, identify_list): (impl Hash, impl Fn(PrefixListId) -> u64),
        mut compute: impl FnMut(&'n N) -> R,
    ) -> NodeResults<R> {
        let mut results = NodeResults { blocks: Vec::new(), indexes: Vec::new() };
        if nodes.size_hint().0 < MIN_LIST_LENGTH {
            return results;
        }
        let mut list_keys = Vec::new();
        results.indexes = self.visit_blocks(nodes, |block, nodes| {
            list_keys.clear();
            list_keys.extend(block.lists.iter().map(|&list| identify_list(list)));
            let build =
                || BlockResults { results: nodes.iter().map(|&node| compute(node)).collect(), _block: block.clone() };
            results.blocks.push(get_or_build(&(block.key, &context, &list_keys), build));
        });
        self.retain_values(results.blocks.iter().map(|block| block.clone() as Retained));
        results
    }

    fn collect_lists<'n, N: Node>(&self, nodes: impl Iterator<Item = &'n N> + Clone, lists: &mut Vec<PrefixListId>) {
        if nodes.size_hint().0 < MIN_LIST_LENGTH {
            return nodes.for_each(|node| node.collect_lists(self, lists));
        }
        nodes.clone().filter(|node| node.get_identity().is_none()).for_each(|leaf| leaf.collect_lists(self, lists));
        self.visit_blocks(nodes, |block, _| {
            lists.extend(&block.lists);
            self.retain_values([block.clone() as Retained]);
        });
    }

    /// Returns [`NodeResults::indexes`].
    fn visit_blocks<'n, N: Node>(
        &self,
        nodes: impl Iterator<Item = &'n N>,
        mut visit: impl FnMut(&Arc<Block<N>>, &[&'n N]),
    ) -> Vec<Option<[u32; 2]>> {
        let (mut members, mut identities, mut block_count) = (Vec::<&N>::new(), Vec::new(), 0);
        let mut end_block = |members: &mut Vec<&'n N>, identities: &mut Vec<[usize; 2]>| {
            poll_cancellation();
            let key = compute_fingerprint(&identities.as_flattened());
            visit(&get_or_build(&key, || self.build_block(key, members)), members);
            members.clear();
            identities.clear();
        };
        let add_node = |node: &'n N| {
            let identity = node.get_identity()?;
            let index = [block_count, members.len() as u32];
            members.push(node);
            identities.push(identity);
            let is_boundary = || FixedState::default().hash_one(identity[0]).is_multiple_of(BOUNDARY_DISTANCE);
            if members.len() >= MIN_BLOCK_LENGTH && (members.len() == MAX_BLOCK_LENGTH || is_boundary()) {
                end_block(&mut members, &mut identities);
                block_count += 1;
            }
            Some(index)
        };
        let indexes = nodes.map(add_node).collect();
        if !members.is_empty() {
            end_block(&mut members, &mut identities);
        }
        indexes
    }

    fn build_block<N: Node>(&self, key: Fingerprint, nodes: &[&N]) -> Block<N> {
        let mut lists = Vec::new();
        nodes.iter().for_each(|node| node.collect_lists(self, &mut lists));
        let lists = lists.into_iter().sorted_unstable().dedup().collect();
        Block { key, _nodes: nodes.iter().copied().cloned().collect(), lists }
    }

    fn retain_values(&self, values: impl IntoIterator<Item = Retained>) {
        let entries = values.into_iter().map(|value| (Arc::as_ptr(&value).addr(), value));
        self.0.lock().unwrap_or_else(PoisonError::into_inner).extend(entries);
    }
}

/// It is no part of the content of its owner.
impl Hash for NodeCache {
    fn hash<H: std::hash::Hasher>(&self, _: &mut H) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the key of the list of each node, and the number of nodes that were visited.
    fn read_lists(cache: &NodeCache, nodes: &[Condition], keys: &[u64]) -> (Vec<Option<u64>>, usize) {
        let mut visit_count = 0;
        let results = cache.load_results(nodes.iter(), ((), |list| keys[list]), |node| {
            visit_count += 1;
            let Condition::PrefixIn(list) = node.clone().negate() else { unreachable!("{node:?} is no negated list") };
            keys[list]
        });
        ((0..nodes.len()).map(|index| results.get_result(index).copied()).collect(), visit_count)
    }

    #[test]
    fn a_pass_visits_only_the_blocks_with_a_new_node_or_a_changed_list() {
        let mut nodes = Vec::from_iter((0..10_000).map(|list| Condition::PrefixIn(list).negate()));
        let (cache, mut keys) = (NodeCache::default(), Vec::from_iter(0..10_000));
        assert_eq!(read_lists(&cache, &nodes, &keys).1, 10_000);
        assert_eq!(read_lists(&cache, &nodes, &keys).1, 0);

        nodes.insert(5_000, Condition::PrefixIn(7).negate());
        nodes.insert(0, Condition::Constant(true));
        keys[9_000] = 1;
        let (results, visit_count) = read_lists(&NodeCache::default(), &nodes, &keys);
        assert!(visit_count < 2_000, "visit_count is {visit_count}");
        let expected = keys[..5_000].iter().chain(&[7]).chain(&keys[5_000..]).copied().map(Some);
        assert!(results.into_iter().eq([None].into_iter().chain(expected)));
    }
}
