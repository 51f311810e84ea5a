//! The assertion `survives`: packets that are delivered still are after any single failure of some kinds.

use super::failed_paths::PathTracker;
use super::failed_side::FailedSide;
use super::groups::{Group, build_batches, list_destinations, retain_affected_destinations};
use super::members::{Member, list_matches, list_members, list_removed_destinations, match_prefixes};
use super::routes::list_paths;
use super::side::{BASE, CHANGE, Side, Version};
use crate::assertions::{AssertionOutputs, Violation};
use crate::correspondence::PrefixCorrespondence;
use crate::derivation::{derive_model, is_model_of};
use crate::diff::{NEW, OLD};
use crate::error::Result;
use crate::failures::{Case, list_former_groups, list_kind, match_failures};
use crate::forwarding::{Origin, PacketClasses};
use crate::gate::{Exemptions, FindingCounter, PairSet};
use crate::index::NetworkIndex;
use crate::{Assertions, FailureKind, FindingKind, Progress};
use fixedbitset::FixedBitSet;
use itertools::Itertools;
use metaroute_engine::{Failure, Model, Simulation};
use metaroute_network::RouterId;
use metaroute_policy::poll_cancellation;
use metaroute_selector::{RouterTable, find_covering_destinations};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

/// A failure that stops the packets of a router. The lowest is the one to report.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Outage {
    /// Whether this failure stops them in the base too.
    is_preexisting: bool,
    case_index: usize,
}

/// The routers whose packets to one group one failure stops.
struct Stop {
    case_index: usize,
    group_index: usize,
    routers: Vec<RouterId>,
    /// False if the failure is exempt unless the base survives it.
    counts_if_preexisting: bool,
}

/// Counts the violations of each `survives` among the destinations of the change that may differ from the base.
pub(crate) fn check_survival(
    versions: &[Version],
    assertions: &Assertions,
    exemptions: &Exemptions,
    progress: &Progress,
) -> Result<AssertionOutputs> {
    let (mut outputs, checks_by_kinds) =
        (AssertionOutputs::default(), assertions.list_survival_checks().into_group_map());
    if checks_by_kinds.is_empty() {
        return Ok(outputs);
    }
    // A version is compared with itself to learn what it violates, so no prefix may be skipped.
    let (model, prefixes) = (versions[CHANGE].0.model(), match_prefixes(versions));
    let is_unchanged =
        versions.get(BASE).is_some_and(|(base, _)| is_model_of(base.model(), model.compiled_policy(), model.network()));
    for (kinds, check_indexes) in checks_by_kinds {
        let (checks, mut destinations) =
            (FixedBitSet::from_iter(check_indexes.iter().rev().copied()), list_destinations(versions));
        let mut removed = Vec::new();
        // Few destinations have such a check, so the others are dropped before anything is built for them.
        match prefixes.merged_tree {
            None => destinations
                .retain(|&id| versions[CHANGE].1.checks.list_check_sets(id).any(|set| !set.is_disjoint(&checks))),
            Some(_) => removed = list_removed_destinations(versions),
        }
        let mut members = list_members(&prefixes, NEW, &destinations);
        members.extend(list_members(&prefixes, OLD, &removed));
        let list_checks = |member: &Member| {
            let selected = prefixes.select_checks(&[member.pair]);
            if selected.is_disjoint(&checks) {
                return Vec::new();
            }
            selected.intersection(&checks).filter(|&index| prefixes.is_checked(index, &member.pair)).collect()
        };
        members.retain(|member| !list_checks(member).is_empty());
        if !is_unchanged {
            let mut affected = members.iter().map(|member| member.destination).sorted_unstable().collect();
            retain_affected_destinations(versions, &mut affected);
            let skipped = members.extract_if(.., |member| affected.binary_search(&member.destination).is_err());
            outputs.partial_checks.extend(skipped.flat_map(|member| list_checks(&member)));
        }
        if members.is_empty() {
            continue;
        }
        let sides = Side::create_sides(versions, list_matches(&members), progress);
        let checker = SurvivalChecker::new(&sides, &prefixes, kinds, &check_indexes, exemptions);
        let batches = build_batches(&sides, &prefixes, members, &check_indexes);
        let results: Vec<_> =
            batches.par_iter().with_max_len(1).map(|batch| checker.check_batch(batch)).collect::<Result<_>>()?;
        results.into_iter().for_each(|result| outputs.merge(result));
    }
    Ok(outputs)
}

