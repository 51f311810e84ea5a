//! The members of a set that a route has to carry.

use super::functions::{FunctionTable, Functions, Specializers};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_network::{ArcId, Network, RouterId};
use metaroute_policy::ComponentId;
use metaroute_policy::ir::{Member, Statement, Update};

/// With fewer excluded members than this, all are tracked. That takes at most one word.
const MIN_REDUNDANT_COUNT: usize = 64;

pub(super) struct Members {
    /// Those that can occur and that can affect a rank or a condition. Sorted.
    pub(super) tracked: Vec<Member>,
    /// Those that a condition names. Sorted.
    pub(super) tested: Vec<Member>,
    /// Whether some link inserts or removes a tracked member. Otherwise each set is a constant of the policy.
    pub(super) is_dynamic: bool,
    /// Whether members are inserted for their cost or to exclude repeats, which most links then do.
    pub(super) is_path: bool,
    /// An upper bound of the sum of the costs.
    pub(super) max_cost: u64,
}

impl Members {
    pub(super) fn new(
        register: ComponentId,
        network: &Network,
        functions: &Functions,
        specializers: &Specializers,
    ) -> Self {
        let mut tested = HashSet::default();
        for predicate in specializers.arcs.iter().flat_map(|specializer| specializer.predicates()) {
            predicate.for_each_member(&mut |id, member| tested.extend((id == register).then_some(member)));
        }
        let [mut assigned, mut changed, mut costed, mut excluded]: [HashSet<&Member>; 4] = Default::default();
        let (mut inserted_costs, mut max_assigned_cost) = (HashMap::default(), 0);
        for statement in
            specializers.arcs[register].statements().chain(specializers.originations[register].statements())
        {
            match statement {
                Statement::Assign { rank, members } => {
                    assigned.extend(members);
                    max_assigned_cost = max_assigned_cost.max(rank.unwrap_or(0));
                }
                Statement::Update(update @ (Update::Insert { member, cost } | Update::Remove { member, cost })) => {
                    changed.insert(member);
                    costed.extend((*cost > 0).then_some(member));
                    inserted_costs.extend(matches!(update, Update::Insert { .. }).then_some((member, *cost)));
                }
                Statement::Update(Update::Exclude(member)) => _ = excluded.insert(member),
                _ => {}
            }
        }
        if excluded.len() >= MIN_REDUNDANT_COUNT {
            let repeatable = list_repeatable_members(register, network, functions);
            excluded.retain(|member| repeatable.contains(member));
        }
        let is_observed = |member: &&Member| [&tested, &costed, &excluded].iter().any(|set| set.contains(member));
        let tracked = assigned.iter().chain(inserted_costs.keys()).copied().filter(is_observed);
        let tracked = tracked.sorted_unstable().dedup().cloned().collect_vec();
        Self {
            is_dynamic: tracked.iter().any(|member| changed.contains(member)),
            is_path: !costed.is_empty() || !excluded.is_empty(),
            tracked,
            tested: tested.into_iter().sorted_unstable().cloned().collect(),
            max_cost: max_assigned_cost + inserted_costs.values().sum::<u64>(),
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
    let (mut member_ends, mut repeatable) = (HashMap::<&Member, CommonEnds>::default(), HashSet::default());
    let mut add_sites = |table: &'a FunctionTable, site_ends: Vec<CommonEnds>| {
        let statements = table.ids.iter().map(|&id| &table.functions[id as usize][register]);
        for (statement, ends) in
            statements.zip(site_ends).into_grouping_map().reduce(|left, _, right| merge_ends(left, right))
        {
            for member in list_added_members(statement, &mut repeatable) {
                member_ends.entry(member).and_modify(|other| *other = merge_ends(*other, ends)).or_insert(ends);
            }
        }
    };
    let get_ends = |arc| [Some(network.get_receiver(arc)), Some(network.get_sender(arc))];
    add_sites(&functions.arcs, (0..network.arc_count() as ArcId).map(get_ends).collect());
    add_sites(
        &functions.originations,
        functions.origination_sites.iter().map(|site| [Some(site.router), None]).collect(),
    );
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
