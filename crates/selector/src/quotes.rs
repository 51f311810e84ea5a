//! Values in double quotes, which can contain the characters and words that otherwise end a value.

use itertools::Itertools;
use std::borrow::Cow;

/// Returns `text` with each byte of a quoted value replaced by `"`, so that an offset in the result is one in `text`.
///
/// A value is quoted if a quote follows `=` or `,`, and another closes it. `""` within it stands for one quote.
pub(crate) fn mask_quoted_values(text: &str) -> Cow<'_, str> {
    let (mut masked, mut end) = (Cow::Borrowed(text), 0);
    for (start, _) in text.match_indices('"') {
        if start >= end
            && text[..start].trim_end().ends_with(['=', ','])
            && let Some(length) = measure_quoted_value(&text[start..])
        {
            end = start + length;
            masked.to_mut().replace_range(start..end, &"\"".repeat(length));
        }
    }
    masked
}

/// Returns the length of the quoted value that `text` starts with.
fn measure_quoted_value(text: &str) -> Option<usize> {
    let mut length = 0;
    while let Some(rest) = text[length..].strip_prefix('"') {
        length += rest.find('"')? + 2;
    }
    Some(length).filter(|&length| length > 0)
}

/// Splits `text` at each character outside quoted values that satisfies `is_separator`.
pub fn split_outside_quotes(text: &str, is_separator: impl Fn(char) -> bool) -> Vec<&str> {
    let masked = mask_quoted_values(text);
    let separators = masked.match_indices(is_separator).map(|(start, separator)| (start, start + separator.len()));
    let bounds = [(0, 0)].into_iter().chain(separators).chain([(text.len(), text.len())]);
    bounds.tuple_windows().map(|((_, start), (end, _))| &text[start..end]).collect()
}

/// Splits `text` at the white space outside quoted values.
pub fn split_words(text: &str) -> Vec<&str> {
    split_outside_quotes(text, char::is_whitespace).into_iter().filter(|word| !word.is_empty()).collect()
}

pub(crate) fn unquote_value(text: &str) -> String {
    match measure_quoted_value(text) == Some(text.len()) {
        true => text[1..text.len() - 1].replace("\"\"", "\""),
        false => text.to_owned(),
    }
}

/// Returns `value` as `from COLUMN=` needs it.
pub fn quote_value(value: &str) -> Cow<'_, str> {
    let is_plain = !value.contains([',', '=', '#', '"'])
        && value.split(' ').eq(value.split_whitespace())
        && !value.split(' ').skip(1).any(super::is_keyword);
    if is_plain { value.into() } else { format!("\"{}\"", value.replace('"', "\"\"")).into() }
}
