//! Long sequences of edits, inventory changes and events, each applied to the result of the one before.

use std::sync::Arc;

use itertools::Itertools;
use metaroute_engine::{ShardId, Simulation, Totals};
use metaroute_network::{DestinationId, GeneratorOptions, Network, RouterId, generate_network};
use metaroute_policy::{Sources, compile};
use metaroute_testing::{EditSequence, RandomCase, TestRng, compile_policy, create_rng, for_each_seed};
use rand::{Rng, seq::IteratorRandom};

use crate::shard_driver::ShardDriver;
use crate::{RASMARK, apply_model, assert_stable_state, converge_simulation, create_model, derive_model};

#[test]
fn each_edit_matches_the_oracle_and_a_run_from_empty_tables() {
    for_each_seed(64, |seed| {
        let mut sequence = EditSequence::new(seed);
        let mut simulation = converge_simulation(&sequence.policy, &sequence.network);
        for _ in 0..if sequence.policy.program.denials.len() > 50 { 6 } else { 25 } {
            sequence.apply_random_change();
            simulation = apply_model(&simulation, derive_model(&simulation, &sequence.policy, &sequence.network));
            assert_stable_state(&simulation);
            let expected = converge_simulation(&sequence.policy, &sequence.network);
            let get_state = |simulation: &Simulation| Totals { route_change_count: 0, ..simulation.totals().clone() };
            assert_eq!(get_state(&simulation), get_state(&expected));
            for destination in sequence.network.list_destinations() {
                let [actual, expected] =
                    [&simulation, &expected].map(|simulation| simulation.find_table(destination).unwrap());
                assert_eq!(actual.slot_words(), expected.slot_words());
            }
        }
    });
}

/// Replaces a token of the rules of `source` by one that follows the same token elsewhere, or extends a condition.
fn mutate_source(source: &str, rng: &mut TestRng) -> String {
    let (declarations, rules): (Vec<_>, Vec<_>) = source.lines().partition(|line| line.starts_with("attribute"));
    let rules = ["(", ")", ","].iter().fold(rules.join(" "), |text, token| text.replace(token, &format!(" {token} ")));
    let mut tokens = rules.split_whitespace().collect_vec();
    let index = rng.random_range(1..tokens.len());
    tokens[index] = match tokens[index] {
        "and" => "or",
        "or" => "and",
        "==" => "!=",
        "if" => ["if not", "if prefix in [10.0.0.0/9] and", "if prefix in [10.64.0.0/10] or"][rng.random_range(0..3)],
        _ => tokens.windows(2).filter(|pair| pair[0] == tokens[index - 1]).choose(rng).unwrap()[1],
    };
    format!("{}\n{}", declarations.join("\n"), tokens.join(" ").replace(" ( ", "("))
}

/// Unlike those of [`EditSequence`], these policies use every base algebra and operator.
#[test]
fn each_mutation_of_a_random_policy_matches_the_oracle() {
    for_each_seed(150, |seed| {
        let (mut case, rng) = (RandomCase::new(seed), &mut create_rng(!seed));
        let mut simulation = converge_simulation(&case.policy, &case.network);
        for _ in 0..6 {
            let network = case.network.clone();
            case.edit_policy(|source| {
                let is_valid = |mutated: &String| {
                    let policy =
                        compile(&Sources::from_text("test.mr", mutated.as_str())).ok().filter(|_| mutated != source);
                    policy.is_some_and(|policy| {
                        network.bind(&policy.program).is_ok() && metaroute_prover::is_accepted(&policy)
                    })
                };
                (0..20).map(|_| mutate_source(source, rng)).find(is_valid).unwrap_or_else(|| source.to_owned())
            });
            simulation = apply_model(&simulation, derive_model(&simulation, &case.policy, &case.network));
            assert_stable_state(&simulation);
        }
    });
}

#[test]
fn shards_run_policies_with_many_rules_and_communities() {
    for_each_seed(36, |seed| {
        let mut sequence = EditSequence::new(seed);
        let owners = sequence.network.list_routers().map(|router| ShardId(router.0 % 3)).collect();
        let mut driver = ShardDriver::new(create_model(&sequence.policy, &sequence.network), owners, 3);
        for _ in 0..3 {
            driver.assert_convergence(&mut sequence.rng);
            sequence.apply_event();
            driver.model = create_model(&sequence.policy, &sequence.network);
        }
    });
}

/// Routes no longer carry the tag afterwards, so the old rule's condition cannot be evaluated on them.
#[test]
fn each_edit_that_removes_the_last_test_of_a_tag_matches_the_oracle() {
    let options = GeneratorOptions { destination_count: 20, ..GeneratorOptions::SMALL };
    let network = generate_network(options).unwrap().files.parse().unwrap();
    let create_policy = |rule: &str| {
        Arc::new(compile_policy(&format!(
            "let marks = tags(0..9, rank = none) {{ originate {{1}}  extend keep }}
            policy discounted = lex(distance(max = 999) {{ originate 0  extend {rule} add 2 }}, marks)"
        )))
    };
    for_each_seed(12, |seed| {
        let router = network.get_router_name(RouterId(seed as u32 % network.router_count() as u32));
        let rule = format!("if router.name == {router:?} and route.marks has 1 then add 1 else");
        let before = converge_simulation(&create_policy(&rule), &network);
        assert_stable_state(&apply_model(&before, derive_model(&before, &create_policy(""), &network)));
    });
}

