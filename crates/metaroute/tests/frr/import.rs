//! `import` of FRR configurations.

use crate::common::{get_repository_path, run_command, run_json, write_file};
use crate::comparison::{Comparison, Expectation, compile_policy, export_policy};
use crate::drift::assert_drift_is_found;
use crate::export::extend_overlay_policy;
use crate::lab::{can_run_frr, find_address};
use crate::{create_route_map_case, write_overlay_policy};
use itertools::Itertools;
use metaroute_network::{Network, NetworkFiles};
use metaroute_testing::{OverlayCase, TestRng, create_rng, for_each_seed};
use rand::{Rng, seq::IndexedRandom};
use std::path::{Path, PathBuf};
use tempfile::TempDir;

pub(crate) struct Imported(pub(crate) TempDir);

impl Imported {
    /// Imports the configurations in `directory`, and requires that `check` accepts the policy without a warning.
    pub(crate) fn new(directory: &Path) -> Self {
        let imported = Self(TempDir::new().unwrap());
        run_command(&[&"import", &directory, &"--out", &imported.0.path()]).assert_status(0);
        eprintln!("{}", ["lists.mr", "route-maps.mr", "policy.mr"].map(|name| imported.read_file(name)).concat());
        let output = run_command(&[&"check", &imported.get_policy()]).assert_status(0);
        assert!(!(output.stdout + &output.stderr).contains("warning"));
        imported
    }

    pub(crate) fn get_policy(&self) -> PathBuf {
        self.0.path().join("policy.mr")
    }

    fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.0.path().join(name)).unwrap()
    }

    /// Returns the rows of `assumptions.csv` that have `column`.
    fn list_assumptions(&self, column: &str) -> Vec<String> {
        self.read_file("assumptions.csv")
            .lines()
            .filter(|row| row.contains(&format!(",{column},")))
            .map(str::to_owned)
            .collect()
    }

    pub(crate) fn add_announcements(&self, path: &Path) -> Network {
        run_command(&[&"import", &self.0.path(), &"--announcements", &path, &"--out", &self.0.path(), &"--force"])
            .assert_status(0);
        Network::load(&self.0).unwrap()
    }

    /// Gives each neighbor the routes of the router that has its address in `original`.
    fn copy_announcements(&self, original: &Network) -> Network {
        let (network, mut text) =
            (Network::load(&self.0).unwrap(), "prefix,neighbor,as_path,communities,med\n".to_owned());
        let sessions = network.list_forward_arcs().filter(|&arc| network.get_link_attribute(arc, "family").is_some());
        for session in sessions {
            let address = network.get_link_attribute(session, "neighbor_address").unwrap();
            let arc = original
                .list_arcs()
                .find(|&arc| find_address(original, arc, address.contains(':')) == Some(address))
                .unwrap();
            for destination in original.list_destinations() {
                for &row in
                    original.get_originations(destination).iter().filter(|row| row.router == original.get_receiver(arc))
                {
                    let cells = ["as_path", "communities", "med"]
                        .map(|column| original.get_origination_attribute(row, column).unwrap_or_default());
                    text += &format!(
                        "{},{},{}\n",
                        original.get_prefix(destination),
                        network.get_router_name(network.get_sender(session)),
                        cells.join(",")
                    );
                }
            }
        }
        if text.lines().count() > 1 {
            self.add_announcements(&write_file(&self.0, "routes.csv", text))
        } else {
            network
        }
    }
}

/// Requires that the import of `directory` omits nothing, and has the routes of `expected` on `original`.
fn assert_import_agrees(directory: &Path, original: &Network, expected: &Expectation) {
    let imported = Imported::new(directory);
    assert_eq!(imported.list_assumptions("omitted"), [""; 0]);
    let actual = Expectation::new(compile_policy(&imported.get_policy()), &imported.copy_announcements(original))
        .describe_routes();
    let expected = expected.describe_routes();
    assert!(
        actual == expected,
        "extra: {:#?}\nmissing: {:#?}",
        actual.difference(&expected),
        expected.difference(&actual)
    );
}

/// Imports what the routers print for `show running-config`.
pub(crate) fn assert_saved_configurations_agree(comparison: &Comparison) {
    assert_import_agrees(
        comparison.save_outputs("show running-config", "txt").path(),
        &comparison.network,
        &comparison.create_expectation(),
    );
}

fn assert_round_trip(policy: &Path, files: &NetworkFiles) {
    let (directory, output) = export_policy(policy, files);
    output.assert_status(0);
    let network = Network::load(&directory).unwrap();
    assert_import_agrees(&directory.path().join("frr"), &network, &Expectation::new(compile_policy(policy), &network));
}

