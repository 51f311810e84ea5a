//! Detection and compression, and the formats of research data sets.

use crate::support::{import_files, import_text, list_rows};
use metaroute_import::ImportedNetwork;
use std::io::Read;

const GRAPHML: &str = include_str!("../fixtures/cities.graphml");
const GML: &str = include_str!("../fixtures/cities.gml");
const BACKBONE: &str = "San+Jose,+CA1 Oslo2 4\nOslo2 San+Jose,+CA1 4.5\n";
const RELATIONSHIPS: &str = include_str!("../fixtures/relationships.txt");

fn import_bytes(topology: &[u8], table: Option<&[u8]>, allow_truncated: bool) -> Result<ImportedNetwork, String> {
    let files: Vec<_> =
        std::iter::once(("topology", topology)).chain(table.map(|table| ("destinations", table))).collect();
    import_files(&files, allow_truncated)
}

/// Returns the gzip and bzip2 forms.
fn compress_bytes(bytes: &[u8]) -> [Vec<u8>; 2] {
    let mut forms = [Vec::new(), Vec::new()];
    flate2::read::GzEncoder::new(bytes, Default::default()).read_to_end(&mut forms[0]).unwrap();
    bzip2::read::BzEncoder::new(bytes, Default::default()).read_to_end(&mut forms[1]).unwrap();
    forms
}

/// Returns a TABLE_DUMP_V2 file with one peer, and 192.0.N.0/24 from AS 64500 + N for N in 0..2.
fn create_table_dump() -> Vec<u8> {
    let create_record =
        |subtype, body: &[u8]| [&[0, 0, 0, 1, 0, 13, 0, subtype, 0, 0, 0, body.len() as u8], body].concat();
    let peer_table = create_record(1, &[1, 1, 1, 1, 0, 0, 0, 1, 2, 1, 1, 1, 1, 192, 0, 2, 1, 0, 0, 0, 9]);
    let routes = [0, 1].map(|index| {
        let entry = [0, 0, 0, index, 24, 192, 0, index, 0, 1, 0, 0, 0, 0, 0, 1, 0, 17];
        let attributes = [0x40, 1, 1, 0, 0x40, 2, 10, 2, 2, 0, 0, 0, 9];
        create_record(2, &[&entry[..], &attributes, &(64_500 + u32::from(index)).to_be_bytes()].concat())
    });
    [peer_table, routes.concat()].concat()
}

#[test]
fn graphml_and_gml_give_the_same_complete_network() {
    let imported = import_text(GRAPHML);
    assert_eq!(list_rows(&imported.files.routers), ["A-B,West", "A-B-3,Far-East", "A-B-2,Far-East", "Island,Far-East"]);
    let expected =
        ["A-B,A-B-3,internal,556,,2500,", "A-B-3,A-B,internal,556,,1000,", "A-B-3,A-B-2,internal,556,,1000,"];
    assert_eq!(list_rows(&imported.files.links), expected);
    assert_eq!(list_rows(&imported.files.destinations)[3], "10.0.3.0/24,Island,customer,");
    for row in
        ["link A-B-3 A-B-2,delay_us,556,none", "router Island,region,Far-East,no path", "link A-B-2 A-B-2,omitted"]
    {
        assert!(imported.assumptions.format_csv().contains(row), "{row}");
    }
    assert_eq!(import_text(GML).files, imported.files);
    for bytes in compress_bytes(format!("\u{feff}{}", GRAPHML.replace('\n', "\r\n")).as_bytes()) {
        assert_eq!(import_bytes(&bytes, None, false).unwrap().files, imported.files);
    }
}

#[test]
fn rocketfuel_directions_become_one_link() {
    let latencies = import_files(&[("latencies.intra", BACKBONE)], false).unwrap().files;
    let weights = import_files(&[("weights.intra", BACKBONE)], false).unwrap().files;
    assert!(
        weights.links.ends_with(",metric,reverse_metric\nSan-Jose-CA1,Oslo2,internal,1000,,10000,,\"400\",\"450\"\n")
    );
    assert_eq!(list_rows(&latencies.routers), ["San-Jose-CA1,San-Jose-CA", "Oslo2,Oslo"]);
    assert_eq!(list_rows(&latencies.links), ["San-Jose-CA1,Oslo2,internal,4000,4500,10000,"]);
    let map = import_text("1 @Oslo + bb\t(1) &1 -> <2> {-1} =a r0\n2 @? (1) -> <1> =b r1\n-1 =c r1\n-2 =d r1\n").files;
    assert_eq!(list_rows(&map.routers), ["Oslo-1,Oslo", "router-2,Oslo", "external-1,Oslo", "external-2,Oslo"]);
    assert_eq!(
        list_rows(&map.links),
        ["Oslo-1,router-2,internal,1000,,10000,", "Oslo-1,external-1,customer,1000,,10000,"]
    );
}

#[test]
fn more_than_64_regions_are_merged() {
    let text: String = (0..99).map(|index| format!("c{index}x1 c{}x1 1\n", index + 1)).collect();
    let imported = import_files(&[("latencies", text)], false).unwrap();
    assert_eq!((imported.region_count, list_rows(&imported.files.routers).len()), (64, 100));
}

