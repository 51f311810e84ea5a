//! `simulate`, `explain`, `sweep` and `diff` on files.

mod common;

use common::{
    CommandOutput, create_command, generate_small_network, get_policy, get_repository_path, run_json, write_file,
};
use itertools::Itertools;
use serde_json::{Value, json};
use std::{fs, path::Path, process::Command};
use tempfile::TempDir;

const DEFINITIONS: &str = "attribute link.delay_us: 0..1000
let delay = distance(max = 10_000) { originate 0  extend add link.delay_us }
let hops = distance(max = 15) { originate 0  extend add 1 }
";

/// A network and policies in one directory. `a` reaches the origin `c` directly, or faster through `b`.
struct Fixture(TempDir);

impl Fixture {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        write_file(&directory, "routers.csv", "name,region\na,<west>|x\nb,north\nc,east");
        write_file(&directory, "links.csv", "router,neighbor,delay_us\na,b,1\nb,c,1\na,c,10");
        write_file(&directory, "destinations.csv", "prefix,router\n10.0.0.0/8,c\n10.1.0.0/16,c");
        for (name, body) in [
            ("delay.mr", "lex(delay, hops)"),
            ("hops.mr", "lex(hops, delay)"),
            ("unsafe.mr", "delay"),
            ("filter.mr", "filter(lex(delay, hops)) { deny prefix in [10.1.0.0/16] }"),
        ] {
            write_file(&directory, name, format!("{DEFINITIONS}policy test = {body}"));
        }
        Self(directory)
    }

    /// Runs `arguments`, which are separated by spaces, on the fixture's network.
    #[track_caller]
    fn run_command(&self, expected_status: i32, arguments: &str) -> CommandOutput {
        let output = create_command(&[])
            .args(arguments.split(' '))
            .args(["--network", "."])
            .current_dir(&self.0)
            .output()
            .unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        CommandOutput { status: output.status.code().unwrap(), stdout, stderr }.assert_status(expected_status)
    }

    fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.0.path().join(name)).unwrap()
    }
}

fn list_fields(objects: &Value, field: &str) -> Vec<Value> {
    objects.as_array().unwrap().iter().map(|object| object[field].clone()).collect()
}

#[test]
fn thread_count_does_not_change_the_routes() {
    let network = generate_small_network();
    let (policy, events) = (get_policy("rasmark"), network.path().join("events.txt"));
    let [serial, parallel] = ["1", "4"].map(|thread_count| {
        let report = run_json(
            0,
            &[&"simulate", &policy, &"--network", &network.path(), &"--events", &events, &"--threads", &thread_count],
        );
        list_fields(&report["phases"], "forwarding_digest")
    });
    assert_eq!(serial, parallel);
    assert!(serial.iter().unique().count() > 4, "{serial:?}");
}

#[test]
fn refused_rollout_events_keep_the_version_and_the_run_continues() {
    let fixture = Fixture::new();
    let events = "isolate region=north\nrollout hops.mr\nwait\nheal\nrollout unsafe.mr\nwait\nrollout hops.mr";
    write_file(&fixture.0, "events.txt", events);
    let report = fixture.run_command(1, "simulate delay.mr --events events.txt --json").parse_json();
    assert_eq!(list_fields(&report["phases"], "version"), [1, 1, 1, 2]);
    assert_eq!(report["refused_rollouts"].as_array().unwrap().len(), 2);
    let digests = list_fields(&report["phases"], "forwarding_digest");
    assert_eq!(digests[2], digests[0]);
    assert_eq!(
        digests[3],
        fixture.run_command(0, "simulate hops.mr --json").parse_json()["phases"][0]["forwarding_digest"]
    );
}

#[test]
fn rejected_policy_is_a_negative_verdict_in_every_command() {
    let fixture = Fixture::new();
    for command in [
        "simulate unsafe.mr",
        "simulate delay.mr --base unsafe.mr",
        "explain a 10.0.0.0/8 --policy unsafe.mr",
        "sweep unsafe.mr",
        "diff unsafe.mr --base delay.mr --out diff.csv",
    ] {
        let report = fixture.run_command(1, &format!("{command} --json")).parse_json();
        assert_eq!((&report["state"], &report["culprit"]["line"]), (&json!("rejected"), &json!(2)), "{command}");
    }
}

#[test]
fn routes_csv_has_the_final_routes_of_live_routers() {
    let fixture = Fixture::new();
    write_file(&fixture.0, "events.txt", "router-crash b\nrollout filter.mr");
    write_file(&fixture.0, "prefixes.txt", "\u{feff}10.1.0.0/16\r\n\r\n10.1.2.3 # a host\r\n192.0.2.0/24\r\n");
    fixture.run_command(0, "simulate delay.mr --events events.txt --prefixes prefixes.txt --routes-out routes.csv");
    let expected =
        "prefix,router,status,next_hop,path,version,address,prohibited_longer_matches,forwarding_path,other_next_hops,discards
10.1.0.0/16,a,prohibited,,,2,,,,,false
10.1.0.0/16,c,routed,c,c,2,,,,,false
10.0.0.0/8,a,routed,c,a c,2,10.1.2.3,10.1.0.0/16,a c,,false
10.1.0.0/16,c,routed,c,c,2,10.1.2.3,,c,,false
192.0.2.0/24,a,prohibited,,,2,,,,,false
192.0.2.0/24,c,prohibited,,,2,,,,,false
";
    assert_eq!(fixture.read_file("routes.csv"), expected);
}

