//! Edits of registers that some links overwrite, as BGP sessions do, and that rules of other registers may read.

use std::sync::Arc;

use itertools::Itertools;
use metaroute_network::Network;
use metaroute_policy::Policy;
use metaroute_testing::{TestRng, compile_policy, create_rng, for_each_seed};
use rand::{Rng, seq::IndexedRandom};

use crate::{apply_model, assert_stable_state, converge_simulation, derive_model};

const ROUTER_COUNT: usize = 24;
const ROUTERS_PER_DOMAIN: usize = 6;
const CIRCUIT_COUNT: usize = 12;

/// Each `{}` takes one rule, with one of the [`ACTIONS`] of the same index.
const TEMPLATE: &str = "
attribute link.external: 0..1
attribute link.circuit: 0..99
attribute link.cost: 1..9
let external = link.external == 1
let domains = distance(max = 30) { originate 0  extend if external then {} add 1 else keep }
let penalty = distance(max = 40) { originate 0  extend if external then {} set 2 else {} keep }
let metric = distance(max = 60) { originate 0  extend if external then do { {} keep, set 0, {} keep } else do { add link.cost, {} keep } }
let marks = tags(0..9, rank = none) { originate { }  extend do { if external then set { } else keep, {} keep } }
policy edited = filter(lex(domains, penalty, metric, marks)) { deny {} false }";
const ACTIONS: [&[&str]; 8] = [
    &["add 2", "prohibit"],
    &["set 0", "set 5", "keep", "add 1"],
    &["add 1", "add 3", "prohibit"],
    &["add 55", "prohibit"],
    &["add 3", "set 9"],
    &["add 1", "add 7", "add 40", "prohibit"],
    &["insert 1", "insert 2", "remove 1"],
    &[],
];

fn generate_rule(rng: &mut TestRng, actions: &[&str]) -> String {
    let circuit = rng.random_range(0..CIRCUIT_COUNT);
    let site = [format!("link.circuit == {circuit}"), format!("link.circuit > {circuit}")];
    let tests =
        ["true", "true", "route.metric > 6", "route.penalty > 2", "route.marks has 1", "prefix in [10.0.0.0/12]"];
    let condition = format!("{} and {}", site.choose(rng).unwrap(), tests.choose(rng).unwrap());
    match actions.choose(rng) {
        _ if rng.random_bool(0.3) => String::new(),
        Some(action) => format!("if {condition} then {action} else"),
        None => format!("{condition} or"),
    }
}

fn generate_domains(rng: &mut TestRng) -> Network {
    let routers = (0..ROUTER_COUNT).map(|router| format!("n{router}")).join("\n");
    let format_link = |(router, step): (usize, usize)| {
        let neighbor = (router + rng.random_range(1..=step)) % ROUTER_COUNT;
        let is_external = u8::from(router / ROUTERS_PER_DOMAIN != neighbor / ROUTERS_PER_DOMAIN);
        format!(
            "n{router},n{neighbor},{is_external},{},{}",
            rng.random_range(0..CIRCUIT_COUNT),
            rng.random_range(1..=4)
        )
    };
    let links = itertools::iproduct!(0..ROUTER_COUNT, [1, ROUTERS_PER_DOMAIN]).map(format_link).join("\n");
    let format_origination = |(index, start)| format!("10.{index}.0.0/16,n{}", start + rng.random_range(0..2));
    let originations = itertools::iproduct!(0..32, [0, 8, 16, 20]).map(format_origination).step_by(3).join("\n");
    Network::from_csv(
        &format!("name\n{routers}"),
        &format!("router,neighbor,external,circuit,cost\n{links}"),
        &format!("prefix,router\n{originations}"),
    )
    .unwrap()
}

fn compile_rules(rules: &[String]) -> Arc<Policy> {
    Arc::new(compile_policy(&TEMPLATE.split("{}").interleave(rules.iter().map(String::as_str)).join("")))
}

/// The link from `b` to `c` overwrites the metric, but first turns it into a longer path for `d` too.
#[test]
fn an_edit_spreads_through_a_rule_of_another_register() {
    let links = "router,neighbor,external,circuit,cost\na,b,0,1,1\nb,c,1,2,1\nc,d,1,0,1\na,e,1,0,1\ne,d,1,0,1";
    let network = Network::from_csv("name\na\nb\nc\nd\ne", links, "prefix,router\n10.0.0.0/8,a").unwrap();
    let mut rules = ACTIONS.map(|_| String::new());
    rules[0] = "if link.circuit == 2 and route.metric > 6 then add 2 else".to_owned();
    let before = converge_simulation(&compile_rules(&rules), &network);
    rules[5] = "if link.circuit == 1 then add 7 else".to_owned();
    let after = apply_model(&before, derive_model(&before, &compile_rules(&rules), &network));
    assert_stable_state(&after);
    assert_eq!(after.totals().route_change_count, 1);
}

#[test]
fn each_edit_matches_the_oracle() {
    for_each_seed(40, |seed| {
        let rng = &mut create_rng(seed);
        let (network, mut rules) = (generate_domains(rng), ACTIONS.map(|actions| generate_rule(rng, actions)));
        let mut simulation = converge_simulation(&compile_rules(&rules), &network);
        for _ in 0..25 {
            for _ in 0..rng.random_range(1..=2) {
                let index = rng.random_range(0..rules.len());
                rules[index] = generate_rule(rng, ACTIONS[index]);
            }
            simulation = apply_model(&simulation, derive_model(&simulation, &compile_rules(&rules), &network));
            assert_stable_state(&simulation);
        }
    });
}
