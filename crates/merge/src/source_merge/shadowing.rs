//! Finds a branch that takes the routes of the other side's edit, where one of the edits is outside the text of its `if` or
//! reorders it.

use super::branches::{Branch, list_branches, list_default_branches, list_owned_branches, list_steps};
use super::condition_changes::{PolicyChange, has_equal_code, restrict_conditions};
use super::exclusion::Definitions;
use super::expansion::{inline_changed_calls, qualify_paths};
use super::list_conflicts::MAX_PAIR_COUNT;
use super::policy_index::{Expression, Modules, PolicyIndex, list_code};
use super::reordering::OldOrder;
use crate::conflict::MAX_CONFLICT_COUNT;
use crate::source_diff::abbreviate_text;
use crate::{Conflict, Excerpt};
use itertools::Itertools;
use metaroute_policy::Sources;
use metaroute_policy::syntax::ast::{Expr, ExprKind};
use std::collections::{HashMap, HashSet};
use std::rc::Rc;

const MAX_CONDITION_BYTES: usize = 60;

/// The effect of one side on a branch.
struct BranchEdit<'a> {
    index: usize,
    branch: Branch<'a>,
    /// Conditions that cover the routes that the side added to the branch.
    additions: Vec<String>,
    /// Conditions that cover the routes for which the side changed the action.
    targets: Vec<String>,
    /// Whether the comparison of the actions reached a limit, so that `targets` may omit a test of any attribute.
    is_truncated: bool,
    /// Whether the side may have changed a definition, file or argument that the branch uses, or has moved it.
    is_indirect: bool,
    /// Whether the side added the whole `if`, as a new call does.
    is_in_new_if: bool,
    /// Whether a row of a `match` in the last `else` leads to the branch.
    is_in_row: bool,
}

/// The branches of one definition before the edit of a side.
struct OldBranches<'a> {
    by_key: HashMap<String, Vec<Branch<'a>>>,
    /// Those whose key the merged definition lacks.
    replaced_by_action: HashMap<String, Vec<Branch<'a>>>,
    /// The branches of the merged definition.
    new_by_key: HashMap<String, Vec<Branch<'a>>>,
    /// Whether the merged definition has each old `if`, with the same conditions.
    keeps_conditions: bool,
    has_equal_if_count: bool,
}

/// One side of a merge. Its edit is the change from `other` to `merged`, which have their changed calls inlined.
struct Side<'a> {
    own: &'a PolicyIndex<'a>,
    other: &'a PolicyIndex<'a>,
    merged: &'a PolicyIndex<'a>,
    change: &'a PolicyChange<'a>,
    /// By the name of the definition. It is filled on demand.
    old_branches: HashMap<&'a str, OldBranches<'a>>,
    /// By the `if` in `merged`. It is filled on demand.
    old_orders: HashMap<*const Expr, Rc<OldOrder>>,
    /// The keys of the conditions in `other` that are in a definition with parameters and use none of them.
    fixed_keys: HashSet<String>,
}

/// `policies` are the local, the deployed and the merged one. `definitions` are those of the first two.
pub(super) fn find_shadowed_edits(
    policies: [&Sources; 3],
    modules: &Modules,
    definitions: &Definitions,
) -> Vec<Conflict> {
    match &qualify_paths(policies) {
        Some(qualified @ [local, deployed, _]) => search_policies(
            qualified.each_ref(),
            &Modules::parse(&qualified.each_ref()),
            &Definitions::new([local, deployed]),
        ),
        None => search_policies(policies, modules, definitions),
    }
}

fn search_policies(policies: [&Sources; 3], modules: &Modules, definitions: &Definitions) -> Vec<Conflict> {
    let indexes @ [local, deployed, merged] = &policies.map(|policy| modules.build_index(policy));
    let changes = [deployed, local].map(|other| PolicyChange::compute(other, merged));
    let is_changed = |name: &str| changes.iter().any(|change| change.is_changed(name));
    let Some(bodies) = inline_changed_calls(indexes.each_ref(), is_changed) else {
        return vec![Conflict::describe_file(&policies[0].root, "the edits affect too many calls to be compared")];
    };
    let expanded @ [.., merged] = &[0, 1, 2].map(|index| indexes[index].with_bodies(&bodies[index]));
    let mut sides = [0, 1].map(|index| Side {
        own: &indexes[index],
        other: &expanded[1 - index],
        merged,
        change: &changes[index],
        old_branches: HashMap::new(),
        old_orders: HashMap::new(),
        fixed_keys: list_fixed_keys(&indexes[1 - index]),
    });
    let owners = merged.list_names().filter(|name| changes.iter().all(|change| change.is_changed(name)));
    let parents = owners.flat_map(|owner| {
        merged.find_body(owner).into_iter().flat_map(Expression::list_descendants).map(move |parent| (owner, parent))
    });
    let conflicts = parents.filter_map(|(owner, parent)| {
        let branches = list_branches(owner, parent).collect_vec();
        find_conflict(&branches, &list_default_branches(owner, parent, is_changed), &mut sides, definitions)
            .or_else(|| branches.iter().find_map(|branch| find_narrowed_condition(branch, &mut sides, definitions)))
    });
    conflicts.dedup().take(MAX_CONFLICT_COUNT).collect()
}

