use crate::assertions::{ASSERTIONS, is_violation};
use crate::support::*;
use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_network::{Network, NetworkFiles};
use metaroute_policy::Sources;
use std::sync::Arc;

/// The name of a failure without the number of a parallel link, its counts, and the count for each broken line.
type Impact = (FailureKind, String, [u64; 3], Vec<(u32, u64)>);

/// Returns the network after each single failure.
fn list_failed_networks(files: &NetworkFiles) -> Vec<(FailureKind, String, Network)> {
    let network = files.parse().unwrap();
    let crash_routers = |names: &[&str]| {
        let mut network = network.clone();
        names.iter().for_each(|name| network.apply(&format!("router-crash {name}").parse().unwrap()).unwrap());
        network
    };
    let rows = files.links.lines().collect_vec();
    let links = (1..rows.len()).map(|index| {
        let links = [&rows[..index], &rows[index + 1..]].concat().join("\n");
        (
            FailureKind::Link,
            rows[index].split(',').take(2).join(" "),
            NetworkFiles { links, ..files.clone() }.parse().unwrap(),
        )
    });
    let names = network.list_routers().map(|router| network.get_router_name(router));
    let routers = names.clone().map(|name| (FailureKind::Router, name.to_owned(), crash_routers(&[name])));
    let regions = names.into_group_map_by(|name| get_region(&network, name)).into_iter();
    let regions = regions.map(|(region, names)| (FailureKind::Region, region.to_owned(), crash_routers(&names)));
    links.chain(routers).chain(regions).collect()
}

fn simulate_failure(
    old: &Routes,
    policy: &Sources,
    intact: &Network,
    (kind, name, network): (FailureKind, String, Network),
) -> Option<Impact> {
    let new = compute_routes(&network, policy);
    let changes = new.iter().map(|(key, path)| (key, &old[key], path)).filter(|(_, old, new)| old != new).collect_vec();
    let list_changes = |kind| changes.iter().filter(move |(_, old, new)| classify_paths(old, new) == Some(kind));
    let has_live_origin = |prefix| {
        let originations = network.get_originations(network.find_destination(prefix).unwrap());
        originations.iter().any(|origination| network.is_router_live(origination.router))
    };
    let lost_with_origin = list_changes(ChangeKind::Lost).filter(|(key, ..)| !has_live_origin(&key.0));
    let counts =
        [list_changes(ChangeKind::Lost).count(), lost_with_origin.count(), list_changes(ChangeKind::Changed).count()];
    let count_violations = |line| {
        let violations = changes.iter().filter(|(key, old, new)| {
            is_violation(intact, line, key, new)
                && (!is_violation(intact, line, key, old) || (line == 5 && new.len() > old.len()))
        });
        (line, violations.count() as u64)
    };
    let violations = (1..=5).map(count_violations).filter(|&(_, count)| count > 0).collect_vec();
    (counts[0] > 0 || !violations.is_empty()).then(|| (kind, name, counts.map(|count| count as u64), violations))
}

fn run_sweep(network: &Network, policy: Arc<Sources>, kinds: Vec<FailureKind>, assertions: &str) -> SweepReport {
    let task = Task::Sweep {
        worst_pairs: None,
        base: None,
        query: SweepQuery { kinds, ..Default::default() },
        assertions: Assertions::parse("intent.txt", assertions).unwrap(),
    };
    let job = Job { policy, task };
    let report = run_job(network, &job, 1).unwrap();
    for slice_count in [2, 7] {
        assert_eq!(run_job(network, &job, slice_count).unwrap(), report);
    }
    let JobReport::Sweep(report) = report else { panic!("expected a sweep") };
    report
}

#[test]
fn sweep_equals_simulating_each_failure_alone() {
    let files = generate_files(6).files;
    let (network, failed_networks) = (files.parse().unwrap(), list_failed_networks(&files));
    for policy in [load_example("rasmark"), create_policy("delay, hops", "deny route.hops > 6")] {
        let old = compute_routes(&network, &policy);
        let expected =
            failed_networks.iter().filter_map(|failure| simulate_failure(&old, &policy, &network, failure.clone()));
        let expected = expected.sorted().collect_vec();
        assert!(expected.iter().any(|(.., violations)| !violations.is_empty()));

        let report = run_sweep(&network, policy, Vec::new(), ASSERTIONS);
        assert_eq!(report.failure_count, failed_networks.len() as u64);
        let actual = report.failures.iter().map(|failure| {
            let name = failure.name.split(" (").next().unwrap().to_owned();
            let violations =
                failure.broken_assertions.iter().map(|result| (result.line, result.violation_count)).collect_vec();
            (
                failure.kind,
                name,
                [failure.lost_count, failure.lost_with_origin_count, failure.changed_count],
                violations,
            )
        });
        itertools::assert_equal(actual.sorted(), expected);
    }
}

#[test]
fn link_sweep_skips_links_that_are_down_and_finds_the_bridges() {
    let mut network = create_triangle();
    network.apply(&"link-down a c".parse().unwrap()).unwrap();
    let report = run_sweep(&network, create_policy("delay, hops", ""), vec![FailureKind::Link], "");
    let losses = report.failures.iter().map(|failure| (failure.name.as_str(), failure.lost_count)).collect_vec();
    assert_eq!((report.failure_count, losses), (3, vec![("b c", 6), ("a b", 4), ("d a", 2)]));
    assert_eq!(report.failures[2].lost_example.as_ref().unwrap().old_path, ["d", "a", "b", "c"]);
}
