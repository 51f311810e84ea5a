//! From text to syntax trees.

pub(crate) mod ast;
mod declaration;
mod expression;
pub(crate) mod lexer;
mod literal;
mod parser;

pub(crate) use parser::{Parser, SyntaxSize};
