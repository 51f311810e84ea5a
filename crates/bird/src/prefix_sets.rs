//! The prefix lists that one router's filters use, as BIRD prefix sets, each of which holds one IP version.

use indexmap::IndexSet;
use itertools::Itertools;
use metaroute_policy::PrefixRange;
use metaroute_policy::ir::{PrefixSet, Shared};

pub(crate) struct PrefixSets<'a> {
    scope: &'a str,
    sets: IndexSet<Shared<PrefixSet>>,
}

impl<'a> PrefixSets<'a> {
    pub(crate) fn new(scope: &'a str) -> Self {
        Self { scope, sets: IndexSet::new() }
    }

    /// Adds `set`, and returns expressions of which one holds if the route's prefix is in it.
    pub(crate) fn render_tests(&mut self, set: &Shared<PrefixSet>) -> Vec<String> {
        let (scope, (index, _)) = (self.scope, self.sets.insert_full(set.clone()));
        let render_test = |(version, _)| format!("net.type = NET_IP{version} && net ~ {scope}_LIST{index}_IP{version}");
        split_by_version(set).map(render_test).collect()
    }

    pub(crate) fn render_definitions(&self) -> impl Iterator<Item = String> {
        self.sets.iter().enumerate().flat_map(move |(index, set)| {
            split_by_version(set).map(move |(version, ranges)| {
                let patterns =
                    ranges.iter().map(|range| format!("{}{{{},{}}}", range.prefix, range.min_length, range.max_length));
                format!("define {}_LIST{index}_IP{version} = [\n  {}\n];", self.scope, patterns.format(",\n  "))
            })
        })
    }
}

fn split_by_version(set: &PrefixSet) -> impl Iterator<Item = (u8, &[PrefixRange])> {
    let get_version = |range: &PrefixRange| if range.prefix.addr().is_ipv4() { 4 } else { 6 };
    let chunks = set.list.ranges().chunk_by(move |first, second| get_version(first) == get_version(second));
    chunks.map(move |ranges| (get_version(&ranges[0]), ranges))
}
