//! `export bird`, checked against real BIRD daemons.

mod changes;
#[path = "../common/mod.rs"]
mod common;
mod comparison;
mod daemons;
mod edits;
mod forwarding;
mod limits;
mod multipath;
mod packets;
mod refusals;
mod traffic;
mod updates;
mod wiring;

use common::{get_policy, get_repository_path, run_command, write_file};
use comparison::Comparison;
use daemons::can_run_bird;
use metaroute_network::{GeneratorOptions, generate_network};
use metaroute_testing::{
    NetworkShape, Safety, Scale, Schema, compile_policy, create_rng, for_each_seed, generate_policy,
};
use std::path::Path;
use tempfile::TempDir;
use wiring::Wiring;

/// Prefixes that cover those of a random network, so that a packet's match can change on its way.
const COVERING_PREFIXES: [&str; 5] = ["0.0.0.0/0", "10.0.0.0/8", "10.128.0.0/9", "::/0", "2001:db8::/32"];

/// Compares all stages, and returns true, unless the export refuses the policy as inexpressible.
fn compare_if_exported(policy: &Path, network: &Path) -> bool {
    let output =
        run_command(&[&"export", &"bird", &policy, &"--network", &network, &"--out", &TempDir::new().unwrap().path()]);
    if output.stderr.contains("BIRD cannot express") {
        println!("{}", output.stderr);
        return false;
    }
    let mut comparison = Comparison::start(policy, network, Wiring::PointToPoint);
    comparison.assert_agreement("initial state");
    comparison.fail_busiest_link();
    comparison.assert_agreement("link failure");
    comparison.withdraw_prefixes();
    comparison.assert_agreement("withdrawal");
    true
}

#[test]
fn bird_agrees_on_the_example_policies() {
    if !can_run_bird() {
        return;
    }
    let options =
        GeneratorOptions { router_count: 36, region_count: 12, destination_count: 64, demand_count: 0, seed: 1 };
    let generated = generate_network(options).unwrap();
    let directory = TempDir::new().unwrap();
    generated.write(&directory).unwrap();
    let network = generated.files.parse().unwrap();
    let mut arcs = network.list_arcs();
    assert!(arcs.any(|arc| network.find_arcs(network.get_receiver(arc), network.get_sender(arc)).len() > 1));
    assert!(network.prefixes().iter().any(|prefix| prefix.addr().is_ipv6()));
    let paths =
        get_repository_path("examples/policies/accepted").read_dir().unwrap().map(|entry| entry.unwrap().path());
    let policies = paths.filter(|path| path.extension().is_some_and(|extension| extension == "mr"));
    let exported: Vec<_> = policies.filter(|policy| compare_if_exported(policy, directory.path())).collect();
    for name in ["avoid-region", "delay-first", "equal-cost", "hot-potato", "optional-med", "rasmark", "widest"] {
        assert!(exported.contains(&get_policy(name)), "{name} did not export");
    }
}

#[test]
fn bird_agrees_on_random_policies() {
    compare_random_policies(10, &[Scale::Medium, Scale::Small, Scale::Medium, Scale::Large]);
}

#[test]
fn bird_agrees_on_random_route_maps() {
    compare_random_policies(4, &[Scale::Bgp]);
}

#[test]
fn bird_agrees_on_a_hierarchy() {
    let (rng, directory) = (&mut create_rng(0), TempDir::new().unwrap());
    let [source, _] = metaroute_testing::generate_hierarchy_policies(rng, false);
    let files = metaroute_testing::generate_hierarchy_network(rng, 10);
    metaroute_network::write_files(directory.path(), files.list_files()).unwrap();
    assert!(!can_run_bird() || compare_if_exported(&write_file(&directory, "random.mr", source), directory.path()));
}

fn compare_random_policies(seed_count: u64, scales: &[Scale]) {
    if !can_run_bird() {
        return;
    }
    let shape = NetworkShape {
        router_count: 8,
        extra_link_count: 8,
        part_count: 1,
        hub_degree: 0,
        has_chains: false,
        destination_count: 60,
    };
    let mut exported_count = 0;
    for_each_seed(seed_count, |seed| {
        let source = generate_policy(seed, scales[seed as usize % scales.len()], Safety::Accepted);
        let schema = Schema::from_program(&compile_policy(&source).program);
        let directory = TempDir::new().unwrap();
        let mut files = metaroute_testing::generate_network(&mut create_rng(seed), &schema, shape);
        let originations = files.destinations.lines().skip(1).map(|row| row.split_once(',').unwrap().1);
        let rows = COVERING_PREFIXES.iter().zip(originations).map(|(prefix, cells)| format!("{prefix},{cells}\n"));
        files.destinations += &rows.collect::<String>();
        metaroute_network::write_files(directory.path(), files.list_files()).unwrap();
        exported_count +=
            usize::from(compare_if_exported(&write_file(&directory, "random.mr", source), directory.path()));
    });
    assert!(exported_count > 0);
}

#[test]
#[ignore = "runs on the network directory in METAROUTE_BIRD_NETWORK"]
fn bird_agrees_on_a_given_network() {
    assert!(can_run_bird());
    let directory = std::env::var_os("METAROUTE_BIRD_NETWORK").expect("METAROUTE_BIRD_NETWORK is set");
    assert!(compare_if_exported(&get_policy("rasmark"), Path::new(&directory)));
}
