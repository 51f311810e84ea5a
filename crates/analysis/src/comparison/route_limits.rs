//! `max routes N`, which only the merged counts of all slices can decide.

use crate::assertions::{RouterLimit, describe_failure};
use crate::gate::{SenderExemptions, StateFinding, Subject};
use crate::sparse_vector::SparseVector;
use crate::{AssertionResult, FindingKind, format_count};
use itertools::Itertools;
use metaroute_engine::{ClassId, FIRST_ARC_SLOT, Selection, Simulation};
use metaroute_network::{Network, RouterId};
use metaroute_report::MemberSet;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// Returns the number of routes that each router has in `simulation`.
pub(super) fn count_routes(simulation: &Simulation) -> Vec<u32> {
    let network = simulation.model().network();
    let mut counts = vec![0; network.router_count()];
    // The lowest byte of their slot can be zero for a route.
    let is_hub = |&router: &RouterId| network.get_incoming_arcs(router).len() + FIRST_ARC_SLOT as usize > 256;
    let hubs = network.list_routers().filter(is_hub).collect_vec();
    for (class, destinations) in (0..).map(ClassId).zip(simulation.classes().iter()) {
        let (table, weight) = (simulation.get_table(class), destinations.len() as u32);
        let mut slots = table.slot_words().iter().map(|word| word.to_le_bytes()).collect_vec().into_flattened();
        hubs.iter().for_each(|&hub| slots[hub.index()] = u8::from(table.get_selection(hub) != Selection::Prohibited));
        counts.iter_mut().zip(slots).for_each(|(count, slot)| *count += weight * u32::from(slot != 0));
    }
    counts
}

/// The numbers of routes in some slices, at the routers of the changed network that a limit selects.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RouteCounts {
    /// Empty in a slice that omits its repeated parts.
    pub(super) limits: Vec<RouterLimit<u64>>,
    base: SparseVector<i64>,
    increases: SparseVector<i64>,
}

impl RouteCounts {
    pub(super) fn new(
        limits: Vec<RouterLimit<u64>>,
        base: impl Iterator<Item = (RouterId, i64)>,
        increases: impl Iterator<Item = (RouterId, i64)>,
    ) -> Self {
        let is_checked =
            |&(router, _): &(RouterId, i64)| limits.iter().any(|limit| limit.is_router_checked[router.index()]);
        Self {
            base: SparseVector::from_entries(base.filter(is_checked).map(|(router, count)| (router.0, count))),
            increases: SparseVector::from_entries(
                increases.filter(is_checked).map(|(router, count)| (router.0, count)),
            ),
            limits,
        }
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.base.add_entries(other.base.iter());
        self.increases.add_entries(other.increases.iter());
        if self.limits.is_empty() {
            self.limits = other.limits;
        }
    }

    /// Completes the `results` of the limits, and returns their findings.
    pub(super) fn check_limits(
        &self,
        results: &mut [AssertionResult],
        network: &Network,
        exemptions: &SenderExemptions,
    ) -> Vec<StateFinding> {
        let [base, increases] = [&self.base, &self.increases].map(|counts| counts.to_dense(network.router_count()));
        let (get_count, mut findings) =
            (|router: RouterId| (base[router.index()] + increases[router.index()]) as u64, Vec::new());
        for limit in &self.limits {
            let Some(result) = results.iter_mut().find(|result| result.line == limit.line) else { continue };
            let routers = limit.is_router_checked.iter().positions(|&is_checked| is_checked).map(RouterId::from_index);
            let routers = routers
                .filter(|&router| get_count(router) > limit.value)
                .sorted_by_key(|&router| Reverse(get_count(router)));
            let (new, preexisting): (Vec<_>, Vec<_>) = routers.partition(|&router| increases[router.index()] > 0);
            let Some(&worst) = new.first().or(preexisting.first()) else { continue };
            (result.holds, result.phase) = (false, Some(0));
            (result.violation_count, result.preexisting_count) =
                ((new.len() + preexisting.len()) as u64, preexisting.len() as u64);
            (result.router, result.measured_value) =
                (Some(network.get_router_name(worst).to_owned()), Some(get_count(worst)));
            let groups =
                new.into_iter().into_group_map_by(|&router| exemptions.allows_router(FindingKind::Assertion, router));
            for (is_allowed, routers) in groups {
                let mut finding = StateFinding {
                    count: routers.len() as u64,
                    detail: format!(
                        ", such as {} at {}",
                        format_count(get_count(routers[0]), "route"),
                        network.get_router_name(routers[0])
                    ),
                    ..StateFinding::new(Subject::Assertion(limit.line), is_allowed, describe_failure(&result.text))
                };
                finding.extent.add_routers(routers.iter().map(|&router| (network, router)));
                let members = routers.iter().map(|&id| (network.get_router_name(id).to_owned(), get_count(id)));
                finding.members = Some(MemberSet::from_items(members));
                findings.push(finding);
            }
        }
        findings
    }
}
