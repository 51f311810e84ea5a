//! The prefixes of a file or of a literal list, which every version of a policy with the same text shares.

use std::sync::{Arc, OnceLock};

use ipnet::IpNet;

use super::ast::{MatchType, PrefixEntry};
use crate::PrefixList;
use crate::registry::ParsedExport;

/// A set of [`PrefixEntry`].
pub struct PrefixEntries {
    /// The number of entries as they are written, and the prefix of the first.
    pub(crate) entry_count: usize,
    first_prefix: Option<IpNet>,
    /// The bytes from the first entry to the end of the last, in a literal list.
    pub(super) text_length: usize,
    /// A match type would change their meaning.
    pub(crate) has_bare_block: bool,
    /// The results of [`Self::get_list`]. That for `exact` is built on demand if all entries are bare.
    list: PrefixList,
    exact_list: OnceLock<PrefixList>,
    /// Lets a refresh of the file find `list`.
    _export: Option<Arc<ParsedExport>>,
}

impl std::fmt::Debug for PrefixEntries {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("PrefixEntries").field(&self.list).field(&self.has_bare_block).finish()
    }
}

impl PrefixEntries {
    pub(crate) fn new(entries: Vec<PrefixEntry>) -> Self {
        let (entry_count, first_prefix) = (entries.len(), entries.first().map(|entry| entry.range.prefix));
        let has_bare_block =
            entries.iter().any(|entry| entry.is_bare && entry.range.min_length < entry.range.max_length);
        let build_list = |match_type| {
            let ranges = entries.iter().map(|entry| entry.to_range(Some(match_type)));
            PrefixList::new(format_abbreviation(first_prefix, entry_count), ranges.collect())
        };
        let is_mixed = has_bare_block && entries.iter().any(|entry| !entry.is_bare);
        let exact_list = if is_mixed { build_list(MatchType::Exact).into() } else { OnceLock::new() };
        Self {
            entry_count,
            first_prefix,
            text_length: 0,
            has_bare_block,
            list: build_list(MatchType::OrLonger),
            exact_list,
            _export: None,
        }
    }

    /// The entries of a `bgpq4` list, which are distinct and have their lengths.
    pub(crate) fn from_export(export: Arc<ParsedExport>, first_prefix: IpNet) -> Self {
        let (entry_count, first_prefix) = (export.list.ranges().len(), Some(first_prefix));
        let list = export.list.with_name(&format_abbreviation(first_prefix, entry_count));
        Self { entry_count, first_prefix, list, _export: Some(export), ..Self::new(Vec::new()) }
    }

    pub(super) fn with_text_length(self, text_length: usize) -> Self {
        Self { text_length, ..self }
    }

    /// Yields the prefix of each entry, in no particular order.
    pub fn list_prefixes(&self) -> impl Iterator<Item = IpNet> {
        self.list.ranges().iter().map(|range| range.prefix)
    }

    /// The list of these entries under `match_type`, named after the first.
    pub(crate) fn get_list(&self, match_type: Option<MatchType>) -> &PrefixList {
        if !self.has_bare_block || match_type != Some(MatchType::Exact) {
            return &self.list;
        }
        let ranges = self.list.ranges().iter().map(|&range| PrefixEntry { range, is_bare: true }.to_range(match_type));
        self.exact_list.get_or_init(|| PrefixList::new(self.list.name.to_string(), ranges.collect()))
    }
}

/// The name of a list that no `let` binds.
pub(crate) fn abbreviate_entries<'a>(mut parts: impl Iterator<Item = &'a PrefixEntries> + Clone) -> String {
    let entry_count = parts.clone().map(|part| part.entry_count).sum();
    format_abbreviation(parts.find_map(|part| part.first_prefix), entry_count)
}

fn format_abbreviation(first_prefix: Option<IpNet>, entry_count: usize) -> String {
    match first_prefix {
        None => "[]".to_owned(),
        Some(only) if entry_count == 1 => format!("[{only}]"),
        Some(first) => format!("[{first}, ...]"),
    }
}
