//! Comparisons, sweeps and explanations of random networks equal those of the oracle.

use super::random::Configuration;
use super::walker::*;
use super::{compare_states, explain_packet};
use crate::support::{classify_paths, run_job};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_testing::{create_rng, for_each_seed};
use rand::Rng;
use std::cmp::Reverse;

fn assert_result(result: &AssertionResult, new: &Violations, old: &Violations) {
    let added = remove_preexisting(new, old);
    let counts = (result.violation_count as usize, result.new_violation_count() as usize);
    assert_eq!(counts, (new.len(), added.len()), "{}", result.text);
    let candidates = if added.is_empty() { new.clone() } else { added };
    let expected = candidates.into_iter().min_by_key(|(_, (value, _))| Reverse(*value));
    let actual =
        result.example.clone().map(|route| ((route.prefix, route.router), (result.measured_value, route.path)));
    assert_eq!(actual, expected, "{}", result.text);
}

/// Returns the kind of change and the new path of each route that differs, those of removed routers included.
pub(super) fn list_changes([old, new]: [&Walker; 2]) -> Vec<((IpNet, String), ChangeKind, Vec<String>)> {
    let changes = old.routes.keys().merge(new.routes.keys()).dedup().filter_map(|key| {
        let [old_path, path] = [old, new].map(|side| side.routes.get(key).cloned().unwrap_or_default());
        Some((key.clone(), classify_paths(&old_path, &path)?, path))
    });
    changes.collect()
}

/// Returns whether only the change delivers the packets of a prefix that an event added. Longer prefixes are ignored.
pub(super) fn is_repaired(walkers: [&Walker; 2], (prefix, router): &(IpNet, String)) -> bool {
    walkers.map(|walker| walker.is_delivered(*prefix, router)) == [false, true]
        && walkers[0].network.without_events().find_destination(prefix).is_none()
}

/// Returns the expected `origin_changed_count` and `unreachable_count`.
fn count_delivery_changes([old, new]: [&Walker; 2]) -> [u64; 2] {
    let prefixes = [old.network.prefixes(), new.network.prefixes()].concat().into_iter().unique().collect_vec();
    let routers = new.routes.keys().map(|(_, router)| router).unique().collect_vec();
    let mut counts = [0; 2];
    for (&prefix, router) in prefixes.iter().cartesian_product(routers) {
        let Some(address) = find_address(prefix, &prefixes) else { continue };
        let [old_endpoint, endpoint] = [old, new].map(|side| side.walk_packet(address, router).pop());
        counts[0] += u64::from(old_endpoint.is_some() && endpoint.is_some() && old_endpoint != endpoint);
        counts[1] += u64::from(old.is_delivered(address, router) && !new.is_delivered(address, router));
    }
    counts
}

#[test]
fn comparison_equals_walking_every_packet() {
    for_each_seed(200, |seed| {
        let rng = &mut create_rng(seed);
        let mut configuration = Configuration::generate(rng, 28, 1 + seed as usize % 12);
        let (old_network, old_policy) = (configuration.build_network(), configuration.build_policy());
        let mut network = old_network.clone();
        configuration.edit_policy(rng);
        if rng.random() {
            configuration.edit_inventory(rng);
            network = configuration.build_network();
        }
        let (policy, slice_count) = (configuration.build_policy(), rng.random_range(1..5));
        let (old, new) = (&Walker::new(&old_network, &old_policy), &Walker::new(&network, &policy));
        let block: IpNet = "10.0.0.0/29".parse().unwrap();

        for result in compare_states(None, (&network, &policy), ASSERTIONS, &[], slice_count).assertions {
            assert_result(&result, &new.list_violations(result.line), &Violations::new());
        }

        let new = &new.with_base(old);
        let comparison =
            compare_states(Some((&old_network, &old_policy)), (&network, &policy), ASSERTIONS, &[block], slice_count);
        let changes = list_changes([old, new]).into_iter().filter(|((prefix, _), ..)| !block.contains(prefix));
        assert_eq!(comparison.assertions.len(), ASSERTIONS.lines().count());
        for result in &comparison.assertions {
            if result.line == ONLY_CHANGE_LINE {
                let violations = changes.clone().map(|(key, _, path)| (key, (None, path))).collect();
                assert_result(result, &violations, &Violations::new());
                continue;
            }
            let [old_violations, violations] =
                [new.list_base_violations(result.line), new.list_violations(result.line)];
            assert_result(result, &violations, &old_violations);
            if result.line == AVOID_LINE {
                let expected = violations
                    .keys()
                    .filter(|(prefix, router)| {
                        ![false, true]
                            .into_iter()
                            .all(|uses_base| new.has_alternative(std::slice::from_ref(router), *prefix, uses_base))
                    })
                    .count();
                assert_eq!(result.no_alternative_count as usize, expected);
            } else if result.line == VALLEY_FREE_LINE {
                assert_eq!(comparison.leaks.count, result.new_violation_count());
                assert_eq!(comparison.base_leak_count as usize, old_violations.len());
            }
        }
        let lost = changes.filter(|(key, kind, _)| {
            *kind == ChangeKind::Lost && network.find_router(&key.1).is_some() && !is_repaired([old, new], key)
        });
        assert_eq!(comparison.lost.count as usize, lost.count());
        let diff = comparison.diff.unwrap();
        assert_eq!([diff.origin_changed_count, diff.unreachable_count], count_delivery_changes([old, new]));
    });
}

