//! Prefix lists: literals, files and their concatenations.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use ipnet::IpNet;
use itertools::Itertools;
use smallvec::SmallVec;

use super::allow_list::BareItem;
use super::expand::FrameId;
use super::trace::Event;
use super::{Checker, Term};
use crate::ir::compute_fingerprint;
use crate::load::FileKind;
use crate::parsed_files::{FileContent, ParsedFile};
use crate::registry::is_json;
use crate::syntax::ast::{ExprKind, MatchType};
use crate::syntax::{PrefixEntries, abbreviate_entries};
use crate::weak_cache::get_or_build;
use crate::{Diagnostic, ListKey, PrefixList, PrefixListId, PrefixRange, Span, hash_content};

/// A list of at most this many expressions does not count them toward the limit, and is collected at each use. A larger one
/// counts them at its first use.
pub(super) const MAX_UNCHARGED_SIZE: usize = 64;

/// Makes each list count once toward the limits, however many rules use it.
#[derive(Default)]
pub(super) struct PrefixLists {
    large_lists: HashMap<(Span, Option<FrameId>), (PrefixListId, Option<BareItem>)>,
    /// By [`PrefixList::key`] and by [`ListCharge::key`].
    ids: HashMap<ListKey, PrefixListId>,
    /// Those of the program's lists.
    slots: HashSet<ListKey>,
    /// The slot of each RPKI export, by the index of its file.
    pub table_slots: HashMap<u32, Option<ListKey>>,
    /// The part of [`Checker::expanded_size`] that is prefixes.
    pub charged_size: usize,
}

/// What building a list counts toward the limit on the expanded size.
#[derive(Clone, Copy)]
pub(super) struct ListCharge {
    /// Identifies the parts of the list. That of one part is the key of the list.
    pub key: ListKey,
    pub size: usize,
}

/// A file, or consecutive prefixes of a literal list.
struct Part<'a> {
    entries: Arc<PrefixEntries>,
    match_type: Option<MatchType>,
    /// Applies if there is no `match_type` and `entries` has a bare block.
    bare_item: BareItem,
    /// The name of the outermost `let` around it, or else the key of its file.
    label: Option<&'a str>,
}

type Parts<'a> = SmallVec<[Part<'a>; 1]>;

/// Returns the slot of a list whose parts have these labels and match types, unless there are none.
pub(super) fn compute_slot<'a>(labels: impl IntoIterator<Item = (&'a str, Option<MatchType>)>) -> Option<ListKey> {
    let labels = labels.into_iter().dedup().map(|(label, match_type)| (label, match_type.map(|own| own as u8)));
    let labels = Some(labels.collect_vec()).filter(|labels| !labels.is_empty())?;
    Some(hash_content(&postcard::to_stdvec(&labels).expect("each length is known")) as ListKey)
}

/// The union of several lists.
struct Concatenation(PrefixList);

/// Returns the offsets of the line of an export that `cause` starts with, unless that line is too long to quote.
fn find_error_line(text: &crate::SourceText, cause: &str) -> Option<(u32, u32)> {
    const MAX_LINE_BYTES: usize = 500;
    let number: usize = cause.strip_prefix("line ")?.split([':', ',']).next()?.parse().ok()?;
    let text = text.to_text();
    let line = text.lines().nth(number.checked_sub(1)?).filter(|line| line.len() <= MAX_LINE_BYTES)?.trim();
    let start = line.as_ptr().addr() - text.as_ptr().addr();
    Some((start as u32, (start + line.len()) as u32))
}

impl<'a> Checker<'a> {
    /// Checks the right side of `prefix in`.
    pub(super) fn check_prefix_list(&mut self, list: Term<'a>) -> Option<PrefixListId> {
        let (term, aliases) = self.expand_with_aliases(list)?;
        let (id, bare_item) = match self.prefix_lists.large_lists.get(&(term.span(), term.frame)) {
            Some(&known) => {
                self.tracer.log_event(Event::Untraceable);
                known
            }
            None => {
                self.build_list(term, aliases.last().map(|&(id, _)| self.definitions[id].syntax.name.text.as_str()))?
            }
        };
        if let Some(item) = bare_item {
            self.allow_lists.record_test(item, list.span());
        }
        Some(id)
    }

    /// Checks a prefix or a list of them, none with a range of lengths. Returns them sorted.
    pub(super) fn check_exact_prefixes(&mut self, list: Term<'a>) -> Option<Vec<IpNet>> {
        let (term, mut parts) = (self.expand_term(list)?, Parts::new());
        self.collect_parts(term, (None, Some(MatchType::Exact)), &mut parts)?;
        let ranges = parts.iter().flat_map(|part| part.entries.get_list(part.match_type).ranges());
        if ranges.clone().any(|range| range.max_length != range.prefix.prefix_len()) {
            let diagnostic = Diagnostic::error(list.span(), "this rule takes single prefixes, not ranges of lengths");
            return self.report_in(list, diagnostic);
        }
        Some(ranges.map(|range| range.prefix).sorted_unstable().dedup().collect())
    }

