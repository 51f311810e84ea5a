//! Integers, strings and prefixes, and the grammar of a prefix-list file.

use std::sync::Arc;

use ipnet::{IpNet, Ipv4Net};

use super::ast::{MatchType, PrefixEntry};
use super::lexer::TokenKind;
use super::{Parser, PrefixEntries, SyntaxSize, parse_text};
use crate::limits::MAX_INTEGER;
use crate::memo::{Memoized, get_or_try_compute};
use crate::{Diagnostic, PrefixRange, Span};

/// Consecutive prefixes of a list.
struct PrefixRun {
    entries: Arc<PrefixEntries>,
    /// The bytes from the start of its first token to the end of its last.
    length: u32,
    size: SyntaxSize,
}

impl Memoized for PrefixRun {
    fn count_bytes(&self) -> usize {
        PrefixEntries::FIXED_BYTES + self.size.count_bytes()
    }
}

impl Parser<'_> {
    pub(super) fn parse_integer(&mut self) -> Option<u64> {
        let token = self.peek_token(0);
        if token.kind != TokenKind::Integer {
            return self.report_unexpected("an integer");
        }
        let text = self.consume_token();
        let digits = if text.contains('_') { &text.replace('_', "") } else { text };
        let diagnostic = match digits.parse() {
            Ok(value) if value <= MAX_INTEGER => return Some(value),
            _ if digits.bytes().all(|byte| byte.is_ascii_digit()) => {
                Diagnostic::error(token.span, format!("the integer exceeds the limit of {MAX_INTEGER} (2^48)"))
            }
            _ => Diagnostic::error(token.span, format!("invalid integer `{text}`"))
                .with_label("expected decimal digits and `_`"),
        };
        self.report_error(diagnostic)
    }

    pub(super) fn parse_string(&mut self, expected: &str) -> Option<String> {
        if self.peek_token(0).kind != TokenKind::String {
            return self.report_unexpected(expected);
        }
        if self.peek_text(0).contains(char::REPLACEMENT_CHARACTER) {
            let diagnostic = Diagnostic::error(self.peek_token(0).span, "the string is not valid UTF-8");
            return self.report_error(diagnostic.with_help("save the file as UTF-8"));
        }
        Some(self.consume_token().trim_matches('"').to_owned())
    }

    pub(super) fn parse_match_type(&mut self) -> Option<MatchType> {
        if self.consume_if("exact") {
            Some(MatchType::Exact)
        } else {
            self.consume_if("orlonger").then_some(MatchType::OrLonger)
        }
    }

    /// Parses a prefix and, in a list, the prefixes that directly follow it.
    pub(super) fn parse_prefix_entries(&mut self) -> Option<Arc<PrefixEntries>> {
        if self.item_start != Some(self.peek_token(0).span) {
            return Some(PrefixEntries::new(vec![self.parse_prefix_entry()?]).into());
        }
        self.reuse_prefix_run().or_else(|| self.parse_prefix_run())
    }

    fn parse_prefix_run(&mut self) -> Option<Arc<PrefixEntries>> {
        let mut entries = vec![self.parse_prefix_entry()?];
        while self.peek_token(1).kind == TokenKind::Prefix && self.consume_if(",") {
            entries.push(self.parse_prefix_entry()?);
        }
        Some(PrefixEntries::new(entries).into())
    }

    /// [`Self::parse_prefix_run`], memoized by the text up to the next `]`. Returns `None`, and consumes nothing, if the
    /// run has an error or may continue after that text.
    fn reuse_prefix_run(&mut self) -> Option<Arc<PrefixEntries>> {
        let start = Some(self.peek_token(0).span.start as usize).filter(|&start| start >= self.searched_end)?;
        let length = memchr::memchr(b']', &self.text.as_bytes()[start..]);
        self.searched_end = length.map_or(self.text.len(), |length| start + length + 1);
        let text = &self.text[start..self.searched_end];
        let run = get_or_try_compute(&text, || {
            let (result, size) = parse_text(text, 0, |mut parser| {
                let entries = parser.parse_prefix_run()?;
                let is_complete = parser.is_at("]") || parser.peek_token(1).kind != TokenKind::End;
                is_complete.then(|| (entries, parser.close_span(Span::default()).end))
            })?;
            result.map(|(entries, length)| PrefixRun { entries, length, size })
        })?;
        self.size.try_add(&run.size).then(|| self.skip_to(start as u32 + run.length))?;
        Some(run.entries.clone())
    }

    /// Parses `PREFIX exact`, `PREFIX orlonger` or `PREFIX [ge LENGTH] [le LENGTH]`.
    fn parse_prefix_entry(&mut self) -> Option<PrefixEntry> {
        let start = self.peek_token(0).span;
        self.count_prefix()?;
        let prefix = self.parse_prefix()?;
        let range = PrefixRange { prefix, min_length: prefix.prefix_len(), max_length: prefix.max_prefix_len() };
        let bare = PrefixEntry { range, is_bare: true };
        if self.peek_token(0).kind != TokenKind::Word {
            return Some(bare);
        }
        let range = match self.parse_match_type() {
            None if self.is_at("ge") || self.is_at("le") => self.parse_length_range(prefix, start)?,
            None => return Some(bare),
            match_type => bare.to_range(match_type),
        };
        Some(PrefixEntry { range, is_bare: false })
    }

    fn parse_length_range(&mut self, prefix: IpNet, start: Span) -> Option<PrefixRange> {
        let (shortest, longest) = (u64::from(prefix.prefix_len()), u64::from(prefix.max_prefix_len()));
        let min_length = if self.consume_if("ge") { self.parse_integer()? } else { shortest };
        let max_length = if self.consume_if("le") { self.parse_integer()? } else { longest };
        if ![shortest, min_length, max_length, longest].is_sorted() {
            let message = format!("invalid length range {min_length}..{max_length} for `{prefix}`");
            let label = format!("expected {shortest} <= ge <= le <= {longest}");
            return self.report_error(Diagnostic::error(self.close_span(start), message).with_label(label));
        }
        Some(PrefixRange { prefix, min_length: min_length as u8, max_length: max_length as u8 })
    }

    fn parse_prefix(&mut self) -> Option<IpNet> {
        let span = self.peek_token(0).span;
        let text = self.consume_token();
        let diagnostic = match parse_prefix_text(text) {
            Some(prefix) if prefix == prefix.trunc() => return Some(prefix),
            Some(prefix) => Diagnostic::error(span, format!("the prefix `{text}` has host bits set"))
                .with_help(format!("the block that contains it is `{}`", prefix.trunc())),
            None => Diagnostic::error(span, format!("invalid prefix `{text}`"))
                .with_label("expected CIDR form, such as `10.0.0.0/8` or `2001:db8::/32`"),
        };
        self.report_error(diagnostic)
    }

    /// Parses a prefix-list file: ranges separated by white space, commas or semicolons.
    pub(crate) fn parse_prefix_file(mut self) -> Vec<PrefixEntry> {
        let mut ranges = Vec::new();
        // Set after an error, so that the text up to the next prefix causes no further error.
        let mut is_recovering = false;
        while !self.is_at_end() {
            if self.peek_token(0).kind == TokenKind::Prefix {
                let range = self.parse_prefix_entry();
                is_recovering = range.is_none();
                ranges.extend(range);
            } else if is_recovering || self.is_at(",") || self.is_at(";") {
                self.consume_token();
            } else {
                let help = "write one unquoted prefix a line, and start a title or comment with `#`";
                self.report_error::<()>(self.describe_unexpected("a prefix").with_help(help));
                is_recovering = true;
            }
        }
        ranges
    }
}

