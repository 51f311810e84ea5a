//! `verify`, `rollout`, `inject`, `audit` and `routes`, compared with `simulate`.

use crate::{common::*, fixture::*};
use rustix::process::Signal;
use std::{fs, io::Read, process::Stdio};

#[test]
fn only_a_change_that_passes_the_gate_is_deployed() {
    let cluster = TestCluster::start();
    let policy = get_policy("delay-first");
    let expected = cluster.simulate_policy("delay-first", &[&"--base", &get_policy("rasmark")]);
    let verdict = cluster.run_json(0, &[&"verify", &policy]);
    assert_eq!(verdict["state"], "passed");
    assert_eq!(verdict["properties"]["strictly_monotonic"], "holds");
    assert_eq!(verdict["diff"]["changed_count"], expected["diff"]["changed_count"]);
    assert_eq!(summarize_phases(&verdict), summarize_phases(&expected));

    let lossy_policy =
        cluster.write_file("lossy.mr", &fs::read_to_string(&policy).unwrap().replace("max = 255", "max = 3"));
    assert_eq!(cluster.run_json(1, &[&"rollout", &lossy_policy])["state"], "refused");
    assert_eq!(cluster.run_json(0, &[&"verify", &lossy_policy, &"--allow-loss"])["state"], "passed");
    assert_eq!(cluster.run_json(1, &[&"rollout", &get_policy("no-hop-count")])["state"], "rejected");
    assert_eq!(cluster.run_json(1, &[&"rollout", &policy, &"--expect-version=7"])["state"], "refused");
    assert_contains(cluster.run_json(2, &[&"rollout", &cluster.write_file("broken.mr", "policy =")]), "broken.mr");
    cluster.run_json(2, &[&"rollout", &policy, &"--markdown", &cluster.directory.path().join("missing/report.md")]);
    cluster.wait_for_routes("rasmark", 1);

    for _ in 0..2 {
        let rollout = cluster.run_json(0, &[&"rollout", &policy, &"--expect-version=1", &"--request-id=change-1"]);
        assert_eq!((&rollout["state"], &rollout["version"]), (&"deployed".into(), &2.into()));
        assert_eq!(summarize_phases(&rollout), summarize_phases(&expected));
    }
    let reused = cluster.run_json(2, &[&"rollout", &get_policy("widest"), &"--request-id=change-1"]);
    assert_contains(reused, "already used for a different change");
    cluster.wait_for_routes("delay-first", 2);
}

#[test]
fn events_and_routes_match_the_simulation() {
    let cluster = TestCluster::start();
    let [events, prefixes, routes] =
        ["events.txt", "prefixes.txt", "routes.csv"].map(|name| cluster.network.path().join(name));
    let simulation =
        cluster.simulate_policy("rasmark", &[&"--events", &events, &"--prefixes", &prefixes, &"--routes-out", &routes]);
    let expected = summarize_phases(&simulation);
    assert_eq!(
        summarize_phases(&cluster.run_json(0, &[&"verify", &get_policy("rasmark"), &"--events", &events])),
        expected
    );
    assert_eq!(summarize_phases(&cluster.run_json(0, &[&"inject", &events])), expected[1..]);

    let expected_routes = fs::read_to_string(routes).unwrap();
    let sources: [Arguments; 2] = [&[&"routes"], &[&"routes", &"--node=worker-2"]];
    for command in sources {
        let output = cluster.run_command(&[command, &[&"--prefixes", &prefixes]].concat()).assert_status(0);
        itertools::assert_equal(output.stdout.lines(), expected_routes.lines());
    }
    let report = cluster.run_json(0, &[&"routes", &"--prefixes", &prefixes]);
    assert_eq!(report["routes"].as_array().unwrap().len(), expected_routes.lines().count() - 1);
    assert_eq!(summarize_phases(&cluster.run_json(0, &[&"inject", &"--reset"])), expected[..1]);
}

#[test]
fn routes_of_two_states_are_never_joined() {
    let cluster = TestCluster::start();
    let prefixes: String = (0..3000).map(|index| format!("10.{}.{}.0/24\n", index / 256, index % 256)).collect();
    let prefixes = cluster.write_file("many.txt", &prefixes);
    let router_count = cluster.run_json(0, &[&"status", &"--node=worker-1"])["router_count"].as_u64().unwrap() as usize;
    let output = cluster.run_command(&[&"routes", &"--prefixes", &prefixes]).assert_status(0);
    assert_eq!(output.stdout.lines().count(), 1 + 3000 * router_count);

    // The worker is absent only during the first batch, whose output fills the pipe.
    let worker = cluster.get_node("worker-2");
    signal_node(&worker, Signal::STOP);
    let config = cluster.directory.path().join("cluster.toml");
    let mut command = create_command(&[&"routes", &"--prefixes", &prefixes, &"--cluster", &config]);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    signal_node(&worker, Signal::CONT);
    cluster.wait_for_routes("rasmark", 1);
    let output = child.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(3));
    assert_contains(String::from_utf8_lossy(&output.stderr), "the network changed during the read");
}

#[test]
fn routes_are_of_one_state_although_events_arrive() {
    let cluster = TestCluster::start();
    let prefixes: String = (0..3000).map(|index| format!("10.{}.{}.0/24\n", index / 256, index % 256)).collect();
    let (prefixes, config) = (cluster.write_file("many.txt", &prefixes), cluster.directory.path().join("cluster.toml"));
    for (source, event) in [("--timeout=60", "isolate region=r01"), ("--node=worker-2", "heal")] {
        let expected = cluster.run_command(&[&"routes", &"--prefixes", &prefixes]).assert_status(0).stdout;
        let mut command = create_command(&[&"routes", &source, &"--prefixes", &prefixes, &"--cluster", &config]);
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        // The output of the first batch fills the pipe.
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        cluster.run_json(0, &[&"inject", &cluster.write_file("events.txt", event)]);
        let output = child.wait_with_output().unwrap();
        assert!(output.status.success() && output.stdout == expected.as_bytes()[1..], "{source}");
        assert!(
            cluster.run_command(&[&"routes", &"--prefixes", &prefixes]).stdout != expected,
            "{event} changes no route"
        );
    }
}

