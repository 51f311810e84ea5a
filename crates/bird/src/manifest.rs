//! `export.json`: what the earlier exports to a directory decided, and later ones must keep.

use crate::ExportError;
use crate::links::LinkRecords;
use crate::old_generation::hash_section;
use crate::router::{find_generation, format_session_start};
use itertools::Itertools;
use metaroute_network::{Network, hash_text};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub(crate) const MANIFEST_FILE: &str = "export.json";

/// Versions of a policy that are safe in any mix. They share sessions and tables.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Generation {
    pub(crate) number: u32,
    /// A hash of the versions' compatibility key; empty before the first export.
    key: String,
    /// The hash of its section in each router's file. Stored since format 3.
    #[serde(default)]
    pub(crate) section_hashes: BTreeMap<String, String>,
}

impl Generation {
    /// The value that marks its routes. A key that returns in a later generation gets another tag, because a router
    /// that missed the exports in between would rank the two generations the other way round.
    pub(crate) fn compute_tag(&self) -> u32 {
        hash_text(&format!("{} {}", self.number, self.key)) as u32 >> 1
    }

    /// Consecutive generations run side by side.
    pub(crate) fn get_port(&self) -> u16 {
        if self.number.is_multiple_of(2) { 179 } else { 1179 }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
enum FormatVersion {
    #[serde(rename = "1")]
    First,
    #[serde(rename = "2")]
    Second,
    #[default]
    #[serde(rename = "3")]
    Third,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Manifest {
    format_version: FormatVersion,
    pub(crate) generation: Generation,
    /// The generation that runs beside `generation` until the change is finished.
    pub(crate) old_generation: Option<Generation>,
    /// Removed routers and links keep their entries, so that no number is reused.
    router_numbers: BTreeMap<String, u32>,
    #[serde(default)]
    pub(crate) links: LinkRecords,
    /// Only in format 1. The key is `ROUTER NEIGHBOR INDEX`, with the names sorted. The index counts parallel links.
    #[serde(default, skip_serializing)]
    link_numbers: BTreeMap<String, u32>,
    /// The hash of each router's file.
    pub(crate) file_hashes: BTreeMap<String, String>,
}

impl Manifest {
    /// Selects the generation for a policy with `compatibility_key`.
    pub(crate) fn select_generation(&mut self, compatibility_key: &str, finish: bool) -> Result<(), ExportError> {
        let key = format_hash(compatibility_key);
        self.old_generation.take_if(|_| finish);
        if self.generation.key.is_empty() || self.generation.key == key {
            self.generation.key = key;
        } else if let Some(old) = self.old_generation.take_if(|old| old.key == key) {
            self.generation = old;
        } else if self.old_generation.is_some() {
            return Err(ExportError::UnfinishedChange);
        } else {
            let next = Generation { number: self.generation.number + 1, key, ..Generation::default() };
            self.old_generation = Some(std::mem::replace(&mut self.generation, next));
        }
        Ok(())
    }

    /// Returns the number of each router. New routers get the next numbers, in name order.
    pub(crate) fn assign_router_numbers(&mut self, network: &Network) -> Vec<u32> {
        let names = network.list_routers().map(|router| network.get_router_name(router));
        names.map(|name| assign_number(&mut self.router_numbers, name.to_owned())).collect()
    }

    /// Converts a manifest of an earlier format, and returns whether it had one. `read_router_file` returns the last
    /// export's file of a router.
    pub(crate) fn upgrade_format(
        &mut self,
        read_router_file: impl Fn(&str) -> Result<Option<String>, ExportError>,
    ) -> Result<bool, ExportError> {
        if matches!(self.format_version, FormatVersion::Third) {
            return Ok(false);
        }
        for (router, hash) in &self.file_hashes {
            let Some(text) = read_router_file(router)?.filter(|text| format_hash(text) == *hash) else { continue };
            for generation in std::iter::once(&mut self.generation).chain(&mut self.old_generation) {
                let section = find_generation(&text, generation.number);
                generation.section_hashes.extend(section.map(|section| (router.clone(), hash_section(section))));
            }
        }
        let numbers = std::mem::take(&mut self.link_numbers);
        let entries = numbers
            .iter()
            .filter_map(|(key, &number)| Some((key.split_once(' ')?.0, (number, key.rsplit_once(' ')?.0))));
        for (router, links) in entries.into_group_map() {
            let text = read_router_file(router)?;
            for (number, ends) in links.into_iter().sorted() {
                let session = format_session_start(self.generation.number, number);
                let is_exported =
                    text.as_ref().map_or(self.file_hashes.contains_key(router), |text| text.contains(&session));
                self.links.add_undescribed_link(ends, number, !is_exported);
            }
        }
        self.format_version = FormatVersion::Third;
        Ok(true)
    }
}

fn assign_number(numbers: &mut BTreeMap<String, u32>, key: String) -> u32 {
    let next = numbers.len() as u32;
    *numbers.entry(key).or_insert(next)
}

pub(crate) fn format_hash(text: &str) -> String {
    format!("{:016x}", hash_text(text))
}
