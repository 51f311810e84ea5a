//! Makes text from a policy safe to print.

/// The number of bytes of a message or quoted expression that are shown.
const MAX_TEXT_BYTES: usize = 4096;

/// Whether `character` has the Unicode property `Bidi_Control`: it reorders the text around it on display.
pub(crate) fn is_bidirectional_control(character: char) -> bool {
    matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Writes terminal and bidirectional control characters as `\u{202e}`. Line feeds and tabs are kept.
pub(crate) fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.replace("\r\n", "\n").chars() {
        if (character.is_control() && !matches!(character, '\n' | '\t')) || is_bidirectional_control(character) {
            escaped.extend(character.escape_unicode());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// `text` with its control characters escaped, and with `...` in place of whatever follows its first 4,096 bytes.
pub fn sanitize_text(text: &str) -> String {
    let end = text.floor_char_boundary(MAX_TEXT_BYTES);
    escape_controls(&text[..end]) + if end < text.len() { "..." } else { "" }
}
