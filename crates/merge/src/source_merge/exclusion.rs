//! Whether two conditions exclude each other. Where that is not evident, the answer is no.

use super::blocks::Blocks;
use super::policy_index::can_name_same_file;
use super::{FileKind, classify_file};
use foldhash::{HashMap, HashSet};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_policy::syntax::ast::{Expr, ExprKind};
use metaroute_policy::syntax::{parse_module, parse_prefix_file};
use metaroute_policy::{Comparison, DataFile, Sources};
use std::cell::{Cell, OnceCell};
use std::ops::RangeInclusive;

/// Bounds the time and the recursion depth of one comparison, apart from the alternatives that it has excluded.
const MAX_STEP_COUNT: usize = 500;

/// What the names in a condition can stand for, on either side of a merge.
pub(super) struct Definitions<'a> {
    policies: [&'a Sources; 2],
    /// Built on demand, because it parses every module. It is `None` after a syntax error.
    index: OnceCell<Option<Index>>,
}

#[derive(Default)]
struct Index {
    /// The distinct texts of each definition without parameters, each with its syntax tree.
    bodies: HashMap<String, HashMap<String, Expr>>,
    parameters: HashSet<String>,
}

/// The values of a subject that satisfy a test.
enum Values {
    /// Each in its canonical spelling.
    Only(Vec<String>),
    Except(Vec<String>),
    Integers(RangeInclusive<u64>),
    /// At most the prefixes within these.
    Prefixes(Vec<IpNet>),
}

/// A condition, and whether it is negated.
type Literal<'a> = (&'a Expr, bool);

struct Search<'a> {
    /// `None` treats every name as unknown.
    definitions: Option<&'a Definitions<'a>>,
    step_count: Cell<usize>,
    /// Bounds all steps together, in proportion to the length of the conditions.
    remaining_step_count: Cell<usize>,
}

impl<'a> Definitions<'a> {
    pub(super) fn new(policies: [&'a Sources; 2]) -> Self {
        Self { policies, index: OnceCell::new() }
    }

    /// Whether no route satisfies both `conditions`, which are in one definition.
    pub(super) fn are_exclusive(&self, [left, right]: [String; 2]) -> bool {
        let step_limit = MAX_STEP_COUNT + left.len() + right.len();
        let Some(module) = parse_module(&format!("let left = {left}\nlet right = {right}")) else { return false };
        let [left, right] = [0, 1].map(|index| (&module.definitions[index].body, false));
        [None, Some(self)].into_iter().any(|definitions| {
            Search { definitions, step_count: Cell::new(0), remaining_step_count: Cell::new(step_limit) }
                .excludes(left, right)
        })
    }

    fn build_index(&self) -> Option<Index> {
        let mut index = Index::default();
        let modules = self.policies.iter().flat_map(|policy| {
            policy.files.iter().filter(|(name, _)| **name == policy.root || classify_file(name) == FileKind::Module)
        });
        for (_, text) in modules.unique() {
            for definition in parse_module(text)?.definitions {
                index.parameters.extend(definition.parameters.iter().map(|parameter| parameter.text.to_string()));
                let bodies = index.bodies.entry(definition.name.text.to_string()).or_default();
                bodies.insert(text[definition.body.span.range()].to_owned(), definition.body);
            }
        }
        Some(index)
    }
}

impl<'a> Search<'a> {
    fn take_step(&self) -> Option<()> {
        self.remaining_step_count.set(self.remaining_step_count.get().checked_sub(1)?);
        (self.step_count.replace(self.step_count.get() + 1) < MAX_STEP_COUNT).then_some(())
    }

    /// Returns the bodies of `let name` on both sides, or `None` if `name` may be a parameter.
    fn find_bodies(&self, name: &str) -> Option<Vec<&'a Expr>> {
        let definitions = self.definitions?;
        let index = definitions.index.get_or_init(|| definitions.build_index()).as_ref()?;
        (!index.parameters.contains(name))
            .then(|| index.bodies.get(name).into_iter().flat_map(HashMap::values).collect())
    }

    fn excludes(&self, left: Literal<'a>, right: Literal<'a>) -> bool {
        if self.take_step().is_none() {
            return false;
        }
        for ((condition, is_negated), other) in [(left, right), (right, left)] {
            let excludes_other = |operand| self.excludes((operand, is_negated), other);
            return match (&condition.kind, is_negated) {
                (ExprKind::Not(operand), _) => self.excludes((operand, !is_negated), other),
                (ExprKind::Or(operands), false) | (ExprKind::And(operands), true) => {
                    let step_count = self.step_count.get();
                    operands.iter().all(|operand| {
                        self.step_count.set(step_count);
                        excludes_other(operand)
                    })
                }
                (ExprKind::And(operands) | ExprKind::Or(operands), _) => operands.iter().any(excludes_other),
                (ExprKind::Name(name), _) => {
                    matches!(self.find_bodies(name).as_deref(), Some(&[body]) if excludes_other(body))
                }
                _ => continue,
            };
        }
        let Some((left, right)) = self.parse_test(left).zip(self.parse_test(right)) else { return false };
        left.0 == right.0 && (left.1.is_disjoint(&right.1) || right.1.is_disjoint(&left.1))
    }

