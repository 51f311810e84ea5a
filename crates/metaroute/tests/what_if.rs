//! Fragility, canaries and rejected policies, through the command line.

mod common;

use common::{get_policy, run_json, write_file};
use serde_json::json;
use tempfile::TempDir;

const LEAK: &str = r#"attribute link.relation: enum(customer, peer, provider, internal)
let class = ranked(customer, peer, provider) {
  originate customer
  extend match link.relation {
    customer => if neighbor.name == "site" then set customer else map { customer -> customer },
    peer => map { customer -> peer }, provider => set provider, internal => keep,
  }
}
let hops = distance(max = 255) { originate 0  extend add 1 }
policy leak = lex(class, hops)"#;

/// `site` is a customer of the peers `east` and `west`, unless it is single-homed.
fn write_network(is_single_homed: bool) -> TempDir {
    let directory = TempDir::new().unwrap();
    let backup = if is_single_homed { "" } else { "west,site,customer,1" };
    write_file(&directory, "routers.csv", "name,region\neast,x\nwest,x\nsite,x");
    write_file(
        &directory,
        "links.csv",
        format!("router,neighbor,relation,delay_us\n{backup}\neast,west,peer,1\neast,site,customer,1"),
    );
    write_file(&directory, "destinations.csv", "prefix,router,class\n10.0.0.0/8,east,customer");
    directory
}

#[test]
fn an_inventory_that_leaves_a_customer_single_homed_is_refused() {
    let ([old, new], policy) = ([false, true].map(write_network), get_policy("rasmark"));
    let intent = write_file(&old, "intent.txt", "survives link from name=site");
    let simulate = |status, network: &TempDir, base: &TempDir| {
        run_json(
            status,
            &[
                &"simulate",
                &policy,
                &"--network",
                &network.path(),
                &"--base-network",
                &base.path(),
                &"--assertions",
                &intent,
            ],
        )
    };
    assert_eq!(simulate(1, &new, &old)["assertions"][0]["example"]["failure"], "link east site");
    assert_eq!(simulate(0, &new, &new)["assertions"][0]["preexisting_count"], 1);
    for (network, base, field) in [(&new, &old, "lost_count"), (&old, &new, "kept_count")] {
        let report = run_json(0, &[&"sweep", &policy, &"--network", &network.path(), &"--base-network", &base.path()]);
        let [failure] = &report["failures"].as_array().unwrap()[..] else { panic!("{report}") };
        assert_eq!((&failure["name"], &failure[field]), (&json!("east site"), &json!(1)));
    }
}

#[test]
fn a_leak_that_converges_can_be_asserted_compared_and_explained() {
    let directory = write_network(false);
    let (network, base) = (directory.path(), get_policy("rasmark"));
    let [policy, intent, csv] = [("leak.mr", LEAK), ("intent.txt", "valley-free"), ("diff.csv", "")]
        .map(|(name, text)| write_file(&directory, name, text));
    let report = run_json(
        1,
        &[&"simulate", &policy, &"--network", &network, &"--allow-unsafe", &"--assertions", &intent, &"--base", &base],
    );
    let path = json!(["west", "site", "east"]);
    assert_eq!((&report["assertions"][0]["example"]["path"], &report["diff"]["changed_count"]), (&path, &json!(1)));
    assert_eq!(
        run_json(
            0,
            &[&"explain", &"west", &"10.0.0.1", &"--policy", &policy, &"--network", &network, &"--allow-unsafe"]
        )["path"],
        path
    );
    run_json(0, &[&"diff", &policy, &"--base", &base, &"--network", &network, &"--allow-unsafe", &"--out", &csv]);
    assert_eq!(std::fs::read_to_string(csv).unwrap().matches("10.0.0.0/8").count(), 1);
}

#[test]
fn a_canary_changes_only_its_routers() {
    let directory = write_network(false);
    let hops = "distance(max = 9) { originate 0  extend add 1 }";
    let old = write_file(&directory, "old.mr", format!("policy old = {hops}"));
    write_file(&directory, "new.mr", format!("policy new = filter({hops}) {{ deny prefix in [10.0.0.0/8] }}"));
    let events = write_file(&directory, "events.txt", "canary new.mr at name=site\nwait\nrollout new.mr");
    let report = run_json(0, &[&"simulate", &old, &"--network", &directory.path(), &"--events", &events]);
    assert_eq!([0, 1, 2].map(|index| report["phases"][index]["routed_count"].clone()), [3, 2, 1]);
}

#[test]
fn queries_on_files_warn_of_an_unknown_name() {
    let directory = write_network(false);
    let policy = r#"policy p = filter(distance(max = 9) { originate 0 extend add 1 }) { deny router.name == "typo" }"#;
    let policy = write_file(&directory, "policy.mr", policy);
    let commands: [common::Arguments; 4] = [
        &[&"explain", &"site", &"10.0.0.0/8", &"--policy", &policy],
        &[&"explain", &"site", &"10.0.0.0/8", &"--policy", &policy, &"--allow-unsafe"],
        &[&"diff", &policy, &"--base", &policy],
        &[&"sweep", &policy, &"--failures", &"link"],
    ];
    for command in commands {
        let output = common::run_command(&[command, &[&"--network", &directory.path()]].concat()).assert_status(0);
        assert!(output.stderr.contains("Warning: ") && output.stderr.contains("typo"), "{output:?}");
    }
}

#[test]
fn base_of_a_sweep_skips_an_event_that_names_a_new_link() {
    let ([old, new], policy) = ([true, false].map(write_network), get_policy("rasmark"));
    let events = write_file(&old, "events.txt", "link-set west site delay_us=2");
    let run_sweep = |status, network: &TempDir, base: &TempDir| {
        let [network, base] = [network.path(), base.path()];
        run_json(status, &[&"sweep", &policy, &"--network", &network, &"--base-network", &base, &"--events", &events])
    };
    assert_eq!(run_sweep(0, &new, &old)["failures"][0]["kept_count"], 1);
    assert!(run_sweep(2, &old, &new)["error"].as_str().unwrap().contains("events.txt:1"));
}

#[test]
fn commands_on_files_refuse_an_isolate_that_selects_another_symbol() {
    let (directory, policy) = (write_network(false), get_policy("rasmark"));
    write_file(&directory, "routers.csv", "name,region\neast,x\nwest,X\nsite,y");
    let (network, csv) = (directory.path(), write_file(&directory, "diff.csv", ""));
    for (event, status) in [("isolate region=x", 2), ("isolate region=x,X", 0)] {
        let events = write_file(&directory, "events.txt", event);
        for report in [
            run_json(status, &[&"sweep", &policy, &"--network", &network, &"--events", &events]),
            run_json(
                status,
                &[&"diff", &policy, &"--base", &policy, &"--out", &csv, &"--network", &network, &"--events", &events],
            ),
            run_json(
                status,
                &[
                    &"explain",
                    &"west",
                    &"10.0.0.0/8",
                    &"--policy",
                    &policy,
                    &"--network",
                    &network,
                    &"--events",
                    &events,
                ],
            ),
        ] {
            assert_eq!(report.to_string().contains("this would also select"), status == 2, "{report}");
        }
    }
}
