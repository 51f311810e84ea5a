//! The prefixes of a file or of a literal list, which every version of a policy with the same text shares.

use std::ops::Deref;
use std::sync::OnceLock;

use super::ast::{MatchType, PrefixEntry};
use crate::{PrefixList, PrefixRange};

/// Entries in the order in which they are written.
#[derive(Debug)]
pub struct PrefixEntries {
    entries: Box<[PrefixEntry]>,
    /// A match type would change their meaning.
    pub(crate) has_bare_block: bool,
    /// The results of [`Self::get_list`] for `orlonger` and for `exact`.
    lists: [OnceLock<PrefixList>; 2],
}

impl PrefixEntries {
    /// The memory of an entry, and of its range in one list.
    pub(crate) const ENTRY_BYTES: usize = size_of::<PrefixEntry>() + size_of::<PrefixRange>();
    /// The memory of an empty instance and one list.
    pub(crate) const FIXED_BYTES: usize = 320;

    pub(crate) fn new(entries: Vec<PrefixEntry>) -> Self {
        let has_bare_block =
            entries.iter().any(|entry| entry.is_bare && entry.range.min_length < entry.range.max_length);
        Self { entries: entries.into(), has_bare_block, lists: Default::default() }
    }

    /// The list of these entries under `match_type`, named after the first.
    pub(crate) fn get_list(&self, match_type: Option<MatchType>) -> &PrefixList {
        self.lists[usize::from(self.has_bare_block && match_type == Some(MatchType::Exact))].get_or_init(|| {
            PrefixList::new(
                abbreviate_entries(self.iter()),
                self.iter().map(|entry| entry.to_range(match_type)).collect(),
            )
        })
    }
}

impl Deref for PrefixEntries {
    type Target = [PrefixEntry];

    fn deref(&self) -> &[PrefixEntry] {
        &self.entries
    }
}

/// The name of a list that no `let` binds.
pub(crate) fn abbreviate_entries<'a>(mut entries: impl Iterator<Item = &'a PrefixEntry>) -> String {
    match (entries.next(), entries.next()) {
        (None, _) => "[]".to_owned(),
        (Some(only), None) => format!("[{}]", only.range.prefix),
        (Some(first), _) => format!("[{}, ...]", first.range.prefix),
    }
}
