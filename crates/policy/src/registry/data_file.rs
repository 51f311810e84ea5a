//! An exported file as a set of records, and its canonical text.

use std::collections::BTreeSet;
use std::fmt::{self, Write};
use std::sync::Arc;

use ipnet::IpNet;
use itertools::Itertools;
use rayon::prelude::*;

use super::stored_vrps::{CSV_ROW, JSON_ROW, StoredVrps};
use super::{Entries, bgpq4, is_json, rpki};
use crate::parallel::{MIN_PARALLEL_BYTES, run_in_pool};
use crate::{PrefixRange, SourceText};

/// The number of rows that one thread renders at a time.
const ROWS_PER_CHUNK: usize = 8192;

/// An RPKI export or a bgpq4 prefix list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DataFile {
    pub format: DataFormat,
    pub records: BTreeSet<DataRecord>,
}

/// The syntax of a [`DataFile`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DataFormat {
    VrpCsv,
    VrpJson,
    Bgpq4 { list_name: String },
}

/// A VRP, or without `asn` an entry of a prefix list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct DataRecord {
    pub asn: Option<u32>,
    pub range: PrefixRange,
}

impl DataFile {
    /// Parses the `.csv` or `.json` file `path` by the rules of a new submission.
    pub fn parse(path: &str, text: &str) -> Result<Self, String> {
        Self::parse_with(path, text, rpki::parse_vrps)
    }

    /// As [`Self::parse`] for each of many small texts, which would otherwise each start a thread.
    pub fn parse_each(path: &str, texts: &[String]) -> Vec<Result<Self, String>> {
        let parse_text = |text: &String| Self::parse_with(path, text, rpki::parse_in_current_pool);
        run_in_pool(false, || texts.iter().map(parse_text).collect())
    }

    fn parse_with(
        path: &str,
        text: &str,
        parse_vrps: fn(&str, &str) -> Result<Entries<rpki::Vrp>, String>,
    ) -> Result<Self, String> {
        let Some(Ok((list_name, entries))) = is_json(path).then(|| bgpq4::parse_named_list(text)) else {
            let records = parse_vrps(path, text)?.refuse_defect()?.into_iter().map_into().collect();
            return Ok(Self { format: DataFormat::from_vrp_path(path), records });
        };
        let records = entries.refuse_defect()?.into_iter().map(|range| DataRecord { asn: None, range });
        Ok(Self { format: DataFormat::Bgpq4 { list_name }, records: records.collect() })
    }

    /// Returns one line for each record, sorted and without other fields. Expiry times change in every RPKI export,
    /// and would give an unchanged policy a new hash and a diff of every line.
    pub fn render(&self) -> String {
        self.format.render_file(&[self.format.render_rows(self.records.iter().copied())])
    }
}

/// The [`DataFile::render`] of the RPKI export `path`.
pub(crate) fn normalize_vrps(path: &str, text: &str) -> Result<Arc<StoredVrps>, String> {
    let is_large = text.len() >= MIN_PARALLEL_BYTES;
    if is_json(path) && !is_large {
        // A policy may have 100,000 prefix lists in JSON. Refusing one takes much less time than starting a pool.
        rpki::parse_json_export(text)?;
    }
    run_in_pool(is_large, || {
        let (vrps, format) =
            (rpki::parse_in_current_pool(path, text)?.refuse_defect()?, DataFormat::from_vrp_path(path));
        let chunks = vrps.par_chunks(ROWS_PER_CHUNK).map(|chunk| format.render_rows(chunk.iter().copied().map_into()));
        let text = SourceText::from(format.render_file(&chunks.collect::<Vec<_>>()));
        text.hash_in_parallel();
        Ok(StoredVrps::register(text, vrps))
    })
}

impl DataFormat {
    pub(super) fn from_vrp_path(path: &str) -> Self {
        if is_json(path) { Self::VrpJson } else { Self::VrpCsv }
    }

