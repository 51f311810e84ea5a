//! The reader of the form in which a policy stores an RPKI export. Every node reads it after each refresh, and its fixed
//! syntax needs no CSV or JSON parser.

use std::sync::Arc;

use itertools::Itertools;

use super::refresh::{ParsedExport, Position, list_changed_rows};
use super::rpki::{Vrp, build_vrp, parse_vrps};
use super::scan::{skip_text, split_any_prefix, split_number};
use super::{DataFormat, is_json};
use crate::memo::{Memoized, get_or_compute};
use crate::weak_cache::{find_value, insert_value};
use crate::{PrefixList, SourceText, TextChunk, poll_cancellation};

/// The text before the AS number, the prefix and the maximum length of a row, and after them.
pub(super) const CSV_ROW: [&str; 4] = ["AS", ",", ",", ""];
pub(super) const JSON_ROW: [&str; 4] = [r#"{"asn":"#, r#","prefix":""#, r#"","maxLength":"#, "}"];

/// An export that this process has converted to the stored form, and so need not read.
pub(crate) struct StoredVrps {
    pub text: SourceText,
    vrps: Vec<Vrp>,
}

impl StoredVrps {
    pub(super) fn register(text: SourceText, vrps: Vec<Vrp>) -> Arc<Self> {
        let stored = Arc::new(Self { text, vrps });
        insert_value(&stored.text, &stored);
        stored
    }
}

/// Returns the table of an RPKI export, and the [`super::Entries::defect`]. After a refresh, this reads only the rows that have changed.
pub(crate) fn parse_table(path: &str, text: &SourceText) -> Result<(Arc<ParsedExport>, Option<String>), String> {
    let (format, create_table) =
        (if is_json(path) { "roas" } else { "csv" }, |list| ParsedExport { list, text: text.clone() });
    if let Some(list) = parse_stored_form(format, path, text) {
        return Ok((create_table(list).register(format, path), None));
    }
    let entries = parse_vrps(path, &text.get_range(0..text.len()))?;
    Ok((create_table(build_list(&entries.items)).into(), entries.defect))
}

/// Fails unless `text` has the stored form, apart from the order of its rows. The list then has one entry for each row.
fn parse_stored_form(format: &str, path: &str, text: &SourceText) -> Option<PrefixList> {
    let is_json = is_json(path);
    let refresh_table = |base: Arc<ParsedExport>| {
        let texts = [&base.text, text].map(|text| list_chunks(text).map(|part| ((part.0.id(), part.1), part)));
        let rows = list_changed_rows(texts, |(chunk, position)| parse_stored_rows(is_json, chunk, position))?;
        base.list.replace_vrps(rows.map(|vrps| vrps.iter().map(|vrp| (vrp.asn, vrp.range)).collect()))
    };
    if let Some(list) = ParsedExport::list_bases(format, path, text).find_map(refresh_table) {
        return Some(list);
    }
    let build_distinct =
        |vrps: &[Vrp]| Some(build_list(vrps)).filter(|list| !vrps.is_empty() && list.ranges().len() == vrps.len());
    if let Some(stored) = find_value::<StoredVrps>(text).filter(|_| text.chunks()[0].starts_with('{') == is_json) {
        return build_distinct(&stored.vrps);
    }
    let mut vrps = Vec::with_capacity(text.count_lines(0..text.len()));
    for (chunk, position) in list_chunks(text) {
        vrps.extend(parse_stored_rows(is_json, chunk, position)?);
    }
    build_distinct(&vrps)
}

/// The first and the last row of a chunk that [`super::normalize_vrps`] could have written.
struct StoredChunk(Option<[Vrp; 2]>);

impl Memoized for StoredChunk {
    fn count_bytes(&self) -> usize {
        size_of::<Self>()
    }
}

/// Returns true only if [`super::normalize_vrps`] would return `text`. It reads no chunk that a recent call has read.
pub(crate) fn is_stored_form(path: &str, text: &SourceText) -> bool {
    let (is_json, format) = (is_json(path), DataFormat::from_vrp_path(path));
    let check_chunk = |chunk: &TextChunk, position| {
        let vrps = parse_stored_rows(is_json, chunk, position).filter(|vrps| vrps.is_sorted_by(Vrp::lt))?;
        let rows = format.render_rows(vrps.iter().copied().map_into());
        (strip_frame(&format, chunk, position) == rows.strip_suffix(format.get_separator()))
            .then(|| [vrps[0], vrps[vrps.len() - 1]])
    };
    let load_bounds = |(chunk, position): (&TextChunk, _)| {
        get_or_compute(&(chunk.id(), position, is_json), || StoredChunk(check_chunk(chunk, position))).0
    };
    let bounds: Option<Vec<_>> = list_chunks(text).map(load_bounds).collect();
    bounds.is_some_and(|bounds| !bounds.is_empty() && bounds.is_sorted_by(|earlier, later| earlier[1] < later[0]))
}

fn build_list(vrps: &[Vrp]) -> PrefixList {
    PrefixList::from_vrps("rpki_covered".to_owned(), vrps.iter().map(|vrp| (vrp.asn, vrp.range)))
}

fn list_chunks(text: &SourceText) -> impl ExactSizeIterator<Item = (&TextChunk, Position)> {
    let chunks = text.chunks();
    chunks.iter().enumerate().map(|(index, chunk)| (chunk, [index == 0, index + 1 == chunks.len()]))
}

/// Returns the rows of `text`, without what precedes the first and follows the last.
fn strip_frame<'a>(format: &DataFormat, text: &'a str, [is_first, is_last]: Position) -> Option<&'a str> {
    let (header, footer) = format.get_header_and_footer();
    text.strip_prefix(if is_first { &header } else { "" })?.strip_suffix(if is_last {
        footer
    } else {
        format.get_separator()
    })
}

