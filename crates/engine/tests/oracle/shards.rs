//! `Shard` under random placements, message orders and faults.

use std::sync::Arc;

use metaroute_engine::ShardId;
use metaroute_network::{GeneratorOptions, Network, RouterId, generate_network};
use metaroute_testing::{
    EditSequence, RandomCase, Schema, TestRng, compile_policy, create_rng, for_each_seed, generate_event,
};
use rand::Rng;

use crate::shard_driver::ShardDriver;
use crate::{RASMARK, converge_simulation, create_model};

/// Some workers may get no router.
fn generate_placement(case: &mut RandomCase, worker_count: u32) -> Arc<[ShardId]> {
    (0..case.network.router_count()).map(|_| case.rng.random_range(0..worker_count)).map(ShardId).collect()
}

fn create_driver(case: &mut RandomCase) -> ShardDriver {
    let worker_count = case.rng.random_range(1..=5);
    let mut driver = ShardDriver::new(
        create_model(&case.policy, &case.network),
        generate_placement(case, worker_count),
        worker_count,
    );
    (driver.skips_phases, driver.cost_factors) = (case.rng.random(), vec![0, 1, 8]);
    driver
}

fn inject_fault(case: &mut RandomCase, driver: &mut ShardDriver) {
    let worker_count = driver.shards.len() as u32;
    let [worker, peer] = [(); 2].map(|()| case.rng.random_range(0..worker_count));
    match case.rng.random_range(0..16) {
        0 | 1 => driver.cuts.extend([[worker, peer].map(ShardId)]),
        2 => driver.cuts.extend((0..worker_count).map(|peer| [worker, peer].map(ShardId))),
        3 | 4 => driver.cuts.clear(),
        5 => driver.shards[worker as usize] = None,
        6 => driver.owners = generate_placement(case, worker_count),
        7 => case.replace_policy(),
        8 => case.reset_events(),
        _ => case.apply_random_events(),
    }
    driver.model = create_model(&case.policy, &case.network);
}

#[test]
fn shards_match_the_oracle_after_events() {
    for_each_seed(200, |seed| {
        let mut case = RandomCase::new(seed);
        let mut driver = create_driver(&mut case);
        for _ in 0..6 {
            driver.assert_convergence(&mut case.rng);
            let change_count = driver.converge_shards(&mut case.rng).route_change_count;
            assert_eq!((change_count, driver.byte_count), (0, 0), "a stable route stays put");
            case.apply_random_events();
            driver.model = create_model(&case.policy, &case.network);
        }
    });
}

#[test]
fn shards_match_the_oracle_after_lost_peers_and_restarts() {
    for_each_seed(300, |seed| {
        let mut case = RandomCase::new(seed);
        let mut driver = create_driver(&mut case);
        for _ in 0..6 {
            (0..case.rng.random_range(1..3)).for_each(|_| inject_fault(&mut case, &mut driver));
            driver.assert_convergence(&mut case.rng);
        }
    });
}

#[test]
fn shards_forward_as_the_oracle_does_with_multipath() {
    check_forwarding(RandomCase::add_multipath);
}

#[test]
fn shards_forward_as_the_oracle_does_with_route_rules() {
    check_forwarding(RandomCase::add_route_rules);
}

fn check_forwarding(prepare_case: impl Fn(&mut RandomCase)) {
    for_each_seed(100, |seed| {
        let mut case = RandomCase::new(seed);
        prepare_case(&mut case);
        let mut driver = create_driver(&mut case);
        for _ in 0..4 {
            driver.assert_convergence(&mut case.rng);
            inject_fault(&mut case, &mut driver);
        }
    });
}

#[test]
fn shards_match_the_oracle_after_faults_during_runs() {
    for_each_seed(300, |seed| {
        let mut case = RandomCase::new(seed);
        let mut driver = create_driver(&mut case);
        for _ in 0..4 {
            for _ in 0..case.rng.random_range(1..4) {
                driver.abandon_run(&mut case.rng, 0.6);
                inject_fault(&mut case, &mut driver);
            }
            driver.assert_convergence(&mut case.rng);
            inject_fault(&mut case, &mut driver);
        }
    });
}

