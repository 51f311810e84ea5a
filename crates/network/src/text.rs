//! Reading of text files.

use crate::{NetworkError, Problem};
use std::{borrow::Cow, fs::File, io::Read, path::Path};
use unicode_normalization::UnicodeNormalization;

/// Keeps every offset and line number within `u32`.
const MAX_FILE_BYTES: u64 = 1 << 30;

/// Reads a text file of at most 1 GiB, as [`decode_text`] decodes it.
pub fn read_text(path: &Path) -> Result<String, NetworkError> {
    let name = path.display().to_string();
    let wrap_error = |error| NetworkError::Read { path: path.to_owned(), error };
    let file = File::open(path).map_err(wrap_error)?;
    let size = file.metadata().map_err(wrap_error)?.len();
    if size <= MAX_FILE_BYTES {
        let mut bytes = Vec::with_capacity(size as usize);
        if file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes).map_err(wrap_error)? as u64 <= MAX_FILE_BYTES {
            return decode_text(&name, bytes);
        }
    }
    Err(Problem::FileTooLarge(MAX_FILE_BYTES).locate(&name, None))
}

/// Decodes UTF-8, or the encoding that a byte-order mark names. `file` is for the error message.
pub fn decode_text(file: &str, bytes: Vec<u8>) -> Result<String, NetworkError> {
    let (text, _, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    if has_errors {
        let line = text.lines().position(|line| line.contains(char::REPLACEMENT_CHARACTER));
        return Err(Problem::Encoding.locate(file, line.map(|index| index as u32 + 1)));
    }
    Ok(match text {
        // Reuses the buffer: a copy would be the slowest serial step of loading.
        Cow::Borrowed(text) if text.len() == bytes.len() => String::from_utf8(bytes).expect("the bytes are UTF-8"),
        text => text.into_owned(),
    })
}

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
fn is_invisible(character: char) -> bool {
    matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
}

/// Normalizes both the line ends and the Unicode of a CSV text.
pub(crate) fn normalize_file(text: &str) -> Cow<'_, str> {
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

/// Returns the number and trimmed content of each line that has more than a `#` comment.
pub fn list_content_lines(text: &str) -> Vec<(u32, String)> {
    let is_padding = |character: char| character.is_whitespace() || is_invisible(character);
    let strip_comment =
        |line: &str| line.split_once('#').map_or(line, |(content, _)| content).trim_matches(is_padding).to_owned();
    (1..).zip(normalize_line_ends(text).lines().map(strip_comment)).filter(|(_, content)| !content.is_empty()).collect()
}
