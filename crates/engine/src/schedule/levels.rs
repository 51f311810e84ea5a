//! The routers through which most routes flow in one direction only, as from providers to customers.

use metaroute_network::RouterId;

/// Returns the routers from which `dense_arcs` lead into no cycle, in *levels*: each of their dense arcs leads to a later
/// level. The last level has all those without such an arc. Each level keeps the order of `routers`.
pub(super) fn find_levels(routers: &[RouterId], mut dense_arcs: Vec<[RouterId; 2]>) -> Vec<Vec<RouterId>> {
    dense_arcs.sort_unstable_by_key(|&[_, receiver]| receiver);
    let list_senders = |router: RouterId| {
        let arcs = dense_arcs[dense_arcs.partition_point(|&[_, receiver]| receiver < router)..].iter();
        arcs.take_while(move |&&[_, receiver]| receiver == router).map(|&[sender, _]| sender)
    };
    let mut arc_counts = vec![0u32; routers.len()];
    dense_arcs.iter().for_each(|&[sender, _]| arc_counts[sender.index()] += 1);
    let mut receivers_first: Vec<_> =
        routers.iter().copied().filter(|&router| arc_counts[router.index()] == 0).collect();
    let (sink_count, mut index) = (receivers_first.len(), 0);
    while let Some(&router) = receivers_first.get(index) {
        index += 1;
        for sender in list_senders(router) {
            arc_counts[sender.index()] -= 1;
            receivers_first.extend((arc_counts[sender.index()] == 0).then_some(sender));
        }
    }

    let ((sinks, others), mut indexes) = (receivers_first.split_at(sink_count), vec![None; routers.len()]);
    for &router in others.iter().rev() {
        let last_sender = list_senders(router).filter_map(|sender| indexes[sender.index()]).max();
        indexes[router.index()] = Some(last_sender.map_or(0, |level: usize| level + 1));
    }
    let last_level = indexes.iter().flatten().max().map_or(0, |level| level + 1);
    sinks.iter().for_each(|&router| indexes[router.index()] = Some(last_level));
    let mut levels = vec![Vec::new(); last_level + 1];
    for &router in routers {
        indexes[router.index()].inspect(|&level| levels[level].push(router));
    }
    levels
}
