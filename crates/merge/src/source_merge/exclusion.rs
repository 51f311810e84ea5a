//! Whether the order of two `if` branches is irrelevant. Where that is not evident, the answer is no.

use super::definitions::Definitions;
use super::items::Item;
use super::tokens::{is_keyword, is_prefix, list_terms, list_tokens, strip_brackets};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_policy::limits::MAX_NESTING_DEPTH;
use std::{cell::Cell, ops::RangeInclusive};

/// The most pairs of branches to compare at one position.
const MAX_PAIR_COUNT: usize = 1_000_000;
/// The most names to expand in one condition.
const MAX_EXPANSION_COUNT: usize = 100;

enum Condition {
    All(Vec<Condition>),
    Any(Vec<Condition>),
    /// The condition `text` or its negation, and what follows if `text` holds.
    Test {
        text: String,
        is_negated: bool,
        constraint: Option<(String, Constraint)>,
    },
}

/// The values of an attribute that can satisfy a test.
enum Constraint {
    /// Exactly these.
    Values(Vec<String>),
    Integers(RangeInclusive<u64>),
    /// At most the prefixes within these sorted, disjoint blocks.
    Blocks(Vec<IpNet>),
}

/// Whether each local branch has the same action as each deployed one, or a condition that excludes the other's.
pub(super) fn can_reorder_branches(sides: &[Vec<&Item>; 2], definitions: &Definitions) -> bool {
    let parse_branch = |item: &&Item| {
        let terms = list_terms(&item.body).collect_vec();
        let index = terms.iter().position(|term| is_keyword(term, &["then"])).unwrap_or(terms.len());
        let parser = ConditionParser { definitions, expansion_count: Cell::new(0) };
        (parser.parse_condition(&terms[1..index], false, 0), normalize_terms(&terms[index..]))
    };
    sides[0].len() * sides[1].len() <= MAX_PAIR_COUNT && {
        let [local, deployed] = sides.each_ref().map(|items| items.iter().map(parse_branch).collect_vec());
        local.iter().cartesian_product(&deployed).all(|(left, right)| left.1 == right.1 || left.0.excludes(&right.0))
    }
}

fn normalize_terms(terms: &[&str]) -> String {
    terms.iter().flat_map(|term| list_tokens(term)).join(" ")
}

impl Condition {
    fn excludes(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Any(operands), other) | (other, Self::Any(operands)) => {
                operands.iter().all(|operand| operand.excludes(other))
            }
            (Self::All(operands), other) | (other, Self::All(operands)) => {
                operands.iter().any(|operand| operand.excludes(other))
            }
            _ => self.refutes_test(other) || other.refutes_test(self),
        }
    }

    fn refutes_test(&self, other: &Self) -> bool {
        let (
            Self::Test { text, is_negated: false, constraint },
            Self::Test { text: other_text, is_negated, constraint: other },
        ) = (self, other)
        else {
            return false;
        };
        if text == other_text {
            return *is_negated;
        }
        let Some(((_, left), (_, right))) =
            constraint.as_ref().zip(other.as_ref()).filter(|(left, right)| left.0 == right.0)
        else {
            return false;
        };
        match (left, right, is_negated) {
            (Constraint::Values(left), Constraint::Values(right), _) => {
                left.iter().all(|value| right.contains(value) == *is_negated)
            }
            (Constraint::Values(values), Constraint::Integers(range), false) => {
                !values.iter().any(|value| value.parse().is_ok_and(|integer| range.contains(&integer)))
            }
            (Constraint::Integers(left), Constraint::Integers(right), false) => left.end() < right.start(),
            (Constraint::Blocks(left), Constraint::Blocks(right), false) => {
                !left.iter().merge(right).tuple_windows().any(|(block, next)| block.contains(next))
            }
            _ => false,
        }
    }
}

struct ConditionParser<'a> {
    definitions: &'a Definitions<'a>,
    expansion_count: Cell<usize>,
}