struct SurvivalChecker<'a> {
    sides: &'a [Side],
    prefixes: &'a PrefixCorrespondence<'a>,
    /// The failures of the change, then the groups as the base defines them, so that regrouping hides no regression.
    cases: Vec<Case>,
    current_case_count: usize,
    /// The base's version of each of `cases`.
    base_failures: Vec<Failure>,
    /// The failures of the base that have several routers.
    base_groups: Vec<Case>,
    /// The base without the events in force, unless its policy needs them.
    base_inventory: OnceLock<Option<(Arc<Model>, Arc<NetworkIndex>)>>,
    check_indexes: &'a [usize],
    exemptions: &'a Exemptions<'a>,
}

impl<'a> SurvivalChecker<'a> {
    fn new(
        sides: &'a [Side],
        prefixes: &'a PrefixCorrespondence,
        kinds: &[FailureKind],
        check_indexes: &'a [usize],
        exemptions: &'a Exemptions,
    ) -> Self {
        let table = &RouterTable::new(sides[CHANGE].classes.simulations[0].model());
        let cases = kinds.iter().flat_map(|&kind| list_kind(table, kind)).collect_vec();
        let (current_case_count, mut pairs, mut base_groups) = (cases.len(), (cases, Vec::new()), Vec::new());
        if let Some(base) = sides.get(BASE) {
            pairs.1 = match_failures(&pairs.0, table, base.network());
            pairs.extend(list_former_groups(kinds, table, base.network()));
            let base_table = RouterTable::new(base.classes.simulations[0].model());
            base_groups.extend(
                kinds
                    .iter()
                    .flat_map(|&kind| list_kind(&base_table, kind))
                    .filter(|case| case.failure.routers.len() > 1),
            );
        }
        Self {
            sides,
            prefixes,
            base_groups,
            base_inventory: OnceLock::new(),
            cases: pairs.0,
            current_case_count,
            base_failures: pairs.1,
            check_indexes,
            exemptions,
        }
    }

    fn check_batch(&self, batch: &[Group]) -> Result<AssertionOutputs> {
        let failures = self.cases.iter().map(|case| &case.failure).collect();
        let (intact, classes) = (&self.sides[CHANGE], batch.iter().map(|group| group.class));
        let is_used = |&&index: &&usize| batch.iter().any(|group| group.checked_prefixes[index].is_some());
        let checks =
            self.check_indexes.iter().filter(is_used).map(|&index| &intact.index.checks.items[index]).collect_vec();
        let is_checked = |&router: &RouterId| checks.iter().any(|check| check.is_router_checked[router.index()]);
        let watched = intact.network().list_routers().filter(is_checked).collect_vec();
        let mut side = FailedSide::for_routers(intact, classes, failures, Some(&watched));
        let outages = self.find_outages(batch, self.list_stops(&mut side, batch));
        let mut outputs = AssertionOutputs::default();
        let pairs = outages
            .into_iter()
            .enumerate()
            .flat_map(|(index, outages)| outages.into_iter().map(move |(router, outage)| ((outage, index), router)));
        for ((outage, index), routers) in pairs.into_group_map() {
            side.set_failure(outage.case_index);
            self.count_outage(&side, &batch[index], (outage, &routers), &mut outputs);
        }
        Ok(outputs)
    }

