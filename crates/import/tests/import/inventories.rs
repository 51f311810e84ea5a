//! containerlab topologies and NetBox exports.

use crate::support::{assert_refused, import_files, import_text, list_rows};

const LAB: &str = r#"name: lab
topology:
  groups: {spines: {kind: linux, labels: {region: core}}}
  nodes:
    a: {group: spines}
    no:
    y: {labels: {region: no}}
  links:
    - {endpoints: ["a:eth1", "no:eth1"], netem: [{delay: 1.5ms, rate: 20000}, {}], labels: {relation: customer}}
    - {type: veth, endpoints: [{node: a, interface: eth2}, {node: y, interface: eth1, netem: {delay: 2ms}}]}
    - endpoints: ["a:eth3", "host:a"]
    - {type: dummy, endpoint: {node: a, interface: eth4}}
"#;
const DEVICES: &str = "Name,Status,Site,Role,Asset tag
a,Active,West,Router,T1\nb,Active,East,Router,\nc,Planned,East,Router,\npdu,Active,West,PDU,
pp,Active,West,Patch Panel,\npp,Active,East,Patch Panel,";
const CABLES: &str = r#"Device A,Termination A,Site A,Device B,Termination B,Site B,Status,Length
a (T1),et-0,West,"b,b","xe-0,xe-1","East,East",Connected,2 km
a (T1),et-1,West,b,et-1,East,Planned,
a (T1),Console,West,b,Aux,East,Connected,
a (T1),et-2,West,c,et-2,East,Connected,
a (T1),et-3,West,pp,Port 1,West,Connected,1 m
a (T1),et-4,West,pp,Port 2,West,Connected,1 m
,C7: Termination A,West,pp,Rear,West,Connected,1 m
,C7: Termination Z,East,pp,Rear,East,Connected,1 m
pp,Port 2,East,b,et-4,East,Connected,1 m"#;

#[test]
fn containerlab_labels_and_impairments_are_read() {
    let imported = import_text(LAB);
    assert_eq!(list_rows(&imported.files.routers), ["a,core,spines,linux", "no,core,,", "y,no,,"]);
    assert_eq!(list_rows(&imported.files.links), ["a,no,customer,1500,0,20,", "a,y,internal,0,2000,20,"]);
    assert_eq!(imported.assumptions.format_csv().matches("the other end is not a node").count(), 2);
    assert_refused(&[("lab", &LAB.replace("no:eth1", "x:eth1"))], "target \"x\" is not a node");
    assert_refused(&[("lab", &format!("{LAB}{{{{- end }}}}"))], "template must be rendered");
}

#[test]
fn netbox_cables_are_traced_between_routers() {
    let imported = import_files(&[("cables", CABLES), ("devices", DEVICES)], false).unwrap();
    assert_eq!(list_rows(&imported.files.routers), ["a,West,Router,West", "b,East,Router,East"]);
    let expected = ["a,b,internal,10,,10000,,", "a,b,internal,10,,10000,,", "a,b,internal,10,,10000,,C7"];
    assert_eq!(list_rows(&imported.files.links), expected);
    for line in 3..=6 {
        assert!(imported.assumptions.format_csv().contains(&format!("cable on line {line},omitted")), "{line}");
    }
    assert_refused(&[("cables", CABLES.lines().next().unwrap()), ("devices", DEVICES)], "no cable in service");
    assert_refused(&[("cables", CABLES)], "pass it with --devices");
    assert_refused(&[("cables", CABLES), ("devices", "Name,Role\na,Router")], "cables:2: device \"b\" is not in");
    assert_refused(&[("cables", "ID,Label,Status\n1,,Connected"), ("devices", DEVICES)], "Export > All Data");
}

