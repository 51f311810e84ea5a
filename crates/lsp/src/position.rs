//! Converts between byte offsets and the protocol's positions, which count UTF-16 code units.

use lsp_types::Position;

/// The offset of each line. The protocol ends a line at `\n`, `\r\n` or `\r`.
fn list_line_starts(text: &str) -> impl Iterator<Item = usize> {
    let bytes = text.as_bytes();
    let ends = memchr::memchr2_iter(b'\n', b'\r', bytes).filter(|&offset| !bytes[offset..].starts_with(b"\r\n"));
    std::iter::once(0).chain(ends.map(|offset| offset + 1))
}

pub(crate) fn offset_to_position(text: &str, offset: usize) -> Position {
    let lines = (0..).zip(list_line_starts(text)).take_while(|&(_, start)| start <= offset);
    let (line, start) = lines.last().unwrap_or_default();
    Position::new(line, text[start..offset].encode_utf16().count() as u32)
}

/// A position past the end of its line, or of the text, is clamped to that end.
pub(crate) fn position_to_offset(text: &str, position: Position) -> usize {
    let line_start = list_line_starts(text).nth(position.line as usize).unwrap_or(text.len());
    let mut unit_count = 0;
    let before = text[line_start..].chars().take_while(|character| {
        unit_count += character.len_utf16() as u32;
        unit_count <= position.character && !matches!(character, '\n' | '\r')
    });
    line_start + before.map(char::len_utf8).sum::<usize>()
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &str = "ab\r\n\"é🛰\" x";

    #[test]
    fn columns_count_utf16_code_units() {
        let offset = TEXT.find('x').unwrap();
        assert_eq!(offset_to_position(TEXT, offset), Position::new(1, 6));
        assert_eq!(position_to_offset(TEXT, Position::new(1, 6)), offset);
    }

    #[test]
    fn out_of_range_position_is_clamped() {
        assert_eq!(position_to_offset(TEXT, Position::new(0, 99)), 2);
        assert_eq!(position_to_offset(TEXT, Position::new(99, 0)), TEXT.len());
    }
}