    /// Returns them in the order of the cases.
    fn list_stops(&self, side: &mut FailedSide, batch: &[Group]) -> Vec<Stop> {
        let may_discard = side.intact.classes.simulations[0].model().may_discard();
        let tracked = batch.iter().filter(|group| may_discard || !self.delivers_exactly_by_route(group));
        let (mut tracker, mut stops) = (PathTracker::new(side.intact, tracked.map(|group| group.class)), Vec::new());
        for case_index in 0..self.cases.len() {
            poll_cancellation();
            if !side.set_failure(case_index) {
                continue;
            }
            tracker.apply_failure(side);
            for (group_index, group) in batch.iter().enumerate() {
                let routers = self.list_stopped_routers(side, &tracker, group);
                if routers.is_empty() {
                    continue;
                }
                let owner = side.intact.get_forwarding(group.class).owner;
                let has_live_owner = owner.iter().any(|origin| side.is_router_live(origin.router));
                if has_live_owner || self.removes_redundant_origin(group, case_index) {
                    let counts_if_preexisting = has_live_owner && case_index < self.current_case_count;
                    stops.push(Stop { case_index, group_index, routers, counts_if_preexisting });
                }
            }
        }
        stops
    }

    /// Returns, for each group, the outage to report for each router. The base is swept only under the cases of `stops`.
    fn find_outages(&self, batch: &[Group], stops: Vec<Stop>) -> Vec<BTreeMap<RouterId, Outage>> {
        let cases = stops.chunk_by(|left, right| left.case_index == right.case_index).collect_vec();
        let mut base = self.sides.get(BASE).filter(|_| !stops.is_empty()).map(|base| {
            let classes = stops.iter().filter_map(|stop| batch[stop.group_index].base_class);
            FailedSide::new(base, classes, cases.iter().map(|stops| &self.base_failures[stops[0].case_index]).collect())
        });
        let mut inventory_deliveries = foldhash::HashMap::default();
        let mut outages = vec![BTreeMap::<RouterId, Outage>::new(); batch.len()];
        for (position, stops) in cases.into_iter().enumerate() {
            poll_cancellation();
            base.as_mut().map(|base| base.set_failure(position));
            for &Stop { case_index, group_index, ref routers, counts_if_preexisting } in stops {
                let forwarding =
                    base.as_ref().zip(batch[group_index].base_class).map(|(base, class)| base.get_forwarding(class));
                for &router in routers {
                    let counterpart = forwarding.as_ref().zip(self.sides[CHANGE].find_counterpart(router));
                    let stopped = counterpart.filter(|(forwarding, router)| !forwarding.delivers_from(*router));
                    if stopped.is_none() || counts_if_preexisting {
                        let is_preexisting = stopped.zip(base.as_ref()).is_some_and(|((_, router), base)| {
                            let (group, failure) = (&batch[group_index], &self.cases[case_index].failure);
                            let was_delivered = group
                                .base_class
                                .is_some_and(|class| base.intact.get_forwarding(class).delivers_from(router));
                            // A change may repair what an event broke. The state with no events shows whether it adds a violation.
                            let mut is_repaired = || {
                                inventory_deliveries
                                    .entry(group_index)
                                    .or_insert_with(|| self.list_inventory_deliveries(group))
                                    .contains(router.index())
                            };
                            base.is_router_live(router)
                                && if was_delivered {
                                    counts_in_base(&self.sides[CHANGE], failure, base, group)
                                } else {
                                    is_repaired()
                                }
                        });
                        let outage = Outage { is_preexisting, case_index };
                        outages[group_index]
                            .entry(router)
                            .and_modify(|first| *first = outage.min(*first))
                            .or_insert(outage);
                    }
                }
            }
        }
        outages
    }

