//! The prefix lists that `bgpq4 -j` writes.

use std::fmt;

use ipnet::IpNet;
use itertools::Itertools;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

use super::{Entries, build_range, parse_json};
use crate::PrefixRange;

const EMPTY_LIST_MESSAGE: &str = "the list has no prefix, as when bgpq4 does not find the AS-set; \
    if it is meant to be empty, write `[]` in the policy";

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
struct Entry {
    #[serde(deserialize_with = "super::deserialize_prefix")]
    prefix: IpNet,
    exact: bool,
    greater_equal: Option<u8>,
    less_equal: Option<u8>,
}

/// The name and entries of each list. A map would drop all but one of the lists that share a name.
#[derive(Default)]
struct Lists(Vec<(String, Vec<Entry>)>);

impl<'de> Deserialize<'de> for Lists {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Lists {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a map of prefix lists")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(list) = map.next_entry()? {
            self.0.push(list);
        }
        Ok(self)
    }
}

pub(crate) fn parse_prefix_list(text: &str) -> Result<Entries<PrefixRange>, String> {
    Ok(parse_named_list(text)?.1)
}

pub(super) fn parse_named_list(text: &str) -> Result<(String, Entries<PrefixRange>), String> {
    let Lists(lists) = parse_json(text, "a bgpq4 prefix list")?;
    let describe_count = || format!("expected one prefix list, found {}", lists.len());
    let has_one_name = lists.iter().map(|(name, _)| name).all_equal();
    let (name, entries) = lists.last().filter(|_| has_one_name).ok_or_else(describe_count)?;
    let defect =
        (lists.len() > 1).then(describe_count).or_else(|| entries.is_empty().then(|| EMPTY_LIST_MESSAGE.to_owned()));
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
    Ok((name.clone(), Entries { items: entries.iter().map(convert_entry).try_collect()?, defect }))
}