/// Returns a converged driver with 12 shards, and the bytes that they sent from empty tables.
fn converge_regions(rng: &mut TestRng) -> (ShardDriver, usize) {
    let network = generate_network(GeneratorOptions { destination_count: 300, ..GeneratorOptions::SMALL });
    let network = network.unwrap().files.parse().unwrap();
    let owners =
        (0..network.router_count()).map(|router| ShardId((12 * router / network.router_count()) as u32)).collect();
    let mut driver = ShardDriver::new(create_model(&Arc::new(compile_policy(RASMARK)), &network), owners, 12);
    driver.converge_shards(rng);
    let byte_count = driver.byte_count;
    (driver, byte_count)
}

#[test]
fn the_loss_and_the_return_of_a_shard_cost_a_fraction_of_a_run_from_empty_tables() {
    // As on a worker; and by repairs alone, with no restarted class and no routes from before the loss.
    for is_repair_only in [false, true] {
        let rng = &mut create_rng(0);
        let (mut driver, full_byte_count) = converge_regions(rng);
        driver.cost_factors = vec![usize::from(!is_repair_only)];
        let checkpoints: Vec<_> =
            (0..11).map(ShardId).map(|worker| driver.get_shard(worker).unwrap().checkpoint().clone()).collect();
        driver.cuts.extend((0..11).map(|peer| [11, peer].map(ShardId)));
        driver.assert_convergence(rng);
        assert!(driver.byte_count < full_byte_count / 3, "{} of {full_byte_count} bytes", driver.byte_count);
        driver.cuts.clear();
        driver.shards[11] = None;
        for (state, checkpoint) in driver.shards.iter_mut().flatten().zip(checkpoints).filter(|_| !is_repair_only) {
            state.checkpoints.push(checkpoint);
        }
        driver.assert_convergence(rng);
        assert!(driver.byte_count < full_byte_count / 3, "{} of {full_byte_count} bytes", driver.byte_count);
    }
}

#[test]
fn a_restarted_shard_changes_no_route_of_the_others() {
    let rng = &mut create_rng(0);
    let (mut driver, full_byte_count) = converge_regions(rng);
    driver.shards[11] = None;
    driver.assert_convergence(rng);
    assert!(driver.byte_count < full_byte_count / 4, "{} of {full_byte_count} bytes", driver.byte_count);
    let count_changes = |worker| driver.get_shard(worker).unwrap().closing_audit().totals.route_change_count;
    assert_eq!(((0..11).map(ShardId).map(count_changes).sum::<u64>(), driver.restart_count), (0, 0));
}

#[test]
fn the_classes_restart_after_large_events_but_not_after_small_ones() {
    let rng = &mut create_rng(0);
    let (mut driver, _) = converge_regions(rng);
    let (policy, mut network) = (driver.model.policy().clone(), driver.model.network().clone());
    let is_origin = |router| {
        network.list_destinations().any(|id| network.get_originations(id).iter().any(|entry| entry.router == router))
    };
    let routers = network.list_routers().filter(|&router| !is_origin(router));
    let leaf = network.get_router_name(routers.min_by_key(|&router| network.get_incoming_arcs(router).len()).unwrap());
    let region = network.get_router_attribute(RouterId(0), "region").unwrap();
    for (event, is_large) in [
        (format!("router-crash {leaf}"), false),
        (format!("router-restart {leaf}"), false),
        (format!("isolate region={region}"), true),
        ("heal".to_owned(), true),
    ] {
        network.apply(&event.parse().unwrap()).unwrap();
        driver.model = create_model(&policy, &network);
        driver.assert_convergence(rng);
        assert_eq!(driver.restart_count > 0, is_large, "{event}");
    }
}

/// Each small shard hosts a few origins, so only some lanes of each block restart.
#[test]
fn blocks_with_restarted_and_repaired_lanes_match_the_oracle() {
    let network = generate_network(GeneratorOptions { destination_count: 1_000, ..GeneratorOptions::SMALL });
    let (network, rng) = (network.unwrap().files.parse().unwrap(), &mut create_rng(0));
    let get_owner = |router: RouterId| {
        if network.get_incoming_arcs(router).len() < 5 && router.0 % 16 < 3 { router.0 % 16 } else { 3 + router.0 % 2 }
    };
    let owners = network.list_routers().map(get_owner).map(ShardId).collect();
    let mut driver = ShardDriver::new(create_model(&Arc::new(compile_policy(RASMARK)), &network), owners, 5);
    let class_count = driver.converge_shards(rng).class_count as usize;
    for lost in 0..3 {
        driver.cuts.extend([[lost, 3].map(ShardId)]);
        driver.abandon_run(rng, 0.0);
        assert!(
            (1..class_count / 2).contains(&driver.restart_count),
            "{} of {class_count} classes",
            driver.restart_count
        );
        match lost {
            1 => driver.abandon_run(rng, 0.5),
            2 => driver.shards[0] = None,
            _ => {}
        }
        driver.assert_convergence(rng);
    }
}

