//! The reader of the form in which a policy stores an RPKI export. Every node reads it after each refresh, and its fixed
//! syntax needs no CSV or JSON parser.

use std::sync::Arc;

use foldhash::HashMap;

use super::rpki::{Vrp, build_vrp, parse_vrps};
use super::scan::{skip_text, split_any_prefix, split_number};
use super::{DataFormat, is_json};
use crate::weak_cache::{find_value, insert_value};
use crate::{PrefixList, PrefixRange, SourceText, TextChunk, poll_cancellation};

/// A table is derived from another if at most one chunk in this many differs.
const MAX_CHANGED_FRACTION: usize = 2;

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

/// The table of an RPKI export.
pub(crate) struct VrpTable {
    pub list: PrefixList,
    text: SourceText,
}

/// Whether some lines are the first of a file, and whether they are the last.
type Position = [bool; 2];

impl VrpTable {
    /// Also returns the [`super::Entries::defect`]. After a refresh, this reads only the rows that have changed.
    pub(crate) fn parse(path: &str, text: &SourceText) -> Result<(Arc<Self>, Option<String>), String> {
        let (is_json, create_table) = (is_json(path), |list| Arc::new(Self { list, text: text.clone() }));
        let Some(list) = Self::parse_stored_form(is_json, path, text) else {
            let entries = parse_vrps(path, &text.get_range(0..text.len()))?;
            return Ok((create_table(build_list(&entries.items)), entries.defect));
        };
        let table = create_table(list);
        // An older table is kept, because it is the more likely to be that of a deployed version.
        let keys = text.chunks().iter().map(|chunk| (chunk.id(), is_json));
        keys.filter(|key| find_value::<Self>(key).is_none()).for_each(|key| insert_value(&key, &table));
        insert_value(&(path, is_json), &table);
        Ok((table, None))
    }

    /// Fails unless `text` has the stored form, apart from the order of its rows. The list then has one entry for each row.
    fn parse_stored_form(is_json: bool, path: &str, text: &SourceText) -> Option<PrefixList> {
        let mut bases = text.chunks().iter().filter_map(|chunk| find_value::<Self>(&(chunk.id(), is_json)));
        let mut bases = [find_value::<Self>(&(path, is_json)), bases.next()].into_iter().flatten();
        if let Some(list) =
            bases.find_map(|base| base.list.replace_vrps(list_changed_rows(is_json, [&base.text, text])?))
        {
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
}

fn build_list(vrps: &[Vrp]) -> PrefixList {
    PrefixList::from_vrps("rpki_covered".to_owned(), vrps.iter().map(|vrp| (vrp.asn, vrp.range)))
}

fn list_chunks(text: &SourceText) -> impl Iterator<Item = (&TextChunk, Position)> {
    let chunks = text.chunks();
    chunks.iter().enumerate().map(|(index, chunk)| (chunk, [index == 0, index + 1 == chunks.len()]))
}

/// Returns the rows that only the first text has, and those that only the second has, possibly with common ones in both. Fails
/// if many chunks differ, or unless the second has the stored form. The first must have it.
fn list_changed_rows(is_json: bool, texts: [&SourceText; 2]) -> Option<[Vec<(u32, PrefixRange)>; 2]> {
    let mut balances = HashMap::<_, (isize, &TextChunk)>::default();
    for (text, sign) in texts.into_iter().zip([-1, 1]) {
        list_chunks(text)
            .for_each(|(chunk, position)| balances.entry((chunk.id(), position)).or_insert((0, chunk)).0 += sign);
    }
    balances.retain(|_, (balance, _)| *balance != 0);
    (balances.len() / 2 < texts[1].chunks().len() / MAX_CHANGED_FRACTION).then_some(())?;
    let mut rows = [Vec::new(), Vec::new()];
    for ((_, position), (balance, chunk)) in balances {
        let vrps = parse_stored_rows(is_json, chunk, position).filter(|_| balance.abs() == 1)?;
        rows[usize::from(balance > 0)].extend(vrps.iter().map(|vrp| (vrp.asn, vrp.range)));
    }
    Some(rows)
}

/// Parses whole lines of the stored form, of which at least one is a row.
pub(super) fn parse_stored_rows(is_json: bool, text: &str, [is_first, is_last]: Position) -> Option<Vec<Vrp>> {
    let format = if is_json { DataFormat::VrpJson } else { DataFormat::VrpCsv };
    let ((header, footer), separator) = (format.get_header_and_footer(), format.get_separator());
    let row = if is_json { JSON_ROW } else { CSV_ROW };
    let rows = text.strip_prefix(if is_first { &header } else { "" })?.strip_suffix(if is_last {
        footer
    } else {
        separator
    })?;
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
            let result = VrpTable::parse("changed.csv", &text.as_str().into());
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
            for text in list_mutations(&stored) {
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
