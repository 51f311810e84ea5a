//! Selectors of destinations.

use crate::prefix_tree::PrefixTree;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::{DestinationId, Network, parse_prefix};
use metaroute_policy::{PrefixList, PrefixRange};
use serde::{Deserialize, Serialize};
use std::{fmt, iter::Peekable, net::IpAddr, str::FromStr};

/// Addresses and the items of a prefix list, sorted and distinct.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PrefixSelector(Vec<PrefixItem>);

/// An address, or an item of a prefix list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PrefixItem {
    /// The destinations within `prefix` whose length is in `min_length..=max_length`.
    Range { prefix: IpNet, min_length: u8, max_length: u8 },
    /// The longest destination that contains the address.
    Address(IpAddr),
}

impl FromStr for PrefixSelector {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut words = text.split([' ', ',']).filter(|word| !word.is_empty()).peekable();
        let mut items = Vec::new();
        while let Some(word) = words.next() {
            items.push(word.parse().map(PrefixItem::Address).or_else(|_| parse_range(word, &mut words))?);
        }
        if items.is_empty() {
            return Err("expected prefixes or addresses, such as `10.0.0.0/8, 0.0.0.0/0 exact, 2001:db8::1`".into());
        }
        Ok(items.into_iter().collect())
    }
}

impl FromIterator<PrefixItem> for PrefixSelector {
    fn from_iter<T: IntoIterator<Item = PrefixItem>>(items: T) -> Self {
        Self(items.into_iter().sorted_unstable().dedup().collect())
    }
}

impl FromStr for PrefixItem {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let items = text.parse::<PrefixSelector>()?.0.into_iter();
        items.exactly_one().map_err(|_| format!("expected one prefix or address, found `{text}`"))
    }
}

impl fmt::Display for PrefixItem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Address(address) => address.fmt(formatter),
            Self::Range { prefix, min_length, max_length } => match (prefix.prefix_len(), prefix.max_prefix_len()) {
                lengths if lengths == (min_length, max_length) => prefix.fmt(formatter),
                (length, _) if length == max_length => write!(formatter, "{prefix} exact"),
                _ => write!(formatter, "{prefix} ge {min_length} le {max_length}"),
            },
        }
    }
}

/// Parses `text` as a prefix, then `exact`, `orlonger` or `[ge LENGTH] [le LENGTH]` from `words`.
fn parse_range<'a>(text: &str, words: &mut Peekable<impl Iterator<Item = &'a str>>) -> Result<PrefixItem, String> {
    let prefix = parse_prefix(text).map_err(|error| error.to_string())?;
    let (shortest, longest) = (prefix.prefix_len(), prefix.max_prefix_len());
    let (mut min_length, mut max_length) = (shortest, longest);
    if words.next_if(|word| word.eq_ignore_ascii_case("exact")).is_some() {
        max_length = shortest;
    } else if words.next_if(|word| word.eq_ignore_ascii_case("orlonger")).is_none() {
        for (keyword, length) in [("ge", &mut min_length), ("le", &mut max_length)] {
            if words.next_if(|word| word.eq_ignore_ascii_case(keyword)).is_some() {
                let parsed = words.next().and_then(|word| word.parse().ok());
                *length = parsed.ok_or_else(|| format!("expected a prefix length after `{text} {keyword}`"))?;
            }
        }
    }
    match [shortest, min_length, max_length, longest].is_sorted() {
        true => Ok(PrefixItem::Range { prefix, min_length, max_length }),
        false => Err(format!("invalid lengths for `{text}`: expected {shortest} <= ge <= le <= {longest}")),
    }
}

impl PrefixItem {
    pub fn get_prefix(self) -> IpNet {
        match self {
            Self::Range { prefix, .. } => prefix,
            Self::Address(address) => address.into(),
        }
    }

    /// Returns the prefix of a range that includes that prefix itself.
    pub fn get_block(self) -> Option<IpNet> {
        let Self::Range { prefix, min_length, .. } = self else { return None };
        (min_length == prefix.prefix_len()).then_some(prefix)
    }

