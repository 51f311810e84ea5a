//! The validated ROA payloads (VRPs) that an RPKI validator exports as CSV or JSON.

use ipnet::IpNet;
use metaroute_csv::{CsvFile, CsvProblem, Row, RowProblem, normalize_file};
use rayon::prelude::*;
use serde::Deserialize;
use serde::de::{Deserializer, Error, Visitor};

use super::scan::skip_text;
use super::stored_vrps::{CSV_ROW, parse_stored_rows, split_vrp};
use super::{Entries, build_range, is_json, parse_json};
use crate::parallel::{MIN_PARALLEL_BYTES, run_in_pool};
use crate::prefix_list::{get_leading_bits, sort_by_leading_bits};
use crate::syntax::parse_prefix_text;
use crate::{PrefixRange, poll_cancellation};

/// The first names are those of Routinator and rpki-client, and the second ones those of FORT.
const CSV_COLUMNS: [&str; 3] = ["ASN", "IP Prefix or Prefix", "Max Length or Max prefix length"];
/// The unused columns with which a row of Routinator or rpki-client ends, as [`CsvFile::columns`] has them.
const VALIDATOR_LAST_COLUMNS: [&str; 3] = ["trust_anchor", "expires", "not_after"];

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

/// A number, or a string that may be no AS number. An untagged enum would take a third of the time of reading an export.
struct Asn(Option<u32>);

impl<'de> Deserialize<'de> for Asn {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self(None))
    }
}

impl Visitor<'_> for Asn {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an AS number")
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<Self, E> {
        u32::try_from(number).map(Some).map(Self).map_err(E::custom)
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Self, E> {
        Ok(Self(parse_asn(text)))
    }
}

/// The payloads of the file `path`, sorted and distinct.
pub(crate) fn parse_vrps(path: &str, text: &str) -> Result<Entries<Vrp>, String> {
    run_in_pool(text.len() >= MIN_PARALLEL_BYTES, || parse_in_current_pool(path, text))
}

pub(super) fn parse_in_current_pool(path: &str, text: &str) -> Result<Entries<Vrp>, String> {
    match if is_json(path) { parse_stored_rows(true, text, [true; 2]) } else { parse_usual_csv(text) } {
        Some(vrps) => Ok(Entries { items: sort_vrps(vrps), defect: None }),
        None => parse_export(path, text),
    }
}

pub(super) fn parse_export(path: &str, text: &str) -> Result<Entries<Vrp>, String> {
    let vrps =
        if is_json(path) { Entries { items: parse_json_export(text)?, defect: None } } else { parse_csv_export(text)? };
    if vrps.items.is_empty() {
        return Err(vrps.defect.unwrap_or_else(|| "the file has no ROA, as after a failed export".to_owned()));
    }
    Ok(Entries { items: sort_vrps(vrps.items), ..vrps })
}

/// Also removes duplicates.
fn sort_vrps(vrps: Vec<Vrp>) -> Vec<Vrp> {
    let shift = vrps.iter().fold(1, |bits, vrp| bits | vrp.asn).leading_zeros();
    let get_bits = |vrp: &Vrp| u64::from(vrp.asn) << (32 + shift) | get_leading_bits(&vrp.range.prefix) >> (32 - shift);
    let compare = |left: &Vrp, right: &Vrp| left.asn.cmp(&right.asn).then_with(|| left.range.compare(&right.range));
    let mut vrps = sort_by_leading_bits(vrps, get_bits, compare);
    vrps.dedup_by(|left, right| compare(left, right).is_eq());
    vrps
}

