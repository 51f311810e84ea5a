//! The paths of the packets from some routers, which share their tails. With `multipath` they also branch.

use super::Forwarding;
use itertools::{Itertools, izip};
use metaroute_engine::NextHop as Edge;
use metaroute_network::{ArcId, Network, RouterId};
use smallvec::SmallVec;
use std::ops::Range;

/// Values of an endpoint that are no router.
const NOT_LOADED: RouterId = RouterId(u32::MAX);
const NO_MATCH: RouterId = RouterId(u32::MAX - 1);
/// Set in an endpoint that does not deliver the packets.
const DROPPED_BIT: u32 = 1 << (u32::BITS - 1);

const ORIGINATED: ArcId = Edge::ORIGINATED;

/// Looking up the path of one router costs as much as decoding about this many routers of a whole table.
const DECODED_ROUTERS_PER_LOOKUP: usize = 32;

/// What a router has besides its selected edge and one endpoint.
#[derive(Clone, Default)]
struct Fork {
    /// Indexes into [`PathForest::tie_edges`].
    edges: Range<u32>,
    /// Indexes into [`PathForest::endpoint_sets`]. Empty if all branches have one endpoint.
    endpoints: Range<u32>,
}

/// One edge of a router, in a forest that has branches.
#[derive(Clone, Copy)]
struct Step {
    router: RouterId,
    edge: Edge,
    /// Whether an earlier step has the same router.
    is_tie: bool,
}

fn get_items<'a, T>(items: &'a [T], range: &Range<u32>) -> &'a [T] {
    &items[range.start as usize..range.end as usize]
}

/// A reusable buffer for one network, in which a function of whole paths costs one step for each router.
pub(crate) struct PathForest {
    /// By router, like the next three fields: the router at which its packets end. Of several, one that does not
    /// deliver them has precedence.
    endpoints: Vec<RouterId>,
    edges: Vec<Edge>,
    has_route: Vec<bool>,
    values: Vec<u64>,
    /// The loaded routers, each after its sender.
    order: Vec<RouterId>,
    /// The `order` of the last whole table. That of a table with nearby origins is almost the same.
    order_hint: Vec<RouterId>,
    /// By router: the first loaded router that forwards to it, and the next one that has its sender.
    first_children: Vec<RouterId>,
    next_siblings: Vec<RouterId>,
    has_children: bool,
    /// Whether `edges` and `has_route` hold the loaded forwarding for every router.
    is_decoded: bool,
    /// By router. Empty unless the loaded forwarding has `multipath`.
    forks: Vec<Fork>,
    tie_edges: Vec<Edge>,
    /// Whether `forks` has the edges of every router.
    has_all_ties: bool,
    /// The edges of the routers of `order`, so that a fold has no loop whose length is hard to predict.
    steps: Vec<Step>,
    /// Sorted sets of values of `endpoints`.
    endpoint_sets: Vec<RouterId>,
}

impl PathForest {
    pub(crate) fn new(network: &Network) -> Self {
        let router_count = network.router_count();
        Self {
            endpoints: vec![NOT_LOADED; router_count],
            edges: vec![Edge::default(); router_count],
            has_route: vec![false; router_count],
            values: vec![0; router_count],
            order: Vec::new(),
            order_hint: RouterId::list_first(router_count).collect(),
            first_children: vec![NOT_LOADED; router_count],
            next_siblings: vec![NOT_LOADED; router_count],
            has_children: false,
            is_decoded: false,
            forks: Vec::new(),
            tie_edges: Vec::new(),
            has_all_ties: false,
            steps: Vec::new(),
            endpoint_sets: Vec::new(),
        }
    }

    /// Replaces the loaded paths with those of `routers`.
    pub(crate) fn load_paths(&mut self, forwarding: &Forwarding, routers: &[RouterId]) {
        self.forks.resize(if forwarding.is_multipath() { self.endpoints.len() } else { 0 }, Fork::default());
        self.tie_edges.clear();
        self.endpoint_sets.clear();
        self.steps.clear();
        self.has_all_ties = false;
        if routers.len() == self.endpoints.len() && !forwarding.tables.is_empty() {
            self.decode_table(forwarding);
            self.decode_ties(forwarding);
            self.endpoints.fill(NOT_LOADED);
            self.order.clear();
            let routers = std::mem::take(&mut self.order_hint);
            self.add_paths(forwarding, &routers);
            self.order_hint = routers;
            return self.order_hint.copy_from_slice(&self.order);
        }
        self.order.drain(..).for_each(|router| self.endpoints[router.index()] = NOT_LOADED);
        self.is_decoded = false;
        if routers.len() > self.endpoints.len().div_ceil(DECODED_ROUTERS_PER_LOOKUP) && !forwarding.tables.is_empty() {
            self.decode_table(forwarding);
            self.decode_ties(forwarding);
        }
        self.add_paths(forwarding, routers);
    }

