//! `max utilization N%`, which only the merged loads of all slices can decide.

use super::{Assertions, Rule};
use metaroute_selector::{RouterTable, VersionRule, select_in_versions};
use serde::{Deserialize, Serialize};

/// A `max utilization` assertion.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct UtilizationLimit {
    pub(crate) line: u32,
    pub(crate) fraction: f64,
    pub(crate) is_router_checked: Vec<bool>,
}

impl Assertions {
    pub(crate) fn list_utilization_limits(
        &self,
        table: &RouterTable,
        base: Option<&RouterTable>,
    ) -> Vec<UtilizationLimit> {
        let limits = self.items.iter().filter_map(|assertion| {
            let Rule::Utilization(fraction) = assertion.rule else { return None };
            let (is_router_checked, _) = select_in_versions(&assertion.routers, table, base, VersionRule::Either);
            Some(UtilizationLimit { line: assertion.line, fraction, is_router_checked })
        });
        limits.collect()
    }
}