#[test]
fn containerlab_inheritance_variables_and_addresses_are_read() {
    let lab = r#"name: lab
topology:
  kinds: {ceos: {group: leaves, image: $IMAGE}}
  groups: {leaves: {labels: {region: north}}}
  nodes:
    a: {kind: ceos}
    b: {labels: {region: ${SITE:-south}, note: $$USD}}
  links:
    - {endpoints: ["a:e1", "b:e1"], ipv4: [10.9.0.4/31, 10.9.0.5/31], ipv6: ["", "fd00::1/64"]}
    - endpoints: [{node: b, ipv6: "fd01::1/64"}, {node: a, ipv6: "fd01::2/64"}]
"#;
    let imported = import_text(lab);
    assert_eq!(list_rows(&imported.files.routers), ["a,north,leaves,ceos,", "b,south,,,$USD"]);
    let expected = ["a,b,internal,1000,,10000,,10.9.0.5,10.9.0.4", "b,a,internal,1000,,10000,,fd01::2,fd01::1"];
    assert_eq!(list_rows(&imported.files.links), expected);
    assert!(imported.assumptions.format_csv().contains("address fd00::1/64 of link a b,omitted"));
    for variable in ["$SITE", "${SITE}", "${SITE:+south}", "${SITE:-$OTHER}"] {
        assert_refused(&[("lab", &lab.replace("${SITE:-south}", variable))], "\"$SITE\" has a variable");
    }
}

/// Imports `rows` between the routers `a` to `j` and the panels `p` to `r`. Returns the two names of each link.
fn list_netbox_links(rows: &str) -> Result<String, String> {
    let devices =
        ('a'..='j').map(|name| format!("{name},Router\n")).chain(('p'..='r').map(|name| format!("{name},Panel\n")));
    let devices = format!("Name,Role\n{}", devices.collect::<String>());
    let cables = format!("Device A,Termination A,Device B,Termination B,Profile\n{rows}");
    let links = list_rows(&import_files(&[("cables", cables), ("devices", devices)], false)?.files.links);
    Ok(links.iter().map(|row| row[..3].replace(',', "")).collect::<Vec<_>>().join(" "))
}

