//! A slightly different name must not turn a check off silently.

use metaroute_network::{Network, NetworkFiles, write_files};

const ROUTERS: &str = "name\na\nb\nc";
const LINKS: &str = "router,neighbor\na,b\nb,c";
const DESTINATIONS: &str = "prefix,router\n10.0.0.0/8,a";

fn list_warnings(routers: &str, links: &str, destinations: &str) -> Vec<String> {
    Network::from_csv(routers, links, destinations).unwrap().list_file_warnings().collect()
}

#[test]
fn a_column_that_resembles_a_checked_one_has_a_warning() {
    for (header, cells, column, expected) in [
        ("Relationship", "peer", "relationship", "relation"),
        ("realtion", "peer", "realtion", "relation"),
        ("bandwidth", "10", "bandwidth", "bandwidth_mbps"),
        ("max_prefix", "10", "max_prefix", "max_prefixes"),
        ("prefix_limit", "10", "prefix_limit", "max_prefixes"),
        ("delay_ms", "10", "delay_ms", "delay_us"),
        ("delay_us,delay_us_reverse", "1,2", "delay_us_reverse", "reverse_delay_us"),
    ] {
        let warnings = list_warnings(ROUTERS, &format!("router,neighbor,{header}\na,b,{cells}"), DESTINATIONS);
        assert_eq!(warnings, [format!("links.csv:1: no check reads column {column:?}; did you mean {expected:?}?")]);
    }
    let warnings = list_warnings(ROUTERS, LINKS, "prefix,router,origin_asn\n10.0.0.0/8,a,1");
    assert!(warnings[0].contains("did you mean \"origin_as\""), "{warnings:?}");
    let links = "router,neighbor,relation,relation_note,metric\na,b,peer,x,1";
    assert_eq!(list_warnings(ROUTERS, links, DESTINATIONS), [""; 0]);
}

#[test]
fn two_spellings_of_a_value_have_a_warning() {
    let warnings = list_warnings("name,role\na,edge\nb,core\nc,Edge", LINKS, DESTINATIONS);
    assert!(warnings[0].starts_with("routers.csv:4: role has both \"Edge\" and \"edge\""), "{warnings:?}");
    for [first, second] in [["x duct-2", "Duct-2"], ["duct-2", "duct\u{2013}2"], ["2", "2.0"], ["2", "#N/A"]] {
        let warnings =
            list_warnings(ROUTERS, &format!("router,neighbor,srlg\na,b,{first}\nb,c,{second}"), DESTINATIONS);
        assert!(warnings[0].starts_with("links.csv:3: srlg ") && warnings[0].contains(second), "{warnings:?}");
    }
    assert_eq!(list_warnings(ROUTERS, "router,neighbor,srlg\na,b,x y\nb,c,y", DESTINATIONS), [""; 0]);
}

#[test]
fn a_misspelled_demands_file_is_refused() {
    for name in ["Demands.csv", "demand.csv", "demands.CSV"] {
        let directory = tempfile::tempdir().unwrap();
        let files = [("routers.csv", ROUTERS), ("links.csv", LINKS), ("destinations.csv", DESTINATIONS)];
        write_files(directory.path(), files.into_iter().chain([("demands.csv.old", "")])).unwrap();
        assert!(Network::load(&directory).unwrap().demands().is_none());
        write_files(directory.path(), [(name, "router,destination,mbps\nb,10.0.0.1,5")]).unwrap();
        for error in [Network::load(&directory).err(), NetworkFiles::read(directory.path()).err()] {
            assert!(error.unwrap().to_string().contains(&format!("{name}: demands are read only from demands.csv")));
        }
    }
}
