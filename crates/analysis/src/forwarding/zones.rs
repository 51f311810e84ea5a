//! Divides the routers of one forwarding by the first *head*, one of some given routers, on the path of each.

use super::{Forwarding, PathForest};
use fixedbitset::FixedBitSet;
use metaroute_engine::{NextHop, Selection};
use metaroute_network::{Network, RouterId};

/// Values of a label that are no index of a head.
const UNLABELED: u32 = u32::MAX;
const NO_ZONE: u32 = u32::MAX - 1;
/// Testing a neighbor costs as much as labeling about this many routers in a pass over the whole table.
const ROUTERS_PER_NEIGHBOR: usize = 16;
/// The same for a test of its slot alone.
const ROUTERS_PER_SLOT_TEST: usize = 2;
const MIN_NEIGHBOR_BUDGET: usize = 8;

/// A reusable buffer for one network.
pub(crate) struct Zones {
    /// By router: the index of its head.
    labels: Vec<u32>,
    /// The routers that have a label, unless all have one.
    labeled: Vec<RouterId>,
    has_all_labels: bool,
    /// By head: the number of routers in its zone, itself included.
    pub(crate) sizes: Vec<u32>,
}

impl Zones {
    pub(crate) fn new(network: &Network) -> Self {
        Self {
            labels: vec![UNLABELED; network.router_count()],
            labeled: Vec::new(),
            has_all_labels: false,
            sizes: Vec::new(),
        }
    }

    /// Adds to the sorted `heads` each router whose branches lead into different zones, so that all packets of a zone pass its
    /// head. It replaces the paths of `forest`.
    pub(crate) fn add_branching_heads(forwarding: &Forwarding, forest: &mut PathForest, heads: &mut Vec<RouterId>) {
        if forwarding.is_multipath() && !heads.is_empty() {
            match list_tied_upstream_routers(forwarding, heads) {
                Some(routers) => forest.load_paths(forwarding, &routers),
                None => forest.load_all_paths(forwarding),
            }
            forest.add_dividing_routers(heads);
            heads.sort_unstable();
        }
    }

    /// Finds the zones of `heads`, which must be a result of [`Self::add_branching_heads`].
    /// Those that fail `is_needed` may be incomplete. `forest` must have `forwarding` loaded.
    pub(crate) fn load_zones(
        &mut self,
        forwarding: &Forwarding,
        forest: &mut PathForest,
        heads: &[RouterId],
        is_needed: impl Fn(usize) -> bool,
    ) {
        match std::mem::take(&mut self.has_all_labels) {
            true => self.labels.fill(UNLABELED),
            false => self.labeled.iter().for_each(|&router| self.labels[router.index()] = UNLABELED),
        }
        heads.iter().zip(0..).for_each(|(&head, index)| self.labels[head.index()] = index);
        heads.clone_into(&mut self.labeled);
        self.sizes.clear();
        self.sizes.resize(heads.len(), 0);
        if self.search_subtrees(forwarding, is_needed).is_some() {
            self.labeled.iter().for_each(|&router| self.sizes[self.labels[router.index()] as usize] += 1);
        } else {
            self.label_all_routers(forest.decode_senders(forwarding));
        }
    }

