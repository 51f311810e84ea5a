//! Edits that running daemons must apply to the routes that they already have.

use crate::common::get_repository_path;
use crate::comparison::{Comparison, start_comparison};
use crate::wiring::Wiring;
use itertools::Itertools;
use metaroute_network::LinkId;
use std::fs;

const HOPS: &str = "policy hops = distance(max = 99) { originate 0 extend add 1 }";
const ROUTERS: &str = "name,asn\na,64501\nb,64502";
const LINKS: &str = "router,neighbor,circuit\na,b,first\na,b,second";
/// The first three prefixes share a node of BIRD's trie.
const DESTINATIONS: &str = "10.7.0.0/22,b\n10.7.4.0/22,b\n10.7.8.0/22,b\n10.7.4.0/22,a";

fn start_pair(policy: &str) -> Option<Comparison> {
    start_comparison(policy, [ROUTERS, LINKS], DESTINATIONS, Wiring::PointToPoint)
}

fn deploy_policy(comparison: &mut Comparison, policy: &str) {
    comparison.export_policy(policy, &[&"--finish"]);
    comparison.reload_configurations();
    comparison.assert_agreement(policy);
}

#[test]
fn prefix_list_edits_apply_to_learned_and_originated_routes() {
    let Some(mut comparison) = start_pair(HOPS) else { return };
    for template in [
        "policy hops = filter(distance(max = 99) { originate 0 extend add 1 }) { deny prefix in [@] exact }",
        r#"policy hops = distance(max = 99) { originate if router.name == "b" and prefix in [@] exact then 50 else 0 extend add 1 }"#,
    ] {
        for list in ["10.7.0.0/22", "10.7.0.0/22, 10.7.4.0/22", "10.7.0.0/22, 10.7.8.0/22", "10.7.0.0/22"] {
            let policy = template.replace('@', list);
            comparison.export_policy(&policy, &[&"--finish"]);
            deploy_policy(&mut comparison, &policy);
        }
    }
}

#[test]
fn sessions_share_origin_validation_and_apply_a_refresh() {
    let Some(mut comparison) = start_pair(HOPS) else { return };
    let others = (0..400).map(|index| format!("AS{},2001:db8:{index}::/48,48\n", 64_000 + index)).join("");
    for origin_as in [
        "origin_preference(max = 65535) { originate router.asn",
        "tags(router.asn, rank = none) { originate {router.asn}",
    ] {
        let policy = format!(
            r#"attribute router.asn: 1..65535
            let origin_as = {origin_as} extend keep }}
            let hops = distance(max = 99) {{ originate 0 extend add 1 }}
            policy validating = filter(lex(hops, origin_as)) {{ deny rpki_invalid("vrps.csv", route.origin_as) }}"#
        );
        for (max_length, route_count) in [(21, 1), (22, 3), (21, 1)] {
            comparison
                .write_file("vrps.csv", &format!("ASN,IP Prefix,Max Length\n{others}AS64502,10.7.0.0/20,{max_length}"));
            let report = comparison.export_policy(&policy, &[&"--finish"]);
            deploy_policy(&mut comparison, &policy);
            assert_eq!(comparison.get_daemon("a").read_routes().len(), route_count);
            let text = fs::read_to_string(format!("{}/a.conf", report["directory"].as_str().unwrap())).unwrap();
            assert_eq!(text.matches("_LIST200_IP6").count(), 2, "one definition and one test");
        }
    }
}

#[test]
fn removing_a_parallel_link_keeps_the_session_of_the_other() {
    let Some(mut comparison) = start_pair(HOPS) else { return };
    comparison.write_file("links.csv", &LINKS.replace("a,b,first\n", ""));
    comparison.export_policy(HOPS, &[]);
    comparison.reload_configurations();
    comparison.wait_for_agreement("removal", || {
        let routes = comparison.get_daemon("a").read_kernel_routes();
        (routes.values().flat_map(|links| links.keys()).collect_vec() != [&LinkId(1), &LinkId(1)])
            .then(|| format!("{routes:?}"))
    });
}

/// Returns the endpoints of the established TCP connections of router `a`.
fn list_connections(comparison: &Comparison) -> Vec<String> {
    let path = format!("/proc/{}/net/tcp", comparison.get_daemon("a").get_process_id());
    let table = fs::read_to_string(path).unwrap();
    let rows = table.lines().map(|line| line.split_whitespace().skip(1).take(3).join(" "));
    rows.filter(|row| row.ends_with(" 01")).sorted().collect()
}

#[test]
fn an_export_of_format_1_upgrades_without_a_restart_and_a_new_asn_recovers_quickly() {
    let Some(mut comparison) = start_pair(HOPS) else { return };
    let fixture = get_repository_path("crates/metaroute/tests/bird/format-1");
    for name in ["a.conf", "b.conf", "export.json"] {
        comparison.write_file(name, &fs::read_to_string(fixture.join(name)).unwrap());
    }
    let wait_for_sessions = |comparison: &Comparison, state| {
        comparison.wait_for_agreement(state, || {
            let sessions = ["a", "b"].map(|router| comparison.get_daemon(router).run_birdc("show protocols")).concat();
            (sessions.matches(state).count() < 4).then_some(sessions)
        });
    };
    comparison.reload_configurations();
    wait_for_sessions(&comparison, "Established");
    let connections = list_connections(&comparison);
    assert_eq!(connections.len(), 2);
    deploy_policy(&mut comparison, HOPS);
    assert_eq!(list_connections(&comparison), connections);

    comparison.write_file("routers.csv", "name,session_asn\na,\nb,64999");
    comparison.export_policy(HOPS, &[]);
    comparison.get_daemon("a").reload_configuration();
    wait_for_sessions(&comparison, "Bad peer AS");
    comparison.get_daemon("b").reload_configuration();
    comparison.wait_for_agreement("recovery", || {
        let sessions = ["a", "b"].map(|router| comparison.get_daemon(router).run_birdc("show protocols all")).concat();
        // A timer is shown as `REMAINING/TOTAL` seconds. BIRD's default error wait is 60 s.
        for timer in sessions.lines().filter(|line| line.contains("Error wait:") || line.contains("Connect delay:")) {
            assert!(timer.rsplit_once('/').unwrap().1.trim().parse::<u32>().unwrap() <= 5, "{sessions}");
        }
        let states = sessions.lines().filter(|line| line.contains("BGP state:") && line.contains("Established"));
        (states.count() < 4).then_some(sessions)
    });
}

