//! Which routes an edit adds to a condition, through definitions and prefix files too. A doubt enlarges the answer.

use super::branches::{find_default_action, list_branches, list_steps};
use super::policy_index::{Expression, ParsedExpression, PolicyIndex, list_code};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_policy::DataFile;
use metaroute_policy::syntax::ast::ExprKind;
use metaroute_policy::syntax::parse_prefix_file;
use std::cell::Cell;
use std::collections::BTreeMap;

/// Beyond either limit, a condition counts as new as a whole, and an action as changed for routes of any kind.
const MAX_DEPTH: usize = 32;
const MAX_STEP_COUNT: usize = 10_000;
/// More changes within one branch are joined into one condition.
const MAX_SEPARATE_CONDITION_COUNT: usize = 64;

/// The difference between two versions of a policy.
pub(super) struct PolicyChange<'a> {
    /// The definitions and prefix files that differ, and the definitions that use them.
    changed_names: HashSet<&'a str>,
    step_count: Cell<usize>,
    /// Whether a comparison has reached a limit since the start of [`Self::detect_truncation`].
    is_truncated: Cell<bool>,
}

/// The value of an entry of a list, and whatever else determines which routes it matches.
type Entry = (String, String);

impl<'a> PolicyChange<'a> {
    pub(super) fn compute(old: &'a PolicyIndex<'a>, new: &'a PolicyIndex<'a>) -> Self {
        let (mut users, mut pending) = (HashMap::<_, HashSet<_>>::default(), Vec::new());
        for (name, body) in new.list_names().filter_map(|name| Some((name, new.find_body(name)?))) {
            body.list_references().for_each(|reference| _ = users.entry(reference).or_default().insert(name));
            let is_equal = old.find_body(name).is_some_and(|old_body| has_equal_code(old_body, body));
            pending.extend((!is_equal || old.list_parameters(name) != new.list_parameters(name)).then_some(name));
        }
        pending.extend(users.keys().filter(|name| old.find_files(name).ne(new.find_files(name))));
        let mut changed_names = HashSet::default();
        while let Some(name) = pending.pop() {
            changed_names.insert(name);
            pending.extend(users.remove(name).into_iter().flatten());
        }
        Self { changed_names, step_count: Cell::new(0), is_truncated: Cell::new(false) }
    }

    pub(super) fn is_changed(&self, name: &str) -> bool {
        self.changed_names.contains(name)
    }

    pub(super) fn has_changed_reference(&self, expression: Expression) -> bool {
        expression.list_references().any(|name| self.is_changed(name))
    }

    fn take_step(&self, depth: usize) -> Option<()> {
        metaroute_policy::poll_cancellation();
        let is_allowed = depth < MAX_DEPTH && self.step_count.replace(self.step_count.get() + 1) < MAX_STEP_COUNT;
        self.is_truncated.update(|is_truncated| is_truncated || !is_allowed);
        is_allowed.then_some(())
    }

    /// Returns the result of `compare`, and whether it reached a limit. Its conditions then omit the tests beyond that limit.
    pub(super) fn detect_truncation<T>(&self, compare: impl FnOnce() -> T) -> (T, bool) {
        self.is_truncated.set(false);
        (compare(), self.is_truncated.get())
    }

    /// Parses the inlined `call`. A call of a definition that is too large for that truncates the comparison.
    fn parse_inlined_call(&self, call: Expression) -> Option<ParsedExpression> {
        let body = call.inline_call().and_then(|text| ParsedExpression::parse(&text));
        let has_definition =
            matches!(&call.node.kind, ExprKind::Call(node) if call.policy.find_body(&node.callee.text).is_some());
        self.is_truncated.update(|is_truncated| is_truncated || (has_definition && body.is_none()));
        body
    }

    /// Applies `compare` to the inlined `calls`.
    fn compare_calls(
        &self,
        calls: [Expression; 2],
        compare: impl FnOnce(Expression, Expression) -> Option<Vec<String>>,
    ) -> Option<Vec<String>> {
        let [old, new] = calls.map(|call| self.parse_inlined_call(call));
        compare(old?.to_expression(calls[0].policy), new?.to_expression(calls[1].policy))
    }

