//! The classes of a model, from those of an earlier one.

use super::{Class, ClassId, Classes, SignatureId, create_profile_merger, find_signatures};
use crate::graph::Graph;
use crate::{IndexSet, Model};
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use metaroute_network::DestinationId;
use metaroute_policy::{ListKey, Signature, Signatures, poll_cancellation};
use std::sync::Arc;

/// Updates signatures. A destination is looked up only in the changed lists, and only if a changed entry covers it.
struct SignatureMap<'a> {
    old: &'a Classes,
    changed_lists: HashSet<ListKey>,
    /// The ascending indexes of the destinations that a changed entry covers.
    covered_indexes: Vec<usize>,
    /// The signature of each of those in the new versions of the changed lists.
    replacements: Signatures,
    /// The new signature for each old one, and for each pair of an old one and a replacement.
    kept_ids: Vec<Option<SignatureId>>,
    merged_ids: HashMap<[SignatureId; 2], SignatureId>,
    signatures: IndexSet<Signature>,
}

impl Classes {
    /// Whether both models are known to have the same classes and signatures.
    pub(crate) fn are_equal(old: &Model, new: &Model) -> bool {
        let [old_table, table] = [old, new].map(|model| model.compiled_policy().list_table());
        new.network().shares_originations_with(old.network())
            && new.bound.translator.has_same_attributes(&old.bound.translator)
            && table.load_changes(old_table).is_empty()
    }

    /// Returns the partition of [`Self::new`]. If `old` is in the order of `graph`, so is the result.
    pub(crate) fn derive(
        model: &Model,
        graph: &Graph,
        destinations: &[DestinationId],
        old_model: &Model,
        old: &Arc<Self>,
        find_old_class: impl Fn(DestinationId) -> Option<ClassId>,
    ) -> Arc<Self> {
        let mut map = SignatureMap::new(model, destinations, old_model, old);
        let has_same_originations = model.network().shares_originations_with(old_model.network());
        let has_same_profiles = || {
            let list_ids = |model| (0..old_model.bindings().profile_count() as u32).map(create_profile_merger(model));
            model.bound.translator.has_same_attributes(&old_model.bound.translator)
                || list_ids(model).eq(list_ids(old_model))
        };
        let classes = if old.has_destinations(destinations) && has_same_originations && has_same_profiles() {
            if map.covered_indexes.is_empty() {
                return old.clone();
            }
            map.split_classes(model, destinations).assign_destinations(old.positions.clone())
        } else {
            let outdated = map
                .covered_indexes
                .is_empty()
                .then(|| old.find_outdated_classes([old_model, model], destinations))
                .flatten();
            let destinations = outdated.as_ref().map_or(destinations, |outdated| &outdated.destinations);
            let old_classes = destinations.iter().map(|&destination| find_old_class(destination)).collect_vec();
            let new_destinations =
                old_classes.iter().positions(Option::is_none).map(|index| destinations[index]).collect_vec();
            let new_signatures = find_signatures(model, model.compiled_policy().prefix_lists(), &new_destinations);
            let mut new_count = 0;
            let find_signature = |(index, old_class): (usize, Option<ClassId>)| match old_class {
                Some(class) => map.update_signature(old.classes[class.index()].signature, map.find_replacement(index)),
                None => {
                    new_count += 1;
                    map.signatures.insert_full(new_signatures.get_signature(new_count - 1).clone()).0 as SignatureId
                }
            };
            let ids = old_classes.into_iter().enumerate().map(find_signature).collect_vec();
            let partition = Self::partition(model, destinations, &ids);
            match &outdated {
                Some(outdated) => {
                    old.replace_classes((model, graph), (outdated, &partition), |id| map.update_signature(id, None))
                }
                None => partition.sort_by_origins(model, graph),
            }
        };
        Arc::new(Self { signatures: map.signatures, ..classes })
    }
}

impl<'a> SignatureMap<'a> {
    fn new(model: &Model, destinations: &[DestinationId], old_model: &Model, old: &'a Classes) -> Self {
        let [old_table, table] = [old_model, model].map(|model| model.compiled_policy().list_table());
        let changes = table.load_changes(old_table);
        let covered = find_signatures(model, changes.iter().map(|change| &change.difference), destinations);
        let covered_indexes = covered.ids.iter().positions(|&id| id != 0).collect_vec();
        let new_lists = changes.iter().filter_map(|change| Some(&table.lists()[change.indexes[1]?]));
        let covered_destinations = covered_indexes.iter().map(|&index| destinations[index]).collect_vec();
        Self {
            old,
            changed_lists: changes.iter().map(|change| change.key).collect(),
            covered_indexes,
            replacements: find_signatures(model, new_lists, &covered_destinations),
            kept_ids: vec![None; old.signatures.len()],
            merged_ids: HashMap::default(),
            signatures: IndexSet::with_capacity_and_hasher(old.signatures.len(), Default::default()),
        }
    }

    /// Returns the replacement of the destination with `index`, if it is covered.
    fn find_replacement(&self, index: usize) -> Option<SignatureId> {
        Some(self.replacements.ids[self.covered_indexes.binary_search(&index).ok()?])
    }

    /// Copies the old classes, except those with the originations of a covered destination.
    fn split_classes(&mut self, model: &Model, destinations: &[DestinationId]) -> Classes {
        let old = self.old;
        let get_position = |destination: DestinationId| old.positions[destination.index()] as usize - 1;
        let (mut is_changed, mut replacement_ids) = (vec![false; old.len()], HashMap::default());
        for (&index, &id) in self.covered_indexes.iter().zip(&self.replacements.ids) {
            is_changed[old.assignments[get_position(destinations[index])].index()] = true;
            replacement_ids.insert(destinations[index], id);
        }
        let (mut classes, mut ids) = (Classes::default(), 0..0);
        let mut members = Vec::new();
        for run in old.list_runs() {
            poll_cancellation();
            ids = ids.end..ids.end + run.len() as u32;
            let is_split = ids.clone().any(|id| is_changed[id as usize]);
            for (id, &class) in ids.clone().zip(run) {
                let destinations = old.get_destinations(ClassId(id)).iter().copied();
                if is_split {
                    members.extend(destinations.map(|member| {
                        (self.update_signature(class.signature, replacement_ids.get(&member).copied()), member)
                    }));
                } else {
                    classes.push_class(
                        Class { signature: self.update_signature(class.signature, None), ..class },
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
    fn update_signature(&mut self, old_id: SignatureId, replacement_id: Option<SignatureId>) -> SignatureId {
        let old = &self.old.signatures[old_id as usize];
        let mut intern_signature = |signature| self.signatures.insert_full(signature).0 as SignatureId;
        let Some(replacement_id) = replacement_id else {
            return *self.kept_ids[old_id as usize].get_or_insert_with(|| intern_signature(old.clone()));
        };
        *self.merged_ids.entry([old_id, replacement_id]).or_insert_with(|| {
            let kept = old.iter().filter(|fact| !self.changed_lists.contains(&fact.list));
            let facts = kept.merge(self.replacements.distinct[replacement_id as usize].iter());
            intern_signature(Signature::new(facts.copied().collect()))
        })
    }
}
