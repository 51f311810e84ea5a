//! Small networks in which correct routes do not imply correct forwarding.

use crate::comparison::start_comparison;
use crate::wiring::{Wiring, list_interface_commands};

const HOPS: &str = "let hops = distance(max = 255) { originate 0 extend add 1 }";

#[test]
fn an_origin_does_not_forward_its_own_prefix_by_a_default_route() {
    let Some(comparison) = start_comparison(
        &format!("{HOPS} policy shortest = hops"),
        ["name\nsite\nupstream", "router,neighbor\nsite,upstream"],
        "198.51.100.0/24,site\n2001:db8::/64,site\n0.0.0.0/0,upstream\n::/0,upstream",
        Wiring::PointToPoint,
    ) else {
        return;
    };
    let addresses = ["198.51.100.77", "2001:db8::77"];
    for address in addresses {
        comparison.assert_packet_path(address, &["upstream", "site"]);
    }

    // A connected route of the same prefix outranks the origination.
    let site = comparison.get_daemon("site");
    site.run_ip(["link add host up type veth peer name lan".to_owned()]);
    site.run_ip(list_interface_commands("lan", "198.51.100.1/24", "2001:db8::1/64"));
    for address in addresses {
        let route = site.run_ip([format!("route get {address}")]);
        assert!(route.contains("dev lan"), "{route}");
    }
}

#[test]
fn routers_on_one_subnet_do_not_use_a_denied_link() {
    let links = "router,neighbor,router_address,neighbor_address\n\
                 a,b,192.0.2.1,192.0.2.2\nb,c,192.0.2.2,192.0.2.3\na,c,192.0.2.1,192.0.2.3";
    let Some(comparison) = start_comparison(
        &format!(r#"{HOPS} policy inspected = filter(hops) {{ deny router.name == "a" and neighbor.name == "c" }}"#),
        ["name\na\nb\nc", links],
        "198.51.100.0/24,c\n2001:db8::/64,c",
        Wiring::SharedSubnet,
    ) else {
        return;
    };
    comparison.assert_packet_path("198.51.100.1", &["a", "b", "c"]);
    comparison.assert_packet_path("2001:db8::1", &["a", "b", "c"]);
}

#[test]
fn a_longer_prefix_deflects_packets_on_their_way() {
    let rule = r#"deny router.name == "edge" and prefix in [0.0.0.0/0 ge 25]"#;
    let Some(comparison) = start_comparison(
        &format!("{HOPS} policy deflected = filter(hops) {{ {rule} }}"),
        [
            "name\nedge\ncore\nowner\ntransit\nother",
            "router,neighbor\nedge,core\ncore,owner\ncore,transit\ntransit,other",
        ],
        "198.51.100.0/24,owner\n198.51.100.0/25,other",
        Wiring::PointToPoint,
    ) else {
        return;
    };
    comparison.assert_packet_path("198.51.100.1", &["edge", "core", "transit", "other"]);
    comparison.assert_packet_path("198.51.100.129", &["edge", "core", "owner"]);
}

#[test]
fn ties_go_to_the_lowest_name_whatever_the_router_ids() {
    let routers = "name,router_id,session_asn\na,10.0.0.4,64514\nb,10.0.0.3,64513\nc,10.0.0.2,64512\nd,10.0.0.1,";
    let Some(comparison) = start_comparison(
        &format!("{HOPS} policy tied = hops"),
        [routers, "router,neighbor\na,c\na,b\nc,d\nb,d"],
        "198.51.100.0/24,d",
        Wiring::PointToPoint,
    ) else {
        return;
    };
    comparison.assert_packet_path("198.51.100.1", &["a", "b", "d"]);
}
