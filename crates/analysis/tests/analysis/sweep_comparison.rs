//! Comparisons, `survives`, shared risks, pairs and loads, against simulating each failure alone.

use crate::support::*;
use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_network::{DestinationId, GeneratorOptions, Network, NetworkFiles, generate_network};
use metaroute_policy::Sources;
use std::{collections::BTreeSet, sync::Arc};

fn run_sweep(
    network: &Network,
    policy: &Arc<Sources>,
    base: Option<&Arc<Sources>>,
    query: SweepQuery,
    assertions: &str,
) -> SweepReport {
    let assertions = Assertions::parse("intent.txt", assertions).unwrap();
    let job = Job {
        policy: policy.clone(),
        task: Task::Sweep {
            worst_pairs: None,
            query: SweepQuery { compare: base.is_some(), ..query },
            base: base.cloned(),
            assertions,
        },
    };
    let report = run_job(network, &job, 1).unwrap();
    assert_eq!(run_job(network, &job, 3).unwrap(), report);
    let JobReport::Sweep(report) = report else { panic!("expected a sweep") };
    report
}

fn select_kind(kind: FailureKind) -> SweepQuery {
    SweepQuery { kinds: vec![kind], ..Default::default() }
}

/// Returns the network without the links at `indexes`.
fn remove_links(files: &NetworkFiles, indexes: &[usize]) -> Network {
    let mut rows = files
        .links
        .lines()
        .enumerate()
        .filter(|&(line, _)| line == 0 || !indexes.contains(&(line - 1)))
        .map(|(_, row)| row);
    NetworkFiles { links: rows.join("\n"), ..files.clone() }.parse().unwrap()
}

#[test]
fn comparison_and_survives_equal_simulating_each_link_failure() {
    let files = NetworkFiles { demands: None, ..generate_files(6).files };
    let network = files.parse().unwrap();
    let rules =
        ["deny route.hops > 7 and prefix in [10.0.0.0/8]", "deny route.delay > 30000 and prefix in [10.0.0.0/8]"];
    let [base, policy] = &rules.map(|rule| create_policy("delay, hops", rule));
    let intact = [base, policy].map(|policy| compute_routes(&network, policy));
    let (mut expected, mut fragile) = (Vec::new(), BTreeSet::new());
    for link in 0..network.link_count() {
        let failed = [base, policy].map(|policy| compute_routes(&remove_links(&files, &[link]), policy));
        let list_worse_keys = |side: usize, measure_harm: fn(&[String]) -> usize| {
            let is_worse = |key: &&_| {
                measure_harm(&failed[side][key])
                    > measure_harm(&intact[side][key]).max(measure_harm(&failed[1 - side][key]))
            };
            intact[side].keys().filter(is_worse).collect_vec()
        };
        let measures = [|path: &[String]| usize::from(path.is_empty()), |path: &[String]| path.len().saturating_sub(7)];
        let counts = measures.map(|measure_harm| [1, 0].map(|side| list_worse_keys(side, measure_harm).len() as u64));
        expected.extend((counts != [[0; 2]; 2]).then_some(counts));
        fragile.extend(list_worse_keys(1, measures[0]));
    }
    assert!((0..4).all(|index| expected.iter().any(|counts| counts.as_flattened()[index] > 0)));
    let report = run_sweep(&network, policy, Some(base), select_kind(FailureKind::Link), "max hops 6");
    let actual = report.failures.iter().map(|failure| {
        let violation_count = failure.broken_assertions.iter().map(|result| result.violation_count).sum();
        [[failure.lost_count, failure.kept_count], [violation_count, failure.prevented_violation_count]]
    });
    itertools::assert_equal(actual.sorted(), expected.into_iter().sorted());

    let mut job = create_dry_run(policy, Some(base), "", "max hops 6\nsurvives link");
    let Task::DryRun { sweep, .. } = &mut job.task else { panic!("expected a dry run") };
    *sweep = Some(select_kind(FailureKind::Link));
    let verdict = run_dry_run(&network, &job, 3);
    assert_eq!(verdict.sweep.unwrap().failures, report.failures);
    let new_count = fragile.len();
    assert!(new_count > 0);
    assert_eq!(verdict.assertions[1].new_violation_count(), new_count as u64);
}

