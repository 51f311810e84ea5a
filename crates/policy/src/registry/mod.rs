//! Files that tools export from routing registries: prefix lists from an IRR, and validated ROAs from the RPKI.
//!
//! An error never quotes a file of another format: a policy under review can name any `.json` or `.csv` file,
//! including credentials.

mod as_set;
pub(crate) mod bgpq4;
mod data_file;
mod refresh;
pub(crate) mod rpki;
mod scan;
mod stored_vrps;

use compact_str::CompactString;
use ipnet::IpNet;
use serde::de::{Deserialize, Deserializer, Error};

use crate::prefix_list::has_host_bits;
use crate::syntax::parse_prefix_text;
use crate::{PrefixRange, poll_cancellation};

pub use as_set::AsSet;
pub(crate) use data_file::normalize_vrps;
pub use data_file::{DataFile, DataFormat, DataRecord};
pub(crate) use refresh::ParsedExport;
pub(crate) use stored_vrps::{is_stored_form, parse_table};

/// The content of an exported file.
pub(crate) struct Entries<T> {
    pub items: Vec<T>,
    /// Why a new submission of the file is refused. A stored policy keeps `items`.
    pub defect: Option<String>,
}

impl<T> Entries<T> {
    fn refuse_defect(self) -> Result<Vec<T>, String> {
        self.defect.map_or(Ok(self.items), Err)
    }
}

pub(crate) fn is_json(path: &str) -> bool {
    has_extension(path, ".json")
}

/// Whether `path` ends in `extension`, in any letter case.
pub(crate) fn has_extension(path: &str, extension: &str) -> bool {
    path.as_bytes()[path.len().saturating_sub(extension.len())..].eq_ignore_ascii_case(extension.as_bytes())
}

/// Several times faster than the implementation of [`IpNet`].
fn deserialize_prefix<'de, D: Deserializer<'de>>(deserializer: D) -> Result<IpNet, D::Error> {
    poll_cancellation();
    parse_prefix_text(&CompactString::deserialize(deserializer)?).ok_or_else(|| D::Error::custom("invalid prefix"))
}

#[inline]
fn build_range(prefix: IpNet, min_length: u8, max_length: u8) -> Result<PrefixRange, String> {
    if has_host_bits(&prefix) {
        Err(format!("the prefix {prefix} has host bits set"))
    } else if ![prefix.prefix_len(), min_length, max_length, prefix.max_prefix_len()].is_sorted() {
        Err(format!("the prefix {prefix} has the invalid length range {min_length}..{max_length}"))
    } else {
        Ok(PrefixRange { prefix, min_length, max_length })
    }
}

fn parse_json<'a, T: Deserialize<'a>>(text: &'a str, format_name: &str) -> Result<T, String> {
    serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(|error| match error.is_eof() {
        true => "the JSON is empty or truncated".to_owned(),
        false => {
            format!("line {}, column {} does not fit the JSON format of {format_name}", error.line(), error.column())
        }
    })
}

/// Yields `text` with each of its bytes replaced in several ways.
#[cfg(test)]
fn list_mutations(text: &str) -> impl Iterator<Item = String> {
    itertools::iproduct!(0..text.len(), ["", "0", "9", "00", "a", ",", ":", "\"", "\n", "\u{c}", "\\", " "])
        .map(|(index, replacement)| [&text[..index], replacement, &text[index + 1..]].concat())
}
