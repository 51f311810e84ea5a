//! The token cursor of the recursive-descent parser, with error reporting and recovery.
//!
//! A `parse_*` method returns `None` after it has reported an error.

use std::ops::Range;

use compact_str::CompactString;

use super::ast::{Expr, ExprKind, Name, RelativeSpan};
use super::lexer::{Lexer, Token, TokenKind};
use crate::diagnostic::DiagnosticSink;
use crate::ir::Fingerprint;
use crate::limits::{MAX_EXPANDED_SIZE, MAX_NESTING_DEPTH, MAX_PREFIX_COUNT, MAX_TOKEN_BYTES};
use crate::{Diagnostic, SourceText, Span, poll_cancellation};

/// Every other keyword is recognized by its position, so that it can also be a name or an enum value.
const RESERVED_WORDS: [&str; 10] = ["if", "then", "else", "match", "and", "or", "not", "has", "originate", "extend"];

const LOOKAHEAD_COUNT: usize = 4;

/// How much has been parsed in all the files of a policy. Its limits bound the memory of the syntax trees.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SyntaxSize {
    node_count: usize,
    pub prefix_count: usize,
}

impl SyntaxSize {
    pub(crate) fn from_prefix_count(prefix_count: usize) -> Self {
        Self { node_count: 0, prefix_count }
    }

    pub(super) fn subtract(self, other: Self) -> Self {
        Self { node_count: self.node_count - other.node_count, prefix_count: self.prefix_count - other.prefix_count }
    }

    /// Adds `other`, unless the sum exceeds a limit. Returns whether it did.
    pub(crate) fn try_add(&mut self, other: Self) -> bool {
        let sum = Self {
            node_count: self.node_count + other.node_count,
            prefix_count: self.prefix_count + other.prefix_count,
        };
        (sum.node_count <= MAX_EXPANDED_SIZE && sum.prefix_count <= MAX_PREFIX_COUNT).then(|| *self = sum).is_some()
    }

    pub(crate) fn count_prefixes(&mut self, count: usize, span: Span, diagnostics: &mut DiagnosticSink) -> Option<()> {
        self.prefix_count += count;
        check_limit(self.prefix_count, MAX_PREFIX_COUNT, "prefixes", span, diagnostics)
    }
}

#[inline]
fn check_limit(count: usize, limit: usize, unit: &str, span: Span, diagnostics: &mut DiagnosticSink) -> Option<()> {
    poll_cancellation();
    if count > limit {
        let diagnostic = Diagnostic::error(span, format!("the policy has more than {limit} {unit}"));
        diagnostics.push_fatal(diagnostic.with_label("the limit was reached here"));
    }
    (count <= limit).then_some(())
}

