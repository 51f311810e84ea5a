//! Commands finish while events arrive faster than the network converges.

use crate::{common::*, fixture::*};
use itertools::Itertools;
use serde_json::{Value, json};
use std::{fs, io::Write, process::Stdio, thread, time::Duration};

#[test]
fn a_rollout_and_an_audit_finish_while_a_link_changes_state_ten_times_a_second() {
    let cluster = TestCluster::start();
    let links = fs::read_to_string(cluster.network.path().join("links.csv")).unwrap();
    let mut rows = links.lines().skip(1).map(|row| Vec::from_iter(row.split(',').take(2)));
    let link = rows.find(|ends| ends[0][..3] != ends[1][..3]).unwrap().join(" ");
    let files = ["down", "up"].map(|state| cluster.write_file(state, &format!("link-{state} {link}")));
    let mut injections = Vec::new();
    thread::scope(|scope| {
        let client = scope.spawn(|| {
            thread::sleep(Duration::from_secs(1));
            let verdict = cluster.run_json(0, &[&"rollout", &get_policy("delay-first"), &"--timeout=30"]);
            assert_eq!(cluster.run_json(0, &[&"audit", &"--timeout=30"])["version"], verdict["version"]);
        });
        for file in files.iter().cycle().take_while(|_| !client.is_finished()) {
            let mut command = create_command(&[&"inject", file, &"--cluster", &cluster.directory.path()]);
            injections.push(command.stdout(Stdio::null()).spawn().unwrap());
            thread::sleep(Duration::from_millis(100));
        }
    });
    injections.iter_mut().for_each(|injection| assert_eq!(injection.wait().unwrap().code(), Some(0)));
    cluster.run_json(0, &[&"inject", &"--reset"]);
    cluster.wait_for_routes("delay-first", 2);
}

#[test]
fn a_stream_is_stored_as_it_arrives_and_up_to_its_first_invalid_line() {
    let cluster = TestCluster::start_with(generate_small_network(), 1);
    let routers = fs::read_to_string(cluster.network.path().join("routers.csv")).unwrap();
    let names = routers.lines().skip(1).map(|row| row.split(',').next().unwrap()).sorted();
    let crashes = names.map(|name| format!("router-crash {name}")).take(9).collect_vec();
    let list_events = || cluster.run_json(0, &[&"status"])["events"].clone();
    let start_stream = || {
        let mut command = create_command(&[&"inject", &"-", &"--json", &"--cluster", &cluster.directory.path()]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
    };

    let mut stream = start_stream();
    write!(stream.stdin.as_mut().unwrap(), "\u{feff}# feed\r\n{}\r\n", crashes[0]).unwrap();
    wait_until(|| list_events() == json!(crashes[..1]));
    write!(stream.stdin.as_mut().unwrap(), "{}", crashes[1]).unwrap();
    let output = stream.wait_with_output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), &report["phases"][0]["converged"]), (Some(0), &json!(true)));
    assert_eq!(list_events(), json!(crashes[..2]));

    for (index, (line, cause)) in [("router-crash x", "unknown router"), ("wait", "only in a file")].iter().enumerate()
    {
        let (mut stream, end) = (start_stream(), 5 + 3 * index);
        writeln!(stream.stdin.as_mut().unwrap(), "{}\n{line}\n{}", crashes[end - 3..end].join("\n"), crashes[8])
            .unwrap();
        let output = stream.wait_with_output().unwrap();
        let report = String::from_utf8(output.stdout).unwrap();
        assert!(report.contains("before line 4 is stored") && report.contains(cause), "{report}");
        assert_eq!((output.status.code(), list_events()), (Some(2), json!(crashes[..end])));
    }
}

#[test]
fn a_withdrawal_on_one_session_moves_traffic_and_the_listed_events_reproduce_an_earlier_verdict() {
    let network = tempfile::tempdir().unwrap();
    let files = [
        ("routers.csv", "name\nedge\ndci\ncloud"),
        ("links.csv", "router,neighbor,bandwidth_mbps\nedge,cloud,100\nedge,dci,40\ndci,cloud,100"),
        ("destinations.csv", "prefix,router\n192.0.2.0/24,cloud\n198.51.100.0/24,cloud"),
        ("demands.csv", "router,destination,mbps\nedge,192.0.2.0/24,70\nedge,198.51.100.0/24,50"),
        ("hops.mr", "policy hops = distance(max = 255) { originate 0  extend add 1 }"),
    ];
    files.iter().for_each(|(name, text)| fs::write(network.path().join(name), text).unwrap());
    let (directory, policy) = (network.path().to_owned(), network.path().join("hops.mr"));
    let cluster = TestCluster::start_with_policy(network, &policy, 2);
    let inject_events = |text: &str| cluster.run_json(0, &[&"inject", &cluster.write_file("events.txt", text)]);
    let get_digest = |report: &Value| report["phases"].as_array().unwrap().last().unwrap()["forwarding_digest"].clone();

    let events =
        ["announce 203.0.113.0/24 dci", "withdraw 192.0.2.0/24 cloud edge", "withdraw 203.0.113.0/24 dci edge"];
    let running = inject_events(&events.join("\n"));
    let verdict = cluster.run_json(0, &[&"verify", &policy]);
    assert_eq!(
        (get_digest(&verdict), &verdict["phases"][0]["traffic"]["max_utilization"]),
        (get_digest(&running), &json!(1.75))
    );

    assert_ne!(get_digest(&inject_events("announce 192.0.2.0/24 cloud edge")), get_digest(&running));
    assert_eq!(cluster.run_json(0, &[&"events"])["events"], json!([events[0], events[2]]));
    let listed = cluster.run_command(&[&"events", &"--hash", &verdict["events_hash"].as_str().unwrap()]);
    let file = cluster.write_file("listed.txt", &listed.stdout);
    let simulated = run_json(0, &[&"simulate", &policy, &"--network", &directory, &"--events", &file]);
    assert_eq!(get_digest(&simulated), get_digest(&verdict));
    assert_contains(&cluster.run_json(2, &[&"events", &"--hash", &"00"])["error"], "`00` are unknown");
}