fn list_fixed_keys<'a>(policy: &'a PolicyIndex<'a>) -> HashSet<String> {
    let mut keys = HashSet::new();
    for name in policy.list_names() {
        let parameters = policy.list_parameters(name);
        if !parameters.is_empty() {
            let is_fixed = |branch: &Branch| !branch.condition.list_references().any(|name| parameters.contains(&name));
            keys.extend(list_owned_branches(policy, name).filter(is_fixed).map(|branch| branch.format_key()));
        }
    }
    keys
}

/// Whether both `conditions` name one attribute, such as `router.name`.
fn has_common_attribute(conditions: [&str; 2]) -> bool {
    let [left, right] = conditions.map(|condition| {
        let fields = list_code(condition).tuple_windows().filter(|(_, dot, _)| *dot == ".");
        fields.map(|(scope, _, name)| format!("{scope}.{name}").to_lowercase()).collect::<HashSet<_>>()
    });
    !left.is_disjoint(&right)
}

fn has_prefix_test(condition: &str) -> bool {
    list_code(condition).any(|token| token.eq_ignore_ascii_case("prefix"))
}

fn are_exclusive(conditions: [&String; 2], policies: [&PolicyIndex; 2], definitions: &Definitions) -> bool {
    let inline_calls = |condition: &String| PolicyIndex::inline_unambiguous_calls(policies, condition);
    definitions.are_exclusive(conditions.map(String::clone)) || definitions.are_exclusive(conditions.map(inline_calls))
}

/// Finds whether one side removes routes from the condition of `branch`, and the other edits its action for those routes.
/// Both must select them by `prefix` or by one attribute. Any other edit still applies to the remaining routes.
fn find_narrowed_condition<'a>(
    branch: &Branch<'a>,
    sides: &mut [Side<'a>; 2],
    definitions: &Definitions,
) -> Option<Conflict> {
    (branch.get_subject().is_none() && sides.iter().any(|side| side.has_indirect_edit(branch))).then_some(())?;
    let predecessors = sides.each_mut().map(|side| side.load_old_branches(branch.owner).list_predecessors(branch));
    [(0, 1), (1, 0)].into_iter().find_map(|(remover, editor)| {
        let is_unchanged =
            |side: usize, old, new| has_equal_code(old, new) && !sides[side].change.has_changed_reference(new);
        let old_condition = predecessors[remover].first()?.condition;
        if is_unchanged(remover, old_condition, branch.condition)
            || predecessors[editor].iter().any(|old| is_unchanged(editor, old.action, branch.action))
        {
            return None;
        }
        let (targets, is_truncated) = sides[editor].compare_actions(&predecessors[editor], branch.action, true);
        let targets = if is_truncated { vec!["true".to_owned()] } else { targets? };
        let removals = sides[remover].change.list_additions(branch.condition, old_condition, 0);
        let has_common_routes = |(count, (removal, target)): (usize, (&String, &String))| {
            let conditions = [&*format!("{removal} and {}", branch.condition.get_text()), target];
            (is_truncated || conditions.into_iter().all(has_prefix_test) || has_common_attribute(conditions))
                && (count >= MAX_PAIR_COUNT
                    || !are_exclusive([removal, target], sides.each_ref().map(|side| side.own), definitions))
        };
        removals.iter().cartesian_product(&targets).enumerate().any(has_common_routes).then(|| {
            let file = branch.condition.file;
            let [local, deployed] = [0, 1].map(|side| {
                Some(sides[side].describe_edit(branch, if side == remover { &removals } else { &targets }, file))
            });
            Conflict { file: file.to_owned(), local, deployed }
        })
    })
}

