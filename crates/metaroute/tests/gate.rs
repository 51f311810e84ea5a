//! What the gate refuses and reports on files. The tests that need a cluster are in `cluster/gate.rs`.

mod common;

use common::*;
use serde_json::{Value, json};
use tempfile::TempDir;

/// The files of one version. The backbone has a fast path over `north`, and a slow and thin one over `south`.
#[derive(Clone)]
struct Version {
    routers: String,
    links: String,
    destinations: String,
    demands: String,
    rules: String,
    declarations: &'static str,
}

const AVOID_NORTH: &str = r#"deny neighbor.name == "north""#;
const NO_BACKUP: &str = r#"deny neighbor.name == "south""#;

fn create_version() -> Version {
    Version {
        routers: "name,role,srlg\nwest,edge\neast,edge\nnorth,core\nsouth,core\nshop,client\nbank,client\nrival,peer"
            .into(),
        links: "router,neighbor,relation,cost,delay_us,bandwidth_mbps
west,north,internal,1,10,1000
north,east,internal,1,10,1000
west,south,internal,5,900,100
south,east,internal,5,900,100
west,shop,customer,1,10,1000
east,bank,customer,1,10,1000
west,rival,peer,1,10,1000"
            .into(),
        destinations: "prefix,router,class,origin_as\n10.1.0.0/16,shop\n10.2.0.0/16,bank".into(),
        demands: "router,destination,mbps\nwest,10.2.0.0/16,80".into(),
        rules: "deny false".into(),
        declarations: "",
    }
}

impl Version {
    fn add_rule(&self, rule: &str) -> Self {
        Self { rules: format!("{}\n{rule}", self.rules), ..self.clone() }
    }

    fn add_destinations(&self, rows: &str) -> Self {
        Self { destinations: format!("{}\n{rows}", self.destinations), ..self.clone() }
    }

    fn set_demands(&self, rows: &str) -> Self {
        Self { demands: format!("router,destination,mbps\n{rows}"), ..self.clone() }
    }

    /// Replaces `old` in the CSV files.
    fn replace_text(&self, old: &str, new: &str) -> Self {
        let files = [&self.routers, &self.links, &self.destinations, &self.demands];
        assert!(files.iter().any(|text| text.contains(old)), "no file contains {old:?}");
        let [routers, links, destinations, demands] = files.map(|text| text.replace(old, new));
        Self { routers, links, destinations, demands, ..self.clone() }
    }

    fn write_files(&self) -> TempDir {
        let directory = TempDir::new().unwrap();
        let files = [
            ("routers", &self.routers),
            ("links", &self.links),
            ("destinations", &self.destinations),
            ("demands", &self.demands),
        ];
        for (name, text) in files {
            write_file(&directory, &format!("{name}.csv"), text);
        }
        let cost = "distance(max = 999) { originate 0  extend add link.cost }";
        write_file(
            &directory,
            "policy.mr",
            format!(
                "attribute link.cost: 1..99\n{}\npolicy test = filter({cost}) {{\n{}\n}}",
                self.declarations, self.rules
            ),
        );
        directory
    }
}

fn simulate_change(versions: [&Version; 2], assertions: &str, flags: &[&str]) -> CommandOutput {
    let [old, new] = versions.map(Version::write_files);
    let [base, policy] = [&old, &new].map(|directory| directory.path().join("policy.mr"));
    let assertions =
        format!("--assertions={}", write_file(&new, "intent.txt", format!("{assertions}\nmax hops 99")).display());
    let (old, new) = (old.path(), new.path());
    let arguments: Arguments = &[&"simulate", &policy, &"--network", &new, &"--base", &base, &assertions];
    let mut arguments = arguments.to_vec();
    let [old_inventory, inventory] =
        versions.map(|version| [&version.routers, &version.links, &version.destinations, &version.demands]);
    if old_inventory != inventory {
        arguments.extend([&"--base-network", &old] as [&dyn AsRef<std::ffi::OsStr>; 2]);
    }
    flags.iter().for_each(|flag| arguments.push(flag));
    run_command(&arguments)
}

/// Asserts the kinds of the refused findings, and returns the report.
#[track_caller]
fn assert_findings(versions: [&Version; 2], assertions: &str, flags: &[&str], expected: &[&str]) -> Value {
    let output = simulate_change(versions, assertions, &[flags, &["--gate", "--json"]].concat());
    let report = output.assert_status(i32::from(!expected.is_empty())).parse_json();
    let findings = report["findings"].as_array().unwrap().iter().filter(|finding| finding["is_allowed"] == false);
    let mut kinds: Vec<_> = findings.map(|finding| finding["kind"].as_str().unwrap()).collect();
    kinds.dedup();
    assert_eq!(kinds, expected, "{}", report["gate_reason"]);
    report
}

