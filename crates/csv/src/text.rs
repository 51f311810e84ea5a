//! Normalization of line ends and Unicode.

use std::borrow::Cow;
use unicode_normalization::UnicodeNormalization;

/// Gives texts that look the same one spelling: composed (NFC), with no invisible characters or no-break spaces.
pub fn normalize_unicode(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        return text.into();
    }
    let mut normalized = String::with_capacity(text.len());
    for line in text.split_inclusive('\n') {
        if line.is_ascii() {
            normalized += line;
        } else {
            let replace_space = |character| if matches!(character, '\u{a0}' | '\u{202f}') { ' ' } else { character };
            normalized.extend(line.chars().filter(|&character| !is_invisible(character)).map(replace_space).nfc());
        }
    }
    normalized.into()
}

/// Returns true for the soft hyphen, zero-width characters, direction marks and the byte-order mark.
pub fn is_invisible(character: char) -> bool {
    matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
}

/// Normalizes both the line ends and the Unicode of a CSV text.
pub fn normalize_file(text: &str) -> Cow<'_, str> {
    match normalize_line_ends(text) {
        Cow::Borrowed(text) => normalize_unicode(text),
        Cow::Owned(text) => normalize_unicode(&text).into_owned().into(),
    }
}

/// Makes every line end with a line feed, if some end with only a carriage return.
pub fn normalize_line_ends(text: &str) -> Cow<'_, str> {
    let bytes = text.as_bytes();
    let is_bare = |index: usize| !matches!(bytes.get(index + 1), Some(b'\r' | b'\n'));
    if memchr::memchr_iter(b'\r', bytes).any(is_bare) {
        text.replace("\r\n", "\n").replace('\r', "\n").into()
    } else {
        text.into()
    }
}
