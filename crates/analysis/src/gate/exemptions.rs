//! The overrides of a request and the standing exceptions, resolved on the two versions of a change.

use super::{Allowance, FindingCounter, FindingKind, Overrides};
use crate::Assertions;
use crate::assertions::{LaneViolations, Violation};
use crate::error::{AnalysisError, Result};
use crate::route_counter::RouteCounter;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{Network, RouterId, hash_text};
use metaroute_policy::PrefixList;
use metaroute_selector::{RouterTable, VersionRule, select_in_versions, select_routers};
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, collections::BTreeMap, sync::OnceLock};

/// Each pair of one of `prefixes`, which are in ascending order, and the router of one of `violations`, which are
/// distinct. The routers of the base follow those of the changed network, see [`Exemptions::locate_router`].
#[derive(Clone, Copy)]
pub(crate) struct PairSet<'a> {
    pub(crate) prefixes: &'a [IpNet],
    pub(crate) violations: &'a [Violation],
    /// Returns the old and the new path of a router.
    pub(crate) list_paths: &'a dyn Fn(RouterId) -> [Vec<String>; 2],
}

/// A field that is `None` selects everything.
struct Exemption {
    kind: FindingKind,
    is_router_selected: Option<Vec<bool>>,
    prefixes: Option<PrefixList>,
}

impl Exemption {
    fn selects_router(&self, router: RouterId) -> bool {
        self.is_router_selected.as_ref().is_none_or(|is_selected| is_selected[router.index()])
    }
}

pub(crate) struct Exemptions<'a> {
    network: &'a Network,
    base: &'a Network,
    items: Vec<Exemption>,
    /// The kinds that the overrides name. A review covers the pairs of only these.
    overridden_kinds: Vec<FindingKind>,
    /// By router of `network`, then of `base`.
    name_hashes: OnceLock<Vec<u64>>,
}

impl<'a> Exemptions<'a> {
    /// `tables` has the base, then the change. Without a base, it has the change twice.
    pub(crate) fn new(overrides: &Overrides, assertions: &Assertions, tables: [&RouterTable<'a>; 2]) -> Result<Self> {
        let [base, network] = tables.map(|table| table.network);
        let mut exemptions =
            Self { network, base, items: Vec::new(), overridden_kinds: Vec::new(), name_hashes: OnceLock::new() };
        for allowance in overrides.list_allowances() {
            let result = allowance.validate(tables);
            result.map_err(|message| AnalysisError::Input(format!("--allow {}: {message}", allowance.kind)))?;
            exemptions.add_allowance(&allowance, tables, VersionRule::Either, &[base, network]);
            exemptions.overridden_kinds.push(allowance.kind);
        }
        // A change must not move a router or an address into a standing exception.
        for (_, allowance) in &assertions.exceptions {
            exemptions.add_allowance(allowance, tables, VersionRule::Base, &[base]);
        }
        Ok(exemptions)
    }

    /// The addresses of `allowance` are looked up in `networks`.
    fn add_allowance(
        &mut self,
        allowance: &Allowance,
        [base, table]: [&RouterTable; 2],
        rule: VersionRule,
        networks: &[&Network],
    ) {
        let is_router_selected = allowance.routers.as_ref().map(|selector| {
            [select_in_versions(selector, table, Some(base), rule).0, select_routers(selector, base).0].concat()
        });
        let prefixes = allowance.prefixes.as_ref().map(|selector| selector.resolve_in_versions(networks));
        self.items.push(Exemption { kind: allowance.kind, is_router_selected, prefixes });
    }

    /// Returns the network of `router` and its id there. An id past the changed network's is one of the base.
    pub(crate) fn locate_router(&self, router: RouterId) -> (&'a Network, RouterId) {
        router
            .0
            .checked_sub(self.network.router_count() as u32)
            .map_or((self.network, router), |id| (self.base, RouterId(id)))
    }

    fn get_router_name(&self, router: RouterId) -> &'a str {
        let (network, router) = self.locate_router(router);
        network.get_router_name(router)
    }

    fn list_items(&self, kind: FindingKind) -> impl Iterator<Item = &Exemption> {
        self.items.iter().filter(move |item| item.kind == kind)
    }

    /// Returns whether `kind` is accepted at `router` for every prefix.
    pub(crate) fn allows_router(&self, kind: FindingKind, router: RouterId) -> bool {
        self.list_items(kind).any(|item| item.prefixes.is_none() && item.selects_router(router))
    }

    /// Counts `pairs` as allowed or refused findings of `kind`.
    pub(crate) fn count_findings(&self, kind: FindingKind, pairs: PairSet, counter: &mut FindingCounter) {
        if pairs.violations.is_empty() {
            return;
        }
        let items = self.list_items(kind).collect_vec();
        if items.is_empty() {
            return self.record_refused_pairs(pairs, counter);
        }
        let list_matching_items = |prefix: &IpNet| {
            items.iter().positions(|item| item.prefixes.as_ref().is_none_or(|list| list.contains(prefix))).collect_vec()
        };
        for (indexes, prefixes) in pairs.prefixes.iter().copied().into_group_map_by(list_matching_items) {
            let is_allowed =
                |violation: &Violation| indexes.iter().any(|&index| items[index].selects_router(violation.router));
            let (allowed, refused): (Vec<_>, Vec<_>) = pairs.violations.iter().copied().partition(is_allowed);
            self.record_allowed_pairs(kind, PairSet { prefixes: &prefixes, violations: &allowed, ..pairs }, counter);
            self.record_refused_pairs(PairSet { prefixes: &prefixes, violations: &refused, ..pairs }, counter);
        }
    }

