//! How errors quote their input.

mod common;

use common::{generate_small_network, get_policy, run_command, write_file};

#[test]
fn an_error_is_short_and_has_no_terminal_controls() {
    let network = generate_small_network();
    let assertions = write_file(&network, "intent.txt", format!("\u{1b}[2J{}", "é".repeat(100_000)));
    let policy = get_policy("rasmark");
    let output =
        run_command(&[&"simulate", &policy, &"--network", &network.path(), &"--assertions", &assertions, &"--json"])
            .assert_status(2);
    let message = output.parse_json()["error"].as_str().unwrap().to_owned();
    assert!(message.chars().count() < 1_100, "the message has {} bytes", message.len());
    assert!(message.contains("intent.txt:1: ` [2J") && message.contains("expected `reachable`"), "{message}");
    assert_eq!(output.stderr, format!("error: {message}\n"));
}

#[test]
fn a_report_never_replaces_an_input_file() {
    let network = generate_small_network();
    let policy = write_file(&network, "p.mr", "policy p = distance(max = 255) { originate 0  extend add 1 }");
    let assertions = write_file(&network, "intent.txt", "max hops 99");
    for (flag, path) in
        [("--markdown", &policy), ("--markdown", &assertions), ("--loads-out", &network.path().join("links.csv"))]
    {
        let content = std::fs::read(path).unwrap();
        let output = run_command(&[
            &"simulate",
            &policy,
            &"--network",
            &network.path(),
            &"--assertions",
            &assertions,
            &flag,
            path,
        ]);
        assert!(output.assert_status(2).stderr.contains("the report would replace an input file"));
        assert_eq!(std::fs::read(path).unwrap(), content);
    }
}

#[test]
fn a_report_replaces_only_an_earlier_report() {
    let network = generate_small_network();
    let text = "policy p = filter(distance(max = 255) { originate 0  extend add 1 }) { deny prefix in prefixes(\"list.txt\") }";
    let policy = write_file(&network, "p.mr", text);
    let list = write_file(&network, "list.txt", "203.0.113.0/24");
    let prefixes = write_file(&network, "prefixes.txt", "10.0.1.0/24");
    for flag in ["--markdown", "--routes-out"] {
        let simulate = |path: &std::path::Path| {
            let mut command =
                common::create_command(&[&"simulate", &policy, &"--network", &network.path(), &flag, &path]);
            if flag == "--routes-out" {
                command.arg("--prefixes").arg(&prefixes);
            }
            command.output().unwrap().status.code().unwrap()
        };
        assert_eq!((simulate(&list), &*std::fs::read_to_string(&list).unwrap()), (2, "203.0.113.0/24"), "{flag}");
        let report = network.path().join(format!("report{flag}"));
        assert_eq!([simulate(&report), simulate(&report)], [0, 0], "{flag}");
        let notes = write_file(&network, "notes.md", "# Notes");
        let link = network.path().join(format!("link{flag}.md"));
        std::os::unix::fs::symlink(&notes, &link).unwrap();
        assert_eq!((simulate(&link), &*std::fs::read_to_string(&notes).unwrap()), (2, "# Notes"), "{flag}");
        assert_eq!(simulate(&notes), if flag == "--markdown" { 0 } else { 2 }, "{flag}");
    }
}

#[test]
fn an_assertions_file_without_assertions_is_refused() {
    let (network, policy) = (generate_small_network(), get_policy("rasmark"));
    for (command, text) in [("simulate", ""), ("simulate", "# max hops 9\n"), ("sweep", "\n")] {
        let assertions = write_file(&network, "intent.txt", text);
        let output = run_command(&[&command, &policy, &"--network", &network.path(), &"--assertions", &assertions]);
        assert!(output.assert_status(2).stderr.contains("intent.txt: the assertions file has no assertion"));
    }
}
