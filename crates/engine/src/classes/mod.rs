//! Destination classes: prefixes that have the same live originations, and that the policy cannot tell apart.

mod derive;
mod events;
mod exceptions;

pub(crate) use exceptions::Exception;

use crate::graph::Graph;
use crate::lane_hashes::mix_bits;
use crate::{Findings, IndexSet, Model, Totals};
use itertools::Itertools;
use metaroute_network::{DestinationId, Network, ProfileId, RouterId};
use metaroute_policy::ir::TupleSet;
use metaroute_policy::{Fact, PrefixList, Scope, Signature, Signatures, poll_cancellation};
use rayon::prelude::*;
use smallvec::SmallVec;
use std::sync::Arc;

metaroute_network::define_id! {
    /// An index into [`Classes`].
    ClassId
}

/// An index into [`Classes::signatures`].
type SignatureId = u32;

/// A partition of some destinations. It is a function of the model and the destinations, so all shards agree on it.
/// Classes whose origins are close are adjacent, because such classes change at the same routers.
#[derive(Default)]
pub struct Classes {
    classes: Vec<Class>,
    /// The destinations of each class in turn.
    destinations: Vec<DestinationId>,
    /// For each destination of the network, its *position* among the partitioned ones plus 1, or 0. Derived partitions of the
    /// same destinations share it, so their cost does not grow with the network.
    positions: Arc<Vec<u32>>,
    /// The class of each position.
    assignments: Vec<ClassId>,
    /// The distinct signatures of the destinations in the prefix lists of the policy.
    signatures: IndexSet<Signature>,
}

#[derive(Clone, Copy)]
struct Class {
    /// The range in `destinations`.
    start: u32,
    end: u32,
    signature: SignatureId,
    /// Equal for the classes that have the same live originations and withdrawals on sessions, which are adjacent.
    origins: u32,
    /// The result of [`hash_origin_routers`].
    router_hash: u32,
    /// The sum of the digest factors of the destinations.
    prefix_hash: u64,
}

impl Classes {
    pub fn new(model: &Model, destinations: &[DestinationId]) -> Self {
        let (graph, classes) = rayon::join(|| model.full_graph(), || Self::new_unordered(model, destinations));
        classes.sort_by_origins(model, graph)
    }

    /// Does not run the policy, which may therefore be a rejected one. The result does not support `get_class`.
    pub fn new_unordered(model: &Model, destinations: &[DestinationId]) -> Self {
        let signatures = find_signatures(model, model.compiled_policy().prefix_lists(), destinations);
        Self { signatures: signatures.distinct, ..Self::partition(model, destinations, &signatures.ids) }
    }

    /// Returns the classes without `positions`, `assignments` and `signatures`.
    fn partition(model: &Model, destinations: &[DestinationId], signatures: &[SignatureId]) -> Self {
        let (network, mut merge_profile) = (model.network(), create_profile_merger(model));
        let (mut by_origin_set, mut distinct_origins) = (vec![None; network.origin_set_count()], TupleSet::default());
        let create_entry = |(&destination, &signature): (&DestinationId, &SignatureId)| {
            poll_cancellation();
            let mut intern_origins = || {
                let live =
                    network.get_originations(destination).iter().filter(|entry| network.is_router_live(entry.router));
                let items = live.map(|entry| u64::from(entry.router.0) << 32 | u64::from(merge_profile(entry.profile)));
                let withdrawn = network.list_withdrawn_arcs(destination).map(|arc| !u64::from(arc.0));
                distinct_origins.intern_tuple(SmallVec::<[_; 8]>::from_iter(items.chain(withdrawn)).iter().copied())
            };
            let origins =
                match network.has_session_withdrawals() && network.list_withdrawn_arcs(destination).next().is_some() {
                    true => intern_origins(),
                    false => {
                        *by_origin_set[network.get_origin_set(destination) as usize].get_or_insert_with(intern_origins)
                    }
                };
            (origins, (signature, destination))
        };
        let mut entries = destinations.iter().zip(signatures).map(create_entry).collect_vec();
        entries.sort_by_key(|&(origins, _)| origins);
        let (mut classes, mut members) = (Self::default(), Vec::new());
        for entries in entries.chunk_by(|left, right| left.0 == right.0) {
            members.splice(.., entries.iter().map(|&(_, member)| member));
            classes.push_classes(model, entries[0].0, &mut members);
        }
        classes
    }

    /// Appends a class for each signature among `members`, which all have `origins`.
    fn push_classes(&mut self, model: &Model, origins: u32, members: &mut [(SignatureId, DestinationId)]) {
        poll_cancellation();
        members.sort_unstable();
        let mut chunks: SmallVec<[_; 4]> = members.chunk_by(|left, right| left.0 == right.0).collect();
        // Unlike its signature's id, the first destination of a class does not depend on earlier models.
        chunks.sort_unstable_by_key(|members| members[0].1);
        for members in chunks {
            let destinations = members.iter().map(|&(_, destination)| destination);
            let hashes = destinations.clone().map(|destination| model.network().get_prefix_hash(destination));
            let prefix_hash = hashes.fold(0, u64::wrapping_add);
            let (signature, router_hash) = (members[0].0, hash_origin_routers(model.network(), members[0].1));
            self.push_class(Class { start: 0, end: 0, signature, origins, router_hash, prefix_hash }, destinations);
        }
    }

    #[inline]
    fn push_class(&mut self, class: Class, destinations: impl Iterator<Item = DestinationId>) {
        let start = self.destinations.len() as u32;
        self.destinations.extend(destinations);
        self.classes.push(Class { start, end: self.destinations.len() as u32, ..class });
    }

