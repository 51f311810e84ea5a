//! The text of a condition in the policy language.

use itertools::Itertools;
use std::fmt;

/// How tightly the outermost operator binds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) enum Precedence {
    Or,
    And,
    Atom,
}

/// Its constructors fold constants, and add only the parentheses that are needed.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Condition {
    Constant(bool),
    Text(String, Precedence),
}

impl Condition {
    pub(super) fn new(atom: impl Into<String>) -> Self {
        Self::Text(atom.into(), Precedence::Atom)
    }

    pub(super) fn negate(self) -> Self {
        match self {
            Self::Constant(value) => Self::Constant(!value),
            Self::Text(text, Precedence::Atom) => {
                Self::new(text.strip_prefix("not ").map_or(format!("not {text}"), str::to_owned))
            }
            Self::Text(text, _) => Self::new(format!("not ({text})")),
        }
    }

    pub(super) fn conjoin(operands: impl IntoIterator<Item = Self>) -> Self {
        Self::combine_operands(operands, Precedence::And)
    }

    pub(super) fn disjoin(operands: impl IntoIterator<Item = Self>) -> Self {
        Self::combine_operands(operands, Precedence::Or)
    }

    /// The result of a list whose first matching entry decides, and that denies the rest. Each entry has whether it permits.
    pub(super) fn select_first_match(entries: impl IntoIterator<Item = (bool, Self)>) -> Self {
        let runs = entries.into_iter().chunk_by(|entry| entry.0);
        let runs =
            runs.into_iter().map(|(is_permit, run)| (is_permit, Self::disjoin(run.map(|entry| entry.1)))).collect_vec();
        runs.into_iter().rfold(Self::Constant(false), |rest, (is_permit, run)| match is_permit {
            true => Self::disjoin([run, rest]),
            false => Self::conjoin([run.negate(), rest]),
        })
    }

    fn combine_operands(operands: impl IntoIterator<Item = Self>, precedence: Precedence) -> Self {
        let identity = Self::Constant(precedence == Precedence::And);
        let mut operands = operands.into_iter().filter(|operand| *operand != identity).unique().collect_vec();
        if operands.len() < 2 {
            return operands.pop().unwrap_or(identity);
        }
        let texts = operands.into_iter().map(|operand| match operand {
            Self::Constant(_) => None,
            Self::Text(text, own) => Some(if own < precedence { format!("({text})") } else { text }),
        });
        let separator = if precedence == Precedence::And { " and " } else { " or " };
        texts
            .collect::<Option<Vec<_>>>()
            .map_or(identity.negate(), |texts| Self::Text(texts.join(separator), precedence))
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Constant(value) => value.fmt(formatter),
            Self::Text(text, _) => text.fmt(formatter),
        }
    }
}

/// Returns `N` or `FIRST..LAST`.
pub(super) fn format_range(&[first, last]: &[u32; 2]) -> String {
    if first == last { first.to_string() } else { format!("{first}..{last}") }
}

/// Returns `SUBJECT has ITEM` or `SUBJECT has any [ITEMS]`.
pub(super) fn test_members(subject: &str, items: Vec<String>) -> Condition {
    match &items[..] {
        [] => Condition::Constant(false),
        [item] => Condition::new(format!("{subject} has {item}")),
        _ => Condition::new(format!("{subject} has any [{}]", items.join(", "))),
    }
}
