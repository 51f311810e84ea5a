//! Splits text into the items of one syntactic level, and joins them again with no loss.

use super::tokens::{is_keyword, is_prefix, is_word_byte, list_terms, list_tokens, scan_terms, strip_brackets};
use crate::source_diff::count_lines;
use itertools::Itertools;
use std::{borrow::Cow, ops::Range};

/// These bound the memory for one sequence. Text that exceeds either is not split, so two edits of it conflict.
const MAX_ITEM_COUNT: usize = 500_000;
const MAX_TERM_COUNT: usize = 2_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Declaration,
    /// `deny CONDITION`
    Rule,
    /// `if CONDITION then ACTION else`
    Branch,
    /// An entry of a prefix-list file.
    Prefix,
    /// An entry of a comma-separated list.
    Entry {
        is_ordered: bool,
    },
    /// A pair of brackets with its contents. `is_set` if the context shows that the order of entries is irrelevant.
    Group {
        is_set: bool,
    },
    Token,
    /// A line that is blank or has only a comment.
    Comment,
}

impl Kind {
    /// Whether neither the order nor the repetition of such items has a meaning.
    pub(super) fn is_set_member(self) -> bool {
        matches!(self, Self::Declaration | Self::Rule | Self::Prefix | Self::Entry { is_ordered: false })
    }
}

#[derive(Clone, Debug)]
pub(super) struct Item<'a> {
    pub(super) kind: Kind,
    /// The byte offset of `body` in its file.
    pub(super) offset: usize,
    pub(super) indent: &'a str,
    pub(super) body: Cow<'a, str>,
    pub(super) has_comma: bool,
    /// The spaces, comment and line break that follow.
    pub(super) suffix: &'a str,
}

impl Item<'_> {
    /// Equal for items that differ only in the surrounding white space and comma.
    pub(super) fn get_key(&self) -> (&str, &str) {
        (self.body.trim_end(), self.suffix.trim())
    }

    /// The tokens that say what the item is about. An edit that changes them replaces the item.
    pub(super) fn list_identifying_tokens(&self) -> Vec<&str> {
        match self.kind {
            Kind::Declaration => list_tokens(&self.body).take(2).collect(),
            Kind::Rule | Kind::Branch => {
                let condition = list_terms(&self.body).take_while(|term| !is_keyword(term, &["then"]));
                condition.filter(|term| term.starts_with('"')).collect()
            }
            _ => list_tokens(&self.body).take(1).collect(),
        }
    }
}

type Spans = Vec<(Range<usize>, Kind)>;

pub(super) fn split_file(text: &str, is_prefix_file: bool) -> Option<Vec<Item<'_>>> {
    let terms = collect_terms(0, text)?;
    let spans = if is_prefix_file {
        split_before(text, &terms, Kind::Prefix, is_prefix)
    } else {
        split_before(text, &terms, Kind::Declaration, |term| {
            is_keyword(term, &["import", "attribute", "let", "policy"])
        })
    };
    build_items(text, 0..text.len(), spans)
}

/// Splits `item` of the file `text` into smaller items, if it has any.
pub(super) fn split_item<'a>(text: &'a str, item: &Item) -> Option<Vec<Item<'a>>> {
    let (start, end) = (item.offset, item.offset + item.body.len());
    let spans = match item.kind {
        Kind::Token | Kind::Comment | Kind::Prefix => return None,
        Kind::Group { is_set } => {
            let contents =
                split_contents(text, &collect_terms(start + 1, strip_brackets(&item.body)?)?, &item.body, is_set);
            [vec![(start..start + 1, Kind::Token)], contents, vec![(end - 1..end, Kind::Token)]].concat()
        }
        Kind::Branch => {
            let terms = collect_terms(start, &item.body)?;
            [vec![(terms[0].clone(), Kind::Token)], split_expression(text, &terms[1..])].concat()
        }
        _ => split_expression(text, &collect_terms(start, &item.body)?),
    };
    build_items(text, start..end, spans)
}

/// Returns the terms of `text`, which starts at `offset` in its file.
fn collect_terms(offset: usize, text: &str) -> Option<Vec<Range<usize>>> {
    let terms = scan_terms(text).take(MAX_TERM_COUNT).map(|term| offset + term.start..offset + term.end).collect_vec();
    (terms.len() < MAX_TERM_COUNT).then_some(terms)
}

/// Splits the `terms` between the brackets of `group`.
fn split_contents(text: &str, terms: &[Range<usize>], group: &str, is_set: bool) -> Spans {
    let get_text = |term: &Range<usize>| &text[term.clone()];
    let starts_block =
        |keyword| group.starts_with('{') && terms.first().is_some_and(|term| is_keyword(get_text(term), &[keyword]));
    if starts_block("originate") {
        return split_expression(text, terms);
    } else if starts_block("deny") && !terms.iter().any(|term| matches!(get_text(term), "," | "=>" | "->")) {
        return split_before(text, terms, Kind::Rule, |term| is_keyword(term, &["deny"]));
    }
    let is_prefix_item = |term| is_prefix(get_text(term)) || is_keyword(get_text(term), &["prefixes"]);
    let is_set = is_set || (group.starts_with('[') && terms.iter().any(is_prefix_item));
    let entries = terms.split_inclusive(|term| get_text(term) == ",").map(|entry| {
        let is_wildcard = get_text(&entry[0]).split(':').next() == Some("_");
        (join_ranges(entry), Kind::Entry { is_ordered: !is_set || is_wildcard })
    });
    entries.collect()
}

