//! Extracts a dispute wheel from an oscillation, as in Griffin, Shepherd and Wilfong's proof that one exists.

use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools;
use metaroute_network::{RouterId, SessionRole};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::protocol::Protocol;
use crate::route::{Route, RouteEntry};
use crate::rules::Rules;

/// A cycle of *pivot* routers, each of which prefers a route through the next pivot to its own direct route.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DisputeWheel {
    pub prefix: String,
    /// The pivots and the relays between them, each followed by its next hop along the rim.
    pub routers: Vec<String>,
    /// The competing routes of each of `routers`.
    pub rim: Vec<RimRouter>,
    /// The number of rounds after which the state of the protocol repeats.
    pub period: u64,
}

/// Two routes between which a router on the rim alternates.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RimRouter {
    pub router: String,
    /// False for a relay, which carries the next pivot's route along the rim.
    pub is_pivot: bool,
    pub preferred: RimRoute,
    /// `None` if the prefix is prohibited whenever `preferred` is unavailable.
    pub alternative: Option<RimRoute>,
}

/// A route of a [`RimRouter`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RimRoute {
    /// From the router to the origin.
    pub path: Vec<String>,
    pub weight: String,
}

/// The distinct selections of each oscillating router during one period, best first.
struct Cycle(BTreeMap<RouterId, Vec<RouteEntry>>);

impl Cycle {
    fn record_period(protocol: &mut Protocol, period: u64) -> Self {
        let mut selections = BTreeMap::<_, Vec<RouteEntry>>::new();
        for _ in 0..period {
            protocol.run_round(|router, route| {
                let routes = selections.entry(router).or_default();
                if !routes.contains(route) {
                    routes.push(route.clone());
                }
            });
        }
        selections.retain(|_, routes| routes.len() > 1);
        for routes in selections.values_mut() {
            routes.sort_by(|left, right| match (left, right) {
                (Some(left), Some(right)) => protocol.rules.compare_routes(left, right),
                _ => left.is_none().cmp(&right.is_none()),
            });
        }
        Self(selections)
    }

    fn get_best_route(&self, router: RouterId) -> &Route {
        self.0[&router][0].as_deref().expect("the first of two distinct selections is a route")
    }

    /// The last oscillating router on the best path of `router`. The rest of that path is stable, so it is always
    /// available to that router, which therefore ranks it below all its other selections.
    fn find_next_pivot(&self, router: RouterId) -> RouterId {
        let routers = self.get_best_route(router).iterate_path().map(|route| route.router);
        routers.filter(|router| self.0.contains_key(router)).last().unwrap_or(router)
    }

    /// Follows `find_next_pivot` into a cycle, and returns it from its lowest router on.
    fn list_pivots(&self) -> Vec<RouterId> {
        let mut pivot = *self.0.keys().next().expect("some router changes its selection in an oscillation");
        let mut pivots = Vec::new();
        while !pivots.contains(&pivot) {
            pivots.push(pivot);
            pivot = self.find_next_pivot(pivot);
        }
        let mut pivots = pivots.into_iter().skip_while(|&visited| visited != pivot).collect_vec();
        let lowest_index = pivots.iter().position_min().unwrap_or(0);
        pivots.rotate_left(lowest_index);
        pivots
    }

    /// Pairs a route along the rim with the best selection of its router, or with the worst if it is the best itself.
    fn describe_router(&self, rules: &Rules, rim_route: &Route, is_pivot: bool) -> RimRouter {
        let get_name = |route: &Route| rules.network.get_router_name(route.router).to_owned();
        let describe_route = |route: &Route| RimRoute {
            path: route.iterate_path().map(get_name).collect(),
            weight: rules.format_weight(route),
        };
        let best = self.get_best_route(rim_route.router);
        let worst = self.0[&rim_route.router].last().and_then(Option::as_deref);
        let alternative = if best == rim_route { worst } else { Some(rim_route) };
        RimRouter {
            router: get_name(best),
            is_pivot,
            preferred: describe_route(best),
            alternative: alternative.map(describe_route),
        }
    }
}

impl DisputeWheel {
    /// Runs `protocol`, whose state repeats every `period` rounds, through one more period.
    pub(crate) fn from_oscillation(protocol: &mut Protocol, period: u64) -> Self {
        let cycle = Cycle::record_period(protocol, period);
        let (rules, pivots) = (&protocol.rules, cycle.list_pivots());
        let segments = pivots.iter().circular_tuple_windows().flat_map(|(&pivot, &next_pivot)| {
            cycle.get_best_route(pivot).iterate_path().take_while(move |route| route.router != next_pivot)
        });
        let is_reflector = |&router: &RouterId| {
            let mut arcs = rules.network.get_incoming_arcs(router).iter();
            arcs.any(|&arc| rules.network.find_session_role(arc) == Some(SessionRole::Client))
        };
        let rim = match rules.find_partial_order() {
            // The route that drives a router from its choice need not be one that it selects, so there are no pivots.
            Some(_) => cycle
                .0
                .keys()
                .filter(|router| is_reflector(router))
                .map(|&router| cycle.describe_router(rules, cycle.get_best_route(router), false))
                .collect_vec(),
            None => (segments.unique_by(|route| route.router))
                .map(|route| cycle.describe_router(rules, route, pivots.contains(&route.router)))
                .collect_vec(),
        };
        let routers = rim.iter().map(|entry| entry.router.clone()).collect();
        Self { prefix: rules.network.get_prefix(rules.destination).to_string(), routers, rim, period }
    }
}

impl fmt::Display for RimRoute {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}  ({})", self.path.join(" "), self.weight)
    }
}

impl fmt::Display for DisputeWheel {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let interval = if self.period == 1 { "round".to_owned() } else { format!("{} rounds", self.period) };
        writeln!(formatter, "{} oscillates: its routes repeat every {interval}.", self.prefix)?;
        let (rule, other_role) = match self.rim.iter().any(|entry| entry.is_pivot) {
            true => ("each pivot prefers its route through the next pivot", "relay"),
            false => ("a MED eliminates a route at one, which changes what the other advertises", "reflector"),
        };
        write!(formatter, "Dispute wheel of {} routers; {rule}:", self.rim.len())?;
        for RimRouter { router, is_pivot, preferred, alternative } in &self.rim {
            let role = if *is_pivot { "pivot" } else { other_role };
            let alternative = alternative.as_ref().map_or("prohibited".to_owned(), RimRoute::to_string);
            write!(formatter, "\n  {router} ({role})\n    prefers {preferred}\n    to      {alternative}")?;
        }
        Ok(())
    }
}
