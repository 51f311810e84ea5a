//! The members of a set that a route has to carry.

use super::functions::Functions;
use super::member_table::MemberTable;
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_network::{Network, RouterId};
use metaroute_policy::ir::{Member, Statement, Update};
use metaroute_policy::{ComponentId, MemberPattern};

/// With fewer excluded members than this, all are tracked. That takes at most one word.
pub(super) const MIN_REDUNDANT_COUNT: usize = 64;

/// A set is interned if it has more members than these: one that no link changes, that few do, and that most do. A change
/// of an interned set takes a hash lookup for each lane.
const MAX_BITSET_SIZES: [usize; 3] = [8, 64, 256];

#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Members {
    /// Those that can occur and that can affect a rank or a condition.
    pub(super) tracked: MemberTable,
    /// Those that a condition matches the members against. Sorted.
    pub(super) tested_patterns: Vec<MemberPattern>,
    /// Whether some link inserts or removes a tracked member.
    pub(super) is_dynamic: bool,
    /// Whether the set is interned, unless the sets of all registers fit one word.
    pub(super) is_large: bool,
    /// An upper bound of the sum of the costs.
    pub(super) max_cost: u64,
}

impl Members {
    pub(super) fn new(register: ComponentId, network: &Network, functions: &Functions) -> Self {
        let tests = functions.list_usages().flat_map(|usage| &usage.tested).filter(|(id, _)| *id == register);
        let tested: Option<HashSet<_>> = tests.map(|(_, member)| member.as_ref()).collect();
        let patterns =
            functions.list_usages().flat_map(|usage| &usage.tested_patterns).filter(|(id, _)| *id == register);
        let tested_patterns = patterns.map(|(_, pattern)| pattern.clone()).sorted_unstable().dedup().collect_vec();
        let (usage, originated) = (&functions.parts[register].usage, &functions.origin_ranges[register]);
        let changes = usage.inserted.iter().chain(&usage.removed);
        let costed: HashSet<_> = changes.filter_map(|(member, &cost)| (cost > 0).then_some(member)).collect();
        let mut excluded = HashSet::from_iter(&usage.excluded);
        if excluded.len() >= MIN_REDUNDANT_COUNT {
            let repeatable = list_repeatable_members(register, network, functions);
            excluded.retain(|member| repeatable.contains(member));
        }
        let is_observed = |member: &&Member| {
            tested.as_ref().is_none_or(|tested| [tested, &costed, &excluded].iter().any(|set| set.contains(member)))
                || tested_patterns.iter().any(|pattern| member.matches_pattern(pattern))
        };
        let assigned = usage.assigned.iter().chain(originated.members.keys());
        let can_occur =
            |member: &&Member| usage.can_set_membership(member, true) || originated.members.contains_key(member);
        let tracked: HashSet<_> = match &tested {
            Some(tested) if tested_patterns.is_empty() => {
                [tested, &costed, &excluded].into_iter().flatten().copied().filter(can_occur).collect()
            }
            _ => assigned.chain(usage.inserted.keys()).filter(is_observed).collect(),
        };
        let assigned_ranks = usage.assignments.iter().filter_map(|(rank, _)| rank.as_ref()).chain(&originated.ranks);
        let is_dynamic = tracked.iter().any(|member| usage.inserted.contains_key(member) || usage.can_remove(member));
        // Most links insert the members that have a cost or that exclude repeats.
        let is_path = !costed.is_empty() || !excluded.is_empty();
        let is_large = tracked.len() > MAX_BITSET_SIZES[usize::from(is_dynamic) + usize::from(is_path)];
        let is_dense = !is_large || tracked.len() <= 64;
        Self {
            is_dynamic,
            is_large,
            tracked: MemberTable::new(tracked.into_iter().collect(), is_dense),
            tested_patterns,
            max_cost: assigned_ranks.max().unwrap_or(&0) + usage.inserted.values().sum::<u64>(),
        }
    }
}

/// The receiver and the sender that some sites have in common, if any. An origination has no sender.
type CommonEnds = [Option<RouterId>; 2];

fn merge_ends(left: CommonEnds, right: CommonEnds) -> CommonEnds {
    [0, 1].map(|index| left[index].filter(|_| left[index] == right[index]))
}

/// Returns the members that one path can add twice. A path enters and leaves each router once, so it cannot repeat a
/// member that only the arcs into one router add, or only those out of one: the AS number of a single router.
fn list_repeatable_members<'a>(
    register: ComponentId,
    network: &Network,
    functions: &'a Functions,
) -> HashSet<&'a Member> {
    let originated = functions.origin_ranges[register].members.iter();
    let mut member_ends: HashMap<_, _> =
        originated.map(|(member, &router)| (member, [router.map(RouterId), None])).collect();
    let (part, mut repeatable) = (&functions.parts[register], HashSet::default());
    let mut statement_ends = vec![None; part.statements.len()];
    for (arc, &id) in network.list_arcs().zip(&part.ids) {
        let (ends, common) =
            ([Some(network.get_receiver(arc)), Some(network.get_sender(arc))], &mut statement_ends[id as usize]);
        *common = Some(merge_ends(common.unwrap_or(ends), ends));
    }
    for (statement, ends) in part.statements.iter().zip(statement_ends.into_iter().flatten()) {
        metaroute_policy::poll_cancellation();
        for member in list_added_members(statement, &mut repeatable) {
            member_ends.entry(member).and_modify(|other| *other = merge_ends(*other, ends)).or_insert(ends);
        }
    }
    repeatable.extend(member_ends.into_iter().filter_map(|(member, ends)| (ends == [None; 2]).then_some(member)));
    repeatable
}

/// Returns the members that `statement` can add, and adds to `repeated` those that one run of it can add twice.
fn list_added_members<'a>(statement: &'a Statement, repeated: &mut HashSet<&'a Member>) -> HashSet<&'a Member> {
    let rule_statements = statement.list_rules().map(|rule| &rule.statement);
    let (children, is_sequential) = match statement {
        Statement::Assign { members, .. } => return members.iter().collect(),
        Statement::Update(Update::Insert { member, .. }) => return HashSet::from_iter([member]),
        Statement::Sequence(statements) => (statements.iter().collect_vec(), true),
        Statement::FirstMatch { otherwise, .. } => (rule_statements.chain([otherwise]).collect(), false),
        _ => (rule_statements.collect(), true),
    };
    let mut members = HashSet::default();
    for child in children {
        for member in list_added_members(child, repeated) {
            repeated.extend((!members.insert(member) && is_sequential).then_some(member));
        }
    }
    members
}
