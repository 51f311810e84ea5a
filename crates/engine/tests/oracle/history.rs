//! A result must not depend on the versions that came before it.

use std::sync::Arc;

use itertools::Itertools;
use metaroute_engine::{Model, ShardSetup, Simulation};
use metaroute_network::Network;
use metaroute_testing::compile_policy;

use crate::{apply_model, assert_stable_state, converge_simulation, create_model, derive_model, list_destinations};

fn compute_encoding_hash(model: &Arc<Model>) -> u64 {
    ShardSetup::new(model.clone(), &vec![0; model.network().router_count()], 0, None).compute_encoding_hash()
}

/// Asserts that each destination with different routes is listed as affected. Both networks have the same topology.
fn assert_affected_destinations(old: &Simulation, new: &Simulation) {
    let (old_network, network) = (old.model().network(), new.model().network());
    let affected = old.model().list_affected_destinations(new.model(), &list_destinations(network));
    for destination in network.list_destinations().filter(|destination| !affected.contains(destination)) {
        let Some(old_destination) = old_network.find_destination(&network.get_prefix(destination)) else { continue };
        for router in 0..network.router_count() as u32 {
            assert_eq!(old.get_selection(router, old_destination), new.get_selection(router, destination));
        }
    }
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
    let denials = ["route.hops > 100", "route.marks has 1", "not route.marks has 1"];
    assert_edits(&denials.map(|denial| (format_policy(tags, "add 1", denial), network.clone())));
}

#[test]
fn rule_without_effect_gives_the_layout_of_a_fresh_model() {
    let (tags, network) = ("tags(0..9, rank = none) { originate {2}  extend keep }", create_network("north"));
    let extensions = ["add 1", "if route.marks has 2 then add 1 else add 1"];
    assert_edits(&extensions.map(|extension| (format_policy(tags, extension, "false"), network.clone())));
}
