//! From text to syntax trees. The functions here serve tools that work on one file, such as the merge.

pub mod ast;
mod declaration;
mod expression;
pub(crate) mod lexer;
mod line_blocks;
mod literal;
mod parser;
mod prefix_entries;
mod route_rule;
mod segment;

pub use lexer::{Token, TokenKind};
pub(crate) use line_blocks::{LineBlocks, hash_range};
pub(crate) use literal::{parse_prefix_text, split_prefix_with, split_usual_prefix};
pub(crate) use parser::{Parser, SyntaxSize};
pub use prefix_entries::PrefixEntries;
pub(crate) use prefix_entries::abbreviate_entries;
pub use segment::Items;

use crate::diagnostic::DiagnosticSink;
use lexer::Lexer;

/// Parses a policy file. Returns `None` if it has a syntax error.
pub fn parse_module(text: &str) -> Option<ast::Module> {
    Some(parse_text(Lexer::new(text, 0), |parser| parser.parse_module())?.0)
}

/// Parses a prefix-list file. Returns `None` if it has a syntax error.
pub fn parse_prefix_file(text: &str) -> Option<Vec<ast::PrefixEntry>> {
    Some(parse_text(Lexer::new(text, 0), |parser| parser.parse_prefix_file())?.0)
}

/// Yields the tokens of `text`, including its comments.
pub fn list_tokens(text: &str) -> impl Iterator<Item = Token> {
    let mut lexer = Lexer::with_comments(text);
    std::iter::repeat_with(move || lexer.read_token().0).take_while(|token| token.kind != TokenKind::End)
}

/// Parses a text as the only file of a policy. Returns `None` if it has a syntax error.
pub(crate) fn parse_text<T>(lexer: Lexer, parse: impl FnOnce(Parser) -> T) -> Option<(T, SyntaxSize)> {
    let (mut size, mut diagnostics) = (SyntaxSize::default(), DiagnosticSink::default());
    let result = parse(Parser::new(lexer, &mut size, &mut diagnostics));
    diagnostics.into_sorted().is_empty().then_some((result, size))
}
