//! Checks incrementally derived routes against a run from empty tables, and that run against the reference evaluator.

use crate::Slice;
use crate::derivation::build_model;
use crate::error::Result;
use itertools::Itertools;
use metaroute_engine::{Progress, Simulation};
use metaroute_network::DestinationId;
use metaroute_policy::{ir::CompiledPolicy, poll_cancellation};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// This many rechecks of [`RecheckScope::Rotating`] cover every cached route.
pub const RECHECK_PART_COUNT: u32 = 8;
/// The reference evaluator visits every rule at each hop, so it checks only a sample, on a worker that has compiled the sources.
const SAMPLE_DESTINATION_COUNT: usize = 16;
const SAMPLE_ROUTER_COUNT: usize = 32;

/// The classes that a recheck converges from empty tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecheckScope {
    /// Those whose routes have changed since the last recheck, with the model of the base. It costs what the edits cost.
    Changed,
    /// Those and the next part of all, with a model that is derived from no other.
    Rotating,
    /// All, with such a model.
    Complete,
}

/// Rechecks the tables that have changed, and in rotation those that a change may have missed.
#[derive(Default)]
pub(crate) struct Rechecker(Mutex<History>);

#[derive(Clone, Default)]
struct History {
    next_part_index: u32,
    /// The base of the last recheck.
    base: Option<Simulation>,
}

impl Rechecker {
    /// Returns the destinations that `scope` covers besides the changed ones.
    pub(crate) fn select_part(&self, scope: RecheckScope) -> Option<Slice> {
        match scope {
            RecheckScope::Changed => None,
            RecheckScope::Rotating => {
                Some(Slice { index: self.lock_history().next_part_index, count: RECHECK_PART_COUNT })
            }
            RecheckScope::Complete => Some(Slice::WHOLE),
        }
    }

    /// Describes the first wrong route of `cached`, which includes `base`. It checks the destinations whose table in `base`
    /// has changed since the last call. With a `part`, it checks those too, and all with a new model.
    pub(crate) fn recheck_base(
        &self,
        base: &Simulation,
        cached: &[Simulation],
        part: Option<&[DestinationId]>,
        progress: &Progress,
    ) -> Result<Option<String>> {
        let history = self.lock_history().clone();
        let is_changed = |&destination: &DestinationId| {
            let old_table = history.base.as_ref().and_then(|old| old.find_table(destination));
            old_table.zip(base.find_table(destination)).is_none_or(|(old, new)| !Arc::ptr_eq(old, new))
        };
        let changed = base.classes().iter().flatten().copied().filter(is_changed);
        let rotating = part
            .into_iter()
            .flatten()
            .copied()
            .filter(|&id| cached.iter().any(|cached| cached.get_class(id).is_some()));
        let destinations = changed.chain(rotating).sorted_unstable().dedup().collect_vec();
        let mismatch = match part.map(|_| select_policy(base)) {
            // A run from empty tables first learns a schedule and reads all prefix lists.
            None if destinations.is_empty() => None,
            None => find_mismatch(&Simulation::converge(base.model().clone(), &destinations, progress), cached),
            // The model of `base` may have been derived from another.
            Some(Some(policy)) => {
                let model = build_model(policy, base.model().network())?;
                find_mismatch(&Simulation::converge(model, &destinations, progress), cached)
            }
            Some(None) => {
                metaroute_policy::memo::clear_cache();
                Some("the compiled policy differs from a compilation with an empty cache".to_owned())
            }
        };
        poll_cancellation();
        let next_part_index = (history.next_part_index + u32::from(part.is_some())) % RECHECK_PART_COUNT;
        *self.lock_history() = History { next_part_index, base: mismatch.is_none().then(|| base.clone()) };
        Ok(mismatch)
    }

    fn lock_history(&self) -> MutexGuard<'_, History> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns the policy of `base`, unless it differs from a new compilation of its sources. That takes as much memory as the
/// policy, so only the slice with the first destination compiles them.
fn select_policy(base: &Simulation) -> Option<Arc<CompiledPolicy>> {
    let (policy, first) = (base.model().compiled_policy(), base.model().network().list_destinations().next());
    match first.and_then(|first| base.get_class(first)) {
        Some(_) => policy.recompile().map(Arc::new),
        None => Some(policy.clone()),
    }
}

/// Describes the first fault of `recomputed`, or its first difference from one of `cached`, which have the same model.
fn find_mismatch(recomputed: &Simulation, cached: &[Simulation]) -> Option<String> {
    let network = recomputed.model().network();
    let format_route =
        |destination, router| format!("{} at {}", network.get_prefix(destination), network.get_router_name(router));
    let destinations: Vec<DestinationId> = recomputed.classes().iter().flatten().copied().collect();

    let step = destinations.len().div_ceil(SAMPLE_DESTINATION_COUNT).max(1);
    // The digest varies the sample between versions.
    let sample = destinations.iter().skip(recomputed.totals().digest as usize % step).step_by(step);
    let stride = network.router_count().div_ceil(SAMPLE_ROUTER_COUNT).max(1);
    let sample = sample.filter(|_| recomputed.model().compiled_policy().get_policy().is_some());
    let violations = sample.flat_map(|&destination| recomputed.recheck_routes(destination, stride));
    if let Some(violation) = recomputed.totals().violations.iter().cloned().chain(violations).next() {
        return Some(format!("{}: {}", format_route(violation.destination, violation.router), violation.kind));
    }

    cached.iter().find_map(|cached| {
        let classify = |&id: &DestinationId| Some((id, recomputed.get_class(id).zip(cached.get_class(id))?));
        let mut representatives = destinations.iter().filter_map(classify).unique_by(|&(_, classes)| classes);
        representatives.find_map(|(destination, (class, cached_class))| {
            let mut different_router = None;
            let (table, cached_table) = (recomputed.get_table(class), cached.get_table(cached_class));
            table.for_each_differing_router(cached_table, |router| different_router = Some(router));
            let find_tie = || table.list_tie_differences(cached_table).next().map(|arc| network.get_receiver(arc));
            let route = format_route(
                destination,
                different_router.or_else(find_tie).or_else(|| table.list_discard_differences(cached_table).next())?,
            );
            Some(format!("the cached route to {route} differs from a run from empty tables"))
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use metaroute_network::Network;
    use metaroute_policy::{Sources, compile};

    #[test]
    fn finds_a_route_that_a_repair_missed() {
        let network = Network::from_csv("name\na\nb", "router,neighbor\na,b", "prefix,router\n10.0.0.0/8,a").unwrap();
        let [recomputed, outdated] = ["a", "b"].map(|router| {
            let hops = "distance(max = 9) { originate 0  extend add 1 }";
            let text = format!("policy hops = filter({hops}) {{ deny neighbor.name == \"{router}\" }}");
            let model = build_model(
                CompiledPolicy::new(compile(&Sources::from_text("hops.mr", text)).unwrap().into()).into(),
                &network,
            )
            .unwrap();
            Simulation::converge(model, &[DestinationId(0)], &Default::default())
        });
        assert_eq!(find_mismatch(&recomputed, std::slice::from_ref(&recomputed)), None);
        assert!(find_mismatch(&recomputed, &[recomputed.clone(), outdated]).unwrap().contains("10.0.0.0/8 at b"));
    }
}
