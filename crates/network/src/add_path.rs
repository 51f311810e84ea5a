//! Add-path: routers pass on every route that the rules of reflection permit.
//!
//! What a router hears then depends on no selection, so BGP settles at once. If each router hears every exit that the IGP
//! connects it to, the routes are those of a full mesh. Otherwise each session offers its receiver the best route that this
//! hears over any. See `journal/overlay.md`.

use crate::{
    ArcId, Bindings, BoundOverlay, DestinationId, ExitTree, Igp, Network, OriginContext, ReceiveContext, RouterId,
    SessionRole,
};
use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use itertools::Itertools;
use metaroute_policy::{ComponentValue, Program, Prohibition, Weight};
use std::cmp::Ordering;

/// Which routers hear the routes that enter at which others. The relation is symmetric.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Visibility {
    /// By router: an index into `heard`. Routers with the same sessions share one.
    groups: Vec<usize>,
    heard: Vec<FixedBitSet>,
    /// Whether each router hears all that the IGP connects it to.
    pub(crate) is_complete: bool,
}

impl Visibility {
    pub(crate) fn new(network: &Network, igp: &Igp) -> Self {
        let list_sessions = |router| {
            let arcs = network.get_incoming_arcs(router).iter();
            let sessions = arcs.filter_map(|&arc| Some((network.get_sender(arc), network.find_session_role(arc)?)));
            sessions.filter(|&(neighbor, _)| igp.get_partition(neighbor) == igp.get_partition(router)).collect_vec()
        };
        let sessions = network.list_routers().map(list_sessions).collect_vec();
        let (mut indexes, mut heard) = (HashMap::default(), Vec::new());
        let find_group = |own| {
            *indexes.entry(own).or_insert_with(|| {
                heard.push(flood_route(&sessions, own));
                heard.len() - 1
            })
        };
        let groups = sessions.iter().map(Vec::as_slice).map(find_group).collect_vec();
        let sizes = network.list_routers().counts_by(|router| igp.get_partition(router));
        let counts = heard.iter().map(|routers| routers.count_ones(..)).collect_vec();
        let is_complete = network.list_routers().zip(&groups).all(|(router, &group)| {
            counts[group] + usize::from(!heard[group].contains(router.index())) == sizes[&igp.get_partition(router)]
        });
        Self { groups, heard, is_complete }
    }

    pub(crate) fn hears(&self, router: RouterId, exit: RouterId) -> bool {
        router == exit || self.heard[self.groups[router.index()]].contains(exit.index())
    }
}

/// Returns the routers that receive a route which is sent on `first_sessions`. Each session has what the neighbor is to the router.
fn flood_route(sessions: &[Vec<(RouterId, SessionRole)>], first_sessions: &[(RouterId, SessionRole)]) -> FixedBitSet {
    let [mut reached, mut reached_from_client] = [(); 2].map(|()| FixedBitSet::with_capacity(sessions.len()));
    let mut pending = first_sessions.to_vec();
    while let Some((router, role)) = pending.pop() {
        let (is_from_client, was_reached) = (role == SessionRole::Reflector, reached.put(router.index()));
        if is_from_client && !reached_from_client.put(router.index()) || !was_reached {
            pending.extend(
                sessions[router.index()].iter().filter(|&&(_, role)| is_from_client || role == SessionRole::Client),
            );
        }
    }
    reached
}

/// A route that an internal router originates or receives from an external one.
struct EnteringRoute {
    exit: RouterId,
    /// After `within`, which clears the MED.
    weight: Weight,
    /// For a received route under `within`: its weight with the MED.
    received_weight: Option<Weight>,
}

/// The routes to one destination that the routers hear over iBGP.
pub struct HeardRoutes<'a> {
    program: &'a Program,
    bound: &'a BoundOverlay,
    visibility: &'a Visibility,
    /// In tie-break order.
    routes: Vec<EnteringRoute>,
    /// Lists of the routes that are best before the IGP distance: the index of each, and the tree of its exit.
    finalists: Vec<Vec<(usize, &'a ExitTree)>>,
    /// Indexes into `finalists`, by whether each route is heard, and by group for the routers that are no exit.
    indexes_by_routes: HashMap<Vec<bool>, usize>,
    indexes_by_group: Vec<Option<usize>>,
}

