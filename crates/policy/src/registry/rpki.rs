//! The validated ROA payloads (VRPs) that an RPKI validator exports as CSV or JSON.

use ipnet::IpNet;
use itertools::Itertools;
use serde::Deserialize;

use super::{build_range, is_json, parse_json};
use crate::PrefixRange;

const CSV_COLUMNS: [&str; 3] = ["ASN", "IP Prefix", "Max Length"];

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
pub(crate) fn parse_vrps(path: &str, text: &str) -> Result<Vec<Vrp>, String> {
    let mut vrps = if is_json(path) { parse_json_export(text) } else { parse_csv_export(text) }?;
    if vrps.is_empty() {
        return Err("the file has no ROA, as after a failed export".to_owned());
    }
    vrps.sort_unstable();
    vrps.dedup();
    Ok(vrps)
}

/// The same payloads in the same format, sorted and without other fields. Expiry times change in every export, and
/// would give an unchanged policy a new hash and a diff of every line.
pub(crate) fn normalize_vrps(path: &str, text: &str) -> Result<String, String> {
    let vrps = parse_vrps(path, text)?;
    let fields = vrps.iter().map(|vrp| (vrp.asn, vrp.range.prefix, vrp.range.max_length));
    Ok(if is_json(path) {
        let rows = fields.format_with(",\n", |(asn, prefix, max), write| {
            write(&format_args!(r#"{{"asn":{asn},"prefix":"{prefix}","maxLength":{max}}}"#))
        });
        format!("{{\"roas\":[\n{rows}\n]}}\n")
    } else {
        let rows = fields.format_with("\n", |(asn, prefix, max), write| write(&format_args!("AS{asn},{prefix},{max}")));
        format!("{}\n{rows}\n", CSV_COLUMNS.join(","))
    })
}

fn parse_asn(text: &str) -> Option<u32> {
    text.strip_prefix("AS").unwrap_or(text).parse().ok()
}

fn build_vrp(asn: u32, prefix: IpNet, max_length: u8) -> Result<Vrp, String> {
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

fn parse_csv_export(text: &str) -> Result<Vec<Vrp>, String> {
    let mut reader = csv::Reader::from_reader(text.as_bytes());
    let header = reader.headers().map_err(|error| error.to_string())?;
    let [asn, prefix, max_length] = CSV_COLUMNS.map(|name| {
        header
            .iter()
            .position(|cell| cell.trim().eq_ignore_ascii_case(name))
            .ok_or(format!("the header has no column `{name}`"))
    });
    let (columns, mut record, mut vrps) = ([asn?, prefix?, max_length?], csv::StringRecord::new(), Vec::new());
    while reader.read_record(&mut record).map_err(|error| error.to_string())? {
        let [asn, prefix, max_length] = columns.map(|column| record[column].trim());
        let line = record.position().map_or(0, csv::Position::line);
        let describe_error = |column: usize| format!("line {line} has an invalid `{}`", CSV_COLUMNS[column]);
        let asn = parse_asn(asn).ok_or_else(|| describe_error(0))?;
        let prefix = prefix.parse().map_err(|_| describe_error(1))?;
        vrps.push(build_vrp(asn, prefix, max_length.parse().map_err(|_| describe_error(2))?)?);
    }
    Ok(vrps)
}
