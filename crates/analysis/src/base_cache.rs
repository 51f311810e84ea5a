//! Keeps converged bases between dry runs.

use crate::cache::lock_computation;
use crate::derivation::{is_model_of, is_simulation_of, switch_simulation};
use crate::error::Result;
use crate::slice::{list_base_destinations, list_destinations_in};
use crate::{Base, BaseVersion, ModelCache, SliceSet};
use itertools::Itertools;
use metaroute_engine::{Model, Progress, Simulation};
use metaroute_network::{DestinationId, Network};
use metaroute_policy::{ir::CompiledPolicy, poll_cancellation};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// The shares of a worker that have a base of their own.
pub(crate) const MAX_SHARE_BASE_COUNT: usize = 4;
/// In each state of the network: those, all slices of the worker, the ones that it rechecks, and a part that it repeats.
const MAX_BASE_COUNT: usize = MAX_SHARE_BASE_COUNT + 3;
/// In each state of the network: the result of a rollout's dry run, and that of its parent.
const MAX_PROPOSAL_COUNT: usize = 2;
/// The number of destinations by which the overlap of two bases is estimated.
const SAMPLE_COUNT: usize = 256;

/// What a task leaves in the cache of bases, besides its own base.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retention {
    /// The other bases that may be needed again.
    #[default]
    Shared,
    /// Also the routes of the change, which are the next base if it is deployed.
    Proposal,
    /// After a warm-up: only the bases of the same policy that have no other slices.
    Exclusive,
}

/// The last base of some sets of slices, with and without the events in force. The base of a subset shares the tables of
/// a cached superset.
#[derive(Default)]
pub(crate) struct BaseCache {
    /// From the oldest to the newest.
    entries: Mutex<Vec<Entry>>,
    pub(crate) models: ModelCache,
}

#[derive(Clone)]
struct Entry {
    slices: SliceSet,
    base: Base,
    has_events: bool,
    /// Whether the policy may never be deployed. Such an entry displaces no other.
    is_proposal: bool,
}

impl Entry {
    fn model(&self) -> &Arc<Model> {
        self.base.simulation.model()
    }

    fn has_policy(&self, policy: &Arc<CompiledPolicy>) -> bool {
        self.model().compiled_policy() == policy
    }

    /// Returns true if `old` can be derived from this entry as cheaply as it can be updated.
    fn supersedes(&self, old: &Self) -> bool {
        old.has_events == self.has_events
            && match old.has_policy(self.model().compiled_policy()) {
                true => old.slices == self.slices,
                false => self.slices.includes(&old.slices),
            }
    }
}

impl BaseCache {
    /// Returns `version`, converged for a comparison with `destinations` of `changed_network`.
    pub(crate) fn load_base(
        &self,
        BaseVersion { policy, network }: &BaseVersion,
        changed_network: &Network,
        slices: &SliceSet,
        destinations: &[DestinationId],
        progress: &Progress,
    ) -> Result<Base> {
        let destinations = list_base_destinations(network, changed_network, destinations, slices.clone());
        let is_match = |entry: &Entry| {
            entry.slices == *slices && is_simulation_of(&entry.base.simulation, policy, network, &destinations)
        };
        let find_base = || self.list_entries().into_iter().find(is_match).map(|entry| entry.base);
        if let Some(base) = find_base() {
            return Ok(base);
        }
        let has_events = network.has_events_in_force();
        let _lock = lock_computation((std::ptr::from_ref(self), slices, has_events, Arc::as_ptr(policy)));
        if let Some(base) = find_base() {
            return Ok(base);
        }
        let nearest = self.find_nearest(policy, has_events, &destinations);
        let same_model = self.list_entries().into_iter().filter(|entry| is_model_of(entry.model(), policy, network));
        let same_model = same_model.max_by_key(|entry| entry.slices.includes(slices));
        let model =
            self.models.load_model(policy, network, same_model.as_ref().or(nearest.as_ref()).map(Entry::model))?;
        let [previous, sibling] =
            [&nearest, &same_model].map(|entry| entry.as_ref().map(|entry| &entry.base.simulation));
        let base =
            derive_base(nearest.as_ref(), switch_simulation(previous, sibling, model, &destinations, progress).0);
        poll_cancellation();
        // Another inventory divides the destinations differently, so the next verdict could not use its base.
        if network.shares_state_with(changed_network) {
            let is_proposal = nearest.is_some_and(|entry| entry.is_proposal && entry.has_policy(policy));
            let entry = Entry { slices: slices.clone(), base: base.clone(), has_events, is_proposal };
            if is_proposal { self.push_proposal(entry) } else { self.insert_base(entry) }
        }
        Ok(base)
    }

    /// As [`Self::load_base`] for the policy and the inventory of `model`, with no events. `changed_network` has none either, and
    /// may lack some of `destinations`. A policy that does not fit the inventory alone is in the nearest state that it fits.
    pub(crate) fn load_inventory_base(
        &self,
        model: &Model,
        changed_network: &Network,
        (slices, destinations): (&SliceSet, &[DestinationId]),
        progress: &Progress,
    ) -> Result<Base> {
        let (policy, mut network) = (model.compiled_policy().clone(), model.network().without_events());
        if !self.lock_entries().iter().any(|entry| is_model_of(entry.model(), &policy, &network)) {
            network = model.network().retain_required_events(model.declarations());
        }
        let destinations = list_destinations_in(changed_network, destinations);
        self.load_base(&BaseVersion { policy, network }, changed_network, slices, &destinations, progress)
    }

