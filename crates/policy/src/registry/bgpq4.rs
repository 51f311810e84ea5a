//! The prefix lists that `bgpq4 -j` writes.

use std::collections::BTreeMap;

use ipnet::IpNet;
use itertools::Itertools;
use serde::Deserialize;

use super::{build_range, parse_json};
use crate::PrefixRange;

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
struct Entry {
    prefix: IpNet,
    exact: bool,
    greater_equal: Option<u8>,
    less_equal: Option<u8>,
}

pub(crate) fn parse_prefix_list(text: &str) -> Result<Vec<PrefixRange>, String> {
    let lists: BTreeMap<String, Vec<Entry>> = parse_json(text, "a bgpq4 prefix list")?;
    let entries =
        lists.values().exactly_one().map_err(|_| format!("expected one prefix list, found {}", lists.len()))?;
    let convert_entry =
        |&Entry { prefix, exact, greater_equal, less_equal }: &Entry| match (exact, greater_equal.or(less_equal)) {
            (true, None) => build_range(prefix, prefix.prefix_len(), prefix.prefix_len()),
            (false, Some(_)) => build_range(
                prefix,
                greater_equal.unwrap_or(prefix.prefix_len()),
                less_equal.unwrap_or(prefix.max_prefix_len()),
            ),
            _ => Err(format!("the prefix {prefix} must either be `exact` or have a length range")),
        };
    entries.iter().map(convert_entry).collect()
}