#[test]
fn removing_the_filter_of_longer_prefixes_is_a_diversion() {
    let hijack = create_version().add_destinations("10.2.0.0/17,shop\n10.2.128.0/17,shop");
    let filtered = hijack.add_rule(r#"deny neighbor.name == "shop" and not prefix in [10.1.0.0/16 le 24]"#);
    let report = assert_findings([&filtered, &hijack], "", &[], &["diversion"]);
    let allowance = report["findings"][0]["allowance"].as_str().unwrap();
    assert_eq!(
        allowance,
        "diversion from name=bank,east,north,rival,south,west to 10.2.0.0/17 exact,10.2.128.0/17 exact"
    );
    assert_findings([&filtered, &hijack], "", &["--allow", allowance], &[]);
    assert_findings([&filtered, &hijack], "", &["--allow", &allowance.replace("bank,", "")], &["diversion"]);
    assert_findings(
        [&filtered, &hijack],
        "origin name=bank from role=edge to 10.2.0.0/16 exact",
        &[],
        &["assertion", "diversion"],
    );
}

#[test]
fn new_origination_is_no_diversion_within_one_origin_as_or_from_a_default_route() {
    let base = create_version().replace_text("/16,bank", "/16,bank,,64500").add_destinations("0.0.0.0/0,east");
    for (row, expected) in
        [("10.2.1.0/24,shop,,AS64500", &[][..]), ("10.2.0.0/16,shop,,64501", &["diversion"]), ("10.3.0.0/16,shop", &[])]
    {
        assert_findings([&base, &base.add_destinations(row)], "", &[], expected);
    }
}

#[test]
fn packets_that_end_at_an_aggregate_are_dropped() {
    let base = create_version()
        .add_destinations("10.2.0.0/15,east")
        .add_rule(r#"deny neighbor.name == "east" and prefix in [10.2.0.0/16]"#);
    let blackhole = base.add_destinations("10.2.0.0/15,north");
    let report = assert_findings([&base, &blackhole], "", &["--allow=diversion to 10.2.0.0/15 exact"], &["loss"]);
    assert_eq!(
        [&report["diff"]["traffic"]["newly_dropped_mbps"], &report["phases"][0]["traffic"]["dropped_mbps"]],
        [80.0; 2]
    );
    assert_findings([&blackhole, &base], "", &[], &[]);

    let directory = base.write_files();
    let report = run_json(
        0,
        &[&"sweep", &directory.path().join("policy.mr"), &"--network", &directory.path(), &"--failures=link"],
    );
    let failure = report["failures"].as_array().unwrap().iter().find(|failure| failure["name"] == "east bank").unwrap();
    assert_eq!(failure["traffic"]["dropped_mbps"], 80.0);
}

#[test]
fn every_new_leak_is_refused_unless_a_standing_exception_selects_it() {
    let leaking =
        create_version().add_destinations("20.0.0.0/8,east,provider\n21.0.0.0/8,east,provider\n22.0.0.0/8,east,peer");
    let base = leaking.add_rule(r#"deny router.name == "rival" and prefix in [22.0.0.0/8]"#);
    let state = &assert_findings([&base, &leaking], "", &[], &["leak"])["comparisons"][0];
    assert_eq!([&state["leaks"]["count"], &state["base_leak_count"]], [1, 2]);
    assert_findings([&base, &leaking], "allow leak from role=peer", &[], &[]);
    assert_findings([&base, &leaking], "allow leak to 20.0.0.0/7", &[], &["leak"]);
    assert_findings(
        [&base, &leaking.replace_text("\nrival,peer", "\nrival,client")],
        "allow leak from role=client",
        &[],
        &["leak"],
    );
    assert_findings([&base, &leaking.replace_text("east,peer", "east")], "", &[], &["leak"]);
}

#[test]
fn edit_of_a_relation_or_class_does_not_exempt_the_paths_that_change_with_it() {
    let leaking =
        create_version().replace_text("bank,customer", "bank,provider").add_destinations("20.0.0.0/8,east,provider");
    for (prefix, old, new) in [
        ("10.2.0.0/16", "east,bank,", "bank,east,"),
        ("10.2.0.0/16", "west,rival,peer", "west,rival,internal"),
        ("10.2.0.0/16", "east,bank,provider,1", "east,bank,provider,2,10,1000\neast,bank,customer,1"),
        ("20.0.0.0/8", "east,provider", "east,customer"),
    ] {
        let base = leaking.add_rule(&format!(r#"deny router.name == "rival" and prefix in [{prefix}]"#));
        let changed = leaking.replace_text(old, new);
        let report = assert_findings([&base, &changed], "", &[], &["leak"]);
        assert_eq!(report["findings"][0]["allowance"], format!("leak from name=rival to {prefix} exact"));
        assert_findings([&base, &changed], "valley-free\nallow leak", &[], &["assertion"]);
        assert_findings([&base, &base.replace_text(old, new)], "valley-free", &[], &[]);
    }
}

#[test]
fn placeholder_in_origin_as_names_no_owner() {
    let placeholders =
        ["", "0", "AS0", "unknown", "-", "#N/A", "23456", "4294967296"].map(|cell| (cell, &["diversion"][..]));
    for (cell, expected) in placeholders.into_iter().chain([("AS 64500", &[][..]), ("1.10", &[])]) {
        let base = create_version().replace_text("/16,bank", &format!("/16,bank,,{cell}"));
        assert_findings([&base, &base.add_destinations(&format!("10.2.0.0/17,shop,,{cell}"))], "", &[], expected);
    }
}

#[test]
fn asdot_number_that_ends_in_zero_is_not_its_high_half() {
    for (old, new, expected) in
        [("3", "AS3.0", &["diversion"][..]), ("196608", "AS3.0", &[]), ("64500", "64500.0", &[])]
    {
        let base = create_version().replace_text("/16,bank", &format!("/16,bank,,{old}"));
        assert_findings([&base, &base.add_destinations(&format!("10.2.0.0/17,shop,,{new}"))], "", &[], expected);
    }
}

#[test]
fn override_for_an_address_selects_its_longest_match_in_both_versions() {
    let base = create_version();
    let (nested, flags) = (base.add_destinations("10.2.5.0/24,bank"), ["--allow-loss-to", "10.2.5.1"]);
    assert_findings([&nested, &base], "", &flags, &[]);
    for [old, new] in [[&nested, &base], [&base, &nested]] {
        assert_findings([old, &new.add_rule("deny prefix in [10.2.0.0/16]")], "", &flags, &["loss"]);
    }
}

#[test]
fn taking_a_small_block_without_traffic_from_a_default_route_gives_the_first_warning() {
    let base = create_version().add_destinations("0.0.0.0/0,east").replace_text(",80", ",80\nwest,8.8.8.8,90");
    for rows in ["8.8.9.0/24,shop", "9.0.0.0/9,shop"] {
        let report = assert_findings([&base, &base.add_destinations(rows)], "", &[], &[]);
        let warning = report["warnings"][0].as_str().unwrap();
        assert!(warning.starts_with("the change moves packets from a default route to another owner"), "{warning}");
    }
    assert_eq!(assert_findings([&base, &base.add_destinations("8.0.0.0/8,east")], "", &[], &[])["warnings"], json!([]));
}

#[test]
fn accepting_a_longer_prefix_within_another_owners_aggregate_is_a_diversion() {
    let changed = create_version().add_destinations("10.0.0.0/8,east");
    for rule in [r#"deny neighbor.name == "bank""#, "deny prefix in [10.2.0.0/16]"] {
        assert_findings([&changed.add_rule(rule), &changed], "allow leak", &[], &["diversion"]);
    }
}

#[test]
fn any_other_text_in_origin_as_is_another_owner_at_one_router() {
    for (old, new) in [("64500", "23456"), ("64500", "{666 667}"), ("first", "second")] {
        let base = create_version().replace_text("/16,bank", &format!("/16,bank,,{old}"));
        assert_findings([&base, &base.add_destinations(&format!("10.2.5.0/24,bank,,{new}"))], "", &[], &["diversion"]);
    }
}

/// As [`assert_findings`], with the text of `--events`.
#[track_caller]
fn assert_findings_after(versions: [&Version; 2], events: &str, expected: &[&str]) -> Value {
    let directory = TempDir::new().unwrap();
    assert_findings(
        versions,
        "",
        &["--events", write_file(&directory, "events.txt", events).to_str().unwrap()],
        expected,
    )
}

#[test]
fn filtering_a_hijacked_route_is_no_loss() {
    let (base, hijack) = (create_version(), "announce 10.2.0.0/17 rival");
    let filtered = base.add_rule(r#"deny neighbor.name == "rival""#);
    assert_findings_after([&base, &filtered], hijack, &[]);
    assert_findings_after([&filtered, &base], hijack, &["loss"]);
    assert_findings_after([&base, &filtered], "announce 30.0.0.0/8 rival", &["loss"]);
    let [base, filtered] = [base, filtered].map(|version| version.add_destinations("0.0.0.0/0,bank"));
    assert_findings_after([&base, &filtered], "withdraw 10.2.0.0/16 bank\nannounce 10.2.0.0/16 rival", &["loss"]);
}

#[test]
fn policy_that_is_replaced_within_its_phase_is_refused() {
    let base = create_version();
    let directories = [base.add_rule("deny true").write_files(), base.write_files()];
    let [outage, repair] =
        directories.each_ref().map(|directory| directory.path().join("policy.mr").display().to_string());
    for (events, expected) in [
        (format!("rollout {outage}\nrollout {repair}"), "line 2 replaces it"),
        (format!("canary {outage} at name=west\nlink-down west south\nrollout {repair}"), "line 3 replaces it"),
        (format!("canary {outage} at name=west\ncanary {repair} at role=edge"), "line 2 replaces it"),
        (format!("rollout {outage}\nwait\nrollout {repair}"), "loses 12 routes in phase 1"),
    ] {
        let path = write_file(&directories[0], "events.txt", events);
        let output =
            simulate_change([&base, &base], "", &["--gate", "--events", path.to_str().unwrap()]).assert_status(1);
        assert!(output.stdout.contains(expected), "{output:?}");
    }
    assert_findings_after([&base, &base], &format!("canary {repair} at name=west\nrollout {repair}"), &[]);
}

#[test]
fn crash_in_the_same_plan_does_not_hide_the_loss_of_a_rollout() {
    let base = create_version();
    for (rule, expected) in [(r#"deny router.name == "rival""#, &["loss"][..]), (NO_BACKUP, &[])] {
        let directory = base.add_rule(rule).write_files();
        let rollout = format!("rollout {}", directory.path().join("policy.mr").display());
        for events in [format!("{rollout}\nrouter-crash rival"), format!("router-crash rival\nwait\n{rollout}")] {
            assert_findings_after([&base, &base], &events, expected);
        }
    }
}

#[test]
fn rate_with_a_thousands_point_is_refused_unless_the_file_is_comma_separated() {
    let base = create_version();
    for (cell, expected) in [(",80", r#"mbps is "50.000""#), (",100\n", r#"bandwidth_mbps is "50.000""#)] {
        let set_rate = |rate| base.replace_text(cell, &format!(",{rate}\n"));
        for delimiter in [";", "\t"] {
            let version = set_rate("50.000").replace_text(",", delimiter);
            let output = simulate_change([&version; 2], "", &[]).assert_status(2);
            assert!(output.stderr.contains(expected) && output.stderr.contains("50000 or 50.0000"), "{output:?}");
        }
        for (rate, delimiter) in [("12.500", ","), ("0.125", ";"), ("12.5000", ";"), ("1250.125", ";")] {
            assert_findings([&set_rate(rate).replace_text(",", delimiter); 2], "", &[], &[]);
        }
    }
}

#[test]
fn filling_in_one_relation_does_not_hide_the_removal_of_another() {
    let [base, changed] =
        ["west,north,", "west,south,"].map(|ends| create_version().replace_text(&format!("{ends}internal"), ends));
    assert_findings([&base, &changed], "", &[], &["leak"]);
}

#[test]
fn override_for_the_default_route_alone_accepts_no_other_loss() {
    let base = create_version().add_destinations("0.0.0.0/0,east");
    for (item, expected) in [("0.0.0.0/0 exact", &[][..]), ("0.0.0.0/0", &["loss"])] {
        let changed = base.add_rule(&format!(r#"deny router.name == "shop" and prefix in [{item}]"#));
        assert_findings([&base, &changed], "", &["--allow-loss-to", "0.0.0.0/0 exact"], expected);
    }
}

/// Returns the override that is printed for a loss at 9 routers of `region`, after checking that it is accepted.
fn get_regional_override(region: &str) -> String {
    let names: Vec<_> = (0..9).map(|index| format!("edge-{index}")).collect();
    let routers = format!("name,region owner,south {},REGION", names.join(",REGION "));
    let links = format!("router,neighbor,cost,delay_us {},owner,1,1", names.join(",owner,1,1 "));
    let mut base = parse_version(&routers, &links, "prefix,router 10.0.0.0/24,owner");
    base.routers = base.routers.replace("REGION", region);
    let changed = base.add_rule("deny prefix in [10.0.0.0/24]");
    let report = assert_findings([&base, &changed], "", &[], &["loss"]);
    let allowance = report["findings"][0]["allowance"].as_str().unwrap();
    assert_findings([&base, &changed], "", &["--allow", allowance], &[]);
    allowance.to_owned()
}

#[test]
fn printed_override_names_a_region_of_several_words() {
    assert_eq!(get_regional_override("North America"), "loss from region=North America to 10.0.0.0/24 exact");
}

#[test]
fn printed_override_names_a_region_with_a_keyword() {
    assert_eq!(get_regional_override("Coast to Coast"), "loss from region=\"Coast to Coast\" to 10.0.0.0/24 exact");
}

#[test]
fn invalid_override_names_its_fault() {
    let base = create_version();
    for (allowance, expected) in [
        ("lost", "expected one of"),
        ("overload to 10.0.0.0/8", "takes no `to`"),
        ("loss from name!=nobody", "no router has name `nobody`"),
    ] {
        let output = simulate_change([&base, &base], "", &["--allow", allowance]).assert_status(2);
        assert!(output.stderr.contains(expected), "{output:?}");
    }
}

#[test]
fn assertion_that_already_fails_may_not_fail_by_more() {
    let base = create_version();
    assert_findings(
        [&base, &base.add_rule(AVOID_NORTH)],
        "max delay_us 29 from name=west to 10.2.0.0/16",
        &[],
        &["assertion"],
    );
    assert_findings([&base.add_rule(AVOID_NORTH), &base], "max delay_us 29 from name=west to 10.2.0.0/16", &[], &[]);
    let report = assert_findings(
        [&base, &base.add_rule(NO_BACKUP)],
        "survives link from name=west to 10.2.0.0/16",
        &[],
        &["assertion"],
    );
    assert_eq!(report["assertions"][0]["example"]["failure"], "link west north");
}

#[test]
fn both_versions_are_compared_under_each_traffic_matrix() {
    let base = create_version();
    let busy = base.replace_text(",80", ",500");
    assert_findings([&busy, &base.add_rule(AVOID_NORTH)], "", &[], &["overload"]);
    assert_findings([&base, &busy.add_rule(AVOID_NORTH)], "", &[], &["overload"]);
    assert_findings([&base, &busy.add_rule(AVOID_NORTH)], "", &["--allow=overload from name=west,south"], &[]);
    assert_findings([&base, &base.replace_text(",80", ",5000")], "max utilization 50%", &[], &[]);
}

#[test]
fn selector_matches_what_it_matches_in_either_version() {
    let base = create_version();
    let changed = base.add_rule(AVOID_NORTH).replace_text("west,edge", "west,access");
    for assertion in [
        "max delay_us 50 from role=edge to 10.2.0.0/16",
        "max-increase delay_us 5 from role=edge to 10.2.0.0/16",
        "max utilization 50% from role=edge",
    ] {
        assert_findings([&base, &changed], assertion, &[], &["assertion"]);
        assert_findings([&base, &changed], &assertion.replace("role=edge", "name=east"), &[], &[]);
    }
}

#[test]
fn empty_delay_is_unknown() {
    let base = create_version().replace_text(",900,", ",,");
    let changed = base.add_rule(AVOID_NORTH);
    let text = simulate_change([&base, &changed], "", &[]).stdout;
    assert!(text.contains("Latency: unknown for 5 changed paths"), "{text}");
}

#[test]
fn draining_either_of_two_parallel_links_moves_half_of_the_traffic() {
    let base = create_version()
        .replace_text("east,bank,customer,1,10,1000", "east,bank,customer,1,10,1000\neast,bank,customer,1,11,1000");
    for delay in [10, 11] {
        let drained = base.replace_text(&format!("bank,customer,1,{delay}"), &format!("bank,customer,9,{delay}"));
        assert_eq!(assert_findings([&base, &drained], "", &[], &[])["diff"]["traffic"]["moved_mbps"], 40.0);
    }
}

#[test]
fn prefix_without_packets_of_its_own_divides_its_demand() {
    let base = create_version();
    let changed = base.add_destinations("10.2.0.0/17,bank\n10.2.128.0/18,bank\n10.2.192.0/18,shop");
    assert_eq!(assert_findings([&base, &changed], "", &[], &["diversion"])["diff"]["traffic"]["moved_mbps"], 20.0);
}

#[test]
fn every_report_starts_with_the_decision_whatever_the_exit_status() {
    let (base, directory) = (create_version(), TempDir::new().unwrap());
    let (outage, markdown) = (base.add_rule("deny true"), directory.path().join("report.md"));
    let text =
        simulate_change([&base, &outage], "", &["--markdown", markdown.to_str().unwrap()]).assert_status(0).stdout;
    for report in [text, std::fs::read_to_string(markdown).unwrap()] {
        assert!(report.lines().next().unwrap().ends_with("policy.mr: refused"), "{report}");
    }
    let json = simulate_change([&base, &outage], "", &["--json"]).assert_status(0).stdout;
    assert!(json.starts_with(r#"{"state":"refused","gate_reason":"the change loses"#), "{json}");
}

#[test]
fn events_that_break_the_base_too_give_a_warning() {
    let get_warnings = |versions: [&Version; 2], events: &str, expected_findings: &[&str]| {
        assert_findings_after(versions, events, expected_findings)["warnings"].take()
    };
    let format_warnings = |losses: &str| {
        json!([format!("the events break the base too: it loses {losses}. The gate does not refuse those losses")])
    };
    // The base drops the second demand in phase 0 already.
    let base = create_version()
        .add_rule(r#"deny router.name == "rival" and prefix in [10.1.0.0/16]"#)
        .set_demands("west,10.2.0.0/16,80\nrival,10.1.0.0/16,5");
    let events = "link-down west north\nwait\nwithdraw 10.2.0.0/16";
    for changed in [&base, &base.add_rule("deny prefix in [30.0.0.0/8]")] {
        assert_eq!(get_warnings([&base, changed], events, &[]), format_warnings("7 routes and 80 Mb/s in phase 2"));
    }
    assert_eq!(get_warnings([&base, &base], "link-down west north", &[]), json!([]));

    // Only the losses of the base count, whether the change causes or repairs a loss.
    let without_backup = base.add_rule(NO_BACKUP);
    assert_eq!(get_warnings([&base, &without_backup], "link-down west north", &["loss"]), json!([]));
    assert_eq!(
        get_warnings([&without_backup, &base], "link-down west north", &[]),
        format_warnings("6 routes and 80 Mb/s in phase 1")
    );
}

#[test]
fn new_origination_that_no_neighbor_accepts_gives_a_warning() {
    let base = create_version().add_rule(r#"deny neighbor.name == "shop" and not prefix in [10.1.0.0/16 le 24]"#);
    let report = assert_findings([&base, &base.add_destinations("10.1.1.0/24,shop\n10.11.0.0/16,shop")], "", &[], &[]);
    assert_eq!(report["warnings"], json!(["no neighbor accepts 1 new origination, such as 10.11.0.0/16 at shop"]));
}

#[test]
fn routers_of_a_shared_risk_group_fail_together_even_in_the_change_that_regroups_them() {
    let assertion = "survives srlg from name=west to 10.2.0.0/16";
    let shared = create_version().replace_text(",core", ",core,grid");
    let result = &assert_findings([&shared, &shared], assertion, &[], &[])["assertions"][0];
    assert_eq!(result["example"]["failure"], "srlg grid");
    let base = shared.replace_text("south,core,grid", "south,core");
    let regrouped = shared.replace_text("north,core,grid", "north,core").add_rule(NO_BACKUP);
    assert_findings([&base, &regrouped], assertion, &[], &["assertion"]);
}

#[test]
fn skipped_check_is_not_reported_as_holding() {
    let base = create_version();
    let report = assert_findings([&base, &base.add_rule("deny prefix in [192.0.2.0/24]")], "survives link", &[], &[]);
    assert_eq!(
        [&report["undecided_assertions"][0]["text"], &report["assertions"][0]["text"]],
        ["survives link", "max hops 99"]
    );
}

/// Returns a version without demands. Each argument has the rows of a file, separated by spaces.
fn parse_version(routers: &str, links: &str, destinations: &str) -> Version {
    let [routers, links, destinations] = [routers, links, destinations].map(|text| text.replace(' ', "\n"));
    Version { routers, links, destinations, ..create_version().set_demands("") }
}

const BLOCK_SHOP: &str = r#"deny neighbor.name == "shop" and not prefix in [10.1.0.0/16]"#;

#[test]
fn moving_packets_to_another_origin_as_of_the_same_prefix_is_a_diversion() {
    let create_anycast = |bank_as: &str, shop_as: &str| {
        let version = create_version().replace_text("/16,bank", &format!("/16,bank,,{bank_as}"));
        version.add_destinations(&format!("10.2.0.0/16,shop,,{shop_as}"))
    };
    for (bank_as, shop_as, expected) in [("64500", "64666", &["diversion"][..]), ("64500", "64500", &[]), ("", "", &[])]
    {
        let changed = create_anycast(bank_as, shop_as);
        assert_findings([&changed.add_rule(BLOCK_SHOP), &changed], "", &[], expected);
    }
    let base = create_anycast("64500", "64666").add_rule(BLOCK_SHOP);
    assert_findings([&base, &create_anycast("64500", "")], "", &[], &["diversion"]);
}

#[test]
fn taking_a_large_block_from_a_default_route_is_a_diversion() {
    let base = create_version().add_destinations("0.0.0.0/0,east\n::/0,east");
    for (rows, expected) in [
        ("0.0.0.0/0,shop", &["diversion"][..]),
        ("0.0.0.0/1,shop\n128.0.0.0/1,shop", &["diversion"]),
        ("8.0.0.0/8,shop", &["diversion"]),
        ("8.0.0.0/9,shop\n8.128.0.0/9,bank", &["diversion"]),
        ("2001::/16,shop", &["diversion"]),
        ("8.0.0.0/9,shop\n8.128.0.0/9,east", &[]),
        ("8.128.0.0/9,shop\n9.0.0.0/9,shop", &[]),
        ("2001::/17,shop", &[]),
    ] {
        assert_findings([&base, &base.add_destinations(rows)], "", &[], expected);
    }
    let hijack = base.add_destinations("8.0.0.0/8,shop");
    assert_findings([&hijack.add_rule(BLOCK_SHOP), &hijack], "", &[], &["diversion"]);
}

#[test]
fn taking_the_traffic_of_either_version_from_a_default_route_is_a_diversion() {
    let idle = create_version().add_destinations("0.0.0.0/0,east");
    let busy = idle.replace_text(",80", ",80\nwest,8.8.8.8,90");
    for [base, changed] in [[&busy, &busy], [&busy, &idle], [&idle, &busy]] {
        let versions = [base, &changed.add_destinations("8.8.8.0/24,shop")];
        let report = assert_findings(versions, "", &[], &["diversion"]);
        assert_findings(versions, "", &["--allow", report["findings"][0]["allowance"].as_str().unwrap()], &[]);
    }
}

#[test]
fn new_router_satisfies_origin_only_by_its_name() {
    let base = parse_version(
        "name,role a,owner b,core",
        "router,neighbor,cost a,b,5",
        "prefix,router,origin_as 10.0.0.0/24,a,1",
    );
    let changed = base.replace_text("b,core", "b,core\nd,owner").replace_text("a,b,5", "a,b,5\nb,d,1");
    assert_findings([&base, &changed], "origin role=owner", &[], &[]);
    let changed = changed.add_destinations("10.0.0.0/24,d,1");
    for (selector, expected) in [("role=owner", &["assertion"][..]), ("name!=b", &["assertion"]), ("name=a,d", &[])] {
        assert_findings([&base, &changed], &format!("origin {selector}"), &[], expected);
    }
}

#[test]
fn selector_compares_cells_as_the_policy_declares_them() {
    let routers = "name,role,tier,site a,Edge,1.0,AMS b,edge,1,ams c,CORE,2,fra";
    let undeclared = parse_version(routers, "router,neighbor,cost a,c,1 b,c,1", "prefix,router 10.0.0.0/24,c");
    let declarations =
        "attribute router.role: enum(edge, core) attribute router.tier: 1..9 attribute router.site: symbol(9)";
    let base = Version { declarations, ..undeclared.clone() };
    for (selector, expected) in [
        ("role=edge", &["assertion"][..]),
        ("tier=1", &["assertion"]),
        ("role!=core", &["assertion"]),
        ("role!=edge", &[]),
        ("site=ams", &[]),
    ] {
        let assertion = format!("max hops 1 from {selector}");
        assert_findings([&base, &base.replace_text("a,c,1", "a,b,1")], &assertion, &[], expected);
    }
    let changed = undeclared.add_rule(r#"deny router.name == "a""#);
    assert_findings([&base, &changed], "reachable from role=edge", &["--allow-loss"], &["assertion"]);
    assert_findings([&undeclared, &Version { declarations, ..changed }], "allow loss from role=edge", &[], &["loss"]);
}

#[test]
fn spellings_of_one_enum_value_fail_as_one_region() {
    let version = parse_version(
        "name,region a,west b,Center c,center d,east",
        "router,neighbor,cost a,b,1 a,c,1 b,d,1 c,d,1",
        "prefix,router 10.0.0.0/24,d",
    );
    let version = Version { declarations: "attribute router.region: enum(west, center, east)", ..version };
    assert_eq!(assert_findings([&version; 2], "survives region", &[], &[])["assertions"][0]["holds"], false);
}

#[test]
fn new_assertion_that_checks_nothing_is_an_error() {
    let version = create_version();
    for (assertion, expected) in
        [("survives region", "`region`"), ("reachable from role!=edge,core,client,peer", "no router satisfies")]
    {
        let output = simulate_change([&version; 2], assertion, &[]).assert_status(2);
        assert!(output.stderr.contains(expected), "{output:?}");
    }
    let directory = version.write_files();
    let policy = directory.path().join("policy.mr");
    run_command(&[&"sweep", &policy, &"--network", &directory.path(), &"--failures=region"]).assert_status(2);
    run_command(&[&"sweep", &policy, &"--network", &directory.path()]).assert_status(0);
}

#[test]
fn any_white_space_separates_shared_risk_groups() {
    for separator in ["\n", "\r\n", "\t"] {
        let links = format!("router,neighbor,cost,srlg a,b,1,\"duct{separator}bridge\" a,b,1,duct");
        let version = parse_version("name a b", &links, "prefix,router 10.0.0.0/24,b");
        let report = assert_findings([&version; 2], "survives srlg", &[], &[]);
        assert_eq!(report["assertions"][0]["example"]["failure"], "srlg duct");
    }
}

#[test]
fn avoid_judges_the_new_paths_under_the_cells_of_each_version() {
    let base = parse_version(
        "name,region a,east b,east c,west",
        "router,neighbor,cost a,b,1 b,c,1",
        "prefix,router 10.0.0.0/24,c",
    );
    let transit = base.replace_text("a,east", "a,west");
    assert_findings([&base, &transit], "avoid region=east", &[], &["assertion"]);
    assert_findings([&transit, &base], "avoid region=east", &[], &[]);
    let direct = transit.replace_text("b,c,1", "b,c,1\na,c,1");
    assert_findings([&direct, &base], "avoid region=east", &[], &["assertion"]);
}

#[test]
fn override_may_name_a_removed_and_an_added_router() {
    let base = create_version();
    let (versions, assertion) = ([&base, &base.replace_text("rival", "partner")], "only-change 10.1.0.0/16");
    let report = assert_findings(versions, assertion, &[], &["assertion", "loss"]);
    let flags = [0, 1].map(|index| ["--allow", report["findings"][index]["allowance"].as_str().unwrap()]);
    assert!(flags[0][1].contains("name=partner,rival"), "{flags:?}");
    assert_findings(versions, assertion, flags.as_flattened(), &[]);
}

#[test]
fn hops_counts_links_even_if_a_column_has_that_name() {
    let base =
        parse_version("name a b c", "router,neighbor,cost,hops a,b,1,0 b,c,1,0 a,c,1,0", "prefix,router 10.0.0.0/24,c");
    assert_findings([&base, &base.replace_text("a,c,1", "a,c,9")], "max hops 1", &[], &["assertion"]);
}

#[test]
fn address_in_only_change_exempts_one_prefix() {
    let base = create_version();
    let nested = base.add_destinations("10.2.5.0/24,bank");
    assert_findings([&base, &nested], "only-change 10.2.5.1", &[], &[]);
    let rerouted = nested.add_rule(&format!("{AVOID_NORTH} and prefix in [10.2.0.0/16 exact]"));
    assert_findings([&base, &rerouted], "only-change 10.2.5.1", &[], &["assertion"]);
}

/// Returns a version in which `a` sends `mbps` to `b`. Each of `links` has `cost,delay_us,bandwidth_mbps`.
fn create_bundle(links: &[&str], mbps: u32) -> Version {
    let links = format!("router,neighbor,cost,delay_us,bandwidth_mbps a,b,{}", links.join(" a,b,"));
    parse_version("name a b", &links, "prefix,router 10.0.0.0/24,b").set_demands(&format!("a,10.0.0.1,{mbps}"))
}

#[test]
fn value_that_equals_a_decimal_percentage_satisfies_it() {
    for (excess, expected) in [(0, &[][..]), (1, &["assertion"])] {
        let base = create_bundle(&["1,3000,1000"], 333 + excess);
        let report = assert_findings([&base; 2], "max utilization 33.3%", &[], &[]);
        assert_eq!(report["assertions"][0]["holds"], expected.is_empty());
        let changed = base.replace_text("3000", &(3123 + excess).to_string());
        assert_findings([&base, &changed], "max-increase delay_us 4.1%", &[], expected);
    }
}

/// As [`assert_findings`], also with the rows of either `links.csv` reversed.
#[track_caller]
fn assert_findings_in_any_order(versions: [&Version; 2], assertions: &str, expected: &[&str]) -> [Value; 4] {
    let [old, new] = versions.map(|version| {
        let mut rows: Vec<_> = version.links.lines().collect();
        rows[1..].reverse();
        [version.clone(), Version { links: rows.join("\n"), ..version.clone() }]
    });
    [0, 1, 2, 3].map(|index| assert_findings([&old[index / 2], &new[index % 2]], assertions, &[], expected))
}

#[test]
fn load_of_a_parallel_link_is_compared_with_the_same_link() {
    let (primary, backup) = ("1,10,100", "2,10,100");
    let [base, without_primary, without_backup] =
        [&[primary, backup][..], &[backup], &[primary]].map(|links| create_bundle(links, 150));
    assert_findings_in_any_order([&base, &without_primary], "max utilization 80%", &["assertion", "overload"]);
    assert_findings_in_any_order([&base, &without_backup], "max utilization 80%", &[]);
    assert_findings_in_any_order([&base, &base], "max utilization 80%", &[]);
    let [base, exchanged] =
        [["1,10,100", "2,20,100"], ["2,10,100", "1,20,100"]].map(|links| create_bundle(&links, 150));
    assert_findings_in_any_order([&base, &exchanged], "", &["overload"]);
}

#[test]
fn parallel_links_that_cannot_be_identified_need_an_id() {
    let versions = [["1,10,100", "2,20,100"], ["1,20,100", "2,10,100"]].map(|links| create_bundle(&links, 150));
    for report in assert_findings_in_any_order(versions.each_ref(), "", &["overload"]) {
        assert_contains_warning(&report, "first give them a `link_id`");
    }
    let [base, changed] = versions.map(|version| {
        let rows = version.links.lines().zip(["link_id", "x", "y"]).map(|(row, id)| format!("{row},{id}\n"));
        Version { links: rows.collect(), ..version }
    });
    for report in assert_findings_in_any_order([&base, &changed], "", &[]) {
        assert_eq!(report["warnings"], json!([]));
    }
}

#[track_caller]
fn assert_contains_warning(report: &Value, expected: &str) {
    assert!(report["warnings"].to_string().contains(expected), "{}", report["warnings"]);
}

#[test]
fn new_rule_that_matches_no_link_gets_a_warning() {
    let changed = create_version().add_rule(r#"deny router.name == "shop" and neighbor.name == "bank""#);
    assert_contains_warning(&assert_findings([&create_version(), &changed], "", &[], &[]), "matches no link");
    assert_eq!(assert_findings([&changed, &changed], "", &[], &[])["warnings"], json!([]));
}

#[test]
fn dropped_demand_of_a_filtered_prefix_gets_a_warning() {
    let links = "router,neighbor,cost,delay_us s,far,1,1 s,near,2,1";
    let destinations = "prefix,router 10.0.0.0/16,far 10.0.0.0/16,near 10.0.1.0/24,far";
    let base = parse_version("name s far near", links, destinations).set_demands("s,10.0.1.0/24,500");
    let base = base.add_rule("deny prefix in [10.0.1.0/24]");
    let report = assert_findings([&base, &base.add_rule(r#"deny neighbor.name == "far""#)], "", &[], &[]);
    assert_contains_warning(&report, "drops 500 Mb/s that was delivered");
}

#[test]
fn new_parallel_link_that_relieves_a_busier_one_is_no_overload() {
    let (link, assertion, refusal) = ("2,10,100", "max utilization 80%", &["assertion", "overload"][..]);
    let base = create_bundle(&[link], 500);
    for (added, expected) in [(link, &[][..]), ("1,10,200", &[]), ("2,10,10", refusal), ("1,10,100", refusal)] {
        assert_findings_in_any_order([&base, &create_bundle(&[link, added], 500)], assertion, expected);
    }
    assert_findings([&create_bundle(&[link; 3], 500), &create_bundle(&[link; 4], 500)], assertion, &[], &[]);

    let links = "router,neighbor,cost,bandwidth_mbps a,b,5,1 c,a,1,9000 c,b,4,9000";
    let base =
        parse_version("name a b c", links, "prefix,router 10.0.0.0/24,b").set_demands("a,10.0.0.1,5\nc,10.0.0.1,2000");
    assert_findings([&base, &base.replace_text("a,b,5,1", "a,b,5,1\na,b,1,1000")], "", &[], &["overload"]);
}

#[test]
fn new_parallel_link_that_raises_the_excess_load_is_an_overload() {
    // Each link carries 200 Mbit/s, so the excess load of the base is 100 Mbit/s.
    let (thin, wide) = ("2,10,100", "2,10,10000");
    for (added, expected) in [("1,10,210", &["assertion", "overload"][..]), ("1,10,390", &[]), (thin, &[])] {
        let versions = [&create_bundle(&[thin, wide], 400), &create_bundle(&[thin, wide, added], 400)];
        assert_findings(versions, "max utilization 80%", &[], expected);
    }
}

#[test]
fn failure_of_a_parallel_link_is_compared_with_the_same_link() {
    let base = create_bundle(&["1,10,100", "2,10,100"], 1).add_rule("deny link.cost == 2");
    assert_findings_in_any_order([&base, &base], "survives link", &[]);
    assert_findings_in_any_order([&base, &base.replace_text("\na,b,2,10,100", "")], "survives link", &[]);
}

#[test]
fn filling_in_a_capacity_is_refused_only_if_the_load_rises() {
    let (unknown, known) = (create_bundle(&["1,10,"], 150), create_bundle(&["1,10,100"], 150));
    assert_findings_in_any_order([&unknown, &known], "max utilization 80%", &[]);
    let shared = create_bundle(&["1,10,", "1,20,"], 150);
    assert_findings_in_any_order([&shared, &known], "", &["overload"]);
}

#[test]
fn sum_of_a_path_has_the_highest_value_of_the_parallel_links_that_rank_equal() {
    let [single, active, standby] = [&["1,10,100"][..], &["1,10,100", "1,900,100"], &["1,10,100", "2,900,100"]]
        .map(|links| create_bundle(links, 50));
    for assertion in ["max delay_us 50", "max-increase delay_us 10%"] {
        for report in assert_findings_in_any_order([&single, &active], assertion, &["assertion"]) {
            assert_eq!(report["diff"]["latency"]["mean_change_us"], 890.0);
        }
        assert_findings_in_any_order([&standby, &active], assertion, &["assertion"]);
        assert_findings_in_any_order([&single, &standby], assertion, &[]);
        assert_findings_in_any_order([&active, &active], assertion, &[]);
    }
}

#[test]
fn policy_that_activates_a_slow_parallel_link_changes_the_sum_and_no_route() {
    let active =
        Version { declarations: "attribute link.delay_us: 1..999", ..create_bundle(&["1,10,100", "1,900,100"], 50) };
    let active = active.add_destinations("10.0.1.0/24,b");
    let drained = active.add_rule("deny link.delay_us == 900");
    let partly_drained = active.add_rule("deny link.delay_us == 900 and prefix in [10.0.0.0/24]");
    assert_findings_in_any_order([&drained, &active], "max delay_us 50", &["assertion"]);
    assert_findings_in_any_order([&drained, &partly_drained], "max delay_us 50 to 10.0.0.0/24", &[]);
    assert_findings_in_any_order([&drained, &partly_drained], "max delay_us 50 to 10.0.1.0/24", &["assertion"]);
}

#[test]
fn leak_over_any_parallel_link_that_ranks_equal_is_refused() {
    let links = "router,neighbor,relation,cost a,b,customer,1 b,c,customer,1";
    let base = parse_version("name a b c", links, "prefix,router 10.0.0.0/24,c");
    for (cost, expected) in [(1, &["leak"][..]), (2, &[])] {
        let changed = base.replace_text("b,c,customer,1", &format!("b,c,customer,1\nb,c,provider,{cost}"));
        assert_findings_in_any_order([&base, &changed], "", expected);
        assert_findings_in_any_order([&changed, &changed], "", &[]);
    }
}

fn sweep_change(versions: [&Version; 2], assertions: &str) -> CommandOutput {
    let [old, new] = versions.map(Version::write_files);
    let (policy, assertions) = (new.path().join("policy.mr"), write_file(&new, "intent.txt", assertions));
    run_command(&[
        &"sweep",
        &policy,
        &"--network",
        &new.path(),
        &"--base-network",
        &old.path(),
        &"--assertions",
        &assertions,
    ])
}

#[test]
fn sweep_measures_a_bundle_without_its_failed_link() {
    for links in [["1,10,100", "1,900,100", "1,900,200"], ["1,900,100", "1,10,100", "1,900,200"]] {
        let versions = [&create_bundle(&links[..2], 1), &create_bundle(&links, 1)];
        assert_findings(versions, "max-increase delay_us 5", &[], &[]);
        sweep_change(versions, "max-increase delay_us 5").assert_status(1);
    }
}

/// Returns a version in which `source` has one link to each origin. That to `far` is slow.
fn create_star(destinations: &str) -> Version {
    parse_version(
        "name,region source,south near,east other,east far,west",
        "router,neighbor,cost,delay_us source,near,1,10 source,other,1,10 source,far,1,900",
        &format!("prefix,router,origin_as {destinations}"),
    )
}

#[test]
fn moving_redundant_origins_into_one_failure_violates_survives() {
    let create_anycast =
        |routers: &str| create_star(&format!("10.0.0.0/24,{},1", routers.replace(' ', ",1 10.0.0.0/24,")));
    for (kind, old, new, expected) in [
        ("region", "near far", "near other", &["assertion"][..]),
        ("router", "near far", "other", &["assertion"]),
        ("region", "near far", "other far", &[]),
        ("region", "near other", "far", &[]),
        ("router", "near", "other", &[]),
    ] {
        let assertion = format!("survives {kind} from name=source");
        assert_findings([&create_anycast(old), &create_anycast(new)], &assertion, &[], expected);
    }
}

#[test]
fn survives_covers_a_new_longer_prefix() {
    let base = create_star("10.0.0.0/24,near 10.0.0.0/24,far");
    for kind in ["link", "router"] {
        let assertion = format!("survives {kind} from name=source to 10.0.0.0/24 exact");
        assert_findings([&base, &base.add_destinations("10.0.0.0/25,near")], &assertion, &[], &["assertion"]);
        assert_findings([&base, &base.add_destinations("10.0.0.0/25,near\n10.0.0.0/25,far")], &assertion, &[], &[]);
    }
}

#[test]
fn assertion_without_to_follows_a_removed_prefix_to_the_covering_one() {
    let changed = create_star("10.0.0.0/16,far,1");
    let filtered = changed.add_rule("deny prefix in [10.0.0.0/16 exact]");
    for (rule, changed) in [("max delay_us 50", &changed), ("origin name=near", &changed), ("reachable", &filtered)] {
        let assertion = format!("{rule} from name=source");
        for (row, expected) in [("10.0.0.0/24,near,1", &["assertion"][..]), ("11.0.0.0/24,near,1", &[])] {
            assert_findings([&changed.add_destinations(row), changed], &assertion, &["--allow-loss"], expected);
        }
    }
}

#[test]
fn address_that_gets_a_shorter_match_keeps_its_violations() {
    let changed = create_star("10.0.0.0/16,far,1");
    let [redundant, nearer] = ["10.0.1.0/24,far,1", "10.0.1.0/24,near,1"].map(|row| changed.add_destinations(row));
    let filtered = redundant.add_rule("deny prefix in [10.0.1.0/24]");
    for (rule, base, expected) in [
        ("max delay_us 50", &redundant, &[][..]),
        ("unreachable", &redundant, &[]),
        ("prohibited", &redundant, &[]),
        ("survives link", &redundant, &[]),
        ("max delay_us 50", &nearer, &["assertion"]),
        ("prohibited", &filtered, &["assertion"]),
    ] {
        assert_findings([base, &changed], &format!("{rule} from name=source to 10.0.1.1"), &["--allow-loss"], expected);
    }
}

#[test]
fn new_longer_prefix_keeps_the_violations_of_the_packets_that_it_takes() {
    for rule in ["max delay_us 50", "survives link"] {
        for (covering, selector, expected) in [
            ("10.0.0.0/16", "", &[][..]),
            ("10.0.0.0/16", "to 10.0.1.0/24", &["assertion"]),
            ("0.0.0.0/0", "", &["assertion"]),
        ] {
            let (base, assertion) =
                (create_star(&format!("{covering},far")), format!("{rule} from name=source {selector}"));
            assert_findings([&base, &base.add_destinations("10.0.1.0/24,far")], &assertion, &[], expected);
        }
    }
}

#[test]
fn sweep_counts_the_demands_of_a_removed_prefix_in_both_versions() {
    let links = "router,neighbor,cost,bandwidth_mbps a,b,1,1000 a,c,1,100 c,b,1,100 a,d,1,1000";
    let changed = parse_version("name a b c d", links, "prefix,router 10.0.0.0/16,b").set_demands("a,10.0.0.1,150");
    for (origin, expected_status) in [("b", 0), ("d", 1)] {
        let base = changed.add_destinations(&format!("10.0.0.0/24,{origin}"));
        sweep_change([&base, &changed], "max utilization 80%").assert_status(expected_status);
    }
}

#[test]
fn unreachable_follows_a_removed_prefix_to_any_covering_one_but_a_default_route() {
    let create_filtered = |row| create_star(row).add_rule("deny prefix in [10.0.0.0/24]");
    let (base, assertion) =
        (create_filtered("10.0.0.0/24,near 0.0.0.0/0,far"), "unreachable from name=source to 10.0.0.0/24");
    for (rows, expected) in [
        ("10.0.0.0/23,near 0.0.0.0/0,far", &["assertion"][..]),
        ("10.0.0.0/23,far", &["assertion"]),
        ("0.0.0.0/0,far", &[]),
    ] {
        assert_findings([&base, &create_filtered(rows)], assertion, &["--allow-loss", "--allow=diversion"], expected);
    }
}

#[test]
fn block_that_is_no_destination_is_judged_by_the_destinations_that_have_its_packets() {
    for (rows, item) in [
        ("10.0.0.0/16,near", "10.0.0.0/24"),
        ("10.0.0.0/16,near", "10.0.0.0/24 exact"),
        ("10.0.0.0/25,near 10.0.0.128/25,near", "10.0.0.0/24 exact"),
    ] {
        let (open, assertion) = (create_star(rows), format!("unreachable from name=source to {item}"));
        let filtered = open.add_rule("deny prefix in [10.0.0.0/8 le 32]");
        assert_findings([&filtered, &open], &assertion, &[], &["assertion"]);
        for (version, holds) in [(&open, false), (&filtered, true)] {
            assert_eq!(assert_findings([version; 2], &assertion, &[], &[])["assertions"][0]["holds"], holds);
        }
    }
}

#[test]
fn block_within_an_aggregate_is_compared_by_its_own_packets() {
    let create_filtered = |rows: &str| {
        create_star(&format!("{},near", rows.replace(' ', ",near ")))
            .add_rule("deny prefix in [10.0.0.0/16 ge 20 le 20]")
    };
    for (old, new, expected) in [
        ("10.0.0.0/16 10.0.0.0/20", "10.0.0.0/16", &["assertion"][..]),
        ("10.0.0.0/20", "10.0.0.0/20 10.0.0.0/22", &["assertion"]),
        ("11.0.0.0/16", "11.0.0.0/16 10.0.0.0/16", &["assertion"]),
        ("10.0.0.0/16", "10.0.0.0/16 10.0.0.0/24", &["assertion"]),
        ("10.0.0.0/20", "10.0.0.0/20 10.0.1.0/24", &[]),
        ("10.0.0.0/16 10.0.16.0/20", "10.0.0.0/16", &[]),
        ("10.0.0.0/16", "10.0.0.0/16 10.0.0.0/22", &[]),
        ("10.0.0.0/16", "10.0.0.0/15", &[]),
    ] {
        // Another router owns each /20, so the /16 does not deliver its packets.
        let [old, new] = [old, new]
            .map(create_filtered)
            .map(|version| Version { destinations: version.destinations.replace("/20,near", "/20,other"), ..version });
        let flags = ["--allow-loss", "--allow=diversion"];
        assert_findings([&old, &new], "unreachable from name=source to 10.0.0.0/24", &flags, expected);
    }
}

#[test]
fn new_longer_prefix_is_judged_by_an_exact_block_within_an_aggregate() {
    let base = create_star("10.0.0.0/16,near").add_rule("deny prefix in [10.0.0.0/16 exact]");
    for (row, expected) in [("10.0.0.0/25,near", &["assertion"][..]), ("10.0.1.0/25,near", &[])] {
        for lengths in ["exact", "le 24"] {
            let assertion = format!("unreachable from name=source to 10.0.0.0/24 {lengths}");
            assert_findings([&base, &base.add_destinations(row)], &assertion, &[], expected);
        }
    }
}

#[test]
fn change_cannot_escape_an_assertion_about_a_block_within_an_aggregate() {
    for (old, new, rule, expected) in [
        ("10.0.0.0/16,near", "10.0.0.0/16,far 10.0.0.0/25,near", "max delay_us 100", &["assertion"][..]),
        ("10.0.0.0/16,near", "10.0.0.0/16,far 10.0.0.0/25,near", "origin name=near", &["assertion"]),
        ("10.0.0.0/16,near", "10.0.0.0/16,far 10.0.0.0/25,near", "max-increase delay_us 5", &["assertion"]),
        ("10.0.0.0/16,near", "10.0.0.0/16,far 10.0.0.0/24,near", "max delay_us 100", &[]),
        ("10.0.0.0/16,far", "10.0.0.0/16,far 10.0.0.0/25,near", "max delay_us 100", &[]),
    ] {
        let [old, new] = [old, new].map(create_star);
        let assertion = format!("{rule} from name=source to 10.0.0.0/24");
        assert_findings([&old, &new], &assertion, &["--allow-loss", "--allow=diversion"], expected);
    }
}

#[test]
fn unreachable_judges_the_addresses_of_a_block_that_its_destinations_lack() {
    let assertion = "unreachable from name=source to 10.0.0.0/24";
    for (rows, lengths, expected) in [
        ("10.0.0.0/25,other", "", &["assertion"][..]),
        ("10.0.0.0/25,other 10.0.0.128/25,other", "", &[]),
        ("10.0.0.0/25,other", "ge 25", &[]),
        ("10.0.0.0/25,other 10.0.0.128/26,near 10.0.0.192/26,near", "le 25", &["assertion"]),
    ] {
        let open = create_star(&format!("10.0.0.0/16,near {rows}")).add_rule(r#"deny neighbor.name == "other""#);
        let (filtered, assertion) = (open.add_rule("deny true"), format!("{assertion} {lengths}"));
        assert_findings([&filtered, &open], &assertion, &[], expected);
        assert_eq!(assert_findings([&open; 2], &assertion, &[], &[])["assertions"][0]["holds"], expected.is_empty());
    }
    let version = create_star("10.0.0.0/16,near 10.0.0.0/25,other");
    let report = assert_findings([&version; 2], "origin name=other to 10.0.0.0/24", &[], &[]);
    assert_eq!(report["assertions"][0]["holds"], true);
}

#[test]
fn removing_a_filtered_part_of_a_block_within_a_delivered_aggregate_violates_unreachable() {
    let changed = create_star("10.0.0.0/16,near").add_rule(r#"deny neighbor.name == "other""#);
    let (base, flags) = (changed.add_destinations("10.0.0.0/25,other"), ["--allow-loss", "--allow=diversion"]);
    assert_findings([&base, &changed], "unreachable from name=source to 10.0.0.0/24", &flags, &["assertion"]);
}

#[test]
fn aggregated_block_covers_a_longer_prefix_that_an_event_announces() {
    let (open, directory) =
        (create_star("10.0.0.0/16,near").add_rule("deny prefix in [10.0.0.0/16 exact]"), TempDir::new().unwrap());
    for (prefix, expected) in [("10.0.0.0/25", &["assertion"][..]), ("10.0.1.0/25", &[])] {
        let path = write_file(&directory, "events.txt", format!("announce {prefix} near"));
        let (assertion, flag) =
            ("unreachable from name=source to 10.0.0.0/24 exact", format!("--events={}", path.display()));
        assert_findings([&open.add_rule("deny true"), &open], assertion, &[&flag], expected);
        assert_eq!(
            assert_findings([&open; 2], assertion, &[&flag], &[])["assertions"][0]["holds"],
            expected.is_empty()
        );
    }
}

#[test]
fn negative_assertion_warns_of_a_covering_destination_that_it_does_not_check() {
    for (rule, prefix) in [("prohibited", "10.0.0.0/16"), ("unreachable", "0.0.0.0/0")] {
        let version = create_star(&format!("{prefix},near"));
        let result = &assert_findings([&version; 2], &format!("{rule} to 10.0.0.0/24"), &[], &[])["assertions"][0];
        assert_eq!(result["holds"], true);
        assert!(result["warning"].as_str().is_some_and(|warning| warning.contains(prefix)), "{result}");
    }
}

#[test]
fn outage_is_preexisting_only_if_it_violates_survives_in_the_base() {
    let (changed, assertion) = (create_star("10.0.0.0/24,near"), "survives link from region=south,west");
    assert_findings([&changed.add_rule("deny prefix in [10.0.0.0/24]"), &changed], assertion, &[], &["assertion"]);
    assert_findings([&changed.replace_text("far,west", "far,north"), &changed], assertion, &[], &["assertion"]);

    let (directory, repaired) = (TempDir::new().unwrap(), changed.add_rule(r#"deny neighbor.name == "far""#));
    let hijack = write_file(&directory, "events.txt", "announce 10.0.0.0/25 far");
    assert_findings([&changed, &repaired], assertion, &["--allow-loss", "--events", hijack.to_str().unwrap()], &[]);
}

#[test]
fn sweep_selects_the_links_of_a_relabeled_router() {
    let links = "router,neighbor,cost,bandwidth_mbps a,b,1,100 a,c,1,100 c,b,1,100";
    let base = parse_version("name,role a,edge b,edge c,core", links, "prefix,router 10.0.0.0/24,b")
        .set_demands("a,10.0.0.1,50");
    let changed = base.replace_text("a,c,1,100", "a,c,1,10").replace_text("a,edge", "a,core");
    sweep_change([&base, &changed], "max utilization 80% from role=edge").assert_status(1);
}

#[test]
fn failure_that_restores_an_overload_of_the_base_is_not_worse() {
    let base = create_bundle(&["2,10,100"], 150);
    for (backup, is_worse) in [("2,10,100", false), ("2,10,90", true)] {
        let output = sweep_change([&base, &create_bundle(&[backup, "1,20,1000"], 150)], "max hops 9");
        assert_eq!(output.stdout.contains("makes 1 worse"), is_worse, "{output:?}");
    }
}

#[test]
fn adding_an_origin_keeps_the_outages_of_the_base() {
    let (base, assertion) = (create_star("10.0.0.0/24,source,1"), "survives router from name=far");
    assert_findings([&base, &base.add_destinations("10.0.0.0/24,near,1")], assertion, &[], &[]);
    let moved = create_star("10.0.0.0/24,near,1");
    assert_findings([&base, &moved], assertion, &[], &["assertion"]);
}

#[test]
fn filtering_an_announced_default_route_is_no_diversion() {
    let (directory, open) =
        (TempDir::new().unwrap(), create_star("0.0.0.0/0,far,1").replace_text("far,1,900", "far,5,900"));
    let events = write_file(&directory, "events.txt", "announce 0.0.0.0/0 near origin_as=666");
    let (filtered, flags) = (open.add_rule(r#"deny neighbor.name == "near""#), ["--events", events.to_str().unwrap()]);
    assert_findings([&open, &filtered], "", &flags, &[]);
    assert_findings([&filtered, &open], "", &flags, &["diversion"]);
}

#[test]
fn parallel_link_that_is_no_slower_does_not_increase_an_unknown_sum() {
    let base =
        parse_version("name a b c", "router,neighbor,cost,delay_us a,b,1, b,c,1,10", "prefix,router 10.0.0.0/24,c");
    for (delay_us, expected) in [(10, &[][..]), (900, &["assertion"])] {
        let changed = base.replace_text("a,b,1,", &format!("a,b,1,10\nb,c,1,{delay_us}"));
        assert_findings_in_any_order([&base, &changed], "max-increase delay_us 5 from name=a", expected);
        sweep_change([&base, &changed], "max-increase delay_us 5 from name=a").assert_status(expected.len() as i32);
    }
}

#[test]
fn sweep_accepts_an_assertion_that_names_a_removed_prefix() {
    let changed = create_star("10.0.0.0/24,near");
    let versions = [&changed.add_destinations("10.0.1.0/24,near"), &changed];
    sweep_change(versions, "max hops 9 to 10.0.1.0/24").assert_status(0);
    sweep_change(versions, "reachable to 10.0.1.0/24").assert_status(1);
    sweep_change(versions, "max hops 9 to 10.0.2.0/24").assert_status(2);
}

#[test]
fn survives_judges_the_routers_that_a_declaration_selects() {
    let base = parse_version("name,role a,Edge b,edge", "router,neighbor,cost a,b,1", "prefix,router 10.0.0.0/24,b");
    let changed = Version { declarations: "attribute router.role: enum(edge, core)", ..base.clone() };
    assert_findings([&base, &changed], "survives link from role=edge", &[], &["assertion"]);
}

#[test]
fn moving_the_origin_out_of_a_transit_region_is_a_new_violation() {
    let base =
        parse_version("name,region a,x t,y b,y", "router,neighbor,cost a,t,1 t,b,1", "prefix,router 10.0.0.0/24,b");
    assert_findings([&base, &base.replace_text("b,y", "b,z")], "survives region from name=a", &[], &["assertion"]);
}

#[test]
fn aggregate_of_the_same_as_delivers_only_if_the_inventory_shows_that_it_leads_outside() {
    for (class, border_as, expected) in
        [("", "", &["assertion"][..]), ("customer", "7", &["assertion"]), ("customer", "8", &[])]
    {
        let create_chain = |backup| {
            parse_version(
                &format!("name,asn peer border,{border_as} access"),
                &format!("router,neighbor,cost peer,border,1 peer,border,1 border,access,1 {backup}"),
                &format!("prefix,router,origin_as,class 10.0.0.0/16,border,7,{class} 10.0.1.0/24,access,7,"),
            )
        };
        let versions = [&create_chain("border,access,1"), &create_chain("")];
        assert_findings(versions, "survives link from name=peer to 10.0.1.0/24", &[], expected);
    }
}

#[test]
fn destination_that_is_filtered_everywhere_is_not_lost_when_its_covering_route_moves() {
    let base = create_star("10.0.0.0/16,far 10.0.0.0/16,near 10.0.1.0/24,far").add_rule("deny prefix in [10.0.1.0/24]");
    let report = assert_findings([&base, &base.add_rule(r#"deny neighbor.name == "far""#)], "", &[], &[]);
    assert_eq!(report["diff"]["unreachable_count"], 2);
}

#[test]
fn packets_that_no_version_delivers_are_not_diverted() {
    let changed = parse_version(
        "name a1 a2 b c",
        "router,neighbor,cost a1,b,1 a2,b,1 b,c,1",
        "prefix,router 10.0.0.0/8,a1 10.0.0.0/8,a2 10.1.0.0/16,b 10.1.1.0/24,c",
    )
    .add_rule("deny prefix in [10.1.1.0/24 exact]");
    let base = changed.add_rule(r#"deny prefix in [10.1.0.0/16 exact] and router.name == "a1""#);
    assert_findings([&base, &changed], "", &[], &[]);
}

#[test]
fn packets_of_a_removed_prefix_have_one_outcome() {
    let changed = create_star("10.0.0.0/8,near").set_demands("source,10.1.0.1,10");
    let assertions = "reachable\nreachable from name=source to 10.1.0.1\nunreachable from name=source to 10.1.0.1";
    let report = assert_findings(
        [&changed.add_destinations("10.1.0.0/16,far"), &changed],
        assertions,
        &[],
        &["loss", "diversion"],
    );
    assert_eq!([0, 1, 2].map(|index| report["assertions"][index]["holds"] == true), [true, true, false]);
    assert_eq!(
        json!([report["diff"]["unreachable_count"], report["diff"]["traffic"]["newly_dropped_mbps"]]),
        json!([0, 0.0])
    );
}

#[test]
fn announcing_the_prefix_of_a_demand_keeps_its_division() {
    let (version, directory) = (
        create_star("10.0.0.0/8,near 10.0.0.0/25,near").set_demands("source,10.0.0.0/24,100"),
        TempDir::new().unwrap(),
    );
    let hijack = write_file(&directory, "events.txt", "announce 10.0.0.0/24 far");
    let report = assert_findings([&version, &version], "", &["--events", hijack.to_str().unwrap()], &[]);
    assert_eq!(report["phases"][1]["traffic"]["delivered_mbps"], 50.0);
}

#[test]
fn prefix_that_the_change_admits_only_under_an_event_must_survive() {
    let version = parse_version("name a b c", "router,neighbor,cost a,b,1 a,b,1 b,c,2", "prefix,router 10.0.0.0/8,a");
    let [base, changed] =
        ["", "and link.cost == 2"].map(|text| version.add_rule(&format!(r#"deny router.name == "c" {text}"#)));
    let directory = TempDir::new().unwrap();
    let events = write_file(&directory, "events.txt", "link-set b c cost=1");
    assert_findings([&base, &changed], "survives link", &["--events", events.to_str().unwrap()], &["assertion"]);
}

#[test]
fn sender_that_leaves_a_failing_region_had_no_violation() {
    let base = parse_version(
        "name,region a,west b,east c,east",
        "router,neighbor,cost a,b,1 b,c,1",
        "prefix,router 10.0.0.0/8,a",
    );
    let report =
        assert_findings([&base, &base.replace_text("c,east", "c,north")], "survives region", &[], &["assertion"]);
    assert_eq!(report["assertions"][0]["preexisting_count"], 0);
}

#[test]
fn change_that_divides_a_demand_otherwise_reports_the_difference_of_the_versions() {
    let whole = create_star("10.0.0.0/24,near 10.0.0.0/25,near").set_demands("source,10.0.0.0/24,100");
    let whole = whole.add_rule("deny prefix in [10.0.0.0/25]").replace_text("/25,near", "/25,other");
    for (origin, moved_mbps) in [("near", 0.0), ("far", 50.0)] {
        let divided = whole.add_destinations(&format!("10.0.0.128/25,{origin}"));
        for (versions, [dropped_mbps, delivered_mbps]) in
            [([&whole, &divided], [50.0, 0.0]), ([&divided, &whole], [0.0, 50.0])]
        {
            let traffic =
                &assert_findings(versions, "", &["--allow-loss", "--allow=diversion"], &[])["diff"]["traffic"];
            let rates = ["newly_dropped_mbps", "newly_delivered_mbps", "moved_mbps"].map(|name| &traffic[name]);
            assert_eq!(json!(rates), json!([dropped_mbps, delivered_mbps, moved_mbps]));
        }
    }
}

#[test]
fn removing_a_filter_can_exceed_a_limit_on_routes() {
    let changed = create_star("0.0.0.0/0,far 10.0.0.0/24,far 10.0.1.0/24,far");
    let base = changed.add_rule(r#"deny router.name == "near" and prefix in [0.0.0.0/0 ge 1]"#);
    let report = assert_findings([&base, &changed], "max routes 2 from region=east", &[], &["assertion"]);
    let expected = "assertion `max routes 2 from region=east` failed, such as 3 routes at near \
        (--allow 'assertion from name=near' accepts that)";
    assert_eq!(report["gate_reason"], expected);
    assert_eq!(report["assertions"][0]["preexisting_count"], 1);
    assert_findings([&base, &changed], "max routes 2 from region=east", &["--allow", "assertion from name=near"], &[]);
    assert_findings([&base, &changed], "max routes 3", &[], &[]);
    assert_findings([&changed, &base], "max routes 0", &["--allow-loss"], &[]);
}

#[test]
fn causes_name_the_edited_cells_and_rows_of_the_inventory() {
    let base = create_version().set_demands("");
    let list_causes = |change: &Version| assert_findings([&base, change], "", &[], &[])["diff"]["causes"].to_string();
    let change = base.replace_text("west,north,internal,1,", "west,north,internal,50,").replace_text(",900,", ",901,");
    assert!(
        list_causes(&change).contains("; links.csv changes cost of north,west from 1 to 50\""),
        "{}",
        list_causes(&change)
    );
    let change = base.replace_text("west,shop,", "west,east,internal,1,10,1000\nwest,shop,");
    assert!(list_causes(&change).contains("new path is new; links.csv adds east,west\""), "{}", list_causes(&change));
}

#[test]
fn a_cause_names_the_entry_of_a_large_edit_that_reranks_the_route() {
    let directory = create_version().set_demands("").write_files();
    let write_policy = |name: &str, drained: &str, prefixes: &str| {
        let text = format!(
            "attribute link.cost: 1..99\nlet drained = [\n\"rival\",\n{drained}]\nlet slow = [\n::/0,\n{prefixes}]\n\
             policy p = distance(max = 999) {{ originate 0  extend if neighbor.name in drained then add 90\n\
             else if prefix in slow and link.cost == 1 then add 90 else add link.cost }}\n"
        );
        write_file(&directory, name, text)
    };
    let base = write_policy("base.mr", "", "");
    let find_cause = |drained: &str, prefixes: &str| {
        let policy = write_policy("base.mr.new", drained, prefixes);
        std::fs::write(
            &policy,
            std::fs::read_to_string(&policy).unwrap() + "let a = 1\nlet b = 2\nlet c = 3\nlet d = 4\n",
        )
        .unwrap();
        let report = run_json(0, &[&"simulate", &policy, &"--network", &directory.path(), &"--base", &base]);
        report["diff"]["causes"][0]["description"].as_str().unwrap().to_owned()
    };
    assert_eq!(find_cause("\"north\",\n", ""), "ranked by component p; base.mr.new:4 adds `\"north\",`");
    assert_eq!(
        find_cause("", "10.2.0.0/16,\n192.0.2.0/24,\n"),
        "ranked by component p; base.mr.new:7 adds 10.2.0.0/16"
    );
}
