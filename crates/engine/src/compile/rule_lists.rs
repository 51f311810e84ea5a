//! Long lists of rules, of which a block runs only those that its prefixes and routes can match.

use super::{Step, Test, TestKind};
use itertools::Itertools;
use metaroute_policy::PrefixListId;
use smallvec::SmallVec;
use std::sync::Arc;

pub(crate) type RuleListId = u32;
pub(super) type TestId = u32;

/// The number of rules, or of smaller runs of rules, behind one entry that skips them.
const SKIP_FAN_OUT: usize = 8;
/// Further entries that require the same prefix list are always active. Testing one costs less than activating it, and a shard
/// runs few of them.
const MAX_DEPENDENT_COUNT: usize = 16;

/// A derived model appends to a clone, which shares the items.
#[derive(Clone, Default)]
pub(crate) struct RuleLists {
    lists: Vec<Arc<List>>,
    tests: Vec<Arc<Test>>,
    actions: Vec<Arc<[Step]>>,
    /// For each prefix list, the entries that match only its prefixes, each with its rule list.
    dependents: Vec<SmallVec<[(RuleListId, u32); 2]>>,
}

struct List {
    entries: Vec<(TestId, EntryAction<u32>)>,
    /// The indexes of the entries that are active in every block.
    unconditional: Vec<u32>,
}

#[derive(Clone, Copy)]
pub(crate) enum EntryAction<T> {
    /// Runs these steps in the lanes that pass the entry's test.
    Run(T),
    /// The entries up to this index can match only in the lanes that pass the test.
    SkipTo(u32),
}

#[derive(Default)]
pub(crate) struct ActiveRules {
    /// For each rule list, the indexes of the entries that a block runs. It is empty if those are the unconditional ones.
    indexes: Vec<Vec<u32>>,
    /// The rule lists whose `indexes` are not empty.
    lists: Vec<RuleListId>,
}

impl RuleLists {
    pub(super) fn insert_test(&mut self, test: Test) -> TestId {
        self.tests.push(test.into());
        self.tests.len() as TestId - 1
    }

    pub(super) fn insert_action(&mut self, steps: Vec<Step>) -> u32 {
        self.actions.push(steps.into());
        self.actions.len() as u32 - 1
    }

    /// Each rule is a test and an action.
    pub(super) fn insert_list(&mut self, rules: &[(TestId, u32)]) -> RuleListId {
        let (id, mut entries, mut unconditional) = (self.lists.len() as RuleListId, Vec::new(), Vec::new());
        let rules = rules.iter().filter(|&&(test, _)| *self.tests[test as usize] != Test::NEVER);
        let rules = rules.map(|&(test, action)| (test, action, self.find_required_member(test))).collect_vec();
        for run in rules.chunk_by(|left, right| left.2.is_some() && right.2.is_some()) {
            self.append_entries(&mut entries, run);
        }
        for (index, &(test, _)) in (0..).zip(&entries) {
            let is_rare = |&list: &usize| self.dependents.get(list).is_none_or(|ids| ids.len() < MAX_DEPENDENT_COUNT);
            match self.find_required_list(test).filter(is_rare) {
                Some(prefix_list) => {
                    self.dependents.resize(self.dependents.len().max(prefix_list + 1), SmallVec::new());
                    self.dependents[prefix_list].push((id, index));
                }
                None => unconditional.push(index),
            }
        }
        self.lists.push(Arc::new(List { entries, unconditional }));
        id
    }

    /// Appends one rule, or several that each require a member. Those form a search tree over their members.
    fn append_entries(&mut self, entries: &mut Vec<(TestId, EntryAction<u32>)>, rules: &[(TestId, u32, Option<Test>)]) {
        if let &[(test, action, _)] = rules {
            return entries.push((test, EntryAction::Run(action)));
        }
        let index = entries.len();
        entries.push((
            self.insert_test(Test::any(rules.iter().filter_map(|rule| rule.2.clone()))),
            EntryAction::SkipTo(0),
        ));
        rules.chunks(rules.len().div_ceil(SKIP_FAN_OUT)).for_each(|run| self.append_entries(entries, run));
        entries[index].1 = EntryAction::SkipTo(entries.len() as u32);
    }

    fn find_required_list(&self, test: TestId) -> Option<PrefixListId> {
        let get_list = |kind: &TestKind| if let TestKind::PrefixIn(list) = kind { Some(*list) } else { None };
        self.tests[test as usize].list_required().into_iter().find_map(get_list)
    }

    /// Returns `None` if the test requires a prefix list too, which excludes the rule at no cost.
    fn find_required_member(&self, test: TestId) -> Option<Test> {
        if self.find_required_list(test).is_some() {
            return None;
        }
        let is_membership = |kind: &&TestKind| matches!(kind, TestKind::HasBit { .. } | TestKind::HasMember { .. });
        self.tests[test as usize].list_required().into_iter().find(is_membership).cloned().map(Test::from)
    }

    pub(super) fn len(&self) -> usize {
        self.lists.len()
    }

    pub(super) fn count_items(&self) -> usize {
        self.tests.len() + self.actions.len()
    }

    pub(super) fn count_entries(&self, list: RuleListId) -> usize {
        self.lists[list as usize].entries.len()
    }

    /// Returns the test and the action of each rule.
    pub(super) fn list_rules(&self, list: RuleListId) -> impl Iterator<Item = (&Test, &[Step])> {
        (0..self.count_entries(list) as u32).filter_map(move |index| match self.get_entry(list, index) {
            (test, EntryAction::Run(steps)) => Some((test, steps)),
            (_, EntryAction::SkipTo(_)) => None,
        })
    }

    /// Activates the rules for a block whose prefixes are in `prefix_lists`, which must be distinct, and in no other list.
    pub(crate) fn activate_rules(&self, active: &mut ActiveRules, prefix_lists: &[PrefixListId]) {
        active.lists.drain(..).for_each(|list| active.indexes[list as usize].clear());
        active.indexes.resize(self.lists.len(), Vec::new());
        for &(list, index) in prefix_lists.iter().filter_map(|&prefix_list| self.dependents.get(prefix_list)).flatten()
        {
            active.lists.extend(active.indexes[list as usize].is_empty().then_some(list));
            active.indexes[list as usize].push(index);
        }
        for &list in &active.lists {
            active.indexes[list as usize].extend(&self.lists[list as usize].unconditional);
            active.indexes[list as usize].sort();
        }
    }

    /// Returns the ascending indexes of the entries of `list` that are active.
    #[inline(always)]
    pub(crate) fn get_active_indexes<'a>(&'a self, list: RuleListId, active: &'a ActiveRules) -> &'a [u32] {
        let indexes = &active.indexes[list as usize];
        if indexes.is_empty() { &self.lists[list as usize].unconditional } else { indexes }
    }

    #[inline(always)]
    pub(crate) fn get_entry(&self, list: RuleListId, index: u32) -> (&Test, EntryAction<&[Step]>) {
        let (test, action) = self.lists[list as usize].entries[index as usize];
        let action = match action {
            EntryAction::Run(action) => EntryAction::Run(&*self.actions[action as usize]),
            EntryAction::SkipTo(index) => EntryAction::SkipTo(index),
        };
        (&self.tests[test as usize], action)
    }
}
