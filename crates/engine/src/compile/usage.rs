//! What the statements of one part do, as far as the layout depends on it.

use super::layered_map::LayeredMap;
use foldhash::{HashMap, HashSet};
use metaroute_policy::ir::{
    Fingerprint, ListReference, Member, OriginAs, Predicate, Rank, RuleList, Shared, Statement, Update,
};
use metaroute_policy::{ComponentId, ListKey, MemberPattern, poll_cancellation};
use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct Usage {
    /// The members that a predicate names. `None` stands for all members of a register.
    pub(super) tested: HashSet<(ComponentId, Option<Member>)>,
    pub(super) tested_patterns: HashSet<(ComponentId, MemberPattern)>,
    /// The slots of the prefix lists that a predicate reads.
    slots: HashSet<ListKey>,
    /// The rank and the set of each assignment.
    pub(super) assignments: HashSet<(Option<Rank>, Vec<Member>)>,
    pub(super) assigned: HashSet<Member>,
    /// The cost of each inserted member, and of each removed one.
    pub(super) inserted: HashMap<Member, u64>,
    pub(super) removed: HashMap<Member, u64>,
    pub(super) removed_patterns: HashSet<MemberPattern>,
    pub(super) excluded: HashSet<Member>,
    /// The ranks of `AtLeast` and `AtMost`.
    pub(super) bounds: HashSet<Rank>,
    pub(super) has_lower_bound: bool,
    /// Whether a sum can prohibit a route.
    pub(super) has_addition: bool,
    /// Whether a rank can result that no statement names.
    pub(super) computes_ranks: bool,
}

/// One thing that a statement adds to a [`Usage`].
#[derive(Clone, PartialEq, Eq, Hash)]
enum Use {
    Test(ComponentId, Option<Member>),
    TestPattern(ComponentId, MemberPattern),
    TestSlot(ListKey),
    Assign(Option<Rank>, Vec<Member>),
    Insert(Member, u64),
    Remove(Member, u64),
    RemovePattern(MemberPattern),
    Exclude(Member),
    Bound { rank: Rank, is_lower: bool },
    ComputeRank { can_overflow: bool },
}

/// The [`Usage`] of some statements, with the reference counts that let an edit visit only those that it adds or removes.
#[derive(Clone, Default)]
pub(super) struct CountedUsage {
    pub(super) usage: Arc<Usage>,
    use_counts: HashMap<Use, u32>,
    /// For each list of rules or operands. Its content is counted once.
    list_counts: LayeredMap<u32>,
    is_outdated: bool,
}

/// Adds 1 or -1 to the count of `key`. Returns whether the count was or has become 0.
fn update_count<K: Eq + Hash>(counts: &mut HashMap<K, u32>, key: K, change: i32) -> bool {
    match counts.entry(key) {
        Entry::Occupied(mut entry) if (*entry.get(), change) != (1, -1) => {
            *entry.get_mut() = entry.get().strict_add_signed(change);
            return false;
        }
        Entry::Occupied(entry) => _ = entry.remove(),
        Entry::Vacant(entry) => _ = entry.insert(0u32.strict_add_signed(change)),
    }
    true
}

impl Usage {
    /// Whether a statement can add `member` to a set, or if not `is_member`, take it out of one.
    pub(crate) fn can_set_membership(&self, member: &Member, is_member: bool) -> bool {
        match is_member {
            true => self.inserted.contains_key(member) || self.assigned.contains(member),
            false => self.can_remove(member) || !self.assignments.is_empty(),
        }
    }

    /// Returns the registers for which only one of the two has some test.
    pub(super) fn list_retested_registers<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = ComponentId> {
        let patterns = self.tested_patterns.symmetric_difference(&other.tested_patterns).map(|(register, _)| *register);
        self.tested.symmetric_difference(&other.tested).map(|(register, _)| *register).chain(patterns)
    }

    /// Whether a statement of `part` names or matches one of `members`, which has a set for each register.
    pub(super) fn uses_members(&self, part: usize, members: &[HashSet<&Member>]) -> bool {
        let is_changed = |member: &Member| {
            self.can_set_membership(member, true) || self.can_remove(member) || self.excluded.contains(member)
        };
        let is_tested = |register, member: &Member| {
            self.tested.contains(&(register, Some(member.clone())))
                || self.tested_patterns.iter().any(|(own, pattern)| *own == register && member.matches_pattern(pattern))
        };
        let mut members =
            members.iter().enumerate().flat_map(|(id, members)| members.iter().map(move |member| (id, member)));
        members.any(|(register, member)| is_tested(register, member) || (register == part && is_changed(member)))
    }

    pub(crate) fn reads_slot(&self, slot: ListKey) -> bool {
        self.slots.contains(&slot)
    }

    pub(super) fn can_remove(&self, member: &Member) -> bool {
        self.removed.contains_key(member) || self.removed_patterns.iter().any(|pattern| member.matches_pattern(pattern))
    }

    /// Whether every statement leaves its register unchanged, unless it prohibits the route.
    pub(crate) fn keeps_register(&self) -> bool {
        !self.computes_ranks && self.bounds.is_empty() && self.assignments.is_empty()
    }

