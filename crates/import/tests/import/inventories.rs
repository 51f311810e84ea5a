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