/// Parses a prefix in CIDR form, which may have host bits set.
#[inline]
pub(crate) fn parse_prefix_text(text: &str) -> Option<IpNet> {
    parse_ipv4_prefix(text).or_else(|| parse_ipv6_prefix(text)).or_else(|| text.parse().ok())
}

/// Parses a valid `GROUP:GROUP::/LENGTH`, the form of nearly every IPv6 prefix, in one pass.
fn parse_ipv6_prefix(text: &str) -> Option<IpNet> {
    let (mut rest, mut groups) = (text.as_bytes(), [0u16; 8]);
    for index in 0..6 {
        let (digits, after) = rest.split_at(rest.iter().take(4).take_while(|byte| byte.is_ascii_hexdigit()).count());
        let values = digits.iter().filter_map(|&digit| char::from(digit).to_digit(16));
        groups[index] = values.reduce(|group, value| group << 4 | value)? as u16;
        rest = after.strip_prefix(b":")?;
        if let Some(length) = rest.strip_prefix(b":/") {
            let (length, _) = split_decimal(length).filter(|(_, trailing)| trailing.is_empty())?;
            return IpNet::new(groups.into(), length).ok();
        }
    }
    None
}

/// Parses a valid `A.B.C.D/LENGTH` in one pass. Such prefixes are most of a large policy's text, and the parser of
/// [`IpNet`] backtracks.
fn parse_ipv4_prefix(text: &str) -> Option<IpNet> {
    let (mut rest, mut octets) = (text.as_bytes(), [0; 4]);
    for (octet, separator) in octets.iter_mut().zip(*b".../") {
        (*octet, rest) = split_decimal(rest)?;
        rest = rest.strip_prefix(&[separator])?;
    }
    let (length, _) = split_decimal(rest).filter(|(_, trailing)| trailing.is_empty() && rest.len() <= 2)?;
    Ipv4Net::new(octets.into(), length).ok().map(IpNet::V4)
}

/// The number of one to three digits, without a leading zero, that starts `bytes`, and the bytes after it.
fn split_decimal(bytes: &[u8]) -> Option<(u8, &[u8])> {
    let (digits, rest) = match *bytes {
        [hundreds @ b'1'..=b'9', tens @ b'0'..=b'9', units @ b'0'..=b'9', ref rest @ ..] => {
            ([hundreds, tens, units], rest)
        }
        [tens @ b'1'..=b'9', units @ b'0'..=b'9', ref rest @ ..] => ([b'0', tens, units], rest),
        [units @ b'0'..=b'9', ref rest @ ..] => ([b'0', b'0', units], rest),
        _ => return None,
    };
    let value = digits.iter().fold(0, |value, digit| value * 10 + u32::from(digit - b'0'));
    Some((value.try_into().ok()?, rest))
}