impl<'a> HeardRoutes<'a> {
    /// Returns `None` unless [`Bindings::find_add_path_overlay`] has an overlay. `extend` is [`Program::extend`], or an equivalent.
    pub fn new(
        network: &Network,
        (program, bindings): (&'a Program, &'a Bindings),
        destination: DestinationId,
        extend: impl Fn(&Weight, &ReceiveContext) -> Result<Weight, Prohibition>,
    ) -> Option<Self> {
        let (bound, prefix) = (bindings.find_add_path_overlay()?, network.get_prefix(destination));
        let originations = network.get_originations(destination).iter();
        let originations =
            originations.filter(|own| !bound.is_external(own.router) && network.is_router_live(own.router));
        let originated = originations.filter_map(|&origination| {
            let weight = program.originate(&OriginContext { program, bindings, origination, prefix }).ok()?;
            Some(EnteringRoute { exit: origination.router, weight, received_weight: None })
        });
        let convert_received = |(arc, mut weight): (ArcId, Weight)| {
            let received_weight = bound.overlay.within.map(|within| {
                let with_med = weight.clone();
                weight.0[within.med] = program.components[within.med].get_best_value();
                with_med
            });
            EnteringRoute { exit: network.get_receiver(arc), weight, received_weight }
        };
        let received = network.list_received_routes((program, bindings), destination, extend);
        let routes =
            originated.chain(received.into_iter().map(convert_received)).sorted_by_key(|route| route.exit).collect();
        let (visibility, (finalists, indexes_by_routes)) = (bound.visibility.as_ref()?, Default::default());
        let indexes_by_group = vec![None; visibility.heard.len()];
        Some(Self { program, bound, visibility, routes, finalists, indexes_by_routes, indexes_by_group })
    }

    /// Yields the weight of each route at its exit.
    pub fn list_weights(&self) -> impl Iterator<Item = &Weight> {
        self.routes.iter().map(|route| &route.weight)
    }

    /// Yields the index in [`Self::list_weights`], the exit and the distance of the best routes that `router` hears from other
    /// exits, in tie-break order. It may omit those that lose to one of its own.
    #[inline]
    pub fn list_best(&mut self, router: RouterId) -> impl Iterator<Item = (usize, RouterId, u32)> {
        let group = self.visibility.groups[router.index()];
        let is_exit = self.routes.binary_search_by_key(&router, |route| route.exit).is_ok();
        let index = self.indexes_by_group[group].filter(|_| !is_exit).unwrap_or_else(|| self.load_finalists(router));
        if !is_exit {
            self.indexes_by_group[group] = Some(index);
        }
        let (finalists, routes) = (&self.finalists[index], &self.routes);
        // Only the exit itself is at distance 0.
        let measure_route = move |&(index, tree): &(usize, &ExitTree)| {
            Some((index, tree.get_distance(router).filter(|&distance| distance > 0)?))
        };
        let nearest = finalists.iter().filter_map(measure_route).map(|(_, distance)| distance).min();
        let best = finalists.iter().filter_map(measure_route).filter(move |&(_, distance)| Some(distance) == nearest);
        best.map(|(index, distance)| (index, routes[index].exit, distance))
    }

    /// Returns the index in `finalists` for `router`.
    fn load_finalists(&mut self, router: RouterId) -> usize {
        let is_heard = self.routes.iter().map(|route| self.visibility.hears(router, route.exit)).collect_vec();
        if let Some(&index) = self.indexes_by_routes.get(&is_heard) {
            return index;
        }
        self.finalists.push(self.list_finalists(&is_heard));
        self.indexes_by_routes.insert(is_heard, self.finalists.len() - 1);
        self.finalists.len() - 1
    }

    fn list_finalists(&self, is_heard: &[bool]) -> Vec<(usize, &'a ExitTree)> {
        let heard = self.routes.iter().enumerate().filter(|&(index, _)| is_heard[index]);
        let is_eliminated = |route: &EnteringRoute| {
            let Some((within, loser)) = self.bound.overlay.within.zip(route.received_weight.as_ref()) else {
                return false;
            };
            let mut rivals = heard.clone().filter_map(|(_, other)| other.received_weight.as_ref());
            rivals.any(|winner| within.eliminates(self.program, winner, loser))
        };
        let remaining = heard.clone().filter(|(_, route)| !is_eliminated(route));
        let best = remaining.min_set_by(|left, right| self.compare_attributes(&left.1.weight, &right.1.weight));
        best.into_iter().map(|(index, route)| (index, &**self.bound.igp.load_tree(route.exit))).collect()
    }

    /// Compares the components that are equal at all routers.
    fn compare_attributes(&self, left: &Weight, right: &Weight) -> Ordering {
        let components = self.program.components[..self.bound.overlay.session_count()].iter().enumerate();
        components
            .fold(Ordering::Equal, |ordering, (id, own)| ordering.then(own.compare_values(&left.0[id], &right.0[id])))
    }

    /// Returns the route that a session offers to `router`, given the `extended` route of its sender. It ranks worse than the
    /// sender's. If that is not possible, another session offers it.
    pub(crate) fn replace_route(&mut self, router: RouterId, extended: &Weight) -> Option<Weight> {
        let (index, _, distance) = self.list_best(router).next()?;
        let overlay = &self.bound.overlay;
        let mut weight = self.routes[index].weight.clone();
        weight.0[overlay.session_count()] = extended.0[overlay.session_count()].clone();
        weight.0[overlay.distance] = ComponentValue::Scalar(distance.into());
        self.compare_attributes(extended, &weight).is_le().then_some(weight)
    }
}
