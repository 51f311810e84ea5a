//! Whole tables are checked in lanes and single routers on a [`PathForest`]. Both must find the same violations.

use super::*;
use crate::Assertions;
use crate::forwarding::{PacketClasses, PathForest};
use metaroute_engine::{Model, Progress, Simulation};
use metaroute_network::Network;
use metaroute_policy::{Sources, compile};
use metaroute_testing::{create_rng, for_each_seed};
use rand::{Rng, seq::IndexedRandom};

const ASSERTIONS: &str =
    "reachable\nunreachable from region=0\norigin region=1\nprohibited from region=2\nvalley-free from region=1
max hops 3\nmax hops 2\nmax delay_us 9 from region=3\navoid region=2\navoid region=2 from region=0\navoid name=n0";

/// Router `n0` has more links than one byte can number.
fn generate_network(rng: &mut impl Rng) -> Network {
    let routers = (0..400).map(|router| format!("\nn{router},{}", rng.random_range(0..4))).join("");
    let pairs = (1..400).chain(300..400).map(|router| (router, rng.random_range(0..router))).collect_vec();
    let mut links = pairs.into_iter().chain((1..270).map(|router| (router, 0))).map(|(router, neighbor)| {
        let relation = ["internal", "internal", "customer", "peer", "provider"].choose(rng).unwrap();
        format!("\nn{router},n{neighbor},{relation},{}", ["", "1", "2", "5", "7"].choose(rng).unwrap())
    });
    let links = format!("router,neighbor,relation,delay_us{}", links.join(""));
    let prefixes =
        (0..20).map(|index| format!("10.{}.0.0/16", 12 * index)).chain(["10.0.0.0/8", "10.0.0.0/9"].map(String::from));
    let destinations = prefixes
        .cartesian_product([0..200, 200..400])
        .map(|(prefix, routers)| format!("\n{prefix},n{}", rng.random_range(routers)));
    Network::from_csv(&format!("name,region{routers}"), &links, &format!("prefix,router{}", destinations.format("")))
        .unwrap()
}

#[test]
fn lanes_and_forest_find_equal_violations() {
    let source = "let hops = distance(max = 6) { originate 0  extend add 1 }
        policy test = filter(hops) { deny route.hops > 1 and prefix in [10.0.0.0/8 ge 16]  deny route.hops > 2 and prefix in [10.0.0.0/9] }";
    let policy = Arc::new(compile(&Sources::from_text("test.mr", source)).unwrap());
    for_each_seed(20, |seed| {
        let rng = &mut create_rng(seed);
        let network = generate_network(rng);
        let checks = Checks::new(
            &Assertions::parse("intent.txt", ASSERTIONS).unwrap(),
            (&(&network).into(), None),
            metaroute_selector::PrefixTree::new(network.prefixes()).into(),
            |_| None,
        );
        let (model, destinations) =
            (Model::new(policy.clone(), network.clone()).unwrap(), network.list_destinations().collect_vec());
        let simulation = Simulation::converge(model.into(), &destinations, &Progress::default());
        let classes = PacketClasses::new(vec![simulation], &checks.tree, &checks.owners, |_| true);
        let forwardings =
            destinations.iter().map(|&id| classes.get_forwarding(classes.get_class(id), true)).collect_vec();
        let selected = checks.items.iter().map(|_| rng.random_range(0..1 << forwardings.len())).collect_vec();

        let mut actual = vec![Vec::new(); forwardings.len()];
        let arcs = ArcIndex::new(&network);
        LaneChecker { needs_margins: seed % 2 == 0, ..LaneChecker::new(&checks, &arcs) }.check_lanes(
            &forwardings,
            &selected,
            |index, violations| {
                for (lane, count, worst) in violations.summarize_lanes() {
                    let violations = violations
                        .list_violations(lane)
                        .into_iter()
                        .sorted_by_key(|violation| violation.router)
                        .collect_vec();
                    assert!((count, Some(&worst)) == (violations.len(), violations.iter().min()));
                    actual[lane].push((index, violations));
                }
            },
        );
        assert!(actual.iter().flatten().unique_by(|(index, _)| index).count() > 10);
        let (mut forest, routers) = (PathForest::new(&network), network.list_routers().collect_vec());
        for (lane, (forwarding, mut actual)) in forwardings.iter().zip(actual).enumerate() {
            forest.load_paths(forwarding, &routers);
            let expected =
                checks.find_violations(forwarding, &mut forest, &routers, |index| selected[index] >> lane & 1 != 0);
            actual.sort();
            assert!(actual == expected.violations, "lane {lane}");
        }
    });
}