    /// Returns the message for an item that selects no destination.
    pub fn describe_mismatch(self) -> String {
        match self {
            Self::Address(address) => format!("no destination contains {address}"),
            Self::Range { prefix, max_length, .. } if max_length == prefix.prefix_len() => {
                format!("no destination is equal to {prefix}")
            }
            Self::Range { prefix, min_length, max_length } => {
                match (min_length, max_length) == (prefix.prefix_len(), prefix.max_prefix_len()) {
                    true => format!("no destination is equal to {prefix} or more specific"),
                    false => format!("no destination within {prefix} has a length from {min_length} to {max_length}"),
                }
            }
        }
    }

    fn resolve_range(self, network: &Network) -> Option<PrefixRange> {
        Some(match self {
            Self::Range { prefix, min_length, max_length } => PrefixRange { prefix, min_length, max_length },
            Self::Address(address) => {
                let prefix = network.get_prefix(network.find_matching_destinations(address).next()?);
                PrefixRange { prefix, min_length: prefix.prefix_len(), max_length: prefix.prefix_len() }
            }
        })
    }
}

impl PrefixSelector {
    pub fn list_ranges(&self, network: &Network) -> impl Iterator<Item = PrefixRange> {
        self.0.iter().filter_map(|item| item.resolve_range(network))
    }

    /// As [`Self::resolve_list`], but an address selects only the longest of its matches in `networks`.
    pub fn resolve_in_versions(&self, networks: &[&Network]) -> PrefixList {
        let ranges = self.0.iter().filter_map(|item| {
            networks.iter().filter_map(|network| item.resolve_range(network)).max_by_key(|range| range.min_length)
        });
        PrefixList::new(String::new(), ranges.collect())
    }

    /// Returns a list that contains the selected destinations of `network`.
    pub fn resolve_list(&self, network: &Network) -> PrefixList {
        self.resolve_in_versions(&[network])
    }

    /// Returns the addresses and a list of the other items, unless there is no address.
    pub fn split_addresses(&self, network: &Network) -> Option<(Vec<IpAddr>, PrefixList)> {
        let (addresses, ranges): (Vec<_>, _) = self.0.iter().partition_map(|&item| match item {
            PrefixItem::Address(address) => itertools::Either::Left(address),
            range => itertools::Either::Right(range),
        });
        (!addresses.is_empty()).then(|| (addresses, Self(ranges).resolve_list(network)))
    }

    /// Returns the items that select no destination, sorted. `tree` is that of `network`.
    pub fn list_unmatched_items(&self, network: &Network, tree: &PrefixTree) -> Vec<PrefixItem> {
        let has_match = |range| tree.list_range(range).next().is_some();
        self.0.iter().copied().filter(|item| !item.resolve_range(network).is_some_and(has_match)).collect()
    }

    /// Returns the blocks that are no destination, and have packets that follow a destination outside their item's range.
    pub fn list_incomplete_blocks(&self, network: &Network, tree: &PrefixTree) -> Vec<IpNet> {
        let find_block = |item: &PrefixItem| {
            let block = item.get_block().filter(|block| network.find_destination(block).is_none())?;
            let lengths = block.prefix_len()..=item.resolve_range(network)?.max_length;
            let is_unmatched = |index: usize| !lengths.contains(&network.prefixes()[index].prefix_len());
            tree.list_forwarding_prefixes(block).into_iter().any(is_unmatched).then_some(block)
        };
        self.0.iter().filter_map(find_block).collect()
    }
}

/// Returns a list of the prefixes that are equal to one of `blocks` or more specific.
fn build_block_list(blocks: &[IpNet]) -> PrefixList {
    let build_range = |block: &IpNet| PrefixRange {
        prefix: block.trunc(),
        min_length: block.prefix_len(),
        max_length: block.max_prefix_len(),
    };
    PrefixList::new(String::new(), blocks.iter().map(build_range).collect())
}

/// Returns the destinations that are equal to one of `blocks` or more specific, or all if `blocks` is empty.
pub fn list_destinations_within(network: &Network, blocks: &[IpNet]) -> impl Iterator<Item = DestinationId> {
    let list = build_block_list(blocks);
    let destinations = network.list_destinations();
    destinations.filter(move |&destination| blocks.is_empty() || list.contains(&network.get_prefix(destination)))
}
