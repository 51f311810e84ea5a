//! Judges the new paths of one group under the relations of the base, so that an edit of those cannot exempt a leak.

use super::GroupComparison;
use crate::assertions::{CheckResults, Checks, Violation};
use crate::comparison::counts::PathCounts;
use crate::diff::NEW;
use crate::forwarding::{Origin, PathForest};
use itertools::Itertools;
use metaroute_network::RouterId;

impl GroupComparison<'_> {
    /// Counts the valleys of the loaded `routers` that neither version's `results` have.
    pub(super) fn count_relabeled_valleys(
        &self,
        routers: &[RouterId],
        results: [&CheckResults; 2],
        forest: &mut PathForest,
        counts: &mut PathCounts,
    ) {
        let (pair, checks, [old, new]) = (self.context.pair, &self.context.sides[NEW].index.checks, &self.forwardings);
        let was_upstream = |origin: Origin| {
            let router = pair.match_router(NEW, origin.router).filter(|_| old.is_destination);
            router.and_then(|router| old.tables[0].find_origin(router)).unwrap_or(origin).is_upstream
        };
        let has_other_class = || new.tables[0].origins.iter().any(|&origin| was_upstream(origin) != origin.is_upstream);
        let triggers = self.context.base_triggers.as_deref();
        if !new.is_destination || (triggers.is_none() && !has_other_class()) {
            return;
        }
        let is_upstream = |router| new.tables[0].find_origin(router).is_some_and(was_upstream);
        let [old_leaks, leaks] = results.map(|results| results.get_violations(Checks::LEAK_INDEX));
        let mut valleys = checks.list_valleys(triggers, is_upstream, new, forest, routers);
        valleys.retain(|&router| {
            let valley = Violation::new(router);
            !valley.is_matched_in(old_leaks, pair.match_router(NEW, router))
                && !valley.is_matched_in(leaks, Some(router))
        });
        for index in checks.list_valley_checks().filter(|&index| self.selected.contains(index)) {
            let checked =
                valleys.iter().copied().filter(|&router| checks.items[index].is_router_checked[router.index()]);
            self.count_violations(index, &[], &checked.map(Violation::new).collect_vec(), counts);
        }
    }
}
