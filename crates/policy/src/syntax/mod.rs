//! From text to syntax trees. The functions here serve tools that work on one file, such as the merge.

pub mod ast;
mod declaration;
mod expression;
pub(crate) mod lexer;
mod literal;
mod parser;

pub use lexer::{Token, TokenKind};
pub(crate) use parser::{Parser, SyntaxSize};

use crate::diagnostic::DiagnosticSink;

/// Parses a policy file. Returns `None` if it has a syntax error.
pub fn parse_module(text: &str) -> Option<ast::Module> {
    parse_text(text, |parser| parser.parse_module())
}

/// Parses a prefix-list file. Returns `None` if it has a syntax error.
pub fn parse_prefix_file(text: &str) -> Option<Vec<ast::PrefixEntry>> {
    parse_text(text, |parser| parser.parse_prefix_file())
}

/// Yields the tokens of `text`, including its comments.
pub fn list_tokens(text: &str) -> impl Iterator<Item = Token> {
    let mut lexer = lexer::Lexer::with_comments(text);
    std::iter::repeat_with(move || lexer.read_token()).take_while(|token| token.kind != TokenKind::End)
}

fn parse_text<T>(text: &str, parse: impl FnOnce(Parser) -> T) -> Option<T> {
    let mut diagnostics = DiagnosticSink::default();
    let result = parse(Parser::new(text, 0, &mut SyntaxSize::default(), &mut diagnostics));
    diagnostics.into_sorted().is_empty().then_some(result)
}
