//! Events, the events in force and events files.

use crate::support::bind_origin_column;
use itertools::Itertools;
use metaroute_network::{ArcId, DestinationId, EventScript, Network, RouterId};
use metaroute_policy::Sources;
use proptest::prelude::*;

const POLICY: &str = "attribute link.delay_us: 0..100  attribute origin.class: enum(customer, peer)
                      policy hops = distance(max = 9) { originate 0 extend add 1 }";
const EVENTS: &[&str] = &[
    "link-down a b",
    "link-up b a",
    "link-set b a relation=customer",
    "link-set a b delay_us=1 relation=peer",
    "link-set c b delay_us=4",
    "router-crash b",
    "router-restart b",
    "withdraw 10.0.0.0/8",
    "withdraw 10.0.0.0/8 a",
    "announce 10.0.0.0/8 a class=peer",
    "announce 10.0.0.0/8 b class=customer med=1",
    "announce 9.0.0.0/8 c class=peer",
    "announce 11.0.0.0/8 c class=peer",
    "withdraw 9.0.0.0/8",
    "isolate region=far east",
    "isolate name=a,c",
    "heal",
    "withdraw 10.0.0.0/8 a b",
    "announce 10.0.0.0/8 a b",
    "withdraw 9.0.0.0/8 c b",
];

fn create_network() -> Network {
    Network::from_csv(
        "name,region\na,west\nb,west\nc,far east",
        "router,neighbor,relation,delay_us,reverse_delay_us\na,b,customer,1,2\nb,a,peer,3\nb,c,peer,4",
        "prefix,router,class,med\n10.0.0.0/8,a,peer\n10.0.0.0/8,c,peer,7",
    )
    .unwrap()
}

fn apply_events(events: &[&str]) -> Network {
    let mut network = create_network();
    events.iter().for_each(|event| network.apply(&event.parse().unwrap()).unwrap());
    network
}

fn describe_state(network: &Network) -> String {
    let arcs = (0..6).map(|arc| {
        (
            network.is_arc_up(ArcId(arc)),
            ["relation", "delay_us"].map(|column| network.get_link_attribute(ArcId(arc), column)),
        )
    });
    let columns = ["class", "med"].map(|column| bind_origin_column(network, column));
    let destinations = network.prefixes().iter().sorted().map(|prefix| {
        let destination = network.find_destination(prefix).unwrap();
        let get_cells = |profile| columns.each_ref().map(|get_cell| get_cell(profile));
        let rows = network.get_originations(destination).iter().map(|row| (row.router, get_cells(row.profile)));
        (
            prefix,
            network.get_prefix_hash(destination),
            rows.collect_vec(),
            network.list_withdrawn_arcs(destination).collect_vec(),
        )
    });
    format!(
        "{:?}",
        (arcs.collect_vec(), destinations.collect_vec(), network.is_isolated(), network.is_router_live(RouterId(1)))
    )
}

#[test]
fn a_link_is_up_only_without_any_fault() {
    let list_links_up = |events: &[&str]| [0, 2, 4].map(ArcId).map(|arc| apply_events(events).is_arc_up(arc));
    assert_eq!(list_links_up(&["link-down b a"]), [false, false, true]);
    assert_eq!(list_links_up(&["router-crash c", "link-up b c", "heal"]), [true, true, false]);
    assert_eq!(list_links_up(&["isolate name=a", "ISOLATE Region = far east"]), [false; 3]);
    assert_eq!(list_links_up(&["isolate name=b", "link-down b c", "heal"]), [true, true, false]);
}

#[test]
fn link_set_mirrors_the_relation_on_every_parallel_link() {
    let network = apply_events(&["link-set b a relation=customer delay_us=9"]);
    let list_cells = |column| [0, 1, 2, 3, 4].map(ArcId).map(|arc| network.get_link_attribute(arc, column).unwrap());
    assert_eq!(list_cells("relation"), ["provider", "customer", "customer", "provider", "peer"]);
    assert_eq!(list_cells("delay_us"), ["9", "9", "9", "9", "4"]);
}

#[test]
fn announce_replaces_and_withdraw_keeps_the_destination() {
    let network = apply_events(&["announce 10.0.0.0/8 c class=customer", "withdraw 10.0.0.0/8 a"]);
    let [origination] = network.get_originations(DestinationId(0)) else { panic!("expected one origination") };
    assert_eq!(
        ["class", "med"].map(|column| bind_origin_column(&network, column)(origination.profile)),
        ["customer", "-"]
    );
    assert!(apply_events(&["withdraw 10.0.0.0/8"]).get_originations(DestinationId(0)).is_empty());
}

#[test]
fn undone_events_are_not_in_force() {
    let undone = [
        "link-down a b",
        "link-up b a",
        "link-set b c delay_us=5",
        "link-set c b delay_us=4",
        "withdraw 10.0.0.0/8 a",
        "withdraw 10.0.0.0/8 c",
        "announce 10.0.0.0/8 a class=peer",
        "isolate name=a",
        "heal",
    ];
    assert_eq!(apply_events(&undone).list_events_in_force().iter().join("\n"), "withdraw 10.0.0.0/8 c");
}