    pub(super) fn add_exact_list(&mut self, prefixes: &[IpNet]) -> PrefixListId {
        let create_range =
            |&prefix: &IpNet| PrefixRange { prefix, min_length: prefix.prefix_len(), max_length: prefix.prefix_len() };
        let name = format!("[{}{}]", prefixes.iter().take(1).join(""), if prefixes.len() > 1 { ", ..." } else { "" });
        let list = PrefixList::new(name, prefixes.iter().map(create_range).collect());
        self.add_prefix_list(&list, ListCharge { key: list.key(), size: prefixes.len() })
    }

    fn build_list(&mut self, term: Term<'a>, name: Option<&'a str>) -> Option<(PrefixListId, Option<BareItem>)> {
        let (initial_size, frame_count, argument_count) = (self.expanded_size, self.frames.len(), self.arguments.len());
        let mut parts = Parts::new();
        self.collect_parts(term, (name, None), &mut parts)?;
        self.frames.truncate(frame_count);
        self.arguments.truncate(argument_count);
        let is_large = self.expanded_size - initial_size > MAX_UNCHARGED_SIZE;
        if !is_large {
            self.expanded_size = initial_size;
        }
        let bare_parts = parts.iter().filter(|part| part.match_type.is_none() && part.entries.has_bare_block);
        let result = (self.concatenate_parts(&parts, name, term.span())?, bare_parts.map(|part| part.bare_item).min());
        if is_large {
            self.tracer.log_event(Event::Untraceable);
            self.prefix_lists.large_lists.insert((term.span(), term.frame), result);
        }
        Some(result)
    }