/// Starts an item of `kind` at each term that satisfies `is_start`.
fn split_before(text: &str, terms: &[Range<usize>], kind: Kind, is_start: impl Fn(&str) -> bool) -> Spans {
    terms.chunk_by(|_, term| !is_start(&text[term.clone()])).map(|terms| (join_ranges(terms), kind)).collect()
}

fn split_expression(text: &str, mut terms: &[Range<usize>]) -> Spans {
    let (mut spans, mut previous) = (Vec::new(), "");
    while let Some(first) = terms.first().map(|term| &text[term.clone()]) {
        let (length, kind) = match (measure_branch(text, terms), first.as_bytes()[0]) {
            (Some(length), _) => (length, Kind::Branch),
            (_, b'(') => (1, Kind::Group { is_set: false }),
            (_, b'[') => (1, Kind::Group { is_set: is_keyword(previous, &["in"]) }),
            (_, b'{') => (1, Kind::Group { is_set: !is_keyword(previous, &["do"]) }),
            _ => (1, Kind::Token),
        };
        spans.push((join_ranges(&terms[..length]), kind));
        (terms, previous) = (&terms[length..], first);
    }
    spans
}

/// If `terms` start with `if`, returns their number up to and including its `else`.
fn measure_branch(text: &str, terms: &[Range<usize>]) -> Option<usize> {
    let mut depth = 0;
    let index = terms.iter().map(|term| &text[term.clone()]).position(|term| {
        depth += i32::from(is_keyword(term, &["if"])) - i32::from(is_keyword(term, &["else"]));
        depth <= 0
    })?;
    (index > 0).then_some(index + 1)
}

fn join_ranges(terms: &[Range<usize>]) -> Range<usize> {
    terms[0].start..terms[terms.len() - 1].end
}

/// Distributes the white space and comments of `range` among `spans`.
fn build_items(text: &str, range: Range<usize>, spans: Spans) -> Option<Vec<Item<'_>>> {
    if spans.len().max(count_lines(&text[range.clone()])) > MAX_ITEM_COUNT {
        return None;
    }
    let (mut items, mut offset) = (Vec::<Item>::with_capacity(spans.len()), range.start);
    for span in spans.into_iter().map(Some).chain([None]) {
        let gap = &text[offset..span.as_ref().map_or(range.end, |(body, _)| body.start)];
        let mut indent = "";
        for (index, line) in gap.split_inclusive('\n').enumerate() {
            if let (0, Some(previous)) = (index, items.last_mut()) {
                previous.suffix = line;
            } else if line.ends_with('\n') || span.is_none() {
                let (kind, body) = (Kind::Comment, "".into());
                items.push(Item { kind, offset, indent: "", body, has_comma: false, suffix: line });
            } else {
                indent = line;
            }
            offset += line.len();
        }
        if let Some((span, kind)) = span {
            let has_comma = text[span.clone()].ends_with(',');
            let body = text[span.start..span.end - usize::from(has_comma)].into();
            items.push(Item { kind, offset, indent, body, has_comma, suffix: "" });
            offset = span.end;
        }
    }
    Some(items)
}

/// Concatenates `items`, adding the separators that new neighbors need.
pub(super) fn join_items(items: &[Item]) -> String {
    let last_entry_index = items.iter().rposition(|item| matches!(item.kind, Kind::Entry { .. }));
    let mut text = String::new();
    for (index, item) in items.iter().enumerate() {
        let is_last_entry = Some(index) == last_entry_index;
        let (comma, suffix) = match (item.kind, item.has_comma, item.suffix) {
            (_, true, " ") if is_last_entry => ("", ""),
            (Kind::Entry { .. }, false, "") if !is_last_entry => (",", " "),
            (Kind::Entry { .. }, false, suffix) if !is_last_entry => (",", suffix),
            (_, has_comma, suffix) => (if has_comma { "," } else { "" }, suffix),
        };
        text.extend([item.indent, &item.body, comma, suffix]);
        let Some(next) = items.get(index + 1).filter(|_| !suffix.ends_with('\n')) else { continue };
        let is_unseparated = comma.is_empty() && suffix.is_empty() && next.indent.is_empty();
        if suffix.contains('#') || (is_unseparated && matches!(item.kind, Kind::Prefix | Kind::Declaration)) {
            text.push('\n');
        } else if is_unseparated
            && [text.bytes().last(), next.body.bytes().next()].iter().all(|byte| byte.is_some_and(is_word_byte))
        {
            text.push(' ');
        }
    }
    text
}