#[test]
fn timeout_ends_the_run_with_a_phase_that_did_not_converge() {
    let network = generate_small_network();
    let report =
        run_json(1, &[&"simulate", &get_policy("rasmark"), &"--network", &network.path(), &"--timeout", &"1e-9"]);
    assert_eq!(list_fields(&report["phases"], "converged"), [false]);
}

#[test]
fn failed_assertion_shows_a_path_in_text_and_markdown() {
    let fixture = Fixture::new();
    write_file(&fixture.0, "intent.txt", "reachable\navoid region=north");
    fixture.run_command(0, "simulate hops.mr --assertions intent.txt");
    let text =
        fixture.run_command(1, "simulate delay.mr --base hops.mr --assertions intent.txt --markdown report.md").stdout;
    assert!(text.lines().any(|line| line.split_whitespace().eq(["path", "a", "b", "c"])), "{text}");
    let markdown = fixture.read_file("report.md");
    for expected in ["| FAILED | line 2: avoid region=north |", "path | a b c |", "| \\<west\\>\\|x | 0 | 0 | 2 |"] {
        assert!(markdown.contains(expected), "{markdown}");
    }
}

#[test]
fn bad_input_leaves_no_older_markdown_report() {
    let fixture = Fixture::new();
    for command in ["simulate", "sweep"] {
        fixture.run_command(0, &format!("{command} hops.mr --markdown report.md"));
        assert_ne!(fixture.read_file("report.md"), "");
        fixture.run_command(2, &format!("{command} missing.mr --markdown report.md"));
        assert_eq!(fixture.read_file("report.md"), "");
    }
}

#[test]
fn assertion_reads_integer_cells_as_a_policy_does() {
    let fixture = Fixture::new();
    write_file(&fixture.0, "links.csv", "router,neighbor,delay_us\na,b,1.0\nb,c,1.0\na,c,10.0");
    for (limit, expected_status) in [(2, 0), (1, 1)] {
        write_file(&fixture.0, "intent.txt", format!("max delay_us {limit}"));
        fixture.run_command(expected_status, "simulate delay.mr --assertions intent.txt");
    }
}

#[test]
fn explain_names_the_rule_that_prohibits_a_prefix() {
    let fixture = Fixture::new();
    let text = fixture.run_command(0, "explain a 10.1.0.0/16 --policy filter.mr").stdout;
    assert!(text.contains("prohibited by filter.mr:4: deny prefix in [10.1.0.0/16]"), "{text}");
    write_file(&fixture.0, "events.txt", "link-down a b");
    let report =
        fixture.run_command(0, "explain a 10.1.2.3 --policy filter.mr --events events.txt --json").parse_json();
    assert_eq!(list_fields(&report["candidates"], "outcome"), ["selected", "down"]);
}

#[test]
fn sweep_fails_only_if_an_assertion_breaks() {
    let fixture = Fixture::new();
    let report = fixture.run_command(0, "sweep delay.mr --json").parse_json();
    assert_eq!(report["failure_count"], 9);
    assert_eq!(list_fields(&report["failures"], "name"), ["c", "east"]);
    write_file(&fixture.0, "intent.txt", "max delay_us 10");
    let report = fixture.run_command(1, "sweep delay.mr --failures link --assertions intent.txt --json").parse_json();
    assert_eq!(list_fields(&report["failures"], "name"), ["b c"]);
    assert_eq!(report["failures"][0]["broken_assertions"][0]["example"]["path"], json!(["b", "a", "c"]));
}

#[test]
fn diff_applies_filters_and_keeps_the_old_file_after_an_error() {
    let fixture = Fixture::new();
    let expected = "prefix,router,change,old_next_hop,new_next_hop\n10.1.0.0/16,b,lost,c,\n";
    assert_eq!(fixture.run_command(0, "diff filter.mr --base delay.mr --routers region=north").stdout, expected);
    fixture.run_command(0, "diff filter.mr --base hops.mr --kind lost --routers name!=a --out diff.csv");
    assert_eq!(fixture.read_file("diff.csv"), expected);
    let output = fixture.run_command(2, "diff filter.mr --base hops.mr --routers region=south --out diff.csv");
    assert!(output.stderr.contains("no router has region `south`"), "{output:?}");
    assert_eq!(fixture.read_file("diff.csv"), expected);
}

#[test]
fn examples_in_the_docs_run() {
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_metaroute")).parent().unwrap();
    let search_path = format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap());
    for page in [
        "docs/simulation.md",
        "docs/diff-and-explain.md",
        "docs/assertions.md",
        "docs/traffic.md",
        "docs/failure-sweeps.md",
    ] {
        let text = fs::read_to_string(get_repository_path(page)).unwrap();
        let script = text.split("```").filter_map(|block| block.strip_prefix("sh\n")).join("");
        let directory = TempDir::new().unwrap();
        std::os::unix::fs::symlink(get_repository_path("examples"), directory.path().join("examples")).unwrap();
        let output = Command::new("sh")
            .args(["-ec", &script])
            .env("PATH", &search_path)
            .current_dir(&directory)
            .output()
            .unwrap();
        assert!(output.status.success() && !output.stdout.is_empty(), "{page}: {output:?}");
    }
}
