//! `multipath`, `discard` and `aggregate` on random small networks.

use crate::comparison::{list_kernel_routes, start_comparison};
use crate::wiring::Wiring;
use itertools::Itertools;
use metaroute_engine::Selection;
use metaroute_network::LinkId;
use metaroute_testing::{create_rng, for_each_seed, list_pairs};
use rand::Rng;
use std::collections::BTreeMap;

const ROUTER_COUNT: u32 = 8;
const DEFINITIONS: &str = r#"
    attribute link.metric: 1..2
    attribute link.bandwidth: 10..40
    let igp = distance(max = 99) { originate 0  extend add link.metric }
    let width = distance(max = 999) { originate 0  extend add link.bandwidth }
    let filtered = filter(igp) { deny router.name in ["r1", "r4"] and prefix in [10.0.0.0/8 ge 24] }"#;
const POLICIES: [&str; 3] = [
    "multipath(filtered, max = 32)",
    "lex(multipath(filtered, max = 32), width)",
    "lex(multipath(filtered, max = 32, weight = link.bandwidth), width)",
];

#[test]
fn bird_agrees_on_the_next_hops_of_random_networks() {
    compare_random_networks(6, &POLICIES, |links| links.len() > 1);
}

#[test]
fn bird_agrees_on_the_discards_of_random_networks() {
    let policy = r#"filter(lex(filtered, width)) {
        discard router.name in ["r0", "r2", "r5"] and route.igp == 2
        discard router.name == "r3" and prefix in [10.0.0.0/22 ge 24, 2001:db8:1::/48]
    }"#;
    compare_random_networks(3, &[policy], BTreeMap::is_empty);
}

#[test]
fn bird_agrees_on_the_aggregates_of_random_networks() {
    // The first aggregate depends on the one prefix that is later withdrawn, and the second on the first.
    let rules = r#"{
        aggregate [10.0.0.0/23, 10.0.0.0/22] at true from prefix in [10.0.0.0/23 exact, 10.0.0.0/24 exact]
        aggregate [10.0.4.0/22, 2001:db8::/46] at router.name != "r2" from route.igp == 1
        aggregate 10.0.0.0/16 at true from route.igp > 2 and prefix in [10.0.0.0/22 le 23, 10.0.4.0/23 ge 24]
    }"#;
    let policies = ["lex(filtered, width)", "lex(multipath(filtered, max = 32), width)"]
        .map(|algebra| format!("filter({algebra}) {rules}"));
    compare_random_networks(3, &policies.each_ref().map(String::as_str), |links| !links.is_empty());
}

/// In each network, the links of some learned route must be ones that `is_expected`.
fn compare_random_networks(seed_count: u64, policies: &[&str], is_expected: fn(&BTreeMap<LinkId, u64>) -> bool) {
    for_each_seed(seed_count, |seed| {
        let rng = &mut create_rng(seed);
        let routers = format!("name\n{}", (0..ROUTER_COUNT).map(|index| format!("r{index}")).join("\n"));
        let links = (1..ROUTER_COUNT).flat_map(|index| [index; 2]).map(|index| {
            let [neighbor, metric, bandwidth] = [0..index, 1..3, 1..5].map(|range| rng.random_range(range));
            format!("r{index},r{neighbor},{metric},{bandwidth}0\n")
        });
        let links = format!("router,neighbor,metric,bandwidth\n{}", links.collect::<String>());
        let prefixes = (0..8).flat_map(|index| [format!("10.0.{index}.0/24"), format!("2001:db8:{index}::/48")]);
        // `withdraw_prefixes` finds a row by the canonical form of its prefix.
        let prefixes = prefixes.map(|prefix| prefix.replace(":0::", "::"));
        let rows = prefixes
            .chain(["10.0.0.0/16", "10.0.0.0/22", "10.0.0.0/23", "10.0.4.0/22", "2001:db8::/46"].map(str::to_owned))
            .flat_map(|prefix| {
                let origins = [(); 2].map(|()| rng.random_range(0..ROUTER_COUNT)).into_iter().dedup();
                origins.map(move |origin| format!("{prefix},r{origin}\n"))
            });
        let policy = format!("{DEFINITIONS}\npolicy test = {}", policies[seed as usize % policies.len()]);
        let destinations: String = rows.collect();
        let Some(mut comparison) = start_comparison(&policy, [&routers, &links], &destinations, Wiring::PointToPoint)
        else {
            return;
        };
        let simulation = comparison.converge_network();
        let network = simulation.model().network();
        assert!(list_pairs(network).any(|(router, destination)| {
            matches!(simulation.get_selection(router, destination), Selection::Learned(_))
                && is_expected(&list_kernel_routes(&simulation, router)[&network.get_prefix(destination)])
        }));
        comparison.fail_busiest_link();
        comparison.assert_agreement("link failure");
        comparison.withdraw_prefixes();
        comparison.assert_agreement("withdrawal");
    });
}