    /// Returns the routers from which the base delivers the packets of `group` once the events in force end.
    fn list_inventory_deliveries(&self, group: &Group) -> FixedBitSet {
        let model = self.sides[BASE].classes.simulations[0].model();
        let (network, progress) = (model.network().without_events(), &Progress::default());
        let load_model = || {
            let model = derive_model(model, model.compiled_policy(), &network).ok()?;
            let index = NetworkIndex::load(&Assertions::default(), &model, None);
            Some((model, index))
        };
        // A rayon call inside `get_or_init` could run another batch that waits for the same value.
        let inventory = model.network().has_events_in_force().then(|| {
            self.base_inventory.get().unwrap_or_else(|| {
                let inventory = load_model();
                self.base_inventory.get_or_init(|| inventory)
            })
        });
        let matches =
            group.members.iter().map(|member| find_covering_destinations(&network, member.pair.prefix).next());
        let (Some(Some((model, index))), Some(matches)) = (inventory, matches.collect::<Option<Vec<_>>>()) else {
            return FixedBitSet::new();
        };
        let checks = &index.checks;
        let destinations =
            matches.iter().flat_map(|&id| checks.tree.list_matches(id)).sorted_unstable().dedup().collect_vec();
        let simulations = vec![Simulation::converge(model.clone(), &destinations, progress)];
        let classes = PacketClasses::new(simulations, &checks.tree, &checks.owners, |_| true);
        let forwardings =
            matches.iter().map(|&id| classes.get_class(id)).unique().map(|class| classes.get_forwarding(class, true));
        let forwardings = forwardings.collect_vec();
        let is_delivered = |&router: &usize| {
            forwardings.iter().all(|forwarding| forwarding.delivers_from(RouterId::from_index(router)))
        };
        (0..network.router_count()).filter(is_delivered).collect()
    }

    /// Returns the selected routers whose packets the failure of `side` stops.
    fn list_stopped_routers(&self, side: &FailedSide, tracker: &PathTracker, group: &Group) -> Vec<RouterId> {
        if !side.affects_class(Some(group.class)) {
            return Vec::new();
        }
        let checks = self.check_indexes.iter().filter(|&&index| group.checked_prefixes[index].is_some());
        let is_checked = |router: RouterId| {
            checks.clone().any(|&index| side.intact.index.checks.items[index].is_router_checked[router.index()])
        };
        let mut routers = match tracker.locate_class(group.class) {
            Some(_) => tracker.list_affected_routers(group.class).collect_vec(),
            None => side.list_losing_routers(group.class).collect_vec(),
        };
        if routers.is_empty() {
            return routers;
        }
        let (intact, failed) = (side.intact.get_forwarding(group.class), side.get_forwarding(group.class));
        routers.retain(|&router| {
            is_checked(router)
                && side.is_router_live(router)
                && !failed.delivers_from(router)
                && intact.delivers_from(router)
        });
        routers
    }

    /// Returns whether the change removes a router from the owner of `group`, and that owner was redundant under the failure
    /// at `case_index` or under every failure of its kind. A failure of the whole owner is exempt otherwise.
    fn removes_redundant_origin(&self, group: &Group, case_index: usize) -> bool {
        let ([side, base], Some(base_class)) = (self.sides, group.base_class) else { return false };
        let (owner, old) = (side.get_forwarding(group.class).owner, base.get_forwarding(base_class));
        let owner = owner.iter().map(|&origin| Origin {
            router: side.find_counterpart(origin.router).unwrap_or(RouterId(u32::MAX)),
            ..origin
        });
        // A prefix that is added or removed may transfer its addresses to another owner.
        let has_same_owner = group.members[0].pair.destinations.iter().all(Option::is_some)
            || (old.is_assigned && owner.clone().any(|origin| origin.belongs_to(old.owner)));
        let routers = old
            .owner
            .iter()
            .map(|origin| origin.router)
            .filter(|&router| base.network().is_router_live(router))
            .collect_vec();
        let count_failed =
            |failure: &Failure| routers.iter().filter(|router| failure.routers.binary_search(router).is_ok()).count();
        let fails_owner =
            |case: &Case| case.kind == self.cases[case_index].kind && count_failed(&case.failure) == routers.len();
        has_same_owner
            && routers.len() > 1
            && routers.iter().any(|&router| owner.clone().all(|origin| origin.router != router))
            && (count_failed(&self.base_failures[case_index]) > 0 || !self.base_groups.iter().any(fails_owner))
    }

