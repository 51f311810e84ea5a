//! Finds an `if` branch that takes the routes of the other side's edit, where one of the edits is outside that `if`.

use super::condition_changes::{PolicyChange, has_equal_code, restrict_conditions};
use super::exclusion::Definitions;
use super::list_conflicts::MAX_PAIR_COUNT;
use super::policy_index::{Expression, Modules, PolicyIndex};
use crate::conflict::MAX_CONFLICT_COUNT;
use crate::source_diff::abbreviate_text;
use crate::{Conflict, Excerpt};
use foldhash::HashSet;
use itertools::Itertools;
use metaroute_policy::Sources;
use metaroute_policy::syntax::ast::ExprKind;

const MAX_CONDITION_BYTES: usize = 60;

#[derive(Clone, Copy)]
struct Branch<'a> {
    /// The name of the definition that has the branch.
    owner: &'a str,
    condition: Expression<'a>,
    action: Expression<'a>,
}

/// The effect of one side on a branch.
struct BranchEdit<'a> {
    index: usize,
    branch: Branch<'a>,
    /// Conditions that cover the routes that the side added to the branch.
    additions: Vec<String>,
    /// Conditions that cover the routes for which the side changed the action.
    targets: Vec<String>,
    /// Whether the side changed a definition or file that the branch uses.
    is_indirect: bool,
}

/// One side of a merge. Its edit is the change from the other side to the merged policy.
struct Side<'a> {
    own: &'a PolicyIndex<'a>,
    other: &'a PolicyIndex<'a>,
    change: PolicyChange<'a>,
}

/// `policies` are the local, the deployed and the merged one.
pub(super) fn find_shadowed_edits(policies: [&Sources; 3], definitions: &Definitions) -> Vec<Conflict> {
    let modules = Modules::parse(&policies);
    let [local, deployed, merged] = &policies.map(|policy| modules.build_index(policy));
    let sides = [(local, deployed), (deployed, local)].map(|(own, other)| Side {
        own,
        other,
        change: PolicyChange::compute(other, merged),
    });
    let chains = merged.list_names().flat_map(|name| {
        let expressions = merged.find_body(name).into_iter().flat_map(Expression::list_descendants);
        let chains = expressions.filter(|expression| matches!(expression.node.kind, ExprKind::If { .. }));
        chains.map(move |expression| list_chain(name, expression))
    });
    chains.filter_map(|chain| find_conflict(&chain, &sides, definitions)).dedup().take(MAX_CONFLICT_COUNT).collect()
}

fn list_branches<'a>(owner: &'a str, expression: Expression<'a>) -> impl Iterator<Item = Branch<'a>> {
    let rows = if let ExprKind::If { branches, .. } = &expression.node.kind { &branches[..] } else { &[] };
    rows.iter().map(move |(condition, action)| Branch {
        owner,
        condition: expression.with_node(condition),
        action: expression.with_node(action),
    })
}

/// Returns the branches of an `if`, followed by those of each `if` that its last `else` is or names.
fn list_chain<'a>(mut owner: &'a str, mut expression: Expression<'a>) -> Vec<Branch<'a>> {
    let (mut branches, mut visited) = (Vec::new(), HashSet::from_iter([owner]));
    loop {
        branches.extend(list_branches(owner, expression));
        match &expression.node.kind {
            ExprKind::If { otherwise, .. } => expression = expression.with_node(otherwise),
            ExprKind::Name(name) if visited.insert(name) => match expression.policy.find_body(name) {
                Some(body) => (owner, expression) = (name.as_str(), body),
                None => return branches,
            },
            _ => return branches,
        }
    }
}

/// Yields every branch in the definition `owner` of `policy`.
fn list_owned_branches<'a>(policy: &'a PolicyIndex<'a>, owner: &'a str) -> impl Iterator<Item = Branch<'a>> {
    let expressions = policy.find_body(owner).into_iter().flat_map(Expression::list_descendants);
    expressions.flat_map(move |expression| list_branches(owner, expression))
}

