//! What a change of the inventory does wrong apart from the routes that it changes.

use super::{Exemptions, FindingKind, StateFinding, Subject, format_count, summarize_names};
use crate::diff::{NEW, OLD, PrefixPair, SimulationPair, match_destination};
use crate::forwarding::{CLASS_COLUMN, Origin};
use crate::groups::get_table;
use crate::path::Path;
use crate::replay::PathEvaluator;
use crate::route_counter::RouteCounter;
use crate::slice::list_origin_routers;
use itertools::Itertools;
use metaroute_engine::Selection;
use metaroute_network::{DestinationId, RouterId};
use metaroute_report::MemberSet;

/// Finds removed routers, and removed values from which leaks are found.
pub(crate) fn judge_inventory(pair: &SimulationPair, exemptions: &Exemptions) -> Vec<StateFinding> {
    let ([base, network], mut findings) = (pair.networks, Vec::new());
    if base.shares_attributes_with(network) {
        return findings;
    }
    let is_allowed = |router: &RouterId| {
        exemptions.allows_router(FindingKind::Loss, RouterId::from_index(network.router_count() + router.index()))
    };
    for (is_allowed, routers) in pair.list_removed_routers().into_group_map_by(is_allowed).into_iter().sorted() {
        let (count, names) =
            (routers.len() as u64, routers.iter().map(|&id| base.get_router_name(id).to_owned()).collect_vec());
        let summary = format!(
            "the change removes {}: {}",
            format_count(count, "router"),
            summarize_names(&names).unwrap_or_default()
        );
        let mut finding = StateFinding { count, ..StateFinding::new(Subject::RemovedRouters, is_allowed, summary) };
        finding.extent.add_routers(routers.iter().map(|&router| (base, router)));
        finding.members = Some(MemberSet::from_items(names.into_iter().map(|name| (name, 0))));
        findings.push(finding);
    }
    let links = removes_link_relations(pair).then_some("links without a `relation`");
    if let Some(rows) = links.or_else(|| removes_origin_classes(pair).then_some("originations without a `class`")) {
        let is_allowed = exemptions.to_sender_exemptions().allows_all(FindingKind::Leak);
        findings.push(StateFinding::new(
            Subject::RemovedRelations,
            is_allowed,
            format!("the change leaves {rows}, which hides leaks"),
        ));
    }
    findings
}

/// Returns whether a link loses its `relation`, or a new link lacks one in a network that has some.
fn removes_link_relations(pair: &SimulationPair) -> bool {
    let has_relation = |side: usize, arc| pair.networks[side].get_link_attribute(arc, "relation").is_some();
    let [mut old_arcs, mut arcs] =
        pair.networks.map(|network| network.list_physical_links().flat_map(|link| link.arcs()));
    old_arcs.any(|arc| has_relation(OLD, arc))
        && arcs.any(|arc| !has_relation(NEW, arc) && pair.match_link(NEW, arc).is_none_or(|old| has_relation(OLD, old)))
}

/// Returns whether an origination that was learned from a peer or provider stays, and no longer has a `class`.
fn removes_origin_classes(pair: &SimulationPair) -> bool {
    let [base, network] = pair.networks;
    let destinations = network.list_destinations().filter_map(|id| Some((match_destination(network, id, base)?, id)));
    let mut visited = foldhash::HashSet::default();
    destinations.filter(|&(old, new)| visited.insert((base.get_origin_set(old), network.get_origin_set(new)))).any(
        |(old, new)| {
            let unclassified = (network.get_originations(new).iter())
                .filter(|&&origination| network.get_origination_attribute(origination, CLASS_COLUMN).is_none());
            unclassified.cartesian_product(base.get_originations(old)).any(|(origination, &old)| {
                pair.match_router(NEW, origination.router) == Some(old.router) && Origin::new(base, old).is_upstream
            })
        },
    )
}

/// Returns the originations of `prefixes` that the change adds, and that no neighbor selects.
pub(crate) fn list_unused_originations(
    pair: &SimulationPair,
    prefixes: &[PrefixPair],
) -> Vec<(DestinationId, RouterId)> {
    let ([base, network], mut originations) = (pair.networks, Vec::new());
    for &PrefixPair { destinations: [old, new], .. } in
        prefixes.iter().take_while(|_| !base.shares_attributes_with(network))
    {
        let Some(destination) = new else { continue };
        let is_new = |&router: &RouterId| {
            old.zip(pair.match_router(NEW, router))
                .is_none_or(|(old, id)| !list_origin_routers(base, old).contains(&id))
        };
        let is_unused = |&router: &RouterId| {
            let (table, mut arcs) =
                (get_table(pair.simulations[NEW], destination).routes(), network.get_incoming_arcs(router).iter());
            !arcs.any(|&arc| table.get_selection(network.get_sender(arc)) == Selection::Learned(arc.reverse()))
        };
        let routers = list_origin_routers(network, destination).filter(is_new).filter(is_unused);
        originations.extend(routers.map(|router| (destination, router)));
    }
    originations
}

/// Counts those of `originations` that the policy prohibits at every neighbor.
pub(crate) fn count_rejected_originations(
    evaluator: &PathEvaluator,
    originations: impl Iterator<Item = (DestinationId, RouterId)>,
    counter: &mut RouteCounter,
) {
    let network = &evaluator.network;
    for (destination, router) in originations {
        metaroute_policy::poll_cancellation();
        let is_accepted =
            evaluator.evaluate_path(destination, &Path { router, arcs: Vec::new() }).is_ok_and(|weight| {
                network
                    .get_incoming_arcs(router)
                    .iter()
                    .map(|arc| evaluator.extend_weight(destination, &weight, arc.reverse()))
                    .any(|result| result.err().is_none_or(|prohibition| evaluator.is_elimination(prohibition)))
            });
        if !is_accepted {
            counter.add_routes(
                1,
                None,
                (network.get_prefix(destination), network.get_router_name(router)),
                Default::default,
            );
        }
    }
}
