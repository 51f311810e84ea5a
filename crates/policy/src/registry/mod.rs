//! Files that tools export from routing registries: prefix lists from an IRR, and validated ROAs from the RPKI.
//!
//! An error never quotes the file. A policy under review can name any `.json` or `.csv` file, including credentials.

pub(crate) mod bgpq4;
pub(crate) mod rpki;

use ipnet::IpNet;

use crate::PrefixRange;

pub(crate) fn is_json(path: &str) -> bool {
    path.to_ascii_lowercase().ends_with(".json")
}

fn build_range(prefix: IpNet, min_length: u8, max_length: u8) -> Result<PrefixRange, String> {
    if prefix != prefix.trunc() {
        Err(format!("the prefix {prefix} has host bits set"))
    } else if ![prefix.prefix_len(), min_length, max_length, prefix.max_prefix_len()].is_sorted() {
        Err(format!("the prefix {prefix} has the invalid length range {min_length}..{max_length}"))
    } else {
        Ok(PrefixRange { prefix, min_length, max_length })
    }
}

fn parse_json<'a, T: serde::Deserialize<'a>>(text: &'a str, format_name: &str) -> Result<T, String> {
    serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|error| match error.is_eof() {
        true => "the JSON is empty or truncated".to_owned(),
        false => {
            format!("line {}, column {} does not fit the JSON format of {format_name}", error.line(), error.column())
        }
    })
}
