//! Which branches of an `if` an edit moved before which others.

use super::branches::Branch;
use itertools::Itertools;
use metaroute_policy::syntax::ast::Expr;

/// The old positions of the branches of one `if`.
pub(super) struct OldOrder {
    /// By the new index: the old `if` and the byte offset of each branch of which this one may be an edit.
    positions: Vec<Vec<(*const Expr, u32)>>,
    pub(super) has_inversion: bool,
}

impl OldOrder {
    pub(super) fn from_predecessors<'a>(predecessors: impl Iterator<Item = Vec<Branch<'a>>>) -> Self {
        let locate_branch = |old: &Branch| (std::ptr::from_ref(old.parent.node), old.condition.node.span.start);
        let positions = predecessors.map(|old| old.iter().map(locate_branch).collect_vec()).collect_vec();
        let offsets_by_parent = positions.iter().flatten().copied().into_group_map();
        Self { has_inversion: offsets_by_parent.values().any(|offsets| !offsets.is_sorted()), positions }
    }

    /// Whether the branch at `index` now precedes that at `other_index`, and followed it before.
    pub(super) fn is_moved_before(&self, index: usize, other_index: usize) -> bool {
        let (Some(own), Some(other)) = (self.positions.get(index), self.positions.get(other_index)) else {
            return false;
        };
        index < other_index
            && own.iter().cartesian_product(other).any(|(own, other)| own.0 == other.0 && own.1 > other.1)
    }
}