/// Parses whole lines of the stored form, of which at least one is a row.
pub(super) fn parse_stored_rows(is_json: bool, text: &str, position: Position) -> Option<Vec<Vrp>> {
    let (format, row) = if is_json { (DataFormat::VrpJson, JSON_ROW) } else { (DataFormat::VrpCsv, CSV_ROW) };
    let (rows, separator) = (strip_frame(&format, text, position)?, format.get_separator());
    let (mut rest, mut vrps) = (rows.as_bytes(), Vec::new());
    loop {
        poll_cancellation();
        let (vrp, after) = split_vrp(rest, row)?;
        vrps.push(vrp);
        match after {
            [] => return Some(vrps),
            next_rows => rest = skip_text(next_rows, separator)?,
        }
    }
}

/// Reads a row of the syntax [`CSV_ROW`] or [`JSON_ROW`].
#[inline]
pub(super) fn split_vrp<'a>(
    bytes: &'a [u8],
    [before_asn, before_prefix, before_length, after_length]: [&str; 4],
) -> Option<(Vrp, &'a [u8])> {
    let (asn, rest) = split_number(skip_text(bytes, before_asn)?)?;
    let (prefix, rest) = split_any_prefix(skip_text(rest, before_prefix)?)?;
    let (max_length, rest) = split_number(skip_text(rest, before_length)?)?;
    Some((build_vrp(asn, prefix, max_length).ok()?, skip_text(rest, after_length)?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::registry::{list_mutations, normalize_vrps, rpki};

    const ROWS: &str = r#"{"asn":0,"prefix":"10.0.0.0/8","maxLength":8},
        {"asn":64500,"prefix":"192.0.2.0/24","maxLength":32}, {"asn":64500,"prefix":"2001:db8::/32","maxLength":128}"#;

    #[test]
    fn table_from_changed_rows_equals_that_of_the_general_reader() {
        let format_row =
            |index: usize| format!("AS{},10.{}.{}.0/24,{}\n", index % 7919, index % 199, index % 256, 24 + index % 3);
        let rows: Vec<_> = (0..30_000).map(format_row).collect();
        let parse_table = |rows: &[String]| {
            let text = format!("ASN,IP Prefix,Max Length\n{}", rows.concat());
            let result = super::parse_table("changed.csv", &text.as_str().into());
            let expected = rpki::parse_export("changed.csv", &text).map(|entries| build_list(&entries.items));
            assert_eq!(result.clone().map(|(table, _)| table.list.key()), expected.map(|list| list.key()));
            result
        };
        let _base = parse_table(&rows);
        for (start, removed_count) in itertools::iproduct!([0, 12_345, 29_998], 0..3) {
            for added in [
                vec![],
                vec![format_row(40_000)],
                vec![format_row(40_000); 2],
                vec![format_row(5)],
                vec![format_row(start); 2],
                vec!["AS1,10.0.0.1/8,8\n".to_owned()],
            ] {
                parse_table(&[&rows[..start], &added, &rows[start + removed_count..]].concat()).ok();
            }
        }
    }

    #[test]
    fn agrees_with_the_general_reader_after_any_change_of_one_byte() {
        let csv = "ASN,Prefix,Max Length\n0,10.0.0.0/8,8\n64500,2001:db8::/32,128\n64500,192.0.2.0/24,32".to_owned();
        for (path, export) in [("a.json", format!(r#"{{"roas":[{ROWS}]}}"#)), ("a.csv", csv)] {
            let stored = normalize_vrps(path, &export).unwrap().text.to_string();
            let parse_rows = |text: &str| parse_stored_rows(is_json(path), text, [true; 2]);
            assert_eq!(parse_rows(&stored).unwrap().len(), 3);
            assert!(is_stored_form(path, &stored.as_str().into()));
            for text in list_mutations(&stored) {
                if is_stored_form(path, &text.as_str().into()) {
                    assert_eq!(normalize_vrps(path, &text).unwrap().text, text.as_str());
                }
                if let Some(vrps) = parse_rows(&text).filter(|vrps| vrps.is_sorted_by(Vrp::lt)) {
                    assert!(
                        rpki::parse_export(path, &text).and_then(|entries| entries.refuse_defect()) == Ok(vrps),
                        "{text}"
                    );
                }
            }
        }
    }
}
