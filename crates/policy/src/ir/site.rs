//! Evaluation of terms for one *site*: a link direction or an origination.

use itertools::Either;

use super::list::{Item, List};
use super::term::{ActionKind, ActionTerm, ConditionKind, ConditionTerm};
use super::{ListReference, Translator};
use crate::rule_index::Input;
use crate::{Fact, Operand, Operation, Source, Value};

pub(super) struct Site<'a, R> {
    pub(super) translator: &'a Translator,
    read: &'a R,
    /// The signature of the prefix, if it is known.
    facts: Option<&'a [Fact]>,
}

impl<'a, R: Fn(Operand) -> Value> Site<'a, R> {
    pub(super) fn new(translator: &'a Translator, read: &'a R, facts: Option<&'a [Fact]>) -> Self {
        Self { translator, read, facts }
    }

    /// Returns the value of an operand of a term, with a symbol as its key.
    #[inline]
    pub(super) fn read_value(&self, operand: Operand) -> Value {
        match operand {
            Operand::Constant(value) => value,
            Operand::Link(id) | Operand::Router(id) | Operand::Neighbor(id) | Operand::Origin(id) => {
                self.translator.convert_value(id, (self.read)(operand))
            }
        }
    }

    #[inline]
    pub(super) fn list_values(&self, input: Input) -> impl Iterator<Item = u64> {
        match input {
            Input::Attribute(operand) => Either::Left(std::iter::once(self.read_value(operand))),
            Input::Prefix => Either::Right(self.facts.unwrap_or_default().iter().map(|fact| fact.list)),
        }
    }

    fn has_fact(&self, list: &ListReference, origin: Option<u32>) -> Option<bool> {
        Some(self.facts?.binary_search(&Fact { list: list.key(), origin }).is_ok())
    }

    /// Returns the first item of `list` that satisfies `is_match`, which requires its condition to evaluate to `result`.
    #[inline]
    fn find_item<'l, T: Item>(
        &self,
        list: &'l List<T>,
        result: bool,
        mut is_match: impl FnMut(&T) -> bool,
    ) -> Option<&'l T> {
        let chunks = match list {
            List::Short(items) => return items.iter().find(|item| is_match(item)),
            List::Long(chunks) => chunks,
        };
        chunks.iter().find_map(|chunk| {
            let (index, mut first) = (chunk.load_index(result, self.facts.is_some()), u32::MAX);
            for bucket in index.list_buckets(|input| self.list_values(input)) {
                let mut indexes = index.buckets[bucket as usize].iter().copied().take_while(|&index| index < first);
                first = indexes.find(|&index| is_match(&chunk.items[index as usize])).unwrap_or(first);
            }
            chunk.items.get(first as usize)
        })
    }

    /// Returns the value of `term`, unless it depends on the route or on an unknown prefix.
    pub(super) fn decide_condition(&self, term: &ConditionTerm) -> Option<bool> {
        match term.kind {
            ConditionKind::Constant(value) => Some(value),
            ConditionKind::Not(ref operand) => Some(!self.decide_condition(operand)?),
            ConditionKind::Junction { is_conjunction, ref operands } => {
                let mut is_known = true;
                let deciding = self.find_item(operands, !is_conjunction, |operand| {
                    let value = self.decide_condition(operand);
                    is_known &= value.is_some();
                    value == Some(!is_conjunction)
                });
                if deciding.is_some() { Some(!is_conjunction) } else { is_known.then_some(is_conjunction) }
            }
            ConditionKind::Differs([ref left, ref right]) => {
                Some(self.decide_condition(left)? != self.decide_condition(right)?)
            }
            ConditionKind::In(operand, ref values) => Some(values.binary_search(&self.read_value(operand)).is_ok()),
            ConditionKind::Compare(left, comparison, right) => {
                Some(comparison.evaluate(self.read_value(left), self.read_value(right)))
            }
            ConditionKind::PrefixIn(ref list) => self.has_fact(list, None),
            ConditionKind::Authorizes(ref table, Source::Operand(operand)) => {
                u32::try_from(self.read_value(operand)).map_or(Some(false), |asn| self.has_fact(table, Some(asn)))
            }
            ConditionKind::Authorizes(..)
            | ConditionKind::RouteCompare(..)
            | ConditionKind::RouteHas(..)
            | ConditionKind::RouteMatches(..) => None,
        }
    }

    /// Returns the operation that determines the result of an `originate` action. The prefix must be known.
    pub(super) fn select_operation<'t>(&self, action: &'t ActionTerm) -> &'t Operation {
        match &action.kind {
            ActionKind::Apply(operation) => operation,
            ActionKind::Rules { rules, otherwise, .. } => {
                let rule = self.find_item(rules, true, |rule| self.decide_condition(&rule.0) == Some(true));
                self.select_operation(rule.map_or(otherwise, |rule| &rule.1))
            }
        }
    }
}