    fn insert_base(&self, entry: Entry) {
        let mut entries = self.lock_entries();
        entries.retain(|old| old.is_proposal || !entry.supersedes(old));
        let has_same_state = |old: &Entry| !old.is_proposal && old.has_events == entry.has_events;
        let indexes = entries.iter().positions(has_same_state).collect_vec();
        let smallest = indexes.iter().min_by_key(|&&index| entries[index].slices.indexes().len());
        if let Some(&index) = smallest.filter(|_| indexes.len() >= MAX_BASE_COUNT) {
            entries.remove(index);
        }
        entries.push(entry);
    }

    /// Keeps the routes of a change that may be deployed.
    pub(crate) fn insert_proposal(&self, slices: &SliceSet, simulation: Simulation) {
        let has_events = simulation.model().network().has_events_in_force();
        let same_slices =
            self.list_entries().into_iter().rfind(|entry| entry.slices == *slices && entry.has_events == has_events);
        let base = derive_base(same_slices.as_ref(), simulation);
        self.push_proposal(Entry { slices: slices.clone(), base, has_events, is_proposal: true });
    }

    fn push_proposal(&self, entry: Entry) {
        let (mut entries, has_events) = (self.lock_entries(), entry.has_events);
        entries.retain(|old| {
            !(old.is_proposal && old.has_policy(entry.model().compiled_policy()) && entry.supersedes(old))
        });
        entries.push(entry);
        let mut indexes = entries.iter().positions(|entry| entry.is_proposal && entry.has_events == has_events);
        if let Some(index) = indexes.nth_back(MAX_PROPOSAL_COUNT) {
            entries.remove(index);
        }
    }

    /// Returns the routes that an earlier dry run has left for the policy of `model`, with other events or with none as it has.
    pub(crate) fn find_proposal(&self, model: &Model, slices: &SliceSet) -> Option<Simulation> {
        let has_events = model.network().has_events_in_force();
        let is_match = |entry: &Entry| {
            entry.is_proposal && entry.slices.includes(slices) && entry.has_policy(model.compiled_policy())
        };
        let entries = self.list_entries().into_iter().filter(is_match);
        Some(entries.max_by_key(|entry| entry.has_events == has_events)?.base.simulation)
    }

    /// Whether the cached base of `slices` has the policy of `model`, and later announcements or withdrawals.
    pub(crate) fn has_later_base(&self, model: &Model, slices: &SliceSet) -> bool {
        self.lock_entries().iter().any(|entry| {
            let has_events = model.network().has_events_in_force();
            (entry.slices == *slices && entry.has_events == has_events && !entry.is_proposal)
                && entry.has_policy(model.compiled_policy())
                && entry.model().network().count_route_events_since(model.network()) > Some(0)
        })
    }

    /// Turns the proposals of `policy`, which is deployed, into bases.
    pub(crate) fn accept_proposals(&self, policy: &Arc<CompiledPolicy>) {
        let is_accepted = |entry: &mut Entry| entry.is_proposal && entry.has_policy(policy);
        let accepted = self.lock_entries().extract_if(.., is_accepted).collect_vec();
        accepted.into_iter().for_each(|entry| self.insert_base(Entry { is_proposal: false, ..entry }));
    }

    /// Implements [`Retention::Exclusive`] for a task that has loaded the base of `model`.
    pub(crate) fn retain_subsets(&self, model: &Model, slices: &SliceSet) {
        let has_events = model.network().has_events_in_force();
        self.lock_entries().retain(|entry| {
            entry.has_policy(model.compiled_policy())
                && slices.includes(&entry.slices)
                && (!entry.has_events || has_events)
        });
    }

    /// Returns the entry that has the most of `destinations`, and among those the most similar one.
    fn find_nearest(
        &self,
        policy: &Arc<CompiledPolicy>,
        has_events: bool,
        destinations: &[DestinationId],
    ) -> Option<Entry> {
        self.list_entries().into_iter().max_by_key(|entry| {
            let sample = destinations.iter().step_by(destinations.len() / SAMPLE_COUNT + 1);
            (
                sample.filter(|&&destination| entry.base.simulation.get_class(destination).is_some()).count(),
                entry.has_events == has_events,
                entry.has_policy(policy),
                std::cmp::Reverse(entry.slices.indexes().len()),
            )
        })
    }

    /// Returns the newest model of a cached base, if possible one of `policy`, or else one on `network`.
    pub(crate) fn find_model(&self, policy: &Arc<CompiledPolicy>, network: &Network) -> Option<Arc<Model>> {
        let has_events = network.has_events_in_force();
        let get_rank = |entry: &Entry| {
            let own = entry.model().network();
            (
                entry.has_policy(policy) && own.shares_inventory_with(network),
                own.shares_attributes_with(network),
                own.shares_state_with(network),
                entry.has_events == has_events,
                !entry.is_proposal,
            )
        };
        self.list_entries().into_iter().max_by_key(get_rank).map(|entry| entry.model().clone())
    }

    /// Lists the cached bases that have the policy and the network of `model`.
    pub(crate) fn list_simulations(&self, model: &Model) -> Vec<Simulation> {
        let simulations = self.list_entries().into_iter().map(|entry| entry.base.simulation);
        simulations
            .filter(|simulation| is_model_of(simulation.model(), model.compiled_policy(), model.network()))
            .collect()
    }

    pub(crate) fn clear(&self) {
        self.lock_entries().clear();
        self.models.clear();
    }

    fn list_entries(&self) -> Vec<Entry> {
        self.lock_entries().clone()
    }

    fn lock_entries(&self) -> MutexGuard<'_, Vec<Entry>> {
        self.entries.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns the base of `simulation`, which shares the indexes and the valid results of `ancestor`.
fn derive_base(ancestor: Option<&Entry>, simulation: Simulation) -> Base {
    match ancestor {
        Some(ancestor) => ancestor.base.derive(simulation),
        None => Base::new(simulation),
    }
}
