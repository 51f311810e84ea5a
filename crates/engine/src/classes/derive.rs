//! The classes of a model, from those of an earlier one.

use super::{Class, ClassId, Classes, SignatureId, find_signatures, merge_profiles};
use crate::graph::Graph;
use crate::{IndexSet, Model};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_network::DestinationId;
use metaroute_policy::{ListKey, PrefixList, Signature, Signatures, poll_cancellation};

/// Updates signatures, so that a destination is looked up only in the prefix lists that the old model lacks.
struct SignatureMap<'a> {
    old: &'a Classes,
    removed_lists: HashSet<ListKey>,
    /// The signature of each destination in the added lists.
    added: Signatures,
    /// The new signature for each old one with no added facts, and for other pairs of an old and an added one.
    kept_ids: Vec<Option<SignatureId>>,
    merged_ids: HashMap<[SignatureId; 2], SignatureId>,
    signatures: IndexSet<Signature>,
}

impl Classes {
    /// Whether both models are known to have the same classes and signatures.
    pub(crate) fn are_equal(old: &Model, new: &Model) -> bool {
        let [old_keys, keys] =
            [old, new].map(|model| model.compiled_policy().prefix_lists().iter().map(PrefixList::key));
        new.network().shares_originations_with(old.network())
            && new.bound.translator.has_same_attributes(&old.bound.translator)
            && old_keys.eq(keys)
    }

    /// Returns the partition of [`Self::new`]. If `old` is in the order of `graph`, so is the result.
    pub(crate) fn derive(
        model: &Model,
        graph: &Graph,
        destinations: &[DestinationId],
        old_model: &Model,
        old: &Self,
        find_old_class: impl Fn(DestinationId) -> Option<ClassId>,
    ) -> Self {
        let mut map = SignatureMap::new(model, destinations, old_model, old);
        let has_same_originations = model.network().shares_originations_with(old_model.network());
        let has_same_profiles = || {
            model.bound.translator.has_same_attributes(&old_model.bound.translator)
                || merge_profiles(model) == old.profiles
        };
        let classes = if old.has_destinations(destinations) && has_same_originations && has_same_profiles() {
            map.split_classes(model, destinations).assign_destinations(old.positions.clone())
        } else {
            let old_classes = destinations.iter().map(|&destination| find_old_class(destination)).collect_vec();
            let new_destinations =
                old_classes.iter().positions(Option::is_none).map(|index| destinations[index]).collect_vec();
            let new_signatures = find_signatures(model, model.compiled_policy().prefix_lists(), &new_destinations);
            let mut new_count = 0;
            let find_signature = |(index, old_class): (usize, Option<ClassId>)| match old_class {
                Some(class) => map.update_signature(old.classes[class.index()].signature, map.added.ids[index]),
                None => {
                    new_count += 1;
                    map.signatures.insert_full(new_signatures.get_signature(new_count - 1).clone()).0 as SignatureId
                }
            };
            let ids = old_classes.into_iter().enumerate().map(find_signature).collect_vec();
            Self::partition(model, destinations, &ids).sort_by_origins(model, graph)
        };
        Self { signatures: map.signatures, ..classes }
    }
}

impl<'a> SignatureMap<'a> {
    fn new(model: &Model, destinations: &[DestinationId], old_model: &Model, old: &'a Classes) -> Self {
        let [old_lists, lists] = [old_model, model].map(|model| model.compiled_policy().prefix_lists());
        let [old_keys, keys] = [old_lists, lists].map(|lists| HashSet::from_iter(lists.iter().map(PrefixList::key)));
        Self {
            old,
            removed_lists: &old_keys - &keys,
            added: find_signatures(model, lists.iter().filter(|list| !old_keys.contains(&list.key())), destinations),
            kept_ids: vec![None; old.signatures.len()],
            merged_ids: HashMap::default(),
            signatures: IndexSet::with_capacity_and_hasher(old.signatures.len(), Default::default()),
        }
    }

    /// Copies the old classes, except those with the originations of a destination in an added or removed list.
    fn split_classes(&mut self, model: &Model, destinations: &[DestinationId]) -> Classes {
        let old = self.old;
        let has_removed_list = |signature: &Signature| {
            !self.removed_lists.is_empty() && signature.iter().any(|fact| self.removed_lists.contains(&fact.list))
        };
        let is_outdated = old.signatures.iter().map(has_removed_list).collect_vec();
        let mut is_changed = old.classes.iter().map(|class| is_outdated[class.signature as usize]).collect_vec();
        let get_position = |destination: DestinationId| old.positions[destination.index()] as usize - 1;
        let mut added_ids = vec![0; old.assignments.len()];
        for (&destination, &id) in destinations.iter().zip(&self.added.ids).filter(|&(_, &id)| id != 0) {
            is_changed[old.assignments[get_position(destination)].index()] = true;
            added_ids[get_position(destination)] = id;
        }
        let (mut classes, mut ids) = (Classes { profiles: old.profiles.clone(), ..Classes::default() }, 0..0);
        let mut members = Vec::new();
        for run in old.classes.chunk_by(|left, right| left.origins == right.origins) {
            poll_cancellation();
            ids = ids.end..ids.end + run.len() as u32;
            let is_split = ids.clone().any(|id| is_changed[id as usize]);
            for (id, &class) in ids.clone().zip(run) {
                let destinations = old.get_destinations(ClassId(id)).iter().copied();
                if is_split {
                    members.extend(destinations.map(|member| {
                        (self.update_signature(class.signature, added_ids[get_position(member)]), member)
                    }));
                } else {
                    classes.push_class(
                        Class { signature: self.update_signature(class.signature, 0), ..class },
                        destinations,
                    );
                }
            }
            if is_split {
                classes.push_classes(model, run[0].origins, &mut members);
                members.clear();
            }
        }
        classes
    }

    #[inline]
    fn update_signature(&mut self, old_id: SignatureId, added_id: SignatureId) -> SignatureId {
        let intern_signature = || {
            let (old, added) = (&self.old.signatures[old_id as usize], &self.added.distinct[added_id as usize]);
            let kept = old.iter().filter(|fact| !self.removed_lists.contains(&fact.list));
            let is_same = added.is_empty() && (self.removed_lists.is_empty() || kept.clone().count() == old.len());
            let signature =
                if is_same { old.clone() } else { Signature::new(kept.merge(added.iter()).copied().collect()) };
            self.signatures.insert_full(signature).0 as SignatureId
        };
        match added_id {
            0 => *self.kept_ids[old_id as usize].get_or_insert_with(intern_signature),
            _ => *self.merged_ids.entry([old_id, added_id]).or_insert_with(intern_signature),
        }
    }
}
