//! BGP policies on a cluster.

use crate::common::{get_repository_path, run_json, write_file};
use crate::fixture::{TestCluster, assert_contains, summarize_phase, wait_until};
use metaroute_testing::{create_rng, generate_hierarchy_network};
use std::fs;
use std::path::Path;
use tempfile::TempDir;

const POLICY: &str = r#"
attribute router.asn: 1..99
attribute link.relation: enum(customer, peer, provider, internal)
attribute link.preference: 0..200
let preference = local_preference(max = 200) { originate 200  extend if link.relation == internal then keep else set link.preference }
let path = sequence(router.asn, max_length = 99) { originate []  extend if link.relation == internal then keep else prepend neighbor.asn }
let hops = distance(max = 99) { originate 0  extend add 1 }
let communities = tags(community, rank = none) { originate {}  extend keep }
policy carriers = hierarchy(link.relation, by = router.asn, customers_above = 100,
  route_map(lex(preference, path, hops, communities),
    if link.relation == provider and route.communities has 64500:* then { preference: set 1, communities: remove 64500:* }
    else if route.path last in asns("marked.txt") then { communities: insert 64500:1 }
    else keep))
"#;

/// Waits until the running network has the routes that `simulate` gives, and returns their digest.
#[track_caller]
fn wait_for_simulated_routes(cluster: &TestCluster, policy: &Path) -> String {
    let expected = &run_json(0, &[&"simulate", &policy, &"--network", &cluster.network.path()])["phases"][0];
    wait_until(|| {
        let audit = cluster.run_command(&[&"audit", &"--json"]).parse_json();
        audit["is_complete"] == true && summarize_phase(&audit) == summarize_phase(expected)
    });
    expected["forwarding_digest"].as_str().unwrap().to_owned()
}

const NEIGHBOR_EXAMPLE: &str = "examples/external-neighbors";

/// Returns a copy of the example's network, and the text of its policy.
fn copy_neighbor_example() -> (TempDir, String) {
    let (example, network) = (get_repository_path(NEIGHBOR_EXAMPLE), TempDir::new().unwrap());
    let files = metaroute_network::NetworkFiles::read(&example).unwrap();
    metaroute_network::write_files(network.path(), files.list_files()).unwrap();
    (network, fs::read_to_string(example.join("policy.mr")).unwrap())
}

#[test]
fn hierarchy_with_a_route_map_follows_edits_and_refuses_a_cycle() {
    let (network, sources) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let files = generate_hierarchy_network(&mut create_rng(1), 60);
    metaroute_network::write_files(network.path(), files.list_files()).unwrap();
    let policy = write_file(&sources, "carriers.mr", POLICY);
    write_file(&sources, "marked.txt", "AS1\n");
    let cluster = TestCluster::start_with_policy(network, &policy, 2);
    let first_digest = wait_for_simulated_routes(&cluster, &policy);

    write_file(&sources, "marked.txt", String::from_iter((10..30).map(|asn| format!("AS{asn}\n"))));
    cluster.run_json(0, &[&"rollout", &policy, &"--allow=loss", &"--allow=diversion", &"--allow=leak"]);
    let second_digest = wait_for_simulated_routes(&cluster, &policy);
    assert_ne!(first_digest, second_digest);

    let row = files.links.lines().find(|row| row.contains(",customer,")).unwrap();
    let ends: Vec<_> = row.split(',').take(2).collect();
    let update_links = |links: String| {
        fs::write(cluster.network.path().join("links.csv"), links).unwrap();
        cluster.run_command(&[
            &"network",
            &"update",
            &cluster.network.path(),
            &"--allow=loss",
            &"--allow=diversion",
            &"--allow=leak",
        ])
    };
    let output = update_links(format!("{}{},{},customer,1,120,80\n", files.links, ends[1], ends[0])).assert_status(1);
    assert_contains(output.stdout, "its own indirect provider");
    update_links(files.links.replace("customer,1,120", "peer,1,100")).assert_status(0);
    assert_ne!(wait_for_simulated_routes(&cluster, &policy), second_digest);
}

