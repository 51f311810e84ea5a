//! The search for the worst pairs of failures, against simulating every pair.

use super::paths::ASSERTIONS;
use super::{ALGEBRAS, Configuration, assert_close, for_each_case};
use crate::support::run_job;
use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_engine::{Model, Simulation};
use metaroute_policy::{Policy, compile};
use metaroute_testing::{create_rng, for_each_seed};
use rand::Rng;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The ends of a link direction and its capacity, which is unique.
type LinkKey = (String, String, i64);

fn generate_configuration(seed: u64, has_discards: bool) -> Configuration {
    let rng = &mut create_rng(seed);
    let mut configuration = Configuration::generate(rng, 18, has_discards);
    configuration.rules.retain(|rule| rule.starts_with("deny") || rule.starts_with("discard"));
    configuration.algebra = [configuration.algebra, ALGEBRAS[5], "lex(delay, hops)"][rng.random_range(0..3)];
    // A route that improves in delay can have more hops, so this rule is not isotonic.
    if configuration.algebra == "lex(delay, hops)" {
        configuration.rules.push(format!("deny route.hops > {}", rng.random_range(2..5)));
    }
    configuration.rules.push("deny route.hops > 200".into());
    for (index, (_, cells)) in configuration.links.iter_mut().enumerate() {
        *cells = format!("{},{}", cells.rsplit_once(',').unwrap().0, 30 + index);
    }
    configuration
}

fn run_sweep(configuration: &Configuration, worst: Option<u32>, assertions: &str) -> SweepReport {
    continue_sweep(configuration, (worst, None), assertions)
}

fn continue_sweep(
    configuration: &Configuration,
    (worst, worst_pairs): (Option<u32>, Option<WorstPairs>),
    assertions: &str,
) -> SweepReport {
    let query = SweepQuery { pairs: Some("any".into()), worst, ..Default::default() };
    let assertions = Assertions::parse("intent.txt", assertions).unwrap();
    let task = Task::Sweep { query, base: None, assertions, worst_pairs };
    let job = Job { policy: configuration.build_policy(), task };
    let JobReport::Sweep(report) = run_job(&configuration.build_network(), &job, 1 + worst.unwrap_or(0) % 3).unwrap()
    else {
        panic!("expected a sweep")
    };
    report
}

/// Returns the `count` highest positive amounts of each kind of harm among the pairs of `report`.
fn list_worst_amounts(report: &SweepReport, count: usize) -> [Vec<i64>; 3] {
    let measures: [fn(&FailureImpact) -> i64; 3] = [
        |impact| (impact.lost_count - impact.lost_with_origin_count) as i64,
        |impact| impact.compare_traffic()[0],
        |impact| impact.broken_assertions.iter().map(|result| result.violation_count as i64).sum(),
    ];
    measures.map(|measure| report.failures.iter().map(measure).filter(|&amount| amount > 0).k_largest(count).collect())
}

#[test]
fn search_lists_the_pairs_that_do_most_harm() {
    for_each_case(12, |seed, has_discards| {
        let configuration = generate_configuration(seed, has_discards);
        let assertions = if seed % 3 == 0 { "" } else { ASSERTIONS };
        let complete = run_sweep(&configuration, None, assertions);
        let failure_count = (configuration.links.len() + configuration.router_count) as u64;
        assert_eq!((complete.failure_count, &complete.pair_search), (failure_count * (failure_count - 1) / 2, &None));
        for count in [1, 5, 42, SweepQuery::MAX_WORST_COUNT] {
            let report = run_sweep(&configuration, Some(count), assertions);
            assert_eq!(report.failure_count, complete.failure_count);
            assert_eq!(list_worst_amounts(&report, count as usize), list_worst_amounts(&complete, count as usize));
            assert!(report.failures.len() <= 7 * count as usize);
        }
    });
}

#[test]
fn search_in_several_passes_gives_the_same_report() {
    for_each_seed(8, |seed| {
        let (configuration, assertions) = (generate_configuration(seed, false), "max utilization 90% from region=x");
        for (count, max_term_count) in [(1, 0), (4, 2000)] {
            let report =
                continue_sweep(&configuration, (Some(count), Some(WorstPairs::new(max_term_count))), assertions);
            assert_eq!(report, run_sweep(&configuration, Some(count), assertions));
            let breaks_limit =
                |report: &SweepReport| report.failures.iter().any(|impact| !impact.broken_assertions.is_empty());
            assert_eq!(breaks_limit(&report), breaks_limit(&run_sweep(&configuration, None, assertions)));
        }
    });
}

fn get_link_key(load: &LinkLoad) -> LinkKey {
    (load.router.clone(), load.neighbor.clone(), (load.load_mbps / load.utilization.unwrap()).round() as i64)
}

/// Simulates from empty tables without `failures`, which are indexes into the links followed by the routers.
fn simulate_loads(configuration: &Configuration, policy: &Arc<Policy>, failures: &[usize]) -> BTreeMap<LinkKey, f64> {
    let (mut remaining, link_count) = (configuration.clone(), configuration.links.len());
    failures.iter().rev().filter(|&&index| index < link_count).for_each(|&index| _ = remaining.links.remove(index));
    let mut network = remaining.build_network();
    for router in failures.iter().filter_map(|index| index.checked_sub(link_count)) {
        network.apply(&format!("router-crash n{router}").parse().unwrap()).unwrap();
    }
    let destinations = network.list_destinations().collect_vec();
    let model = Model::new(policy.clone(), network).unwrap();
    let simulation = Simulation::converge(model.into(), &destinations, &Progress::default());
    compute_link_loads(&simulation).iter().map(|load| (get_link_key(load), load.load_mbps)).collect()
}

#[test]
fn search_finds_the_highest_load_of_each_link() {
    for_each_case(8, |seed, has_discards| {
        let configuration = generate_configuration(seed, has_discards);
        let policy = Arc::new(compile(&configuration.build_policy()).unwrap());
        let intact = simulate_loads(&configuration, &policy, &[]);
        let pairs = (0..configuration.links.len() + configuration.router_count).combinations(2);
        let loads = pairs.flat_map(|pair| simulate_loads(&configuration, &policy, &pair));
        let mut expected = loads.into_grouping_map().max_by(|_, left, right| left.total_cmp(right));
        let is_raised = |key: &LinkKey, mbps: f64| mbps > intact.get(key).unwrap_or(&0.0) + 1e-3;
        expected.retain(|key, mbps| is_raised(key, *mbps));

        let mut loads = run_sweep(&configuration, Some(1000), "").pair_search.unwrap().worst_loads;
        assert!(loads.is_sorted_by(|left, right| left.link.utilization >= right.link.utilization));
        loads.retain(|load| is_raised(&get_link_key(&load.link), load.link.load_mbps));
        assert_eq!(loads.len(), expected.len());
        loads.iter().for_each(|load| assert_close(load.link.load_mbps, expected[&get_link_key(&load.link)]));
    });
}
