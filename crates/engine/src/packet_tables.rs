//! The tables by which packets are forwarded if routes cross iBGP sessions.
//!
//! Each router sends a packet to its IGP next hop toward the exit of its own route, and that router looks it up again. A
//! *packet table* has those physical arcs in place of the sessions, so the analyses read it like any other table. Where the
//! packets go no further, it has a [`DeadEnd`] that selects `Originated`. So its paths have no loop either.

use crate::table::{FIRST_ARC_SLOT, ORIGINATED_SLOT};
use crate::ties::Ties;
use crate::{Model, Selection, Table};
use itertools::Itertools;
use metaroute_network::{ArcId, ExitTree, Igp, Network, RouterId};
use std::sync::Arc;

/// A router that has a route, but whose packets do not arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeadEnd {
    pub router: RouterId,
    /// The arc whose sender is the next hop.
    pub arc: ArcId,
    /// Whether the packets return to `router`. Otherwise the next hop has no route.
    pub is_loop: bool,
}

/// What a packet table is derived from.
#[derive(Clone)]
pub(crate) struct Derivation {
    routes: Arc<Table>,
    trees: Vec<(RouterId, Arc<ExitTree>)>,
    /// Sorted by router.
    dead_ends: Vec<DeadEnd>,
}

impl Table {
    /// Returns the table of the routes, which differs from this one only if this is a packet table.
    pub fn routes(&self) -> &Table {
        self.derivation.as_ref().map_or(self, |derivation| &derivation.routes)
    }

    /// Sorted by router.
    #[inline]
    pub fn dead_ends(&self) -> &[DeadEnd] {
        self.derivation.as_ref().map_or(&[], |derivation| &derivation.dead_ends)
    }

    #[inline]
    pub fn find_dead_end(&self, router: RouterId) -> Option<DeadEnd> {
        let dead_ends = self.dead_ends();
        dead_ends.binary_search_by_key(&router, |end| end.router).ok().map(|index| dead_ends[index])
    }

    /// Yields the arcs that packets take from the dead end `router`: once around its loop, or to the router that drops them.
    pub fn follow_dead_end(&self, router: RouterId) -> impl Iterator<Item = ArcId> {
        let find_next = move |end: &DeadEnd| {
            self.find_dead_end(self.format.network.get_sender(end.arc)).filter(|next| next.router != router)
        };
        std::iter::successors(self.find_dead_end(router), find_next).map(|end| end.arc)
    }

    /// Returns the routers that are not the same dead end in both tables. One may repeat.
    pub fn list_dead_end_differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = RouterId> {
        let list_missing = |[own, other]: [&'a Self; 2]| {
            own.dead_ends().iter().filter(move |&&end| other.find_dead_end(end.router) != Some(end))
        };
        [[self, other], [other, self]].into_iter().flat_map(list_missing).map(|end| end.router)
    }

    /// Whether this is the packet table of `routes` under `igp`.
    pub(crate) fn is_derived_from(&self, routes: &Arc<Table>, igp: &Igp) -> bool {
        self.derivation.as_ref().is_some_and(|derivation| {
            Arc::ptr_eq(&derivation.routes, routes)
                && derivation.trees.iter().all(|(exit, tree)| Arc::ptr_eq(tree, igp.load_tree(*exit)))
        })
    }
}

/// Returns the packet table of `routes`, which hosts every router.
pub(crate) fn derive_packet_table(model: &Model, igp: &Igp, routes: &Arc<Table>) -> Table {
    let (network, format) = (model.network(), &routes.format);
    let mut slots = network.list_routers().map(|router| routes.get_slot(router.index())).collect_vec();
    let (exits, mut trees) = (find_exits(network, &slots), Vec::<(RouterId, Arc<ExitTree>)>::new());
    let mut tied_bits = routes.list_ties().filter_map(|arc| format.bundles.find_bit(arc)).collect_vec();
    for (router, &exit) in network.list_routers().zip(&exits).filter(|&(router, &exit)| router != exit) {
        let tree = igp.load_tree(exit);
        if trees.iter().rev().all(|&(other, _)| other != exit) {
            trees.push((exit, tree.clone()));
        }
        let arcs = &network.get_incoming_arcs(router)[tree.get_arc_index(router)..];
        slots[router.index()] = FIRST_ARC_SLOT + tree.get_arc_index(router) as u32;
        let parallel_arcs = arcs[1..].iter().take_while(|&&arc| network.get_sender(arc) == network.get_sender(arcs[0]));
        let ties = parallel_arcs.filter(|&&arc| igp.is_competitive(tree, arc));
        tied_bits.extend(ties.filter_map(|&arc| format.bundles.find_bit(arc)));
    }
    let dead_ends = find_dead_ends(network, &slots);
    dead_ends.iter().for_each(|end| slots[end.router.index()] = ORIGINATED_SLOT);
    tied_bits.retain(|&bit| slots[format.bundles.get_bundle(bit).receiver.index()] != ORIGINATED_SLOT);
    let pack_word = |bytes: &[(u32, u32)]| {
        bytes.iter().rfold(0, |word, &(router, shift)| word << 8 | u64::from(slots[router as usize] >> shift & 0xff))
    };
    let mut table =
        Table::new(format.clone(), format.bytes.chunks(8).map(pack_word).collect(), routes.findings.clone());
    table.ties = Ties::from_bits(tied_bits.into_iter().sorted_unstable());
    table.derivation = Some(Box::new(Derivation { routes: routes.clone(), trees, dead_ends }));
    table
}

/// Returns for each router the first on its route's path that has not learned it over a session.
fn find_exits(network: &Network, slots: &[u32]) -> Vec<RouterId> {
    let physical_count = network.count_physical_links();
    let find_sender = |router: RouterId| match Selection::from_slot(network, router, slots[router.index()]) {
        Selection::Learned(arc) if arc.link().index() >= physical_count => network.get_sender(arc),
        _ => router,
    };
    let mut exits = network.list_routers().map(find_sender).collect_vec();
    // Each pass doubles the number of sessions that it has followed, and a path has fewer than 256.
    for _ in 0..u8::BITS {
        let mut has_changed = false;
        for index in 0..exits.len() {
            let next = exits[exits[index].index()];
            has_changed |= std::mem::replace(&mut exits[index], next) != next;
        }
        if !has_changed {
            break;
        }
    }
    exits
}

fn find_dead_ends(network: &Network, slots: &[u32]) -> Vec<DeadEnd> {
    let get_selection = |router: RouterId| Selection::from_slot(network, router, slots[router.index()]);
    let find_arc = |router| if let Selection::Learned(arc) = get_selection(router) { Some(arc) } else { None };
    // By router: where the walk that has visited it started.
    let (mut starts, mut dead_ends) = (vec![None; slots.len()], Vec::new());
    for start in network.list_routers() {
        let mut router = start;
        while starts[router.index()].is_none()
            && let Some(arc) = find_arc(router)
        {
            let next_hop = network.get_sender(arc);
            starts[router.index()] = Some(start);
            if get_selection(next_hop) == Selection::Prohibited {
                dead_ends.push(DeadEnd { router, arc, is_loop: false });
            } else if starts[next_hop.index()] == Some(start) {
                let find_next = |&last: &ArcId| find_arc(network.get_sender(last)).filter(|&next| next != arc);
                let arcs = std::iter::successors(Some(arc), find_next);
                dead_ends.extend(arcs.map(|arc| DeadEnd { router: network.get_receiver(arc), arc, is_loop: true }));
            }
            router = next_hop;
        }
    }
    dead_ends.sort_unstable_by_key(|end| end.router);
    dead_ends
}
