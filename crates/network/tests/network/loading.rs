//! Loading of the three CSV files, and binding to a policy.

use crate::support::{bind_origin_column, compile_declarations};
use itertools::Itertools;
use metaroute_network::{
    ArcId, DestinationId, GeneratorOptions, Network, NetworkFiles, RouterId, generate_network, hash_text,
};
use metaroute_policy::ABSENT;
use rand::{SeedableRng, seq::SliceRandom};

const ROUTERS: &str = "name,region\nb,west\na,east\nC,east\n";
const LINKS: &str =
    "router,neighbor,relation,delay_us,reverse_delay_us\na,b,customer,10,20\nC,a,peer,5,\nb,a,internal,7,\n";
const DESTINATIONS: &str = "prefix,router,med\n2001:DB8:0::/32,a,\n10.1.0.0/16,b,3\n10.0.0.0/8,a,\n10.1.0.0/16,C,4\n";

/// Lists everything that a network holds, without its internal ids.
fn describe_network(network: &Network) -> Vec<String> {
    let get_name = |router| network.get_router_name(router);
    let routers = network
        .list_routers()
        .map(|router| format!("{} {}", get_name(router), network.get_router_attribute(router, "region").unwrap()));
    let arcs = network.list_arcs().map(|arc| {
        let cells = ["relation", "delay_us"].map(|column| network.get_link_attribute(arc, column).unwrap());
        format!("{} {} {}", get_name(network.get_receiver(arc)), get_name(network.get_sender(arc)), cells.join(" "))
    });
    let get_med = bind_origin_column(network, "med");
    let destinations = network.list_destinations().zip(network.prefixes()).map(|(destination, prefix)| {
        let rows = network.get_originations(destination).iter();
        let cells = rows.flat_map(|row| [get_name(row.router).to_owned(), get_med(row.profile)]);
        format!("{prefix} {}", cells.format(" "))
    });
    routers.chain(arcs).chain(destinations).collect()
}

#[test]
fn reads_directions_parallel_links_and_originations() {
    let network = Network::from_csv(ROUTERS, LINKS, DESTINATIONS).unwrap();
    let expected = "C east|a east|b west|a b customer 10|b a provider 20|C a peer 5|a C peer 5|b a internal 7|\
                    a b internal 7|10.0.0.0/8 a -|10.1.0.0/16 C 4 b 3|2001:db8::/32 a -";
    assert_eq!(describe_network(&network).join("|"), expected);
    assert_eq!(
        (network.get_incoming_arcs(RouterId(1)), network.find_arcs(RouterId(1), RouterId(2))),
        (&[3, 0, 5].map(ArcId)[..], &[0, 5].map(ArcId)[..])
    );
    assert_eq!(
        network.find_matching_destinations("10.1.2.3".parse().unwrap()).collect_vec(),
        [1, 0].map(DestinationId)
    );
    assert_eq!(network.find_matching_destinations("11.1.2.3".parse().unwrap()).count(), 0);
    let parse_links = |links: String| Network::from_csv(ROUTERS, &links, DESTINATIONS).unwrap();
    assert!(network.has_same_topology(&parse_links(LINKS.replace("10", "11"))));
    assert!(!network.has_same_topology(&parse_links(LINKS.replace("C,a", "C,b"))));
}

#[test]
fn caches_the_hashes_of_the_digest() {
    let network = Network::from_csv(ROUTERS, LINKS, DESTINATIONS).unwrap();
    assert_eq!(hash_text("abc").swap_bytes(), 0xba78_16bf_8f01_cfea);
    assert_eq!([network.get_arc_hash(ArcId(1)), network.get_origin_hash(RouterId(0))], ["b a", "C C"].map(hash_text));
    let expected = ["10.1.0.0/16", "2001:db8::/32"].map(|text| hash_text(text) | 1);
    assert_eq!([network.get_prefix_hash(DestinationId(1)), network.get_prefix_hash(DestinationId(2))], expected);
}