    fn sort_by_origins(mut self, model: &Model, graph: &Graph) -> Self {
        let (network, mut classes) = (model.network(), std::mem::take(&mut self.classes));
        let destinations = std::mem::take(&mut self.destinations);
        classes.par_sort_by_cached_key(|class| {
            (compute_order_key(network, graph, destinations[class.start as usize]), class.origins)
        });
        for class in classes {
            self.push_class(class, destinations[class.start as usize..class.end as usize].iter().copied());
        }
        let mut positions = vec![0; network.destination_count()];
        (1..).zip(&self.destinations).for_each(|(number, &destination)| positions[destination.index()] = number);
        self.assign_destinations(Arc::new(positions))
    }

    /// Yields the classes in *runs* of those with the same `origins`.
    fn list_runs(&self) -> impl Iterator<Item = &[Class]> {
        self.classes.chunk_by(|left, right| left.origins == right.origins)
    }

    fn assign_destinations(self, positions: Arc<Vec<u32>>) -> Self {
        let mut assignments = vec![ClassId(0); self.destinations.len()];
        for (class, destinations) in (0..).map(ClassId).zip(self.iter()) {
            destinations.iter().for_each(|&id| assignments[positions[id.index()] as usize - 1] = class);
        }
        Self { positions, assignments, ..self }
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
        self.get_position(destination).map(|position| self.assignments[position])
    }

    /// Returns a distinct index below [`Self::destination_count`] for each destination that was partitioned.
    #[inline]
    pub fn get_position(&self, destination: DestinationId) -> Option<usize> {
        (*self.positions.get(destination.index())? as usize).checked_sub(1)
    }

    pub fn destination_count(&self) -> usize {
        self.destinations.len()
    }

    /// Whether this is a partition of exactly `destinations`, which are distinct.
    pub fn has_destinations(&self, destinations: &[DestinationId]) -> bool {
        destinations.len() == self.destinations.len() && destinations.iter().all(|&id| self.get_position(id).is_some())
    }

    pub fn has_same_destinations(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.positions, &other.positions) || self.has_destinations(&other.destinations)
    }

    /// Returns at least one destination, in ascending order.
    #[inline]
    pub fn get_destinations(&self, class: ClassId) -> &[DestinationId] {
        let Class { start, end, .. } = self.classes[class.index()];
        &self.destinations[start as usize..end as usize]
    }

    /// Returns the destinations of each class.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[DestinationId]> {
        ClassId::list_first(self.len()).map(|class| self.get_destinations(class))
    }

    pub(crate) fn list_ids(&self) -> Vec<ClassId> {
        ClassId::list_first(self.len()).collect()
    }

    /// Returns the facts that hold for the destinations of `class`.
    pub fn get_signature(&self, class: ClassId) -> &[Fact] {
        &self.signatures[self.classes[class.index()].signature as usize]
    }

    /// Returns a hash of the prefixes of `class`.
    pub(crate) fn get_prefix_hash(&self, class: ClassId) -> u64 {
        self.classes[class.index()].prefix_hash
    }

    /// Returns the totals of `class`, without its route changes.
    pub(crate) fn compute_totals(&self, class: ClassId, findings: &Findings, live_count: u64) -> Totals {
        findings.compute_totals(self.get_destinations(class), self.get_prefix_hash(class), live_count)
    }
}

fn list_live_origins(network: &Network, destination: DestinationId) -> impl Iterator<Item = RouterId> {
    let routers = network.get_originations(destination).iter().map(|entry| entry.router);
    routers.filter(|&router| network.is_router_live(router))
}

fn hash_origin_routers(network: &Network, destination: DestinationId) -> u32 {
    list_live_origins(network, destination).fold(1, |hash, router| mix_bits(hash ^ u64::from(router.0))) as u32
}

/// Returns a key that is similar for destinations whose origins are close.
fn compute_order_key(network: &Network, graph: &Graph, destination: DestinationId) -> impl Ord + Copy + Send + use<> {
    let mut nodes: SmallVec<[_; 6]> =
        list_live_origins(network, destination).map(|router| graph.get_node(router)).collect();
    nodes.sort_unstable();
    // Further origins hardly affect the order, and a short key sorts faster.
    let get_group = |index| nodes.get(index).map_or(0, |&node: &u32| graph.properties[node as usize].group);
    (nodes.len() as u32, get_group(0), get_group(1), get_group(2), nodes.first().copied())
}

fn find_signatures<'a>(
    model: &Model,
    lists: impl IntoIterator<Item = &'a PrefixList>,
    destinations: &[DestinationId],
) -> Signatures {
    Signatures::new(
        lists,
        &destinations.iter().map(|&destination| model.network().get_prefix(destination)).collect_vec(),
    )
}

/// Returns a function that gives equal ids to the origin profiles that differ only in attributes that the policy ignores.
fn create_profile_merger(model: &Model) -> impl FnMut(ProfileId) -> u32 {
    let attributes = model.declarations().attributes.iter().positions(|attribute| attribute.scope == Scope::Origin);
    let (columns, mut distinct_values) =
        (attributes.map(|id| model.bindings().get_column(id)).collect_vec(), TupleSet::default());
    let mut ids = vec![None; model.bindings().profile_count()];
    move |profile| {
        let values = columns.iter().map(|column| column[profile as usize]);
        *ids[profile as usize].get_or_insert_with(|| distinct_values.intern_tuple(values))
    }
}
