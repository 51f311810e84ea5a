//! The prefix lists that one router's filters use, as BIRD prefix sets, each of which holds one IP version.

use itertools::Itertools;
use metaroute_network::hash_text;
use metaroute_policy::{PrefixList, PrefixRange};
use std::collections::HashMap;

pub(crate) struct PrefixSets<'a> {
    scope: &'a str,
    tests: HashMap<PrefixList, Vec<String>>,
    pub(crate) definitions: Vec<String>,
}

impl<'a> PrefixSets<'a> {
    pub(crate) fn new(scope: &'a str) -> Self {
        Self { scope, tests: HashMap::new(), definitions: Vec::new() }
    }

    /// Adds `set`, and returns expressions of which one holds if the route's prefix is in it.
    pub(crate) fn render_tests(&mut self, set: &PrefixList) -> Vec<String> {
        let (scope, index) = (self.scope, self.tests.len());
        let define_set = |(version, ranges): (u8, &[PrefixRange])| {
            let patterns =
                ranges.iter().map(|range| format!("{}{{{},{}}}", range.prefix, range.min_length, range.max_length));
            let (name, literal) = (format!("{scope}_LIST{index}_IP{version}"), render_set(patterns));
            self.definitions.push(format!("define {name} = {literal};"));
            render_set_test(version, &name, &literal)
        };
        self.tests.entry(set.clone()).or_insert_with(|| split_by_version(set).map(define_set).collect()).clone()
    }
}

pub(crate) fn render_set(patterns: impl Iterator<Item: std::fmt::Display>) -> String {
    format!("[\n  {}\n]", patterns.format(",\n  "))
}

/// Returns the test whether the route's prefix is in `set`, whose value is `literal`.
///
/// BIRD filters existing routes again only if it finds a changed filter, and its comparison of two prefix sets misses
/// some edits. So every test has a term that always holds, and whose constant is a hash of the set.
pub(crate) fn render_set_test(version: u8, set: &str, literal: &str) -> String {
    format!("net.type = NET_IP{version} && net ~ {set} && net.len < {}", hash_text(literal) as u32 | 1 << 31)
}

fn split_by_version(set: &PrefixList) -> impl Iterator<Item = (u8, &[PrefixRange])> {
    let get_version = |range: &PrefixRange| if range.prefix.addr().is_ipv4() { 4 } else { 6 };
    let chunks = set.ranges().chunk_by(move |first, second| get_version(first) == get_version(second));
    chunks.map(move |ranges| (get_version(&ranges[0]), ranges))
}
