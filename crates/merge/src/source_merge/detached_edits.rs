//! Finds an edit of a definition or prefix file that the other side has detached from the rules that used it.

use super::condition_changes::has_equal_code;
use super::exclusion::read_prefixes;
use super::expansion::resolve_key;
use super::is_module;
use super::merger::{BASE, LOCAL, MERGED, SIDE_PAIRS};
use super::policy_index::{Expression, Modules, PolicyIndex};
use crate::{Conflict, Excerpt};
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_policy::syntax::ast::ExprKind;
use metaroute_policy::{SourceText, Sources};
use std::cell::OnceCell;
use std::collections::BTreeMap;

/// What a rule can refer to.
#[derive(Clone, Copy)]
enum Referent<'a> {
    Definition(Expression<'a>),
    /// The key and the text of a data file.
    File(&'a str, &'a SourceText),
}

struct PolicyVersion<'a> {
    index: &'a PolicyIndex<'a>,
    /// By the name of the definition or the key of the file.
    referents: BTreeMap<&'a str, Referent<'a>>,
    /// How often the definitions that the policy uses refer to each name.
    use_counts: OnceCell<HashMap<&'a str, usize>>,
}

/// `policies` end with the merged one, and `modules` has their modules. Returns the detached local edits, and the deployed ones.
pub(super) fn find_detached_edits(policies: [&Sources; 4], modules: &Modules) -> [Vec<Conflict>; 2] {
    let indexes = policies.map(|policy| modules.build_index(policy));
    let versions = [0, 1, 2, 3].map(|index| PolicyVersion::new(policies[index], &indexes[index]));
    let (base, mut conflicts) = (&versions[BASE], [Vec::new(), Vec::new()]);
    for (side, other_side) in SIDE_PAIRS {
        let (own, other) = (&versions[side], &versions[other_side]);
        for (&name, edited) in &own.referents {
            let Some((old, other_referent)) = base.referents.get(name).zip(other.referents.get(name)) else { continue };
            if edited.is_equal(old) || edited.is_equal(other_referent) || own.count_uses(name) == 0 {
                continue;
            }
            metaroute_policy::poll_cancellation();
            let cause = if versions[MERGED].count_uses(name) == 0 {
                format!("stopped using {name}")
            } else if other.has_moved_entries(base, name) {
                format!("uses the entries of {name} elsewhere")
            } else {
                continue;
            };
            let mut excerpts = [format!("edited {name}"), cause].map(|text| Some(Excerpt::from_text(&text)));
            excerpts.rotate_left(side - LOCAL);
            let [local, deployed] = excerpts;
            let (Referent::Definition(Expression { file, .. }) | Referent::File(file, _)) = edited;
            conflicts[side - LOCAL].push(Conflict { file: file.to_string(), local, deployed });
        }
    }
    conflicts
}

impl<'a> PolicyVersion<'a> {
    fn new(policy: &'a Sources, index: &'a PolicyIndex<'a>) -> Self {
        let definitions =
            index.list_names().filter_map(|name| Some((name, Referent::Definition(index.find_body(name)?))));
        let files = policy.files.iter().filter(|(name, _)| **name != policy.root && !is_module(name));
        let referents =
            definitions.chain(files.map(|(name, text)| (name.as_str(), Referent::File(name, text)))).collect();
        Self { index, referents, use_counts: OnceCell::new() }
    }

    /// Returns the definition or the keys of the files that `expression` itself can name.
    fn resolve_reference(&self, expression: Expression<'a>) -> Vec<&'a str> {
        match &expression.node.kind {
            ExprKind::Name(name) => vec![name.as_str()],
            ExprKind::Call(call) => vec![call.callee.text.as_str()],
            ExprKind::PrefixFile(path) => {
                match self.referents.get_key_value(resolve_key(expression.file, path).as_str()) {
                    Some((&key, _)) => vec![key],
                    None => self.index.find_files(path).map(|(key, _)| key).collect(),
                }
            }
            _ => Vec::new(),
        }
    }

    fn count_uses(&self, name: &str) -> usize {
        let count_all_uses = || {
            let mut counts = HashMap::default();
            let mut pending = self.referents.keys().copied().filter(|name| name.starts_with("policy ")).collect_vec();
            while let Some(name) = pending.pop() {
                let expressions = self.index.find_body(name).into_iter().flat_map(Expression::list_descendants);
                let references = expressions.flat_map(|expression| self.resolve_reference(expression));
                pending.extend(
                    references.filter(|&name| *counts.entry(name).and_modify(|count| *count += 1).or_insert(1) == 1),
                );
            }
            counts
        };
        self.use_counts.get_or_init(count_all_uses).get(name).copied().unwrap_or_default()
    }

    /// Whether this version adds elsewhere every entry that `name` has in `base`, and removes a use of `name` or all those entries.
    fn has_moved_entries(&self, base: &Self, name: &str) -> bool {
        let (old, new) = (&base.referents[name], &self.referents[name]);
        let has_fewer_uses = self.count_uses(name) < base.count_uses(name);
        if !has_fewer_uses && new.is_equal(old) {
            return false;
        }
        let mut added_counts = HashMap::from_iter(old.list_entries().into_iter().map(|entry| (entry, 0)));
        if added_counts.is_empty()
            || (!has_fewer_uses && new.list_entries().iter().any(|entry| added_counts.contains_key(entry)))
        {
            return false;
        }
        for (version, other, sign) in [(self, base, 1), (base, self, -1)] {
            let changed = (version.referents.iter()).filter(|&(&other_name, referent)| {
                other_name != name && !other.referents.get(other_name).is_some_and(|other| other.is_equal(referent))
            });
            for entry in changed.flat_map(|(_, referent)| referent.list_entries()) {
                added_counts.entry(entry).and_modify(|count| *count += sign);
            }
        }
        added_counts.values().all(|count| *count > 0)
    }
}

impl Referent<'_> {
    fn is_equal(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Definition(left), Self::Definition(right)) => has_equal_code(*left, *right),
            (Self::File(_, left), Self::File(_, right)) => left == right,
            _ => false,
        }
    }

    /// Lists the prefixes, and the other items of lists.
    fn list_entries(&self) -> Vec<String> {
        let list_own_entries = |expression: Expression| match &expression.node.kind {
            ExprKind::Prefixes(entries) => entries.list_prefixes().map(|prefix| prefix.to_string()).collect(),
            ExprKind::List(items) => {
                let items = items.iter().filter(|item| !matches!(item.kind, ExprKind::Prefixes(_)));
                items.map(|item| expression.with_node(item).format_code()).collect()
            }
            _ => Vec::new(),
        };
        match self {
            Self::Definition(body) => body.list_descendants().flat_map(list_own_entries).collect(),
            Self::File(name, text) => read_prefixes(name, text).iter().flatten().map(ToString::to_string).collect(),
        }
    }
}