    /// Returns conditions that together hold for every route that satisfies `new` and not `old`.
    pub(super) fn list_additions(&self, old: Expression, new: Expression, depth: usize) -> Vec<String> {
        if has_equal_code(old, new) && !self.has_changed_reference(new) {
            return Vec::new();
        }
        self.compare_conditions(old, new, depth + 1).unwrap_or_else(|| vec![new.get_text().to_owned()])
    }

    /// Returns `None` if the structures of `old` and `new` differ.
    fn compare_conditions<'e>(&self, old: Expression<'e>, new: Expression<'e>, depth: usize) -> Option<Vec<String>> {
        self.take_step(depth)?;
        let compare_nodes =
            |old_node, new_node| self.list_additions(old.with_node(old_node), new.with_node(new_node), depth);
        Some(match (&old.node.kind, &new.node.kind) {
            (ExprKind::Or(_), _) | (_, ExprKind::Or(_)) => self.compare_alternatives([old, new], depth),
            (ExprKind::Name(old_name), ExprKind::Name(name)) if old_name == name => {
                self.list_additions(old.policy.find_body(name)?, new.policy.find_body(name)?, depth)
            }
            (ExprKind::Call(_), ExprKind::Call(_)) => {
                self.compare_calls([old, new], |old, new| Some(self.list_additions(old, new, depth)))?
            }
            (ExprKind::Not(old_operand), ExprKind::Not(operand)) => {
                self.list_additions(new.with_node(operand), old.with_node(old_operand), depth)
            }
            (_, ExprKind::And(operands)) => {
                let old_operands = match &old.node.kind {
                    ExprKind::And(old_operands) => old_operands.iter().collect(),
                    _ => vec![old.node],
                };
                let mut additions = Vec::new();
                for (index, &old_operand) in old_operands.iter().enumerate() {
                    // An added operand adds no route.
                    let is_equal = |operand: &&'e _| has_equal_code(old.with_node(old_operand), new.with_node(operand));
                    let operand = match operands.len() == old_operands.len() {
                        true => &operands[index],
                        false => self.take_step(depth).and_then(|()| operands.iter().find(is_equal))?,
                    };
                    additions.extend(compare_nodes(old_operand, operand));
                }
                restrict_conditions(&additions, new.get_text())
            }
            (ExprKind::In(old_subject, old_list), ExprKind::In(subject, list))
                if has_equal_code(old.with_node(old_subject), new.with_node(subject))
                    && !self.has_changed_reference(new.with_node(subject)) =>
            {
                let lists = [old.with_node(old_list), new.with_node(list)];
                let [old_references, references] = lists.map(|list| self.list_unchanged_references(list));
                let common_references = &old_references & &references;
                let [old_entries, entries] = lists.map(|list| self.list_entries(list, &common_references, depth));
                let (old_entries, entries) = (HashSet::from_iter(old_entries?), entries?);
                let added =
                    entries.iter().filter(|entry| !old_entries.contains(*entry)).map(|(value, _)| value).join(", ");
                Vec::from_iter(
                    (!added.is_empty()).then(|| format!("{} in [{added}]", new.with_node(subject).get_text())),
                )
            }
            _ => return None,
        })
    }

    /// Compares each operand with an equal old one, or else with a removed one that differs only within brackets.
    fn compare_alternatives(&self, conditions: [Expression; 2], depth: usize) -> Vec<String> {
        let [old, new] = conditions.map(|condition| match &condition.node.kind {
            ExprKind::Or(operands) => operands.iter().map(|operand| condition.with_node(operand)).collect(),
            _ => vec![condition],
        });
        let [old_by_code, new_by_code] = [&old, &new]
            .map(|operands| HashMap::from_iter(operands.iter().map(|operand| (operand.format_code(), operand))));
        let format_key = |operand: &Expression| operand.format_code().split(['[', ']']).step_by(2).join("[]");
        let removed = old.iter().filter(|operand| !new_by_code.contains_key(&operand.format_code()));
        let removed_by_key = HashMap::from_iter(removed.map(|operand| (format_key(operand), operand)));
        let compare_operand = |operand: &Expression| match old_by_code
            .get(&operand.format_code())
            .or_else(|| removed_by_key.get(&format_key(operand)))
        {
            Some(&&old_operand) => self.list_additions(old_operand, *operand, depth),
            None => vec![operand.get_text().to_owned()],
        };
        new.iter().flat_map(compare_operand).collect()
    }

    /// Returns conditions that together hold for every route on which the actions `old` and `new` differ, or `None` if
    /// that may be any route. With `is_exhaustive`, a change for any route is the condition `true`, and hides no other.
    pub(super) fn compare_actions<'e>(
        &self,
        old: Expression<'e>,
        new: Expression<'e>,
        is_exhaustive: bool,
        depth: usize,
    ) -> Option<Vec<String>> {
        if has_equal_code(old, new) && !self.has_changed_reference(new) {
            return Some(Vec::new());
        }
        self.take_step(depth)?;
        let depth = depth + 1;
        let compare_nodes = |old_node, new_node| {
            self.compare_actions(old.with_node(old_node), new.with_node(new_node), is_exhaustive, depth)
                .or_else(|| is_exhaustive.then(|| vec!["true".to_owned()]))
        };
        let restrict_changes = if is_exhaustive { restrict_each_condition } else { restrict_conditions };
        match (&old.node.kind, &new.node.kind) {
            (ExprKind::Name(old_name), ExprKind::Name(name)) if old_name == name => {
                self.compare_actions(old.policy.find_body(name)?, new.policy.find_body(name)?, is_exhaustive, depth)
            }
            (ExprKind::Call(_), ExprKind::Call(_)) => {
                self.compare_calls([old, new], |old, new| self.compare_actions(old, new, is_exhaustive, depth))
            }
            (ExprKind::Do(old_actions), ExprKind::Do(actions)) if old_actions.len() == actions.len() => {
                let changes = old_actions.iter().zip(actions.iter()).map(|(old, new)| compare_nodes(old, new));
                changes.collect::<Option<Vec<_>>>().map(itertools::concat)
            }
            (_, ExprKind::Name(_) | ExprKind::Do(_) | ExprKind::Call(_))
                if is_exhaustive && find_default_action(old).is_some_and(|default| has_equal_code(default, new)) =>
            {
                compare_nodes(find_default_action(old)?.node, new.node)
            }
            (_, ExprKind::Name(name)) if is_exhaustive && new.policy.find_body(name).is_some() => {
                self.compare_actions(old, new.policy.find_body(name)?, is_exhaustive, depth)
            }
            (_, ExprKind::Do(_)) if is_exhaustive => self.compare_steps(old, new, depth),
            (_, ExprKind::Call(_)) if is_exhaustive && list_steps(old).nth(1).is_some() => {
                self.compare_steps(old, new, depth)
            }
            (_, ExprKind::Call(_)) if is_exhaustive => {
                let body = self.parse_inlined_call(new)?;
                self.compare_actions(old, body.to_expression(new.policy), is_exhaustive, depth)
            }
            (_, ExprKind::If { .. } | ExprKind::Match { .. }) if is_exhaustive && !has_equal_selector(old, new) => {
                self.compare_new_conditional(old, new, depth)
            }
            (
                ExprKind::If { branches: old_branches, otherwise: old_otherwise },
                ExprKind::If { branches, otherwise },
            ) if old_branches.len() == branches.len() => {
                let mut changes = compare_nodes(old_otherwise, otherwise)?;
                for (old_branch, branch) in old_branches.iter().zip(branches.iter()) {
                    let (old_condition, condition) = (old.with_node(&old_branch.0), new.with_node(&branch.0));
                    changes.extend(self.list_additions(old_condition, condition, depth));
                    changes.extend(self.list_additions(condition, old_condition, depth));
                    match compare_nodes(&old_branch.1, &branch.1) {
                        Some(action_changes) => changes.extend(restrict_changes(&action_changes, condition.get_text())),
                        None => changes.push(condition.get_text().to_owned()),
                    }
                }
                Some(changes)
            }
            (ExprKind::If { .. }, _) if is_exhaustive => {
                let [(old_branches, old_otherwise), (branches, otherwise)] =
                    [old, new].map(|action| match &action.node.kind {
                        ExprKind::If { branches, otherwise } => (&branches[..], &**otherwise),
                        _ => (&[][..], action.node),
                    });
                let mut old_by_code = BTreeMap::from_iter(
                    old_branches.iter().map(|branch| (old.with_node(&branch.0).format_code(), branch)),
                );
                let mut changes = compare_nodes(old_otherwise, otherwise)?;
                for (condition, action) in branches {
                    let condition = new.with_node(condition);
                    let Some((old_condition, old_action)) = old_by_code.remove(&condition.format_code()) else {
                        let actions = [old.with_node(old_otherwise), new.with_node(action)];
                        changes.extend(self.compare_new_branch(actions, condition.get_text(), depth));
                        continue;
                    };
                    changes.extend(self.list_additions(old.with_node(old_condition), condition, depth));
                    changes.extend(restrict_changes(&compare_nodes(old_action, action)?, condition.get_text()));
                }
                Some(changes)
            }
            (ExprKind::Match { subject: old_subject, arms: old_rows }, ExprKind::Match { subject, arms: rows }) => {
                let subject = new.with_node(subject);
                (has_equal_code(old.with_node(old_subject), subject) && !self.has_changed_reference(subject))
                    .then_some(())?;
                let mut old_actions = BTreeMap::from_iter(
                    old_rows.iter().map(|(pattern, action)| (old.with_node(pattern).format_code(), action)),
                );
                let format_condition = |pattern: &str| format!("{} == {pattern}", subject.get_text());
                let (mut changes, old_default) = (Vec::new(), find_default_action(old).unwrap_or(old));
                for (pattern, action) in rows.iter() {
                    (!self.has_changed_reference(new.with_node(pattern))).then_some(())?;
                    let pattern = new.with_node(pattern).format_code();
                    if is_exhaustive && pattern != "_" && !old_actions.contains_key(&pattern) {
                        let actions = [old_default, new.with_node(action)];
                        changes.extend(self.compare_new_branch(actions, &format_condition(&pattern), depth));
                        continue;
                    }
                    match old_actions.remove(&pattern).and_then(|old_action| compare_nodes(old_action, action)) {
                        action_changes if pattern == "_" => changes.extend(action_changes?),
                        Some(action_changes) => {
                            changes.extend(restrict_changes(&action_changes, &format_condition(&pattern)))
                        }
                        None => changes.push(format_condition(&pattern)),
                    }
                }
                changes.extend(
                    old_actions.keys().filter(|pattern| *pattern != "_").map(|pattern| format_condition(pattern)),
                );
                Some(changes)
            }
            _ => None,
        }
    }

    /// The exhaustive form of [`Self::compare_actions`].
    fn list_action_changes(&self, old: Expression, new: Expression, depth: usize) -> Vec<String> {
        self.compare_actions(old, new, true, depth).unwrap_or_else(|| vec!["true".to_owned()])
    }

    /// Returns the `condition` of a new branch, and those of the branches that its action `new` adds to the `old` default action.
    fn compare_new_branch(&self, [old, new]: [Expression; 2], condition: &str, depth: usize) -> Vec<String> {
        let can_branch = |step: Expression| {
            matches!(step.node.kind, ExprKind::If { .. } | ExprKind::Match { .. } | ExprKind::Call(_))
        };
        let mut nested =
            if list_steps(new).any(can_branch) { self.list_action_changes(old, new, depth) } else { Vec::new() };
        nested.retain(|change| change != "true");
        [vec![condition.to_owned()], restrict_each_condition(&nested, condition)].concat()
    }

    /// Compares the `if` or `match` `new` with the step of `old` that it is an edit of. With no such step, all its branches are new.
    fn compare_new_conditional(&self, old: Expression, new: Expression, depth: usize) -> Option<Vec<String>> {
        let (keys, default) = (list_condition_keys(new), find_default_action(new));
        let kept_codes = HashSet::from_iter(default.into_iter().flat_map(list_steps).map(Expression::format_code));
        for step in list_steps(old).filter(|step| !kept_codes.contains(&step.format_code())) {
            let body = step.inline_call().and_then(|text| ParsedExpression::parse(&text));
            let step = body.as_ref().map_or(step, |body| body.to_expression(old.policy));
            if has_equal_selector(step, new) && !list_condition_keys(step).is_disjoint(&keys) {
                return self.compare_actions(step, new, true, depth);
            }
        }
        let changes = list_branches("", new)
            .flat_map(|branch| self.compare_new_branch([old, branch.action], &branch.format_condition(), depth));
        let default_changes = default.into_iter().flat_map(|default| self.list_action_changes(old, default, depth));
        Some(default_changes.chain(changes).collect())
    }

    /// Compares each step of `new` with its own step of `old`: an equal one, or else the one with the most common tokens.
    fn compare_steps(&self, old: Expression, new: Expression, depth: usize) -> Option<Vec<String>> {
        let mut added = self.flatten_steps(new, depth)?;
        let (mut removed, mut pairs) = (Vec::new(), Vec::new());
        for old_step in self.flatten_steps(old, depth)? {
            match added.iter().position(|step| has_equal_code(old_step, *step)) {
                Some(index) => pairs.push((old_step, added.remove(index))),
                None => removed.push(old_step),
            }
        }
        // A short step such as `add 1` must not take the successor of an `if` that has the same tokens.
        for old_step in removed.into_iter().sorted_by_key(|step| step.get_text().len()).rev() {
            metaroute_policy::poll_cancellation();
            let tokens = HashSet::from_iter(list_code(old_step.get_text()));
            let counts = added
                .iter()
                .map(|step| list_code(step.get_text()).unique().filter(|token| tokens.contains(token)).count());
            pairs.extend(counts.position_max().map(|index| (old_step, added.remove(index))));
        }
        let keep = ParsedExpression::parse("keep")?;
        pairs.extend(added.into_iter().map(|step| (keep.to_expression(old.policy), step)));
        Some(pairs.into_iter().flat_map(|(old, new)| self.list_action_changes(old, new, depth)).collect())
    }

    /// Expands each `do` and definition in `action`. A step that runs twice is listed twice.
    fn flatten_steps<'e>(&self, action: Expression<'e>, depth: usize) -> Option<Vec<Expression<'e>>> {
        self.take_step(depth)?;
        match &action.node.kind {
            ExprKind::Do(steps) => {
                let steps = steps.iter().map(|step| self.flatten_steps(action.with_node(step), depth + 1));
                steps.collect::<Option<Vec<_>>>().map(itertools::concat)
            }
            ExprKind::Name(name) => match action.policy.find_body(name) {
                Some(body) => self.flatten_steps(body, depth + 1),
                None => Some(vec![action]),
            },
            _ => Some(vec![action]),
        }
    }

    /// Lists the unchanged definitions and files that `list` uses, directly or through changed definitions.
    fn list_unchanged_references<'e>(&self, list: Expression<'e>) -> HashSet<&'e str> {
        let (mut references, mut pending) = (HashSet::default(), vec![list]);
        while let Some(list) = pending.pop() {
            let changed = list.list_references().filter(|name| references.insert(*name) && self.is_changed(name));
            pending.extend(changed.filter_map(|name| list.policy.find_body(name)));
        }
        references.retain(|name| !self.is_changed(name));
        references
    }

    /// Expands the definitions and files in `list`, other than `common_references`.
    fn list_entries(&self, list: Expression, common_references: &HashSet<&str>, depth: usize) -> Option<Vec<Entry>> {
        let expand_list =
            |inner| self.take_step(depth).and_then(|()| self.list_entries(inner, common_references, depth + 1));
        match &list.node.kind {
            ExprKind::List(items) => items
                .iter()
                .map(|item| expand_list(list.with_node(item)))
                .collect::<Option<Vec<_>>>()
                .map(itertools::concat),
            ExprKind::Qualified(inner, match_type) => {
                let entries = expand_list(list.with_node(inner))?.into_iter();
                Some(entries.map(|(value, qualifiers)| (value, format!("{qualifiers} {match_type:?}"))).collect())
            }
            ExprKind::Prefixes(_) => {
                let tokens = list_code(list.get_text()).filter(|token| !["(", ")"].contains(token));
                read_entries("", &tokens.map(|token| if token == "," { "\n" } else { token }).join(" "))
            }
            _ if list.list_references().all(|name| common_references.contains(name)) => {
                Some(vec![(list.format_code(), String::new())])
            }
            ExprKind::Name(name) => match list.policy.find_body(name) {
                Some(body) => expand_list(body),
                None => Some(vec![(list.format_code(), String::new())]),
            },
            ExprKind::PrefixFile(path) => {
                let files = list.policy.find_files(path).map(|(name, text)| read_entries(name, text));
                files.collect::<Option<Vec<_>>>().filter(|files| !files.is_empty()).map(itertools::concat)
            }
            _ => None,
        }
    }
}

