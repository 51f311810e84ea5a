//! `max utilization N%`, which only the merged loads of all slices can decide.

use super::{Assertions, Checks, Rule};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A `max utilization` assertion.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct UtilizationLimit {
    pub(crate) line: u32,
    pub(crate) fraction: f64,
    pub(crate) is_router_checked: Arc<[bool]>,
}

impl Assertions {
    pub(crate) fn list_utilization_limits(&self, checks: &Checks) -> Vec<UtilizationLimit> {
        let limits = self.items.iter().zip(self.list_check_indexes()).filter_map(|(assertion, index)| {
            let Rule::Utilization(fraction) = assertion.rule else { return None };
            Some(UtilizationLimit {
                line: assertion.line,
                fraction,
                is_router_checked: checks.items[index].is_router_checked.clone(),
            })
        });
        limits.collect()
    }
}
