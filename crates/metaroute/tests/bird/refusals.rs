//! What `export bird` refuses, and its handling of users' text.

use crate::common::{CommandOutput, get_policy, run_command, write_file};
use crate::daemons::can_run_bird;
use crate::limits::generate_nested_policy;
use std::{fs, path::Path, process::Command};
use tempfile::TempDir;

const HOPS: &str = "policy hops = distance(max = 9) { originate 0 extend add 1 }";
const LINKS: &str = "router,neighbor,router_address,neighbor_address\n";

/// Exports a network of routers `a` and `b` to `out`, with some files replaced.
fn export_with_files(replacements: &[(&str, &str)]) -> (CommandOutput, TempDir) {
    let directory = TempDir::new().unwrap();
    let defaults = [
        ("policy.mr", HOPS),
        ("routers.csv", "name\na\nb"),
        ("links.csv", "router,neighbor\na,b"),
        ("destinations.csv", "prefix,router\n0.0.0.0/0,a\n0.0.0.0/1,a\n::/0,a"),
    ];
    for (name, text) in defaults.iter().chain(replacements) {
        write_file(&directory, name, text);
    }
    let [policy, output_directory] = ["policy.mr", "out"].map(|name| directory.path().join(name));
    (
        run_command(&[&"export", &"bird", &policy, &"--network", &directory.path(), &"--out", &output_directory]),
        directory,
    )
}

#[track_caller]
fn assert_refusal(name: &str, text: &str, expected_status: i32, expected_fragments: &[&str]) {
    let (output, directory) = export_with_files(&[(name, text)]);
    let output = output.assert_status(expected_status);
    let message = output.stdout + &output.stderr;
    assert!(expected_fragments.iter().all(|fragment| message.contains(fragment)), "{message}");
    assert!(!directory.path().join("out").exists());
}

#[track_caller]
fn assert_bird_parses(path: &Path) {
    if can_run_bird() {
        assert!(Command::new("bird").args(["-p", "-c"]).arg(path).status().unwrap().success());
    }
}

#[test]
fn refuses_a_rejected_policy() {
    assert_refusal(
        "policy.mr",
        &fs::read_to_string(get_policy("saturating-hops")).unwrap(),
        1,
        &["strictly monotonic"],
    );
}

#[test]
fn names_the_inexpressible_component() {
    let define = |name: &str, max: u64| format!("let {name} = distance(max = {max}) {{ originate 0 extend add 1 }}\n");
    let wide = ["first", "second", "third"].map(|name| define(name, 4_000_000_000)).concat();
    assert_refusal(
        "policy.mr",
        &(wide + "policy p = lex(first, second, third)"),
        1,
        &["`third`", "policy.mr:3:", "95.7 bits"],
    );
    assert_refusal("policy.mr", &(define("large", 1 << 32) + "policy p = large"), 1, &["`large`", "32-bit"]);
    assert_refusal("policy.mr", &generate_nested_policy(111), 1, &["111 levels"]);
}

#[test]
fn refuses_networks_that_bird_would_route_differently() {
    assert_refusal("destinations.csv", "prefix,router\n224.1.0.0/16,a", 2, &["224.1.0.0/16"]);
    assert_refusal("destinations.csv", "prefix,router\n::1:0:0:0/80,a", 2, &["::1:0:0:0/80"]);
    assert_refusal("links.csv", &format!("{LINKS}a,b,192.0.2.0,"), 2, &["link a b", "both be given"]);
    assert_refusal("links.csv", &format!("{LINKS}a,b,192.0.2.0,2001:db8::1"), 2, &["one family"]);
    assert_refusal("links.csv", &format!("{LINKS}a,b,fe80::1,fe80::2"), 2, &["link-local"]);
    assert_refusal("links.csv", &format!("{LINKS}a,b,192.0.2.2,192.0.2.3\na,b,192.0.2.0,192.0.2.3"), 2, &["already"]);
    assert_refusal("links.csv", &format!("{LINKS}a,b,192.0.2.0,}}"), 2, &["neighbor_address \"}\""]);
    assert_refusal("routers.csv", "name,session_asn\na,64512\nb,64512", 2, &["a and b", "session_asn"]);
    assert_refusal("routers.csv", "name,session_asn\na,23456\nb,", 2, &["router a", "reserved"]);
    assert_refusal("routers.csv", "name,router_id\na,0.0.0.2\nb,", 2, &["a and b", "router_id"]);
}

