//! GraphML and GML as graph libraries and editors write them.

use crate::support::{import_files, import_text, list_rows};

#[test]
fn parallel_directed_edges_pair_by_key_then_value_then_order() {
    for (attributes, expected) in [
        (["1 key 0", "70 key 1", "71 key 1", "2 key 0"], ["1,2", "70,71"]),
        (["1", "70", "70", "1"], ["1,", "70,"]),
        (["1", "70", "2", "71"], ["1,2", "70,71"]),
    ] {
        let edges = ["a target b", "a target b", "b target a", "b target a"].into_iter().zip(attributes);
        let edges: String = edges.map(|(ends, values)| format!("edge [ source {ends} delay_us {values} ]")).collect();
        let imported = import_text(&format!("graph [ directed 1 node [ id a ] node [ id b ] {edges} ]"));
        assert_eq!(list_rows(&imported.files.links), expected.map(|delays| format!("a,b,internal,{delays},10000,")));
        assert_eq!(imported.assumptions.format_csv().matches("two opposite edges are one link").count(), 2);
    }
}

#[test]
fn every_attribute_is_read_copied_or_listed() {
    let imported = import_text(
        r#"comment "a|b" graph [
        node [ id a lat 0 lon 0 asn 64500 note "=SUM(1,2)" ports [ count 2 ] ] node [ id b lat 0 lon 1 asn 1.10 ]
        node [ id c lat NaN lon NaN ]
        edge [ source a target b metric 5 ] edge [ source a target c dist 100 delayus NaN ]
        edge [ source b target c delayus 7 reversedelayus 8 bandwidthmbps 9 reliabilityppm 10 ] ]"#,
    );
    let expected = "name,region,asn,input_asn,note\na,r00,64500,,\"'=SUM(1,2)\"\nb,r00,,\"1.10\",\nc,r00,,,\n";
    assert_eq!(imported.files.routers, expected);
    assert!(imported.files.links.contains(",metric,reliability_ppm\n"));
    let expected = ["a,b,internal,556,,9,,5,", "a,c,internal,500,,9,,,", "b,c,internal,7,8,9,,,10"];
    assert_eq!(list_rows(&imported.files.links), expected);
    assert!(imported.assumptions.format_csv().contains("attribute ports,omitted"));
}

#[test]
fn a_drawing_has_groups_as_regions_and_one_link_for_each_line() {
    let graphml = r#"<graphml xmlns:y="http://www.yworks.com/xml/graphml"><key id="g" yfiles.type="nodegraphics"/>
        <graph edgedefault="directed"><node id="0"><data key="g"><y:NodeLabel>north</y:NodeLabel></data><graph>
        <node id="1"><data key="g"><y:NodeLabel/><y:NodeLabel>a<y:LabelModel/></y:NodeLabel></data></node></graph></node>
        <node id="b"/><edge source="1" target="b"/><edge source="b" target="1"/></graph></graphml>"#;
    let gml = r#"Creator "yFiles" graph [ directed 1 node [ id 0 label north isGroup 1 ] node [ id 1 label a gid 0 ]
        node [ id b ] edge [ source 1 target b ] edge [ source b target 1 ] ]"#;
    for files in [graphml, gml].map(|text| import_text(text).files) {
        assert_eq!(list_rows(&files.routers), ["a,north", "b,north"]);
        assert_eq!(list_rows(&files.links), ["a,b,internal,1000,,10000,", "b,a,internal,1000,,10000,"]);
    }
}

#[test]
fn xml_is_read_in_its_declared_encoding() {
    let bytes = b"<?xml version='1.0' encoding='ISO-8859-1'?><graphml><graph><node id='K\xf6ln'/></graph></graphml>";
    assert_eq!(list_rows(&import_files(&[("topology", bytes)], false).unwrap().files.routers), ["Köln,r00"]);
}