/// Searches the `branches` of one `if` or `match`, which precede `default_branches`.
fn find_conflict<'a>(
    branches: &[Branch<'a>],
    default_branches: &[(Branch<'a>, Vec<Branch<'a>>)],
    sides: &mut [Side<'a>; 2],
    definitions: &Definitions,
) -> Option<Conflict> {
    // Rows exclude each other, and the merge of a list of branches has judged the edits within its text.
    let is_if = branches.first()?.get_subject().is_none();
    let old_orders =
        sides.each_mut().map(|side| (is_if && branches.len() > 1).then(|| side.load_old_order(&branches[0])));
    let is_reordered = old_orders.iter().flatten().any(|order| order.has_inversion);
    let has_indirect_edit =
        || sides.iter().cartesian_product(branches).any(|(side, branch)| side.has_indirect_edit(branch));
    (!default_branches.is_empty() || is_reordered || (is_if && branches.len() > 1 && has_indirect_edit()))
        .then_some(())?;
    let policies = sides.each_ref().map(|side| side.own);
    let are_exclusive = |conditions: [&String; 2]| are_exclusive(conditions, policies, definitions);
    let mut inversion_count = 0;
    let mut can_overlap = |conditions: [&String; 2]| {
        inversion_count += 1;
        (inversion_count <= MAX_PAIR_COUNT).then(|| !are_exclusive(conditions))
    };
    let mut edits = sides.each_mut().map(|side| {
        branches
            .iter()
            .enumerate()
            .filter_map(|(index, &branch)| side.find_edit(index, branch, &[], &mut can_overlap))
            .collect_vec()
    });
    let has_additions = edits.each_ref().map(|edits| edits.iter().any(|edit| !edit.additions.is_empty()));
    for index in (0..2).filter(|index| has_additions[1 - index]) {
        let find_edit =
            |(branch, rows): &(_, Vec<_>)| sides[index].find_edit(branches.len(), *branch, rows, &mut can_overlap);
        edits[index].extend(default_branches.iter().filter_map(find_edit));
    }
    let mut pair_count = 0;
    let (local, deployed) = edits[0].iter().cartesian_product(&edits[1]).find(|&(local, deployed)| {
        metaroute_policy::poll_cancellation();
        let (earlier, later) = if local.index < deployed.index { (local, deployed) } else { (deployed, local) };
        // No route reached a new `if` before, and the author of a new call chose only its arguments.
        let is_new_call = || {
            let fixed_keys = &sides[usize::from(local.index < deployed.index)].fixed_keys;
            earlier.is_in_new_if || (later.is_in_new_if && fixed_keys.contains(&later.branch.format_key()))
        };
        let is_default = later.index == branches.len();
        // A `prohibit` before a table or a call is a filter for all its rules, as `deny` is.
        let is_common_filter = is_default
            && earlier.branch.action.get_text().eq_ignore_ascii_case("prohibit")
            && (later.is_in_row || sides[0].merged.has_inlined_calls(earlier.branch.owner));
        let is_moved = (old_orders[usize::from(local.index > deployed.index)].as_ref())
            .is_some_and(|order| order.is_moved_before(earlier.index, later.index));
        let condition = is_moved.then(|| earlier.branch.format_condition());
        let additions = if is_moved { condition.as_slice() } else { &earlier.additions };
        earlier.index < later.index
            && (is_default || is_moved || (is_if && (earlier.is_indirect || later.is_indirect) && !is_new_call()))
            && !has_equal_code(earlier.branch.action, later.branch.action)
            && !(is_default && list_steps(earlier.branch.action).any(|step| has_equal_code(step, later.branch.parent)))
            && (additions.iter().cartesian_product(&later.targets))
                .filter(|(addition, target)| {
                    (later.is_truncated || earlier.branch.is_comparable(target))
                        && later.branch.is_comparable(addition)
                        && (later.is_truncated
                            || has_prefix_test(target)
                            || (!is_common_filter && (!later.is_in_row || has_common_attribute([addition, target]))))
                })
                .any(|(addition, target)| {
                    pair_count += 1;
                    pair_count > MAX_PAIR_COUNT || !are_exclusive([addition, target])
                })
    })?;
    let file = local.branch.condition.file;
    let [local, deployed] = [(&sides[0], local), (&sides[1], deployed)]
        .map(|(side, edit)| Some(side.describe_edit(&edit.branch, &edit.targets, file)));
    Some(Conflict { file: file.to_owned(), local, deployed })
}

impl<'a> OldBranches<'a> {
    fn build(owner: &'a str, old: &'a PolicyIndex<'a>, new: &'a PolicyIndex<'a>) -> Self {
        let by_key = list_owned_branches(old, owner).into_group_map_by(Branch::format_key);
        let new_by_key = list_owned_branches(new, owner).into_group_map_by(Branch::format_key);
        let replaced = by_key.iter().filter(|(key, _)| !new_by_key.contains_key(*key)).flat_map(|(_, old)| old);
        let replaced_by_action = replaced.copied().into_group_map_by(|branch| branch.action.format_code());
        let [old_ifs, new_ifs] = [old, new].map(|policy| {
            let parents = policy.find_body(owner).into_iter().flat_map(Expression::list_descendants);
            let ifs = parents.filter(|parent| matches!(parent.node.kind, ExprKind::If { .. }));
            ifs.counts_by(|parent| list_branches(owner, parent).map(|branch| branch.format_key()).collect_vec())
        });
        let keeps_conditions = old_ifs.iter().all(|(keys, count)| new_ifs.get(keys) >= Some(count));
        let has_equal_if_count = old_ifs.values().sum::<usize>() == new_ifs.values().sum::<usize>();
        Self { by_key, replaced_by_action, new_by_key, keeps_conditions, has_equal_if_count }
    }

    /// As [`Self::list_predecessors`], but tells the uses of one condition apart: by an unchanged `if`, or else by their order.
    /// `equal_parents` caches which old `if` equals that of `branch`.
    fn list_old_uses(&self, branch: &Branch, equal_parents: &mut HashMap<*const Expr, bool>) -> Vec<Branch<'a>> {
        let key = branch.format_key();
        let Some(old) = self.by_key.get(&key) else { return self.list_predecessors(branch) };
        if old.len() == 1 {
            return old.clone();
        }
        let new = Some(&self.new_by_key[&key]).filter(|new| new.len() == old.len());
        let index =
            new.and_then(|new| new.iter().position(|new| std::ptr::eq(new.condition.node, branch.condition.node)));
        let corresponding = index.map(|index| &old[index]);
        let unchanged = corresponding.into_iter().chain(old).find(|old| {
            *equal_parents.entry(old.parent.node).or_insert_with(|| has_equal_code(old.parent, branch.parent))
        });
        unchanged.or(corresponding).map_or_else(|| old.clone(), |old| vec![*old])
    }

    /// Lists the old branches of which `branch` may be an edit. They have equal conditions.
    fn list_predecessors(&self, branch: &Branch) -> Vec<Branch<'a>> {
        let key = branch.format_key();
        if let Some(old) = self.by_key.get(&key) {
            // A further use of a condition is new, so only an unchanged `if` had it before.
            let has_new_use = self.new_by_key[&key].len() > old.len();
            return old
                .iter()
                .filter(|old| !has_new_use || has_equal_code(old.parent, branch.parent))
                .copied()
                .collect();
        }
        let replaced = self.replaced_by_action.get(&branch.action.format_code()).into_iter().flatten();
        let candidates = replaced.filter(|old| old.get_subject().or(branch.get_subject()).is_none());
        // The calls of one definition have equal actions. An edited list still starts or ends as it did.
        let count_common_bytes = |old: &Branch| {
            let [old, new] = [old, branch].map(|branch| branch.condition.get_text().bytes());
            let is_equal = |(left, right): &(u8, u8)| left == right;
            old.clone().zip(new.clone()).take_while(is_equal).count()
                + old.rev().zip(new.rev()).take_while(is_equal).count()
        };
        candidates.copied().max_set_by_key(count_common_bytes).into_iter().exactly_one().into_iter().collect()
    }
}

