//! `max utilization N%` and `max routes N`, which only the merged output of all slices can decide.

use super::{Assertions, Checks, Rule};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A limit on each of some routers, or on each of their links.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RouterLimit<T> {
    pub(crate) line: u32,
    pub(crate) value: T,
    pub(crate) is_router_checked: Arc<[bool]>,
}

/// Its value is a fraction of the capacity.
pub(crate) type UtilizationLimit = RouterLimit<f64>;

impl Assertions {
    pub(crate) fn list_utilization_limits(&self, checks: &Checks) -> Vec<UtilizationLimit> {
        self.list_limits(checks, |rule| if let Rule::Utilization(fraction) = *rule { Some(fraction) } else { None })
    }

    pub(crate) fn list_route_limits(&self, checks: &Checks) -> Vec<RouterLimit<u64>> {
        self.list_limits(checks, |rule| if let Rule::RouteCount(count) = *rule { Some(count) } else { None })
    }

    fn list_limits<T>(&self, checks: &Checks, find_value: impl Fn(&Rule) -> Option<T>) -> Vec<RouterLimit<T>> {
        let limits = self.items.iter().zip(self.list_check_indexes()).filter_map(|(assertion, index)| {
            let value = find_value(&assertion.rule)?;
            Some(RouterLimit {
                line: assertion.line,
                value,
                is_router_checked: checks.items[index].is_router_checked.clone(),
            })
        });
        limits.collect()
    }
}
