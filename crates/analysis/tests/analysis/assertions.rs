use crate::support::*;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_network::Network;

pub(crate) const ASSERTIONS: &str = "reachable from region=r02,r03 to 10.0.0.0/8
    prohibited from region!=r02
    avoid region=r01,r04
    valley-free
    max hops 5 to 10.0.0.0/9";

/// Decides from the whole path whether a route violates line `line` of [`ASSERTIONS`].
pub(crate) fn is_violation(network: &Network, line: u32, (prefix, router): &(IpNet, String), path: &[String]) -> bool {
    let is_covered = |block: &str| block.parse::<IpNet>().unwrap().contains(prefix);
    match line {
        1 => ["r02", "r03"].contains(&get_region(network, router)) && is_covered("10.0.0.0/8") && path.is_empty(),
        2 => get_region(network, router) != "r02" && !path.is_empty(),
        3 => {
            let is_inside = path.iter().map(|name| ["r01", "r04"].contains(&get_region(network, name)));
            is_inside.dedup().tuple_windows().any(|window: (_, _, _)| window == (false, true, false))
        }
        4 => {
            let hops = path.iter().map(|name| network.find_router(name).unwrap()).tuple_windows();
            let relations = hops.map(|(router, next)| {
                network.get_link_attribute(network.find_arcs(router, next)[0], "relation").unwrap()
            });
            let originations = network.get_originations(network.find_destination(prefix).unwrap()).iter();
            let classes = originations
                .filter(|entry| path.last().is_some_and(|name| name == network.get_router_name(entry.router)))
                .filter_map(|&entry| network.get_origination_attribute(entry, "class"));
            let descent = relations
                .chain(classes)
                .filter(|&relation| relation != "internal")
                .skip_while(|&relation| relation == "provider");
            descent.skip(1).any(|relation| relation != "customer")
        }
        _ => is_covered("10.0.0.0/9") && path.len() > 6,
    }
}

#[test]
fn counts_and_examples_match_a_check_of_every_path() {
    let network = generate_files(5).files.parse().unwrap();
    let policy = create_policy("delay, hops", r#"deny router.region == "r02""#);
    let routes = compute_routes(&network, &policy);
    let report = run_dry_run(&network, &create_dry_run(&policy, None, "", ASSERTIONS), 4);
    assert_eq!(report.assertions.len(), 5);
    for result in report.assertions {
        let violations =
            routes.iter().filter(|(key, path)| is_violation(&network, result.line, key, path)).collect_vec();
        assert_eq!((result.holds, result.violation_count), (false, violations.len() as u64), "{}", result.text);
        let example = result.example.unwrap();
        let get_value = |path: &[String]| (result.line == 5).then(|| path.len() as u64 - 1);
        let expected = violations.into_iter().min_by_key(|(_, path)| std::cmp::Reverse(get_value(path))).unwrap();
        assert_eq!((&(example.prefix, example.router), &example.path), expected, "{}", result.text);
        assert_eq!(result.measured_value, get_value(expected.1));
    }
}

#[test]
fn business_relations_leave_no_valley() {
    let job = create_dry_run(&load_example("rasmark"), None, "", "valley-free");
    assert_eq!(run_dry_run(&generate_files(5).files.parse().unwrap(), &job, 1).find_refusal_reason(), None);
}

#[test]
fn failure_names_its_first_phase() {
    let job = create_dry_run(&create_policy("delay, hops", ""), None, "link-down a b", "max delay_us 10");
    let report = run_dry_run(&create_triangle(), &job, 1);
    let result = &report.assertions[0];
    assert_eq!((result.phase, result.violation_count), (Some(1), 2));
    assert_eq!(result.example.as_ref().unwrap().path, ["d", "a", "c"]);
    assert_eq!(
        report.find_refusal_reason().unwrap(),
        "assertion `max delay_us 10` failed in phase 1, such as 10.0.0.0/8 at d"
    );
}

#[test]
fn only_change_compares_with_the_base() {
    let (base, policy) = (create_policy("delay, hops", ""), create_policy("hops, delay", ""));
    let assertions = "only-change 10.0.0.0/8\nonly-change 10.1.0.0/16\nonly-change 10.1.0.0/16 from name=b";
    let results = run_dry_run(&create_triangle(), &create_dry_run(&policy, Some(&base), "", assertions), 1).assertions;
    assert_eq!(results.iter().map(|result| result.violation_count).collect_vec(), [0, 1, 0]);
    assert_eq!(results[1].example.as_ref().unwrap().old_path, ["a", "b", "c"]);
    assert_eq!(run_dry_run(&create_triangle(), &create_dry_run(&policy, None, "", assertions), 1).warnings.len(), 3);
}

#[test]
fn spelling_does_not_change_the_result() {
    let text = "\u{feff}# intent\r\n\r\n  MAX\tDelay_us 0_2 TO 10.1.0.0/16 , From Region = west, north # comment\r\n";
    let job = create_dry_run(&create_policy("delay, hops", ""), None, "", text);
    let result = &run_dry_run(&create_triangle(), &job, 1).assertions[0];
    assert_eq!((result.line, result.violation_count), (3, 1));
}

#[test]
fn invalid_or_vacuous_assertion_is_refused_with_its_line() {
    for (text, expected) in [
        ("reach", "expected `reachable`"),
        ("reachable to", "expected prefixes"),
        ("reachable to 10.0.0.1/8", "10.0.0.1/8"),
        ("reachable to 11.0.0.0/8", "no destination is equal to 11.0.0.0/8"),
        ("reachable from west", "expected a router selector"),
        ("reachable from name=a from name=b", "`from` appears twice"),
        ("avoid region=south", "no router has region `south`"),
        ("max delay_us fast", "expected an integer, found `fast`"),
        ("max cost 5", "has no integer `cost`"),
        ("valley-free", "has no `relation`"),
    ] {
        let assertions = Assertions::parse("intent.txt", &format!("reachable\n{text}"));
        let message = assertions
            .and_then(|assertions| assertions.validate((&create_triangle(), &Default::default()), None))
            .unwrap_err()
            .to_string();
        assert!(message.starts_with("intent.txt:2: ") && message.contains(expected), "{text}: {message}");
    }
    for (line_count, expected) in [(10_001, "more than 10000"), (2 << 20, "exceeds 16 MiB")] {
        let message = Assertions::parse("intent.txt", &"reachable\n".repeat(line_count)).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn repeated_verdicts_on_one_base_find_the_same_violations() {
    let (executor, state) =
        (Executor::new(), NetworkState { epoch: 0, network: generate_files(5).files.parse().unwrap() });
    let base = create_policy("delay, hops", "");
    let edited = create_policy("delay, hops", r#"deny router.region == "r01" and prefix in [10.0.0.0/8]"#);
    for (policy, limit) in [&base, &edited, &base].into_iter().cartesian_product((5..12).rev()) {
        let job = create_dry_run(policy, Some(&base), "", &format!("max hops {limit}\nreachable"));
        let report = normalize_dry_run(run_slices(&executor, &state, &job, 2).unwrap());
        assert_eq!(report, run_dry_run(&state.network, &job, 1), "limit {limit}");
        assert_eq!(report.assertions[1].holds, policy == &base);
    }
}