    /// Returns `None` if the zones are so large that a pass over all routers is cheaper.
    fn search_subtrees(&mut self, forwarding: &Forwarding, is_needed: impl Fn(usize) -> bool) -> Option<()> {
        let Some(first) = forwarding.tables.first() else { return Some(()) };
        let (slot_index, words) = (first.table.load_slot_index(), first.table.slot_words());
        // Otherwise a router forwards to a neighbor only if its slot says so, or if it has no route in the first table.
        let has_overrides = forwarding.tables.iter().any(|view| !view.overrides.is_empty());
        let is_plain =
            !has_overrides && forwarding.dead_ends.is_empty() && forwarding.list_discarding_routers().next().is_none();
        let has_covering_table = forwarding.tables.len() > 1;
        let divisor = if has_overrides { ROUTERS_PER_NEIGHBOR } else { ROUTERS_PER_SLOT_TEST };
        let (mut budget, mut index) = (MIN_NEIGHBOR_BUDGET.max(self.labels.len() / divisor), 0);
        let mut charge_router =
            |router| budget.checked_sub(slot_index.list_neighbors(router).len()).map(|rest| budget = rest);
        let heads = self.labeled.iter().enumerate().filter(|&(index, _)| is_needed(index));
        heads.map(|(_, &head)| head).try_for_each(&mut charge_router)?;
        let head_count = self.labeled.len();
        while let Some(&router) = self.labeled.get(index) {
            let label = self.labels[router.index()];
            index += 1;
            if index <= head_count && !is_needed(label as usize) {
                continue;
            }
            for (&NextHop { arc, sender: neighbor }, &expected) in slot_index.list_neighbors(router) {
                let slot = words[neighbor.index() / 8].to_le_bytes()[neighbor.index() % 8];
                if (slot == expected || has_overrides || has_covering_table && slot == 0)
                    && self.labels[neighbor.index()] == UNLABELED
                    && (is_plain && slot == expected && slot_index.hubs.binary_search(&neighbor).is_err()
                        || forwarding.find_match(neighbor).0 == Selection::Learned(arc.reverse()))
                {
                    self.labels[neighbor.index()] = label;
                    self.labeled.push(neighbor);
                    charge_router(neighbor)?;
                }
            }
        }
        Some(())
    }

    fn label_all_routers(&mut self, get_sender: impl Fn(RouterId) -> RouterId) {
        let (labels, path) = (&mut self.labels[..], &mut self.labeled);
        self.has_all_labels = true;
        path.clear();
        for start in 0..labels.len() {
            let mut label = labels[start];
            if label == UNLABELED {
                label = labels[get_sender(RouterId::from_index(start)).index()];
            }
            if label == UNLABELED {
                let mut router = RouterId::from_index(start);
                while labels[router.index()] == UNLABELED {
                    // The provisional label ends the walk at a root, and in a loop.
                    labels[router.index()] = NO_ZONE;
                    path.push(router);
                    router = get_sender(router);
                }
                label = labels[router.index()];
                path.drain(..).for_each(|router| labels[router.index()] = label);
            }
            labels[start] = label;
            if let Some(size) = self.sizes.get_mut(label as usize) {
                *size += 1;
            }
        }
    }

    /// Returns the index of the head of `router`.
    #[inline]
    pub(crate) fn find_zone(&self, router: RouterId) -> Option<usize> {
        Some(self.labels[router.index()]).filter(|&label| label < NO_ZONE).map(|label| label as usize)
    }

    /// Visits each router of a zone, with the index of its head.
    pub(crate) fn visit_members(&self, mut visit: impl FnMut(RouterId, usize)) {
        let mut visit_router = |router| self.find_zone(router).into_iter().for_each(|index| visit(router, index));
        match self.has_all_labels {
            true => RouterId::list_first(self.labels.len()).for_each(visit_router),
            false => self.labeled.iter().for_each(|&router| visit_router(router)),
        }
    }
}

/// Returns at least the routers that have several next hops and a path through one of `heads`, unless the search would cost
/// more than a pass over all routers.
fn list_tied_upstream_routers(forwarding: &Forwarding, heads: &[RouterId]) -> Option<Vec<RouterId>> {
    let (network, mut pending, mut tied) = (forwarding.network, heads.to_vec(), Vec::new());
    let mut budget = MIN_NEIGHBOR_BUDGET.max(network.router_count() / ROUTERS_PER_NEIGHBOR);
    let mut visited = FixedBitSet::with_capacity(network.router_count());
    visited.extend(heads.iter().map(|&head| head.index()));
    while let Some(router) = pending.pop() {
        budget = budget.checked_sub(network.get_incoming_arcs(router).len())?;
        for &arc in network.get_incoming_arcs(router) {
            let (neighbor, arcs) = (network.get_sender(arc), forwarding.list_next_arcs(network.get_sender(arc)));
            if arcs.contains(&(arc.reverse())) && !visited.put(neighbor.index()) {
                pending.push(neighbor);
                tied.extend((arcs.len() > 1).then_some(neighbor));
            }
        }
    }
    Some(tied)
}