#[test]
fn saved_variants_give_the_same_network() {
    let variants: [fn(&str) -> Vec<u8>; 12] = [
        |text| format!("\u{feff}{text}").into(),
        |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
        |text| text.replace('\n', "\r\n").into(),
        |text| text.replace('\n', "\r").into(),
        |text| format!("sep=;\n{}", text.replace(',', ";")).into(),
        |text| text.replace(',', "\t").trim_end().into(),
        |text| text.replace(',', " ,\u{a0}").into(),
        |text| text.replace("router", "Router").replace("region", "REGION").replace('_', " ").into(),
        |text| text.replace('\n', ",,\n\n,,\n# comment\n").into(),
        |text| format!("Inventory, 2 May\n\n{text}").into(),
        |text| text.lines().map(|line| format!("\"{}\"\r\n", line.replace(',', "\", \""))).join("").into(),
        |text| format!("{text}{}", text.lines().next().unwrap()).into(),
    ];
    let expected = describe_network(&Network::from_csv(ROUTERS, LINKS, DESTINATIONS).unwrap());
    for (index, variant) in variants.iter().enumerate() {
        let directory = tempfile::tempdir().unwrap();
        for (name, text) in [("routers.csv", ROUTERS), ("links.csv", LINKS), ("destinations.csv", DESTINATIONS)] {
            std::fs::write(directory.path().join(name), variant(text)).unwrap();
        }
        assert_eq!(describe_network(&Network::load(&directory).unwrap()), expected, "variant {index}");
    }
}

