//! The scripts that `deploy/github-actions.yml` runs.

use crate::{common::*, fixture::*};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::{fs, os::unix::fs::symlink, path::Path, process::Command};
use tempfile::TempDir;

/// Adds a commit to `repository`.
fn create_commit(repository: &TempDir) {
    let script = "git init -q && git -c user.name=ci -c user.email=ci@example.com commit -q --allow-empty -m Delay";
    assert!(Command::new("sh").args(["-c", script]).current_dir(repository).status().unwrap().success());
}

/// How a job is given its `cluster.toml`.
#[derive(Clone, Copy)]
enum ClusterSource {
    Variable,
    Flag,
}

fn run_rollout_job(
    cluster: &TestCluster,
    source: ClusterSource,
    repository: &TempDir,
    policy: &Path,
    options: &[&str],
) -> Value {
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_metaroute")).parent().unwrap();
    let config_path = cluster.directory.path().join("cluster.toml");
    let mut command = Command::new(get_repository_path("deploy/ci/roll-out"));
    command.arg(policy).arg("--json").args(options).current_dir(repository).env(
        "PATH",
        format!(
            "{}/bin:{}:{}",
            repository.path().display(),
            binary_directory.display(),
            std::env::var("PATH").unwrap()
        ),
    );
    // A job needs no temporary file.
    command.env("TMPDIR", repository.path().join("missing"));
    match source {
        ClusterSource::Variable => command.env("METAROUTE_CLUSTER", config_path),
        ClusterSource::Flag => command.env_remove("METAROUTE_CLUSTER").arg("--cluster").arg(config_path),
    };
    serde_json::from_slice(&command.output().unwrap().stdout).unwrap()
}

#[test]
fn a_commit_deploys_its_inventory_and_a_review_names_the_changes_that_it_undoes() {
    let (cluster, repository) = (TestCluster::start(), TempDir::new().unwrap());
    cluster.run_json(0, &[&"pull", &"--out", &repository.path()]);
    fs::remove_file(repository.path().join(".metaroute-base")).unwrap();
    let [policy, destinations] = ["rasmark.mr", "network/destinations.csv"].map(|name| repository.path().join(name));
    let [original, rows] = [&policy, &destinations].map(|path| fs::read_to_string(path).unwrap());
    let (_, cells) = rows.lines().nth(1).unwrap().split_once(',').unwrap();
    fs::write(&destinations, format!("{rows}a::/16,{cells}\n")).unwrap();
    fs::write(&policy, format!("{original}# Committed\n")).unwrap();
    create_commit(&repository);
    let verdict = run_rollout_job(&cluster, ClusterSource::Variable, &repository, &policy, &[]);
    assert_eq!(verdict["inventory_diff"]["destinations"]["added_count"], 1);

    let token = cluster.run_command(&[&"token", &"create", &"review", &"--right=verify"]).stdout;
    let token = cluster.write_file("review", &token);
    let review_removal = || cluster.run_json(0, &[&"verify", &get_policy("rasmark"), &"--token-file", &token]);
    let review = review_removal();
    assert_contains(&review["reversals"], "It undoes version 2 by admin");
    assert!(!review.to_string().contains("no base"), "{review}");
    cluster.run_json(0, &[&"rollout", &cluster.write_file("urgent.mr", &format!("{original}# Committed\n# Urgent\n"))]);
    assert_contains(&review_removal()["reversals"], "version 3 by admin");
}

#[test]
fn a_rerun_retries_a_refusal_and_joins_a_deployment() {
    check_reruns(ClusterSource::Variable);
    check_reruns(ClusterSource::Flag);
}

