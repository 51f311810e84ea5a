//! What `export frr` writes beyond sessions and plain route maps.

use crate::common::{get_repository_path, write_file};
use crate::comparison::{Comparison, export_policy};
use crate::drift::assert_no_drift;
use crate::lab::can_run_frr;
use crate::write_overlay_policy;
use ipnet::{Ipv4Net, Ipv6Net};
use metaroute_network::NetworkFiles;
use metaroute_testing::{OverlayCase, for_each_seed};
use rand::seq::IteratorRandom;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

/// An RPKI cache (RFC 8210) for the routers' own namespaces. Its arguments are the entries, as rows of an export.
const CACHE_SCRIPT: &str = r#"
import ipaddress, socket, struct, sys
def encode(row):
    asn, prefix, length = row.split(",")
    network = ipaddress.ip_network(prefix)
    body = bytes([1, network.prefixlen, int(length), 0]) + network.network_address.packed + struct.pack("!I", int(asn[2:]))
    return struct.pack("!BBHI", 1, network.version, 0, 8 + len(body)) + body
server = socket.create_server(("127.0.0.1", 8282))
while True:
    connection = server.accept()[0]
    while query := connection.recv(64):
        entries = b"".join(map(encode, sys.argv[1:])) if query[1] == 2 else b""
        connection.sendall(struct.pack("!BBHI", 1, 3, 1, 8) + entries + struct.pack("!BBHIIIII", 1, 7, 1, 24, 1, 3600, 600, 7200))
"#;

/// Replaces each IPv4 prefix in `text` that `is_selected` by an IPv6 one, and keeps how they are nested.
pub(crate) fn convert_to_ipv6(text: &str, is_selected: impl Fn(Ipv4Net) -> bool) -> String {
    let convert_word = |word: &str| {
        let token = word.trim_end_matches(|character: char| !character.is_ascii_digit());
        let Some(prefix) = token.parse().ok().filter(|&prefix| is_selected(prefix)) else { return word.to_owned() };
        let address = 0x2001_0db8 << 96 | u128::from(prefix.addr().to_bits()) << 64;
        format!("{}{}", Ipv6Net::new_assert(address.into(), prefix.prefix_len() + 32), &word[token.len()..])
    };
    text.split_inclusive([' ', ',', '[', ']', '\n']).map(convert_word).collect()
}

/// Returns the text of the policy of an [`OverlayCase`] at `path`, with further `rules`.
pub(crate) fn extend_overlay_policy(path: &Path, rules: &str, has_multipath: bool) -> String {
    let source = format!("{}{rules}\n}}", std::fs::read_to_string(path).unwrap().trim_end().strip_suffix('}').unwrap());
    match has_multipath {
        true => source.replace("= filter(", "= filter(multipath(").replace(") {\n  deny", ", max = 16)) {\n  deny"),
        false => source,
    }
}

