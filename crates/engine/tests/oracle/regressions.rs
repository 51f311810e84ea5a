//! Faults that other routing software has shipped.

use std::sync::Arc;

use itertools::Itertools;
use metaroute_engine::{Selection, ShardId, Simulation};
use metaroute_network::{ArcId, DestinationId, GeneratorOptions, Network, RouterId, generate_network};
use metaroute_testing::{compile_policy, create_rng};
use rand::seq::SliceRandom;

use crate::shard_driver::ShardDriver;
use crate::{RASMARK, apply_model, apply_network, assert_stable_state, converge_simulation, create_model};

const COST_THEN_HOPS: &str = "attribute link.cost: 0..9
    policy cheapest = lex(distance(max = 99) { originate 0 extend add link.cost }, distance(max = 99) { originate 0 extend add 1 })";
const ORIGIN_AT_D: &str = "prefix,router\n10.0.0.0/8,d";

/// Routers `a` to `d` and one prefix, both in one process and with a shard for each router.
struct Scenario {
    simulation: Simulation,
    driver: ShardDriver,
}

impl Scenario {
    fn new(source: &str, links: &str, destinations: &str) -> Self {
        let network = Network::from_csv("name,region\na,x\nb,x\nc,x\nd,x", links, destinations).unwrap();
        let simulation = converge_simulation(&Arc::new(compile_policy(source)), &network);
        Self { driver: ShardDriver::new(simulation.model().clone(), (0..4).map(ShardId).collect(), 4), simulation }
    }

    /// The shards learn of the event, but run no round.
    fn apply_event(&mut self, event: &str) {
        let mut network = self.simulation.model().network().clone();
        network.apply(&event.parse().unwrap()).unwrap();
        self.simulation = apply_network(&self.simulation, &network);
        self.driver.model = self.simulation.model().clone();
    }

    /// `expected` has the next hop of each router, or `-` where the prefix is prohibited.
    #[track_caller]
    fn assert_next_hops(&mut self, expected: &str) {
        let network = self.simulation.model().network();
        let next_hops =
            (0..4).map(RouterId).map(|router| match self.simulation.get_selection(router, DestinationId(0)) {
                Selection::Prohibited => "-",
                Selection::Originated => network.get_router_name(router),
                Selection::Learned(arc) => network.get_router_name(network.get_sender(arc)),
            });
        assert_eq!(next_hops.collect::<String>(), expected);
        assert_stable_state(&self.simulation);
        self.driver.assert_convergence(&mut create_rng(0));
    }
}

#[test]
fn metric_does_not_wrap_around() {
    for max in [8, 15, 16, 31, 32, 48].map(|bit_count| (1_u64 << bit_count) - 1) {
        let source = format!(
            "attribute link.cost: 1..{max} policy cost = distance(max = {max}) {{ originate 0 extend add link.cost }}"
        );
        let links = format!("router,neighbor,cost\nc,d,{max}\nb,c,1\na,c,{max}");
        Scenario::new(&source, &links, ORIGIN_AT_D).assert_next_hops("--dd");
    }
}

/// The key fits one word only if the bandwidths are replaced by their indexes among those in the network.
#[test]
fn conditions_on_a_compressed_field_compare_its_values() {
    for (limit, expected) in [(9, "cadd"), (499, "cadd"), (500, "c-dd"), (8999, "c-dd"), (9000, "d-dd")] {
        let source = format!(
            "attribute link.speed: 1..4_000_000_000
            let width = bandwidth(max = 4_000_000_000) {{ originate 4_000_000_000  extend limit link.speed }}
            let hops = distance(max = 4_000_000_000) {{ originate 0  extend add 1 }}
            policy widest = filter(lex(width, hops)) {{ deny route.width <= {limit} }}"
        );
        let links = "router,neighbor,speed\na,d,10\nc,d,9000\na,c,500\na,b,9000";
        Scenario::new(&source, links, ORIGIN_AT_D).assert_next_hops(expected);
    }
}

