//! The groups of the routers that are in no level. Routers that carry many routes form the *transit* group, which settles
//! first, and the others fall apart into connected *inner* groups that each settle inside the processor's cache.

use super::SAMPLE_COUNT;
use itertools::Itertools;
use metaroute_network::{Network, RouterId};
use std::cmp::Reverse;

/// A router is in the transit group if, on average, more routers than this forward through it. The second threshold
/// applies if the first leaves a group of over [`MAX_GROUP_SIZE`] routers.
const TRANSIT_LOADS: [u32; 2] = [10, 4];
const MAX_GROUP_SIZE: usize = 1024;
/// The cap on the load in one tree, which keeps the routers near a sample's origin out of the transit group.
const MAX_TREE_LOAD: u32 = 256;
/// Two neighbors are in one group if at least this many trees use a link between them.
const MIN_USE_COUNT: usize = 3;

/// The next hop of each router for one destination.
pub(crate) type ForwardingTree = Vec<Option<RouterId>>;

/// Returns one group in breadth-first order, for converging the samples.
pub(crate) fn order_by_topology(network: &Network) -> Vec<RouterId> {
    let roots = network.list_routers().sorted_by_key(|&router| Reverse(network.get_incoming_arcs(router).len()));
    list_components(network, roots, |_, _| true).concat()
}

/// Returns the groups that `trees` suggest for `routers`, which are in breadth-first order and `is_included`. The last is the
/// transit group, which may be empty.
pub(super) fn learn_groups(
    network: &Network,
    (routers, is_included): (&[RouterId], &[bool]),
    trees: &[ForwardingTree],
) -> Vec<Vec<RouterId>> {
    let (mut loads, mut depths) = (vec![0; is_included.len()], vec![0; is_included.len()]);
    trees.iter().for_each(|tree| add_tree_statistics(tree, &mut loads, &mut depths));
    let mut next_hops = vec![[RouterId(u32::MAX); SAMPLE_COUNT]; is_included.len()];
    for (index, tree) in trees.iter().enumerate() {
        next_hops.iter_mut().zip(tree).for_each(|(hops, hop)| hops[index] = hop.unwrap_or(RouterId(u32::MAX)));
    }
    let count_forwards = |from: RouterId, to| next_hops[from.index()].iter().filter(|&&hop| hop == to).count();
    let count_uses = |left, right| count_forwards(left, right) + count_forwards(right, left);
    let split_routers = |transit_load: u32| {
        let is_transit = loads.iter().map(|&load| load > transit_load * trees.len() as u32).collect_vec();
        let is_inner = |router: RouterId| is_included[router.index()] && !is_transit[router.index()];
        let roots = routers.iter().copied().filter(|&router| is_inner(router));
        // Groups that unused links connect stay next to each other in memory.
        let areas = list_components(network, roots, |_, neighbor| is_inner(neighbor));
        let groups = list_components(network, areas.into_iter().flatten(), |router, neighbor| {
            is_inner(neighbor) && count_uses(router, neighbor) >= MIN_USE_COUNT
        });
        (groups, is_transit)
    };
    let has_group_over = |groups: &[Vec<RouterId>], size| groups.iter().any(|group| group.len() > size);
    let (mut groups, mut is_transit) = split_routers(TRANSIT_LOADS[0]);
    if has_group_over(&groups, MAX_GROUP_SIZE) {
        (groups, is_transit) = split_routers(TRANSIT_LOADS[1]);
    }
    // A group of most routers would settle again after each of the others, so they all join it.
    if has_group_over(&groups, MAX_GROUP_SIZE.max(routers.len() / 2)) {
        (groups, is_transit) = (vec![routers.to_vec()], vec![false; is_included.len()]);
    }
    groups.iter_mut().for_each(|group| group.sort_by_key(|&router| depths[router.index()]));
    let transit_routers = routers.iter().copied().filter(|&router| is_transit[router.index()]);
    let roots = transit_routers.sorted_by_key(|&router| loads[router.index()]).collect();
    groups.push(order_depth_first(network, roots, is_transit, count_uses));
    groups
}

