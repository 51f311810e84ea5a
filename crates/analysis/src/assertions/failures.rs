//! What a failure sweep needs to know about the assertions.

use super::{Assertions, Rule};
use crate::FailureKind;
use crate::selector::select_routers;
use metaroute_network::Network;

/// A `max utilization` assertion.
pub(crate) struct UtilizationLimit {
    pub(crate) line: u32,
    pub(crate) fraction: f64,
    pub(crate) is_router_checked: Vec<bool>,
}

impl Assertions {
    /// Returns the kinds of failure and the check index of each `survives`.
    pub(crate) fn list_survival_checks(&self) -> impl Iterator<Item = (&[FailureKind], usize)> {
        self.items.iter().zip(self.list_check_indexes()).filter_map(|(assertion, index)| match &assertion.rule {
            Rule::Survives(kinds) => Some((kinds.as_slice(), index)),
            _ => None,
        })
    }

    /// Returns the indexes of the checks that the paths of one state decide.
    pub(crate) fn list_path_checks(&self) -> Vec<usize> {
        let checks = self.items.iter().zip(self.list_check_indexes());
        let checks = checks.filter(|(assertion, _)| {
            !assertion.needs_base() && !matches!(assertion.rule, Rule::Survives(_) | Rule::Utilization(_))
        });
        checks.map(|(_, index)| index).collect()
    }

    pub(crate) fn list_utilization_limits(&self, network: &Network) -> Vec<UtilizationLimit> {
        let limits = self.items.iter().filter_map(|assertion| {
            let Rule::Utilization(fraction) = assertion.rule else { return None };
            Some(UtilizationLimit {
                line: assertion.line,
                fraction,
                is_router_checked: select_routers(&assertion.routers, network).0,
            })
        });
        limits.collect()
    }
}