    pub(super) fn get_separator(&self) -> &'static str {
        if *self == Self::VrpCsv { "\n" } else { ",\n" }
    }

    /// Each row ends in the separator. `write!` would take most of the time of loading an export.
    pub(super) fn render_rows(&self, records: impl Iterator<Item = DataRecord>) -> String {
        let (mut rows, mut prefix_text, [mut asn_text, mut min_text, mut max_text]) =
            (String::new(), String::new(), [itoa::Buffer::new(); 3]);
        let row = if *self == Self::VrpCsv { CSV_ROW } else { JSON_ROW };
        for DataRecord { asn, range } in records {
            format_prefix(range.prefix, &mut prefix_text);
            let (asn, prefix, max) =
                (asn_text.format(asn.unwrap_or(0)), prefix_text.as_str(), max_text.format(range.max_length));
            let pieces: &[&str] = match self {
                Self::VrpCsv | Self::VrpJson => &[row[0], asn, row[1], prefix, row[2], max, row[3]],
                _ if range.max_length == range.prefix.prefix_len() => &[r#"{"prefix":""#, prefix, r#"","exact":true}"#],
                _ => &[
                    r#"{"prefix":""#,
                    prefix,
                    r#"","exact":false,"greater-equal":"#,
                    min_text.format(range.min_length),
                    r#","less-equal":"#,
                    max,
                    "}",
                ],
            };
            rows.extend(pieces.iter().copied().chain([self.get_separator()]));
        }
        rows
    }

    /// Returns the text before and after the rows of a stored file.
    pub fn get_header_and_footer(&self) -> (String, &'static str) {
        match self {
            Self::VrpCsv => ("ASN,IP Prefix,Max Length\n".to_owned(), "\n"),
            Self::VrpJson => ("{\"roas\":[\n".to_owned(), "\n]}\n"),
            Self::Bgpq4 { list_name } => (format!("{{{}:[\n", serde_json::json!(list_name)), "\n]}\n"),
        }
    }

    /// `chunks` are results of [`Self::render_rows`].
    fn render_file(&self, chunks: &[String]) -> String {
        let (mut text, footer) = self.get_header_and_footer();
        let (header_length, body_length) = (text.len(), chunks.iter().map(String::len).sum::<usize>());
        text.reserve_exact(body_length + footer.len());
        text.extend(chunks.iter().map(String::as_str));
        text.truncate(header_length + body_length.saturating_sub(self.get_separator().len()));
        text + footer
    }
}

/// Replaces `text` with the `Display` form of `prefix`.
fn format_prefix(prefix: IpNet, text: &mut String) {
    text.clear();
    match prefix {
        IpNet::V4(prefix) => {
            for (octet, separator) in prefix.addr().octets().into_iter().zip(['.', '.', '.', '/']) {
                push_digits::<10>(octet.into(), text);
                text.push(separator);
            }
        }
        // The zeros at its end are its longest run of them.
        IpNet::V6(prefix) if (64..128).contains(&prefix.addr().to_bits().trailing_zeros()) => {
            for &group in &prefix.addr().segments()[..8 - prefix.addr().to_bits().trailing_zeros() as usize / 16] {
                push_digits::<16>(group.into(), text);
                text.push(':');
            }
            text.push_str(":/");
        }
        _ => return write!(text, "{prefix}").expect("a string accepts any text"),
    }
    push_digits::<10>(prefix.prefix_len().into(), text);
}

/// Appends a number of at most four digits.
#[inline]
fn push_digits<const RADIX: u32>(number: u32, text: &mut String) {
    for power in [RADIX.pow(3), RADIX.pow(2), RADIX, 1] {
        if number.max(1) >= power {
            text.extend(char::from_digit(number / power % RADIX, RADIX));
        }
    }
}

impl From<rpki::Vrp> for DataRecord {
    fn from(vrp: rpki::Vrp) -> Self {
        Self { asn: Some(vrp.asn), range: vrp.range }
    }
}

impl fmt::Display for DataRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.asn.iter().try_for_each(|asn| write!(formatter, "AS{asn} "))?;
        write!(formatter, "{} ge {} le {}", self.range.prefix, self.range.min_length, self.range.max_length)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn prefix_has_its_display_form() {
        let mut text = String::new();
        for groups in itertools::Itertools::multi_cartesian_product(std::iter::repeat_n([0, 9, 0x10, 0xa64, 0xffff], 5))
        {
            let address = std::net::Ipv6Addr::new(groups[0], groups[1], groups[2], groups[3], groups[4], 0, 0, 0);
            for address in [address.into(), std::net::IpAddr::V4(((address.to_bits() >> 96) as u32).into())] {
                super::format_prefix(address.into(), &mut text);
                assert_eq!(text, ipnet::IpNet::from(address).to_string());
            }
        }
    }
}
