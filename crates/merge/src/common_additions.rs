//! Finds an addition that both sides have and that two authors rarely make independently. One side may then be a copy.

use crate::Excerpt;
use crate::source_diff::{FileVersions, align_files};
use crate::source_merge::is_export;
use crate::text_differences::list_changed_regions;
use foldhash::HashSet;
use ipnet::IpNet;
use itertools::Itertools;
use metaroute_network::hash_text;
use metaroute_policy::Sources;
use metaroute_policy::syntax::{TokenKind, list_tokens};
use std::borrow::Cow;

/// A prefix and the hash of the rest of its line, or no prefix and the hash of a `deny` rule that fills one line.
type Entry = (Option<String>, u64);

/// A line that has code.
struct Line<'a> {
    text: &'a str,
    entries: Vec<Entry>,
    /// Whether it is a whole `deny` rule, or has only entries of a prefix list.
    is_unordered: bool,
}

/// Describes a line of `local` with a new entry that `deployed` has added too and that is in none of `bases`, if `merged` has
/// other code than `local`. An *entry* is a prefix or a `deny` rule. A line with no old entry counts only if `deployed` has all
/// its entries. Exports do not count, because every refresh has the same new records.
pub fn find_common_addition(bases: &[Cow<Sources>], [local, deployed, merged]: [&Sources; 3]) -> Option<String> {
    let addition = align_files([bases.first()?, local, deployed]).find_map(|FileVersions { name, texts }| {
        (!name.is_some_and(is_export) && !texts[1..].contains(&texts[0])).then_some(())?;
        let [local_lines, deployed_lines] = [texts[1], texts[2]].map(|text| {
            let regions = list_changed_regions([texts[0], text]);
            let list_side = |side: usize| regions.iter().flat_map(move |region| list_lines(&region.texts[side]));
            let old_entries = HashSet::from_iter(list_side(0).flat_map(|line| line.entries));
            let new_lines = list_side(1).filter_map(|Line { text, mut entries, .. }| {
                let has_old_entry = entries.iter().any(|entry| old_entries.contains(entry));
                entries.retain(|entry| !old_entries.contains(entry));
                (!entries.is_empty()).then(|| (Excerpt::from_text(text.trim()).text, entries, has_old_entry))
            });
            new_lines.collect_vec()
        });
        let deployed_entries = HashSet::from_iter(deployed_lines.into_iter().flat_map(|(_, entries, _)| entries));
        let common_lines = local_lines.into_iter().filter_map(|(line, mut entries, has_old_entry)| {
            let new_count = entries.len();
            entries.retain(|entry| deployed_entries.contains(entry));
            (entries.len() == new_count || (has_old_entry && !entries.is_empty())).then_some((line, entries))
        });
        let mut common_lines = common_lines.peekable();
        common_lines.peek()?;
        // Two new rules that follow one template repeat a prefix of the base, such as `0.0.0.0/0`.
        let remove_context = |(prefix, hash): Entry| prefix.ok_or(hash);
        let base_texts = bases.iter().filter_map(|base| base.files.get(name.unwrap_or(&base.root)));
        let base_entries = base_texts.flat_map(|text| list_lines(text)).flat_map(|line| line.entries);
        let known = HashSet::from_iter(base_entries.map(remove_context));
        let (line, _) = common_lines
            .find(|(_, entries)| entries.iter().any(|entry| !known.contains(&remove_context(entry.clone()))))?;
        Some(format!("{}: {line}", name.unwrap_or(&local.root)))
    })?;
    let has_other_code = |FileVersions { name, texts: [old, new] }: FileVersions<2>| {
        old != new
            && (name.is_some_and(is_export) || old.map(|text| hash_lines(text)) != new.map(|text| hash_lines(text)))
    };
    align_files([local, merged]).any(has_other_code).then_some(addition)
}

/// Hashes each line without its comment and layout. Adjacent unordered lines are sorted, and so are the entries within brackets.
fn hash_lines(text: &str) -> Vec<u64> {
    let mut hashes = Vec::new();
    for (is_unordered, lines) in &list_lines(text).chunk_by(|line| line.is_unordered) {
        let start = hashes.len();
        hashes.extend(lines.map(|Line { text, .. }| {
            let tokens = list_code(text);
            let is_bracket = |(_, code): &(_, &str)| ["[", "]"].contains(code);
            let mut parts = tokens.chunk_by(|left, right| !is_bracket(left) && !is_bracket(right)).map(|part| {
                let mut items =
                    part.split(|(_, code)| *code == ",").map(|item| item.iter().map(|(_, code)| code).join(" "));
                if has_only_prefixes(part) {
                    items.filter(|item| !item.is_empty()).sorted().join(",")
                } else {
                    items.join(",")
                }
            });
            hash_text(&parts.join(" "))
        }));
        if is_unordered {
            hashes[start..].sort_unstable();
        }
    }
    hashes
}

fn list_code(line: &str) -> Vec<(TokenKind, &str)> {
    let tokens = list_tokens(line).filter(|token| token.kind != TokenKind::Comment);
    tokens.map(|token| (token.kind, &line[token.span.range()])).collect()
}

/// Whether `tokens` are prefixes with their qualifiers.
fn has_only_prefixes(tokens: &[(TokenKind, &str)]) -> bool {
    tokens.first().is_some_and(|(kind, _)| *kind == TokenKind::Prefix)
        && tokens.iter().all(|token| token.0 == TokenKind::Prefix || token.1 == "," || is_qualifier(token))
}

fn is_qualifier((kind, code): &(TokenKind, &str)) -> bool {
    *kind == TokenKind::Integer || ["ge", "le", "exact", "orlonger"].iter().any(|word| code.eq_ignore_ascii_case(word))
}

fn normalize_prefix(text: &str) -> String {
    text.parse::<IpNet>().map_or_else(|_| text.to_owned(), |prefix| prefix.to_string())
}

fn list_lines(text: &str) -> impl Iterator<Item = Line<'_>> {
    let mut lines =
        text.lines().map(|line| (line, list_code(line))).filter(|(_, tokens)| !tokens.is_empty()).peekable();
    std::iter::from_fn(move || {
        metaroute_policy::poll_cancellation();
        let (text, tokens) = lines.next()?;
        let starts_with = |tokens: &[(_, &str)], word| tokens[0].1.eq_ignore_ascii_case(word);
        let is_rule = starts_with(&tokens, "deny")
            && lines.peek().is_some_and(|(_, next)| starts_with(next, "deny") || starts_with(next, "}"));
        let is_unordered = (is_rule && tokens.iter().all(|(_, code)| *code != "}")) || has_only_prefixes(&tokens);
        // The number of qualifiers depends on that of the prefixes, so they are no part of the context.
        let mut follows_prefix = false;
        let tokens = tokens.into_iter().filter(|token| {
            let is_skipped = follows_prefix && is_qualifier(token);
            follows_prefix = is_skipped || token.0 == TokenKind::Prefix;
            !is_skipped
        });
        let (prefixes, words): (Vec<_>, Vec<_>) = tokens.partition(|(kind, _)| *kind == TokenKind::Prefix);
        let hash = hash_text(&words.iter().map(|(_, code)| *code).filter(|code| *code != ",").join(" "));
        let rule = (is_rule && prefixes.is_empty()).then_some((None, hash));
        let entries =
            prefixes.into_iter().map(|(_, prefix)| (Some(normalize_prefix(prefix)), hash)).chain(rule).collect();
        Some(Line { text, entries, is_unordered })
    })
}
