//! Prefix-to-AS tables in text form.

use crate::support::{assert_refused, import_files, list_rows};

const TOPOLOGY: &str = "1|2|-1\n1|3|-1\n1|24|-1";

#[test]
fn only_the_origin_column_has_origins() {
    for (table, expected) in [
        ("prefix\tasn\tpeers\n192.0.2.0/24\t2\t3", "AS2"),
        ("prefix,max_length,asn\n192.0.2.0/24,24,2", "AS2"),
        ("Prefix,Origin AS,Name\n192.0.2.0/24,\"2,3\",\"Example, Inc.\"", "AS2 AS3"),
        ("prefix length asn\n192.0.2.0  24  2_3", "AS2 AS3"),
        ("prefix,asn\n192.0.2.0/24,2,3", "AS2 AS3"),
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
fn white_space_may_align_the_header_and_the_rows_differently() {
    for table in [
        "prefix\t\tasn\n192.0.2.0/24\t2",
        "prefix\t\tasn\tpeers\n192.0.2.0/24\t2\t3",
        "prefix\tlength\tasn\n192.0.2.0\t\t24\t2",
        "prefix\tlength\tas_num\n192.0.2.0 24 2",
        "prefix length asn\n192.0.2.0\t24\t2",
        "prefix\tpeers\tasn\tname\n192.0.2.0/24\t\t2",
        "prefix\t\tasn\tpeers\tname\n192.0.2.0/24\t2\t3\t\tx",
        "Prefix Autonomous System\n192.0.2.0/24 2",
    ] {
        let imported = import_files(&[("topology", TOPOLOGY), ("destinations", table)], false).unwrap();
        assert_eq!(list_rows(&imported.files.destinations), ["192.0.2.0/24,AS2,customer,"], "{table}");
    }
    let table = "prefix\t\tasn\tpeers\tname\n192.0.2.0/24\t2\t3";
    assert_refused(&[("topology", TOPOLOGY), ("destinations", table)], "expected a row with the columns");
}

#[test]
fn column_name_of_two_words_does_not_shift_the_origin() {
    for [header, row] in [
        ["Prefix  Next Hop  ASN  Peers", "192.0.2.0/24  10.0.0.1  2  1"],
        ["Prefix        Local Pref  ASN  Peers", "192.0.2.0/24  100         2    3"],
        ["Prefix        Local Pref  ASN  Peers", "192.0.2.0/24         100    2      3"],
        ["Prefix        Local Pref  ASN  Peers  Name", "192.0.2.0/24  100         2    3      Example Inc"],
        ["Prefix        Name     ASN  Peers", "192.0.2.0/24  Lével 3  2"],
        ["Prefix        Name  ASN  Peers", "192.0.2.0/24        2    3"],
        ["Prefix        Peer AS  Origin", "192.0.2.0/24  3        2"],
        ["prefix       peers asn rank", "192.0.2.0/24 3     2   1"],
        ["prefix  peers  asn", "192.0.2.0/24 3 2"],
        ["prefix peers asn", "192.0.2.0/24   3 2"],
    ] {
        let imported = import_files(&[("topology", TOPOLOGY), ("destinations", &format!("{header}\n{row}"))], false);
        assert_eq!(list_rows(&imported.expect(header).files.destinations), ["192.0.2.0/24,AS2,customer,"], "{header}");
    }
}

#[test]
fn unaligned_row_is_refused_if_its_origin_could_be_another_word() {
    for table in [
        "Prefix Local Pref ASN Peers\n192.0.2.0/24 100 2 3",
        "Prefix  Local Pref  ASN  Peers  Name\n192.0.2.0/24  100  2  3  Example Inc",
        "Prefix  Name  ASN  Peers\n192.0.2.0/24  Level 3  2",
        "prefix asn peers\n192.0.2.0/24 2, 3",
    ] {
        assert_refused(&[("topology", TOPOLOGY), ("destinations", table)], "expected a row with the columns");
    }
}

#[test]
fn right_aligned_and_overflowing_rows_are_read() {
    for [header, row] in [
        ["      Prefix Registry  AS   Name", "192.0.2.0/24     arin   2 Cogent"],
        ["      Prefix  Local Pref  ASN  Peers", "192.0.2.0/24         100    2      3"],
        ["Prefix         Name     MED      ASN", "192.0.2.0/24   CLOUDFLARENET 3        2"],
        ["Prefix         Name     Registry ASN", "192.0.2.0/24   CLOUDFLARENET arin     2"],
        ["Prefix        ASN  Next Hop  Name", "192.0.2.0/24  2    10.0.0.1  Level 3"],
        ["Prefix  Peers  ASN  Local Pref", "192.0.2.0/24\t3\t2\t100"],
    ] {
        let imported = import_files(&[("topology", TOPOLOGY), ("destinations", &format!("{header}\n{row}"))], false);
        assert_eq!(list_rows(&imported.expect(header).files.destinations), ["192.0.2.0/24,AS2,customer,"], "{header}");
    }
}

#[test]
fn the_as_of_a_neighbor_is_no_origin() {
    for name in ["Peer AS", "peer ASN", "Neighbor AS", "Next Hop AS"] {
        let aligned = format!("Prefix        {name:>11}  Metric\n192.0.2.0/24  {:>11}  5", 2);
        for table in [aligned, format!("Prefix {name} Metric\n192.0.2.0/24 2 5")] {
            assert_refused(&[("topology", TOPOLOGY), ("destinations", &table)], "one column named `asn`");
        }
    }
}

#[test]
fn the_last_word_of_another_name_is_not_preferred_to_origin() {
    for name in [" peer AS", "peer ASN"] {
        let table = format!("      prefix  {name}  origin next hop\n192.0.2.0/24         1       2 10.0.0.1");
        assert_refused(&[("topology", TOPOLOGY), ("destinations", &table)], "one column named `asn`");
    }
    for table in ["prefix asn origin\n192.0.2.0/24 2 IGP", "prefix        AS origin\n192.0.2.0/24  2  IGP"] {
        let imported = import_files(&[("topology", TOPOLOGY), ("destinations", table)], false).unwrap();
        assert_eq!(list_rows(&imported.files.destinations), ["192.0.2.0/24,AS2,customer,"], "{table}");
    }
}

#[test]
fn a_column_with_another_name_is_no_origin() {
    let assert_header_refused =
        |table: &str| assert_refused(&[("topology", TOPOLOGY), ("destinations", table)], "one column named `asn`");
    let names =
        ["Peer AS", "customer_asn", "Remote AS Number", "NexthopAS", "AS Rank", "AS Path", "peers", "maxLength"];
    for name in names.into_iter().chain([
        "RemoteAS",
        "ProviderASN",
        "TransitAS",
        "LocalAS",
        "max_len",
        "med",
        "localpref",
        "nbr_as",
        "Next AS",
        "Adjacent AS",
        "AS hops",
        "AS degree",
        "origin_upstream",
        "origin_peer_as",
        "peers_seeing_origin",
    ]) {
        for delimiter in [',', '\t'] {
            assert_header_refused(&format!("Prefix{delimiter}{name}\n192.0.2.0/24{delimiter}2"));
        }
    }
    for name in ["Next-Hop AS", "Nexthop AS", "Customer AS"] {
        assert_header_refused(&format!("Prefix        {name:>11}  Metric\n192.0.2.0/24  {:>11}  5", 2));
    }
    assert_header_refused("Prefix        AS Rank  Peers\n192.0.2.0/24  2        3");
    assert_header_refused("Prefix        AS Rank  Name\n192.0.2.0/24  2        Level 3");
    assert_header_refused("Prefix        AS Cone\n192.0.2.0/24  2");
}

#[test]
fn the_second_of_two_columns_may_have_any_name_for_the_origin() {
    let names = [
        "owner",
        "Ursprung",
        "ASN(s)",
        "bgp_asn",
        "autonomous system number",
        "Número de AS",
        "AS-Nummer",
        "Source AS",
        "Origin AS Number",
        "AS d'origine",
        "Ursprungs-AS",
        "dst_as",
        "roa_asn",
        "as_nbr",
        "shop_asn",
        "nextgen_asn",
        "customer_origin_as",
        "local_origin",
        "prefix_asn",
        "Advertising AS",
        "ASN (decimal)",
    ];
    let aligned_headers = ["AS Nummer", "AS d'origine"].map(|name| format!("prefix        {name}"));
    for header in names.map(|name| format!("prefix,{name}")).iter().chain(&aligned_headers) {
        let table = format!("{header}\n192.0.2.0/24{}2", if header.contains(',') { "," } else { "  " });
        let imported = import_files(&[("topology", TOPOLOGY), ("destinations", &table)], false);
        assert_eq!(list_rows(&imported.expect(header).files.destinations), ["192.0.2.0/24,AS2,customer,"]);
    }
}

#[test]
fn one_row_with_separate_cells_shows_that_a_single_space_separates_two_names() {
    for table in [
        "Prefix        ASN Name  Local Pref\n192.0.2.0/24    2       100\n192.0.2.0/24    2 x     100",
        "Prefix        ASN Name\n192.0.2.0/24    2 x\n192.0.2.0/24    2",
        "prefix  asn peers\n192.0.2.0/24 2 3",
        "prefix        asn name\n192.0.2.0/24  AS000002 x",
        "prefix        asn rank\n192.0.2.0/24  AS000002 7",
        "prefix  asn peers\n192.0.2.0/24\t2\t3",
        "prefix asn  local pref\n192.0.2.0/24 2 100",
        "prefix        next-hop as\n192.0.2.0/24  10.0.0.1 2",
    ] {
        let imported = import_files(&[("topology", TOPOLOGY), ("destinations", table)], false);
        assert_eq!(list_rows(&imported.expect(table).files.destinations), ["192.0.2.0/24,AS2,customer,"], "{table}");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn an_abbreviated_name_of_another_column_is_no_origin() {
    let result = import_files(&[("topology", TOPOLOGY), ("destinations", "prefix,nh_as\n192.0.2.0/24,2")], false);
    assert!(result.is_err(), "known issue: an unlisted name is read as the origin");
}
