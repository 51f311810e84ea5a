//! The parsed form of a file, which all the versions of a policy that have its text share.

use std::sync::Arc;

use metaroute_csv::is_invisible;

use crate::diagnostic::DiagnosticSink;
use crate::load::FileKind;
use crate::registry::{AsSet, ParsedExport, bgpq4, is_json, parse_table};
use crate::syntax::ast::{Module, PrefixEntry};
use crate::syntax::lexer::Lexer;
use crate::syntax::{LineBlocks, Parser, PrefixEntries, SyntaxSize};
use crate::weak_cache::{find_value, get_or_build};
use crate::{PrefixList, SourceText};

pub(crate) struct ParsedFile {
    /// Only a file that a tool has exported can be unreadable as a whole.
    pub content: Result<FileContent, String>,
    pub size: SyntaxSize,
    /// The first syntax error, or [`crate::registry::Entries::defect`].
    pub defect: Option<String>,
    /// The result of [`find_semicolon_comment`] for a prefix list in text form.
    pub semicolon_offset: Option<u32>,
}

/// One variant for each [`FileKind`].
pub(crate) enum FileContent {
    Module(Module),
    PrefixList(Arc<PrefixEntries>),
    Vrps(Arc<ParsedExport>),
    AsSet(AsSet),
}

impl ParsedFile {
    /// Returns the result of [`Self::load`] if that needs no parsing.
    pub(crate) fn find(kind: FileKind, path: &str, text: &SourceText) -> Option<Arc<Self>> {
        find_value(&(kind, is_json(path), text))
    }

    /// Parses `text` as if the policy had no other file.
    pub(crate) fn load(kind: FileKind, path: &str, text: &SourceText) -> Arc<Self> {
        get_or_build(&(kind, is_json(path), text), || {
            let result = match kind {
                FileKind::Vrps => Self::parse_vrps(path, text),
                FileKind::AsSet => Self::parse_as_set(path, text),
                FileKind::PrefixList if is_json(path) => Self::parse_bgpq4_list(path, text),
                _ => {
                    let mut diagnostics = DiagnosticSink::default();
                    let parsed = Self::parse_syntax(kind, text, 0, &mut SyntaxSize::default(), &mut diagnostics);
                    Ok(Self {
                        defect: diagnostics.into_sorted().into_iter().next().map(|error| error.message),
                        ..parsed
                    })
                }
            };
            result.unwrap_or_else(|cause| Self {
                content: Err(cause),
                size: SyntaxSize::default(),
                defect: None,
                semicolon_offset: None,
            })
        })
    }

    /// Returns the table of an RPKI export that could be read.
    pub(crate) fn get_table(&self) -> Option<&PrefixList> {
        if let Ok(FileContent::Vrps(table)) = &self.content { Some(&table.list) } else { None }
    }

    pub(crate) fn parse_syntax(
        kind: FileKind,
        text: &SourceText,
        file: u32,
        size: &mut SyntaxSize,
        diagnostics: &mut DiagnosticSink,
    ) -> Self {
        let blocks = LineBlocks::new(text);
        let parser = Parser::new(Lexer::from_blocks(&blocks, file), size, diagnostics);
        let content = match kind {
            FileKind::Module => FileContent::Module(parser.parse_module()),
            _ => FileContent::PrefixList(PrefixEntries::new(parser.parse_prefix_file()).into()),
        };
        let semicolon_offset = if kind == FileKind::Module { None } else { find_semicolon_comment(text) };
        Self { content: Ok(content), size: *size, defect: None, semicolon_offset }
    }

    fn parse_bgpq4_list(path: &str, text: &SourceText) -> Result<Self, String> {
        let (entries, defect) = match bgpq4::parse_large_list(path, text) {
            Some((export, first_prefix)) => (PrefixEntries::from_export(export, first_prefix), None),
            None => {
                let list = bgpq4::parse_prefix_list(&text.get_range(0..text.len()))?;
                let entries = list.items.into_iter().map(|range| PrefixEntry { range, is_bare: false });
                (PrefixEntries::new(entries.collect()), list.defect)
            }
        };
        let size = SyntaxSize::from_prefix_count(entries.entry_count);
        Ok(Self { content: Ok(FileContent::PrefixList(entries.into())), size, defect, semicolon_offset: None })
    }

    fn parse_as_set(path: &str, text: &SourceText) -> Result<Self, String> {
        let set = AsSet::parse(path, &text.get_range(0..text.len()))?;
        let size = SyntaxSize::from_prefix_count(set.asns.len());
        Ok(Self { content: Ok(FileContent::AsSet(set)), size, defect: None, semicolon_offset: None })
    }

    fn parse_vrps(path: &str, text: &SourceText) -> Result<Self, String> {
        let (table, defect) = parse_table(path, text)?;
        let size = SyntaxSize::from_prefix_count(table.list.ranges().len());
        Ok(Self { content: Ok(FileContent::Vrps(table)), size, defect, semicolon_offset: None })
    }
}

/// Returns the offset of the first `;` that starts a line with a prefix. It is a separator, but looks like a comment.
fn find_semicolon_comment(text: &SourceText) -> Option<u32> {
    text.chunks().iter().find(|chunk| chunk.contains(';'))?;
    let mut line_end = 0;
    text.get_range(0..text.len()).split_inclusive(['\n', '\r']).find_map(|line| {
        line_end += line.len();
        strip_semicolon_comment(line).map(|content| (line_end - content.len() - 1) as u32)
    })
}

/// Returns what follows the `;` that starts `line`, if that has a prefix.
pub(crate) fn strip_semicolon_comment(line: &str) -> Option<&str> {
    let content = line.trim_start_matches(|character: char| character.is_whitespace() || is_invisible(character));
    content.strip_prefix(';').filter(|content| content.split('#').next().is_some_and(|code| code.contains('/')))
}