/// Reads the CSV of Routinator and rpki-client, if it has a row and no quoted cell.
fn parse_usual_csv(text: &str) -> Option<Vec<Vrp>> {
    let (header, rows) = text.strip_prefix("ASN,IP Prefix,Max Length")?.split_once('\n')?;
    let unused_count = ["", ",Trust Anchor", ",Trust Anchor,Expires"].iter().position(|columns| header == *columns)?;
    let find_row = |offset: usize| match offset.min(rows.len()).checked_sub(1) {
        Some(previous) => Some(previous + memchr::memchr(b'\n', &rows.as_bytes()[previous..])? + 1),
        None => Some(0),
    };
    let parse_part = |offset: usize| {
        poll_cancellation();
        let (mut rest, mut vrps) =
            (&rows.as_bytes()[find_row(offset)?..find_row(offset + MIN_PARALLEL_BYTES)?], Vec::new());
        while !rest.is_empty() {
            let (vrp, mut after) = split_vrp(rest, CSV_ROW)?;
            for _ in 0..unused_count {
                after = skip_text(after, ",")?;
                after =
                    &after[after.iter().take_while(|&&byte| byte.is_ascii_alphanumeric() || byte == b'-').count()..];
            }
            vrps.push(vrp);
            rest = skip_text(after, "\n")?;
        }
        Some(vrps)
    };
    let parts: Option<Vec<_>> = (0..rows.len()).into_par_iter().step_by(MIN_PARALLEL_BYTES).map(parse_part).collect();
    Some(parts?.concat()).filter(|vrps| !vrps.is_empty())
}

fn parse_asn(text: &str) -> Option<u32> {
    let number = text.split_at_checked(2).filter(|(start, _)| start.eq_ignore_ascii_case("AS"));
    number.map_or(text, |(_, digits)| digits).parse().ok()
}

#[inline]
pub(super) fn build_vrp(asn: u32, prefix: IpNet, max_length: u8) -> Result<Vrp, String> {
    Ok(Vrp { asn, range: build_range(prefix, prefix.prefix_len(), max_length)? })
}

pub(super) fn parse_json_export(text: &str) -> Result<Vec<Vrp>, String> {
    let convert_roa = |Roa { asn, prefix, max_length }| {
        let Asn(asn) = asn;
        build_vrp(asn.ok_or_else(|| format!("the ROA of {prefix} has an invalid `asn`"))?, prefix, max_length)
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
        Ok(items) => Ok(Entries { items, defect: check_last_row(&text).err() }),
        Err(defect) => match CsvFile::open_unchecked("", &text, &CSV_COLUMNS).and_then(read_rows) {
            Ok(items) => Ok(Entries { items, defect: Some(defect) }),
            Err(_) => Err(defect),
        },
    }
}

/// Refuses a last row without a line end whose cell in the last column is only the start of those above it. All digits
/// count as equal, because expiry times differ. A truncated cell of [`CSV_COLUMNS`] is invalid by itself.
fn check_last_row(text: &str) -> Result<(), String> {
    if text.ends_with(['\n', '\r']) {
        return Ok(());
    }
    let file = CsvFile::<RowMessage>::open_export("", text, &CSV_COLUMNS)?;
    let last_index = file.columns.len() - 1;
    if !VALIDATOR_LAST_COLUMNS.contains(&file.columns[last_index].as_str()) {
        return Ok(());
    }
    let (last_line, mut patterns) = (text.lines().count() as u32, foldhash::HashSet::<String>::default());
    file.for_each_row(|row| {
        let pattern = row.get_cell(last_index).replace(|character: char| character.is_ascii_digit(), "0");
        let is_truncated = row.line == last_line
            && !patterns.contains(&pattern)
            && (pattern.is_empty() || patterns.iter().any(|other| other.starts_with(&pattern)));
        patterns.insert(pattern);
        let message = "the file ends inside this row; export it again, or add a line end if the row is complete";
        if is_truncated { Err(RowMessage(message.to_owned())) } else { Ok(()) }
    })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usual_csv_agrees_with_the_general_reader_after_any_change_of_one_byte() {
        let header = "ASN,IP Prefix,Max Length,Trust Anchor,Expires\n";
        let original =
            format!("{header}AS9,2001:db8::/32,48,ripe,17\nAS7,10.0.0.0/8,9,arin,18\nAS7,10.0.0.0/8,9,a,1\n");
        let rows: String = (0..30_000).map(|asn| format!("AS{asn},10.0.0.0/8,9,arin,1\n")).collect();
        let large = header.to_owned() + &rows;
        assert_eq!([&original, &large].map(|text| parse_usual_csv(text).unwrap().len()), [3, 30_000]);
        for text in crate::registry::list_mutations(&original).chain([large]) {
            if let Some(vrps) = parse_usual_csv(&text) {
                assert!(parse_export("a.csv", &text).and_then(Entries::refuse_defect) == Ok(sort_vrps(vrps)), "{text}");
            }
        }
    }
}
