//! Link loads and changes of delay.

use super::random::Configuration;
use super::walker::{Walker, find_address};
use super::{State, compare_states, converge_state};
use crate::support::{create_dry_run, create_policy, get_region, load_example, run_change, run_dry_run};
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_analysis::*;
use metaroute_network::{GeneratorOptions, Network, NetworkFiles, generate_network, to_mbps};
use metaroute_testing::{create_rng, for_each_seed};
use rand::Rng;
use std::{collections::BTreeMap, net::IpAddr};

fn list_loads(state: State) -> Vec<(String, f64)> {
    let links = compute_link_loads(&converge_state(state, &state.0.list_destinations().collect_vec()));
    links.into_iter().map(|link| (format!("{} {}", link.router, link.neighbor), link.load_mbps)).collect()
}

/// Returns the change of delay and the new path, if the packet is delivered on both sides.
fn measure_change(walkers: [&Walker; 2], address: IpAddr, router: &str) -> Option<(i64, Vec<String>)> {
    let [(old_delay, _), (delay, path)] = walkers.map(|walker| {
        let path = walker.walk_packet(address, router);
        (walker.sum_delays(&path) as i64, path)
    });
    walkers.iter().all(|walker| walker.is_delivered(address, router)).then_some((delay - old_delay, path))
}

#[test]
fn traffic_and_latency_equal_walking_every_demand() {
    for_each_seed(150, |seed| {
        let rng = &mut create_rng(seed);
        let mut configuration = Configuration::generate(rng, 28, 1 + seed as usize % 12);
        let (old_network, old_policy) = (configuration.build_network(), configuration.build_policy());
        configuration.edit_policy(rng);
        let network =
            rng.random::<bool>().then(|| (configuration.edit_inventory(rng), configuration.build_network()).1);
        let (network, policy) = (network.unwrap_or(old_network.clone()), configuration.build_policy());
        let walkers @ [old, new] = [&Walker::new(&old_network, &old_policy), &Walker::new(&network, &policy)];
        let [comparison, other] = [1, 3].map(|slice_count| {
            compare_states(
                Some((&old_network, &old_policy)),
                (&network, &policy),
                "max-increase delay_us 2",
                &[],
                slice_count,
            )
        });
        let [diff, other] = [comparison.diff.unwrap(), other.diff.unwrap()];
        assert_eq!((&diff.traffic, &diff.latency), (&other.traffic, &other.latency));
        let (change, latency) = (diff.traffic.unwrap(), diff.latency.unwrap());

        let [old_loads, loads] = walkers.map(|walker| walker.sum_loads(&network));
        assert_eq!(BTreeMap::from_iter(list_loads((&network, &policy))), loads);
        let get_utilization = |loads: &BTreeMap<_, f64>| Some(loads.values().copied().fold(0.0, f64::max) / 50.0);
        let traffic = comparison.traffic.unwrap();
        assert_eq!([change.base_max_utilization, traffic.max_utilization], [&old_loads, &loads].map(get_utilization));
        assert_eq!(comparison.overloads.count as usize, super::gate::list_overloads(walkers, 50.0).len());

        let mut expected = [0.0; 5];
        for (target, router, rate) in network.list_demands() {
            let [old_path, path] = walkers.map(|walker| walker.walk_packet(target.addr(), router));
            let [was_delivered, is_delivered] = walkers.map(|walker| walker.is_delivered(target.addr(), router));
            let is_slower = measure_change(walkers, target.addr(), router).is_some_and(|(change, _)| change > 0);
            let is_moved = was_delivered && is_delivered && old_path != path;
            let conditions =
                [!is_delivered, is_moved, was_delivered && !is_delivered, is_delivered && !was_delivered, is_slower];
            expected.iter_mut().zip(conditions).for_each(|(sum, holds)| *sum += f64::from(holds) * to_mbps(rate));
        }
        let slower = latency.distribution.iter().find(|bucket| bucket.min_change_us == Some(1));
        let slower_mbps = slower.map_or(0.0, |bucket| bucket.mbps.unwrap());
        assert_eq!(
            [
                traffic.dropped_mbps,
                change.moved_mbps,
                change.newly_dropped_mbps,
                change.newly_delivered_mbps,
                slower_mbps
            ],
            expected
        );

        let prefixes: Vec<IpNet> = old.network.prefixes().iter().chain(network.prefixes()).copied().unique().collect();
        let pairs = prefixes.iter().cartesian_product(new.routes.keys().map(|(_, router)| router).unique());
        let changes =
            pairs.filter_map(|(&prefix, router)| measure_change(walkers, find_address(prefix, &prefixes)?, router));
        let increases = changes.filter(|(change, _)| *change > 0).collect_vec();
        assert_eq!(slower.map_or(0, |bucket| bucket.path_count as usize), increases.len());
        assert_eq!(
            comparison.assertions[0].violation_count as usize,
            increases.iter().filter(|(change, _)| *change > 2).count()
        );
        let by_regions = increases
            .iter()
            .map(|(change, path)| ([0, path.len() - 1].map(|end| get_region(&network, &path[end])), *change));
        let worst = latency.worst_increases.iter().map(|worst| (worst.delay_us - worst.old_delay_us) as i64);
        itertools::assert_equal(worst, by_regions.into_grouping_map().max().into_values().k_largest(5));
    });
}

