//! Verdicts and sweeps under `overlay`, against BGP's decision process.

use crate::support::{create_dry_run, run_change, run_job};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_network::{Network, RouterId};
use metaroute_testing::{OverlayCase, for_each_seed, list_next_hops, list_reached_routers};
use std::collections::BTreeMap;
use std::sync::Arc;

const ASSERTIONS: &str = "reachable\norigin name=x0,r0,r1,r2\navoid name=r1";

#[derive(Clone, Copy, PartialEq)]
struct Outcome {
    /// By line of [`ASSERTIONS`].
    violations: [bool; 3],
    is_looping: bool,
    /// Whether the packets leave a route to their destination for a covering one.
    is_detour: bool,
}

/// Returns the outcome of the packets of each live router.
fn list_outcomes(case: &OverlayCase, network: &Network) -> BTreeMap<(IpNet, String), Outcome> {
    let mut outcomes = BTreeMap::new();
    for destination in network.list_destinations() {
        let (routes, matches) = (case.solve_bgp(network, destination), case.solve_forwarding(network, destination));
        let has_name = |router, names: &[&str]| names.contains(&network.get_router_name(router));
        let has_route = |router: &RouterId| routes[router.index()].is_some();
        let mut next_hops = list_next_hops(network, &matches);
        let reached = network.list_routers().map(|router| list_reached_routers(&next_hops, router)).collect_vec();
        let on_cycles = network.list_routers().filter(|router| reached[router.index()].contains(router)).collect_vec();
        // Packets are followed up to the first router on a loop, or between two.
        let is_on_loop = |router: &RouterId| {
            on_cycles.iter().any(|other| reached[other.index()].contains(router))
                && on_cycles.iter().any(|other| reached[router.index()].contains(other))
        };
        network.list_routers().filter(is_on_loop).for_each(|router| next_hops[router.index()].clear());
        let has_next_hop = |router: &RouterId| !next_hops[router.index()].is_empty();
        for router in network.list_routers().filter(|&id| network.is_router_live(id)) {
            let later = list_reached_routers(&next_hops, router);
            let ends = later.iter().copied().chain([router]).filter(|id| !has_next_hop(id)).collect_vec();
            let is_matched = |end: &RouterId| !is_on_loop(end) && matches[end.index()].is_some();
            let is_discard = |end: &RouterId| matches[end.index()].as_ref().is_some_and(|route| route.is_discard);
            let violations = [
                !ends.iter().all(|end| is_matched(end) && has_route(end) && !is_discard(end)),
                ends.iter().any(|end| is_matched(end) && !has_name(*end, &["x0", "r0", "r1", "r2"])),
                later.iter().any(|other| has_name(*other, &["r1"]) && has_next_hop(other)),
            ];
            let is_looping = ends.iter().any(is_on_loop);
            let is_detour = has_route(&router) && later.iter().any(|id| !has_route(id) && has_next_hop(id));
            let key = (network.get_prefix(destination), network.get_router_name(router).to_owned());
            outcomes.insert(key, Outcome { violations, is_looping, is_detour });
        }
    }
    outcomes
}

#[test]
fn verdict_counts_the_packets_that_a_change_drops_loops_or_sends_along_covering_routes() {
    let (mut loop_count, mut detour_count) = (0, 0);
    for_each_seed(400, |seed| {
        let mut case = OverlayCase::new(seed);
        let (old_policy, old_network) = (Arc::new(case.policy.sources.clone()), case.network.clone());
        let old_outcomes = list_outcomes(&case, &old_network);
        (0..12).for_each(|_| case.apply_random_change());
        let network = case.network.without_events();
        let outcomes = list_outcomes(&case, &network);
        let job = create_dry_run(&Arc::new(case.policy.sources.clone()), Some(&old_policy), "", ASSERTIONS);
        let report = run_change([&old_network, &network], &job, 1 + seed as u32 % 3);

        for (index, result) in report.assertions.iter().enumerate() {
            let expected_count = outcomes.values().filter(|outcome| outcome.violations[index]).count();
            assert_eq!(result.violation_count, expected_count as u64, "{}", result.text);
        }
        assert_eq!(report.assertions.len(), 3);
        let is_new_loop = |&(key, outcome): &(_, &Outcome)| {
            outcome.is_looping && old_outcomes.get(key).is_some_and(|old| !old.violations[0])
        };
        let expected_count = outcomes.iter().filter(is_new_loop).count() as u64;
        let count_findings = |kind| {
            report.findings.iter().filter(|finding| finding.kind == kind).map(|finding| finding.count).sum::<u64>()
        };
        // A router that has also lost its route counts as a loss. One that delivered on only some branches may count too.
        let found_count = count_findings(FindingKind::Loop);
        assert!(expected_count <= found_count + count_findings(FindingKind::Loss));
        assert!(found_count <= expected_count || case.policy.program.multipath.is_some());
        let has_loop = outcomes.values().any(|outcome| outcome.is_looping);
        assert_eq!(report.warnings.iter().any(|warning| warning.contains("forwarding loop")), has_loop);
        loop_count += found_count;
        detour_count += outcomes.values().filter(|outcome| outcome.is_detour).count();
    });
    assert!(loop_count > 10 && detour_count > 100, "{loop_count} {detour_count}");
}

#[test]
fn sweep_counts_the_packets_that_the_loss_of_each_router_stops() {
    let mut stopped_count = 0;
    for_each_seed(100, |seed| {
        let case = OverlayCase::new(seed);
        let (network, intact) = (&case.network, list_outcomes(&case, &case.network));
        let query = SweepQuery { kinds: vec![FailureKind::Router], ..SweepQuery::default() };
        let task = Task::Sweep {
            worst_pairs: None,
            query,
            base: None,
            assertions: Assertions::parse("intent.txt", ASSERTIONS).unwrap(),
        };
        let job = Job { policy: Arc::new(case.policy.sources.clone()), task };
        let JobReport::Sweep(report) = run_job(network, &job, 2).unwrap() else { panic!("the job is a sweep") };
        for (router, index) in network.list_routers().cartesian_product(0..3) {
            let outcomes = list_outcomes(&case, &network.with_failures(&[], &[router]));
            let stopped =
                outcomes.iter().filter(|&(key, outcome)| outcome.violations[index] && !intact[key].violations[index]);
            let (name, expected_count) = (network.get_router_name(router), stopped.count() as u64);
            let failures = report.failures.iter().filter(|failure| failure.name == name);
            let broken =
                failures.flat_map(|failure| &failure.broken_assertions).filter(|own| own.line == 1 + index as u32);
            assert_eq!(broken.map(|result| result.violation_count).sum::<u64>(), expected_count, "{name} {index}");
            stopped_count += expected_count;
        }
    });
    assert!(stopped_count > 1000, "{stopped_count}");
}
