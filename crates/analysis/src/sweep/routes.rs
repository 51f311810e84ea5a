//! Counts the routes of one group that a failure loses or changes.

use super::failed_side::FailedSide;
use super::groups::Group;
use super::output::FailureOutput;
use super::side::{BASE, CHANGE};
use crate::forwarding::Forwarding;
use crate::path::{get_next_hop, list_names};
use itertools::Itertools;
use metaroute_engine::Selection;
use metaroute_network::RouterId;

/// Returns the router names on the path from `router` in each of `forwardings`.
pub(super) fn list_paths(forwardings: [&Forwarding; 2], router: RouterId, follows_packets: bool) -> [Vec<String>; 2] {
    forwardings
        .map(|forwarding| list_names(forwarding.trace_path(router, follows_packets).as_ref(), forwarding.network))
}

/// Counts the routes that the failure loses. With two `sides`, counts only those that one of them loses.
pub(super) fn count_losses(sides: &[FailedSide], group: &Group, output: &mut FailureOutput) {
    // `None` if the side at `index` lacks the prefix, or the counterpart of `router` of the other side.
    let has_route = |index: usize, router| {
        let side = sides.get(index)?;
        let router = sides[1 - index].intact.find_counterpart(router).filter(|&router| side.is_router_live(router))?;
        Some(
            side.get_route(if index == CHANGE { group.class } else { group.get_base_route_class()? }, router)
                != Selection::Prohibited,
        )
    };
    let (side, network) = (&sides[CHANGE], sides[CHANGE].intact.network());
    let mut routers = side.list_losing_routers(group.class).filter(|&router| has_route(BASE, router) != Some(false));
    if let Some(router) = routers.next() {
        let count = (1 + routers.count()) * group.prefixes.count;
        output.lost.add_routes(count, None, (group.prefixes.lowest, network.get_router_name(router)), || {
            list_paths([&side.intact.get_forwarding(group.class), &side.get_forwarding(group.class)], router, false)
        });
        if !side.intact.get_forwarding(group.class).tables[0]
            .origins
            .iter()
            .any(|origin| side.is_router_live(origin.router))
        {
            output.lost_with_origin_count += count as u64;
        }
    }
    if let Some((base, class)) = sides.get(BASE).zip(group.get_base_route_class()) {
        let routers = base.list_losing_routers(class).filter(|&router| has_route(CHANGE, router) == Some(true));
        output.kept_count += (routers.count() * group.prefixes.count) as u64;
    }
}

/// Returns the neighbor whose route `router` selects, or itself for an origination, then its other next hops. One that
/// discards is its own other next hop.
#[inline]
fn list_next_hops(forwarding: &Forwarding, router: RouterId) -> impl Iterator<Item = RouterId> {
    let branches = forwarding.list_branch_arcs(router).into_iter().map(|arc| forwarding.network.get_sender(arc));
    get_next_hop(forwarding.network, router, forwarding.get_route(router))
        .into_iter()
        .chain(branches)
        .chain(forwarding.discards_route(router).then_some(router))
}

/// Counts the routes that have other next hops than with no failure.
pub(super) fn count_changes(side: &FailedSide, group: &Group, output: &mut FailureOutput) {
    let forwardings = [side.intact.get_forwarding(group.class), side.get_forwarding(group.class)];
    let changes = side.list_changed_routes(group.class).filter(|&router| {
        let [mut old, mut new] = forwardings.each_ref().map(|forwarding| list_next_hops(forwarding, router));
        old.next().zip(new.next()).is_some_and(|(old_hop, hop)| old_hop != hop || old.ne(new))
    });
    output.changed_count += (changes.count() * group.prefixes.count) as u64;
}

/// Checks `only-change` on the routes that differ from the base's under the failure and not without it. Returns their
/// number.
pub(super) fn count_differences([side, base]: [&FailedSide; 2], group: &Group, output: &mut FailureOutput) -> u64 {
    let Some(base_class) = group.get_base_route_class() else { return 0 };
    let intact = [base.intact.get_forwarding(base_class), side.intact.get_forwarding(group.class)];
    let failed = [base.get_forwarding(base_class), side.get_forwarding(group.class)];
    let pair_router = |router| Some([side.intact.find_counterpart(router)?, router]);
    let differs = |forwardings: &[Forwarding; 2], routers: [RouterId; 2]| {
        let [old, new] = [0, 1].map(|index| list_next_hops(&forwardings[index], routers[index]));
        old.map(|next_hop| base.intact.find_counterpart(next_hop)).ne(new.map(Some))
    };
    let base_routers = base.list_changed_routes(base_class).filter_map(|router| base.intact.find_counterpart(router));
    let pairs = (side.list_changed_routes(group.class).merge(base_routers).dedup())
        .filter_map(pair_router)
        .filter(|&routers| differs(&failed, routers) && !differs(&intact, routers))
        .collect_vec();
    for (index, check) in side.intact.index.checks.items.iter().enumerate().take_while(|_| !pairs.is_empty()) {
        let Some(prefixes) = check.get_exempt_prefixes().and(group.checked_prefixes[index]) else { continue };
        let mut violators = pairs.iter().filter(|routers| check.is_router_checked[routers[1].index()]);
        let Some(routers) = violators.next() else { continue };
        let route = (prefixes.lowest, side.intact.network().get_router_name(routers[1]));
        output.violations.get_counters(index).new.refused.add_routes(
            (1 + violators.count()) * prefixes.count,
            None,
            route,
            || {
                [0, 1].map(|index| {
                    list_names(failed[index].trace_path(routers[index], false).as_ref(), failed[index].network)
                })
            },
        );
    }
    (pairs.len() * group.prefixes.count) as u64
}
