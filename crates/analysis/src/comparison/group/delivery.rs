//! Compares where the packets of one group end: lost routes, dropped packets and diversions.

use super::GroupComparison;
use crate::assertions::Violation;
use crate::comparison::counts::PathCounts;
use crate::diff::{NEW, OLD, RouterPair};
use crate::forwarding::{Forwarding, Origin, PathForest};
use crate::{FindingKind, PacketOutcome};
use foldhash::{HashMap, HashSet};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::RouterId;

/// From where a change takes the packets that it sends to another owner. The worse is the greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum OwnerChange {
    FromDefaultRoute,
    FromOtherPrefix,
}

/// The results of [`GroupComparison::find_owner_change`] for one group, whose many paths have few endpoints.
#[derive(Default)]
pub(super) struct OwnerChangeCache {
    changes: HashMap<(RouterId, RouterId), Option<OwnerChange>>,
    last: Option<((RouterId, RouterId), Option<OwnerChange>)>,
}

impl GroupComparison<'_> {
    pub(super) fn compare_delivery(
        &self,
        router_pairs: &[RouterPair],
        forests: &[PathForest; 2],
        counts: &mut PathCounts,
    ) {
        let (pair, [old_forest, forest]) = (self.context.pair, forests);
        // Such packets follow a covering route, whose own packets show whether it has become worse.
        let is_filtered = self.forwardings.iter().all(Forwarding::is_filtered_everywhere);
        let is_discarded = |router| {
            let mut outcomes =
                forest.list_endpoints(router).map(|end| self.forwardings[NEW].find_outcome(end)).peekable();
            outcomes.peek().is_some() && outcomes.all(|outcome| outcome != PacketOutcome::Dropped)
        };
        let (mut lost, mut repaired, mut dropped, mut diverted) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        let is_new_discard = |router| {
            let (new, mut ends) = (&self.forwardings[NEW], forest.list_endpoints(router));
            forest.ends_only_at(router, |end| new.delivers_at(end) || new.discards_by_rule(end))
                && ends.any(|end| new.discards_by_rule(end))
        };
        let mut discarded = Vec::new();
        let (mut origin_changed_count, mut unreachable_count) = (0, 0);
        let (mut reassigned, mut owner_changes) = (Vec::new(), OwnerChangeCache::default());
        for &ids in router_pairs {
            let [Some(old), Some(router)] = ids else { continue };
            if !pair.networks[NEW].is_router_live(router) {
                continue;
            }
            let is_dropped = (old_forest.is_delivered(old) && !forest.is_delivered(router))
                || (old_forest.is_partly_delivered(old) && !forest.is_partly_delivered(router));
            let is_repaired = !old_forest.is_delivered(old) && forest.is_delivered(router);
            if old_forest.has_route(old) && !forest.has_route(router) {
                (if is_repaired { &mut repaired } else { &mut lost }).push(Violation::new(router));
            } else if is_dropped && !(is_filtered && is_discarded(router)) {
                (if is_new_discard(router) { &mut discarded } else { &mut dropped }).push(Violation::new(router));
            }
            unreachable_count += u64::from(is_dropped && old_forest.is_delivered(old));
            let Some((has_other_endpoint, owner_change)) =
                self.compare_endpoints(forests, [old, router], &mut owner_changes)
            else {
                continue;
            };
            origin_changed_count += u64::from(has_other_endpoint);
            match owner_change {
                Some(OwnerChange::FromDefaultRoute) => reassigned.push(Violation::new(router)),
                Some(OwnerChange::FromOtherPrefix) => diverted.push(Violation::new(router)),
                None => {}
            }
        }
        if !reassigned.is_empty() {
            self.count_reassigned_packets(&reassigned, counts);
        }
        if !lost.is_empty() {
            self.count_findings(FindingKind::Loss, &self.select_members(|_| true), &lost, false, &mut counts.lost);
        }
        if !repaired.is_empty() {
            // A prefix that only an event announces is a hijack if packets reach their owner without its route.
            let inventory = pair.networks[OLD].without_events();
            let prefixes = self.select_members(|member| inventory.find_destination(&member.prefix).is_some());
            self.count_findings(FindingKind::Loss, &prefixes, &repaired, false, &mut counts.lost);
        }
        if origin_changed_count + unreachable_count > 0
            || !diverted.is_empty()
            || !dropped.is_empty()
            || !discarded.is_empty()
        {
            let prefixes = self.select_members(|member| self.context.prefixes.has_packets(member));
            counts.origin_changed_count += origin_changed_count * prefixes.len() as u64;
            counts.unreachable_count += unreachable_count * prefixes.len() as u64;
            let ends_in_loop =
                |router| forest.get_endpoint(router).is_some_and(|end| self.forwardings[NEW].loops_at(end));
            let looping = dropped.extract_if(.., |violation| ends_in_loop(violation.router)).collect_vec();
            self.count_findings(FindingKind::Loop, &prefixes, &looping, true, &mut counts.looping);
            self.count_findings(FindingKind::Loss, &prefixes, &dropped, true, &mut counts.dropped);
            self.count_findings(FindingKind::Discard, &prefixes, &discarded, true, &mut counts.discarded);
            self.count_findings(FindingKind::Diversion, &prefixes, &diverted, true, &mut counts.diverted);
        }
    }

    /// If the packets of one loaded router end at originations on both sides, returns whether those differ, and the worst
    /// change of owner. A new endpoint is a change only if it is one from each old endpoint.
    #[inline]
    pub(super) fn compare_endpoints(
        &self,
        [old, new]: &[PathForest; 2],
        ids: [RouterId; 2],
        cache: &mut OwnerChangeCache,
    ) -> Option<(bool, Option<OwnerChange>)> {
        let mut find_owner_change = |endpoints| {
            if cache.last.is_none_or(|(last_endpoints, _)| last_endpoints != endpoints) {
                let change = cache.changes.entry(endpoints).or_insert_with(|| self.find_owner_change(endpoints));
                cache.last = Some((endpoints, *change));
            }
            cache.last?.1
        };
        let (pair, endpoints) = (self.context.pair, old.get_endpoint(ids[OLD]).zip(new.get_endpoint(ids[NEW]))?);
        let is_origin = |side: usize, end| {
            !self.forwardings[side].is_dead_end(end) && !self.forwardings[side].discards_by_rule(end)
        };
        if !old.has_several_endpoints(ids[OLD]) && !new.has_several_endpoints(ids[NEW]) {
            let has_other_endpoint = pair.match_router(NEW, endpoints.1) != Some(endpoints.0)
                && is_origin(OLD, endpoints.0)
                && is_origin(NEW, endpoints.1);
            return Some((has_other_endpoint, find_owner_change(endpoints)));
        }
        let (old_ends, ends) = (old.list_endpoints(ids[OLD]), new.list_endpoints(ids[NEW]));
        let old_origins = old_ends.clone().filter(|&end| is_origin(OLD, end)).map(Some).sorted_unstable();
        let origins = ends.clone().filter(|&end| is_origin(NEW, end)).map(|end| pair.match_router(NEW, end));
        let origins = origins.sorted_unstable();
        let has_other_endpoint = old_origins.len() > 0 && origins.len() > 0 && origins.ne(old_origins);
        let changes = ends.map(|end| old_ends.clone().map(|old_end| find_owner_change((old_end, end))).min().flatten());
        Some((has_other_endpoint, changes.max().flatten()))
    }

    /// Counts the packets of `violations`, which the change takes from a default route. Those that carry traffic in either
    /// version are diverted.
    fn count_reassigned_packets(&self, violations: &[Violation], counts: &mut PathCounts) {
        let indexes = [self.context.get_demand_index(), self.context.load_base_demand_index()];
        let mut count_idle = |prefixes: &[_], violations: &[_]| {
            counts.reassigned.add_prefixes(prefixes, |prefixes, counter| {
                self.count_findings(FindingKind::Diversion, prefixes, violations, true, counter)
            });
        };
        let mut idle_prefixes = Vec::new();
        for member in self.members.iter().filter(|member| self.context.prefixes.has_packets(member)) {
            let Some(tree_index) = self.context.prefixes.find_tree_index(member) else { continue };
            let demands = indexes.iter().flatten().flat_map(|index| index.list_demands(tree_index));
            let senders: HashSet<_> =
                demands.filter(|(_, demand)| demand.rate > 0).map(|(_, demand)| demand.router).collect();
            if senders.is_empty() {
                idle_prefixes.push(member.prefix);
                continue;
            }
            let (loaded, idle): (Vec<_>, Vec<_>) =
                violations.iter().partition(|violation| senders.contains(&violation.router));
            self.count_findings(FindingKind::Diversion, &[member.prefix], &loaded, true, &mut counts.diverted);
            count_idle(&[member.prefix], &idle);
        }
        count_idle(&idle_prefixes, violations);
    }

    /// Returns `None` unless packets that ended at `old_endpoint` go to another owner at `endpoint`.
    fn find_owner_change(&self, (old_endpoint, endpoint): (RouterId, RouterId)) -> Option<OwnerChange> {
        let [old, new] = &self.forwardings;
        let (_, origin) = new.find_origination(endpoint).filter(|_| new.delivers_at(endpoint))?;
        let (old_index, old_origin) = old.find_origination(old_endpoint)?;
        let (origin, old_match) = (self.translate_origin(NEW, origin), &old.tables[old_index]);
        let classify_change = |is_default_route| {
            if is_default_route { OwnerChange::FromDefaultRoute } else { OwnerChange::FromOtherPrefix }
        };
        if old.delivers_at(old_endpoint) {
            let keeps_owner =
                origin.has_owner_of(old_origin, old.owner) || self.restores_default_route([old_origin, origin]);
            return (!keeps_owner).then(|| classify_change(!old.is_assigned));
        }
        // The base filters a longer destination, and the packets end at the owner of a covering one. Under events, that
        // is an outage, which a change may repair.
        if self.context.has_events || origin.has_owner_of(old_origin, old_match.origins) {
            return None;
        }
        // An owner that itself forwards these packets to the longer destination has delegated the addresses.
        let is_delegated = old_match.origins.iter().any(|other| {
            let path = old.trace_path(other.router, true).filter(|_| old.delivers_from(other.router));
            let delegate = path.and_then(|path| old.find_origination(path.list_routers(old.network).next_back()?));
            delegate.is_some_and(|(_, delegate)| origin.has_owner_of(delegate, old.owner))
        });
        (!is_delegated).then(|| classify_change(old_match.is_default_route))
    }

    /// Returns whether packets that an event took from the default route return to its origins in the inventory.
    /// `origins` has their end in the base, then that in the change, both in the ids of the base.
    fn restores_default_route(&self, origins: [Origin; 2]) -> bool {
        if !self.context.has_events || self.forwardings[OLD].is_assigned {
            return false;
        }
        let inventory = self.context.pair.networks[OLD].without_events();
        // A group may have prefixes of both address families.
        self.members.iter().dedup_by(|left, right| left.prefix.addr().is_ipv4() == right.prefix.addr().is_ipv4()).all(
            |member| {
                let default_route = inventory.find_destination(&IpNet::new_assert(member.prefix.addr(), 0).trunc());
                let originations = default_route.into_iter().flat_map(|id| inventory.get_originations(id));
                let owner = originations.map(|&origination| Origin::new(&inventory, origination)).collect_vec();
                origins.map(|origin| origin.belongs_to(&owner)) == [false, true]
            },
        )
    }

    /// Returns `origin` of `side` in the ids of the other side. A router that is missing there equals no router.
    fn translate_origin(&self, side: usize, origin: Origin) -> Origin {
        Origin { router: self.context.pair.match_router(side, origin.router).unwrap_or(RouterId(u32::MAX)), ..origin }
    }
}