    /// Returns whether the packets of `group` are delivered exactly where their destination has a route.
    fn delivers_exactly_by_route(&self, group: &Group) -> bool {
        let forwarding = self.sides[CHANGE].get_forwarding(group.class);
        forwarding.tables.len() == 1
            && forwarding.model.bindings().overlay().is_none_or(|bound| !bound.may_use_sessions())
            && forwarding.tables[0].origins.iter().all(|origin| origin.belongs_to(forwarding.owner))
    }

    /// Counts `routers`, which are in ascending order. `side` must have the failure of `outage`.
    fn count_outage(
        &self,
        side: &FailedSide,
        group: &Group,
        (outage, routers): (Outage, &[RouterId]),
        outputs: &mut AssertionOutputs,
    ) {
        let (checks, network, case) =
            (&side.intact.index.checks, side.intact.network(), &self.cases[outage.case_index]);
        let list_paths = &|router| {
            list_paths([&side.intact.get_forwarding(group.class), &side.get_forwarding(group.class)], router, true)
        };
        for (&index, was_checked, was_selected) in
            itertools::iproduct!(self.check_indexes, [false, true], [false, true])
        {
            let is_preexisting = outage.is_preexisting && was_checked && was_selected;
            let members = group.members.iter().map(|member| &member.pair).filter(|pair| {
                self.prefixes.is_checked(index, pair) && self.prefixes.was_checked(index, pair) == was_checked
            });
            let prefixes = members.map(|member| member.prefix).sorted().collect_vec();
            if prefixes.is_empty() {
                continue;
            }
            let routers =
                routers.iter().copied().filter(|&router| checks.items[index].is_router_checked[router.index()]);
            let routers = routers.filter(|&router| {
                let is_selected =
                    |id: RouterId| self.sides[BASE].index.checks.items[index].is_router_checked[id.index()];
                side.intact.find_counterpart(router).is_some_and(is_selected) == was_selected
            });
            let (violations, mut counter) = (routers.map(Violation::new).collect_vec(), FindingCounter::default());
            let pairs = PairSet { prefixes: &prefixes, violations: &violations, list_paths };
            match is_preexisting {
                true => self.exemptions.count_pairs(pairs, &mut counter.allowed),
                false => self.exemptions.count_findings(FindingKind::Assertion, pairs, &mut counter),
            }
            for counter in [&mut counter.refused, &mut counter.allowed] {
                counter.set_failure(format!("{} {}", case.kind.as_str(), case.format_name(network)));
            }
            match is_preexisting {
                true => outputs.get_counters(index).preexisting.merge(counter.allowed),
                false => outputs.get_counters(index).new.merge(counter),
            }
        }
    }
}

/// Returns whether packets of `group` that `base` delivers only without its failure are a violation there.
/// So are those that stop with all of their origins if `side`, the change, keeps those and its `failure` stops them too:
/// another origin makes nothing worse.
fn counts_in_base(side: &Side, failure: &Failure, base: &FailedSide, group: &Group) -> bool {
    let Some(intact) = group.base_class.map(|class| base.intact.get_forwarding(class)) else { return false };
    let owner = side.get_forwarding(group.class).owner;
    let failed_origins = owner.iter().filter(|origin| failure.routers.contains(&origin.router));
    let is_kept =
        |old: &Origin| failed_origins.clone().any(|origin| side.find_counterpart(origin.router) == Some(old.router));
    let is_live = |old: &Origin| base.is_router_live(old.router);
    intact.owner.iter().any(is_live) || intact.owner.iter().all(is_kept)
}
