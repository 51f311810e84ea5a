//! Finds the earlier version of a large export, so that a refresh parses only the parts of its text that have changed.

use std::hash::Hash;
use std::sync::Arc;

use foldhash::HashMap;

use crate::weak_cache::{find_value, insert_value};
use crate::{PrefixList, SourceText};

/// A list is derived from another if at most one part in this many differs.
const MAX_CHANGED_FRACTION: usize = 2;

/// Whether a part of a text is its first, and whether it is its last.
pub(super) type Position = [bool; 2];

/// The list of an export.
pub(crate) struct ParsedExport {
    pub list: PrefixList,
    pub(super) text: SourceText,
}

impl ParsedExport {
    /// Lets [`Self::list_bases`] find it while it is in memory. Its list must have one entry for each row of its text.
    pub(super) fn register(self, format: &str, path: &str) -> Arc<Self> {
        let export = Arc::new(self);
        // An older export is kept, because it is the more likely to be that of a deployed version.
        let keys = export.text.chunks().iter().map(|chunk| (chunk.id(), format));
        keys.filter(|key| find_value::<Self>(key).is_none()).for_each(|key| insert_value(&key, &export));
        insert_value(&(path, format), &export);
        export
    }

    /// Yields exports of `format` that `text` may be a refresh of.
    pub(super) fn list_bases(format: &str, path: &str, text: &SourceText) -> impl Iterator<Item = Arc<Self>> {
        let by_content = text.chunks().iter().find_map(|chunk| find_value(&(chunk.id(), format)));
        find_value(&(path, format)).into_iter().chain(by_content)
    }
}

/// Returns the rows that only the first text has, and those that only the second has, possibly with common ones in both. Each
/// part of a text has a key for its content. Fails if many parts differ, or if `parse_part` does.
pub(super) fn list_changed_rows<P, R>(
    texts: [impl ExactSizeIterator<Item = (impl Hash + Eq, P)>; 2],
    parse_part: impl Fn(P) -> Option<Vec<R>>,
) -> Option<[Vec<R>; 2]> {
    let (mut balances, part_count) = (HashMap::<_, (isize, P)>::default(), texts[1].len());
    for (parts, sign) in texts.into_iter().zip([-1, 1]) {
        parts.for_each(|(key, part)| balances.entry(key).or_insert((0, part)).0 += sign);
    }
    balances.retain(|_, (balance, _)| *balance != 0);
    (balances.len() / 2 < part_count / MAX_CHANGED_FRACTION).then_some(())?;
    let mut rows = [Vec::new(), Vec::new()];
    for (balance, part) in balances.into_values() {
        rows[usize::from(balance > 0)].extend(parse_part(part).filter(|_| balance.abs() == 1)?);
    }
    Some(rows)
}
