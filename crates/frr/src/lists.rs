//! The prefix, AS-path and community lists of one router.

use crate::inventory::Family;
use crate::regex::render_communities;
use indexmap::IndexMap;
use itertools::Itertools;
use metaroute_network::hash_text;
use metaroute_policy::{CommunityRange, PrefixList};

/// By name, which is a hash of the content: the lines that define the list.
#[derive(Default)]
pub(crate) struct Lists(IndexMap<String, String>);

impl Lists {
    fn define_list(&mut self, command: &str, entries: Vec<String>) -> String {
        let name = format!("LIST-{:016x}", hash_text(&format!("{command} {entries:?}")));
        let format_line = |(entry, sequence)| format!("{command} {name} seq {sequence} {entry}\n");
        self.0.entry(name.clone()).or_insert_with(|| entries.iter().zip(1..).map(format_line).collect());
        name
    }

    /// Returns the name of the list. It has the ranges of `family`, of which there must be some.
    pub(crate) fn define_prefixes(&mut self, list: &PrefixList, family: Family) -> String {
        let entries =
            list.ranges().iter().filter(|range| Family::from_address(range.prefix.addr()) == family).map(|range| {
                let length = range.prefix.prefix_len();
                let min = if range.min_length > length { format!(" ge {}", range.min_length) } else { String::new() };
                let max = if range.max_length > length { format!(" le {}", range.max_length) } else { String::new() };
                format!("permit {}{min}{max}", range.prefix)
            });
        self.define_list(&format!("{} prefix-list", family.get_keyword()), entries.unique().collect())
    }

    pub(crate) fn define_paths(&mut self, expressions: &[String]) -> String {
        self.define_list("bgp as-path access-list", expressions.iter().map(|text| format!("permit {text}")).collect())
    }

    /// Returns `large-` or nothing, which precedes `community` in FRR's commands, and the name of the list.
    pub(crate) fn define_communities(&mut self, ranges: &[CommunityRange]) -> (&'static str, String) {
        // FRR's standard lists read 0:0 as "any".
        let (kind, entries) = match ranges.iter().all(|range| range.is_single() && range.to_string() != "0:0") {
            true => ("standard", ranges.iter().map(ToString::to_string).collect_vec()),
            false => ("expanded", ranges.iter().flat_map(render_communities).collect()),
        };
        let (size, entries) =
            (get_size_prefix(&ranges[0]), entries.iter().map(|entry| format!("permit {entry}")).collect());
        (size, self.define_list(&format!("bgp {size}community-list {kind}"), entries))
    }

    pub(crate) fn render(&self) -> String {
        self.0.values().map(String::as_str).collect()
    }
}

pub(crate) fn get_size_prefix(range: &CommunityRange) -> &'static str {
    if range.fields().len() == 3 { "large-" } else { "" }
}
