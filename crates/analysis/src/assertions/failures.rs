//! What a failure sweep needs to know about the assertions.

use super::{Assertions, Rule};
use crate::FailureKind;

impl Assertions {
    /// Returns the kinds of failure and the check index of each `survives`.
    pub(crate) fn list_survival_checks(&self) -> impl Iterator<Item = (&[FailureKind], usize)> {
        self.items.iter().zip(self.list_check_indexes()).filter_map(|(assertion, index)| match &assertion.rule {
            Rule::Survives(kinds) => Some((kinds.as_slice(), index)),
            _ => None,
        })
    }

    pub(crate) fn has_increase_limits(&self) -> bool {
        self.items.iter().any(|assertion| matches!(assertion.rule, Rule::MaximumIncrease { .. }))
    }

    /// Returns the indexes of the checks that the paths of one state decide.
    pub(crate) fn list_path_checks(&self) -> Vec<usize> {
        let checks = self.items.iter().zip(self.list_check_indexes());
        let checks = checks.filter(|(assertion, _)| {
            !assertion.needs_base() && !matches!(assertion.rule, Rule::Survives(_) | Rule::Utilization(_))
        });
        checks.map(|(_, index)| index).collect()
    }
}
