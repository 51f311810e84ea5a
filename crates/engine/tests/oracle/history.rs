//! A result must not depend on the versions that came before it.

use std::sync::Arc;

use itertools::Itertools;
use metaroute_engine::{Model, ShardId, ShardSetup, Simulation, Totals};
use metaroute_network::Network;
use metaroute_testing::{VersionChain, compile_policy, for_each_seed};
use rand::Rng;

use crate::shard_driver::ShardDriver;
use crate::{apply_model, assert_stable_state, converge_simulation, create_model, derive_model, list_destinations};

pub(crate) fn compute_encoding_hash(model: &Arc<Model>) -> u64 {
    ShardSetup::new(model.clone(), &vec![ShardId(0); model.network().router_count()], ShardId(0), None)
        .compute_encoding_hash()
}

/// Asserts that each destination with different routes is listed as affected.
fn assert_affected_destinations(old: &Simulation, new: &Simulation) {
    let (old_network, network) = (old.model().network(), new.model().network());
    let affected = old.model().list_affected_destinations(new.model(), &list_destinations(network));
    for destination in network.list_destinations().filter(|destination| !affected.contains(destination)) {
        let Some(old_destination) = old_network.find_destination(&network.get_prefix(destination)) else { continue };
        for router in network.list_routers() {
            assert_eq!(old.get_selection(router, old_destination), new.get_selection(router, destination));
        }
    }
}

/// A simulation and three shards follow each chain. A worker that restarts compiles the current version afresh.
#[test]
fn each_version_of_a_random_chain_equals_a_fresh_run() {
    for_each_seed(120, |seed| {
        let mut chain = VersionChain::new(seed);
        let mut simulation = converge_simulation(&chain.policy, &chain.network);
        let mut driver = ShardDriver::new(simulation.model().clone(), [].into(), 3);
        driver.cost_factors = vec![0, 1];
        for _ in 0..20 {
            chain.apply_random_change();
            let VersionChain { policy, network, rng, .. } = &mut chain;
            let expected = converge_simulation(policy, network);
            assert_affected_destinations(&simulation, &expected);
            simulation = apply_model(&simulation, derive_model(&simulation, policy, network));
            assert!(simulation.model().compiled_policy().recompile().is_some(), "the program differs");
            assert_stable_state(&simulation);
            let get_state = |simulation: &Simulation| Totals { route_change_count: 0, ..simulation.totals().clone() };
            assert_eq!(get_state(&simulation), get_state(&expected));

            driver.model = simulation.model().clone();
            driver.place_routers_by_name();
            assert_eq!(
                compute_encoding_hash(&driver.model),
                compute_encoding_hash(expected.model()),
                "the layout differs"
            );
            match rng.random_range(0..8) {
                0 | 1 => driver.restart_worker(ShardId(rng.random_range(0..3)), expected.model().clone()),
                2 => {
                    driver.abandon_run(rng, 0.6);
                    continue;
                }
                _ => {}
            }
            driver.assert_convergence(rng);
            assert!(driver.list_encoding_hashes().iter().all_equal(), "the encodings differ");
        }
    });
}

/// Derives each of `versions` from each other one, and compares the result with a fresh one.
fn assert_edits(versions: &[(String, Network)]) {
    for pair in versions.iter().permutations(2) {
        let [old_policy, policy] = [0, 1].map(|index| Arc::new(compile_policy(&pair[index].0)));
        let old = converge_simulation(&old_policy, &pair[0].1);
        let new = apply_model(&old, derive_model(&old, &policy, &pair[1].1));
        assert_affected_destinations(&old, &converge_simulation(&policy, &pair[1].1));
        assert_stable_state(&new);
        assert_eq!(compute_encoding_hash(new.model()), compute_encoding_hash(&create_model(&policy, &pair[1].1)));
    }
}

fn create_network(first_region: &str) -> Network {
    let routers = format!("name,region\na,{first_region}\nb,south\nc,west\nd,west");
    let destinations = "prefix,router\n10.0.0.0/24,a\n192.0.2.0/24,a\n10.0.1.0/24,d";
    Network::from_csv(&routers, "router,neighbor\na,b\nb,c\nc,d", destinations).unwrap()
}

fn format_policy(tags: &str, extension: &str, denial: &str) -> String {
    format!(
        "attribute router.region: symbol(64)
        let marks = {tags}
        let hops = distance(max = 255) {{ originate 0  extend {extension} }}
        policy example = filter(lex(hops, marks)) {{ deny router.name == \"c\" and {denial} }}"
    )
}

#[test]
fn edit_may_remove_a_symbol_with_its_rule() {
    let network = create_network("north");
    let versions = [("first, second", "second"), ("first, third", "third"), ("first", "first")].map(|(values, tag)| {
        let tags = format!("tags(enum({values}), rank = none) {{ originate {{{tag}}}  extend keep }}");
        (format_policy(&tags, "add 1", &format!("route.marks has {tag}")), network.clone())
    });
    assert_edits(&versions);
}

#[test]
fn edit_may_rename_or_respell_a_quoted_symbol() {
    let tags = "tags(router.region, rank = count) { originate {router.region}  extend insert router.region }";
    let policies = ["north", "mistyped", "Z\u{fc}rich", "Zu\u{308}rich"]
        .map(|region| format_policy(tags, "add 1", &format!("route.marks has \"{region}\"")));
    assert_edits(&itertools::iproduct!(policies, ["north", "Z\u{fc}rich"].map(create_network)).collect_vec());
}

#[test]
fn edit_affects_a_tag_that_a_prefix_list_originates() {
    let (tags, network) = (
        "tags(0..9, rank = none) { originate if prefix in [10.0.0.0/8 orlonger] then {1} else {}  extend keep }",
        create_network("north"),
    );
    let denials = ["false", "route.marks has 1", "not route.marks has 1"];
    assert_edits(&denials.map(|denial| (format_policy(tags, "add 1", denial), network.clone())));
}

#[test]
fn rule_without_effect_gives_the_layout_of_a_fresh_model() {
    let (tags, network) = ("tags(0..9, rank = none) { originate {2}  extend keep }", create_network("north"));
    let extensions = ["add 1", "if route.marks has 2 then add 1 else add 1"];
    assert_edits(&extensions.map(|extension| (format_policy(tags, extension, "false"), network.clone())));
}

/// With so many AS numbers, a route carries only those that a path can repeat, which depends on the links.
#[test]
fn edits_of_a_simple_sequence_of_many_members_give_the_layout_of_a_fresh_model() {
    let networks = [(80, 7), (80, 9), (70, 7)].map(|(asn_count, step)| {
        let routers = (0..80).map(|router| format!("n{router},{}", router % asn_count)).join("\n");
        let links =
            itertools::iproduct!(0..80, [1, step]).map(|(router, step)| format!("n{router},n{}", (router + step) % 80));
        let [routers, links] = [format!("name,asn\n{routers}"), format!("router,neighbor\n{}", links.format("\n"))];
        Network::from_csv(&routers, &links, "prefix,router\n10.0.0.0/8,n3").unwrap()
    });
    let extensions = [
        "prepend router.asn",
        "prepend neighbor.asn",
        "if router.asn == 20 then prepend router.asn else prepend neighbor.asn",
    ];
    let policies = extensions.map(|extension| {
        format!(
            "attribute router.asn: 0..99
            policy path = simple_sequence(router.asn, max_length = 63) {{ originate []  extend {extension} }}"
        )
    });
    assert_edits(&itertools::iproduct!(policies, networks).collect_vec());
}