/// Returns at most one condition, for the routes that satisfy `restriction` and any of `conditions`.
pub(super) fn restrict_conditions(conditions: &[String], restriction: &str) -> Vec<String> {
    let format_condition = || format!("(({})) and ({restriction})", conditions.join(") or ("));
    Vec::from_iter((!conditions.is_empty()).then(format_condition))
}

/// As [`restrict_conditions`], but keeps `conditions` apart, since each may select routes by another attribute.
fn restrict_each_condition(conditions: &[String], restriction: &str) -> Vec<String> {
    let chunk_size = if conditions.len() > MAX_SEPARATE_CONDITION_COUNT { conditions.len() } else { 1 };
    conditions.chunks(chunk_size).flat_map(|chunk| restrict_conditions(chunk, restriction)).collect()
}

/// Whether both actions are an `if`, or both are a `match` on the same attribute.
fn has_equal_selector(old: Expression, new: Expression) -> bool {
    match (&old.node.kind, &new.node.kind) {
        (ExprKind::Match { subject: old_subject, .. }, ExprKind::Match { subject, .. }) => {
            has_equal_code(old.with_node(old_subject), new.with_node(subject))
        }
        kinds => matches!(kinds, (ExprKind::If { .. }, ExprKind::If { .. })),
    }
}