#[test]
fn a_withdrawal_in_force_keeps_its_scope() {
    let cases: [&[&str]; 7] = [
        &["withdraw 10.0.0.0/8", "announce 10.0.0.0/8 a class=peer"],
        &["withdraw 10.0.0.0/8", "announce 10.0.0.0/8 a class=peer", "announce 10.0.0.0/8 c class=peer"],
        &["announce 9.0.0.0/8 a class=peer", "withdraw 9.0.0.0/8", "announce 9.0.0.0/8 b class=peer"],
        &["withdraw 10.0.0.0/8"],
        &["withdraw 10.0.0.0/8 a", "withdraw 10.0.0.0/8 c"],
        &["announce 9.0.0.0/8 a class=peer", "withdraw 9.0.0.0/8"],
        &["announce 9.0.0.0/8 a class=peer", "withdraw 9.0.0.0/8 a"],
    ];
    for events in cases {
        assert_eq!(apply_events(events).list_events_in_force().iter().join("\n"), events.join("\n"));
    }
}

#[test]
fn a_script_is_validated_as_a_whole() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("wide.mr"), POLICY.replace("100", "900")).unwrap();
    let program = metaroute_policy::compile(&Sources::from_text("test.mr", POLICY)).unwrap().program;
    let count_phases = |text: &str| {
        let script =
            EventScript::parse(directory.path().join("events.txt"), &format!("heal # comment\r\nWait\r\n{text}"))?;
        script.validate(&create_network(), &[&program], |_| true).map(|()| script.phases.len())
    };
    assert_eq!(count_phases("# nothing").unwrap(), 1);
    assert_eq!(count_phases("rollout wide.mr\nlink-set a b delay_us=101").unwrap(), 2);
    for (text, expected) in [
        ("link-set a b delay_us=101", "3: link.delay_us is \"101\""),
        ("isolate name=a\nrollout wide.mr\nlink-set a b delay_us=101", "5: link.delay_us is \"101\""),
        ("link-set a b delay=1", "3: no column \"delay\""),
        ("announce 11.0.0.0/8 a", "3: origin.class has no value"),
        ("withdraw 11.0.0.0/8", "3: prefix 11.0.0.0/8 is not a destination"),
        ("link-down a c", "3: no link between"),
        ("link-down a b c", "3: invalid event \"link-down a b c\": expected `link-down ROUTER NEIGHBOR`"),
        ("isolate region=north", "3: no router has region \"north\""),
        ("link a b", "3: unknown event \"link\""),
        (&"wait\n".repeat(10_000), " the file has 10001 phases; the limit is 10000"),
        ("rollout missing.mr", "3: rollout of \"missing.mr\""),
    ] {
        let message = count_phases(text).unwrap_err().to_string();
        assert!(message.contains(&format!("events.txt:{expected}")), "{message}");
    }
}

proptest! {
    #[test]
    fn every_form_of_a_state_is_equivalent(events in prop::collection::vec(prop::sample::select(EVENTS), 0..30)) {
        let mut network = apply_events(&[&["announce 9.0.0.0/8 a class=peer"], &events[..]].concat());
        let expected = describe_state(&network);
        let in_force = network.list_events_in_force().iter().join("\n");
        prop_assert_eq!(&describe_state(&apply_events(&in_force.lines().collect_vec())), &expected);
        let decoded: Network = postcard::from_bytes(&postcard::to_stdvec(&network).unwrap()).unwrap();
        // Only inventories are stored, so their format has no withdrawals on sessions.
        prop_assert!(network.has_session_withdrawals() || describe_state(&decoded) == expected);
        if let Some(repeated) = events.last() {
            let mut copy = network.clone();
            copy.apply(&repeated.parse().unwrap()).unwrap();
            prop_assert_eq!(copy.list_events_in_force(), network.list_events_in_force());
        }
        network.reset_events();
        prop_assert_eq!(describe_state(&network), describe_state(&create_network()));
    }
}

#[test]
fn isolate_selects_every_spelling_of_a_value() {
    let routers = "name,tier,asn\na,core,1\nA,Core,1.0\nc,edge,2";
    let network = Network::from_csv(routers, "router,neighbor\na,A\nA,c", "prefix,router").unwrap();
    for (selector, expected) in [("tier=core", [true, false]), ("asn=1", [true, false]), ("name=a", [false, true])] {
        let mut network = network.clone();
        network.apply(&format!("isolate {selector}").parse().unwrap()).unwrap();
        assert_eq!([0, 2].map(ArcId).map(|arc| network.is_arc_up(arc)), expected, "{selector}");
    }
    let policy = "attribute router.tier: symbol(3)  policy hops = distance(max = 9) { originate 0 extend add 1 }";
    let program = metaroute_policy::compile(&Sources::from_text("test.mr", policy)).unwrap().program;
    let validate = |text| EventScript::parse("events.txt", text).unwrap().validate(&network, &[&program], |_| true);
    assert!(validate("isolate tier=core").unwrap_err().to_string().contains("would also select \"Core\""));
    validate("isolate tier=core,Core").unwrap();
}