#[test]
fn gate_proves_stored_never_lines_and_an_edit_closes_a_session() {
    let example = get_repository_path(NEIGHBOR_EXAMPLE);
    let (sources, (network, text)) = (TempDir::new().unwrap(), copy_neighbor_example());
    let policy = write_file(&sources, "edge.mr", &text);
    let cluster = TestCluster::start_with_policy(network, &policy, 2);
    let first_digest = wait_for_simulated_routes(&cluster, &policy);
    cluster.run_json(0, &[&"assertions", &"set", &example.join("intent.txt")]);

    write_file(&sources, "edge.mr", text.replace("[64500:420, 64500:429]", "[64500:429]"));
    let output = cluster.run_command(&[&"rollout", &policy]).assert_status(1);
    assert_contains(output.stdout, "communities={64500:420}, and sends it to larch");

    // The fifth route of birch is accepted, which exceeds its limit.
    write_file(&sources, "edge.mr", text.replace("[64510]", "[64999]"));
    let output = cluster.run_command(&[&"rollout", &policy]).assert_status(1);
    assert_contains(output.stdout + &output.stderr, "north closes its session with birch");
    cluster.run_json(0, &[&"rollout", &policy, &"--allow=loss", &"--allow=assertion", &"--allow=diversion"]);
    assert_ne!(wait_for_simulated_routes(&cluster, &policy), first_digest);
}

#[test]
fn never_line_may_name_a_list_that_its_change_adds() {
    let (sources, (network, text)) = (TempDir::new().unwrap(), copy_neighbor_example());
    let policy = write_file(&sources, "edge.mr", &text);
    let cluster = TestCluster::start_with_policy(network, &policy, 1);
    let (line, unfiltered) = ("never receive prefix in blocked", text + "let blocked = [11.0.0.0/24 exact]\n");
    let assertions = write_file(&sources, "intent.txt", line);
    let verify_policy = |status| cluster.run_json(status, &[&"verify", &policy, &"--assertions", &assertions]);
    assert_contains(verify_policy(2), "found `blocked`");

    write_file(
        &sources,
        "edge.mr",
        unfiltered.replacen("deny receive", "deny receive prefix in blocked deny receive", 1),
    );
    assert_eq!(verify_policy(0)["assertions"][0]["holds"], true);
    cluster.run_json(0, &[&"rollout", &policy, &"--assert", &line]);

    write_file(&sources, "edge.mr", unfiltered);
    assert_contains(&cluster.run_json(1, &[&"rollout", &policy])["reason"], &format!("`{line}` failed"));
}

#[test]
fn never_line_that_rests_on_an_rpki_entry_follows_each_refresh() {
    let (sources, (network, text)) = (TempDir::new().unwrap(), copy_neighbor_example());
    let rule = r#"deny receive rpki_invalid("vrps.csv", route.path last) deny receive"#;
    let policy = write_file(&sources, "edge.mr", text.replacen("deny receive", rule, 1));
    let write_entry =
        |entry| write_file(&sources, "vrps.csv", format!("ASN,IP Prefix,Max Length\nAS1,1.0.0.0/8,8\n{entry}\n"));
    write_entry("AS7,11.0.0.0/8,24");
    let cluster = TestCluster::start_with_policy(network, &policy, 1);
    let line = "never receive prefix in [11.0.0.0/16 orlonger] and route.path last != 7";
    cluster.run_json(0, &[&"assertions", &"set", &write_file(&sources, "intent.txt", line)]);
    for (entry, status) in
        [("AS7,11.0.0.0/9,24", 0), ("AS8,11.0.0.0/8,24", 1), ("AS7,11.0.0.0/16,16", 0), ("AS7,11.0.0.0/17,24", 1)]
    {
        write_entry(entry);
        let result = &cluster.run_json(status, &[&"verify", &policy])["assertions"][0];
        assert_eq!((&result["violation_count"], &result["preexisting_count"]), (&status.into(), &0.into()), "{entry}");
    }
}

