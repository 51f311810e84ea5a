//! Checks a merged file after parsing it again: it must differ from each side by exactly the other side's edit.
//!
//! The check counts equal items. It uses neither the alignment nor any decision of the merge.

use super::list::find_list_kind;
use super::tree::{Node, Tree, unify_kinds};
use crate::conflict::{BASE, DEPLOYED, LOCAL, MERGED, merge_value};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use std::array::from_fn;

/// The most combinations of items with one key to try.
const MAX_CANDIDATE_COUNT: usize = 10_000;

/// The base, both sides and the result.
pub(super) struct MergeCheck<'a>(pub(super) [&'a Tree<'a>; 4]);

impl MergeCheck<'_> {
    pub(super) fn is_correct(&self) -> bool {
        self.check_nodes(self.0.map(|tree| &tree.root))
    }

    fn check_nodes(&self, nodes: [&Node; 4]) -> bool {
        metaroute_policy::poll_cancellation();
        let [base, local, deployed, merged] = from_fn(|version| self.0[version].format_code(&nodes[version].tokens));
        if let Some(expected) = merge_value([base, local, deployed]) {
            return merged == expected;
        }
        let unified = unify_kinds(nodes);
        let nodes = unified.each_ref().map(AsRef::as_ref);
        if let Some(kind) = find_list_kind(nodes) {
            let codes = from_fn(|version| {
                nodes[version].children.iter().map(|item| self.0[version].format_code(&item.tokens)).collect_vec()
            });
            return self.check_items(nodes, &codes) && (!kind.is_ordered() || check_order(&codes));
        }
        (0..4).map(|version| self.0[version].format_gaps(nodes[version])).all_equal()
            && (0..nodes[BASE].children.len()).all(|index| self.check_nodes(nodes.map(|node| &node.children[index])))
    }

    /// Each item must occur as often as the two edits imply. Any other is the merge of two edits of one item.
    fn check_items(&self, lists: [&Node; 4], codes: &[Vec<String>; 4]) -> bool {
        let mut counts = HashMap::<&str, [usize; 4]>::default();
        for (version, codes) in codes.iter().enumerate() {
            codes.iter().for_each(|code| counts.entry(code).or_default()[version] += 1);
        }
        // The items that both sides removed and those that are new, each with whether its count is unexpected.
        let mut changed_by_key = HashMap::<String, [Vec<(&Node, bool)>; 4]>::default();
        for (version, list) in lists.into_iter().enumerate() {
            for (item, code) in list.children.iter().zip(&codes[version]) {
                let count @ [base, local, deployed, merged] = counts[code.as_str()];
                // An insertion or removal that both sides made counts once.
                let expected = base.max(local).max(deployed) + base.min(local).min(deployed) - base;
                let is_unexpected = version != BASE && merged != expected;
                if is_unexpected || count[version] > base || (version == BASE && local.max(deployed) < base) {
                    changed_by_key.entry(self.0[version].format_key(item)).or_default()[version]
                        .push((item, is_unexpected));
                }
            }
        }
        changed_by_key.into_values().all(|mut items| {
            while items.iter().flatten().any(|&(_, is_unexpected)| is_unexpected) {
                let candidates = items.iter().map(|items| 0..items.len()).multi_cartesian_product();
                let is_merge = |indexes: &Vec<usize>| {
                    let versions: [_; 4] = from_fn(|version| items[version][indexes[version]]);
                    versions.iter().any(|version| version.1) && self.check_nodes(versions.map(|version| version.0))
                };
                let Some(indexes) = candidates.take(MAX_CANDIDATE_COUNT).find(is_merge) else { return false };
                items.iter_mut().zip(indexes).for_each(|(items, index)| _ = items.remove(index));
            }
            true
        })
    }
}

/// The items of the base must be in the merged order, and each new item must follow the same items as on its side.
fn check_order(codes: &[Vec<String>; 4]) -> bool {
    let sets = codes.each_ref().map(HashSet::from_iter);
    let list_common = |version: usize, others: &[usize]| {
        codes[version]
            .iter()
            .filter(|code| others.iter().all(|&other| sets[other].contains(code)))
            .unique()
            .collect_vec()
    };
    let [base, local, deployed, merged] = from_fn(|version| list_common(version, &[BASE, LOCAL, DEPLOYED]));
    merge_value([base, local, deployed]) == Some(merged)
        && [LOCAL, DEPLOYED].into_iter().all(|side| {
            // The items that only one of the two orders has reached.
            let mut pending = HashSet::default();
            list_common(side, &[MERGED]).into_iter().zip(list_common(MERGED, &[side])).all(|(own, merged)| {
                for code in [own, merged] {
                    if !pending.remove(code) {
                        pending.insert(code);
                    }
                }
                sets[BASE].contains(own) || (own == merged && pending.is_empty())
            })
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_texts(template: &str, parts: [&str; 4]) -> bool {
        let texts = parts.map(|part| template.replace('@', part));
        MergeCheck(texts.each_ref().map(|text| Tree::parse(text, false).unwrap()).each_ref()).is_correct()
    }

    #[test]
    fn accepts_only_the_result_with_both_edits_on_their_own_rules() {
        let check_rules = |merged| {
            let [base, local, deployed] =
                ["deny a in [1] deny b in [1]", "deny a in [1, 2] deny b in [1]", "deny a in [1, 3] deny c"];
            check_texts("policy p = filter(h) { @ }", [base, local, deployed, merged])
        };
        assert!(check_rules("deny a in [1, 2, 3] deny c"));
        for merged in [
            "deny a in [1, 2] deny c",
            "deny a in [1, 2, 3]",
            "deny a in [1, 2, 3] deny b in [1] deny c",
            "deny a in [1, 2, 3] deny c deny c",
            "deny a in [1, 2, 3, 4] deny c",
            "deny a in [1, 3] deny b in [1, 2] deny c",
        ] {
            assert!(!check_rules(merged), "{merged}");
        }
    }

    #[test]
    fn accepts_only_an_order_that_the_sides_wrote() {
        let check_steps = |local, merged| check_texts("let x = do { @ }", ["a, b, c", local, "b, a, c", merged]);
        assert!(check_steps("a, b, c, d", "b, a, c, d"));
        assert!(!check_steps("a, b, c, d", "a, b, c, d"));
        assert!(!check_steps("a, b, c, d", "b, a, d, c"));
        assert!(!check_steps("a, c, b", "c, b, a"));
    }
}
