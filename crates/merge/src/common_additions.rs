//! Finds an addition that both sides have and that two authors rarely make independently. One side may then be a copy.

use crate::Excerpt;
use crate::source_diff::{FileVersions, align_files};
use crate::source_merge::is_export;
use crate::text_differences::list_changed_regions;
use foldhash::HashSet;
use itertools::Itertools;
use metaroute_policy::Sources;
use metaroute_policy::syntax::{TokenKind, list_tokens};
use std::borrow::Cow;

/// A prefix and the hash of the rest of its line, or no prefix and the hash of a `deny` rule that fills one line.
type Entry = (Option<String>, u64);

/// Describes a line of `local` whose new entries `deployed` has added too, and of which one is in none of `bases`. An
/// *entry* is a prefix or a `deny` rule. Exports do not count, because every refresh has the same new records.
pub fn find_common_addition(bases: &[Cow<Sources>], local: &Sources, deployed: &Sources) -> Option<String> {
    align_files([bases.first()?, local, deployed]).find_map(|FileVersions { name, texts }| {
        (!name.is_some_and(is_export) && !texts[1..].contains(&texts[0])).then_some(())?;
        let [local_lines, deployed_lines] = [texts[1], texts[2]].map(|text| {
            let regions = list_changed_regions([texts[0], text]);
            let list_side = |side: usize| regions.iter().flat_map(move |region| list_entries(&region.texts[side]));
            let old_entries = HashSet::from_iter(list_side(0).flat_map(|(_, entries)| entries));
            let new_lines = list_side(1).filter_map(|(line, mut entries)| {
                entries.retain(|entry| !old_entries.contains(entry));
                (!entries.is_empty()).then(|| (Excerpt::from_text(line.trim()).text, entries))
            });
            new_lines.collect_vec()
        });
        let deployed_entries = HashSet::from_iter(deployed_lines.into_iter().flat_map(|(_, entries)| entries));
        let is_common = |(_, entries): &(_, Vec<Entry>)| entries.iter().all(|entry| deployed_entries.contains(entry));
        let mut common_lines = local_lines.into_iter().filter(is_common).peekable();
        common_lines.peek()?;
        // Two new rules that follow one template repeat a prefix of the base, such as `0.0.0.0/0`.
        let remove_context = |(prefix, hash): Entry| prefix.ok_or(hash);
        let base_texts = bases.iter().filter_map(|base| base.files.get(name.unwrap_or(&base.root)));
        let base_entries = base_texts.flat_map(|text| list_entries(text)).flat_map(|(_, entries)| entries);
        let known = HashSet::from_iter(base_entries.map(remove_context));
        let (line, _) = common_lines
            .find(|(_, entries)| entries.iter().any(|entry| !known.contains(&remove_context(entry.clone()))))?;
        Some(format!("{}: {line}", name.unwrap_or(&local.root)))
    })
}

/// Yields each line of `text` that has code, with its entries.
fn list_entries(text: &str) -> impl Iterator<Item = (&str, Vec<Entry>)> {
    let lines = text.lines().filter_map(|line| {
        metaroute_policy::poll_cancellation();
        let (prefixes, words): (Vec<_>, Vec<_>) = (list_tokens(line).filter(|token| token.kind != TokenKind::Comment))
            .partition(|token| token.kind == TokenKind::Prefix);
        let [prefixes, words] =
            [prefixes, words].map(|tokens| tokens.iter().map(|token| &line[token.span.range()]).collect_vec());
        (!prefixes.is_empty() || !words.is_empty()).then_some((line, prefixes, words))
    });
    let mut lines = lines.peekable();
    std::iter::from_fn(move || {
        let (line, prefixes, words) = lines.next()?;
        let starts_with = |words: &[&str], word| words.first().is_some_and(|first| first.eq_ignore_ascii_case(word));
        let is_rule = starts_with(&words, "deny")
            && lines.peek().is_some_and(|(.., next)| starts_with(next, "deny") || starts_with(next, "}"));
        let hash = metaroute_network::hash_text(&words.iter().filter(|word| **word != ",").join(" "));
        let rule = (is_rule && prefixes.is_empty()).then_some((None, hash));
        Some((line, prefixes.into_iter().map(|prefix| (Some(prefix.to_owned()), hash)).chain(rule).collect()))
    })
}
