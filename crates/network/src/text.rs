//! Reading of text files.

use crate::{NetworkError, Problem};
use metaroute_csv::is_invisible;
use std::{borrow::Cow, fs::File, io::Read, path::Path};

pub(crate) use metaroute_csv::normalize_file;
pub use metaroute_csv::{normalize_line_ends, normalize_unicode};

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

/// Returns the number and trimmed content of each line that has more than a `#` comment.
pub fn list_content_lines(text: &str) -> Vec<(u32, String)> {
    list_lines_with(text, |line| line.split_once('#').map_or(line, |(content, _)| content))
}

/// As [`list_content_lines`], for a format in which `remove_comment` decides where a comment starts.
pub fn list_lines_with(text: &str, remove_comment: fn(&str) -> &str) -> Vec<(u32, String)> {
    let is_padding = |character: char| character.is_whitespace() || is_invisible(character);
    let read_content = |line: &str| remove_comment(line).trim_matches(is_padding).to_owned();
    (1..).zip(normalize_line_ends(text).lines().map(read_content)).filter(|(_, content)| !content.is_empty()).collect()
}
