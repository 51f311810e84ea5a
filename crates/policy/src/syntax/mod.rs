//! From text to syntax trees. The functions here serve tools that work on one file, such as the merge.

pub mod ast;
mod declaration;
mod expression;
pub(crate) mod lexer;
mod literal;
mod parser;
mod prefix_entries;

pub use lexer::{Token, TokenKind};
pub(crate) use literal::parse_prefix_text;
pub(crate) use parser::{Parser, SyntaxSize};
pub use prefix_entries::PrefixEntries;
pub(crate) use prefix_entries::abbreviate_entries;

use crate::diagnostic::DiagnosticSink;

/// Parses a policy file. Returns `None` if it has a syntax error.
pub fn parse_module(text: &str) -> Option<ast::Module> {
    Some(parse_text(text, 0, |parser| parser.parse_module())?.0)
}

/// Parses a prefix-list file. Returns `None` if it has a syntax error.
pub fn parse_prefix_file(text: &str) -> Option<Vec<ast::PrefixEntry>> {
    Some(parse_text(text, 0, |parser| parser.parse_prefix_file())?.0)
}

/// Yields the tokens of `text`, including its comments.
pub fn list_tokens(text: &str) -> impl Iterator<Item = Token> {
    let mut lexer = lexer::Lexer::with_comments(text);
    std::iter::repeat_with(move || lexer.read_token()).take_while(|token| token.kind != TokenKind::End)
}

/// Parses `text` as the only file of a policy. Returns `None` if it has a syntax error.
pub(crate) fn parse_text<T>(text: &str, file: u32, parse: impl FnOnce(Parser) -> T) -> Option<(T, SyntaxSize)> {
    let (mut size, mut diagnostics) = (SyntaxSize::default(), DiagnosticSink::default());
    let result = parse(Parser::new(text, file, &mut size, &mut diagnostics));
    diagnostics.into_sorted().is_empty().then_some((result, size))
}
