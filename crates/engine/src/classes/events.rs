//! Moves the destinations that a few announcements and withdrawals have changed, and copies all other classes.

use super::{Class, Classes, SignatureId, compute_order_key, hash_origin_routers};
use crate::Model;
use crate::graph::Graph;
use foldhash::HashSet;
use itertools::Itertools;
use metaroute_network::DestinationId;
use std::sync::Arc;

/// Partitioning all destinations is faster than moving more than this many, and this fraction of all.
const MIN_MOVED_COUNT: usize = 16;
const MAX_MOVED_FRACTION: usize = 8;

/// The classes that a changed destination can leave or join.
pub(super) struct OutdatedClasses {
    /// Their [`Class::router_hash`].
    router_hashes: HashSet<u32>,
    /// Theirs, and the new ones, in ascending order.
    pub(super) destinations: Vec<DestinationId>,
}

impl Classes {
    /// These classes are those of `old`. Returns `None` unless `model` has the same attributes and links, and few of
    /// `destinations` differ.
    pub(super) fn find_outdated_classes(
        &self,
        [old, model]: [&Model; 2],
        destinations: &[DestinationId],
    ) -> Option<OutdatedClasses> {
        let (old_network, network) = (old.network(), model.network());
        let is_similar = network.shares_links_with(old_network)
            && network.shares_origin_ids_with(old_network)
            && model.bound.translator.has_same_attributes(&old.bound.translator);
        is_similar.then_some(())?;
        let (mut router_hashes, mut members) = (HashSet::default(), Vec::new());
        for &id in destinations {
            match self.get_position(id) {
                None => members.push(id),
                Some(_) if network.has_same_origin_set(old_network, id) => continue,
                Some(_) => _ = router_hashes.insert(hash_origin_routers(old_network, id)),
            }
            router_hashes.insert(hash_origin_routers(network, id));
        }
        (destinations.len() == self.destination_count() + members.len()).then_some(())?;
        let outdated =
            self.classes.iter().zip(self.iter()).filter(|(class, _)| router_hashes.contains(&class.router_hash));
        members.extend(outdated.flat_map(|(_, destinations)| destinations));
        (members.len() <= MIN_MOVED_COUNT + destinations.len() / MAX_MOVED_FRACTION).then_some(())?;
        members.sort_unstable();
        Some(OutdatedClasses { router_hashes, destinations: members })
    }

    /// Returns these classes, without `signatures`, with the `outdated` ones replaced by `partition`, that of their destinations.
    pub(super) fn replace_classes(
        &self,
        (model, graph): (&Model, &Graph),
        (outdated, partition): (&OutdatedClasses, &Self),
        mut update_signature: impl FnMut(SignatureId) -> SignatureId,
    ) -> Self {
        let get_key = |source: &Self, run: &[Class]| {
            let first = source.destinations[run[0].start as usize];
            (compute_order_key(model.network(), graph, first), first)
        };
        let kept = self.list_runs().filter(|run| !outdated.router_hashes.contains(&run[0].router_hash)).collect_vec();
        let locate_run = |run| {
            let key = get_key(partition, run);
            (kept.partition_point(|other| get_key(self, other) < key), key, run)
        };
        let added = partition.list_runs().map(locate_run).sorted_by_key(|&(index, key, _)| (index, key));
        let added = added.map(|(index, _, run)| (index, partition, run));
        let runs = added
            .merge_by(kept.iter().enumerate().map(|(index, &run)| (index, self, run)), |left, right| left.0 <= right.0);

        let mut result = Self::default();
        for (origins, (_, source, run)) in (0..).zip(runs) {
            for &class in run {
                let signature =
                    if std::ptr::eq(source, self) { update_signature(class.signature) } else { class.signature };
                let destinations = &source.destinations[class.start as usize..class.end as usize];
                result.push_class(Class { origins, signature, ..class }, destinations.iter().copied());
            }
        }
        let mut positions = self.positions.clone();
        let new_destinations = outdated.destinations.iter().filter(|&&id| self.get_position(id).is_none());
        for (number, id) in (self.destination_count() as u32 + 1..).zip(new_destinations) {
            let positions = Arc::make_mut(&mut positions);
            positions.resize(model.network().destination_count(), 0);
            positions[id.index()] = number;
        }
        result.assign_destinations(positions)
    }
}
