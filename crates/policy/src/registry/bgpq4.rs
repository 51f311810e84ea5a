//! The prefix lists that `bgpq4 -j` writes.

use std::fmt;

use ipnet::IpNet;
use itertools::Itertools;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

use super::scan::{skip_text, split_number};
use super::{Entries, build_range, parse_json};
use crate::syntax::split_prefix_with;
use crate::{PrefixRange, poll_cancellation};

const EMPTY_LIST_MESSAGE: &str = "the list has no prefix, as when bgpq4 does not find the AS-set; \
    if it is meant to be empty, write `[]` in the policy";

#[derive(Deserialize, PartialEq)]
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
    let lists = match parse_usual_list(text) {
        Some(list) => vec![list],
        None => parse_json::<Lists>(text, "a bgpq4 prefix list")?.0,
    };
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
    let items = entries.iter().enumerate().map(|(index, entry)| {
        convert_entry(entry).map_err(|message| match find_entry_line(text, entries.len() - 1 - index) {
            Some(line) => format!("line {line}: {message}"),
            None => message,
        })
    });
    Ok((name.clone(), Entries { items: items.try_collect()?, defect }))
}

/// Returns the line of the entry that `later_count` entries follow. Each entry has one member `prefix`.
fn find_entry_line(text: &str, later_count: usize) -> Option<usize> {
    let (offset, _) = text.rmatch_indices("\"prefix\"").nth(later_count)?;
    Some(text[..offset].matches('\n').count() + 1)
}

/// Reads one list with the members of each entry in the order in which `bgpq4` writes them.
fn parse_usual_list(text: &str) -> Option<(String, Vec<Entry>)> {
    let rest = skip_tokens(text.as_bytes(), ["{", "\""])?;
    let (name, rest) = rest.split_at(rest.iter().position(|byte| matches!(byte, ..b' ' | b'"' | b'\\'))?);
    let (mut rest, mut entries) = (skip_tokens(skip_text(rest, "\"")?, [":", "["])?, Vec::new());
    loop {
        poll_cancellation();
        let (entry, after) = split_entry(rest)?;
        entries.push(entry);
        let Some(next) = skip_tokens(after, [","]) else {
            return skip_tokens(after, ["]", "}", ""])?
                .is_empty()
                .then_some((str::from_utf8(name).ok()?.to_owned(), entries));
        };
        rest = next;
    }
}

#[inline]
fn split_entry(bytes: &[u8]) -> Option<(Entry, &[u8])> {
    let rest = skip_tokens(bytes, ["{", "\"prefix\"", ":", "\""])?;
    let (prefix, rest) = split_prefix_with(rest, |rest| rest.strip_prefix(b"\\/").or(rest.strip_prefix(b"/")))?;
    let rest = skip_tokens(skip_text(rest, "\"")?, [",", "\"exact\"", ":"])?;
    if let Some(rest) = skip_tokens(rest, ["true", "}"]) {
        return Some((Entry { prefix, exact: true, greater_equal: None, less_equal: None }, rest));
    }
    let mut rest = skip_tokens(rest, ["false"])?;
    let [greater_equal, less_equal] = ["\"greater-equal\"", "\"less-equal\""].map(|name| {
        let (length, after) = split_number(skip_tokens(rest, [",", name, ":", ""])?)?;
        rest = after;
        Some(length)
    });
    Some((Entry { prefix, exact: false, greater_equal, less_equal }, skip_tokens(rest, ["}"])?))
}

/// Skips each of `tokens`, and the white space before it.
#[inline(always)]
fn skip_tokens<'a, const COUNT: usize>(mut bytes: &'a [u8], tokens: [&str; COUNT]) -> Option<&'a [u8]> {
    for token in tokens {
        while let [b' ' | b'\n' | b'\t', rest @ ..] = bytes {
            bytes = rest;
        }
        bytes = skip_text(bytes, token)?;
    }
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usual_list_agrees_with_the_general_reader_after_any_change_of_one_byte() {
        let original = r#"{ "NN": [ { "prefix": "10.0.0.0\/8", "exact": true }, {"prefix":"2001:db8::/32","exact":false,"less-equal":48},
            { "prefix": "192.0.2.0\/24", "exact": false, "greater-equal": 25, "less-equal": 26 } ] } "#;
        assert_eq!(parse_usual_list(original).unwrap().1.len(), 3);
        for text in crate::registry::list_mutations(original) {
            if let Some(list) = parse_usual_list(&text) {
                assert!(parse_json(&text, "").is_ok_and(|Lists(lists)| lists == [list]), "{text}");
            }
        }
    }
}
