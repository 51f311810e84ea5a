//! The paths from which the cause of a route change follows. A slice only traces them, and evaluates no policy.

use super::{NEW, OLD, SimulationPair};
use crate::forwarding::PacketClasses;
use crate::path::Path;
use ipnet::IpNet;
use metaroute_engine::{Selection, Table};
use metaroute_network::{ArcId, RouterId};
use serde::{Deserialize, Serialize};

/// The most routers at which the cause of one change is sought.
const MAX_STEP_COUNT: usize = 6;

/// A changed route to `prefix`, and the changes that may have caused it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ChangeTrace {
    pub(super) prefix: IpNet,
    /// The old and the new path of the route, then those of a changed router on one of these, and so on.
    pub(super) steps: Vec<[Option<Path>; 2]>,
    /// The old and the new path of its packets, if a route crosses an iBGP session.
    pub(super) packet_paths: Option<[Option<Path>; 2]>,
    /// If the router selects the same neighbor: the side whose path in the only step is a branch that the other lacks.
    pub(super) branch_side: Option<usize>,
    /// If the router selects the same neighbor: the only side on which it discards.
    pub(super) discard_side: Option<usize>,
}

pub(crate) struct ChangeTracer<'a> {
    pub(crate) pair: &'a SimulationPair<'a>,
    pub(crate) classes: [&'a PacketClasses; 2],
}

impl ChangeTracer<'_> {
    fn find_routes(&self, prefix: IpNet) -> Routes<'_> {
        let find_table =
            |side: usize| self.classes[side].find_table(self.pair.networks[side].find_destination(&prefix)?);
        Routes { pair: self.pair, prefix, tables: [OLD, NEW].map(find_table) }
    }

    /// `router` is an id in the changed network.
    pub(crate) fn trace_route(&self, prefix: IpNet, router: RouterId) -> ChangeTrace {
        self.find_routes(prefix).trace_change(router)
    }

    /// Traces the longest match of `prefix` that has changed at `router`.
    pub(crate) fn trace_packets(&self, prefix: IpNet, router: RouterId) -> Option<ChangeTrace> {
        let mut matches = std::iter::successors(Some(prefix), IpNet::supernet).map(|prefix| self.find_routes(prefix));
        matches
            .find(|routes| {
                routes.has_changed(router)
                    || routes.find_changed_branch(router).is_some()
                    || routes.find_discard_side(router).is_some()
            })
            .map(|routes| routes.trace_change(router))
    }
}

/// The routes to one prefix on both sides. A `router` with no `side` is an id in the changed network.
struct Routes<'a> {
    pair: &'a SimulationPair<'a>,
    prefix: IpNet,
    tables: [Option<&'a Table>; 2],
}

impl Routes<'_> {
    fn get_selection(&self, side: usize, router: RouterId) -> Selection {
        self.tables[side].map_or(Selection::Prohibited, |table| table.get_selection(router))
    }

    fn trace_packet_paths(&self, router: RouterId) -> [Option<Path>; 2] {
        let routers = [self.pair.match_router(NEW, router), Some(router)];
        [OLD, NEW].map(|side| {
            let (network, table) = (self.pair.networks[side], self.tables[side]?);
            Path::trace(network, routers[side]?, |router| table.get_selection(router))
        })
    }

    fn has_changed(&self, router: RouterId) -> bool {
        let old = self.pair.match_router(NEW, router).and_then(|router| match self.get_selection(OLD, router) {
            Selection::Learned(arc) => self.pair.match_arc(OLD, arc).map(Selection::Learned),
            selection => Some(selection),
        });
        old != Some(self.get_selection(NEW, router))
    }

    /// Returns [`SimulationPair::find_changed_branch`] if `router` selects the same neighbor on both sides.
    fn find_changed_branch(&self, router: RouterId) -> Option<(usize, ArcId)> {
        let (tables, old) = ([self.tables[OLD]?, self.tables[NEW]?], self.pair.match_router(NEW, router)?);
        let (ids, selections) =
            ([Some(old), Some(router)], [self.get_selection(OLD, old), self.get_selection(NEW, router)]);
        self.pair.classify_change(ids, selections).is_none().then_some(())?;
        self.pair.find_changed_branch(&self.pair.list_branch_arcs(tables, ids))
    }

    fn find_discard_side(&self, router: RouterId) -> Option<usize> {
        let ids = [self.pair.match_router(NEW, router)?, router];
        let [old, new] = [OLD, NEW].map(|side| self.tables[side].is_some_and(|table| table.is_discarding(ids[side])));
        (old != new && !self.has_changed(router)).then_some(if new { NEW } else { OLD })
    }

    /// Each step continues at the changed router that is nearest to the origin.
    fn trace_change(&self, router: RouterId) -> ChangeTrace {
        let discard_side = self.find_discard_side(router);
        let branch = self.find_changed_branch(router).filter(|_| discard_side.is_none());
        let (mut visited, mut steps, mut next) = (Vec::new(), Vec::new(), Some(router));
        while let Some(router) = next.filter(|_| steps.len() < MAX_STEP_COUNT) {
            visited.push(router);
            let routers = [self.pair.match_router(NEW, router), Some(router)];
            let paths = [OLD, NEW].map(|side| {
                Path::trace(self.pair.networks[side], routers[side]?, |router| match branch {
                    Some((branch_side, arc)) if branch_side == side && Some(router) == routers[side] => {
                        Selection::Learned(arc)
                    }
                    _ => self.tables[side].map_or(Selection::Prohibited, |table| table.routes().get_selection(router)),
                })
            });
            let list_routers = |side: usize| {
                paths[side].iter().flat_map(move |path| path.list_routers(self.pair.networks[side]).rev())
            };
            let old_routers = list_routers(OLD).filter_map(|router| self.pair.match_router(OLD, router));
            next = old_routers
                .chain(list_routers(NEW))
                .find(|router| branch.is_none() && self.has_changed(*router) && !visited.contains(router));
            steps.push(paths);
        }
        let has_sessions = self.pair.networks.iter().any(|network| network.has_sessions_file());
        let packet_paths = has_sessions.then(|| self.trace_packet_paths(router));
        ChangeTrace {
            prefix: self.prefix,
            steps,
            discard_side,
            packet_paths,
            branch_side: branch.map(|(side, _)| side),
        }
    }
}
