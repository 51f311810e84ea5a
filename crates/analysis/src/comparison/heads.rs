//! The *heads* of a change: the routers whose own match changes. Every changed path contains one.

use crate::assertions::CheckDifference;
use crate::diff::{NEW, OLD, SimulationPair};
use crate::forwarding::{Forwarding, Origin, PathForest, Zones, list_dead_end_differences};
use crate::groups::has_many_differences;
use itertools::Itertools;
use metaroute_engine::Selection;
use metaroute_network::RouterId;

/// Visiting all routers is cheaper than visiting more than one in this many.
pub(super) const MAX_VISITED_FRACTION: usize = 3;

/// Returns, in ascending order, the routers of the changed network that may have another match or that `difference` has.
/// Returns `None` if they are too many, or if the origins, the owners or the `multipath` differ. `forest` is a buffer for the
/// changed network.
pub(super) fn list_heads(
    pair: &SimulationPair,
    difference: &CheckDifference,
    [old, new]: &[Forwarding; 2],
    forest: &mut PathForest,
) -> Option<Vec<RouterId>> {
    let has_same_origins = |old: &[Origin], new: &[Origin]| {
        let translate_origin =
            |origin: &Origin| Some(Origin { router: pair.match_router(OLD, origin.router)?, ..*origin });
        std::ptr::eq(old, new) || old.iter().map(translate_origin).eq(new.iter().copied().map(Some))
    };
    if !pair.has_same_multipath
        || !has_same_origins(old.owner, new.owner)
        || !has_same_origins(old.candidates, new.candidates)
    {
        return None;
    }
    let max_count = new.network.router_count() / MAX_VISITED_FRACTION;
    let mut routers = Vec::new();
    for (depth, views) in old.tables.iter().zip_longest(&new.tables).enumerate() {
        let (old_view, view) = views.both().filter(|(old, new)| has_same_origins(old.origins, new.origins))?;
        if depth == 0 && pair.has_same_ids && has_many_differences(old_view.table, view.table, max_count) {
            return None;
        }
        let mut changed = Vec::new();
        pair.append_changed_routers([old_view.table, view.table], &mut changed);
        pair.append_rebalanced_routers([old_view.table, view.table], &mut changed);
        // A router that has a longer match on only one side is listed for that table.
        let has_longer_match =
            |router| new.tables[..depth].iter().any(|view| view.table.get_selection(router) != Selection::Prohibited);
        routers.extend(changed.into_iter().filter(|&router| !has_longer_match(router)));
    }
    routers.extend(&difference.candidates);
    if pair.has_same_ids {
        routers.extend(list_dead_end_differences([old.dead_ends, new.dead_ends]));
    } else {
        routers.extend(old.dead_ends.iter().filter_map(|end| pair.match_router(OLD, end.router)));
        routers.extend(new.dead_ends.iter().map(|end| end.router));
    }
    if routers.len() > new.network.router_count() {
        return None;
    }
    routers.sort_unstable();
    routers.dedup();
    // With the same ids, each router that is listed for a table has another match.
    if !(pair.has_same_ids && difference.candidates.is_empty()) {
        let has_same_match = |router: RouterId| {
            let old_router = pair.match_router(NEW, router).filter(|_| !difference.routers.contains(router.index()))?;
            let match_arc = |arc| pair.match_link(NEW, arc).filter(|_| !difference.arcs.contains(arc.index()));
            let ((old_selection, had_route), (selection, has_route)) =
                (old.find_match(old_router), new.find_match(router));
            Some(
                had_route == has_route
                    && match (old_selection, selection) {
                        (Selection::Learned(old_arc), Selection::Learned(arc)) => old
                            .list_hop_arcs(old_arc)
                            .into_iter()
                            .map(Some)
                            .eq(new.list_hop_arcs(arc).into_iter().map(match_arc)),
                        // A router that originates may now originate another match, with another owner.
                        selections => selections == (Selection::Prohibited, Selection::Prohibited),
                    },
            )
        };
        routers.retain(|&router| has_same_match(router) != Some(true));
    }
    (routers.len() <= max_count).then_some(())?;
    Zones::add_branching_heads(new, forest, &mut routers);
    (routers.len() <= max_count).then_some(routers)
}