#[test]
fn import_of_an_export_has_the_same_routes() {
    for_each_seed(12, |seed| {
        let (directory, case) = (TempDir::new().unwrap(), OverlayCase::new_exportable(seed));
        let policy = write_overlay_policy(&case, directory.path());
        if seed % 2 == 1 {
            let rule = "aggregate [10.1.0.0/16, 10.1.1.0/24] at router.name != \"r2\"";
            write_file(&directory, "policy.mr", extend_overlay_policy(&policy, rule, true));
        }
        assert_round_trip(&policy, &case.files);
        let (policy, files) = create_route_map_case(seed, directory.path());
        assert_round_trip(&policy, &files);
    });
}

#[test]
fn frr_agrees_with_the_import_of_the_example() {
    let example = get_repository_path("examples/frr");
    let imported = Imported::new(&example.join("routers"));
    assert_eq!(imported.list_assumptions("omitted"), [""; 0]);
    let network = imported.add_announcements(&example.join("announcements.csv"));
    if can_run_frr() {
        let comparison = Comparison::start_configured(&imported.get_policy(), network, &example.join("routers"));
        comparison.assert_agreement();
        assert_saved_configurations_agree(&comparison);
        assert_drift_is_found(&comparison, &imported);
    }
}

#[test]
fn isis_interfaces_without_addresses_are_paired_by_their_names() {
    let directory = TempDir::new().unwrap();
    for (name, other, metric) in [("core-1", "core-2", " isis metric 100000\n"), ("core-2", "core-1", "")] {
        let text = format!("interface to-{other}\n ip router isis main\n{metric}router isis main\nrouter bgp 1\n");
        write_file(&directory, &format!("{name}.conf"), text);
    }
    let links = Imported::new(directory.path()).read_file("links.csv");
    assert_eq!(links.lines().skip(1).collect_vec(), ["core-1,core-2,100000,10,to-core-2,to-core-1"]);
}

fn choose<'a>(rng: &mut TestRng, texts: &[&'a str]) -> &'a str {
    texts.choose(rng).unwrap()
}

/// Returns a route map whose entries jump, call those of `called`, and test what earlier ones have set.
fn generate_route_map(rng: &mut TestRng, name: &str, called: &[&str]) -> String {
    let (mut text, entry_count) = (String::new(), rng.random_range(2..6));
    for sequence in 1..=entry_count {
        let is_last = sequence == entry_count;
        let is_denied = rng.random_bool(0.15) && !is_last;
        text += &format!("route-map {name} {} {sequence}0\n", if is_denied { "deny" } else { "permit" });
        if is_denied {
            text += &format!(" match {}{}\n", choose(rng, &["as-path a", "community c"]), rng.random_range(0..4));
            continue;
        }
        for (kind, probability) in [("ip address prefix-list p", 0.25), ("as-path a", 0.25), ("community c", 0.5)] {
            let number = rng.random_range(0..4);
            text.extend(
                rng.random_bool(if is_last { 0.1 } else { probability }).then(|| format!(" match {kind}{number}\n")),
            );
        }
        let mut add_line = |probability, lines: &[&str]| {
            let line = choose(rng, lines);
            text.extend(rng.random_bool(probability).then(|| format!(" {line}\n")));
        };
        add_line(
            0.3,
            &[
                "set comm-list c0 delete",
                "set comm-list c1 delete",
                "set comm-list c2 delete",
                "set comm-list c3 delete",
            ],
        );
        add_line(
            0.5,
            &[
                "set community 1:1 additive",
                "set community 1:2 2:1 additive",
                "set community 1:3",
                "set community none",
            ],
        );
        add_line(0.2, &["set large-community 1:2:3 additive", "set large-community 4:5:6"]);
        add_line(0.4, &["set local-preference 50", "set local-preference 200"]);
        add_line(0.3, &["set metric 5", "set metric +2"]);
        add_line(if is_last && called.len() > 1 { 0.5 } else { 0.0 }, &["set as-path prepend 8 9 9"]);
        add_line(
            0.5,
            &["on-match next", &format!("continue {}0", sequence + 1), &format!("on-match goto {}5", sequence + 1)],
        );
        text.extend(
            called.choose(rng).filter(|_| rng.random_bool(0.3) && !is_last).map(|name| format!(" call {name}\n")),
        );
    }
    text
}

