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

    /// Returns the line of each assertion that compares with a base.
    pub(crate) fn list_base_comparison_lines(&self) -> impl Iterator<Item = u32> {
        self.items.iter().filter(|assertion| assertion.needs_base()).map(|assertion| assertion.line)
    }

    /// Returns the indexes of the checks that read whole paths.
    pub(crate) fn list_path_checks(&self) -> Vec<usize> {
        let checks = self.items.iter().zip(self.list_check_indexes());
        let checks = checks.filter(|(assertion, _)| {
            !matches!(
                assertion.rule,
                Rule::OnlyChange(_) | Rule::Survives(_) | Rule::Utilization(_) | Rule::RouteCount(_)
            )
        });
        checks.map(|(_, index)| index).collect()
    }
}