    /// Appends the parts of the expanded `term`. Of several match types around a part, the innermost applies.
    fn collect_parts(
        &mut self,
        term: Term<'a>,
        (label, match_type): (Option<&'a str>, Option<MatchType>),
        parts: &mut Parts<'a>,
    ) -> Option<()> {
        let span = term.span();
        let (items, match_type) = match term.kind() {
            ExprKind::List(items) => (items.as_slice(), match_type),
            ExprKind::Qualified(list, own_type) => (std::slice::from_ref(&**list), Some(*own_type)),
            ExprKind::Prefixes(entries) => {
                parts.push(Part { entries: entries.clone(), match_type, bare_item: BareItem::Literal(span), label });
                return Some(());
            }
            ExprKind::PrefixFile(path) => {
                let (key, parsed) = self.load_data_file(term, path, FileKind::PrefixList)?;
                let Ok(FileContent::PrefixList(entries)) = &parsed.content else {
                    unreachable!("the file was parsed as a prefix list")
                };
                parts.push(Part {
                    entries: entries.clone(),
                    match_type,
                    bare_item: BareItem::File(span),
                    label: label.or(Some(key)),
                });
                return Some(());
            }
            _ => return self.report_mismatch(term, "a prefix or a prefix list", &["prefixes"]),
        };
        let collect_item = |checker: &mut Self, item| {
            let (item, aliases) = checker.expand_with_aliases(term.with_expression(item))?;
            let name = aliases.last().map(|&(id, _)| checker.definitions[id].syntax.name.text.as_str());
            checker.collect_parts(item, (label.or(name), match_type), parts)
        };
        self.check_nested(1, span, |checker| checker.check_each(items, collect_item)).map(drop)
    }

    /// Returns the key and the content of the file `path`, which `term` names. The content is no error.
    pub(super) fn load_data_file(
        &mut self,
        term: Term<'a>,
        path: &str,
        kind: FileKind,
    ) -> Option<(&'a str, Arc<ParsedFile>)> {
        let result = self.files.find_dependency(term.span(), path, kind);
        let file = result.map_or_else(|diagnostic| self.report_in(term, *diagnostic), Some)?;
        self.record_file_reference(term.span(), file);
        let parsed = match self.data_files.get(&(file, kind)) {
            Some(parsed) => parsed.clone().unwrap_or_else(|| self.files.load_file(file, kind)),
            None if kind != FileKind::PrefixList || is_json(path) => {
                self.accept_export(term, (file, path), self.files.load_file(file, kind))?
            }
            None if self.files.get_file_text(file).chunks().iter().all(|chunk| chunk.trim_start().is_empty()) => {
                // A failed export must not silently disable a filter.
                let diagnostic = Diagnostic::error(term.span(), format!("the prefix list `{path}` is an empty file"));
                return self.report_in(
                    term,
                    diagnostic.with_help("if the list is meant to be empty, add a `#` comment to it"),
                );
            }
            None => self.files.load_syntax(file, kind, &mut self.syntax_size, &mut self.diagnostics),
        };
        if let Some(start) = parsed.semicolon_offset.filter(|_| !self.data_files.contains_key(&(file, kind))) {
            let diagnostic = Diagnostic::error(Span { file, start, end: start + 1 }, "`;` does not start a comment");
            self.submission_errors.push(
                diagnostic.with_help("write `#` to disable the prefixes of this line, or remove `;` to keep them"),
            );
        }
        let has_error = parsed.defect.is_some() || parsed.semicolon_offset.is_some();
        self.tracer.log_event(if has_error { Event::Untraceable } else { Event::File(file, kind) });
        self.data_files.insert((file, kind), Some(parsed.clone()));
        Some((self.files.get_key(file), parsed))
    }

    /// Counts the entries of an exported file toward the limit. An error is fatal, so that no rule parses it again.
    fn accept_export(
        &mut self,
        term: Term<'a>,
        (file, path): (u32, &str),
        parsed: Arc<ParsedFile>,
    ) -> Option<Arc<ParsedFile>> {
        let text = self.files.get_file_text(file);
        let describe_error = |cause: &String| {
            let span = find_error_line(text, cause).map_or(term.span(), |(start, end)| Span { file, start, end });
            Diagnostic::error(span, format!("cannot read `{path}`: {cause}"))
        };
        parsed.content.as_ref().map_err(|cause| self.diagnostics.push_fatal(describe_error(cause))).ok()?;
        if let Some(defect) = &parsed.defect {
            self.submission_errors.push(describe_error(defect));
        }
        self.syntax_size.count_prefixes(parsed.size.prefix_count, term.span(), &mut self.diagnostics)?;
        Some(parsed)
    }

    fn concatenate_parts(&mut self, parts: &[Part], name: Option<&str>, span: Span) -> Option<PrefixListId> {
        let lists: SmallVec<[_; 1]> = parts.iter().map(|part| part.entries.get_list(part.match_type)).collect();
        let key = lists.iter().exactly_one().map_or_else(|_| compute_fingerprint(&lists) as ListKey, |list| list.key());
        let charge = ListCharge { key, size: lists.iter().map(|list| list.ranges().len()).sum() };
        if !self.prefix_lists.ids.contains_key(&key) {
            // The limit must apply before the list is built. `add_prefix_list` then counts it.
            self.charge_size(charge.size, span)?;
            self.expanded_size -= charge.size;
        }
        let list = if let [list] = lists[..] {
            name.map_or_else(|| list.clone(), |name| list.with_name(name))
        } else {
            let ranges = lists.iter().flat_map(|list| list.ranges()).copied();
            let union = get_or_build(&lists, || Concatenation(PrefixList::new(String::new(), ranges.collect())));
            self.tracer.retained.push(union.clone());
            let abbreviate = || abbreviate_entries(parts.iter().map(|part| &*part.entries));
            union.0.with_name(&name.map_or_else(abbreviate, str::to_owned))
        };
        let slot = compute_slot(parts.iter().filter_map(|part| Some((part.label?, part.match_type))));
        Some(self.add_prefix_list(&list.with_slot(slot), charge))
    }

    /// Adds `list` to the program, unless it has one with the same ranges. `charge` must be within the limit. Only the
    /// first list with a slot keeps it.
    pub(super) fn add_prefix_list(&mut self, list: &PrefixList, charge: ListCharge) -> PrefixListId {
        let id = self.insert_list(list, charge);
        let own = &self.program.prefix_lists[id];
        let is_renamed = own.slot() != list.slot() || (!std::ptr::eq(&**own, &**list) && own.name != list.name);
        self.tracer.log_event(Event::List(id, charge, is_renamed.then(|| list.clone())));
        id
    }

    /// As [`Self::add_prefix_list`], without an event.
    pub(super) fn insert_list(&mut self, list: &PrefixList, charge: ListCharge) -> PrefixListId {
        let (ids, lists) = (&mut self.prefix_lists.ids, &mut self.program.prefix_lists);
        let key_count = ids.len();
        let id = *ids.entry(list.key()).or_insert_with(|| {
            lists.push(list.with_slot(list.slot().filter(|&slot| self.prefix_lists.slots.insert(slot))));
            lists.len() - 1
        });
        if charge.key != list.key() {
            ids.insert(charge.key, id);
        }
        if ids.len() > key_count {
            self.expanded_size += charge.size;
            self.prefix_lists.charged_size += charge.size;
        }
        id
    }
}
