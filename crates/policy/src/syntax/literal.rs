//! Integers, communities, strings and prefixes, and the grammar of a prefix-list file.

use std::net::IpAddr;
use std::sync::Arc;

use ipnet::{IpNet, Ipv4Net, Ipv6Net};

use super::ast::{ExprKind, MatchType, PrefixEntry};
use super::lexer::TokenKind;
use super::{Parser, PrefixEntries, SyntaxSize, hash_range};
use crate::ir::{Fingerprint, Fingerprinter};
use crate::limits::MAX_INTEGER;
use crate::prefix_list::has_host_bits;
use crate::weak_cache::{find_value, insert_value};
use crate::{CommunityRange, Diagnostic, PrefixRange, Span};

/// Consecutive prefixes of this length are not parsed again after an edit beside them.
const MIN_SHARED_RUN_BYTES: usize = 16 << 10;
/// The limit on prefixes and the cancellation are checked after this many bytes of them.
const MAX_BYPASS_BYTES: usize = 4 << 10;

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

    pub(super) fn is_at_community(&self) -> bool {
        let colon_offset = if self.peek_text(1) == ".." { 3 } else { 1 };
        self.is_at("*") || (self.peek_token(0).kind == TokenKind::Integer && self.peek_text(colon_offset) == ":")
    }

    /// Parses `FIELD:FIELD` or `FIELD:FIELD:FIELD`. If it `is_key`, the last `:` is not part of it.
    pub(super) fn parse_community(&mut self, is_key: bool) -> Option<ExprKind> {
        let (start, mut fields) = (self.peek_token(0).span, Vec::new());
        while fields.is_empty() || ((!is_key || self.peek_text(2) == ":") && self.consume_if(":")) {
            if self.consume_if("*") {
                fields.push(None);
                continue;
            }
            let first = self.parse_integer()?;
            fields.push(Some([first, if self.consume_if("..") { self.parse_integer()? } else { first }]));
        }
        let span = Span { end: self.get_end() as u32, ..start };
        match CommunityRange::new(&fields) {
            Ok(range) => Some(ExprKind::Community(range)),
            Err(cause) => self.report_error(Diagnostic::error(span, format!("invalid community: {cause}"))),
        }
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
        let (start, key) = (self.get_offset(), self.hash_long_run());
        let known = key.and_then(|key| find_value::<PrefixEntries>(&key));
        let entries =
            match known.filter(|known| self.try_count_syntax(SyntaxSize::from_prefix_count(known.entry_count), 0)) {
                Some(known) => {
                    self.skip_to(start + known.text_length);
                    known
                }
                None => self.parse_prefix_run()?,
            };
        // These tokens have ended the run.
        let last_token = self.peek_token(usize::from(!self.is_at("]")));
        if let Some(key) =
            key.filter(|_| last_token.kind != TokenKind::End && last_token.span.end as usize <= self.searched_end)
        {
            insert_value(&key, &entries);
            self.record_fingerprint(start, key);
        }
        Some(entries)
    }

    fn parse_prefix_run(&mut self) -> Option<Arc<PrefixEntries>> {
        let (start, mut entries) = (self.get_offset(), Vec::new());
        while entries.is_empty() || (self.peek_token(1).kind == TokenKind::Prefix && self.consume_if(",")) {
            self.consume_bare_prefixes(",", &mut entries);
            entries.push(self.parse_prefix_entry()?);
        }
        Some(PrefixEntries::new(entries).with_text_length(self.get_end() - start).into())
    }

    /// Returns the fingerprint of the text up to the next `]`, if that is long.
    fn hash_long_run(&mut self) -> Option<Fingerprint> {
        let (text, start) = (self.text?, Some(self.get_offset()).filter(|&start| start >= self.searched_end)?);
        self.searched_end = start;
        text.list_slices(start..text.len()).find(|slice| {
            let index = memchr::memchr(b']', slice);
            self.searched_end += index.map_or(slice.len(), |index| index + 1);
            index.is_some()
        })?;
        let mut state = Fingerprinter::new();
        (self.searched_end - start >= MIN_SHARED_RUN_BYTES)
            .then(|| hash_range(text, start..self.searched_end, &mut state))?;
        Some(state.to_fingerprint())
    }

    /// Consumes the valid prefixes of the usual forms that `separator` and another such prefix follow. They are most of a
    /// large policy's text, so they bypass the lexer.
    fn consume_bare_prefixes(&mut self, separator: &str, entries: &mut Vec<PrefixEntry>) {
        if self.peek_token(1).kind == TokenKind::Word {
            return;
        }
        let (text, initial_count) = (self.lexer.peek_lines(self.get_offset()).as_bytes(), entries.len());
        let (mut rest, mut previous, mut length) = (text, None, 0);
        while let Some((prefix, after)) =
            split_usual_prefix(rest.trim_ascii_start()).filter(|(prefix, _)| !has_host_bits(prefix))
        {
            entries.extend(previous.replace(prefix).map(PrefixEntry::from_bare_prefix));
            length = text.len() - rest.len();
            match after.strip_prefix(separator.as_bytes()).filter(|_| length < MAX_BYPASS_BYTES) {
                Some(next) if !separator.is_empty() || next.first() == Some(&b'\n') => rest = next,
                _ => break,
            }
        }
        if length > 0 && self.try_count_syntax(SyntaxSize::from_prefix_count(entries.len() - initial_count), 0) {
            self.skip_to(self.get_offset() + length);
        } else {
            entries.truncate(initial_count);
        }
    }

    /// Parses `PREFIX exact`, `PREFIX orlonger` or `PREFIX [ge LENGTH] [le LENGTH]`.
    fn parse_prefix_entry(&mut self) -> Option<PrefixEntry> {
        let start = self.peek_token(0).span;
        self.count_prefix()?;
        let prefix = self.parse_prefix()?;
        let bare = PrefixEntry::from_bare_prefix(prefix);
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
        let leading_max = if self.consume_if("le") { Some(self.parse_integer()?) } else { None };
        let min_length = if self.consume_if("ge") { self.parse_integer()? } else { shortest };
        let max_length = match leading_max {
            None if self.consume_if("le") => self.parse_integer()?,
            _ => leading_max.unwrap_or(longest),
        };
        if ![shortest, min_length, max_length, longest].is_sorted() {
            let message = format!("invalid length range {min_length}..{max_length} for `{prefix}`");
            let label = format!("expected {shortest} <= ge <= le <= {longest}");
            let span = Span { end: self.get_end() as u32, ..start };
            return self.report_error(Diagnostic::error(span, message).with_label(label));
        }
        Some(PrefixRange { prefix, min_length: min_length as u8, max_length: max_length as u8 })
    }

    fn parse_prefix(&mut self) -> Option<IpNet> {
        let span = self.peek_token(0).span;
        let text = self.consume_token();
        let diagnostic = match parse_prefix_text(text) {
            Some(prefix) if !has_host_bits(&prefix) => return Some(prefix),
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
                self.consume_bare_prefixes("", &mut ranges);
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
    match split_usual_prefix(text.as_bytes()) {
        Some((prefix, [])) => Some(prefix),
        _ => text.parse().ok(),
    }
}

/// Parses a prefix of a usual form at the start of `bytes` in one pass, and returns the bytes after it, of which the first
/// is no digit. The parser of [`IpNet`] backtracks.
#[inline]
pub(crate) fn split_usual_prefix(bytes: &[u8]) -> Option<(IpNet, &[u8])> {
    split_prefix_with(bytes, |rest| rest.strip_prefix(b"/"))
}

/// As [`split_usual_prefix`], for a format that spells `/` as `skip_slash` does.
#[inline]
pub(crate) fn split_prefix_with(bytes: &[u8], skip_slash: impl Fn(&[u8]) -> Option<&[u8]>) -> Option<(IpNet, &[u8])> {
    let (address, rest) = split_ipv4_address(bytes).or_else(|| split_ipv6_address(bytes))?;
    let (length, rest) =
        split_decimal(skip_slash(rest)?).filter(|(_, rest)| !rest.first().is_some_and(u8::is_ascii_digit))?;
    let prefix = match address {
        IpAddr::V4(address) => IpNet::V4(Ipv4Net::new(address, length).ok()?),
        IpAddr::V6(address) => IpNet::V6(Ipv6Net::new(address, length).ok()?),
    };
    Some((prefix, rest))
}

/// Parses `GROUP:GROUP::`.
fn split_ipv6_address(mut rest: &[u8]) -> Option<(IpAddr, &[u8])> {
    let mut groups = [0u16; 8];
    for index in 0..6 {
        let (digits, after) = rest.split_at(rest.iter().take(4).take_while(|byte| byte.is_ascii_hexdigit()).count());
        let values = digits.iter().filter_map(|&digit| char::from(digit).to_digit(16));
        groups[index] = values.reduce(|group, value| group << 4 | value)? as u16;
        rest = after.strip_prefix(b":")?;
        if let Some(after) = rest.strip_prefix(b":") {
            return Some((groups.into(), after));
        }
    }
    None
}

/// Parses `A.B.C.D`.
#[inline]
fn split_ipv4_address(mut rest: &[u8]) -> Option<(IpAddr, &[u8])> {
    let mut address = 0;
    for _ in 0..3 {
        let (octet, after) = split_decimal(rest)?;
        (address, rest) = (address << 8 | u32::from(octet), after.strip_prefix(b".")?);
    }
    let (octet, after) = split_decimal(rest)?;
    Some((IpAddr::V4((address << 8 | u32::from(octet)).into()), after))
}

/// The number of one to three digits, without a leading zero, that starts `bytes`, and the bytes after it.
#[inline]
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