#[test]
fn survives_follows_a_covering_route_that_the_change_removes() {
    let links = "router,neighbor,delay_us\na,b,1\nb,c,1\na,c,1";
    let network =
        Network::from_csv("name,region\na,x\nb,x\nc,x", links, "prefix,router\n10.0.0.0/8,b\n10.1.0.0/16,c").unwrap();
    let rule = r#"deny router.name == "a" and neighbor.name == "b""#;
    let [base, policy] =
        [&format!("{rule} and prefix in [10.1.0.0/16]"), rule].map(|rule| create_policy("delay, hops", rule));
    let check = |policy, base| {
        run_dry_run(&network, &create_dry_run(policy, base, "", "survives link from name=a to 10.1.0.0/16"), 2)
            .assertions
            .remove(0)
    };
    assert!(check(&base, None).holds);
    assert_eq!(check(&policy, Some(&policy)).preexisting_count, 1);
    let result = check(&policy, Some(&base));
    assert_eq!((result.new_violation_count(), result.example.unwrap().failure.unwrap().as_str()), (1, "link a c"));
}

#[test]
fn loads_under_links_groups_and_pairs_equal_simulating_each_alone() {
    let options =
        GeneratorOptions { router_count: 72, region_count: 8, destination_count: 100, demand_count: 2000, seed: 3 };
    let mut files = generate_network(options).unwrap().files;
    let rows = files.links.lines().collect_vec();
    // Equal parallel links share traffic. Every 40th link is in group `x`, and every 80th in `y` too.
    let links = rows[1..].iter().chain(rows[1..].iter().step_by(9)).enumerate();
    let links = links
        .map(|(index, row)| format!("\n{row},{}", if index % 40 == 0 { ["x;y", "x"][index / 40 % 2] } else { "" }));
    files.links = format!("{},srlg{}", rows[0], links.format(""));
    let policy = load_example("rasmark");
    let simulate_traffic = |network: &Network| {
        run_dry_run(network, &create_dry_run(&policy, None, "", ""), 1).phases.remove(0).traffic.unwrap()
    };
    // With the busiest link nearly full, some failures cause an overload.
    let factor = 0.98 / simulate_traffic(&files.parse().unwrap()).max_utilization.unwrap();
    let scale_row = |row: &str| {
        let (pair, mbps) = row.rsplit_once(',').unwrap();
        mbps.parse().map_or(row.to_owned(), |mbps: f64| format!("{pair},{}", mbps * factor))
    };
    files.demands = files.demands.map(|text| text.lines().map(scale_row).join("\n"));
    let network = files.parse().unwrap();
    let (intact, links) = (simulate_traffic(&network), 0..network.link_count());
    let groups = [40, 80].map(|step| links.clone().step_by(step).collect_vec());
    let failures = links
        .map(|link| vec![link])
        .chain(groups.clone())
        .chain(groups[0].iter().copied().combinations(2))
        .collect_vec();
    let round_values = |values: [f64; 2]| values.map(|value| (value * 1e3).round() as i64);
    let query = SweepQuery {
        kinds: vec![FailureKind::Link, FailureKind::Srlg],
        pairs: Some("srlg=x".into()),
        worst: None,
        compare: false,
    };
    let report = run_sweep(&network, &policy, None, query, "");
    assert_eq!(report.failure_count, failures.len() as u64);
    let is_harmful = |&[dropped, utilization]: &[i64; 2]| dropped > 0 || utilization > 1000;
    let expected = failures.iter().map(|indexes| simulate_traffic(&remove_links(&files, indexes)));
    let expected = expected
        .map(|traffic| round_values([traffic.dropped_mbps - intact.dropped_mbps, traffic.max_utilization.unwrap()]));
    let expected = expected.filter(is_harmful).sorted().collect_vec();
    assert!(expected.iter().any(|values| values[1] > 1000));
    let actual = report.failures.into_iter().map(|failure| failure.traffic.unwrap());
    let actual =
        actual.map(|traffic| round_values([traffic.dropped_mbps, traffic.busiest_link.unwrap().utilization.unwrap()]));
    itertools::assert_equal(actual.filter(is_harmful).sorted(), expected);
}

