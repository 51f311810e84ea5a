//! Prefixes and their originations.

use crate::attributes::Attributes;
use crate::hash::{hash_prefix, hash_prefixes};
use crate::interner::Interner;
use crate::{DestinationId, OriginSetId, ProfileId, RouterId};
use ipnet::IpNet;
use serde::{Deserialize, Serialize, Serializer};
use std::collections::{BTreeMap, BTreeSet};

/// A row of `destinations.csv` without its prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Origination {
    pub router: RouterId,
    pub profile: ProfileId,
}

/// The prefix of each destination. Only `prefixes` is serialized.
#[derive(Clone, Debug, Deserialize)]
#[serde(from = "Vec<IpNet>")]
pub(crate) struct PrefixTable {
    pub(crate) prefixes: Vec<IpNet>,
    pub(crate) hashes: Vec<u64>,
    /// The index of the tail of `prefixes` that is not in ascending order.
    appended: BTreeMap<IpNet, DestinationId>,
}

impl From<Vec<IpNet>> for PrefixTable {
    fn from(prefixes: Vec<IpNet>) -> Self {
        let index_tail = || {
            let sorted_count = prefixes.chunk_by(|first, second| first < second).next().map_or(0, <[_]>::len);
            prefixes[sorted_count..].iter().copied().zip((sorted_count..).map(DestinationId::from_index)).collect()
        };
        let (appended, hashes) = rayon::join(index_tail, || hash_prefixes(&prefixes));
        Self { prefixes, hashes, appended }
    }
}

impl Serialize for PrefixTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.prefixes.serialize(serializer)
    }
}

impl PrefixTable {
    pub(crate) fn find_destination(&self, prefix: &IpNet) -> Option<DestinationId> {
        let sorted = &self.prefixes[..self.prefixes.len() - self.appended.len()];
        let index = sorted.binary_search(prefix).ok();
        index.map(DestinationId::from_index).or_else(|| self.appended.get(prefix).copied())
    }

    pub(crate) fn append_prefix(&mut self, prefix: IpNet) {
        self.appended.insert(prefix, DestinationId::from_index(self.prefixes.len()));
        self.hashes.push(hash_prefix(&mut String::new(), &prefix));
        self.prefixes.push(prefix);
    }
}

/// The originations of each destination. Equal lists are stored once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OriginTable {
    pub(crate) attributes: Attributes,
    /// Each set is sorted by router.
    pub(crate) sets: Interner<Origination>,
    pub(crate) set_ids: Vec<OriginSetId>,
    /// The origination that added each appended destination, to list it in the events in force after a withdrawal.
    pub(crate) first_announcements: Vec<Origination>,
    /// Only networks without events are stored, so this is not part of the stored format.
    #[serde(skip)]
    pub(crate) edits: OriginEdits,
}

/// What an [`OriginTable`] records about its events.
#[derive(Clone, Debug, Default)]
pub(crate) struct OriginEdits {
    /// The destinations withdrawn with no router named, which a new inventory cannot restore.
    pub(crate) full_withdrawals: BTreeSet<DestinationId>,
    /// The number of announcements and withdrawals in force.
    pub(crate) event_count: usize,
    /// A hash chain with one link for each announcement and withdrawal that has been applied.
    pub(crate) event_hashes: Vec<u64>,
    /// By profile: the number of originations that have it. It is empty until one changes.
    origination_counts: Vec<u32>,
}

impl OriginTable {
    #[inline]
    pub(crate) fn get_originations(&self, destination: DestinationId) -> &[Origination] {
        self.sets.get(self.set_ids[destination.index()])
    }

    pub(crate) fn set_originations(&mut self, destination: DestinationId, originations: &[Origination]) {
        let set = self.sets.intern(originations);
        self.count_originations(Some(self.set_ids[destination.index()]), set);
        self.set_ids[destination.index()] = set;
    }

    pub(crate) fn append_destination(&mut self, origination: Origination) {
        let set = self.sets.intern(&[origination]);
        self.count_originations(None, set);
        self.set_ids.push(set);
        self.first_announcements.push(origination);
    }

    /// Call this before a destination changes from `old_set` to `set`.
    fn count_originations(&mut self, old_set: Option<OriginSetId>, set: OriginSetId) {
        let counts = &mut self.edits.origination_counts;
        let uncounted_sets = if counts.is_empty() { &self.set_ids[..] } else { &[] };
        counts.resize(self.attributes.profile_count(), 0);
        let list_profiles = |set| self.sets.get(set).iter().map(|origination| origination.profile as usize);
        uncounted_sets.iter().copied().chain([set]).flat_map(list_profiles).for_each(|profile| counts[profile] += 1);
        old_set.into_iter().flat_map(list_profiles).for_each(|profile| counts[profile] -= 1);
    }

    /// Whether some origination has `profile`.
    #[inline]
    pub(crate) fn uses_profile(&self, profile: ProfileId) -> bool {
        match &self.edits.origination_counts[..] {
            [] => (profile as usize) < self.attributes.profile_count(),
            counts => counts.get(profile as usize).is_some_and(|&count| count > 0),
        }
    }

    /// Whether both tables, which have no events, have the same rows with the same ids.
    pub(crate) fn has_same_rows(&self, other: &Self) -> bool {
        self.set_ids == other.set_ids && self.sets == other.sets && self.attributes == other.attributes
    }
}
