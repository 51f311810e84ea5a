//! Compares where the packets of one group end: lost routes, dropped packets and diversions.

use super::GroupComparison;
use crate::FindingKind;
use crate::assertions::Violation;
use crate::comparison::paths::PathCounts;
use crate::diff::{NEW, OLD, RouterPair};
use crate::forwarding::{Origin, PathForest};
use crate::gate::PairSet;
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_network::RouterId;

impl GroupComparison<'_> {
    pub(super) fn compare_delivery(
        &self,
        router_pairs: &[RouterPair],
        forests: &[PathForest; 2],
        counts: &mut PathCounts,
    ) {
        let (pair, [old_forest, forest]) = (self.context.pair, forests);
        let is_removed = self.members[0].destinations[NEW].is_none();
        let (mut lost, mut repaired, mut dropped, mut diverted) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        let (mut origin_changed_count, mut unreachable_count) = (0, 0);
        let (mut diversions, mut last_result) = (HashMap::default(), None);
        for &ids in router_pairs {
            let [Some(old), Some(router)] = ids else { continue };
            if !pair.networks[NEW].is_router_live(router) {
                continue;
            }
            let is_dropped = old_forest.is_delivered(old) && !forest.is_delivered(router);
            let is_repaired = !old_forest.is_delivered(old) && forest.is_delivered(router);
            if old_forest.has_route(old) && !forest.has_route(router) {
                (if is_repaired { &mut repaired } else { &mut lost }).push(Violation::new(router));
            } else if is_dropped {
                dropped.push(Violation::new(router));
            }
            unreachable_count += u64::from(is_dropped);
            let Some(endpoints) = old_forest.get_endpoint(old).zip(forest.get_endpoint(router)) else { continue };
            origin_changed_count += u64::from(pair.match_router(NEW, endpoints.1) != Some(endpoints.0));
            let is_diverted = match last_result {
                Some((last_endpoints, is_diverted)) if last_endpoints == endpoints => is_diverted,
                _ => *diversions.entry(endpoints).or_insert_with(|| self.is_diversion(endpoints) == Some(true)),
            };
            last_result = Some((endpoints, is_diverted));
            if is_diverted {
                diverted.push(Violation::new(router));
                unreachable_count += u64::from(is_removed && old_forest.is_delivered(old));
            }
        }
        self.count_reassigned_packets(router_pairs, forests, counts);
        if !lost.is_empty() {
            self.count_findings(FindingKind::Loss, &self.select_members(|_| true), &lost, false, &mut counts.lost);
        }
        if !repaired.is_empty() {
            // A prefix that only an event announces is a hijack if packets reach their owner without its route.
            let inventory = pair.networks[OLD].without_events();
            let prefixes = self.select_members(|member| inventory.find_destination(&member.prefix).is_some());
            self.count_findings(FindingKind::Loss, &prefixes, &repaired, false, &mut counts.lost);
        }
        if origin_changed_count + unreachable_count > 0 || !diverted.is_empty() {
            let prefixes = self.select_members(|member| self.context.has_packets(member));
            counts.origin_changed_count += origin_changed_count * prefixes.len() as u64;
            counts.unreachable_count += unreachable_count * prefixes.len() as u64;
            self.count_findings(FindingKind::Loss, &prefixes, &dropped, true, &mut counts.dropped);
            self.count_findings(FindingKind::Diversion, &prefixes, &diverted, true, &mut counts.diverted);
        }
    }

    /// Counts the packets that are no diversion only because nothing but a default route covered them.
    fn count_reassigned_packets(
        &self,
        router_pairs: &[RouterPair],
        forests: &[PathForest; 2],
        counts: &mut PathCounts,
    ) {
        let [old, new] = &self.forwardings;
        if old.is_assigned || std::ptr::eq(old.owner, new.owner) {
            return;
        }
        let find_violation = |&[old_router, router]: &RouterPair| {
            let (old_router, router) = (old_router?, router?);
            let is_delivered = forests[OLD].is_delivered(old_router) && forests[NEW].is_delivered(router);
            let (_, origin) = new.find_origination(forests[NEW].get_endpoint(router).filter(|_| is_delivered)?)?;
            (!self.translate_origin(NEW, origin).belongs_to(old.owner)).then_some(Violation::new(router))
        };
        let violations = &router_pairs.iter().filter_map(find_violation).collect_vec();
        let (prefixes, list_paths) =
            (&self.select_members(|member| self.context.has_packets(member)), &|router| self.list_paths(router, true));
        self.context.exemptions.count_pairs(PairSet { prefixes, violations, list_paths }, &mut counts.reassigned);
        for (_, _, demand) in self.list_demands() {
            if violations.binary_search(&Violation::new(demand.router)).is_ok() {
                counts.reassigned_rate += demand.rate;
            }
        }
    }

    /// Returns whether packets that ended at the first of `endpoints` go to another owner at the second.
    fn is_diversion(&self, (old_endpoint, endpoint): (RouterId, RouterId)) -> Option<bool> {
        let [old, new] = &self.forwardings;
        let ((old_index, _), (index, origin)) = (old.find_origination(old_endpoint)?, new.find_origination(endpoint)?);
        let (origin, old_match) = (self.translate_origin(NEW, origin), &old.tables[old_index]);
        if old.delivers_at(old_endpoint) {
            return Some(new.delivers_at(endpoint) && old.is_assigned && !origin.belongs_to(old.owner));
        }
        // The base filters a longer destination, and the packets end at the owner of a covering one. Under events, that
        // is an outage, which a change may repair.
        if self.context.has_events || old_match.is_default_route || origin.belongs_to(old_match.origins) {
            return Some(false);
        }
        Some(match new.delivers_at(endpoint) {
            // An owner that itself forwards these packets to the longer destination has delegated the addresses.
            true => {
                let is_delegated = || old_match.origins.iter().any(|other| old.delivers_from(other.router));
                !(origin.belongs_to(old.owner) && is_delegated())
            }
            // Falling back to a shorter destination is a loss instead.
            false => {
                !new.tables[index].is_default_route
                    && index + usize::from(old.is_destination) <= old_index + usize::from(new.is_destination)
            }
        })
    }

    /// Returns `origin` of `side` in the ids of the other side. A router that is missing there equals no router.
    pub(super) fn translate_origin(&self, side: usize, origin: Origin) -> Origin {
        Origin { router: self.context.pair.match_router(side, origin.router).unwrap_or(RouterId::MAX), ..origin }
    }
}