#[test]
fn as_relationships_take_prefixes_from_a_text_table() {
    let table = b"; comment\n192.0.2.0/24\t64500\n2001:db8::\t32\t64501_64502,1\n";
    let imported = import_bytes(RELATIONSHIPS.as_bytes(), Some(table), false).unwrap();
    let links = imported.files.links.replace(",1000,,10000,", "");
    assert_eq!(list_rows(&links), ["AS64500,AS64501,customer", "AS64501,AS64502,peer", "AS64502,AS64503,internal"]);
    let destinations = imported.files.destinations.replace(",customer,", "");
    assert_eq!(list_rows(&destinations), ["192.0.2.0/24,AS64500", "2001:db8::/32,AS64501", "2001:db8::/32,AS64502"]);
    assert!(imported.assumptions.format_csv().contains("prefix 2001:db8::/32 of AS1,omitted"));
    let import_table = |table: &str| import_bytes(RELATIONSHIPS.as_bytes(), Some(table.as_bytes()), false);
    assert!(import_table("\"192.0.2.0/24\",\"64500.0\"").unwrap().files.destinations.contains("/24,AS64500,"));
    assert!(import_table("192.0.2.0/24\t64,500").unwrap_err().contains("may be one AS number or two"));
    let without_asns = import_bytes(GML.as_bytes(), Some(table), false).unwrap();
    assert_eq!(without_asns.files.parse().unwrap().destination_count(), 2);
}

#[test]
fn a_truncated_table_dump_needs_the_flag() {
    let import_table = |table: &[u8], allow_truncated| {
        import_bytes(RELATIONSHIPS.as_bytes(), Some(table), allow_truncated).map(|imported| imported.files.destinations)
    };
    let (dump, expected) = (create_table_dump(), ["192.0.0.0/24,AS64500,customer,", "192.0.1.0/24,AS64501,customer,"]);
    let [gzip, bzip2] = compress_bytes(&dump);
    for (bytes, complete_count) in [(dump, 1), (gzip, 2), (bzip2, 2)] {
        assert_eq!(list_rows(&import_table(&bytes, false).unwrap()), expected);
        let truncated = &bytes[..bytes.len() - 3];
        assert!(import_table(truncated, false).unwrap_err().contains("--allow-truncated"));
        assert_eq!(list_rows(&import_table(truncated, true).unwrap()), expected[..complete_count]);
    }
}

#[test]
fn errors_name_the_line_and_cause() {
    for (text, expected) in [
        (GRAPHML.replace("target=\"0\"", "target=\"9\""), "topology:14: target \"9\" is not a node"),
        (GRAPHML[..600].to_owned(), "invalid XML"),
        ("<graphml>".repeat(100_000), "nested more than 100 deep"),
        ("graph [".repeat(100_000), "ends before a closing `]`"),
        (GML.replace("id 3", "id 2"), "topology:6: duplicate node id \"2\""),
        (GML.replace("Latitude 0", "Latitude 91"), "topology:3: expected latitude from -90 to 90"),
        ("1|2|-1\n2|1|-1".to_owned(), "topology:2: relationship \"2|1|-1\" contradicts line 1"),
        ("1|2|7".to_owned(), "topology:1: expected `ASN|ASN|CODE`"),
        ("graph [ ]".to_owned(), "has no nodes"),
        ("name,region".to_owned(), "topology:1: expected GraphML"),
        (BACKBONE.to_owned(), "4 may be milliseconds or a weight"),
        ("<gexf><graph><node id='a'/></graph></gexf>".to_owned(), "GEXF is not supported"),
        ("<lab><node id='a'/></lab>".to_owned(), "root element <lab> is not supported"),
        ("graph G { a -- b }".to_owned(), "Graphviz DOT is not supported"),
        ("{\"nodes\": []}".to_owned(), "JSON is not supported"),
        (String::new(), "too short"),
    ] {
        let message = import_bytes(text.as_bytes(), None, false).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn opposite_directed_edges_share_one_relation() {
    let build_graph = |forward: &str| {
        let edges = format!("edge [ source a target b {forward} ]\nedge [ source b target a relation provider ]");
        format!("graph [ directed 1 node [ id a ] node [ id b ] {edges} ]")
    };
    for forward in ["", "relation customer"] {
        assert_eq!(list_rows(&import_text(&build_graph(forward)).files.links), ["a,b,customer,1000,,10000,"]);
    }
    let error = import_bytes(build_graph("relation peer").as_bytes(), None, false).unwrap_err();
    assert!(error.contains(r#":2: relation "provider" contradicts "peer""#), "{error}");
}

#[test]
fn nested_graph_does_not_change_the_direction_of_outer_edges() {
    let graphml = r#"<graphml><graph edgedefault="directed">
        <node id="a"><graph edgedefault="undirected"/></node><node id="b"/>
        <edge source="a" target="b"/><edge source="b" target="a"/></graph></graphml>"#;
    assert_eq!(list_rows(&import_text(graphml).files.links).len(), 1);
}
