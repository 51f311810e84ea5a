//! Prefix lists as BIRD prefix sets, each of which holds one IP version.

use itertools::Itertools;
use metaroute_policy::{PrefixList, PrefixListId, PrefixRange};

fn split_by_version(list: &PrefixList) -> impl Iterator<Item = (u8, &[PrefixRange])> {
    let get_version = |range: &PrefixRange| if range.prefix.addr().is_ipv4() { 4 } else { 6 };
    let chunks = list.ranges().chunk_by(move |first, second| get_version(first) == get_version(second));
    chunks.map(move |ranges| (get_version(&ranges[0]), ranges))
}

/// Returns the definitions of the sets of a list.
pub(crate) fn render_prefix_sets((id, list): (PrefixListId, &PrefixList)) -> impl Iterator<Item = String> {
    split_by_version(list).map(move |(version, ranges)| {
        let patterns = ranges
            .iter()
            .map(|PrefixRange { prefix, min_length, max_length }| format!("{prefix}{{{min_length},{max_length}}}"));
        format!("# {:?}\ndefine LIST{id}_IP{version} = [\n  {}\n];", list.name, patterns.format(",\n  "))
    })
}

/// Returns expressions of which one holds if the route's prefix is in `list`.
pub(crate) fn render_prefix_tests(id: PrefixListId, list: &PrefixList) -> impl Iterator<Item = String> {
    split_by_version(list).map(move |(version, _)| format!("net.type = NET_IP{version} && net ~ LIST{id}_IP{version}"))
}
