//! Counts the route changes between two stable states of a shard.

use super::Checkpoint;
use super::context::Context;
use super::stored_block::{StoredBlock, StoredLane};
use crate::translation::Translation;
use itertools::Itertools;
use metaroute_network::DestinationId;
use std::sync::Arc;

/// Returns the route changes of all prefixes of block `index`. Without `protocol_counts`, each route switches once from
/// `previous`. So do the routes of a prefix that has come from another class than the first prefix of its own.
pub(super) fn count_route_changes(
    context: &Context,
    (index, routes): (usize, &StoredBlock),
    previous: Option<&Checkpoint>,
    protocol_counts: Option<&[u64]>,
) -> u64 {
    let (setup, hosted) = (&*context.setup, &context.graph.format.routers);
    let has_same_routes = |old: &Checkpoint| {
        Arc::ptr_eq(&old.context.setup.order, &setup.order)
            && old.blocks[index].as_deref().is_some_and(|old| std::ptr::eq(old, routes))
    };
    if protocol_counts.unwrap_or_default().iter().all(|&count| count == 0) && previous.is_some_and(has_same_routes) {
        return 0;
    }
    let previous =
        previous.map(|old| (old, Translation::new(old.context.setup.model.network(), setup.model.network())));
    let find_old_position = |destination: DestinationId| {
        let (old, translation) = previous.as_ref()?;
        old.context.setup.find_position(translation.find_old_destination(destination)?)
    };
    let find_old_routes = |position: Option<(usize, usize)>| {
        let ((old, _), (block, lane)) = (previous.as_ref()?, position?);
        Some(StoredLane { block: old.blocks[block].as_ref()?, lane })
    };
    let classes = setup.order.get_classes(index).iter().map(|&class| setup.classes.get_destinations(class));
    let first_counts = protocol_counts.map(<[u64]>::to_vec).unwrap_or_else(|| {
        let old_routes = classes.clone().map(|destinations| find_old_routes(find_old_position(destinations[0])));
        routes.count_differences(hosted, &old_routes.collect_vec())
    });
    let has_same_destinations = |class| {
        let (old, translation) = previous.as_ref()?;
        let old_class = old
            .context
            .setup
            .classes
            .get_class(translation.find_old_destination(setup.classes.get_destinations(class)[0])?)?;
        Some(old.context.setup.classes.get_prefix_hash(old_class) == setup.classes.get_prefix_hash(class))
    };
    let count_class_changes = |(lane, destinations): (usize, &[DestinationId])| {
        if has_same_destinations(setup.order.get_classes(index)[lane]).unwrap_or(previous.is_none()) {
            return destinations.len() as u64 * first_counts[lane];
        }
        let first = find_old_position(destinations[0]);
        let others =
            destinations[1..].iter().map(|&destination| find_old_position(destination)).filter(|&other| other != first);
        let others = others.sorted_unstable();
        let continued_count = (destinations.len() - others.len()) as u64;
        let count_switches = |(prefix_count, position)| {
            let old_routes = std::iter::repeat_n(None, lane).chain([find_old_routes(position)]).collect_vec();
            // All withdrawn prefixes join one class, which has no routes.
            let switch_count = match old_routes[lane].filter(|_| routes.findings[lane].routed_count == 0) {
                Some(old) => old.get_findings().routed_count,
                None => routes.count_differences(hosted, &old_routes)[lane],
            };
            prefix_count as u64 * switch_count
        };
        continued_count * first_counts[lane] + others.dedup_with_count().map(count_switches).sum::<u64>()
    };
    classes.enumerate().map(count_class_changes).sum()
}