/// Returns the configuration of one router with `neighbor_count` neighbors, and their announcements.
fn generate_router(rng: &mut TestRng, neighbor_count: u32) -> [String; 2] {
    let (mut text, mut routes) = (String::new(), "prefix,neighbor,as_path,communities,med\n".to_owned());
    for (number, index) in (0..4).cartesian_product(0..3) {
        let mut choose_action = || if index < 2 && rng.random_bool(0.3) { "deny" } else { "permit" };
        let actions = [(); 3].map(|()| choose_action());
        // FRR refuses an entry that repeats another.
        let ranges = [
            ["10.0.2.0/24", "10.0.4.0/22 ge 24"],
            ["10.0.0.0/22 le 24", "10.0.0.0/21"],
            ["10.0.8.0/21 ge 23 le 24", "10.0.0.0/21 le 32"],
        ];
        let range = choose(rng, &ranges[index]);
        let path = choose(
            rng,
            &["_3_", "^2_", "_[45]$", "^[0-9]+$", "^(3_)+$", "^[0-9]+_[0-9]+_[0-9]+", "^4(_[0-9]+)*_(2|3)$", "_2_|^5$"],
        );
        let communities = match number {
            0 | 1 => choose(rng, &["1:1", "1:2", "1:1 1:3", "2:1"]),
            _ => choose(rng, &["_1:[12]_", "_2:.*", ":3_", "_[0-9]+:1_"]),
        };
        text += &format!(
            "ip prefix-list p{number} {} {range}\nbgp as-path access-list a{number} {} {path}\n",
            actions[0], actions[1]
        );
        text += &format!(
            "bgp community-list {} c{number} {} {communities}\n",
            if number < 2 { "standard" } else { "expanded" },
            actions[2]
        );
    }
    text += &(generate_route_map(rng, "first", &[]) + &generate_route_map(rng, "second", &["first"]));
    let mut sessions = "router bgp 1\n bgp always-compare-med\n bgp bestpath compare-routerid\n".to_owned();
    for asn in 2..2 + neighbor_count {
        text += &format!("interface eth{asn}\n ip address 172.31.{asn}.1/30\n");
        sessions += &format!(" neighbor 172.31.{asn}.2 remote-as {asn}\n");
        for direction in ["in", "out"] {
            text += &generate_route_map(rng, &format!("{direction}{asn}"), &["first", "second"]);
            sessions += &format!(" neighbor 172.31.{asn}.2 route-map {direction}{asn} {direction}\n");
        }
        for number in 0..16 {
            let path = (0..rng.random_range(0..3)).map(|_| format!(" {}", rng.random_range(2..6))).join("");
            let communities = choose(rng, &["", "1:1", "1:2 2:1", "1:1 1:3", "2:3 7:8:9"]);
            routes.extend(
                rng.random_bool(0.4)
                    .then(|| format!("10.0.{number}.0/24,as{asn},{asn}{path},{communities},{}\n", number % 3)),
            );
        }
    }
    [text + &sessions, routes]
}

#[test]
fn frr_agrees_with_the_import_of_random_route_maps() {
    for_each_seed(if can_run_frr() { 3 } else { 0 }, |seed| {
        let (directory, [configuration, routes]) = (TempDir::new().unwrap(), generate_router(&mut create_rng(seed), 4));
        eprintln!("{configuration}");
        write_file(&directory, "router.conf", configuration);
        let imported = Imported::new(directory.path());
        assert_eq!(imported.list_assumptions("omitted"), [""; 0]);
        let network = imported.add_announcements(&write_file(&imported.0, "routes.csv", routes));
        Comparison::start_configured(&imported.get_policy(), network, directory.path()).assert_agreement();
    });
}

#[test]
fn neighbor_on_a_shut_down_interface_has_no_session() {
    let directory = TempDir::new().unwrap();
    let interfaces = ["192.0.2.1/30\n shutdown", "192.0.2.5/30\n shutdown", "192.0.2.5/30"].into_iter().enumerate();
    let interfaces = interfaces.map(|(index, text)| format!("interface eth{index}\n ip address {text}\n")).join("");
    let neighbors =
        "neighbor 192.0.2.2 remote-as 2\nneighbor eth0 interface remote-as 3\nneighbor 192.0.2.6 remote-as 4";
    write_file(&directory, "r.conf", format!("{interfaces}router bgp 1\n{neighbors}"));
    let imported = Imported::new(directory.path());
    assert_eq!(imported.read_file("routers.csv"), "name,asn\nr,1\nas4,4\n");
    assert!(
        imported.read_file("assumptions.csv").contains("neighbor 192.0.2.2 remote-as 2,the interface is shut down")
    );
}