impl ConditionParser<'_> {
    fn parse_condition(&self, terms: &[&str], is_negated: bool, depth: usize) -> Condition {
        let create_test = |terms: &[&str], is_negated, constraint| Condition::Test {
            text: normalize_terms(terms),
            is_negated,
            constraint,
        };
        if depth > MAX_NESTING_DEPTH {
            return create_test(terms, is_negated, None);
        }
        for (operator, is_disjunction) in [("or", !is_negated), ("and", is_negated)] {
            let operands = terms.split(|term| is_keyword(term, &[operator])).collect_vec();
            if operands.len() > 1 {
                let operands =
                    operands.iter().map(|terms| self.parse_condition(terms, is_negated, depth + 1)).collect();
                return if is_disjunction { Condition::Any(operands) } else { Condition::All(operands) };
            }
        }
        match *terms {
            [first, ..] if is_keyword(first, &["not"]) => self.parse_condition(&terms[1..], !is_negated, depth + 1),
            [term]
                if let Some(text) =
                    strip_brackets(term).or_else(|| Some(self.expand_name(term)?.iter().exactly_one().ok()?)) =>
            {
                self.parse_condition(&list_terms(text).collect_vec(), is_negated, depth + 1)
            }
            [left, "!=", right] => self.parse_condition(&[left, "==", right], !is_negated, depth),
            [left, operator, right] => create_test(terms, is_negated, self.parse_constraint(left, operator, right)),
            _ => create_test(terms, is_negated, None),
        }
    }

    fn parse_constraint(&self, left: &str, operator: &str, right: &str) -> Option<(String, Constraint)> {
        let (left, right) = if operator == "==" && left.starts_with('"') { (right, left) } else { (left, right) };
        let parse_integer = || self.parse_literal(right)?.parse::<u64>().ok();
        let constraint = match operator.to_lowercase().as_str() {
            "in" if is_keyword(left, &["prefix"]) => {
                Constraint::Blocks(IpNet::aggregate(&self.list_blocks(right)?).into_iter().sorted().collect())
            }
            "in" => Constraint::Values(self.list_literals(right)?),
            "==" => Constraint::Values(vec![self.parse_literal(right)?]),
            "<" => Constraint::Integers(0..=parse_integer()?.checked_sub(1)?),
            "<=" => Constraint::Integers(0..=parse_integer()?),
            ">" => Constraint::Integers(parse_integer()?.checked_add(1)?..=u64::MAX),
            ">=" => Constraint::Integers(parse_integer()?..=u64::MAX),
            _ => return None,
        };
        Some((left.to_lowercase(), constraint))
    }

    fn expand_name(&self, name: &str) -> Option<&[String]> {
        let bodies = self.definitions.find_bodies(name)?;
        self.expansion_count.set(self.expansion_count.get() + bodies.len());
        (self.expansion_count.get() <= MAX_EXPANSION_COUNT).then_some(bodies)
    }

    fn parse_literal(&self, text: &str) -> Option<String> {
        self.list_literals(text)?.into_iter().exactly_one().ok()
    }

    /// Returns the canonical spelling of the literal `text`, or of each in the list `text`.
    fn list_literals(&self, text: &str) -> Option<Vec<String>> {
        let mut literals = Vec::new();
        for token in list_tokens(text).filter(|token| !matches!(*token, "[" | "]" | ",")) {
            if token.starts_with('"') {
                // Other strings can be equal after Unicode normalization.
                literals.push(token.is_ascii().then(|| token.to_owned())?);
            } else if token.starts_with(|character: char| character.is_ascii_digit()) {
                literals.push(token.replace('_', "").parse::<u64>().ok()?.to_string());
            } else if token.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') {
                match self.expand_name(token)? {
                    [] => literals.push(token.to_lowercase()),
                    // An enum value hides a definition of the same name, so one that names another value is ambiguous.
                    [body] if !body.starts_with(char::is_alphabetic) => literals.extend(self.list_literals(body)?),
                    _ => return None,
                }
            } else {
                return None;
            }
        }
        Some(literals)
    }

    /// Returns blocks that cover the prefix list `text` on both sides.
    fn list_blocks(&self, text: &str) -> Option<Vec<IpNet>> {
        const SYNTAX: [&str; 11] = ["[", "]", "(", ")", ",", ";", "exact", "orlonger", "ge", "le", "prefixes"];
        let mut blocks = Vec::new();
        for token in list_tokens(text).filter(|token| !is_keyword(token, &SYNTAX) && token.parse::<u8>().is_err()) {
            if is_prefix(token) {
                blocks.push(token.parse().ok()?);
                continue;
            }
            let texts = match token.strip_prefix('"') {
                Some(path) => self.definitions.list_files(path.trim_end_matches('"')),
                None => self.expand_name(token)?.iter().map(String::as_str).collect(),
            };
            self.expansion_count.set(self.expansion_count.get() + 1);
            if texts.is_empty() || self.expansion_count.get() > MAX_EXPANSION_COUNT {
                return None;
            }
            for text in texts {
                blocks.extend(self.list_blocks(text)?);
            }
        }
        Some(blocks)
    }
}
