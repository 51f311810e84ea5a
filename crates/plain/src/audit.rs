//! The audit of converged routes. It reads the selections alone, never the updates that routers have received.

use metaroute_engine::{Findings, ViolationKind};
use metaroute_network::RouterId;

use crate::route::{Route, RouteEntry};
use crate::rules::Rules;

pub(crate) fn audit_routes(rules: &Rules, routes: &[RouteEntry]) -> Findings {
    let network = rules.network;
    let get_hash =
        |route: &Route| route.get_arc().map_or(network.get_origin_hash(route.router), |arc| network.get_arc_hash(arc));
    let routers = RouterId::list_first(routes.len());
    Findings {
        routed_count: routes.iter().flatten().count() as u64,
        hash_sum: routes.iter().flatten().map(|route| get_hash(route)).fold(0, u64::wrapping_add),
        violations: routers.filter_map(|router| Some((router, find_violation(rules, routes, router)?))).collect(),
    }
}

/// Next hops can form a loop only if some path has one, or differs from the extension of the next hop's path.
fn find_violation(rules: &Rules, routes: &[RouteEntry], router: RouterId) -> Option<ViolationKind> {
    let get_neighbor_route = |arc| &routes[rules.network.get_sender(arc).index()];
    let route = routes[router.index()].as_deref();
    let is_extension = |arc| rules.extend_route(arc, get_neighbor_route(arc)).as_ref() == route;
    if route.is_some_and(Route::has_loop) {
        Some(ViolationKind::ForwardingLoop)
    } else if !route.and_then(Route::get_arc).is_none_or(is_extension) {
        Some(ViolationKind::WrongExtension)
    } else {
        (rules.select_route(router, get_neighbor_route).as_ref() != route).then_some(ViolationKind::NotBest)
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use metaroute_engine::Selection::{Learned, Originated};
    use metaroute_engine::ViolationKind::{ForwardingLoop, NotBest, WrongExtension};
    use metaroute_network::{ArcId, DestinationId, Network};

    use super::*;

    #[test]
    fn audit_finds_each_kind_of_corruption() {
        let policy = metaroute_testing::compile_policy("policy hops = distance(max = 9) { originate 0 extend add 1 }");
        let network =
            Network::from_csv("name\na\nb\nc", "router,neighbor\nb,a\nc,a\nc,b", "prefix,router\n10.0.0.0/8,a")
                .unwrap();
        let bindings = network.bind(&policy.program).unwrap();
        let rules = Rules::new(&policy.program, &network, &bindings, DestinationId(0));
        let stable = rules.restore_routes(&[Originated, Learned(ArcId(0)), Learned(ArcId(2))]);
        assert_eq!(audit_routes(&rules, &stable).violations, []);

        let audit_with = |router: usize, route: Option<Route>| {
            let mut routes = stable.clone();
            routes[router] = route.map(Rc::new);
            audit_routes(&rules, &routes).violations[0]
        };
        let create_detour = || rules.extend_route(ArcId(4), &stable[1]);
        let mut wrong_weight = rules.extend_route(ArcId(2), &stable[0]).unwrap();
        wrong_weight.weight = rules.originate_route(RouterId(0)).unwrap().weight.clone();
        assert_eq!(audit_with(2, None), (RouterId(2), NotBest));
        assert_eq!(audit_with(2, create_detour()), (RouterId(2), NotBest));
        assert_eq!(audit_with(2, Some(wrong_weight)), (RouterId(2), WrongExtension));
        assert_eq!(
            audit_with(0, rules.extend_route(ArcId(3), &create_detour().map(Rc::new))),
            (RouterId(0), ForwardingLoop)
        );
    }
}
