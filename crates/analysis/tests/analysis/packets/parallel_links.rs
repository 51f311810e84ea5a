//! The order of parallel links changes no result of a verdict or a sweep.

use crate::support::{create_dry_run, create_policy, run_change, run_dry_run};
use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_network::{Network, NetworkFiles};
use metaroute_testing::{TestRng, create_rng, for_each_seed};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

const ROUTER_COUNT: usize = 24;
const PREFIX_COUNT: usize = 10;
const ASSERTIONS: &str = "max delay_us 8\nvalley-free\nmax-increase delay_us 1\nmax utilization 50%\nsurvives link";

fn generate_link(rng: &mut TestRng, (router, neighbor): (usize, usize)) -> String {
    let relation = ["internal", "internal", "provider", "peer"].choose(rng).unwrap();
    format!("n{router},n{neighbor},{relation},{},{}", rng.random_range(1..5), 10 * rng.random_range(1..4))
}

fn shuffle_network(rng: &mut TestRng, links: &[String]) -> Network {
    let mut links = links.to_vec();
    links.shuffle(rng);
    let format_rows = |count, format_row: fn(usize) -> String| (0..count).map(format_row).join("\n");
    let files = NetworkFiles {
        routers: format!("name,region\n{}", format_rows(ROUTER_COUNT, |id| format!("n{id},x"))),
        links: format!("router,neighbor,relation,delay_us,bandwidth_mbps\n{}", links.join("\n")),
        destinations: format!("prefix,router\n{}", format_rows(PREFIX_COUNT, |id| format!("10.{id}.0.0/16,n{id}"))),
        demands: Some(format!(
            "router,destination,mbps\n{}",
            format_rows(ROUTER_COUNT, |id| format!("n{id},10.{}.0.1,12", id % 7))
        )),
        sessions: None,
    };
    files.parse().unwrap()
}

fn count_violations(results: &[AssertionResult]) -> Vec<(u32, u64, u64)> {
    results.iter().map(|result| (result.line, result.violation_count, result.preexisting_count)).collect()
}

#[test]
fn results_do_not_depend_on_the_order_of_links() {
    for_each_seed(40, |seed| {
        let rng = &mut create_rng(seed);
        let ends = (1..ROUTER_COUNT).chain(4..9).map(|router| (router, rng.random_range(0..router))).collect_vec();
        let mut links =
            ends.iter().chain(&ends[..6]).chain(&ends[..2]).map(|&ends| generate_link(rng, ends)).collect_vec();
        let (old_links, edits_inventory) = (links.clone(), seed % 2 == 0);
        for _ in 0..if edits_inventory { 2 } else { 0 } {
            let index = rng.random_range(0..6);
            links.push(generate_link(rng, ends[index]));
            links.remove(ends.len() + rng.random_range(0..6));
        }
        let [base, policy] = &[(); 2].map(|()| {
            let condition = ["true", "route.hops > 0", "prefix in [10.0.0.0/14]"].choose(rng).unwrap();
            create_policy("hops", &format!("deny link.delay_us == {} and {condition}", rng.random_range(3..6)))
        });
        let mut job = create_dry_run(policy, Some(base), "", ASSERTIONS);
        let Task::DryRun { sweep, .. } = &mut job.task else { panic!("expected a dry run") };
        *sweep = Some(SweepQuery { kinds: vec![FailureKind::Link], ..Default::default() });
        let [first, second] = [1, 2].map(|slice_count| {
            let old = shuffle_network(rng, &old_links);
            let new = if edits_inventory { shuffle_network(rng, &links) } else { old.clone() };
            let report = run_change([&old, &new], &job, slice_count);
            let without_base = run_dry_run(&new, &create_dry_run(policy, None, "", "max delay_us 8"), 1);
            assert_eq!(report.assertions[0].violation_count, without_base.assertions[0].violation_count);
            let failures = report.sweep.unwrap().failures.into_iter().map(|failure| {
                (failure.lost_count, count_violations(&failure.broken_assertions), failure.added_overload_mbps as u64)
            });
            let findings = report.findings.into_iter().map(|finding| (finding.kind, finding.count, finding.allowance));
            (
                findings.collect_vec(),
                count_violations(&report.assertions),
                report.diff.unwrap().latency,
                failures.sorted().collect_vec(),
            )
        });
        assert_eq!(first, second);
    });
}
