//! The members of an AS-set: a text file with one AS a line, or the JSON that `bgpq4 -j -t` writes.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::{is_json, parse_json};

/// The AS numbers of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AsSet {
    /// The name of the list in a JSON file.
    pub list_name: Option<String>,
    pub asns: BTreeSet<u32>,
}

impl AsSet {
    /// Parses the `.txt` or `.json` file `path`. A failed export must not silently empty a filter, so only a text file
    /// with a comment may have no member.
    pub fn parse(path: &str, text: &str) -> Result<Self, String> {
        if is_json(path) {
            let lists: BTreeMap<String, BTreeSet<u32>> = parse_json(text, "a bgpq4 AS-set")?;
            let count = lists.len();
            return match lists.into_iter().exactly_one() {
                Ok((name, asns)) if !asns.is_empty() => Ok(Self { list_name: Some(name), asns }),
                Ok(_) => Err("the list has no AS, as when bgpq4 does not find the AS-set".to_owned()),
                Err(_) => Err(format!("expected one AS-set, found {count}")),
            };
        }
        if text.trim().is_empty() {
            return Err("the file is empty; if the AS-set is meant to be empty, add a `#` comment to it".to_owned());
        }
        let lines = (1..).zip(text.lines().map(|line| line.split('#').next().unwrap_or_default().trim()));
        let parse_line = |(number, line): (u32, &str)| {
            let digits = line.strip_prefix("AS").or(line.strip_prefix("as")).unwrap_or(line);
            digits
                .parse::<u32>()
                .map_err(|_| format!("line {number} is not one AS number, such as `AS64500` or `64500`"))
        };
        Ok(Self { list_name: None, asns: lines.filter(|(_, line)| !line.is_empty()).map(parse_line).try_collect()? })
    }

    /// Returns the JSON of a set that has a `list_name`, with one AS a line.
    pub fn render_json(&self) -> Option<String> {
        Some(format!("{{{}: [\n{}\n]}}\n", serde_json::json!(self.list_name.as_ref()?), self.asns.iter().join(",\n")))
    }
}