/// Paths leave and reenter each shard, and most routers on them have no weights while a block is repaired.
#[test]
fn interleaved_shards_pass_their_audits_after_the_loss_of_each() {
    let network = generate_network(GeneratorOptions { destination_count: 12_000, ..GeneratorOptions::SMALL });
    let (network, rng) = (network.unwrap().files.parse().unwrap(), &mut create_rng(0));
    let owners = (0..network.router_count())
        .map(|_| [0, 0, 0, 0, 0, 1, 1, 1, 2, 3][rng.random_range(0..10)])
        .map(ShardId)
        .collect();
    let mut driver = ShardDriver::new(create_model(&Arc::new(compile_policy(RASMARK)), &network), owners, 4);
    let digest = driver.converge_shards(rng).digest;
    for (lost, cost_factor) in [(2, 0), (3, 0), (3, 1)] {
        driver.cost_factors = vec![cost_factor];
        driver.cuts.extend((0..4).map(|peer| [lost, peer].map(ShardId)));
        assert_eq!(driver.converge_shards(rng).violation_count, 0);
        assert!(driver.group_count > 1);
        driver.cuts.clear();
        assert_eq!(driver.converge_shards(rng).digest, digest);
    }
}

#[test]
fn the_closed_groups_of_an_abandoned_run_are_not_converged_again() {
    let rng = &mut create_rng(0);
    let (mut driver, _) = converge_regions(rng);
    driver.cuts.extend((1..12).map(|peer| [0, peer].map(ShardId)));
    driver.abandon_run(rng, 1.0);
    assert!(driver.byte_count > 0);
    driver.assert_convergence(rng);
    assert_eq!(driver.byte_count, 0);
}

#[test]
fn a_shard_that_fails_again_during_its_return_costs_no_second_repair() {
    let rng = &mut create_rng(0);
    let (mut driver, _) = converge_regions(rng);
    driver.cuts.extend((1..12).map(|peer| [0, peer].map(ShardId)));
    driver.converge_shards(rng);
    let cuts = std::mem::take(&mut driver.cuts);
    driver.abandon_run(rng, 0.5);
    driver.cuts = cuts;
    assert_eq!((driver.assert_convergence(rng).route_change_count, driver.byte_count), (0, 0));
}

#[test]
fn shards_match_the_oracle_after_edits() {
    for_each_seed(200, |seed| {
        let mut edits = EditSequence::new(seed);
        let worker_count = edits.rng.random_range(2..=5);
        let mut driver = ShardDriver::new(create_model(&edits.policy, &edits.network), Arc::default(), worker_count);
        for _ in 0..8 {
            driver.model = create_model(&edits.policy, &edits.network);
            // With the second placement, an added or removed router moves others to another shard.
            if seed % 2 == 0 {
                driver.place_routers_by_name();
            } else {
                driver.owners =
                    edits.network.list_routers().map(|router| router.0 / 2 % worker_count).map(ShardId).collect();
            }
            driver.assert_convergence(&mut edits.rng);
            edits.apply_random_change();
        }
    });
}

#[test]
fn another_link_or_router_in_the_inventory_costs_a_fraction_of_a_run_from_empty_tables() {
    let rng = &mut create_rng(0);
    let (mut driver, _) = converge_regions(rng);
    driver.place_routers_by_name();
    driver.converge_shards(rng);
    let (full_byte_count, policy, files) =
        (driver.byte_count, driver.model.policy().clone(), driver.model.network().to_files());
    let [last_router, last_link] = [&files.routers, &files.links].map(|text| text.lines().last().unwrap());
    let [name, linked_name] = [last_router, last_link].map(|line| line.split(',').next().unwrap());
    let routers = format!("{}{}\n", files.routers, last_router.replacen(name, "added", 1));
    let more_links = format!("{}{}\n", files.links, last_link.replacen(linked_name, "added", 1));
    let fewer_links = files.links.replace(&format!("{last_link}\n"), "");
    for (routers, links) in [(&routers, &more_links), (&files.routers, &fewer_links), (&files.routers, &files.links)] {
        driver.model = create_model(&policy, &Network::from_csv(routers, links, &files.destinations).unwrap());
        driver.place_routers_by_name();
        driver.assert_convergence(rng);
        assert!(driver.byte_count < full_byte_count / 10, "{} of {full_byte_count} bytes", driver.byte_count);
    }
}

