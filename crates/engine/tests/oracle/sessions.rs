//! Valley-free policies with rules for single sessions. Their arcs get prefilters, and routines or long lists of rules.

use std::{fmt::Write, sync::Arc};

use itertools::Itertools;
use metaroute_engine::{ClassId, LANE_COUNT, Progress, ShardId, Simulation};
use metaroute_network::Network;
use metaroute_policy::Policy;
use metaroute_testing::{TestRng, compile_policy, create_rng, for_each_seed};
use rand::{Rng, seq::IndexedRandom};

use crate::shard_driver::ShardDriver;
use crate::{apply_model, assert_stable_state, converge_simulation, create_model, derive_model, list_destinations};

const ROUTER_COUNT: usize = 90;
const PREFIX_COUNT: usize = 100;
/// The routers below this index have rules of their own.
const RULED_ROUTER_COUNT: usize = 8;
const TAG_COUNT: usize = 100;
/// Each prohibits valleys, or in the last case nothing, with another kind of prefilter.
const VALLEY_RULES: [&str; 5] = [
    "link.relation in [customer, peer] and route.communities has 1",
    "link.relation in [customer, peer] and (route.communities has 1 or route.communities has 2)",
    "link.relation != provider and route.descents > 0",
    "link.relation == customer and not prefix in [10.0.0.0/16, 10.1.0.0/16]",
    "route.descents > 30",
];

/// Each router has providers and peers among the earlier ones. The last `origin_count` routers originate the prefixes.
fn generate_hierarchy(rng: &mut TestRng, origin_count: usize) -> Network {
    let routers = (0..ROUTER_COUNT).map(|router| format!("n{router},{}", 1 + router * 9 / 10)).join("\n");
    let mut links = String::from("router,neighbor,relation\n");
    for (router, relation) in (1..ROUTER_COUNT).cartesian_product(["provider", "provider", "peer"]) {
        writeln!(links, "n{router},n{},{relation}", rng.random_range(0..router.div_ceil(3))).unwrap();
    }
    let origins = (0..PREFIX_COUNT)
        .map(|prefix| format!("10.{prefix}.0.0/16,n{}", ROUTER_COUNT - rng.random_range(1..=origin_count)));
    let origins = format!("prefix,router\n{}", origins.collect_vec().join("\n"));
    Network::from_csv(&format!("name,asn\n{routers}"), &links, &origins).unwrap()
}

fn generate_condition(rng: &mut TestRng, depth: usize) -> String {
    match rng.random_range(0..if depth < 2 { 10 } else { 7 }) {
        0 | 1 => format!("prefix in [10.{}.0.0/16]", rng.random_range(0..PREFIX_COUNT)),
        2 | 3 => format!("route.path has {}", rng.random_range(1..ROUTER_COUNT)),
        4 | 5 => format!("route.communities has {}", rng.random_range(3..TAG_COUNT)),
        6 => format!("route.path {} {}", [">", "==", "<="].choose(rng).unwrap(), [0, 4, 6].choose(rng).unwrap()),
        kind => {
            let operator = ["and", "and not", "or"][kind - 7];
            format!("({} {operator} {})", generate_condition(rng, depth + 1), generate_condition(rng, depth + 1))
        }
    }
}

/// Returns an action that has a list of rules for each ruled router, in which the first match or every match applies.
fn generate_rules(rng: &mut TestRng, generate_action: impl Fn(&mut TestRng) -> String) -> String {
    let mut text = String::new();
    for router in 0..RULED_ROUTER_COUNT {
        let rule_count = *[1, 2, 6, 20, 60].choose(rng).unwrap();
        let generate_rule = |_| format!("if {} then {} else", generate_condition(rng, 0), generate_action(rng));
        let rules = (0..rule_count).map(generate_rule).collect_vec();
        let list = if rng.random() { rules.join(" ") } else { rules.join(" keep, ") };
        write!(text, "if router.name == \"n{router}\" then do {{ {list} keep }} else ").unwrap();
    }
    text + "keep"
}