#[test]
fn bird_parses_policies_at_the_limits() {
    let hops = HOPS.trim_start_matches("policy hops = ");
    let values = (0..20_000).map(|value| (2 * value).to_string()).collect::<Vec<_>>().join(", ");
    for policy in [
        format!(
            "policy names = lex(tags(router.name, rank = count) {{ originate {{}} extend insert router.name }}, {hops})"
        ),
        format!("policy communities = lex({hops}, tags(0..65535, rank = none) {{ originate {{7}} extend insert 9 }})"),
        format!("policy empty_map = lex(ranked(a) {{ originate a extend map {{}} }}, {hops})"),
        format!("let hops = {hops} policy long_list = filter(hops) {{ deny route.hops in [{values}] }}"),
    ] {
        let (output, directory) = export_with_files(&[("policy.mr", &policy)]);
        output.assert_status(0);
        assert_bird_parses(&directory.path().join("out/a.conf"));
    }
}

#[test]
fn writes_nothing_if_a_file_name_is_too_long() {
    assert_refusal("routers.csv", &format!("name\na\nb\n{}", "é".repeat(42)), 2, &["exceeds 255 bytes"]);
}

#[test]
fn uses_given_addresses_and_keeps_names_as_text() {
    let name = "../x\";}*/";
    let (routers, links) = (
        format!("name,router_id,session_asn\na,,\n{name},192.0.2.9,64512"),
        format!("{LINKS}a,{name},192.0.2.0,192.0.2.1"),
    );
    let (output, directory) = export_with_files(&[("routers.csv", &routers), ("links.csv", &links)]);
    output.assert_status(0);
    let path = directory.path().join("out/..%2Fx%22%3B%7D%2A%2F.conf");
    let text = fs::read_to_string(&path).unwrap();
    for line in
        ["router id 192.0.2.9;", "local 192.0.2.1 port 179 as 64512;", "neighbor 192.0.2.0 port 179 as 4200000002;"]
    {
        assert!(text.contains(line), "{text}");
    }
    assert_bird_parses(&path);
}

#[test]
fn refuses_what_check_refuses() {
    let policy =
        r#"policy p = filter(distance(max = 9) { originate 0 extend add 1 }) { deny not prefix in prefixes("a.txt") }"#;
    let (output, _) = export_with_files(&[("policy.mr", policy), ("a.txt", "10.0.0.0/8")]);
    assert!(output.assert_status(2).stderr.contains("needs `exact` or `orlonger`"));
}

#[test]
fn refuses_reserved_ipv4_prefixes_but_not_those_that_cover_them() {
    for prefix in ["169.254.0.0/16", "240.0.0.0/4", "255.255.255.255/32"] {
        assert_refusal("destinations.csv", &format!("prefix,router\n{prefix},a"), 2, &[prefix]);
    }
    export_with_files(&[("destinations.csv", "prefix,router\n169.254.0.0/15,a")]).0.assert_status(0);
}

#[test]
fn reads_integers_with_a_decimal_point() {
    let (output, directory) = export_with_files(&[
        ("routers.csv", "name,session_asn\na,65001.0\nb,"),
        ("links.csv", "router,neighbor,link_number\na,b,7.0"),
    ]);
    output.assert_status(0);
    let text = fs::read_to_string(directory.path().join("out/a.conf")).unwrap();
    assert!(text.contains("as 65001;") && text.contains("g0_link7"), "{text}");
}

#[test]
fn warns_of_a_missing_column() {
    let policy = "attribute link.drained: optional 0..1
        policy p = filter(distance(max = 9) { originate 0 extend add 1 }) { deny link.drained == 1 }";
    let output = export_with_files(&[("policy.mr", policy)]).0.assert_status(0);
    assert!(output.stderr.contains("link.drained"), "{output:?}");
}