fn check_reruns(source: ClusterSource) {
    let (cluster, repository) = (TestCluster::start(), TempDir::new().unwrap());
    create_commit(&repository);
    let run_job = |timeout: &str| {
        let verdict =
            run_rollout_job(&cluster, source, &repository, &get_policy("delay-first"), &["--timeout", timeout]);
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
fn a_job_deploys_its_commit_after_a_reset_and_after_a_run_with_other_options() {
    let (cluster, repository) = (TestCluster::start(), TempDir::new().unwrap());
    let original = fs::read_to_string(get_policy("rasmark")).unwrap();
    let run_job = |comment: &str, options: &[&str]| {
        let policy = cluster.write_file("rasmark.mr", &format!("{original}# {comment}\n"));
        let verdict = run_rollout_job(&cluster, ClusterSource::Flag, &repository, &policy, options);
        assert_eq!(verdict["state"], "deployed", "{verdict}");
        verdict["version"].as_u64().unwrap()
    };
    create_commit(&repository);
    assert_eq!(run_job("Good", &["--expect-version", "1"]), 2);
    assert_eq!(run_job("Good", &["--expect-version", "1"]), 2);
    assert_eq!(run_job("Good", &["--expect-version=1"]), 2);
    assert_eq!(run_job("Good", &[]), 2);
    assert_eq!(run_job("Good", &[]), 2);
    assert_eq!(run_job("Good", &["--allow-empty"]), 3);
    create_commit(&repository);
    assert_eq!(run_job("Bad", &[]), 4);
    assert!(Command::new("git").args(["reset", "-q", "HEAD~"]).current_dir(&repository).status().unwrap().success());
    assert_eq!(run_job("Good", &[]), 5);
    // A rerun does not undo a version from outside the repository.
    cluster.run_json(0, &[&"rollback", &"1"]);
    assert_eq!(run_job("Good", &[]), 5);
}

#[test]
fn jobs_continue_after_a_commit_that_only_repeats_an_urgent_change() {
    let (cluster, repository) = (TestCluster::start(), TempDir::new().unwrap());
    let original = fs::read_to_string(get_policy("rasmark")).unwrap();
    let token = cluster.write_file("ci", &cluster.run_command(&[&"token", &"create", &"ci", &"--right=deploy"]).stdout);
    let write_policy = |comment: &str| cluster.write_file("rasmark.mr", &format!("{original}# {comment}\n"));
    let run_job = |comment: &str, options: &[&str]| {
        create_commit(&repository);
        let options = [&["--token-file", token.to_str().unwrap()], options].concat();
        let verdict = run_rollout_job(&cluster, ClusterSource::Flag, &repository, &write_policy(comment), &options);
        verdict["version"].as_u64()
    };
    assert_eq!(run_job("First", &[]), Some(2));
    cluster.run_json(0, &[&"rollout", &write_policy("Urgent"), &"--expect-version=2"]);
    assert_eq!(run_job("Urgent", &[]), None);
    assert_eq!(run_job("Urgent", &["--expect-version=3"]), Some(4));
    assert_eq!(run_job("Urgent", &["--expect-version=4"]), Some(4));
    assert_eq!(run_job("Next", &[]), Some(5));
}

#[test]
fn a_job_deploys_other_generated_files_at_the_same_commit_with_its_message() {
    let (cluster, repository) = (TestCluster::start(), TempDir::new().unwrap());
    cluster.run_json(0, &[&"pull", &"--out", &repository.path()]);
    fs::remove_file(repository.path().join(".metaroute-base")).unwrap();
    fs::rename(repository.path().join("network"), repository.path().join("generated")).unwrap();
    let [policy, destinations] = ["rasmark.mr", "generated/destinations.csv"].map(|name| repository.path().join(name));
    let [original, rows] = [&policy, &destinations].map(|path| fs::read_to_string(path).unwrap());
    let (_, cells) = rows.lines().nth(1).unwrap().split_once(',').unwrap();
    fs::write(&policy, format!("{original}# Committed\n")).unwrap();
    create_commit(&repository);
    let run_job = |options: &[&str]| {
        let verdict = run_rollout_job(&cluster, ClusterSource::Variable, &repository, &policy, options);
        assert_eq!(verdict["state"], "deployed", "{verdict}");
        verdict["version"].as_u64().unwrap()
    };
    assert_eq!(run_job(&[]), 2);
    fs::write(&destinations, format!("{rows}a::/16,{cells}\n")).unwrap();
    assert_eq!(run_job(&["--network", "generated"]), 3);
    fs::write(&destinations, format!("{rows}a::/16,{cells}\nb::/16,{cells}\n")).unwrap();
    for message_options in [&["--message", "Nightly"][..], &["--message=Nightly"], &["-m", "Nightly"]] {
        assert_eq!(run_job(&[&["--network", "generated"], message_options].concat()), 4);
    }
    let versions = &cluster.run_json(0, &[&"history"])["versions"];
    assert_eq!([&versions[0]["message"], &versions[1]["message"]], ["Nightly", "Delay"]);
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

#[test]
fn job_whose_first_query_fails_does_not_report_an_earlier_deployment() {
    let (cluster, repository) = (TestCluster::start(), TempDir::new().unwrap());
    let run_job = |policy| run_rollout_job(&cluster, ClusterSource::Variable, &repository, policy, &[]);
    let original = fs::read_to_string(get_policy("rasmark")).unwrap();
    let policy = repository.path().join("rasmark.mr");
    for (comment, version) in [("Good", 2), ("Bad", 3)] {
        fs::write(&policy, format!("{original}# {comment}\n")).unwrap();
        create_commit(&repository);
        assert_eq!(run_job(&policy)["version"], version);
    }
    assert!(Command::new("git").args(["reset", "-q", "HEAD~"]).current_dir(&repository).status().unwrap().success());
    fs::write(&policy, format!("{original}# Good\n")).unwrap();
    fs::create_dir(repository.path().join("bin")).unwrap();
    let wrapper = get_repository_path("crates/metaroute/tests/cluster/fail_first_command");
    symlink(wrapper, repository.path().join("bin/metaroute")).unwrap();
    assert_eq!(run_job(&policy)["version"], 4);
    assert!(repository.path().join("has-failed").exists());
}