#[test]
fn events_file_is_validated_first_and_its_rollouts_pass_the_gate() {
    let cluster = TestCluster::start();
    let events = cluster.write_file("bad.txt", "isolate region=r01\nwait\nrouter-crash missing-1\n");
    assert_contains(cluster.run_json(2, &[&"inject", &events]), "bad.txt:3");
    assert_eq!(cluster.run_json(0, &[&"status"])["events"], serde_json::json!([]));

    cluster.write_file("new.mr", &fs::read_to_string(get_policy("delay-first")).unwrap());
    let events = cluster.write_file("events.txt", "isolate region=r01\nrollout new.mr\nwait\nheal\nrollout new.mr\n");
    let report = cluster.run_json(1, &[&"inject", &events, &"--timeout=20"]);
    assert_eq!([&report["rollouts"][0]["state"], &report["rollouts"][1]["state"]], ["refused", "deployed"]);
    assert_eq!(report["phases"][0]["version"], 1);
    cluster.wait_for_routes("delay-first", report["phases"][1]["version"].as_u64().unwrap());
}

#[test]
fn event_that_needs_the_policy_of_a_rollout_applies_only_after_its_deployment() {
    let cluster = TestCluster::start();
    let events = "router-crash r01-core0\nwait\nrollout new.mr\nannounce 192.0.2.0/24 r00-core0 class=sibling\n";
    let events = cluster.write_file("events.txt", events);
    // `rasmark` does not allow that value of `class`. These policies do not declare the attribute.
    let inject_events = |expected_status, max_hop_count: u32, increment: u32| {
        let policy = format!("policy hops = distance(max = {max_hop_count}) {{ originate 0  extend add {increment} }}");
        cluster.write_file("new.mr", &policy);
        cluster.run_json(expected_status, &[&"inject", &events, &"--allow=leak"])
    };
    assert_contains(inject_events(2, 255, 0), "events.txt:4");
    assert_eq!(cluster.run_json(0, &[&"status"])["events"], serde_json::json!([]));

    let report = inject_events(1, 2, 1);
    assert_eq!(report["rollouts"][0]["state"], "refused");
    assert_contains(&report["error"], "stopped after 1 of 2 phases, because its rollout was refused");
    assert_eq!(inject_events(0, 255, 1)["phases"].as_array().unwrap().len(), 2);
}

#[test]
fn assertion_may_name_a_prefix_that_an_event_announces() {
    let cluster = TestCluster::start();
    let events = cluster.write_file("events.txt", "announce 192.0.2.0/24 r00-core0 class=customer\n");
    let verify_assertion = |expected_status, text| {
        let assertions = cluster.write_file("intent.txt", text);
        cluster.run_json(
            expected_status,
            &[&"verify", &get_policy("rasmark"), &"--events", &events, &"--assertions", &assertions],
        )
    };
    assert_eq!(verify_assertion(0, "reachable to 192.0.2.0/24")["assertions"][0]["holds"], true);
    let failure = &verify_assertion(0, "prohibited to 192.0.2.0/24")["assertions"][0];
    assert_eq!(failure["preexisting_count"], failure["violation_count"]);
    assert_eq!((&failure["phase"], &failure["example"]["prefix"]), (&1.into(), &"192.0.2.0/24".into()));
    assert_contains(verify_assertion(2, "reachable to 198.51.100.0/24"), "no destination");
}

#[test]
fn events_may_add_thousands_of_ranked_tags() {
    let cluster = TestCluster { network: tempfile::tempdir().unwrap(), directory: tempfile::tempdir().unwrap() };
    write_file(&cluster.network, "routers.csv", "name\na\nb\n");
    write_file(&cluster.network, "links.csv", "router,neighbor\na,b\n");
    write_file(&cluster.network, "destinations.csv", "prefix,router,tag\n9.0.0.0/8,a,1\n");
    let policy = cluster.write_file(
        "policy.mr",
        "attribute origin.tag: 0..65535
         let marks = tags(origin.tag, rank = count) { originate {origin.tag}  extend keep }
         policy tagged = lex(marks, distance(max = 9) { originate 0  extend add 1 })",
    );
    cluster
        .run_lifecycle("up", &[&"--network", &cluster.network.path(), &"--policy", &policy, &"--workers=1"])
        .assert_status(0);
    let announcements: String =
        (0..9000).map(|tag| format!("announce 10.{}.{}.0/24 a tag={tag}\n", tag / 256, tag % 256)).collect();
    let events = cluster.write_file("events.txt", &announcements);
    cluster.run_json(0, &[&"inject", &events]);
    assert_eq!(cluster.run_json(0, &[&"audit"])["routed_count"], 2 * 9001);
}

#[test]
fn missing_input_leaves_no_older_report() {
    let directory = tempfile::tempdir().unwrap();
    let commands: [Arguments; 3] = [&[&"verify"], &[&"rollout"], &[&"network", &"update"]];
    for command in commands {
        let report = write_file(&directory, "report.md", "passed");
        run_json(2, &[command, &[&directory.path().join("missing"), &"--markdown", &report]].concat());
        assert_eq!(fs::read_to_string(report).unwrap(), "");
    }
}
