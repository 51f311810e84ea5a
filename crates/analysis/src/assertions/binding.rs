//! The names of an assertion that one network lacks.

use foldhash::HashSet;
use metaroute_selector::PrefixItem;

/// What an assertion names and the network lacks. Its checks apply to the rest.
#[derive(Clone)]
pub(super) struct Binding {
    /// Each describes an unknown value of a router selector, or a missing column or file.
    pub(super) errors: Vec<String>,
    /// Describes one of the links that lack the column that the assertion reads.
    pub(super) link_error: Option<String>,
    pub(super) unmatched_items: Vec<PrefixItem>,
    pub(super) fallback_warning: Option<String>,
}

impl Binding {
    /// Returns the first error that `other` lacks, and the first that it has too.
    pub(super) fn partition_errors(&self, other: &Self) -> [Option<String>; 2] {
        let other_errors: HashSet<_> = other.errors.iter().collect();
        [false, true].map(|is_shared| {
            let link_error = self.link_error.as_ref().filter(|_| other.link_error.is_some() == is_shared);
            self.errors.iter().find(|error| other_errors.contains(error) == is_shared).or(link_error).cloned()
        })
    }

    /// Describes the first error or unmatched item that `other` has too.
    pub(super) fn find_shared_error(&self, other: &Self) -> Option<String> {
        let [_, error] = self.partition_errors(other);
        let item = self.unmatched_items.iter().find(|item| other.unmatched_items.binary_search(item).is_ok());
        error.or(item.map(|item| item.describe_mismatch()))
    }
}
