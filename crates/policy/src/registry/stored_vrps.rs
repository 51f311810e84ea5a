//! The reader of the form in which a policy stores an RPKI export. Every node reads it after each refresh, and its fixed
//! syntax needs no CSV or JSON parser.

use super::rpki::{Vrp, build_vrp};
use super::{DataFormat, is_json};
use crate::poll_cancellation;
use crate::syntax::parse_prefix_text;

/// The text before the AS number, the prefix and the maximum length of a row, and after them.
pub(super) const CSV_ROW: [&str; 4] = ["AS", ",", ",", ""];
pub(super) const JSON_ROW: [&str; 4] = [r#"{"asn":"#, r#","prefix":""#, r#"","maxLength":"#, "}"];

/// Returns the result of [`super::rpki::parse_vrps`] if `text` has the stored form, and otherwise `None`.
pub(super) fn parse_stored_vrps(path: &str, text: &str) -> Option<Vec<Vrp>> {
    let format = DataFormat::from_vrp_path(path);
    let ((header, footer), separator) = (format.get_header_and_footer(), format.get_separator());
    let [before_asn, before_prefix, before_length, after_length] = if is_json(path) { JSON_ROW } else { CSV_ROW };
    let (mut rest, mut vrps) = (text.strip_prefix(&header)?.strip_suffix(footer)?, Vec::new());
    loop {
        poll_cancellation();
        let asn = parse_number(take_field(&mut rest, before_asn)?)?;
        let prefix = parse_prefix_text(take_field(&mut rest, before_prefix)?)?;
        let vrp = build_vrp(asn, prefix, parse_number(take_field(&mut rest, before_length)?)?).ok()?;
        vrps.last().is_none_or(|previous| *previous < vrp).then(|| vrps.push(vrp))?;
        match skip_text(rest, after_length)? {
            "" => return Some(vrps),
            next_rows => rest = skip_text(next_rows, separator)?,
        }
    }
}

/// `strip_prefix` without a call of `memcmp`.
fn skip_text<'a>(text: &'a str, expected: &str) -> Option<&'a str> {
    text.get(expected.len()..).filter(|_| expected.bytes().zip(text.bytes()).all(|(left, right)| left == right))
}

/// Consumes `expected_start` and the number or prefix after it, and returns the latter.
fn take_field<'a>(rest: &mut &'a str, expected_start: &str) -> Option<&'a str> {
    let text = skip_text(rest, expected_start)?;
    let length = text.bytes().take_while(|byte| matches!(byte, b'.'..=b':' | b'a'..=b'f')).count();
    *rest = &text[length..];
    Some(&text[..length])
}

/// JSON allows no leading zero.
fn parse_number<T: std::str::FromStr>(text: &str) -> Option<T> {
    text.parse().ok().filter(|_| text.len() == 1 || !text.starts_with('0'))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::registry::{normalize_vrps, rpki};

    const ROWS: &str = r#"{"asn":0,"prefix":"10.0.0.0/8","maxLength":8},
        {"asn":64500,"prefix":"192.0.2.0/24","maxLength":32}, {"asn":64500,"prefix":"2001:db8::/32","maxLength":128}"#;

    #[test]
    fn agrees_with_the_general_reader_after_any_change_of_one_byte() {
        let csv = "ASN,Prefix,Max Length\n0,10.0.0.0/8,8\n64500,2001:db8::/32,128\n64500,192.0.2.0/24,32".to_owned();
        for (path, export) in [("a.json", format!(r#"{{"roas":[{ROWS}]}}"#)), ("a.csv", csv)] {
            let stored = normalize_vrps(path, &export).unwrap();
            assert_eq!(parse_stored_vrps(path, &stored).unwrap().len(), 3);
            for (index, replacement) in
                itertools::iproduct!(0..stored.len(), ["", "0", "9", "00", "a", ",", ":", "\"", "\n"])
            {
                let text = [&stored[..index], replacement, &stored[index + 1..]].concat();
                if let Some(vrps) = parse_stored_vrps(path, &text) {
                    assert!(
                        rpki::parse_export(path, &text).and_then(|entries| entries.refuse_defect()) == Ok(vrps),
                        "{text}"
                    );
                }
            }
        }
    }
}