/// Orders the routers that are `is_pending` along the most used links, so that a sweep carries a route far along them.
/// The search starts at the end of `stack`.
fn order_depth_first(
    network: &Network,
    mut stack: Vec<RouterId>,
    mut is_pending: Vec<bool>,
    count_uses: impl Fn(RouterId, RouterId) -> usize,
) -> Vec<RouterId> {
    let mut order = Vec::new();
    while let Some(router) = stack.pop() {
        if std::mem::take(&mut is_pending[router.index()]) {
            order.push(router);
            let neighbors = list_neighbors(network, router).filter(|&neighbor| is_pending[neighbor.index()]);
            let links = neighbors.map(|neighbor| (count_uses(router, neighbor), neighbor));
            stack.extend(links.filter(|&(count, _)| count >= MIN_USE_COUNT).sorted().map(|(_, neighbor)| neighbor));
        }
    }
    order
}

fn list_neighbors(network: &Network, router: RouterId) -> impl Iterator<Item = RouterId> {
    network.get_incoming_arcs(router).iter().map(|&arc| network.get_sender(arc))
}

/// Returns the routers that `is_connected` links reach from each of `roots` and from no earlier one, breadth first.
fn list_components(
    network: &Network,
    roots: impl Iterator<Item = RouterId>,
    is_connected: impl Fn(RouterId, RouterId) -> bool,
) -> Vec<Vec<RouterId>> {
    let mut is_visited = vec![false; network.router_count()];
    let search_from = |root: RouterId| {
        let mut component = (!std::mem::replace(&mut is_visited[root.index()], true)).then(|| vec![root])?;
        let mut index = 0;
        while let Some(&router) = component.get(index) {
            for neighbor in list_neighbors(network, router) {
                if !is_visited[neighbor.index()] && is_connected(router, neighbor) {
                    is_visited[neighbor.index()] = true;
                    component.push(neighbor);
                }
            }
            index += 1;
        }
        Some(component)
    };
    roots.filter_map(search_from).collect()
}

/// Returns, for each arc, the mean number of routers whose path in `trees` has it or a parallel one.
pub(crate) fn compute_mean_loads(network: &Network, trees: &[ForwardingTree]) -> Vec<u32> {
    let (sizes, mut sums) =
        (trees.iter().map(|tree| compute_subtree_sizes(tree).0).collect_vec(), vec![0; network.arc_count()]);
    for router in 0..network.router_count() {
        let subtrees = trees.iter().zip(&sizes).map(|(tree, sizes)| (tree[router], sizes[router])).collect_vec();
        for &arc in network.get_incoming_arcs(RouterId::from_index(router)) {
            let sender = Some(network.get_sender(arc));
            sums[arc.index()] = subtrees.iter().map(|&(next_hop, size)| u32::from(next_hop == sender) * size).sum();
        }
    }
    sums.into_iter().map(|sum: u32| sum / trees.len().max(1) as u32).collect()
}

/// Returns the size of each router's subtree, and the routers in an order in which each precedes its next hop.
fn compute_subtree_sizes(tree: &ForwardingTree) -> (Vec<u32>, Vec<usize>) {
    let mut child_counts = vec![0u32; tree.len()];
    tree.iter().flatten().for_each(|&parent| child_counts[parent.index()] += 1);
    let mut leaves_first = child_counts.iter().positions(|&count| count == 0).collect_vec();
    let (mut sizes, mut index) = (vec![1u32; tree.len()], 0);
    while let Some(&router) = leaves_first.get(index) {
        index += 1;
        if let Some(parent) = tree[router].map(|parent| parent.index()) {
            sizes[parent] += sizes[router];
            child_counts[parent] -= 1;
            leaves_first.extend((child_counts[parent] == 0).then_some(parent));
        }
    }
    (sizes, leaves_first)
}

/// Adds the size of each router's subtree to `loads`, and the length of its path to `depths`.
fn add_tree_statistics(tree: &ForwardingTree, loads: &mut [u32], depths: &mut [u32]) {
    let ((sizes, leaves_first), mut lengths) = (compute_subtree_sizes(tree), vec![0; tree.len()]);
    for &router in leaves_first.iter().rev() {
        loads[router] += sizes[router].min(MAX_TREE_LOAD);
        lengths[router] = tree[router].map_or(0, |parent| lengths[parent.index()] + 1);
        depths[router] += lengths[router];
    }
}
