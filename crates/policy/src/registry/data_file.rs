//! An exported file as a set of records, and its canonical text.

use std::collections::BTreeSet;
use std::fmt;

use itertools::Itertools;

use super::{bgpq4, is_json, rpki};
use crate::PrefixRange;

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
        let Some(Ok((list_name, entries))) = is_json(path).then(|| bgpq4::parse_named_list(text)) else {
            return Self::parse_vrps(path, text);
        };
        let records = entries.refuse_defect()?.into_iter().map(|range| DataRecord { asn: None, range });
        Ok(Self { format: DataFormat::Bgpq4 { list_name }, records: records.collect() })
    }

    pub(crate) fn parse_vrps(path: &str, text: &str) -> Result<Self, String> {
        let vrps = rpki::parse_vrps(path, text)?.refuse_defect()?;
        let records = vrps.into_iter().map(|vrp| DataRecord { asn: Some(vrp.asn), range: vrp.range }).collect();
        Ok(Self { format: if is_json(path) { DataFormat::VrpJson } else { DataFormat::VrpCsv }, records })
    }

    /// Returns one line for each record, sorted and without other fields. Expiry times change in every RPKI export,
    /// and would give an unchanged policy a new hash and a diff of every line.
    pub fn render(&self) -> String {
        let separator = if self.format == DataFormat::VrpCsv { "\n" } else { ",\n" };
        let rows = self.records.iter().format_with(separator, |record, write| {
            let (asn, PrefixRange { prefix, min_length: min, max_length: max }) =
                (record.asn.unwrap_or(0), record.range);
            match self.format {
                DataFormat::VrpCsv => write(&format_args!("AS{asn},{prefix},{max}")),
                DataFormat::VrpJson => write(&format_args!(r#"{{"asn":{asn},"prefix":"{prefix}","maxLength":{max}}}"#)),
                _ if max == prefix.prefix_len() => write(&format_args!(r#"{{"prefix":"{prefix}","exact":true}}"#)),
                _ => write(&format_args!(
                    r#"{{"prefix":"{prefix}","exact":false,"greater-equal":{min},"less-equal":{max}}}"#
                )),
            }
        });
        match &self.format {
            DataFormat::VrpCsv => format!("ASN,IP Prefix,Max Length\n{rows}\n"),
            DataFormat::VrpJson => format!("{{\"roas\":[\n{rows}\n]}}\n"),
            DataFormat::Bgpq4 { list_name } => format!("{{{}:[\n{rows}\n]}}\n", serde_json::json!(list_name)),
        }
    }
}

impl fmt::Display for DataRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.asn.iter().try_for_each(|asn| write!(formatter, "AS{asn} "))?;
        write!(formatter, "{} ge {} le {}", self.range.prefix, self.range.min_length, self.range.max_length)
    }
}