    /// Loads the paths of all routers.
    pub(super) fn load_all_paths(&mut self, forwarding: &Forwarding) {
        self.load_paths(forwarding, &self.order_hint.clone());
    }

    /// Sets the edges of all forks in one pass, if the ties are those of one table. `edges` must be decoded.
    fn decode_ties(&mut self, forwarding: &Forwarding) {
        let (Some(multipath), [view]) = (forwarding.model.multipath(), &forwarding.tables[..]) else { return };
        self.has_all_ties = view.changed_ties.is_empty();
        if self.has_all_ties {
            self.forks.fill(Fork::default());
            view.table.list_ties().for_each(|arc| {
                let (router, end) = (forwarding.network.get_receiver(arc).index(), self.tie_edges.len() as u32);
                let edges = &mut self.forks[router].edges;
                if self.edges[router].arc < ORIGINATED && edges.len() + 1 < multipath.max_link_count {
                    *edges = end - edges.len() as u32..end + 1;
                    self.tie_edges.push(Edge { arc, sender: forwarding.network.get_sender(arc) });
                }
            });
        }
    }

    /// Loads the paths of `routers` too. `forwarding` must be that of the loaded paths.
    pub(crate) fn add_paths(&mut self, forwarding: &Forwarding, routers: &[RouterId]) {
        self.has_children = false;
        if self.has_branches() {
            return self.add_branches(forwarding, routers);
        } else if self.is_decoded {
            return sort_routers(forwarding, routers, &mut self.endpoints, &mut self.order, |router| {
                self.edges[router.index()]
            });
        }
        sort_routers(forwarding, routers, &mut self.endpoints, &mut self.order, |router| {
            let (selection, has_route) = forwarding.find_match(router);
            self.has_route[router.index()] = has_route;
            self.edges[router.index()] = Edge::new(forwarding.network, router, selection);
            self.edges[router.index()]
        });
    }

    /// Whether a loaded router can have several next hops.
    #[inline]
    pub(crate) fn has_branches(&self) -> bool {
        !self.forks.is_empty()
    }

    /// As [`sort_routers`], with a depth-first search over all next hops.
    fn add_branches(&mut self, forwarding: &Forwarding, routers: &[RouterId]) {
        // Each router on the current path, with the indexes into `tie_edges` that remain to be searched.
        let mut stack = Vec::<(RouterId, Range<u32>)>::new();
        for &first in routers {
            let mut router = first;
            // In the order of the last table, the next hops of most routers precede them.
            if self.has_all_ties && !self.is_loaded(router) {
                let mut ties = get_items(&self.tie_edges, &self.forks[router.index()].edges).iter();
                if self.is_loaded(self.edges[router.index()].sender) && ties.all(|edge| self.is_loaded(edge.sender)) {
                    self.merge_endpoints(router);
                    continue;
                }
            }
            loop {
                while !self.is_loaded(router) {
                    let sender = self.load_edges(forwarding, router).sender;
                    stack.push((router, self.forks[router.index()].edges.clone()));
                    router = sender;
                }
                let Some((last, ties)) = stack.last_mut() else { break };
                if let Some(index) = ties.next() {
                    router = self.tie_edges[index as usize].sender;
                } else {
                    self.merge_endpoints(*last);
                    stack.pop();
                }
            }
        }
    }

    /// Sets the edges of `router`, and a provisional endpoint. Returns the selected edge.
    #[inline]
    fn load_edges(&mut self, forwarding: &Forwarding, router: RouterId) -> Edge {
        if !self.is_decoded {
            let (selection, has_route) = forwarding.find_match(router);
            self.has_route[router.index()] = has_route;
            self.edges[router.index()] = Edge::new(forwarding.network, router, selection);
        }
        if self.has_all_ties && self.edges[router.index()].arc < ORIGINATED {
            self.endpoints[router.index()] = NO_MATCH;
            return self.edges[router.index()];
        }
        let (edge, start) = (self.edges[router.index()], self.tie_edges.len() as u32);
        if edge.arc < ORIGINATED && forwarding.may_have_ties_at(router) {
            let ties = forwarding.list_hop_arcs(edge.arc);
            self.tie_edges
                .extend(ties[1..].iter().map(|&arc| Edge { arc, sender: forwarding.network.get_sender(arc) }));
        }
        self.forks[router.index()] = Fork { edges: start..self.tie_edges.len() as u32, endpoints: 0..0 };
        self.endpoints[router.index()] = get_own_endpoint(forwarding, router, edge);
        edge
    }

