//! The assertion `survives`: packets that reach an origin still reach one after any single failure of some kinds.

use super::failures::{Case, list_kind};
use super::groups::{Group, build_batches, list_affected_destinations, list_destinations, load_batch};
use super::routes::{has_live_origin, list_paths};
use super::side::{BASE, CHANGE, FailedSide, Side};
use crate::assertions::AssertionOutputs;
use crate::derivation::is_model_of;
use crate::error::{Result, check_cancellation};
use crate::forwarding::PacketClassId;
use crate::route_counter::RouteCounter;
use crate::{Assertions, Progress};
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_engine::{Selection, Simulation};
use metaroute_network::RouterId;
use rayon::prelude::*;

/// The routers whose packets some failure stops, each with the index of the first such failure.
type FragileRouters = HashMap<RouterId, usize>;

/// Counts the violations of each `survives` among the destinations of `simulation` that may differ from `base`.
pub(crate) fn check_survival(
    base: Option<&Simulation>,
    simulation: &Simulation,
    assertions: &Assertions,
    progress: &Progress,
) -> Result<AssertionOutputs> {
    let (mut outputs, checks_by_kinds) =
        (AssertionOutputs::default(), assertions.list_survival_checks().into_group_map());
    if checks_by_kinds.is_empty() {
        return Ok(outputs);
    }
    let sides = Side::create_sides(simulation, base, assertions, true, progress);
    // A version is compared with itself to learn what it violates, so no prefix may be skipped.
    let (side, model) = (&sides[CHANGE], simulation.model());
    let is_unchanged = base.is_some_and(|base| is_model_of(base.model(), model.policy(), model.network()));
    let affected = if is_unchanged { list_destinations(side) } else { list_affected_destinations(&sides) };
    for (kinds, check_indexes) in checks_by_kinds {
        let is_checked = |&destination: &_| {
            check_indexes.iter().any(|&index| side.checks.applies_to(index, side.network(), destination))
        };
        let destinations = affected.iter().copied().filter(is_checked).collect_vec();
        outputs.is_survival_partial |=
            destinations.len() < list_destinations(side).into_iter().filter(is_checked).count();
        if destinations.is_empty() {
            continue;
        }
        let list_cases = |side: &Side| kinds.iter().flat_map(|&kind| list_kind(side.network(), kind)).collect();
        let checker = SurvivalChecker {
            is_unchanged,
            sides: &sides,
            cases: sides.iter().map(list_cases).collect(),
            check_indexes: &check_indexes,
            progress,
        };
        let batches = build_batches(&sides, destinations, &check_indexes);
        let results: Vec<_> =
            batches.par_iter().with_max_len(1).map(|batch| checker.check_batch(batch)).collect::<Result<_>>()?;
        results.into_iter().for_each(|result| outputs.merge(result));
    }
    Ok(outputs)
}

struct SurvivalChecker<'a> {
    sides: &'a [Side],
    /// Whether the base is the same version.
    is_unchanged: bool,
    /// The failures of each side.
    cases: Vec<Vec<Case>>,
    check_indexes: &'a [usize],
    progress: &'a Progress,
}

impl SurvivalChecker<'_> {
    fn check_batch(&self, batch: &[Group]) -> Result<AssertionOutputs> {
        let mut outputs = AssertionOutputs::default();
        let (mut side, fragile) = self.find_fragile_routers(CHANGE, batch)?;
        let needs_base = self.sides.len() > BASE && fragile.iter().any(|routers| !routers.is_empty());
        let base_fragile = if self.is_unchanged {
            fragile.clone()
        } else if needs_base {
            self.find_fragile_routers(BASE, batch)?.1
        } else {
            Vec::new()
        };
        let (intact, network) = (side.intact, side.intact.network());
        for ((group_index, group), &index) in batch.iter().enumerate().cartesian_product(self.check_indexes) {
            let Some(prefixes) = group.checked_prefixes[index] else { continue };
            // A change that makes a prefix reachable at all is no regression.
            let is_preexisting = |router| {
                group.base_class.zip(intact.find_counterpart(router)).is_some_and(|(class, router)| {
                    base_fragile[group_index].contains_key(&router)
                        || !is_reachable_intact(&self.sides[BASE], class, router)
                })
            };
            let routers = fragile[group_index]
                .iter()
                .filter(|&(&router, _)| intact.checks.items[index].is_router_checked[router as usize]);
            for (is_preexisting, routers) in routers.into_group_map_by(|&(&router, _)| is_preexisting(router)) {
                let Some((&router, &case_index)) = routers.iter().copied().min() else { continue };
                let (case, mut counter) = (&self.cases[CHANGE][case_index], RouteCounter::default());
                side.set_failure(&case.failure);
                counter.add_routes(
                    routers.len() * prefixes.count,
                    None,
                    (prefixes.lowest, network.get_router_name(router)),
                    || {
                        list_paths(
                            [&intact.get_forwarding(group.class), &side.get_forwarding(group.class)],
                            router,
                            true,
                        )
                    },
                );
                counter.set_failure(format!("{} {}", case.kind.as_str(), case.format_name(network)));
                let counters = outputs.get_counters(index);
                if is_preexisting { &mut counters.preexisting } else { &mut counters.new }.merge(counter);
            }
        }
        Ok(outputs)
    }

    /// Returns the fragile routers of each group of `batch`, among those that a check selects.
    fn find_fragile_routers(
        &self,
        side_index: usize,
        batch: &[Group],
    ) -> Result<(FailedSide<'_>, Vec<FragileRouters>)> {
        let (mut side, intact) = (load_batch(self.sides, side_index, batch, false), &self.sides[side_index]);
        let is_checked = |router: RouterId| {
            self.check_indexes.iter().any(|&index| intact.checks.items[index].is_router_checked[router as usize])
        };
        let mut fragile = vec![FragileRouters::default(); batch.len()];
        for (case_index, case) in self.cases[side_index].iter().enumerate() {
            check_cancellation(self.progress)?;
            if !side.set_failure(&case.failure) {
                continue;
            }
            for (group, fragile) in batch.iter().zip(&mut fragile) {
                let Some(class) = group.get_class(side_index).filter(|&class| side.affects_class(Some(class))) else {
                    continue;
                };
                let mut routers = (side
                    .list_losing_routers(class)
                    .chain(side.get_covered_routers(class).iter().copied()))
                .filter(|&router| is_checked(router) && side.is_router_live(router))
                .filter(|&router| !is_reachable(&side, class, router) && is_reachable_intact(intact, class, router))
                .peekable();
                if routers.peek().is_some() && has_live_origin(&side, self.sides[CHANGE].network(), group) {
                    routers.for_each(|router| _ = fragile.entry(router).or_insert(case_index));
                }
            }
        }
        Ok((side, fragile))
    }
}

fn is_reachable(side: &FailedSide, class: PacketClassId, mut router: RouterId) -> bool {
    loop {
        match side.find_match(class, router) {
            Some((table_index, _)) if table_index == side.intact.get_table_index(class) => return true,
            Some((_, Selection::Learned(arc))) => router = side.intact.network().get_sender(arc),
            Some(_) => return side.intact.get_forwarding(class).is_origin(router),
            None => return false,
        }
    }
}

fn is_reachable_intact(side: &Side, class: PacketClassId, router: RouterId) -> bool {
    side.get_table(class).get_selection(router) != Selection::Prohibited || {
        let forwarding = side.get_forwarding(class);
        let endpoint =
            forwarding.trace_path(router, true).and_then(|path| path.list_routers(side.network()).next_back());
        endpoint.is_some_and(|endpoint| forwarding.is_origin(endpoint))
    }
}
