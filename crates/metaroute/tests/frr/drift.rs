//! `drift`, on the dumps of real routers.

use crate::common::{CommandOutput, create_command, run_command, write_file};
use crate::comparison::{Comparison, export_policy};
use crate::import::Imported;
use metaroute_network::NetworkFiles;
use serde_json::Value;
use std::path::Path;
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(120);

/// Runs `drift --json` on each file in `directory`. It writes `drift.csv` to `network`.
fn run_drift((policy, network): (&Path, &Path), directory: &Path) -> CommandOutput {
    let rows = network.join("drift.csv");
    let mut command =
        create_command(&[&"drift", &"--json", &"--policy", &policy, &"--network", &network, &"--out", &rows]);
    CommandOutput::from_command(command.args(directory.read_dir().unwrap().map(|entry| entry.unwrap().path())))
}

/// `comparison` runs `policy` on `files`, and has converged.
pub(crate) fn assert_no_drift(comparison: &Comparison, policy: &Path, files: &NetworkFiles) {
    let (network, dumps) =
        (export_policy(policy, files).0, comparison.save_outputs("show bgp all json detail", "json"));
    assert!(count_equal_routes(&run_drift((policy, network.path()), dumps.path()).assert_status(0).parse_json()) > 0);
}

fn count_equal_routes(report: &Value) -> u64 {
    report["routers"].as_array().unwrap().iter().map(|router| router["equal_count"].as_u64().unwrap()).sum()
}

/// `comparison` runs `examples/frr`, has converged, and is changed by this test.
pub(crate) fn assert_drift_is_found(comparison: &Comparison, imported: &Imported) {
    let inputs = (&*imported.get_policy(), imported.0.path());
    let route_count =
        comparison.create_expectation().describe_routes().iter().filter(|line| !line.starts_with("sent")).count();
    for command in ["show bgp all json detail", "show bgp all json"] {
        let report = run_drift(inputs, comparison.save_outputs(command, "json").path()).assert_status(0).parse_json();
        assert_eq!(count_equal_routes(&report), route_count as u64, "{report}");
    }
    let output =
        run_drift(inputs, comparison.save_outputs("show bgp ipv4 unicast json", "json").path()).assert_status(0);
    assert!(output.stderr.contains("IPv6 is not compared at"), "{}", output.stderr);

    let get_router = |name| comparison.get_router(comparison.network.find_router(name).unwrap());
    let directory = tempfile::TempDir::new().unwrap();
    let script = "vtysh -c configure -c 'dump bgp routes-mrt /run/frr/table' && until [ -s /run/frr/table ]; do sleep 0.1; done && cp /run/frr/table \"$0\"";
    get_router("core1").run_tool(&["sh", "-c", script, directory.path().join("core1.mrt").to_str().unwrap()], "");
    assert_eq!(
        count_equal_routes(&run_drift(inputs, directory.path()).assert_status(0).parse_json()),
        route_count as u64 / 4
    );

    // An engineer changes a route map by hand, and the neighbors change their announcements.
    get_router("edge2").load_configuration("route-map CUSTOMER-IN permit 20\n set local-preference 110\n");
    get_router("birch-ipv6")
        .load_configuration("router bgp 64501\n address-family ipv6\n  no network 2001:db8:200::/48\n");
    get_router("larch").load_configuration(
        "ip prefix-list own seq 900 permit 198.20.0.0/16\nrouter bgp 64510\n network 198.20.0.0/16\n",
    );
    get_router("edge1").load_configuration("route-map STATIC permit 10\n set large-community 1:2:3\n");
    let expected = [
        "198.18.0.0/24,core2,next_hop,via rowan preference=100 path=[64511 64502] communities={64500:1002},via edge2 preference=110 path=[64502] communities={64500:1001 64500:70}",
        "2001:db8:200::/48,core2,missing,via edge1 preference=120 path=[64501] communities={64500:1001},",
        "198.20.0.0/16,core1,extra,,via larch preference=80 path=[64510] communities={64500:1003}",
        "203.0.113.128/26,edge1,attributes,own preference=200 path=[] communities={65535:65281},own preference=200 path=[] communities={1:2:3 65535:65281}",
    ];
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let output = run_drift(inputs, comparison.save_outputs("show bgp all json detail", "json").path());
        let rows = std::fs::read_to_string(imported.0.path().join("drift.csv")).unwrap();
        // Each of the four changes reaches the four routers.
        if rows.lines().count() == 17 && expected.iter().all(|row| rows.lines().any(|line| line == *row)) {
            assert_eq!(output.assert_status(1).parse_json()["drift_count"], 16);
            return;
        }
        assert!(Instant::now() < deadline, "{rows}");
        std::thread::sleep(Duration::from_millis(500));
    }
}

