//! Finds the edited entries behind a changed route. The rule that decides it is often shared, and was not edited.

use ipnet::IpNet;
use itertools::Itertools;
use metaroute_merge::{ChangedLine, ItemDiff};
use metaroute_policy::Sources;
use metaroute_report::SourceLine;
use std::collections::{BTreeMap, BTreeSet};

/// An edit of at most this many lines without a prefix is named as a whole.
const MAX_OTHER_LINE_COUNT: usize = 3;

/// The entries of an edit. An *index* is that of a line in `lines`.
pub(super) struct EditedEntries {
    lines: Vec<ChangedLine>,
    /// The index of each line that adds or removes the prefix.
    prefixes: BTreeMap<IpNet, Vec<usize>>,
    /// The same for each quoted symbol, of the lines without a prefix.
    symbols: BTreeMap<String, Vec<usize>>,
    /// The lines that add or remove no prefix, unless there are too many.
    other_indexes: Vec<usize>,
}

/// An edited line, with its prefix that covers the route.
pub(super) type Entry = (usize, Option<IpNet>);

/// Yields the prefixes in `text`, which may be JSON with `\/`.
fn list_prefixes(text: &str) -> impl Iterator<Item = IpNet> {
    let words = text.split(|character: char| !character.is_ascii_hexdigit() && !".:/\\".contains(character));
    words.filter(|word| word.contains('/')).filter_map(|word| word.replace('\\', "").parse().ok())
}

impl EditedEntries {
    pub(super) fn new(old: &Sources, new: &Sources) -> Self {
        let lines = ItemDiff::from_sources(old, new).lines;
        let (mut prefixes, mut other_indexes) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let mut symbols = BTreeMap::<_, Vec<_>>::new();
        for (index, line) in lines.iter().enumerate().filter(|(_, line)| !line.excerpt.text.starts_with('#')) {
            let line_prefixes = line.items.iter().flat_map(|item| list_prefixes(&item.text)).unique().collect_vec();
            other_indexes.extend((line_prefixes.is_empty() && !line.items.is_empty()).then_some(index));
            let quoted = line.items.iter().flat_map(|item| item.text.split('"').skip(1).step_by(2));
            for symbol in quoted.take_while(|_| line_prefixes.is_empty()) {
                symbols.entry(symbol.to_owned()).or_default().push(index);
            }
            line_prefixes.into_iter().for_each(|prefix| prefixes.entry(prefix).or_default().push(index));
        }
        if other_indexes.len() > MAX_OTHER_LINE_COUNT {
            other_indexes.clear();
        }
        Self { lines, prefixes, symbols, other_indexes }
    }

    /// Returns the entries with the longest edited prefix that covers `prefix`, or else those that name one of `symbols`.
    pub(super) fn find_entries<'a>(&self, prefix: IpNet, symbols: impl Iterator<Item = &'a str>) -> Vec<Entry> {
        match std::iter::successors(Some(prefix), IpNet::supernet).find_map(|block| self.prefixes.get_key_value(&block))
        {
            Some((&block, indexes)) => indexes.iter().map(|&index| (index, Some(block))).collect(),
            None if self.symbols.is_empty() => Vec::new(),
            None => {
                symbols.filter_map(|symbol| self.symbols.get(symbol)).flatten().map(|&index| (index, None)).collect()
            }
        }
    }

    /// Returns the lines without a prefix, if the edit has few: the added ones, or else the removed ones.
    pub(super) fn list_other_entries(&self) -> Vec<Entry> {
        let has_additions = self.other_indexes.iter().any(|&index| self.lines[index].is_added);
        let indexes = self.other_indexes.iter().filter(|&&index| self.lines[index].is_added == has_additions);
        indexes.map(|&index| (index, None)).collect()
    }

    /// Describes `entries`, unless one is a part of `rule`, which the cause names anyway.
    pub(super) fn describe_entries(&self, entries: &BTreeSet<Entry>, rule: Option<&SourceLine>) -> Vec<String> {
        let is_in_rule = |rule: &SourceLine, line: &ChangedLine| {
            rule.file.ends_with(&line.file)
                && line.excerpt.line.is_some_and(|number| (rule.line..=rule.end_line).contains(&(number as u32)))
        };
        if rule.is_some_and(|rule| entries.iter().any(|&(index, _)| is_in_rule(rule, &self.lines[index]))) {
            return Vec::new();
        }
        let describe_entry = |&(index, prefix): &Entry| {
            let ChangedLine { file, is_added, excerpt, .. } = &self.lines[index];
            let text = prefix.map_or(format!("`{}`", excerpt.text), |prefix| prefix.to_string());
            format!("{file}:{} {} {text}", excerpt.line.unwrap_or_default(), if *is_added { "adds" } else { "removes" })
        };
        entries.iter().map(describe_entry).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_route_is_attributed_to_the_longest_edited_prefix_that_covers_it() {
        let create_sources = |bogons: &str, customer: &str| {
            let files = [("main.mr", "deny prefix in bogons\n"), ("bogons.txt", bogons), ("customer.json", customer)];
            Sources::new("main.mr", files.map(|(name, text)| (name.to_owned(), text.to_owned())).into())
        };
        let entries = EditedEntries::new(
            &create_sources("192.0.2.0/24\n", "{ \"prefix\": \"10.3.7.0\\/24\", \"exact\": true },\n"),
            &create_sources("192.0.2.0/24\n# 10.3.1.0/24\n10.3.0.0/16\n", ""),
        );
        let rule = SourceLine { file: "main.mr".into(), line: 1, end_line: 1, text: String::new() };
        let describe_prefix = |prefix: &str| {
            let found = entries.find_entries(prefix.parse().unwrap(), [].into_iter());
            entries.describe_entries(&found.into_iter().collect(), Some(&rule)).pop()
        };
        assert_eq!(describe_prefix("10.3.1.0/24").unwrap(), "bogons.txt:3 adds 10.3.0.0/16");
        assert_eq!(describe_prefix("10.3.7.0/24").unwrap(), "customer.json:1 removes 10.3.7.0/24");
        assert_eq!(describe_prefix("10.4.0.0/16"), None);
    }
}
