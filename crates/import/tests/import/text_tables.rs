//! Prefix-to-AS tables in text form.

use crate::support::{assert_refused, import_files, import_with_column, list_rows};

const TOPOLOGY: &str = "1|2|-1\n1|3|-1\n1|24|-1";

#[test]
fn only_the_origin_column_has_origins() {
    for (table, expected) in [
        ("prefix\tasn\tpeers\n192.0.2.0/24\t2\t3", "AS2"),
        ("prefix\tasn\tpeers\n192.0.2.0/24\t2\t\r\n", "AS2"),
        ("prefix,asn,peers\n192.0.2.0/24,2,", "AS2"),
        ("prefix,max_length,asn\n192.0.2.0/24,24,2", "AS2"),
        ("Prefix,Origin AS,Name\n192.0.2.0/24,\"2,3\",\"Example, Inc.\"", "AS2 AS3"),
        ("prefix length asn\n192.0.2.0  24  2_3", "AS2 AS3"),
        ("prefix,asn\n192.0.2.0/24,{2,3}", "AS2 AS3"),
        ("192.0.2.0/24 2, 3", "AS2 AS3"),
    ] {
        let imported = import_files(&[("topology", TOPOLOGY), ("destinations", table)], false).unwrap();
        let expected: Vec<_> = expected.split(' ').map(|origin| format!("192.0.2.0/24,{origin},customer,")).collect();
        assert_eq!(list_rows(&imported.files.destinations), expected, "{table}");
    }
    for (table, expected) in [
        ("192.0.2.0/24\t2\t3", "destinations:1: expected origins separated by"),
        ("prefix,first,second\n192.0.2.0/24,2,3", "one column named `asn`"),
        ("prefix,asn,peers\n192.0.2.0/24,2,3,1", "destinations:2: expected a row with the columns"),
    ] {
        assert_refused(&[("topology", TOPOLOGY), ("destinations", table)], expected);
    }
}

#[test]
fn the_prefix_of_a_demand_is_not_in_the_table() {
    let topology = "?SNDlib native format; type: network; version: 1.0\nNODES (\na\nb\n)
        LINKS (\nL1 ( a b ) 100 0 0 0 ( )\n)\nDEMANDS (\nD1 ( a b ) 1 5 UNLIMITED\n)";
    let table = "10.0.0.0/8 1\n10.0.0.0/24 1\n10.0.2.0/25 1";
    let files = import_files(&[("topology", topology), ("destinations", table)], false).unwrap().files;
    assert_eq!(list_rows(&files.demands.unwrap()), ["a,10.0.3.0/24,5", "b,10.0.1.0/24,5"]);
    assert!(files.destinations.ends_with("\n10.0.3.0/24,b,customer,\n"), "{}", files.destinations);
}

#[test]
fn a_column_with_another_name_is_the_origin_only_on_request() {
    for name in ["nh_as", "LocPrf", "Peer AS", "origin", "AS", "Número de AS"] {
        for table in [format!("prefix,{name}\n192.0.2.0/24,2"), format!("Prefix\tpeers\t{name}\n192.0.2.0/24\t3\t2")] {
            let files = [("topology", TOPOLOGY), ("destinations", &table)];
            assert_refused(&files, "one column named `asn` or `origin_as`, or --origin-column NAME");
            let imported = import_with_column(&files, false, Some(name)).unwrap();
            assert_eq!(list_rows(&imported.files.destinations), ["192.0.2.0/24,AS2,customer,"], "{table}");
        }
    }
    let table = "prefix,asn,origin_as\n192.0.2.0/24,2,3";
    assert_refused(&[("topology", TOPOLOGY), ("destinations", table)], "one column named `asn` or `origin_as`");
    for table in ["prefix,asn\n192.0.2.0/24,2", "192.0.2.0/24,2"] {
        let result = import_with_column(&[("topology", TOPOLOGY), ("destinations", table)], false, Some("owner"));
        assert!(result.unwrap_err().contains("--origin-column"), "{table}");
    }
}

#[test]
fn further_columns_need_one_delimiter() {
    for table in [
        "Prefix Peer ASN\n192.0.2.0/24 2",
        "Prefix  Local Pref  ASN  Peers  Name\n192.0.2.0/24  100  2  3  Example Inc",
        "Prefix        Name  ASN  Peers\n192.0.2.0/24        2    3",
        "prefix\t\tasn\tpeers\n192.0.2.0/24\t2\t3",
    ] {
        assert_refused(&[("topology", TOPOLOGY), ("destinations", table)], "one comma, semicolon, tab or `|` between");
    }
    for table in [
        "prefix\tasn\tpeers\n192.0.2.0/24\t\t2\t3",
        "prefix\tpeers\tasn\n192.0.2.0/24 3 2",
        "prefix,next_hop,asn,peers\n192.0.2.0/24,2,3",
        "prefix\tasn\tpeers\n192.0.2.0/24\t3",
        "prefix asn\n192.0.2.0/24 2 3",
        "prefix,asn\n192.0.2.0/24,2,3",
    ] {
        assert_refused(&[("topology", TOPOLOGY), ("destinations", table)], "expected a row with the columns");
    }
}