#[test]
fn overlay_follows_events_and_merged_sessions_and_refuses_unsafe_reflectors() {
    let (example, network) = (get_repository_path("examples/carrier"), TempDir::new().unwrap());
    let files = metaroute_network::NetworkFiles::read(&example).unwrap();
    metaroute_network::write_files(network.path(), files.list_files()).unwrap();
    let sources = TempDir::new().unwrap();
    for name in ["complete.mr", "edge.mr", "full-mesh.mr", "reflectors.mr", "transit-networks.txt"] {
        fs::copy(example.join(name), sources.path().join(name)).unwrap();
    }
    let policy = sources.path().join("reflectors.mr");
    let cluster = TestCluster::start_with_policy(network, &policy, 3);
    let first_digest = wait_for_simulated_routes(&cluster, &policy);

    let events = write_file(&sources, "events.txt", "router-crash west-core2\nlink-set west-core1 east-core1 metric=1");
    let expected = run_json(0, &[&"simulate", &policy, &"--network", &cluster.network.path(), &"--events", &events]);
    let injected = cluster.run_json(0, &[&"inject", &events]);
    assert_eq!(summarize_phase(&injected["phases"][0]), summarize_phase(&expected["phases"][1]));
    cluster.run_json(0, &[&"inject", &"--reset"]);

    let text = fs::read_to_string(&policy).unwrap();
    let nearest = write_file(&sources, "nearest.mr", text.replace(", prefer = fewest_reflections", ""));
    let output = cluster.run_command(&[&"rollout", &nearest]);
    assert_ne!(output.status, 0);
    assert_contains(output.stdout + &output.stderr, "reflectors that rank by IGP distance can oscillate");

    // Each of two copies of the inventory removes one session.
    let copies = ["west-core1,west-edge,client\n", "east-core1,east-edge,client\n"].map(|row| {
        let copy = TempDir::new().unwrap();
        cluster.run_json(0, &[&"pull", &"--out", &copy.path()]);
        let path = copy.path().join("network/sessions.csv");
        assert_eq!(fs::read_to_string(&path).ok(), files.sessions);
        fs::write(path, files.sessions.as_ref().unwrap().replace(row, "")).unwrap();
        let own = cluster.network.path().join("sessions.csv");
        fs::write(&own, fs::read_to_string(&own).unwrap().replace(row, "")).unwrap();
        copy
    });
    copies.iter().for_each(|copy| _ = cluster.run_json(0, &[&"network", &"update", &copy.path().join("network")]));
    assert_ne!(wait_for_simulated_routes(&cluster, &policy), first_digest);

    // west-edge then has no reflector, and the aggregate no contributor.
    let complete = sources.path().join("complete.mr");
    cluster.run_json(0, &[&"rollout", &complete, &"--allow=loss", &"--allow=discard"]);
    wait_for_simulated_routes(&cluster, &complete);
    let events = write_file(&sources, "events.txt", "router-crash west-core2\nlink-down east-edge cedar");
    let expected = run_json(0, &[&"simulate", &complete, &"--network", &cluster.network.path(), &"--events", &events]);
    let injected = cluster.run_json(0, &[&"inject", &events]);
    assert_eq!(summarize_phase(&injected["phases"][0]), summarize_phase(&expected["phases"][1]));
    cluster.run_json(0, &[&"inject", &"--reset"]);

    let mesh = sources.path().join("full-mesh.mr");
    fs::remove_file(cluster.network.path().join("sessions.csv")).unwrap();
    let latest = copies[0].path();
    cluster.run_json(0, &[&"pull", &"--out", &latest]);
    fs::remove_file(latest.join("network/sessions.csv")).unwrap();
    cluster.run_json(0, &[&"network", &"update", &latest.join("network")]);
    cluster.run_json(0, &[&"rollout", &mesh, &"--allow=loss"]);
    wait_for_simulated_routes(&cluster, &mesh);
}

#[test]
fn drift_compares_with_the_deployed_version_and_its_events() {
    let (network, example) = (TempDir::new().unwrap(), get_repository_path("examples/frr/routers"));
    run_json(0, &[&"import", &example, &"--out", &network.path()]);
    let policy = network.path().join("policy.mr");
    let cluster = TestCluster::start_with_policy(network, &policy, 1);
    let path = r#"[{"bestpath":true,"locPrf":200,"path":"","peerId":"10.255.0.1","nexthops":[{"ip":"NEXT_HOP"}]}]"#;
    let [from_core, from_edge] = ["10.255.0.1", "10.255.0.3"].map(|address| path.replace("NEXT_HOP", address));
    let text = format!(r#"{{"routes":{{"203.0.113.0/24":{from_core},"203.0.113.128/26":{from_edge}}}}}"#);
    let dump = cluster.write_file("edge2.json", &text);
    let report = cluster.run_json(0, &[&"drift", &dump]);
    assert_eq!((&report["version"], &report["routers"][0]["equal_count"]), (&1.into(), &2.into()));

    cluster.run_json(0, &[&"inject", &cluster.write_file("events.txt", "router-crash edge1\n")]);
    let sample = &cluster.run_json(1, &[&"drift", &dump])["samples"][0];
    assert_eq!((&sample["prefix"], &sample["difference"]), (&"203.0.113.128/26".into(), &"extra".into()));
}