#[test]
fn comparison_has_the_loads_of_unaffected_destinations() {
    for (router_count, destination_count) in [(72, 100), (200, 1000)] {
        let options =
            GeneratorOptions { router_count, region_count: 8, destination_count, demand_count: 2000, seed: 3 };
        let network = generate_network(options).unwrap().files.parse().unwrap();
        let (prefix, router, _) = network.list_demands().max_by_key(|&(.., rate)| rate).unwrap();
        let base = create_policy("delay, hops", "deny false");
        let task = Task::Explain(ExplainQuery { router: router.into(), destination: prefix.to_string() });
        let JobReport::Explain(route) = run_job(&network, &Job { policy: base.clone(), task }, 1).unwrap() else {
            panic!("expected an explanation")
        };
        let rule = format!(
            r#"deny router.name == "{router}" and neighbor.name != "{}" and prefix in [{prefix}]"#,
            route.path[1]
        );
        let policy = create_policy("delay, hops", &rule);
        let mut job = create_dry_run(&policy, Some(&base), &format!("link-down {router} {}", route.path[1]), "");
        let Task::DryRun { sweep, .. } = &mut job.task else { panic!("expected a dry run") };
        *sweep = Some(SweepQuery::default());
        let report = run_dry_run(&network, &job, 2);
        let (sweep, expected) = (report.sweep.unwrap(), report.phases[1].traffic.as_ref().unwrap());
        assert_eq!(sweep.failures, run_sweep(&network, &policy, Some(&base), SweepQuery::default(), "").failures);
        let failure = sweep
            .failures
            .iter()
            .find(|failure| failure.name.split(' ').sorted().eq(route.path[..2].iter().sorted()))
            .unwrap();
        let [traffic, base_traffic] =
            [&failure.traffic, &failure.base_traffic].map(|traffic| traffic.as_ref().unwrap());
        assert!(traffic.dropped_mbps > base_traffic.dropped_mbps);
        let dropped_mbps = expected.dropped_mbps - report.phases[0].traffic.as_ref().unwrap().dropped_mbps;
        assert!((traffic.dropped_mbps - dropped_mbps).abs() < 1e-6);
    }
}

