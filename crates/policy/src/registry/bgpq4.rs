//! The prefix lists that `bgpq4 -j` writes.

use std::fmt;
use std::sync::Arc;

use ipnet::IpNet;
use itertools::Itertools;
use rayon::prelude::*;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

use super::refresh::{ParsedExport, Position, list_changed_rows};
use super::scan::{skip_text, split_number};
use super::{Entries, build_range, parse_json};
use crate::syntax::split_prefix_with;
use crate::{PrefixList, PrefixRange, SourceText, TextChunk, poll_cancellation};

const FORMAT_NAME: &str = "bgpq4";
/// A shorter list is parsed as a whole.
const MIN_PART_COUNT: usize = 4;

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

impl Entry {
    fn to_range(&self) -> Result<PrefixRange, String> {
        let Self { prefix, exact, greater_equal, less_equal } = *self;
        match (exact, greater_equal.or(less_equal)) {
            (true, None) => build_range(prefix, prefix.prefix_len(), prefix.prefix_len()),
            (false, Some(_)) => build_range(
                prefix,
                greater_equal.unwrap_or(prefix.prefix_len()),
                less_equal.unwrap_or(prefix.max_prefix_len()),
            ),
            _ => Err(format!("the prefix {prefix} must either be `exact` or have a length range")),
        }
    }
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
    let lists = match parse_usual_part(text, [true; 2]) {
        Some(list) => vec![list],
        None => parse_json::<Lists>(text, "a bgpq4 prefix list")?.0,
    };
    let describe_count = || format!("expected one prefix list, found {}", lists.len());
    let has_one_name = lists.iter().map(|(name, _)| name).all_equal();
    let (name, entries) = lists.last().filter(|_| has_one_name).ok_or_else(describe_count)?;
    let defect =
        (lists.len() > 1).then(describe_count).or_else(|| entries.is_empty().then(|| EMPTY_LIST_MESSAGE.to_owned()));
    let items = entries.iter().enumerate().map(|(index, entry)| {
        entry.to_range().map_err(|message| match find_entry_line(text, entries.len() - 1 - index) {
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

/// Returns the list of a large `text` in the usual form, and its first prefix. Fails if it has an entry twice. After a refresh,
/// this reads only the parts that have changed.
pub(crate) fn parse_large_list(path: &str, text: &SourceText) -> Option<(Arc<ParsedExport>, IpNet)> {
    let first_prefix = find_first_prefix(text).filter(|_| text.chunks().len() >= MIN_PART_COUNT)?;
    let refresh_list = |base: Arc<ParsedExport>| {
        let texts = [&base.text, text].map(|text| {
            let get_id = |index: usize| text.chunks().get(index).map(TextChunk::id);
            (0..text.chunks().len()).map(move |index| ((index == 0, get_id(index), get_id(index + 1)), (text, index)))
        });
        base.list.replace_ranges(list_changed_rows(texts, |(text, index)| parse_part(text, index))?)
    };
    let list = ParsedExport::list_bases(FORMAT_NAME, path, text).find_map(refresh_list).or_else(|| {
        let ranges =
            (0..text.chunks().len()).map(|index| parse_part(text, index)).collect::<Option<Vec<_>>>()?.concat();
        let entry_count = ranges.len();
        Some(PrefixList::new(String::new(), ranges)).filter(|list| list.ranges().len() == entry_count)
    })?;
    Some((ParsedExport { list, text: text.clone() }.register(FORMAT_NAME, path), first_prefix))
}

/// Fails as [`parse_prefix_list`] does. It uses the current thread pool.
pub(crate) fn validate_prefix_list(text: &SourceText) -> Result<(), String> {
    let part_count = text.chunks().len();
    let is_usual = part_count > 0 && (0..part_count).into_par_iter().all(|index| parse_part(text, index).is_some());
    if is_usual { Ok(()) } else { parse_prefix_list(text).map(drop) }
}

/// Returns `None` unless `text` starts as a list in the usual form does.
pub(crate) fn find_first_prefix(text: &SourceText) -> Option<IpNet> {
    Some(split_entry(split_header(text.chunks().first()?.as_bytes())?.1)?.0.prefix)
}

/// Parses the entries from the first `}` of the chunk `index` to that of the next chunk, or from the start or to the end.
fn parse_part(text: &SourceText, index: usize) -> Option<Vec<PrefixRange>> {
    let find_bound = |index: usize| match text.chunks().get(index) {
        Some(chunk) if index > 0 => Some(text.get_chunk_offset(index) + chunk.find('}')? + 1),
        _ => Some(text.get_chunk_offset(index)),
    };
    let part = text.get_range(find_bound(index)?..find_bound(index + 1)?);
    let (_, entries) = parse_usual_part(&part, [index == 0, index + 1 == text.chunks().len()])?;
    entries.iter().map(|entry| entry.to_range().ok()).collect()
}

/// Reads a part of one list with the members of each entry in the order in which `bgpq4` writes them. Only the first part has the
/// name, and the others start after an entry.
fn parse_usual_part(text: &str, [is_first, is_last]: Position) -> Option<(String, Vec<Entry>)> {
    let (mut name, mut rest, mut entries) = ("", text.as_bytes(), Vec::new());
    if is_first {
        (name, rest) = split_header(rest)?;
    }
    while let Some(next) = if is_first && entries.is_empty() { Some(rest) } else { skip_tokens(rest, [","]) } {
        poll_cancellation();
        let (entry, after) = split_entry(next)?;
        entries.push(entry);
        rest = after;
    }
    (if is_last { skip_tokens(rest, ["]", "}", ""])? } else { rest }).is_empty().then(|| (name.to_owned(), entries))
}

/// Returns the name of the list, and what follows its `[`.
fn split_header(bytes: &[u8]) -> Option<(&str, &[u8])> {
    let rest = skip_tokens(bytes, ["{", "\""])?;
    let (name, rest) = rest.split_at(rest.iter().position(|byte| matches!(byte, ..b' ' | b'"' | b'\\'))?);
    Some((str::from_utf8(name).ok()?, skip_tokens(skip_text(rest, "\"")?, [":", "["])?))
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
    fn list_from_changed_parts_equals_that_of_the_general_reader() {
        let format_entry = |index: usize| {
            let prefix = format!("\"prefix\": \"10.{}.{}.0\\/24\"", index % 199, index % 256);
            match index % 3 {
                0 => format!("{{ {prefix}, \"exact\": true }}"),
                _ => format!("{{ {prefix}, \"exact\": false,\n \"less-equal\": 26 }}"),
            }
        };
        let entries: Vec<_> = (0..20_000).map(format_entry).collect();
        let parse_list = |entries: &[String]| {
            let text = SourceText::from(format!("{{ \"NN\": [\n{}\n] }}\n", entries.join(",\n")));
            let (result, general) = (parse_large_list("changed.json", &text), parse_prefix_list(&text));
            assert_eq!(validate_prefix_list(&text).err().as_ref(), general.as_ref().err());
            let expected = general.ok().map(|list| (list.items[0].prefix, PrefixList::new(String::new(), list.items)));
            let expected = expected.filter(|(_, list)| list.ranges().len() == entries.len());
            assert!(result.as_ref().map(|(export, first)| (*first, export.list.clone())) == expected);
            result
        };
        let _base = parse_list(&entries).unwrap();
        for (start, removed_count) in itertools::iproduct!([0, 12_345, 19_998], 0..3) {
            let invalid = format_entry(1).replace(".0\\", ".1\\");
            let additions = [vec![], vec![30_000], vec![30_000; 2], vec![5], vec![start; 2]];
            let additions = additions.map(|indexes| indexes.into_iter().map(format_entry).collect());
            for added in additions.into_iter().chain([vec![invalid], vec![String::new()]]) {
                parse_list(&[&entries[..start], &added, &entries[start + removed_count..]].concat());
            }
        }
    }

    #[test]
    fn usual_list_agrees_with_the_general_reader_after_any_change_of_one_byte() {
        let original = r#"{ "NN": [ { "prefix": "10.0.0.0\/8", "exact": true }, {"prefix":"2001:db8::/32","exact":false,"less-equal":48},
            { "prefix": "192.0.2.0\/24", "exact": false, "greater-equal": 25, "less-equal": 26 } ] } "#;
        assert_eq!(parse_usual_part(original, [true; 2]).unwrap().1.len(), 3);
        for text in crate::registry::list_mutations(original) {
            if let Some(list) = parse_usual_part(&text, [true; 2]) {
                assert!(parse_json(&text, "").is_ok_and(|Lists(lists)| lists == [list]), "{text}");
            }
        }
    }
}