#[test]
fn description_of_a_neighbor_is_no_setting() {
    let directory = TempDir::new().unwrap();
    let group = "neighbor OLD peer-group\nneighbor OLD shutdown\nneighbor eth0 interface v6only peer-group OLD";
    let neighbor = "neighbor 192.0.2.2 remote-as 2\nneighbor 192.0.2.2 description was in peer-group OLD";
    write_file(&directory, "r.conf", format!("router bgp 1\n{group}\nneighbor eth0 remote-as 3\n{neighbor}"));
    assert_eq!(Imported::new(directory.path()).read_file("routers.csv"), "name,asn\nr,1\nwas-in-peer-group-OLD,2\n");
}

#[test]
fn each_statement_that_is_left_out_is_listed_with_its_line() {
    let lines = [
        ("log syslog", "ignored"),
        ("ip route 0.0.0.0/0 192.0.2.2", "omitted"),
        ("vrf red", "omitted"),
        (" ip route 10.9.0.0/16 blackhole", "omitted"),
        ("exit-vrf", ""),
        ("interface eth0", ""),
        (" ipv6 ospf6 authentication key-id 1 hash-algo hmac-sha-256 key hunter2", "ignored"),
        ("ip prefix-list UNUSED permit any", "ignored"),
        ("ip prefix-list ANY permit any", ""),
        ("bgp as-path access-list PAIR permit _7_8_", "omitted"),
        ("bgp as-path access-list PAIR permit _9_", ""),
        ("bgp community-list expanded FIRST permit ^1:", "approximated"),
        ("route-map IN permit 10", "omitted"),
        (" match ip next-hop address 192.0.2.2", "omitted"),
        (" set local-preference 10", "omitted"),
        ("route-map IN permit 20", ""),
        (" match as-path PAIR", ""),
        (" match community FIRST", ""),
        (" set weight 7", "omitted"),
        ("route-map IN permit 30", ""),
        (" match ip address prefix-list MISSPELLED", "approximated"),
        ("route-map IN deny 40", "omitted"),
        (" match rpki invalid", "omitted"),
        ("route-map IN deny 45", "omitted"),
        (" match ip address prefix-len 24", "omitted"),
        (" match ip address prefix-list ANY", "omitted"),
        ("route-map IN permit 50", ""),
        ("router bgp 1", ""),
        (" neighbor 192.0.2.2 remote-as 2", ""),
        (" neighbor 192.0.2.2 password hunter2", "ignored"),
        (" neighbor 192.0.2.2 route-map IN in", ""),
        (" neighbor 192.0.2.2 allowas-in", "omitted"),
        (" neighbor 192.0.2.6 remote-as 1", "omitted"),
        (" network 10.9.0.0/16", "omitted"),
        (" a-command-of-a-later-release", "omitted"),
        (" address-family ipv4 vpn", "omitted"),
        ("  neighbor 192.0.2.2 route-map IN out", "omitted"),
        ("router bgp 1 vrf red", "omitted"),
        (" neighbor 192.0.2.10 remote-as 3", "omitted"),
    ];
    let directory = TempDir::new().unwrap();
    write_file(&directory, "r.conf", lines.iter().map(|(text, _)| text).join("\n"));
    let imported = Imported::new(directory.path());
    let text = imported.read_file("assumptions.csv");
    for ((statement, expected), line) in lines.iter().zip(1..) {
        let row = text.lines().find_map(|row| row.strip_prefix(&format!("line r.conf:{line},")));
        assert_eq!(row.map_or("", |row| row.split(',').next().unwrap()), *expected, "{statement}\n{text}");
    }
    assert!(!text.contains("hunter2") && imported.read_file("route-maps.mr").contains("# Omitted: set weight 7\n"));

    let vrps = write_file(&imported.0, "export.csv", "ASN,IP Prefix,Max Length\nAS2,10.0.0.0/8,24\n");
    run_json(0, &[&"import", &directory.path(), &"--vrps", &vrps, &"--out", &imported.0.path(), &"--force"]);
    assert!(imported.read_file("route-maps.mr").contains("rpki_invalid(\"vrps.csv\", route.path last) then prohibit"));
    run_command(&[&"check", &imported.get_policy()]).assert_status(0);
    let output =
        run_command(&[&"import", &get_repository_path("examples/frr"), &"--out", &imported.0.path()]).assert_status(2);
    assert!(output.stderr.contains("no FRR configuration with `router bgp`"), "{}", output.stderr);
}
