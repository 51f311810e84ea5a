//! A comparison that skips the routers behind a changed one equals a comparison that visits every router.

use super::compare_states;
use super::random::Configuration;
use super::walker::ASSERTIONS;
use metaroute_testing::{create_rng, for_each_seed};
use rand::Rng;
use rand::seq::IteratorRandom;

#[test]
fn comparison_of_zones_equals_one_of_all_routers() {
    for_each_seed(400, |seed| {
        let rng = &mut create_rng(seed);
        let mut configuration = Configuration::generate(rng, 26, 30);
        configuration.add_dual_homed_routers(rng, 100);
        let (mut old_network, old_policy) = (configuration.build_network(), configuration.build_policy());
        (0..rng.random_range(1..12)).for_each(|_| configuration.edit_policy(rng));
        (0..rng.random_range(0..3)).for_each(|_| configuration.edit_inventory(rng));
        let (mut network, policy) = (configuration.build_network(), configuration.build_policy());
        network.apply(&"announce 99.0.0.0/8 n00".parse().unwrap()).unwrap();
        // Under a hijack, a router can keep its route and no longer deliver.
        for prefix in old_network.prefixes().iter().copied().choose_multiple(rng, 5) {
            let hijack = format!("announce {prefix} n02").parse().unwrap();
            [&mut old_network, &mut network].into_iter().for_each(|network| network.apply(&hijack).unwrap());
        }
        let bound = format!("max delay_us {}", rng.random_range(12..24));
        let more_assertions = [&bound, &bound, "max hops 7", "max-increase hops 1", "max-increase delay_us 20%"];
        let assertion = ASSERTIONS.lines().chain(more_assertions).choose(rng).unwrap();
        // One task has all groups, so that small increases of delay are soon not among the largest.
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        // An address that resolves differently in the two versions makes the comparison visit every router.
        let [actual, expected] = ["99.0.0.0/8", "99.0.0.1"].map(|item| {
            let assertions = format!("{assertion}\nmax hops 999 to {item}");
            let mut comparison = pool.install(|| {
                compare_states(Some((&old_network, &old_policy)), (&network, &policy), &assertions, &[], 1)
            });
            comparison.assertions.pop();
            comparison
        });
        assert_eq!(actual, expected, "{assertion}");
    });
}
