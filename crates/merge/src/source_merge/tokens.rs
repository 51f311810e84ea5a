//! A lazy scanner that finds only the boundaries of tokens and brackets.

use std::ops::Range;

pub(super) fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'.' | b':' | b'/') || !byte.is_ascii()
}

pub(crate) fn is_prefix(token: &str) -> bool {
    token.bytes().next().is_some_and(is_word_byte) && token.contains('/')
}

pub(super) fn is_keyword(token: &str, keywords: &[&str]) -> bool {
    keywords.iter().any(|keyword| token.eq_ignore_ascii_case(keyword))
}

/// Yields the byte range of each token, skipping white space and comments.
fn scan_tokens(text: &str) -> impl Iterator<Item = Range<usize>> {
    fn skip_while(bytes: &[u8], start: usize, predicate: impl Fn(u8) -> bool) -> usize {
        bytes[start..].iter().position(|&byte| !predicate(byte)).map_or(bytes.len(), |length| start + length)
    }
    let (bytes, mut end) = (text.as_bytes(), 0);
    std::iter::from_fn(move || {
        loop {
            let start = skip_while(bytes, end, |byte| byte.is_ascii_whitespace());
            end = match *bytes.get(start)? {
                b'#' => skip_while(bytes, start, |byte| !matches!(byte, b'\n' | b'\r')),
                b'"' => bytes.len().min(1 + skip_while(bytes, start + 1, |byte| !matches!(byte, b'"' | b'\n'))),
                b'=' | b'!' | b'<' | b'>' | b'-' => skip_while(bytes, start + 1, |byte| matches!(byte, b'=' | b'>')),
                byte if is_word_byte(byte) => skip_while(bytes, start, is_word_byte),
                _ => start + 1,
            };
            if bytes[start] != b'#' {
                return Some(start..end);
            }
        }
    })
}

pub(crate) fn list_tokens(text: &str) -> impl Iterator<Item = &str> {
    scan_tokens(text).map(|range| &text[range])
}

/// Yields the byte range of each *term*: a token outside all brackets, or a pair of brackets with its contents.
pub(super) fn scan_terms(text: &str) -> impl Iterator<Item = Range<usize>> {
    let mut tokens = scan_tokens(text);
    let get_depth_change = |token: &Range<usize>| match text.as_bytes()[token.start] {
        b'(' | b'[' | b'{' => 1,
        b')' | b']' | b'}' => -1,
        _ => 0,
    };
    std::iter::from_fn(move || {
        let mut term = tokens.next()?;
        let mut depth = get_depth_change(&term);
        while depth > 0
            && let Some(token) = tokens.next()
        {
            depth += get_depth_change(&token);
            term.end = token.end;
        }
        Some(term)
    })
}

pub(super) fn list_terms(text: &str) -> impl Iterator<Item = &str> {
    scan_terms(text).map(|range| &text[range])
}

/// Returns the text between the brackets of `term`, if it has them.
pub(super) fn strip_brackets(term: &str) -> Option<&str> {
    term.strip_prefix(['(', '[', '{'])?.strip_suffix([')', ']', '}'])
}
