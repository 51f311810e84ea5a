//! Finds the links that an edit can affect, without specializing the program for the others.

use std::hash::Hash;

use itertools::Itertools;

use super::Translator;
use super::canonical::{Canonical, Node};
use super::difference::{split_common_items, trim_common_ends};
use super::rule_index::{RuleIndex, SplitCondition};
use super::shared::{Fingerprint, compute_fingerprint};
use crate::{Action, Component, Condition, Operand, Value};

/// A program as a sequence of fingerprints that depend on no span, symbol id or list id.
pub struct Outline {
    /// The attributes, the components and their originations.
    declarations: Fingerprint,
    /// The entries of each component's `extend`, then those of the `deny` rules.
    parts: Vec<Vec<Entry>>,
}

/// A rule with its key, or any other node.
struct Entry {
    fingerprint: Fingerprint,
    key: Vec<(Operand, Vec<Value>)>,
}

/// An edit that only adds, removes and changes rules that have a key.
pub struct KeyedEdit {
    /// The indexes of the components whose `extend` has changed. The number of components stands for the `deny` rules.
    pub parts: Vec<usize>,
    /// The keys of the removed rules, and those of the added ones.
    keys: [RuleIndex; 2],
}

impl KeyedEdit {
    /// Whether the edit applies to a link. `read_old` and `read_new` give its attribute values in each program.
    #[inline]
    pub fn applies_to(&self, read_old: &impl Fn(Operand) -> Value, read_new: &impl Fn(Operand) -> Value) -> bool {
        self.keys[0].list_buckets(read_old).next().or_else(|| self.keys[1].list_buckets(read_new).next()).is_some()
    }
}

impl Outline {
    pub fn new(translator: &Translator) -> Self {
        let program = translator.program;
        let list_entries = |component, action| {
            let mut entries = Vec::new();
            append_entries(&mut entries, translator, component, action);
            entries
        };
        let denials = program.denials.iter().map(|denial| Entry::from_rule(translator, &denial.condition, None));
        let extensions = program.components.iter().map(|component| list_entries(component, &component.extend));
        Self {
            declarations: compute_fingerprint(&Canonical(translator, Node::Declarations)),
            parts: extensions.chain([denials.collect()]).collect(),
        }
    }

    /// Returns `None` if `new` differs in anything else, or reorders rules.
    pub fn find_keyed_edit(&self, new: &Self) -> Option<KeyedEdit> {
        let mut edit = (self.declarations == new.declarations)
            .then(|| KeyedEdit { parts: Vec::new(), keys: Default::default() })?;
        for (part, (old, new)) in self.parts.iter().zip(&new.parts).enumerate() {
            let [old_fingerprints, new_fingerprints] =
                [old, new].map(|entries| entries.iter().map(|entry| entry.fingerprint).collect_vec());
            let (old_rest, new_rest) = trim_common_ends(&old_fingerprints, &new_fingerprints);
            let (has_same_order, changes) = split_common_items(old_rest, new_rest);
            has_same_order.then_some(())?;
            edit.parts.extend(changes.iter().any(|changed| !changed.is_empty()).then_some(part));
            for ((entries, changed), keys) in [old, new].into_iter().zip(changes).zip(&mut edit.keys) {
                let changed = foldhash::HashSet::from_iter(changed);
                for Entry { key, .. } in entries.iter().filter(|entry| changed.contains(&entry.fingerprint)) {
                    key.first()?;
                    keys.insert_rule(&key.iter().map(|(operand, values)| (*operand, values.as_slice())).collect_vec());
                }
            }
        }
        Some(edit)
    }
}

impl Entry {
    fn from_value(value: impl Hash) -> Self {
        Self { fingerprint: compute_fingerprint(&value), key: Vec::new() }
    }

    fn from_rule(translator: &Translator, condition: &Condition, action: Option<Node>) -> Self {
        let nodes = (Canonical(translator, Node::Condition(condition)), action.map(|node| Canonical(translator, node)));
        let key =
            SplitCondition::new(condition).key.iter().map(|&(operand, values)| (operand, values.to_vec())).collect();
        Self { key, ..Self::from_value(nodes) }
    }
}

fn append_entries(entries: &mut Vec<Entry>, translator: &Translator, component: &Component, action: &Action) {
    match action {
        Action::If { branches, otherwise } => {
            entries.push(Entry::from_value("if"));
            for (condition, action) in branches {
                if SplitCondition::new(condition).key.is_empty() {
                    entries.push(Entry::from_rule(translator, condition, None));
                    append_entries(entries, translator, component, action);
                } else {
                    entries.push(Entry::from_rule(translator, condition, Some(Node::Action(component, action))));
                }
            }
            entries.push(Entry::from_value("else"));
            append_entries(entries, translator, component, otherwise);
        }
        Action::Steps(steps) => {
            entries.push(Entry::from_value(("do", steps.len())));
            steps.iter().for_each(|step| append_entries(entries, translator, component, step));
        }
        _ => entries.push(Entry::from_value(Canonical(translator, Node::Action(component, action)))),
    }
}
