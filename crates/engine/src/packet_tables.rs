//! The tables by which packets are forwarded if routes cross iBGP sessions.
//!
//! Each router sends a packet to its IGP next hop toward the exit of its own route, and that router looks it up again. A
//! *packet table* has those physical arcs in place of the sessions. Unlike the paths of routes, its paths can loop, or lead
//! to a router that lacks the route.

use crate::table::{FIRST_ARC_SLOT, PROHIBITED_SLOT};
use crate::ties::Ties;
use crate::{Model, Selection, Table};
use itertools::Itertools;
use metaroute_network::{ArcId, DestinationId, ExitTree, Igp, Network, RouterId};
use std::sync::Arc;

/// What a packet table is derived from.
#[derive(Clone)]
pub(crate) struct Derivation {
    routes: Arc<Table>,
    trees: Vec<(RouterId, Arc<ExitTree>)>,
    deflections: Vec<RouterId>,
}

impl Table {
    /// Returns the table of the routes, which differs from this one only if this is a packet table.
    pub fn routes(&self) -> &Table {
        self.derivation.as_ref().map_or(self, |derivation| &derivation.routes)
    }

    /// Returns, in ascending order, the routers that receive packets but are no nearer to an exit than the sender, or have
    /// no route. Each loop has one. Only a packet table has any.
    #[inline]
    pub fn deflections(&self) -> &[RouterId] {
        self.derivation.as_ref().map_or(&[], |derivation| &derivation.deflections)
    }

    /// Whether this is the packet table of `routes` under `igp`.
    pub(crate) fn is_derived_from(&self, routes: &Arc<Table>, igp: &Igp) -> bool {
        self.derivation.as_ref().is_some_and(|derivation| {
            Arc::ptr_eq(&derivation.routes, routes)
                && derivation.trees.iter().all(|(exit, tree)| Arc::ptr_eq(tree, igp.load_tree(*exit)))
        })
    }
}

/// Returns the packet table of the `routes` to `destination`, which hosts every router.
pub(crate) fn derive_packet_table(model: &Model, igp: &Igp, destination: DestinationId, routes: &Arc<Table>) -> Table {
    let (network, format) = (model.network(), &routes.format);
    let mut slots = network.list_routers().map(|router| routes.get_slot(router.index())).collect_vec();
    let (mut exits, mut trees) = (find_exits(network, &slots), Vec::<(RouterId, Arc<ExitTree>)>::new());
    let mut heard = model.find_heard_routes(destination);
    if let Some(heard) = &mut heard {
        for (router, exit) in network.list_routers().zip(&mut exits).filter(|(router, exit)| router != *exit) {
            *exit = heard.list_best(router).next().map_or(*exit, |(_, exit, _)| exit);
        }
    }
    let is_exit = |router: RouterId| exits[router.index()] == router;
    let external_ties = routes.list_ties().filter(|&arc| is_exit(network.get_receiver(arc)));
    let mut tied_bits = external_ties.filter_map(|arc| format.bundles.find_bit(arc)).collect_vec();
    let (mut deflections, mut tied_exits) = (Vec::new(), Vec::new());
    for (router, &exit) in network.list_routers().zip(&exits).filter(|&(router, &exit)| router != exit) {
        tied_exits.clear();
        match &mut heard {
            _ if !format.bundles.is_multipath => {}
            Some(heard) => tied_exits.extend(heard.list_best(router).skip(1).map(|(_, exit, _)| exit)),
            None => tied_exits.extend(routes.list_ties_at(router).map(|arc| exits[network.get_sender(arc).index()])),
        }
        for &exit in tied_exits.iter().chain([&exit]) {
            if trees.iter().rev().all(|&(other, _)| other != exit) {
                trees.push((exit, igp.load_tree(exit).clone()));
            }
        }
        let tree = igp.load_tree(exit);
        slots[router.index()] = FIRST_ARC_SLOT + tree.get_arc_index(router) as u32;
        let mut visit_arc = |arc: ArcId| {
            let (next_hop, next_exit) = (network.get_sender(arc), exits[network.get_sender(arc).index()]);
            let is_nearer = match next_exit == next_hop {
                true => slots[next_hop.index()] != PROHIBITED_SLOT,
                false => igp.load_tree(next_exit).get_distance(next_hop) < tree.get_distance(router),
            };
            deflections.extend((!is_nearer).then_some(next_hop));
        };
        let (selected, ties) = igp.find_next_arcs(router, (exit, &tied_exits), format.bundles.is_multipath);
        visit_arc(selected);
        tied_bits.extend(ties.inspect(|&arc| visit_arc(arc)).filter_map(|arc| format.bundles.find_bit(arc)));
    }
    deflections.sort_unstable();
    deflections.dedup();
    let pack_word = |bytes: &[(u32, u32)]| {
        bytes.iter().rfold(0, |word, &(router, shift)| word << 8 | u64::from(slots[router as usize] >> shift & 0xff))
    };
    let mut table =
        Table::new(format.clone(), format.bytes.chunks(8).map(pack_word).collect(), routes.findings.clone());
    table.ties = Ties::from_bits(tied_bits.into_iter().sorted_unstable());
    table.derivation = Some(Box::new(Derivation { routes: routes.clone(), trees, deflections }));
    table.discards = routes.discards.clone();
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
