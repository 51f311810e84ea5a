//! The scripts that `deploy/github-actions.yml` runs.

use crate::{common::*, fixture::*};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::{path::Path, process::Command};
use tempfile::TempDir;

#[test]
fn a_rerun_retries_a_refusal_and_joins_a_deployment() {
    let (cluster, repository) = (TestCluster::start(), TempDir::new().unwrap());
    let script = "git init -q && git -c user.name=ci -c user.email=ci@example.com commit -q --allow-empty -m Delay";
    assert!(Command::new("sh").args(["-c", script]).current_dir(&repository).status().unwrap().success());
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_metaroute")).parent().unwrap();
    let run_job = |timeout: &str| {
        let output = Command::new(get_repository_path("deploy/ci/roll-out"))
            .arg(get_policy("delay-first"))
            .args(["--json", "--timeout", timeout])
            .current_dir(&repository)
            .env("PATH", format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap()))
            .env("METAROUTE_CLUSTER", cluster.directory.path().join("cluster.toml"))
            .output();
        let verdict: Value = serde_json::from_slice(&output.unwrap().stdout).unwrap();
        json!([verdict["state"], verdict["version"]])
    };

    let worker = cluster.get_node("worker-2");
    signal_node(&worker, Signal::STOP);
    let outcome = run_job("2");
    signal_node(&worker, Signal::CONT);
    assert_eq!(outcome, json!(["refused", null]));

    let outcome = run_job("90");
    assert_eq!(outcome[0], "deployed");
    assert_eq!(run_job("90"), outcome);
    assert_eq!(cluster.run_json(0, &[&"history"])["versions"].as_array().unwrap().len(), 2);
}

#[test]
fn a_comment_fits_the_size_limit() {
    let directory = TempDir::new().unwrap();
    let format_comment = |report: &str| {
        let mut command = Command::new(get_repository_path("deploy/ci/format-comment"));
        let output = command.arg(write_file(&directory, "report.md", report)).arg("artifact-url").output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    assert_eq!(format_comment("# passed\n"), "# passed\n");
    let comment = format_comment(&format!("# refused\n{}", "→→→\n".repeat(30_000)));
    assert!((50_000..=65_536).contains(&comment.len()) && comment.ends_with("\n→→→\n"));
    assert_contains(&comment, "(artifact-url)");
    assert_contains(&comment, "# refused");
}
