//! Verdicts and sweeps under `overlay`, against BGP's decision process.

use crate::support::{create_dry_run, run_change, run_job};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_network::Network;
use metaroute_testing::{OverlayCase, follow_bgp_routes, for_each_seed};
use std::collections::BTreeMap;
use std::sync::Arc;

const REACHABLE: &str = "reachable from asn=64500";

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Delivered,
    NoRoute,
    Dropped,
    Looping,
}

/// Returns the outcome of the packets of each live internal router.
fn list_outcomes(case: &OverlayCase, network: &Network) -> BTreeMap<(IpNet, String), Outcome> {
    let mut outcomes = BTreeMap::new();
    for destination in network.list_destinations() {
        let routes = case.solve_bgp(network, destination);
        for router in network
            .list_routers()
            .filter(|&id| network.is_router_live(id) && network.get_router_name(id).starts_with('r'))
        {
            let path = follow_bgp_routes(network, &routes, router);
            let endpoint = path[path.len() - 1];
            let outcome = match &routes[endpoint.index()] {
                _ if !path.iter().all_unique() => Outcome::Looping,
                None if endpoint == router => Outcome::NoRoute,
                None if network.get_router_name(endpoint).starts_with('r') => Outcome::Dropped,
                _ => Outcome::Delivered,
            };
            outcomes.insert((network.get_prefix(destination), network.get_router_name(router).to_owned()), outcome);
        }
    }
    outcomes
}

#[test]
fn verdict_counts_the_packets_that_a_change_drops_or_loops() {
    let mut loop_count = 0;
    for_each_seed(300, |seed| {
        let mut case = OverlayCase::new(seed);
        let (old_policy, old_network) = (Arc::new(case.policy.sources.clone()), case.network.clone());
        let old_outcomes = list_outcomes(&case, &old_network);
        (0..12).for_each(|_| case.apply_random_change());
        let network = case.network.without_events();
        let outcomes = list_outcomes(&case, &network);
        let job = create_dry_run(&Arc::new(case.policy.sources.clone()), Some(&old_policy), "", REACHABLE);
        let report = run_change([&old_network, &network], &job, 1 + seed as u32 % 3);

        let violations = outcomes.iter().filter(|&(_, &outcome)| outcome != Outcome::Delivered);
        assert_eq!(report.assertions[0].violation_count, violations.clone().count() as u64);
        let is_new_loop = |&(key, &outcome): &(_, &Outcome)| {
            outcome == Outcome::Looping && old_outcomes.get(key) == Some(&Outcome::Delivered)
        };
        let expected_count = violations.filter(is_new_loop).count() as u64;
        // The finding also counts the external routers that send into a loop.
        let finding = report.findings.iter().find(|finding| finding.kind == FindingKind::Loop);
        assert!(finding.map_or(0, |finding| finding.count) >= expected_count);
        let has_loop = outcomes.values().contains(&Outcome::Looping);
        assert!(finding.is_none() || has_loop);
        assert_eq!(report.warnings.iter().any(|warning| warning.contains("forwarding loop")), has_loop);
        loop_count += expected_count;
    });
    assert!(loop_count > 10, "{loop_count}");
}

#[test]
fn sweep_counts_the_packets_that_the_loss_of_each_router_stops() {
    let mut stopped_count = 0;
    for_each_seed(100, |seed| {
        let case = OverlayCase::new(seed);
        let (network, intact) = (&case.network, list_outcomes(&case, &case.network));
        let query = SweepQuery { kinds: vec![FailureKind::Router], ..SweepQuery::default() };
        let task = Task::Sweep { query, base: None, assertions: Assertions::parse("intent.txt", REACHABLE).unwrap() };
        let job = Job { policy: Arc::new(case.policy.sources.clone()), task };
        let JobReport::Sweep(report) = run_job(network, &job, 2).unwrap() else { panic!("the job is a sweep") };
        for router in network.list_routers() {
            let outcomes = list_outcomes(&case, &network.with_failures(&[], &[router]));
            let stopped = outcomes
                .iter()
                .filter(|&(key, &outcome)| outcome != Outcome::Delivered && intact[key] == Outcome::Delivered);
            let (name, expected_count) = (network.get_router_name(router), stopped.count() as u64);
            let broken = report
                .failures
                .iter()
                .filter(|failure| failure.name == name)
                .flat_map(|failure| &failure.broken_assertions);
            assert_eq!(broken.map(|result| result.violation_count).sum::<u64>(), expected_count, "{name}");
            stopped_count += expected_count;
        }
    });
    assert!(stopped_count > 1000, "{stopped_count}");
}