    /// Returns the subject of a test, and the values that satisfy it.
    fn parse_test(&self, (condition, is_negated): Literal<'a>) -> Option<(String, Values)> {
        let select_values = |operand, is_equal: bool| {
            self.list_values(operand).map(if is_equal == is_negated { Values::Except } else { Values::Only })
        };
        let (ExprKind::In(subject, operand) | ExprKind::Compare(subject, _, operand)) = &condition.kind else {
            return None;
        };
        let subject = match &subject.kind {
            ExprKind::Field(field) => format!("{}.{}", field.0.text, field.1.text),
            ExprKind::Name(name) => name.to_string(),
            _ => return None,
        };
        let values = match (&condition.kind, &operand.kind) {
            (ExprKind::In(..), _) if subject == "prefix" => {
                Values::Prefixes(self.list_prefixes(operand).filter(|_| !is_negated)?)
            }
            (ExprKind::In(..) | ExprKind::Compare(_, Comparison::Equal, _), _) => select_values(operand, true)?,
            (ExprKind::Compare(_, Comparison::NotEqual, _), _) => select_values(operand, false)?,
            (ExprKind::Compare(_, comparison, _), &ExprKind::Integer(bound)) if !is_negated => {
                Values::Integers(match comparison {
                    Comparison::Less => 0..=bound.checked_sub(1)?,
                    Comparison::LessOrEqual => 0..=bound,
                    Comparison::Greater => bound + 1..=u64::MAX,
                    _ => bound..=u64::MAX,
                })
            }
            _ => return None,
        };
        Some((subject, values))
    }

    /// Returns exactly the values of a literal, or of a list of literals.
    fn list_values(&self, expression: &'a Expr) -> Option<Vec<String>> {
        match &expression.kind {
            ExprKind::Integer(value) => Some(vec![value.to_string()]),
            // Other strings can be equal after Unicode normalization.
            ExprKind::Symbol(text) => text.is_ascii().then(|| vec![format!("\"{text}\"")]),
            ExprKind::List(items) => self.concatenate_lists(items, Self::list_values),
            ExprKind::Name(name) => match *self.find_bodies(name)? {
                [] => Some(vec![name.to_string()]),
                // An enum value hides a definition of the same name, so one that names another value is ambiguous.
                [body] if !matches!(body.kind, ExprKind::Name(_)) => self.list_values(body),
                _ => None,
            },
            _ => None,
        }
    }

    /// Returns prefixes that cover a prefix list on both sides.
    fn list_prefixes(&self, expression: &'a Expr) -> Option<Vec<IpNet>> {
        match &expression.kind {
            ExprKind::Prefixes(entries) => Some(entries.list_prefixes().collect()),
            ExprKind::Qualified(list, _) => self.list_prefixes(list),
            ExprKind::List(items) => self.concatenate_lists(items, Self::list_prefixes),
            ExprKind::Name(name) => {
                self.concatenate_lists(self.find_bodies(name).filter(|bodies| !bodies.is_empty())?, Self::list_prefixes)
            }
            ExprKind::PrefixFile(path) => {
                // The path is relative to an unknown module, so every file that it can name counts.
                let files = self.definitions?.policies.iter().flat_map(|policy| &policy.files);
                let files = files.filter(|(name, _)| can_name_same_file(name, path));
                files
                    .map(|(name, text)| read_prefixes(name, text))
                    .reduce(|left, right| Some([left?, right?].concat()))?
            }
            _ => None,
        }
    }

    fn concatenate_lists<T>(
        &self,
        items: impl IntoIterator<Item = &'a Expr>,
        list_item: fn(&Self, &'a Expr) -> Option<Vec<T>>,
    ) -> Option<Vec<T>> {
        self.take_step()?;
        let lists: Vec<_> = items.into_iter().map(|item| list_item(self, item)).collect::<Option<_>>()?;
        Some(lists.into_iter().flatten().collect())
    }
}

/// Returns the prefixes of a prefix file or a bgpq4 list. An RPKI export has none.
pub(super) fn read_prefixes(name: &str, text: &str) -> Option<Vec<IpNet>> {
    Some(match classify_file(name) {
        FileKind::Records => {
            let entries = DataFile::parse(name, text).ok()?.records.into_iter().filter(|record| record.asn.is_none());
            entries.map(|record| record.range.prefix).collect()
        }
        _ => parse_prefix_file(text)?.iter().map(|entry| entry.range.prefix).collect(),
    })
}

impl Values {
    /// Decides one of the two orders of its arguments.
    fn is_disjoint(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Only(left), Self::Only(right)) => HashSet::from_iter(left).is_disjoint(&HashSet::from_iter(right)),
            (Self::Only(left), Self::Except(right)) => HashSet::from_iter(left).is_subset(&HashSet::from_iter(right)),
            (Self::Only(values), Self::Integers(range)) => {
                values.iter().all(|value| value.parse().is_ok_and(|integer| !range.contains(&integer)))
            }
            (Self::Integers(left), Self::Integers(right)) => left.end() < right.start(),
            (Self::Prefixes(left), Self::Prefixes(right)) => {
                let blocks = Blocks::from_iter(left.iter().copied());
                !right.iter().any(|prefix| blocks.overlaps(prefix))
            }
            _ => false,
        }
    }
}
