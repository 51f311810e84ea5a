//! `discard`, `aggregate` and `advertise`, from empty tables and after each kind of repair.

use std::sync::Arc;

use metaroute_engine::{Plane, ShardId};
use metaroute_network::NetworkFiles;
use metaroute_policy::{Sources, compile};
use metaroute_testing::{RandomCase, for_each_seed, list_pairs};
use rand::Rng;

use crate::shard_driver::ShardDriver;
use crate::{apply_model, assert_stable_state, converge_simulation, create_model, derive_model};

#[test]
fn route_rules_match_the_oracle_after_events_and_policy_changes() {
    let (mut discard_count, mut flip_count, mut suppressed_aggregate_count) = (0, 0, 0);
    for_each_seed(200, |seed| {
        let mut case = RandomCase::new(seed);
        if seed % 4 == 0 {
            case.add_multipath();
        }
        let first_policy = case.policy.clone();
        case.add_route_rules();
        let mut simulation = converge_simulation(&case.policy, &case.network);
        for _ in 0..6 {
            let oracle = assert_stable_state(&simulation);
            let program = &case.policy.program;
            discard_count +=
                list_pairs(&case.network).filter(|&(router, id)| oracle.is_discarding(program, router, id)).count();
            let is_aggregate = |id: usize| program.attributes[id].name.starts_with("aggregate");
            suppressed_aggregate_count += oracle.suppressions().iter().filter(|&&(id, _)| is_aggregate(id)).count();
            match case.rng.random_range(0..10) {
                0 => case.reset_events(),
                1 => {
                    simulation = apply_model(&simulation, derive_model(&simulation, &first_policy, &case.network));
                    assert_stable_state(&simulation);
                }
                2 => {
                    case.policy = first_policy.clone();
                    case.add_route_rules();
                }
                3 => case.edit_policy(|source| source.replacen("then insert 2", "then insert 1", 1)),
                4 => case.edit_policy(|source| source.replacen("10.0.0.0/9 le 32", "10.128.0.0/9 le 32", 1)),
                _ => case.apply_random_events(),
            }
            simulation = apply_model(&simulation, derive_model(&simulation, &case.policy, &case.network));
            flip_count += usize::from(simulation.model().bindings().suppressions() != oracle.suppressions());
        }
        assert_stable_state(&simulation);
    });
    println!("{discard_count} discards, {flip_count} flips, {suppressed_aggregate_count} suppressed aggregates");
    assert!(discard_count > 1_000 && flip_count > 100 && suppressed_aggregate_count > 50);
}

/// Each plane loses other connections, and has the routes of the network without those.
#[test]
fn aggregate_follows_the_contributors_of_other_planes() {
    let mut separated_count = 0;
    for_each_seed(100, |seed| {
        let mut case = RandomCase::new(seed);
        case.add_route_rules();
        let model = create_model(&case.policy, &case.network);
        let create_driver = |index| {
            let mut driver = ShardDriver::new(model.clone(), Arc::default(), 3);
            driver.plane = Plane { index, count: 2 };
            driver.place_routers_by_name();
            driver
        };
        let mut drivers = [0, 1].map(create_driver);
        for step in 0..4 {
            let model = Arc::new(model.derive(case.policy.clone(), case.network.clone()).unwrap());
            for driver in &mut drivers {
                let is_cut = step > 0 && case.rng.random();
                driver.cuts = [1, 2].map(|peer| [0, peer].map(ShardId)).into_iter().filter(|_| is_cut).collect();
                driver.model = model.clone();
                driver.assert_convergence(&mut case.rng);
            }
            case.apply_random_events();
        }
        let [first, second] = drivers.map(|driver| driver.plane.list_destinations(&case.network));
        let aggregates = case.policy.program.list_dependencies().filter(|(_, rule)| rule.kind.is_aggregate());
        for ((_, rule), [own, others]) in itertools::iproduct!(aggregates, [[&first, &second], [&second, &first]]) {
            let has_aggregate = own.iter().any(|&id| rule.kind.controlled_prefixes() == [case.network.get_prefix(id)]);
            separated_count += usize::from(
                has_aggregate && others.iter().any(|&id| rule.kind.watches_prefix(&case.network.get_prefix(id))),
            );
        }
    });
    assert!(separated_count > 5, "{separated_count}");
}

/// A refreshed list keeps its slot, so the rules that read it have the same terms in both versions.
#[test]
fn a_refresh_of_a_list_that_only_a_route_rule_reads_takes_effect() {
    let network = NetworkFiles::<String> {
        routers: "name\nedge\ncore\nowner\n".into(),
        links: "router,neighbor\nedge,core\ncore,owner\n".into(),
        destinations: "prefix,router\n10.0.0.0/8,core\n10.1.0.0/16,owner\n192.0.2.0/24,owner\n".into(),
        ..NetworkFiles::default()
    };
    let network = network.parse().unwrap();
    for (rule, affected_prefix) in [
        ("discard router.name == \"core\" and", "10.1.0.0/16"),
        ("aggregate 10.0.0.0/8 at true from", "10.0.0.0/8"),
        ("advertise 192.0.2.0/24 at true while 10.1.0.0/16 from", "192.0.2.0/24"),
    ] {
        let source = format!(
            "policy site = filter(distance(max = 9) {{ originate 0  extend add 1 }}) {{
              {rule} prefix in prefixes(\"list.txt\") exact
            }}"
        );
        let compile_version = |list: &str| {
            let files = [("main.mr", source.as_str()), ("list.txt", list)];
            let files = files.into_iter().map(|(name, text)| (name.into(), text.into())).collect();
            Arc::new(compile(&Sources::new("main.mr", files)).unwrap())
        };
        let affected = network.find_destination(&affected_prefix.parse().unwrap()).unwrap();
        let mut simulation = converge_simulation(&compile_version("203.0.113.0/24\n"), &network);
        for list in ["203.0.113.0/24\n10.1.0.0/16\n", "203.0.113.0/24\n"] {
            let model = derive_model(&simulation, &compile_version(list), &network);
            assert_eq!(simulation.model().list_affected_destinations(&model, &[affected]), [affected], "{rule}");
            simulation = apply_model(&simulation, model);
            assert_stable_state(&simulation);
        }
    }
}
