//! Prefix lists: literals, files and their concatenations.

use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use smallvec::SmallVec;

use super::allow_list::BareItem;
use super::expand::FrameId;
use super::{Checker, Term};
use crate::load::FileKind;
use crate::memo::{Memoized, get_or_compute};
use crate::parsed_files::{Export, ParsedExport, SyntaxFile, get_bgpq4_list};
use crate::registry::is_json;
use crate::syntax::ast::{ExprKind, MatchType};
use crate::syntax::{PrefixEntries, abbreviate_entries};
use crate::{Diagnostic, PrefixList, PrefixListId, SourceText, Span};

/// Caches that make each file and each list count once toward the limits, however many rules use them.
#[derive(Default)]
pub(super) struct PrefixLists {
    entries_by_file: HashMap<u32, Arc<PrefixEntries>>,
    by_term: HashMap<(Span, Option<FrameId>), (PrefixListId, Option<BareItem>)>,
    ids_by_parts: HashMap<Parts<(Origin, Option<MatchType>)>, PrefixListId>,
    ids_by_content: HashMap<PrefixList, PrefixListId>,
}

/// Where the entries of a part of a list are written.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Origin {
    Literal(Span),
    File(u32),
}

/// A file, or consecutive prefixes of a literal list.
struct Part {
    origin: Origin,
    entries: Arc<PrefixEntries>,
    match_type: Option<MatchType>,
    /// Applies if there is no `match_type`.
    bare_item: Option<BareItem>,
}

type Parts<T = Part> = SmallVec<[T; 1]>;

/// The union of several lists.
struct Concatenation(PrefixList);

impl Memoized for Concatenation {
    fn count_bytes(&self) -> usize {
        PrefixEntries::FIXED_BYTES + size_of_val(self.0.ranges())
    }
}

fn concatenate_parts(parts: &[Part]) -> PrefixList {
    if let [part] = parts {
        return part.entries.get_list(part.match_type).clone();
    }
    let lists = parts.iter().map(|part| part.entries.get_list(part.match_type)).collect_vec();
    let name = abbreviate_entries(parts.iter().flat_map(|part| part.entries.iter()));
    let ranges = lists.iter().flat_map(|list| list.ranges()).copied();
    get_or_compute(&(&name, &lists), || Concatenation(PrefixList::new(name.clone(), ranges.collect()))).0.clone()
}

impl<'a> Checker<'a> {
    /// Checks the right side of `prefix in`.
    pub(super) fn check_prefix_list(&mut self, list: Term<'a>) -> Option<PrefixListId> {
        let (term, aliases) = self.expand_with_aliases(list)?;
        let key = (term.span(), term.frame);
        let (id, bare_item) = match self.prefix_lists.by_term.get(&key) {
            Some(&cached) => cached,
            None => {
                let mut parts = Parts::new();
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
    fn collect_parts(&mut self, term: Term<'a>, match_type: Option<MatchType>, parts: &mut Parts) -> Option<()> {
        let span = term.span();
        let (items, match_type) = match term.kind() {
            ExprKind::List(items) => (items.as_slice(), match_type),
            ExprKind::Qualified(list, own_type) => (std::slice::from_ref(&**list), Some(*own_type)),
            ExprKind::Prefixes(entries) => {
                let bare_item = entries.has_bare_block.then_some(BareItem::Literal(span));
                parts.push(Part { origin: Origin::Literal(span), entries: entries.clone(), match_type, bare_item });
                return Some(());
            }
            ExprKind::PrefixFile(path) => {
                let file = self.parse_prefix_file(term, path)?;
                let entries = self.prefix_lists.entries_by_file[&file].clone();
                let bare_item = entries.has_bare_block.then_some(BareItem::File(span));
                parts.push(Part { origin: Origin::File(file), entries, match_type, bare_item });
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
    pub(super) fn open_file(&mut self, term: Term<'a>, path: &str, kind: FileKind) -> Option<(u32, &'a SourceText)> {
        let result = self.files.find_dependency(term.span(), path, kind);
        let (file, text) = result.map_or_else(|diagnostic| self.report_in(term, *diagnostic), Some)?;
        self.record_file_reference(term.span(), file);
        Some((file, text))
    }

    /// Counts the entries of an exported file toward the limit. An error is fatal, so that no rule parses it again.
    pub(super) fn accept_export<T: Clone>(
        &mut self,
        term: Term<'a>,
        path: &str,
        result: &ParsedExport<T>,
    ) -> Option<T> {
        let describe_error = |cause| Diagnostic::error(term.span(), format!("cannot read `{path}`: {cause}"));
        let Export { content, entry_count, defect } =
            result.as_ref().map_err(|cause| self.diagnostics.push_fatal(describe_error(cause))).ok()?;
        if let Some(defect) = defect {
            self.submission_errors.push(describe_error(defect));
        }
        self.syntax_size.count_prefixes(*entry_count, term.span(), &mut self.diagnostics).map(|()| content.clone())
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
            self.accept_export(term, path, &get_bgpq4_list(text))?
        } else {
            SyntaxFile { text, index: file, size: &mut self.syntax_size, diagnostics: &mut self.diagnostics }
                .parse_prefixes()
        };
        self.prefix_lists.entries_by_file.insert(file, entries);
        Some(file)
    }

    fn intern_list(&mut self, parts: &[Part], name: Option<&str>, span: Span) -> Option<PrefixListId> {
        let key: Parts<_> = parts.iter().map(|part| (part.origin, part.match_type)).collect();
        if let Some(&id) = self.prefix_lists.ids_by_parts.get(&key) {
            return Some(id);
        }
        self.charge_size(parts.iter().map(|part| part.entries.len()).sum(), span)?;
        let mut list = concatenate_parts(parts);
        list.name = name.map_or(list.name, Arc::from);
        let id = self.add_prefix_list(list);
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
