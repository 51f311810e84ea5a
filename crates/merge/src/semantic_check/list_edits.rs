//! Checks the edits of prefix lists one side at a time.
//!
//! If both sides edit a list that thousands of rules test, such as an RPKI export, each of those rules differs in all
//! versions. But outside the prefixes that a side has edited, its lists equal those of the base. So if the sides have edited
//! different prefixes, each input is one of a merge in which only one side has edited the lists.

use super::prefixes::load_difference;
use super::version::Version;
use crate::conflict::{BASE, DEPLOYED, LOCAL, MERGED};
use crate::source_merge::Blocks;
use foldhash::HashMap;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_policy::{ListKey, Policy, PrefixList, Program};
use std::sync::Arc;

/// A list in each of the four versions.
type ListVersions<'a> = [&'a PrefixList; 4];

pub(super) struct ListEdits<'a> {
    versions: [&'a Version; 4],
    /// The lists that the local side has edited, and those that the deployed side has.
    edits: [Vec<ListVersions<'a>>; 2],
}

/// Returns the version with the edit of `side` and the one without it, before the other side's edit and after it.
fn list_pairs(side: usize) -> [(usize, usize); 2] {
    [(side, BASE), (MERGED, LOCAL + DEPLOYED - side)]
}

fn list_edited_prefixes(lists: &ListVersions, side: usize) -> Vec<IpNet> {
    let pairs = list_pairs(side).into_iter().map(|(new, old)| (lists[new], lists[old])).dedup();
    let differences = pairs.map(|(new, old)| load_difference(old, new)).collect_vec();
    differences.iter().flat_map(PrefixList::ranges).map(|range| range.prefix).collect()
}

impl<'a> ListEdits<'a> {
    /// Returns `None` unless both sides have edited lists.
    pub(super) fn find(versions: [&'a Version; 4]) -> Option<Self> {
        let slots = versions.map(|version| {
            HashMap::from_iter(version.program.prefix_lists.iter().filter_map(|list| Some((list.slot()?, list))))
        });
        let find_versions = |slot| slots.iter().map_while(|lists| lists.get(slot).copied()).collect_array();
        let is_comparable = |lists: &ListVersions| lists.iter().map(|list| list.is_vrp_table()).all_equal();
        let lists = slots[BASE]
            .keys()
            .filter_map(find_versions)
            .filter(|lists: &ListVersions| !lists.iter().all_equal())
            .filter(is_comparable)
            .collect_vec();
        let edits = [LOCAL, DEPLOYED]
            .map(|side| lists.iter().filter(|lists| lists[side] != lists[BASE]).copied().collect_vec());
        edits.iter().all(|lists| !lists.is_empty()).then_some(Self { versions, edits })
    }

    /// Returns true only if the merge is right. `is_correct` judges a merge in which one side's edits of lists are undone.
    pub(super) fn check_separately(self, is_correct: impl Fn([&Version; 4]) -> bool) -> bool {
        let [local, mut deployed] = self.edits;
        let blocks = Blocks::from_iter(local.iter().flat_map(|lists| list_edited_prefixes(lists, LOCAL)));
        deployed.retain(|lists| !list_edited_prefixes(lists, DEPLOYED).iter().any(|prefix| blocks.overlaps(prefix)));
        !deployed.is_empty()
            && [(DEPLOYED, deployed), (LOCAL, local)].into_iter().all(|(side, edits)| {
                let undone = list_pairs(side).map(|(new, old)| {
                    let lists = edits.iter().map(|lists| (lists[new].slot(), lists[old])).collect();
                    (new, replace_lists(self.versions[new], &lists))
                });
                let mut versions = self.versions;
                undone.iter().for_each(|(index, version)| versions[*index] = version);
                is_correct(versions)
            })
    }
}

/// `lists` are by their slots.
fn replace_lists(version: &Version, lists: &HashMap<Option<ListKey>, &PrefixList>) -> Version {
    let replace_list = |list| PrefixList::clone(lists.get(&PrefixList::slot(list)).unwrap_or(&list));
    let prefix_lists = version.program.prefix_lists.iter().map(replace_list).collect();
    let program = Arc::new(Program { prefix_lists, ..Program::clone(&version.program) });
    let mut policy = Policy::clone(&version.policy);
    policy.program = program;
    Version::new(policy)
}

#[cfg(test)]
mod tests {
    use super::super::{Budget, Scope, find_violation};
    use super::*;
    use metaroute_policy::{Sources, compile};
    use proptest::prelude::*;

    /// Each of `lists` has a bit for each prefix. `is_swapped` exchanges the first two rules.
    fn create_version(lists: [u8; 3], is_swapped: bool) -> Version {
        let [a, b, c] = lists.map(|bits| {
            (0..8).filter(|bit| bits >> bit & 1 == 1).map(|bit| format!(", 1{bit}.0.0.0/8")).collect::<String>()
        });
        let mut rules = ["if prefix in a then add 1", "if prefix in b then add 2"];
        rules.rotate_left(is_swapped.into());
        let text = format!(
            "let a = [1::/16{a}]\nlet b = [2::/16{b}]\nlet c = [3::/16{c}]\npolicy p = distance(max = 99) {{ originate 0\n\
             extend if prefix in c then prohibit else {} else add 3 }}",
            rules.join(" else ")
        );
        Version::new(compile(&Sources::from_text("a.mr", text)).unwrap())
    }

    fn is_correct(versions: [&Version; 4]) -> bool {
        matches!(find_violation(versions, None, Scope::AllInputs, Budget::default()), Ok(None))
    }

    /// Each edit toggles one prefix in one list. Returns the results of the separate checks and of the whole one.
    fn check_edits(base: [u8; 3], edits: [(usize, u8); 2], is_swapped: bool) -> [bool; 2] {
        let toggle = |mut lists: [u8; 3], (list, bit): (usize, u8)| {
            lists[list] ^= 1 << bit;
            lists
        };
        let [local, deployed] = edits.map(|edit| toggle(base, edit));
        let merged = if edits[0] == edits[1] { local } else { toggle(local, edits[1]) };
        let versions = [(base, false), (local, false), (deployed, is_swapped), (merged, is_swapped)];
        let versions = versions.map(|(lists, is_swapped)| create_version(lists, is_swapped));
        [ListEdits::find(versions.each_ref()).unwrap().check_separately(is_correct), is_correct(versions.each_ref())]
    }

    #[test]
    fn only_edits_of_different_prefixes_that_no_other_edit_contradicts_pass() {
        assert_eq!(check_edits([0; 3], [(0, 1), (0, 2)], false), [true, true]);
        assert_eq!(check_edits([0; 3], [(0, 1), (1, 1)], false), [false, false]);
        // The exchanged rules hide the local edit.
        assert_eq!(check_edits([0, 0b10, 0], [(0, 1), (2, 2)], true), [false, false]);
    }

    proptest! {
        #[test]
        fn the_separate_checks_pass_no_merge_that_the_whole_one_refuses(
            base in any::<[u8; 3]>(),
            edits in prop::array::uniform2((0..3_usize, 0..3_u8)),
            is_swapped in any::<bool>(),
        ) {
            prop_assert_ne!(check_edits(base, edits, is_swapped), [true, false]);
        }
    }
}
