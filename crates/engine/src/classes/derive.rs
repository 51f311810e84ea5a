//! The classes of a model, from those of an earlier one.

use super::{Class, ClassId, Classes, SignatureId, merge_profiles};
use crate::compile::PrefixSets;
use crate::graph::Graph;
use crate::{IndexSet, Model};
use itertools::Itertools;
use metaroute_network::DestinationId;
use metaroute_policy::{PrefixIndex, PrefixListId};

/// Translates signatures, so that a destination is searched only in the prefix lists that the old model lacks.
struct SignatureMap<'a> {
    model: &'a Model,
    old: &'a Classes,
    /// The new index of each old prefix list.
    kept_lists: Vec<Option<PrefixListId>>,
    /// The new index of each list in `added_index`.
    added_lists: Vec<PrefixListId>,
    added_index: PrefixIndex,
    /// The new signature for each old one, of a destination in no added list.
    kept_signatures: Vec<Option<SignatureId>>,
    signatures: IndexSet<Vec<PrefixListId>>,
}

impl Classes {
    /// Returns the partition of [`Self::new`]. If `old` is in the order of `graph`, so is the result.
    pub(crate) fn derive(
        model: &Model,
        graph: &Graph,
        destinations: &[DestinationId],
        old_model: &Model,
        old: &Self,
        find_old_class: impl Fn(DestinationId) -> Option<ClassId>,
    ) -> Self {
        let mut map = SignatureMap::new(model, old_model, old);
        let has_same_destinations = destinations.len() == old.destinations.len()
            && destinations.iter().all(|&destination| old.get_class(destination).is_some());
        let has_same_originations = model.network().shares_originations_with(old_model.network());
        let classes = if has_same_destinations && has_same_originations && merge_profiles(model) == old.profiles {
            map.split_classes(destinations).assign_destinations(model)
        } else {
            let find_signature = |destination| map.find_signature(destination, find_old_class(destination));
            Self::partition(model, destinations, find_signature).sort_by_origins(model, graph)
        };
        Self { signatures: map.signatures, ..classes }
    }
}

impl<'a> SignatureMap<'a> {
    fn new(model: &'a Model, old_model: &Model, old: &'a Classes) -> Self {
        let [old_sets, sets] = [old_model, model].map(|model| &model.extensions.prefix_sets.0);
        let added_lists = sets.iter().positions(|set| !old_sets.contains(set)).collect_vec();
        Self {
            model,
            old,
            kept_lists: old_sets.iter().map(|set| sets.get_index_of(set)).collect(),
            added_index: PrefixSets(added_lists.iter().map(|&list| sets[list].clone()).collect()).build_index(),
            added_lists,
            kept_signatures: vec![None; old.signatures.len()],
            signatures: IndexSet::with_capacity_and_hasher(old.signatures.len(), Default::default()),
        }
    }

    /// Copies the old classes, except those with the originations of a destination in an added or removed list.
    fn split_classes(&mut self, destinations: &[DestinationId]) -> Classes {
        let (old, network) = (self.old, self.model.network());
        let has_removed_list = |lists: &Vec<PrefixListId>| lists.iter().any(|&list| self.kept_lists[list].is_none());
        let is_outdated = old.signatures.iter().map(has_removed_list).collect_vec();
        let mut is_changed = old.classes.iter().map(|class| is_outdated[class.signature as usize]).collect_vec();
        for &destination in destinations.iter().take_while(|_| !self.added_lists.is_empty()) {
            if !self.added_index.find_lists(&network.get_prefix(destination)).is_empty() {
                is_changed[old.assignments[destination as usize] as usize - 1] = true;
            }
        }
        let (mut classes, mut ids) = (Classes { profiles: old.profiles.clone(), ..Classes::default() }, 0..0);
        for run in old.classes.chunk_by(|left, right| left.origins == right.origins) {
            ids = ids.end..ids.end + run.len() as ClassId;
            if ids.clone().any(|id| is_changed[id as usize]) {
                let members =
                    ids.clone().flat_map(|id| old.get_destinations(id).iter().map(move |&member| (member, id)));
                let mut members =
                    members.map(|(member, id)| (self.find_signature(member, Some(id)), member)).collect_vec();
                classes.push_classes(self.model, run[0].origins, &mut members);
                continue;
            }
            for (id, &class) in ids.clone().zip(run) {
                let signature = self.keep_signature(class.signature);
                classes.push_class(Class { signature, ..class }, old.get_destinations(id).iter().copied());
            }
        }
        classes
    }

    fn find_signature(&mut self, destination: DestinationId, old_class: Option<ClassId>) -> SignatureId {
        let prefix = self.model.network().get_prefix(destination);
        let Some(old_class) = old_class else {
            return self.signatures.insert_full(self.model.prefix_index().find_lists(&prefix)).0 as SignatureId;
        };
        let (old_signature, added) =
            (self.old.classes[old_class as usize].signature, self.added_index.find_lists(&prefix));
        if added.is_empty() { self.keep_signature(old_signature) } else { self.intern_signature(old_signature, &added) }
    }

    #[inline]
    fn keep_signature(&mut self, old_signature: SignatureId) -> SignatureId {
        let signature =
            self.kept_signatures[old_signature as usize].unwrap_or_else(|| self.intern_signature(old_signature, &[]));
        *self.kept_signatures[old_signature as usize].insert(signature)
    }

    fn intern_signature(&mut self, old_signature: SignatureId, added: &[PrefixListId]) -> SignatureId {
        let kept = self.old.signatures[old_signature as usize].iter().filter_map(|&list| self.kept_lists[list]);
        let lists = kept.chain(added.iter().map(|&list| self.added_lists[list])).sorted_unstable();
        self.signatures.insert_full(lists.collect()).0 as SignatureId
    }
}