pub(crate) struct Parser<'a> {
    /// `None` if the tree shares nothing with other versions, and so has no segments.
    pub(super) text: Option<&'a SourceText>,
    pub(super) lexer: Lexer<'a>,
    /// A ring buffer of the next tokens, which starts at `index` modulo its length.
    lookahead: [(Token, &'a str); LOOKAHEAD_COUNT],
    index: usize,
    /// The span of the last consumed token.
    last_span: Span,
    /// The offset of the innermost segment that is being parsed.
    pub(super) origin: u32,
    pub(super) depth: usize,
    /// The largest `depth` within that segment.
    pub(super) max_depth: usize,
    /// Disjoint parts of the consumed text whose fingerprints are known, in ascending order.
    pub(super) hashed_ranges: Vec<(Range<usize>, Fingerprint)>,
    /// The span of the first token of the latest list item.
    pub(super) item_start: Option<Span>,
    /// The end of the text that was last looked up as a run of prefixes. No text is looked up twice.
    pub(super) searched_end: usize,
    pub(super) size: &'a mut SyntaxSize,
    pub(super) diagnostics: &'a mut DiagnosticSink,
}

impl<'a> Parser<'a> {
    pub(crate) fn new(mut lexer: Lexer<'a>, size: &'a mut SyntaxSize, diagnostics: &'a mut DiagnosticSink) -> Self {
        let lookahead: [_; LOOKAHEAD_COUNT] = std::array::from_fn(|_| lexer.read_token());
        let last_span = lookahead[0].0.span;
        Self {
            text: lexer.get_source_text(),
            lexer,
            lookahead,
            index: 0,
            last_span,
            origin: 0,
            depth: 0,
            max_depth: 0,
            hashed_ranges: Vec::new(),
            item_start: None,
            searched_end: 0,
            size,
            diagnostics,
        }
    }

    pub(super) fn peek_token(&self, offset: usize) -> Token {
        debug_assert!(offset < LOOKAHEAD_COUNT);
        self.lookahead[(self.index + offset) % LOOKAHEAD_COUNT].0
    }

    pub(super) fn peek_text(&self, offset: usize) -> &'a str {
        self.lookahead[(self.index + offset) % LOOKAHEAD_COUNT].1
    }

    /// The start of the next token.
    pub(super) fn get_offset(&self) -> usize {
        self.peek_token(0).span.start as usize
    }

    /// The end of the last consumed token.
    pub(super) fn get_end(&self) -> usize {
        self.last_span.end as usize
    }

    #[inline]
    pub(super) fn is_at(&self, text: &str) -> bool {
        self.peek_text(0).eq_ignore_ascii_case(text)
    }

    pub(super) fn is_at_end(&self) -> bool {
        self.peek_token(0).kind == TokenKind::End || self.diagnostics.is_full()
    }

    /// Whether the token at `offset` can be a name.
    pub(super) fn is_name(&self, offset: usize) -> bool {
        self.peek_token(offset).kind == TokenKind::Word
            && !RESERVED_WORDS.iter().any(|word| self.peek_text(offset).eq_ignore_ascii_case(word))
            && !self.is_declaration(offset)
    }

    /// Whether the tokens at `offset` can only be the start of a declaration.
    fn is_declaration(&self, offset: usize) -> bool {
        let is_keyword = |keyword| self.peek_text(offset).eq_ignore_ascii_case(keyword);
        match (self.peek_token(offset + 1).kind, self.peek_text(offset + 2)) {
            (TokenKind::String, _) => is_keyword("import"),
            (TokenKind::Word, ".") => is_keyword("attribute"),
            (TokenKind::Word, "=") => is_keyword("let") || is_keyword("policy"),
            (TokenKind::Word, "(") => is_keyword("let"),
            _ => false,
        }
    }

    /// Consumes one token and returns its text.
    pub(super) fn consume_token(&mut self) -> &'a str {
        let text = self.peek_text(0);
        self.last_span = self.peek_token(0).span;
        self.lookahead[self.index % LOOKAHEAD_COUNT] = self.lexer.read_token();
        self.index += 1;
        text
    }

    /// Consumes the tokens before `offset`, which must be the end of one.
    pub(super) fn skip_to(&mut self, offset: usize) {
        poll_cancellation();
        self.last_span = Span { end: offset as u32, ..self.peek_token(0).span };
        self.lexer.skip_to(offset);
        (self.lookahead, self.index) = (std::array::from_fn(|_| self.lexer.read_token()), 0);
    }

    #[inline]
    pub(super) fn consume_if(&mut self, text: &str) -> bool {
        let is_match = self.is_at(text);
        if is_match {
            self.consume_token();
        }
        is_match
    }

    pub(super) fn expect_token(&mut self, text: &str) -> Option<()> {
        if self.consume_if(text) { Some(()) } else { self.report_unexpected(&format!("`{text}`")) }
    }

    pub(super) fn parse_name(&mut self, expected: &str) -> Option<Name> {
        if !self.is_name(0) {
            return self.report_unexpected(expected);
        }
        self.count_node()?;
        let (span, text) = (self.peek_span(), self.consume_token());
        let is_lowercase = text.bytes().all(|byte| byte.is_ascii() && !byte.is_ascii_uppercase());
        Some(Name { span, text: if is_lowercase { text.into() } else { CompactString::from_str_to_lowercase(text) } })
    }

    /// The span of the next token, for the syntax tree.
    pub(super) fn peek_span(&self) -> RelativeSpan {
        self.to_relative_span(self.peek_token(0).span)
    }

    /// The span from the token `start` to the last consumed one, for the syntax tree.
    pub(super) fn close_span(&self, start: Span) -> RelativeSpan {
        self.to_relative_span(start.join(self.last_span))
    }

    fn to_relative_span(&self, span: Span) -> RelativeSpan {
        RelativeSpan { start: span.start - self.origin, end: span.end - self.origin }
    }

    /// Counts syntax that has been parsed before, unless parsing it here would report an error. Returns whether it did.
    pub(super) fn try_count_syntax(&mut self, size: SyntaxSize, depth: usize) -> bool {
        let is_counted =
            self.depth + depth <= MAX_NESTING_DEPTH && !self.diagnostics.is_full() && self.size.try_add(size);
        if is_counted {
            self.max_depth = self.max_depth.max(self.depth + depth);
        }
        is_counted
    }

    fn count_node(&mut self) -> Option<()> {
        self.size.node_count += 1;
        check_limit(
            self.size.node_count,
            MAX_EXPANDED_SIZE,
            "expressions and names",
            self.peek_token(0).span,
            self.diagnostics,
        )
    }

    pub(super) fn count_prefix(&mut self) -> Option<()> {
        let span = self.peek_token(0).span;
        self.size.count_prefixes(1, span, self.diagnostics)
    }

    pub(super) fn report_error<T>(&mut self, diagnostic: Diagnostic) -> Option<T> {
        self.diagnostics.push(diagnostic);
        None
    }

    pub(super) fn report_unexpected<T>(&mut self, expected: &str) -> Option<T> {
        self.report_error(self.describe_unexpected(expected))
    }

    pub(super) fn describe_unexpected(&self, expected: &str) -> Diagnostic {
        let (token, text) = (self.peek_token(0), self.peek_text(0));
        let found = match token.kind {
            TokenKind::UnterminatedString => {
                return Diagnostic::error(token.span, "unterminated string").with_label("no closing `\"` on this line");
            }
            TokenKind::Oversized => {
                return Diagnostic::error(token.span, format!("the token is longer than {MAX_TOKEN_BYTES} bytes"));
            }
            TokenKind::End => "the end of the file".to_owned(),
            TokenKind::Punctuation if text != "'" => format!("`{}`", text.escape_debug()),
            _ => format!("`{text}`"),
        };
        let diagnostic = Diagnostic::error(token.span, format!("expected {expected}, found {found}"))
            .with_label(format!("expected {expected}"));
        diagnostic.with_optional_help(suggest_replacement(text))
    }

    /// Parses `item, item, ...` between two delimiters. A trailing comma is allowed.
    pub(super) fn parse_delimited<T>(
        &mut self,
        [open, close]: [&str; 2],
        mut parse_item: impl FnMut(&mut Self) -> Option<T>,
    ) -> Option<Vec<T>> {
        let open_span = self.peek_token(0).span;
        self.expect_token(open)?;
        let mut items = Vec::new();
        while !self.consume_if(close) {
            items.push(parse_item(self)?);
            self.expect_separator(open_span, close)?;
        }
        Some(items)
    }

    /// As [`Self::parse_delimited`], for a list that can have segments.
    pub(super) fn parse_braced<T: Send + Sync + 'static>(
        &mut self,
        grammar: &str,
        parse_item: impl Fn(&mut Self) -> Option<T>,
    ) -> Option<super::Items<T>> {
        let open_span = self.peek_token(0).span;
        self.expect_token("{")?;
        let append_item = |parser: &mut Self, items: &mut Vec<T>| {
            items.push(parse_item(parser)?);
            parser.expect_separator(open_span, "}")
        };
        let items = self.parse_items(grammar, Vec::new(), |parser| !parser.is_at("}"), append_item)?;
        self.expect_token("}").map(|()| items)
    }

    fn expect_separator(&mut self, open_span: Span, close: &str) -> Option<()> {
        if self.consume_if(",") || self.is_at(close) {
            return Some(());
        }
        let diagnostic = self.describe_unexpected(&format!("`,` or `{close}`"));
        self.report_error(diagnostic.with_related(open_span, "opened here"))
    }

    /// Runs `parse` one nesting level deeper. Every recursive cycle of the grammar passes through here.
    pub(super) fn parse_nested(&mut self, parse: impl FnOnce(&mut Self) -> Option<Expr>) -> Option<Expr> {
        if self.depth == MAX_NESTING_DEPTH {
            let message = format!("the expression is nested more than {MAX_NESTING_DEPTH} levels deep");
            return self.report_error(Diagnostic::error(self.peek_token(0).span, message));
        }
        self.count_node()?;
        self.depth += 1;
        self.max_depth = self.max_depth.max(self.depth);
        let expression = parse(self);
        self.depth -= 1;
        expression
    }

    /// Skips to the next declaration, or to `keyword` if it comes first. Returns whether it found `keyword`.
    pub(super) fn skip_until(&mut self, keyword: Option<&str>) -> bool {
        while !self.is_at_end() && !self.is_declaration(0) {
            if keyword.is_some_and(|keyword| self.is_at(keyword)) {
                return true;
            }
            self.consume_token();
        }
        false
    }

    /// Parses an expression. After an error, resumes at `keyword` if this declaration has one.
    pub(super) fn parse_or_resume_at(&mut self, keyword: &str) -> Option<Expr> {
        let span = self.peek_span();
        self.parse_expression()
            .or_else(|| self.skip_until(Some(keyword)).then_some(Expr { kind: ExprKind::Error, span }))
    }
}

/// Help for a token that belongs to another language.
fn suggest_replacement(token: &str) -> Option<&'static str> {
    Some(match token {
        "&&" | "&" => "write `and`",
        "||" | "|" => "write `or`",
        "!" => "write `not`",
        "=" => "a comparison is written `==`",
        "-" => "integers are not negative, and a name cannot contain `-`",
        "/" => "a comment starts with `#`",
        ";" => "declarations need no separator, and several actions are written `do { A, B }`",
        "'" | "\u{201c}" | "\u{201d}" => "a symbol is written in straight double quotes",
        _ => return None,
    })
}