/// Lists the conditions of the `if` or `match` `parent`, and the prefixes in them.
fn list_condition_keys(parent: Expression) -> HashSet<String> {
    let keys = list_branches("", parent).flat_map(|branch| {
        let prefixes = list_code(branch.condition.get_text()).filter(|token| token.contains('/'));
        prefixes.map(str::to_owned).chain([branch.format_key()])
    });
    keys.collect()
}

pub(super) fn has_equal_code(left: Expression, right: Expression) -> bool {
    #[cfg(test)]
    tests::COMPARED_BYTES.with(|count| count.update(|count| count + left.get_text().len()));
    left.get_text() == right.get_text() || list_code(left.get_text()).eq(list_code(right.get_text()))
}

fn read_entries(name: &str, text: &str) -> Option<Vec<Entry>> {
    let ranges = match parse_prefix_file(text) {
        Some(entries) => entries.iter().map(|entry| (entry.range, entry.is_bare)).collect_vec(),
        None => DataFile::parse(name, text).ok()?.records.iter().map(|record| (record.range, false)).collect(),
    };
    let entries = ranges.into_iter().map(|(range, is_bare)| {
        (range.prefix.to_string(), format!("{} {} {is_bare}", range.min_length, range.max_length))
    });
    Some(entries.collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use metaroute_policy::Sources;

    thread_local! {
        pub(super) static COMPARED_BYTES: Cell<usize> = const { Cell::new(0) };
    }

    #[test]
    fn two_ifs_with_the_same_conditions_are_not_compared_for_each_branch() {
        let branches = (0..200).map(|index| format!("if n.b == {index} then add 1 else")).join("\n");
        let base = format!("let x = match n.a {{ 1 => {branches} add 7, _ => {branches} add 8 }}");
        let [old, local, deployed] = [base.clone(), base.replace("add 7", "add 5"), base.replace("add 8", "add 6")]
            .map(|text| Sources::from_text("a.mr", text));
        assert_eq!(crate::merge_sources(&old, &local, &deployed).conflicts, []);
        let pass_count = COMPARED_BYTES.get() / base.len();
        assert!(pass_count < 30, "the policy was compared {pass_count} times");
    }
}
