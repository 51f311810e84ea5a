//! Selects the path that a report shows for a violation, among the branches of a router.

use super::check::{Checks, Test};
use super::measure::{Measure, advance_sequence, merge_triggers};
use crate::forwarding::{Branches, Forwarding};
use crate::path::Path;
use metaroute_network::RouterId;

impl Checks {
    /// Returns a path from `router` that violates the check at `index`, if any does.
    pub(crate) fn trace_violation(&self, index: usize, forwarding: &Forwarding, router: RouterId) -> Option<Path> {
        let check = &self.items[index];
        let follows_route = !forwarding.is_multipath() && !forwarding.model.may_discard();
        if follows_route || (!check.judges_packets && forwarding.trace_path(router, false).is_none()) {
            return forwarding.trace_path(router, check.judges_packets);
        }
        let find_path_to = |is_violation: &dyn Fn(RouterId) -> bool| {
            Branches::new(forwarding, router).find_worst_path(|end| is_violation(end).into(), |value, _| value).1
        };
        let bounded = self.measures.iter().position(|(_, sets)| sets.iter().flatten().any(|bound| bound.1 == index));
        let increased = self.increase_limits.iter().find(|limit| limit.1 == index).map(|limit| limit.0);
        match (&check.test, bounded.or(increased)) {
            (_, Some(measure_index)) => self.trace_worst_path(measure_index, forwarding, router),
            (Test::Origin(is_allowed), _) => find_path_to(&|end| !is_allowed[end.index()]),
            (Test::Discarded, _) => {
                find_path_to(&|end| forwarding.find_outcome(end) != crate::PacketOutcome::Discarded)
            }
            (Test::Avoid(set), _) => set.trace_crossing_path(forwarding, router),
            (Test::Unavoidable, _) => self.trace_violation(index - 1, forwarding, router),
            _ if check.forbids_delivery() => find_path_to(&|end| forwarding.delivers_at(end)),
            _ => forwarding.trace_path(router, check.judges_packets),
        }
    }

    /// Returns the path of the packets from `router` with the highest value of the measure at `index`.
    pub(crate) fn trace_worst_path(&self, index: usize, forwarding: &Forwarding, router: RouterId) -> Option<Path> {
        let branches = Branches::new(forwarding, router);
        let is_upstream = |end| forwarding.find_origination(end).is_some_and(|(_, origin)| origin.is_upstream);
        match &self.measures[index].0 {
            Measure::Sum(costs) => branches.find_worst_path(|_| 0, |sum, arc| sum.saturating_add(costs[arc.index()])).1,
            Measure::Valley(triggers) => {
                let extend_value =
                    |value, arc| advance_sequence(value, merge_triggers(triggers, &forwarding.list_members(arc)));
                branches.find_worst_path(|end| is_upstream(end).into(), extend_value).1
            }
        }
    }
}