/// These rules overlap on most routes, which random ones seldom do. Tag 1 is originated, 2 is inserted, and 3 is removed.
#[test]
fn each_edit_between_two_orders_of_overlapping_rules_matches_the_oracle() {
    let rules = [
        "route.marks has 1 and link.cost > 5 then add 1",
        "route.marks has 2 and link.cost > 2 then add 2",
        "not route.marks has 3 then add 30",
        "prefix in [10.0.0.0/8] and link.cost < 8 then add 20",
    ];
    let create_policy = |rules: Vec<&str>| {
        let chain: String = rules.iter().map(|rule| format!("if {rule} else ")).collect();
        Arc::new(compile_policy(&format!(
            "attribute link.cost: 1..9
            let marks = tags(0..9, rank = none) {{
              originate {{1, 3}}  extend if link.cost < 3 then insert 2 else if link.cost < 5 then remove 3 else keep }}
            policy marked = lex(distance(max = 9999) {{ originate 0  extend {chain} add link.cost }}, marks)"
        )))
    };
    let policies = (0..3).flat_map(|length| rules.into_iter().permutations(length)).map(create_policy).collect_vec();
    for_each_seed(4, |seed| {
        let (rng, routers) = (&mut create_rng(seed), (0..16).map(|router| format!("n{router}")).join("\n"));
        let format_link = |(router, step)| format!("n{router},n{},{}", (router + step) % 16, rng.random_range(1..=9));
        let links = itertools::iproduct!(0..16, [1, 5]).map(format_link).join("\n");
        let files = [format!("name\n{routers}"), format!("router,neighbor,cost\n{links}")];
        let network = Network::from_csv(&files[0], &files[1], "prefix,router\n10.0.0.0/8,n0\n11.0.0.0/8,n7").unwrap();
        for old in &policies {
            let before = converge_simulation(old, &network);
            for new in &policies {
                assert_stable_state(&apply_model(&before, derive_model(&before, new, &network)));
            }
        }
    });
}

fn apply_denial(simulation: &Simulation, condition: &str) -> Simulation {
    let source =
        RASMARK.replace("policy rasmark = ", "policy rasmark = filter(") + &format!(") {{ deny {condition} }}");
    apply_model(simulation, create_model(&Arc::new(compile_policy(&source)), simulation.model().network()))
}

fn converge_small_carrier() -> Simulation {
    let options = GeneratorOptions { destination_count: 200, ..GeneratorOptions::SMALL };
    converge_simulation(&Arc::new(compile_policy(RASMARK)), &generate_network(options).unwrap().files.parse().unwrap())
}

#[test]
fn edit_for_one_prefix_shares_all_other_tables() {
    let before = converge_small_carrier();
    let network = before.model().network();
    let after = apply_denial(&before, &format!("prefix in [{} exact]", network.get_prefix(DestinationId(7))));
    let is_new = |&destination: &DestinationId| {
        !Arc::ptr_eq(before.find_table(destination).unwrap(), after.find_table(destination).unwrap())
    };
    assert_eq!(network.list_destinations().filter(is_new).collect_vec(), [DestinationId(7)]);
}

#[test]
fn rollout_counts_each_route_that_it_removes() {
    let before = converge_small_carrier();
    let after = apply_denial(&before, "true");
    let origination_count: usize = before
        .model()
        .network()
        .list_destinations()
        .map(|id| before.model().network().get_originations(id).len())
        .sum();
    let lost_count = before.totals().routed_count - after.totals().routed_count;
    assert_eq!(after.totals().routed_count, origination_count as u64);
    // An origin that preferred another origin's route switches to its own.
    assert!((lost_count..=lost_count + origination_count as u64).contains(&after.totals().route_change_count));
}

/// A ring with chords, in which `routers_per_system` routers share each AS number.
#[test]
fn paths_of_thousands_of_autonomous_systems_match_the_oracle() {
    const ROUTER_COUNT: usize = 9000;
    for (routers_per_system, action) in [(1, "neighbor"), (2, "neighbor"), (1, "router"), (3, "router")] {
        let get_asn = |router: usize| 1 + router / (2 * routers_per_system) * 2 + router % 2;
        let routers = (0..ROUTER_COUNT).map(|router| format!("n{router},{}", get_asn(router))).join("\n");
        let list_links =
            |router| [1, 2, 6 * router + 3].map(|step| format!("n{router},n{}", (router + step) % ROUTER_COUNT));
        let links = (0..ROUTER_COUNT).flat_map(list_links).join("\n");
        let files = [format!("name,asn\n{routers}"), format!("router,neighbor\n{links}")];
        let network =
            Network::from_csv(&files[0], &files[1], "prefix,router\n10.0.0.0/8,n0\n11.0.0.0/8,n4001").unwrap();
        let source = format!(
            "attribute router.asn: 1..65535
            let path = simple_sequence(router.asn, max_length = 63) {{ originate []  extend prepend {action}.asn }}
            policy shortest = filter(path) {{ deny route.path has 3 and router.asn > 100 }}"
        );
        assert_stable_state(&converge_simulation(&Arc::new(compile_policy(&source)), &network));
    }
}
