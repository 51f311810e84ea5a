//! `overlay`, against the reference evaluator and against BGP's decision process.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use metaroute_engine::{ClassId, Failure, FailureSweeper, Selection, ShardId, Simulation};
use metaroute_network::DestinationId;
use metaroute_testing::{Oracle, OverlayCase, for_each_seed, list_next_hops, list_pairs, list_reached_routers};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::shard_driver::ShardDriver;
use crate::{apply_model, converge_simulation, create_model, derive_model};

/// Returns the number of routers on a loop, and of those whose packets reach a router without the route.
fn assert_packet_paths(case: &OverlayCase, simulation: &Simulation, destination: DestinationId) -> [usize; 2] {
    let (network, routes) = (&case.network, case.solve_bgp(&case.network, destination));
    let next_hops = list_next_hops(network, &routes);
    let (table, mut counts) = (simulation.find_table(destination).unwrap(), [0; 2]);
    for router in network.list_routers() {
        let context = format!("{} {}", network.get_router_name(router), network.get_prefix(destination));
        assert_eq!(table.get_selection(router) != Selection::Prohibited, routes[router.index()].is_some(), "{context}");
        let Some(route) = &routes[router.index()] else { continue };
        let selected = if let Selection::Learned(arc) = table.get_selection(router) { Some(arc) } else { None };
        let max_link_count = case.policy.program.multipath.map(|multipath| multipath.max_link_count);
        let arcs = selected.into_iter().chain(table.list_ties_at(router)).take(max_link_count.unwrap_or(usize::MAX));
        assert_eq!((&arcs.collect_vec(), table.is_discarding(router)), (&route.arcs, route.is_discard), "{context}");
        let used_arcs = route.arcs.iter().copied().filter(|_| !route.is_discard).take(max_link_count.unwrap_or(1));
        assert!(simulation.get_fib_entry(router, destination).list_arcs().eq(used_arcs), "{context}");
        let reached = list_reached_routers(&next_hops, router);
        let failures = [reached.contains(&router), reached.iter().any(|other| routes[other.index()].is_none())];
        assert!(
            failures == [false; 2] || reached.iter().any(|router| table.deflections().contains(router)),
            "{context}"
        );
        counts = [0, 1].map(|index| counts[index] + usize::from(failures[index]));
    }
    counts
}

fn assert_routes(case: &OverlayCase, simulation: &Simulation) {
    let oracle = Oracle::solve(&case.policy.program, &case.network);
    oracle.assert_ranks_rise(&case.policy.program);
    oracle.assert_selections(|router, destination| simulation.get_selection(router, destination));
    oracle.assert_totals(simulation.totals());
}

#[test]
fn routes_and_packets_follow_events_and_edits() {
    let (mut loop_count, mut drop_count) = (0, 0);
    for_each_seed(400, |seed| {
        let mut case = OverlayCase::new(seed);
        let mut simulation = converge_simulation(&case.policy, &case.network);
        for _ in 0..8 {
            assert_routes(&case, &simulation);
            for destination in case.network.list_destinations() {
                let [loops, drops] = assert_packet_paths(&case, &simulation, destination);
                (loop_count, drop_count) = (loop_count + loops, drop_count + drops);
            }
            case.apply_random_change();
            simulation = apply_model(&simulation, derive_model(&simulation, &case.policy, &case.network));
        }
    });
    assert!(loop_count > 100 && drop_count > 100, "{loop_count} {drop_count}");
}

#[test]
fn failure_off_the_paths_to_an_exit_keeps_the_tables() {
    let policy = "let outer = distance(max = 1) { originate 0  extend keep }
        policy test = overlay(outer, over = distance(max = 9) { originate 0  extend add 1 }, prefer = fewest_reflections)";
    let files = metaroute_network::NetworkFiles::<String> {
        routers: "name\na\nb\nc".into(),
        links: "router,neighbor\na,b\nb,c\na,c".into(),
        destinations: "prefix,router\n10.0.0.0/8,a\n11.0.0.0/8,b".into(),
        demands: None,
        sessions: Some("router,neighbor,role\na,b,client\na,c,client".into()),
    };
    let (policy, mut network) = (Arc::new(metaroute_testing::compile_policy(policy)), files.parse().unwrap());
    let before = converge_simulation(&policy, &network);
    let old_tables = network.list_destinations().map(|id| before.find_table(id).unwrap()).collect_vec();
    network.apply(&"link-down b c".parse().unwrap()).unwrap();
    let after = apply_model(&before, derive_model(&before, &policy, &network));
    let is_shared =
        network.list_destinations().map(|id| Arc::ptr_eq(old_tables[id.index()], after.find_table(id).unwrap()));
    assert_eq!(is_shared.collect_vec(), [true, false]);
}

