//! Splits text into tokens. It never fails: the parser validates literals and reports stray characters.

use super::LineBlocks;
use crate::Span;
use crate::limits::MAX_TOKEN_BYTES;

/// The longest address: IPv6 with an embedded IPv4 address.
const MAX_ADDRESS_LENGTH: usize = 45;
const TWO_CHARACTER_OPERATORS: [&str; 9] = ["==", "!=", "<=", ">=", "=>", "->", "..", "&&", "||"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenKind {
    /// An identifier or a keyword.
    Word,
    Integer,
    /// Includes the quotes.
    String,
    UnterminatedString,
    Prefix,
    /// Longer than [`MAX_TOKEN_BYTES`].
    Oversized,
    /// An operator, a delimiter, or any other character.
    Punctuation,
    /// The parser sees none.
    Comment,
    End,
}

#[derive(Clone, Copy, Debug)]
pub struct Token {
    pub kind: TokenKind,
    pub span: Span,
}

/// Produces tokens on demand, so its memory does not depend on the size of the text.
pub(crate) struct Lexer<'a> {
    /// The whole text, or the current one of `blocks`, and its offset in the file.
    text: &'a str,
    text_start: usize,
    blocks: Option<&'a LineBlocks<'a>>,
    file: u32,
    /// An index into `text`.
    offset: usize,
    /// The end of the last token, which is the position of [`TokenKind::End`].
    last_end: u32,
    has_comments: bool,
}

impl<'a> Lexer<'a> {
    pub(crate) fn new(text: &'a str, file: u32) -> Self {
        Self { text, text_start: 0, blocks: None, file, offset: 0, last_end: 0, has_comments: false }
    }

    pub(crate) fn from_blocks(blocks: &'a LineBlocks<'a>, file: u32) -> Self {
        Self { blocks: Some(blocks), ..Self::new("", file) }
    }

    pub(super) fn get_source_text(&self) -> Option<&'a crate::SourceText> {
        self.blocks.map(|blocks| blocks.text)
    }

    /// The offset in the file up to which it has been split into tokens.
    pub(super) fn get_offset(&self) -> usize {
        self.text_start + self.offset
    }

    /// The text from `offset` to the end of some line. It may be empty.
    pub(super) fn peek_lines(&self, offset: usize) -> &'a str {
        offset.checked_sub(self.text_start).map_or("", |start| &self.text[start..])
    }

    /// Returns `false` at the end of the file.
    #[cold]
    fn load_block(&mut self, offset: usize) -> bool {
        let block = self.blocks.and_then(|blocks| blocks.find_block(offset));
        (self.text_start, self.text) = block.unwrap_or((offset, ""));
        self.offset = offset - self.text_start;
        block.is_some()
    }

    pub(super) fn with_comments(text: &'a str) -> Self {
        Self { has_comments: true, ..Self::new(text, 0) }
    }

    /// Continues after a token that ends at `offset`.
    pub(super) fn skip_to(&mut self, offset: usize) {
        self.last_end = offset as u32;
        match offset.checked_sub(self.text_start).filter(|&index| index <= self.text.len()) {
            Some(index) => self.offset = index,
            None => _ = self.load_block(offset),
        }
    }

    /// The next token and its text. At the end of the text, it is [`TokenKind::End`] on every call.
    #[inline(always)]
    pub(crate) fn read_token(&mut self) -> (Token, &'a str) {
        loop {
            self.offset += self.text.as_bytes()[self.offset..].iter().take_while(|&&byte| byte == b' ').count();
            let rest = &self.text[self.offset..];
            let skipped_length = match rest.chars().next() {
                None if self.blocks.is_some() && self.load_block(self.get_offset()) => 0,
                None => {
                    let span = Span { file: self.file, start: self.last_end, end: self.last_end };
                    return (Token { kind: TokenKind::End, span }, "");
                }
                Some('#') if !self.has_comments => find_line_end(rest),
                Some(first) if first.is_whitespace() || first == '\u{feff}' => first.len_utf8(),
                Some(first) => {
                    let (kind, length) = scan_token(rest, first);
                    let kind = if length > MAX_TOKEN_BYTES && first != '#' { TokenKind::Oversized } else { kind };
                    let start = self.get_offset() as u32;
                    self.offset += length;
                    self.last_end = start + length as u32;
                    return (
                        Token { kind, span: Span { file: self.file, start, end: self.last_end } },
                        &rest[..length],
                    );
                }
            };
            self.offset += skipped_length;
        }
    }
}

/// The length in bytes of the first line of `text`.
pub(crate) fn find_line_end(text: &str) -> usize {
    memchr::memchr2(b'\n', b'\r', text.as_bytes()).unwrap_or(text.len())
}

fn is_line_break(character: char) -> bool {
    matches!(character, '\n' | '\r')
}

/// The length in bytes of the longest prefix of `text` whose characters satisfy `predicate`.
fn scan_while(text: &str, predicate: impl Fn(char) -> bool) -> usize {
    let ascii_length = text.bytes().take_while(|&byte| byte.is_ascii() && predicate(byte.into())).count();
    match text.as_bytes().get(ascii_length) {
        Some(0x80..) => text.len() - text[ascii_length..].trim_start_matches(predicate).len(),
        _ => ascii_length,
    }
}

fn scan_token(text: &str, first: char) -> (TokenKind, usize) {
    let is_word_character = |character: char| character.is_alphanumeric() || character == '_';
    if first == ',' {
        (TokenKind::Punctuation, 1)
    } else if let Some(length) = scan_prefix(text) {
        (TokenKind::Prefix, length)
    } else if is_word_character(first) {
        let kind = if first.is_ascii_digit() { TokenKind::Integer } else { TokenKind::Word };
        (kind, scan_while(text, is_word_character))
    } else if first == '"' {
        let length = 1 + scan_while(&text[1..], |character| character != '"' && !is_line_break(character));
        if text[length..].starts_with('"') {
            (TokenKind::String, length + 1)
        } else {
            (TokenKind::UnterminatedString, length)
        }
    } else if first == '#' {
        (TokenKind::Comment, find_line_end(text))
    } else if TWO_CHARACTER_OPERATORS.iter().any(|operator| text.starts_with(operator)) {
        (TokenKind::Punctuation, 2)
    } else {
        (TokenKind::Punctuation, first.len_utf8())
    }
}

/// Recognizes `ADDRESS/LENGTH`, and a dotted quad without a length so that it gets a precise error.
fn scan_prefix(text: &str) -> Option<usize> {
    let is_address_byte = |byte: &u8| byte.is_ascii_hexdigit() | matches!(byte, b'.' | b':');
    let (address, rest) = text.split_at(text.bytes().take(MAX_ADDRESS_LENGTH).take_while(is_address_byte).count());
    match rest.strip_prefix('/') {
        Some(length) if !address.is_empty() => {
            Some(address.len() + 1 + scan_while(length, |digit| digit.is_ascii_digit()))
        }
        _ => (address.bytes().filter(|&byte| byte == b'.').count() == 3 && !address.contains(".."))
            .then_some(address.len()),
    }
}