/// Returns a policy without the condition of its last rule.
fn generate_source(rng: &mut TestRng) -> String {
    let cost_rules = generate_rules(rng, |rng| match rng.random_range(0..8) {
        0 => "prohibit".into(),
        1 => format!("do {{ add 1, if {} then add 2 else set 0 }}", generate_condition(rng, 1)),
        _ => format!("add {}", rng.random_range(0..5)),
    });
    let tag_rules = generate_rules(rng, |rng| {
        format!("{} {}", ["insert", "insert", "remove"].choose(rng).unwrap(), rng.random_range(3..TAG_COUNT))
    });
    format!(
        "attribute router.asn: 1..1000
        attribute link.relation: enum(customer, peer, provider, internal)
        let path = sequence(router.asn, max_length = 40) {{ originate []  extend prepend neighbor.asn }}
        let cost = distance(max = 1000) {{ originate 0  extend {cost_rules} }}
        let descents = distance(max = 40) {{ originate 0  extend if link.relation == customer then keep else add 1 }}
        let communities = tags(0..1000, rank = none) {{
          originate {{}}
          extend do {{ match link.relation {{ provider => insert 1, peer => do {{ set {{3, 4}}, insert 2, insert router.asn, remove 3 }}, _ => keep }}, {tag_rules} }}
        }}
        policy sessions = filter(lex(path, cost, descents, communities)) {{
          deny route.path has router.asn
          deny "
    )
}

fn complete_policy(source: &str, rng: &mut TestRng) -> Arc<Policy> {
    let (rule, exempt_router) = (VALLEY_RULES.choose(rng).unwrap(), rng.random_range(0..ROUTER_COUNT));
    Arc::new(compile_policy(&format!("{source} {rule} and neighbor.name != \"n{exempt_router}\" }}")))
}

/// A derived graph keeps the prefilters that the first one has learned, although the rules behind them change.
#[test]
fn each_edit_of_the_export_rule_matches_the_oracle() {
    for_each_seed(24, |seed| {
        let rng = &mut create_rng(seed);
        let (network, source) = (generate_hierarchy(rng, ROUTER_COUNT), generate_source(rng));
        let mut simulation = converge_simulation(&complete_policy(&source, rng), &network);
        for _ in 0..6 {
            assert_stable_state(&simulation);
            simulation = apply_model(&simulation, derive_model(&simulation, &complete_policy(&source, rng), &network));
        }
    });
}

#[test]
fn shards_use_the_prefilters_of_the_full_graph() {
    for_each_seed(12, |seed| {
        let rng = &mut create_rng(seed);
        let (network, source) = (generate_hierarchy(rng, ROUTER_COUNT), generate_source(rng));
        let owners = (0..ROUTER_COUNT as u32).map(|router| ShardId(router % 3)).collect();
        ShardDriver::new(create_model(&complete_policy(&source, rng), &network), owners, 3).assert_convergence(rng);
    });
}

/// Rules that name prefixes split the few origins into many classes, most of which repair the table of another.
#[test]
fn exceptions_of_a_parent_class_match_the_oracle() {
    let mut repaired_count = 0;
    for_each_seed(24, |seed| {
        let rng = &mut create_rng(seed);
        let (network, source) = (generate_hierarchy(rng, 4), generate_source(rng));
        let simulation = converge_simulation(&complete_policy(&source, rng), &network);
        assert_stable_state(&simulation);
        let totals = Simulation::compute_totals(simulation.model(), &list_destinations(&network), &Progress::default());
        assert_eq!(&totals, simulation.totals());
        let tables =
            ClassId::list_first(simulation.classes().len()).map(|class| simulation.get_table(class)).collect_vec();
        let shares_words = |&index: &usize| tables[..index].iter().any(|table| table.shares_words_with(tables[index]));
        repaired_count += (0..tables.len()).filter(shares_words).count();
    });
    assert!(repaired_count > LANE_COUNT);
}
