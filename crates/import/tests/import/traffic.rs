//! SNDlib and REPETITA, with their capacities and demands.

use crate::support::{assert_refused, import_files, import_text, list_rows};

const NATIVE: &str = "?SNDlib native format; type: network; version: 1.0
META (\n unit = GBITPERSEC\n origin = 1) a test\n)
NODES (\n a ( 0.5 0 )\n b (1.5 0) ()\n c\n)
LINKS (\n L1 ( a b ) 2.5 0 0 0 ( 40 1 )\n L2 ( b c ) 0 0 0 0 ( 10 900 1 100 ) ()\n)
DEMANDS (\n D1 ( a b ) 2 0.25 UNLIMITED\n D2 ( a b ) 1 0.0005 3 ()\n)
ADMISSIBLE_PATHS (\n D1 (\n P ( L1 )\n )\n)";
const XML: &str = r#"<network><meta><unit>GBITPERSEC</unit></meta><networkStructure><nodes coordinatesType="geographical">
<node id="a"><coordinates><x>0.5</x><y>0</y></coordinates></node>
<node id="b"><coordinates><x>1.5</x><y>0</y></coordinates></node><node id="c"/></nodes><links>
<link><source>a</source><target>b</target><preInstalledModule><capacity>2.5</capacity></preInstalledModule></link>
<link><source>b</source><target>c</target>
<additionalModules><addModule><capacity>10</capacity></addModule></additionalModules></link></links></networkStructure>
<demands><demand><source>a</source><target>b</target><demandValue>0.5005</demandValue></demand></demands></network>"#;
const GRAPH: &str = "NODES 2\nlabel x y\na 0 0\nb 0 0\n
EDGES 2\nlabel src dest weight bw delay\nedge_0 0 1 10 1000000 5\nedge_1 1 0 20 2000000 5";
const DEMANDS: &str = "DEMANDS 2\nlabel src dest bw\ndemand_0 1 0 1500\ndemand_1 0 0 7";

#[test]
fn both_sndlib_syntaxes_give_the_same_network() {
    for imported in [NATIVE, XML].map(import_text) {
        assert_eq!(list_rows(&imported.files.links), ["a,b,internal,556,,2500,", "b,c,internal,556,,10000,"]);
        assert_eq!(
            imported.files.demands.unwrap(),
            "router,destination,mbps\na,10.0.1.0/24,500.5\nb,10.0.0.0/24,500.5\n"
        );
    }
    assert!(import_text(&XML.replace("geographical", "pixel")).files.links.contains("a,b,internal,1000,"));
    let directed = import_text(&NATIVE.replace("( b c )", "( b a )"));
    assert_eq!(list_rows(&directed.files.links), ["a,b,internal,556,,2500,10000"]);
}

#[test]
fn a_separate_matrix_replaces_the_demands_and_keeps_its_prefixes() {
    let matrix = XML.replace("0.5005", "1");
    let imported =
        import_files(&[("topology", NATIVE), ("demands", &matrix), ("destinations", "192.0.2.0/24 1")], false).unwrap();
    assert_eq!(list_rows(&imported.files.demands.unwrap()), ["a,10.0.1.0/24,1000", "b,10.0.0.0/24,1000"]);
    assert!(imported.files.destinations.contains("10.0.1.0/24,b,"));
}

#[test]
fn repetita_rates_and_delays_are_converted() {
    let imported = import_files(&[("topology", GRAPH), ("demands", DEMANDS)], false).unwrap();
    assert_eq!(list_rows(&imported.files.links), ["a,b,internal,5,,1000,2000,10,20"]);
    assert_eq!(list_rows(&imported.files.demands.unwrap()), ["b,10.0.0.0/24,1.5"]);
    assert!(import_text(&GRAPH.replace("edge_", "Link_")).files.links.contains("a,b,internal,5000,"));
}

#[test]
fn incomplete_and_mismatched_files_are_refused() {
    assert_refused(&[("topology", NATIVE.split_once(" L2").unwrap().0)], "ends before the closing `)` of LINKS");
    assert_refused(&[("topology", &NATIVE.replace("( b c )", "( b d )"))], ":13: \"d\" is not a node");
    assert_refused(&[("topology", &XML.replace("GBITPERSEC", "ERLANG"))], "expected a unit");
    assert_refused(&[("topology", GRAPH.rsplit_once('\n').unwrap().0)], "\"EDGES 2\" has 1 rows");
    assert_refused(&[("topology", DEMANDS)], "pass them with --demands");
    assert_refused(
        &[("topology", GRAPH), ("demands", &DEMANDS.replace("1 0 1500", "2 0 1"))],
        "demands:3: expected the index",
    );
}

#[test]
fn sndlib_demands_are_directed_if_a_demand_or_every_link_has_an_opposite() {
    let opposite = import_text(&NATIVE.replace("D2 ( a b )", "D2 ( b a )"));
    assert_eq!(list_rows(&opposite.files.demands.unwrap()), ["a,10.0.1.0/24,500", "b,10.0.0.0/24,0.5"]);
    assert!(opposite.assumptions.format_csv().contains("each direction has the whole capacity"));
    let directed = import_text(&NATIVE.replace("( b c )", "( b a )"));
    assert_eq!(list_rows(&directed.files.demands.unwrap()), ["a,10.0.1.0/24,500.5"]);
}
