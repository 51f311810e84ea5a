//! `metaroute check`.

mod common;

use std::fs;
use std::path::PathBuf;

use common::{generate_small_network, get_policy, get_repository_path, run_command, run_json, write_file};
use serde_json::json;
use tempfile::TempDir;

fn list_examples(verdict: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(get_repository_path("examples/policies").join(verdict)).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn accepted_examples_are_proved_and_converge() {
    let network = generate_small_network();
    for path in list_examples("accepted") {
        let report = run_json(0, &[&"check", &path]);
        assert_eq!(report["properties"]["strictly_monotonic"], "holds", "{path:?}");
        assert!(!report["derivation"].to_string().contains("\"unknown\""), "{path:?}");
        let phase = &run_json(0, &[&"simulate", &path, &"--network", &network.path()])["phases"][0];
        assert_eq!(phase["violation_count"], 0, "{path:?}");
        assert!(phase["routed_count"].as_u64() > phase["prohibited_count"].as_u64(), "{path:?}");
    }
}

#[test]
fn rejected_examples_blame_the_marked_line() {
    for path in list_examples("rejected") {
        let marked_index = fs::read_to_string(&path).unwrap().lines().position(|line| line.ends_with("# culprit"));
        let report = run_json(1, &[&"check", &path]);
        assert_eq!(report["culprit"]["line"], marked_index.unwrap() + 1, "{path:?}");
        assert!(report["witness"]["before"].is_string(), "{path:?}");
    }
}

#[test]
fn manual_shows_the_real_output() {
    let path = get_policy("scoped-bandwidth");
    let output = run_command(&[&"check", &path]).assert_status(1).stdout;
    let output = output.replace(path.to_str().unwrap(), "examples/policies/rejected/scoped-bandwidth.mr");
    assert!(fs::read_to_string(get_repository_path("docs/proofs.md")).unwrap().contains(&output), "{output}");
}

#[test]
fn several_files_report_all_their_errors_and_the_worst_status() {
    let directory = TempDir::new().unwrap();
    let invalid = write_file(&directory, "invalid.mr", "policy p = lex(first, second)");
    let missing = directory.path().join("missing.mr");
    let (accepted, rejected) = (get_policy("rasmark"), get_policy("strip-tag"));
    assert_eq!(run_json(0, &[&"check", &accepted, &accepted])["accepted"], true);
    assert_eq!(run_json(1, &[&"check", &accepted, &rejected])["files"][1]["culprit"]["text"], "remove \"r01\"");

    let output = run_command(&[&"check", &invalid, &missing, &rejected, &accepted]).assert_status(2);
    for expected in ["found `first`", "found `second`", "cannot read", "is not strictly monotonic", "accepted  "] {
        assert!(output.stdout.contains(expected) || output.stderr.contains(expected), "{expected}: {output:?}");
    }
    let report = run_json(2, &[&"check", &invalid]);
    assert_eq!(json!([report["accepted"], report["diagnostics"][1]["location"]["column"]]), json!([false, 23]));
}

#[test]
fn base_reports_compatibility_and_a_network_that_is_unstable_under_both_versions() {
    let (directory, base) = (TempDir::new().unwrap(), get_policy("rasmark"));
    let text = fs::read_to_string(&base).unwrap();
    let edited = write_file(&directory, "edited.mr", text.replace("add link.delay_us", "add 7"));
    assert_eq!(run_json(0, &[&"check", &edited, &"--base", &base])["is_compatible"], true);

    let reordered = write_file(&directory, "reordered.mr", text.replace("regions, delay", "delay, regions"));
    let network = directory.path().join("network");
    let report = run_json(0, &[&"check", &reordered, &"--base", &base, &"--counterexample", &network]);
    assert_eq!(report["is_compatible"], false);
    assert!(
        report["incompatibility"]["message"].as_str().unwrap().ends_with("`delay` where the base compares `regions`")
    );
    assert!(report["mixed_counterexample"]["upgraded_routers"][0].is_string(), "{report}");
    run_json(0, &[&"simulate", &reordered, &"--network", &network]);
}