#[test]
fn route_limit_equals_counting_every_route() {
    for_each_seed(200, |seed| {
        let rng = &mut create_rng(seed);
        let mut configuration = Configuration::generate(rng, 28, 1 + seed as usize % 12);
        let (old_network, old_policy) = (configuration.build_network(), configuration.build_policy());
        configuration.edit_policy(rng);
        let network =
            rng.random::<bool>().then(|| (configuration.edit_inventory(rng), configuration.build_network()).1);
        let (network, policy) = (network.unwrap_or(old_network.clone()), configuration.build_policy());
        let [old, new] = [(&old_network, &old_policy), (&network, &policy)].map(|(network, policy)| {
            let routes = Walker::new(network, policy).routes.into_iter();
            routes.filter(|(_, path)| !path.is_empty()).map(|((_, router), _)| router).counts()
        });
        let limit = new.values().max().map_or(0, |count| count.saturating_sub(rng.random_range(0..3)));
        let violations = new.iter().filter(|&(router, &count)| count > limit && router != "n00").collect_vec();
        let preexisting_count = violations.iter().filter(|&&(router, count)| old.get(router) >= Some(count)).count();
        for (base, preexisting_count) in [(Some((&old_network, &old_policy)), preexisting_count), (None, 0)] {
            let assertion = format!("max routes {limit} from name!=n00");
            let result =
                compare_states(base, (&network, &policy), &assertion, &[], rng.random_range(1..5)).assertions.remove(0);
            assert_eq!(
                [result.violation_count, result.preexisting_count],
                [violations.len() as u64, preexisting_count as u64]
            );
            assert_eq!(result.measured_value, result.router.map(|router| new[&router] as u64));
        }
    });
}

#[test]
fn sweep_equals_walking_every_packet_after_each_failure() {
    for_each_seed(10, |seed| {
        // The large cases have several blocks of classes and several slices of destinations.
        let (min_length, prefix_count) = if seed % 5 == 0 { (24, 200) } else { (28, 8) };
        let mut configuration = Configuration::generate(&mut create_rng(seed), min_length, prefix_count);
        configuration.add_named_destinations();
        let (network, policy) = (configuration.build_network(), configuration.build_policy());
        let query = SweepQuery { kinds: vec![FailureKind::Router], ..Default::default() };
        let task = Task::Sweep {
            worst_pairs: None,
            base: None,
            query,
            assertions: Assertions::parse("intent.txt", ASSERTIONS).unwrap(),
        };
        let job = Job { policy: policy.clone(), task };
        // One thread reuses its buffers for all failures.
        let [report, parallel_report] = [1, 16].map(|thread_count| {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
            match pool.install(|| run_job(&network, &job, 1 + seed as u32 % 3)).unwrap() {
                JobReport::Sweep(report) => report,
                _ => panic!("expected a sweep"),
            }
        });
        assert!(report.failures == parallel_report.failures, "the failures depend on thread_count");

        let intact = Walker::new(&network, &policy);
        let preexisting = (1..ONLY_CHANGE_LINE).map(|line| (line, intact.list_violations(line))).collect_vec();
        for name in intact.routes.keys().map(|(_, router)| router).unique() {
            let mut network = network.clone();
            network.apply(&format!("router-crash {name}").parse().unwrap()).unwrap();
            let failed = Walker::new(&network, &policy);
            let failures = report.failures.iter().filter(|failure| failure.name == *name);
            let results = failures.flat_map(|failure| &failure.broken_assertions).collect_vec();
            for (line, preexisting) in &preexisting {
                let expected = remove_preexisting(&failed.list_violations(*line), preexisting);
                match results.iter().find(|result| result.line == *line) {
                    Some(result) => assert_result(result, &expected, &Violations::new()),
                    None => assert_eq!(expected, Violations::new(), "line {line} without {name}"),
                }
            }
        }
    });
}

#[test]
fn forwarding_path_equals_walking_the_packet() {
    for_each_seed(20, |seed| {
        let configuration = Configuration::generate(&mut create_rng(seed), 28, 8);
        let (network, policy) = (configuration.build_network(), configuration.build_policy());
        let walker = Walker::new(&network, &policy);
        for ((prefix, router), route) in walker.routes.iter().step_by(5) {
            let address = find_address(*prefix, network.prefixes()).unwrap_or(prefix.addr());
            let path = walker.walk_packet(address, router);
            let explanation = explain_packet(&network, &policy, router, &prefix.to_string());
            assert_eq!((explanation.forwarding_address, &explanation.path), (address, route));
            assert_eq!(explanation.forwarding_matches.is_empty(), path.is_empty());
            assert_eq!(explanation.forwarding_outcome, walker.find_outcome(address, router));
            assert_eq!(explanation.forwarding_path, if path.is_empty() { vec![router.clone()] } else { path });
        }
    });
}