#[test]
fn shards_match_the_oracle_on_paths_of_several_words() {
    let routers: String = (0..300).map(|router| format!("\nr{router}")).collect();
    let links: String = (0..300).map(|router| format!("\nr{router},r{}", (router + 1) % 300)).collect();
    let destinations: String = (0..40).map(|index| format!("\n10.{index}.0.0/16,r{}", 7 * index)).collect();
    let [routers, links, destinations] =
        [("name", routers), ("router,neighbor", links), ("prefix,router", destinations)]
            .map(|(header, rows)| format!("{header}{rows}"));
    let network = Network::from_csv(&routers, &links, &destinations).unwrap();
    let policy = Arc::new(compile_policy("policy hops = distance(max = 999) { originate 0  extend add 1 }"));
    let rng = &mut create_rng(0);
    let owners = (0..300).map(|router| if router == 0 { 3 } else { rng.random_range(0..3) }).map(ShardId).collect();
    let mut driver = ShardDriver::new(create_model(&policy, &network), owners, 4);
    driver.assert_convergence(rng);
    driver.cuts.extend((0..3).map(|peer| [3, peer].map(ShardId)));
    driver.assert_convergence(rng);
}

/// Only a large network has several groups. The oracle is too slow for it, so the reference is a `Simulation`.
#[test]
fn interleaved_groups_match_a_simulation() {
    let options =
        GeneratorOptions { router_count: 2_000, region_count: 12, destination_count: 30_000, demand_count: 0, seed: 1 };
    let mut network = generate_network(options).unwrap().files.parse().unwrap();
    let (policy, rng) = (Arc::new(compile_policy(RASMARK)), &mut create_rng(0));
    let owners = (0..2_000).map(|router| if router % 10 == 0 { 1 + router / 1_000 } else { 0 }).map(ShardId).collect();
    let mut driver = ShardDriver::new(create_model(&policy, &network), owners, 3);
    for _ in 0..2 {
        let totals = driver.converge_shards(rng);
        assert!(driver.group_count > 1);
        assert_eq!(
            (totals.digest, totals.violation_count),
            (converge_simulation(&policy, &network).totals().digest, 0)
        );
        for _ in 0..20 {
            network.apply(&generate_event(rng, &Schema::from_program(&policy.program), &network)).unwrap();
        }
        driver.model = create_model(&policy, &network);
    }
}

/// Both policies have weights of two words. Only the blocks of the second also have a table of sets.
#[test]
fn size_of_a_group_counts_the_tables_of_sets() {
    let routers = (0..1200).map(|router| format!("n{router},{},{}\n", router % 8, router / 2));
    let links = (1..1200).map(|router| format!("n{router},n{}\n", router / 3));
    let destinations = (0..512).map(|router| format!("10.{}.{}.0/24,n{router}\n", router / 256, router % 256));
    let network = Network::from_csv(
        &format!("name,region,asn\n{}", String::from_iter(routers)),
        &format!("router,neighbor\n{}", String::from_iter(links)),
        &format!("prefix,router\n{}", String::from_iter(destinations)),
    );
    let network = network.unwrap();
    let [bitset_count, table_count] = ["region", "asn"].map(|column| {
        let policy = compile_policy(&format!(
            "attribute router.{column}: 0..999
            let members = tags(router.{column}, rank = count) {{ originate {{}}  extend insert router.{column} }}
            policy fewest = lex(members, distance(max = 99) {{ originate 0  extend add 1 }})"
        ));
        let mut driver = ShardDriver::new(create_model(&Arc::new(policy), &network), [ShardId(0); 1200].into(), 1);
        driver.converge_shards(&mut create_rng(0));
        driver.group_count
    });
    assert!(table_count > bitset_count, "the memory limit of a group counts only weights");
}