#[test]
fn other_route_of_a_tie_is_no_drift_and_a_bad_dump_is_an_error() {
    let directory = tempfile::TempDir::new().unwrap();
    let sessions = [2, 3].map(|asn| format!("neighbor 192.0.2.{asn} remote-as {asn}\n")).concat();
    write_file(
        &directory,
        "r.conf",
        format!("router bgp 1\nbgp router-id 1.1.1.1\nno bgp ebgp-requires-policy\n{sessions}"),
    );
    let imported = Imported::new(directory.path());
    let routes = "prefix,neighbor,as_path\n10.0.0.0/8,as2,2\n10.0.0.0/8,as3,3\n11.0.0.0/8,as2,2\n11.0.0.0/8,as3,3 3\n";
    imported.add_announcements(&write_file(&directory, "routes.csv", routes));
    let run = |name: &str, text: &str| {
        let dump = write_file(&directory, name, text);
        run_command(&[
            &"drift",
            &dump,
            &"--policy",
            &imported.get_policy(),
            &"--network",
            &imported.0.path(),
            &"--json",
        ])
    };
    let format_dump = |[first, second]: [(u32, &str); 2]| {
        let [first, second] = [first, second]
            .map(|(asn, path)| format!(r#"[{{"bestpath":true,"peerId":"192.0.2.{asn}","path":"{path}"}}]"#));
        format!(r#"{{"routerId":"1.1.1.1","routes":{{"10.0.0.0/8":{first},"11.0.0.0/8":{second}}}}}"#)
    };
    let report = run("by-id.json", &format_dump([(3, "3"), (2, "2")])).assert_status(0).parse_json();
    assert_eq!(report["routers"], serde_json::json!([{ "router": "r", "equal_count": 1, "counts": { "tie": 1 } }]));
    let report = run("r.json", &format_dump([(2, "2"), (3, "3 3")])).assert_status(1).parse_json();
    assert_eq!(report["routers"][0]["counts"], serde_json::json!({ "next_hop": 1 }));
    let dumps = tempfile::TempDir::new().unwrap();
    write_file(&dumps, "r.json", format_dump([(2, "2"), (3, "3 3")]));
    write_file(&dumps, "r.old.json", format_dump([(2, "2"); 2]));
    let output = run_drift((&imported.get_policy(), imported.0.path()), dumps.path()).assert_status(2);
    assert!(output.stderr.contains("both have the IPv4 routes of r"), "{}", output.stderr);
    assert_eq!(run("r.json", r#"{"routes":{}}"#).assert_status(1).parse_json()["routers"][0]["counts"]["missing"], 2);
    for (name, text, message) in [
        ("r.json", r#"{"warning":"Default BGP instance not found"}"#, "has no `routes`"),
        ("r.json", &format_dump([(2, "2"); 2])[..60], "EOF while parsing"),
        ("other.json", r#"{"routes":{}}"#, "no router has the name of this file"),
    ] {
        assert!(run(name, text).assert_status(2).stderr.contains(message), "{text}");
    }
}
