//! The parsed form of each kind of file, memoized by the file's text.

use std::sync::Arc;

use rayon::prelude::*;

use crate::diagnostic::DiagnosticSink;
use crate::load::{FileKind, FileTable};
use crate::memo::{Memoized, get_or_compute, is_cached};
use crate::parallel::{MIN_PARALLEL_BYTES, run_in_pool};
use crate::registry::{Entries, bgpq4, has_extension, is_json, rpki};
use crate::syntax::ast::{Module, PrefixEntry};
use crate::syntax::{Parser, PrefixEntries, SyntaxSize, parse_text};
use crate::{PrefixList, SourceText, poll_cancellation};

/// The result for a file in the policy's own syntax, or `None` if it has an error.
struct ParsedSyntax<T>(Option<(Arc<T>, SyntaxSize)>);

impl<T: Send + Sync + 'static> Memoized for ParsedSyntax<T> {
    fn count_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |(_, size)| size.count_bytes())
    }
}

/// The content of a file that a tool exported.
pub(crate) struct Export<T> {
    pub content: T,
    pub entry_count: usize,
    /// See [`Entries::defect`].
    pub defect: Option<String>,
}

pub(crate) type ParsedExport<T> = Result<Export<T>, String>;

impl<T: Send + Sync + 'static> Memoized for ParsedExport<T> {
    fn count_bytes(&self) -> usize {
        self.as_ref().map_or(0, |export| export.entry_count * PrefixEntries::ENTRY_BYTES)
    }
}

impl<T> Export<T> {
    fn new<E>(Entries { items, defect }: Entries<E>, convert: impl FnOnce(Vec<E>) -> T) -> Self {
        Self { entry_count: items.len(), content: convert(items), defect }
    }
}

/// One file of a policy, with the totals that its parser adds to.
pub(crate) struct SyntaxFile<'a> {
    pub text: &'a SourceText,
    pub index: u32,
    pub size: &'a mut SyntaxSize,
    pub diagnostics: &'a mut DiagnosticSink,
}

impl SyntaxFile<'_> {
    pub(crate) fn parse_module(self) -> Arc<Module> {
        let parsed = get_module(self.text, self.index);
        self.reuse_or_parse(&parsed, |parser| parser.parse_module())
    }

    pub(crate) fn parse_prefixes(self) -> Arc<PrefixEntries> {
        let parsed = get_prefix_file(self.text);
        self.reuse_or_parse(&parsed, parse_prefix_entries)
    }

    /// Diagnostics depend on the files that were parsed before, so a file that has any is parsed again.
    fn reuse_or_parse<T>(self, parsed: &ParsedSyntax<T>, parse: fn(Parser) -> T) -> Arc<T> {
        match &parsed.0 {
            Some((syntax, size)) if !self.diagnostics.is_full() && self.size.try_add(size) => syntax.clone(),
            _ => parse(Parser::new(self.text, self.index, self.size, self.diagnostics)).into(),
        }
    }
}

/// The spans in a syntax tree have the file's `index`.
fn get_module(text: &SourceText, index: u32) -> Arc<ParsedSyntax<Module>> {
    get_or_compute(&(text, index), || ParsedSyntax(parse_text(text, index, |parser| parser.parse_module().into())))
}

fn get_prefix_file(text: &SourceText) -> Arc<ParsedSyntax<PrefixEntries>> {
    get_or_compute(text, || ParsedSyntax(parse_text(text, 0, |parser| parse_prefix_entries(parser).into())))
}

fn parse_prefix_entries(parser: Parser) -> PrefixEntries {
    PrefixEntries::new(parser.parse_prefix_file())
}

pub(crate) fn get_bgpq4_list(text: &SourceText) -> Arc<ParsedExport<Arc<PrefixEntries>>> {
    let convert = |ranges: Vec<_>| {
        PrefixEntries::new(ranges.into_iter().map(|range| PrefixEntry { range, is_bare: false }).collect()).into()
    };
    get_or_compute(text, || Ok(Export::new(bgpq4::parse_prefix_list(text)?, convert)))
}

pub(crate) fn get_vrp_table(path: &str, text: &SourceText) -> Arc<ParsedExport<PrefixList>> {
    let convert = |vrps: Vec<rpki::Vrp>| {
        PrefixList::from_vrps("rpki_covered".to_owned(), vrps.into_iter().map(|vrp| (vrp.asn, vrp.range)))
    };
    get_or_compute(&(text, is_json(path)), || Ok(Export::new(rpki::parse_vrps(path, text)?, convert)))
}

/// Parses the files that are not in the cache in parallel, if they are large enough. The compiler then finds them there.
pub(crate) fn prefetch_files(files: &FileTable) {
    let is_parsed = |&(index, path, text): &(u32, &str, &SourceText)| match guess_file_kind(path, text) {
        FileKind::Module => is_cached::<ParsedSyntax<Module>>(&(text, index)),
        FileKind::PrefixList if is_json(path) => is_cached::<ParsedExport<Arc<PrefixEntries>>>(text),
        FileKind::PrefixList => is_cached::<ParsedSyntax<PrefixEntries>>(text),
        FileKind::Vrps => is_cached::<ParsedExport<PrefixList>>(&(text, is_json(path))),
    };
    let parse_file = |(index, path, text): (u32, &str, &SourceText)| {
        poll_cancellation();
        match guess_file_kind(path, text) {
            FileKind::Module => drop(get_module(text, index)),
            FileKind::PrefixList if is_json(path) => drop(get_bgpq4_list(text)),
            FileKind::PrefixList => drop(get_prefix_file(text)),
            FileKind::Vrps => drop(get_vrp_table(path, text)),
        }
    };
    let mut missing: Vec<_> = files.list_files().filter(|file| !is_parsed(file)).collect();
    missing.sort_by_key(|(_, _, text)| std::cmp::Reverse(text.len()));
    if missing.iter().skip(1).map(|(_, _, text)| text.len()).sum::<usize>() >= MIN_PARALLEL_BYTES {
        run_in_pool(true, || missing.into_iter().par_bridge().for_each(parse_file));
    }
}

/// Only the policy's use of a file determines its kind. A wrong guess costs time.
fn guess_file_kind(path: &str, text: &str) -> FileKind {
    if has_extension(path, ".csv") || (is_json(path) && text.starts_with("{\"roas\"")) {
        FileKind::Vrps
    } else if has_extension(path, ".txt") || is_json(path) {
        FileKind::PrefixList
    } else {
        FileKind::Module
    }
}
