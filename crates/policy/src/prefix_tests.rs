//! Removes the tests of the prefix from a condition, so that a proof never has to encode a list.

use ipnet::IpNet;
use itertools::Itertools;

use crate::{Comparison, ComponentKind, Condition, Operand, PrefixListId, Program, Source, Value};

/// [`Condition::relax_vrp_tests`] copies a condition once for each combination of this many results.
const MAX_RELAXED_TEST_COUNT: usize = 6;

impl Condition {
    /// Returns the distinct `PrefixIn` and `Authorizes` within this condition.
    fn list_prefix_tests(&self) -> Vec<&Self> {
        let (mut pending, mut tests) = (vec![self], Vec::new());
        while let Some(condition) = pending.pop() {
            match condition {
                Self::Not(operand) => pending.push(operand),
                Self::All(operands) | Self::Any(operands) => pending.extend(operands.iter()),
                Self::PrefixIn(_) | Self::Authorizes(..) => tests.push(condition),
                _ => {}
            }
        }
        tests.into_iter().unique().collect()
    }

    fn get_tested_list(&self) -> PrefixListId {
        let (&Self::PrefixIn(list) | &Self::Authorizes(list, _)) = self else { unreachable!("it tests the prefix") };
        list
    }

    /// Returns the distinct prefix lists and VRP tables that this condition reads.
    pub fn list_prefix_lists(&self) -> Vec<PrefixListId> {
        self.list_prefix_tests().into_iter().map(Self::get_tested_list).unique().collect()
    }

    fn replace_prefix_tests(&self, replace: &impl Fn(&Self) -> Self) -> Self {
        match self {
            Self::Not(operand) => operand.replace_prefix_tests(replace).negate(),
            Self::All(operands) => Self::conjoin(operands.iter().map(|operand| operand.replace_prefix_tests(replace))),
            Self::Any(operands) => Self::disjoin(operands.iter().map(|operand| operand.replace_prefix_tests(replace))),
            Self::PrefixIn(_) | Self::Authorizes(..) => replace(self),
            _ => self.clone(),
        }
    }

    /// Whether the condition folds to false for each prefix outside `list`.
    pub fn requires_list(&self, list: PrefixListId) -> bool {
        let replace = |test: &Self| if test.get_tested_list() == list { Self::Constant(false) } else { test.clone() };
        self.replace_prefix_tests(&replace) == Self::Constant(false)
    }

    /// Returns the equivalent condition for the routes to `prefix`. It reads no list.
    pub fn fix_prefix(&self, program: &Program, prefix: IpNet) -> Self {
        self.replace_prefix_tests(&|test| {
            let list = &program.prefix_lists[test.get_tested_list()];
            let origins = list.list_origins(&prefix).map(Value::from);
            match *test {
                Self::Authorizes(_, Source::Operand(operand)) => {
                    Self::disjoin(origins.sorted().dedup().map(|asn| Self::test_membership(operand, [asn])))
                }
                Self::Authorizes(_, Source::Route(id)) => {
                    Self::disjoin(origins.sorted().dedup().map(Operand::Constant).map(|asn| {
                        match program.components[id].kind {
                            ComponentKind::Tags { .. } => Self::RouteHas(id, asn),
                            _ => Self::RouteCompare(id, Comparison::Equal, asn),
                        }
                    }))
                }
                _ => Self::Constant(list.contains(&prefix)),
            }
        })
    }

    /// Returns a condition without VRP tables that holds wherever this one does for some content of its tables. Returns `None` if
    /// this one has no test of a table, or too many.
    pub fn relax_vrp_tests(&self, program: &Program) -> Option<Self> {
        let mut tests = self.list_prefix_tests();
        tests.retain(|test| program.prefix_lists[test.get_tested_list()].is_vrp_table());
        (1..=MAX_RELAXED_TEST_COUNT).contains(&tests.len()).then_some(())?;
        let cases = (0..1u32 << tests.len()).map(|results| {
            let find_result = |test: &Self| Some(results >> tests.iter().position(|&own| own == test)? & 1 == 1);
            self.replace_prefix_tests(&|test| {
                // A table authorizes only the prefixes that it covers.
                let is_covered = find_result(&Self::PrefixIn(test.get_tested_list())) != Some(false);
                find_result(test).map_or_else(|| test.clone(), |result| Self::Constant(result && is_covered))
            })
        });
        Some(Self::disjoin(cases.unique()))
    }
}