    /// Gives `router` the endpoints of all its next hops, which are complete, and appends it to `order`.
    #[inline(always)]
    fn merge_endpoints(&mut self, router: RouterId) {
        self.order.push(router);
        let (sender, ties) = (self.edges[router.index()].sender, self.forks[router.index()].edges.clone());
        self.steps.push(Step { router, edge: self.edges[router.index()], is_tie: false });
        for &edge in get_items(&self.tie_edges, &ties) {
            self.steps.push(Step { router, edge, is_tie: true });
        }
        let describe_router = |id: RouterId| (self.endpoints[id.index()], self.forks[id.index()].endpoints.clone());
        let (mut endpoint, mut range) = describe_router(sender);
        let others = get_items(&self.tie_edges, &ties).iter().map(|edge| edge.sender);
        if !ties.is_empty() && others.clone().any(|other| describe_router(other) != (endpoint, range.clone())) {
            let mut set = SmallVec::<[_; 16]>::new();
            others.chain([sender]).for_each(|other| set.extend_from_slice(self.get_endpoint_set(other)));
            set.sort_unstable();
            set.dedup();
            let worst = set[set.len() - 1];
            endpoint = if endpoint.0 < DROPPED_BIT && worst.0 >= DROPPED_BIT { worst } else { endpoint };
            if set.len() > self.get_endpoint_set(sender).len() {
                range = self.endpoint_sets.len() as u32..(self.endpoint_sets.len() + set.len()) as u32;
                self.endpoint_sets.extend(set);
            }
        }
        (self.endpoints[router.index()], self.forks[router.index()].endpoints) = (endpoint, range);
    }

    #[inline]
    fn get_endpoint_set(&self, router: RouterId) -> &[RouterId] {
        match self.forks.get(router.index()).filter(|fork| !fork.endpoints.is_empty()) {
            Some(fork) => get_items(&self.endpoint_sets, &fork.endpoints),
            None => std::slice::from_ref(&self.endpoints[router.index()]),
        }
    }

    /// Appends to `heads` each loaded router whose next hops differ in the first head on their paths.
    pub(super) fn add_dividing_routers(&mut self, heads: &mut Vec<RouterId>) {
        const NO_HEAD: u64 = u64::MAX;
        self.order.iter().for_each(|&router| self.values[router.index()] = NO_HEAD);
        heads.iter().for_each(|&head| self.values[head.index()] = head.0.into());
        for &router in &self.order {
            if self.values[router.index()] == NO_HEAD {
                let head = self.values[self.edges[router.index()].sender.index()];
                let ties = get_items(&self.tie_edges, &self.forks[router.index()].edges);
                let divides = ties.iter().any(|edge| self.values[edge.sender.index()] != head);
                heads.extend(divides.then_some(router));
                self.values[router.index()] = if divides { router.0.into() } else { head };
            }
        }
    }

    /// Returns the routers at whose originations the branches of a loaded router end.
    #[inline]
    pub(crate) fn list_endpoints(&self, router: RouterId) -> impl Iterator<Item = RouterId> + Clone {
        let endpoints = self.get_endpoint_set(router).iter().filter(|&&endpoint| endpoint < NO_MATCH);
        endpoints.map(|endpoint| RouterId(endpoint.0 & !DROPPED_BIT))
    }

    #[inline]
    pub(crate) fn has_several_endpoints(&self, router: RouterId) -> bool {
        self.get_endpoint_set(router).len() > 1
    }

    /// Returns whether any branch of a loaded router ends at the owner of the packets.
    #[inline]
    pub(crate) fn is_partly_delivered(&self, router: RouterId) -> bool {
        self.get_endpoint_set(router)[0].0 < DROPPED_BIT
    }

