//! Prefix lists: literals, files and their concatenations.

use foldhash::HashMap;

use super::allow_list::BareItem;
use super::expand::FrameId;
use super::{Checker, Term};
use crate::load::FileKind;
use crate::registry::{Entries, bgpq4, is_json};
use crate::syntax::Parser;
use crate::syntax::ast::{ExprKind, MatchType, PrefixEntry};
use crate::{Diagnostic, PrefixList, PrefixListId, Span};

/// Caches that make each file be parsed once, and each list be built once, however many rules use them.
#[derive(Default)]
pub(super) struct PrefixLists {
    entries_by_file: HashMap<u32, PrefixFile>,
    by_term: HashMap<(Span, Option<FrameId>), (PrefixListId, Option<BareItem>)>,
    ids_by_parts: HashMap<Vec<(Origin, Option<MatchType>)>, PrefixListId>,
    ids_by_content: HashMap<PrefixList, PrefixListId>,
}

struct PrefixFile {
    entries: Vec<PrefixEntry>,
    has_bare_block: bool,
}

/// Where the entries of a part of a list are written.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Origin {
    Literal(Span),
    File(u32),
}

/// A file, or consecutive prefixes of a literal list.
struct Part<'a> {
    origin: Origin,
    /// Empty for a file.
    literal_entries: &'a [PrefixEntry],
    match_type: Option<MatchType>,
    /// Applies if there is no `match_type`.
    bare_item: Option<BareItem>,
}

impl PrefixLists {
    fn get_entries<'a>(&'a self, part: &Part<'a>) -> &'a [PrefixEntry] {
        match part.origin {
            Origin::Literal(_) => part.literal_entries,
            Origin::File(file) => &self.entries_by_file[&file].entries,
        }
    }
}

impl<'a> Checker<'a> {
    /// Checks the right side of `prefix in`.
    pub(super) fn check_prefix_list(&mut self, list: Term<'a>) -> Option<PrefixListId> {
        let (term, aliases) = self.expand_with_aliases(list, |_, _| false)?;
        let key = (term.span(), term.frame);
        let (id, bare_item) = match self.prefix_lists.by_term.get(&key) {
            Some(&cached) => cached,
            None => {
                let mut parts = Vec::new();
                self.collect_parts(term, None, &mut parts)?;
                let bare_item =
                    parts.iter().filter(|part| part.match_type.is_none()).filter_map(|part| part.bare_item).min();
                let name = aliases.last().map(|(definition, _)| self.files.get_text(definition.name.span));
                let checked = (self.intern_list(&parts, name, term.span())?, bare_item);
                self.prefix_lists.by_term.insert(key, checked);
                checked
            }
        };
        if let Some(item) = bare_item {
            self.allow_lists.record_test(item, list.span());
        }
        Some(id)
    }

    /// Appends the parts of the expanded `term`. Of several match types around a part, the innermost applies.
    fn collect_parts(
        &mut self,
        term: Term<'a>,
        match_type: Option<MatchType>,
        parts: &mut Vec<Part<'a>>,
    ) -> Option<()> {
        let span = term.span();
        let (items, match_type) = match term.kind() {
            ExprKind::List(items) => (items.as_slice(), match_type),
            ExprKind::Qualified(list, own_type) => (std::slice::from_ref(&**list), Some(*own_type)),
            ExprKind::Prefixes(entries) => {
                let bare_item = has_bare_block(entries).then_some(BareItem::Literal(span));
                parts.push(Part { origin: Origin::Literal(span), literal_entries: entries, match_type, bare_item });
                return Some(());
            }
            ExprKind::PrefixFile(path) => {
                let file = self.parse_prefix_file(term, path)?;
                let bare_item = self.prefix_lists.entries_by_file[&file].has_bare_block.then_some(BareItem::File(span));
                parts.push(Part { origin: Origin::File(file), literal_entries: &[], match_type, bare_item });
                return Some(());
            }
            _ => return self.report_mismatch(term, "a prefix or a prefix list", &["prefixes"]),
        };
        let collect_item = |checker: &mut Self, item| {
            let item = checker.expand_term(term.with_expression(item))?;
            checker.collect_parts(item, match_type, parts)
        };
        self.check_nested(1, span, |checker| checker.check_each(items, collect_item)).map(drop)
    }

