//! Destination classes: prefixes that have the same live originations, and that the policy cannot tell apart.

use crate::compile::PrefixSets;
use crate::graph::Graph;
use crate::{IndexSet, Model};
use foldhash::{HashMap, HashMapExt};
use itertools::Itertools;
use metaroute_network::DestinationId;
use metaroute_policy::{PrefixListId, Scope};
use rayon::slice::ParallelSliceMut;
use smallvec::SmallVec;

/// An index into [`Classes`].
pub type ClassId = u32;

/// A partition of some destinations. It is a function of the model and the destinations, so all shards agree on it.
/// Classes whose origins are close are adjacent, because such classes change at the same routers.
pub struct Classes {
    /// For each destination of the network, its class plus 1, or 0.
    assignments: Vec<ClassId>,
    classes: Vec<Class>,
    /// The distinct sets of prefix lists that contain a destination.
    signatures: IndexSet<Vec<PrefixListId>>,
}

struct Class {
    destinations: SmallVec<[DestinationId; 4]>,
    signature: u32,
}

impl Classes {
    pub fn new(model: &Model, destinations: &[DestinationId]) -> Self {
        let (graph, classes) = rayon::join(|| model.full_graph(), || Self::new_unordered(model, destinations));
        classes.sort_by_origins(model, graph)
    }

    /// Does not run the policy, which may therefore be a rejected one. The result does not support `get_class`.
    pub fn new_unordered(model: &Model, destinations: &[DestinationId]) -> Self {
        Self::partition(model, destinations, |destination, signatures| {
            let lists = model.prefix_index().find_lists(&model.network().get_prefix(destination));
            if lists.is_empty() { 0 } else { signatures.insert_full(lists).0 as u32 }
        })
    }

    /// Like `new`, but searches only the prefix lists that `old_model` lacks for a destination that has an old class.
    pub(crate) fn derive(
        model: &Model,
        graph: &Graph,
        destinations: &[DestinationId],
        old_model: &Model,
        old: &Self,
        find_old_class: impl Fn(DestinationId) -> Option<ClassId>,
    ) -> Self {
        let [old_sets, sets] = [old_model, model].map(|model| &model.extensions.prefix_sets.0);
        let kept_ids = old_sets.iter().map(|set| sets.get_index_of(set)).collect_vec();
        let added_ids = sets.iter().positions(|set| !old_sets.contains(set)).collect_vec();
        let added_index = PrefixSets(added_ids.iter().map(|&id| sets[id].clone()).collect()).build_index();
        let mut by_old_signature = vec![None; old.signatures.len()];
        let classes = Self::partition(model, destinations, |destination, signatures| {
            let prefix = model.network().get_prefix(destination);
            let Some(old_class) = find_old_class(destination) else {
                return signatures.insert_full(model.prefix_index().find_lists(&prefix)).0 as u32;
            };
            let (old_signature, added) =
                (old.classes[old_class as usize].signature as usize, added_index.find_lists(&prefix));
            let mut intern_signature = || {
                let kept = old.signatures[old_signature].iter().filter_map(|&list| kept_ids[list]);
                signatures
                    .insert_full(kept.chain(added.iter().map(|&list| added_ids[list])).sorted_unstable().collect())
                    .0 as u32
            };
            if added.is_empty() {
                *by_old_signature[old_signature].get_or_insert_with(intern_signature)
            } else {
                intern_signature()
            }
        });
        classes.sort_by_origins(model, graph)
    }

    /// `intern_signature` returns the index of the prefix lists that contain a destination.
    fn partition(
        model: &Model,
        destinations: &[DestinationId],
        mut intern_signature: impl FnMut(DestinationId, &mut IndexSet<Vec<PrefixListId>>) -> u32,
    ) -> Self {
        let network = model.network();
        let profiles = merge_profiles(model);
        let mut signatures = IndexSet::from_iter([Vec::new()]);
        let capacity = destinations.len().min(network.origin_set_count());
        let mut classes = Vec::<Class>::with_capacity(capacity);
        // The last class of each origin set only saves building the key of `by_originations`.
        let (mut last_classes, mut by_originations) =
            (vec![None; network.origin_set_count()], HashMap::with_capacity(capacity));
        for &destination in destinations {
            let signature = intern_signature(destination, &mut signatures);
            let last_class = &mut last_classes[network.get_origin_set(destination) as usize];
            last_class.take_if(|(other, _)| *other != signature);
            let (_, index) = *last_class.get_or_insert_with(|| {
                let live =
                    network.get_originations(destination).iter().filter(|entry| network.is_router_live(entry.router));
                let originations: SmallVec<[_; 3]> =
                    live.map(|entry| (entry.router, profiles[entry.profile as usize])).collect();
                let index = *by_originations.entry((originations, signature)).or_insert_with(|| {
                    classes.push(Class { destinations: SmallVec::new(), signature });
                    classes.len() as ClassId - 1
                });
                (signature, index)
            });
            classes[index as usize].destinations.push(destination);
        }
        Self { assignments: Vec::new(), classes, signatures }
    }

    fn sort_by_origins(mut self, model: &Model, graph: &Graph) -> Self {
        self.classes.par_sort_by_cached_key(|class| {
            let originations = model.network().get_originations(class.destinations[0]);
            let mut nodes: SmallVec<[_; 4]> = originations.iter().map(|entry| graph.get_node(entry.router)).collect();
            nodes.sort_unstable();
            let groups: SmallVec<[_; 4]> = nodes.iter().map(|&node| graph.properties[node as usize].group).collect();
            (nodes.len(), groups, nodes)
        });
        self.assignments = vec![0; model.network().destination_count()];
        for (number, class) in (1..).zip(&self.classes) {
            class.destinations.iter().for_each(|&destination| self.assignments[destination as usize] = number);
        }
        self
    }

    pub fn len(&self) -> usize {
        self.classes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.classes.is_empty()
    }

    /// Returns the class of `destination`, unless it is not among the destinations that were partitioned.
    #[inline]
    pub fn get_class(&self, destination: DestinationId) -> Option<ClassId> {
        self.assignments.get(destination as usize)?.checked_sub(1)
    }

    /// Returns at least one destination, in the order that `new` was given them.
    pub fn get_destinations(&self, class: ClassId) -> &[DestinationId] {
        &self.classes[class as usize].destinations
    }

    /// Returns the destinations of each class.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[DestinationId]> {
        self.classes.iter().map(|class| class.destinations.as_slice())
    }

    pub(crate) fn list_ids(&self) -> Vec<ClassId> {
        (0..self.len() as ClassId).collect()
    }

    /// Returns the indexes of the model's prefix sets that contain the destinations of `class`, sorted.
    pub(crate) fn get_prefix_lists(&self, class: ClassId) -> &[PrefixListId] {
        &self.signatures[self.classes[class as usize].signature as usize]
    }
}

/// Returns an id for each origin profile, equal for profiles that differ only in attributes that the policy ignores.
fn merge_profiles(model: &Model) -> Vec<u32> {
    let attributes = model.policy().program.attributes.iter().positions(|attribute| attribute.scope == Scope::Origin);
    let mut distinct_values = IndexSet::default();
    (0..model.bindings().profile_count() as u32)
        .map(|profile| attributes.clone().map(|id| model.bindings().get_origin_value(id, profile)).collect_vec())
        .map(|values| distinct_values.insert_full(values).0 as u32)
        .collect()
}
