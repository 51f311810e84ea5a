//! `import`, followed by `simulate`.

mod common;

use common::{get_policy, get_repository_path, run_json, write_file};
use tempfile::TempDir;

#[test]
fn imported_networks_run_with_rasmark() {
    // Three connected cities and an island; four ASes, of which the provider cannot reach its customer's peers.
    for (fixture, expected_routed_count) in [("cities.graphml", 10), ("cities.gml", 10), ("relationships.txt", 12)] {
        let (path, directory) =
            (get_repository_path("crates/import/tests/fixtures").join(fixture), TempDir::new().unwrap());
        let report = run_json(0, &[&"import", &path, &"--out", &directory.path()]);
        assert_eq!(report["router_count"], 4);
        let counts = report["assumptions"].as_array().unwrap().iter().map(|group| group["count"].as_u64().unwrap());
        let assumptions = std::fs::read_to_string(directory.path().join("assumptions.csv")).unwrap();
        assert_eq!(assumptions.lines().count() as u64, 1 + counts.sum::<u64>());
        let simulation = run_json(0, &[&"simulate", &get_policy("rasmark"), &"--network", &directory.path()]);
        assert_eq!(simulation["phases"][0]["routed_count"], expected_routed_count, "{fixture}");
    }
}

#[test]
fn invalid_input_writes_nothing() {
    let directory = TempDir::new().unwrap();
    let (path, output_directory) = (write_file(&directory, "graph.txt", "1|2|0\n1|x|0"), directory.path().join("out"));
    let report = run_json(2, &[&"import", &path, &"--out", &output_directory]);
    assert!(report["error"].as_str().unwrap().contains("graph.txt:2:"));
    assert!(!output_directory.exists());
}

#[test]
fn opposite_flows_of_an_undirected_sndlib_instance_share_the_capacity() {
    let directory = TempDir::new().unwrap();
    let text = "?SNDlib native format; type: network; version: 1.0\nNODES (\nx\ny\nz\n)
        LINKS (\nL1 ( x y ) 100 0 0 0 ( )\nL2 ( y z ) 100 0 0 0 ( )\n)
        DEMANDS (\nD1 ( x z ) 1 75 UNLIMITED\nD2 ( z y ) 1 50 UNLIMITED\n)";
    let (path, network) = (write_file(&directory, "instance.txt", text), directory.path().join("out"));
    let (default, directed): (common::Arguments, common::Arguments) = (&[], &[&"--demand-model=directed", &"--force"]);
    for (options, expected) in [(default, "y,z,125.0,1.25"), (directed, "y,z,75.0,0.75")] {
        run_json(0, &[&[&"import" as _, &path as _, &"--out" as _, &network as _], options].concat());
        let loads = directory.path().join(format!("loads{}.csv", options.len()));
        common::run_command(&[&"simulate", &get_policy("rasmark"), &"--network", &network, &"--loads-out", &loads]);
        assert!(std::fs::read_to_string(loads).unwrap().contains(expected));
    }
}