#[test]
fn shards_follow_events_edits_and_lost_peers() {
    for_each_seed(300, |seed| {
        let mut case = OverlayCase::new(seed);
        let worker_count = case.rng.random_range(2..=4);
        let mut driver = ShardDriver::new(create_model(&case.policy, &case.network), Arc::default(), worker_count);
        driver.cost_factors = vec![0, 0, 1];
        for _ in 0..8 {
            driver.place_routers_by_name();
            driver.assert_convergence(&mut case.rng);
            match case.rng.random_range(0..8) {
                0 => driver.cuts.extend([[0, 1].map(ShardId)]),
                1 => driver.cuts.clear(),
                2 => driver.cuts.extend((1..worker_count).map(|peer| [0, peer].map(ShardId))),
                _ => case.apply_random_change(),
            }
            driver.model = Arc::new(driver.model.derive(case.policy.clone(), case.network.clone()).unwrap());
        }
    });
}

#[test]
fn sweep_has_the_tables_of_each_failed_network() {
    for_each_seed(100, |seed| {
        let case = &mut OverlayCase::new(seed);
        case.apply_random_event();
        let (network, simulation) = (&case.network, converge_simulation(&case.policy, &case.network));
        let links = network.list_physical_links().map(|link| Failure { links: vec![link], routers: Vec::new() });
        let routers = network.list_routers().map(|router| Failure { links: Vec::new(), routers: vec![router] });
        let failures = links.chain(routers).choose_multiple(&mut case.rng, 10);
        let classes = ClassId::list_first(simulation.classes().len()).rev().collect_vec();
        let sweeper = FailureSweeper::new(&simulation, &classes, &failures.iter().collect_vec());
        for (index, failure) in failures.iter().enumerate() {
            let (mut changes, mut ties, mut discards) = (HashMap::new(), HashSet::new(), HashSet::new());
            sweeper.for_each_change(index, |router, class, selection| _ = changes.insert((router, class), selection));
            sweeper.for_each_tie_change(index, |arc, class| _ = ties.insert((arc, class)));
            sweeper.for_each_discard_change(index, |router, class| _ = discards.insert((router, class)));
            let failed = converge_simulation(&case.policy, &network.with_failures(&failure.links, &failure.routers));
            for (router, destination) in list_pairs(network) {
                let (class, expected) =
                    (simulation.get_class(destination).unwrap(), failed.find_table(destination).unwrap());
                let intact = simulation.get_table(class);
                let selection = changes.get(&(router, class)).copied().unwrap_or(intact.get_selection(router));
                assert_eq!(selection, expected.get_selection(router));
                assert_eq!(
                    intact.is_discarding(router) != discards.contains(&(router, class)),
                    expected.is_discarding(router)
                );
                for &arc in network.get_incoming_arcs(router) {
                    assert_eq!(intact.is_tie(arc) != ties.contains(&(arc, class)), expected.is_tie(arc));
                }
            }
        }
    });
}

#[test]
fn new_distance_of_one_client_repairs_only_its_routes() {
    let policy = "attribute link.metric: 1..9
        let igp = distance(max = 99) { originate 0  extend add link.metric }
        policy test = overlay(distance(max = 1) { originate 0  extend keep }, over = igp, prefer = fewest_reflections)";
    let list_rows = |suffix: &str| (1..50).map(|number| format!("r0,r{number},{suffix}\n")).join("");
    let files = metaroute_network::NetworkFiles {
        routers: format!("name\n{}", (0..50).map(|number| format!("r{number}")).join("\n")),
        links: format!("router,neighbor,metric\n{}", list_rows("1")),
        destinations: "prefix,router\n10.0.0.0/8,r1".to_owned(),
        demands: None,
        sessions: Some(format!("router,neighbor,role\n{}", list_rows("client"))),
    };
    let (policy, mut network) = (Arc::new(metaroute_testing::compile_policy(policy)), files.parse().unwrap());
    let before = converge_simulation(&policy, &network);
    network.apply(&"link-set r0 r7 metric=5".parse().unwrap()).unwrap();
    let after = apply_model(&before, derive_model(&before, &policy, &network));
    // Withdrawing all routes would exceed the budget, and a run from empty tables shares nothing.
    let [old, new] = [&before, &after].map(|simulation| simulation.find_table(DestinationId(0)).unwrap().routes());
    assert!(new.shares_words_with(old));
}