    /// The index and text of the file `path`, which `term` names.
    pub(super) fn open_file(&mut self, term: Term<'a>, path: &str, kind: FileKind) -> Option<(u32, &'a str)> {
        let result = self.files.find_dependency(term.span(), path, kind);
        let (file, text) = result.map_or_else(|diagnostic| self.report_in(term, *diagnostic), Some)?;
        self.record_file_reference(term.span(), file);
        Some((file, text))
    }

    /// Counts the entries of an exported file toward the limit. An error is fatal, so that no rule parses it again.
    pub(super) fn accept_entries<T>(
        &mut self,
        term: Term<'a>,
        path: &str,
        result: Result<Entries<T>, String>,
    ) -> Option<Vec<T>> {
        let describe_error = |cause| Diagnostic::error(term.span(), format!("cannot read `{path}`: {cause}"));
        let Entries { items, defect } =
            result.map_err(|cause| self.diagnostics.push_fatal(describe_error(cause))).ok()?;
        if let Some(defect) = defect {
            self.submission_errors.push(describe_error(defect));
        }
        self.syntax_size.count_prefixes(items.len(), term.span(), &mut self.diagnostics).map(|()| items)
    }

    /// Adds the file that `term` names to the cache, and returns its index.
    fn parse_prefix_file(&mut self, term: Term<'a>, path: &str) -> Option<u32> {
        let (file, text) = self.open_file(term, path, FileKind::PrefixList)?;
        if self.prefix_lists.entries_by_file.contains_key(&file) {
            return Some(file);
        }
        if text.trim().is_empty() && !is_json(path) {
            // A failed export must not silently disable a filter.
            let diagnostic = Diagnostic::error(term.span(), format!("the prefix list `{path}` is an empty file"));
            return self
                .report_in(term, diagnostic.with_help("if the list is meant to be empty, add a `#` comment to it"));
        }
        let entries = if is_json(path) {
            let ranges = self.accept_entries(term, path, bgpq4::parse_prefix_list(text))?;
            ranges.into_iter().map(|range| PrefixEntry { range, is_bare: false }).collect()
        } else {
            Parser::new(text, file, &mut self.syntax_size, &mut self.diagnostics).parse_prefix_file()
        };
        self.prefix_lists
            .entries_by_file
            .insert(file, PrefixFile { has_bare_block: has_bare_block(&entries), entries });
        Some(file)
    }

    fn intern_list(&mut self, parts: &[Part<'a>], name: Option<&str>, span: Span) -> Option<PrefixListId> {
        let key: Vec<_> = parts.iter().map(|part| (part.origin, part.match_type)).collect();
        if let Some(&id) = self.prefix_lists.ids_by_parts.get(&key) {
            return Some(id);
        }
        let entry_count = parts.iter().map(|part| self.prefix_lists.get_entries(part).len()).sum();
        self.charge_size(entry_count, span)?;
        let mut ranges = Vec::with_capacity(entry_count);
        for part in parts {
            ranges.extend(self.prefix_lists.get_entries(part).iter().map(|entry| entry.to_range(part.match_type)));
        }
        let name = match (name, ranges.as_slice()) {
            (Some(name), _) => name.to_owned(),
            (None, []) => "[]".to_owned(),
            (None, [only]) => format!("[{}]", only.prefix),
            (None, [first, ..]) => format!("[{}, ...]", first.prefix),
        };
        let id = self.add_prefix_list(PrefixList::new(name, ranges));
        self.prefix_lists.ids_by_parts.insert(key, id);
        Some(id)
    }

    /// Adds `list` to the program, unless it has one with the same ranges.
    pub(super) fn add_prefix_list(&mut self, list: PrefixList) -> PrefixListId {
        *self.prefix_lists.ids_by_content.entry(list.clone()).or_insert_with(|| {
            self.program.prefix_lists.push(list);
            self.program.prefix_lists.len() - 1
        })
    }
}

/// Whether a match type would change the meaning of `entries`.
fn has_bare_block(entries: &[PrefixEntry]) -> bool {
    entries.iter().any(|entry| entry.is_bare && entry.range.min_length < entry.range.max_length)
}