#[test]
fn sum_over_the_maximum_does_not_become_absent() {
    for max in [6, 7, 8] {
        let source = format!(
            "attribute link.cost: 1..{max}
            let cost = optional(distance(max = {max}) {{ originate 0  extend add link.cost }}, absent = worst)
            policy cheapest = lex(cost, distance(max = 9) {{ originate 0  extend add 1 }})"
        );
        let links = format!("router,neighbor,cost\nc,d,{max}\nb,c,1\na,c,{max}");
        Scenario::new(&source, &links, ORIGIN_AT_D).assert_next_hops("--dd");
    }
}

#[test]
fn large_map_runs_on_links_with_distinct_steps() {
    let values = (0..4096).map(|index| format!("v{index}")).collect_vec();
    let source = format!(
        "attribute link.delay_us: 0..500_000
        let class = ranked({}) {{ originate v0  extend map {{ {} }} }}
        policy large = lex(class, distance(max = 500_000, overflow = saturate) {{ originate 0  extend add link.delay_us }})",
        values.join(", "),
        values.iter().tuple_windows().map(|(from, to)| format!("{from} -> {to}")).join(", "),
    );
    assert_convergence_with_distinct_delays(&source);
}

#[test]
fn rules_of_a_link_that_are_spread_over_a_long_chain_keep_their_order() {
    // Each router has a few rules in each chunk of the chain, and several for most prefixes.
    let arms = (0..30_000).map(|index| {
        let name = ["a", "b", "c", "d"].get(index % 301).unwrap_or(&"other");
        format!("if router.name == {name:?} and prefix in [10.{}.0.0/16] then add {}", index % 41, index % 13 + 1)
    });
    let chain = arms.format(" else ");
    let source = format!("policy spread = distance(max = 99) {{ originate 0 extend {chain} else add 5 }}");
    let rows = (0..48).map(|index| format!("10.{index}.0.0/16,d")).format("\n");
    let (links, destinations) = ("router,neighbor\na,b\nb,c\nc,d\na,c\nb,d", format!("prefix,router\n{rows}"));
    let network = Network::from_csv("name\na\nb\nc\nd", links, &destinations).unwrap();
    assert_stable_state(&converge_simulation(&Arc::new(compile_policy(&source)), &network));
}

#[test]
fn large_condition_runs_on_links_with_distinct_values() {
    let source = format!(
        "attribute link.delay_us: 0..500_000
        let condition0 = link.delay_us == 500_000
        {}
        policy large = filter(distance(max = 9) {{ originate 0  extend add 1 }}) {{ deny condition15 }}",
        (0..15).map(|index| format!("let condition{} = condition{index} or condition{index}", index + 1)).join("\n"),
    );
    assert_convergence_with_distinct_delays(&source);
}

fn assert_convergence_with_distinct_delays(source: &str) {
    let links = (0..3000).map(|delay| format!("a,d,{delay}")).join("\n");
    let network = Network::from_csv("name\na\nd", &format!("router,neighbor,delay_us\n{links}"), ORIGIN_AT_D).unwrap();
    let simulation = converge_simulation(&Arc::new(compile_policy(source)), &network);
    assert_eq!(
        (simulation.get_selection(RouterId(0), DestinationId(0)), simulation.totals().violation_count),
        (Selection::Learned(ArcId(0)), 0)
    );
}

#[test]
fn zero_cost_links_make_no_loop() {
    let mut scenario = Scenario::new(COST_THEN_HOPS, "router,neighbor,cost\na,b,0\nb,c,0\nc,a,0\nc,d,0", ORIGIN_AT_D);
    scenario.assert_next_hops("ccdd");
    scenario.apply_event("link-set c d cost=9");
    scenario.assert_next_hops("ccdd");
    scenario.apply_event("link-down c d");
    scenario.assert_next_hops("---d");
}

#[test]
fn arithmetic_leaves_an_absent_attribute_absent() {
    for (rank, expected) in [("best", "bcdd"), ("worst", "aadd")] {
        let source = format!(
            "attribute origin.med: optional 0..7
             let med = optional(distance(max = 7) {{ originate origin.med extend add 7 }}, absent = {rank})
             policy exit = lex(med, distance(max = 9) {{ originate 0 extend add 1 }})"
        );
        let destinations = "prefix,router,med\n10.0.0.0/8,a,0\n10.0.0.0/8,d,";
        Scenario::new(&source, "router,neighbor\na,b\nb,c\nc,d", destinations).assert_next_hops(expected);
    }
}

