//! Record types and path attributes of MRT table dumps.

use crate::support::{import_files, list_rows};

fn create_record(record_type: u8, subtype: u8, parts: &[&[u8]]) -> Vec<u8> {
    let body = parts.concat();
    [&[0, 0, 0, 1, 0, record_type, 0, subtype, 0, 0, 0, body.len() as u8], &body[..]].concat()
}

/// Returns a TABLE_DUMP_V2 record with one route.
fn create_rib(subtype: u8, nlri: &[u8], attributes: &[u8]) -> Vec<u8> {
    create_record(13, subtype, &[&[0; 4], nlri, &[0, 1, 0, 0, 0, 0, 0, 1, 0, attributes.len() as u8], attributes])
}

#[test]
fn unicast_routes_are_read_and_the_others_listed() {
    let path = [0x40, 2, 6, 2, 1, 0, 0, 0, 1];
    // AS_PATH is 23456, and AS4_PATH is 65536.
    let paths = [0x40, 2, 4, 2, 1, 0x5b, 0xa0, 0xc0, 17, 6, 2, 1, 0, 1, 0, 0];
    let records = [
        create_rib(2, &[8, 1], &path),
        create_rib(3, &[8, 2], &path),
        create_rib(6, &[0, 1, 128, 8, 3], &path),
        create_rib(6, &[0, 1, 1, 8, 4], &path),
        create_rib(2, &[8, 5], &[0x40, 2, 0]),
        create_record(12, 1, &[&[0; 4], &[6, 0, 0, 0, 8, 1], &[0; 10], &[0, 16], &paths]),
    ];
    let imported =
        import_files(&[("topology", b"1|65536|0".to_vec()), ("destinations", records.concat())], false).unwrap();
    let expected = ["1.0.0.0/8,AS1,customer,", "4.0.0.0/8,AS1,customer,", "6.0.0.0/8,AS65536,customer,"];
    assert_eq!(list_rows(&imported.files.destinations), expected);
    for subject in ["MRT record 2", "MRT record 3", "route to 5.0.0.0/8"] {
        assert!(imported.assumptions.format_csv().contains(&format!("{subject},omitted")), "{subject}");
    }
}

#[test]
fn as4_path_is_ignored_after_an_aggregation_by_a_two_byte_as() {
    // AS_PATH is 1. AS4_PATH and AS4_AGGREGATOR are 65536.
    let paths = [0x40, 2, 4, 2, 1, 0, 1, 0xc0, 17, 6, 2, 1, 0, 1, 0, 0, 0xc0, 18, 8, 0, 1, 0, 0, 1, 1, 1, 1];
    for ([high, low], expected) in [([0, 1], "AS1"), ([0x5b, 0xa0], "AS65536")] {
        let aggregator = [0xc0, 7, 6, high, low, 1, 1, 1, 1];
        let record = create_record(12, 1, &[&[0; 4], &[6, 0, 0, 0, 8, 1], &[0; 10], &[0, 36], &paths, &aggregator]);
        let imported = import_files(&[("topology", b"1|65536|0".to_vec()), ("destinations", record)], false).unwrap();
        assert_eq!(list_rows(&imported.files.destinations), [format!("6.0.0.0/8,{expected},customer,")]);
    }
}