#[test]
fn an_origin_filter_affects_only_the_prefixes_of_that_origin() {
    let destinations = "prefix,router\n10.0.0.0/8,a\n11.0.0.0/8,a\n12.0.0.0/8,b";
    let network = Network::from_csv("name,region\na,x\nb,x", "router,neighbor,delay_us\na,b,0", destinations).unwrap();
    let build_model = |rule: &str| {
        let policy = metaroute_policy::compile(&create_policy("delay, hops", rule)).unwrap();
        metaroute_engine::Model::new(policy.into(), network.clone()).unwrap()
    };
    for (condition, expected) in [("hops == 0", &[1][..]), ("hops <= 1", &[1, 2]), ("delay == 0", &[1, 2])] {
        let rule = format!(r#"deny neighbor.name == "a" and route.{condition} and not prefix in [10.0.0.0/8]"#);
        assert_eq!(
            build_model("").list_affected_destinations(&build_model(&rule), &[0, 1, 2].map(DestinationId)),
            Vec::from_iter(expected.iter().copied().map(DestinationId))
        );
    }
}

fn create_network(links: &str, destinations: &str, demands: &str) -> Network {
    let routers = links.lines().flat_map(|row| row.split(',').take(2)).unique().map(|name| format!("\n{name},{name}"));
    let files = NetworkFiles {
        routers: format!("name,region{}", routers.format("")),
        links: format!("router,neighbor,delay_us,bandwidth_mbps\n{links}"),
        destinations: format!("prefix,router\n{destinations}"),
        demands: Some(format!("router,destination,mbps\n{demands}")),
        sessions: None,
    };
    files.parse().unwrap()
}

/// Returns the failures of links in a verdict, which must equal those of a separate sweep.
fn compare_rules(network: &Network, rules: [&str; 2], assertions: &str) -> Vec<FailureImpact> {
    let [base, policy] = &rules.map(|rule| create_policy("delay, hops", rule));
    let mut job = create_dry_run(policy, Some(base), "", assertions);
    let Task::DryRun { sweep, .. } = &mut job.task else { panic!("expected a dry run") };
    *sweep = Some(select_kind(FailureKind::Link));
    let failures = run_dry_run(network, &job, 2).sweep.unwrap().failures;
    assert_eq!(failures, run_sweep(network, policy, Some(base), select_kind(FailureKind::Link), assertions).failures);
    failures
}

#[test]
fn verdict_finds_an_overload_by_moved_traffic_and_the_rerouted_traffic_of_another_prefix() {
    // The edit moves 60 Mb/s onto the link from `m` to `n`. The failure of `c d` moves another 60 Mb/s onto it.
    let links = "a,b,1,900\nc,d,1,900\na,m,2,900\nc,m,2,900\nm,n,2,100\nn,b,2,900\nn,d,2,900";
    let network = create_network(links, "10.0.0.0/8,b\n11.0.0.0/8,d", "a,10.0.0.0/8,60\nc,11.0.0.0/8,60");
    let rule = r#"deny router.name == "a" and neighbor.name == "b" and prefix in [10.0.0.0/8]"#;
    let failures = compare_rules(&network, ["deny false", rule], "");
    let overloads = failures.iter().map(|failure| (&*failure.name, failure.added_overload_mbps));
    itertools::assert_equal(overloads.filter(|&(_, mbps)| mbps > 0.0), [("c d", 20.0)]);
}

/// `a` has a direct link to the origin `b`, a backup path over `x` and a slower one over `y`.
fn create_two_backups(y_capacity: &str) -> Network {
    let links = format!("a,b,1,900\na,x,2,10\nx,b,2,900\na,y,400,{y_capacity}\ny,b,400,900");
    create_network(&links, "10.0.0.0/8,b", "a,10.0.0.0/8,60")
}

const OTHER_BACKUP: &str = r#"deny router.name == "a" and neighbor.name == "x""#;

#[test]
fn relieving_one_link_does_not_hide_the_overload_of_another() {
    let failures = compare_rules(&create_two_backups("50"), ["deny false", OTHER_BACKUP], "");
    assert_eq!((&*failures[0].name, failures[0].added_overload_mbps, failures[0].is_worse()), ("a b", 10.0, true));
}

#[test]
fn equal_loss_of_an_unedited_prefix_is_not_reported() {
    // Both prefixes share a table only in the version without the rule. `d` loses both if `a d` fails, in either version.
    let network = create_network("a,b,1,9\na,c,1,9\nc,b,1,9\na,d,1,9", "10.0.0.0/8,b\n11.0.0.0/8,b", "a,10.0.0.0/8,1");
    let rule = r#"deny router.name == "a" and neighbor.name == "b" and prefix in [10.0.0.0/8]"#;
    for rules in [[rule, "deny false"], ["deny false", rule]] {
        let failures = compare_rules(&network, rules, "reachable");
        assert_eq!(failures.iter().find(|failure| failure.name == "a d"), None);
        assert!(failures.iter().any(|failure| failure.name == "a c"));
    }
}

#[test]
fn max_increase_is_checked_under_each_failure() {
    for (limit, expected) in [(795, Some(796)), (796, None)] {
        let assertion = format!("max-increase delay_us {limit}");
        let failures = compare_rules(&create_two_backups("900"), ["deny false", OTHER_BACKUP], &assertion);
        let results = failures.iter().flat_map(|failure| &failure.broken_assertions);
        itertools::assert_equal(results.map(|result| result.measured_value.unwrap()), expected);
    }
}

#[test]
fn max_utilization_is_partial_if_a_failure_loads_a_link_without_a_capacity() {
    let (policy, assertion) = (create_policy("delay, hops", OTHER_BACKUP), "max utilization 80%");
    let report = run_sweep(&create_two_backups(""), &policy, None, select_kind(FailureKind::Link), assertion);
    assert!(report.assertions[0].is_partial);
    let network = create_network("a,b,1,", "10.0.0.0/8,b", "a,10.0.0.0/8,60");
    let error = Assertions::parse("intent.txt", assertion)
        .unwrap()
        .validate((&network, &Default::default()), None)
        .unwrap_err();
    assert_eq!(error.to_string(), "intent.txt:1: no link has a `bandwidth_mbps`");
}

#[test]
fn survives_refuses_the_removal_of_a_second_origin() {
    let [dual, single, moved] = ["10.0.0.0/8,b\n10.0.0.0/8,c", "10.0.0.0/8,b", "10.0.0.0/8,c"]
        .map(|destinations| create_network("a,b,1,9\na,c,1,9", destinations, "a,10.0.0.0/8,1"));
    let policy = create_policy("delay, hops", "");
    let job = create_dry_run(&policy, Some(&policy), "", "survives router from name=a");
    for (networks, expected_count) in [([&dual, &single], 1), ([&single, &single], 0), ([&single, &moved], 0)] {
        let result = &run_change(networks, &job, 1).assertions[0];
        assert_eq!([result.violation_count, result.new_violation_count()], [expected_count; 2]);
    }
}

#[test]
fn verdicts_with_cached_loads_equal_separate_sweeps_as_the_base_changes() {
    let options =
        GeneratorOptions { router_count: 72, region_count: 8, destination_count: 100, demand_count: 2000, seed: 4 };
    let mut files = generate_network(options).unwrap().files;
    // Many links are overloaded, so that the loads of all destinations matter.
    let raise_rate = |row: &str| format!("\n{},900", row.rsplit_once(',').unwrap().0);
    files.demands =
        files.demands.map(|text| format!("router,destination,mbps{}", text.lines().skip(1).map(raise_rate).format("")));
    let (executor, state) = (Executor::new(), NetworkState { epoch: 0, network: files.parse().unwrap() });
    let rules = state.network.prefixes().iter().step_by(19).zip(0..).map(|(prefix, region)| {
        format!(r#"deny router.region != "r0{region}" and route.hops == 4 and prefix in [{prefix}]"#)
    });
    let rules = rules.collect_vec();
    for (base_count, count) in [(1, 2), (1, 3), (3, 4), (5, 6), (2, 1)] {
        let [base, policy] = &[base_count, count].map(|count| create_policy("delay, hops", &rules[..count].join("\n")));
        let (query, assertion) = (select_kind(FailureKind::Link), "max utilization 70%");
        let mut job = create_dry_run(policy, Some(base), "", assertion);
        let Task::DryRun { sweep, .. } = &mut job.task else { panic!("expected a dry run") };
        *sweep = Some(query.clone());
        let failures = normalize_dry_run(run_slices(&executor, &state, &job, 2).unwrap()).sweep.unwrap().failures;
        assert!(failures.iter().any(|failure| failure.traffic.as_ref().unwrap().overload_mbps > 0.0));
        assert!(failures == run_sweep(&state.network, policy, Some(base), query, assertion).failures, "{count} rules");
    }
}

#[test]
fn survives_follows_the_packets_of_a_removed_prefix() {
    let networks = ["10.0.0.0/8,b\n10.1.0.0/16,b\n10.1.0.0/16,c", "10.0.0.0/8,b"]
        .map(|destinations| create_network("a,b,1,9\na,c,1,9", destinations, "a,10.0.0.0/8,1"));
    let policy = create_policy("delay, hops", "");
    for (prefixes, slice_count) in ["", " to 10.1.0.0/16"].into_iter().cartesian_product(1..4) {
        let job = create_dry_run(&policy, Some(&policy), "", &format!("survives router from name=a{prefixes}"));
        let result = run_change(networks.each_ref(), &job, slice_count).assertions.remove(0);
        assert_eq!(result.new_violation_count(), 1);
        let example = result.example.unwrap();
        assert_eq!([example.prefix.to_string(), example.failure.unwrap()], ["10.1.0.0/16", "router b"]);
    }
}

#[test]
fn filling_in_one_of_two_empty_cells_passes() {
    let policy = Sources::from_text("test.mr", "policy test = distance(max = 9) { originate 0  extend add 1 }").into();
    let job = create_dry_run(&policy, Some(&policy), "", "max delay_us 9");
    for links in ["a,b,1,9\nb,c,,9", "a,b,,9\nb,c,1,9"] {
        let networks = ["a,b,,9\nb,c,,9", links].map(|links| create_network(links, "10.0.0.0/8,c", "a,10.0.0.1,1"));
        assert_eq!(run_change(networks.each_ref(), &job, 1).find_refusal_reason(), None);
    }
}