impl<'a> Side<'a> {
    fn has_indirect_edit(&self, branch: &Branch) -> bool {
        self.merged.has_inlined_calls(branch.owner)
            || self.change.has_changed_reference(branch.condition)
            || self.change.has_changed_reference(branch.action)
    }

    fn load_old_branches(&mut self, owner: &'a str) -> &OldBranches<'a> {
        self.old_branches.entry(owner).or_insert_with(|| OldBranches::build(owner, self.other, self.merged))
    }

    /// Returns the old order of the `if` that has `branch`.
    fn load_old_order(&mut self, &Branch { owner, parent, .. }: &Branch<'a>) -> Rc<OldOrder> {
        if let Some(order) = self.old_orders.get(&std::ptr::from_ref(parent.node)) {
            return order.clone();
        }
        let old_branches = self.load_old_branches(owner);
        // If every old `if` remains, any other is new, whatever its order.
        let branches =
            list_branches(owner, parent).filter(|_| !old_branches.keeps_conditions || old_branches.has_equal_if_count);
        let mut equal_parents = HashMap::new();
        let old_uses = branches.map(|branch| old_branches.list_old_uses(&branch, &mut equal_parents));
        let order = Rc::new(OldOrder::from_predecessors(old_uses));
        self.old_orders.insert(parent.node, order.clone());
        order
    }

    /// Returns conditions that cover the routes that `branch` takes from those that this side moved it before. `can_overlap`
    /// compares two conditions, and returns `None` once it has compared too many.
    fn list_moved_routes(
        &mut self,
        branch: &Branch<'a>,
        can_overlap: &mut impl FnMut([&String; 2]) -> Option<bool>,
    ) -> Vec<String> {
        let order = branch.get_subject().is_none().then(|| self.load_old_order(branch));
        let Some(order) = order.filter(|order| order.has_inversion) else { return Vec::new() };
        let (text, mut conditions) = (branch.format_condition(), Vec::new());
        let mut siblings = list_branches(branch.owner, branch.parent).enumerate();
        let Some((index, _)) =
            siblings.find(|(_, sibling)| std::ptr::eq(sibling.condition.node, branch.condition.node))
        else {
            return Vec::new();
        };
        for (later_index, later) in siblings {
            if order.is_moved_before(index, later_index) && !has_equal_code(branch.action, later.action) {
                let condition = later.format_condition();
                let Some(overlaps) = can_overlap([&text, &condition]) else { return vec![text] };
                conditions.extend(overlaps.then_some(condition));
            }
        }
        restrict_conditions(&conditions, &text)
    }

    /// Only the routes that match all of `rows` reach `branch`. See [`Self::list_moved_routes`] for `can_overlap`.
    fn find_edit(
        &mut self,
        index: usize,
        branch: Branch<'a>,
        rows: &[Branch],
        can_overlap: &mut impl FnMut([&String; 2]) -> Option<bool>,
    ) -> Option<BranchEdit<'a>> {
        metaroute_policy::poll_cancellation();
        let Branch { owner, condition, action, .. } = branch;
        let old_branches = self.load_old_branches(owner);
        let (predecessors, text) = (old_branches.list_predecessors(&branch), branch.format_condition());
        let is_in_new_if =
            predecessors.is_empty() && old_branches.keeps_conditions && self.merged.has_inlined_calls(owner);
        let additions = match predecessors.first() {
            Some(old) if branch.get_subject().is_none() => self.change.list_additions(old.condition, condition, 0),
            Some(_) if !self.change.has_changed_reference(condition) => Vec::new(),
            _ => vec![text.clone()],
        };
        let moved_routes = self.list_moved_routes(&branch, can_overlap);
        let is_indirect = self.has_indirect_edit(&branch) || !moved_routes.is_empty();
        let (changes, is_truncated) = self.compare_actions(&predecessors, action, false);
        let mut targets = match changes {
            Some(changes) => [additions.clone(), restrict_conditions(&changes, &text), moved_routes].concat(),
            None => vec![text],
        };
        for row in rows {
            targets = restrict_conditions(&targets, &row.format_condition());
        }
        (!targets.is_empty()).then_some(BranchEdit {
            index,
            branch,
            additions,
            targets,
            is_truncated,
            is_indirect,
            is_in_new_if,
            is_in_row: !rows.is_empty(),
        })
    }