#[test]
fn frr_agrees_on_random_discards_aggregates_advertisements_and_multipath() {
    const RULES: &str = r#"
        discard router.name in ["r0", "r2"] and route.path has 64512
        discard router.name in ["r1", "r3"] and prefix in [10.1.1.0/24 exact, 10.0.4.0/22 orlonger]
        aggregate [10.1.0.0/16, 10.1.0.0/24, 10.0.2.0/23, 10.0.4.0/23] at router.name != "r2"
        advertise 10.1.1.0/24 at router.name in ["r0", "r1"] while 10.0.1.0/24
        advertise [10.1.1.0/24, 10.0.7.0/24] at router.name in ["r2", "r3"] to router.name != "x1" unless 10.0.1.0/24"#;
    for_each_seed(if can_run_frr() { 3 } else { 0 }, |seed| {
        let (mut case, directory) = (OverlayCase::new_exportable(seed), TempDir::new().unwrap());
        let source = extend_overlay_policy(&write_overlay_policy(&case, directory.path()), RULES, seed % 3 != 1);
        // A `hierarchy` then cannot tell a customer's route by its preference.
        let source = source.replace(
            "receive set link.preference",
            "receive if route.path has 64513 then set 90 else set link.preference",
        );
        // The first neighbor is the only one that announces the probe and the contributors of the last aggregates.
        let rows = case
            .files
            .destinations
            .lines()
            .filter(|row| !["10.0.1.", "10.0.2.", "10.0.3."].iter().any(|start| row.starts_with(start)));
        let asn = case.network.get_router_attribute(case.network.find_router("x0").unwrap(), "asn").unwrap();
        let added = format!(
            "10.0.1.0/24,x0,{asn},\n10.0.3.0/24,x0,{asn},\n10.0.2.0/23,r0,,\n10.0.2.0/23,r1,,\n10.0.4.0/23,r3,,\n"
        );
        let destinations = rows.map(|row| format!("{row}\n")).collect::<String>() + &added;
        let [source, destinations] = [source, destinations].map(|text| convert_to_ipv6(&text, |_| seed % 2 == 1));
        eprintln!("{source}\n{destinations}");
        let files = NetworkFiles { destinations, ..case.files.clone() };
        let policy = write_file(&directory, "policy.mr", source);
        let mut comparison = Comparison::start(&policy, &files);
        comparison.assert_agreement();
        assert_no_drift(&comparison, &policy, &files);
        let network = comparison.network.clone();
        comparison.fail_link(network.get_incoming_arcs(network.find_router("x0").unwrap())[0]);
        comparison.fail_link(network.list_physical_links().choose(&mut case.rng).unwrap().forward_arc());
        comparison.assert_agreement();
    });
}

/// Writes `policy` of `examples/carrier` with further `rules` to `directory`.
fn write_carrier_policy(directory: &Path, policy: &str, rules: &str) -> (PathBuf, NetworkFiles) {
    let example = get_repository_path("examples/carrier");
    let read_file = |name| std::fs::read_to_string(example.join(name)).unwrap();
    write_file(directory, "transit-networks.txt", read_file("transit-networks.txt"));
    write_file(
        directory,
        "edge.mr",
        read_file("edge.mr").replace("  deny receive prefix in bogons\n", &format!("{rules}\n")),
    );
    (write_file(directory, "policy.mr", read_file(policy)), NetworkFiles::read(&example).unwrap())
}

#[test]
fn frr_agrees_on_conditions_that_tell_the_med_0_from_larger_ones() {
    let source = r#"attribute router.asn: 1..9
        external router.asn != 1
        let path = sequence(router.asn, max_length = 8) as bgp.as_path { originate []  extend keep  send prepend router.asn }
        let med = distance(max = 4_294_967_295) as bgp.med { originate 0  receive add 0  extend keep }
        let igp = distance(max = 9) { originate 0  extend add 1 }
        policy edge = filter(overlay(lex(path, med), over = igp)) {
          deny receive neighbor.asn == 2 and route.med > 3
          deny receive neighbor.asn == 3 and route.med == 0
          deny send neighbor.asn == 4 and route.med < 2
          deny send neighbor.asn != 4 and route.med == 4_294_967_295
          discard router.name == "r1" and route.med > 2
        }"#;
    let rows = ["", "0", "1", "2", "3", "4", "4294967295"].iter().enumerate();
    let rows = rows.flat_map(|(index, med)| [2, 3].map(|asn| format!("10.{asn}.{index}.0/24,x{asn},{asn},{med}\n")));
    let files = NetworkFiles {
        routers: "name,asn\nr0,1\nr1,1\nx2,2\nx3,3\nx4,4\n".to_owned(),
        links: "router,neighbor\nr0,r1\nr0,x2\nr0,x3\nr1,x4\n".to_owned(),
        destinations: format!("prefix,router,as_path,med\n{}", rows.collect::<String>()),
        ..NetworkFiles::default()
    };
    let directory = TempDir::new().unwrap();
    if can_run_frr() {
        Comparison::start(&write_file(&directory, "policy.mr", source), &files).assert_agreement();
    }
}

