//! The validated ROA payloads (VRPs) that an RPKI validator exports as CSV or JSON.

use ipnet::IpNet;
use metaroute_csv::{CsvFile, CsvProblem, Row, RowProblem, normalize_file};
use rayon::prelude::*;
use serde::Deserialize;

use super::stored_vrps::parse_stored_rows;
use super::{Entries, build_range, is_json, parse_json};
use crate::parallel::{MIN_PARALLEL_BYTES, run_in_pool};
use crate::prefix_list::split_prefix;
use crate::syntax::parse_prefix_text;
use crate::{PrefixRange, poll_cancellation};

/// The first names are those of Routinator and rpki-client, and the second ones those of FORT.
const CSV_COLUMNS: [&str; 3] = ["ASN", "IP Prefix or Prefix", "Max Length or Max prefix length"];

/// The AS `asn` may originate the prefixes of `range`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Vrp {
    pub asn: u32,
    pub range: PrefixRange,
}

#[derive(Deserialize)]
struct Export {
    roas: Vec<Roa>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Roa {
    asn: Asn,
    #[serde(deserialize_with = "super::deserialize_prefix")]
    prefix: IpNet,
    max_length: u8,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Asn {
    Number(u32),
    Text(String),
}

/// The payloads of the file `path`, sorted and distinct.
pub(crate) fn parse_vrps(path: &str, text: &str) -> Result<Entries<Vrp>, String> {
    if let Some(items) = parse_stored_rows(is_json(path), text, [true; 2]).filter(|vrps| vrps.is_sorted_by(Vrp::lt)) {
        return Ok(Entries { items, defect: None });
    }
    run_in_pool(text.len() >= MIN_PARALLEL_BYTES, || parse_export(path, text))
}

pub(super) fn parse_export(path: &str, text: &str) -> Result<Entries<Vrp>, String> {
    let mut vrps =
        if is_json(path) { Entries { items: parse_json_export(text)?, defect: None } } else { parse_csv_export(text)? };
    if vrps.items.is_empty() {
        return Err(vrps.defect.unwrap_or_else(|| "the file has no ROA, as after a failed export".to_owned()));
    }
    // The derived order, with faster comparisons.
    vrps.items.par_sort_by_key(|Vrp { asn, range }| {
        let (family, address) = split_prefix(&range.prefix);
        (u64::from(*asn) << 1 | family as u64, address, range.min_length, range.max_length)
    });
    vrps.items.dedup();
    Ok(vrps)
}

fn parse_asn(text: &str) -> Option<u32> {
    let number = text.split_at_checked(2).filter(|(start, _)| start.eq_ignore_ascii_case("AS"));
    number.map_or(text, |(_, digits)| digits).parse().ok()
}

#[inline]
pub(super) fn build_vrp(asn: u32, prefix: IpNet, max_length: u8) -> Result<Vrp, String> {
    Ok(Vrp { asn, range: build_range(prefix, prefix.prefix_len(), max_length)? })
}

fn parse_json_export(text: &str) -> Result<Vec<Vrp>, String> {
    let convert_roa = |Roa { asn, prefix, max_length }| {
        let asn = match asn {
            Asn::Number(asn) => asn,
            Asn::Text(text) => parse_asn(&text).ok_or_else(|| format!("the ROA of {prefix} has an invalid `asn`"))?,
        };
        build_vrp(asn, prefix, max_length)
    };
    parse_json::<Export>(text, "an RPKI validator")?.roas.into_iter().map(convert_roa).collect()
}

struct RowMessage(String);

impl From<CsvProblem> for RowMessage {
    fn from(problem: CsvProblem) -> Self {
        Self(problem.to_string())
    }
}

impl RowProblem for RowMessage {
    type Error = String;

    fn into_error(self, _file: &str, line: u32) -> String {
        format!("line {line}: {}", self.0)
    }
}

fn parse_csv_export(text: &str) -> Result<Entries<Vrp>, String> {
    let text = normalize_file(text);
    match CsvFile::open("", &text, &CSV_COLUMNS).and_then(read_rows) {
        Ok(items) => Ok(Entries { items, defect: None }),
        Err(defect) => match CsvFile::open_unchecked("", &text, &CSV_COLUMNS).and_then(read_rows) {
            Ok(items) => Ok(Entries { items, defect: Some(defect) }),
            Err(_) => Err(defect),
        },
    }
}

fn read_rows(file: CsvFile<RowMessage>) -> Result<Vec<Vrp>, String> {
    let chunks = file.parse_chunks(|chunk| {
        poll_cancellation();
        let mut vrps = Vec::new();
        file.for_each_row_in(chunk, |row| parse_row(row).map(|vrp| vrps.push(vrp)).map_err(RowMessage))?;
        Ok(vrps)
    });
    Ok(chunks?.concat())
}

fn parse_row(row: &Row) -> Result<Vrp, String> {
    let asn = parse_asn(row.get_required(0)).ok_or("expected an ASN such as AS64500")?;
    let prefix = parse_prefix_text(row.get_required(1)).ok_or("expected a prefix such as 192.0.2.0/24")?;
    // Data frames write an integer column as `24.0`.
    let max_length = row.get_required(2);
    let max_length = max_length.strip_suffix(".0").unwrap_or(max_length);
    build_vrp(asn, prefix, max_length.parse().map_err(|_| "expected a maximum length such as 24")?)
}