    fn record_refused_pairs(&self, pairs: PairSet, counter: &mut FindingCounter) {
        if !pairs.violations.is_empty() && !pairs.prefixes.is_empty() {
            self.count_pairs(pairs, &mut counter.refused);
            counter.extent.add_prefixes(pairs.prefixes);
            self.add_routers(pairs.violations.iter().map(|violation| violation.router), counter);
        }
    }

    fn record_allowed_pairs(&self, kind: FindingKind, pairs: PairSet, counter: &mut FindingCounter) {
        self.count_pairs(pairs, &mut counter.allowed);
        if !pairs.violations.is_empty() && self.overridden_kinds.contains(&kind) {
            let all_routers = (0..self.network.router_count() + self.base.router_count()).map(RouterId::from_index);
            let name_hashes =
                self.name_hashes.get_or_init(|| all_routers.map(|id| hash_text(self.get_router_name(id))).collect());
            let routers = pairs.violations.iter().map(|violation| (violation.router, violation.value.0));
            let set = counter.allowed_pairs.get_or_insert_default();
            set.add_pairs(pairs.prefixes, routers.clone(), name_hashes);
            for (router, _) in routers.filter(|(router, _)| router.index() >= self.network.router_count()) {
                set.removed_names.entry(router).or_insert_with(|| self.get_router_name(router).to_owned());
            }
        }
    }

    fn add_routers(&self, routers: impl Iterator<Item = RouterId>, counter: &mut FindingCounter) {
        let FindingCounter { extent, seen_routers, .. } = counter;
        if extent.can_select_routers() {
            let unseen = routers.filter(|&router| !seen_routers.contains(router.index())).collect_vec();
            extent.add_routers(unseen.iter().map(|&router| self.locate_router(router)));
            seen_routers.extend(unseen.into_iter().map(|router| router.index()));
        }
    }

    /// Counts the `violations` of an assertion in each lane as [`Self::count_findings`] does.
    pub(crate) fn count_lanes<'b>(
        &self,
        violations: LaneViolations,
        list_prefixes: impl Fn(usize) -> Cow<'b, [IpNet]>,
        list_paths: impl Fn(usize, RouterId) -> [Vec<String>; 2],
        counter: &mut FindingCounter,
    ) {
        let (has_exemptions, mut refused_lanes) = (self.list_items(FindingKind::Assertion).next().is_some(), 0);
        let mut example = None;
        for (lane, count, worst) in violations.summarize_lanes() {
            let (prefixes, list_paths) = (&*list_prefixes(lane), &|router| list_paths(lane, router));
            if has_exemptions {
                let pairs = PairSet { prefixes, violations: &violations.list_violations(lane), list_paths };
                self.count_findings(FindingKind::Assertion, pairs, counter);
            } else if !prefixes.is_empty() {
                let rank = (worst.value, prefixes[0], worst.router, lane);
                example = Some(example.map_or(rank, |other| rank.min(other)));
                counter.refused.count += (count * prefixes.len()) as u64;
                counter.extent.add_prefixes(prefixes);
                refused_lanes |= 1 << lane;
            }
        }
        if let Some((value, prefix, router, lane)) = example {
            let (value, route) =
                (Violation { value, router }.get_measured_value(), (prefix, self.network.get_router_name(router)));
            counter.refused.add_routes(0, value, route, || list_paths(lane, router));
        }
        let refused = violations.routers.iter().filter(|&&(_, lanes)| lanes & refused_lanes != 0);
        self.add_routers(refused.map(|&(router, _)| router), counter);
    }

    /// Counts all of `pairs`.
    pub(crate) fn count_pairs(&self, pairs: PairSet, counter: &mut RouteCounter) {
        let worst = pairs.violations.iter().min();
        let Some((&prefix, worst)) = pairs.prefixes.first().zip(worst) else { return };
        let (count, route) =
            (pairs.prefixes.len() * pairs.violations.len(), (prefix, self.get_router_name(worst.router)));
        counter.add_routes(count, worst.get_measured_value(), route, || (pairs.list_paths)(worst.router));
    }

    /// Returns what applies to the findings that have no prefix.
    pub(crate) fn to_sender_exemptions(&self) -> SenderExemptions {
        let items = self.items.iter().filter(|item| item.prefixes.is_none()).into_group_map_by(|item| item.kind);
        let list_routers = |(kind, items): (_, Vec<&Exemption>)| {
            let routers = self.network.list_routers().filter(|&router| self.allows_router(kind, router));
            (kind, items.iter().all(|item| item.is_router_selected.is_some()).then(|| routers.collect()))
        };
        SenderExemptions(items.into_iter().map(list_routers).collect())
    }
}

/// For each kind that an allowance without `to` names: the routers that it selects, or `None` if it has no `from`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SenderExemptions(BTreeMap<FindingKind, Option<Vec<RouterId>>>);

impl SenderExemptions {
    pub(crate) fn allows_all(&self, kind: FindingKind) -> bool {
        self.0.get(&kind).is_some_and(Option::is_none)
    }

    pub(crate) fn allows_router(&self, kind: FindingKind, router: RouterId) -> bool {
        self.0.get(&kind).is_some_and(|routers| routers.as_ref().is_none_or(|ids| ids.binary_search(&router).is_ok()))
    }
}