fn find_conflict<'a>(chain: &[Branch<'a>], sides: &[Side<'a>; 2], definitions: &Definitions) -> Option<Conflict> {
    // The merge of a list of branches has judged the edits within its text.
    let has_indirect_edit =
        || sides.iter().cartesian_product(chain).any(|(side, branch)| side.has_indirect_edit(branch));
    (chain.len() > 1 && (!chain.iter().map(|branch| branch.owner).all_equal() || has_indirect_edit())).then_some(())?;
    let [local_edits, deployed_edits] = sides.each_ref().map(|side| side.list_edits(chain));
    // A condition may come from either side, so a call is inlined only if both agree on its meaning.
    let inline_calls = |condition: &String| {
        let [local, deployed] = sides.each_ref().map(|side| side.own.inline_calls(condition));
        local.filter(|local| Some(local) == deployed.as_ref()).unwrap_or_else(|| condition.clone())
    };
    let are_exclusive = |conditions: [&String; 2]| {
        definitions.are_exclusive(conditions.map(String::clone))
            || definitions.are_exclusive(conditions.map(inline_calls))
    };
    let mut pair_count = 0;
    let (local, deployed) = local_edits.iter().cartesian_product(&deployed_edits).find(|&(local, deployed)| {
        metaroute_policy::poll_cancellation();
        let (earlier, later) = if local.index < deployed.index { (local, deployed) } else { (deployed, local) };
        earlier.index < later.index
            && (earlier.is_indirect || later.is_indirect || earlier.branch.owner != later.branch.owner)
            && !has_equal_code(earlier.branch.action, later.branch.action)
            && earlier.additions.iter().cartesian_product(&later.targets).any(|(addition, target)| {
                pair_count += 1;
                pair_count > MAX_PAIR_COUNT || !are_exclusive([addition, target])
            })
    })?;
    let file = local.branch.condition.file;
    let [local, deployed] =
        [(&sides[0], local), (&sides[1], deployed)].map(|(side, edit)| Some(side.describe_edit(edit, file)));
    Some(Conflict { file: file.to_owned(), local, deployed })
}

impl<'a> Side<'a> {
    fn has_indirect_edit(&self, branch: &Branch) -> bool {
        self.change.has_changed_reference(branch.condition) || self.change.has_changed_reference(branch.action)
    }

    fn list_edits(&self, chain: &[Branch<'a>]) -> Vec<BranchEdit<'a>> {
        let owners = chain.iter().map(|branch| branch.owner).dedup();
        let old_branches = owners.flat_map(|owner| list_owned_branches(self.other, owner));
        let old_by_condition = old_branches.into_group_map_by(|branch| branch.condition.format_code());
        let conditions = HashSet::from_iter(chain.iter().map(|branch| branch.condition.format_code()));
        let replaced = old_by_condition.iter().filter(|(code, _)| !conditions.contains(*code)).flat_map(|(_, old)| old);
        let replaced_by_action = replaced.into_group_map_by(|branch| branch.action.format_code());
        let find_edit = |(index, &branch): (usize, &Branch<'a>)| {
            let Branch { condition, action, .. } = branch;
            let equal_conditions = old_by_condition.get(&condition.format_code());
            let old_branches = match (equal_conditions, replaced_by_action.get(&action.format_code())) {
                (Some(old), _) => &old[..],
                (None, Some(old)) if old.len() == 1 => std::slice::from_ref(old[0]),
                _ => &[],
            };
            let list_all = || vec![condition.get_text().to_owned()];
            let additions = old_branches
                .first()
                .map_or_else(list_all, |old| self.change.list_additions(old.condition, condition, 0));
            let action_changes = (old_branches.iter().find(|old| has_equal_code(old.action, action)))
                .and_then(|old| self.change.compare_actions(old.action, action, 0));
            let targets = action_changes.map_or_else(list_all, |changes| {
                [additions.clone(), restrict_conditions(&changes, condition)].concat()
            });
            let is_indirect = self.has_indirect_edit(&branch);
            (!targets.is_empty()).then_some(BranchEdit { index, branch, additions, targets, is_indirect })
        };
        chain.iter().enumerate().filter_map(find_edit).collect()
    }

    /// The excerpt has a line number if this side has the branch in `file`.
    fn describe_edit(&self, BranchEdit { branch, targets, .. }: &BranchEdit<'a>, file: &str) -> Excerpt {
        let own = list_owned_branches(self.own, branch.owner).map(|own| own.condition);
        let own = own.filter(|own| own.file == file).find(|&own| has_equal_code(own, branch.condition));
        let [condition, action] =
            [branch.condition, branch.action].map(|part| abbreviate_text(part.get_text(), MAX_CONDITION_BYTES));
        let text = format!("if {condition} then {action}, edited for {}", targets.join(" or "));
        Excerpt {
            line: own.and_then(|own| Excerpt::from_offset(own.module_text, own.node.span.start as usize).line),
            ..Excerpt::from_text(&text.split_whitespace().join(" "))
        }
    }
}