/// `a` sends 900 Mb/s to `c`, and 5 to an address that nothing contains.
fn create_network(links: &str) -> Network {
    let files = NetworkFiles {
        routers: "name,region\na,west\nb,north\nc,east".into(),
        links: format!("router,neighbor,delay_us,bandwidth_mbps,reverse_bandwidth_mbps\n{links}"),
        destinations: "prefix,router\n10.0.0.0/8,c".into(),
        demands: Some("router,destination,mbps\na,10.0.0.0/8,500\na,10.1.0.0/16,300\na,10.2.3.4,100\na,::1,5".into()),
        sessions: None,
    };
    files.parse().unwrap()
}

#[test]
fn traffic_divides_among_the_parallel_links_that_rank_equal() {
    let network = create_network("a,b,1,1000\nb,a,1,1000\na,b,1,1000\nb,c,1,1000\nb,c,2,1000\nb,c,1,1000");
    let loads = list_loads((&network, &create_policy("delay, hops", "")));
    let expected = [("a b", 300.0), ("a b", 300.0), ("a b", 300.0), ("b c", 450.0), ("b c", 450.0)];
    assert_eq!(loads, expected.map(|(link, load)| (link.to_owned(), load)));
}

#[test]
fn parallel_links_with_other_costs_rank_equal_where_the_sum_saturates() {
    let network = create_network("a,b,1,1000\na,b,2,1000\nb,c,8,1000\nb,c,9,1000");
    let text = "attribute link.delay_us: 0..9
        let delay = distance(max = 9, overflow = saturate) { originate 0  extend add link.delay_us }
        policy test = lex(delay, distance(max = 9) { originate 0  extend add 1 })";
    let loads = list_loads((&network, &metaroute_policy::Sources::from_text("test.mr", text).into()));
    assert_eq!(loads, [("a b", 450.0), ("a b", 450.0), ("b c", 900.0)].map(|(link, load)| (link.to_owned(), load)));
}