    /// Returns the next hop of every router, or the router itself if it has none. `forwarding` must be that of the
    /// loaded paths, and must have a table.
    pub(crate) fn decode_senders(&mut self, forwarding: &Forwarding) -> impl Fn(RouterId) -> RouterId + use<'_> {
        if !self.is_decoded {
            self.decode_table(forwarding);
        }
        let edges = &self.edges[..];
        move |router| edges[router.index()].sender
    }

    /// Sets `edges` and `has_route` for every router.
    fn decode_table(&mut self, forwarding: &Forwarding) {
        let (network, view) = (forwarding.network, &forwarding.tables[0]);
        self.is_decoded = true;
        let decoder = view.table.load_slot_index();
        let bytes = view.table.slot_words().iter().map(|word| word.to_le_bytes()).collect_vec();
        let slots = &bytes.as_flattened()[..self.edges.len()];
        for (edge, &offset, &slot) in izip!(&mut self.edges, &decoder.offsets, slots) {
            *edge = decoder.next_hops[offset as usize + usize::from(slot)];
        }
        for (has_route, &slot) in self.has_route.iter_mut().zip(slots) {
            *has_route = (slot != 0) & forwarding.is_destination;
        }
        let covered_slots = if forwarding.tables.len() > 1 { slots } else { &[] };
        let mut unmatched = covered_slots.iter().positions(|&slot| slot == 0).collect_vec();
        for view in &forwarding.tables[1..] {
            let words = view.table.slot_words();
            unmatched.retain(|&router| {
                let slot = words[router / 8].to_le_bytes()[router % 8];
                self.edges[router] = decoder.next_hops[decoder.offsets[router] as usize + usize::from(slot)];
                slot == 0
            });
        }
        let overridden = forwarding.tables.iter().flat_map(|view| view.overrides).map(|&(router, _)| router);
        for router in overridden.chain(decoder.hubs.iter().copied()).chain(forwarding.list_discarding_routers()) {
            let (selection, has_route) = forwarding.find_match(router);
            self.has_route[router.index()] = has_route;
            self.edges[router.index()] = Edge::new(network, router, selection);
        }
    }

    /// Returns whether a loaded router has a route to the prefix itself.
    #[inline]
    pub(crate) fn has_route(&self, router: RouterId) -> bool {
        self.has_route[router.index()]
    }

    /// Returns the router at whose origination the packets of a loaded router end; `None` if that has no match.
    #[inline]
    pub(crate) fn get_endpoint(&self, router: RouterId) -> Option<RouterId> {
        Some(self.endpoints[router.index()])
            .filter(|&endpoint| endpoint < NO_MATCH)
            .map(|endpoint| RouterId(endpoint.0 & !DROPPED_BIT))
    }

    /// Returns whether each branch from a loaded router ends at a router that `is_accepted`, rather than without a match.
    pub(crate) fn ends_only_at(&self, router: RouterId, is_accepted: impl Fn(RouterId) -> bool) -> bool {
        self.get_endpoint_set(router).iter().all(|&endpoint| endpoint < NO_MATCH)
            && self.list_endpoints(router).all(is_accepted)
    }

    pub(crate) fn list_loaded_routers(&self) -> &[RouterId] {
        &self.order
    }

    /// Returns whether `router` is one of those that were loaded, or on one of their paths.
    #[inline]
    pub(crate) fn is_loaded(&self, router: RouterId) -> bool {
        self.endpoints[router.index()] != NOT_LOADED
    }

    /// Returns whether all branches of a loaded router end at the owner of the packets.
    #[inline]
    pub(crate) fn is_delivered(&self, router: RouterId) -> bool {
        self.endpoints[router.index()].0 < DROPPED_BIT
    }

    /// Returns the arcs of the selected path of a loaded router.
    #[inline]
    pub(crate) fn list_arcs(&self, router: RouterId) -> impl Iterator<Item = ArcId> + Clone {
        self.list_edges(router).map(|edge| edge.arc)
    }

    /// Returns the routers after a loaded `router` on its selected path.
    #[inline]
    pub(crate) fn list_senders(&self, router: RouterId) -> impl Iterator<Item = RouterId> {
        self.list_edges(router).map(|edge| edge.sender)
    }

    #[inline]
    fn list_edges(&self, router: RouterId) -> impl Iterator<Item = Edge> + Clone {
        let first = self.get_endpoint(router).map(|_| self.edges[router.index()]);
        std::iter::successors(first, |edge| Some(self.edges[edge.sender.index()]))
            .take_while(|edge| edge.arc < ORIGINATED)
    }

    /// Returns the sender of `arc` if `router` is loaded and forwards over it.
    #[inline]
    pub(crate) fn find_sender(&self, router: RouterId, arc: ArcId) -> Option<RouterId> {
        let edge = self.edges[router.index()];
        (edge.arc == arc && self.is_loaded(router)).then_some(edge.sender)
    }

    /// Visits `root`, whose packets must end at an origination, and each loaded router whose path contains it.
    pub(crate) fn visit_subtree(&mut self, root: RouterId, mut visit: impl FnMut(RouterId)) {
        if !std::mem::replace(&mut self.has_children, true) {
            self.order.iter().for_each(|&router| self.first_children[router.index()] = NOT_LOADED);
            for &router in self.order.iter().filter(|&&router| self.edges[router.index()].arc < ORIGINATED) {
                let first_child = &mut self.first_children[self.edges[router.index()].sender.index()];
                self.next_siblings[router.index()] = std::mem::replace(first_child, router);
            }
        }
        let mut router = root;
        loop {
            visit(router);
            let mut next = self.first_children[router.index()];
            while next == NOT_LOADED && router != root {
                (next, router) = (self.next_siblings[router.index()], self.edges[router.index()].sender);
            }
            if next == NOT_LOADED {
                return;
            }
            router = next;
        }
    }

    /// Folds the `inputs` of the arcs of each loaded path, starting at its endpoint. A router gets the highest value of its
    /// branches, so `extend_value` must preserve order. Returns the highest value of all.
    #[inline]
    pub(crate) fn fold_paths<T: Copy>(
        &mut self,
        inputs: &[T],
        get_initial_value: impl Fn(RouterId) -> u64,
        extend_value: impl Fn(u64, ArcId, T) -> u64,
    ) -> u64 {
        let (edges, values) = (&self.edges[..], &mut self.values[..self.edges.len()]);
        let compute_value = |values: &[u64], router, Edge { arc, sender }| match inputs.get(arc.index()) {
            Some(&input) => extend_value(values[sender.index()], arc, input),
            None if arc == ORIGINATED => get_initial_value(router),
            None => 0,
        };
        if !self.forks.is_empty() {
            return self.steps.iter().fold(0, |maximum, &Step { router, edge, is_tie }| {
                let value = compute_value(values, router, edge).max(values[router.index()] * u64::from(is_tie));
                values[router.index()] = value;
                maximum.max(value)
            });
        }
        self.order.iter().fold(0, |maximum, &router| {
            values[router.index()] = compute_value(values, router, edges[router.index()]);
            maximum.max(values[router.index()])
        })
    }

    /// Returns the result of the last [`Self::fold_paths`] for a loaded router.
    #[inline]
    pub(crate) fn get_value(&self, router: RouterId) -> u64 {
        self.values[router.index()]
    }
}