#[test]
fn frr_agrees_on_origin_validation_and_closes_a_session_above_its_limit() {
    let directory = TempDir::new().unwrap();
    let rules = r#"deny receive rpki_invalid("vrps.csv", route.path last)
        deny receive link.relation == peer and rpki_not_found("vrps.csv", route.path last)
        deny send neighbor.name == "cedar" and prefix in [::/0 orlonger]
        deny send neighbor.name == "birch" and not rpki_valid("vrps.csv", route.path last)"#;
    let entries = [
        "AS64502,198.18.0.0/16,24",
        "AS64496,198.19.0.0/23,24",
        "AS64500,203.0.113.0/24,24",
        "AS64511,2001:db8::/32,40",
    ];
    write_file(&directory, "vrps.csv", format!("ASN,IP Prefix,Max Length\n{}\n", entries.join("\n")));
    let (policy, mut files) = write_carrier_policy(directory.path(), "reflectors.mr", rules);
    files.destinations += "2001:db8::/40,rowan,64511,,\n2001:db8::/48,rowan,64511,,\n3fff::/20,larch-west,64510,,\n";
    // The limit is 10, and FRR tolerates one more.
    files.destinations.extend((0..12).map(|index| format!("100.64.{index}.0/24,cedar,64502,,\n")));
    assert!(
        export_policy(&policy, &files).1.assert_status(0).stderr.contains("origin validation needs `bgpd -M rpki`")
    );
    if !can_run_frr() {
        return;
    }
    let comparison = Comparison::start(&policy, &files);
    let network = &comparison.network;
    for id in network.list_routers().filter(|&id| network.get_router_attribute(id, "asn") == Some("64500")) {
        let router = comparison.get_router(id);
        router.start_program(&[&["python3", "-c", CACHE_SCRIPT][..], &entries].concat());
        router.load_configuration("rpki\n rpki retry_interval 1\n rpki cache 127.0.0.1 8282 preference 1\nexit\n");
        let script = "until vtysh -c 'show rpki prefix-table' | grep -q 2001:db8; do sleep 0.2; done";
        router.run_tool(&["timeout", "120", "sh", "-c", script], "");
        // FRR applies its route maps again only on request.
        router.run_tool(&["vtysh", "-c", "clear bgp external"], "");
    }
    comparison.assert_agreement();
    let [router, neighbor] = ["east-edge", "cedar"].map(|name| network.find_router(name).unwrap());
    let address = crate::lab::find_address(network, network.find_arcs(neighbor, router)[0], false).unwrap();
    assert_eq!(
        comparison.get_router(router).read_json("show bgp ipv4 unicast summary")["peers"][address]["state"],
        "Idle (PfxCt)"
    );
}

#[test]
fn rule_that_frr_cannot_express_is_refused_with_its_reason() {
    let directory = TempDir::new().unwrap();
    for name in ["first.csv", "second.csv"] {
        write_file(&directory, name, format!("ASN,IP Prefix,Max Length\nAS{},10.0.0.0/8,8\n", name.len()));
    }
    let advertise = |probe| format!("advertise 203.0.113.0/24 at true while {probe}\n");
    for (rules, message) in [
        ("deny receive route.med > 5000".to_owned(), "it tests only equality"),
        ("deny send route.med == 5".to_owned(), "this comparison of `route.med`"),
        (r#"deny receive rpki_invalid("first.csv", neighbor.asn)"#.to_owned(), "anything but the last AS"),
        (
            r#"deny receive rpki_not_found("first.csv", 1) or rpki_not_found("second.csv", 1)"#.to_owned(),
            "a second RPKI export",
        ),
        (
            "aggregate 203.0.113.0/24 at true from route.preference > 100".to_owned(),
            "cannot select the routes that count",
        ),
        (advertise("10.0.0.0/8") + &advertise("11.0.0.0/8"), "a second `advertise` rule"),
        (advertise("2001:db8::/32"), "a probe of another address family"),
    ] {
        let (policy, files) = write_carrier_policy(directory.path(), "full-mesh.mr", &rules);
        let output = export_policy(&policy, &NetworkFiles { sessions: None, ..files }).1.assert_status(1);
        assert!(output.stderr.contains(message), "{rules}: {}", output.stderr);
    }
}
