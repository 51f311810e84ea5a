//! The paths of the packets from some routers, which share their tails.

use super::Forwarding;
use metaroute_engine::Selection;
use metaroute_network::{ArcId, Network, RouterId};

#[derive(Clone, Copy, Default)]
struct Node {
    is_loaded: bool,
    has_route: bool,
    /// The router that delivers the packets; `None` if they are dropped.
    endpoint: Option<RouterId>,
}

#[derive(Clone, Copy)]
struct Hop {
    arc: ArcId,
    receiver: RouterId,
    sender: RouterId,
}

/// A reusable buffer in which a function of whole paths costs one step for each router.
pub(crate) struct PathForest {
    nodes: Vec<Node>,
    loaded_routers: Vec<RouterId>,
    /// The hops of the loaded paths, each after that of its sender.
    hops: Vec<Hop>,
    values: Vec<u64>,
}

impl PathForest {
    pub(crate) fn new(network: &Network) -> Self {
        let (nodes, values) = (vec![Node::default(); network.router_count()], vec![0; network.router_count()]);
        Self { nodes, loaded_routers: Vec::new(), hops: Vec::new(), values }
    }

    /// Replaces the loaded paths with those of `routers`.
    pub(crate) fn load_paths(&mut self, forwarding: &Forwarding, routers: &[RouterId]) {
        self.loaded_routers.drain(..).for_each(|router| self.nodes[router as usize].is_loaded = false);
        self.hops.clear();
        for mut receiver in routers.iter().copied() {
            let start = self.hops.len();
            while !self.nodes[receiver as usize].is_loaded {
                let (selection, has_route) = forwarding.find_match(receiver);
                let endpoint = (selection == Selection::Originated).then_some(receiver);
                self.nodes[receiver as usize] = Node { is_loaded: true, has_route, endpoint };
                self.values[receiver as usize] = 0;
                self.loaded_routers.push(receiver);
                if let Selection::Learned(arc) = selection {
                    let sender = forwarding.network.get_sender(arc);
                    self.hops.push(Hop { arc, receiver, sender });
                    receiver = sender;
                }
            }
            let endpoint = self.get_endpoint(receiver);
            self.hops[start..].iter().for_each(|hop| self.nodes[hop.receiver as usize].endpoint = endpoint);
            self.hops[start..].reverse();
        }
    }

    /// Returns whether a loaded router has a route to the prefix itself.
    pub(crate) fn has_route(&self, router: RouterId) -> bool {
        self.nodes[router as usize].has_route
    }

    /// Returns the router that delivers the packets of a loaded router.
    pub(crate) fn get_endpoint(&self, router: RouterId) -> Option<RouterId> {
        self.nodes[router as usize].endpoint
    }

    /// Returns whether the packets of a loaded router are delivered at an origin of their destination.
    pub(crate) fn is_reachable(&self, forwarding: &Forwarding, router: RouterId) -> bool {
        self.get_endpoint(router).is_some_and(|endpoint| forwarding.is_origin(endpoint))
    }

    /// Folds the arcs of each loaded path from its endpoint outward, starting with 0. Returns the highest value.
    pub(crate) fn fold_paths(&mut self, extend_value: impl Fn(u64, usize) -> u64) -> u64 {
        self.hops.iter().fold(0, |maximum, hop| {
            let value = extend_value(self.values[hop.sender as usize], hop.arc as usize);
            self.values[hop.receiver as usize] = value;
            maximum.max(value)
        })
    }

    /// Returns the result of the last [`Self::fold_paths`] for a loaded router.
    pub(crate) fn get_value(&self, router: RouterId) -> u64 {
        self.values[router as usize]
    }
}