    /// See [`PolicyChange::compare_actions`] and [`PolicyChange::detect_truncation`].
    fn compare_actions(
        &self,
        predecessors: &[Branch<'a>],
        action: Expression<'a>,
        is_exhaustive: bool,
    ) -> (Option<Vec<String>>, bool) {
        let old = (predecessors.iter().find(|old| has_equal_code(old.action, action)))
            .or(predecessors.iter().exactly_one().ok());
        self.change.detect_truncation(|| self.change.compare_actions(old?.action, action, is_exhaustive, 0))
    }

    /// The excerpt has a line number if this side has the branch in `file`.
    fn describe_edit(&self, branch: &Branch<'a>, targets: &[String], file: &str) -> Excerpt {
        let own = list_owned_branches(self.own, branch.owner).map(|own| own.condition);
        let own = own.filter(|own| own.file == file).find(|&own| has_equal_code(own, branch.condition));
        let [condition, action] = [&branch.format_condition(), branch.action.get_text()]
            .map(|text| abbreviate_text(text, MAX_CONDITION_BYTES));
        let text = format!("if {condition} then {action}, edited for {}", targets.join(" or ")).replace("(\"/", "(\"");
        Excerpt {
            line: own.and_then(|own| Excerpt::from_offset(own.module_text, own.node.span.start as usize).line),
            ..Excerpt::from_text(&text.split_whitespace().join(" "))
        }
    }
}