/// Returns the endpoint of a router that selects `edge`. For a learned route it is provisionally `NO_MATCH`, which also ends a
/// loop. Only a table that fails the audit has one.
#[inline]
fn get_own_endpoint(forwarding: &Forwarding, router: RouterId, edge: Edge) -> RouterId {
    match edge.arc {
        ORIGINATED if forwarding.delivers_at(router) => router,
        ORIGINATED => RouterId(router.0 | DROPPED_BIT),
        _ => NO_MATCH,
    }
}

/// Sets `order` to the routers on the paths of `routers`, each after its sender, and sets their `endpoints`.
#[inline]
fn sort_routers(
    forwarding: &Forwarding,
    routers: &[RouterId],
    endpoints: &mut [RouterId],
    order: &mut Vec<RouterId>,
    mut get_edge: impl FnMut(RouterId) -> Edge,
) {
    for mut router in routers.iter().copied() {
        if endpoints[router.index()] != NOT_LOADED {
            continue;
        }
        let mut edge = get_edge(router);
        let mut endpoint = endpoints[edge.sender.index()];
        order.push(router);
        if endpoint != NOT_LOADED {
            endpoints[router.index()] = endpoint;
            continue;
        }
        let start = order.len() - 1;
        loop {
            endpoints[router.index()] = get_own_endpoint(forwarding, router, edge);
            (router, endpoint) = (edge.sender, endpoints[edge.sender.index()]);
            if endpoint != NOT_LOADED {
                break;
            }
            edge = get_edge(router);
            order.push(router);
        }
        order[start..].iter().for_each(|&router| endpoints[router.index()] = endpoint);
        order[start..].reverse();
    }
}