#[test]
fn a_new_session_waits_for_duplicate_address_detection_and_an_old_one_is_unchanged() {
    let Some(mut comparison) = start_pair(HOPS) else { return };
    let path = format!("{}/a.conf", comparison.export_policy(HOPS, &[])["directory"].as_str().unwrap());
    let text = fs::read_to_string(&path).unwrap();
    assert_eq!(text.matches("connect delay time 5;").count(), 2);
    let old_text = text.replace("connect delay time 5;", "connect delay time 1;");
    fs::write(&path, &old_text).unwrap();
    comparison.export_policy(HOPS, &[]);
    assert_eq!(fs::read_to_string(&path).unwrap(), old_text);
    fs::remove_file(&path).unwrap();
    comparison.export_policy(HOPS, &[]);
    assert_eq!(fs::read_to_string(&path).unwrap(), text);
}

#[test]
#[should_panic(expected = "known issue")]
fn a_session_uses_an_ipv6_address_that_is_added_later() {
    let comparison = start_pair(HOPS).expect("the known issue needs BIRD");
    let daemon = comparison.get_daemon("a");
    let wait_for_text = |command, text, is_present| {
        comparison.wait_for_agreement(command, || {
            Some(daemon.run_birdc(command)).filter(|reply| reply.contains(text) != is_present)
        });
    };
    daemon.run_birdc("disable g0_link0");
    wait_for_text("show protocols g0_link0", "Established", false);
    daemon.run_ip(["address delete fd00::/127 dev link0".to_owned()]);
    wait_for_text("show interfaces", "fd00::/127", false);
    daemon.run_birdc("enable g0_link0");
    wait_for_text("show protocols g0_link0", "Established", true);
    daemon.run_ip(["address add fd00::/127 nodad dev link0".to_owned()]);
    wait_for_text("show interfaces", "fd00::/127", true);
    let session = daemon.run_birdc("show protocols all g0_link0");
    assert!(session.contains("fd00::"), "known issue: the session has no IPv6 next hop: {session}");
}

#[test]
fn ties_are_broken_when_the_ranks_fill_every_attribute() {
    let component = |max: u32| format!("distance(max = {max}) {{ originate 0 extend add 1 }}");
    let policy = format!("policy wide = lex({})", [10_000, 4_000_000_000, 4_000_000_000].map(component).join(", "));
    // BIRD alone would prefer the lowest router id.
    let routers = "name,router_id\na,1.0.0.9\nb,1.0.0.8\nc,1.0.0.7\nd,1.0.0.6";
    let destinations = "10.0.0.0/8,b\n10.0.0.0/8,c\n10.0.0.0/8,d\n2001:db8::/32,c\n2001:db8::/32,d";
    if let Some(comparison) =
        start_comparison(&policy, [routers, "router,neighbor\na,d\na,c\na,b"], destinations, Wiring::PointToPoint)
    {
        comparison.assert_packet_path("10.0.0.1", &["a", "b"]);
    }
}

/// Fails on the releases of BIRD 3 that `docs/bird.md` excludes.
#[test]
fn routes_that_replace_scanned_ones_reach_the_kernel_before_the_next_scan() {
    let create_filter = |prefix| {
        format!(
            "policy hops = filter(distance(max = 9) {{ originate 0 extend add 1 }}) {{ deny prefix in [{prefix}] }}"
        )
    };
    let destinations = (0..10).map(|index| format!("10.1.{index}.0/24,b\n10.2.{index}.0/24,b")).join("\n");
    let comparison =
        start_comparison(&create_filter("10.2.0.0/16"), [ROUTERS, LINKS], &destinations, Wiring::PointToPoint);
    let Some(mut comparison) = comparison else { return };
    // A reload starts a scan, which deletes the stale route.
    let daemon = comparison.get_daemon("a");
    daemon.run_ip(["route add unreachable 10.9.0.0/16 protocol bird metric 2048".to_owned()]);
    let is_version_2 = daemon.run_birdc("show status").contains("BIRD 2.");
    daemon.run_birdc(if is_version_2 { "reload out kernel1" } else { "reload filters out kernel1" });
    comparison.assert_agreement("scan");
    deploy_policy(&mut comparison, &create_filter("10.0.0.0/8"));

    comparison.export_policy(&create_filter("10.1.0.0/16"), &[]);
    comparison.reload_configurations();
    let daemon = comparison.get_daemon("a");
    comparison.wait_for_agreement("export to the kernel protocol", || {
        Some(daemon.run_birdc("show protocols all kernel1")).filter(|reply| !reply.contains(" 10 exported"))
    });
    assert_eq!(daemon.read_kernel_routes().len(), 10);
}
