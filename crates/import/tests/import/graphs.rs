//! GraphML and GML as graph libraries and editors write them.

use crate::support::{assert_refused, import_files, import_text, list_rows};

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
        r#"comment "a|b" graph [ directed 1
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

fn format_gml(is_directed: bool, edges: &[&str]) -> String {
    let edges =
        ["a target b", "b target a"].iter().zip(edges).map(|(ends, values)| format!("edge [ source {ends} {values} ]"));
    format!("graph [ directed {} node [ id a ] node [ id b ] {} ]", u8::from(is_directed), edges.collect::<String>())
}

#[test]
fn an_undirected_edge_must_mean_the_same_from_both_ends() {
    for values in ["relation customer", "delayus 1 reversedelayus 9", "metric 1 reversemetric 9"] {
        assert_refused(&[("graph", &format_gml(false, &[values]))], "the graph is undirected");
        import_text(&format_gml(true, &[values]));
    }
    let symmetric = import_text(&format_gml(false, &["relation peer delayus 1 reversedelayus 1"]));
    assert_eq!(list_rows(&symmetric.files.links), ["a,b,peer,1,,10000,"]);
    let graphml = r#"<graphml><key id="relation"/><graph edgedefault="undirected"><node id="a"/><node id="b"/>
        <edge source="a" target="b"><data key="relation">provider</data></edge></graph></graphml>"#;
    assert_refused(&[("graph", graphml)], "graph:2: relation depends on the direction");
}

#[test]
fn opposite_edges_keep_their_lengths_and_list_one_way_values() {
    let imported = import_text(&format_gml(true, &["length_km 10 drained 1", "length_km 30"]));
    assert_eq!(list_rows(&imported.files.links), ["a,b,internal,50,150,10000,,1"]);
    assert!(imported.assumptions.format_csv().contains("link a b,direction,drained,"));
    let imported = import_text(&format_gml(true, &["", "delay_us 1 reverse_delay_us 2 metric 3 reverse_metric 4"]));
    assert_eq!(list_rows(&imported.files.links), ["a,b,internal,2,1,10000,,4,3"]);
}

#[test]
fn a_length_that_gives_no_delay_is_listed() {
    for (edges, is_listed) in
        [(&["delay_us 7 length_km 10"][..], true), (&["delay_us 7", "length_km 10"], true), (&["length_km 10"], false)]
    {
        let assumptions = import_text(&format_gml(true, edges)).assumptions.format_csv();
        assert_eq!(assumptions.contains("length of link a b,omitted,"), is_listed, "{assumptions}");
    }
}

#[test]
fn a_delay_beyond_the_example_declaration_is_reduced_and_listed() {
    for values in ["delay_ms 600", "length_km 120000"] {
        let imported = import_text(&format_gml(false, &[values]));
        assert_eq!(list_rows(&imported.files.links), ["a,b,internal,500000,,10000,"]);
        assert!(imported.assumptions.format_csv().contains("link a b with 600000,delay_us,500000,"));
    }
}

#[test]
fn different_regions_get_different_names() {
    let imported =
        import_text(r#"graph [ node [ id a region "Z A+" ] node [ id b region "Z-A" ] node [ id c region "Z A+" ] ]"#);
    assert_eq!(list_rows(&imported.files.routers), ["a,Z-A-2", "b,Z-A", "c,Z-A-2"]);
    assert!(imported.assumptions.format_csv().contains(",region,Z-A-2,"));
}

#[test]
fn an_unlinked_node_named_total_is_a_router() {
    let imported =
        import_text("graph [ node [ id Total ] node [ id Sum ] node [ id a ] edge [ source a target Sum ] ]");
    assert_eq!(list_rows(&imported.files.routers), ["router-Total,r00", "Sum,r00", "a,r00"]);
}

#[test]
fn graphml_data_with_a_structural_name_is_copied_or_listed() {
    let imported = import_text(
        r#"<graphml><key id="id"/><key id="source"/><key id="key"/><graph><node id="a"><data key="id">SN-1</data></node>
        <node id="b"/><edge source="a" target="b"><data key="source">lldp</data><data key="key">7</data></edge></graph></graphml>"#,
    );
    assert_eq!(list_rows(&imported.files.routers), ["a,r00,SN-1", "b,r00,"]);
    assert_eq!(list_rows(&imported.files.links), ["a,b,internal,1000,,10000,,lldp"]);
    assert!(imported.assumptions.format_csv().contains("attribute key,omitted"));
}

#[test]
fn igraph_placeholders_are_absent_and_its_address_columns_are_restored() {
    let imported = import_text(
        r#"graph [ directed 1 node [ id a region "eu" ] node [ id b region "None" ] node [ id None ]
        edge [ source a target b routeraddress "192.0.2.0" neighboraddress "192.0.2.1" srlg "duct" protection "None" ]
        edge [ source b target None routeraddress "None" neighboraddress "None" srlg "None" relation "None" ] ]"#,
    );
    let (routers, links) = (imported.files.routers.to_string(), imported.files.links.to_string());
    assert!(!routers.contains(",None") && routers.contains("\nNone,"), "{routers}");
    assert!(links.contains(",neighbor_address,protection,router_address,srlg\n"), "{links}");
    let rows = list_rows(&links);
    assert!(rows[0].contains("None") && rows[1].ends_with(",,,,"), "{links}");
}
