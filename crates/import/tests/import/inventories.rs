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