#[test]
fn overload_is_refused_with_its_demands_and_rule() {
    let (network, rule) =
        (create_network("a,c,1000,1000\na,b,2000,1000\nc,b,2000,1000,600"), r#"deny link.delay_us == 1000"#);
    let [base, policy] = ["", rule].map(|rules| create_policy("delay, hops", rules));
    let assertions = "max utilization 80% from name=a\nmax-increase delay_us 300%\nmax-increase delay_us 299%";
    let report = run_dry_run(&network, &create_dry_run(&policy, Some(&base), "", assertions), 2);
    assert_eq!(report.assertions.iter().map(AssertionResult::new_violation_count).collect_vec(), [1, 0, 1]);
    let expected =
        "the change overloads 1 link, such as b to c at 150.0% (--allow 'overload from name=b' accepts that)";
    assert!(report.find_refusal_reason().unwrap().ends_with(expected));

    let text = render_dry_run(&report, Format::Text);
    for expected in [
        "Traffic: 900 Mb/s moved, 0 Mb/s newly dropped",
        "Latency: higher for 900 Mb/s, lower for 0 Mb/s; +3 ms on average; at worst +3 ms, from west to east.",
        &format!("from a to 10.2.3.4: prohibited by test.mr:6: {rule}"),
    ] {
        assert!(text.contains(expected), "{text}");
    }
    let unchanged = run_dry_run(&network, &create_dry_run(&policy, Some(&policy), "", assertions), 2);
    assert_eq!((unchanged.assertions[0].preexisting_count, unchanged.find_refusal_reason()), (1, None));
}

#[test]
fn summary_names_the_phase_that_drops_the_most_traffic() {
    let (network, policy) = (create_network("a,c,1,1000\na,b,1,1000"), create_policy("delay, hops", ""));
    for (events, is_dropped) in [("link-down a c", true), ("link-down a b", false)] {
        let report = run_dry_run(&network, &create_dry_run(&policy, None, events, ""), 2);
        let text = render_dry_run(&report, Format::Text);
        assert_eq!(text.contains("In phase 1, 905 Mb/s is dropped."), is_dropped, "{text}");
        assert_eq!(text.contains("In phase"), is_dropped, "{text}");
    }
}

#[test]
fn change_cannot_remove_what_the_test_for_overload_needs() {
    let (base, policy) = (create_network("a,c,1,1000"), create_policy("delay, hops", ""));
    let replace_demands = |demands| NetworkFiles { demands, ..base.to_files() }.parse().unwrap();
    for (network, expected) in [
        (replace_demands(None), "all demands"),
        (replace_demands(Some("router,destination,mbps".into())), "all demands"),
        (create_network("a,c,1,"), "the capacity of the link from a to c"),
    ] {
        let report = run_change([&base, &network], &create_dry_run(&policy, Some(&policy), "", ""), 2);
        let reason = report.find_refusal_reason().unwrap();
        assert!(reason.starts_with(&format!("the change removes {expected}, so")), "{reason}");
    }
}

#[test]
fn more_load_on_a_link_without_a_capacity_is_refused_if_another_link_has_one() {
    let policy = create_policy("delay, hops", "");
    let job = create_dry_run(&policy, Some(&policy), "", "");
    for (links, added, is_refused) in [
        ("a,b,5,1000\nb,c,5,1000", "a,c,1,", true),
        ("a,b,5,\nb,c,5,", "a,c,1,", false),
        ("a,b,5,1000\nb,c,5,", "a,c,99,", false),
    ] {
        let reason = run_change([&create_network(links), &create_network(&format!("{links}\n{added}"))], &job, 2)
            .find_refusal_reason();
        let expected = "the change adds load to 1 link without `bandwidth_mbps`, such as a to c at 900 Mb/s \
                        (--allow 'overload from name=a' accepts that)";
        assert_eq!(reason.as_deref(), is_refused.then_some(expected), "{links}");
    }
}

#[test]
fn generated_demands_are_heavy_tailed_and_fit_the_links() {
    let options =
        GeneratorOptions { router_count: 3_000, destination_count: 400, demand_count: 30_000, ..Default::default() };
    let network = generate_network(options).unwrap().files.parse().unwrap();
    let rates = network.list_demands().map(|(.., rate)| rate).sorted().rev().collect_vec();
    assert!(5 * rates[..rates.len() / 100].iter().sum::<i64>() > rates.iter().sum());
    for name in ["rasmark", "delay-first"] {
        let report = run_dry_run(&network, &create_dry_run(&load_example(name), None, "", ""), 1);
        let utilization = report.phases[0].traffic.as_ref().unwrap().max_utilization.unwrap();
        assert!((0.02..1.0).contains(&utilization), "{name}: {utilization}");
    }
}
