//! Prefix-list syntax, and the index against a linear scan.

use std::net::{Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
use itertools::Itertools;
use metaroute_policy::{Fact, PrefixIndex, PrefixList, PrefixRange, Signatures, Sources, compile};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::support::{build_filter, compile_text};

#[test]
fn length_ranges_select_prefixes() {
    let probes = ["10.0.0.0/7", "10.0.0.0/8", "10.1.0.0/16", "10.1.1.0/24", "10.1.1.1/32", "a00::/8"];
    for (item, expected) in [
        ("10.0.0.0/8", 1..5),
        ("10.0.0.0/8 exact", 1..2),
        ("10.0.0.0/8 orlonger", 1..5),
        ("[10.0.0.0/8, 10.1.0.0/16] exact", 1..3),
        ("[10.0.0.0/8] orlonger", 1..5),
        ("[10.0.0.0/8 le 24] exact", 1..4),
        ("[10.1.0.0/16 orlonger, 10.0.0.0/8] exact", 1..5),
        ("[[10.0.0.0/8] exact] orlonger", 1..2),
        ("10.1.0.0/16, 10.0.0.0/8 exact", 1..5),
        ("10.0.0.0/8 ge 16 le 24", 2..4),
        ("10.0.0.0/8 le 16", 1..3),
        ("10.0.0.0/8 ge 25", 4..5),
        ("10.1.1.1/32", 4..5),
        ("0.0.0.0/0", 0..5),
        ("::/0", 5..6),
    ] {
        let list = &compile_text(&build_filter("", &format!("deny prefix in [{item}]"))).program.prefix_lists[0];
        let contained = probes.into_iter().filter(|probe| list.contains(&probe.parse().unwrap())).collect_vec();
        assert_eq!(contained, probes[expected], "{item}");
    }
}

#[test]
fn equal_lists_are_stored_once() {
    let program = compile_text(&build_filter(
        "let own = [10.0.0.0/8]",
        &"deny prefix in own or prefix in [10.0.0.0/8] ".repeat(3),
    ))
    .program;
    assert_eq!(program.prefix_lists.len(), 1);
}

/// Short prefixes, so that they often nest or repeat.
fn generate_prefix() -> impl Strategy<Value = IpNet> {
    (any::<bool>(), any::<u8>(), 0..7u8).prop_map(|(is_ipv4, byte, length)| {
        let address =
            if is_ipv4 { Ipv4Addr::new(byte, 0, 0, 0).into() } else { Ipv6Addr::from(u128::from(byte) << 120).into() };
        IpNet::new(address, length).unwrap().trunc()
    })
}

fn generate_range() -> impl Strategy<Value = PrefixRange> {
    (generate_prefix(), 0..3u8, 0..5u8).prop_map(|(prefix, offset, width)| {
        let min_length = prefix.prefix_len() + offset;
        PrefixRange { prefix, min_length, max_length: min_length + width }
    })
}

proptest! {
    #[test]
    fn prefix_syntax_agrees_with_the_library(text in r"([0-2]?[0-9]{1,2}\.){3}(0{0,4}|256)/(0?(24|32)|33|)|([09aF]{1,5}:){1,8}:?/(0?128|127|129|)") {
        let expected = text.parse::<IpNet>().ok().filter(|prefix| *prefix == prefix.trunc());
        let policy = compile(&Sources::from_text("test.mr", build_filter("", &format!("deny prefix in [{text}]"))));
        prop_assert_eq!(policy.ok().map(|policy| policy.program.prefix_lists[0].ranges()[0].prefix), expected);
    }

    #[test]
    fn signatures_agree_with_a_linear_scan(vrps in vec((0..4u32, generate_prefix(), 0..4u8), 1..300), ranges in vec(generate_range(), 0..20), probes in vec(generate_prefix(), 1..12)) {
        let vrps = vrps.iter().map(|&(asn, prefix, width)| (asn, PrefixRange { prefix, min_length: prefix.prefix_len(), max_length: prefix.prefix_len() + width })).collect_vec();
        let (table, list) = (PrefixList::from_vrps(String::new(), vrps.clone()), PrefixList::new(String::new(), ranges.clone()));
        let (signatures, edited) = (Signatures::new([&table, &list], &probes), PrefixList::from_vrps(String::new(), vrps[1..].to_vec()));
        for (index, probe) in probes.iter().enumerate() {
            let covering = vrps.iter().filter(|(_, range)| range.prefix.contains(probe));
            let origins = covering.flat_map(|&(asn, range)| [None, (asn != 0 && range.contains(probe)).then_some(asn)]);
            let listed = ranges.iter().filter(|range| range.contains(probe)).map(|_| Fact { list: list.key(), origin: None });
            let expected = origins.map(|origin| Fact { list: table.key(), origin }).chain(listed).sorted().dedup().collect_vec();
            prop_assert_eq!(&**signatures.get_signature(index), &expected);
            prop_assert!(table.list_origins(probe).sorted().dedup().eq(expected.iter().filter_map(|fact| fact.origin)));
            let is_changed = vrps[0].1.prefix.contains(probe) && !vrps[1..].contains(&vrps[0]);
            prop_assert_eq!(table.find_difference(&edited).contains(probe), is_changed);
        }
    }

    #[test]
    fn index_agrees_with_a_linear_scan(ranges in vec(vec(generate_range(), 0..12), 0..6), probes in vec(generate_prefix(), 50)) {
        let lists = ranges.iter().map(|ranges| PrefixList::new(String::new(), ranges.clone())).collect_vec();
        let index = PrefixIndex::new(&lists);
        for probe in &probes {
            let is_match = |range: &PrefixRange| range.prefix.contains(probe) && (range.min_length..=range.max_length).contains(&probe.prefix_len());
            let expected = ranges.iter().positions(|ranges| ranges.iter().any(is_match)).collect_vec();
            prop_assert_eq!(&index.find_lists(probe), &expected);
            prop_assert_eq!(lists.iter().positions(|list| list.contains(probe)).collect_vec(), expected);
        }
    }
}