#[test]
fn netbox_links_follow_the_wiring() {
    let shuffle = r#""a,b","x,x","c,d,e,f,g,h,i,j","x,x,x,x,x,x,x,x",2C4P:8C1P breakout (shuffle)"#;
    for (rows, expected) in [
        ("a,x,p,\"F1,F2\"\np,Rear,q,Rear\nq,\"F1,F2\",b,x", "ab"),
        ("a,x,p,Port 3\np,Port 3 (to q),q,Port 4\nq,Port 4,b,x\nc,x,p,Port 4", "ab"),
        ("a,x,p,F1\np,Rear,q,F2\nq,Rear 2,r,Rear\nr,F1,b,x\nr,F2,c,x", "ab"),
        (r#"a,x,"b,c","y,z,z,y""#, "ab ac ab ac"),
        (r#""a,b","x,x","c,d","x,x",2C4P trunk"#, "ac bd"),
        (r#""a,b","x,x","c,d","x,x",2C4P trunk (shuffle)"#, "ac ad bc bd"),
        (shuffle, "ac ad be bf ag ah bi bj"),
    ] {
        assert_eq!(list_netbox_links(rows).unwrap(), expected, "{rows}");
    }
    assert!(list_netbox_links(&shuffle.replace("2C4P", "2C8P")).unwrap_err().contains("cables:2: the wiring"));
}

#[test]
fn netbox_ports_of_an_old_export_are_paired_by_name() {
    let rows = "p,\"Rear 10,Rear 9\",q,\"Rear 1,Rear 2\",2C1P trunk\na,x,p,F9\nc,x,p,F10\nb,x,q,F1\nd,x,q,F2";
    assert_eq!(list_netbox_links(rows).unwrap(), "ab cd");
    // An export that lists a device for each port has them in the order of the connectors.
    assert_eq!(list_netbox_links(&rows.replacen("p,", "\"p,p\",", 1)).unwrap(), "ad cb");
    let circuits = rows.replace("q,\"Rear 1,Rear 2\"", ",\"W: Termination A,V: Termination A\"");
    assert!(list_netbox_links(&circuits).unwrap_err().contains("which circuit is on which port"));
}

#[test]
fn netbox_labels_do_not_change_the_wiring() {
    assert_eq!(list_netbox_links(r#"a,"x (slot 0, port 0)",b,y"#).unwrap(), "ab");
    assert_eq!(list_netbox_links("a,x,p,Front 1 (back office)\np,Rear 1,b,x").unwrap(), "ab");
}

#[test]
fn netbox_circuits_of_any_id_and_strand_count_are_links() {
    for rows in [
        "a,x,,PS-1: Termination A\nb,x,,PS-1: Termination Z",
        "a,x,,\"T,X: Termination A,RX: Termination A\"\nb,x,,\"RX: Termination Z,T,X: Termination Z\"",
        "a,x,p,\"F1,F2\"\np,\"Rear 1,Rear 2\",,W: Termination A\nq,\"Rear 1,Rear 2\",,W: Termination Z\nb,x,q,\"F1,F2\"",
        "a,x,,W: Termination A\nq,\"Rear 1,Rear 2\",,W: Termination Z\nb,x,q,\"F1,F2\"",
    ] {
        assert_eq!(list_netbox_links(rows).unwrap(), "ab", "{rows}");
    }
}

#[test]
fn netbox_ambiguous_chains_give_no_link() {
    let rows = "a,x,,7: Termination A\nb,x,,7: Termination Z\nc,x,,7: Termination A";
    for rows in [rows, &format!("{rows}\nd,x,,7: Termination Z")] {
        assert!(list_netbox_links(rows).unwrap_err().contains("cables:2: several circuits have the id \"7\""));
    }
    assert_eq!(list_netbox_links("a,x,,7: Termination A\nb,x,,7: Termination A\na,y,b,y").unwrap(), "ab");
    assert_eq!(list_netbox_links("a,x,p,A1\nc,x,p,B1\np,Rear A1,b,x\nd,x,e,x").unwrap(), "de");
}

#[test]
fn netbox_device_names_are_html() {
    let cables = "Device A,Termination A,Device B,Termination B\nAT&T,x,O'Hare,x";
    let devices = "Name,Role\nAT&amp;T,Router\nO&#x27;Hare,Router";
    let imported = import_files(&[("cables", cables), ("devices", devices)], false).unwrap();
    assert_eq!(list_rows(&imported.files.links), ["AT-T,O-Hare,internal,1000,,10000,"]);
}

#[test]
fn containerlab_scalars_keep_their_text() {
    let lab = "name: lab\ntopology:\n  nodes:\n    02: {image: 12e45678, cpu: !!int 2, labels: {region: 01, area: 49.0010, up: True}}";
    assert_eq!(list_rows(&import_text(lab).files.routers), ["02,01,49.0010,True"]);
}

#[test]
fn containerlab_labels_with_structural_names_are_copied() {
    let files = import_text(
        "name: lab\ntopology:\n  nodes:\n    a: {kind: linux, labels: {id: SN-1, kind: border}}\n    b:\n  \
         links:\n    - {endpoints: ['a:e1', 'b:e1'], labels: {id: C-7, source: lldp}}",
    )
    .files;
    assert!(files.routers.starts_with("name,region,input_id,input_kind,kind\n"), "{}", files.routers);
    assert_eq!(list_rows(&files.routers)[0], "a,r00,SN-1,border,linux");
    assert_eq!(list_rows(&files.links), ["a,b,internal,1000,,10000,,C-7,lldp"]);
}

#[test]
fn containerlab_nodes_share_an_anchor_but_expansion_is_bounded() {
    let nodes: String = (1..10_100).map(|index| format!("    r{index}: {{<<: *router}}\n")).collect();
    let imported = import_text(&format!("name: lab\ntopology:\n  nodes:\n    r0: &router {{kind: linux}}\n{nodes}"));
    assert_eq!(imported.files.routers.matches("linux").count(), 10_100);
    let levels: String = (1..40).map(|level| format!("x{level}: &x{level} [*x{0}, *x{0}]\n", level - 1)).collect();
    assert_refused(&[("lab", &format!("{LAB}x0: &x0 [a]\n{levels}"))], "invalid YAML");
}

#[test]
fn netbox_strands_of_one_interface_share_a_rear_port() {
    for rows in ["a,x,p,\"1A,1B\"\np,Rear 1,b,x", "p,Rear 1,b,x\na,x,p,\"1A,1B\""] {
        assert_eq!(list_netbox_links(rows).unwrap(), "ab", "{rows}");
    }
}