#[test]
fn no_route_over_parallel_links_survives_a_restart_of_the_neighbor() {
    let mut scenario =
        Scenario::new(COST_THEN_HOPS, "router,neighbor,cost\na,b,2\na,b,1\nb,a,1\nb,d,1\nd,b,1", ORIGIN_AT_D);
    scenario.assert_next_hops("bd-d");
    for event in ["router-crash b", "withdraw 10.0.0.0/8", "router-restart b"] {
        scenario.apply_event(event);
    }
    scenario.driver.shards[1] = None;
    scenario.assert_next_hops("----");
}

#[test]
fn fast_flap_leaves_no_orphan() {
    for seed in 0..10 {
        let mut scenario =
            Scenario::new(COST_THEN_HOPS, "router,neighbor,cost\na,b,1\nb,c,1\nc,a,5\nc,d,1", ORIGIN_AT_D);
        scenario.assert_next_hops("bcdd");
        for event in ["link-down c d", "link-up c d", "link-down c d"] {
            scenario.apply_event(event);
            scenario.driver.converge_shards(&mut create_rng(seed));
        }
        scenario.assert_next_hops("---d");
    }
}

#[test]
fn neighbors_that_restart_together_or_never_return_do_not_block_convergence() {
    let mut scenario = Scenario::new(COST_THEN_HOPS, "router,neighbor,cost\na,b,1\nb,c,1\nc,d,1\nd,a,9", ORIGIN_AT_D);
    scenario.assert_next_hops("bcdd");
    scenario.driver.shards[1] = None;
    scenario.driver.shards[2] = None;
    scenario.assert_next_hops("bcdd");
    scenario.driver.cuts.extend([[ShardId(2), ShardId(1)], [ShardId(2), ShardId(3)]]);
    assert_eq!(scenario.driver.assert_convergence(&mut create_rng(0)).routed_count, 3);
}

#[test]
fn policy_that_prohibits_a_route_withdraws_it() {
    let mut scenario = Scenario::new(COST_THEN_HOPS, "router,neighbor,cost\na,b,1\nb,c,7\nc,d,1", ORIGIN_AT_D);
    scenario.assert_next_hops("bcdd");
    let source = COST_THEN_HOPS.replace("add link.cost", "if link.cost == 7 then prohibit else add link.cost");
    let model = create_model(&Arc::new(compile_policy(&source)), scenario.simulation.model().network());
    scenario.simulation = apply_model(&scenario.simulation, model.clone());
    scenario.driver.model = model;
    scenario.assert_next_hops("--dd");
}

#[test]
fn provider_cycle_converges() {
    let links = "router,neighbor,relation,delay_us\na,b,customer,0\nb,c,customer,0\nc,a,customer,0\nc,d,customer,0";
    let mut scenario = Scenario::new(RASMARK, links, "prefix,router,class\n10.0.0.0/8,d,customer");
    scenario.assert_next_hops("bcdd");
    scenario.apply_event("withdraw 10.0.0.0/8");
    scenario.assert_next_hops("----");
}

#[test]
fn order_of_input_rows_does_not_change_the_digest() {
    let files = generate_network(GeneratorOptions::SMALL).unwrap().files;
    let policy = Arc::new(compile_policy("policy hops = distance(max = 99) { originate 0 extend add 1 }"));
    let mut digests = (0..4).map(|seed| {
        let [routers, links, destinations] = [&files.routers, &files.links, &files.destinations].map(|text| {
            let mut lines = text.lines().collect_vec();
            lines[1..].shuffle(&mut create_rng(seed));
            lines.join("\n")
        });
        converge_simulation(&policy, &Network::from_csv(&routers, &links, &destinations).unwrap()).totals().digest
    });
    assert!(digests.all_equal());
}