    fn add_use(&mut self, used: Use) {
        self.computes_ranks |= !matches!(
            used,
            Use::Test(..) | Use::TestPattern(..) | Use::TestSlot(_) | Use::Assign(..) | Use::Bound { .. }
        );
        match used {
            Use::Test(register, member) => _ = self.tested.insert((register, member)),
            Use::Assign(rank, members) => {
                self.assigned.extend(members.iter().cloned());
                self.assignments.insert((rank, members));
            }
            Use::Insert(member, cost) => _ = self.inserted.insert(member, cost),
            Use::Remove(member, cost) => _ = self.removed.insert(member, cost),
            Use::TestPattern(register, pattern) => _ = self.tested_patterns.insert((register, pattern)),
            Use::TestSlot(slot) => _ = self.slots.insert(slot),
            Use::RemovePattern(pattern) => _ = self.removed_patterns.insert(pattern),
            Use::Exclude(member) => _ = self.excluded.insert(member),
            Use::Bound { rank, is_lower } => {
                self.bounds.insert(rank);
                self.has_lower_bound |= is_lower;
            }
            Use::ComputeRank { can_overflow } => self.has_addition |= can_overflow,
        }
    }
}

impl CountedUsage {
    /// Each statement has the change 1 if it is added, and -1 if it is removed. Additions should come first.
    pub(super) fn apply_changes<'a>(mut self, changes: impl IntoIterator<Item = (&'a Shared<Statement>, i32)>) -> Self {
        for (statement, change) in changes {
            poll_cancellation();
            self.count_statement(statement, change);
        }
        self.list_counts.share_entries(|&count| count > 0);
        if std::mem::take(&mut self.is_outdated) {
            let mut usage = Usage::default();
            self.use_counts.keys().for_each(|used| usage.add_use(used.clone()));
            self.usage = usage.into();
        }
        self
    }

    /// Returns whether the count was or has become 0.
    fn count_list(&mut self, key: Fingerprint, change: i32) -> bool {
        let count = self.list_counts.get(key).unwrap_or(0);
        count.min(self.list_counts.insert(key, count.strict_add_signed(change))) == 0
    }

    fn count_use(&mut self, used: Use, change: i32) {
        self.is_outdated |= update_count(&mut self.use_counts, used, change);
    }

    fn count_statement(&mut self, statement: &Statement, change: i32) {
        match statement {
            Statement::Sequence(statements) => {
                statements.iter().for_each(|statement| self.count_statement(statement, change))
            }
            Statement::FirstMatch { lists, otherwise } => {
                self.count_lists(lists, change);
                self.count_statement(otherwise, change);
            }
            Statement::EveryMatch { lists } => self.count_lists(lists, change),
            Statement::Prohibit => {}
            Statement::Assign { rank, members } => self.count_use(Use::Assign(*rank, members.clone()), change),
            Statement::Update(update) => {
                let used = match *update {
                    Update::AtLeast(rank) => Use::Bound { rank, is_lower: true },
                    Update::AtMost(rank) => Use::Bound { rank, is_lower: false },
                    Update::Add { saturates, .. } => Use::ComputeRank { can_overflow: !saturates },
                    Update::Map(_) | Update::Scale { .. } => Use::ComputeRank { can_overflow: false },
                    Update::Insert { ref member, cost } => Use::Insert(member.clone(), cost),
                    Update::Remove { ref member, cost } => Use::Remove(member.clone(), cost),
                    Update::RemoveMatching(ref pattern) => Use::RemovePattern(pattern.clone()),
                    Update::Exclude(ref member) => Use::Exclude(member.clone()),
                };
                self.count_use(used, change);
            }
        }
    }

    fn count_predicate(&mut self, predicate: &Predicate, change: i32) {
        if let Predicate::PrefixIn(ListReference::Slot(slot)) | Predicate::Authorizes(ListReference::Slot(slot), _) =
            *predicate
        {
            self.count_use(Use::TestSlot(slot), change);
        }
        match predicate {
            Predicate::Not(operand) => self.count_predicate(operand, change),
            Predicate::All(operands) | Predicate::Any(operands) if self.count_list(operands.fingerprint(), change) => {
                operands.iter().for_each(|operand| self.count_predicate(operand, change))
            }
            Predicate::Has { register, member } => self.count_use(Use::Test(*register, Some(member.clone())), change),
            Predicate::HasMatch { register, pattern } => {
                self.count_use(Use::TestPattern(*register, pattern.clone()), change)
            }
            Predicate::Authorizes(_, OriginAs::Member(register)) => self.count_use(Use::Test(*register, None), change),
            _ => {}
        }
    }

    fn count_lists(&mut self, lists: &[RuleList], change: i32) {
        for list in lists {
            for rule in if self.count_list(list.fingerprint(), change) { list.as_slice() } else { &[] } {
                self.count_predicate(&rule.predicate, change);
                self.count_statement(&rule.statement, change);
            }
        }
    }
}
