//! `export frr`, `import`, `drift` and `overlay`, checked against real FRR routers with ordinary neighbors.

#[path = "../common/mod.rs"]
mod common;
mod comparison;
mod drift;
mod export;
mod import;
mod lab;

use common::{get_repository_path, run_command, write_file};
use comparison::{Comparison, export_policy};
use import::assert_saved_configurations_agree;
use lab::can_run_frr;
use metaroute_network::NetworkFiles;
use metaroute_testing::{OverlayCase, create_rng, for_each_seed, generate_external_network, generate_external_policy};
use rand::seq::IteratorRandom;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

#[test]
fn frr_agrees_on_the_carrier_example() {
    let example = get_repository_path("examples/carrier");
    let files = NetworkFiles::read(&example).unwrap();
    for (policy, sessions) in
        [("reflectors.mr", files.sessions.clone()), ("full-mesh.mr", None)].into_iter().filter(|_| can_run_frr())
    {
        let comparison = Comparison::start(&example.join(policy), &NetworkFiles { sessions, ..files.clone() });
        comparison.assert_agreement();
        assert_saved_configurations_agree(&comparison);
    }
}

#[test]
fn frr_agrees_on_random_overlays_before_and_after_failures() {
    for_each_seed(if can_run_frr() { 4 } else { 0 }, |seed| {
        let (mut case, directory) = (OverlayCase::new_exportable(seed), TempDir::new().unwrap());
        let policy = write_overlay_policy(&case, directory.path());
        let mut comparison = Comparison::start(&policy, &case.files);
        comparison.assert_agreement();
        drift::assert_no_drift(&comparison, &policy, &case.files);
        let network = comparison.network.clone();
        comparison.fail_link(network.list_physical_links().choose(&mut case.rng).unwrap().forward_arc());
        comparison.assert_agreement();
        let arcs = network
            .list_arcs()
            .filter(|&arc| network.find_session_role(arc) == Some(metaroute_network::SessionRole::Client));
        if let Some(arc) = arcs.choose(&mut case.rng) {
            comparison.crash_router(network.get_receiver(arc));
            comparison.assert_agreement();
        }
    });
}

/// Writes a policy with random `receive` and `send` rules to `directory`. Returns its path, and a network for it.
fn create_route_map_case(seed: u64, directory: &Path) -> (PathBuf, NetworkFiles) {
    let rng = &mut create_rng(seed);
    let source = generate_external_policy(rng)
        .replace(
            "lex(preference, path, med, igp, communities)",
            "overlay(lex(preference, path, med, communities), over = igp)",
        )
        .replace(
            "insert 1:3",
            "do { remove 1:2, insert 1:2:3, if route.communities has 1:2 then insert 9:9 else keep }",
        );
    // Every other case has both address families, and so two sessions on each link.
    let convert =
        |text: &str| export::convert_to_ipv6(text, |prefix| seed % 2 == 1 && prefix.addr().octets()[2] / 4 == 1);
    let (source, mut files) = (convert(&source), generate_external_network(rng));
    files.destinations = convert(&files.destinations);
    if seed % 2 == 1 {
        files.links = files.links.replace("max_prefixes", "unused");
    }
    eprintln!("{source}");
    (write_file(directory, "policy.mr", source), files)
}

/// Writes the policy of `case` to `directory`, with the change that FRR needs, and returns its path.
fn write_overlay_policy(case: &OverlayCase, directory: &Path) -> PathBuf {
    let mut source = case.policy.sources.get_file_text(case.policy.body_span).to_string();
    if source.contains("fewest_reflections") {
        source = source.replace("absent then keep", "absent then set 1");
    }
    write_file(directory, "policy.mr", source)
}

#[test]
fn frr_agrees_on_random_route_maps() {
    for_each_seed(if can_run_frr() { 5 } else { 0 }, |seed| {
        let directory = TempDir::new().unwrap();
        let (policy, mut files) = create_route_map_case(seed, directory.path());
        // Whether FRR closes a session near its limit depends on the order of updates, and a closed one stays closed.
        files.links = files.links.replace("max_prefixes", "unused");
        Comparison::start(&policy, &files).assert_agreement();
    });
}

#[test]
fn policy_that_bgp_cannot_express_is_refused_with_its_component() {
    let (example, directory) = (get_repository_path("examples/carrier"), TempDir::new().unwrap());
    let read_file = |name| std::fs::read_to_string(example.join(name)).unwrap();
    let source = read_file("edge.mr") + &read_file("reflectors.mr").replace("import \"edge.mr\"", "");
    write_file(&directory, "transit-networks.txt", read_file("transit-networks.txt"));
    let files = NetworkFiles::read(&example).unwrap();
    for (old, new, message) in [
        ("lex(preference, path,", "lex(preference, med, path,", "`path`, at this position"),
        (" as bgp.local_pref", "", "`preference`, which is no BGP attribute"),
        ("rank = none", "rank = count", "does not rank by communities"),
        ("path, communities)", "path, med, communities)", "`fewest_reflections` after a MED that a neighbor chooses"),
        ("  send prepend router.asn", "", "does not start with the own AS"),
        ("originate []", "originate [7]", "an own route with an AS path"),
        ("deny send route.path has neighbor.asn", "deny send route.igp > 5", "this comparison of `route.igp`"),
    ] {
        let edited = source
            .replace(old, new)
            .replace("remove 64500:1000..1999", if new == "rank = count" { "keep" } else { "remove 64500:1000..1999" });
        let output = export_policy(&write_file(&directory, "policy.mr", edited), &files).1.assert_status(1);
        assert!(output.stderr.contains(message), "{new}: {}", output.stderr);
    }
    let arguments: common::Arguments =
        &[&"export", &"frr", &example.join("reflectors.mr"), &"--network", &example, &"--out", &directory.path()];
    assert!(run_command(arguments).assert_status(2).stderr.contains("routers.csv: `router_id` of east-core1 is \"\""));
}
