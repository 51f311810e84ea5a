//! `FailureSweeper` against solving each failure alone.

use std::collections::{HashMap, HashSet};

use metaroute_engine::{ClassId, Failure, FailureSweeper, Selection};
use metaroute_network::{ArcId, Event, LinkId, RouterId};
use metaroute_testing::{Oracle, RandomCase, for_each_seed};
use rand::Rng;

use crate::converge_simulation;

/// May repeat a link or router, and may name one that is already down.
fn generate_failure(case: &mut RandomCase) -> Failure {
    let (link_count, router_count) =
        [(1, 0), (1, 0), (0, 1), (2, 0), (2, 0), (3, 0), (2, 2)][case.rng.random_range(0..7)];
    let mut choose_ids =
        |count, bound: usize| (0..count).map(|_| case.rng.random_range(0..bound as u32)).collect::<Vec<_>>();
    Failure {
        links: choose_ids(link_count, case.network.link_count()).into_iter().map(LinkId).collect(),
        routers: choose_ids(router_count, case.network.router_count()).into_iter().map(RouterId).collect(),
    }
}

fn solve_failure(case: &RandomCase, failure: &Failure) -> Oracle {
    let mut network = case.network.clone();
    for &router in &failure.routers {
        network.apply(&Event::RouterCrash { router: network.get_router_name(router).to_owned() }).unwrap();
    }
    Oracle::solve_subgraph(&case.policy.program, &network, |arc| !failure.links.contains(&arc.link()))
}

#[test]
fn each_outcome_matches_the_oracle() {
    check_random_failures(|_| ());
}

#[test]
fn each_outcome_with_multipath_matches_the_oracle() {
    check_random_failures(RandomCase::add_multipath);
}

#[test]
fn each_outcome_with_route_rules_matches_the_oracle() {
    check_random_failures(RandomCase::add_route_rules);
}

fn check_random_failures(prepare_case: impl Fn(&mut RandomCase)) {
    for_each_seed(250, |seed| {
        let mut case = RandomCase::new(seed);
        prepare_case(&mut case);
        case.apply_random_events();
        let failures: Vec<_> = (0..12).map(|_| generate_failure(&mut case)).collect();
        let oracles: Vec<_> = failures.iter().map(|failure| solve_failure(&case, failure)).collect();
        let simulation = converge_simulation(&case.policy, &case.network);

        let classes: Vec<_> = ClassId::list_first(simulation.classes().len()).rev().collect();
        let sweeper = FailureSweeper::new(&simulation, &classes, &Vec::from_iter(&failures));
        let watched = [(); 2].map(|()| RouterId(case.rng.random_range(0..case.network.router_count() as u32)));
        let pruned = FailureSweeper::for_routers(&simulation, &classes, &Vec::from_iter(&failures), Some(&watched));
        for (index, oracle) in oracles.into_iter().enumerate() {
            let mut changes = HashMap::new();
            sweeper.for_each_change(index, |router, class, selection| {
                assert_ne!(selection, simulation.get_table(class).get_selection(router));
                assert_eq!(changes.insert((router, class), selection), None);
            });
            oracle.assert_selections(|router, destination| {
                let change = changes.get(&(router, simulation.get_class(destination).unwrap()));
                change.copied().unwrap_or_else(|| simulation.get_selection(router, destination))
            });
            let mut tie_changes = HashSet::new();
            sweeper.for_each_tie_change(index, |arc, class| assert!(tie_changes.insert((arc, class))));
            for (destination, ties) in case.network.list_destinations().zip(oracle.list_ties(&case.policy.program)) {
                let class = simulation.get_class(destination).unwrap();
                let is_tie =
                    |&arc: &ArcId| simulation.get_table(class).is_tie(arc) != tie_changes.contains(&(arc, class));
                assert_eq!(HashSet::<_>::from_iter(case.network.list_arcs().filter(is_tie)), HashSet::from_iter(ties));
            }
            let mut discard_changes = HashSet::new();
            sweeper.for_each_discard_change(index, |router, class| assert!(discard_changes.insert((router, class))));
            for (router, destination) in metaroute_testing::list_pairs(&case.network) {
                let class = simulation.get_class(destination).unwrap();
                let is_discarding =
                    simulation.get_table(class).is_discarding(router) != discard_changes.contains(&(router, class));
                assert_eq!(is_discarding, oracle.is_discarding(&case.policy.program, router, destination));
            }
            let mut pruned_changes = HashMap::new();
            pruned.for_each_change(index, |router, class, selection| {
                _ = pruned_changes.insert((router, class), selection)
            });
            let mut pruned_ties = HashSet::new();
            pruned.for_each_tie_change(index, |arc, class| _ = pruned_ties.insert((arc, class)));
            for &class in &classes {
                let (table, mut pending, mut visited) = (simulation.get_table(class), watched.to_vec(), HashSet::new());
                while let Some(router) = pending.pop() {
                    let change = changes.get(&(router, class));
                    assert_eq!(pruned_changes.get(&(router, class)), change);
                    let selection = change.copied().unwrap_or(table.get_selection(router));
                    for &arc in case.network.get_incoming_arcs(router) {
                        let is_toggled = tie_changes.contains(&(arc, class));
                        assert_eq!(pruned_ties.contains(&(arc, class)), is_toggled);
                        let is_used = selection == Selection::Learned(arc) || table.is_tie(arc) != is_toggled;
                        pending
                            .extend(Some(case.network.get_sender(arc)).filter(|&next| is_used && visited.insert(next)));
                    }
                }
            }
        }
    });
}
