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
    /// The destinations withdrawn with no router named, which a new inventory cannot restore. Only networks without
    /// events are stored, so this is not part of the stored format.
    #[serde(skip)]
    pub(crate) full_withdrawals: BTreeSet<DestinationId>,
    /// The number of announcements and withdrawals in force.
    #[serde(skip)]
    pub(crate) event_count: usize,
}

impl OriginTable {
    #[inline]
    pub(crate) fn get_originations(&self, destination: DestinationId) -> &[Origination] {
        self.sets.get(self.set_ids[destination.index()])
    }

    pub(crate) fn set_originations(&mut self, destination: DestinationId, originations: &[Origination]) {
        self.set_ids[destination.index()] = self.sets.intern(originations);
    }

    pub(crate) fn append_destination(&mut self, origination: Origination) {
        self.set_ids.push(self.sets.intern(&[origination]));
        self.first_announcements.push(origination);
    }
}
