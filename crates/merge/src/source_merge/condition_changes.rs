//! Which routes an edit adds to a condition, through definitions and prefix files too. A doubt enlarges the answer.

use super::policy_index::{Expression, PolicyIndex, list_code};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_policy::DataFile;
use metaroute_policy::syntax::ast::{Call, ExprKind};
use metaroute_policy::syntax::parse_prefix_file;
use std::cell::Cell;

/// Beyond either limit, a condition counts as new as a whole.
const MAX_DEPTH: usize = 32;
const MAX_STEP_COUNT: usize = 10_000;

/// The difference between two versions of a policy.
pub(super) struct PolicyChange<'a> {
    /// The definitions and prefix files that differ, and the definitions that use them.
    changed_names: HashSet<&'a str>,
    step_count: Cell<usize>,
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
        pending.extend(users.keys().filter(|name| old.find_files(name) != new.find_files(name)));
        let mut changed_names = HashSet::default();
        while let Some(name) = pending.pop() {
            changed_names.insert(name);
            pending.extend(users.remove(name).into_iter().flatten());
        }
        Self { changed_names, step_count: Cell::new(0) }
    }

    pub(super) fn has_changed_reference(&self, expression: Expression) -> bool {
        expression.list_references().any(|name| self.changed_names.contains(name))
    }

    fn take_step(&self, depth: usize) -> Option<()> {
        metaroute_policy::poll_cancellation();
        (depth < MAX_DEPTH && self.step_count.replace(self.step_count.get() + 1) < MAX_STEP_COUNT).then_some(())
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
            (ExprKind::Call(_), ExprKind::Call(call)) if has_equal_code(old, new) => {
                self.compare_calls(old, new, call, depth)?
            }
            (ExprKind::Not(old_operand), ExprKind::Not(operand)) => {
                self.list_additions(new.with_node(operand), old.with_node(old_operand), depth)
            }
            (ExprKind::And(old_operands), ExprKind::And(operands)) if old_operands.len() == operands.len() => {
                let additions = old_operands.iter().zip(operands.iter()).flat_map(|(old, new)| compare_nodes(old, new));
                let additions = Some(additions.collect_vec()).filter(|additions| !additions.is_empty());
                Vec::from_iter(
                    additions.map(|additions| format!("(({})) and {}", additions.join(") or ("), new.get_text())),
                )
            }
            (ExprKind::In(old_subject, old_list), ExprKind::In(subject, list))
                if has_equal_code(old.with_node(old_subject), new.with_node(subject))
                    && !self.has_changed_reference(new.with_node(subject)) =>
            {
                let old_entries = HashSet::from_iter(self.list_entries(old.with_node(old_list), depth)?);
                let entries = self.list_entries(new.with_node(list), depth)?;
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

    /// Compares the bodies of the callee, and substitutes the arguments of `call`, which is in `new`.
    fn compare_calls<'e>(
        &self,
        old: Expression,
        new: Expression<'e>,
        call: &'e Call,
        depth: usize,
    ) -> Option<Vec<String>> {
        let (name, arguments) =
            (&call.callee.text, call.positional.iter().map(|node| new.with_node(node)).collect_vec());
        let parameters = new.policy.list_parameters(name);
        (parameters.len() == arguments.len()
            && parameters == old.policy.list_parameters(name)
            && !arguments.iter().any(|&argument| self.has_changed_reference(argument)))
        .then_some(())?;
        // An argument of several tokens could double the text at each level. It becomes an unknown value.
        let arguments =
            arguments.iter().map(|argument| list_code(argument.get_text()).exactly_one().ok()).collect_vec();
        let substitute_arguments = |condition: String| {
            let tokens = [""].into_iter().chain(list_code(&condition)).chain([""]).tuple_windows();
            let mut tokens = tokens.map(|(previous, token, next)| {
                match parameters.iter().position(|parameter| parameter.eq_ignore_ascii_case(token)) {
                    Some(index) if previous != "." && next != "." => arguments[index].unwrap_or("unknown()"),
                    _ => token,
                }
            });
            tokens.join(" ")
        };
        let additions = self.list_additions(old.policy.find_body(name)?, new.policy.find_body(name)?, depth);
        Some(additions.into_iter().map(substitute_arguments).collect())
    }

    /// Expands the changed definitions and files in `list`.
    fn list_entries(&self, list: Expression, depth: usize) -> Option<Vec<Entry>> {
        let expand_list = |inner| self.take_step(depth).and_then(|()| self.list_entries(inner, depth + 1));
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
                let tokens = list_code(list.get_text()).collect_vec();
                let entries = tokens.split(|token| *token == ",").filter_map(<[_]>::split_first);
                Some(entries.map(|(prefix, qualifiers)| (prefix.to_string(), qualifiers.join(" "))).collect())
            }
            _ if !self.has_changed_reference(list) => Some(vec![(list.format_code(), String::new())]),
            ExprKind::Name(name) => expand_list(list.policy.find_body(name)?),
            ExprKind::PrefixFile(path) => {
                let files = list.policy.find_files(path).iter().map(|(name, text)| read_entries(name, text));
                files.collect::<Option<Vec<_>>>().map(itertools::concat)
            }
            _ => None,
        }
    }
}

pub(super) fn has_equal_code(left: Expression, right: Expression) -> bool {
    left.get_text() == right.get_text() || list_code(left.get_text()).eq(list_code(right.get_text()))
}

fn read_entries(name: &str, text: &str) -> Option<Vec<Entry>> {
    let ranges = match parse_prefix_file(text) {
        Some(entries) => entries.iter().map(|entry| (entry.range, entry.is_bare)).collect_vec(),
        None => DataFile::parse(name, text).ok()?.records.iter().map(|record| (record.range, false)).collect(),
    };
    let entries = ranges.into_iter().map(|(range, is_bare)| {
        (range.prefix.to_string(), format!("{name} {} {} {is_bare}", range.min_length, range.max_length))
    });
    Some(entries.collect())
}