#[test]
fn errors_name_the_file_line_and_value() {
    let cases = [
        (0, "\r\n\na,north", "routers.csv:7: duplicate router \"a\", first on line 3"),
        (0, "x y,north", "routers.csv:5: invalid router name \"x y\""),
        (0, "x,north,west", "routers.csv:5: cell \"west\" has no column"),
        (0, "x,\"north\ny,south", "routers.csv:5: a quoted cell has no closing quote"),
        (0, "x,\"two\nlines\"\nx=y,south", "routers.csv:7: invalid router name \"x=y\""),
        (1, "a,c,peer,1", "links.csv:5: unknown router \"c\""),
        (1, "a,a,peer,1", "links.csv:5: self-link of router \"a\""),
        (1, "a,b,upstream,1", "links.csv:5: relation \"upstream\""),
        (2, "10.0.0.1/8,b", "destinations.csv:6: prefix \"10.0.0.1/8\" has host bits set"),
        (2, "010.0.0.0/8,b", "destinations.csv:6: invalid prefix \"010.0.0.0/8\""),
        (
            2,
            "2001:db8::/32,a,1",
            "destinations.csv:6: duplicate origination of 2001:db8::/32 at router \"a\", first on line 2",
        ),
    ];
    for (file_index, row, expected) in cases {
        let mut texts = [ROUTERS, LINKS, DESTINATIONS].map(str::to_owned);
        texts[file_index] += row;
        let message = Network::from_csv(&texts[0], &texts[1], &texts[2]).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
}

#[test]
fn refuses_a_network_without_routers() {
    let error = Network::from_csv("name\n", "router,neighbor\n", "prefix,router\n").unwrap_err();
    assert_eq!(error.to_string(), "routers.csv: the file lists no router");
}

#[test]
fn row_order_and_chunks_do_not_change_a_large_network() {
    let files =
        generate_network(GeneratorOptions { destination_count: 9_000, ..GeneratorOptions::SMALL }).unwrap().files;
    let mut rows = files.destinations.lines().collect_vec();
    rows[1..].shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let parse_rows = |rows: &[&str]| NetworkFiles { destinations: rows.join("\n"), ..files.clone() }.parse();
    let networks = [files.parse().unwrap(), parse_rows(&rows).unwrap()];
    assert_eq!(describe_network(&networks[0]), describe_network(&networks[1]));
    for network in networks {
        let list_count =
            (0..9_000).map(DestinationId).unique_by(|&destination| network.get_originations(destination)).count();
        assert_eq!(
            (0..9_000).map(DestinationId).unique_by(|&destination| network.get_origin_set(destination)).count(),
            list_count
        );
    }
    rows[15_000] = "invalid";
    rows[19_000] = "also invalid";
    assert!(parse_rows(&rows).unwrap_err().to_string().starts_with("destinations.csv:15001:"));
}

#[test]
fn chunks_keep_the_order_cells_and_lines_of_links() {
    let rows = (0..40_000).map(|link| format!("a,b,{},{link}", link % 30_000)).join("\n");
    let links = format!("router,neighbor,delay_us,reverse_delay_us\n{rows}");
    let network = Network::from_csv(ROUTERS, &links, DESTINATIONS).unwrap();
    let bindings = network.bind(&compile_declarations("attribute link.delay_us: 0..40_000")).unwrap();
    let expected_delays = (0..40_000).flat_map(|link| [link % 30_000, link]);
    itertools::assert_equal((0..80_000).map(ArcId).map(|arc| bindings.get_link_value(0, arc)), expected_delays);
    for (domain, expected_location) in [("1..40_000", "links.csv:2:"), ("0..34_999", "links.csv:35002:")] {
        let error = network.bind(&compile_declarations(&format!("attribute link.delay_us: {domain}"))).unwrap_err();
        assert!(error.to_string().starts_with(expected_location), "{error}");
    }
}

#[test]
fn binding_converts_cells() {
    let network = Network::from_csv(ROUTERS, &LINKS.replace("peer,5", "PEER,5.0"), DESTINATIONS).unwrap();
    let program = compile_declarations(
        "attribute link.relation: enum(customer, peer, provider, internal)  attribute link.delay_us: 0..20
         attribute router.region: symbol(2)  attribute origin.med: optional 0..4  attribute link.cost: optional 0..1",
    );
    let bindings = network.bind(&program).unwrap();
    assert_eq!(bindings.symbols()[bindings.get_link_value(0, ArcId(2)) as usize], "peer");
    assert_eq!([0, 1, 3].map(ArcId).map(|arc| bindings.get_link_value(1, arc)), [10, 20, 5]);
    assert_eq!(bindings.symbols()[bindings.get_router_value(2, RouterId(2)) as usize], "west");
    let get_med = |destination| bindings.get_origin_value(3, network.get_originations(destination)[0].profile);
    assert_eq!(
        [get_med(DestinationId(0)), get_med(DestinationId(1)), bindings.get_link_value(4, ArcId(0))],
        [ABSENT, 4, ABSENT]
    );
    assert!(bindings.warnings()[0].message.starts_with("link.cost is always absent"));
}

#[test]
fn binding_refuses_values_outside_their_declarations() {
    let network = Network::from_csv(ROUTERS, LINKS, DESTINATIONS).unwrap();
    for (declaration, expected) in [
        ("link.delay_us: 6..20", "links.csv:3: link.delay_us is \"5\", outside its declaration 6..20"),
        ("link.relation: enum(customer, peer, internal)", "links.csv:2: link.relation is \"provider\""),
        ("link.cost: 0..1", "links.csv:1: no column \"cost\""),
        ("router.region: symbol(1)", "routers.csv:2: router.region is \"west\", outside its declaration symbol(1)"),
        ("origin.med: 0..9", "destinations.csv:2: origin.med has no value"),
    ] {
        let message = network.bind(&compile_declarations(&format!("attribute {declaration}"))).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
}

proptest::proptest! {
    #[test]
    fn arbitrary_rows_do_not_panic(file_index in 0..3usize, rows in "[abC0-9é\u{feff}\u{a0}\",;./:# \r\n]{0,40}") {
        let mut texts = [ROUTERS, LINKS, DESTINATIONS].map(str::to_owned);
        texts[file_index] = texts[file_index].replacen('\n', &format!("\n{rows}"), 1);
        if let Err(error) = Network::from_csv(&texts[0], &texts[1], &texts[2]) {
            assert!(error.to_string().contains(".csv:"), "{error}");
        }
    }
}
